//! Creating, listing, resizing and removing disks.

use std::num::NonZeroU64;
use std::time::Duration;

use axum::Json;
use axum::extract::{Path, Query, State};
use futures_util::future::try_join_all;
use paddock_admin_types::MAX_DISKS_PER_BATCH;
use paddock_admin_types::{
    Disk, DiskSize, Kind, Limits, Location, NewDisk, Problem, Recovered, Snapshot, Unfinished,
};
use paddock_membership::{self as membership, Access, Command, Hold, View};
use paddock_types::ObjectIndex;
use serde::Deserialize;
use utoipa::IntoParams;

use super::cluster::{Cluster, Committed, IdempotencyKey, IdempotencyKeyHeader, run_blocking};
use super::{ApiError, JsonResult};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Force {
    /// Even if a client has the disk open, or it is held for one.
    #[serde(default)]
    force: bool,
}

/// List every disk, in order of name
#[utoipa::path(get, path = "/disks", operation_id = "list_disks", responses((status = OK, body = [Disk])))]
pub(super) async fn list(State(cluster): State<Cluster>) -> JsonResult<Vec<Disk>> {
    let view = cluster.view().await?;
    Ok(Json(run_blocking(move || view.disks().map(|disk| describe(&view, disk)).collect()).await))
}

/// Create a thin disk
#[utoipa::path(
    post, path = "/disks", operation_id = "create_disk", request_body = NewDisk,
    params(IdempotencyKeyHeader), responses((status = OK, body = Disk))
)]
pub(super) async fn create(
    State(cluster): State<Cluster>,
    key: IdempotencyKey,
    Json(new): Json<NewDisk>,
) -> JsonResult<Disk> {
    changed_disk(&cluster.command(key.with(&new), |_| Ok(creation(&new))).await?)
}

/// Create up to 1,000 disks. If one is refused, others may have been created
#[utoipa::path(
    post, path = "/disk-batches", operation_id = "create_disks", request_body = [NewDisk],
    params(IdempotencyKeyHeader), responses((status = OK))
)]
pub(super) async fn create_many(
    State(cluster): State<Cluster>,
    key: IdempotencyKey,
    Json(disks): Json<Vec<NewDisk>>,
) -> Result<(), ApiError> {
    if disks.len() > MAX_DISKS_PER_BATCH {
        return Err(Problem::new(
            Kind::Invalid,
            "too_many",
            format!("a batch has at most {MAX_DISKS_PER_BATCH} disks"),
        )
        .into());
    }
    let view = cluster.view().await?;
    try_join_all(disks.iter().map(|new| cluster.commit_command(key.with(new), &view, creation(new))))
        .await
        .map(drop)
}

/// Show a disk
#[utoipa::path(
    get, path = "/disks/{name}", operation_id = "show_disk",
    params(("name" = String, Path)), responses((status = OK, body = Disk))
)]
pub(super) async fn show(State(cluster): State<Cluster>, Path(name): Path<String>) -> JsonResult<Disk> {
    disk_response(&*cluster.view().await?, &name)
}

/// Make a disk larger
#[utoipa::path(
    patch, path = "/disks/{name}", operation_id = "grow_disk", request_body = DiskSize,
    params(("name" = String, Path), IdempotencyKeyHeader), responses((status = OK, body = Disk))
)]
pub(super) async fn grow(
    State(cluster): State<Cluster>,
    Path(name): Path<String>,
    key: IdempotencyKey,
    Json(DiskSize { size }): Json<DiskSize>,
) -> JsonResult<Disk> {
    let committed = cluster
        .command(key.with(&size), |view| Ok(Command::GrowDisk { disk: find_disk(view, &name)?.id, size }));
    changed_disk(&committed.await?)
}

/// Replace a disk's limits, also while it is in use
#[utoipa::path(
    put, path = "/disks/{name}/limits", operation_id = "limit_disk", request_body = Limits,
    params(("name" = String, Path), IdempotencyKeyHeader), responses((status = OK, body = Disk))
)]
pub(super) async fn limit(
    State(cluster): State<Cluster>,
    Path(name): Path<String>,
    key: IdempotencyKey,
    Json(wanted): Json<Limits>,
) -> JsonResult<Disk> {
    let limits = membership::Limits {
        operations_per_second: wanted.operations_per_second.and_then(NonZeroU64::new),
        bytes_per_second: wanted.bytes_per_second.and_then(NonZeroU64::new),
        burst: Duration::from_secs(wanted.burst_seconds),
    };
    let committed = cluster.command(key.with(&wanted), |view| {
        Ok(Command::LimitDisk { disk: find_disk(view, &name)?.id, limits })
    });
    changed_disk(&committed.await?)
}

/// Delete a disk and free its space
#[utoipa::path(
    delete, path = "/disks/{name}", operation_id = "remove_disk",
    params(("name" = String, Path), Force, IdempotencyKeyHeader), responses((status = OK))
)]
pub(super) async fn remove(
    State(cluster): State<Cluster>,
    Path(name): Path<String>,
    Query(Force { force }): Query<Force>,
    key: IdempotencyKey,
) -> Result<(), ApiError> {
    let committed = cluster
        .command(key, |view| Ok(Command::RemoveDisk { disk: find_disk(view, &name)?.id, force }))
        .await?;
    if force { cluster.await_fence(&committed).await } else { Ok(()) }
}

/// Show which nodes hold one byte of a disk
#[utoipa::path(
    get, path = "/disks/{name}/locations/{offset}",
    params(("name" = String, Path), ("offset" = u64, Path)), responses((status = OK, body = Location))
)]
pub(super) async fn locate(
    State(cluster): State<Cluster>,
    Path((name, offset)): Path<(String, u64)>,
) -> JsonResult<Location> {
    let view = cluster.view().await?;
    let disk = find_disk(&view, &name)?;
    if offset >= disk.size {
        let message = format!("{name} has {} bytes, so none is at offset {offset}", disk.size);
        return Err(Problem::new(Kind::Invalid, "bad_offset", message).into());
    }
    let id = disk.slot_of(ObjectIndex::containing(offset));
    let slot = view.slot(id).expect("a disk's slots are in use");
    Ok(Json(Location {
        epoch: view.epoch().0,
        slot: id.0,
        replicas: slot.homes().map(|node| view.name_of(node.host())).into(),
        incoming_replica: view.planned_move(id).map(|step| view.name_of(step.incoming_replica.host())),
    }))
}

fn creation(new: &NewDisk) -> Command {
    Command::CreateDisk { name: new.name.clone(), size: new.size }
}

/// Finds a disk by its name, or by `NAME:ID`, which never means a later disk of that name.
pub(super) fn find_disk<'a>(view: &'a View, name: &str) -> Result<&'a membership::Disk, Problem> {
    let unknown = || Problem::new(Kind::NotFound, "no_such_disk", format!("there is no disk named {name}"));
    let found = match name.split_once(':') {
        Some((name, id)) => view.disk_named(name).filter(|disk| id.parse() == Ok(disk.id.0)),
        None => view.disk_named(name),
    };
    found.ok_or_else(|| match name.split_once('@') {
        Some((disk, _)) => {
            unknown().because("a name with @ is a snapshot's").next(format!("paddock disk snapshots {disk}"))
        }
        None => unknown().next("paddock disk list"),
    })
}

pub(super) fn disk_response(view: &View, name: &str) -> JsonResult<Disk> {
    Ok(Json(describe(view, find_disk(view, name)?)))
}

pub(super) fn changed_disk(committed: &Committed) -> JsonResult<Disk> {
    Ok(Json(describe(committed, committed.disk()?)))
}

fn describe(view: &View, disk: &membership::Disk) -> Disk {
    let name_of = |gateway| view.gateway(gateway).map(|gateway| gateway.name.clone());
    let history = &disk.history;
    let clone_of = view.base(disk.top).and_then(|base| {
        let origin = view.disk_of(view.layer(base)?.lineage)?;
        let snapshot = origin.history.snapshots.iter().find(|snapshot| snapshot.layer == base)?;
        Some(format!("{}@{}", origin.name, snapshot.name))
    });
    Disk {
        name: disk.name.clone(),
        id: disk.id.0,
        size: disk.size,
        attached_to: disk.attached_to().and_then(name_of),
        restricted: disk.access != Access::Anyone,
        in_use: disk.ownership.protector().is_some(),
        held: disk.ownership.protector().is_some_and(|it| it.hold != Hold::Unneeded),
        needs_token: disk.ownership.writer().is_some_and(|it| it.key.is_token()),
        barred_hosts: view.owners().barred_hosts(&disk.name).map(|host| view.host_name(host)).collect(),
        snapshots: history
            .snapshots
            .iter()
            .map(|each| Snapshot {
                name: each.name.clone(),
                size: each.size,
                reconciled: view.is_reconciled(each.layer),
                id: each.id.0,
                checksum: each.checksum.map(hex::encode),
            })
            .collect(),
        pending_snapshot: history.pending.clone(),
        clone_of,
        flattening: history.flattening,
        coalescing: history.is_coalescing(),
        recovering: history.pending_recovery().is_some(),
        recovered: history.recovery.and_then(|it| it.outcome).map(|it| Recovered {
            restored_blocks: it.restored,
            zeroed_blocks: it.zeroed,
            lost_blocks: it.left,
        }),
        unclean: disk.unclean,
        unfinished: disk.unfinished.map(|unfinished| Unfinished {
            command: unfinished.command().to_owned(),
            copy: unfinished.copy().0,
        }),
        migrating_to: disk.ownership.migration().and_then(|migration| name_of(migration.to)),
        generation: disk.generation.0,
        limits: Limits {
            operations_per_second: disk.limits.operations_per_second.map(NonZeroU64::get),
            bytes_per_second: disk.limits.bytes_per_second.map(NonZeroU64::get),
            burst_seconds: disk.limits.burst.as_secs(),
        },
    }
}
