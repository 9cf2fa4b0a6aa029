//! How much of the guests' stalls is the product's: each is set against the bare quorums that its host timed meanwhile.

use std::fmt;
use std::ops::Range;

use serde::Serialize;

use super::phase::share_of;
use super::records::Micros;
use super::run::HostRecords;
use super::{guests, watch};

const GOAL_MS: f64 = 100.0;

#[derive(Debug, Serialize)]
pub(super) struct BeyondBare {
    /// The guests' samples, of all load hosts.
    samples: usize,
    over_goal: usize,
    /// Those that miss the goal even without what the testbed alone took.
    over_goal_beyond_bare: usize,
    /// Of the most by which each load host's stalls passed what the testbed alone took.
    median_ms: f64,
    longest_ms: f64,
}

impl BeyondBare {
    pub(super) fn of(hosts: &[HostRecords], span: &Range<Micros>) -> Self {
        let (mut stalls, mut of_hosts) = (Vec::new(), Vec::new());
        for host in hosts {
            let samples = host.guests.iter().filter(|it| span.contains(&it.at));
            let own = Vec::from_iter(samples.map(|it| (it.longest_ms, it.longest_ms - bare_ms(host, it))));
            of_hosts.extend(own.iter().map(|&(_, beyond)| beyond.max(0.0)).reduce(f64::max));
            stalls.extend(own);
        }
        of_hosts.sort_by(f64::total_cmp);
        Self {
            samples: stalls.len(),
            over_goal: stalls.iter().filter(|&&(stall, _)| stall > GOAL_MS).count(),
            over_goal_beyond_bare: stalls.iter().filter(|&&(_, beyond)| beyond > GOAL_MS).count(),
            median_ms: share_of(&of_hosts, 50),
            longest_ms: share_of(&of_hosts, 100),
        }
    }
}

/// The host's slowest bare quorum or wake-up, in the intervals that overlap the sample's longest stall.
fn bare_ms(host: &HostRecords, sample: &guests::Sample) -> f64 {
    let seconds_after = |it: &watch::Sample| (it.at - sample.at) as f64 / 1e6;
    let overlapping =
        -guests::INTERVAL.as_secs_f64() - sample.longest_ms / 1e3..watch::INTERVAL.as_secs_f64();
    let meanwhile = host.samples.iter().filter(|it| overlapping.contains(&seconds_after(it)));
    let micros = meanwhile.map(|it| it.delays.quorums.micros_at(100).max(it.delays.latest_wake_micros));
    micros.max().unwrap_or(0) as f64 / 1e3
}

impl fmt::Display for BeyondBare {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { samples, over_goal, over_goal_beyond_bare, median_ms, longest_ms } = self;
        write!(
            f,
            "stalls beyond those: {median_ms:.0} ms on the median load host, and {longest_ms:.0} at most; "
        )?;
        write!(f, "of {samples} samples, {over_goal} are over {GOAL_MS} ms, ")?;
        write!(f, "and {over_goal_beyond_bare} are so beyond the bare quorums")
    }
}

#[cfg(test)]
mod tests {
    use super::super::records::Histogram;
    use super::*;

    const SECOND: Micros = 1_000_000;

    #[test]
    fn only_a_slow_bare_quorum_at_the_same_moment_excuses_a_stall() {
        let stall = |second, longest_ms| guests::Sample {
            at: second * SECOND,
            latencies: Histogram::default(),
            longest_ms,
            lag_ms: 0.0,
            stalled_disks: 0,
        };
        let mut slow = watch::Sample { at: SECOND + SECOND / 4, ..watch::Sample::default() };
        slow.delays.quorums.record(1 << 19, 1);
        let guests = vec![stall(1, 550.0), stall(3, 300.0), stall(5, 20.0)];
        let host = HostRecords { name: "load".to_owned(), samples: vec![slow], guests, nodes: Vec::new() };

        let found = BeyondBare::of(&[host], &(0..10 * SECOND));
        assert_eq!((found.samples, found.over_goal, found.over_goal_beyond_bare), (3, 2, 1));
        assert_eq!(found.longest_ms.to_string(), "300");
    }
}
