//! The [`Store`]. An operation goes through the [`queue`] to [`operations`], which change the [`state`] within the
//! limits of [`space`]. The [`upkeep`] does the rest in the background.

mod dummy;
mod import;
mod inspect;
mod open;
mod operations;
mod plan;
mod queue;
mod read_queue;
mod reads;
mod replies;
mod settings;
mod space;
mod state;
mod uncommitted;
mod upkeep;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use paddock_store_api::{
    Action, BlockStore, Device, Done, Io, IoId, Op, OpError, OpenError, Outcome, PAGE_BYTES, Requester,
};
use paddock_types::{
    BlockRange, Digest, DigestKey, DriveProof, Epoch, HistoryMark, Losses, ObjectId, ReserveAccess, SlotId,
    Time, Utilization, Watermark, whole_slot,
};
use slab::Slab;

pub use self::dummy::write_dummy;
pub use self::import::{Import, ImportedBlock};
pub use self::inspect::{InspectedBlock, Inspection};
use self::operations::Operations;
use self::queue::{Job, Queue};
use self::reads::{Finished, Piece, Reads};
use self::replies::Replies;
pub use self::settings::Settings;
use self::space::Space;
use self::state::State;
use self::upkeep::{Chore, Upkeep};
use crate::format::{Cipher, PAGE, Page, SUPERBLOCKS, offset_of_read};
use crate::index::cache::LeafRead;
use crate::index::{Standing, Status};
use crate::log;

/// How often a file that was refused space asks again, and freed space is looked at.
const TICK: Duration = Duration::from_secs(1);

/// Blocks and their versions on one device, each block written once, to any free page.
///
/// Use it through [`BlockStore`]. What is submitted between two polls for I/O shares one commit, or a few.
#[derive(Debug)]
pub struct Store {
    state: State,
    space: Space,
    upkeep: Upkeep,
    queue: Queue,
    reads: Reads,
    /// Empty, and kept for its memory.
    finished: Vec<Finished>,
    replies: Replies,
    /// As of the operations submitted, which may still be in the queue.
    assignments: BTreeMap<SlotId, Epoch>,
    relies_on: HistoryMark,
    cipher: Cipher,
    /// Each with its offset, if it is a read.
    ios: Slab<(Purpose, u64)>,
    cached_leaves: u64,
    /// The page to read, to see whether the drive reads at all. It alternates, since one may be bad itself.
    probe: Option<Page>,
    probes: usize,
    is_preparing_scrub: bool,
    next_tick: Time,
    /// Something has happened that a waiting job may need.
    should_retry: bool,
    /// Something has happened that the background work may need.
    should_advance: bool,
}

/// What a device operation is for.
#[derive(Clone, Copy, Debug)]
enum Purpose {
    Log(log::Job),
    Data(Piece),
    Leaf(LeafRead),
    Probe,
    Growth,
    Upkeep(Chore),
}

impl Store {
    /// Replaces the settings' `cache_bytes` and `delta_bytes`, so that leaves and deltas take at most this much.
    pub fn set_memory(&mut self, bytes: u64) {
        self.cached_leaves = bytes / 5 / PAGE;
        self.upkeep.flusher.set_budget(bytes / 5 * 2);
        (self.should_retry, self.should_advance) = (true, true);
    }

    pub fn is_encrypted(&self) -> bool {
        self.state.superblock.encryption.is_some()
    }

    /// Panics if a sum or a count is wrong. Unlike [`BlockStore::check_invariants`], it looks at the whole index.
    pub fn check_index(&self) {
        self.state.map.index.check_invariants();
    }

    /// The space that is not free for reuse: data, leaves, the journal and the ring.
    pub fn occupied_bytes(&self) -> u64 {
        (self.state.allocator.taken_pages() + self.state.log.journal_page_count()) * PAGE
    }

    /// The space of the blocks whose leaves were lost, as far as the store has yet to find it.
    pub fn leaked_bytes(&self) -> u64 {
        self.state.leaked_pages() * PAGE
    }

    fn operations(&mut self) -> (&mut Queue, Operations<'_>) {
        let Self { state, space, upkeep, reads, replies, queue, .. } = self;
        (queue, Operations { state, space, upkeep, reads, replies, relies_on: self.relies_on })
    }

    fn enqueue(&mut self, job: Job) {
        // Jobs that are already waiting get any newly freed space first.
        if self.should_retry {
            self.advance();
        }
        let is_read = matches!(job, Job::Op { op: Op::Read { .. }, .. });
        let (queue, mut operations) = self.operations();
        queue.push(&mut operations, job);
        self.should_advance |= !is_read || !self.queue.is_empty();
    }

    fn answer(&mut self, mut read: Finished) {
        if let Some(scattered) = read.scattered.take()
            && self.queue.is_empty()
            && !self.space.is_overdrawn(&self.state)
            && !self.upkeep.flusher.is_behind(&self.state.map.index)
        {
            self.upkeep.defragmenter.offer(&mut self.state, *scattered);
            self.should_advance = true;
        }
        if read.verdicts.is_empty() {
            self.replies.push(0, (read.token, Ok(Done::Blocks(read.answer))));
        } else {
            self.enqueue(Job::Judge(read));
        }
    }

    fn check_reads(&mut self) {
        if self.reads.has_unchecked() {
            let mut finished = std::mem::take(&mut self.finished);
            self.reads.check(&mut finished);
            for read in finished.drain(..) {
                self.answer(read);
            }
            self.finished = finished;
        }
    }

    /// One pass over the waiting jobs and the background work.
    fn advance(&mut self) {
        while std::mem::take(&mut self.should_retry) | std::mem::take(&mut self.should_advance) {
            self.check_reads();
            self.state.map.cache.begin_pass();
            self.state.is_starved = false;
            self.upkeep.collect(&mut self.state, &self.reads);
            self.is_preparing_scrub &= self.upkeep.checkpoints.is_in_a_hurry();
            let (queue, mut operations) = self.operations();
            queue.retry(&mut operations);
            let was_behind = self.upkeep.flusher.is_behind(&self.state.map.index);
            self.upkeep.advance(&mut self.state, &self.space);
            self.state.map.cache.trim(self.cached_leaves);
            // A flush that needs no write has no outcome to bring the next pass.
            self.should_retry = was_behind && !self.upkeep.flusher.is_behind(&self.state.map.index);
        }
    }

    fn hand_out(&mut self, purpose: Purpose, action: Action) -> Io {
        Io {
            id: IoId(self.ios.insert((purpose, offset_of_read(&action)))),
            action: self.cipher.encrypt(action),
        }
    }
}

impl BlockStore for Store {
    type Settings = Settings;

    fn open(device: &mut impl Device, settings: Settings) -> Result<Self, OpenError> {
        let (state, checkpoints) = open::open(device, &settings)?;
        let mut replies = Replies::default();
        replies.catch_up(state.log.safe());
        let space = Space::new(&state, &settings, open::usable_pages(device));
        Ok(Self {
            upkeep: Upkeep::new(
                checkpoints,
                &settings,
                space.capacity_bytes(&state),
                device.fixed_bytes().is_some(),
            ),
            space,
            queue: Queue::default(),
            reads: Reads::new(state.key(), settings.read_depth_bytes),
            finished: Vec::new(),
            replies,
            assignments: state.map.index.assignments().clone(),
            relies_on: HistoryMark::default(),
            cipher: state.superblock.cipher(),
            state,
            ios: Slab::new(),
            cached_leaves: settings.cache_bytes / PAGE,
            probe: None,
            probes: 0,
            is_preparing_scrub: false,
            next_tick: Time::ZERO,
            should_retry: false,
            should_advance: true,
        })
    }

    fn submit_for(&mut self, requester: Requester, token: u64, mut op: Op) {
        match op {
            Op::Write { object, ref mut blocks, .. } | Op::Replace { object, ref mut blocks, .. } => {
                assert!(blocks.is_valid() && blocks.is_complete(), "blocks were not validated");
                match blocks.verified(self.state.key(), object.index) {
                    Some(tagged) => *blocks = tagged,
                    None => {
                        self.space.release(requester, object, blocks);
                        return self.replies.push(0, (token, Err(OpError::Corrupt)));
                    }
                }
            }
            Op::Reserve { ref versions, .. } => {
                assert!(versions.is_valid(), "a space reservation was not validated")
            }
            Op::Read { range, .. } | Op::ReadBeneath { range, .. } => {
                assert!(range.is_valid(), "a range was not validated");
            }
            Op::BeginAssignment { slot, assignment } => _ = self.assignments.insert(slot, assignment),
            Op::DropSlot { slot, assignment } if self.assignment(slot) == Some(assignment) => {
                self.assignments.remove(&slot);
            }
            Op::DropSlot { .. } => op = Op::Barrier,
            Op::Boot { .. } => self.upkeep.lost_leaves.begin_boot(),
            _ => {}
        }
        self.enqueue(Job::Op { token, requester, op });
    }

    fn poll_done(&mut self) -> Option<(u64, Result<Done, OpError>)> {
        self.check_reads();
        self.replies.pop()
    }

    fn has_done(&self) -> bool {
        self.replies.has_ready() || self.reads.has_unchecked()
    }

    fn expire(&mut self, now: Time) {
        self.space.expire(&self.state, now);
        if self.state.map.cache.begin_round(now) {
            self.probes += 1;
            self.probe = Some(SUPERBLOCKS[self.probes % SUPERBLOCKS.len()]);
        }
        if now >= self.next_tick {
            (self.next_tick, self.should_advance) = (now + TICK, true);
            self.space.retry_growth(&self.state);
            self.upkeep.tick(&self.state);
        }
    }

    fn deadline(&self) -> Time {
        self.state.map.cache.deadline()
    }

    fn prepare_scrub(&mut self) {
        self.state.map.begin_scrub();
        self.state.log.rewrite_superblocks();
        self.upkeep.begin_scrub();
        (self.is_preparing_scrub, self.should_advance) = (true, true);
    }

    fn is_preparing_scrub(&self) -> bool {
        self.is_preparing_scrub
    }

    fn assignment(&self, slot: SlotId) -> Option<Epoch> {
        self.assignments.get(&slot).copied()
    }

    fn slots(&self) -> impl Iterator<Item = (SlotId, Epoch)> {
        self.assignments.iter().map(|(&slot, &assignment)| (slot, assignment))
    }

    fn objects(&self, range: RangeInclusive<ObjectId>) -> impl Iterator<Item = (ObjectId, Digest)> {
        self.state.objects(range)
    }

    fn object_sizes(&self, range: RangeInclusive<ObjectId>) -> impl Iterator<Item = (ObjectId, u64)> {
        let objects = self.state.map.index.objects(range).filter(|(_, object)| object.is_live());
        objects.map(|(id, object)| (id, u64::from(object.pages) * paddock_types::BLOCK_BYTES as u64))
    }

    fn slot_digest(&self, slot: SlotId) -> Digest {
        self.state.slot_digest(slot)
    }

    fn digest_key(&self) -> DigestKey {
        self.state.key()
    }

    fn watermark(&self) -> Watermark {
        self.state.watermark()
    }

    fn rely_on(&mut self, mark: HistoryMark) {
        self.relies_on = mark;
    }

    fn proof(&self) -> DriveProof {
        let &Status { complete_before, is_closed, relies_on, .. } = self.state.status();
        DriveProof { complete_before, last: is_closed.then(|| self.watermark()), is_closed, relies_on }
    }

    fn lost(&self) -> Losses {
        self.state.status().losses.clone()
    }

    fn unreadable(&self, slot: SlotId) -> impl Iterator<Item = (ObjectId, BlockRange)> {
        let index = &self.state.map.index;
        let untidy = index.untidy().range(whole_slot(slot));
        untidy
            .filter(|&&id| index.object(id).standing == Standing::Unreadable)
            .map(|&id| (id, BlockRange::OBJECT))
    }

    fn used_bytes(&self) -> u64 {
        self.state.map.index.totals().data_pages * PAGE
    }

    fn capacity_bytes(&self) -> u64 {
        self.space.capacity_bytes(&self.state)
    }

    fn fill(&self) -> Utilization {
        self.space.fill(&self.state)
    }

    fn free_bytes(&self, reserve_access: ReserveAccess) -> u64 {
        self.space.free_bytes(&self.state, reserve_access)
    }

    fn poll_io(&mut self) -> Option<Io> {
        self.check_reads();
        self.advance();
        let open_commit = self.state.log.open_commit();
        let read = |page| Action::Read { offset: page * PAGE, length: PAGE_BYTES };
        let (purpose, action) = if let Some((job, write)) = self.state.log.poll_io() {
            // The commit may have closed, which makes room, and may have used up the ring.
            self.should_retry |= !self.queue.is_empty() && self.state.log.open_commit() > open_commit;
            self.should_advance |= self.state.log.wants_checkpoint();
            (Purpose::Log(job), write)
        } else if let Some(leaf) = self.state.map.cache.poll_read() {
            (Purpose::Leaf(leaf), read(leaf.page()))
        } else if let Some((piece, action)) = self.reads.poll() {
            (Purpose::Data(piece), action)
        } else if let Some(page) = self.probe.take() {
            (Purpose::Probe, read(page))
        } else {
            (Purpose::Growth, self.space.poll_growth(&self.state)?)
        };
        Some(self.hand_out(purpose, action))
    }

    fn poll_background_io(&mut self) -> Option<Io> {
        let (purpose, action) = match self.state.log.poll_background_io() {
            Some((job, action)) => (Purpose::Log(job), action),
            None => {
                self.upkeep.poll(&mut self.state).map(|(chore, action)| (Purpose::Upkeep(chore), action))?
            }
        };
        Some(self.hand_out(purpose, action))
    }

    fn complete(&mut self, id: IoId, outcome: Outcome) {
        let (purpose, offset) = self.ios.remove(id.0);
        let outcome = self.cipher.decrypt(offset, outcome);
        let is_growth = matches!(purpose, Purpose::Growth);
        assert!(is_growth || !matches!(outcome, Outcome::NoSpace), "the file system took granted space back");
        match purpose {
            Purpose::Log(job) => {
                let before = self.state.log.safe();
                self.state.log.complete(job);
                let safe = self.state.log.safe();
                if safe > before {
                    self.state.catch_up();
                    self.replies.catch_up(safe);
                    self.reads.catch_up(&self.state.log).into_iter().for_each(|read| self.answer(read));
                }
            }
            Purpose::Data(piece) => {
                self.reads.complete(piece, outcome);
                // Nothing but freed pages can wait for a read.
                self.should_retry |= self.upkeep.has_pages_to_collect(&self.state);
                return;
            }
            Purpose::Leaf(read) => self.state.map.finish_read(read, outcome),
            Purpose::Probe => self.state.map.cache.finish_probe(matches!(outcome, Outcome::Read(_))),
            Purpose::Growth => self.space.complete_growth(&mut self.state, &outcome),
            Purpose::Upkeep(chore) => self.upkeep.complete(&mut self.state, chore),
        }
        self.should_retry = true;
    }

    fn set_background_depth(&mut self, depth: u64) {
        self.upkeep.depth = depth;
    }

    fn set_file_system_space(&mut self, free_bytes: u64) {
        self.should_retry |= self.space.set_file_system_space(&self.state, free_bytes);
    }

    fn check_invariants(&self) {
        self.state.check_invariants();
        self.space.check_invariants();
        self.queue.check_invariants();
        if self.queue.is_empty() {
            assert_eq!(
                &self.assignments,
                self.state.map.index.assignments(),
                "an assignment never took effect"
            );
        }
    }
}
