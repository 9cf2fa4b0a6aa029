//! Snapshots, clones and live migration.

use std::time::Duration;

use axum::Json;
use axum::extract::{Path, State};
use paddock_admin_types::{Disk, MigrationTarget, Name};
use paddock_membership::Command;
use paddock_types::GatewayId;
use tokio::time::timeout;

use super::JsonResult;
use super::attachments::await_gateway;
use super::cluster::{Cluster, Committed, IdempotencyKey, IdempotencyKeyHeader};
use super::disks::{changed_disk, find_disk};

/// How long the response waits for a pending snapshot to be sealed. A disk in use is quiesced in
/// milliseconds, so the client rarely has to poll.
const SEAL_TIMEOUT: Duration = Duration::from_millis(500);

/// Take a snapshot. If the response shows it as pending, it is taken once the disk is quiesced and clean
#[utoipa::path(
    post, path = "/disks/{name}/snapshots", operation_id = "create_snapshot", request_body = Name,
    params(("name" = String, Path), IdempotencyKeyHeader), responses((status = OK, body = Disk))
)]
pub(super) async fn snapshot(
    State(cluster): State<Cluster>,
    Path(disk): Path<String>,
    key: IdempotencyKey,
    Json(Name { name }): Json<Name>,
) -> JsonResult<Disk> {
    let key = key.with(&name);
    let committed =
        cluster.command(key, |view| Ok(Command::Snapshot { disk: find_disk(view, &disk)?.id, name })).await?;
    respond_once_sealed(&cluster, committed).await
}

/// Shows the disk, after a short wait for its pending snapshot.
pub(super) async fn respond_once_sealed(cluster: &Cluster, mut committed: Committed) -> JsonResult<Disk> {
    let id = committed.disk()?.id;
    let sealed = async {
        while committed.view.disk(id).is_some_and(|disk| disk.history.pending.is_some()) {
            committed.view = cluster.handle.view_at(committed.position().next()).await;
        }
    };
    _ = timeout(SEAL_TIMEOUT, sealed).await;
    changed_disk(&committed)
}

/// Delete a snapshot, or withdraw a pending one. Its space is freed in the background
#[utoipa::path(
    delete, path = "/disks/{name}/snapshots/{snapshot}",
    params(("name" = String, Path), ("snapshot" = String, Path), IdempotencyKeyHeader),
    responses((status = OK, body = Disk))
)]
pub(super) async fn remove_snapshot(
    State(cluster): State<Cluster>,
    Path((disk, name)): Path<(String, String)>,
    key: IdempotencyKey,
) -> JsonResult<Disk> {
    let committed =
        cluster.command(key, |view| Ok(Command::RemoveSnapshot { disk: find_disk(view, &disk)?.id, name }));
    changed_disk(&committed.await?)
}

/// Roll a disk back to one of its snapshots. All snapshots stay
#[utoipa::path(
    post, path = "/disks/{name}/snapshots/{snapshot}/rollback",
    params(("name" = String, Path), ("snapshot" = String, Path), IdempotencyKeyHeader),
    responses((status = OK, body = Disk))
)]
pub(super) async fn roll_back(
    State(cluster): State<Cluster>,
    Path((disk, snapshot)): Path<(String, String)>,
    key: IdempotencyKey,
) -> JsonResult<Disk> {
    let committed =
        cluster.command(key, |view| Ok(Command::RollBack { disk: find_disk(view, &disk)?.id, snapshot }));
    changed_disk(&committed.await?)
}

/// Create a thin, writable disk from a snapshot
#[utoipa::path(
    post, path = "/disks/{name}/snapshots/{snapshot}/clones", operation_id = "create_clone", request_body = Name,
    params(("name" = String, Path), ("snapshot" = String, Path), IdempotencyKeyHeader),
    responses((status = OK, body = Disk))
)]
pub(super) async fn clone(
    State(cluster): State<Cluster>,
    Path((disk, snapshot)): Path<(String, String)>,
    key: IdempotencyKey,
    Json(Name { name }): Json<Name>,
) -> JsonResult<Disk> {
    let committed = cluster.command(key.with(&name), |view| {
        Ok(Command::Clone { disk: find_disk(view, &disk)?.id, snapshot, name: name.clone() })
    });
    changed_disk(&committed.await?)
}

/// Flatten a clone: copy its base into it, in the background, until `clone_of` is gone
#[utoipa::path(
    delete, path = "/disks/{name}/base",
    params(("name" = String, Path), IdempotencyKeyHeader), responses((status = OK, body = Disk))
)]
pub(super) async fn flatten(
    State(cluster): State<Cluster>,
    Path(disk): Path<String>,
    key: IdempotencyKey,
) -> JsonResult<Disk> {
    let committed = cluster.command(key, |view| Ok(Command::Flatten { disk: find_disk(view, &disk)?.id }));
    changed_disk(&committed.await?)
}

/// Name a migration target, which may then open the disk too. Its first write moves the disk
#[utoipa::path(
    put, path = "/disks/{name}/migration-target", request_body = MigrationTarget,
    params(("name" = String, Path), IdempotencyKeyHeader), responses((status = OK, body = Disk))
)]
pub(super) async fn migrate(
    State(cluster): State<Cluster>,
    Path(disk): Path<String>,
    key: IdempotencyKey,
    Json(MigrationTarget { gateway }): Json<MigrationTarget>,
) -> JsonResult<Disk> {
    let to = gateway.as_deref().map(GatewayId::of);
    let committed = cluster
        .command(key.with(&gateway), |view| Ok(Command::Migrate { disk: find_disk(view, &disk)?.id, to }));
    changed_disk(&committed.await?)
}

/// Give a disk to its migration target, whose VM has not written yet. The source must have closed it
#[utoipa::path(
    post, path = "/disks/{name}/migration-target/finish",
    params(("name" = String, Path), IdempotencyKeyHeader), responses((status = OK, body = Disk))
)]
pub(super) async fn finish_migration(
    State(cluster): State<Cluster>,
    Path(disk): Path<String>,
    key: IdempotencyKey,
) -> JsonResult<Disk> {
    await_gateway(&cluster, |view| {
        let ownership = &find_disk(view, &disk)?.ownership;
        Ok(ownership.migration().and(ownership.writer()).is_some_and(|source| source.may_be_released()))
    })
    .await;
    let committed =
        cluster.command(key, |view| Ok(Command::FinishMigration { disk: find_disk(view, &disk)?.id }));
    changed_disk(&committed.await?)
}

/// Overwrite the disk's lost blocks with the older data that the replicas have kept, in the background, until
/// `recovering` is false
#[utoipa::path(
    post, path = "/disks/{name}/recovery", operation_id = "recover_disk",
    params(("name" = String, Path), IdempotencyKeyHeader), responses((status = OK, body = Disk))
)]
pub(super) async fn recover(
    State(cluster): State<Cluster>,
    Path(disk): Path<String>,
    key: IdempotencyKey,
) -> JsonResult<Disk> {
    let committed = cluster.command(key, |view| Ok(Command::Recover { disk: find_disk(view, &disk)?.id }));
    changed_disk(&committed.await?)
}
