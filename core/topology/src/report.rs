//! What processes say about themselves in their heartbeats.
//!
//! Reports never pass through the log, so they are no part of the replicated state. They inform the
//! balancer's proposals and `paddock status`.

use std::collections::BTreeMap;
use std::time::Duration;

use paddock_state_base::Format;
use paddock_types::{
    DiskId, DriveId, Epoch, GatewayId, NodeId, Peer, Position, SlotId, Time, Utilization, Watermark,
};
use serde::{Deserialize, Serialize};

use crate::{PerDrive, Probed, Services, Settled, Topology, Traffic};

/// The latest report that the voters have received from each process.
pub type Reports = BTreeMap<Peer, ReceivedReport>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReceivedReport {
    /// The report was received this long ago, or more recently.
    pub age: Duration,
    /// It was sent at most this much earlier.
    pub transit: Duration,
    pub report: Report,
}

impl ReceivedReport {
    /// The longest ago that the report can have been sent. It accounts for what happened before then.
    pub fn greatest_age(&self) -> Duration {
        self.age.saturating_add(self.transit)
    }
}

/// Tells a heartbeat from the one that takes its place after its host was reverted with its memory (rejoin rule).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeartbeatId {
    pub number: u64,
    /// By the sender's clock.
    pub sent: Time,
    /// How many commits of its stores the heartbeat reported.
    pub commits: u64,
}

pub fn store_of(reports: &Reports, drive: DriveId) -> Option<StoreReport> {
    reports.get(&Peer::Node(drive.host()))?.report.stores.get(drive)
}

impl Topology {
    /// The name of the host whose process this is.
    pub fn peer_name(&self, peer: Peer) -> String {
        match peer {
            Peer::Node(node) => self.name_of(node),
            Peer::Gateway(gateway) => self.host_name(gateway),
        }
    }

    /// Whether a quorum of some slot may still serve requests that the entry at `position` has fenced. One node
    /// is no quorum, and a node whose departure is settled has lost its lease (lease rule).
    pub fn may_ignore_fence(&self, position: Position, reports: &Reports) -> bool {
        self.nodes_serving_without(position, reports) > 1
    }

    /// How many nodes may still serve requests as if the entry at `position` had not been made.
    pub fn nodes_serving_without(&self, position: Position, reports: &Reports) -> usize {
        let has_installed = |node| self.installed_by(node, reports).0 >= position;
        self.members_that_may_serve(reports).filter(|&(node, _)| !has_installed(node)).count()
    }

    /// The latest epoch under which no node can serve any more, since each has left it or lost its lease.
    pub fn retired_epoch(&self, reports: &Reports) -> Epoch {
        let leased = self.members_that_may_serve(reports);
        let installed =
            leased.map(|(node, member)| self.installed_by(node, reports).1.max(member.rejoin_epoch));
        Epoch(installed.fold(self.epoch(), Epoch::min).0.saturating_sub(1))
    }

    /// How far all of the node's drives are known to have installed the log, for the purpose of refusing requests.
    pub fn installed_by(&self, node: NodeId, reports: &Reports) -> (Position, Epoch) {
        let Some(ReceivedReport { report, .. }) = reports.get(&Peer::Node(node)) else {
            return Default::default();
        };
        let present = self.drives_of(node).filter(|(_, record)| record.state.is_present());
        let stores = present.map(|(drive, _)| report.stores.get(drive).unwrap_or_default());
        stores.map(|store| (store.installed, store.epoch)).min().unwrap_or(report.published)
    }

    /// The reports of the node's drives that are present.
    pub fn running_stores(&self, node: NodeId, report: &Report) -> impl Iterator<Item = StoreReport> {
        let present = self.drives_of(node).filter(|(_, record)| record.state.is_present());
        present.filter_map(|(drive, _)| report.stores.get(drive))
    }
}

/// What a process says about itself in each heartbeat.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// Of the drives that a node has open.
    pub stores: PerDrive<StoreReport>,
    /// How far a node has handed the log to its drives. One that hangs takes no further request under less.
    pub published: (Position, Epoch),
    pub gateway: GatewayReport,
    pub rates: Rates,
    /// The latest format that the process understands, or a lower one if `hold_format` is set.
    pub format: Format,
    /// The process's credential expires within a month, by its own clock.
    pub credential_expires_soon: bool,
    /// The latest maintenance reservation that the node can do without: since it learned of that, it has been answered
    /// by a majority of all voters, none of them reserved.
    pub outlasts_reservation: Position,
    /// What its configuration asks for, and it cannot provide.
    #[serde(default, with = "paddock_types::added")]
    pub services_down: Services,
    #[serde(default, with = "paddock_types::added")]
    pub blind_spots: BlindSpots,
    /// The default unless the node may grant leases.
    #[serde(default, with = "paddock_types::added")]
    pub settled: Settled,
    /// Only from a voter: the nodes whose heartbeats are overdue, each with the epoch of its rejoin.
    #[serde(default, with = "paddock_types::added")]
    pub quiet: Vec<(NodeId, Epoch)>,
}

/// What a node in a virtual machine cannot see.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlindSpots {
    /// Its physical host. Its configuration names no zone either.
    pub zone: bool,
    /// A hardware clock, which would show a revert.
    pub clock: bool,
}

impl Report {
    /// The part of this report that may be believed from a standalone gateway, which is not trusted. Such a
    /// gateway has no store, resyncs nothing, and knows only of the disks that it may read.
    #[must_use]
    pub fn sanitized_for_gateway(self, may_know: impl Fn(DiskId) -> bool) -> Self {
        let is_known = |&(disk, _): &(DiskId, u32)| may_know(disk);
        let traffic = self.gateway.traffic.map(|traffic| Traffic {
            busiest: traffic.busiest.iter().filter(is_known).collect(),
            waiting: traffic.waiting.iter().filter(is_known).collect(),
            ..traffic
        });
        Self {
            stores: PerDrive::default(),
            published: Default::default(),
            gateway: GatewayReport { traffic, ..self.gateway },
            rates: Rates { operations_per_second: self.rates.operations_per_second, ..Rates::default() },
            // A lie about a future format would make status say that every node is waiting to be upgraded.
            format: self.format.min(Format::NEWEST),
            credential_expires_soon: self.credential_expires_soon,
            outlasts_reservation: Position::default(),
            services_down: self.services_down,
            blind_spots: BlindSpots::default(),
            settled: Settled::default(),
            quiet: Vec::new(),
        }
    }
}

/// Rates over the last few seconds. They are only shown, and nothing is decided by them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rates {
    pub operations_per_second: u64,
    pub resynced_bytes_per_second: u64,
    /// The part of that which is catch-up, and not repair or a move.
    pub catch_up_bytes_per_second: u64,
    /// The part that makes new copies. It is zero in their first window, of which they may have had only a moment.
    pub filled_bytes_per_second: u64,
}

impl Rates {
    pub fn add(&mut self, other: Self) {
        self.operations_per_second = self.operations_per_second.saturating_add(other.operations_per_second);
        self.resynced_bytes_per_second =
            self.resynced_bytes_per_second.saturating_add(other.resynced_bytes_per_second);
        self.catch_up_bytes_per_second =
            self.catch_up_bytes_per_second.saturating_add(other.catch_up_bytes_per_second);
        self.filled_bytes_per_second =
            self.filled_bytes_per_second.saturating_add(other.filled_bytes_per_second);
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreReport {
    pub watermark: Watermark,
    /// How far the node has installed the log for the purpose of refusing requests (fencing rule).
    pub installed: Position,
    /// The epoch at that position.
    pub epoch: Epoch,
    pub capacity_bytes: u64,
    pub used_bytes: u64,
    /// Slots in which the node knows that it lacks writes, moves aside. A disk that a gateway writes although
    /// it has been reported gone counts as one.
    pub slots_behind: u32,
    /// All that resyncs have received since the process started.
    pub resynced_bytes: u64,
    pub catch_up_bytes: u64,
    /// The part that has made new copies, and the part of that whose moves are still open.
    pub filled_bytes: u64,
    pub open_fill_bytes: u64,
    pub utilization: Utilization,
    /// The gateway that sent the node its latest hint, if that was a moment ago.
    pub hinted_by: Option<GatewayId>,
    /// The node has resynced all of its slots from both other replicas within this time, so it lacks no older
    /// write.
    pub compared_within: Option<Duration>,
    /// As [`GatewayReport::overtaken_round_trip`], for resyncs that cannot shorten their own queue any further.
    pub overtaken_round_trip: Duration,
    /// A slot whose fill or missed writes did not fit. Its move is to be called off, and no other is to be opened into
    /// this node for as long as it names one.
    pub oversized_slot: Option<SlotId>,
    /// The node has read or been sent a damaged block that the cluster does not list yet, and that may not be repaired.
    pub has_unlisted_damage: bool,
    /// The store has some slot, if only as an old copy.
    pub has_copies: bool,
    /// `None` while it serves no guest.
    pub pace: Option<Pace>,
}

/// How quickly a store serves guests' requests, measured in windows of ten seconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pace {
    pub requests_per_second: u32,
    /// The mean of the last window.
    pub latency_micros: u32,
    /// The least and the greatest of the last minute's means. The least is zero until a whole minute has been measured.
    pub latencies_micros: (u32, u32),
    /// Likewise for the time that the store was busy for each request. A long queue does not raise that, so it tells a
    /// slow drive from a popular one.
    pub efforts_micros: (u32, u32),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayReport {
    /// Slots in which a present replica missed a write and has not been told yet.
    pub hints_owed: u32,
    /// The count above says nothing of the writes that were acknowledged within this time. Their third copies may
    /// still be under way.
    pub lag: Duration,
    /// How long ago a replica last accepted a hint, if that was lately. Only a later report of its node shows that it
    /// is behind.
    pub last_hint_age: Option<Duration>,
    /// Which nodes the hints are for, owed or lately accepted.
    pub missing: Missing,
    /// The longest that a recent request took whose answer was useless, because a new epoch had begun meanwhile.
    /// If epochs follow each other more quickly than this, the gateway's guests make no progress.
    pub overtaken_round_trip: Duration,
    /// Guest operations completed since the process started.
    pub operations: u64,
    /// `None` while its guests are idle.
    pub traffic: Option<Traffic>,
    /// A node whose watermark the gateway has seen fall within one process, and whose answers it no longer
    /// counts. A gateway may lie, so all that follows is a verification at the drive's next rejoin.
    pub rolled_back: Option<DriveId>,
    pub probed: Probed,
    /// The pools of the nodes that are `missing`. Empty if that is not said.
    #[serde(default, with = "paddock_types::added")]
    pub missing_in: paddock_placement::PoolSet,
    /// The last rejoin of the drive that is `rolled_back`.
    #[serde(default, with = "paddock_types::added")]
    pub rolled_back_since: Epoch,
}

/// Which nodes miss a gateway's writes. One node alone may stop all the same, since the others have them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Missing {
    #[default]
    Nobody,
    Only(NodeId),
    Several,
}

impl Missing {
    #[must_use]
    pub fn plus(self, other: Self) -> Self {
        match (self, other) {
            (Self::Nobody, it) | (it, Self::Nobody) => it,
            _ if self == other => self,
            _ => Self::Several,
        }
    }
}

impl GatewayReport {
    /// Whether the mere passing of time makes this report wrong.
    pub fn is_ageing(&self) -> bool {
        !self.lag.is_zero() || self.last_hint_age.is_some()
    }
}
