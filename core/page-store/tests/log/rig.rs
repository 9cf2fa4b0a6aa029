//! Drives a log, its [toy](crate::toy) user and a simulated device, and remembers what each commit should leave.

use std::collections::BTreeSet;
use std::io;

use fastrand::Rng;
use paddock_page_store::format::{Encryption, Keys, PAGE, Page, Superblock};
use paddock_page_store::log::{Covered, Job, Log, Replay, Settings};
use paddock_store_api::{Action, Device, Identity, Io, IoId, MemoryDevice, OpenError};
use paddock_types::{NodeId, NodeKey, StoreId, Time};
use slab::Slab;

use crate::PARITY_SEEDS;
use crate::toy::{Record, State, Toy, data_of};

pub(crate) const IDENTITY: Identity = Identity { cluster: 1, drive: NodeId(2).drive(1) };

pub(crate) struct Rig {
    pub(crate) random: Rng,
    pub(crate) device: MemoryDevice,
    pub(crate) store: Started,
    /// The state after each commit, beginning with the empty one.
    states: Vec<State>,
    pub(crate) written_pages: u64,
    pub(crate) requests: u64,
}

/// All that a crash erases.
#[derive(Debug)]
pub(crate) struct Started {
    pub(crate) superblock: Superblock,
    pub(crate) settings: Settings,
    pub(crate) log: Log,
    pub(crate) toy: Toy,
    pub(crate) journal_pages: BTreeSet<Page>,
    jobs: Slab<Job>,
}

pub(crate) fn superblock(ring_pages: u64) -> Superblock {
    Superblock::new(IDENTITY, StoreId(3), Keys::PREDICTABLE, ring_pages, None)
}

impl Started {
    pub(crate) fn format(
        device: &mut dyn Device,
        superblock: Superblock,
        settings: Settings,
    ) -> io::Result<Self> {
        Self::start(device, superblock, settings, Log::blank(&superblock, settings), Toy::default())
    }

    pub(crate) fn open(device: &mut dyn Device, settings: Settings) -> Result<Self, OpenError> {
        let (superblock, mut toy) = (Superblock::find(device, Some(NodeKey::PREDICTABLE))?, Toy::default());
        let log = Log::recover(device, &superblock, settings, &mut toy)?;
        Ok(Self::start(device, superblock, settings, log, toy)?)
    }

    fn start(
        device: &mut dyn Device,
        superblock: Superblock,
        settings: Settings,
        log: Log,
        toy: Toy,
    ) -> io::Result<Self> {
        let journal_pages = log.journal_pages().collect();
        let mut this = Self { superblock, settings, log, toy, journal_pages, jobs: Slab::new() };
        let (mut free, pages) = (this.free_pages(), &mut this.journal_pages);
        // Every start gets the same entropy, which is the worst case.
        let covered = this.log.start(device, 0, this.toy.last_image, &mut || take_two(&mut free, pages))?;
        this.release(covered);
        Ok(this)
    }

    /// The lowest come first, so a page is reused as early as the rules allow.
    fn free_pages(&self) -> impl Iterator<Item = Page> + use<> {
        let taken = &self.toy.pages() | &self.journal_pages;
        (self.superblock.first_free_page()..).filter(move |page| !taken.contains(page))
    }

    fn release(&mut self, covered: Covered) {
        self.toy.freed.retain(|&(at, _)| at >= covered.position);
        for page in covered.freed {
            assert!(self.journal_pages.remove(&page), "the journal frees a page that it does not have");
        }
        assert_eq!(self.journal_pages, self.log.journal_pages().collect(), "the journal leaks pages");
        assert_eq!(self.journal_pages.len() as u64, self.log.journal_page_count());
    }
}

fn take_two(free: &mut impl Iterator<Item = Page>, taken: &mut BTreeSet<Page>) -> [Page; 2] {
    let pages = [(); 2].map(|()| free.next().unwrap());
    taken.extend(pages);
    pages
}

impl Rig {
    /// A rig whose ring, depth and parity depend on the seed.
    pub(crate) fn new(seed: u64) -> Self {
        let mut random = Rng::with_seed(seed);
        let commits_in_flight = random.usize(1..=4);
        let ring_pages = random.choice([1, 4, 12, 40]).unwrap();
        let settings = Settings { commits_in_flight, carried_pages: random.u64(..=4) };
        let with = if seed < PARITY_SEEDS { Self::with } else { Self::with_page_parity };
        with(seed, ring_pages, settings)
    }

    /// The log itself encrypts nothing.
    pub(crate) fn with_page_parity(seed: u64, ring_pages: u64, settings: Settings) -> Self {
        let encryption = Some(Encryption::PREDICTABLE);
        Self::on(
            seed,
            Superblock::new(IDENTITY, StoreId(3), Keys::PREDICTABLE, ring_pages, encryption),
            settings,
        )
    }

    pub(crate) fn with(seed: u64, ring_pages: u64, settings: Settings) -> Self {
        Self::on(seed, superblock(ring_pages), settings)
    }

    fn on(seed: u64, superblock: Superblock, settings: Settings) -> Self {
        let mut device = MemoryDevice::new(seed);
        let store = Started::format(&mut device, superblock, settings).unwrap();
        let (random, states) = (Rng::with_seed(!seed), vec![State::default()]);
        Self { random, device, store, states, written_pages: 0, requests: 0 }
    }

    /// Appends a record with this many blocks of data, and this many bytes besides.
    pub(crate) fn put(&mut self, blocks: usize, filler_bytes: usize) {
        let (pages, random) = (self.store.free_pages().take(blocks), &mut self.random);
        let blocks: Vec<_> = pages.map(|page| (random.u8(..12), page, random.u64(..))).collect();
        let (Started { log, toy, .. }, mut filler) = (&mut self.store, vec![0; filler_bytes]);
        random.fill(&mut filler);
        for &(_, page, value) in &blocks {
            log.write(page, data_of(value));
        }
        let (record, commit) = (Record::Put { blocks, filler: filler.into() }.encode(), log.open_commit());
        toy.apply(log.append(&record), &record, true).unwrap();
        assert_eq!(log.latest(), commit);
        self.states.truncate(commit.try_into().unwrap());
        self.states.push(toy.state.clone());
    }

    /// Lets the next checkpoint give up all earlier records.
    pub(crate) fn note_image(&mut self) {
        let Started { log, toy, .. } = &mut self.store;
        toy.last_image = log.note(&Record::Image(toy.state.clone()).encode());
    }

    pub(crate) fn begin_checkpoint(&mut self) {
        if self.store.log.is_checkpointing() {
            return;
        }
        let mut free = self.store.free_pages();
        let Started { log, toy, journal_pages, .. } = &mut self.store;
        let most_pages = journal_pages.len() as u64 + log.checkpoint_pages();
        log.begin_checkpoint(toy.last_image, &mut || take_two(&mut free, journal_pages));
        assert!(journal_pages.len() as u64 <= most_pages, "a checkpoint takes more pages than it said");
    }

    /// Hands the device whatever the log has for it.
    pub(crate) fn poll(&mut self) {
        if let Some(covered) = self.store.log.poll_covered() {
            self.store.release(covered);
        }
        if self.store.log.wants_checkpoint() {
            self.begin_checkpoint();
        }
        let Started { log, jobs, .. } = &mut self.store;
        while let Some((job, action)) = log.poll_io().or_else(|| log.poll_background_io()) {
            if let Action::Write { parts, .. } = &action {
                self.written_pages += parts.iter().map(|part| part.len() as u64 / PAGE).sum::<u64>();
            }
            self.requests += 1;
            self.device.start(Time::ZERO, Io { id: IoId(jobs.insert(job)), action });
        }
        log.check_invariants();
    }

    /// Finishes any one operation, and says whether there was one.
    pub(crate) fn finish_one(&mut self) -> io::Result<bool> {
        let Some((IoId(id), _)) = self.device.finish_one(Time::ZERO)? else { return Ok(false) };
        self.store.log.complete(self.store.jobs.remove(id));
        Ok(true)
    }

    /// Takes random steps. It ends early if the device fails.
    pub(crate) fn run(&mut self, steps: usize) -> io::Result<()> {
        for _ in 0..steps {
            match self.random.u8(..32) {
                0..7 if self.store.log.has_room() => {
                    let most = self.random.choice([20, 20, 20, 20, 2000, 9000]).unwrap();
                    let (blocks, filler_bytes) = (self.random.usize(..4), self.random.usize(..most));
                    self.put(blocks, filler_bytes);
                }
                7 => self.note_image(),
                8 if self.random.bool() => self.begin_checkpoint(),
                10..20 => self.poll(),
                _ => _ = self.finish_one()?,
            }
        }
        Ok(())
    }

    pub(crate) fn run_a_while(&mut self) {
        let most = self.random.choice([10, 60, 300]).unwrap();
        let steps = self.random.usize(..most);
        self.run(steps).unwrap();
    }

    /// Makes the open commit durable, and sends nothing that would seal it.
    pub(crate) fn commit_unsealed(&mut self) {
        self.poll();
        while self.finish_one().unwrap() {}
        let log = &self.store.log;
        assert!(log.sealed() < log.durable() && log.durable() == log.latest());
    }

    /// Finishes all operations.
    pub(crate) fn drain(&mut self) {
        self.poll();
        while self.finish_one().unwrap() {
            self.poll();
        }
        assert_eq!(self.store.log.safe(), self.store.log.latest(), "an idle log is not safe");
    }

    /// Checks that the store is as one of the commits from `at_least` on left it. Returns how many of its blocks are
    /// damaged or unreadable.
    pub(crate) fn check(&self, store: &Started, device: &mut MemoryDevice, at_least: u64) -> usize {
        let kept = store.log.durable();
        assert!(kept >= at_least, "commit {at_least} is lost, and the last one kept is {kept}");
        let expected = self.states.get(usize::try_from(kept).unwrap());
        assert_eq!(Some(&store.toy.state), expected, "no prefix of the commits leaves this state");
        let is_damaged = |&&(page, value): &&(Page, u64)| {
            let outcome = device.perform(&Action::read(&(page * PAGE..(page + 1) * PAGE))).unwrap();
            !matches!(outcome, paddock_store_api::Outcome::Read(bytes) if bytes == data_of(value))
        };
        store.toy.state.blocks.values().filter(is_damaged).count()
    }

    /// Goes on with a store that was opened on the rig's device. It must have lost nothing that was durable.
    pub(crate) fn resume(&mut self, store: Started) {
        assert!(!store.log.has_lost_commits());
        assert_eq!(
            self.check(&store, &mut self.device.clone(), self.store.log.durable()),
            0,
            "data is damaged"
        );
        self.states.truncate(usize::try_from(store.log.durable()).unwrap() + 1);
        self.store = store;
    }

    pub(crate) fn lose_power(&mut self) {
        self.device.lose_power();
        let store = Started::open(&mut self.device, self.store.settings).unwrap();
        self.resume(store);
    }
}
