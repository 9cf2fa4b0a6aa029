//! The links that pass heartbeats and no data, and what the log records of them (culprit rule).

use std::collections::{BTreeMap, BTreeSet};

use paddock_types::{DriveId, NodeId, Peer};
use serde::{Deserialize, Serialize};

use crate::{Reports, Topology};

/// What a process has found by sending full-sized probes to some of the nodes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Probed {
    unreached: [Option<NodeId>; Self::PLACES],
    /// A node outside the process's own zone answers, or has only just ceased to.
    reaches_another_zone: bool,
    /// The nodes whose port seems slow, or to lose packets.
    #[serde(default, with = "paddock_types::added::in_format_4")]
    slow: [Option<NodeId>; Self::WATCHED_PORTS],
}

/// How well a node exchanges data with the other nodes, best first. It steers background work, and no answer depends on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Reach {
    #[default]
    Whole,
    /// It is one end of a broken link, so others take its background jobs.
    Partial,
    /// It reaches no other zone. It is not filled, and a snapshot that must hear every replica has it levelled away.
    CutOff,
}

impl Probed {
    const PLACES: usize = 16;
    /// Each node measures the ports of so many others.
    pub const WATCHED_PORTS: usize = 4;

    pub fn new(unreached: impl IntoIterator<Item = NodeId>, reaches_another_zone: bool) -> Self {
        let mut unreached = BTreeSet::from_iter(unreached).into_iter();
        Self {
            unreached: std::array::from_fn(|_| unreached.next()),
            reaches_another_zone,
            slow: Default::default(),
        }
    }

    #[must_use]
    pub fn with_slow(self, slow: impl IntoIterator<Item = NodeId>) -> Self {
        let mut slow = BTreeSet::from_iter(slow).into_iter();
        Self { slow: std::array::from_fn(|_| slow.next()), ..self }
    }

    pub fn slow(&self) -> BTreeSet<NodeId> {
        self.slow.into_iter().flatten().collect()
    }

    #[must_use]
    pub fn plus(self, other: Self) -> Self {
        Self::new(
            self.unreached().chain(other.unreached()),
            self.reaches_another_zone || other.reaches_another_zone,
        )
        .with_slow(&self.slow() | &other.slow())
    }

    pub fn unreached(&self) -> impl Iterator<Item = NodeId> + use<> {
        self.unreached.into_iter().flatten()
    }
}

impl Topology {
    /// Each running process with each node that it cannot reach. A node that sends no heartbeats either is left to the
    /// failure detector.
    pub fn broken_links(&self, reports: &Reports) -> BTreeSet<(Peer, NodeId)> {
        let is_heard = |peer: &Peer| {
            let is_running = match *peer {
                Peer::Node(node) => self.member(node).is_some_and(|it| it.state.is_present()),
                Peer::Gateway(id) => self.gateway(id).is_some_and(|it| it.live) && !self.poses_as_node(*peer),
            };
            is_running && reports.get(peer).is_some_and(|it| it.age < self.settings().lease)
        };
        let claims = reports
            .iter()
            .flat_map(|(&from, it)| it.report.gateway.probed.unreached().map(move |to| (from, to)));
        claims.filter(|&(from, to)| [from, Peer::Node(to)].iter().all(is_heard)).collect()
    }

    /// The nodes whose reach is not whole, by the word of nodes alone.
    pub fn judge_reach(&self, reports: &Reports) -> BTreeMap<NodeId, Reach> {
        let links = Vec::from_iter(self.broken_links(reports).into_iter().filter_map(|link| match link {
            (Peer::Node(from), to) => Some([from, to]),
            (Peer::Gateway(_), _) => None,
        }));
        let is_cut_off = |node: &NodeId| {
            let probed = reports[&Peer::Node(*node)].report.gateway.probed;
            !probed.reaches_another_zone && probed.unreached().count() > 1
        };
        let cut_off = links.iter().flatten().copied().filter(is_cut_off);
        let partial = links.iter().filter(|ends| !ends.iter().any(is_cut_off)).flatten();
        partial.map(|&node| (node, Reach::Partial)).chain(cut_off.map(|node| (node, Reach::CutOff))).collect()
    }

    /// That of the drive's node, as the log has it.
    pub fn reach_of(&self, drive: DriveId) -> Reach {
        self.host_of(drive).reach
    }

    pub fn is_cut_off(&self, drive: DriveId) -> bool {
        self.reach_of(drive) == Reach::CutOff
    }
}
