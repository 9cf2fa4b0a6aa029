//! One extra sector from which any one other can be rebuilt.

use super::layout::SECTOR_BYTES;

pub(super) type Sector = [u8; SECTOR_BYTES];

/// Adds each sector of `bytes` to the sum. Adding a sector twice takes it out again.
pub(super) fn add(sum: &mut Sector, bytes: &[u8]) {
    for sector in bytes.chunks(SECTOR_BYTES) {
        for (sum, byte) in sum.iter_mut().zip(sector) {
            *sum ^= byte;
        }
    }
}

pub(super) fn of(bytes: &[u8]) -> Sector {
    let mut sum = [0; SECTOR_BYTES];
    add(&mut sum, bytes);
    sum
}

/// `error` is the sum of all sectors and their parity. Tries it on each sector of the suspect in
/// turn, and returns the result that passes the check.
pub(super) fn repair(suspect: &[u8], error: &Sector, is_intact: impl Fn(&[u8]) -> bool) -> Option<Vec<u8>> {
    (0..suspect.len() / SECTOR_BYTES).find_map(|sector| {
        let mut repaired = suspect.to_vec();
        add(&mut repaired.as_chunks_mut().0[sector], error);
        is_intact(&repaired).then_some(repaired)
    })
}
