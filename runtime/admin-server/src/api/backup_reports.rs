//! The reports of backups' runners, and the exception that follows from them.

use axum::Json;
use axum::extract::{Path, State};
use paddock_admin_types::{BackupReport, Exception, Kind, Problem};
use paddock_daemon::unix_time;
use paddock_membership::words::{count, list};
use paddock_membership::{self as membership, Command, View};

use super::ApiError;
use super::cluster::{Cluster, IdempotencyKey, IdempotencyKeyHeader};

/// Say how a policy of backups stands. The status shows BACKUP_OVERDUE if a disk is overdue, or once the report has run out
#[utoipa::path(
    put, path = "/backup-reports/{runner}", operation_id = "report_backups", request_body = BackupReport,
    params(("runner" = String, Path), IdempotencyKeyHeader), responses((status = OK))
)]
pub(super) async fn put(
    State(cluster): State<Cluster>,
    Path(runner): Path<String>,
    key: IdempotencyKey,
    Json(said): Json<BackupReport>,
) -> Result<(), ApiError> {
    if said.only_if_new && cluster.view().await?.backup_reports().any(|(name, _)| name == runner) {
        return Ok(());
    }
    let report = Some(membership::BackupReport {
        valid_until: unix_time().saturating_add(said.valid_for_seconds),
        overdue: said.overdue,
        examples: said.examples.iter().take(membership::BackupReport::MAX_EXAMPLES).cloned().collect(),
    });
    cluster.command(key.with(&said), |_| Ok(Command::ReportBackups { runner, report })).await.map(drop)
}

/// Expect no more reports from a runner
#[utoipa::path(
    delete, path = "/backup-reports/{runner}", operation_id = "forget_backup_runner",
    params(("runner" = String, Path), IdempotencyKeyHeader), responses((status = OK))
)]
pub(super) async fn remove(
    State(cluster): State<Cluster>,
    Path(runner): Path<String>,
    key: IdempotencyKey,
) -> Result<(), ApiError> {
    let command = |view: &View| {
        if view.backup_reports().all(|(name, _)| name != runner) {
            let known = Vec::from_iter(view.backup_reports().map(|(name, _)| name.to_owned()));
            let problem = Problem::new(
                Kind::NotFound,
                "no_such_runner",
                format!("no runner named {runner} has reported"),
            );
            return Err(if known.is_empty() {
                problem
            } else {
                problem.next(format!("name one of {}", list(&known)))
            }
            .into());
        }
        Ok(Command::ReportBackups { runner: runner.clone(), report: None })
    };
    cluster.command(key, command).await.map(drop)
}

pub(super) fn exception(view: &View) -> Option<Exception> {
    let (mut overdue, mut examples, mut silent, mut names) = (0_u64, Vec::new(), Vec::new(), Vec::new());
    for (runner, report) in view.backup_reports() {
        let has_run_out = report.valid_until < unix_time();
        if has_run_out {
            silent.push(runner.to_owned());
        } else {
            overdue = overdue.saturating_add(report.overdue);
            examples.extend(report.examples.iter().take(3_usize.saturating_sub(examples.len())).cloned());
        }
        names.extend((has_run_out || report.overdue > 0).then(|| runner.to_owned()));
    }
    let backups = count(overdue.try_into().unwrap_or(usize::MAX), "backup");
    let parts = [
        (overdue > 0).then(|| format!("overdue: {backups}, among them those of {}", examples.join(", "))),
        (!silent.is_empty())
            .then(|| format!("a backup is overdue, and there is no word of it from {}", list(&silent))),
    ];
    (!names.is_empty()).then(|| Exception {
        code: Exception::BACKUP_OVERDUE.to_owned(),
        message: Vec::from_iter(parts.into_iter().flatten()).join("; "),
        next: "on the runner's host, paddock backup status, and look at the log of paddock-backup".to_owned(),
        names,
    })
}
