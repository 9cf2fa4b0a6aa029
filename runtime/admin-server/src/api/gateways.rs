//! The hosts that use disks: listing them, evicting a dead one, and letting it back in.

use std::collections::BTreeMap;

use axum::Json;
use axum::extract::{Path, Query, State};
use paddock_admin_types::{Gateway, Kind, Problem};
use paddock_membership::words::natural;
use paddock_membership::{Command, View};
use paddock_types::GatewayId;
use serde::Deserialize;
use utoipa::IntoParams;

use super::JsonResult;
use super::cluster::{Cluster, IdempotencyKey, IdempotencyKeyHeader, run_blocking};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Eviction {
    /// Also take the disks that the host opens after this request was made, instead of refusing it as out of date.
    #[serde(default)]
    force: bool,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Readmission {
    /// Lift only the bar on the disk of this name.
    disk: Option<String>,
    /// Before format 4, also let in restored VMs, and the programs that lost those disks. It has no effect since.
    #[serde(default)]
    force: bool,
}

/// List every gateway that has enrolled or run, in order of name
#[utoipa::path(get, path = "/gateways", operation_id = "list_gateways", responses((status = OK, body = [Gateway])))]
pub(super) async fn list(State(cluster): State<Cluster>) -> JsonResult<Vec<Gateway>> {
    let view = cluster.view().await?;
    Ok(Json(run_blocking(move || gateways_in(&view)).await))
}

/// Show a gateway
#[utoipa::path(
    get, path = "/gateways/{name}", operation_id = "show_gateway",
    params(("name" = String, Path)), responses((status = OK, body = Gateway))
)]
pub(super) async fn show(State(cluster): State<Cluster>, Path(name): Path<String>) -> JsonResult<Gateway> {
    let view = cluster.view().await?;
    run_blocking(move || gateway_response(&view, &name)).await
}

/// Take every disk from a host, even under running VMs, and bar the host from them
#[utoipa::path(
    post, path = "/gateways/{name}/evict", operation_id = "evict_gateway",
    params(("name" = String, Path), Eviction, IdempotencyKeyHeader), responses((status = OK, body = Gateway))
)]
pub(super) async fn evict(
    State(cluster): State<Cluster>,
    Path(name): Path<String>,
    Query(Eviction { force }): Query<Eviction>,
    key: IdempotencyKey,
) -> JsonResult<Gateway> {
    let view =
        cluster.command(key, |view| Ok(Command::Evict { host: find_gateway(view, &name)?, force })).await?;
    cluster.await_fence(key).await?;
    run_blocking(move || gateway_response(&view, &name)).await
}

/// Let a host open the disks that were taken from it. The VMs that lost them stay out
#[utoipa::path(
    post, path = "/gateways/{name}/readmit", operation_id = "readmit_gateway",
    params(("name" = String, Path), Readmission, IdempotencyKeyHeader), responses((status = OK, body = Gateway))
)]
pub(super) async fn readmit(
    State(cluster): State<Cluster>,
    Path(name): Path<String>,
    Query(Readmission { disk, force }): Query<Readmission>,
    key: IdempotencyKey,
) -> JsonResult<Gateway> {
    let view =
        cluster.command(key, |view| Ok(Command::readmit(find_gateway(view, &name)?, disk, force))).await?;
    run_blocking(move || gateway_response(&view, &name)).await
}

pub(super) fn find_gateway(view: &View, name: &str) -> Result<GatewayId, Problem> {
    let host = GatewayId::of(name);
    view.gateway(host).map(|_| host).ok_or_else(|| unknown(name))
}

fn gateway_response(view: &View, name: &str) -> JsonResult<Gateway> {
    let gateway = gateways_in(view).into_iter().find(|gateway| gateway.name == name);
    Ok(Json(gateway.ok_or_else(|| unknown(name))?))
}

fn unknown(name: &str) -> Problem {
    Problem::new(Kind::NotFound, "no_such_gateway", format!("there is no gateway named {name}"))
        .next("paddock gateway list")
}

fn gateways_in(view: &View) -> Vec<Gateway> {
    let mut disks = BTreeMap::<GatewayId, usize>::new();
    for host in view.disks().filter_map(|disk| disk.attached_to()) {
        *disks.entry(host).or_default() += 1;
    }
    let mut bars = BTreeMap::<GatewayId, Vec<String>>::new();
    for (disk, host) in view.owners().bars() {
        bars.entry(host).or_default().push(disk.to_owned());
    }
    let mut gateways = Vec::from_iter(view.gateways().map(|(id, gateway)| Gateway {
        name: gateway.name.clone(),
        running: gateway.live,
        is_node: view.member_named(&gateway.name).is_some(),
        disks: disks.get(&id).copied().unwrap_or_default(),
        barred_from: bars.remove(&id).unwrap_or_default(),
    }));
    gateways.sort_by(|a, b| natural(&a.name).cmp(&natural(&b.name)));
    gateways
}
