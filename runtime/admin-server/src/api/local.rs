//! The `/self` routes. They concern only the node that answers, and so need no quorum, except to start a scrub.
//! `outages.rs` says who may use them without one.

use std::net::SocketAddr;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use paddock_admin_types::WebPageAddress;
use paddock_admin_types::{Boot, Diagnostics, EpochRecord, ForceQuorum, Kind, Problem, Scrub, VoterStatus};
use paddock_consensus::RunningVoter;
use paddock_membership::{Refusal, Session};
use paddock_types::NodeId;

use super::cluster::Cluster;
use super::{ApiError, JsonResult};

/// How long a node tries to enter a forced quorum in the audit log, which needs that quorum.
const NOTE_TIMEOUT: Duration = Duration::from_secs(600);

/// List the latest epochs that this node has installed, consecutively
#[utoipa::path(get, path = "/self/epochs", responses((status = OK, body = [EpochRecord])))]
pub(super) async fn epochs(State(cluster): State<Cluster>) -> JsonResult<Vec<EpochRecord>> {
    // Epoch 0 is the empty cluster, which only its founder has seen.
    let records = cluster.handle.epochs().await?.into_iter().filter(|record| record.epoch.0 > 0);
    let describe = |record: paddock_membership::EpochRecord| EpochRecord {
        epoch: record.epoch.0,
        cause: record.cause,
        digest: format!("{:016x}", record.digest),
    };
    Ok(Json(records.map(describe).collect()))
}

/// Let the waiting voters vote without proof that their logs are current. It needs the header `Paddock-Node-Signature`
#[utoipa::path(post, path = "/self/force-quorum", request_body = ForceQuorum, responses((status = OK)))]
pub(super) async fn force_quorum(
    State(cluster): State<Cluster>,
    Json(request): Json<ForceQuorum>,
) -> Result<(), ApiError> {
    request.check()?;
    let process = |voter: &VoterStatus| {
        let process = voter.process.as_ref()?;
        let session = Session(u64::from_str_radix(&process.session, 16).ok()?);
        Some(RunningVoter { node: NodeId::of(&voter.node), session, has_whole_log: process.has_whole_log })
    };
    cluster.handle.force_quorum(request.voters.iter().filter_map(process).collect());
    tokio::spawn(tokio::time::timeout(NOTE_TIMEOUT, async move {
        let words = format!("force-quorum at {}", cluster.handle.name());
        while cluster.note(words.clone()).await.is_err_and(|error| error.0.kind == Kind::Unreachable) {
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    }));
    Ok(())
}

/// Show the progress of this node's scrub
#[utoipa::path(get, path = "/self/scrub", responses((status = OK, body = Scrub)))]
pub(super) async fn scrub(State(cluster): State<Cluster>) -> JsonResult<Scrub> {
    scrub_progress(&cluster, false).await
}

/// Check all of this node's store now, and repair what is damaged
#[utoipa::path(post, path = "/self/scrub", responses((status = OK, body = Scrub)))]
pub(super) async fn start_scrub(State(cluster): State<Cluster>) -> JsonResult<Scrub> {
    // A node without a quorum cannot know whether its caller has been revoked.
    cluster.note(format!("scrub {}", cluster.handle.name())).await?;
    scrub_progress(&cluster, true).await
}

async fn scrub_progress(Cluster { handle, .. }: &Cluster, start: bool) -> JsonResult<Scrub> {
    let (progress, skipped_drives) = handle.scrub(start).await?;
    Ok(Json(Scrub {
        node: handle.name().to_owned(),
        requested: progress.requested,
        running: progress.running,
        scrubbed_bytes: progress.scrubbed_bytes,
        damaged_blocks: progress.damaged_blocks,
        earlier_damaged_blocks: progress.earlier_damaged_blocks,
        repairing: progress.blocks_left.is_none(),
        unrepaired_blocks: progress.blocks_left.unwrap_or_default(),
        skipped_drives,
    }))
}

/// Show which boot of its host this node runs in
#[utoipa::path(get, path = "/self/boot", responses((status = OK, body = Boot)))]
pub(super) async fn boot(State(cluster): State<Cluster>) -> JsonResult<Boot> {
    let boot_id = paddock_daemon::boot_id().map_err(|error| {
        Problem::new(Kind::Failed, "no_boot_id", "the node cannot read its host's boot id").because(error)
    })?;
    let session = format!("{:016x}", cluster.handle.attachment().session.0);
    Ok(Json(Boot { session, boot_id, newest_format: Some(paddock_membership::Format::NEWEST.0) }))
}

/// Show this node's version, configuration, metrics and latest log lines
#[utoipa::path(get, path = "/self/diagnostics", responses((status = OK, body = Diagnostics)))]
pub(super) async fn diagnostics(State(cluster): State<Cluster>) -> JsonResult<Diagnostics> {
    // The log can quote tokens, which such a credential is not shown.
    if cluster.scope().read_only {
        return Err(Refusal::Forbidden { limit: cluster.scope() }.into());
    }
    Ok(Json(Diagnostics {
        version: env!("CARGO_PKG_VERSION").to_owned(),
        config: cluster.handle.config_text(),
        metrics: cluster.handle.metrics_text(),
        log: paddock_daemon::recent_log(),
    }))
}

/// Show where this node serves the web page
#[utoipa::path(get, path = "/self/page", responses((status = OK, body = WebPageAddress)))]
pub(super) async fn page(State(cluster): State<Cluster>) -> JsonResult<WebPageAddress> {
    let handle = &cluster.handle;
    let own = || handle.view().member_named(handle.name())?.1.address.parse::<SocketAddr>().ok();
    let address = handle.metrics_address().map(|address| match own() {
        Some(own) if address.ip().is_unspecified() => SocketAddr::new(own.ip(), address.port()),
        _ => address,
    });
    Ok(Json(WebPageAddress {
        node: handle.name().to_owned(),
        address: address.map(|address| address.to_string()),
    }))
}
