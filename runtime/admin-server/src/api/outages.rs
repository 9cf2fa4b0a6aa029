//! Who gets an answer without a quorum.
//!
//! A node without a quorum cannot know whether an admin has been revoked. So it answers only an admin who can also
//! read a node's credential, and whom no revocation could keep out anyway. Others learn only which voters are silent.

use axum::extract::{Query, Request, State};
use axum::middleware::Next;
use axum::response::Response;
use paddock_admin_types::{Kind, NODE_PROOF_HEADER, Problem};
use paddock_consensus::{QuorumStatus, VoterState};
use paddock_membership::View;
use paddock_membership::words::{list, natural};

use super::ApiError;
use super::cluster::{Cluster, Freshness, no_quorum};

const NEXT: &str = "run the command as root on a node's host, with admin.toml beside node.pem";

/// Guards the routes that put nothing in the log. The log itself refuses a revoked caller of the others.
pub(super) async fn guard(
    State(cluster): State<Cluster>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let path = request.uri().path();
    let asks_for_last_known = Query::<Freshness>::try_from_uri(request.uri()).is_ok_and(|it| it.last_known);
    if asks_for_last_known || path.starts_with("/v1/self/") || path.starts_with("/v1/page/") {
        let proof = request.headers().get(NODE_PROOF_HEADER);
        let is_proven = proof.is_some_and(|proof| cluster.handle.accepts_node_proof(proof.as_bytes()));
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

fn outage(status: &QuorumStatus, view: &View) -> Problem {
    let silent = status.voters.iter().filter(|(_, state)| *state == VoterState::Silent);
    let mut silent = Vec::from_iter(silent.map(|&(voter, _)| view.name_of(voter)));
    silent.sort_by(|a, b| natural(a).cmp(&natural(b)));
    let cause = match silent.as_slice() {
        [] => "the voters run, and have no leader".to_owned(),
        silent => format!("these voters are silent: {}", list(silent)),
    };
    no_quorum().because(cause).next(format!("start the silent voters; to see or do more, {NEXT}"))
}
