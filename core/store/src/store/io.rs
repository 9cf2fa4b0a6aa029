//! Hands out device operations, and takes their outcomes.

use std::collections::VecDeque;

use paddock_store_api::{Action, Io, IoId, OpError, Outcome, Requester};
use paddock_types::ObjectId;
use rustc_hash::FxHashSet;
use slab::Slab;

use super::Store;
use super::read_data::{Delivery, Wanted};
use super::read_queue::ReadQueue;
use crate::checkpoint::{Checkpoint, Saving};
use crate::layout::{PAGE, Place};
use crate::pages;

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
    Read { reader: Requester, delivery: usize, wanted: Wanted, round: u64 },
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
            self.push(pages::read(page, 1), Purpose::Load { object, page, round });
        }
    }

    pub(super) fn waits_for_space(&self) -> bool {
        !self.refused.is_empty()
    }

    pub(super) fn retry_refused(&mut self) {
        self.urgent.extend(self.refused.drain(..));
    }

    /// The counts that hold back a checkpoint, and the pages that are being loaded, match the I/O in flight.
    pub(super) fn check_invariants(&self, deliveries: &Slab<Delivery>) {
        let (mut loads, mut data_reads) = (0, 0);
        for (_, purpose) in &self.purposes {
            match purpose {
                Purpose::Load { page, .. } => {
                    assert!(self.loading.contains(page), "table page {page} could be loaded twice");
                    loads += 1;
                }
                Purpose::Read { delivery, .. } => {
                    assert!(deliveries.contains(*delivery), "data is being read for no operation");
                    data_reads += 1;
                }
                _ => {}
            }
        }
        assert_eq!(loads, self.loading.len());
        assert_eq!(loads + data_reads, self.reads[0] + self.reads[1]);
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
    pub(super) fn read_piece(&mut self, reader: Requester, delivery: usize, wanted: Wanted) {
        let round = self.journal.round;
        *self.ios.reads_of(round) += 1;
        let purpose = Purpose::Read { reader, delivery, wanted, round };
        let io = self.ios.begin(pages::read(wanted.page, wanted.count), purpose);
        self.ios.data_reads.push(reader, io, wanted.count, self.settings.read_depth_bytes.div_ceil(PAGE));
    }

    /// Retries the waiting jobs, and starts a commit or a checkpoint if one is due, until there is I/O to do.
    pub(super) fn next_urgent_io(&mut self) -> Option<Io> {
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

    /// Commit markers go first, then the checkpoint's writes, then discards of freed space.
    pub(super) fn next_background_io(&mut self) -> Option<Io> {
        let seal = self.journal.start_seal().map(|action| (action, Purpose::Seal));
        let (action, purpose) = seal.or_else(|| self.next_of_checkpoint()).or_else(|| {
            self.space.next_discard().map(|place| (pages::discard(place.pages()), Purpose::Discard(place)))
        })?;
        Some(self.ios.begin(action, purpose))
    }

    /// Only the replies are withdrawn. The changes stay in their commit, which goes on waiting for space.
    pub(super) fn withdraw_ops_awaiting_space(&mut self, is_chosen: impl Fn(u64) -> bool) {
        if !self.ios.waits_for_space() {
            return;
        }
        let mut tokens = self.queue.withdraw_barriers(&is_chosen);
        if self.ios.refused.iter().any(|io| matches!(self.ios.purposes[io.id.0], Purpose::Commit)) {
            tokens.extend(self.journal.withdraw_replies(&is_chosen));
        }
        self.done.extend(tokens.into_iter().map(|token| (token, Err(OpError::AwaitsSpace))));
    }

    pub(super) fn finish_io(&mut self, id: IoId, outcome: Outcome) {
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
                self.contents.loaded(object, page, &pages::from_outcome(outcome, 1));
                self.queue.stirred = true;
            }
            Purpose::Read { reader, delivery, wanted, round } => {
                *self.ios.reads_of(round) -= 1;
                self.ios.data_reads.finish(
                    reader,
                    wanted.count,
                    self.settings.read_depth_bytes.div_ceil(PAGE),
                );
                self.piece_read(delivery, wanted.piece, pages::from_outcome(outcome, wanted.count));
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
