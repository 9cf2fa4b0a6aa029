//! The blocks whose local version is above every write that a rebuilding node can have lost (rejoin rule).
//!
//! A rebuild copies a source's damaged stamp, since the lost drive may have had that write too. Above such a version it
//! cannot have. The node has then only missed the write, as any replica can, and it may be an orphan. So its stamp is left
//! to a repair, which does not count this node as having had it.

use std::collections::BTreeMap;
use std::iter;

use paddock_membership::State;
use paddock_types::{
    BlockRange, Blocks, BlocksBuilder, Content, Epoch, Generation, OBJECT_BLOCKS, ObjectId, Version,
};

const WORD_BLOCKS: u16 = 64;

#[derive(Debug)]
pub(super) struct LaterWrites {
    /// The epoch in which the rebuild began. The node has lost no write that was sent in it, or later.
    began: Epoch,
    /// The latest generation then.
    generation: Generation,
    /// One bit for each block that its disk's gateway has written here since. There is at most one entry for each object
    /// that the store has had during the rebuild.
    written: BTreeMap<ObjectId, [u64; (OBJECT_BLOCKS / WORD_BLOCKS) as usize]>,
}

impl LaterWrites {
    pub(super) fn new(state: &State) -> Self {
        Self { began: state.epoch(), generation: state.latest_generation(), written: BTreeMap::new() }
    }

    /// Notes a write that the store has completed, and that its gateway sent in this epoch.
    ///
    /// A gateway sends a write only while it has locked the blocks. So it gave any higher stamp out afterwards, and sent
    /// that in no earlier epoch.
    pub(super) fn note(&mut self, object: ObjectId, range: BlockRange, sent_in: Epoch) {
        if sent_in >= self.began {
            let words = self.written.entry(object).or_default();
            for block in range.iter() {
                words[usize::from(block / WORD_BLOCKS)] |= 1 << (block % WORD_BLOCKS);
            }
        }
    }

    /// The source's versions, less the damaged ones of blocks that have such a later write here.
    pub(super) fn without_later_damage(&self, object: ObjectId, ours: &Blocks, theirs: &Blocks) -> Blocks {
        let words = self.written.get(&object).copied().unwrap_or_default();
        let mut kept = BlocksBuilder::new(theirs.start);
        for (block, (ours, theirs)) in
            theirs.range().iter().zip(iter::zip(ours.versions(), theirs.versions()))
        {
            let is_written = words[usize::from(block / WORD_BLOCKS)] & (1 << (block % WORD_BLOCKS)) != 0;
            let is_later = is_written || ours.stamp.generation > self.generation;
            kept.push(
                if is_later && theirs.content == Content::Damaged { Version::UNWRITTEN } else { theirs },
                None,
            );
        }
        Blocks { has_unreadable: theirs.has_unreadable, ..kept.finish() }
    }
}
