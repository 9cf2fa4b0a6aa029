//! Join tokens, which let hosts in, and revocations, which shut them out.

use std::time::{Duration, SystemTime};

use axum::Json;
use axum::extract::{Path, State};
use paddock_admin_types::{Kind, NewToken, Problem, Revocation, Token};
use paddock_credentials::{Invitation, Role, Serial, check_name};
use paddock_membership::{Command, View};
use paddock_types::NodeId;

use super::cluster::{Cluster, IdempotencyKey, IdempotencyKeyHeader};
use super::{ApiError, JsonResult};

/// Make a token with which hosts can join. Only a node that keeps the authority can; the others answer 503
#[utoipa::path(post, path = "/tokens", request_body = NewToken, responses((status = OK, body = Token)))]
pub(super) async fn create_token(
    State(cluster): State<Cluster>,
    Json(request): Json<NewToken>,
) -> JsonResult<Token> {
    if let Some(name) = &request.name {
        valid_name(name)?;
    }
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
    let expires = SystemTime::now() + Duration::from_secs(request.lasts_seconds.into());
    let serial = Serial::now();
    let invitation = Invitation { role: request.role.into(), name: request.name, serial, expires, issuer };
    let expires = expires.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs();
    Ok(Json(Token { token: authority.invite(invitation).reveal(), serial: serial.0, expires }))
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
    cluster.command(key, |_| Ok(Command::WithdrawTokens { from: serial, through: serial })).await.map(drop)
}

/// Withdraw every token made until now. Hosts that have joined stay
#[utoipa::path(delete, path = "/tokens", params(IdempotencyKeyHeader), responses((status = OK)))]
pub(super) async fn withdraw_tokens(
    State(cluster): State<Cluster>,
    key: IdempotencyKey,
) -> Result<(), ApiError> {
    cluster
        .command(key, |_| Ok(Command::WithdrawTokens { from: 0, through: Serial::now().0 }))
        .await
        .map(drop)
}

/// List the subjects whose credentials were revoked
#[utoipa::path(get, path = "/revocations", responses((status = OK, body = [Revocation])))]
pub(super) async fn revocations(State(cluster): State<Cluster>) -> JsonResult<Vec<Revocation>> {
    let describe = |(subject, through)| {
        let (role, name) = Role::of_subject(subject)?;
        Some(Revocation { role: role.into(), name: name.to_owned(), through: Some(through) })
    };
    Ok(Json(cluster.view().await?.revoked().filter_map(describe).collect()))
}

/// Revoke a subject's credentials, and cut its open connections
#[utoipa::path(
    post, path = "/revocations", request_body = Revocation,
    params(IdempotencyKeyHeader), responses((status = OK))
)]
pub(super) async fn revoke(
    State(cluster): State<Cluster>,
    key: IdempotencyKey,
    Json(request): Json<Revocation>,
) -> Result<(), ApiError> {
    valid_name(&request.name)?;
    let revoke = |_: &View| {
        // A serial in the future would bar the name until then, and a revocation cannot be undone.
        let through = request.through.unwrap_or(u64::MAX).min(Serial::now().0);
        Ok(Command::Revoke { subject: Role::from(request.role).subject(&request.name), through })
    };
    cluster.command(key.with(&request), revoke).await.map(drop)
}

fn valid_name(name: &str) -> Result<(), Problem> {
    check_name(name).map_err(|error| Problem::from_error(Kind::Invalid, "bad_name", &error))
}
