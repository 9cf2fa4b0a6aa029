//! The store as its users see it. The modules below take an operation through it.

mod admission;
mod delivery;
mod io;
mod open;
mod promises;
mod queue;
mod read;
mod read_queue;
mod write;

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;

use bytes::BytesMut;
use paddock_types::{Digest, Epoch, Fill, Losses, ObjectId, SlotId, Time, Watermark, whole_slot};
use slab::Slab;

pub use self::admission::Writer;
use self::delivery::Delivery;
use self::io::Ios;
use self::promises::Promises;
use self::queue::Queue;
use crate::chain_cache::ChainCache;
use crate::checkpoint::Checkpoint;
use crate::contents::Contents;
use crate::journal::Journal;
use crate::label::Label;
use crate::layout::PAGE;
use crate::op::Reply;
use crate::space::Space;
use crate::unsettled::Unsettled;
use crate::{Done, OpError, Room, Settings};

/// Blocks and their versions, kept on one device.
///
/// [`Store::submit`] operations, carry out what [`Store::poll_io`] hands out, pass each outcome to
/// [`Store::complete`], and collect [`Store::poll_done`]. All that is submitted between two polls
/// for I/O goes into one commit. Checkpoints advance through [`Store::poll_background_io`].
///
/// The caller bounds how many operations it has outstanding; the store bounds everything else.
#[derive(Debug)]
pub struct Store {
    label: Label,
    settings: Settings,
    contents: Contents,
    unsettled: Unsettled,
    journal: Journal,
    checkpoint: Option<Checkpoint>,
    /// The next one is not to wait for more writes.
    is_hastened: bool,
    space: Space,
    promises: Promises,
    /// The bytes that each writer has taken from the reserve since that was last whole.
    drawn: BTreeMap<Writer, u64>,
    /// As of the operations submitted, which may still be in the queue.
    assignments: BTreeMap<SlotId, Epoch>,
    queue: Queue,
    chains: ChainCache,
    deliveries: Slab<Delivery>,
    ios: Ios,
    done: VecDeque<Reply>,
    /// Where the next single block is copied to.
    singles: BytesMut,
}

impl Store {
    /// What [`Self::wanted_ballast_bytes`] is for an empty store in a file.
    pub const LEAST_BALLAST_BYTES: u64 = crate::limits::LEAST_BALLAST_BYTES;

    /// A finished operation, with the token that it was submitted under.
    pub fn poll_done(&mut self) -> Option<(u64, Result<Done, OpError>)> {
        self.done.pop_front()
    }

    pub fn has_done(&self) -> bool {
        !self.done.is_empty()
    }

    /// As of the operations submitted so far.
    pub fn assignment(&self, slot: SlotId) -> Option<Epoch> {
        self.assignments.get(&slot).copied()
    }

    /// The slots that have an assignment, in order, as of the operations submitted so far.
    pub fn slots(&self) -> impl Iterator<Item = (SlotId, Epoch)> {
        self.assignments.iter().map(|(&slot, &assignment)| (slot, assignment))
    }

    /// In order, from memory. A write shows only once it is durable; a removal may show before.
    pub fn objects(&self, range: RangeInclusive<ObjectId>) -> impl Iterator<Item = (ObjectId, Digest)> {
        let records =
            (!range.is_empty()).then(|| self.contents.index.objects.range(range)).into_iter().flatten();
        records
            .map(|(&object, record)| (object, record.digest - self.unsettled.difference(object..=object)))
            .filter(|&(_, digest)| digest != Digest::EMPTY)
    }

    /// The sum of what [`Self::objects`] gives for the slot.
    pub fn slot_digest(&self, slot: SlotId) -> Digest {
        self.contents.index.slot_digest(slot) - self.unsettled.difference(whole_slot(slot))
    }

    /// Durable. Only submitted operations move it, never recovery or a checkpoint.
    pub fn watermark(&self) -> Watermark {
        let durable = self.journal.durable;
        Watermark { boot: durable.boot, commits: durable.sequence, store: self.label.store }
    }

    /// A loss is listed from the moment it is found, across restarts, until the next boot.
    pub fn lost(&self) -> Losses {
        self.contents.index.losses.clone()
    }

    /// The space that holds data.
    pub fn used_bytes(&self) -> u64 {
        self.stored().data_bytes
    }

    /// As it was set, or less if the metadata or the file system leaves no room for so much data.
    pub fn capacity_bytes(&self) -> u64 {
        self.space.limits.capacity_bytes(self.stored())
    }

    pub fn fill(&self) -> Fill {
        self.space.limits.fill(self.stored())
    }

    /// How much the driver should allocate beside the store's file, for the writes that get `ENOSPC`.
    pub fn wanted_ballast_bytes(&self) -> u64 {
        self.space.limits.ballast_bytes(self.stored())
    }

    /// What checkpoints have yet to write. A start must write it too, so the driver keeps as much allocated besides.
    pub fn unplaced_bytes(&self) -> u64 {
        if self.space.limits.sparse {
            (self.backlog_pages() + self.contents.frozen_pages()) * PAGE
        } else {
            0
        }
    }

    /// Frees the room that was promised until `now`, or earlier, and what is kept for writers that have stopped.
    pub fn lapse(&mut self, now: Time) {
        self.promises.lapse(now);
        self.forget_drawings();
        self.space.lapse(now, self.settings.spare_patience);
        while let Some(shadow) = self.contents.shadows.pop_idle(now, self.settings.shadow_patience) {
            self.contents.fold(shadow);
        }
    }

    /// Says how much room the file system has, and tries again the writes for which it had none.
    ///
    /// A write that the store has accepted cannot be taken back, so the store must be full before its file system is.
    pub fn set_room(&mut self, room: Room) {
        self.space.limits.set_room(self.stored(), room);
        self.ios.retry_refused();
        self.queue.stirred = true;
    }

    fn reply_after(&mut self, sequence: u64, token: u64, result: Result<Done, OpError>) {
        self.journal.reply_after(sequence, (token, result), &mut self.done);
    }
}

/// Whether a job is over, or must be tried again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use]
enum Attempt {
    Over,
    Later,
}
