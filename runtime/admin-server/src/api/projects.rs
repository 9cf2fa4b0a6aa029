//! Projects, their quotas, and the gateways that they trust.

use std::collections::BTreeSet;

use axum::Json;
use axum::extract::{Path, State};
use paddock_admin_types::{Kind, PoolQuota, Problem, Project, Quota, Trust};
use paddock_membership::{Command, View};
use paddock_types::GatewayId;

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
    Json(quota): Json<Quota>,
) -> JsonResult<Project> {
    let (project, bytes) = (name.clone(), quota.bytes);
    let command = |_: &View| match quota.pool.clone() {
        Some(pool) => Ok(Command::SetPoolQuota { project, pool, bytes }),
        None => Ok(Command::SetQuota { project, bytes }),
    };
    Ok(Json(describe(&*cluster.command(key.with(&quota), command).await?, &name)))
}

/// Say whether a gateway's clients may open a project's private disks without a token
#[utoipa::path(
    put, path = "/trusted-gateways/{name}", operation_id = "set_trust", request_body = Trust,
    params(("name" = String, Path), IdempotencyKeyHeader), responses((status = OK, body = Project))
)]
pub(super) async fn set_trust(
    State(cluster): State<Cluster>,
    Path(gateway): Path<String>,
    key: IdempotencyKey,
    Json(trust): Json<Trust>,
) -> JsonResult<Project> {
    let project = trust.project.clone().or(cluster.scope().project).ok_or_else(|| {
        Problem::new(Kind::Invalid, "no_project", "this credential is limited to no project")
            .next("name the project, as with --project")
    })?;
    let (host, is_trusted) = (GatewayId::of(&gateway), trust.trusted);
    let command = |_: &View| Ok(Command::SetTrust { project: project.clone(), host, is_trusted });
    Ok(Json(describe(&*cluster.command(key.with(&trust), command).await?, &project)))
}

fn describe(view: &View, name: &str) -> Project {
    let trusted = BTreeSet::from_iter(view.trusted_by(name).map(|host| view.host_name(host)));
    let totals = view.project_totals(name);
    let in_pool = |(pool, quota_bytes): (&str, u64)| PoolQuota {
        pool: pool.to_owned(),
        provisioned_bytes: view.bytes_in_pool(name, pool),
        quota_bytes,
    };
    Project {
        name: name.to_owned(),
        disks: totals.disks,
        provisioned_bytes: totals.bytes.try_into().unwrap_or(u64::MAX),
        footprint_bytes: view.footprint(name),
        quota_bytes: view.quota(name),
        trusted_gateways: Vec::from_iter(trusted),
        pool_quotas: view.pool_quotas_of(name).map(in_pool).collect(),
    }
}
