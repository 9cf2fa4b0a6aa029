//! Each disk's figures, the busiest disks, and the slowest drives.

use std::cmp::Reverse;
use std::time::SystemTime;

use axum::Json;
use axum::extract::{Path, Query, State};
use paddock_admin_types::{BusyDisk, DiskDetails, DrivePace, Top, TopOrder};
use paddock_daemon::Handle;
use paddock_figures::{self as figures, Counts, DISK_FIGURES, Figures, Order, Page, Shard};
use paddock_membership::{Refusal, Traffic, View};
use paddock_types::Peer;
use serde::Deserialize;
use utoipa::IntoParams;

use super::JsonResult;
use super::cluster::{Cluster, ClusterReport, Freshness, run_blocking};
use super::disks::find_disk;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Wanted {
    /// The most disks, and the most drives, to list. The default is 10.
    limit: Option<usize>,
    /// How to order the disks. The default is `load`.
    #[param(inline)]
    sort: Option<TopOrder>,
}

/// Show the busiest disks and the slowest drives. A project sees its own disks, and no drive
#[utoipa::path(get, path = "/top", operation_id = "top", params(Wanted), responses((status = OK, body = Top)))]
pub(super) async fn show(State(cluster): State<Cluster>, Query(wanted): Query<Wanted>) -> JsonResult<Top> {
    let (report, project) = (cluster.report(Freshness::default()).await?, cluster.scope().project);
    let limit = wanted.limit.unwrap_or(10);
    let order = match wanted.sort.unwrap_or_default() {
        TopOrder::Load => Order::Load,
        TopOrder::Operations => Order::Operations,
        TopOrder::Bytes => Order::Bytes,
        TopOrder::Latency => Order::Latency,
        TopOrder::Stall => Order::Stall,
        TopOrder::Limited => Order::Limited,
    };
    if (project.is_some() || !matches!(order, Order::Load | Order::Operations))
        && !report.view.has(DISK_FIGURES)
    {
        return Err(
            Refusal::NeedsFormat { needed: DISK_FIGURES.format(), current: report.view.format() }.into()
        );
    }
    let drive_limit = if project.is_some() { 0 } else { limit };
    let (disks, other_disks) = busy_disks(&cluster.handle, &report, project, (order, limit)).await;
    let drives = run_blocking(move || slowest_drives(&report, drive_limit)).await;
    Ok(Json(Top { disks, other_disks, drives }))
}

/// Show what a disk has done lately, at the host that has it or had it last, and at a migration's destination
#[utoipa::path(
    get, path = "/disks/{name}/figures", operation_id = "show_disk_figures",
    params(("name" = String, Path)), responses((status = OK, body = [BusyDisk]))
)]
pub(super) async fn of_disk(
    State(cluster): State<Cluster>,
    Path(name): Path<String>,
) -> JsonResult<Vec<BusyDisk>> {
    let view = cluster.view().await?;
    let disk = find_disk(&view, &name)?;
    let hosts = [disk.attached_to(), disk.last_host, disk.ownership.migration().map(|it| it.to)];
    let shards = hosts.into_iter().flatten().filter(|_| view.has(DISK_FIGURES)).map(Shard::of).collect();
    let query = figures::Query { disk: Some(disk.id), ..Default::default() };
    Ok(Json(describe_all(&view, cluster.handle.survey_figures(shards, &query).await)))
}

/// The voters keep the last heartbeat of a gateway that has died. Its traffic must not count.
pub(crate) fn recent_traffic(report: &ClusterReport) -> impl Iterator<Item = (Peer, &Traffic)> {
    let recent = report.reports.iter().filter(|(_, heard)| heard.age < report.view.settings().lease);
    recent.filter_map(|(&host, heard)| Some((host, heard.report.gateway.traffic.as_ref()?)))
}

/// The first disks in an order, and how many others would follow.
pub(crate) async fn busy_disks(
    handle: &Handle,
    report: &ClusterReport,
    project: Option<String>,
    first: (Order, usize),
) -> (Vec<BusyDisk>, usize) {
    if !report.view.has(DISK_FIGURES) {
        return (busiest_in_heartbeats(report, first.1), 0);
    }
    let query = figures::Query { disk: None, project, first: Some(first) };
    let page = handle.survey_figures(Shard::all().collect(), &query).await;
    let others = page.others;
    (describe_all(&report.view, page), others)
}

/// Until format 4, each gateway's heartbeat names five disks, with their operations alone.
fn busiest_in_heartbeats(report: &ClusterReport, limit: usize) -> Vec<BusyDisk> {
    let ranked = recent_traffic(report).flat_map(|(host, it)| it.busiest.iter().map(move |it| (host, it)));
    let mut disks = Vec::from_iter(ranked.filter_map(|(host, (disk, rate))| {
        Some(BusyDisk::with_only(
            report.view.disk(disk)?.name.clone(),
            report.view.peer_name(host),
            rate.into(),
        ))
    }));
    disks.sort_by_key(|it| Reverse(it.operations_per_second));
    disks.truncate(limit);
    disks
}

pub(super) fn describe_all(view: &View, page: Page) -> Vec<BusyDisk> {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    let disks = page.disks.into_iter();
    disks
        .filter_map(|(host, it)| {
            Some(describe(view.listed_disk(it.disk)?.name.clone(), view.host_name(host), &it, now))
        })
        .collect()
}

fn describe(name: String, host: String, figures: &Figures, now: u64) -> BusyDisk {
    let &Figures { per_minute: pace @ Counts { reads, writes, .. }, totals, longest_stall, .. } = figures;
    let per_second = |count: u64| count.div_ceil(60);
    BusyDisk {
        name,
        host,
        operations_per_second: per_second(pace.both().operations),
        reads_per_second: Some(per_second(reads.operations)),
        writes_per_second: Some(per_second(writes.operations)),
        read_bytes_per_second: Some(per_second(reads.bytes)),
        written_bytes_per_second: Some(per_second(writes.bytes)),
        latency_us: Some(figures.latency_micros()),
        details: Some(DiskDetails {
            read_latency_us: reads.mean_micros(),
            write_latency_us: writes.mean_micros(),
            limited_percent: pace.limited_micros.div_ceil(600_000).min(100),
            longest_stall_us: longest_stall.0,
            longest_stall_time: now.saturating_sub(u64::from(longest_stall.1) * 60),
            reads: totals.reads.operations,
            writes: totals.writes.operations,
            read_bytes: totals.reads.bytes,
            written_bytes: totals.writes.bytes,
            errors: totals.errors,
            limited_ms: totals.limited_micros / 1000,
        }),
    }
}

fn slowest_drives(ClusterReport { view, reports, .. }: &ClusterReport, limit: usize) -> Vec<DrivePace> {
    let drives = paddock_health::DrivePace::all(view, reports).into_iter().map(|it| DrivePace {
        name: view.drive_label(it.drive),
        latency_us: it.pace.latency_micros,
        requests_per_second: it.pace.requests_per_second,
        slow: it.is_slow,
    });
    drives.take(limit).collect()
}
