//! Decides when an idle log seals its last commit. A busy log needs no such frame, since each commit seals those
//! before it.

use std::time::Duration;

use paddock_types::Time;

/// It is due half a period after it first hears the time behind a commit, and asks to hear that within the other half.
/// So it need not be told the time of every commit, and wakes no loop that is busy anyway.
#[derive(Debug)]
pub(super) struct SealTimer {
    period: Duration,
    next_look: Time,
    state: State,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    /// A commit has begun since the last look.
    Busy,
    Idle,
    Due,
}

impl SealTimer {
    pub(super) fn new(period: Duration) -> Self {
        Self { period, next_look: Time::ZERO, state: State::Idle }
    }

    pub(super) fn restart(&mut self) {
        self.state = State::Busy;
    }

    pub(super) fn expire(&mut self, now: Time) {
        if self.state == State::Busy || now >= self.deadline() {
            self.state = if self.state == State::Busy { State::Idle } else { State::Due };
            self.next_look = now + self.period / 2;
        }
    }

    pub(super) fn is_due(&self) -> bool {
        self.state == State::Due || self.period.is_zero()
    }

    pub(super) fn deadline(&self) -> Time {
        if self.is_due() { Time::NEVER } else { self.next_look }
    }
}
