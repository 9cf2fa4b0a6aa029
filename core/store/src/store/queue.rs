//! Admits operations, in order within each slot.
//!
//! An operation takes effect in one step, as soon as its table pages are in memory and the journal
//! has room. Only its reply waits for the device. Most never touch the queue.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use paddock_types::{Allowance, BlockRange, Blocks, Epoch, Losses, ObjectId, SlotId, Stamp, Time};
use rustc_hash::FxHashSet;

use super::Attempt;
use super::Store;
use super::read::Read;
use crate::commit::Item;
use crate::index::{Change, Record, layer_objects, slot_objects};
use crate::layout::PAGE;
use crate::table_cache::Presence;
use crate::{Done, Op, OpError};

/// Tables are fetched ahead for this many operations that wait behind another.
const LOOK_AHEAD: usize = 256;

#[derive(Debug, Default)]
pub(super) struct Queue {
    waiting: VecDeque<(u64, Job)>,
    /// The slots of the waiting jobs.
    slots: FxHashSet<SlotId>,
    /// Something has happened that a job may have waited for.
    pub(super) stirred: bool,
}

#[derive(Debug)]
pub(super) enum Job {
    Write {
        object: ObjectId,
        blocks: Blocks,
        allowance: Allowance,
    },
    Promise {
        object: ObjectId,
        versions: Blocks,
        allowance: Allowance,
        until: Time,
    },
    Release {
        object: ObjectId,
        versions: Blocks,
    },
    Read(Read),
    /// Records that a block failed its checksum. It has no reply.
    Condemn {
        object: ObjectId,
        block: u16,
        stamp: Stamp,
    },
    /// Empties a slot, and gives it a tenure or none.
    Tenure(SlotId, Option<Epoch>),
    Remove(RangeInclusive<ObjectId>),
    /// `losses` are those found since it was submitted.
    Boot {
        epoch: Epoch,
        losses: Losses,
    },
    /// Replies once all that came before is durable.
    Barrier(Done),
}

impl Job {
    /// None if it must follow every earlier job.
    fn slot(&self) -> Option<SlotId> {
        match self {
            Self::Write { object, .. }
            | Self::Promise { object, .. }
            | Self::Release { object, .. }
            | Self::Condemn { object, .. } => Some(object.slot),
            Self::Read(read) => Some(read.slot),
            Self::Tenure(slot, _) => Some(*slot),
            Self::Remove(objects) => Some(objects.start().slot),
            Self::Boot { .. } | Self::Barrier(_) => None,
        }
    }
}

impl Store {
    /// Starts an operation. Its result comes out of [`Store::poll_done`] with the same token.
    pub fn submit(&mut self, token: u64, op: Op) {
        let job = match op {
            Op::Write { object, blocks, allowance } => {
                assert!(blocks.is_valid() && blocks.is_complete(), "a write was not vetted");
                Job::Write { object, blocks, allowance }
            }
            Op::Promise { object, versions, allowance, until } => {
                assert!(versions.is_valid(), "a promise was not vetted");
                Job::Promise { object, versions, allowance, until }
            }
            Op::Release { object, versions } => Job::Release { object, versions },
            Op::Read { slot, layers, index, range, with_data } => {
                assert!(range.is_valid(), "a read was not vetted");
                Job::Read(Read { slot, layers, index, range, with_data })
            }
            Op::BeginTenure { slot, tenure } => {
                self.tenures.insert(slot, tenure);
                Job::Tenure(slot, Some(tenure))
            }
            Op::DropSlot { slot, tenure } if self.tenure(slot) == Some(tenure) => {
                self.tenures.remove(&slot);
                Job::Tenure(slot, None)
            }
            Op::DropLayer { slot, layer } => Job::Remove(layer_objects(slot, layer)),
            Op::Boot { epoch } => Job::Boot { epoch, losses: Losses::None },
            Op::Barrier | Op::DropSlot { .. } => Job::Barrier(Done::Ok),
        };
        self.enqueue(token, job);
    }

    pub(super) fn enqueue(&mut self, token: u64, job: Job) {
        // Those that have waited get the first go at any new room.
        self.retry_waiting();
        let _ = self.admit(self.queue.waiting.len(), token, job);
    }

    pub(super) fn retry_waiting(&mut self) {
        if !std::mem::take(&mut self.queue.stirred) {
            return;
        }
        self.queue.slots.clear();
        // Those that still wait go to the back in turn, so they keep their order.
        let mut ahead = 0;
        for _ in 0..self.queue.waiting.len() {
            let (token, job) = self.queue.waiting.pop_front().expect("the jobs were counted");
            ahead += usize::from(self.admit(ahead, token, job) == Attempt::Later);
        }
        self.contents.tables.trim(self.settings.cache_bytes / PAGE);
    }

    /// `ahead` counts the earlier jobs that still wait.
    fn admit(&mut self, ahead: usize, token: u64, job: Job) -> Attempt {
        let is_first = ahead == 0 || job.slot().is_some_and(|slot| !self.queue.slots.contains(&slot));
        if is_first && self.attempt(token, &job) == Attempt::Over {
            return Attempt::Over;
        }
        if !is_first && ahead < LOOK_AHEAD {
            self.fetch_ahead(&job);
        }
        self.queue.slots.extend(job.slot());
        self.queue.waiting.push_back((token, job));
        Attempt::Later
    }

    fn fetch_ahead(&mut self, job: &Job) {
        match job {
            Job::Write { object, blocks, .. } | Job::Promise { object, versions: blocks, .. } => {
                _ = self.fetch(*object, blocks.range())
            }
            Job::Read(read) => self.fetch_for(read),
            _ => {}
        }
    }

    fn attempt(&mut self, token: u64, job: &Job) -> Attempt {
        match job {
            Job::Write { object, blocks, allowance } => {
                return self.write(token, *object, blocks, *allowance);
            }
            Job::Promise { object, versions, allowance, until } => {
                return self.promise(token, *object, versions, *allowance, *until);
            }
            Job::Release { object, versions } => {
                self.promises.end(*object, versions);
                self.done.push_back((token, Ok(Done::Ok)));
                return Attempt::Over;
            }
            Job::Read(read) => return self.read(token, read),
            Job::Condemn { object, block, stamp } => return self.condemn(*object, *block, *stamp),
            Job::Barrier(done) => {
                self.reply_after(self.journal.latest_sequence(), token, Ok(done.clone()));
                return Attempt::Over;
            }
            _ if !self.has_room() => return Attempt::Later,
            Job::Tenure(slot, tenure) => {
                self.remove(slot_objects(*slot));
                self.change(Change::Tenure(*slot, *tenure));
            }
            Job::Remove(objects) => self.remove(objects.clone()),
            Job::Boot { epoch, losses } => {
                self.change(Change::Boot(*epoch));
                self.change(Change::Losses(losses.clone()));
            }
        }
        self.reply_after(self.journal.next_sequence(), token, Ok(Done::Ok));
        Attempt::Over
    }

    /// The object's record, and whether the table pages of these blocks are there. Sends for the others.
    pub(super) fn fetch(&mut self, object: ObjectId, range: BlockRange) -> (Option<Record>, Presence) {
        let Some(record) = self.contents.index.get(object) else { return (None, Presence::Present) };
        (
            Some(record),
            self.contents.touch(record, range, |page| self.ios.load(object, page, self.journal.round)),
        )
    }

    /// Gives up an object whose table cannot be trusted, and fails the operation that found it so.
    pub(super) fn lose(&mut self, object: ObjectId, token: Option<u64>) -> Attempt {
        if !self.has_room() {
            return Attempt::Later;
        }
        for (_, job) in &mut self.queue.waiting {
            if let Job::Boot { losses, .. } = job {
                *losses = losses.with(object.slot);
            }
        }
        self.change(Change::Losses(self.contents.index.losses.with(object.slot)));
        self.remove(object..=object);
        if let Some(token) = token {
            self.reply_after(self.journal.next_sequence(), token, Err(OpError::LostStamps));
        }
        Attempt::Over
    }

    pub(super) fn backlog_pages(&self) -> u64 {
        self.journal.backlog_pages() + self.contents.backlog_pages()
    }

    /// How much this round may pile up for now.
    pub(super) fn room_pages(&self) -> u64 {
        let most = u64::from(self.label.backlog_pages);
        most - self.checkpoint.as_ref().map_or(0, |checkpoint| checkpoint.withheld(most, &self.contents))
    }

    pub(super) fn has_room(&self) -> bool {
        self.journal.has_room_in_commit() && self.backlog_pages() < self.room_pages()
    }

    fn remove(&mut self, objects: RangeInclusive<ObjectId>) {
        self.unsettled.remove(self.journal.next_sequence(), objects.clone());
        self.chains.removed(objects.start().slot);
        self.change(Change::remove(objects));
    }

    pub(super) fn change(&mut self, change: Change) {
        self.contents.change(&change);
        self.journal.add(&Item::Change(change));
    }
}
