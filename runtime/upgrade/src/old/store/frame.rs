//! The checksummed envelope of everything on the device but data and tables.
//!
//! ```text
//! | tag: 4 | length: 4 | checksum: 8 | body | zeroes up to a whole page |
//! ```
//!
//! The tag and the checksum depend on a [`Key`], so a frame that is stale, misplaced, another
//! store's or forged by a gateway is as invalid as one that is torn.

use bytes::{BufMut, Bytes};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::old::store::keys::Key;
use crate::old::store::layout::PAGE_BYTES;

pub(crate) const HEADER_BYTES: usize = 16;

impl Key {
    pub(crate) fn wrap(self, body: &[u8]) -> Bytes {
        let length = (HEADER_BYTES + body.len()).next_multiple_of(PAGE_BYTES);
        let mut frame = Vec::with_capacity(length);
        frame.put_slice(&self.tag());
        frame.put_u32_le(body.len().try_into().expect("frames are small"));
        frame.put_u64_le(self.checksum(body));
        frame.put_slice(body);
        frame.resize(length, 0);
        frame.into()
    }

    /// How many pages the frame that starts here claims to have, if it bears this key's tag.
    pub(crate) fn pages(self, frame: &[u8]) -> Option<usize> {
        Some((HEADER_BYTES + self.body_bytes(frame)?).div_ceil(PAGE_BYTES))
    }

    pub(crate) fn unwrap(self, frame: &[u8]) -> Option<&[u8]> {
        let body = frame.get(HEADER_BYTES..HEADER_BYTES + self.body_bytes(frame)?)?;
        (frame[8..HEADER_BYTES] == self.checksum(body).to_le_bytes()).then_some(body)
    }

    pub(crate) fn encode(self, value: &impl Serialize) -> Bytes {
        let mut body = Vec::new();
        append(&mut body, value);
        self.wrap(&body)
    }

    pub(crate) fn decode<T: DeserializeOwned>(self, frame: &[u8]) -> Option<T> {
        postcard::from_bytes(self.unwrap(frame)?).ok()
    }

    fn body_bytes(self, frame: &[u8]) -> Option<usize> {
        let length = frame.strip_prefix(&self.tag())?.first_chunk()?;
        Some(u32::from_le_bytes(*length) as usize)
    }
}

pub(crate) fn append(body: &mut Vec<u8>, value: &impl Serialize) {
    postcard::to_io(value, body).expect("encoding into memory cannot fail");
}

/// Reads back what [`append`] put end to end.
pub(crate) fn split<T: DeserializeOwned>(mut body: &[u8]) -> Option<Vec<T>> {
    let mut values = Vec::new();
    while !body.is_empty() {
        let (value, rest) = postcard::take_from_bytes(body).ok()?;
        values.push(value);
        body = rest;
    }
    Some(values)
}
