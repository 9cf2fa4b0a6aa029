//! The steps of `paddock disk import` and `apply`. Each names its copy, and so cannot touch another disk that
//! has got the same name meanwhile.

use axum::Json;
use axum::extract::{Path, State};
use paddock_admin_types::{Disk, DiskSize, Name};
use paddock_membership::{Command, CopyId};

use super::cluster::{Cluster, IdempotencyKey, IdempotencyKeyHeader};
use super::disks::{changed_disk, find_disk};
use super::{ApiError, JsonResult};

/// Create an unfinished disk, which opens only as the export NAME+COPY. COPY is any random number
#[utoipa::path(
    put, path = "/disks/{name}/imports/{copy}", request_body = DiskSize,
    params(("name" = String, Path), ("copy" = u32, Path), IdempotencyKeyHeader),
    responses((status = OK, body = Disk))
)]
pub(super) async fn begin_import(
    State(cluster): State<Cluster>,
    Path((name, copy)): Path<(String, u32)>,
    key: IdempotencyKey,
    Json(DiskSize { size }): Json<DiskSize>,
) -> JsonResult<Disk> {
    let command = Command::BeginImport { name, size, copy: CopyId(copy) };
    changed_disk(&cluster.command(key.with(&size), |_| Ok(command)).await?)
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
    cluster.command(key, |view| Ok(Command::FinishImport { disk: find_disk(view, &name)?.id, copy })).await?;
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
    cluster
        .command(key, |view| Ok(Command::AbandonImport { disk: find_disk(view, &name)?.id, copy }))
        .await?;
    Ok(())
}

/// Mark a disk that is open as the export NAME+COPY as unfinished, and grow it if it is smaller than this
#[utoipa::path(
    put, path = "/disks/{name}/diffs/{copy}", request_body = DiskSize,
    params(("name" = String, Path), ("copy" = u32, Path), IdempotencyKeyHeader),
    responses((status = OK, body = Disk))
)]
pub(super) async fn begin_apply(
    State(cluster): State<Cluster>,
    Path((name, copy)): Path<(String, u32)>,
    key: IdempotencyKey,
    Json(DiskSize { size }): Json<DiskSize>,
) -> JsonResult<Disk> {
    let committed = cluster.command(key.with(&size), |view| {
        Ok(Command::BeginApply { disk: find_disk(view, &name)?.id, size, copy: CopyId(copy) })
    });
    changed_disk(&committed.await?)
}

/// Say that a diff has been applied, and take its snapshot. The disk is finished once that is no longer pending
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
        Ok(Command::FinishApply { disk: find_disk(view, &name)?.id, copy: CopyId(copy), snapshot })
    });
    super::snapshots::respond_once_sealed(&cluster, committed.await?).await
}
