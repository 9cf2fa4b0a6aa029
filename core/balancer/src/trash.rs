//! Runs the trash's clock, and purges the disks whose time is over. A lack of space purges none: that is the operator's choice.

use std::time::Duration;

use paddock_membership::{Event, State};
use paddock_types::{Epoch, Time};

use crate::stopwatches::{Stopwatches, Wait};

/// How long the stores get to free purged disks' space before more are purged, in ticks.
const FREEING_TICKS: u32 = 2;
/// Bounds the [work](State::work_of) of one event.
const MAX_WORK: usize = 1 << 14;

#[derive(Clone, Debug)]
pub(crate) struct TrashKeeper {
    tick: Duration,
    clock: Stopwatches<(), ()>,
    purge_not_before: Time,
}

impl TrashKeeper {
    pub(crate) fn new(tick: Duration) -> Self {
        Self { tick, clock: Stopwatches::new(tick), purge_not_before: Time::ZERO }
    }

    pub(crate) fn poll(&mut self, now: Time, state: &State) -> Vec<Event> {
        let limit = state.trash().next().and_then(|oldest| state.trash_deadline(oldest));
        let (logged, run) = (state.trash_clock(), Some(Epoch::default()));
        let wait = limit.map(|limit| Wait { key: (), since: (), logged, limit, run });
        let readings = self.clock.read(now, wait.into_iter(), |(), (), reading| Event::TrashClock(reading));
        readings.into_iter().flatten().chain(self.purge(now, state)).collect()
    }

    fn purge(&mut self, now: Time, state: &State) -> Option<Event> {
        if now < self.purge_not_before {
            return None;
        }
        let (mut disks, mut work) = (Vec::new(), 0);
        for disk in state.trash() {
            let is_due = state.trash_deadline(disk) <= Some(state.trash_clock());
            if !is_due || work >= MAX_WORK {
                break;
            }
            work += state.work_of_disk(disk.id);
            disks.extend(disk.removed.map(|removed| (removed.at.position, disk.id)));
        }
        if disks.is_empty() {
            return None;
        }
        self.purge_not_before = now + self.tick * FREEING_TICKS;
        Some(Event::EmptyTrash(disks))
    }

    /// The clock is read at every tick while there is anything to purge.
    pub(crate) fn deadline(&self) -> Time {
        self.clock.deadline()
    }
}
