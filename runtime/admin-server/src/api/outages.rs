//! Who gets an answer without a quorum.
//!
//! A node without a quorum cannot know whether an admin has been revoked. So it answers only an admin who can also
//! sign the request with a node's credential, and whom no revocation of an admin could keep out anyway.
//! Others learn only which voters are silent.

use std::mem;

use axum::Extension;
use axum::body::Bytes;
use axum::extract::{FromRequest, Query, Request, State};
use axum::middleware::Next;
use axum::response::Response;
use paddock_admin_types::{Kind, NODE_SIGNATURE_HEADER, Problem};
use paddock_consensus::{QuorumStatus, VoterState};
use paddock_credentials::{Identity, SignedRequest};
use paddock_membership::View;
use paddock_membership::words::{list, natural};

use super::ApiError;
use super::cluster::{Cluster, Freshness, no_quorum};

const NEXT: &str = "run the command as root on a node's host, with admin.toml beside node.pem";

/// Guards the routes that put nothing in the log. The log itself refuses a revoked caller of the others.
pub(super) async fn guard(
    State(cluster): State<Cluster>,
    Extension(caller): Extension<Identity>,
    mut request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let path = request.uri().path().to_owned();
    let asks_for_last_known = Query::<Freshness>::try_from_uri(request.uri()).is_ok_and(|it| it.last_known);
    if asks_for_last_known || path.starts_with("/v1/self/") || path.starts_with("/v1/page/") {
        let is_proven = has_node_credential(&cluster, &caller, &mut request).await?;
        let status = cluster.quorum_status().await?;
        if !is_proven && status.leader.is_none() {
            return Err(outage(&status, &cluster.handle.view()).into());
        }
        if !is_proven && path == "/v1/self/force-quorum" {
            let message = "only an admin who can read a node's credential may force a quorum";
            return Err(Problem::new(Kind::Invalid, "no_node_credential", message).next(NEXT).into());
        }
    }
    Ok(next.run(request).await)
}

/// The body of `force-quorum` names the voters' present processes, so its signature is of no use in a later outage.
async fn has_node_credential(
    cluster: &Cluster,
    caller: &Identity,
    request: &mut Request,
) -> Result<bool, Problem> {
    let Some(signature) = request.headers().get(NODE_SIGNATURE_HEADER).cloned() else {
        return Ok(false);
    };
    let body = Bytes::from_request(Request::new(mem::take(request.body_mut())), &())
        .await
        .map_err(|error| Problem::new(Kind::Invalid, "bad_request", error))?;
    *request.body_mut() = body.clone().into();
    let path = request.uri().path_and_query().map_or("", |it| it.as_str());
    let signed = SignedRequest { caller, method: request.method().as_str(), path, body: &body };
    Ok(signature.to_str().is_ok_and(|signature| cluster.handle.accepts_node_signature(&signed, signature)))
}

fn outage(status: &QuorumStatus, view: &View) -> Problem {
    let silent = status.voters.iter().filter(|(_, state)| *state == VoterState::Silent);
    let mut silent = Vec::from_iter(silent.map(|&(voter, _)| view.name_of(voter)));
    silent.sort_by(|a, b| natural(a).cmp(&natural(b)));
    let (cause, cure) = match silent.as_slice() {
        [] => ("the voters run, and have no leader".to_owned(), "they may wait for paddock force-quorum"),
        silent => (format!("these voters are silent: {}", list(silent)), "start the silent voters"),
    };
    no_quorum().because(cause).next(format!("{cure}; to see or do more, {NEXT}"))
}
