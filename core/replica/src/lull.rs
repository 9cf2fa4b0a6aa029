//! Spares a drive's usual turn the look at its background work.
//!
//! A turn mostly has one or two of the guests' requests, and finds neither its code nor its data in the processor's caches.
//! A read or a write that is admitted at once and succeeds changes nothing for the resync, the scrub or the reclaim. So
//! while no resync has a task, those are left alone until their deadline, or until anything else happens.

use std::time::Duration;

use paddock_types::Time;

/// A turn that comes later than this looks anyway. No timer runs for that.
const MAX_LULL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug)]
pub(crate) struct Lull {
    /// That of the background work.
    pub deadline: Time,
    until: Time,
}

impl Lull {
    pub(crate) fn new(now: Time, deadline: Time) -> Self {
        Self { deadline, until: deadline.min(now + MAX_LULL) }
    }

    pub(crate) fn lasts(self, now: Time) -> bool {
        now < self.until
    }
}
