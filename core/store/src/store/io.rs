//! Hands out device operations, and takes their outcomes.

use std::collections::VecDeque;

use paddock_types::ObjectId;
use rustc_hash::FxHashSet;
use slab::Slab;

use super::delivery::Wanted;
use super::read_queue::ReadQueue;
use super::{Store, Writer};
use crate::checkpoint::{Checkpoint, Saving};
use crate::layout::{PAGE, Place};
use crate::{Action, Io, IoId, OpError, Outcome};

const MOST_LOADS: usize = 256;

#[derive(Debug, Default)]
pub(super) struct Ios {
    purposes: Slab<Purpose>,
    /// What an operation waits for, and the driver has not taken yet.
    urgent: VecDeque<Io>,
    /// Reads of data, which go after those.
    data_reads: ReadQueue,
    /// Writes for which the file system had no room.
    refused: Vec<Io>,
    loading: FxHashSet<u64>,
    /// The unfinished reads that began in even and in odd rounds.
    reads: [usize; 2],
}

#[derive(Debug)]
enum Purpose {
    Load { object: ObjectId, page: u64, round: u64 },
    Read { reader: Writer, delivery: usize, wanted: Wanted, round: u64 },
    Commit,
    Seal,
    Checkpoint(Saving),
    Discard(Place),
}

impl Ios {
    /// Sends for a table page. If too many are on their way, the caller asks again when one arrives.
    pub(super) fn load(&mut self, object: ObjectId, page: u64, round: u64) {
        if self.loading.len() < MOST_LOADS && self.loading.insert(page) {
            *self.reads_of(round) += 1;
            self.push(Action::read(page, 1), Purpose::Load { object, page, round });
        }
    }

    pub(super) fn waits_for_space(&self) -> bool {
        !self.refused.is_empty()
    }

    pub(super) fn retry_refused(&mut self) {
        self.urgent.extend(self.refused.drain(..));
    }

    fn reads_of(&mut self, round: u64) -> &mut usize {
        &mut self.reads[usize::from(round % 2 == 1)]
    }

    fn push(&mut self, action: Action, purpose: Purpose) {
        let io = self.begin(action, purpose);
        self.urgent.push_back(io);
    }

    fn begin(&mut self, action: Action, purpose: Purpose) -> Io {
        Io { id: IoId(self.purposes.insert(purpose)), action }
    }
}

impl Store {
    pub(super) fn read_piece(&mut self, reader: Writer, delivery: usize, wanted: Wanted) {
        let round = self.journal.round;
        *self.ios.reads_of(round) += 1;
        let purpose = Purpose::Read { reader, delivery, wanted, round };
        let io = self.ios.begin(Action::read(wanted.page, wanted.count), purpose);
        self.ios.data_reads.push(reader, io, wanted.count, self.settings.read_depth_bytes.div_ceil(PAGE));
    }

    /// The next device operation that a submitted operation waits for.
    /// Call it until None after every batch of submissions and outcomes.
    pub fn poll_io(&mut self) -> Option<Io> {
        while self.ios.urgent.is_empty() {
            self.retry_waiting();
            if !self.ios.urgent.is_empty() {
                break;
            }
            if let Some(writes) = self.journal.start(self.contents.index.boot) {
                writes.for_each(|write| self.ios.push(write, Purpose::Commit));
                self.queue.stirred = true;
            }
            self.consider_checkpoint();
            if !self.queue.stirred {
                break;
            }
        }
        // If reads went first, no commit would start for as long as a gateway kept sending them.
        self.ios.urgent.pop_front().or_else(|| self.ios.data_reads.pop())
    }

    /// The next device operation that may wait a little. The driver must get to them all in the end,
    /// and call [`Store::poll_io`] after their outcomes too.
    pub fn poll_background_io(&mut self) -> Option<Io> {
        let seal = self.journal.start_seal().map(|action| (action, Purpose::Seal));
        let (action, purpose) = seal.or_else(|| self.next_of_checkpoint()).or_else(|| {
            self.space.next_discard().map(|place| (Action::discard(place.pages()), Purpose::Discard(place)))
        })?;
        Some(self.ios.begin(action, purpose))
    }

    /// Whether the file system has refused a write, and the store waits to try it again.
    pub fn waits_for_space(&self) -> bool {
        self.ios.waits_for_space()
    }

    /// Fails the chosen operations with [`OpError::AwaitsSpace`] if their results wait for room in the file system.
    /// That wait may have no end. What they changed stays in its commit, and is not shown before that is durable.
    pub fn fail_those_awaiting_space(&mut self, is_chosen: impl Fn(u64) -> bool) {
        if !self.ios.waits_for_space() {
            return;
        }
        let mut tokens = self.queue.withdraw_barriers(&is_chosen);
        if self.ios.refused.iter().any(|io| matches!(self.ios.purposes[io.id.0], Purpose::Commit)) {
            tokens.extend(self.journal.withdraw_replies(&is_chosen));
        }
        self.done.extend(tokens.into_iter().map(|token| (token, Err(OpError::AwaitsSpace))));
    }

    pub fn complete(&mut self, id: IoId, outcome: Outcome) {
        if let Outcome::NoSpace(action) = outcome {
            // To the journal and the checkpoint, the write is merely slow.
            self.ios.refused.push(Io { id, action });
            self.queue.stirred = true;
            return;
        }
        match self.ios.purposes.remove(id.0) {
            Purpose::Load { object, page, round } => {
                *self.ios.reads_of(round) -= 1;
                self.ios.loading.remove(&page);
                self.contents.loaded(object, page, &outcome.into_pages(1));
                self.queue.stirred = true;
            }
            Purpose::Read { reader, delivery, wanted, round } => {
                *self.ios.reads_of(round) -= 1;
                self.ios.data_reads.finish(
                    reader,
                    wanted.count,
                    self.settings.read_depth_bytes.div_ceil(PAGE),
                );
                self.piece_read(delivery, wanted.piece, outcome.into_pages(wanted.count));
            }
            Purpose::Commit => self.commit_advanced(),
            Purpose::Seal => self.journal.seal_finished(),
            Purpose::Checkpoint(saving) => self.checkpoint_advanced(saving),
            Purpose::Discard(place) => {
                self.space.discarded(place);
                self.queue.stirred = true;
            }
        }
    }

    fn commit_advanced(&mut self) {
        let before = self.journal.durable.sequence;
        if let Some(sync) = self.journal.finished(&mut self.done) {
            self.ios.push(sync, Purpose::Commit);
        }
        if self.journal.durable.sequence > before {
            self.unsettled.settle(self.journal.durable.sequence);
        }
    }

    fn consider_checkpoint(&mut self) {
        let enough = (self.settings.checkpoint_bytes / PAGE).clamp(8, self.most_backlog_pages() / 2);
        let pages = self.backlog_pages() + self.contents.shadowed_pages;
        self.is_hastened &= pages + self.contents.tables.noted.len() > 0;
        let is_due = self.is_hastened
            || pages >= enough
            || self.contents.has_space_to_give_back(self.space.keeps_spares());
        if is_due && self.checkpoint.is_none() && !self.journal.is_gathering() {
            self.begin_checkpoint();
        }
    }

    /// Forgets the tables that were used last, and has the journal's writes, the shadows and the notes put in
    /// their places soon. While these are read from memory, nothing would notice if they rotted on the device.
    pub fn prepare_scrub(&mut self) {
        self.contents.tables.trim(0);
        self.contents.fold_shadows();
        self.is_hastened = true;
    }

    pub(super) fn begin_checkpoint(&mut self) {
        if std::mem::take(&mut self.is_hastened) {
            (0..self.contents.tables.noted.len()).for_each(|_| self.contents.tables.sweep());
        }
        let seal = self.journal.end_round();
        self.checkpoint = Some(Checkpoint::begin(&self.label, seal, &mut self.contents, &mut self.space));
        self.queue.stirred = true;
    }

    fn next_of_checkpoint(&mut self) -> Option<(Action, Purpose)> {
        let depth =
            Checkpoint::depth(self.settings.checkpoint_depth, self.backlog_pages(), self.room_pages());
        let checkpoint = self.checkpoint.as_mut()?;
        // Nothing is overwritten before the journal can restore it, or while a read expects the old bytes.
        if self.journal.durable.sequence < checkpoint.seal.sequence
            || *self.ios.reads_of(checkpoint.seal.round) > 0
        {
            return None;
        }
        checkpoint.next(&self.contents, depth).map(|(action, saving)| (action, Purpose::Checkpoint(saving)))
    }

    fn checkpoint_advanced(&mut self, saving: Saving) {
        let checkpoint = self.checkpoint.as_mut().expect("a checkpoint is running");
        if checkpoint.finished(saving, &mut self.contents) {
            self.space.release(std::mem::take(&mut checkpoint.freed));
            self.checkpoint = None;
        }
        self.queue.stirred = true;
    }
}
