//! Projects and their quotas.

use std::collections::BTreeSet;

use axum::Json;
use axum::extract::{Path, State};
use paddock_admin_types::{Project, Quota};
use paddock_membership::{Command, View};

use super::JsonResult;
use super::cluster::{Cluster, IdempotencyKey, IdempotencyKeyHeader};

/// List the projects that have a disk or a quota. A project's credential gets its own
#[utoipa::path(get, path = "/projects", operation_id = "list_projects", responses((status = OK, body = [Project])))]
pub(super) async fn list(State(cluster): State<Cluster>) -> JsonResult<Vec<Project>> {
    let (view, own) = (cluster.view().await?, cluster.scope().project);
    let names = own.as_deref().map_or_else(|| view.projects().collect(), |own| BTreeSet::from([own]));
    Ok(Json(names.into_iter().map(|name| describe(&view, name)).collect()))
}

/// Set or lift a project's quota. Disks that the project has already stay
#[utoipa::path(
    put, path = "/projects/{name}/quota", operation_id = "set_quota", request_body = Quota,
    params(("name" = String, Path), IdempotencyKeyHeader), responses((status = OK, body = Project))
)]
pub(super) async fn set_quota(
    State(cluster): State<Cluster>,
    Path(name): Path<String>,
    key: IdempotencyKey,
    Json(Quota { bytes }): Json<Quota>,
) -> JsonResult<Project> {
    let command = |_: &View| Ok(Command::SetQuota { project: name.clone(), bytes });
    Ok(Json(describe(&*cluster.command(key.with(&bytes), command).await?, &name)))
}

fn describe(view: &View, name: &str) -> Project {
    let totals = view.project_totals(name);
    Project {
        name: name.to_owned(),
        disks: totals.disks,
        provisioned_bytes: totals.bytes.try_into().unwrap_or(u64::MAX),
        footprint_bytes: view.footprint(name),
        quota_bytes: view.quota(name),
    }
}
