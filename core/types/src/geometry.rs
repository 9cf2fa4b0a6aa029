//! Disks are cut into objects, and objects into blocks.

use std::iter;
use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};

use crate::{LayerId, SlotId};

/// The unit of stamps and checksums.
pub const BLOCK_BYTES: usize = 4096;
pub const OBJECT_BLOCKS: u16 = 1024;
pub const OBJECT_BYTES: u64 = BLOCK_BYTES as u64 * OBJECT_BLOCKS as u64;

/// The length of the next part of a request that is done in parts of at most `max_bytes`, and of which `rest` is left.
/// Every part but the last ends where a block does, since a block that two parts shared could be seen half changed.
pub fn part_bytes(rest: Range<u64>, max_bytes: u32) -> u32 {
    assert!(max_bytes as usize >= BLOCK_BYTES, "a part cannot hold a block");
    let limit = rest.start + u64::from(max_bytes);
    let end = if rest.end <= limit { rest.end } else { limit - limit % BLOCK_BYTES as u64 };
    (end - rest.start).try_into().expect("it is at most `max_bytes`")
}

/// Which 4 MiB of a disk an object is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ObjectIndex(pub u32);

impl ObjectIndex {
    /// # Panics
    /// Beyond 16 PiB, which no disk may reach.
    pub fn containing(offset: u64) -> Self {
        Self((offset / OBJECT_BYTES).try_into().expect("offsets are checked against the disk's size"))
    }

    /// Where the object begins on its disk.
    pub fn offset(self) -> u64 {
        u64::from(self.0) * OBJECT_BYTES
    }
}

/// One layer's part of one object. The slot can be computed from the layer and the index. It is stored, and
/// comes first, so that the objects of one slot sort together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ObjectId {
    pub slot: SlotId,
    pub layer: LayerId,
    pub index: ObjectIndex,
}

/// The range of ids that covers every object of the slot.
pub fn whole_slot(slot: SlotId) -> RangeInclusive<ObjectId> {
    *whole_layer(slot, LayerId(0)).start()..=*whole_layer(slot, LayerId(u64::MAX)).end()
}

/// The range of ids that covers every object that the layer has in the slot.
pub fn whole_layer(slot: SlotId, layer: LayerId) -> RangeInclusive<ObjectId> {
    ObjectId { slot, layer, index: ObjectIndex(0) }..=ObjectId { slot, layer, index: ObjectIndex(u32::MAX) }
}

/// Consecutive blocks of one object, `end` excluded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlockRange {
    pub start: u16,
    pub end: u16,
}

impl BlockRange {
    pub const OBJECT: Self = Self { start: 0, end: OBJECT_BLOCKS };

    pub fn new(start: u16, end: u16) -> Self {
        let range = Self { start, end };
        assert!(range.is_valid(), "{range:?} is not part of an object");
        range
    }

    /// The fewest ranges, of at most `max_blocks` blocks each, that cover exactly these ascending blocks.
    pub fn covering(blocks: impl Iterator<Item = u16>, max_blocks: u16) -> impl Iterator<Item = Self> {
        let mut blocks = blocks.peekable();
        iter::from_fn(move || {
            let start = blocks.next()?;
            let mut end = start + 1;
            while end - start < max_blocks && blocks.next_if_eq(&end).is_some() {
                end += 1;
            }
            Some(Self::new(start, end))
        })
    }

    /// Whether the range is a non-empty part of an object. A range from the network must be checked with
    /// this.
    pub fn is_valid(self) -> bool {
        self.start < self.end && self.end <= OBJECT_BLOCKS
    }

    pub fn count(self) -> u16 {
        self.end - self.start
    }

    pub fn bytes(self) -> usize {
        usize::from(self.count()) * BLOCK_BYTES
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.start < other.end && other.start < self.end
    }

    pub fn iter(self) -> Range<u16> {
        self.start..self.end
    }
}
