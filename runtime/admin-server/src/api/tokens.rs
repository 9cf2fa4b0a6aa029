//! Listing attachments, and creating and removing those with tokens.

use std::time::Duration;

use axum::Json;
use axum::extract::{Path, Query, State};
use paddock_admin_types::{
    AttachmentRole, DEFAULT_SOCKET, DiskAttachment, IssuedAttachment, KeyKind, Kind, NIL_TOKEN,
    NewAttachment, Problem, RemovedAttachment,
};
use paddock_membership::{
    Attachment, Command, Disk, Key, KeyState, NewToken, Program, Role, Token, TokenId, View,
};
use paddock_types::{GatewayId, Position};
use serde::Deserialize;
use tokio::time::timeout;
use utoipa::IntoParams;

use super::attachments::await_gateway;
use super::cluster::{Cluster, IdempotencyKey, IdempotencyKeyHeader, MAX_HEARTBEAT_WAIT, run_blocking};
use super::disks::find_disk;
use super::gateways::find_gateway;
use super::migration_source::Source;
use super::{ApiError, JsonResult};

/// A gateway awaits silent drives for half a second, and repeats a lost proposal after one more.
const DETACHMENT_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Filter {
    /// Only those of this disk and its snapshots, or of this DISK@SNAPSHOT.
    disk: Option<String>,
    /// Only those of this gateway.
    host: Option<String>,
}

/// List the attachments of disks and snapshots, in order of the disks' names
///
/// The answer waits until the tokens that it no longer has can write nothing more.
#[utoipa::path(
    get, path = "/attachments", operation_id = "list_attachments",
    params(Filter), responses((status = OK, body = [DiskAttachment]))
)]
pub(super) async fn list(
    State(cluster): State<Cluster>,
    Query(filter): Query<Filter>,
) -> JsonResult<Vec<DiskAttachment>> {
    let view = cluster.view().await?;
    let (all, taken) = run_blocking(move || {
        let mut all = match &filter.disk {
            Some(name) => match view.snapshot_named(name) {
                Some((disk, _)) => {
                    attachments_of(&view, disk).into_iter().filter(|it| it.disk == *name).collect()
                }
                None => attachments_of(&view, find_disk(&view, name)?),
            },
            None => view.disks().flat_map(|disk| attachments_of(&view, disk)).collect(),
        };
        if let Some(host) = &filter.host {
            // A mistyped name must not pass for a host that has nothing attached.
            find_gateway(&view, host)?;
            all.retain(|it| it.host == *host);
        }
        let taken = match &filter.disk {
            Some(name) => find_disk(&view, name).ok().map(|disk| disk.ownership.token_taken),
            None => view.disks().map(|disk| disk.ownership.token_taken).max(),
        };
        Ok::<_, ApiError>((all, taken))
    })
    .await?;
    if let Some(taken) = taken.filter(|&it| it != Position::default()) {
        cluster.await_nodes(|view, reports| !view.may_ignore_fence(taken, reports)).await?;
    }
    Ok(Json(all))
}

/// Attach a token to a disk or snapshot. The same disk, host and label give the same token again
#[utoipa::path(
    post, path = "/attachments", operation_id = "create_attachment", request_body = NewAttachment,
    params(IdempotencyKeyHeader), responses((status = OK, body = IssuedAttachment))
)]
pub(super) async fn create(
    State(cluster): State<Cluster>,
    key: IdempotencyKey,
    Json(wanted): Json<NewAttachment>,
) -> JsonResult<IssuedAttachment> {
    let role = match (wanted.standby, wanted.read_only) {
        (false, false) => Role::Writer,
        (true, false) => Role::Standby,
        (false, true) => Role::Reader,
        (true, true) => {
            let problem = Problem::new(Kind::Invalid, "bad_request", "a standby cannot be read-only");
            return Err(problem.because("it becomes the disk's writer").into());
        }
    };
    let (disk, snapshot) =
        wanted.disk.split_once('@').map_or((&*wanted.disk, None), |(disk, it)| (disk, Some(it)));
    let host = GatewayId::of(&wanted.host);
    await_gateway(&cluster, |view| {
        let writer =
            find_disk(view, disk)?.ownership.writer().filter(|_| role == Role::Writer && snapshot.is_none());
        Ok(writer.is_some_and(Attachment::may_be_released) || view.gateway(host).is_none())
    })
    .await;
    // A standby begins a migration only beside a guest on another host. Otherwise it is the writer of a new guest.
    let destination = |disk: &Disk| {
        let has_source = disk.ownership.writer().is_some_and(|it| it.host != host && !it.key.is_copy());
        (role == Role::Standby && snapshot.is_none() && (has_source || wanted.from.is_some())).then_some(host)
    };
    let source = Source(wanted.from.as_deref());
    if wanted.standby {
        source.await_replaced_guest(&cluster, disk, destination).await;
    }
    let (label, random) = (wanted.label.clone(), rand::random());
    let token = Box::new(NewToken { snapshot: snapshot.map(str::to_owned), host, role, label, random });
    let committed = cluster
        .command(key.with(&wanted), |view| {
            let disk = find_disk(view, disk)?;
            find_gateway(view, &wanted.host)?;
            view.check_host_can_return(host)?;
            source.check(view, disk, destination(disk))?;
            Ok(Command::CreateToken { disk: disk.id, token })
        })
        .await?;
    let name = committed.disk()?.name.clone() + &snapshot.map(|it| format!("@{it}")).unwrap_or_default();
    let (token, attachment) = committed.token_for(&name, host, &wanted.label).ok_or_else(|| {
        Problem::new(Kind::Conflict, "token_removed", "the token was created, and has been removed since")
            .next("paddock attachment list")
    })?;
    let socket = wanted.socket.as_deref().unwrap_or(DEFAULT_SOCKET);
    Ok(Json(IssuedAttachment::new(describe(&committed, &name, attachment), token.export_name(&name), socket)))
}

/// Remove a token, even under a running client. It may be repeated
///
/// Removing a writer promotes its standby, and removing a standby cancels the migration. The answer waits until no
/// quorum of replicas can serve the token's host any more, which takes about a lease if some are cut off.
///
/// Before format 5, the token leaves the list of attachments earlier. A caller that then finds no token must remove
/// `0-000000000000000000000000`, which changes nothing, and waits in the same way for every earlier removal.
#[utoipa::path(
    delete, path = "/attachments/{token}", operation_id = "remove_attachment",
    params(("token" = String, Path), IdempotencyKeyHeader), responses((status = OK, body = RemovedAttachment))
)]
pub(super) async fn remove(
    State(cluster): State<Cluster>,
    Path(token): Path<String>,
    key: IdempotencyKey,
) -> JsonResult<RemovedAttachment> {
    // This stays out of the audit log, unless it may need repeats, which must know where its first copy began to wait.
    if token == NIL_TOKEN && cluster.view().await?.settings().lease <= MAX_HEARTBEAT_WAIT * 2 {
        cluster.await_fence(key).await?;
        return Ok(Json(RemovedAttachment { token, was_unknown: true }));
    }
    let parsed = token.parse::<Token>().map_err(|error| Problem::new(Kind::Invalid, "bad_token", error))?;
    await_detachment(&cluster, parsed).await?;
    let committed = cluster.command(key, |_| Ok(Command::RemoveToken(parsed))).await?;
    cluster.await_fence(key).await?;
    Ok(Json(RemovedAttachment { token, was_unknown: committed.disk().is_err() }))
}

/// Waits briefly while a running gateway has the disk attached for the token. Its client may just have closed, and a
/// gateway that is fenced can leave no trace of the last writes (floor rule).
async fn await_detachment(cluster: &Cluster, token: Token) -> Result<(), ApiError> {
    let is_attached = |view: &View| {
        let disk = view.owners().token(token).and_then(|it| view.disk(it.disk));
        disk.and_then(|disk| disk.ownership.writer().zip(disk.attachment)).is_some_and(|(writer, process)| {
            (writer.key.token(), writer.host) == (Some(token), process.gateway)
                && view.gateway(writer.host).is_some_and(|it| it.live && it.session == process.session)
        })
    };
    let mut view = cluster.view().await?;
    let wait = async {
        while is_attached(&view) {
            view = cluster.view_after(&view).await;
        }
    };
    _ = timeout(DETACHMENT_TIMEOUT, wait).await;
    Ok(())
}

fn attachments_of(view: &View, disk: &Disk) -> Vec<DiskAttachment> {
    let mut all = Vec::from_iter(disk.ownership.attachments().map(|it| describe(view, &disk.name, it)));
    for snapshot in &disk.history.snapshots {
        let readers = view.owners().readers_of(snapshot.id).filter(|it| it.state.is_attached());
        all.extend(readers.map(|it| describe(view, &format!("{}@{}", disk.name, snapshot.name), it)));
    }
    all
}

fn describe(view: &View, export: &str, attachment: &Attachment) -> DiskAttachment {
    let token = attachment.key.token();
    let key = match attachment.key {
        Key::Token(TokenId::Issued(_), _) => KeyKind::Token,
        Key::Token(TokenId::Name(_), _) => KeyKind::Name,
        Key::Process(_, Program::Jobs) | Key::Shared => KeyKind::SharedWriters,
        Key::Process(..) => KeyKind::Process,
        Key::Copy(_) => KeyKind::Copy,
    };
    let is_running = |gateway: &paddock_membership::GatewayMember| {
        gateway.live && Some(gateway.session) == attachment.session
    };
    DiskAttachment {
        disk: export.to_owned(),
        host: view.host_name(attachment.host),
        role: match attachment.role {
            Role::Writer => AttachmentRole::Writer,
            Role::Standby => AttachmentRole::Standby,
            Role::Reader => AttachmentRole::Reader,
        },
        key,
        token: token.map(|token| token.to_string()),
        label: token.and_then(|token| Some(view.owners().token(token)?.label.clone())),
        pid: attachment.key.process().map(|process| process.pid),
        connected: attachment.state == KeyState::Connected
            && view.gateway(attachment.host).is_some_and(is_running),
        gateway_away: !view.gateway(attachment.host).is_some_and(|gateway| gateway.live),
        idle: attachment.state == KeyState::Idle,
        ran_guest: attachment.has_left_a_guest(),
        may_have_written: attachment.may_have_written(),
        since: attachment.since.0,
    }
}
