//! Tells a hypervisor which pages of its guest's memory the gateway has written,
//! so that a live migration sends them again.
//!
//! QEMU throws the log away if its connection ends, with the marks that it has yet to collect. The front end keeps
//! the connection open until it has, but QEMU may end it itself. So a device that is started during a migration marks
//! all of the memory.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};

use vm_memory::{GuestAddress, GuestMemoryBackend, GuestMemoryRegion, MmapRegion, VolatileMemory};

use crate::Memory;

const PAGE_BYTES: u64 = 4096;
/// How much memory is marked at a time, so that a large guest does not hold up the others.
const STEP_BYTES: u32 = 256 << 20;

/// vhost-user's migration log. It does nothing unless the hypervisor has both shared a bitmap and enabled logging.
#[derive(Default)]
pub struct DirtyLog {
    /// One bit for each page of the guest's memory.
    bits: Option<Arc<MmapRegion>>,
    is_enabled: bool,
    /// The device has been started since logging was enabled. A hypervisor may share its log only after that.
    was_restarted: bool,
    /// The addresses that are yet to be marked for that.
    unmarked: Vec<Range<u64>>,
}

impl DirtyLog {
    pub fn is_enabled(&self) -> bool {
        self.is_enabled
    }

    /// Whether the device has been started since logging was enabled, so that all of the memory must be marked.
    pub fn was_restarted(&self) -> bool {
        self.was_restarted
    }

    pub fn set_enabled(&mut self, is_enabled: bool) {
        self.is_enabled = is_enabled;
        if !is_enabled {
            (self.was_restarted, self.unmarked) = (false, Vec::new());
        }
    }

    /// Takes the hypervisor's bitmap, in place of any earlier one.
    pub fn share(&mut self, bits: Arc<MmapRegion>, memory: &Memory) {
        self.bits = Some(bits);
        if self.was_restarted {
            self.note_start(memory);
        }
    }

    /// Must be called when the first of a device's rings is started.
    pub fn note_start(&mut self, memory: &Memory) {
        if self.is_enabled {
            self.was_restarted = true;
            self.unmarked = Vec::from_iter(memory.iter().map(|it| it.start_addr().0..it.last_addr().0));
        }
    }

    /// Marks some more of the memory, if all of it must be. Returns false if there was nothing to do. Until then
    /// the hypervisor must get no answer, or it could end the migration.
    pub fn catch_up(&mut self) -> bool {
        let Some(range) = self.unmarked.last_mut().filter(|_| self.bits.is_some()) else { return false };
        let start = range.start;
        let bytes = u32::try_from(range.end - start).map_or(STEP_BYTES, |left| left.min(STEP_BYTES));
        range.start += u64::from(bytes);
        self.unmarked.pop_if(|range| range.is_empty());
        self.mark([(GuestAddress(start), bytes)]);
        true
    }

    /// Marks ranges, each a start and a length in bytes, as dirty. Call this after writing them: in the other order
    /// the hypervisor could copy a page and clear its bit before the write, and the write would be lost.
    pub(crate) fn mark(&self, ranges: impl IntoIterator<Item = (GuestAddress, u32)>) {
        let Some(bits) = self.bits.as_ref().filter(|_| self.is_enabled) else { return };
        for (GuestAddress(start), bytes) in ranges {
            for page in start / PAGE_BYTES..start.saturating_add(bytes.into()).div_ceil(PAGE_BYTES) {
                // The hypervisor makes the log long enough for all memory that it has shared.
                let Some(byte) =
                    usize::try_from(page / 8).ok().and_then(|at| bits.get_atomic_ref::<AtomicU8>(at).ok())
                else {
                    break;
                };
                byte.fetch_or(1 << (page % 8), Ordering::Release);
            }
        }
    }
}
