//! Digests, by which two replicas find out where they differ without exchanging every stamp.

use std::iter::Sum;
use std::ops::{Add, AddAssign, Sub, SubAssign};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Content, ObjectId, Version};

/// A hash of the versions of a set of blocks: a run, an object, or many objects. It does not cover their
/// data.
///
/// A digest is the wrapping sum of one hash for each block (an incremental hash, after Bellare and
/// Micciancio). So a write updates it without visiting any other block, and the digest of a whole is the sum
/// of the digests of its parts. Unwritten blocks add nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Digest([u8; 8]);

impl Digest {
    pub const EMPTY: Self = Self([0; 8]);

    pub fn of_block(object: ObjectId, block: u16, version: Version) -> Self {
        if version.content == Content::Unwritten {
            return Self::EMPTY;
        }
        let mut input = [0; 31];
        input[..8].copy_from_slice(&object.layer.0.to_le_bytes());
        input[8..12].copy_from_slice(&object.index.0.to_le_bytes());
        input[12..14].copy_from_slice(&block.to_le_bytes());
        input[14..22].copy_from_slice(&version.stamp.generation.0.to_le_bytes());
        input[22..30].copy_from_slice(&version.stamp.sequence.to_le_bytes());
        input[30] = u8::from(version.content == Content::Damaged);
        Self::from_bits(xxh3_64(&input))
    }

    pub fn from_bits(bits: u64) -> Self {
        Self(bits.to_le_bytes())
    }

    pub fn bits(self) -> u64 {
        u64::from_le_bytes(self.0)
    }
}

impl Add for Digest {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self::from_bits(self.bits().wrapping_add(other.bits()))
    }
}

impl Sub for Digest {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self::from_bits(self.bits().wrapping_sub(other.bits()))
    }
}

impl AddAssign for Digest {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl SubAssign for Digest {
    fn sub_assign(&mut self, other: Self) {
        *self = *self - other;
    }
}

impl Sum for Digest {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::EMPTY, Add::add)
    }
}
