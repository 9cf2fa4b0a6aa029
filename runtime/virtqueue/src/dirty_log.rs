//! Tells a hypervisor which pages of its guest's memory the gateway has written,
//! so that a live migration sends them again.

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};

use vm_memory::{GuestAddress, MmapRegion, VolatileMemory};

const PAGE_BYTES: u64 = 4096;

/// vhost-user's migration log. It does nothing unless the hypervisor has both shared a bitmap and enabled logging.
#[derive(Default)]
pub struct DirtyLog {
    /// One bit for each page of the guest's memory.
    pub bits: Option<Arc<MmapRegion>>,
    pub is_enabled: bool,
}

impl DirtyLog {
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
