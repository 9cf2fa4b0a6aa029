//! What all structures on the device have in common, and where the fixed ones lie.
//!
//! ```text
//! | superblock, root | their copies | ring | pages that the allocator hands out ...
//! ```

mod encryption;
mod envelope;
mod keys;
mod label;
pub(crate) mod parity;
mod reader;
mod superblock;

use std::ops::Range;

use bytes::Bytes;
use paddock_store_api::{Action, PAGE_BYTES};
use smallvec::SmallVec;

pub(crate) use encryption::offset_of_read;
pub use encryption::{Cipher, Encryption, Salt};
pub use keys::{Key, Keys, Kind, Secret};
pub use label::Label;
pub use reader::Reader;
pub use superblock::Superblock;

/// The number of a 4 KiB page of the device.
pub type Page = u64;

/// The bytes of a page, for arithmetic on offsets.
pub const PAGE: u64 = PAGE_BYTES as u64;

/// No device has this many pages, so their offsets cannot overflow.
pub const MAX_PAGES: u64 = 1 << 48;

/// Everything before the ring. File systems and partition tables leave their signatures in here too.
pub const HEAD_PAGES: u64 = 32;
pub const SUPERBLOCKS: [Page; 2] = [0, 16];
pub const ROOTS: [Page; 2] = [1, 17];

/// The most pages that neighbouring reads or writes are joined to.
const MAX_JOINED_PAGES: u64 = 256;

/// The writes that put each run of pages in its place, with neighbours joined.
pub fn joined_writes(mut runs: Vec<(Page, Bytes)>, is_durable: bool) -> Vec<Action> {
    runs.sort_by_key(|&(page, _)| page);
    let mut writes: Vec<(Range<Page>, SmallVec<[Bytes; 1]>)> = Vec::new();
    for (page, bytes) in runs {
        assert_eq!(bytes.len() % PAGE_BYTES, 0, "a write must fill its pages");
        let end = page + bytes.len() as u64 / PAGE;
        match writes.last_mut() {
            Some((pages, parts)) if pages.end == page && end - pages.start <= MAX_JOINED_PAGES => {
                pages.end = end;
                parts.push(bytes);
            }
            _ => writes.push((page..end, [bytes].into())),
        }
    }
    let write =
        |(pages, parts): (Range<Page>, _)| Action::Write { offset: pages.start * PAGE, parts, is_durable };
    writes.into_iter().map(write).collect()
}
