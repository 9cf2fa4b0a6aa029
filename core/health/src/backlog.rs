//! Estimates what the fills have yet to copy, and how long that will take.

use std::collections::BTreeMap;
use std::time::Duration;

use paddock_membership::{Reports, SpaceEstimate, State};
use paddock_types::{NodeId, Peer};

/// Slots differ in size, so a node's fills may have got more than was expected. One part in this many then remains.
const LEAST_PART: u64 = 16;

#[derive(Default)]
pub(crate) struct Backlog {
    pub bytes: u64,
    bytes_per_second: u64,
    /// The greatest of each for one node.
    most_bytes: u64,
    most_bytes_per_second: u64,
}

impl Backlog {
    /// `copies` is how many slots each node has yet to receive.
    pub(crate) fn of(
        state: &State,
        reports: &Reports,
        copies: &BTreeMap<NodeId, u64>,
        space: &SpaceEstimate,
    ) -> Self {
        let mut backlog = Self::default();
        for (&node, &copies) in copies {
            let report = reports.get(&Peer::Node(node)).map(|received| &received.report);
            let stores = report.into_iter().flat_map(|report| state.running_stores(node, report));
            let whole = copies.saturating_mul(space.slot_bytes(state.expect_member(node).pool));
            let bytes = stores
                .fold(whole, |left, it| left.saturating_sub(it.open_fill_bytes))
                .max(whole / LEAST_PART);
            let rate = report.map_or(0, |report| report.rates.filled_bytes_per_second);
            backlog = Self {
                bytes: backlog.bytes.saturating_add(bytes),
                bytes_per_second: backlog.bytes_per_second.saturating_add(rate),
                most_bytes: backlog.most_bytes.max(bytes),
                most_bytes_per_second: backlog.most_bytes_per_second.max(rate),
            };
        }
        backlog
    }

    /// The others cannot help a node that has more than its share to receive. Its own rate would mislead while it
    /// waits for its turn, so it is taken to be as fast as the fastest.
    pub(crate) fn time_left(&self) -> Option<Duration> {
        (self.bytes > 0 && self.bytes_per_second > 0).then(|| {
            let of_all = self.bytes.div_ceil(self.bytes_per_second);
            Duration::from_secs(of_all.max(self.most_bytes.div_ceil(self.most_bytes_per_second)))
        })
    }
}
