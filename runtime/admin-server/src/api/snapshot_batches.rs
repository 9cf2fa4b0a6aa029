//! Snapshots of many disks in one request.

use std::time::Duration;

use axum::Json;
use axum::extract::State;
use futures_util::{StreamExt, stream};
use paddock_admin_types::{BatchProgress, Kind, Problem, RefusedGroup, SnapshotBatch};
use paddock_membership::{Command, Snapshot, View};
use paddock_types::DiskId;
use tokio::time::timeout;

use super::cluster::{Cluster, IdempotencyKey, IdempotencyKeyHeader};
use super::disks::find_disk;
use super::retention::Retention;
use super::snapshots::await_seals;
use super::{ApiError, JsonResult};

/// Bounds the proposals of one request. Further snapshots go with its repeats.
const MAX_REMOVALS: usize = 2048;
const REMOVALS_TIMEOUT: Duration = Duration::from_secs(3);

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
    let retention = Retention::of(&batch)?;
    let known = |view: &View| Vec::from_iter(batch.groups.iter().flat_map(|names| find_group(view, names)));
    let command = |groups| Ok(Command::SnapshotDisks { groups, name: batch.name.clone(), retention: None });
    let mut committed = cluster.command(key.with(&batch), |view| command(known(view))).await;
    let over_quota = committed.as_ref().err().map(|it| it.0.clone()).filter(|it| it.code == "over_quota");
    if let (Some(_), Some(retention), Some(project)) = (&over_quota, &retention, cluster.scope().project) {
        let (view, again) = (cluster.view().await?, key.with(&(&batch, "with room")));
        let mut groups = known(&view);
        // A repeat takes no snapshot, so it must not make room for one.
        if again.outcome_in(&view).is_none()
            && let Some(room) = retention.room_in_quota(&view, groups.clone(), &project)
        {
            remove(&cluster, key.with(&batch), &view, room.surplus).await;
            groups = room.groups;
        }
        committed = cluster.command(again, |_| command(groups)).await;
    }
    let committed = committed?;
    if let Some(unknown) = batch.groups.iter().find_map(|names| find_group(&committed, names).err()) {
        // The command has only the disks that exist, so this refusal is entered in the audit log by itself.
        _ = cluster.command(key.with(&(&batch, "unknown")), |_| Err(unknown.into())).await;
    }
    let disks = known(&committed).concat();
    let is_pending =
        |view: &View| disks.iter().filter_map(|&id| view.disk(id)).any(|it| it.history.pending.is_some());
    await_seals(&cluster, committed, is_pending).await;
    if let Some(retention) = &retention {
        let view = cluster.view().await?;
        let surplus = known(&view).iter().flat_map(|group| retention.surplus(&view, group)).collect();
        remove(&cluster, key.with(&batch), &view, surplus).await;
    }
    let view = cluster.view().await?;

    let mut progress = BatchProgress::default();
    for disks in batch.groups.clone() {
        match is_done(&view, &disks, &batch.name, retention.as_ref()) {
            Ok(true) => progress.taken.extend(disks),
            Ok(false) => match over_quota.clone().filter(|_| was_left_out(&view, &disks, &batch.name)) {
                Some(problem) => progress.refused.push(RefusedGroup { disks, problem }),
                None => progress.pending.push(disks),
            },
            Err(ApiError(problem)) => progress.refused.push(RefusedGroup { disks, problem }),
        }
    }
    Ok(Json(progress))
}

/// The cluster refuses a removal if that snapshot has got a reader, or its name another meaning, since the request was
/// sent. Its disk then counts as pending, and the next request decides anew.
async fn remove(cluster: &Cluster, key: IdempotencyKey, view: &View, surplus: Vec<(DiskId, &Snapshot)>) {
    let removals = Vec::from_iter(surplus.into_iter().take(MAX_REMOVALS).map(|(disk, snapshot)| {
        let command = Command::RemoveSnapshot { disk, name: snapshot.name.clone() };
        cluster.commit_command(key.with(&snapshot.id), view, command)
    }));
    _ = timeout(REMOVALS_TIMEOUT, stream::iter(removals).buffer_unordered(SnapshotBatch::MAX_DISKS).count())
        .await;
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
    if retention.is_some_and(|retention| !retention.surplus(view, &group).is_empty()) {
        return Ok(false);
    }
    view.check_group(&group, snapshot)?;
    Ok(group
        .into_iter()
        .filter_map(|id| view.disk(id))
        .all(|it| it.history.snapshot_named(snapshot).is_some()))
}

fn was_left_out(view: &View, names: &[String], snapshot: &str) -> bool {
    let mut histories = names.iter().filter_map(|name| Some(&find_disk(view, name).ok()?.history));
    histories.all(|it| it.snapshot_named(snapshot).is_none() && it.pending.is_none())
}
