//! Giving a disk to one gateway, and taking it away.

use std::time::Duration;

use axum::Json;
use axum::extract::{Path, Query, State};
use paddock_admin_types::DEFAULT_SOCKET;
use paddock_admin_types::{Attachment, Connection, Disk};
use paddock_membership::{Access, Command, View};
use paddock_types::GatewayId;
use serde::Deserialize;
use tokio::time::timeout;
use utoipa::IntoParams;

use super::cluster::{Cluster, Key, KeyHeader};
use super::disks::{described, named};
use super::{Answer, ApiError};

/// A caller may be quicker than a gateway that it has just started, or whose VM it has just stopped.
const GATEWAY_WAIT: Duration = Duration::from_secs(3);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Release {
    /// Let any gateway open the disk afterwards, as if it had never been attached.
    #[serde(default)]
    to_anyone: bool,
}

/// Attach a disk to one gateway until it is detached. No other can open it, or read its snapshots
#[utoipa::path(
    post, path = "/disks/{name}/attach", operation_id = "attach_disk",
    params(("name" = String, Path), KeyHeader), responses((status = OK, body = Connection))
)]
pub(super) async fn attach(
    State(cluster): State<Cluster>,
    Path(name): Path<String>,
    key: Key,
    Json(Attachment { gateway, socket }): Json<Attachment>,
) -> Answer<Connection> {
    let access = Access::Only(GatewayId::of(&gateway));
    let Json(disk) = set_access(&cluster, key.with(&gateway), &name, access).await?;
    Ok(Json(Connection::new(disk, socket.as_deref().unwrap_or(DEFAULT_SOCKET))))
}

/// Detach a disk that no client has open. No gateway can open it until it is attached again
#[utoipa::path(
    post, path = "/disks/{name}/detach", operation_id = "detach_disk",
    params(("name" = String, Path), Release, KeyHeader), responses((status = OK, body = Disk))
)]
pub(super) async fn detach(
    State(cluster): State<Cluster>,
    Path(name): Path<String>,
    Query(Release { to_anyone }): Query<Release>,
    key: Key,
) -> Answer<Disk> {
    set_access(&cluster, key, &name, if to_anyone { Access::Anyone } else { Access::Nobody }).await
}

/// Take a disk from its host, even under a running VM, and bar that host from it. One that was attached by request is now detached
#[utoipa::path(
    delete, path = "/disks/{name}/attachment",
    params(("name" = String, Path), KeyHeader), responses((status = OK, body = Disk))
)]
pub(super) async fn take_over(
    State(cluster): State<Cluster>,
    Path(name): Path<String>,
    key: Key,
) -> Answer<Disk> {
    let view = cluster.command(key, |view| Ok(Command::TakeOver { disk: named(view, &name)?.id })).await?;
    described(&view, &name)
}

async fn set_access(cluster: &Cluster, key: Key, name: &str, access: Access) -> Answer<Disk> {
    _ = timeout(GATEWAY_WAIT, until_ready(cluster, name, access)).await;
    let view = cluster.command(key, |view| Ok(Command::SetAccess { disk: named(view, name)?.id, access }));
    described(&*view.await?, name)
}

async fn until_ready(cluster: &Cluster, name: &str, access: Access) -> Result<(), ApiError> {
    let mut view = cluster.view().await?;
    while awaits_a_gateway(&view, name, access)? {
        view = cluster.handle.view_at(view.position().next()).await;
    }
    Ok(())
}

fn awaits_a_gateway(view: &View, name: &str, access: Access) -> Result<bool, ApiError> {
    let owner = view.connected_owner(named(view, name)?);
    Ok(owner.is_some_and(|owner| !access.allows(GatewayId::of(&owner.name)))
        || matches!(access, Access::Only(to) if view.gateway(to).is_none()))
}
