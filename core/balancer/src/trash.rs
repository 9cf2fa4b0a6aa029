//! Runs the trash's clock, and purges the disks whose time is over or whose space is needed.

use std::time::Duration;

use paddock_membership::{Event, Reports, State, StoreReport, store_of};
use paddock_types::{Epoch, Time};

use crate::stopwatches::{Stopwatches, Wait};

/// The trash gives way when a store is fuller than this. Status warns five points later.
const CROWDED_PERCENT: u8 = 75;
/// How long the stores get to free a purged disk's space and to report that, in ticks.
const FREEING_TICKS: u32 = 2;
/// Bounds the [work](State::work_of) of one event.
const MAX_WORK: usize = 1 << 14;

#[derive(Clone, Debug)]
pub(crate) struct TrashKeeper {
    tick: Duration,
    clock: Stopwatches<(), ()>,
    purge_not_before: Time,
    /// How many disks were last purged for their space. Nobody knows what each frees, so the oldest goes first, and
    /// twice as many each time that this was not enough.
    purged_early: usize,
}

impl TrashKeeper {
    pub(crate) fn new(tick: Duration) -> Self {
        Self { tick, clock: Stopwatches::new(tick), purge_not_before: Time::ZERO, purged_early: 0 }
    }

    pub(crate) fn poll(&mut self, now: Time, state: &State, reports: &Reports) -> Vec<Event> {
        let limit = state.trash().next().and_then(|oldest| state.trash_deadline(oldest));
        let (logged, run) = (state.trash_clock(), Some(Epoch::default()));
        let wait = limit.map(|limit| Wait { key: (), since: (), logged, limit, run });
        let readings = self.clock.read(now, wait.into_iter(), |(), (), reading| Event::TrashClock(reading));
        readings.into_iter().flatten().chain(self.purge(now, state, reports)).collect()
    }

    fn purge(&mut self, now: Time, state: &State, reports: &Reports) -> Option<Event> {
        if now < self.purge_not_before {
            return None;
        }
        let is_needed = state.trash().next().is_some() && needs_space(state, reports);
        self.purged_early = if is_needed { self.purged_early.saturating_mul(2).max(1) } else { 0 };
        let (mut disks, mut work) = (Vec::new(), 0);
        for disk in state.trash() {
            let is_due =
                disks.len() < self.purged_early || state.trash_deadline(disk) <= Some(state.trash_clock());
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

fn needs_space(state: &State, reports: &Reports) -> bool {
    // The reported capacity is no more than the file system can give. How full that is by itself does not count, since
    // other programs' files would then empty the trash beside a store that has room to grow many times over.
    let is_crowded = |StoreReport { utilization, used_bytes, capacity_bytes, .. }| {
        utilization.capacity.max(utilization.objects) > CROWDED_PERCENT
            || used_bytes > capacity_bytes / 100 * u64::from(CROWDED_PERCENT)
    };
    let present = state.drives().filter(|(_, record)| record.state.is_present());
    present.filter_map(|(drive, _)| store_of(reports, drive)).any(is_crowded)
}
