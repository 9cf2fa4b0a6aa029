//! Decides when the [held handovers](paddock_membership::State::held_handovers) take place.
//!
//! One epoch for all is best. But a drive that is slow or dead must not keep the others' slots from their stand-ins.

use std::time::Duration;

use paddock_membership::{Event, HELD_HANDOVERS, State};
use paddock_types::{Epoch, Time};

/// How many ticks a handover waits for the others.
const PATIENCE_TICKS: u32 = 2;

#[derive(Clone, Debug)]
pub(crate) struct Handovers {
    tick: Duration,
    /// Since when some have waited.
    since: Option<Time>,
    /// In which epoch they were proposed.
    proposed_in: Option<Epoch>,
    due: Time,
}

impl Handovers {
    pub(crate) fn new(tick: Duration) -> Self {
        Self { tick, since: None, proposed_in: None, due: Time::NEVER }
    }

    pub(crate) fn poll(&mut self, now: Time, state: &State) -> Option<Event> {
        if !state.has(HELD_HANDOVERS) || state.held_handovers().next().is_none() {
            *self = Self::new(self.tick);
            return None;
        }
        // Those that are left have been reported since.
        if self.proposed_in.take_if(|epoch| *epoch != state.epoch()).is_some() {
            self.since = None;
        }
        if self.proposed_in.is_none() {
            let patience = self.tick * if state.unreported_plain_moves() > 0 { PATIENCE_TICKS } else { 0 };
            self.due = *self.since.get_or_insert(now) + patience;
        }
        if now < self.due {
            return None;
        }
        (self.proposed_in, self.due) = (Some(state.epoch()), now + self.tick);
        Some(Event::HandOver)
    }

    pub(crate) fn deadline(&self) -> Time {
        self.due
    }
}
