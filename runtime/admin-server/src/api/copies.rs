//! The steps of `paddock disk import` and `apply`. Each names its copy, and so cannot touch another disk that
//! has got the same name meanwhile.

use axum::Json;
use axum::extract::{Path, State};
use paddock_admin_types::{Disk, Kind, Name, NewDiff, NewImport, Problem, SnapshotChecksum};
use paddock_membership::{Command, CopyId, NewDisk, SnapshotId};

use super::cluster::{Cluster, IdempotencyKey, IdempotencyKeyHeader};
use super::disks::{changed_disk, find_disk, parse_labels};
use super::{ApiError, JsonResult};

/// Create an unfinished disk, which opens only as the export NAME+COPY. COPY is any random number
#[utoipa::path(
    put, path = "/disks/{name}/imports/{copy}", request_body = NewImport,
    params(("name" = String, Path), ("copy" = u32, Path), IdempotencyKeyHeader),
    responses((status = OK, body = Disk))
)]
pub(super) async fn begin_import(
    State(cluster): State<Cluster>,
    Path((name, copy)): Path<(String, u32)>,
    key: IdempotencyKey,
    Json(import): Json<NewImport>,
) -> JsonResult<Disk> {
    let pool = super::pools::of_new_disk(import.pool.as_ref());
    let new = NewDisk { name, size: import.size, labels: parse_labels(&import.labels), pool };
    let command = Command::BeginImport { new, copy: CopyId(copy) };
    let cluster = Cluster { makes_private_disks: import.private, ..cluster };
    changed_disk(&cluster.command(key.with(&import), |_| Ok(command)).await?)
}

/// Take a snapshot of an import's disk, which stays unfinished
#[utoipa::path(
    post, path = "/disks/{name}/imports/{copy}/snapshots", request_body = Name,
    params(("name" = String, Path), ("copy" = u32, Path), IdempotencyKeyHeader),
    responses((status = OK, body = Disk))
)]
pub(super) async fn snapshot_import(
    State(cluster): State<Cluster>,
    Path((name, copy)): Path<(String, u32)>,
    key: IdempotencyKey,
    Json(Name { name: snapshot }): Json<Name>,
) -> JsonResult<Disk> {
    let committed = cluster.command(key.with(&snapshot), |view| {
        Ok(Command::SnapshotImport { disk: find_disk(view, &name)?.id, copy: CopyId(copy), snapshot })
    });
    super::snapshots::respond_once_sealed(&cluster, committed.await?).await
}

/// Give the unfinished disk of an import or a diff the mark `may_have_lost_data`, which its source had
#[utoipa::path(
    post, path = "/disks/{name}/copies/{copy}/loss-mark",
    params(("name" = String, Path), ("copy" = u32, Path), IdempotencyKeyHeader), responses((status = OK))
)]
pub(super) async fn mark_copy(
    State(cluster): State<Cluster>,
    Path((name, copy)): Path<(String, u32)>,
    key: IdempotencyKey,
) -> Result<(), ApiError> {
    let copy = CopyId(copy);
    cluster.command(key, |view| Ok(Command::MarkCopy { disk: find_disk(view, &name)?.id, copy })).await?;
    Ok(())
}

/// Say that an import is complete, so that any client may open its disk
#[utoipa::path(
    post, path = "/disks/{name}/imports/{copy}/finish",
    params(("name" = String, Path), ("copy" = u32, Path), IdempotencyKeyHeader), responses((status = OK))
)]
pub(super) async fn finish_import(
    State(cluster): State<Cluster>,
    Path((name, copy)): Path<(String, u32)>,
    key: IdempotencyKey,
) -> Result<(), ApiError> {
    let copy = CopyId(copy);
    cluster
        .command(key, |view| {
            Ok(Command::FinishCopy { disk: find_disk(view, &name)?.id, copy, snapshot: None })
        })
        .await?;
    Ok(())
}

/// Remove the disk of an import that has not finished
#[utoipa::path(
    delete, path = "/disks/{name}/imports/{copy}",
    params(("name" = String, Path), ("copy" = u32, Path), IdempotencyKeyHeader), responses((status = OK))
)]
pub(super) async fn abandon_import(
    State(cluster): State<Cluster>,
    Path((name, copy)): Path<(String, u32)>,
    key: IdempotencyKey,
) -> Result<(), ApiError> {
    let copy = CopyId(copy);
    cluster.command(key, |view| Ok(Command::AbandonCopy { disk: find_disk(view, &name)?.id, copy })).await?;
    Ok(())
}

/// Mark a disk that is open as the export NAME+COPY as unfinished, and grow it if it is smaller than this
#[utoipa::path(
    put, path = "/disks/{name}/diffs/{copy}", request_body = NewDiff,
    params(("name" = String, Path), ("copy" = u32, Path), IdempotencyKeyHeader),
    responses((status = OK, body = Disk))
)]
pub(super) async fn begin_apply(
    State(cluster): State<Cluster>,
    Path((name, copy)): Path<(String, u32)>,
    key: IdempotencyKey,
    Json(diff): Json<NewDiff>,
) -> JsonResult<Disk> {
    let (size, copy, base) = (diff.size, CopyId(copy), diff.base.map(SnapshotId));
    let committed = cluster.command(key.with(&diff), |view| {
        let disk = find_disk(view, &name)?.id;
        Ok(if diff.for_standby {
            Command::BeginMirrorDiff { disk, size, copy, base }
        } else {
            Command::BeginApply { disk, size, copy, base }
        })
    });
    changed_disk(&committed.await?)
}

/// Roll the disk of a diff that has not finished back to that diff's base
#[utoipa::path(
    delete, path = "/disks/{name}/diffs/{copy}",
    params(("name" = String, Path), ("copy" = u32, Path), IdempotencyKeyHeader), responses((status = OK))
)]
pub(super) async fn abandon_apply(
    cluster: State<Cluster>,
    path: Path<(String, u32)>,
    key: IdempotencyKey,
) -> Result<(), ApiError> {
    abandon_import(cluster, path, key).await
}

/// End a diff, or the import of a backup, with its snapshot. The disk is finished once that is no longer pending
#[utoipa::path(
    post, path = "/disks/{name}/diffs/{copy}/finish", request_body = Name,
    params(("name" = String, Path), ("copy" = u32, Path), IdempotencyKeyHeader),
    responses((status = OK, body = Disk))
)]
pub(super) async fn finish_apply(
    State(cluster): State<Cluster>,
    Path((name, copy)): Path<(String, u32)>,
    key: IdempotencyKey,
    Json(Name { name: snapshot }): Json<Name>,
) -> JsonResult<Disk> {
    let committed = cluster.command(key.with(&snapshot), |view| {
        Ok(Command::FinishCopy {
            disk: find_disk(view, &name)?.id,
            copy: CopyId(copy),
            snapshot: Some(snapshot),
        })
    });
    super::snapshots::respond_once_sealed(&cluster, committed.await?).await
}

/// Record the checksum of a snapshot's contents, so that the next diff need not read it
#[utoipa::path(
    post, path = "/disks/{name}/checksums", request_body = SnapshotChecksum,
    params(("name" = String, Path), IdempotencyKeyHeader), responses((status = OK))
)]
pub(super) async fn note_checksum(
    State(cluster): State<Cluster>,
    Path(name): Path<String>,
    key: IdempotencyKey,
    Json(noted): Json<SnapshotChecksum>,
) -> Result<(), ApiError> {
    let checksum = hex::FromHex::from_hex(&noted.checksum)
        .map_err(|_| Problem::new(Kind::Invalid, "bad_checksum", "a checksum has 32 hexadecimal digits"))?;
    let snapshot = SnapshotId(noted.snapshot);
    let committed = cluster.command(key.with(&noted), |view| {
        Ok(Command::RecordChecksum { disk: find_disk(view, &name)?.id, snapshot, checksum })
    });
    committed.await?;
    Ok(())
}
