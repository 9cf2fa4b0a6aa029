//! What a story can do to one drive of a running node.

use std::time::Duration;

use paddock_process::Condition;
use paddock_store_api::MemoryDevice;
use paddock_types::{DriveId, Time};

use super::{Cluster, HostId};
use crate::host::Strand;
use crate::setup::AMPLE_BYTES;

impl Cluster {
    /// Every write to the drive fails, until it is [mended](Self::mend).
    pub fn fail(&mut self, drive: DriveId) {
        self.world.break_drive(drive, Condition::Stopped);
    }

    /// The node does not find the drive, until it is [mended](Self::mend).
    pub fn unplug(&mut self, drive: DriveId) {
        self.world.break_drive(drive, Condition::Missing);
    }

    /// The drive's thread stands still, until it is [mended](Self::mend).
    pub fn jam(&mut self, drive: DriveId) {
        self.world.bay_mut(drive).defect = Some(Condition::Opening);
        self.jam_until(drive, Time::NEVER);
    }

    /// The same, and its node does not notice.
    pub fn starve(&mut self, drive: DriveId) {
        self.world.suspend_strand(self.host_with(drive), Strand::Drive(drive), Time::NEVER);
    }

    /// Until its store is next opened, each of the drive's operations takes up to `delay`, and only so many start in a second.
    pub fn slow_down(&mut self, drive: DriveId, delay: Duration, operations_per_second: u32) {
        let device = self.world.device_mut(drive);
        device.set_delay(delay);
        device.set_gap(Duration::from_secs(1) / operations_per_second);
    }

    pub fn is_open(&self, drive: DriveId) -> bool {
        self.world.replica(drive).is_some()
    }

    pub fn mend(&mut self, drive: DriveId) {
        self.jam_until(drive, self.world.now());
        self.world.mend_drive(drive);
    }

    /// Adds a blank drive of the usual size.
    pub fn add_drive(&mut self, node: HostId) -> DriveId {
        self.world.add_drive(node, AMPLE_BYTES)
    }

    /// Makes the drive this many times the usual size.
    pub fn grow(&mut self, drive: DriveId, factor: u64) {
        self.world.resize_drive(drive, AMPLE_BYTES * factor);
    }

    /// The drive as it would be after a loss of power.
    pub fn image_of(&self, drive: DriveId) -> MemoryDevice {
        let mut image = self.world.device(drive).clone();
        image.lose_power();
        image
    }

    /// Puts another device in the drive's place. The node runs without notes, which would show that at once.
    #[track_caller]
    pub fn swap_in(&mut self, drive: DriveId, device: MemoryDevice) {
        assert!(self.world.exchange_drive(drive, device, false), "the drive has not joined");
    }

    fn jam_until(&mut self, drive: DriveId, until: Time) {
        self.world.hang_drive(drive, until);
        self.world.suspend_strand(self.host_with(drive), Strand::Drive(drive), until);
    }
}
