//! Decides when the [held handovers](paddock_membership::State::held_handovers) take place.
//!
//! One epoch for all is best. But a drive that is slow or dead must not keep the others' slots from their stand-ins.

use std::time::Duration;

use paddock_membership::{Event, HELD_HANDOVERS, State};
use paddock_types::{Epoch, Time};

/// How many ticks handovers wait for the others. They wait only one if a slot is short of a copy meanwhile.
const PATIENCE_TICKS: u32 = 5;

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
            (self.since, self.due) = (None, Time::NEVER);
        }
        let since = *self.since.get_or_insert(now);
        if self.proposed_in.is_none() && state.awaited_plain_reports() == 0 {
            self.due = now;
        } else if self.due == Time::NEVER {
            self.due = now + self.tick;
        }
        if now < self.due {
            return None;
        }
        let is_patient = state.awaited_plain_reports() > 0 && now < since + self.tick * PATIENCE_TICKS;
        if is_patient && !state.holds_back_a_copy() {
            self.due = now + self.tick;
            return None;
        }
        (self.proposed_in, self.due) = (Some(state.epoch()), now + self.tick);
        Some(Event::HandOver)
    }

    pub(crate) fn deadline(&self) -> Time {
        self.due
    }
}
