//! The state's larger tables. Each keeps its own indexes and digest up to date.

mod claims;
mod disks;
mod layers;
mod members;
mod outcomes;
mod rows;
mod slots;
mod verifiers;

pub(crate) use claims::Claims;
pub(crate) use disks::Disks;
pub(crate) use layers::Layers;
pub(crate) use members::Members;
pub(crate) use outcomes::{Outcomes, Product, Record};
pub(crate) use slots::Slots;
pub(crate) use verifiers::{Role, Verifiers};
use xxhash_rust::xxh3::xxh3_64;

/// One row's share of a digest. Shares are summed, so a change costs the same however many rows there are.
fn share<const N: usize>(fields: [u64; N]) -> crate::old::types::Digest {
    crate::old::types::Digest::from_bits(xxh3_64(fields.map(u64::to_le_bytes).as_flattened()))
}
