//! Hands a busy client its answers in batches.
//!
//! Each delivery costs a system call and wakes the client, which then sends as few requests as it has got answers. So
//! while a client has many requests in flight, its answers wait briefly for each other.

use std::time::Duration;

use paddock_types::Time;

/// With fewer requests in flight, a client gets each answer at once.
const MIN_IN_FLIGHT: u32 = 8;
/// A thread that has nothing else to do sleeps for whole milliseconds, and so may add one.
const MAX_WAIT: Duration = Duration::from_micros(200);
const MAX_BYTES: u32 = 128 << 10;

/// The answers that a client has yet to be sent.
#[derive(Default)]
pub(crate) struct Batch {
    answers: u32,
    bytes: u32,
    due: Option<Time>,
}

impl Batch {
    pub(crate) fn add(&mut self, now: Time, bytes: u32) {
        (self.answers, self.bytes) = (self.answers.saturating_add(1), self.bytes.saturating_add(bytes));
        self.due.get_or_insert(now + MAX_WAIT);
    }

    /// Until when to wait for more answers, if at all.
    pub(crate) fn waits_until(&self, now: Time, in_flight: u32) -> Option<Time> {
        let has_room = in_flight >= MIN_IN_FLIGHT && self.answers < in_flight && self.bytes < MAX_BYTES;
        self.due.filter(|&due| has_room && now < due)
    }

    /// Notes an attempt to send. If anything is left, nothing waits until that has been sent too.
    pub(crate) fn note_sent(&mut self, has_rest: bool) {
        *self = Self { due: has_rest.then_some(Time::ZERO), ..Self::default() };
    }
}
