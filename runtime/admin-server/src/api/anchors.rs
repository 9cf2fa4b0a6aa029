//! Tells clients where else to ask, and keeps those of a copy of the cluster from this one (address rule).

use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use paddock_admin_types::{ANCHOR_HEADER, KNOWN_ANCHOR_HEADER, Kind, NODES_HEADER, OTHER_HISTORY, Problem};
use paddock_consensus::{Anchor, anchor_of, serves_anchor, serves_as_contact};
use paddock_daemon::Handle;
use paddock_types::NodeId;

use super::ApiError;
use super::cluster::no_quorum;

/// The voters suit a client: they are few, they are spread over the zones, and the cluster replaces those that fail.
pub(super) async fn guard(
    State(handle): State<Handle>,
    request: Request,
    next: Next,
) -> Result<impl IntoResponse, ApiError> {
    let (name, address) = (handle.name(), handle.address().expect("only a node has the API").to_string());
    let node = NodeId::of(name);
    if shown(&request, ANCHOR_HEADER)?.is_some_and(|it| !serves_anchor(&handle.view(), node, &address, it)) {
        return Err(other_history(name).into());
    }
    if shown(&request, KNOWN_ANCHOR_HEADER)?.is_some_and(|it| !serves_as_contact(&handle.view(), node, it)) {
        return Err(newly_placed(name).into());
    }

    let mut response: Response = next.run(request).await;
    let view = handle.view();
    let anchor = anchor_of(&view, node, &address);
    let mut voters =
        Vec::from_iter(view.voters().filter_map(|voter| Some(view.member(voter)?.address.as_str())));
    if anchor == Anchor::NOWHERE {
        voters.clear();
        if response.status() == StatusCode::SERVICE_UNAVAILABLE {
            response = ApiError(misplaced(name, &address)).into_response();
        }
    }
    Ok(([(NODES_HEADER, voters.join(" ")), (ANCHOR_HEADER, anchor.to_string())], response))
}

fn shown(request: &Request, header: &str) -> Result<Option<Anchor>, Problem> {
    let Some(value) = request.headers().get(header) else { return Ok(None) };
    value.to_str().ok().and_then(|it| it.parse().ok()).map(Some).ok_or_else(|| {
        Problem::new(Kind::Invalid, "bad_request", format!("the header {header} is malformed"))
            .next("send it as an earlier answer had it")
    })
}

fn newly_placed(name: &str) -> Problem {
    Problem::new(Kind::Unreachable, "newly_placed", format!("{name} may be a copy"))
        .because("it has come to this address since this client last heard its cluster")
        .next("take the address out of admin.toml; if it is of the cluster that you mean, delete the file under `remember`")
}

fn other_history(name: &str) -> Problem {
    Problem::new(
        Kind::Unreachable,
        OTHER_HISTORY,
        format!("{name} lacks the history that this client has seen"),
    )
    .because("it is behind, or only one of the two belongs to a copy of the cluster")
    .next("list running nodes of the cluster that you mean under `nodes` in admin.toml")
}

fn misplaced(name: &str, address: &str) -> Problem {
    no_quorum()
        .because(format!("{name} runs at {address}, which is not its recorded address, so it names no other node"))
        .next(format!(
            "paddock status; if only {name} has moved, list another node in admin.toml, and run `paddock node address {name} {address}`"
        ))
}
