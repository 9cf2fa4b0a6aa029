//! Snapshots, clones and live migration.

use std::time::Duration;

use axum::Json;
use axum::extract::{Path, Query, State};
use paddock_admin_types::{Disk, Kind, MigrationTarget, Name, NewClone, Problem};
use paddock_membership::{Command, Unfinished, View};
use paddock_types::GatewayId;
use tokio::time::timeout;

use super::JsonResult;
use super::attachments::await_gateway;
use super::cluster::{Cluster, Committed, IdempotencyKey, IdempotencyKeyHeader};
use super::disks::{changed_disk, find_disk, find_disk_of_snapshots, parse_labels};
use super::migration_source::Source;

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

/// Shows the disk, after a short wait for the seal that it needs.
pub(super) async fn respond_once_sealed(cluster: &Cluster, committed: Committed) -> JsonResult<Disk> {
    let id = committed.disk()?.id;
    let is_pending = |view: &View| {
        view.disk(id).is_some_and(|it| {
            it.history.pending.is_some() || matches!(it.unfinished, Some(Unfinished::Clone(_)))
        })
    };
    changed_disk(&await_seals(cluster, committed, is_pending).await)
}

/// Follows the log for a short while, as long as a seal `is_pending`.
pub(super) async fn await_seals(
    cluster: &Cluster,
    mut committed: Committed,
    is_pending: impl Fn(&View) -> bool,
) -> Committed {
    let sealed = async {
        while is_pending(&committed) {
            committed.view = cluster.view_after(&committed).await;
        }
    };
    _ = timeout(SEAL_TIMEOUT, sealed).await;
    committed
}

/// Delete a snapshot, or withdraw a pending one. Its space is freed in the background, once no clone needs it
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
    let is_base = |view: &View| {
        let disk = find_disk_of_snapshots(view, &disk);
        disk.is_ok_and(|disk| {
            disk.history.snapshot_named(&name).is_some_and(|it| view.is_base_of_apply(disk, it))
        })
    };
    await_gateway(&cluster, |view| Ok(is_base(view))).await;
    let committed = cluster.command(key, |view| {
        let (disk, name) = (find_disk_of_snapshots(view, &disk)?, name.clone());
        if is_base(view) {
            let problem = Problem::new(Kind::Conflict, "in_use", format!("{}@{name} is in use", disk.name))
                .because("a diff is being applied to it, and the disk goes back to it if that fails");
            return Err(problem.next("wait for `paddock disk apply` to end, or stop it").into());
        }
        Ok(Command::RemoveSnapshot { disk: disk.id, name })
    });
    changed_disk(&committed.await?)
}

/// Delete a snapshot whose name begins with "auto.", unless it is being read. This is not entered in the audit log
#[utoipa::path(
    delete, path = "/scheduled-snapshots/{name}/{snapshot}",
    params(("name" = String, Path), ("snapshot" = String, Path), IdempotencyKeyHeader),
    responses((status = OK, body = Disk))
)]
pub(super) async fn expire_snapshot(
    State(cluster): State<Cluster>,
    Path((disk, name)): Path<(String, String)>,
    key: IdempotencyKey,
) -> JsonResult<Disk> {
    // The runner itself may have closed it only a moment ago.
    await_gateway(&cluster, |view| {
        let snapshot = find_disk(view, &disk)?.history.snapshot_named(&name);
        Ok(snapshot.and_then(|it| view.active_reader(it.id)).is_some_and(|reader| reader.key.is_copy()))
    })
    .await;
    let committed =
        cluster.command(key, |view| Ok(Command::ExpireSnapshot { disk: find_disk(view, &disk)?.id, name }));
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
    post, path = "/disks/{name}/snapshots/{snapshot}/clones", operation_id = "create_clone",
    request_body = NewClone, params(("name" = String, Path), ("snapshot" = String, Path), IdempotencyKeyHeader),
    responses((status = OK, body = Disk))
)]
pub(super) async fn clone(
    State(cluster): State<Cluster>,
    Path((disk, snapshot)): Path<(String, String)>,
    key: IdempotencyKey,
    Json(new): Json<NewClone>,
) -> JsonResult<Disk> {
    make_clone(&cluster, key, (&disk, Some(snapshot)), new).await
}

/// Clone a disk as it is now, also in use. If the clone is still unfinished, it waits as a pending snapshot does
#[utoipa::path(
    post, path = "/disks/{name}/clones", request_body = NewClone,
    params(("name" = String, Path), IdempotencyKeyHeader), responses((status = OK, body = Disk))
)]
pub(super) async fn clone_disk(
    State(cluster): State<Cluster>,
    Path(disk): Path<String>,
    key: IdempotencyKey,
    Json(new): Json<NewClone>,
) -> JsonResult<Disk> {
    make_clone(&cluster, key, (&disk, None), new).await
}

async fn make_clone(
    cluster: &Cluster,
    key: IdempotencyKey,
    (disk, snapshot): (&str, Option<String>),
    new: NewClone,
) -> JsonResult<Disk> {
    let committed = cluster.command(key.with(&new), |view| {
        let (origin, labels) = (find_disk_of_snapshots(view, disk)?, parse_labels(&new.labels));
        // A format without pools has no room for the name.
        let pool = new.pool.filter(|name| name != view.pool_name(origin.pool));
        Ok(Command::Clone { disk: origin.id, snapshot, name: new.name, size: new.size, labels, pool })
    });
    respond_once_sealed(cluster, committed.await?).await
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
    Json(MigrationTarget { gateway, from }): Json<MigrationTarget>,
) -> JsonResult<Disk> {
    let to = gateway.as_deref().map(GatewayId::of);
    let source = Source(from.as_deref());
    source.await_replaced_guest(&cluster, &disk, |_| to).await;
    if to.is_none() {
        // A destination that has only just ended must not count as a guest that has lost the disk.
        await_gateway(&cluster, |view| {
            let standby = find_disk(view, &disk)?.ownership.standby();
            Ok(standby.is_some_and(|it| it.may_be_released()))
        })
        .await;
    }
    let committed = cluster.command(key.with(&gateway), |view| {
        let disk = find_disk(view, &disk)?;
        source.check(view, disk, to)?;
        Ok(Command::Migrate { disk: disk.id, to })
    });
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

#[derive(serde::Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Doubtful {
    /// After a forced quorum, also take the blocks that may hold later data of a clone's origin, or of another branch.
    #[serde(default)]
    take_doubtful: bool,
}

/// Overwrite the disk's lost blocks with the older data that the replicas have kept, in the background, until
/// `recovering` is false
#[utoipa::path(
    post, path = "/disks/{name}/recovery", operation_id = "recover_disk",
    params(("name" = String, Path), Doubtful, IdempotencyKeyHeader), responses((status = OK, body = Disk))
)]
pub(super) async fn recover(
    State(cluster): State<Cluster>,
    Path(disk): Path<String>,
    Query(Doubtful { take_doubtful }): Query<Doubtful>,
    key: IdempotencyKey,
) -> JsonResult<Disk> {
    let committed = cluster.command(key, |view| {
        let disk = find_disk(view, &disk)?.id;
        Ok(if take_doubtful { Command::RecoverDoubtful { disk } } else { Command::Recover { disk } })
    });
    changed_disk(&committed.await?)
}
