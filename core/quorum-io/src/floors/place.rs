//! Floors go by the numbers of blocks on their disk, and reads by objects. This converts between the two.

use std::ops::Range;

use paddock_types::{BlockRange, Blocks, Generation, LayerId, OBJECT_BLOCKS, ObjectIndex, Version};

/// Some blocks of one object, as a layer and those below it show them.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Place {
    pub layer: LayerId,
    pub index: ObjectIndex,
    pub range: BlockRange,
    /// Only stamps of this generation and later ones matter.
    pub since: Option<Generation>,
}

impl Place {
    pub(crate) fn numbers(self) -> Range<u64> {
        numbers(self.index, self.range)
    }
}

fn numbers(index: ObjectIndex, range: BlockRange) -> Range<u64> {
    let first = u64::from(index.0) * u64::from(OBJECT_BLOCKS);
    first + u64::from(range.start)..first + u64::from(range.end)
}

/// The spans, by the numbers of their blocks on the disk.
pub(crate) fn runs(index: ObjectIndex, blocks: &Blocks) -> impl Iterator<Item = (Range<u64>, Version)> {
    blocks.spans.iter().scan(blocks.start, move |end, span| {
        *end += span.count;
        Some((numbers(index, BlockRange::new(*end - span.count, *end)), span.version))
    })
}

/// The objects in which these blocks lie.
pub(super) fn objects(blocks: &Range<u64>) -> impl Iterator<Item = ObjectIndex> + use<> {
    let index = |block| u32::try_from(block / u64::from(OBJECT_BLOCKS)).expect("it is within a disk");
    (index(blocks.start)..=index(blocks.end - 1)).map(ObjectIndex)
}
