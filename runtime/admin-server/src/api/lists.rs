//! Lists of disks and of snapshots, with filters and pages.

use std::sync::Arc;

use axum::extract::{Query, State};
use axum::response::Response;
use paddock_admin_types::{Disk, DiskFilter, Kind, ListedSnapshot, Problem, SnapshotFilter};
use paddock_membership::{self as membership, Label, View};
use paddock_types::DiskId;

use super::cluster::{Cluster, run_blocking};
use super::disks::{describe, describe_snapshot, find_disk_of_snapshots};
use super::usage::WithUsage;
use super::{ApiError, long_list};

/// List disks, in order of name
#[utoipa::path(
    get, path = "/disks", operation_id = "list_disks",
    params(DiskFilter, WithUsage), responses((status = OK, body = [Disk]))
)]
pub(super) async fn disks(
    State(cluster): State<Cluster>,
    Query(filter): Query<DiskFilter>,
    Query(WithUsage { usage }): Query<WithUsage>,
) -> Result<Response, ApiError> {
    let view = cluster.view().await?;
    let listed = Arc::clone(&view);
    let page = run_blocking(move || {
        page_of_disks(&listed, &filter, |disk| !disk.is_removed())
            .map(|page| Vec::from_iter(page.map(|it| it.id)))
    });
    let page = page.await?;
    let counted = if usage { page.clone() } else { Vec::new() };
    Ok(long_list::respond(page, async move {
        let used = cluster.used_by(counted.iter().map(|&id| listed_disk(&view, id))).await;
        move |&id: &DiskId| describe(&view, listed_disk(&view, id), &used)
    }))
}

/// List snapshots, also those that were kept when their disks were removed
#[utoipa::path(
    get, path = "/snapshots", operation_id = "list_snapshots",
    params(SnapshotFilter, WithUsage), responses((status = OK, body = [ListedSnapshot]))
)]
pub(super) async fn snapshots(
    State(cluster): State<Cluster>,
    Query(filter): Query<SnapshotFilter>,
    Query(WithUsage { usage }): Query<WithUsage>,
) -> Result<Response, ApiError> {
    let view = cluster.view().await?;
    let listed = Arc::clone(&view);
    let page = run_blocking(move || page_of_snapshots(&listed, &filter)).await?;
    let counted = Vec::from_iter(page.chunk_by(|a, b| a.0 == b.0).filter(|_| usage).map(|it| it[0].0));
    Ok(long_list::respond(page, async move {
        let used = cluster.used_by(counted.iter().map(|&id| listed_disk(&view, id))).await;
        move |&(id, place): &(DiskId, usize)| {
            let disk = listed_disk(&view, id);
            ListedSnapshot {
                disk: disk.name.clone(),
                exact_disk: format!("{}:{}", disk.plain_name(), disk.id.0),
                snapshot: describe_snapshot(&view, disk, &disk.history.snapshots[place], &used),
            }
        }
    }))
}

fn listed_disk(view: &View, id: DiskId) -> &membership::Disk {
    view.disk(id).expect("the page was made from this view")
}

pub(super) fn page_of_disks<'a>(
    view: &'a View,
    filter: &'a DiskFilter,
    counts: impl Fn(&membership::Disk) -> bool,
) -> Result<impl Iterator<Item = &'a membership::Disk>, Problem> {
    let [prefix, after] = [&filter.prefix, &filter.after].map(|it| it.as_deref().unwrap_or_default());
    let disks = labelled(view, filter.label.as_deref(), prefix.max(after))?;
    let disks = disks.take_while(move |disk| disk.name.starts_with(prefix));
    let pool = filter.pool.as_deref().map(|name| view.find_pool(Some(name))).transpose();
    let pool = pool.map_err(|refusal| ApiError::from(refusal).0)?;
    let disks = disks.filter(move |disk| pool.is_none_or(|pool| pool == disk.pool));
    Ok(disks.filter(move |disk| disk.name != after && counts(disk)).take(filter.limit.unwrap_or(usize::MAX)))
}

/// Each snapshot is given by its disk, and its place in that disk's history.
fn page_of_snapshots(view: &View, filter: &SnapshotFilter) -> Result<Vec<(DiskId, usize)>, Problem> {
    let after = filter.after.as_deref().unwrap_or("@").split_once('@');
    let after = after.ok_or_else(|| bad_filter("`after` must be DISK@SNAPSHOT"))?;
    let only = filter.disk.as_deref().map(|name| find_disk_of_snapshots(view, name)).transpose()?;
    let disks = labelled(view, filter.label.as_deref(), only.map_or(after.0, |disk| &disk.name))?;
    let disks = disks.take_while(|disk| only.is_none_or(|only| only.id == disk.id));
    let snapshots = disks.filter(|disk| disk.shows_snapshots()).flat_map(|disk| {
        let is_wanted = |(_, it): &(usize, &membership::Snapshot)| {
            filter.name.as_ref().is_none_or(|name| *name == it.name) && (&*disk.name, &*it.name) > after
        };
        let mut wanted = Vec::from_iter(disk.history.snapshots.iter().enumerate().filter(is_wanted));
        wanted.sort_by_key(|&(_, snapshot)| &snapshot.name);
        wanted.into_iter().map(move |(place, _)| (disk.id, place))
    });
    Ok(snapshots.take(filter.limit.unwrap_or(usize::MAX)).collect())
}

/// The disks that have all the labels, in order of name from `first` on.
fn labelled<'a>(
    view: &'a View,
    labels: Option<&'a str>,
    first: &str,
) -> Result<impl Iterator<Item = &'a membership::Disk> + use<'a>, Problem> {
    let parse =
        |label: &'a str| label.split_once('=').map_or((label, None), |(key, value)| (key, Some(value)));
    let wanted = Vec::from_iter(labels.into_iter().flat_map(|labels| labels.split(',')).map(parse));
    // An empty variable in a script must not stand for all disks.
    if wanted.iter().any(|(key, _)| key.is_empty()) {
        return Err(bad_filter("a label must be KEY=VALUE, or KEY for any value"));
    }
    let exact = wanted.iter().filter_map(|&(key, value)| Some(Label::new(key, value?)));
    let candidates: Box<dyn Iterator<Item = _>> = match exact.min_by_key(|it| view.label_totals(it).disks) {
        Some(rarest) => {
            let mut disks = Vec::from_iter(view.disks_labelled(&rarest).filter(|disk| *disk.name >= *first));
            disks.sort_unstable_by_key(|disk| &disk.name);
            Box::new(disks.into_iter())
        }
        None => Box::new(view.disks_from(first)),
    };
    Ok(candidates.filter(move |disk| {
        let has = |&(key, value): &(&str, Option<&str>)| {
            disk.labels.get(key).is_some_and(|it| value.is_none_or(|value| value == it))
        };
        wanted.iter().all(has)
    }))
}

fn bad_filter(message: &str) -> Problem {
    Problem::new(Kind::Invalid, "bad_filter", message)
}
