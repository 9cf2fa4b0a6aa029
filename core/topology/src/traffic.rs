//! What guests are doing, in a form that fits a heartbeat and adds up over any number of gateways.

use std::cmp::Reverse;
use std::time::Duration;

use paddock_types::DiskId;
use serde::{Deserialize, Serialize};

/// A gateway's I/O over the last couple of seconds. It holds rates and not totals, so that a restart of the
/// gateway makes no jump in a chart.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    pub reads: Rate,
    pub writes: Rate,
    pub latencies: Latencies,
    /// By operations a second. Only format 3 needs it, in which gateways post no figures.
    pub busiest: Ranking,
    /// By the milliseconds that the oldest unanswered request has waited.
    pub waiting: Ranking,
    /// How many disks wait, of which `waiting` names only a few.
    #[serde(default, with = "paddock_types::added")]
    pub waiting_disks: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rate {
    pub operations_per_second: u64,
    pub bytes_per_second: u64,
}

/// A histogram: how many requests took up to 32 µs, up to 64 µs, and so on. The last bucket has no upper end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Latencies(pub [u32; Self::BUCKETS]);

/// The few disks with the highest scores, highest first. A disk has one gateway, so the best of the
/// gateways' rankings is exactly the cluster's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ranking([Option<(DiskId, u32)>; Self::PLACES]);

impl Traffic {
    #[must_use]
    pub fn plus(self, other: Self) -> Self {
        Self {
            reads: self.reads.plus(other.reads),
            writes: self.writes.plus(other.writes),
            latencies: self.latencies.plus(other.latencies),
            busiest: self.busiest.iter().chain(other.busiest.iter()).collect(),
            waiting: self.waiting.iter().chain(other.waiting.iter()).collect(),
            waiting_disks: self.waiting_disks.saturating_add(other.waiting_disks),
        }
    }
}

impl Rate {
    fn plus(self, other: Self) -> Self {
        Self {
            operations_per_second: self.operations_per_second.saturating_add(other.operations_per_second),
            bytes_per_second: self.bytes_per_second.saturating_add(other.bytes_per_second),
        }
    }
}

impl Latencies {
    pub const BUCKETS: usize = 22;
    const FIRST_END_MICROS: u64 = 32;

    pub fn bucket_of(micros: u64) -> usize {
        let bucket = micros.div_ceil(Self::FIRST_END_MICROS).next_power_of_two().ilog2() as usize;
        bucket.min(Self::BUCKETS - 1)
    }

    pub fn end_of(bucket: usize) -> Duration {
        Duration::from_micros(Self::FIRST_END_MICROS << bucket)
    }

    /// The time within which this share of the requests was answered, supposing that they are spread
    /// evenly inside their bucket. `None` without requests.
    pub fn quantile(&self, share: f64) -> Option<Duration> {
        let total: f64 = self.0.iter().copied().map(f64::from).sum();
        let mut rank = total * share;
        for (bucket, count) in self.0.into_iter().map(f64::from).enumerate() {
            if count > 0.0 && rank <= count {
                return Some(Self::end_of(bucket).mul_f64(0.5 + 0.5 * rank / count));
            }
            rank -= count;
        }
        None
    }

    fn plus(self, other: Self) -> Self {
        Self(std::array::from_fn(|bucket| self.0[bucket].saturating_add(other.0[bucket])))
    }
}

impl Ranking {
    const PLACES: usize = 5;

    pub fn iter(&self) -> impl Iterator<Item = (DiskId, u32)> + use<> {
        self.0.into_iter().flatten()
    }
}

impl FromIterator<(DiskId, u32)> for Ranking {
    fn from_iter<Scores: IntoIterator<Item = (DiskId, u32)>>(scores: Scores) -> Self {
        let mut scores: Vec<_> = scores.into_iter().filter(|&(_, score)| score > 0).collect();
        scores.sort_unstable_by_key(|&(disk, score)| (Reverse(score), disk));
        Self(std::array::from_fn(|place| scores.get(place).copied()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_sum_of_two_gateways_ranks_the_disks_of_both_and_finds_the_slow_tail_of_one() {
        let gateway = |scores: &[(u64, u32)], micros, requests| {
            let busiest = scores.iter().map(|&(disk, score)| (DiskId(disk), score)).collect();
            let mut traffic = Traffic { busiest, ..Traffic::default() };
            traffic.latencies.0[Latencies::bucket_of(micros)] = requests;
            traffic
        };
        let quick = gateway(&[(1, 10), (2, 70), (3, 30), (4, 0)], 200, 980);
        let sum = quick.plus(gateway(&[(5, 90), (6, 20), (7, 50)], 50_000, 20));

        assert_eq!(sum.busiest.iter().map(|(disk, _)| disk.0).collect::<Vec<_>>(), [5, 2, 7, 3, 6]);
        let micros = |share| sum.latencies.quantile(share).unwrap().as_micros();
        assert!((128..=256).contains(&micros(0.5)));
        assert!((32_768..=65_536).contains(&micros(0.99)));
        assert_eq!(Latencies::default().quantile(0.5), None);
    }
}
