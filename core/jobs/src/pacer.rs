//! Spreads out the steps of a node's transfers, so that a night of snapshots leaves the drives to the guests.
//!
//! It gives each step a time to begin, and does not wait for its end. So steps that wait for a failed drive hold up
//! no others.

use std::collections::BTreeMap;
use std::time::Duration;

use paddock_types::{DriveId, Time};

/// After a pause, this much work may begin at once. It is enough for one disk's reconciliation.
const BURST: Duration = Duration::from_millis(10);
/// All drives together get as much as this many may get each.
const DRIVES_AT_FULL_PACE: u32 = 2;

#[derive(Debug)]
pub(crate) struct Pacer {
    bytes_per_second: u64,
    /// When the steps that are booked would all have begun at the lasting rate, in all and for each drive.
    booked_until: Time,
    drives: BTreeMap<DriveId, Time>,
    latest_turn: Time,
}

impl Pacer {
    pub(crate) fn new(bytes_per_second: u64) -> Self {
        Self { bytes_per_second, booked_until: Time::ZERO, drives: BTreeMap::new(), latest_turn: Time::ZERO }
    }

    /// When the last of the booked steps may begin.
    pub(crate) fn latest_turn(&self) -> Time {
        self.latest_turn
    }

    /// When a step may begin that costs each of these drives so many bytes.
    pub(crate) fn book(&mut self, now: Time, drives: &[DriveId], bytes: u64) -> Time {
        let cost = Duration::from_micros(bytes * 1_000_000 / self.bytes_per_second);
        let mut turn = now.max(self.booked_until);
        self.booked_until = turn + cost / DRIVES_AT_FULL_PACE;
        for &drive in drives {
            let until = self.drives.entry(drive).or_default();
            turn = turn.max(*until);
            *until = now.max(*until) + cost;
        }
        let turn = now + (turn - now).saturating_sub(BURST);
        self.latest_turn = self.latest_turn.max(turn);
        turn
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How long 3,001 steps of a millisecond each wait at most, if they go to so many drives in turn.
    fn longest_wait(drives: u32) -> Duration {
        let mut pacer = Pacer::new(1_000_000);
        let turns = (0..=3000)
            .map(|step| pacer.book(Time::ZERO, &[paddock_types::NodeId(step % drives).drive(1)], 1000));
        turns.max().unwrap() - Time::ZERO + BURST
    }

    #[test]
    fn steps_are_paced_for_each_drive_and_over_all_drives() {
        assert_eq!([1, 2, 100].map(longest_wait), [3000, 1500, 1500].map(Duration::from_millis));
    }
}
