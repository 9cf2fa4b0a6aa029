//! A read barrier: finds out whether this process has applied all that the cluster had decided by some moment.
//!
//! A client may connect the instant after its disk was created, before the log entry has reached this process.
//! An empty event that is proposed after the client arrived is ordered behind everything that the client can
//! know of. So once that event has been applied here, "there is no such disk" is a true answer.

use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Instant;

use paddock_membership::Event;

use crate::{Environment, Ordered};

/// At most one event is in flight, however many clients wait, so clients cannot flood the log.
pub struct ReadBarrier {
    environment: Arc<dyn Environment>,
    /// The event in flight, and a time just before it was proposed.
    in_flight: Option<(Instant, Ordered)>,
    /// Everything that was decided before this time is in the latest view.
    current_as_of: Option<Instant>,
}

impl ReadBarrier {
    pub(crate) fn new(environment: Arc<dyn Environment>) -> Self {
        Self { environment, in_flight: None, current_as_of: None }
    }

    /// Whether views taken from now on show everything that was decided before `moment`. It never blocks and
    /// wakes nobody, so after a false the caller must ask again soon.
    pub fn has_passed(&mut self, moment: Instant) -> bool {
        if self.current_as_of >= Some(moment) {
            return true;
        }
        let (proposed, ordered) =
            self.in_flight.get_or_insert_with(|| (Instant::now(), self.environment.order(Event::Barrier)));
        if let Poll::Ready(was_ordered) = ordered.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            if was_ordered {
                self.current_as_of = Some(*proposed);
            }
            self.in_flight = None;
        }
        self.current_as_of >= Some(moment)
    }
}
