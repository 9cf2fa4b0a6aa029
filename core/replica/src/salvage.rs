//! Saves the last good copies from the slots that a replaced drive must empty (rejoin rule).
//!
//! Such a slot may have an orphan write. So a block is kept only if another replica lists its very stamp as damaged.

use paddock_membership::BlockId;
use paddock_store_api::{BlockStore, Done, Op};
use paddock_types::{BlockRange, Blocks, ObjectId, ReserveAccess, SlotId, Stamp};

use crate::context::{Context, StoreResult, read_one_layer};
use crate::job::Job;

#[derive(Debug)]
pub(crate) struct Salvage {
    pub forfeited: Vec<SlotId>,
    reads_left: usize,
    saved: Vec<(ObjectId, Blocks)>,
}

impl Salvage {
    /// Reads the wanted blocks of these slots.
    pub(crate) fn begin(cx: &mut Context<impl BlockStore>, forfeited: &[SlotId]) -> Self {
        let is_held = |&&slot: &&SlotId| cx.store.assignment(slot) == cx.assignment(slot);
        let slots = forfeited.iter().filter(is_held);
        let wanted = Vec::from_iter(slots.flat_map(|&slot| cx.view.wanted_versions(cx.me, slot)));
        for &(BlockId { object, block }, stamp) in &wanted {
            let read = read_one_layer(object, BlockRange { start: block, end: block + 1 }, true);
            cx.submit(Job::Salvage(object, stamp), read);
        }
        Self { forfeited: forfeited.to_vec(), reads_left: wanted.len(), saved: Vec::new() }
    }

    pub(crate) fn store_done(&mut self, object: ObjectId, stamp: Stamp, result: StoreResult) {
        self.reads_left -= 1;
        if let Ok(Done::Blocks(block)) = result
            && block.highest_stamp() == stamp
            && !block.has_damage()
        {
            self.saved.push((object, block));
        }
    }

    pub(crate) fn is_done(&self) -> bool {
        self.reads_left == 0
    }

    /// Empties the slots, and writes the saved blocks back.
    pub(crate) fn finish(self, cx: &mut Context<impl BlockStore>) {
        for slot in self.forfeited {
            if let Some(assignment) = cx.store.assignment(slot) {
                cx.submit(Job::Ignored, Op::DropSlot { slot, assignment });
            }
        }
        for (object, blocks) in self.saved {
            if let Some(assignment) = cx.assignment(object.slot) {
                cx.ensure_assignment(object.slot, assignment);
                let reserve_access = ReserveAccess::WholeReserve;
                cx.submit(Job::Ignored, Op::Write { object, blocks, reserve_access });
            }
        }
    }
}
