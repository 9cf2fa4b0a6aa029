//! Runs `accept-loss --whole-copies` when the grace period ends, if the operator has asked for that.

use paddock_membership::{Event, State};
use paddock_types::{DriveId, Epoch, Time};

use crate::Tuning;

/// Each review may visit every slot.
const REVIEW_TICKS: u32 = 5;

#[derive(Clone, Debug)]
pub(crate) struct WholeCopies {
    tuning: Tuning,
    /// `None` while no running drive is unverified.
    due: Option<Time>,
    /// The last epoch in which an awaited drive lost its data, and when this leader saw that.
    last_loss: Option<(Epoch, Time)>,
}

impl WholeCopies {
    pub(crate) fn new(tuning: Tuning) -> Self {
        Self { tuning, due: None, last_loss: None }
    }

    pub(crate) fn deadline(&self) -> Time {
        self.due.unwrap_or(Time::NEVER)
    }

    pub(crate) fn poll(&mut self, now: Time, state: &State) -> Option<Event> {
        if self.due.is_some_and(|due| now < due) {
            return None;
        }
        let may_wait = state.settings().recovery.trusts_whole_copies
            && state.drives().any(|(drive, it)| it.state.is_present() && state.doubted_at(drive).is_some());
        self.due = may_wait.then(|| now + self.tuning.tick * REVIEW_TICKS);
        let earlier = self.last_loss.take();
        let plan = may_wait.then(|| state.plan_whole_copies())?;
        // A drive that is back without its data is never out, but its old store may yet be put back.
        let lost_at = plan.given_up.iter().filter_map(|&it| state.drive(it)).map(|it| it.lost_at).max()?;
        let (_, since) =
            *self.last_loss.insert(earlier.filter(|it| it.0 >= lost_at).unwrap_or((lost_at, now)));
        let has_had_grace = |&drive: &DriveId| {
            state.is_out(drive) || (state.is_present(drive) && now - since >= state.settings().grace)
        };
        plan.given_up.iter().all(has_had_grace).then(|| Event::command(plan.command(), state.position()))
    }
}
