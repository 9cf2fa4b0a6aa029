//! Creating, changing and removing disks.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::time::Duration;

use axum::Json;
use axum::extract::{Path, Query, State};
use futures_util::future::try_join_all;
use paddock_admin_types::MAX_DISKS_PER_BATCH;
use paddock_admin_types::{
    Disk, DiskSize, Kind, LabelChange, Limits, Location, Name, NewDisk, Problem, Recovered, Removal,
    RemovedDisk, Snapshot, SnapshotsFate, Unfinished,
};
use paddock_membership::{self as membership, Access, Command, Hold, Label, Labels, View};
use paddock_types::{DiskId, ObjectIndex};

use super::attachments::await_gateway;
use super::cluster::{Cluster, Committed, IdempotencyKey, IdempotencyKeyHeader};
use super::usage::{Used, WithUsage};
use super::{ApiError, JsonResult};

/// So many fit in an entry of the log, whatever their labels.
const MAX_DISKS_PER_COMMAND: usize = 200;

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
    changed_disk(&cluster.command(key.with(&new), |_| Ok(Command::CreateDisk(new_disk(&new)))).await?)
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
    // Every process applies a command in one go, which takes time in proportion to the sizes.
    let largest = disks.iter().map(|new| new.size).max().unwrap_or_default();
    let per_command = usize::try_from(membership::Disk::MAX_BYTES / largest.max(1)).unwrap_or(usize::MAX);
    let commit = |part: &[NewDisk]| {
        let command = Command::CreateDisks(part.iter().map(new_disk).collect());
        cluster.commit_command(key.with(&part), &view, command)
    };
    try_join_all(disks.chunks(per_command.clamp(1, MAX_DISKS_PER_COMMAND)).map(commit)).await.map(drop)
}

/// Show a disk
#[utoipa::path(
    get, path = "/disks/{name}", operation_id = "show_disk",
    params(("name" = String, Path), WithUsage), responses((status = OK, body = Disk))
)]
pub(super) async fn show(
    State(cluster): State<Cluster>,
    Path(name): Path<String>,
    Query(WithUsage { usage }): Query<WithUsage>,
) -> JsonResult<Disk> {
    let view = cluster.view().await?;
    let disk = find_disk(&view, &name)?;
    Ok(Json(describe(&view, disk, &cluster.used_by(usage.then_some(disk)).await)))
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
    let limits = parse_limits(&wanted);
    let committed = cluster.command(key.with(&wanted), |view| {
        Ok(Command::LimitDisk { disk: find_disk(view, &name)?.id, limits })
    });
    changed_disk(&committed.await?)
}

/// Set some of a disk's labels, and remove others. The rest stay
#[utoipa::path(
    patch, path = "/disks/{name}/labels", operation_id = "label_disk",
    request_body = LabelChange,
    params(("name" = String, Path), IdempotencyKeyHeader), responses((status = OK, body = Disk))
)]
pub(super) async fn label(
    State(cluster): State<Cluster>,
    Path(name): Path<String>,
    key: IdempotencyKey,
    Json(changes): Json<LabelChange>,
) -> JsonResult<Disk> {
    let (set, unset) = (parse_labels(&changes.set), changes.remove.clone());
    let committed = cluster.command(key.with(&changes), |view| {
        Ok(Command::LabelDisk { disk: find_disk(view, &name)?.id, set, unset })
    });
    changed_disk(&committed.await?)
}

/// Rename a disk. Refused while a client uses it or one of its snapshots
#[utoipa::path(
    put, path = "/disks/{name}/name", operation_id = "rename_disk", request_body = Name,
    params(("name" = String, Path), IdempotencyKeyHeader), responses((status = OK, body = Disk))
)]
pub(super) async fn rename(
    State(cluster): State<Cluster>,
    Path(old): Path<String>,
    key: IdempotencyKey,
    Json(Name { name }): Json<Name>,
) -> JsonResult<Disk> {
    await_gateway(&cluster, |view| {
        Ok(find_disk(view, &old)?.ownership.protector().is_some_and(|it| it.may_be_released()))
    })
    .await;
    let committed = cluster.command(key.with(&name), |view| {
        let disk = find_disk(view, &old)?;
        Ok(Command::RenameDisk { disk: disk.id, name })
    });
    changed_disk(&committed.await?)
}

/// Move a disk to the trash, or purge it. Its name is free at once
#[utoipa::path(
    delete, path = "/disks/{name}", operation_id = "remove_disk",
    params(("name" = String, Path), Removal, IdempotencyKeyHeader), responses((status = OK, body = RemovedDisk))
)]
pub(super) async fn remove(
    State(cluster): State<Cluster>,
    Path(name): Path<String>,
    Query(Removal { force, purge, snapshots }): Query<Removal>,
    key: IdempotencyKey,
) -> JsonResult<RemovedDisk> {
    let snapshots = snapshots.map(|fate| match fate {
        SnapshotsFate::Remove => membership::SnapshotsFate::Removed,
        SnapshotsFate::Keep => membership::SnapshotsFate::Kept,
    });
    let how = membership::Removal { force, purge, snapshots };
    let committed =
        cluster.command(key, |view| Ok(Command::RemoveDisk { disk: find_disk(view, &name)?.id, how })).await;
    // If the disk is gone, an earlier attempt may have removed it, and still wait for its host to be fenced.
    if force && committed.as_ref().err().is_none_or(|refusal| refusal.0.kind == Kind::NotFound) {
        cluster.await_fence(key).await?;
    }
    let committed = committed?;
    let disk = committed.disk()?;
    let in_trash = committed.view.disk(disk.id).is_some_and(membership::Disk::is_in_trash);
    Ok(Json(RemovedDisk { name: disk.plain_name().to_owned(), id: disk.id.0, in_trash }))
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
    let covered = slot.seats.into_iter().find(|seat| seat.stand_in.is_some());
    Ok(Json(Location {
        epoch: view.epoch().0,
        slot: id.0,
        replicas: slot.occupants().map(|node| view.name_of(node.host())).into(),
        stand_in: covered.map(|seat| view.name_of(seat.occupant().host())),
        stands_in_for: covered.map(|seat| view.name_of(seat.drive.host())),
        incoming_replica: view.planned_move(id).map(|step| view.name_of(step.incoming_replica.host())),
    }))
}

fn new_disk(new: &NewDisk) -> membership::NewDisk {
    let (labels, pool) = (parse_labels(&new.labels), super::pools::of_new_disk(new.pool.as_ref()));
    membership::NewDisk { name: new.name.clone(), size: new.size, labels, pool }
}

pub(super) fn parse_labels(labels: &BTreeMap<String, String>) -> Labels {
    labels.iter().map(|(key, value)| Label::new(key, value)).collect()
}

pub(super) fn describe_labels(labels: &Labels) -> BTreeMap<String, String> {
    labels.iter().map(|label| (label.key().to_owned(), label.value().to_owned())).collect()
}

/// Finds a disk by its name, or by `NAME:ID`, which never means a later disk of that name.
pub(super) fn find_disk<'a>(view: &'a View, name: &str) -> Result<&'a membership::Disk, Problem> {
    find_record(view, name, |disk| !disk.is_removed())
}

/// Like [`find_disk`], but `NAME:ID` also finds a removed disk whose snapshots were kept.
pub(super) fn find_disk_of_snapshots<'a>(
    view: &'a View,
    name: &str,
) -> Result<&'a membership::Disk, Problem> {
    find_record(view, name, membership::Disk::shows_snapshots)
}

fn find_record<'a>(
    view: &'a View,
    name: &str,
    counts: impl Fn(&membership::Disk) -> bool,
) -> Result<&'a membership::Disk, Problem> {
    let unknown = || Problem::new(Kind::NotFound, "no_such_disk", format!("there is no disk named {name}"));
    let found = match name.split_once(membership::Disk::ID_SEPARATOR) {
        Some((name, id)) => id
            .parse()
            .ok()
            .and_then(|id| view.listed_disk(DiskId(id)))
            .filter(|disk| disk.plain_name() == name),
        None => view.disk_named(name),
    };
    found.filter(|disk| counts(disk)).ok_or_else(|| match name.split_once('@') {
        Some((disk, _)) => {
            unknown().because("a name with @ is a snapshot's").next(format!("paddock disk snapshots {disk}"))
        }
        None => unknown().next("paddock disk list"),
    })
}

pub(super) fn changed_disk(committed: &Committed) -> JsonResult<Disk> {
    Ok(Json(describe(committed, committed.disk()?, &Used::default())))
}

pub(super) fn describe_snapshot(
    view: &View,
    disk: &membership::Disk,
    snapshot: &membership::Snapshot,
    used: &Used,
) -> Snapshot {
    Snapshot {
        name: snapshot.name.clone(),
        id: snapshot.id.0,
        size: snapshot.size,
        used_bytes: used.by_snapshot(disk, snapshot),
        created: snapshot.requested.time,
        reconciled: view.is_reconciled(snapshot.layer),
        checksum: snapshot.checksum.map(hex::encode),
        may_have_lost_data: snapshot.has_lost_data,
    }
}

pub(super) fn parse_limits(limits: &Limits) -> membership::Limits {
    membership::Limits {
        operations_per_second: limits.operations_per_second.and_then(NonZeroU64::new),
        bytes_per_second: limits.bytes_per_second.and_then(NonZeroU64::new),
        burst: Duration::from_secs(limits.burst_seconds),
    }
}

fn describe_limits(limits: &membership::Limits) -> Limits {
    Limits {
        operations_per_second: limits.operations_per_second.map(NonZeroU64::get),
        bytes_per_second: limits.bytes_per_second.map(NonZeroU64::get),
        burst_seconds: limits.burst.as_secs(),
    }
}

/// Unless it is the disk's limits.
fn ceiling_of(view: &View, disk: &membership::Disk) -> Option<membership::Limits> {
    let none = membership::Limits { operations_per_second: None, bytes_per_second: None, ..*disk.limits };
    Some(view.ceilings.get(&disk.id).copied().unwrap_or(none)).filter(|&it| it != *disk.limits)
}

pub(super) fn describe(view: &View, disk: &membership::Disk, used: &Used) -> Disk {
    let name_of = |gateway| view.gateway(gateway).map(|gateway| gateway.name.clone());
    let history = &disk.history;
    let clone_of = view.base(disk.top).and_then(|base| {
        let origin = view.disk_of(view.layer(base)?.lineage)?;
        // A project does not see the names of another's disk and snapshot.
        if view.listed_disk(origin.id).is_none() {
            return Some(format!("{}{}", membership::Disk::ID_SEPARATOR, origin.id.0));
        }
        let snapshot = origin.history.snapshots.iter().find(|snapshot| snapshot.layer == base);
        Some(snapshot.map_or_else(|| origin.name.clone(), |it| format!("{}@{}", origin.name, it.name)))
    });
    Disk {
        name: disk.plain_name().to_owned(),
        id: disk.id.0,
        size: disk.size,
        pool: view.pool_name(disk.pool).to_owned(),
        other_pools: view.other_pools_of(disk).into_iter().map(|it| view.pool_name(it).to_owned()).collect(),
        used_bytes: used.by_disk(disk),
        created: disk.created_at,
        labels: describe_labels(&disk.labels),
        attached_to: disk.attached_to().and_then(name_of),
        restricted: disk.access.is_restricted(),
        unwritten: view.is_unwritten(disk),
        private: disk.access == Access::Private,
        in_use: disk.ownership.protector().is_some(),
        held: disk.ownership.protector().is_some_and(|it| it.hold != Hold::Unneeded),
        needs_token: disk.ownership.writer().is_some_and(|it| it.key.is_token()),
        barred_hosts: view.owners().barred_hosts(&disk.name).map(|host| view.host_name(host)).collect(),
        snapshots: history.snapshots.iter().map(|each| describe_snapshot(view, disk, each, used)).collect(),
        pending_snapshot: history.pending.clone(),
        clone_of,
        flattening: history.flattening,
        mirror: disk.mirror.as_deref().map(super::mirrors::describe),
        mirror_taken_ms: disk.mirror.as_ref().and_then(|mark| mark.taken_ms),
        mirror_original: disk.mirror.as_ref().and_then(|mark| mark.original).map(|it| format!("{it:016x}")),
        may_have_lost_data: disk.suspect_since.is_some(),
        coalescing: view.is_coalescing(disk),
        recovering: history.pending_recovery().is_some(),
        recovered: history.recovery.and_then(|it| it.outcome).map(|it| Recovered {
            restored_blocks: it.restored,
            zeroed_blocks: it.zeroed,
            lost_blocks: it.left,
        }),
        // The state says so only once a node has replaced the attachment, and that node may hang.
        unclean: disk.unclean || (disk.attachment.is_some() && view.needs_background_attachment(disk)),
        unfinished: disk.unfinished.map(|unfinished| Unfinished {
            command: unfinished.command().to_owned(),
            copy: unfinished.copy().map_or(0, |copy| copy.0),
        }),
        migrating_to: disk.ownership.migration().and_then(|migration| name_of(migration.to)),
        generation: disk.generation.0,
        ceiling: ceiling_of(view, disk).map(|it| describe_limits(&it)),
        limits: describe_limits(&disk.limits),
    }
}
