//! The drives of the simulated hosts: opening, stopping, adding and inspecting them.

use paddock_membership::Session;
use paddock_page_store::{Encryption, Keys, Settings, Store};
use paddock_process::Condition;
use paddock_replica::Replica;
use paddock_store_api::{BlockStore, Identity, MemoryDevice, OpenError};
use paddock_types::{BLOCK_BYTES, DriveId, StoreId, Time};

use super::{Scheduled, World};
use crate::check::Violation;
use crate::host::{
    Bay, DriveThread, HostId, Input, Inspection, Packet, Strand, ToData, ToReplica, bay_of,
    cannot_be_formatted,
};
use crate::network::Lane;
use crate::trace::trace;

impl World {
    pub(crate) fn drives(&self) -> Vec<DriveId> {
        self.hosts.iter().flat_map(|host| host.drives()).collect()
    }

    pub(crate) fn host_with(&self, drive: DriveId) -> HostId {
        self.host_of(drive.host())
    }

    pub(crate) fn label(&self, drive: DriveId) -> String {
        format!("{}/{}", self.host(self.host_with(drive)).name, drive.number())
    }

    pub(crate) fn bay(&self, drive: DriveId) -> &Bay {
        &self.host(self.host_with(drive)).bays[bay_of(drive)]
    }

    pub(crate) fn bay_mut(&mut self, drive: DriveId) -> &mut Bay {
        let host = self.host_with(drive);
        &mut self.hosts[host.0].bays[bay_of(drive)]
    }

    pub(crate) fn device(&self, drive: DriveId) -> &MemoryDevice {
        &self.host(self.host_with(drive)).media.devices[bay_of(drive)]
    }

    pub(crate) fn device_mut(&mut self, drive: DriveId) -> &mut MemoryDevice {
        let host = self.host_with(drive);
        &mut self.hosts[host.0].media.devices[bay_of(drive)]
    }

    /// `None` unless its node runs.
    pub(crate) fn thread_of(&self, drive: DriveId) -> Option<&DriveThread> {
        self.host(self.host_with(drive)).process.as_ref().map(|process| &process.drives[bay_of(drive)])
    }

    /// `None` unless the drive runs.
    pub(crate) fn replica(&self, drive: DriveId) -> Option<&Replica<Store>> {
        self.thread_of(drive)?.replica()
    }

    /// Puts a blank drive into a new bay.
    pub(crate) fn add_drive(&mut self, id: HostId, size_bytes: u64) -> DriveId {
        let (host, bay) = (&mut self.hosts[id.0], Bay { size_bytes, ..Bay::default() });
        host.media.devices.push(self.setup.blank_device(&mut self.rng));
        host.bays.push(bay.clone());
        let drive = host.drives().last().expect("it was just added");
        if let Some(process) = &mut host.process {
            process.drives.push(DriveThread::new(drive, &bay));
            self.mend_drive(drive);
        }
        drive
    }

    pub(crate) fn resize_drive(&mut self, drive: DriveId, size_bytes: u64) {
        self.bay_mut(drive).size_bytes = size_bytes;
        if let Some(thread) = self.thread_mut(drive) {
            thread.size_bytes = size_bytes;
        }
    }

    pub(crate) fn hang_drive(&mut self, drive: DriveId, until: Time) {
        let Some(thread) = self.thread_mut(drive) else { return };
        thread.hung_until = until;
        self.wake(self.host_with(drive), Strand::Drive(drive), self.now());
    }

    /// The drive loses power, and cannot be opened until it is [mended](Self::mend_drive). Its process goes on.
    pub(crate) fn break_drive(&mut self, drive: DriveId, defect: Condition) {
        trace!(self, Events, "{drive:?} is {defect:?}");
        self.bay_mut(drive).defect = Some(defect);
        self.device_mut(drive).lose_power();
        self.stop_drive(drive, defect);
    }

    /// The drive's node opens it again within a lease.
    pub(crate) fn mend_drive(&mut self, drive: DriveId) {
        self.bay_mut(drive).defect = None;
        if self.thread_of(drive).is_some_and(|thread| !thread.is_open()) {
            let delay = self.rng.any_scale(self.lease());
            self.queue.after(delay, Scheduled::Reopen(drive));
        }
    }

    /// Ends the drive's replica, and its links.
    pub(super) fn stop_drive(&mut self, drive: DriveId, condition: Condition) {
        self.device_mut(drive).kill();
        let (host, Some(thread)) = (self.host_with(drive), self.thread_mut(drive)) else { return };
        thread.stop(condition);
        self.bay_mut(drive).facts = thread.facts.clone();
        self.wake(host, Strand::Liveness, self.now());
        for other in Vec::from_iter(self.running()) {
            for lane in [Lane::Guest, Lane::Resync] {
                self.transmit(host, other, Packet::DriveClosed(lane, drive));
            }
        }
    }

    /// Opens a drive of a running process.
    pub(super) fn open_drive(&mut self, drive: DriveId) -> Result<(), Violation> {
        let host = self.host_with(drive);
        let Some(process) = self.host(host).process.as_ref().filter(|it| !it.is_leaving) else {
            return Ok(());
        };
        if process.drives[bay_of(drive)].is_open() || self.bay(drive).defect.is_some() {
            return Ok(());
        }
        if cannot_be_formatted(self.device(drive)) {
            self.queue.after(self.lease(), Scheduled::Reopen(drive));
            return Ok(());
        }
        let view = process.published_view.clone();
        trace!(self, Events, "{drive:?} is opened");
        let store = self.open_store(drive)?;
        self.serve(drive, store);
        if let Some(view) = view {
            self.enqueue(host, Input::Data(drive, ToData::Install(view)));
        }
        self.wake(host, Strand::Liveness, self.now());
        Ok(())
    }

    pub(super) fn serve(&mut self, drive: DriveId, store: Store) {
        let session = *self.host(self.host_with(drive)).sessions.last().expect("the node runs");
        let openings = &mut self.bay_mut(drive).openings;
        let opening = Session(session.0.wrapping_add(openings.len() as u64));
        openings.push(opening);
        self.thread_mut(drive).expect("the node runs").open(opening, store);
    }

    pub(crate) fn scrub(&mut self, drive: DriveId) {
        self.enqueue(self.host_with(drive), Input::replica(drive, ToReplica::StartScrub));
    }

    /// Another program fills the drive's file system, all but `free_blocks`.
    pub(crate) fn fill_drive(&mut self, drive: DriveId, free_blocks: u64) {
        trace!(self, Events, "the file system of {drive:?} fills");
        let (now, period) = (self.now(), self.lease() / 4);
        self.device_mut(drive).fill_file_system(now, free_blocks * BLOCK_BYTES as u64, period);
    }

    pub(crate) fn free_drive(&mut self, drive: DriveId) {
        self.device_mut(drive).free_file_system();
    }

    /// Recovers a copy of the drive's store, as a loss of power would leave it.
    pub(crate) fn inspect(&self, drive: DriveId) -> Result<Inspection, OpenError> {
        self.inspect_device(drive, self.device(drive))
    }

    pub(crate) fn inspect_device(
        &self,
        drive: DriveId,
        device: &MemoryDevice,
    ) -> Result<Inspection, OpenError> {
        Inspection::of(device, self.store_settings(drive, StoreId::default()))
    }

    /// Formats the blank drive only as far as its superblock.
    pub(crate) fn interrupt_formatting(&mut self, drive: DriveId) {
        let id = StoreId(self.rng.bits());
        let (settings, device) = (self.store_settings(drive, id), self.device_mut(drive));
        device.fail_next_sync();
        assert!(Store::open(device, settings).is_err(), "the superblock's sync fails");
    }

    pub(super) fn open_store(&mut self, drive: DriveId) -> Result<Store, Violation> {
        let (fresh_id, delay) = (StoreId(self.rng.bits()), self.setup.drive_delay);
        let (settings, device) = (self.store_settings(drive, fresh_id), self.device_mut(drive));
        device.set_delay(delay);
        let store = Store::open(device, settings).or_else(|error| match error {
            // A sync that was set to fail has failed now, and the node tries once more.
            OpenError::Device(_) => Store::open(device, settings),
            _ => Err(error),
        });
        store.map_err(|error| Violation::StoreRefused { host: self.label(drive), cause: error.to_string() })
    }

    pub(super) fn thread_mut(&mut self, drive: DriveId) -> Option<&mut DriveThread> {
        let host = self.host_with(drive);
        self.hosts[host.0].process.as_mut().map(|process| process.drive_mut(drive))
    }

    fn store_settings(&self, drive: DriveId, fresh_id: StoreId) -> Settings {
        let capacity_bytes = self.setup.capacity_bytes
            * self.setup.sizes[(self.host_with(drive).0 + bay_of(drive)) % self.setup.sizes.len()];
        let settings =
            Settings::new(Identity { cluster: 1, drive }, fresh_id, Keys::PREDICTABLE, capacity_bytes);
        let settings = Settings { encryption: Some(Encryption::PREDICTABLE), ..settings };
        let settings = if self.setup.tiny_stores { settings.tiny() } else { settings };
        // The files stay barely larger than their data, so that a file system that fills is soon felt.
        // Every inspection reads the whole ring.
        let ring_bytes = settings.ring_bytes.min(256 << 10);
        let mut settings = Settings { is_thin: true, growth_bytes: 16 << 10, ring_bytes, ..settings };
        if !self.setup.carries_data {
            settings.log.carried_pages = 0;
        }
        if self.setup.eager_leaves {
            Settings { delta_bytes: 0, first_leaf_bytes: 0, ..settings }
        } else {
            settings
        }
    }
}
