//! The audit log.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Query, State};
use paddock_admin_types::{AuditEntry, AuditFilter, AuditLog, Kind, Problem};
use paddock_daemon::AuditQuery;
use paddock_membership::{AuditRecord, View};

use super::JsonResult;
use super::cluster::Cluster;
use super::tables::has_words;

/// List the commands that the cluster was given, with who gave each and how it ended
#[utoipa::path(
    get, path = "/audit", operation_id = "show_audit_log",
    params(AuditFilter), responses((status = OK, body = AuditLog))
)]
pub(super) async fn show(
    State(cluster): State<Cluster>,
    Query(filter): Query<AuditFilter>,
) -> JsonResult<AuditLog> {
    Ok(Json(read(&cluster, cluster.view().await?, filter).await))
}

pub(super) async fn read(
    cluster: &Cluster,
    view: Arc<View>,
    AuditFilter { about, after, last }: AuditFilter,
) -> AuditLog {
    let matches = Box::new(move |record: &AuditRecord| {
        about
            .as_ref()
            .is_none_or(|words| has_words(&[&record.who, &record.command, &outcome_of(record)], words))
    });
    let query = AuditQuery { after: after.unwrap_or(0), last: last.unwrap_or(usize::MAX), matches };
    let found = cluster.handle.audit_log(view, query).await;
    AuditLog { entries: found.records.into_iter().map(describe).collect(), missing: found.missing }
}

fn describe(record: AuditRecord) -> AuditEntry {
    let outcome = outcome_of(&record);
    AuditEntry { number: record.number, time: record.time, who: record.who, command: record.command, outcome }
}

fn outcome_of(record: &AuditRecord) -> String {
    let Some(refusal) = &record.refusal else { return "ok".to_owned() };
    // A node logs a refusal of its own as a whole problem.
    let problem = serde_json::from_str::<Problem>(refusal);
    let problem = problem.unwrap_or_else(|_| Problem::from_error(Kind::Failed, "refused", refusal));
    format!("refused: {}", problem.message)
}
