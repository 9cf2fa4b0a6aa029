//! The topology's larger tables. Each has private fields, keeps its own indexes and digest up to date, and checks its own
//! invariants.

mod absent_seats;
mod doubts;
mod drive_map;
mod members;
mod open_move;
mod rows;
mod short_epoch;
mod slot_map;
mod slot_set;
mod slots;
mod stand_ins;
mod unheld;

use xxhash_rust::xxh3::xxh3_64;

pub use members::Members;
pub use slots::{SlotRecord, Slots};

/// One row's share of a digest. Shares are summed, so a change costs the same however many rows there are.
#[inline]
fn share<const N: usize>(fields: [u64; N]) -> paddock_types::Digest {
    paddock_types::Digest::from_bits(xxh3_64(fields.map(u64::to_le_bytes).as_flattened()).into())
}
