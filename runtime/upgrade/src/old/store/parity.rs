//! One extra sector from which any one other can be rebuilt.

use crate::old::store::layout::{PAGE_BYTES, SECTOR_BYTES};

const PAGE_SECTORS: usize = PAGE_BYTES / SECTOR_BYTES;

pub(crate) type Sector = [u8; SECTOR_BYTES];

/// Adds each sector of `bytes` to the sum. Adding a sector twice takes it out again.
pub(crate) fn add(sum: &mut Sector, bytes: &[u8]) {
    let (pages, sectors) = bytes.as_chunks::<SECTOR_BYTES>().0.as_chunks::<PAGE_SECTORS>();
    // A page at a time, so that the sum is loaded and stored an eighth as often.
    for page in pages {
        for (at, sum) in sum.iter_mut().enumerate() {
            *sum = page.iter().fold(*sum, |sum, sector| sum ^ sector[at]);
        }
    }
    for sector in sectors {
        for (sum, byte) in sum.iter_mut().zip(sector) {
            *sum ^= byte;
        }
    }
}

pub(crate) fn of(bytes: &[u8]) -> Sector {
    let mut sum = [0; SECTOR_BYTES];
    add(&mut sum, bytes);
    sum
}

/// `error` is the sum of all sectors and their parity. Tries it on each sector of the suspect in
/// turn, and returns the result that passes the check.
pub(crate) fn repair(suspect: &[u8], error: &Sector, is_intact: impl Fn(&[u8]) -> bool) -> Option<Vec<u8>> {
    (0..suspect.len() / SECTOR_BYTES).find_map(|sector| {
        let mut repaired = suspect.to_vec();
        add(&mut repaired.as_chunks_mut().0[sector], error);
        is_intact(&repaired).then_some(repaired)
    })
}
