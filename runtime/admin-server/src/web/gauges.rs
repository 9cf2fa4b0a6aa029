//! The whole cluster as Prometheus metrics. They need no credential, so they name no disk, and no host but a culprit.
//!
//! They are at `/metrics/cluster`, apart from the process's own, because collecting them costs a request to the
//! voters. Prometheus is meant to scrape them from a few nodes, while it scrapes `/metrics` from every process.

use std::fmt;
use std::time::Duration;

use paddock_admin_types::Status;
use paddock_daemon::Exposition;
use paddock_health::Code;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, prometheus_text};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;

use super::overview::Overview;

pub(super) fn page(overview: Overview) -> String {
    let mut registry = Registry::with_prefix("paddock_cluster");
    registry.register_collector(Box::new(overview));
    let mut page = String::new();
    prometheus_text::encode(&mut page, &registry).expect("a string takes any text");
    page
}

impl Collector for Overview {
    fn encode(&self, encoder: DescriptorEncoder<'_>) -> fmt::Result {
        let mut out = Exposition(encoder);
        let status = &self.status;
        out.gauge("quorum", "Whether this node reaches a majority of the voters", u64::from(status.quorum))?;
        // The stale figures of a node that is cut off would contradict those of the other nodes.
        if !status.quorum {
            return Ok(());
        }
        of_status(&mut out, status)?;
        out.gauge("disks_stalled", "Disks with too few running copies", self.stalled_disks as u64)?;
        let grace = self.nodes.iter().filter_map(|it| it.node.grace_left_seconds).min();
        let help = "The least grace left of any node that is away, if one is";
        out.gauge(
            "grace_left_seconds",
            help,
            grace.map_or(f64::NAN, |left| Duration::from_secs(left).as_secs_f64()),
        )?;
        let wait = Duration::from_millis(self.guests.waiting.first().map_or(0, |disk| disk.score.into()));
        let help = "How long the oldest unanswered request of any guest has waited, if over a second";
        out.gauge("longest_wait_seconds", help, wait.as_secs_f64())
    }
}

fn of_status(out: &mut Exposition<'_>, status: &Status) -> fmt::Result {
    let Status { nodes, slots, voters, exceptions, .. } = status;
    out.gauge("health", "0 ok, 1 warning, 2 degraded, 3 stalled", status.health as u64)?;
    out.gauge("disks", "Disks that exist", status.disks as u64)?;
    out.gauge("used_bytes", "Space holding data on running nodes, counting every copy", status.used_bytes)?;
    out.gauge("capacity_bytes", "The most data that the running nodes hold", status.capacity_bytes)?;
    out.gauge(
        "writable_bytes",
        "What guests can write before the fullest drive is full",
        status.writable_bytes,
    )?;
    out.gauge("provisioned_bytes", "The sum of the disks' sizes", status.provisioned_bytes)?;
    out.gauge("to_move_bytes", "What moves and rebuilds have yet to copy, estimated", status.bytes_to_move)?;
    out.gauge("voters", "Nodes that are members of Raft", voters.len() as u64)?;
    out.gauge(
        "voters_voting",
        "Voters that are running and may vote",
        voters.iter().filter(|it| it.state.votes()).count() as u64,
    )?;
    let widen = |(label, count): (&'static str, usize)| (label, count as u64);
    let nodes =
        [("up", nodes.up), ("catching_up", nodes.catching_up), ("away", nodes.away), ("out", nodes.out)];
    out.gauges("nodes", "Members, by state", "state", nodes.map(widen))?;
    let drives = [("up", status.drives.up), ("failed", status.drives.failed)];
    out.gauges("drives", "Drives, by state", "state", drives.map(widen))?;
    let slots = [
        ("in_use", slots.in_use),
        ("degraded", slots.degraded),
        ("with_stand_in", slots.with_stand_in),
        ("moving", slots.moving),
        ("stalled", slots.stalled),
        ("lost", slots.lost),
    ];
    out.gauges("slots", "Slots, by conditions that may overlap", "condition", slots.map(widen))?;
    let help = "The hosts and drives that status blames for broken links, or for being slow";
    let mut culprits = out.0.encode_descriptor("culprit", help, None, MetricType::Gauge)?;
    for code in [Code::LinksBroken, Code::LinksSlow, Code::DrivesSlow].map(Code::name) {
        // This series is always there, so that a healthy cluster does not look like a missing metric.
        culprits.encode_family(&[("code", code), ("name", "")])?.encode_gauge(&0_u64)?;
        for name in exceptions.iter().filter(|it| it.code == code).flat_map(|it| &it.names) {
            culprits.encode_family(&[("code", code), ("name", name)])?.encode_gauge(&1_u64)?;
        }
    }
    let applies = |code| (code, u64::from(exceptions.iter().any(|exception| exception.code == code)));
    out.gauges(
        "exception",
        "Whether `paddock status` shows this code",
        "code",
        crate::api::exception_codes().map(applies),
    )
}
