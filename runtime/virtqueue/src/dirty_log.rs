//! Tells a hypervisor which pages of its guest were written here, so that a live migration sends them again.

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};

use vm_memory::{GuestAddress, MmapRegion, VolatileMemory};

const PAGE_BYTES: u64 = 4096;

/// A bit for each page, in memory that the hypervisor shares while it migrates. Otherwise nothing.
#[derive(Default)]
pub struct DirtyLog {
    pub bits: Option<Arc<MmapRegion>>,
    pub is_enabled: bool,
}

impl DirtyLog {
    /// Call this after writing. Each range is a start and a length in bytes.
    pub(crate) fn watermark(&self, ranges: impl IntoIterator<Item = (GuestAddress, u32)>) {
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
