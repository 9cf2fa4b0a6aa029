//! A gateway's own account of its disks.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use paddock_types::{DiskId, Time};

use crate::{Counts, Figures, MAX_DISKS, WINDOW};

/// A disk that has been idle for this long is forgotten.
const MINUTES_KEPT: u64 = 60;
/// A worker closes its windows a little late.
const PACE_LASTS: Duration = WINDOW.saturating_mul(2);

#[derive(Debug, Default)]
pub struct Ledger {
    disks: BTreeMap<DiskId, Account>,
}

/// A disk as it was last seen. A gateway's excerpt loses it once its clients have gone.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Named {
    pub id: DiskId,
    pub name: String,
    /// Empty if it has none.
    pub project: String,
}

/// What one export has done in one window.
#[derive(Clone, Copy, Debug, Default)]
pub struct Activity {
    pub counts: Counts,
    /// Of the answered requests.
    pub longest_micros: u64,
    /// The age of the oldest unanswered one.
    pub waiting_micros: u64,
}

#[derive(Debug, Default)]
struct Account {
    disk: Named,
    totals: Counts,
    /// For each worker that has the disk or a snapshot of it: when its last window ended, that window's pace, and the
    /// age of its oldest request.
    paces: BTreeMap<usize, (Time, Counts, u64)>,
    /// Minutes, each with its longest request. A later one has a shorter, since it hides all before it that have not.
    stalls: VecDeque<(u64, u64)>,
    /// The end of the window with the longest request of late, and that request.
    latest_stall: (Time, u64),
}

impl Ledger {
    /// Takes in one window of one worker.
    pub fn add(&mut self, now: Time, worker: usize, length: Duration, exports: Vec<(Named, Activity)>) {
        let per_minute = |count: u64, _| {
            (u128::from(count) * 60_000_000)
                .div_ceil(length.as_micros().max(1))
                .try_into()
                .unwrap_or(u64::MAX)
        };
        for account in self.disks.values_mut() {
            account.paces.remove(&worker);
        }
        for (disk, Activity { counts, longest_micros, waiting_micros }) in exports {
            let account = self.disks.entry(disk.id).or_default();
            (account.disk, account.totals) = (disk, account.totals.plus(counts));
            let (_, pace, waiting) = account.paces.entry(worker).or_insert((now, Counts::default(), 0));
            (*pace, *waiting) = (pace.plus(counts.combine(counts, per_minute)), waiting_micros.max(*waiting));
            account.note_stall(now, longest_micros.max(waiting_micros));
        }
        self.disks.retain(|_, account| account.last_minute() + MINUTES_KEPT > minute_of(now));
        if let Some(excess) = self.disks.len().checked_sub(MAX_DISKS).filter(|&it| it > 0) {
            let mut ages = Vec::from_iter(self.disks.iter().map(|(&id, it)| (it.last_minute(), id)));
            ages.sort_unstable();
            ages[..excess].iter().for_each(|(_, id)| _ = self.disks.remove(id));
        }
    }

    pub fn figures(&self, now: Time) -> impl Iterator<Item = (&Named, Figures)> {
        self.disks.values().filter_map(move |account| Some((&account.disk, account.figures(now)?)))
    }
}

impl Account {
    fn last_minute(&self) -> u64 {
        self.stalls.back().map_or(0, |&(minute, _)| minute)
    }

    /// It lasts for two windows, since a post can miss one.
    fn latest_stall(&self, now: Time) -> u64 {
        if now < self.latest_stall.0 + PACE_LASTS { self.latest_stall.1 } else { 0 }
    }

    fn note_stall(&mut self, now: Time, micros: u64) {
        if micros >= self.latest_stall(now) {
            self.latest_stall = (now, micros);
        }
        let minute = minute_of(now);
        while self.stalls.pop_back_if(|last| last.1 <= micros).is_some() {}
        while self.stalls.pop_front_if(|first| first.0 + MINUTES_KEPT <= minute).is_some() {}
        if self.stalls.back().is_none_or(|last| last.0 < minute) {
            self.stalls.push_back((minute, micros));
        }
    }

    /// `None` if the disk has been idle for too long.
    fn figures(&self, now: Time) -> Option<Figures> {
        let longest_within = |minutes| self.stalls.iter().find(|it| it.0 + minutes > minute_of(now));
        let &(minute, micros) = longest_within(MINUTES_KEPT)?;
        let paces = || self.paces.values().filter(|pace| now < pace.0 + PACE_LASTS);
        Some(Figures {
            disk: self.disk.id,
            totals: self.totals,
            per_minute: paces().fold(Counts::default(), |sum, pace| sum.plus(pace.1)),
            waiting_micros: paces().map(|pace| pace.2).max().unwrap_or_default(),
            latest_stall_micros: self.latest_stall(now),
            recent_stall_micros: longest_within(2).map_or(0, |it| it.1),
            longest_stall: (micros, minute_of(now).saturating_sub(minute).try_into().unwrap_or(u8::MAX)),
        })
    }
}

fn minute_of(time: Time) -> u64 {
    time.as_micros() / 60_000_000
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Flow;

    fn at(seconds: u64) -> Time {
        Time::from_micros(seconds * 1_000_000)
    }

    fn reading(disk: u64, operations: u64, longest_micros: u64) -> (Named, Activity) {
        let counts =
            Counts { reads: Flow { operations, bytes: 0, micros: operations * 70 }, ..Counts::default() };
        (
            Named { id: DiskId(disk), ..Named::default() },
            Activity { counts, longest_micros, waiting_micros: 0 },
        )
    }

    fn first(ledger: &Ledger, seconds: u64) -> Option<Figures> {
        ledger.figures(at(seconds)).next().map(|it| it.1)
    }

    #[test]
    fn a_disk_s_pace_is_the_sum_of_its_exports_last_windows_and_ends_with_them() {
        let mut ledger = Ledger::default();
        ledger.add(at(2), 0, WINDOW, vec![reading(1, 100, 80)]);
        ledger.add(at(4), 0, WINDOW, vec![reading(1, 1, 80), reading(1, 2, 80)]);
        ledger.add(at(5), 1, WINDOW, vec![reading(1, 4, 80)]);

        let figures = first(&ledger, 5).unwrap();
        assert_eq!((figures.totals.reads.operations, figures.per_minute.reads.operations), (107, 210));
        assert_eq!(figures.latency_micros(), 70);
        ledger.add(at(6), 0, WINDOW, Vec::new());
        assert_eq!(first(&ledger, 6).unwrap().per_minute.reads.operations, 120);
        assert!(!first(&ledger, 9).unwrap().is_active());
    }

    #[test]
    fn a_stall_is_shown_for_an_hour_and_then_the_longest_since() {
        let mut ledger = Ledger::default();
        for (minute, micros) in [(0, 50), (1, 900), (1, 60), (10, 40), (20, 300), (30, 70)] {
            ledger.add(at(minute * 60), 0, WINDOW, vec![reading(1, 1, micros)]);
        }
        let stalls =
            |minute: u64| first(&ledger, minute * 60).map(|it| (it.longest_stall, it.recent_stall_micros));
        let expected = [Some(((900, 30), 70)), Some(((300, 41), 0)), Some(((70, 50), 0)), None];
        assert_eq!([31, 61, 80, 90].map(stalls), expected);
    }

    #[test]
    fn a_night_of_backups_does_not_push_a_running_guest_out() {
        let mut ledger = Ledger::default();
        for minute in 0..3 {
            let copied = (1..=3000).map(|it| reading(minute * 3000 + it, 1, 1));
            ledger.add(at(minute * 60), 0, WINDOW, copied.chain([reading(0, 1, 1)]).collect());
        }
        assert_eq!(ledger.figures(at(120)).count(), MAX_DISKS);
        assert_eq!(first(&ledger, 120).map(|it| (it.disk, it.totals.reads.operations)), Some((DiskId(0), 3)));
    }
}
