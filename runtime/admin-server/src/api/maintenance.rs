//! Planning waves of reboots, and maintenance reservations for the nodes of a wave.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::State;
use paddock_admin_types::{
    Kind, MaintenancePlan, MaintenanceReservation, Problem, StandIns, VoterState, Wave,
};
use paddock_health::{Cover, reason_not_to_reserve, relied_on_without};
use paddock_membership::words::count;
use paddock_membership::{Command, MemberState, Reports, View};
use paddock_types::{NodeId, Peer};
use tokio::time::sleep;

use super::cluster::{
    Cluster, ClusterReport, Committed, Freshness, IdempotencyKey, IdempotencyKeyHeader, no_quorum,
    run_blocking,
};
use super::{ApiError, JsonResult, nodes};

const VOTER_MOVE_TIMEOUT: Duration = Duration::from_secs(5);
/// How long the lead may stay in the wave. It is as long as the client's own time limit allows.
const LEAD_MOVE_TIMEOUT: Duration = Duration::from_secs(15);
/// How long a voter that stays may be silent to the leader, once the wave is reserved.
const VOTER_SILENCE_LIMIT: Duration = Duration::from_secs(5);
/// How long the nodes that stay may take to report that they can do without the wave's voters.
const LEASE_REPORT_TIMEOUT: Duration = Duration::from_secs(10);
/// How long after its start a request waits for stand-ins. The client's own time limit allows no more.
const STAND_IN_TIMEOUT: Duration = Duration::from_secs(15);
/// How long the end of a reservation waits for running nodes to get their seats back.
const RELIEF_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Stand-ins come only with an epoch, but a node may become too full to be one without any.
const STAND_IN_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// [`reason_not_to_reserve`], or [`paddock_health::reason_not_to_stop`] for work that waits for no stand-ins.
type Objection = fn(&paddock_membership::State, &Reports, &[NodeId], Duration, Duration) -> Option<String>;

/// Split the cluster into waves that are safe to stop, one at a time
#[utoipa::path(get, path = "/maintenance/plan", responses((status = OK, body = MaintenancePlan)))]
pub(super) async fn plan(State(cluster): State<Cluster>) -> JsonResult<MaintenancePlan> {
    let view = cluster.view().await?;
    let names = |wave: Vec<NodeId>| wave.into_iter().map(|node| view.name_of(node)).collect();
    Ok(Json(MaintenancePlan { waves: view.waves().into_iter().map(names).collect() }))
}

/// Check that nodes are safe to stop and reserve them, in one step, and then wait for their stand-ins
#[utoipa::path(
    post, path = "/maintenance/begin", request_body = MaintenanceReservation,
    params(IdempotencyKeyHeader), responses((status = OK, body = StandIns))
)]
pub(super) async fn begin(
    State(cluster): State<Cluster>,
    key: IdempotencyKey,
    Json(request): Json<MaintenanceReservation>,
) -> JsonResult<StandIns> {
    let deadline = Instant::now() + STAND_IN_TIMEOUT;
    let (lasts, grace) =
        (Duration::from_secs(request.lasts_seconds), request.grace_seconds.map(Duration::from_secs));
    let begin = |view: &View| {
        Ok(Command::BeginMaintenance {
            nodes: find_nodes(view, &request.nodes)?,
            lasts,
            grace,
            renews: request.renew,
        })
    };
    // A refusal goes through the log too, so that a repeat gets the first answer, whichever that was.
    let verdict = match await_other_zones(&cluster, &request, reason_not_to_reserve).await {
        Err(ApiError(problem)) if problem.kind == Kind::Unreachable => return Err(problem.into()),
        verdict => verdict,
    };
    let reserved = cluster.command(key.with(&request), |view| verdict.and_then(|()| begin(view))).await?;
    check_not_replaced(&reserved, &request)?;
    await_voters_placed(&cluster, &reserved, &request).await?;
    await_leases(&cluster, &reserved, &request).await?;
    await_stand_ins(&cluster, &reserved, &request, deadline).await.map(Json)
}

/// Waits until every slot that can have a stand-in has one. A levelling that does not end may be the only sign that the
/// replicas which stay cannot reach each other.
async fn await_stand_ins(
    cluster: &Cluster,
    reserved: &View,
    request: &MaintenanceReservation,
    deadline: Instant,
) -> Result<StandIns, ApiError> {
    let wave = find_nodes(reserved, &request.nodes)?;
    loop {
        let ClusterReport { view, reports, .. } = cluster.report(Freshness { last_known: true }).await?;
        check_still_reserved(reserved, &view, &wave, request)?;
        let epoch = view.epoch();
        // The earlier checks have relied on that node.
        let has_left = |node: &NodeId| !request.force && !view.is_host_present(*node);
        if let Some(node) = relied_on_without(reserved, &wave).into_keys().find(has_left) {
            return Err(
                cut_off(request, &format!("{}, which was to stay, has left", view.name_of(node))).into()
            );
        }
        let cover = run_blocking(move || Cover::of(&view, &reports)).await;
        let is_late = Instant::now() > deadline;
        if cover.pending > 0 && is_late && !request.force {
            return Err(stand_ins_pending(request, cover.pending).into());
        }
        if cover.pending == 0 || is_late {
            return Ok(StandIns {
                covered_slots: cover.covered,
                uncovered_slots: cover.uncovered,
                reason: cover.reason(),
            });
        }
        // Each look visits every slot, and has the leader send every process's report.
        _ = tokio::time::timeout(STAND_IN_POLL_INTERVAL, cluster.handle.view_after(epoch)).await;
    }
}

/// Waits until heartbeats that were sent after the request began show that the other zones have every write
/// so far, and can take more.
///
/// The state lists a node as `Up` for a lease after it has died, and for as long as it is full or cut off from a
/// gateway. Stopping another zone then would leave some slots with one replica. Their voters must also have
/// written an entry since, or too few might be left to order events.
pub(super) async fn await_other_zones(
    cluster: &Cluster,
    request: &MaintenanceReservation,
    objection: Objection,
) -> Result<(), ApiError> {
    let began = Instant::now();
    let view = cluster.view().await?;
    let (barrier, wave) = (view.position(), find_nodes(&view, &request.nodes)?);
    loop {
        let waited = began.elapsed();
        let report = cluster.report(Freshness { last_known: true }).await?;
        let ClusterReport { view, reports, .. } = &report;
        let needed = relied_on_without(view, &wave);
        let is_heard =
            |node| reports.get(&Peer::Node(node)).is_some_and(|heard| heard.greatest_age() <= waited);
        let is_stuck = |node| view.is_voter(node) && !report.has_written(node, barrier);
        let waited_in_all = Duration::from_millis(request.waited_ms) + waited;
        let problem = if let Some((&silent, why)) = needed.iter().find(|&(&node, _)| !is_heard(node)) {
            refusal(request, "unsafe_to_stop")
                .because(format!("{}, {why}, has fallen silent", view.name_of(silent)))
                .next("paddock wait")
        } else if !request.force
            && let Some(reason) = objection(view, reports, &wave, waited, waited_in_all).or_else(|| {
                let (&stuck, why) = needed.iter().find(|&(&node, _)| is_stuck(node))?;
                Some(format!("{}, a voter {why}, does not write its event log", view.name_of(stuck)))
            })
        {
            refusal(request, MaintenanceReservation::REPLICA_BEHIND)
                .because(reason)
                .next("paddock status; with --force, guests may wait or get errors while the nodes are down")
        } else {
            return Ok(());
        };
        if waited > report.heartbeat_wait() {
            return Err(problem.into());
        }
        cluster.summon_older(&report, began);
        sleep(POLL_INTERVAL).await;
    }
}

/// The reservation makes the leader move the voters, and the lead, out of the wave. Stopping the wave is safe before the
/// voters have moved. But only a leader outside the wave can show that the voters that stay reach it.
///
/// A refusal leaves the reservation in place, since another copy of the request may have been approved.
async fn await_voters_placed(
    cluster: &Cluster,
    reserved: &View,
    request: &MaintenanceReservation,
) -> Result<(), ApiError> {
    let began = Instant::now();
    let wave = Vec::from_iter(request.nodes.iter().filter_map(|name| Some(reserved.member_named(name)?.0)));
    let needed = if request.force { BTreeMap::new() } else { relied_on_without(reserved, &wave) };
    // The voters that each leader was seen to hear, and since when none outside the wave has heard all.
    let (mut heard, mut in_doubt_since) = (BTreeSet::new(), None);
    loop {
        let report = cluster.report(Freshness { last_known: true }).await?;
        check_still_reserved(reserved, &report.view, &wave, request)?;
        let is_late = began.elapsed() > VOTER_MOVE_TIMEOUT;
        let Some(leader) = report.leader() else {
            // This node may be among those that are cut off from the new leader.
            if is_late {
                return Err(no_quorum().with_unknown_outcome().into());
            }
            sleep(POLL_INTERVAL).await;
            continue;
        };
        let voters = || needed.keys().copied().filter(|&node| report.view.is_voter(node));
        if !wave.contains(&leader) {
            let voting = voters().filter(|&voter| report.voter_state(voter).is_some_and(VoterState::votes));
            heard.extend(voting.map(|voter| (leader, voter)));
        }
        match voters().find(|&voter| !heard.contains(&(leader, voter))) {
            None if is_late || report.voters_are_placed() => return Ok(()),
            None => in_doubt_since = None,
            Some(_) if wave.contains(&leader) && in_doubt_since.is_none() => {
                if began.elapsed() > LEAD_MOVE_TIMEOUT {
                    return Err(still_leads(request, &reserved.name_of(leader)).into());
                }
            }
            Some(silent) => {
                if in_doubt_since.get_or_insert_with(Instant::now).elapsed() > VOTER_SILENCE_LIMIT {
                    let voter = reserved.name_of(silent);
                    let cause = format!("{voter}, a voter that stays, does not answer a leader that stays");
                    return Err(cut_off(request, &cause).into());
                }
            }
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Waits until each node that stays has reported that enough voters outside the wave answer it. One that depends on
/// the wave's voters would lose its lease when they stop. A refusal leaves the reservation in place here too.
async fn await_leases(
    cluster: &Cluster,
    reserved: &View,
    request: &MaintenanceReservation,
) -> Result<(), ApiError> {
    let began = Instant::now();
    let wave = Vec::from_iter(request.nodes.iter().filter_map(|name| Some(reserved.member_named(name)?.0)));
    check_still_reserved(reserved, reserved, &wave, request)?;
    let since = wave.iter().filter_map(|&node| Some(reserved.member(node)?.maintenance?.since)).max();
    let Some(since) = since.filter(|_| !request.force) else { return Ok(()) };
    let needed = relied_on_without(reserved, &wave);
    loop {
        let is_late = began.elapsed() > LEASE_REPORT_TIMEOUT;
        let report = cluster.report(Freshness { last_known: true }).await?;
        check_still_reserved(reserved, &report.view, &wave, request)?;
        let keeps_lease = |node| {
            report
                .reports
                .get(&Peer::Node(node))
                .is_some_and(|heard| heard.report.outlasts_reservation >= since)
        };
        let Some(&node) = needed.keys().find(|&&node| !keeps_lease(node)) else { return Ok(()) };
        if is_late {
            let cause =
                format!("{}, which stays, reaches too few of the voters that stay", reserved.name_of(node));
            return Err(cut_off(request, &cause).into());
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Once a reservation has ended, the wave's voters count as staying, so the checks above would prove nothing. For a late
/// copy of the request it may have ended in `reserved` already.
fn check_still_reserved(
    reserved: &View,
    present: &View,
    wave: &[NodeId],
    request: &MaintenanceReservation,
) -> Result<(), Problem> {
    let has_ended = |&node: &NodeId| {
        let own = reserved.member(node).and_then(|it| it.maintenance).map(|it| it.id);
        present
            .member(node)
            .is_some_and(|it| it.state.is_present() && it.maintenance.is_none_or(|it| Some(it.id) != own))
    };
    if !request.force && present.position() >= reserved.position() && wave.iter().any(has_ended) {
        let nodes = request.nodes.join(" ");
        return Err(refusal(request, "unsafe_to_stop")
            .because("not all are reserved: the reservation has ended, or one that was out has rejoined")
            .next(format!("paddock maintenance end {nodes}; then repeat the command, with a longer --for if that ran out")));
    }
    Ok(())
}

/// A late copy of the request must not pass off as its own a reservation that somebody else has made since.
fn check_not_replaced(reserved: &Committed, request: &MaintenanceReservation) -> Result<(), Problem> {
    let own = reserved.applied_at()?;
    let mut reservations = request.nodes.iter().filter_map(|name| reserved.member_named(name)?.1.maintenance);
    if reservations.any(|it| it.id > own) {
        return Err(refusal(request, "unsafe_to_stop")
            .because("this reservation has ended, and another has been made since"));
    }
    Ok(())
}

fn cut_off(request: &MaintenanceReservation, cause: &str) -> Problem {
    let nodes = request.nodes.join(" ");
    refusal(request, "unsafe_to_stop")
        .because(cause)
        .next(format!("paddock maintenance end {nodes}, which stay reserved; then check the network"))
}

fn still_leads(request: &MaintenanceReservation, leader: &str) -> Problem {
    let nodes = request.nodes.join(" ");
    refusal(request, "unsafe_to_stop")
        .because(format!("{leader} still leads, so nothing shows that the voters that stay reach each other"))
        .next(format!(
            "paddock maintenance end {nodes}, which stay reserved; then paddock status, or add --force"
        ))
}

fn stand_ins_pending(request: &MaintenanceReservation, slots: usize) -> Problem {
    let nodes = request.nodes.join(" ");
    refusal(request, MaintenanceReservation::STAND_INS_PENDING)
        .because(format!("the other replicas have not yet made ready for a stand-in in {}", count(slots, "slot")))
        .next(format!(
            "paddock maintenance end {nodes}, which stay reserved; then check the links between the other nodes, or \
             add --force"
        ))
}

fn refusal(request: &MaintenanceReservation, code: &'static str) -> Problem {
    Problem::new(Kind::Unsafe, code, format!("cannot stop {}", request.nodes.join(", ")))
}

/// End the maintenance reservation of nodes
#[utoipa::path(
    post, path = "/maintenance/end", request_body = Wave,
    params(IdempotencyKeyHeader), responses((status = OK))
)]
pub(super) async fn end(
    State(cluster): State<Cluster>,
    key: IdempotencyKey,
    Json(wave): Json<Wave>,
) -> Result<(), ApiError> {
    let end = |view: &View| Ok(Command::EndMaintenance { nodes: find_nodes(view, &wave.nodes)? });
    let nodes = find_nodes(&*cluster.command(key.with(&wave), end).await?, &wave.nodes)?;
    // A node that has not stopped after all is `Up`, and nothing else would make its operator wait for it.
    let deadline = Instant::now() + RELIEF_TIMEOUT;
    while Instant::now() < deadline && is_being_filled(&cluster.handle.view(), &nodes) {
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

fn is_being_filled(view: &View, nodes: &[NodeId]) -> bool {
    let mut drives = nodes.iter().flat_map(|&node| view.drives_of(node));
    drives.any(|(drive, record)| record.state == MemberState::Up && view.unheld_slots(drive).next().is_some())
}

fn find_nodes(view: &View, names: &[String]) -> Result<Vec<NodeId>, Problem> {
    names.iter().map(|name| nodes::find_node(view, name)).collect()
}
