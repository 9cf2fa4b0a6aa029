//! Tunes glibc's allocator to keep freed memory while guests are being served, and to return it while none is.
//!
//! By default glibc does the opposite of both. It returns the memory of a large request to the kernel at once, so the
//! next request faults it all in again. And it keeps for good what a burst once needed, such as the link buffers of a
//! catch-up or an encoded snapshot.

use std::sync::Arc;
use std::time::Duration;

use crate::huge_pages;
use crate::shared::Shared;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Trimming locks each heap in turn, so it waits until no guest has been served for this many checks.
const IDLE_CHECKS_BEFORE_TRIM: u64 = 5;
/// A process that is never idle keeps no spare memory during one check in this many. Otherwise it would keep the
/// memory of every burst for good.
const CHECKS_BETWEEN_RELEASES: u64 = 20;
/// Each epoch copies parts of the state. If that is this large, the old copies leave megabytes free all over the heap, so
/// such a check trims too.
const LARGE_STATE_BYTES: usize = 1 << 20;

/// A process that serves so many between two checks gets huge pages.
const BUSY_OPERATIONS: u64 = 200;
const CHECKS_BETWEEN_JOINS: u64 = 5;

pub(crate) async fn run(shared: Arc<Shared>) {
    let served = || {
        let counters = shared.drives.as_ref().map(|drives| drives.totals().counters).unwrap_or_default();
        counters.reads + counters.writes + shared.plane.reports().gateway().operations
    };
    let (mut last, mut idle_checks, mut keeps_spare) = (served(), 0, false);
    let (mut trimmed_in, mut joins_at) = (None, 0);
    heap::keep_spare(false);
    for check in 1.. {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let before = std::mem::replace(&mut last, served());
        idle_checks = if before == last { idle_checks + 1 } else { 0 };
        if last.saturating_sub(before) >= BUSY_OPERATIONS && check >= joins_at {
            joins_at = check + CHECKS_BETWEEN_JOINS;
            tokio::task::spawn_blocking(huge_pages::join);
        }
        if keeps_spare && check % CHECKS_BETWEEN_RELEASES == 0 {
            keeps_spare = false;
            heap::keep_spare(false);
            if let Some(view) = shared.plane.views.latest()
                && view.estimated_bytes() >= LARGE_STATE_BYTES
                && trimmed_in.replace(view.epoch()) != Some(view.epoch())
            {
                heap::trim();
            }
        } else if idle_checks == 0 && !keeps_spare {
            keeps_spare = true;
            heap::keep_spare(true);
        } else if idle_checks > 0 && idle_checks % IDLE_CHECKS_BEFORE_TRIM == 0 {
            keeps_spare = false;
            heap::keep_spare(false);
            heap::trim();
        }
    }
}

#[cfg(target_env = "gnu")]
#[expect(unsafe_code, reason = "the standard library can neither tune nor trim its allocator")]
mod heap {
    /// More than any frame, and any request that guests send by default. A larger allocation gets a mapping of its own.
    const MAX_KEPT_BYTES: i32 = 4 << 20;
    /// How much free memory each thread's heap may keep at its end, where `trim` does not reach.
    const BUSY_SPARE_BYTES: i32 = 32 << 20;
    const IDLE_SPARE_BYTES: i32 = 256 << 10;

    pub(super) fn keep_spare(is_busy: bool) {
        // SAFETY: these only set two limits. A thread that frees memory meanwhile works with the old or the new value.
        unsafe {
            libc::mallopt(libc::M_MMAP_THRESHOLD, MAX_KEPT_BYTES);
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
