//! Undoes the imports and diffs whose end no gateway will report: the command was killed before it opened its disk, or its
//! gateway has died for good.

use std::time::Duration;

use paddock_membership::{Command, CopyId, Disk, Event, State, Unfinished};
use paddock_types::{DiskId, Epoch, Position, Time};

use crate::stopwatches::{Stopwatches, Wait};

/// Each search visits every disk.
const SEARCH_TICKS: u32 = 5;

#[derive(Clone, Debug)]
pub(crate) struct StrayCopies {
    tick: Duration,
    found: Vec<(DiskId, CopyId)>,
    /// The state that was searched last.
    searched: Position,
    /// `NEVER` until the state has changed.
    search_due: Time,
    clock: Stopwatches<(DiskId, CopyId), ()>,
}

impl StrayCopies {
    pub(crate) fn new(tick: Duration) -> Self {
        let (found, searched) = Default::default();
        Self { tick, found, searched, search_due: Time::NEVER, clock: Stopwatches::new(tick) }
    }

    pub(crate) fn deadline(&self) -> Time {
        self.search_due.min(self.clock.deadline())
    }

    /// A copy gets the grace period, since its gateway may only be cut off.
    pub(crate) fn poll(&mut self, now: Time, state: &State) -> Vec<Event> {
        if now >= self.search_due {
            self.found = state.disks().filter_map(|disk| Some((disk.id, stray_copy(disk)?))).collect();
            (self.searched, self.search_due) = (state.position(), Time::NEVER);
        } else if state.position() != self.searched {
            self.search_due = self.search_due.min(now + self.tick * SEARCH_TICKS);
        }
        self.found.retain(|&(disk, copy)| state.disk(disk).and_then(stray_copy) == Some(copy));
        let (limit, run) = (state.settings().grace, Some(Epoch::default()));
        let waits = self.found.iter().map(|&key| Wait { key, since: (), logged: Duration::ZERO, limit, run });
        let readings = self.clock.read(now, waits, |key, (), elapsed| (elapsed >= limit).then_some(key));
        let overdue = readings.into_iter().flatten().flatten();
        overdue
            .map(|(disk, copy)| Event::command(Command::AbandonCopy { disk, copy }, state.position()))
            .collect()
    }
}

/// The copy that has marked the disk, if it is not connected and can be undone.
fn stray_copy(disk: &Disk) -> Option<CopyId> {
    let mark = disk.unfinished.filter(|_| disk.ownership.protector().is_none() && !disk.is_removed())?;
    if let Unfinished::Apply { base, .. } = mark {
        disk.history.snapshot(base?)?;
    }
    mark.copy().filter(|_| !disk.awaits_last_snapshot())
}
