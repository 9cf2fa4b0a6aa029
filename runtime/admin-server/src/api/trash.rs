//! Listing, restoring and purging the disks in the trash.

use axum::Json;
use axum::extract::{Path, Query, State};
use paddock_admin_types::{Disk, DiskFilter, Kind, Problem, Restoration, TrashedDisk};
use paddock_membership::{self as membership, Command, View};

use super::cluster::{Cluster, IdempotencyKey, IdempotencyKeyHeader, run_blocking};
use super::disks::{changed_disk, describe_labels};
use super::lists::page_of_disks;
use super::{ApiError, JsonResult};

/// List the removed disks that can still be restored, in order of NAME:ID
#[utoipa::path(
    get, path = "/trash", operation_id = "list_trash",
    params(DiskFilter), responses((status = OK, body = [TrashedDisk]))
)]
pub(super) async fn list(
    State(cluster): State<Cluster>,
    Query(mut filter): Query<DiskFilter>,
) -> JsonResult<Vec<TrashedDisk>> {
    let view = cluster.view().await?;
    // The list shows plain names, and is in order of the whole ones.
    if let Some(last) =
        filter.after.as_deref().map(|name| only_one_in_trash(&view, name)).transpose()?.flatten()
    {
        filter.after = Some(last.name.clone());
    }
    run_blocking(move || {
        let page = page_of_disks(&view, &filter, membership::Disk::is_in_trash)?;
        Ok(Json(page.filter_map(|disk| describe(&view, disk)).collect()))
    })
    .await
}

/// Restore a disk with its snapshots and labels. Of several with one name, it is the last that was removed
#[utoipa::path(
    post, path = "/trash/{name}/restore", operation_id = "restore_disk", request_body = Restoration,
    params(("name" = String, Path), IdempotencyKeyHeader), responses((status = OK, body = Disk))
)]
pub(super) async fn restore(
    State(cluster): State<Cluster>,
    Path(old): Path<String>,
    key: IdempotencyKey,
    Json(Restoration { name }): Json<Restoration>,
) -> JsonResult<Disk> {
    let committed = cluster.command(key.with(&name), |view| {
        let last = in_trash(view, &old).max_by_key(|disk| disk.removed.map(|it| it.at.position));
        let disk = last.ok_or_else(|| not_in_trash(&old))?;
        let name = name.unwrap_or_else(|| disk.plain_name().to_owned());
        Ok(Command::RestoreDisk { disk: disk.id, name })
    });
    changed_disk(&committed.await?)
}

/// Delete a disk in the trash for good. If several have its name, give NAME:ID
#[utoipa::path(
    delete, path = "/trash/{name}", operation_id = "purge_disk",
    params(("name" = String, Path), IdempotencyKeyHeader), responses((status = OK))
)]
pub(super) async fn purge(
    State(cluster): State<Cluster>,
    Path(name): Path<String>,
    key: IdempotencyKey,
) -> Result<(), ApiError> {
    let command = |view: &View| {
        Ok(Command::PurgeDisk {
            disk: only_one_in_trash(view, &name)?.ok_or_else(|| not_in_trash(&name))?.id,
        })
    };
    cluster.command(key, command).await.map(drop)
}

fn only_one_in_trash<'a>(view: &'a View, name: &'a str) -> Result<Option<&'a membership::Disk>, Problem> {
    let mut disks = in_trash(view, name);
    let (first, None) = (disks.next(), disks.next()) else {
        let message = format!("the trash has several disks named {name}");
        return Err(Problem::new(Kind::Conflict, "ambiguous", message)
            .next(format!("paddock trash list, and then give {name}:ID")));
    };
    Ok(first)
}

/// The disks in the trash that `NAME` or `NAME:ID` may mean.
fn in_trash<'a>(view: &'a View, name: &'a str) -> impl Iterator<Item = &'a membership::Disk> {
    let first = format!("{name}{}", membership::Disk::ID_SEPARATOR);
    let namesakes = view.disks_from(&first).take_while(move |disk| disk.plain_name() == name);
    namesakes.chain(view.disk_named(name)).filter(|disk| disk.is_in_trash())
}

fn not_in_trash(name: &str) -> Problem {
    Problem::new(Kind::NotFound, "no_such_disk", format!("the trash has no disk named {name}"))
        .next("paddock trash list")
}

fn describe(view: &View, disk: &membership::Disk) -> Option<TrashedDisk> {
    Some(TrashedDisk {
        name: disk.plain_name().to_owned(),
        id: disk.id.0,
        size: disk.size,
        labels: describe_labels(&disk.labels),
        snapshots: disk.history.snapshots.len(),
        removed: (*disk.removed)?.at.time,
        seconds_left: view
            .trash_deadline(disk)?
            .saturating_sub(view.trash_clock())
            .min(view.settings().trash)
            .as_secs(),
    })
}
