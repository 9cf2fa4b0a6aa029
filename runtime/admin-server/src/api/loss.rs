//! Showing what has been lost, and accepting that.

use std::num::NonZeroU16;
use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::{Path, Query, State};
use paddock_admin_types::{Kind, Loss, LossAcceptance, Problem};
use paddock_credentials::Serial;
use paddock_membership::words::natural;
use paddock_membership::{Command, LossPlan, View};
use paddock_types::{NodeId, Position};
use serde::Deserialize;
use utoipa::IntoParams;

use super::cluster::{Cluster, IdempotencyKey, IdempotencyKeyHeader, run_blocking};
use super::disks::find_disk;
use super::nodes::find_node;
use super::{ApiError, JsonResult};

/// Begins the fingerprint of a loss of entries.
const LOST_CHANGES_PREFIX: &str = "changes-";
/// How long an acceptance waits for the drives that it lets rejoin.
const REJOIN_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Named {
    /// Only the slots of these nodes, separated by commas. Those that are absent count as removed.
    #[serde(default)]
    nodes: String,
    /// Instead, every slot with two whole copies on running drives. No client is cut off, and no node is removed.
    #[serde(default)]
    whole_copies: bool,
}

/// Show what accepting a loss would give up
#[utoipa::path(
    get, path = "/loss", operation_id = "loss",
    params(Named), responses((status = OK, body = Loss))
)]
pub(super) async fn show(State(cluster): State<Cluster>, Query(named): Query<Named>) -> JsonResult<Loss> {
    let view = cluster.view().await?;
    let nodes = find_nodes(&view, named.nodes.split_terminator(','))?;
    check_scope(!nodes.is_empty(), named.whole_copies)?;
    let plan = move |view: &View| {
        if named.whole_copies { Ok(view.plan_whole_copies()) } else { view.plan_loss(&nodes) }
    };
    let loss = move || plan(&view).map(|plan| next_loss(&view, &plan));
    Ok(Json(run_blocking(loss).await??))
}

/// A drive that was set aside is out only because the cluster has kept it out, and its slots are whole. So it is given up
/// only if its node is named.
fn next_loss(view: &View, plan: &LossPlan) -> Result<Loss, Problem> {
    if let Some(changes) = lost_changes(view, plan) {
        return Ok(changes);
    }
    let mut unnamed = plan.given_up.iter().filter(|drive| !plan.named.contains(&drive.host()));
    if let Some(&drive) = unnamed.clone().find(|&&drive| view.awaits_release(drive)) {
        let name = view.drive_label(drive);
        return Err(Problem::new(Kind::Unsafe, "drive_set_aside", "no slot is given up yet")
            .because(format!("{name} has copies of the lost slots, and is set aside since an earlier loss"))
            .next(format!("export its blocks if you may need them; then paddock drive release {name}")));
    }
    let Some(drive) = unnamed.find(|&&drive| view.is_still_aside(drive)) else {
        return Ok(describe(view, plan));
    };
    let node = view.name_of(drive.host());
    Err(Problem::new(Kind::Unsafe, "drive_set_aside", "no slot is given up yet")
        .because(format!("a drive of {node} was set aside, and has yet to rejoin with its data"))
        .next(format!(
            "start {node}, and repeat this once it is up; if it is gone for good, add --node {node}"
        )))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Consent {
    /// The caller has seen `hosts_with_lost_changes`. Such a loss lists no slot, so it could pass for no loss at all.
    #[serde(default)]
    lost_changes: bool,
}

/// Accept a loss, unless it has changed since it was shown
#[utoipa::path(
    post, path = "/loss/accept", operation_id = "accept_loss", request_body = LossAcceptance,
    params(IdempotencyKeyHeader, Consent), responses((status = OK))
)]
pub(super) async fn accept(
    State(cluster): State<Cluster>,
    key: IdempotencyKey,
    Query(consent): Query<Consent>,
    Json(acceptance): Json<LossAcceptance>,
) -> Result<(), ApiError> {
    if let Some(through) = acceptance.fingerprint.strip_prefix(LOST_CHANGES_PREFIX) {
        if !consent.lost_changes {
            let message = "the cluster has lost changes, and this request does not say that it accepts that";
            let next = "upgrade the paddock command, or add ?lost_changes=true";
            return Err(Problem::new(Kind::Invalid, "lost_changes", message).next(next).into());
        }
        let through = Position(parse_fingerprint(through)?);
        let command = |_: &View| Ok(Command::AcceptLostEntries { through });
        cluster.command(key.with(&acceptance), command).await?;
        // The caller next asks which slots are lost, and only the drives' rejoins show that.
        let deadline = Instant::now() + REJOIN_TIMEOUT;
        while cluster.handle.view().awaits_accepted_drives() && Instant::now() < deadline {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        return Ok(());
    }
    let fingerprint = parse_fingerprint(&acceptance.fingerprint)?;
    let whole_copies = acceptance.whole_copies;
    check_scope(!acceptance.nodes.is_empty(), whole_copies)?;
    let command = |view: &View| {
        let nodes = find_nodes(view, acceptance.nodes.iter().map(String::as_str))?;
        Ok(Command::AcceptLoss { nodes, whole_copies, fingerprint, clock: Serial::now().0 })
    };
    cluster.command(key.with(&acceptance), command).await.map(drop)
}

/// Say that the disk has been checked or restored, so that it loses the mark `may_have_lost_data` and admits new clients
#[utoipa::path(
    post, path = "/disks/{name}/loss-acknowledgement", operation_id = "acknowledge_loss",
    params(("name" = String, Path), IdempotencyKeyHeader), responses((status = OK))
)]
pub(super) async fn acknowledge(
    State(cluster): State<Cluster>,
    Path(name): Path<String>,
    key: IdempotencyKey,
) -> Result<(), ApiError> {
    let command = |view: &View| Ok(Command::AcknowledgeLoss { disk: Some(find_disk(view, &name)?.id) });
    cluster.command(key, command).await.map(drop)
}

/// The same for every disk
#[utoipa::path(
    post, path = "/loss/acknowledgement", operation_id = "acknowledge_all_losses",
    params(IdempotencyKeyHeader), responses((status = OK))
)]
pub(super) async fn acknowledge_all(
    State(cluster): State<Cluster>,
    key: IdempotencyKey,
) -> Result<(), ApiError> {
    cluster.command(key, |_| Ok(Command::AcknowledgeLoss { disk: None })).await.map(drop)
}

/// Let a drive that was given up rejoin. It then erases the last copies of any lost writes
#[utoipa::path(
    post, path = "/nodes/{name}/drives/{number}/release", operation_id = "release_drive",
    params(("name" = String, Path), ("number" = u16, Path), IdempotencyKeyHeader), responses((status = OK))
)]
pub(super) async fn release_drive(
    State(cluster): State<Cluster>,
    Path((name, number)): Path<(String, NonZeroU16)>,
    key: IdempotencyKey,
) -> Result<(), ApiError> {
    let command = |view: &View| {
        let node = find_node(view, &name)?;
        let drive = view.unreleased_drives().find(|it| (it.host(), it.number()) == (node, number.get()));
        let refusal = || {
            Problem::new(Kind::Conflict, "not_set_aside", format!("cannot release {name}/{number}"))
                .because("it has not returned after accept-loss gave it up")
                .next("paddock status")
        };
        Ok(Command::ReleaseDrive { drive: drive.ok_or_else(refusal)? })
    };
    cluster.command(key, command).await.map(drop)
}

fn parse_fingerprint(text: &str) -> Result<u64, Problem> {
    u64::from_str_radix(text, 16).map_err(|_| {
        Problem::new(Kind::Invalid, "bad_fingerprint", "that is no fingerprint of a loss").next("GET /loss")
    })
}

/// The loss of entries, if that is what the operator must accept next. Drives that are set aside come before any slot.
/// A process of another history comes last, since it can show itself again and again.
fn lost_changes(view: &View, plan: &LossPlan) -> Option<Loss> {
    let mut hosts = Vec::from_iter(view.drives_set_aside().map(|(_, node)| node.to_owned()));
    let has_no_other_aim = plan.is_empty() && plan.kept_slots.is_empty() && plan.named.is_empty();
    if plan.whole_copies || (hosts.is_empty() && !has_no_other_aim) {
        return None;
    }
    hosts.extend(view.forked_peers().map(|peer| view.peer_name(peer)));
    hosts.sort_by(|a, b| natural(a).cmp(&natural(b)));
    hosts.dedup();
    let mut loss = describe(view, &LossPlan::default());
    loss.acceptance.fingerprint = format!("{LOST_CHANGES_PREFIX}{:x}", view.last_sign_of_lost_entries().0);
    (!hosts.is_empty()).then_some(Loss { hosts_with_lost_changes: hosts, ..loss })
}

fn check_scope(names_nodes: bool, whole_copies: bool) -> Result<(), Problem> {
    let both = || Problem::new(Kind::Invalid, "bad_request", "give either nodes or whole_copies");
    if names_nodes && whole_copies { Err(both()) } else { Ok(()) }
}

fn find_nodes<'a>(view: &View, names: impl Iterator<Item = &'a str>) -> Result<Vec<NodeId>, Problem> {
    names.map(|name| find_node(view, name)).collect()
}

fn describe(view: &View, plan: &LossPlan) -> Loss {
    let mut nodes = Vec::from_iter(plan.given_up.iter().map(|&node| view.name_of(node.host())));
    nodes.sort_by(|a, b| natural(a).cmp(&natural(b)));
    nodes.dedup();
    let snapshots = plan.snapshots.iter().filter_map(|&(disk, snapshot)| {
        let disk = view.disk(disk)?;
        Some(format!("{}@{}", disk.name, disk.history.snapshot(snapshot)?.name))
    });
    Loss {
        nodes,
        slots: plan.lost_slots.iter().map(|slot| slot.0).collect(),
        disks: plan.disks.iter().filter_map(|&disk| Some(view.disk(disk)?.name.clone())).collect(),
        snapshots: snapshots.collect(),
        unverified_slots: plan.unverified_slots.iter().map(|slot| slot.0).collect(),
        damaged_slots: plan.damaged_slots.iter().map(|slot| slot.0).collect(),
        hosts_with_lost_changes: Vec::new(),
        acceptance: LossAcceptance {
            nodes: plan.named.iter().map(|&node| view.name_of(node)).collect(),
            whole_copies: plan.whole_copies,
            fingerprint: format!("{:016x}", plan.fingerprint),
        },
    }
}
