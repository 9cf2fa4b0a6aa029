//! Keeps operations in order within each slot.
//!
//! An operation takes effect in one step, as soon as its leaves are in memory and there is room. Only its reply
//! waits for the device. Most never wait here.

use std::collections::VecDeque;

use paddock_store_api::{Op, Requester};
use paddock_types::SlotId;
use rustc_hash::FxHashSet;

use super::operations::Operations;
use super::reads::Finished;
use crate::index::cache::Demand;
use crate::index::group::Key;

/// Leaves are read ahead for this many jobs that wait behind another.
const LOOK_AHEAD: usize = 256;

#[derive(Debug, Default)]
pub(super) struct Queue {
    waiting: VecDeque<Waiting>,
    /// The slots of the waiting jobs.
    slots: FxHashSet<SlotId>,
}

#[derive(Debug)]
struct Waiting {
    job: Job,
    is_read_ahead: bool,
    /// The only leaf that it needs. It is no use to try again while that is being read.
    leaf: Option<Key>,
}

#[derive(Debug)]
pub(super) enum Job {
    Op {
        token: u64,
        requester: Requester,
        op: Op,
    },
    /// Records a read's verdicts, and then answers it.
    Judge(Finished),
}

/// Whether a job is over, or must be tried again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use]
pub(super) enum Attempt {
    Over,
    Later,
}

impl Job {
    /// `None` if it must follow every earlier job.
    fn slot(&self) -> Option<SlotId> {
        match self {
            Self::Op { op, .. } => op.slot(),
            Self::Judge(read) => read.verdicts.first().map(|verdict| verdict.object.slot),
        }
    }
}

impl Queue {
    pub(super) fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub(super) fn push(&mut self, operations: &mut Operations, job: Job) {
        self.admit(operations, self.waiting.len(), Waiting { job, is_read_ahead: false, leaf: None });
    }

    /// Tries every job again that no other is ahead of.
    pub(super) fn retry(&mut self, operations: &mut Operations) {
        self.slots.clear();
        // Those that still wait go to the back in turn, so they keep their order.
        for untried in (0..self.waiting.len()).rev() {
            let job = self.waiting.pop_front().expect("the jobs were counted");
            self.admit(operations, self.waiting.len() - untried, job);
        }
    }

    pub(super) fn check_invariants(&self) {
        for slot in self.waiting.iter().filter_map(|waiting| waiting.job.slot()) {
            assert!(self.slots.contains(&slot), "a new job could overtake one that waits in slot {slot}");
        }
    }

    /// `ahead` counts the earlier jobs that still wait.
    fn admit(
        &mut self,
        operations: &mut Operations,
        ahead: usize,
        Waiting { mut job, mut is_read_ahead, mut leaf }: Waiting,
    ) {
        let is_first = ahead == 0 || job.slot().is_some_and(|slot| !self.slots.contains(&slot));
        if is_first && !leaf.is_some_and(|leaf| operations.state.map.cache.is_reading(leaf)) {
            operations.state.map.cache.take_demand();
            if operations.attempt(&mut job) == Attempt::Over {
                return;
            }
            leaf = match operations.state.map.cache.take_demand() {
                Demand::OnlyMissing(leaf) => Some(leaf),
                Demand::Nothing | Demand::Other => None,
            };
        }
        if !is_first && ahead < LOOK_AHEAD && !std::mem::replace(&mut is_read_ahead, true) {
            operations.read_ahead(&job);
        }
        self.slots.extend(job.slot());
        self.waiting.push_back(Waiting { job, is_read_ahead, leaf });
    }
}
