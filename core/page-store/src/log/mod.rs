//! Makes records durable, in order, and gives them back after a crash. It does not know what they mean.
//!
//! Records and the data that they describe gather into *commits*. A commit's data goes straight to its own pages, and
//! its records go to the *ring*, in a *frame*. A *checkpoint* later packs the records into the *journal*, and names the
//! result in the *root*. That frees the ring. A small commit's data may travel in the frame, and reach its pages later.
//!
//! The log promises that:
//!
//! - A commit survives whole or not at all, and only together with all commits before it.
//! - A commit that was [durable](Log::durable) survives any loss of power, and any one bad sector beside it.
//! - A commit that was [safe](Log::safe) also survives any one bad page. A bad page of data costs only itself.
//! - A commit that a start has dropped never returns.
//!
//! In return, its user writes only to pages that no root needs. A page that a record frees is needed until a
//! checkpoint has [covered](Covered) that record.

mod carried;
mod checkpoint;
mod chunk;
mod commits;
mod frame;
mod journal;
mod records;
mod recovery;
mod root;

use std::{io, mem};

use bytes::Bytes;
use paddock_store_api::{Action, Device, OpenError};

use self::carried::WriteId;
use self::checkpoint::Checkpoint;
use self::chunk::ChunkReader;
use self::commits::{Commits, FlightId};
use self::frame::Ring;
use self::journal::Journal;
pub use self::recovery::LastFrame;
use self::root::Root;
use crate::format::{Kind, Page, Reader, SUPERBLOCKS, Superblock, joined_writes};

/// How many records precede one. A start numbers anew those that no checkpoint had covered.
pub type Position = u64;

/// The log of one store. It does no I/O after [`start`](Self::start).
#[derive(Debug)]
pub struct Log {
    superblock: Superblock,
    settings: Settings,
    /// The last root of which both copies are durable.
    root: Root,
    journal: Journal,
    commits: Commits,
    checkpoint: Option<Checkpoint>,
    covered: Option<Covered>,
    rewrites_superblocks: bool,
    /// What the start must write before anything else. `None` once it has.
    repairs: Option<Vec<(Page, Bytes)>>,
    has_lost_commits: bool,
    last_frame: LastFrame,
}

#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// At least one. The beginning of a checkpoint may add another.
    pub commits_in_flight: usize,
    /// With page parity, a frame carries its commit's data if that has at most this many pages.
    pub carried_pages: u64,
}

impl Default for Settings {
    fn default() -> Self {
        Self { commits_in_flight: 4, carried_pages: 4 }
    }
}

/// The user of the log during recovery, who knows what records mean.
pub trait Replay {
    /// What shows that a page has the data that a record describes.
    type Tag;

    /// Takes the journal's records from the first that was to be kept, and then those of the commits in the ring.
    fn apply(&mut self, at: Position, record: &[u8], is_from_ring: bool) -> Result<(), OpenError>;

    /// Every page that was [written](Log::write) for the record. Asked only about commits that may be torn.
    fn data(&self, record: &[u8]) -> Result<Vec<(Page, Self::Tag)>, OpenError>;

    fn matches(&self, tag: &Self::Tag, page: &[u8]) -> bool;
}

/// The result of a checkpoint.
#[derive(Debug)]
pub struct Covered {
    /// Both roots cover every record before this one.
    pub position: Position,
    /// The pages that the journal has given up.
    pub freed: Vec<Page>,
}

/// Names a device operation of the log, for [`Log::complete`].
#[derive(Clone, Copy, Debug)]
pub struct Job(Work);

#[derive(Clone, Copy, Debug)]
enum Work {
    Commit(FlightId),
    Carried(WriteId),
    Checkpoint,
}

impl Log {
    /// An empty log, whose start formats the device.
    pub fn blank(superblock: &Superblock, settings: Settings) -> Self {
        Self {
            superblock: *superblock,
            settings,
            root: Root::default(),
            journal: Journal::default(),
            commits: Commits::new(Ring::new(superblock, 0), 0, 0),
            checkpoint: None,
            covered: None,
            rewrites_superblocks: false,
            repairs: Some(SUPERBLOCKS.map(|page| (page, superblock.encode())).into()),
            has_lost_commits: false,
            last_frame: LastFrame::default(),
        }
    }

    /// Reads the log back, and writes nothing. It is never [unrecoverable](OpenError::Unrecoverable) because of a page
    /// that could not be read, since that may pass.
    pub fn recover(
        device: &mut dyn Device,
        superblock: &Superblock,
        settings: Settings,
        replay: &mut impl Replay,
    ) -> Result<Self, OpenError> {
        let (mut log, reader) = (Self::blank(superblock, settings), &mut Reader::new(device));
        let repairs = log.repairs.as_mut().expect("the log has not started");
        log.root = Root::read(reader, superblock, repairs)?;
        log.journal =
            Journal::load(&mut ChunkReader::new(reader, superblock, repairs), log.root.journal, replay)?;
        let replayed =
            recovery::replay_ring(reader, superblock, &log.root, &mut log.journal, repairs, replay)?;
        log.commits = Commits::new(Ring::new(superblock, log.root.run), replayed.commit, 0);
        log.commits.last_carrier = replayed.last_carrier;
        (log.has_lost_commits, log.last_frame) = (replayed.has_lost_commits, replayed.last_frame);
        Ok(log)
    }

    /// Whether recovery has found that durable commits are gone. What it has replayed is a true earlier state. The
    /// start erases the evidence, so [`note`](Self::note) the loss first.
    pub fn has_lost_commits(&self) -> bool {
        self.has_lost_commits
    }

    /// What the start will write, because recovery has found these pages missing or damaged.
    pub fn repairs(&self) -> &[(Page, Bytes)] {
        self.repairs.as_deref().unwrap_or_default()
    }

    /// As recovery has found it.
    pub fn last_frame(&self) -> &LastFrame {
        &self.last_frame
    }

    /// Repairs what recovery found damaged, and begins a new run with a checkpoint. Draw `entropy` at random. The other
    /// arguments are those of [`Self::begin_checkpoint`].
    pub fn start(
        &mut self,
        device: &mut dyn Device,
        entropy: u64,
        keep_from: Position,
        allocate: &mut dyn FnMut() -> [Page; 2],
    ) -> io::Result<Covered> {
        for write in joined_writes(self.repairs.take().expect("a log starts once"), false) {
            device.perform(&write)?;
        }
        // This also saves what a killed process has left in the drive's cache, and recovery has relied on.
        device.perform(&Action::Sync)?;
        self.root.run =
            self.superblock.key(Kind::Root).and(self.root.number).checksum(&entropy.to_le_bytes());
        let ring = Ring::new(&self.superblock, self.root.run);
        self.commits = Commits::new(ring, self.commits.durable(), self.settings.carried_pages);
        self.begin_checkpoint(keep_from, allocate);
        while let Some((job, action)) = self.poll_background_io() {
            device.perform(&action)?;
            self.complete(job);
        }
        Ok(self.poll_covered().expect("the checkpoint has nothing to wait for"))
    }

    /// Whether the open commit should take more. It is for the caller to wait if not.
    pub fn has_room(&self) -> bool {
        // One huge commit would leave the device idle while it gathers, and the processor idle while it is written.
        let can_send = self.commits.in_flight() < self.settings.commits_in_flight;
        self.commits.has_room() && !(can_send && self.commits.is_worth_sending())
    }

    /// Adds a record to the open commit. That closes only in [`Self::poll_io`] and [`Self::begin_checkpoint`].
    pub fn append(&mut self, record: &[u8]) -> Position {
        assert!(self.repairs.is_none(), "the log has not started");
        self.commits.append(record);
        self.journal.push(record)
    }

    /// Adds whole pages of data to the open commit. One of its records must name them to [`Replay::data`].
    pub fn write(&mut self, page: Page, data: Bytes) {
        self.commits.write(page, data);
    }

    /// The data of a closed commit that has not reached this page yet. Ask before reading any page of data.
    pub fn carried(&self, page: Page) -> Option<&Bytes> {
        self.commits.carried.get(page)
    }

    /// Whether some data is not known to be durable on its own pages. A checkpoint ends that.
    pub fn has_data_in_ring(&self) -> bool {
        self.commits.last_carrier > self.root.commit
    }

    /// Adds a record to the journal alone. A crash loses it unless a checkpoint has covered it, and later commits are
    /// replayed all the same. That checkpoint first makes durable any write that has finished by now.
    pub fn note(&mut self, record: &[u8]) -> Position {
        self.journal.push(record)
    }

    /// The position of the next record.
    pub fn position(&self) -> Position {
        self.journal.end()
    }

    /// The number of the commit that the next record will join. Commits count from one, across starts.
    pub fn open_commit(&self) -> u64 {
        self.commits.closed() + 1
    }

    /// The last commit that has a record.
    pub fn latest(&self) -> u64 {
        self.commits.closed() + u64::from(self.commits.is_gathering())
    }

    /// The last commit that is durable, with all before it.
    pub fn durable(&self) -> u64 {
        self.commits.durable()
    }

    /// The last commit that survives a bad page. Rot in a later one can look like a torn write, so nobody may be told
    /// of those. With page parity a commit is safe once it is durable, and otherwise once it is sealed.
    pub fn safe(&self) -> u64 {
        self.commits.safe()
    }

    /// The last commit of which the device says that it was durable. The next commit seals it, or else a frame of its
    /// own as soon as the log is idle.
    pub fn sealed(&self) -> u64 {
        self.commits.sealed()
    }

    /// Has the next checkpoint write the superblocks too. Every checkpoint writes the roots.
    pub fn rewrite_superblocks(&mut self) {
        self.rewrites_superblocks = true;
    }

    /// Whether the ring needs a checkpoint to begin. Commits may be waiting for that.
    pub fn wants_checkpoint(&self) -> bool {
        !self.is_checkpointing() && (self.rewrites_superblocks || self.commits.is_short_of_ring())
    }

    /// Whether a checkpoint has begun whose result has not been [taken](Self::poll_covered).
    pub fn is_checkpointing(&self) -> bool {
        self.checkpoint.is_some() || self.covered.is_some()
    }

    /// The most pages that a checkpoint would take if it began now, counting both copies.
    pub fn checkpoint_pages(&self) -> u64 {
        self.journal.pending_page_count()
    }

    /// Begins a checkpoint of all records so far. Those before `keep_from` are never replayed once it has ended.
    /// `allocate` gives the places for the two copies of a page.
    pub fn begin_checkpoint(&mut self, keep_from: Position, allocate: &mut dyn FnMut() -> [Page; 2]) {
        assert!(self.repairs.is_none() && !self.is_checkpointing(), "no checkpoint can begin now");
        let cut = self.commits.cut();
        let (journal, mut writes) =
            self.journal.store(self.superblock.key(Kind::Journal), keep_from, allocate);
        if mem::take(&mut self.rewrites_superblocks) {
            writes.extend(SUPERBLOCKS.map(|page| (page, self.superblock.encode())));
        }
        let Root { number, run, .. } = self.root;
        let root = Root { number: number + 1, run, commit: cut.commit, ring_start: cut.ring_end, journal };
        self.checkpoint = Some(Checkpoint::new(root, cut, writes));
    }

    /// The result of a checkpoint that has ended.
    pub fn poll_covered(&mut self) -> Option<Covered> {
        self.covered.take()
    }

    /// The pages that the journal has taken and not given up.
    pub fn journal_pages(&self) -> impl Iterator<Item = Page> {
        self.journal.pages()
    }

    pub fn journal_page_count(&self) -> u64 {
        self.journal.page_count()
    }

    /// The next write of a commit. All records since the last round of polling share one commit.
    pub fn poll_io(&mut self) -> Option<(Job, Action)> {
        let commits = &self.commits;
        let is_wanted = commits.is_gathering() || self.awaits_seal();
        if is_wanted && commits.in_flight() < self.settings.commits_in_flight && commits.frame_fits() {
            self.commits.close();
        }
        self.commits.poll_write().map(|(flight, write)| (Job(Work::Commit(flight)), write))
    }

    /// The next write of carried data, or the next operation of a checkpoint.
    pub fn poll_background_io(&mut self) -> Option<(Job, Action)> {
        if let Some((id, write)) = self.commits.carried.poll() {
            return Some((Job(Work::Carried(id)), write));
        }
        Some((Job(Work::Checkpoint), self.checkpoint.as_mut()?.poll(&self.superblock, &self.commits)?))
    }

    /// Reports that an operation has succeeded. After one that has failed, the log must be dropped.
    pub fn complete(&mut self, Job(work): Job) {
        if let Work::Commit(flight) = work {
            self.commits.complete(flight);
        } else if let Work::Carried(id) = work {
            self.commits.carried.complete(id);
        } else if let Some(Checkpoint { root, .. }) = self.checkpoint.take_if(Checkpoint::complete) {
            self.root = root;
            self.commits.cover(&root);
            self.covered = Some(Covered { position: root.journal.end, freed: self.journal.free_unneeded() });
        }
    }

    pub fn check_invariants(&self) {
        self.commits.check_invariants();
        assert!(self.root.commit <= self.commits.sealed(), "a root covers a commit that is not sealed");
    }

    /// Whether nothing that is under way will seal the last commit.
    fn awaits_seal(&self) -> bool {
        self.commits.in_flight() == 0 && self.commits.wants_seal()
    }
}
