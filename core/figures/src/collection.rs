//! The latest post of each gateway that a node collects for.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use paddock_membership::State;
use paddock_types::{DiskId, GatewayId, Time};
use serde::{Deserialize, Serialize};

use crate::{Counts, Figures, IDLE_INTERVAL, MAX_DISKS, Order, Sample, Shard, WINDOW};

/// After this long without a post, a gateway may have died, and its disks count as idle.
const PACE_LASTS: Duration = WINDOW.saturating_mul(3);
const POST_LASTS: Duration = IDLE_INTERVAL.saturating_mul(3);

#[derive(Debug, Default)]
pub struct Collection {
    posts: BTreeMap<GatewayId, (Time, Vec<Figures>)>,
}

/// What a post has said that the one before had not.
#[derive(Debug, Default)]
pub struct News {
    pub samples: Vec<(DiskId, Sample)>,
    /// All the post's disks, if this node may have missed earlier posts.
    pub missed: Vec<DiskId>,
}

/// Each field that is set leaves fewer disks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Query {
    pub disk: Option<DiskId>,
    pub project: Option<String>,
    /// Only this many, which are the first in this order.
    pub first: Option<(Order, usize)>,
}

/// The answer to a query, for some of the gateways.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Page {
    pub disks: Vec<(GatewayId, Figures)>,
    /// How many more would follow in the query's order.
    pub others: usize,
    /// Counts the gateways that have posted, and again those that have just done so. A node that has just become a
    /// collector, or that some gateway does not reach, has less than the other.
    pub coverage: usize,
}

impl Collection {
    /// A gateway may lie, so it is believed only about the disks that it may know, and once about each.
    pub fn add(
        &mut self,
        now: Time,
        from: GatewayId,
        mut disks: Vec<Figures>,
        may_know: impl Fn(DiskId) -> bool,
    ) -> News {
        let mut seen = BTreeSet::new();
        disks.truncate(MAX_DISKS);
        disks.retain(|it| may_know(it.disk) && seen.insert(it.disk));
        disks.shrink_to_fit();
        self.posts.retain(|_, (time, _)| now < *time + POST_LASTS);
        let last = self.posts.get(&from);
        let totals = last.map(|(_, disks)| BTreeMap::from_iter(disks.iter().map(|it| (it.disk, it.totals))));
        let sample = |it: &Figures| {
            let counts = match &totals {
                Some(totals) => it.totals.since(totals.get(&it.disk).copied().unwrap_or_default()),
                None => it.per_minute.combine(it.per_minute, |count, _| count / (60 / WINDOW.as_secs())),
            };
            (it.disk, Sample::of(counts, it.latest_stall_micros))
        };
        let samples = disks.iter().map(sample).filter(|it| it.1 != Sample::default()).collect();
        let interval =
            |disks: &[Figures]| if disks.iter().any(Figures::is_active) { WINDOW } else { IDLE_INTERVAL };
        let has_missed = last.is_none_or(|(time, disks)| now >= *time + interval(disks) + PACE_LASTS);
        let missed = disks.iter().map(|it| it.disk).filter(|_| has_missed).collect();
        self.posts.insert(from, (now, disks));
        News { samples, missed }
    }

    pub fn page(&self, now: Time, shard: Shard, query: &Query, state: &State) -> Page {
        let is_wanted = |it: &&Figures| {
            let is_of =
                |project: &str| state.disk(it.disk).is_some_and(|disk| disk.project() == Some(project));
            query.disk.is_none_or(|disk| disk == it.disk) && query.project.as_deref().is_none_or(is_of)
        };
        let mut page = Page::default();
        for (&gateway, &(time, ref disks)) in &self.posts {
            if Shard::of(gateway) == shard && now < time + POST_LASTS {
                let is_fresh = now < time + PACE_LASTS;
                let idle = |it: Figures| Figures { per_minute: Counts::default(), waiting_micros: 0, ..it };
                let disks = disks.iter().filter(is_wanted).map(|&it| if is_fresh { it } else { idle(it) });
                page.disks.extend(disks.map(|it| (gateway, it)));
                page.coverage += 1 + usize::from(is_fresh);
            }
        }
        page.cut(query)
    }
}

impl Page {
    /// Joins the pages of different shards.
    pub fn join(pages: impl IntoIterator<Item = Self>, query: &Query) -> Self {
        let mut all = Self::default();
        for page in pages {
            all.disks.extend(page.disks);
            (all.others, all.coverage) = (all.others + page.others, all.coverage + page.coverage);
        }
        all.cut(query)
    }

    fn cut(mut self, query: &Query) -> Self {
        if let Some((order, limit)) = query.first {
            self.disks.retain(|(_, it)| order.score(it).is_some());
            self.disks.sort_by_cached_key(|&(host, it)| (Reverse(order.score(&it)), it.disk, host));
            self.others += self.disks.len().saturating_sub(limit);
            self.disks.truncate(limit);
        }
        self
    }
}

#[cfg(test)]
mod tests {
    use paddock_membership::Settings;

    use super::*;
    use crate::Flow;

    fn busy(disk: u64) -> Figures {
        let reads = Flow { operations: disk * 37 % 101 + 1, ..Flow::default() };
        Figures {
            disk: DiskId(disk),
            per_minute: Counts { reads, ..Counts::default() },
            ..Figures::default()
        }
    }

    fn ask(collection: &Collection, seconds: u64, query: &Query) -> Page {
        let (state, now) = (State::genesis(Settings::default()), Time::from_micros(seconds * 1_000_000));
        Page::join(Shard::all().map(|shard| collection.page(now, shard, query, &state)), query)
    }

    #[test]
    fn a_chart_is_the_start_of_the_true_list_however_the_disks_are_spread() {
        let mut collection = Collection::default();
        for (host, disks) in [("a", 0..90), ("b", 90..93), ("c", 93..101)] {
            collection.add(Time::ZERO, GatewayId::of(host), disks.map(busy).collect(), |_| true);
        }
        let query = Query { first: Some((Order::Operations, 50)), ..Query::default() };

        let page = ask(&collection, 1, &query);

        let shown = Vec::from_iter(page.disks.iter().map(|it| it.1.per_minute.reads.operations));
        assert_eq!((shown, page.others), (Vec::from_iter((52..=101).rev()), 51));
        assert!(ask(&collection, 7, &query).disks.is_empty(), "the gateways may have died");
        assert_eq!([7, 60].map(|it| ask(&collection, it, &Query::default()).disks.len()), [101, 0]);
    }

    #[test]
    fn each_request_is_news_once_also_across_a_gateway_s_restart() {
        let mut collection = Collection::default();
        let mut post = |seconds: u64, operations| {
            let flow =
                |operations| Counts { reads: Flow { operations, ..Flow::default() }, ..Counts::default() };
            let figures = Figures { totals: flow(operations), per_minute: flow(60), ..busy(1) };
            let now = Time::from_micros(seconds * 1_000_000);
            let news = collection.add(now, GatewayId::of("a"), vec![figures], |_| true);
            (news.samples.first().map_or(0, |it| it.1.reads), news.missed.len())
        };
        let news = [(0, 9000), (2, 9007), (4, 9007), (6, 3), (30, 8)].map(|(time, total)| post(time, total));
        assert_eq!(news, [(2, 1), (7, 0), (0, 0), (3, 0), (5, 1)]);
    }

    #[test]
    fn a_gateway_is_believed_only_about_its_own_disks_and_once_about_each() {
        let mut collection = Collection::default();
        collection.add(Time::ZERO, GatewayId::of("liar"), [1, 2, 1].map(busy).into(), |disk| disk.0 == 1);
        assert_eq!(ask(&collection, 1, &Query::default()).disks.len(), 1);
    }
}
