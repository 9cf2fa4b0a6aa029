//! A simulated device that misbehaves in every way that [`crate::Device`] allows, as chosen by a seed.
//!
//! It also plays the driver's part: it polls a store for I/O, and reports the file system's free space.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use fastrand::Rng;
use paddock_types::Time;

use crate::{Action, BlockStore, Device, Io, IoId, Outcome, PAGE_BYTES, SECTOR_BYTES};

const PAGE: u64 = PAGE_BYTES as u64;

static ZEROES: [u8; 1 << 18] = [0; 1 << 18];

/// A clone shares its pages with the original, so cloning is a cheap way to simulate the rollback of a drive.
#[derive(Clone, Debug)]
pub struct MemoryDevice {
    random: Rng,
    fixed_bytes: Option<u64>,
    max_delay: Duration,
    /// The least time between the starts of two operations, and when the next may start.
    gap: Duration,
    free_at: Time,
    fail_next_sync: bool,
    fails_reads: bool,
    spoils_writes: bool,
    /// The pages that cannot be read until they are written.
    unreadable: BTreeSet<u64>,
    /// What reads see.
    current: Pages,
    /// What is certain to survive a loss of power.
    durable: Pages,
    unsynced: VecDeque<Action>,
    /// How many writes and discards have left `unsynced`.
    synced: usize,
    /// The pages that durable writes have replaced, and how many writes and discards had finished by then.
    /// Those can no longer change the page.
    superseded: BTreeMap<u64, usize>,
    /// How many pages at the start of a file have been allocated, and how many of them durably.
    allocated: u64,
    durably_allocated: u64,
    in_flight: Vec<InFlight>,
    /// `None` as long as the file system has never been short of space.
    file_system: Option<FileSystem>,
}

/// The file system under a sparse device, and the driver's part in watching it.
#[derive(Clone, Copy, Debug)]
struct FileSystem {
    /// What other programs have left for the store's file.
    pages: u64,
    /// How often the store is told of the free space, and when next.
    period: Duration,
    next_report: Time,
}

#[derive(Clone, Debug)]
struct InFlight {
    io: Io,
    due: Time,
    /// What had finished when it was handed out: all that a sync covers.
    covers: Covered,
}

#[derive(Clone, Copy, Debug)]
struct Covered {
    changes: usize,
    allocated: u64,
}

impl MemoryDevice {
    /// A blank, sparse device without delays.
    pub fn new(seed: u64) -> Self {
        Self {
            random: Rng::with_seed(seed),
            fixed_bytes: None,
            max_delay: Duration::ZERO,
            gap: Duration::ZERO,
            free_at: Time::ZERO,
            fail_next_sync: false,
            fails_reads: false,
            spoils_writes: false,
            unreadable: BTreeSet::new(),
            current: Pages::default(),
            durable: Pages::default(),
            unsynced: VecDeque::new(),
            synced: 0,
            superseded: BTreeMap::new(),
            allocated: 0,
            durably_allocated: 0,
            in_flight: Vec::new(),
            file_system: None,
        }
    }

    /// A blank device that behaves as a block device of this size.
    pub fn fixed(seed: u64, bytes: u64) -> Self {
        Self { fixed_bytes: Some(bytes), ..Self::new(seed) }
    }

    /// Gives a block device another size.
    pub fn resize(&mut self, bytes: u64) {
        *self.fixed_bytes.as_mut().expect("only a block device has a size") = bytes;
    }

    /// How much of a file [`Action::Grow`] has allocated.
    pub fn allocated_bytes(&self) -> u64 {
        self.allocated * PAGE
    }

    /// From now on, each operation given to [`Self::run`] takes a random time up to this.
    pub fn set_delay(&mut self, max: Duration) {
        self.max_delay = max;
    }

    /// From now on, operations start in order and at least this far apart, so that too many of them build a queue.
    pub fn set_gap(&mut self, gap: Duration) {
        (self.gap, self.free_at) = (gap, Time::ZERO);
    }

    /// Another program takes all of the file system but this much. The store hears of it within the period.
    pub fn fill_file_system(&mut self, now: Time, free_bytes: u64, period: Duration) {
        let pages = self.taken_pages() + free_bytes / PAGE;
        let next_report = now + period.mul_f64(self.random.f64());
        self.file_system = Some(FileSystem { pages, period, next_report });
    }

    /// The other program deletes its files.
    pub fn free_file_system(&mut self) {
        if let Some(file_system) = &mut self.file_system {
            file_system.pages = u64::MAX / PAGE;
        }
    }

    /// Whether another program has filled the file system, and not deleted its files since.
    pub fn is_filled(&self) -> bool {
        self.file_system.is_some_and(|file_system| file_system.pages < u64::MAX / PAGE)
    }

    /// Takes the store's operations and finishes those that are due. Call it after every submission,
    /// and at [`Self::deadline`]. After an error the store must be dropped.
    pub fn run(&mut self, now: Time, store: &mut impl BlockStore) -> io::Result<()> {
        while self.step(now, store)? {}
        Ok(())
    }

    /// Like [`Self::run`], but finishes at most one operation, and says whether it did.
    pub fn step(&mut self, now: Time, store: &mut impl BlockStore) -> io::Result<bool> {
        self.report_space(now, store);
        while let Some(io) = store.poll_io().or_else(|| store.poll_background_io()) {
            self.start(now, io);
        }
        let Some((id, outcome)) = self.finish_one(now)? else { return Ok(false) };
        store.complete(id, outcome);
        Ok(true)
    }

    /// Takes one operation, for a caller that is not a whole store.
    pub fn start(&mut self, now: Time, io: Io) {
        let start = if self.gap.is_zero() { now } else { now.max(self.free_at) };
        self.free_at = start + self.gap;
        let due = start + self.max_delay.mul_f64(self.random.f64());
        self.in_flight.push(InFlight { io, due, covers: self.covered() });
    }

    /// Finishes any one of the operations that are due.
    pub fn finish_one(&mut self, now: Time) -> io::Result<Option<(IoId, Outcome)>> {
        let due: Vec<_> = (0..self.in_flight.len()).filter(|&at| self.in_flight[at].due <= now).collect();
        let Some(at) = self.random.choice(due) else { return Ok(None) };
        let InFlight { io, covers, .. } = self.in_flight.swap_remove(at);
        Ok(Some((io.id, self.finish(&io.action, covers)?)))
    }

    pub fn deadline(&self) -> Time {
        let report_space = self.file_system.map(|file_system| file_system.next_report);
        self.in_flight.iter().map(|flight| flight.due).chain(report_space).min().unwrap_or(Time::NEVER)
    }

    /// The process dies but the machine stays up: what it had written is kept, though not yet durable.
    pub fn kill(&mut self) {
        if let Some(file_system) = &mut self.file_system {
            // A driver reports the free space as soon as it has opened the store.
            file_system.next_report = Time::ZERO;
        }
        for InFlight { io, .. } in std::mem::take(&mut self.in_flight) {
            if matches!(io.action, Action::Write { .. } | Action::Discard { .. }) && self.random.bool() {
                self.change(&io.action);
            }
        }
    }

    /// Each unsynced write is kept, dropped or torn.
    pub fn lose_power(&mut self) {
        self.kill();
        while let Some(effects) = self.pop_unsynced() {
            match self.random.u8(..3) {
                0 => self.durable.apply(effects),
                1 => self.durable.tear(effects, &mut self.random),
                _ => {}
            }
        }
        self.superseded.clear();
        self.allocated = self.durably_allocated;
        self.current = self.durable.clone();
    }

    /// A loss of power that keeps no unsynced write.
    pub fn lose_unsynced(&mut self) {
        self.in_flight.clear();
        self.unsynced.clear();
        self.lose_power();
    }

    /// The next sync or durable write fails, and the writes that it should have saved fare as in a loss of power.
    pub fn fail_next_sync(&mut self) {
        self.fail_next_sync = true;
    }

    /// Takes back [`Self::fail_next_sync`], if no sync has come since.
    pub fn cancel_sync_failure(&mut self) {
        self.fail_next_sync = false;
    }

    /// Makes every read fail, until [`Self::restore_reads`].
    pub fn fail_reads(&mut self) {
        self.fails_reads = true;
    }

    /// Makes the reads that include this page fail, until it is written or until [`Self::restore_reads`].
    pub fn fail_reads_of(&mut self, offset: u64) {
        self.unreadable.insert(offset / PAGE);
    }

    /// Undoes [`Self::fail_reads_of`].
    pub fn restore_reads_of(&mut self, offset: u64) {
        self.unreadable.remove(&(offset / PAGE));
    }

    /// Makes every page that is written from now on unreadable, until [`Self::restore_reads`].
    pub fn spoil_writes(&mut self) {
        self.spoils_writes = true;
    }

    /// Lets all reads succeed again, with the bytes that were there.
    pub fn restore_reads(&mut self) {
        (self.fails_reads, self.spoils_writes) = (false, false);
        self.unreadable.clear();
    }

    /// Corrupts the device by flipping the bits of the mask, which must lie within one page.
    pub fn damage(&mut self, offset: u64, mask: &[u8]) {
        for pages in [&mut self.current, &mut self.durable] {
            pages.edit(offset / PAGE, |page| {
                let bytes = page.iter_mut().skip((offset % PAGE) as usize);
                for (byte, mask) in bytes.zip(mask) {
                    *byte ^= mask;
                }
            });
        }
    }

    /// The page at this offset: as reads see it, and as it will be after a loss of power that keeps nothing
    /// unsynced.
    pub fn page(&self, offset: u64) -> [Bytes; 2] {
        [&self.current, &self.durable].map(|pages| pages.read(offset, PAGE_BYTES))
    }

    /// The offsets of the 4 KiB pages that take space.
    pub fn pages(&self) -> Vec<u64> {
        self.current.0.keys().map(|page| page * PAGE).collect()
    }

    /// Reports the free space to the store.
    fn report_space(&mut self, now: Time, store: &mut impl BlockStore) {
        if self.file_system.is_none_or(|it| it.next_report > now) {
            return;
        }
        let unused = self.unused_pages();
        let file_system = self.file_system.as_mut().expect("a report is due");
        file_system.next_report = now + file_system.period;
        store.set_file_system_space(unused * PAGE);
    }

    /// What the file takes of its file system.
    fn taken_pages(&self) -> u64 {
        if self.allocated > 0 { self.allocated } else { self.current.0.len() as u64 }
    }

    fn unused_pages(&self) -> u64 {
        self.file_system.map_or(u64::MAX, |it| it.pages.saturating_sub(self.taken_pages()))
    }

    fn covered(&self) -> Covered {
        Covered { changes: self.synced + self.unsynced.len(), allocated: self.allocated }
    }

    /// What the oldest unsynced write or discard would do to the durable pages.
    fn pop_unsynced(&mut self) -> Option<Effects> {
        let mut effects = self.durable.effects(&self.unsynced.pop_front()?);
        effects.retain(|(page, _)| self.superseded.get(page).is_none_or(|&changes| changes <= self.synced));
        self.synced += 1;
        Some(effects)
    }

    fn finish(&mut self, action: &Action, covers: Covered) -> io::Result<Outcome> {
        match *action {
            Action::Read { offset, length } => {
                let mut unreadable = self.unreadable.range(offset / PAGE..(offset + length as u64) / PAGE);
                if self.fails_reads || unreadable.next().is_some() {
                    return Ok(Outcome::Unreadable);
                }
                return Ok(Outcome::Read(self.current.read(offset, length)));
            }
            Action::Sync | Action::Write { is_durable: true, .. }
                if std::mem::take(&mut self.fail_next_sync) =>
            {
                self.lose_power();
                return Err(io::Error::other("the device failed to sync"));
            }
            Action::Sync => {
                while self.synced < covers.changes
                    && let Some(effects) = self.pop_unsynced()
                {
                    self.durable.apply(effects);
                }
                self.superseded.retain(|_, changes| *changes > self.synced);
                self.durably_allocated = self.durably_allocated.max(covers.allocated);
            }
            Action::Grow { offset, length } => {
                assert!(self.fixed_bytes.is_none(), "a block device cannot be grown");
                assert!(offset <= self.allocated_bytes(), "a growth leaves a hole in the file");
                let pages = (offset + length) / PAGE;
                if pages.saturating_sub(self.taken_pages()) > self.unused_pages() {
                    return Ok(Outcome::NoSpace);
                }
                self.allocated = self.allocated.max(pages);
            }
            Action::Write { .. } | Action::Discard { .. } => {
                self.change(action);
                if matches!(action, Action::Write { is_durable: true, .. }) {
                    self.unsynced.pop_back();
                    let (effects, changes) = (self.durable.effects(action), self.covered().changes);
                    if !self.unsynced.is_empty() {
                        self.superseded.extend(effects.iter().map(|&(page, _)| (page, changes)));
                    }
                    self.durable.apply(effects);
                }
            }
        }
        Ok(Outcome::Done)
    }

    fn change(&mut self, action: &Action) {
        if let Action::Write { offset, parts, .. } = action {
            let end = offset + parts.iter().map(|part| part.len() as u64).sum::<u64>();
            assert!(offset % PAGE == 0 && end % PAGE == 0, "a write is not aligned");
            assert!(self.fixed_bytes.is_none_or(|size| end <= size), "a write passes the device's end");
            assert!(
                self.allocated == 0 || end <= self.allocated_bytes(),
                "a write passes the allocated part"
            );
            self.unreadable.retain(|page| !(offset / PAGE..end / PAGE).contains(page));
            if self.spoils_writes {
                self.unreadable.extend(offset / PAGE..end / PAGE);
            }
        } else {
            assert_eq!(self.allocated, 0, "a discard leaves a hole in an allocated file");
        }
        self.current.apply(self.current.effects(action));
        self.unsynced.push_back(action.clone());
    }
}

impl Device for MemoryDevice {
    fn perform(&mut self, action: &Action) -> io::Result<Outcome> {
        match self.finish(action, self.covered())? {
            Outcome::NoSpace => Err(io::ErrorKind::StorageFull.into()),
            outcome => Ok(outcome),
        }
    }

    fn fixed_bytes(&self) -> Option<u64> {
        self.fixed_bytes
    }
}

/// The pages that an action replaces or removes.
type Effects = Vec<(u64, Option<Bytes>)>;

#[derive(Clone, Debug, Default)]
struct Pages(BTreeMap<u64, Bytes>);

impl Pages {
    fn read(&self, offset: u64, length: usize) -> Bytes {
        let range = offset / PAGE..(offset + length as u64) / PAGE;
        match self.0.range(range.clone()).next() {
            None if length <= ZEROES.len() => return Bytes::from_static(&ZEROES[..length]),
            Some((_, page)) if length == PAGE_BYTES => return page.clone(),
            _ => {}
        }
        let mut bytes = BytesMut::with_capacity(length);
        for number in range {
            bytes.extend_from_slice(self.0.get(&number).map_or(&ZEROES[..PAGE_BYTES], |page| page));
        }
        bytes.freeze()
    }

    fn apply(&mut self, effects: Effects) {
        for (number, page) in effects {
            match page {
                Some(page) => self.0.insert(number, page),
                None => self.0.remove(&number),
            };
        }
    }

    fn tear(&mut self, effects: Effects, random: &mut Rng) {
        // Nearly whole writes are the hardest to notice, and mostly missing ones do the most harm.
        let lose_one_in = 2 << random.u8(..5);
        for (number, new) in effects {
            let new = new.as_deref().unwrap_or(&ZEROES[..PAGE_BYTES]);
            self.edit(number, |page| {
                for (old, new) in page.chunks_mut(SECTOR_BYTES).zip(new.chunks(SECTOR_BYTES)) {
                    if random.u32(..lose_one_in) != 0 {
                        old.copy_from_slice(new);
                    }
                }
            });
        }
    }

    fn effects(&self, action: &Action) -> Effects {
        match action {
            Action::Write { offset, parts, .. } => {
                let pages =
                    parts.iter().flat_map(|part| part.chunks(PAGE_BYTES).map(|page| part.slice_ref(page)));
                (offset / PAGE..).zip(pages.map(Some)).collect()
            }
            Action::Discard { offset, length } => self
                .0
                .range(offset / PAGE..(offset + length) / PAGE)
                .map(|(&number, _)| (number, None))
                .collect(),
            Action::Read { .. } | Action::Grow { .. } | Action::Sync => Vec::new(),
        }
    }

    fn edit(&mut self, number: u64, edit: impl FnOnce(&mut [u8])) {
        let mut page = self.read(number * PAGE, PAGE_BYTES).to_vec();
        edit(&mut page);
        self.0.insert(number, page.into());
    }
}
