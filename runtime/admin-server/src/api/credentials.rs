//! Join tokens, which let hosts in, and revocations, which shut them out.

use std::time::{Duration, Instant, SystemTime};

use axum::extract::{Path, Query, State};
use axum::{Extension, Json};
use paddock_admin_types::{
    Kind, KnownCredentials, ListedCredential, ListedToken, NewToken, Problem, Revocation, Revoked, Token,
};
use paddock_credentials::{Identity, Invitation, Role, Scope, Serial, check_name};
use paddock_daemon::unix_time;
use paddock_membership::{Command, JoinToken, Reports, View};
use paddock_types::{GatewayId, NodeId, Peer, Position};
use serde::Deserialize;
use tokio::time::sleep;
use utoipa::IntoParams;

use super::cluster::{Cluster, Freshness, IdempotencyKey, IdempotencyKeyHeader};
use super::{ApiError, JsonResult};

/// Later tokens get serials above every revocation's, and those must still fit a JSON number.
const MAX_SERIAL: u64 = 1 << 52;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Unknown {
    /// Even if the cluster does not know the subject or the serial.
    #[serde(default)]
    force: bool,
}

/// Make a token with which hosts can join. Only a node that keeps the authority can; the others answer 503
#[utoipa::path(post, path = "/tokens", request_body = NewToken, params(IdempotencyKeyHeader), responses((status = OK, body = Token)))]
pub(super) async fn create_token(
    State(cluster): State<Cluster>,
    Extension(maker): Extension<Identity>,
    key: IdempotencyKey,
    Json(request): Json<NewToken>,
) -> JsonResult<Token> {
    request.name.iter().chain(&request.project).try_for_each(|name| valid_name(name))?;
    let role = Role::from(request.role);
    let scope = Scope { read_only: request.read_only, project: request.project.clone() };
    role.check_scope(&scope).map_err(|error| Problem::from_error(Kind::Invalid, "bad_request", &error))?;
    let own_address =
        || cluster.handle.view().member(NodeId::of(cluster.handle.name()))?.address.parse().ok();
    let (Some(authority), Some(issuer)) = (cluster.handle.authority(), own_address()) else {
        return Err(Problem::new(
            Kind::Unreachable,
            "no_issuer",
            "no node that answered keeps the cluster's authority",
        )
        .next("start the node on which `paddock init` ran, and list it in admin.toml")
        .into());
    };
    let token = Box::new(JoinToken {
        role: role.to_string(),
        name: request.name.clone(),
        scope,
        maker: (maker.name.clone(), maker.serial.0),
        expires: unix_time() + u64::from(request.lasts_seconds),
    });
    let make = |_: &View| Ok(Command::MakeJoinToken { token, clock: Serial::now().0 });
    let committed = cluster.command(key.with(&request), make).await?;
    // A repeat must get the first token, which expires when that does, and ends with its first maker's revocation.
    let (serial, first) = committed.join_token()?;
    let (serial, seconds) = (Serial(serial), first.expires);
    let maker = (Role::Admin.subject(&first.maker.0), Serial(first.maker.1));
    let expires = SystemTime::UNIX_EPOCH + Duration::from_secs(seconds);
    let scope = first.scope.clone();
    let invitation = Invitation { role, name: request.name, serial, maker, expires, issuer, scope };
    Ok(Json(Token { token: authority.invite(invitation).reveal(), serial: serial.0, expires: seconds }))
}

/// List the tokens with which hosts can still join, oldest first
#[utoipa::path(get, path = "/tokens", operation_id = "list_tokens", responses((status = OK, body = [ListedToken])))]
pub(super) async fn tokens(State(cluster): State<Cluster>) -> JsonResult<Vec<ListedToken>> {
    let (view, now) = (cluster.view().await?, SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs());
    let describe = |(serial, token): (u64, &JoinToken)| {
        let JoinToken { role, name, scope: Scope { read_only, project }, maker, expires } = token.clone();
        let has_ended = expires <= now
            || view.is_join_token_withdrawn(serial)
            || view.is_revoked(&Role::Admin.subject(&maker.0), maker.1);
        let role = Role::named(&role).filter(|_| !has_ended)?.into();
        Some(ListedToken { serial, role, name, read_only, project, made_by: maker.0, expires })
    };
    Ok(Json(view.join_tokens().filter_map(describe).collect()))
}

/// List the credentials that have joined, run or used the API
#[utoipa::path(
    get, path = "/credentials", operation_id = "list_credentials", responses((status = OK, body = [ListedCredential]))
)]
pub(super) async fn list(State(cluster): State<Cluster>) -> JsonResult<Vec<ListedCredential>> {
    // The caller's own may have become known only after that view.
    cluster.view().await?;
    let view = cluster.handle.view();
    let describe = |(subject, serial, scope): (&str, u64, &Scope)| {
        let ((role, name), Scope { read_only, project }) = (Role::of_subject(subject)?, scope.clone());
        let revoked = view.is_revoked(subject, serial);
        Some(ListedCredential {
            role: role.into(),
            name: name.to_owned(),
            serial,
            read_only,
            project,
            revoked,
        })
    };
    Ok(Json(view.known_credentials().filter_map(describe).collect()))
}

/// Withdraw one token. Hosts that have joined with it stay
#[utoipa::path(
    delete, path = "/tokens/{serial}",
    params(("serial" = u64, Path), IdempotencyKeyHeader), responses((status = OK))
)]
pub(super) async fn withdraw_token(
    State(cluster): State<Cluster>,
    Path(serial): Path<u64>,
    key: IdempotencyKey,
) -> Result<(), ApiError> {
    cluster.command(key, |_| Ok(Command::WithdrawJoinTokens { serial: Some(serial) })).await.map(drop)
}

/// Withdraw every token made until now. Hosts that have joined stay
#[utoipa::path(delete, path = "/tokens", params(IdempotencyKeyHeader), responses((status = OK)))]
pub(super) async fn withdraw_tokens(
    State(cluster): State<Cluster>,
    key: IdempotencyKey,
) -> Result<(), ApiError> {
    cluster.command(key, |_| Ok(Command::WithdrawJoinTokens { serial: None })).await.map(drop)
}

/// List the subjects whose credentials were revoked
#[utoipa::path(get, path = "/revocations", responses((status = OK, body = [Revocation])))]
pub(super) async fn revocations(State(cluster): State<Cluster>) -> JsonResult<Vec<Revocation>> {
    Ok(Json(revocations_in(&*cluster.view().await?)))
}

/// Show what this node knows of serials and revocations. It needs no quorum
#[utoipa::path(get, path = "/self/credentials", responses((status = OK, body = KnownCredentials)))]
pub(super) async fn known(State(cluster): State<Cluster>) -> JsonResult<KnownCredentials> {
    let view = cluster.handle.view();
    let min_bases =
        view.revoked().map(|(subject, _)| (subject.to_owned(), view.min_basis(subject))).collect();
    Ok(Json(KnownCredentials {
        highest_serial: view.highest_serial(),
        revocations: revocations_in(&view),
        min_bases,
    }))
}

/// Revoke a subject's credentials and the tokens that it made, and cut its open connections
#[utoipa::path(
    post, path = "/revocations", request_body = Revocation,
    params(Unknown, IdempotencyKeyHeader), responses((status = OK, body = Revoked))
)]
pub(super) async fn revoke(
    State(cluster): State<Cluster>,
    Query(Unknown { force }): Query<Unknown>,
    key: IdempotencyKey,
    Json(request): Json<Revocation>,
) -> JsonResult<Revoked> {
    valid_name(&request.name)?;
    // A revocation through the limit leaves all later tokens above it.
    let highest = MAX_SERIAL.max(cluster.view().await?.highest_serial());
    if request.through.is_some_and(|through| through > highest) {
        return Err(Problem::new(Kind::Invalid, "bad_serial", "no credential has so high a serial").into());
    }
    let (role, name) = (Role::from(request.role), &request.name);
    let revoke = |view: &View| {
        if !force && !is_known(view, role, name) {
            return Err(nobody(view, role, name).into());
        }
        let subject = role.subject(name);
        if !force && request.through.is_some_and(|through| is_mistyped(view, &subject, through)) {
            let message =
                format!("{role} {name} is not known to have had that serial, so nobody was shut out");
            let next = "check the serial; for a credential that was never used, add --force";
            return Err(Problem::new(Kind::NotFound, "no_such_serial", message).next(next).into());
        }
        Ok(match request.through {
            Some(through) => Command::Revoke { subject, through },
            None => Command::RevokeAll { subject, clock: Serial::now().0 },
        })
    };
    let committed = cluster.command(key.with(&request), revoke).await?;
    let through = committed.revoked().find(|&(subject, _)| subject == role.subject(name));
    let unaware_nodes = async {
        match role {
            Role::Node => await_nodes(&cluster, committed.last_revocation(), name).await,
            Role::Gateway | Role::Admin => Ok(Vec::new()),
        }
    };
    let departure = async {
        let (host, node) = (GatewayId::of(name), NodeId::of(name));
        match (role, request.through) {
            (Role::Gateway, Some(_)) => {
                await_departure(&cluster, &committed, host, Peer::Gateway(host)).await
            }
            (Role::Node, Some(_)) => await_departure(&cluster, &committed, host, Peer::Node(node)).await,
            _ => Ok(()),
        }
    };
    let (unaware_nodes, ()) = tokio::try_join!(unaware_nodes, departure)?;
    let through = through.map(|(_, through)| through);
    Ok(Json(Revoked { role: request.role, name: request.name, through, unaware_nodes }))
}

/// Waits until a host whose known credentials are all revoked is reported gone, since it gets disks' tokens until then.
/// One that is heard again has a later credential, which the log has not seen.
async fn await_departure(
    cluster: &Cluster,
    committed: &View,
    host: GatewayId,
    peer: Peer,
) -> Result<(), ApiError> {
    /// By then the voters have closed the links of the revoked credential.
    const HANG_UP_TIME: Duration = Duration::from_secs(1);
    let began = Instant::now();
    let is_decided = |view: &View, reports: &Reports| {
        !view.runs_without_known_credential(host)
            || reports
                .get(&peer)
                .is_some_and(|it| it.greatest_age() < began.elapsed().saturating_sub(HANG_UP_TIME))
    };
    if committed.runs_without_known_credential(host) { cluster.await_nodes(is_decided).await } else { Ok(()) }
}

/// Waits up to a lease for the running nodes to install the log up to `position`. Names all that have not, but `revoked`.
async fn await_nodes(cluster: &Cluster, position: Position, revoked: &str) -> Result<Vec<String>, ApiError> {
    let began = Instant::now();
    loop {
        let report = cluster.report(Freshness { last_known: true }).await?;
        let has_heard = |node| report.view.installed_by(node, &report.reports).0 >= position;
        let others = report.view.members().filter(|(_, member)| member.name != revoked);
        let unaware = Vec::from_iter(others.filter(|&(node, _)| !has_heard(node)).map(|(_, member)| member));
        if began.elapsed() >= report.heartbeat_wait() || !unaware.iter().any(|it| it.state.is_present()) {
            return Ok(unaware.into_iter().map(|member| member.name.clone()).collect());
        }
        sleep(POLL_INTERVAL).await;
    }
}

fn revocations_in(view: &View) -> Vec<Revocation> {
    let describe = |(subject, through)| {
        let (role, name) = Role::of_subject(subject)?;
        Some(Revocation { role: role.into(), name: name.to_owned(), through: Some(through) })
    };
    view.revoked().filter_map(describe).collect()
}

/// Whether the subject has enrolled, run or used the API, or a token was made for it.
fn is_known(view: &View, role: Role, name: &str) -> bool {
    let is_node = view.member_named(name).is_some();
    let is_host = match role {
        Role::Node => is_node,
        Role::Gateway => !is_node && view.gateway(GatewayId::of(name)).is_some(),
        Role::Admin => false,
    };
    is_host || view.serial_of(&role.subject(name)).is_some()
}

/// Whether revoking through this serial would spare the subject's latest credential, and is not meant for an earlier one.
fn is_mistyped(view: &View, subject: &str, through: u64) -> bool {
    view.serial_of(subject) > Some(through) && !view.has_had_serial(subject, through)
}

fn nobody(view: &View, role: Role, name: &str) -> Problem {
    let message = format!("the cluster knows no {role} named {name}, so nobody was shut out");
    let problem = Problem::new(Kind::NotFound, "no_such_subject", message);
    match [Role::Node, Role::Gateway, Role::Admin].into_iter().find(|&role| is_known(view, role, name)) {
        Some(role) => problem.next(format!("paddock credential revoke {role} {name}")),
        None => problem.next("check the name; for an unused credential from `credential issue`, add --force"),
    }
}

fn valid_name(name: &str) -> Result<(), Problem> {
    check_name(name).map_err(|error| Problem::from_error(Kind::Invalid, "bad_name", &error))
}
