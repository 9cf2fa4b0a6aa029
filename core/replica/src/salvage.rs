//! Saves the last good copies from the slots that a replaced drive must empty (rejoin rule).
//!
//! Such a slot may have an orphan write. So a block is kept only if another replica lists its very stamp as damaged.
//! While the drive fails to read such a block, nothing is emptied, and the rejoin waits.

use std::collections::{BTreeMap, BTreeSet};

use paddock_membership::BlockId;
use paddock_store_api::{BlockStore, Done, Op, OpError};
use paddock_types::{BlockRange, Blocks, ReserveAccess, SlotId, Stamp, Time};

use crate::context::{Context, StoreResult, read_one_layer};
use crate::job::Job;
use crate::salvage_check::SalvageCheck;

#[derive(Debug)]
pub(crate) struct Salvage {
    pub forfeited: Vec<SlotId>,
    pub check: SalvageCheck,
    reads_left: usize,
    saved: BTreeMap<(BlockId, Stamp), Blocks>,
    /// Set if the drive has failed a read of this round.
    retry_at: Option<Time>,
}

impl Salvage {
    pub(crate) fn begin(cx: &mut Context<impl BlockStore>, forfeited: &[SlotId]) -> Self {
        let (check, saved) = Default::default();
        let mut salvage = Self { forfeited: forfeited.to_vec(), check, reads_left: 0, saved, retry_at: None };
        salvage.begin_round(cx);
        salvage
    }

    /// Reads the blocks that are wanted now, and not saved yet.
    fn begin_round(&mut self, cx: &mut Context<impl BlockStore>) {
        let is_held = |&&slot: &&SlotId| cx.store.assignment(slot) == cx.assignment(slot);
        let slots = self.forfeited.iter().filter(is_held);
        let mut wanted = BTreeSet::from_iter(slots.flat_map(|&slot| cx.view.wanted_versions(cx.me, slot)));
        self.saved.retain(|version, _| wanted.remove(version));
        (self.reads_left, self.retry_at) = (wanted.len(), None);
        for (id @ BlockId { object, block }, stamp) in wanted {
            let read = read_one_layer(object, BlockRange { start: block, end: block + 1 }, true);
            cx.submit(Job::Salvage(id, stamp), read);
        }
    }

    pub(crate) fn store_done(
        &mut self,
        cx: &mut Context<impl BlockStore>,
        id: BlockId,
        stamp: Stamp,
        result: StoreResult,
    ) {
        self.reads_left -= 1;
        let is_unreadable = match result {
            Ok(Done::Blocks(block)) if block.highest_stamp() == stamp => {
                let is_unreadable = block.has_unreadable;
                if !block.has_damage() {
                    self.check.begin(cx, id, &block);
                    self.saved.insert((id, stamp), block);
                }
                is_unreadable
            }
            Ok(_) => false,
            Err(error) => error != OpError::LostStamps,
        };
        if is_unreadable && self.retry_at.is_none() {
            tracing::warn!(?id, "the drive fails to read what may be a last good copy, so the rejoin waits");
            self.retry_at = Some(cx.now + cx.tuning.resend_interval);
        }
    }

    /// Repeats what is due.
    pub(crate) fn retry(&mut self, cx: &mut Context<impl BlockStore>) {
        if self.next_round() <= cx.now {
            self.begin_round(cx);
        }
        if self.check.deadline() <= cx.now {
            self.check.repeat(cx);
        }
    }

    pub(crate) fn deadline(&self) -> Time {
        self.next_round().min(self.check.deadline())
    }

    fn next_round(&self) -> Time {
        self.retry_at.filter(|_| self.reads_left == 0).unwrap_or(Time::NEVER)
    }

    pub(crate) fn is_done(&self) -> bool {
        self.reads_left == 0 && self.retry_at.is_none() && self.check.is_done()
    }

    /// Empties the slots, and writes the saved blocks back.
    pub(crate) fn finish(self, cx: &mut Context<impl BlockStore>) {
        for slot in self.forfeited {
            if let Some(assignment) = cx.store.assignment(slot) {
                cx.submit(Job::Ignored, Op::DropSlot { slot, assignment });
            }
        }
        let kept = self.saved.into_iter().filter(|&(version, _)| !self.check.has_refuted(version));
        for ((BlockId { object, .. }, _), blocks) in kept {
            if let Some(assignment) = cx.assignment(object.slot) {
                cx.ensure_assignment(object.slot, assignment);
                let reserve_access = ReserveAccess::WholeReserve;
                cx.submit(Job::Ignored, Op::Write { object, blocks, reserve_access });
            }
        }
    }
}
