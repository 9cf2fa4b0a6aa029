//! The reports of the runners of backups and mirrors, and the exceptions that follow from them.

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
        split: said.split,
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

pub(super) fn exceptions(view: &View) -> [Option<Exception>; 3] {
    let (backups, mirrors) = (Lateness::of(view, false), Lateness::of(view, true));
    let split = view.backup_reports().filter(|(_, report)| report.split > Some(0));
    let split = Vec::from_iter(split.map(|(runner, _)| runner.to_owned()));
    [
        backups.exception(
            Exception::BACKUP_OVERDUE,
            &format!("overdue: {}, among them those of", count(backups.overdue, "backup")),
            "a backup is overdue",
            "on the runner's host, paddock backup status, and look at the log of paddock-backup",
        ),
        mirrors.exception(
            Exception::MIRROR_LAGGING,
            &format!("the standby lags for {}, among them", count(mirrors.overdue, "disk")),
            "a mirror may lag",
            "at both sites, paddock mirror status, and look at the log of paddock-mirror",
        ),
        (!split.is_empty()).then(|| Exception {
            code: Exception::MIRROR_SPLIT.to_owned(),
            message: format!(
                "the other site has been promoted, so nothing is sent for some disks of {}",
                list(&split)
            ),
            next: "stop their VMs at one site, and run paddock mirror rejoin there".to_owned(),
            names: split,
        }),
    ]
}

/// The reports of backups, or those of mirrors, added up.
#[derive(Default)]
struct Lateness {
    overdue: usize,
    examples: Vec<String>,
    /// The runners whose reports have run out.
    silent: Vec<String>,
    /// Those, and the ones that have something overdue.
    runners: Vec<String>,
}

impl Lateness {
    fn of(view: &View, mirrors: bool) -> Self {
        let mut all = Self::default();
        for (runner, report) in view.backup_reports().filter(|(_, it)| it.split.is_some() == mirrors) {
            let has_run_out = report.valid_until < unix_time();
            if has_run_out {
                all.silent.push(runner.to_owned());
            } else {
                all.overdue = all.overdue.saturating_add(report.overdue.try_into().unwrap_or(usize::MAX));
                all.examples.extend(report.examples.iter().cloned());
            }
            all.runners.extend((has_run_out || report.overdue > 0).then(|| runner.to_owned()));
        }
        all.examples.truncate(3);
        all
    }

    fn exception(&self, code: &str, if_overdue: &str, if_silent: &str, next: &str) -> Option<Exception> {
        let parts = [
            (self.overdue > 0).then(|| format!("{if_overdue} {}", self.examples.join(", "))),
            (!self.silent.is_empty())
                .then(|| format!("{if_silent}, and there is no word of it from {}", list(&self.silent))),
        ];
        (!self.runners.is_empty()).then(|| Exception {
            code: code.to_owned(),
            message: Vec::from_iter(parts.into_iter().flatten()).join("; "),
            next: next.to_owned(),
            names: self.runners.clone(),
        })
    }
}
