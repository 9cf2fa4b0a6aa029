//! Digests, by which two replicas find out where they differ without exchanging every stamp.

use std::fmt;
use std::iter::Sum;
use std::ops::{Add, AddAssign, Sub, SubAssign};

use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher24;

use super::{Content, ObjectId, Version};

/// A hash of the versions of a set of blocks: a run, an object, or many objects. It does not cover their
/// data.
///
/// A digest is the wrapping sum of one keyed hash for each block (an incremental hash, after Bellare and
/// Micciancio). So a write updates it without visiting any other block, and the digest of a whole is the sum
/// of the digests of its parts. Unwritten blocks add nothing.
///
/// Digests never leave the nodes. A gateway that saw them would learn the hash of each stamp that it tried,
/// and could then pick stamps that add up to any sum. It is given [`BlindedDigest`]s.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Digest([u8; 8]);

/// The secret that all nodes of a cluster key their digests with. No gateway may learn it.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DigestKey(pub(crate) [u8; 16]);

impl DigestKey {
    /// Blocks and blinded digests have inputs of different lengths, so neither can stand in for the other.
    fn hash(self, input: &[u8]) -> [u8; 8] {
        SipHasher24::new_with_key(&self.0).hash(input).to_le_bytes()
    }
}

impl fmt::Debug for DigestKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("DigestKey(..)")
    }
}

impl Digest {
    pub(crate) const EMPTY: Self = Self([0; 8]);

    /// What one version of one block adds to a digest.
    pub(crate) fn of_block(key: DigestKey, object: ObjectId, block: u16, version: Version) -> Self {
        if version.content == Content::Unwritten {
            return Self::EMPTY;
        }
        let mut input = [0; 31];
        input[..8].copy_from_slice(&object.layer.0.to_le_bytes());
        input[8..12].copy_from_slice(&object.index.0.to_le_bytes());
        input[12..14].copy_from_slice(&block.to_le_bytes());
        input[14..22].copy_from_slice(&version.stamp.generation.0.to_le_bytes());
        input[22..30].copy_from_slice(&version.stamp.sequence.to_le_bytes());
        input[30] = version.content as u8;
        Self(key.hash(&input))
    }

    pub(crate) fn from_bits(bits: u64) -> Self {
        Self(bits.to_le_bytes())
    }

    pub(crate) fn bits(self) -> u64 {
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
