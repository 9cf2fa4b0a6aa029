//! Planning waves of reboots, and maintenance reservations for the nodes of a wave.

use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::State;
use paddock_admin_types::{Kind, MaintenancePlan, MaintenanceReservation, Problem, Wave};
use paddock_membership::{Command, View, reason_not_to_stop, relied_on_without};
use paddock_types::{NodeId, Peer};
use tokio::time::{sleep, timeout};

use super::cluster::{Cluster, ClusterReport, Freshness, IdempotencyKey, IdempotencyKeyHeader};
use super::{ApiError, JsonResult, nodes};

const VOTER_MOVE_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Split the cluster into waves that are safe to stop, one at a time
#[utoipa::path(get, path = "/maintenance/plan", responses((status = OK, body = MaintenancePlan)))]
pub(super) async fn plan(State(cluster): State<Cluster>) -> JsonResult<MaintenancePlan> {
    let view = cluster.view().await?;
    let names = |wave: Vec<NodeId>| wave.into_iter().map(|node| view.name_of(node)).collect();
    Ok(Json(MaintenancePlan { waves: view.waves().into_iter().map(names).collect() }))
}

/// Check that nodes are safe to stop, and reserve them for maintenance, in one step
#[utoipa::path(
    post, path = "/maintenance/begin", request_body = MaintenanceReservation,
    params(IdempotencyKeyHeader), responses((status = OK))
)]
pub(super) async fn begin(
    State(cluster): State<Cluster>,
    key: IdempotencyKey,
    Json(request): Json<MaintenanceReservation>,
) -> Result<(), ApiError> {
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
    let verdict = match await_other_zones(&cluster, &request).await {
        Err(ApiError(problem)) if problem.kind == Kind::Unreachable => return Err(problem.into()),
        verdict => verdict,
    };
    cluster.command(key.with(&request), |view| verdict.and_then(|()| begin(view))).await?;
    // The reservation makes the leader move the voters out of the wave. Stopping the wave is safe before that
    // has happened, but may cost an election.
    let _ = timeout(VOTER_MOVE_TIMEOUT, await_voters_placed(&cluster)).await;
    Ok(())
}

/// Waits until heartbeats that were sent after the request began show that the other zones have every write
/// so far, and can take more.
///
/// The state lists a node as `Up` for a lease after it has died, and for as long as it is full or cut off from a
/// gateway. Stopping another zone then would leave some slots with one replica. Their voters must also have
/// written an entry since, or too few might be left to order events.
async fn await_other_zones(cluster: &Cluster, request: &MaintenanceReservation) -> Result<(), ApiError> {
    let began = Instant::now();
    let view = cluster.view().await?;
    let (barrier, wave) = (view.position(), find_nodes(&view, &request.nodes)?);
    let refusal =
        |code| Problem::new(Kind::Unsafe, code, format!("cannot stop {}", request.nodes.join(", ")));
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
            refusal("unsafe_to_stop")
                .because(format!("{}, {why}, has fallen silent", view.name_of(silent)))
                .next("paddock wait")
        } else if !request.force
            && let Some(reason) =
                reason_not_to_stop(view, reports, &wave, waited, waited_in_all).or_else(|| {
                    let (&stuck, why) = needed.iter().find(|&(&node, _)| is_stuck(node))?;
                    Some(format!("{}, a voter {why}, does not write its event log", view.name_of(stuck)))
                })
        {
            refusal(MaintenanceReservation::REPLICA_BEHIND)
                .because(reason)
                .next("paddock status; with --force, guests may wait or get errors while the nodes are down")
        } else {
            return Ok(());
        };
        if waited > report.heartbeat_wait() {
            return Err(problem.into());
        }
        sleep(POLL_INTERVAL).await;
    }
}

async fn await_voters_placed(cluster: &Cluster) {
    while !cluster.report(Freshness { last_known: true }).await.is_ok_and(|report| report.voters_are_placed())
    {
        sleep(POLL_INTERVAL).await;
    }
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
    cluster.command(key.with(&wave), end).await.map(drop)
}

fn find_nodes(view: &View, names: &[String]) -> Result<Vec<NodeId>, Problem> {
    names.iter().map(|name| nodes::find_node(view, name)).collect()
}
