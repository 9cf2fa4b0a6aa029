//! The busiest disks and the slowest drives, as the heartbeats show them.

use std::cmp::Reverse;

use axum::Json;
use axum::extract::{Query, State};
use paddock_admin_types::{BusyDisk, DrivePace, Top};
use serde::Deserialize;
use utoipa::IntoParams;

use super::JsonResult;
use super::cluster::{Cluster, ClusterReport, Freshness, run_blocking};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Length {
    /// The most disks, and the most drives, to list. The default is 10.
    limit: Option<usize>,
}

/// Show the busiest disks and the slowest drives
#[utoipa::path(get, path = "/top", operation_id = "top", params(Length), responses((status = OK, body = Top)))]
pub(super) async fn show(State(cluster): State<Cluster>, Query(length): Query<Length>) -> JsonResult<Top> {
    let report = cluster.report(Freshness::default()).await?;
    Ok(Json(run_blocking(move || top_in(&report, length.limit.unwrap_or(10))).await))
}

fn top_in(ClusterReport { view, reports, .. }: &ClusterReport, limit: usize) -> Top {
    let recent = reports.iter().filter(|(_, heard)| heard.age < view.settings().lease);
    let rankings = recent.filter_map(|(&host, heard)| Some((host, heard.report.gateway.traffic?.busiest)));
    let mut busiest = Vec::from_iter(
        rankings.flat_map(|(host, it)| it.iter().map(move |(disk, rate)| (Reverse(rate), disk, host))),
    );
    busiest.sort_unstable();
    let disks = busiest.into_iter().filter_map(|(Reverse(operations_per_second), disk, host)| {
        Some(BusyDisk {
            name: view.disk(disk)?.name.clone(),
            host: view.peer_name(host),
            operations_per_second,
        })
    });
    let drives = paddock_health::DrivePace::all(view, reports).into_iter().map(|it| DrivePace {
        name: view.drive_label(it.drive),
        latency_us: it.pace.latency_micros,
        requests_per_second: it.pace.requests_per_second,
        slow: it.is_slow,
    });
    Top { disks: disks.take(limit).collect(), drives: drives.take(limit).collect() }
}
