//! Restricting a disk to one gateway, and taking a disk from its owner.

use std::time::Duration;

use axum::Json;
use axum::extract::{Path, Query, State};
use paddock_admin_types::DEFAULT_SOCKET;
use paddock_admin_types::{Attachment, Connection, Disk};
use paddock_membership::{Access, Command, KeyState, View};
use paddock_types::GatewayId;
use serde::Deserialize;
use tokio::time::timeout;
use utoipa::IntoParams;

use super::cluster::{Cluster, IdempotencyKey, IdempotencyKeyHeader};
use super::disks::{changed_disk, find_disk};
use super::{ApiError, JsonResult};

/// How long a request waits for the log to catch up with a gateway. A script may call just after it has
/// started the gateway, or stopped the VM, and would otherwise be refused for a state that is about to
/// change.
const GATEWAY_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct DetachOptions {
    // Off by default, because any hypervisor could then read the stopped VM's disk. It spares the next host a `disk
    // attach`. Use it to stop managing this disk's access. The gain was not measured. See journal/attaching.md.
    /// Let any gateway open the disk afterwards, as if it had never been attached.
    #[serde(default)]
    to_anyone: bool,
}

/// Attach a disk to one gateway until it is detached. No other can open it, or read its snapshots
#[utoipa::path(
    post, path = "/disks/{name}/attach", operation_id = "attach_disk", request_body = Attachment,
    params(("name" = String, Path), IdempotencyKeyHeader), responses((status = OK, body = Connection))
)]
pub(super) async fn attach(
    State(cluster): State<Cluster>,
    Path(name): Path<String>,
    key: IdempotencyKey,
    Json(Attachment { gateway, socket }): Json<Attachment>,
) -> JsonResult<Connection> {
    let access = Access::Only(GatewayId::of(&gateway));
    let Json(disk) = set_access(&cluster, key.with(&gateway), &name, access).await?;
    Ok(Json(Connection::new(disk, socket.as_deref().unwrap_or(DEFAULT_SOCKET))))
}

/// Detach a disk that no client has open. No gateway can open it until it is attached again
#[utoipa::path(
    post, path = "/disks/{name}/detach", operation_id = "detach_disk",
    params(("name" = String, Path), DetachOptions, IdempotencyKeyHeader), responses((status = OK, body = Disk))
)]
pub(super) async fn detach(
    State(cluster): State<Cluster>,
    Path(name): Path<String>,
    Query(DetachOptions { to_anyone }): Query<DetachOptions>,
    key: IdempotencyKey,
) -> JsonResult<Disk> {
    set_access(&cluster, key, &name, if to_anyone { Access::Anyone } else { Access::Nobody }).await
}

/// Take a disk from its host, even under a running VM, and bar that host from it
///
/// A disk that was attached by request is left detached. The answer waits until no quorum of replicas can
/// serve that host any more, which takes about a lease if some are cut off.
#[utoipa::path(
    delete, path = "/disks/{name}/attachment",
    params(("name" = String, Path), IdempotencyKeyHeader), responses((status = OK, body = Disk))
)]
pub(super) async fn take_over(
    State(cluster): State<Cluster>,
    Path(name): Path<String>,
    key: IdempotencyKey,
) -> JsonResult<Disk> {
    let committed =
        cluster.command(key, |view| Ok(Command::TakeOver { disk: find_disk(view, &name)?.id })).await?;
    cluster.await_fence(key).await?;
    changed_disk(&committed)
}

/// Let the disk's next writer in, although it is a saved VM without its token, or older than a forced quorum
///
/// The caller vouches that the disk is as that client left it. For DISK@SNAPSHOT, this goes for all its readers.
#[utoipa::path(
    post, path = "/disks/{name}/admit", operation_id = "admit_client",
    params(("name" = String, Path), IdempotencyKeyHeader), responses((status = OK, body = Disk))
)]
pub(super) async fn admit(
    State(cluster): State<Cluster>,
    Path(name): Path<String>,
    key: IdempotencyKey,
) -> JsonResult<Disk> {
    let (disk, snapshot) =
        name.split_once('@').map_or((&*name, None), |(disk, it)| (disk, Some(it.to_owned())));
    // The end of the last writer would use the admission up.
    await_gateway(&cluster, |view| {
        let writer = find_disk(view, disk)?.ownership.writer().filter(|_| snapshot.is_none());
        Ok(writer.is_some_and(|it| it.key.process().is_some() && it.state != KeyState::Idle))
    })
    .await;
    let committed =
        cluster.command(key, |view| Ok(Command::Admit { disk: find_disk(view, disk)?.id, snapshot }));
    changed_disk(&committed.await?)
}

async fn set_access(cluster: &Cluster, key: IdempotencyKey, name: &str, access: Access) -> JsonResult<Disk> {
    await_gateway(cluster, |view| awaits_a_gateway(view, name, access)).await;
    let committed = cluster
        .command(key, |view| Ok(Command::SetAccess { disk: find_disk(view, name)?.id, access }))
        .await?;
    if access.is_restricted() {
        cluster.await_closure(key).await?;
    }
    changed_disk(&committed)
}

/// Waits briefly while the state `is_behind` what a gateway may be about to log. The command then gives any refusal.
pub(super) async fn await_gateway(cluster: &Cluster, is_behind: impl Fn(&View) -> Result<bool, ApiError>) {
    let wait = async {
        let mut view = cluster.view().await?;
        while is_behind(&view)? {
            view = cluster.view_after(&view).await;
        }
        Ok::<_, ApiError>(())
    };
    _ = timeout(GATEWAY_TIMEOUT, wait).await;
}

/// Whether another host may be about to release the disk, or the gateway that is to get it has not registered yet.
fn awaits_a_gateway(view: &View, name: &str, access: Access) -> Result<bool, ApiError> {
    let owner = find_disk(view, name)?.ownership.owner();
    Ok(owner.is_some_and(|owner| owner.may_be_released() && !access.allows(owner.host))
        || matches!(access, Access::Only(to) if view.gateway(to).is_none()))
}
