//! Everything that the web page shows, as one JSON value. Only the page reads it, so its shape may change freely.

use std::time::{Duration, SystemTime};

use paddock_admin_types::{BusyDisk, Drive, Node, Status};
use paddock_daemon::Handle;
use paddock_membership::{Ranking, Rate, Traffic, View};
use paddock_types::{NodeId, Peer};
use serde::Serialize;

use crate::api::{self, ClusterReport};

pub(super) const BUSIEST_DISKS: usize = 5;
/// The most names listed for one exception. With 40,000 disks, a full list of the stalled ones would be most
/// of the response.
const MAX_NAMES: usize = 20;

#[derive(Debug, Serialize)]
pub(super) struct Overview {
    /// The node that answers.
    from: String,
    version: &'static str,
    /// In seconds since 1970, like every time here.
    time: f64,
    pub(super) status: Status,
    pub(super) stalled_disks: usize,
    pub(super) nodes: Vec<NodeOverview>,
    failed_drives: Vec<Drive>,
    pub(super) guests: Guests,
}

#[derive(Debug, Serialize)]
pub(super) struct NodeOverview {
    #[serde(flatten)]
    pub(super) node: Node,
    grace_seconds: u64,
    slots_behind: u32,
}

#[derive(Debug, Serialize)]
pub(super) struct Guests {
    reads: Rate,
    writes: Rate,
    /// The median, the 99th and the 99.9th percentile.
    latency_seconds: [Option<f64>; 3],
    busiest: Vec<BusyDisk>,
    /// In milliseconds.
    pub(super) waiting: Vec<RankedDisk>,
}

#[derive(Debug, Serialize)]
pub(super) struct RankedDisk {
    name: String,
    gateway: Option<String>,
    pub(super) score: u32,
}

impl Overview {
    pub(super) fn of(handle: &Handle, report: &ClusterReport, busiest: Vec<BusyDisk>) -> Self {
        let mut status = api::status_in(report, Duration::ZERO, None);
        let stalled =
            status.exceptions.iter().find(|it| it.code == paddock_health::Code::DisksStalled.name());
        let stalled_disks = stalled.map_or(0, |exception| exception.names.len());
        for exception in &mut status.exceptions {
            exception.names.truncate(MAX_NAMES);
        }
        Self {
            from: handle.name().to_owned(),
            version: env!("CARGO_PKG_VERSION"),
            time: seconds(SystemTime::now()),
            status,
            stalled_disks,
            nodes: api::nodes_in(report).into_iter().map(|node| NodeOverview::of(report, node)).collect(),
            failed_drives: api::drives_in(report, |drive| drive.is_failed()),
            guests: Guests::of(report, busiest),
        }
    }
}

impl NodeOverview {
    fn of(report: &ClusterReport, node: Node) -> Self {
        let id = NodeId::of(&node.name);
        let heard = report.reports.get(&Peer::Node(id)).into_iter();
        let stores = heard.flat_map(|heard| report.view.running_stores(id, &heard.report));
        let slots_behind = stores.map(|store| store.slots_behind).sum();
        let grace = report.view.member(id).map(|member| report.view.grace_of(member));
        Self { node, grace_seconds: grace.unwrap_or_default().as_secs(), slots_behind }
    }
}

impl Guests {
    fn of(report: &ClusterReport, busiest: Vec<BusyDisk>) -> Self {
        let traffic = api::recent_traffic(report).map(|(_, it)| it.clone());
        let Traffic { reads, writes, latencies, waiting, .. } =
            traffic.reduce(Traffic::plus).unwrap_or_default();
        Self {
            reads,
            writes,
            latency_seconds: [0.5, 0.99, 0.999]
                .map(|share| latencies.quantile(share).as_ref().map(Duration::as_secs_f64)),
            busiest,
            waiting: named(&report.view, &waiting),
        }
    }
}

fn named(view: &View, ranking: &Ranking) -> Vec<RankedDisk> {
    let name = |(disk, score)| {
        let disk = view.disk(disk)?;
        let gateway = view.connected_owner(disk).map(|gateway| gateway.name.clone());
        Some(RankedDisk { name: disk.name.clone(), gateway, score })
    };
    ranking.iter().filter_map(name).collect()
}

fn seconds(time: SystemTime) -> f64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs_f64()
}
