//! The envelope of the structures that are rewritten in place: superblocks and roots.
//!
//! ```text
//! | label: 4 | length: 4 | checksum: 8 | body | zeroes up to a whole page |
//! ```
//!
//! It fits the page's first sector, so a loss of power cannot tear it. Every format wraps its superblock in this
//! way, so that any program can read the version.

use bytes::{BufMut, Bytes};
use paddock_store_api::{PAGE_BYTES, SECTOR_BYTES};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::Key;

impl Key {
    pub fn encode(self, value: &impl Serialize) -> Bytes {
        let body = postcard::to_stdvec(value).expect("encoding into memory cannot fail");
        let mut page = Vec::with_capacity(PAGE_BYTES);
        page.put_slice(&self.label());
        page.put_u32_le(body.len().try_into().expect("the body is small"));
        page.put_u64_le(self.checksum(&body));
        page.put_slice(&body);
        assert!(page.len() <= SECTOR_BYTES, "an envelope could be torn");
        page.resize(PAGE_BYTES, 0);
        page.into()
    }

    /// Reads the front of the body, if the page is intact and was written under this key.
    pub fn decode<T: DeserializeOwned>(self, page: &[u8]) -> Option<T> {
        let (length, rest) = page.strip_prefix(&self.label())?.split_first_chunk()?;
        let (checksum, rest) = rest.split_first_chunk()?;
        let body = rest.get(..u32::from_le_bytes(*length) as usize)?;
        (*checksum == self.checksum(body).to_le_bytes()).then(|| postcard::from_bytes(body).ok())?
    }

    fn label(self) -> [u8; 4] {
        let [label @ .., _, _, _, _] = self.context.to_le_bytes();
        label
    }
}
