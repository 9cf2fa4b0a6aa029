//! Faults that destroy what a node had stored. Each leaves a [`Harm`](super::harm::Harm).

use std::iter;

use paddock_process::Condition;
use paddock_store_api::{BlockStore, MemoryDevice};
use paddock_types::{BLOCK_BYTES, DriveId, Losses, OBJECT_BYTES, Time};

use super::{Ending, HarmKind, World};
use crate::clock::Clock;
use crate::host::{Host, HostId, Media, Thread, bay_of, blocks_on, lose_seal};
use crate::totals::Fault;
use crate::trace::trace;

impl World {
    /// Replaces a node's stores with empty or older ones, and its consensus log too if `whole`. Returns false, and
    /// does nothing, if the host is no member yet.
    pub(crate) fn replace_media(&mut self, host: HostId, older: Media, whole: bool) -> bool {
        let kinds = Vec::from_iter(
            self.host(host).drives().zip(&older.devices).map(|(drive, device)| self.harm_of(drive, device)),
        );
        if kinds.iter().all(Option::is_none) {
            return false;
        }
        trace!(self, Events, "{} goes back: {kinds:?}, with its log: {whole}", self.host(host).name);
        self.stop(host, Ending::PowerLoss);
        for (drive, device) in self.host(host).drives().zip(older.devices) {
            if kinds[bay_of(drive)].is_some() {
                self.put_in(drive, device);
            }
        }
        let Host { media, heard, .. } = &mut self.hosts[host.0];
        if whole {
            (media.log, *heard) = (older.log, Default::default());
        }
        self.record_for_host(host, |drive| kinds.get(bay_of(drive))?.clone(), whole);
        true
    }

    /// Replaces one drive with an empty or older one, while its node goes on running. Returns false, and does nothing, if the
    /// drive has not joined.
    pub(crate) fn exchange_drive(&mut self, drive: DriveId, device: MemoryDevice, keeps_note: bool) -> bool {
        let Some(kind) = self.harm_of(drive, &device) else { return false };
        trace!(self, Events, "{drive:?} is exchanged: {kind:?}");
        self.break_drive(drive, Condition::Opening);
        self.put_in(drive, device);
        if !keeps_note {
            self.lose_note_of(drive);
        }
        self.record(drive, kind, false);
        self.mend_drive(drive);
        true
    }

    /// A node that runs without notes has none for a drive that it opens again.
    pub(crate) fn lose_note_of(&mut self, drive: DriveId) {
        self.bay_mut(drive).lose_note();
        if let Some(thread) = self.thread_mut(drive) {
            (thread.note, thread.facts) = Default::default();
        }
    }

    fn harm_of(&self, drive: DriveId, device: &MemoryDevice) -> Option<HarmKind> {
        let found = self.inspect_device(drive, device).map(|copy| copy.store.watermark()).unwrap_or_default();
        self.erasure(drive, found).filter(|_| self.head().drive(drive).is_some_and(|it| !it.is_removed()))
    }

    fn put_in(&mut self, drive: DriveId, device: MemoryDevice) {
        // An old drive brings back the corruption that it had.
        for harm in self.harms.iter_mut().filter(|harm| harm.drive == drive) {
            harm.is_repaired &= !harm.is_on(&device);
        }
        *self.device_mut(drive) = device;
    }

    /// Puts a host back to an earlier moment together with its memory, as reverting a virtual machine does.
    /// A process cannot be copied, so it comes from a world that has had the same history up to that moment.
    pub(crate) fn revert(&mut self, id: HostId, mut earlier: World) {
        trace!(self, Events, "{} is reverted with its memory", self.host(id).name);
        let mut process = earlier.hosts[id.0].process.take().expect("the node ran then");
        assert!(earlier.host(id).media.writing.is_none(), "the node was writing to its log");
        process.clock = Clock::new(self.now(), process.clock.read(earlier.now()));
        self.record_for_host(id, |_| Some(HarmKind::Reversion), true);
        let (host, was) = (&mut self.hosts[id.0], &earlier.hosts[id.0]);
        if host.life() != was.life() {
            host.sessions.extend(was.sessions.last());
            for (bay, was) in host.bays.iter_mut().zip(&was.bays) {
                bay.openings.extend(was.openings.last());
            }
        }
        process.life = host.life();
        (host.process, host.media, host.powered) = (Some(process), was.media.clone(), true);
        (host.heard, host.is_reverted_gateway) = (was.heard.clone(), host.node().is_none());
        self.positions.remove(&id);
        self.suspend(id, Thread::ALL, self.now());
    }

    /// Makes the host's note match the old drive that it has just been given, as a revert with its memory would.
    pub(crate) fn revert_note(&mut self, drive: DriveId) {
        self.bay_mut(drive).note = self.inspect(drive).ok().map(|copy| copy.store.watermark());
        self.harms.last_mut().expect("the drive has just been replaced").kind = HarmKind::Reversion;
    }

    pub(crate) fn corrupt_any_page(&mut self, drive: DriveId) -> bool {
        // Picking a region first gives the few pages of stamps a fair chance beside the many pages of data.
        let pages = self.device(drive).pages();
        let near = self.rng.any(pages.chunk_by(|a, b| a / OBJECT_BYTES == b / OBJECT_BYTES));
        near.map(|near| self.rng.pick(near)).is_some_and(|page| self.corrupt_page(drive, page))
    }

    /// Corrupts the data of one of the drive's blocks, of any layer, and the copies of that block on `others`.
    /// Returns how many copies it corrupted.
    pub(crate) fn corrupt_block(&mut self, drive: DriveId, others: &[DriveId]) -> usize {
        let with_data = |world: &Self, drive| {
            let blocks = blocks_on(world.device(drive)).into_iter().flatten();
            blocks.filter_map(|(object, it)| Some(((object, it.block), it.offset?)))
        };
        let Some((block, _)) = self.rng.any(with_data(self, drive)) else { return 0 };
        let corrupts = |&drive: &DriveId| {
            with_data(self, drive)
                .find(|&(it, _)| it == block)
                .is_some_and(|(_, page)| self.corrupt_page(drive, page))
        };
        iter::once(drive).chain(others.iter().copied()).filter(corrupts).count()
    }

    /// Lets the unreadable pages be read again whose data no running drive has a good copy of. They stay corrupt.
    pub(crate) fn restore_reads_of_lost_blocks(&mut self) {
        let running = self.drives().into_iter().filter(|&drive| self.thread_of(drive).is_some());
        let stored = Vec::from_iter(running.filter_map(|drive| Some((drive, self.layered_blocks(drive)?))));
        for (drive, blocks) in &stored {
            for (id, bad) in blocks.iter().filter(|(_, block)| !block.intact) {
                let mut copies = stored.iter().filter_map(|(_, blocks)| blocks.get(id));
                if let Some(page) = bad.offset
                    && !copies.any(|it| it.intact && it.version == bad.version && it.beneath.is_none())
                {
                    self.device_mut(*drive).restore_reads_of(page);
                }
            }
        }
    }

    /// Corrupts a byte, a sector or all of a page. If no store could tell the result from a torn write, the host
    /// loses power too, and so its last commit.
    fn corrupt_page(&mut self, drive: DriveId, page: u64) -> bool {
        let mut device = self.device(drive).clone();
        let length = self.rng.pick(&[1, 512, BLOCK_BYTES, BLOCK_BYTES]);
        let offset = page + (self.rng.below(BLOCK_BYTES / length) * length) as u64;
        device.damage(offset, &Vec::from_iter((0..length).map(|_| self.rng.bits().to_le_bytes()[0] | 1)));
        if self.setup.has_unreadable_pages && length == BLOCK_BYTES {
            device.fail_reads_of(page);
            self.totals.add_fault(Fault::UnreadablePage);
        }
        // Corruption of the last commit looks like a torn write if its seal is lost too. The seal
        // is therefore dropped here, to try the worst case.
        let [before, after] = [self.device(drive).clone(), device.clone()].map(|mut device| {
            lose_seal(&mut device);
            self.inspect_device(drive, &device)
        });
        let (Ok(before), Ok(after)) = (before, after) else { return false };
        let unnoticed =
            after.store.lost() == Losses::None && !after.store.watermark().covers(before.store.watermark());
        if unnoticed
            && self.erasure(drive, after.store.watermark())
                != Some(HarmKind::Erasure { known_since: Time::NEVER })
        {
            lose_seal(&mut device);
            let Some(kind) = self.harm_of(drive, &device) else { return false };
            trace!(self, Events, "{drive:?} loses its last commit: {kind:?}");
            self.stop(self.host_with(drive), Ending::PowerLoss);
            self.put_in(drive, device);
            self.record(drive, kind, false);
            return true;
        }
        trace!(self, Events, "{} is corrupted: {length} bytes at {offset}", self.label(drive));
        self.put_corrupt(drive, device, page);
        true
    }

    pub(crate) fn put_corrupt(&mut self, drive: DriveId, device: MemoryDevice, page: u64) {
        *self.device_mut(drive) = device;
        self.record(drive, HarmKind::Rot(page, self.device(drive).page(page)), false);
    }

    /// Stops the node, and flips a bit of its consensus log.
    pub(crate) fn corrupt_log_file(&mut self, host: HostId) {
        self.stop(host, Ending::PowerLoss);
        let file = &mut self.hosts[host.0].media.log;
        // The first byte names the format, and a node rightly refuses a file of a format unknown to it.
        let at = 1 + self.rng.below(file.len().max(1));
        if let Some(byte) = file.get_mut(at) {
            *byte ^= 1 << self.rng.below(8);
        }
        trace!(self, Events, "the log of {} is corrupted at byte {at}", self.host(host).name);
        self.record_for_host(host, |_| Some(HarmKind::OldLog), true);
    }

    /// Gives a node that has just been wiped a new host.
    pub(crate) fn replace_host(&mut self, id: HostId) {
        trace!(self, Events, "{} gets a new host", self.host(id).name);
        let host = &mut self.hosts[id.0];
        host.serial += 1;
        host.lose_note();
    }

    pub(crate) fn destroy(&mut self, host: HostId) {
        trace!(self, Events, "{} is destroyed", self.host(host).name);
        self.retired.push(host);
        self.stop(host, Ending::PowerLoss);
        self.record_for_host(host, |_| Some(HarmKind::Destruction), true);
    }
}
