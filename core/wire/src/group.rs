//! The groups of objects whose digests a resync compares.

use paddock_types::{Lineage, ObjectIndex};
use serde::{Deserialize, Serialize};

/// 4 MiB of a disk, in all of the disk's layers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WholeObject {
    pub lineage: Lineage,
    pub index: ObjectIndex,
}

impl WholeObject {
    /// The ends of the sort order.
    pub const FIRST: Self = Self { lineage: Lineage(0), index: ObjectIndex(0) };
    pub const LAST: Self = Self { lineage: Lineage(u64::MAX), index: ObjectIndex(u32::MAX) };
}

/// Some of a slot's objects, each with all its layers. No group depends on what a drive has, so the digests of several
/// drives can be compared part by part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Group {
    /// The objects whose hash begins with these `digits` hexadecimal digits.
    Hashed {
        digits: u8,
        prefix: u32,
    },
    Object(WholeObject),
}

impl Group {
    pub const ALL: Self = Self::Hashed { digits: 0, prefix: 0 };
    pub const PARTS: usize = 16;
    const MAX_DIGITS: u8 = 8;

    pub fn contains(self, object: WholeObject) -> bool {
        const MIXER: u64 = 0x9e37_79b9_7f4a_7c15;
        match self {
            Self::Hashed { digits, prefix } => {
                let hash = object
                    .lineage
                    .0
                    .wrapping_mul(MIXER)
                    .wrapping_add(object.index.0.into())
                    .wrapping_mul(MIXER);
                hash.unbounded_shr(u64::BITS - 4 * u32::from(digits.min(Self::MAX_DIGITS)))
                    == u64::from(prefix)
            }
            Self::Object(only) => object == only,
        }
    }

    /// The smaller groups of which this one consists, unless it is one of the smallest.
    pub fn parts(self) -> Option<[Self; Self::PARTS]> {
        let Self::Hashed { digits: digits @ ..Self::MAX_DIGITS, prefix } = self else { return None };
        let mut next = (0..).map(|digit| Self::Hashed { digits: digits + 1, prefix: prefix << 4 | digit });
        Some([(); Self::PARTS].map(|()| next.next().expect("the range has no end")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_object_of_a_group_is_in_exactly_one_of_its_parts() {
        for (lineage, index) in [(0, 0), (1, 0), (1, 1), (u64::MAX, u32::MAX)] {
            let (object, mut group) =
                (WholeObject { lineage: Lineage(lineage), index: ObjectIndex(index) }, Group::ALL);
            assert!(group.contains(object));
            while let Some(parts) = group.parts() {
                let [part] = Vec::from_iter(parts.into_iter().filter(|part| part.contains(object)))[..]
                else {
                    panic!("{object:?} is not in one part of {group:?}");
                };
                group = part;
            }
        }
    }
}
