//! Snapshots of many disks in one request.

use axum::Json;
use axum::extract::State;
use paddock_admin_types::{BatchProgress, Kind, Problem, RefusedGroup, SnapshotBatch};
use paddock_membership::{Command, Retention, View};
use paddock_types::DiskId;

use super::cluster::{Cluster, IdempotencyKey, IdempotencyKeyHeader};
use super::disks::find_disk;
use super::snapshots::await_seals;
use super::{ApiError, JsonResult};

/// Snapshot many disks, those of each group at one moment, and remove their oldest snapshots. It may be repeated
#[utoipa::path(
    post, path = "/snapshot-batches", operation_id = "create_snapshots", request_body = SnapshotBatch,
    params(IdempotencyKeyHeader), responses((status = OK, body = BatchProgress))
)]
pub(super) async fn create(
    State(cluster): State<Cluster>,
    key: IdempotencyKey,
    Json(batch): Json<SnapshotBatch>,
) -> JsonResult<BatchProgress> {
    if batch.groups.iter().map(|group| group.len().max(1)).sum::<usize>() > SnapshotBatch::MAX_DISKS {
        let message = format!("a batch has at most {} disks", SnapshotBatch::MAX_DISKS);
        return Err(Problem::new(Kind::Invalid, "too_many", message).into());
    }
    let retention = retention_of(&batch)?;
    let known = |view: &View| Vec::from_iter(batch.groups.iter().flat_map(|names| find_group(view, names)));
    let command = |view: &View| {
        Ok(Command::SnapshotDisks {
            groups: known(view),
            name: batch.name.clone(),
            retention: retention.clone(),
        })
    };
    let committed = cluster.command(key.with(&batch), command).await?;
    if let Some(unknown) = batch.groups.iter().find_map(|names| find_group(&committed, names).err()) {
        // The command has only the disks that exist, so this refusal is entered in the audit log by itself.
        _ = cluster.command(key.with(&(&batch, "unknown")), |_| Err(unknown.into())).await;
    }
    let disks = known(&committed).concat();
    let is_pending =
        |view: &View| disks.iter().filter_map(|&id| view.disk(id)).any(|it| it.history.pending.is_some());
    let view = await_seals(&cluster, committed, is_pending).await;

    let mut progress = BatchProgress::default();
    for disks in batch.groups {
        match is_done(&view, &disks, &batch.name, retention.as_ref()) {
            Ok(true) => progress.taken.extend(disks),
            Ok(false) => progress.pending.push(disks),
            Err(ApiError(problem)) => progress.refused.push(RefusedGroup { disks, problem }),
        }
    }
    Ok(Json(progress))
}

fn retention_of(
    SnapshotBatch { name, keep, prefix, .. }: &SnapshotBatch,
) -> Result<Option<Retention>, Problem> {
    let bad = |message: String| Problem::new(Kind::Invalid, "bad_retention", message);
    match (*keep, prefix) {
        (None, None) => Ok(None),
        (None | Some(0), _) => Err(bad("keep must be at least 1".to_owned())),
        (_, Some(prefix)) if !name.starts_with(prefix) => {
            Err(bad(format!("{name:?} does not begin with {prefix:?}")))
        }
        (_, None) if !name.contains(|c: char| c.is_ascii_digit()) => Err(bad(format!(
            "it is unclear which snapshots are of one series with {name:?}"
        ))
        .next("put a date or a number in the name, or give --prefix; --prefix '' means all snapshots")),
        (Some(keep), prefix) => Ok(Some(Retention { keep, prefix: prefix.clone() })),
    }
}

fn find_group(view: &View, names: &[String]) -> Result<Vec<DiskId>, Problem> {
    names.iter().map(|name| Ok(find_disk(view, name)?.id)).collect()
}

/// Whether a repeat of the request would find nothing left to do for the group.
fn is_done(
    view: &View,
    names: &[String],
    snapshot: &str,
    retention: Option<&Retention>,
) -> Result<bool, ApiError> {
    let group = find_group(view, names)?;
    view.check_group(&group, snapshot)?;
    Ok(group.into_iter().filter_map(|id| view.disk(id)).all(|disk| {
        disk.history.snapshot_named(snapshot).is_some()
            && retention.is_none_or(|retention| view.surplus_snapshots(disk, snapshot, retention).is_empty())
    }))
}
