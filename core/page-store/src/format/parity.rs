//! One extra sector or page, from which any one other can be rebuilt.

use paddock_store_api::SECTOR_BYTES;

pub(crate) type Sector = [u8; SECTOR_BYTES];

/// Adds each stretch of `bytes` that is as long as the sum, and what is left. Adding one twice takes it out again.
#[inline]
pub(crate) fn add(sum: &mut [u8], bytes: &[u8]) {
    for stretch in bytes.chunks(sum.len()) {
        for (sum, byte) in sum.iter_mut().zip(stretch) {
            *sum ^= byte;
        }
    }
}

pub(crate) fn of(bytes: &[u8]) -> Sector {
    let mut sum = [0; SECTOR_BYTES];
    add(&mut sum, bytes);
    sum
}

/// `error` is the sum of all stretches and their parity. Tries it on each stretch of the suspect in turn, and returns
/// the result that passes the check.
pub(crate) fn repair(suspect: &[u8], error: &[u8], is_intact: impl Fn(&[u8]) -> bool) -> Option<Vec<u8>> {
    if error.iter().all(|&byte| byte == 0) {
        return None;
    }
    (0..suspect.len()).step_by(error.len()).find_map(|start| {
        let mut repaired = suspect.to_vec();
        add(&mut repaired[start..][..error.len()], error);
        is_intact(&repaired).then_some(repaired)
    })
}
