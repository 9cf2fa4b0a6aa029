use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::State;
use paddock_admin_types::{Kind, MaintenancePlan, MaintenanceReservation, Problem, Wave};
use paddock_membership::{Command, Member, View};
use paddock_types::{NodeId, Peer};
use tokio::time::{sleep, timeout};

use super::cluster::{Cluster, Freshness, Key, KeyHeader, Survey};
use super::{Answer, ApiError, nodes};

const VOTER_PATIENCE: Duration = Duration::from_secs(5);
/// A client gives up soon after this.
const LONGEST_HEARING: Duration = Duration::from_secs(14);
const POLL_PAUSE: Duration = Duration::from_millis(50);

/// Split the cluster into waves that are safe to stop, one at a time
#[utoipa::path(get, path = "/maintenance/plan", responses((status = OK, body = MaintenancePlan)))]
pub(super) async fn plan(State(cluster): State<Cluster>) -> Answer<MaintenancePlan> {
    let view = cluster.view().await?;
    let names = |wave: Vec<NodeId>| wave.into_iter().map(|node| view.name_of(node)).collect();
    Ok(Json(MaintenancePlan { waves: view.waves().into_iter().map(names).collect() }))
}

/// Check that nodes are safe to stop and reserve them, in one step
#[utoipa::path(post, path = "/maintenance/begin", params(KeyHeader), responses((status = OK)))]
pub(super) async fn begin(
    State(cluster): State<Cluster>,
    key: Key,
    Json(wish): Json<MaintenanceReservation>,
) -> Result<(), ApiError> {
    let (lasts, grace) =
        (Duration::from_secs(wish.lasts_seconds), wish.grace_seconds.map(Duration::from_secs));
    let begin =
        |view: &View| Ok(Command::BeginMaintenance { nodes: all_named(view, &wish.nodes)?, lasts, grace });
    hear_other_zones(&cluster, &wish.nodes).await?;
    cluster.command(key.with(&wish), begin).await?;
    // Stopping the wave is safe either way, but smoother once its voters have moved.
    let _ = timeout(VOTER_PATIENCE, voters_placed(&cluster)).await;
    Ok(())
}

/// The state calls a node `Up` for a lease after it died, so those that must stay have to be heard anew.
async fn hear_other_zones(cluster: &Cluster, names: &[String]) -> Result<(), ApiError> {
    let began = Instant::now();
    let view = cluster.view().await?;
    let wave = all_named(&view, names)?;
    let zones: BTreeSet<_> = wave.iter().filter_map(|&node| Some(&view.member(node)?.zone)).collect();
    loop {
        let waited = began.elapsed();
        let Survey { view, reports, .. } = cluster.survey(Freshness { last_known: true }).await?;
        let is_heard = |node| reports.get(&Peer::Node(node)).is_some_and(|heard| heard.age <= waited);
        let is_missed = |(node, member): &(NodeId, &Member)| {
            member.state.is_present() && !zones.contains(&member.zone) && !is_heard(*node)
        };
        let Some((_, silent)) = view.members().find(is_missed) else { return Ok(()) };
        if waited > view.settings().lease.min(LONGEST_HEARING) {
            return Err(Problem::new(
                Kind::Unsafe,
                "unsafe_to_stop",
                format!("cannot stop {}", names.join(", ")),
            )
            .because(format!("{}, in another zone, has fallen silent", silent.name))
            .next("paddock wait")
            .into());
        }
        sleep(POLL_PAUSE).await;
    }
}

async fn voters_placed(cluster: &Cluster) {
    while !cluster.survey(Freshness { last_known: true }).await.is_ok_and(|survey| survey.voters_are_placed())
    {
        sleep(POLL_PAUSE).await;
    }
}

/// Give up the reservation of nodes
#[utoipa::path(post, path = "/maintenance/end", params(KeyHeader), responses((status = OK)))]
pub(super) async fn end(
    State(cluster): State<Cluster>,
    key: Key,
    Json(wave): Json<Wave>,
) -> Result<(), ApiError> {
    let end = |view: &View| Ok(Command::EndMaintenance { nodes: all_named(view, &wave.nodes)? });
    cluster.command(key.with(&wave), end).await.map(drop)
}

fn all_named(view: &View, names: &[String]) -> Result<Vec<NodeId>, Problem> {
    names.iter().map(|name| nodes::named(view, name)).collect()
}
