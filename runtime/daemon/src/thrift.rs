//! Gives free memory back to the system while no guest is being served.
//!
//! The allocator keeps whatever a burst once needed: a catch-up's links, an encoded snapshot, the slot
//! table as it was before a rebalance. That does no harm on a busy node, where trimming would hold up I/O.

use std::sync::Arc;
use std::time::Duration;

use crate::handle::Shared;

const QUIET: Duration = Duration::from_secs(5);

pub(crate) async fn trim_when_idle(shared: Arc<Shared>) {
    let served = || {
        let reports = shared.reports();
        (reports.counters.reads, reports.counters.writes, reports.sum(shared.format).gateway.operations)
    };
    loop {
        let before = served();
        tokio::time::sleep(QUIET).await;
        if served() == before {
            trim();
        }
    }
}

#[cfg(target_env = "gnu")]
#[expect(unsafe_code, reason = "only the C library can trim its heaps")]
fn trim() {
    // SAFETY: it takes no pointer, locks each heap while it works, and touches only memory that is free.
    unsafe { libc::malloc_trim(0) };
}

#[cfg(not(target_env = "gnu"))]
fn trim() {}
