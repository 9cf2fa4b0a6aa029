//! Which disks a heartbeat describes, and how the heartbeats of all gateways give an exact list of the busiest.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use paddock_types::DiskId;
use serde::{Deserialize, Serialize};

use crate::Rate;

/// What one disk and its snapshots have done at one gateway, over the last couple of seconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskTraffic {
    pub disk: DiskId,
    pub reads: Rate,
    pub writes: Rate,
    /// The mean of the answered requests, or the age of the oldest unanswered one if that is greater.
    pub latency_micros: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskOrder {
    /// Operations and bytes together, so that neither a stream nor many small requests can hide the other.
    Load,
    Operations,
    Bytes,
    Latency,
}

/// Those disks of a gateway that are among its first [`PLACES`](Self::PLACES) in any order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BusyDisks {
    listed: Vec<DiskTraffic>,
    /// How many other disks were active.
    unlisted: u32,
}

/// The first disks of the whole cluster in one order, with none missing in between.
pub struct DiskChart<Host> {
    pub first: Vec<(Host, DiskTraffic)>,
    /// How many other disks were active. None of them comes before any of `first`.
    pub others: usize,
}

impl DiskTraffic {
    pub fn total(&self) -> Rate {
        self.reads.plus(self.writes)
    }
}

impl DiskOrder {
    const ALL: [Self; 4] = [Self::Load, Self::Operations, Self::Bytes, Self::Latency];
    /// This many bytes count as much as one operation.
    const BYTES_PER_OPERATION: u64 = 32 << 10;

    pub fn score(self, disk: &DiskTraffic) -> u64 {
        let Rate { operations_per_second, bytes_per_second } = disk.total();
        match self {
            Self::Load => operations_per_second.saturating_add(bytes_per_second / Self::BYTES_PER_OPERATION),
            Self::Operations => operations_per_second,
            Self::Bytes => bytes_per_second,
            Self::Latency => disk.latency_micros,
        }
    }
}

impl BusyDisks {
    /// A chart is at least this long, if so many disks are active.
    pub const PLACES: usize = 10;

    pub fn iter(&self) -> impl Iterator<Item = &DiskTraffic> {
        self.listed.iter()
    }

    #[must_use]
    pub fn plus(self, other: Self) -> Self {
        let mut sum = Self::from_iter(self.listed.into_iter().chain(other.listed));
        sum.unlisted = sum.unlisted.saturating_add(self.unlisted).saturating_add(other.unlisted);
        sum
    }

    /// Also cuts a list that is longer than any honest one.
    #[must_use]
    pub(crate) fn only(self, may_know: impl Fn(DiskId) -> bool) -> Self {
        let listed = self.listed.into_iter().take(Self::PLACES * DiskOrder::ALL.len());
        Self { listed: listed.filter(|it| may_know(it.disk)).collect(), ..self }
    }

    /// No disk that is left out has a higher score.
    fn bound(&self, order: DiskOrder) -> u64 {
        let mut scores = Vec::from_iter(self.iter().map(|it| Reverse(order.score(it))));
        scores.sort_unstable();
        scores.get(Self::PLACES - 1).filter(|_| self.unlisted > 0).map_or(0, |score| score.0)
    }

    pub fn chart<'a, Host: Copy>(
        hosts: impl IntoIterator<Item = (Host, &'a Self)>,
        order: DiskOrder,
        limit: usize,
    ) -> DiskChart<Host> {
        let (mut first, mut bound, mut active) = (Vec::new(), 0, 0);
        for (host, disks) in hosts {
            first.extend(disks.iter().map(|&disk| (host, disk)));
            bound = bound.max(disks.bound(order));
            active += disks.listed.len() + disks.unlisted as usize;
        }
        first.retain(|(_, disk)| order.score(disk) >= bound);
        first.sort_by_key(|(_, disk)| (Reverse(order.score(disk)), disk.disk));
        first.truncate(limit);
        DiskChart { others: active - first.len(), first }
    }
}

/// Adds up the entries of one disk, such as those for its snapshots.
impl FromIterator<DiskTraffic> for BusyDisks {
    fn from_iter<Disks: IntoIterator<Item = DiskTraffic>>(disks: Disks) -> Self {
        let mut sums = BTreeMap::<_, DiskTraffic>::new();
        for it in disks {
            let sum = sums.entry(it.disk).or_insert(DiskTraffic { disk: it.disk, ..DiskTraffic::default() });
            (sum.reads, sum.writes) = (sum.reads.plus(it.reads), sum.writes.plus(it.writes));
            sum.latency_micros = sum.latency_micros.max(it.latency_micros);
        }
        let (mut all, mut listed) = (Vec::from_iter(sums.into_values()), BTreeMap::new());
        for order in DiskOrder::ALL {
            all.sort_by_key(|it| Reverse(order.score(it)));
            listed.extend(all.iter().take(Self::PLACES).map(|&it| (it.disk, it)));
        }
        let unlisted = (all.len() - listed.len()).try_into().unwrap_or(u32::MAX);
        Self { listed: listed.into_values().collect(), unlisted }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_chart_is_the_start_of_the_true_list_in_every_order_however_the_disks_are_spread() {
        let disk = |number: u64| DiskTraffic {
            disk: DiskId(number),
            reads: Rate { operations_per_second: number * 37 % 101, bytes_per_second: 0 },
            writes: Rate { operations_per_second: 0, bytes_per_second: (number * 59 % 101) << 16 },
            latency_micros: number * 83 % 101,
        };
        let worker = |numbers: std::ops::Range<u64>| BusyDisks::from_iter(numbers.map(disk));
        let hosts = [worker(0..40).plus(worker(40..90)), worker(90..93), worker(93..101)];

        for order in DiskOrder::ALL {
            let chart = BusyDisks::chart(hosts.iter().enumerate(), order, 50);

            let mut truth = Vec::from_iter((0..101).map(|number| order.score(&disk(number))));
            truth.sort_by_key(|&score| Reverse(score));
            let shown = Vec::from_iter(chart.first.iter().map(|(_, disk)| order.score(disk)));
            assert!(shown.len() >= BusyDisks::PLACES && truth.starts_with(&shown), "{order:?}: {shown:?}");
            assert_eq!(shown.len() + chart.others, 101);
        }
    }
}
