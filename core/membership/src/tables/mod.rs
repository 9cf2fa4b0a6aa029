//! The state's larger tables. Each has private fields, keeps its own indexes and digest up to date, and checks its own
//! invariants.

mod disks;
mod doubts;
mod labels;
mod layers;
mod members;
mod outcomes;
mod rows;
mod slots;
mod stand_ins;
mod unheld;

pub(crate) use disks::Disks;
pub(crate) use layers::Layers;
pub(crate) use members::Members;
pub(crate) use outcomes::{Outcomes, Product, Record};
pub(crate) use slots::Slots;
use xxhash_rust::xxh3::xxh3_64;

/// One row's share of a digest. Shares are summed, so a change costs the same however many rows there are.
fn share<const N: usize>(fields: [u64; N]) -> paddock_types::Digest {
    paddock_types::Digest::from_bits(xxh3_64(fields.map(u64::to_le_bytes).as_flattened()).into())
}
