use std::time::Duration;

use axum::Json;
use axum::extract::State;
use paddock_membership::{Command, View};
use paddock_types::NodeId;
use tokio::time::{sleep, timeout};

use super::cluster::{Cluster, Freshness, Key, KeyHeader};
use super::{Answer, nodes};
use crate::types::{Plan, Problem, Reservation, Wave};

const SEAT_PATIENCE: Duration = Duration::from_secs(5);

/// Split the cluster into waves that are safe to stop, one at a time
#[utoipa::path(get, path = "/maintenance/plan", responses((status = OK, body = Plan)))]
pub(super) async fn plan(State(cluster): State<Cluster>) -> Answer<Plan> {
    let view = cluster.view().await?;
    let names = |wave: Vec<NodeId>| wave.into_iter().map(|node| view.name_of(node)).collect();
    Ok(Json(Plan { waves: view.waves().into_iter().map(names).collect() }))
}

/// Check that nodes are safe to stop and reserve them, in one step
#[utoipa::path(post, path = "/maintenance/begin", params(KeyHeader), responses((status = OK)))]
pub(super) async fn begin(
    State(cluster): State<Cluster>,
    key: Key,
    Json(wish): Json<Reservation>,
) -> Result<(), Problem> {
    let (lasts, grace) =
        (Duration::from_secs(wish.lasts_seconds), wish.grace_seconds.map(Duration::from_secs));
    let begin =
        |view: &View| Ok(Command::BeginMaintenance { nodes: all_named(view, &wish.nodes)?, lasts, grace });
    cluster.command(key.with(&wish), begin).await?;
    // Stopping the wave is safe either way, but smoother once its seats have moved.
    let _ = timeout(SEAT_PATIENCE, seats_placed(&cluster)).await;
    Ok(())
}

async fn seats_placed(cluster: &Cluster) {
    while !cluster.survey(Freshness { last_known: true }).await.is_ok_and(|survey| survey.seats_are_placed())
    {
        sleep(Duration::from_millis(50)).await;
    }
}

/// Give up the reservation of nodes
#[utoipa::path(post, path = "/maintenance/end", params(KeyHeader), responses((status = OK)))]
pub(super) async fn end(
    State(cluster): State<Cluster>,
    key: Key,
    Json(wave): Json<Wave>,
) -> Result<(), Problem> {
    let end = |view: &View| Ok(Command::EndMaintenance { nodes: all_named(view, &wave.nodes)? });
    cluster.command(key.with(&wave), end).await.map(drop)
}

fn all_named(view: &View, names: &[String]) -> Result<Vec<NodeId>, Problem> {
    names.iter().map(|name| nodes::named(view, name)).collect()
}
