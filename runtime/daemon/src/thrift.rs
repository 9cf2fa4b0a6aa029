//! Has glibc keep freed memory while guests are being served, and give it back while none is.
//!
//! Left alone it does the opposite of both. It gives back what a large request has freed, and the next one
//! faults it all in again. And it keeps what a burst once needed: a catch-up's links, an encoded snapshot,
//! the slot table as it was before a rebalance.

use std::sync::Arc;
use std::time::Duration;

use crate::shared::Shared;

const REVIEW: Duration = Duration::from_secs(1);
/// Trimming locks each heap in turn, so it waits until no guest has been served for so many reviews.
const QUIET_REVIEWS: u64 = 5;
/// A process that is never quiet keeps no spare for one review in so many, or it would keep each burst's for good.
const LEAN_EVERY: u64 = 20;

pub(crate) async fn follow_guests(shared: Arc<Shared>) {
    let served = || {
        let readings = shared.readings();
        (readings.counters.reads, readings.counters.writes, readings.reports.gateway().operations)
    };
    let (mut last, mut quiet, mut keeps) = (served(), 0, false);
    heap::keep_spare(false);
    for review in 1.. {
        tokio::time::sleep(REVIEW).await;
        let before = std::mem::replace(&mut last, served());
        quiet = if before == last { quiet + 1 } else { 0 };
        if keeps && review % LEAN_EVERY == 0 {
            keeps = false;
            heap::keep_spare(false);
        } else if quiet == 0 && !keeps {
            keeps = true;
            heap::keep_spare(true);
        } else if quiet > 0 && quiet % QUIET_REVIEWS == 0 {
            keeps = false;
            heap::keep_spare(false);
            heap::trim();
        }
    }
}

#[cfg(target_env = "gnu")]
#[expect(unsafe_code, reason = "the standard library can neither tune nor trim its allocator")]
mod heap {
    /// Above any frame, and any request that guests send by default. What is larger gets a mapping of its own.
    const LARGEST_KEPT_BYTES: i32 = 4 << 20;
    /// How much each thread's heap may have to spare at its end, which `trim` does not reach.
    const BUSY_SPARE_BYTES: i32 = 32 << 20;
    const IDLE_SPARE_BYTES: i32 = 256 << 10;

    pub(super) fn keep_spare(is_busy: bool) {
        // SAFETY: these only set two limits. A thread that meets either value of one frees correctly.
        unsafe {
            libc::mallopt(libc::M_MMAP_THRESHOLD, LARGEST_KEPT_BYTES);
            libc::mallopt(libc::M_TRIM_THRESHOLD, if is_busy { BUSY_SPARE_BYTES } else { IDLE_SPARE_BYTES });
        }
    }

    pub(super) fn trim() {
        // SAFETY: it takes no pointer, locks each heap while it works, and touches only memory that is free.
        unsafe { libc::malloc_trim(0) };
    }
}

#[cfg(not(target_env = "gnu"))]
mod heap {
    pub(super) fn keep_spare(_is_busy: bool) {}
    pub(super) fn trim() {}
}
