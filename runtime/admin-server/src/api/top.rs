//! The busiest disks and the slowest drives, as the heartbeats show them.

use std::cmp::Reverse;

use axum::Json;
use axum::extract::{Query, State};
use paddock_admin_types::{BusyDisk, DrivePace, Top, TopOrder};
use paddock_membership::{BusyDisks, DiskOrder, DiskTraffic, Feature, Format, Refusal, Traffic};
use paddock_types::Peer;
use serde::Deserialize;
use utoipa::IntoParams;

use super::JsonResult;
use super::cluster::{Cluster, ClusterReport, Freshness, run_blocking};

/// Heartbeats have the bytes and the latency of the busiest disks.
const DISK_FIGURES: Feature = Feature::since(Format::FOURTH);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Wanted {
    /// The most disks, and the most drives, to list. The default is 10.
    limit: Option<usize>,
    /// How to order the disks. The default is `load`.
    #[param(inline)]
    sort: Option<TopOrder>,
}

/// Show the busiest disks and the slowest drives
#[utoipa::path(get, path = "/top", operation_id = "top", params(Wanted), responses((status = OK, body = Top)))]
pub(super) async fn show(State(cluster): State<Cluster>, Query(wanted): Query<Wanted>) -> JsonResult<Top> {
    let report = cluster.report(Freshness::default()).await?;
    let order = match wanted.sort.unwrap_or_default() {
        TopOrder::Load => DiskOrder::Load,
        TopOrder::Operations => DiskOrder::Operations,
        TopOrder::Bytes => DiskOrder::Bytes,
        TopOrder::Latency => DiskOrder::Latency,
    };
    if matches!(order, DiskOrder::Bytes | DiskOrder::Latency) && !report.view.has(DISK_FIGURES) {
        return Err(
            Refusal::NeedsFormat { needed: DISK_FIGURES.format(), current: report.view.format() }.into()
        );
    }
    Ok(Json(run_blocking(move || top_in(&report, order, wanted.limit.unwrap_or(10))).await))
}

/// The voters keep the last heartbeat of a gateway that has died. Its traffic must not count.
pub(crate) fn recent_traffic(report: &ClusterReport) -> impl Iterator<Item = (Peer, &Traffic)> {
    let recent = report.reports.iter().filter(|(_, heard)| heard.age < report.view.settings().lease);
    recent.filter_map(|(&host, heard)| Some((host, heard.report.gateway.traffic.as_ref()?)))
}

/// The first disks in this order, and how many others were active.
pub(crate) fn busy_disks(report: &ClusterReport, order: DiskOrder, limit: usize) -> (Vec<BusyDisk>, usize) {
    let view = &report.view;
    let busy = |host, disk, operations_per_second, figures: Option<DiskTraffic>| {
        Some(BusyDisk {
            name: view.disk(disk)?.name.clone(),
            host: view.peer_name(host),
            operations_per_second,
            reads_per_second: figures.map(|it| it.reads.operations_per_second),
            writes_per_second: figures.map(|it| it.writes.operations_per_second),
            read_bytes_per_second: figures.map(|it| it.reads.bytes_per_second),
            written_bytes_per_second: figures.map(|it| it.writes.bytes_per_second),
            latency_us: figures.map(|it| it.latency_micros),
        })
    };
    if !view.has(DISK_FIGURES) {
        let ranked =
            recent_traffic(report).flat_map(|(host, it)| it.busiest.iter().map(move |it| (host, it)));
        let mut disks =
            Vec::from_iter(ranked.filter_map(|(host, (disk, rate))| busy(host, disk, rate.into(), None)));
        disks.sort_by_key(|it| Reverse(it.operations_per_second));
        disks.truncate(limit);
        return (disks, 0);
    }
    let chart = BusyDisks::chart(recent_traffic(report).map(|(host, it)| (host, &it.disks)), order, limit);
    let disks = chart.first.into_iter();
    let disks =
        disks.filter_map(|(host, it)| busy(host, it.disk, it.total().operations_per_second, Some(it)));
    (disks.collect(), chart.others)
}

fn top_in(report: &ClusterReport, order: DiskOrder, limit: usize) -> Top {
    let ClusterReport { view, reports, .. } = report;
    let (disks, other_disks) = busy_disks(report, order, limit);
    let drives = paddock_health::DrivePace::all(view, reports).into_iter().map(|it| DrivePace {
        name: view.drive_label(it.drive),
        latency_us: it.pace.latency_micros,
        requests_per_second: it.pace.requests_per_second,
        slow: it.is_slow,
    });
    Top { disks, other_disks, drives: drives.take(limit).collect() }
}
