//! All that the web page shows, in one answer. Only the page reads it, so it is no part of the API.

use std::time::{Duration, SystemTime};

use paddock_admin_types::{Node, Status};
use paddock_daemon::Handle;
use paddock_membership::{EpochRecord, Ranking, Rate, Report, Traffic, View};
use paddock_types::{NodeId, Peer};
use serde::Serialize;

use crate::api::{self, Survey};

const EPOCHS: usize = 40;
/// At 40,000 disks a list of the stalled would be most of the answer.
const NAMES: usize = 20;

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
    pub(super) guests: Guests,
    /// The newest first.
    epochs: Vec<Epoch>,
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
    /// In operations a second.
    busiest: Vec<RankedDisk>,
    /// In milliseconds.
    pub(super) waiting: Vec<RankedDisk>,
}

#[derive(Debug, Serialize)]
pub(super) struct RankedDisk {
    name: String,
    gateway: Option<String>,
    pub(super) score: u32,
}

#[derive(Debug, Serialize)]
struct Epoch {
    epoch: u64,
    cause: String,
    /// Only if the node that answers saw it begin.
    time: Option<f64>,
}

impl Overview {
    pub(super) fn of(handle: &Handle, survey: &Survey, epochs: &[EpochRecord]) -> Self {
        let mut status = api::status_in(survey, Duration::ZERO);
        let stalled =
            status.exceptions.iter().find(|it| it.code == paddock_membership::Code::DisksStalled.name());
        let stalled_disks = stalled.map_or(0, |exception| exception.names.len());
        status.exceptions.iter_mut().for_each(|exception| exception.names.truncate(NAMES));
        let epoch = |record: &EpochRecord| Epoch {
            epoch: record.epoch.0,
            cause: record.cause.clone(),
            time: handle.time_of(record.epoch).map(seconds),
        };
        Self {
            from: handle.name().to_owned(),
            version: env!("CARGO_PKG_VERSION"),
            time: seconds(SystemTime::now()),
            status,
            stalled_disks,
            nodes: api::nodes_in(survey).into_iter().map(|node| NodeOverview::of(survey, node)).collect(),
            guests: Guests::of(survey),
            epochs: epochs.iter().rev().take(EPOCHS).map(epoch).collect(),
        }
    }
}

impl NodeOverview {
    fn of(survey: &Survey, node: Node) -> Self {
        let id = NodeId::of(&node.name);
        let store =
            survey.reports.get(&Peer::Node(id)).and_then(|heard| heard.report.store).unwrap_or_default();
        let grace = survey.view.member(id).map(|member| survey.view.grace_of(member));
        Self { node, grace_seconds: grace.unwrap_or_default().as_secs(), slots_behind: store.slots_behind }
    }
}

impl Guests {
    fn of(survey: &Survey) -> Self {
        // The voters remember the last words of a gateway that has died.
        let recent = survey.reports.values().filter(|heard| heard.age < survey.view.settings().lease);
        let traffic = recent.map(|heard| heard.report).filter_map(|report: Report| report.gateway.traffic);
        let Traffic { reads, writes, latencies, busiest, waiting } =
            traffic.reduce(Traffic::plus).unwrap_or_default();
        Self {
            reads,
            writes,
            latency_seconds: [0.5, 0.99, 0.999]
                .map(|share| latencies.quantile(share).as_ref().map(Duration::as_secs_f64)),
            busiest: named(&survey.view, &busiest),
            waiting: named(&survey.view, &waiting),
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
