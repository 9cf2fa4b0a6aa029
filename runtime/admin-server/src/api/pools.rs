//! Listing, creating and removing pools.

use std::time::Duration;

use axum::Json;
use axum::extract::{Path, State};
use paddock_admin_types::{DEFAULT_POOL, NewPool, Pool};
use paddock_health::{PoolHealth, Space};
use paddock_membership::{Command, PoolId, View};

use super::cluster::{Cluster, Freshness, IdempotencyKey, IdempotencyKeyHeader, run_blocking};
use super::status::{describe_level, describe_nodes, describe_slots, status_in};
use super::{ApiError, JsonResult};

/// List the pools, with the default one first
#[utoipa::path(get, path = "/pools", operation_id = "list_pools", responses((status = OK, body = [Pool])))]
pub(super) async fn list(State(cluster): State<Cluster>) -> JsonResult<Vec<Pool>> {
    let report = cluster.report(Freshness::default()).await?;
    Ok(Json(run_blocking(move || status_in(&report, Duration::ZERO, None).pools).await))
}

/// Create a pool. It takes disks once it has nodes in three zones
#[utoipa::path(
    post, path = "/pools", operation_id = "create_pool", request_body = NewPool,
    params(IdempotencyKeyHeader), responses((status = OK))
)]
pub(super) async fn create(
    State(cluster): State<Cluster>,
    key: IdempotencyKey,
    Json(new): Json<NewPool>,
) -> Result<(), ApiError> {
    let command =
        Command::CreatePool { name: new.name.clone(), drives: new.drives.unwrap_or(PoolId::MIN_DRIVES) };
    cluster.command(key.with(&new), |_| Ok(command)).await.map(drop)
}

/// Remove a pool that has neither disks nor nodes
#[utoipa::path(
    delete, path = "/pools/{name}", operation_id = "remove_pool",
    params(("name" = String, Path), IdempotencyKeyHeader), responses((status = OK))
)]
pub(super) async fn remove(
    State(cluster): State<Cluster>,
    Path(name): Path<String>,
    key: IdempotencyKey,
) -> Result<(), ApiError> {
    cluster.command(key, |_| Ok(Command::RemovePool { name })).await.map(drop)
}

/// The pool of a new disk, as a command names it. A cluster that is being upgraded can then take the default one too.
pub(super) fn of_new_disk(pool: Option<&String>) -> Option<String> {
    pool.filter(|&name| name != DEFAULT_POOL).cloned()
}

pub(super) fn describe(view: &View, health: &PoolHealth, space: &Space) -> Pool {
    let PoolHealth { pool, level, nodes, slots, disks, used_bytes, capacity_bytes, is_settled } = *health;
    Pool {
        name: view.pool_name(pool).to_owned(),
        health: describe_level(level),
        nodes: describe_nodes(nodes),
        zones: view.zones_in(pool),
        slots: describe_slots(slots),
        disks,
        used_bytes,
        capacity_bytes,
        writable_bytes: space.writable_bytes,
        provisioned_bytes: space.provisioned_bytes,
        made_for_drives: pool.drives(),
        votes: view.voting_pool() == pool,
        settled: is_settled,
    }
}
