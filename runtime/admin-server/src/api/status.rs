//! The cluster's status and settings.
//!
//! Most of the status comes from `paddock_health::Health`. This module adds the state of the voters, which is
//! not part of the replicated state.

use std::time::{Duration, Instant};

use axum::extract::{Query, State};
use axum::{Extension, Json};
use paddock_admin_types::{
    DriveCounts, Exception, Health, NodeCounts, Pool, Preview, Settings, SettingsChange, SlotCounts, Status,
    VoterState, VoterStatus, ZoneSpace,
};
use paddock_credentials::Identity;
use paddock_health::{Code, Level, unaccounted_gateways};
use paddock_membership::words::{list, natural};
use paddock_membership::{self as membership, Command, View};
use serde::Deserialize;
use tokio::time::sleep;
use utoipa::IntoParams;

use super::cluster::{Cluster, ClusterReport, Freshness, IdempotencyKey, IdempotencyKeyHeader, run_blocking};
use super::nodes::describe_preview;
use super::{ApiError, JsonResult, backup_reports, pools};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Waiting {
    /// How long the caller has waited for the cluster to settle. Once the nodes have compared all their copies within
    /// that time, a gateway's claim that they missed writes no longer counts: at once if it has no disk, and
    /// otherwise after the grace period.
    #[serde(default)]
    waited_ms: u64,
    /// First wait, for up to a lease, until every gateway with a disk has reported on all the writes that it had
    /// acknowledged before this request. One that has not counts as having missed a replica. This overrides `waited_ms`.
    #[serde(default)]
    confirm_writes: bool,
}

/// Show the cluster's health, and what needs attention
#[utoipa::path(
    get, path = "/status", operation_id = "status",
    params(Freshness, Waiting), responses((status = OK, body = Status))
)]
pub(super) async fn show(
    State(cluster): State<Cluster>,
    Query(freshness): Query<Freshness>,
    Query(waiting): Query<Waiting>,
    Extension(admin): Extension<Identity>,
) -> JsonResult<Status> {
    let began = Instant::now();
    let report = cluster.report(freshness).await?;
    if !waiting.confirm_writes {
        let waited = Duration::from_millis(waiting.waited_ms);
        if let Some(since) = began.checked_sub(waited).filter(|_| !waited.is_zero()) {
            cluster.summon_older(&report, since);
        }
        return Ok(Json(run_blocking(move || status_in(&report, waited, Some(&admin))).await));
    }
    let (report, asked) = await_gateways(&cluster, report, began).await?;
    let describe = move || {
        describe(
            &report,
            paddock_health::Health::covering(&report.view, &report.reports, asked),
            Some(&admin),
        )
    };
    Ok(Json(run_blocking(describe).await))
}

/// Only a gateway knows that a replica has missed its write, so older reports cannot show that there are three copies.
/// Returns the last report, and how long after `began` it was asked for.
async fn await_gateways(
    cluster: &Cluster,
    mut report: ClusterReport,
    began: Instant,
) -> Result<(ClusterReport, Duration), ApiError> {
    let mut asked = Duration::ZERO;
    while asked <= report.heartbeat_wait()
        && !unaccounted_gateways(&report.view, &report.reports, asked).is_empty()
    {
        cluster.summon_older(&report, began);
        sleep(POLL_INTERVAL).await;
        asked = began.elapsed();
        report = cluster.report(Freshness { last_known: true }).await?;
    }
    Ok((report, asked))
}

/// Show how far the cluster's log has come, for the `Paddock-Seen` header of a request
#[utoipa::path(get, path = "/position", responses((status = OK, body = u64, content_type = "application/json")))]
pub(super) async fn position(State(cluster): State<Cluster>) -> JsonResult<u64> {
    Ok(Json(cluster.view().await?.latest_generation().0))
}

/// Show the cluster's settings
#[utoipa::path(get, path = "/settings", responses((status = OK, body = Settings)))]
pub(super) async fn settings(State(cluster): State<Cluster>) -> JsonResult<Settings> {
    Ok(Json(settings_in(&*cluster.view().await?)))
}

/// Change one setting
#[utoipa::path(
    patch, path = "/settings", request_body = SettingsChange,
    params(IdempotencyKeyHeader), responses((status = OK, body = Settings))
)]
pub(super) async fn change_settings(
    State(cluster): State<Cluster>,
    key: IdempotencyKey,
    Json(change): Json<SettingsChange>,
) -> JsonResult<Settings> {
    Ok(Json(settings_in(&*cluster.command(key.with(&change), |_| Ok(command(&change))).await?)))
}

/// Show how much a change would move, without making it. A shorter grace can put absent nodes out
#[utoipa::path(
    post, path = "/settings/previews", request_body = SettingsChange,
    responses((status = OK, body = Preview))
)]
pub(super) async fn preview_settings(
    State(cluster): State<Cluster>,
    Json(change): Json<SettingsChange>,
) -> JsonResult<Preview> {
    let ClusterReport { view, reports, .. } = cluster.report(Freshness::default()).await?;
    let preview =
        run_blocking(move || paddock_health::Preview::of(&view, &reports, &command(&change))).await?;
    Ok(Json(describe_preview(preview)))
}

fn command(change: &SettingsChange) -> Command {
    match *change {
        SettingsChange::GraceMs(grace) => Command::SetGrace(Duration::from_millis(grace)),
        SettingsChange::HoldMs(hold) => Command::SetHold(Duration::from_millis(hold)),
        SettingsChange::TrashMs(stay) => Command::SetTrash(Duration::from_millis(stay)),
        SettingsChange::TrustsWholeCopies(trusts) => Command::TrustWholeCopies(trusts),
        SettingsChange::TrustsWholeCopiesAfterMs(delay) => {
            Command::TrustWholeCopiesAfter(Duration::from_millis(delay))
        }
        SettingsChange::RecoveryPaused(paused) => Command::PauseRecovery(paused),
        SettingsChange::RecoveryCapBytesPerSecond(cap) => Command::CapRecovery(cap),
    }
}

fn settings_in(view: &View) -> Settings {
    let membership::Settings { lease, grace, hold, trash, recovery, .. } = *view.settings();
    Settings {
        lease_ms: milliseconds(lease),
        grace_ms: milliseconds(grace),
        hold_ms: milliseconds(hold),
        trash_ms: milliseconds(trash),
        recovery_paused: recovery.paused,
        trusts_whole_copies: recovery.trusts_whole_copies,
        whole_copies_after_ms: recovery.whole_copies_after.map(milliseconds),
        recovery_cap_bytes_per_second: recovery.cap_bytes_per_second,
    }
}

/// `admin` is the one who asks.
pub(crate) fn status_in(report: &ClusterReport, waited: Duration, admin: Option<&Identity>) -> Status {
    describe(report, paddock_health::Health::after_waiting(&report.view, &report.reports, waited), admin)
}

fn describe(report: &ClusterReport, health: paddock_health::Health, admin: Option<&Identity>) -> Status {
    let status = |node| {
        Some(VoterStatus {
            node: report.view.name_of(node),
            state: report.voter_state(node)?,
            process: report.voter_process(node),
        })
    };
    let mut voters: Vec<VoterStatus> = report.view.voters().filter_map(status).collect();
    voters.sort_by(|a, b| natural(&a.node).cmp(&natural(&b.node)));
    let of_voters = voter_exception(&voters, report);
    let of_grantors = grantor_exception(report);
    let has_control = report.has_quorum && of_grantors.is_none();
    let settled = of_voters.is_none() && of_grantors.is_none() && health.is_settled(Duration::MAX);

    let mut exceptions: Vec<Exception> =
        health.exceptions.iter().map(|each| exception(each, &health)).collect();
    let (level, verdict) = if let Some(of_grantors) = of_grantors {
        exceptions.insert(0, of_grantors);
        exceptions.extend(of_voters);
        (Level::Stalled, "Too few grantors run to grant leases, so I/O is waiting.".to_owned())
    } else if report.has_quorum {
        exceptions.extend(of_voters);
        (health.level, health.verdict.clone())
    } else {
        // A voter that has replaced a lost one is probed at the old address, until a quorum has recorded its own.
        if of_voters.as_ref().is_some_and(|it| it.code == Exception::AWAITING_FORCE_QUORUM) {
            exceptions.retain(|it| it.code != paddock_health::Code::LinksBroken.name());
        }
        exceptions.splice(..0, of_voters);
        let effect = if report.has_lease_of_grantors() {
            "no disk can be opened and no node can rejoin. Running guests go on"
        } else {
            "I/O is waiting"
        };
        (Level::Stalled, format!("The cluster has no quorum, so {effect}. The rest is as last known."))
    };
    // These need a calendar, which the cores lack.
    let by_date =
        [&backup_reports::exceptions(&report.view)[..], &[expiry_exception(report, admin)]].concat();
    let level = if by_date.iter().any(Option::is_some) { level.max(Level::Warning) } else { level };
    exceptions.extend(by_date.into_iter().flatten());
    // They name other projects' disks.
    exceptions.retain(|_| admin.is_none_or(|admin| admin.scope.project.is_none()));
    let (mut pools, mut zones) = (Vec::new(), Vec::new());
    for of_pool in &health.pools {
        let space = paddock_health::Space::of(&report.view, &report.reports, of_pool.pool);
        let mut pool = pools::describe(&report.view, of_pool, &space);
        // No pool is served, or repaired, without the voters and grantors.
        if !has_control {
            (pool.health, pool.settled) = (Health::Stalled, false);
        }
        zones.extend(space.zones.into_iter().map(|zone| describe_zone(zone, &pool.name)));
        pools.push(pool);
    }
    let sum = |of: fn(&Pool) -> u64| pools.iter().map(of).fold(0, u64::saturating_add);
    let (writable_bytes, provisioned_bytes) = (sum(|it| it.writable_bytes), sum(|it| it.provisioned_bytes));
    Status {
        epoch: health.epoch.0,
        retired_epoch: report.view.retired_epoch(&report.reports).0,
        format: report.view.format().0,
        health: describe_level(level),
        verdict,
        quorum: report.has_quorum,
        nodes: describe_nodes(health.nodes),
        drives: DriveCounts { up: health.drives.up, failed: health.drives.failed },
        slots: describe_slots(health.slots),
        voters,
        grantors: names_of(report.view.grantors().filter(|_| report.view.names_grantors()), report),
        disks: health.disks,
        writable_bytes,
        zones,
        pools,
        provisioned_bytes,
        used_bytes: health.used_bytes,
        capacity_bytes: health.capacity_bytes,
        bytes_to_move: health.bytes_to_move,
        seconds_to_move: health.time_to_move.map(|eta| eta.as_secs()),
        operations_per_second: health.rates.operations_per_second,
        copied_bytes_per_second: health.rates.resynced_bytes_per_second,
        catch_up_bytes_per_second: health.rates.catch_up_bytes_per_second,
        exceptions,
        settled,
        cut_off_gateways: health.cut_off_gateways,
        heard_within_ms: health.longest_silence.map(|silence| milliseconds(silence).saturating_add(1)),
    }
}

pub(super) fn describe_level(level: Level) -> Health {
    match level {
        Level::Ok => Health::Ok,
        Level::Warning => Health::Warning,
        Level::Degraded => Health::Degraded,
        Level::Stalled => Health::Stalled,
    }
}

pub(super) fn describe_nodes(nodes: paddock_health::NodeCounts) -> NodeCounts {
    let paddock_health::NodeCounts { up, away, catching_up, out } = nodes;
    NodeCounts { up, away, catching_up, out }
}

pub(super) fn describe_slots(slots: paddock_health::SlotCounts) -> SlotCounts {
    let paddock_health::SlotCounts { in_use, degraded, with_stand_in, moving, stalled, lost } = slots;
    SlotCounts { in_use, degraded, with_stand_in, moving, stalled, lost }
}

fn describe_zone(zone: paddock_health::Zone, pool: &str) -> ZoneSpace {
    let paddock_health::Zone {
        name,
        capacity_bytes,
        usable_bytes,
        used_bytes,
        fullest_percent,
        limits_writes,
    } = zone;
    ZoneSpace {
        name,
        pool: pool.to_owned(),
        capacity_bytes,
        usable_bytes,
        used_bytes,
        fullest_percent,
        limits_writes,
    }
}

/// Every exception code that a status can show: those about voters, backups and credentials, and those that the membership defines.
pub fn exception_codes() -> impl Iterator<Item = &'static str> {
    let of_voters = [
        Exception::NO_QUORUM,
        Exception::NO_LEASES,
        Exception::AWAITING_FORCE_QUORUM,
        Exception::VOTERS_HEALING,
    ];
    of_voters
        .into_iter()
        .chain([
            Exception::BACKUP_OVERDUE,
            Exception::MIRROR_LAGGING,
            Exception::MIRROR_SPLIT,
            Exception::CREDENTIALS_EXPIRING,
        ])
        .chain(Code::ALL.iter().map(|code| code.name()))
}

fn exception(exception: &paddock_health::Exception, health: &paddock_health::Health) -> Exception {
    Exception {
        code: exception.code.name().to_owned(),
        message: exception.message.clone(),
        next: exception.next.clone(),
        names: if exception.code == Code::DisksStalled { &health.stalled_disks } else { &exception.names }
            .clone(),
    }
}

fn expiry_exception(report: &ClusterReport, admin: Option<&Identity>) -> Option<Exception> {
    let expiring = report.reports.iter().filter(|(_, heard)| heard.report.credential_expires_soon);
    let hosts = expiring.map(|(&peer, _)| report.view.peer_name(peer));
    let mut names =
        Vec::from_iter(hosts.chain(admin.filter(|admin| admin.expires_soon()).map(Identity::to_string)));
    names.sort_by(|a, b| natural(a).cmp(&natural(b)));
    (!names.is_empty()).then(|| Exception {
        code: Exception::CREDENTIALS_EXPIRING.to_owned(),
        message: format!("the credentials of {} expire within a month", list(&names)),
        next: "on each host, paddock credential renew".to_owned(),
        names,
    })
}

fn voter_exception(voters: &[VoterStatus], report: &ClusterReport) -> Option<Exception> {
    let names = |voter| -> Vec<String> {
        voters.iter().filter(|status| status.state == voter).map(|status| status.node.clone()).collect()
    };
    let (silent, waiting) = (names(VoterState::Silent), names(VoterState::Waiting));
    let absent = [silent.as_slice(), &waiting].concat();
    let mut message = format!("{} of {} voters vote", voters.len() - absent.len(), voters.len());
    let reasons = [("silent", &silent), ("restarted, and unable to prove that its log is current", &waiting)];
    for (reason, nodes) in reasons {
        if !nodes.is_empty() {
            message += &format!("; {reason}: {}", list(nodes));
        }
    }

    let (code, next) = if report.has_quorum && absent.is_empty() && report.voters_are_placed() {
        return None;
    } else if report.has_quorum {
        (Exception::VOTERS_HEALING, "start the nodes that are down; the cluster moves its voters by itself")
    } else if !waiting.is_empty() && 2 * silent.len() < voters.len() {
        (
            Exception::AWAITING_FORCE_QUORUM,
            "start the silent voters; if they are gone for good, paddock force-quorum",
        )
    } else {
        (Exception::NO_QUORUM, "start the silent voters, or repair their drives or the network between them")
    };
    Some(Exception { code: code.to_owned(), message, next: next.to_owned(), names: absent })
}

fn grantor_exception(report: &ClusterReport) -> Option<Exception> {
    let silent = report.view.grantors_withholding_leases(&report.reports).filter(|_| report.has_quorum)?;
    let (names, all) = (names_of(silent.into_iter(), report), report.view.grantors().len());
    Some(Exception {
        code: Exception::NO_LEASES.to_owned(),
        message: format!("{} of {all} grantors grant leases; silent: {}", all - names.len(), list(&names)),
        next: "start the silent grantors, or repair the network to them".to_owned(),
        names,
    })
}

fn names_of(nodes: impl Iterator<Item = paddock_types::NodeId>, report: &ClusterReport) -> Vec<String> {
    let mut names = Vec::from_iter(nodes.map(|node| report.view.name_of(node)));
    names.sort_by(|a, b| natural(a).cmp(&natural(b)));
    names
}

fn milliseconds(span: Duration) -> u64 {
    span.as_millis().try_into().unwrap_or(u64::MAX)
}
