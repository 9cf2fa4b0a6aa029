//! The checksummed envelope of everything on the device but data and tables.
//!
//! ```text
//! | tag: 4 | length: 4 | checksum: 8 | body | zeroes up to a whole page |
//! ```
//!
//! The tag and the checksum depend on a [`Key`], so a frame that is stale, misplaced, another
//! store's or forged by a gateway is as invalid as one that is torn.

use serde::de::DeserializeOwned;

use super::keys::Key;
use super::layout::PAGE_BYTES;

const HEADER_BYTES: usize = 16;

impl Key {
    /// How many pages the frame that starts here claims to have, if it bears this key's tag.
    pub(super) fn pages(self, frame: &[u8]) -> Option<u64> {
        Some((HEADER_BYTES + self.body_bytes(frame)?).div_ceil(PAGE_BYTES) as u64)
    }

    pub(super) fn unwrap(self, frame: &[u8]) -> Option<&[u8]> {
        let body = frame.get(HEADER_BYTES..HEADER_BYTES + self.body_bytes(frame)?)?;
        (frame[8..HEADER_BYTES] == self.checksum(body).to_le_bytes()).then_some(body)
    }

    pub(super) fn decode<T: DeserializeOwned>(self, frame: &[u8]) -> Option<T> {
        postcard::from_bytes(self.unwrap(frame)?).ok()
    }

    fn body_bytes(self, frame: &[u8]) -> Option<usize> {
        let length = frame.strip_prefix(&self.tag())?.first_chunk()?;
        Some(u32::from_le_bytes(*length) as usize)
    }
}

/// Reads values that lie end to end.
pub(super) fn split<T: DeserializeOwned>(mut body: &[u8]) -> Option<Vec<T>> {
    let mut values = Vec::new();
    while !body.is_empty() {
        let (value, rest) = postcard::take_from_bytes(body).ok()?;
        values.push(value);
        body = rest;
    }
    Some(values)
}
