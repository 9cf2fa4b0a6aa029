//! Digests, by which two replicas find out where they differ without exchanging every stamp.

use std::fmt;
use std::iter::Sum;
use std::ops::{Add, AddAssign, Sub, SubAssign};

use serde::{Deserialize, Serialize};
use siphasher::sip128::SipHasher24;

use crate::{Content, ObjectId, Version};

/// A hash of the versions of a set of blocks: a run, an object, or many objects. It covers their data
/// through their tags.
///
/// A digest is the wrapping sum of one keyed hash for each block (an incremental hash, after Bellare and
/// Micciancio). So a write updates it without visiting any other block, and the digest of a whole is the sum
/// of the digests of its parts. Unwritten blocks add nothing.
///
/// Digests never leave the nodes. A gateway that saw them would learn the hash of each stamp that it tried,
/// and could then pick stamps that add up to any sum. It is given [`BlindedDigest`]s.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Digest([u8; 16]);

/// The keyed hash of an object's [`Digest`]. It tells whether two copies of the object are equal, and nothing
/// else.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BlindedDigest(pub [u8; 16]);

/// The secret that all nodes of a cluster key their digests and tags with. No gateway may learn it.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct DigestKey(pub [u8; 16]);

impl DigestKey {
    /// Blocks, blinded digests, signatures and the key of tags have inputs of different lengths, so none passes for another.
    pub(crate) fn hash(self, input: &[u8]) -> [u8; 16] {
        SipHasher24::new_with_key(&self.0).hash(input).as_bytes()
    }
}

impl fmt::Debug for DigestKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("DigestKey(..)")
    }
}

impl Digest {
    pub const EMPTY: Self = Self([0; 16]);

    /// What one version of one block adds to a digest.
    pub fn of_block(key: DigestKey, object: ObjectId, block: u16, version: Version) -> Self {
        if version.content == Content::Unwritten {
            return Self::EMPTY;
        }
        let mut input = [0; 39];
        input[..8].copy_from_slice(&object.layer.0.to_le_bytes());
        input[8..12].copy_from_slice(&object.index.0.to_le_bytes());
        input[12..14].copy_from_slice(&block.to_le_bytes());
        input[14..22].copy_from_slice(&version.stamp.generation.0.to_le_bytes());
        input[22..30].copy_from_slice(&version.stamp.sequence.to_le_bytes());
        input[30..38].copy_from_slice(&version.tag.0.to_le_bytes());
        input[38] = version.content as u8;
        Self(key.hash(&input))
    }

    /// The form in which a gateway may see this digest of `object`.
    pub fn blinded(self, key: DigestKey, object: ObjectId) -> BlindedDigest {
        let mut input = [0; 28];
        input[..8].copy_from_slice(&object.layer.0.to_le_bytes());
        input[8..12].copy_from_slice(&object.index.0.to_le_bytes());
        input[12..].copy_from_slice(&self.0);
        BlindedDigest(key.hash(&input))
    }

    pub fn from_bits(bits: u128) -> Self {
        Self(bits.to_le_bytes())
    }

    pub fn bits(self) -> u128 {
        u128::from_le_bytes(self.0)
    }

    /// A shorter digest, which adds up in the same way.
    pub fn low_bits(self) -> u64 {
        u64::from_le_bytes(*self.0.first_chunk().expect("a digest has 16 bytes"))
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
