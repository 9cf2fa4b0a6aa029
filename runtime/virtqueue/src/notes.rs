//! What a gateway notes in a used ring for its successor. Only the device writes that ring. It survives a crash and a
//! migration, and a driver clears it whenever it sets the queue up.
//!
//! The notes lie in bytes that the driver does not heed, or in which it wants the same value:
//!
//! | | With event indices | Without |
//! | --- | --- | --- |
//! | The first request that has not been begun | `avail_event` | `avail_event`'s low byte, modulo 256 |
//! | How many other rings the guest uses | the high byte of `flags` | `avail_event`'s high byte |
//!
//! Firmware that declines event indices may use the bytes of `avail_event` for something else. It has one ring, and
//! [that needs no notes](crate::Ring::is_alone).

use std::sync::atomic::Ordering;

use virtio_queue::{Error, Queue, QueueT};
use vm_memory::{Bytes, GuestAddress};

use crate::{DirtyLog, Memory};

/// Where one ring's notes lie.
pub(crate) struct Notes {
    flags: GuestAddress,
    avail_event: GuestAddress,
    has_event_indices: bool,
}

impl Notes {
    pub(crate) fn of(queue: &Queue) -> Self {
        // Two bytes each for flags and index, and eight for each element.
        let avail_event = queue.used_ring().saturating_add(4 + 8 * u64::from(queue.size()));
        Self {
            flags: GuestAddress(queue.used_ring()),
            avail_event: GuestAddress(avail_event),
            has_event_indices: queue.event_idx_enabled(),
        }
    }

    /// The most requests that can be noted as begun at one time.
    pub(crate) fn max_begun(&self) -> u16 {
        if self.has_event_indices { u16::MAX } else { u8::MAX.into() }
    }

    /// How many requests have been begun, from the one at this index on.
    pub(crate) fn begun_from(&self, index: u16, memory: &Memory) -> Result<u16, Error> {
        let noted = memory.load(self.avail_event, Ordering::Relaxed).map_err(Error::GuestMemory)?;
        Ok(u16::from_le(noted).wrapping_sub(index) & self.max_begun())
    }

    pub(crate) fn set_begun_until(&self, index: u16, memory: &Memory, log: &DirtyLog) -> Result<(), Error> {
        if self.has_event_indices {
            memory.store(index.to_le(), self.avail_event, Ordering::Release)
        } else {
            memory.store(index.to_le_bytes()[0], self.avail_event, Ordering::Release)
        }
        .map_err(Error::GuestMemory)?;
        log.mark([(self.avail_event, 2)]);
        Ok(())
    }

    pub(crate) fn siblings(&self, memory: &Memory) -> Result<u8, Error> {
        memory.load(self.siblings_byte(), Ordering::Relaxed).map_err(Error::GuestMemory)
    }

    pub(crate) fn set_siblings(&self, count: u8, memory: &Memory, log: &DirtyLog) -> Result<(), Error> {
        memory.store(count, self.siblings_byte(), Ordering::Release).map_err(Error::GuestMemory)?;
        self.mark_siblings(log);
        Ok(())
    }

    pub(crate) fn mark_siblings(&self, log: &DirtyLog) {
        log.mark([(self.siblings_byte(), 1)]);
    }

    fn siblings_byte(&self) -> GuestAddress {
        let GuestAddress(field) = if self.has_event_indices { self.flags } else { self.avail_event };
        GuestAddress(field.saturating_add(1))
    }
}
