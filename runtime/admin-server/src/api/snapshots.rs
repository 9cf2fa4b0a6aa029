//! Snapshots, clones and migrations.

use std::time::Duration;

use axum::Json;
use axum::extract::{Path, State};
use paddock_admin_types::{Disk, MigrationTarget, Name};
use paddock_membership::Command;
use paddock_types::GatewayId;
use tokio::time::timeout;

use super::Answer;
use super::cluster::{Cluster, Key, KeyHeader};
use super::disks::{described, named};

/// A disk in use drains in milliseconds, so the first answer is nearly always the last.
const SEAL_WAIT: Duration = Duration::from_millis(500);

/// Take a snapshot. If the answer shows it as pending, it is taken once the disk has been clean
#[utoipa::path(post, path = "/disks/{name}/snapshots", operation_id = "create_snapshot", params(("name" = String, Path), KeyHeader), responses((status = OK, body = Disk)))]
pub(super) async fn snapshot(
    State(cluster): State<Cluster>,
    Path(disk): Path<String>,
    key: Key,
    Json(Name { name }): Json<Name>,
) -> Answer<Disk> {
    let key = key.with(&name);
    let mut view =
        cluster.command(key, |view| Ok(Command::Snapshot { disk: named(view, &disk)?.id, name })).await?;
    let sealed = async {
        while view.disk_named(&disk).is_some_and(|disk| disk.history.pending.is_some()) {
            view = cluster.handle.view_at(view.position().next()).await;
        }
    };
    _ = timeout(SEAL_WAIT, sealed).await;
    described(&view, &disk)
}

/// Delete a snapshot, or withdraw a pending one. Its space returns in the background
#[utoipa::path(delete, path = "/disks/{name}/snapshots/{snapshot}", params(("name" = String, Path), ("snapshot" = String, Path), KeyHeader), responses((status = OK, body = Disk)))]
pub(super) async fn remove_snapshot(
    State(cluster): State<Cluster>,
    Path((disk, name)): Path<(String, String)>,
    key: Key,
) -> Answer<Disk> {
    let view =
        cluster.command(key, |view| Ok(Command::RemoveSnapshot { disk: named(view, &disk)?.id, name }));
    described(&*view.await?, &disk)
}

/// Put a disk back to one of its snapshots. All snapshots stay
#[utoipa::path(post, path = "/disks/{name}/snapshots/{snapshot}/rollback", params(("name" = String, Path), ("snapshot" = String, Path), KeyHeader), responses((status = OK, body = Disk)))]
pub(super) async fn roll_back(
    State(cluster): State<Cluster>,
    Path((disk, snapshot)): Path<(String, String)>,
    key: Key,
) -> Answer<Disk> {
    let view = cluster.command(key, |view| Ok(Command::RollBack { disk: named(view, &disk)?.id, snapshot }));
    described(&*view.await?, &disk)
}

/// Create a thin, writable disk from a snapshot
#[utoipa::path(post, path = "/disks/{name}/snapshots/{snapshot}/clones", operation_id = "create_clone", params(("name" = String, Path), ("snapshot" = String, Path), KeyHeader), responses((status = OK, body = Disk)))]
pub(super) async fn clone(
    State(cluster): State<Cluster>,
    Path((disk, snapshot)): Path<(String, String)>,
    key: Key,
    Json(Name { name }): Json<Name>,
) -> Answer<Disk> {
    let view = cluster.command(key.with(&name), |view| {
        Ok(Command::Clone { disk: named(view, &disk)?.id, snapshot, name: name.clone() })
    });
    described(&*view.await?, &name)
}

/// Flatten a clone: copy in what it shows of its snapshot, in the background, until `clone_of` is gone
#[utoipa::path(delete, path = "/disks/{name}/base", params(("name" = String, Path), KeyHeader), responses((status = OK, body = Disk)))]
pub(super) async fn flatten(
    State(cluster): State<Cluster>,
    Path(disk): Path<String>,
    key: Key,
) -> Answer<Disk> {
    let view = cluster.command(key, |view| Ok(Command::Flatten { disk: named(view, &disk)?.id }));
    described(&*view.await?, &disk)
}

/// Let another gateway open the disk too. Its first write there moves the disk
#[utoipa::path(put, path = "/disks/{name}/migration-target", params(("name" = String, Path), KeyHeader), responses((status = OK, body = Disk)))]
pub(super) async fn migrate(
    State(cluster): State<Cluster>,
    Path(disk): Path<String>,
    key: Key,
    Json(MigrationTarget { gateway }): Json<MigrationTarget>,
) -> Answer<Disk> {
    let to = gateway.as_deref().map(GatewayId::of);
    let view =
        cluster.command(key.with(&gateway), |view| Ok(Command::Migrate { disk: named(view, &disk)?.id, to }));
    described(&*view.await?, &disk)
}

/// Give a disk to its migration's destination, whose VM has not written yet. The source must have closed it
#[utoipa::path(post, path = "/disks/{name}/migration-target/finish", params(("name" = String, Path), KeyHeader), responses((status = OK, body = Disk)))]
pub(super) async fn finish_migration(
    State(cluster): State<Cluster>,
    Path(disk): Path<String>,
    key: Key,
) -> Answer<Disk> {
    let view = cluster.command(key, |view| Ok(Command::FinishMigration { disk: named(view, &disk)?.id }));
    described(&*view.await?, &disk)
}
