//! Runs `accept-loss --whole-copies` after its delay or the grace period, if the operator has asked for that.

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
    /// The same for the last departure or rejoin in the slots that wait. The delay counts from then.
    last_change: Option<(Epoch, Time)>,
}

impl WholeCopies {
    pub(crate) fn new(tuning: Tuning) -> Self {
        Self { tuning, due: None, last_loss: None, last_change: None }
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
        let (earlier, earlier_change) = (self.last_loss.take(), self.last_change.take());
        let plan = may_wait.then(|| state.plan_whole_copies())?;
        // A drive that is back without its data is never out, but its old store may yet be put back.
        let lost_at = plan.given_up.iter().filter_map(|&it| state.drive(it)).map(|it| it.lost_at).max()?;
        let (_, since) =
            *self.last_loss.insert(earlier.filter(|it| it.0 >= lost_at).unwrap_or((lost_at, now)));
        let has_had_grace = |&drive: &DriveId| {
            state.is_out(drive) || (state.is_present(drive) && now - since >= state.settings().grace)
        };
        let drives =
            plan.unverified_slots.iter().filter_map(|&slot| state.slot(slot)).flat_map(|it| it.occupants());
        let changed_at =
            drives.map(|it| state.expect_drive(it)).map(|it| it.rejoin_epoch.max(it.left_at)).max()?;
        let (_, steady_since) = *self
            .last_change
            .insert(earlier_change.filter(|it| it.0 >= changed_at).unwrap_or((changed_at, now)));
        let has_had_delay =
            state.settings().recovery.whole_copies_after.is_some_and(|it| now - steady_since >= it);
        (has_had_delay || plan.given_up.iter().all(has_had_grace))
            .then(|| Event::command(plan.command(), state.position()))
    }
}
