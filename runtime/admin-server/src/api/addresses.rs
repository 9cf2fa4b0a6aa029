//! Recording that a node has moved. Until then the others take it for a copy (address rule).

use std::net::SocketAddr;

use axum::Json;
use axum::extract::{Path, State};
use paddock_admin_types::{Kind, NodeAddress, Problem};
use paddock_membership::{Event, ProposalId, Refusal, View};

use super::ApiError;
use super::cluster::{Cluster, no_quorum};
use super::nodes::find_node;

/// Record the new address of a node that no longer runs at its old one
#[utoipa::path(
    put, path = "/nodes/{name}/address", operation_id = "set_node_address", request_body = NodeAddress,
    params(("name" = String, Path)), responses((status = OK))
)]
pub(super) async fn set(
    State(cluster): State<Cluster>,
    Path(name): Path<String>,
    Json(NodeAddress { address }): Json<NodeAddress>,
) -> Result<(), ApiError> {
    let view = cluster.view().await?;
    let Some(event) = change_of_address(&view, &name, &address)? else { return Ok(()) };
    cluster.note(format!("node address {name} {address}")).await?;
    match cluster.commit(ProposalId(rand::random()), event).await.ok_or_else(no_quorum)? {
        // Another request has recorded an address meanwhile, or the node has rejoined.
        Err(Refusal::Stale) if change_of_address(&cluster.handle.view(), &name, &address)?.is_none() => {
            Ok(())
        }
        outcome => Ok(outcome?),
    }
}

/// `None` if the address is recorded already.
fn change_of_address(view: &View, name: &str, address: &str) -> Result<Option<Event>, Problem> {
    let node = find_node(view, name)?;
    let member = view.member(node).expect("it was just found");
    let refusal = |kind, code| Problem::new(kind, code, format!("cannot move {name} to {address}"));
    let is_loopback = member.address.parse().is_ok_and(|old: SocketAddr| old.ip().is_loopback());
    let is_reachable = |new: &SocketAddr| {
        let ip = new.ip();
        new.port() != 0 && !ip.is_unspecified() && !ip.is_multicast() && (is_loopback || !ip.is_loopback())
    };
    let Some(address) = address.parse().ok().filter(is_reachable).map(|it| it.to_string()) else {
        return Err(refusal(Kind::Invalid, "bad_address")
            .because("that is no IP address and port at which other nodes can reach it")
            .next("give the `address` of its node.toml, such as 10.0.0.4:7400"));
    };
    if member.address == address {
        return Ok(None);
    }
    let mut running = view.members().filter(|(_, it)| it.state.is_present());
    if let Some((_, other)) = running.find(|&(id, it)| id == node || it.address == address) {
        return Err(refusal(Kind::Conflict, "node_runs")
            .because(format!("{} runs at {}", other.name, other.address))
            .next(format!("stop {}, and repeat this once paddock node list shows it as away", other.name)));
    }
    Ok(Some(Event::ChangeAddress { node, rejoin_epoch: member.rejoin_epoch, address }))
}
