//! The checksum of a disk's contents, by which a diff names its base.

use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;

use paddock_types::BLOCK_BYTES;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128_with_seed;

/// The sum of a hash of each block that is not all zeroes, seeded with its offset. So it does not depend on how the
/// data was cut, or on whether zeroes are stored or are holes. And one snapshot's follows from another's and the blocks
/// in which the two differ.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checksum(u128);

impl Checksum {
    /// Adds whole blocks. Only the last of a disk may be short.
    pub fn include(&mut self, start: u64, data: &[u8]) {
        for (block, offset) in data.chunks(BLOCK_BYTES).zip((start..).step_by(BLOCK_BYTES)) {
            if block != &[0; BLOCK_BYTES][..block.len()] {
                self.0 = self.0.wrapping_add(xxh3_128_with_seed(block, offset));
            }
        }
    }

    /// The checksum once the blocks that add up to `old` have been replaced by those that add up to `new`.
    #[must_use]
    pub fn replacing(self, old: Self, new: Self) -> Self {
        Self(self.0.wrapping_sub(old.0).wrapping_add(new.0))
    }

    /// Whether a disk's checksum stays the same if it grows between these sizes. A short last block does not keep its hash.
    pub fn survives_growth(from: u64, to: u64) -> bool {
        from == to || (from < to && from.is_multiple_of(BLOCK_BYTES as u64))
    }
}

impl fmt::Display for Checksum {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", self.0)
    }
}

impl FromStr for Checksum {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, ParseIntError> {
        u128::from_str_radix(text, 16).map(Self)
    }
}
