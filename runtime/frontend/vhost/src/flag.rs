//! Keeps a guest from its disk if it may have arrived without the data of some reads.
//!
//! That happens if the hypervisor's socket closes during a migration after all: at a `yank`, or if the keeper ends with
//! the gateway. So the gateway sets a *flag* before it answers a request during a migration. It clears that at an orderly
//! stop, and the keeper does once the log is sure to be collected. A guest that brings one flag gets none of its disks.
//!
//! The flag is the low byte of the `flags` of the first used ring, of which a driver heeds only the lowest bit. QEMU
//! sends the used rings again in any case, and a driver clears them when it resets its device.

use std::io;
use std::sync::Arc;

use paddock_client::{Denial, Guest};
use paddock_keeper::FlagPlace;
use virtio_queue::QueueT;
use vm_memory::{Bytes, FileOffset, GuestAddress, GuestMemoryBackend, GuestMemoryRegion};

use crate::device::Device;

const SET: u8 = 0x80;
/// The flag of a guest that has arrived with it. A later gateway could not tell that from a guest that has stayed.
const HAS_ARRIVED: u8 = 0xc0;

pub(crate) struct Flag {
    /// What the keeper was given.
    pub(crate) place: Option<FlagPlace>,
    pub(crate) set_at: Option<GuestAddress>,
    /// The hypervisor has just started, so any guest that it has came from another.
    pub(crate) is_hypervisor_new: bool,
    guest: Arc<Guest>,
    /// Set while this device refuses the guest.
    denial: Option<Denial>,
}

impl Flag {
    pub(crate) fn new(guest: Arc<Guest>) -> Self {
        guest.recall();
        Self { place: None, set_at: None, is_hypervisor_new: false, guest, denial: None }
    }

    /// `None` if the device has not been started.
    pub(crate) fn place(&mut self, device: &Device) -> io::Result<Option<&FlagPlace>> {
        if self.place.is_none() {
            self.place = in_file(device).map(|it| FlagPlace::new(it.file())).transpose()?;
        }
        Ok(self.place.as_ref())
    }

    pub(crate) fn set(&mut self, device: &Device) -> io::Result<()> {
        if self.set_at.is_none()
            && let (Some(place), Some(address), Some(file)) = (&self.place, address(device), in_file(device))
            && place.is_in(file.file())?
        {
            place.announce(file.start())?;
            self.guest.begin_to_leave();
            self.set_at = Some(address);
            write(device, address, SET);
        }
        Ok(())
    }

    /// Tells the keeper whether the hypervisor may await an answer, should the gateway end now.
    pub(crate) fn set_between_messages(&self, is_between: bool) -> io::Result<()> {
        let place = self.place.as_ref().filter(|_| self.set_at.is_some());
        place.map_or(Ok(()), |place| place.set_between_messages(is_between))
    }

    pub(crate) fn clear(&mut self, device: &Device) -> io::Result<()> {
        let (Some(address), Some(place)) = (self.set_at.take(), &self.place) else { return Ok(()) };
        write(device, address, 0);
        place.withdraw()
    }

    pub(crate) fn is_refused_here(&self) -> bool {
        self.denial.is_some()
    }

    /// Whether any device of this hypervisor refuses its guest.
    pub(crate) fn is_refused_anywhere(&self) -> bool {
        self.guest.is_denied()
    }

    /// Whether the guest has brought a flag to this device or to another. It then stays out until it resets this one.
    pub(crate) fn refuses_guest(&mut self, device: &Device) -> bool {
        if self.denial.is_none() && self.is_refused_anywhere() {
            Self::impose(device);
        }
        self.denial = self.was_brought(device).then(|| self.guest.deny());
        if address(device).is_some() && !self.is_refused_anywhere() {
            self.guest.acquit();
        }
        self.denial.is_some()
    }

    /// Has the guest refused as if it had brought a flag.
    pub(crate) fn impose(device: &Device) {
        if let Some(address) = address(device) {
            write(device, address, HAS_ARRIVED);
        }
    }

    /// Whether the guest has brought a flag from another hypervisor. One that it has from this hypervisor is cleared,
    /// since a device that is started during a migration has all of the memory sent again.
    fn was_brought(&self, device: &Device) -> bool {
        let Some(address) = address(device).filter(|_| self.set_at.is_none()) else { return false };
        match device.memory.read_obj(address) {
            Ok(SET) => {
                // A destination that has reconnected while it waited for its guest does not show that it is new.
                let was_brought = self.is_hypervisor_new || !self.guest.has_begun_to_leave();
                write(device, address, if was_brought { HAS_ARRIVED } else { 0 });
                was_brought
            }
            found => matches!(found, Ok(HAS_ARRIVED)),
        }
    }
}

fn address(device: &Device) -> Option<GuestAddress> {
    let queue = device.queues.first().filter(|queue| queue.is_started())?;
    Some(GuestAddress(queue.ring.queue.used_ring()))
}

fn in_file(device: &Device) -> Option<FileOffset> {
    let (region, within) = device.memory.to_region_addr(address(device)?)?;
    region.file_offset().map(|file| FileOffset::from_arc(file.arc().clone(), file.start() + within.0))
}

fn write(device: &Device, address: GuestAddress, value: u8) {
    // This fails only if the ring's memory is no longer the guest's.
    let _ = device.memory.write_obj(value, address);
}
