//! Listing nodes, changing them, and previewing how much data a change would move.

use axum::Json;
use axum::extract::{Path, Query, State};
use paddock_admin_types::{
    Intent, JoinPreview, Kind, NewNode, Node, NodeChange, NodeState, Preview, Problem,
};
use paddock_credentials::Serial;
use paddock_membership::words::{self, natural};
use paddock_membership::{self as membership, Command, Disk, Member, MemberState, StoreReport, View};
use paddock_types::{GatewayId, NodeId, Peer};
use serde::Deserialize;
use utoipa::IntoParams;

use super::cluster::{Cluster, ClusterReport, Freshness, IdempotencyKey, IdempotencyKeyHeader, run_blocking};
use super::{ApiError, JsonResult};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Removal {
    /// Remove the node although it may have the last good copy of damaged blocks, and let no move wait for it.
    #[serde(default)]
    force: bool,
}

/// List every node, in order of name
#[utoipa::path(
    get, path = "/nodes", operation_id = "list_nodes",
    params(Freshness), responses((status = OK, body = [Node]))
)]
pub(super) async fn list(
    State(cluster): State<Cluster>,
    Query(freshness): Query<Freshness>,
) -> JsonResult<Vec<Node>> {
    Ok(Json(nodes_in(&cluster.report(freshness).await?)))
}

pub(crate) fn nodes_in(report: &ClusterReport) -> Vec<Node> {
    let mut nodes: Vec<Node> =
        report.view.members().map(|(node, member)| describe(report, node, member)).collect();
    nodes.sort_by(|a, b| natural(&a.name).cmp(&natural(&b.name)));
    nodes
}

/// Drain or remove a node, or change its weight, zone or pool
#[utoipa::path(
    patch, path = "/nodes/{name}", operation_id = "change_node", request_body = NodeChange,
    params(("name" = String, Path), Removal, IdempotencyKeyHeader), responses((status = OK))
)]
pub(super) async fn change(
    State(cluster): State<Cluster>,
    Path(name): Path<String>,
    Query(Removal { force }): Query<Removal>,
    key: IdempotencyKey,
    Json(change): Json<NodeChange>,
) -> Result<(), ApiError> {
    let key = key.with(&change);
    let make = |view: &View| {
        let command = command(view, &name, change, force)?;
        if let Command::RemoveNode { node, force: false, .. } = command {
            view.check_loss_of_node(node)?;
            check_guests(view, node)?;
        }
        Ok(command)
    };
    cluster.command(key, make).await.map(drop)
}

/// A removed node exits, and the guests of its gateway would then wait for good.
fn check_guests(view: &View, node: NodeId) -> Result<(), Problem> {
    let name = view.name_of(node);
    let host = GatewayId::of(&name);
    let is_used = |disk: &&Disk| {
        let readers = disk.history.snapshots.iter().flat_map(|it| view.owners().readers_of(it.id));
        disk.ownership.attachments().chain(readers).any(|it| it.host == host && it.protects())
    };
    let used = Vec::from_iter(view.disks().filter(is_used).map(|disk| disk.name.to_string()));
    if used.is_empty() || !view.is_host_present(node) {
        return Ok(());
    }
    Err(Problem::new(Kind::Unsafe, "unsafe_to_remove", format!("cannot remove {name}"))
        .because(format!("its gateway would end with it, and serves {}", words::list(&used)))
        .next(format!("migrate or stop those VMs, and remove their tokens; paddock node drain {name} moves its data meanwhile")))
}

/// Whether the node's removal is complete.
fn is_removed(view: &View, node: NodeId) -> bool {
    view.has_left_for_good(node) && view.host_slot_count(node) == 0
}

/// Show how much a change would move, without making it
#[utoipa::path(
    post, path = "/nodes/{name}/previews", request_body = NodeChange,
    params(("name" = String, Path)), responses((status = OK, body = Preview))
)]
pub(super) async fn preview(
    State(cluster): State<Cluster>,
    Path(name): Path<String>,
    Json(change): Json<NodeChange>,
) -> JsonResult<Preview> {
    let report = cluster.report(Freshness::default()).await?;
    // Whether a removal needs force is for the removal itself to say.
    let command = command(&report.view, &name, change, true)?;
    let preview =
        run_blocking(move || paddock_health::Preview::of(&report.view, &report.reports, &command)).await?;
    Ok(Json(describe_preview(preview)))
}

/// Show how much would move if this node joined
#[utoipa::path(post, path = "/join-previews", request_body = NewNode, responses((status = OK, body = JoinPreview)))]
pub(super) async fn preview_join(
    State(cluster): State<Cluster>,
    Json(node): Json<NewNode>,
) -> JsonResult<JoinPreview> {
    let ClusterReport { view, reports, .. } = cluster.report(Freshness::default()).await?;
    let NewNode { name, zone, weight, capacity_bytes, pool } = node;
    if view.member_named(&name).is_some_and(|(node, _)| !is_removed(&view, node)) {
        let problem =
            Problem::new(Kind::Conflict, "node_exists", format!("there is a node named {name} already"));
        return Err(problem
            .next("choose another name; to give that one a new drive, paddock node replace-drive")
            .into());
    }
    if pool.is_none() && view.has_several_pools() {
        let problem = Problem::new(Kind::Invalid, "pool_needed", format!("{name} needs a pool"));
        return Err(problem
            .because("the cluster has several")
            .next("paddock pool list, and add --pool")
            .into());
    }
    let zone = zone.unwrap_or_default();
    let preview = move || {
        paddock_health::Preview::of_join(
            &view,
            &reports,
            &name,
            (&zone, pool.as_deref()),
            weight,
            capacity_bytes,
        )
    };
    let preview = run_blocking(preview).await?;
    let [earlier_room_bytes, room_bytes] = preview.room_bytes;
    Ok(Json(JoinPreview { moves: describe_preview(preview), room_bytes, earlier_room_bytes }))
}

pub(super) fn describe_preview(preview: paddock_health::Preview) -> Preview {
    let paddock_health::Preview { copies, bytes, fits, .. } = preview;
    Preview { copies, bytes, fits }
}

pub(super) fn describe_state(state: MemberState) -> NodeState {
    match state {
        MemberState::Up => NodeState::Up,
        MemberState::CatchingUp => NodeState::CatchingUp,
        MemberState::Away => NodeState::Away,
        MemberState::Out => NodeState::Out,
    }
}

pub(super) fn find_node(view: &View, name: &str) -> Result<NodeId, Problem> {
    view.member_named(name).map(|(node, _)| node).ok_or_else(|| Problem::no_such_node(name))
}

fn command(view: &View, name: &str, change: NodeChange, force: bool) -> Result<Command, Problem> {
    let node = find_node(view, name)?;
    if matches!(change, NodeChange::Intent(Intent::Serve | Intent::Drain)) && is_removed(view, node) {
        return Err(Problem::new(
            Kind::Conflict,
            "node_removed",
            format!("{name} has been removed for good"),
        )
        .next(format!("to let it join anew with an empty folder, paddock node add {name}")));
    }
    Ok(match change {
        NodeChange::Intent(Intent::Serve) => Command::SetIntent { node, intent: membership::Intent::Serve },
        NodeChange::Intent(Intent::Drain) => Command::SetIntent { node, intent: membership::Intent::Drain },
        NodeChange::Intent(Intent::Remove) => Command::RemoveNode { node, force, clock: Serial::now().0 },
        NodeChange::Weight(weight) => Command::SetWeight { node, weight },
        NodeChange::Zone(zone) => Command::SetZone { node, zone },
        NodeChange::Pool(pool) => Command::SetPool { node, pool },
    })
}

fn describe(report: &ClusterReport, node: NodeId, member: &Member) -> Node {
    let heard = report.reports.get(&Peer::Node(node)).map(|heard| &heard.report.stores);
    let working =
        || report.view.drives_of(node).filter(|(_, drive)| drive.outage.is_none() && !drive.is_removed());
    let sum = |of: fn(&StoreReport) -> u64| {
        working().filter_map(|(id, _)| Some(of(&heard?.get(id)?))).reduce(u64::saturating_add)
    };
    Node {
        name: member.name.clone(),
        zone: member.zone.clone(),
        pool: report.view.pool_name(member.pool).to_owned(),
        weight: member.weight,
        address: member.address.clone(),
        state: describe_state(member.state),
        intent: match member.intent {
            membership::Intent::Serve => Intent::Serve,
            membership::Intent::Drain => Intent::Drain,
            membership::Intent::Remove => Intent::Remove,
        },
        rejoin_epoch: member.rejoin_epoch.0,
        session: format!("{:016x}", member.session.0),
        voter: report.voter_state(node),
        slots: report.view.host_slot_count(node),
        stand_in_slots: report.view.host_stand_in_count(node),
        rebuilding: report.view.drives_of(node).any(|(drive, _)| report.view.has_incomplete_copies(drive)),
        backs_damaged_copies: report
            .view
            .drives_of(node)
            .any(|(drive, _)| report.view.backs_damaged_copies(drive)),
        kept_drive_numbers: (report.view.drives_of(node))
            .filter(|&(id, drive)| drive.is_removed() && report.view.may_return(id))
            .map(|(id, _)| id.number())
            .collect(),
        has_zone_conflicts: report.view.has_zone_conflicts(node),
        used_bytes: sum(|store| store.used_bytes),
        capacity_bytes: sum(|store| store.capacity_bytes),
        grace_left_seconds: (member.state == MemberState::Away)
            .then(|| report.view.grace_left(member).as_secs()),
        maintenance_reservation_left_seconds: member
            .maintenance
            .map(|held| held.lasts.saturating_sub(held.elapsed).as_secs()),
        maintenance_reservation_id: member.maintenance.map(|held| held.id.0),
    }
}
