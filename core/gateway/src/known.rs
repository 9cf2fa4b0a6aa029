//! A prototype: the versions that a write quorum is known to have, so that a read can ask one holder.
//!
//! The gateway is its disks' only writer, so while it holds a disk, a holder that has the known version
//! has the latest. But one holder cannot tell it whether it still holds the disk.

use std::collections::BTreeMap;

use paddock_types::{BlockRange, Blocks, DiskId, Generation, OBJECT_BLOCKS, ObjectIndex, Version};
use paddock_wire::Fence;

/// About 100 MiB, for 16 GiB of disk.
const MOST_OBJECTS: usize = 4096;

#[derive(Debug, Default)]
pub(crate) struct Known(BTreeMap<(DiskId, ObjectIndex), (Generation, Box<[Version]>)>);

impl Known {
    pub(crate) fn learn(&mut self, fence: Fence, index: ObjectIndex, blocks: &Blocks) {
        if self.0.len() >= MOST_OBJECTS {
            self.0.clear();
        }
        let blank = || (fence.generation, vec![Version::UNWRITTEN; OBJECT_BLOCKS.into()].into());
        let object = self.0.entry((fence.disk, index)).or_insert_with(blank);
        if object.0 != fence.generation {
            *object = blank();
        }
        for (known, version) in object.1[blocks.start.into()..].iter_mut().zip(blocks.versions()) {
            *known = version.max(*known);
        }
    }

    pub(crate) fn versions(&self, fence: Fence, index: ObjectIndex, range: BlockRange) -> Option<&[Version]> {
        let (generation, versions) = self.0.get(&(fence.disk, index))?;
        let versions = &versions[range.start.into()..range.end.into()];
        (*generation == fence.generation && versions.iter().all(|it| it.has_data())).then_some(versions)
    }
}
