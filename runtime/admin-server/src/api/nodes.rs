use axum::Json;
use axum::extract::{Path, Query, State};
use paddock_admin_types::{Intent, Kind, NewNode, Node, NodeChange, NodeState, Preview, Problem};
use paddock_membership::words::natural;
use paddock_membership::{self as membership, Command, Member, MemberState, View};
use paddock_types::{NodeId, Peer};

use super::cluster::{Cluster, Freshness, Key, KeyHeader, Survey, run_blocking};
use super::{Answer, ApiError};

/// List every node, in order of name
#[utoipa::path(
    get, path = "/nodes", operation_id = "list_nodes",
    params(Freshness), responses((status = OK, body = [Node]))
)]
pub(super) async fn list(
    State(cluster): State<Cluster>,
    Query(freshness): Query<Freshness>,
) -> Answer<Vec<Node>> {
    Ok(Json(nodes_in(&cluster.survey(freshness).await?)))
}

pub(crate) fn nodes_in(survey: &Survey) -> Vec<Node> {
    let mut nodes: Vec<Node> =
        survey.view.members().map(|(node, member)| describe(survey, node, member)).collect();
    nodes.sort_by(|a, b| natural(&a.name).cmp(&natural(&b.name)));
    nodes
}

/// Drain or remove a node, or change its weight or zone
#[utoipa::path(
    patch, path = "/nodes/{name}", operation_id = "change_node",
    params(("name" = String, Path), KeyHeader), responses((status = OK))
)]
pub(super) async fn change(
    State(cluster): State<Cluster>,
    Path(name): Path<String>,
    key: Key,
    Json(change): Json<NodeChange>,
) -> Result<(), ApiError> {
    cluster.command(key.with(&change), |view| Ok(command(named(view, &name)?, change))).await.map(drop)
}

/// Show how much a change would move, without making it
#[utoipa::path(
    post, path = "/nodes/{name}/previews",
    params(("name" = String, Path)), responses((status = OK, body = Preview))
)]
pub(super) async fn preview(
    State(cluster): State<Cluster>,
    Path(name): Path<String>,
    Json(change): Json<NodeChange>,
) -> Answer<Preview> {
    let survey = cluster.survey(Freshness::default()).await?;
    let command = command(named(&survey.view, &name)?, change);
    let preview =
        run_blocking(move || membership::Preview::of(&survey.view, &survey.reports, &command)).await?;
    Ok(Json(describe_preview(preview)))
}

/// Show how much would move if this node joined
#[utoipa::path(post, path = "/join-previews", request_body = NewNode, responses((status = OK, body = Preview)))]
pub(super) async fn preview_join(
    State(cluster): State<Cluster>,
    Json(node): Json<NewNode>,
) -> Answer<Preview> {
    let Survey { view, reports, .. } = cluster.survey(Freshness::default()).await?;
    let NewNode { name, zone, weight } = node;
    if view.member_named(&name).is_some() {
        let problem =
            Problem::new(Kind::Conflict, "node_exists", format!("there is a node named {name} already"));
        return Err(problem
            .next("choose another name; to give that one a new disk, paddock node replace-drive")
            .into());
    }
    let zone = zone.unwrap_or_default();
    let preview =
        run_blocking(move || membership::Preview::of_join(&view, &reports, &name, &zone, weight)).await?;
    Ok(Json(describe_preview(preview)))
}

pub(super) fn describe_preview(preview: membership::Preview) -> Preview {
    let membership::Preview { copies, bytes, fits } = preview;
    Preview { copies, bytes, fits }
}

pub(super) fn named(view: &View, name: &str) -> Result<NodeId, Problem> {
    view.member_named(name).map(|(node, _)| node).ok_or_else(|| Problem::no_such_node(name))
}

fn command(node: NodeId, change: NodeChange) -> Command {
    match change {
        NodeChange::Intent(intent) => {
            let intent = match intent {
                Intent::Serve => membership::Intent::Serve,
                Intent::Drain => membership::Intent::Drain,
                Intent::Remove => membership::Intent::Remove,
            };
            Command::SetIntent { node, intent }
        }
        NodeChange::Weight(weight) => Command::SetWeight { node, weight },
        NodeChange::Zone(zone) => Command::SetZone { node, zone },
    }
}

fn describe(survey: &Survey, node: NodeId, member: &Member) -> Node {
    let store = survey.reports.get(&Peer::Node(node)).and_then(|heard| heard.report.store);
    Node {
        name: member.name.clone(),
        zone: member.zone.clone(),
        weight: member.weight,
        address: member.address.clone(),
        state: match member.state {
            MemberState::Up => NodeState::Up,
            MemberState::CatchingUp => NodeState::CatchingUp,
            MemberState::Away => NodeState::Away,
            MemberState::Out => NodeState::Out,
        },
        intent: match member.intent {
            membership::Intent::Serve => Intent::Serve,
            membership::Intent::Drain => Intent::Drain,
            membership::Intent::Remove => Intent::Remove,
        },
        rejoin_epoch: member.rejoin_epoch.0,
        voter: survey.voter_of(node),
        slots: survey.view.slot_count(node),
        used_bytes: store.map(|store| store.used_bytes),
        capacity_bytes: store.map(|store| store.capacity_bytes),
        grace_left_seconds: (member.state == MemberState::Away)
            .then(|| survey.view.grace_left(member).as_secs()),
        maintenance_reservation_left_seconds: member
            .maintenance
            .map(|held| held.lasts.saturating_sub(held.elapsed).as_secs()),
    }
}
