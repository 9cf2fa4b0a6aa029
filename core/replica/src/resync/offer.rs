//! What an old copy gives to the slot's holders before it is deleted (fill rule).
//!
//! It may have orphan writes, so it gives only the data of a write that a holder has as damaged.

use paddock_types::{Blocks, BlocksBuilder, DriveId, ObjectId, Version};
use paddock_wire::MAX_DATA_BLOCKS;

use super::step::{Failure, Next, Step};
use super::versions::{Comparison, pages};

/// `own` is `None` if the drive cannot read its stamps.
pub(super) fn plan(comparison: &Comparison, own: Option<&Blocks>) -> Next {
    let Comparison { object, range, sources, .. } = comparison;
    let sources =
        Vec::from_iter(sources.iter().map(|&(drive, blocks)| (drive, Vec::from_iter(blocks.versions()))));
    let highest = |nth: usize| sources.iter().map(|(_, versions)| versions[nth]).max().unwrap_or_default();
    let mut lost = (0..range.count().into()).map(highest).enumerate().filter(|(_, it)| it.is_damaged());
    let Some(own) = own else {
        return if lost.next().is_some() { Failure::Unfinished.into() } else { Next::default() };
    };
    let own_versions = Vec::from_iter(own.versions());
    // What the drive fails to read may yet come back, and so the copy stays.
    let may_come_back = own.has_unreadable && lost.any(|(nth, version)| own_versions[nth] == version);
    let mut next = Next { steps: Vec::new(), failure: may_come_back.then_some(Failure::Unfinished) };
    for (drive, versions) in &sources {
        let theirs = range.iter().zip(versions.iter().copied()).zip(&own_versions);
        let wanted = theirs.filter(|&((_, theirs), own)| own.has_data() && theirs == own.damaged());
        let wanted = Vec::from_iter(wanted.map(|(theirs, _)| theirs));
        let read = |damaged| Step::Read { object: *object, damaged, to: *drive };
        next.steps.extend(pages(&wanted, MAX_DATA_BLOCKS).map(read));
    }
    next
}

/// Sends those of the blocks that the drive has read.
pub(super) fn send(object: ObjectId, damaged: &Blocks, own: Blocks, to: DriveId) -> Next {
    let mut good = BlocksBuilder::new(own.start);
    for ((_, version, data), wanted) in own.iter().zip(damaged.versions()) {
        if version.has_data() && version.is_same_write(wanted) {
            good.push(version, data);
        } else {
            good.push(Version::UNWRITTEN, None);
        }
    }
    let steps = vec![Step::Offer { object, blocks: good.finish(), to }];
    Next { steps, failure: own.has_unreadable.then_some(Failure::Unfinished) }
}
