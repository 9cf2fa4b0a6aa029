//! Waits for events without sleeping, for a thread that expects one sooner than it could be woken.

use std::time::Duration;
use std::{io, thread};

use mio::{Events, Poll};
use paddock_types::Time;

use crate::{Clock, wait};

/// A look that took this long has lost its processor to a thread with real work.
const PREEMPTED_AFTER: Duration = Duration::from_millis(2);
/// Polling then pauses, because a sleeping thread gets the processor back sooner than one that has yielded it.
const CONTENTION_PAUSE: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Poller {
    paused_until: Time,
}

impl Poller {
    /// Looks for events until there are some, or `until` has come. Returns the time afterwards.
    pub fn poll(
        &mut self,
        poll: &mut Poll,
        events: &mut Events,
        clock: Clock,
        until: Time,
    ) -> io::Result<Time> {
        let mut now = clock.now();
        events.clear();
        while events.is_empty() && (self.paused_until..until).contains(&now) {
            // The thread that is waited for may have been woken on this very processor.
            thread::yield_now();
            wait(poll, events, Some(Duration::ZERO))?;
            let looked_at = std::mem::replace(&mut now, clock.now());
            if now - looked_at >= PREEMPTED_AFTER {
                self.paused_until = now + CONTENTION_PAUSE;
            }
        }
        Ok(now)
    }
}
