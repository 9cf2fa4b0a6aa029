//! The layout of the overflow file: groups of 256 cells, each between two copies of the table page that
//! describes them.
//!
//! ```text
//! entry   offset in the store's file (8) | checksum of the cell's number and that offset (8)
//! ```
//!
//! No entry crosses a sector, so a torn table page has each entry old or new. A free cell's entry is zeroes.
//! An entry counts if either copy has it, because a store can repair one corrupt sector but not a whole lost
//! page.

use std::ops::Range;

use xxhash_rust::xxh3::xxh3_64;

use super::medium::{PAGE, Page};

const ENTRY_BYTES: usize = 16;
pub(super) const GROUP_CELLS: u64 = PAGE / ENTRY_BYTES as u64;
pub(super) const GROUP_BYTES: u64 = (2 + GROUP_CELLS) * PAGE;

pub(super) fn cells_of(group: u64) -> Range<u64> {
    group * GROUP_CELLS..(group + 1) * GROUP_CELLS
}

/// Where the two copies of the group's table page lie in the overflow file.
pub(super) fn copies_of(group: u64) -> [u64; 2] {
    [group * GROUP_BYTES, (group + 1) * GROUP_BYTES - PAGE]
}

/// Where the cell lies in the overflow file.
pub(super) fn position(cell: u64) -> u64 {
    cell / GROUP_CELLS * GROUP_BYTES + (1 + cell % GROUP_CELLS) * PAGE
}

pub(super) fn encode(group: u64, offset_of: impl Fn(u64) -> Option<u64>) -> Page {
    let mut page = Page::ZERO;
    for (cell, bytes) in cells_of(group).zip(page.0.as_chunks_mut().0) {
        if let Some(offset) = offset_of(cell) {
            *bytes = entry(cell, offset);
        }
    }
    page
}

/// The cells that have an intact entry, each with its offset in the store's file.
pub(super) fn decode(group: u64, page: &Page) -> impl Iterator<Item = (u64, u64)> {
    cells_of(group).zip(page.0.as_chunks::<ENTRY_BYTES>().0).filter_map(|(cell, bytes)| {
        let offset = u64::from_le_bytes(*bytes.first_chunk()?);
        (*bytes == entry(cell, offset)).then_some((cell, offset))
    })
}

fn entry(cell: u64, offset: u64) -> [u8; ENTRY_BYTES] {
    let checksum = xxh3_64([cell, offset].map(u64::to_le_bytes).as_flattened());
    (u128::from(checksum) << 64 | u128::from(offset)).to_le_bytes()
}
