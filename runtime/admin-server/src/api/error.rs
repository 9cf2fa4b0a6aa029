//! Turns every failure into an HTTP response whose body is a [`Problem`].

use axum::Json;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use paddock_admin_types::{Kind, Problem};
use paddock_daemon::Unavailable;
use paddock_membership::Refusal;
use utoipa::openapi::{self, Content, OpenApi, Ref};

const FORBIDDEN: &str = "forbidden";

/// A [`Problem`] on its way to a client. The wrapper lets this crate convert the daemon's and the state's
/// errors with `?`, while the crate that defines `Problem` knows neither.
pub(crate) struct ApiError(pub(crate) Problem);

impl From<Problem> for ApiError {
    fn from(problem: Problem) -> Self {
        Self(problem)
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let status = match self.0.kind {
            Kind::Failed if self.0.code == FORBIDDEN => StatusCode::FORBIDDEN,
            Kind::Failed => StatusCode::UNPROCESSABLE_ENTITY,
            Kind::Invalid => StatusCode::BAD_REQUEST,
            Kind::Unsafe | Kind::Conflict => StatusCode::CONFLICT,
            Kind::Unreachable | Kind::TimedOut => StatusCode::SERVICE_UNAVAILABLE,
            Kind::NotFound => StatusCode::NOT_FOUND,
        };
        (status, Json(self.0)).into_response()
    }
}

impl From<Refusal> for ApiError {
    fn from(refusal: Refusal) -> Self {
        let (kind, code) = match refusal {
            Refusal::Stale => (Kind::Conflict, "stale"),
            Refusal::Overtaken => (Kind::Conflict, "overtaken"),
            Refusal::Forgotten => (Kind::TimedOut, "outcome_unknown"),
            Refusal::Revoked { .. } => (Kind::Failed, "revoked"),
            Refusal::Forbidden { .. } => (Kind::Failed, FORBIDDEN),
            Refusal::OverQuota { .. }
            | Refusal::OverQuotaInPool { .. }
            | Refusal::FootprintOverQuota { .. } => (Kind::Conflict, "over_quota"),
            Refusal::HostRevoked { .. } => (Kind::Conflict, "host_revoked"),
            Refusal::NoSuchJoinToken => (Kind::NotFound, "no_such_token"),
            Refusal::Join(_) => (Kind::Failed, "not_enrolled"),
            Refusal::ByNode(ref problem) => match serde_json::from_str(problem) {
                Ok(problem) => return Self(problem),
                Err(_) => (Kind::Failed, "refused"),
            },
            Refusal::NoSuchNode => (Kind::NotFound, "no_such_node"),
            Refusal::NoSuchDrive => (Kind::NotFound, "no_such_drive"),
            Refusal::MayBeNeeded { .. } => (Kind::Unsafe, "unsafe_to_remove"),
            Refusal::StandInSharesZone { .. } => (Kind::Unsafe, "stand_in_shares_zone"),
            Refusal::LastDrive { .. } => (Kind::Conflict, "last_drive"),
            Refusal::CannotEncrypt { .. } => (Kind::Unsafe, "cannot_encrypt"),
            Refusal::NoSuchPool { .. } => (Kind::Invalid, "no_such_pool"),
            Refusal::PoolExists { .. } => (Kind::Conflict, "pool_exists"),
            Refusal::BadPoolSize { .. } | Refusal::NoSlotsForPool => (Kind::Invalid, "bad_pool_size"),
            Refusal::CannotRemovePool { .. } => (Kind::Conflict, "pool_in_use"),
            Refusal::NodeHasSlots { .. } => (Kind::Conflict, "node_has_slots"),
            Refusal::NoSuchDisk => (Kind::NotFound, "no_such_disk"),
            Refusal::BadName { .. } => (Kind::Invalid, "bad_name"),
            Refusal::BadSize { .. } => (Kind::Invalid, "bad_size"),
            Refusal::GraceTooShort { .. } => (Kind::Invalid, "grace_too_short"),
            Refusal::BadWeight => (Kind::Invalid, "bad_weight"),
            Refusal::Shrinks { .. } => (Kind::Invalid, "shrinks"),
            Refusal::OtherHistory { .. } => (Kind::Conflict, "other_history"),
            Refusal::NameCollides { .. } => (Kind::Conflict, "name_collides"),
            Refusal::Standby { .. } => (Kind::Conflict, "standby"),
            Refusal::MirrorMovedOn { .. } => (Kind::Conflict, "mirror_moved_on"),
            Refusal::Diverged { .. } => (Kind::Conflict, "diverged"),
            Refusal::BadBackupReport { .. } => (Kind::Invalid, "bad_backup_report"),
            Refusal::NameTaken { .. } => (Kind::Conflict, "name_taken"),
            Refusal::Removed { .. } => (Kind::Conflict, "removed"),
            Refusal::DiskExists { .. } => (Kind::Conflict, "disk_exists"),
            Refusal::InUse { .. } => (Kind::Conflict, "in_use"),
            Refusal::Held { .. } => (Kind::Conflict, "in_use"),
            Refusal::StillMigrating { .. } => (Kind::Conflict, "in_use"),
            Refusal::HasToken { .. } => (Kind::Conflict, "in_use"),
            Refusal::Detached { .. } => (Kind::Conflict, "detached"),
            Refusal::BadLabel { .. } => (Kind::Invalid, "bad_label"),
            Refusal::LabelTaken { .. } => (Kind::Conflict, "label_taken"),
            Refusal::TooManyTokens { .. } => (Kind::Conflict, "too_many_tokens"),
            Refusal::Barred { .. } => (Kind::Conflict, "barred"),
            Refusal::AlreadyMigrated { .. } => (Kind::Conflict, "already_migrated"),
            Refusal::NothingToMigrate { .. } => (Kind::Conflict, "nothing_to_migrate"),
            Refusal::Unfinished { .. } => (Kind::Conflict, "unfinished"),
            Refusal::CopyLostDisk { .. } => (Kind::Conflict, "copy_lost_disk"),
            Refusal::NotMigrating { .. } => (Kind::Conflict, "not_migrating"),
            Refusal::AttachedElsewhere { .. } => (Kind::Conflict, "attached_elsewhere"),
            Refusal::TooFewZones { .. } | Refusal::TooFewZonesInPool { .. } => {
                (Kind::Unsafe, "too_few_zones")
            }
            Refusal::NothingLost => (Kind::Failed, "nothing_lost"),
            Refusal::NoWholeCopies => (Kind::Failed, "no_whole_copies"),
            Refusal::NoReplacements => (Kind::Failed, "no_replacements"),
            Refusal::LossNotCovered => (Kind::Failed, "loss_not_covered"),
            Refusal::LossChanged => (Kind::Conflict, "loss_changed"),
            Refusal::NoSuchSnapshot { .. } => (Kind::NotFound, "no_such_snapshot"),
            Refusal::NoSuchGateway => (Kind::NotFound, "no_such_gateway"),
            Refusal::SnapshotExists { .. } => (Kind::Conflict, "snapshot_exists"),
            Refusal::SnapshotPending { .. } => (Kind::Conflict, "snapshot_pending"),
            Refusal::TooManySnapshots { .. } | Refusal::TooManyLayers { .. } => {
                (Kind::Conflict, "too_many_snapshots")
            }
            Refusal::ClonePending { .. } => (Kind::Conflict, "clone_pending"),
            Refusal::BadGroup { .. } => (Kind::Invalid, "bad_group"),
            Refusal::BadDiskLabel { .. } | Refusal::TooManyLabels { .. } => (Kind::Invalid, "bad_label"),
            Refusal::HasSnapshots { .. } => (Kind::Conflict, "has_snapshots"),
            Refusal::NeedsFormat { .. } => (Kind::Conflict, "needs_format"),
            Refusal::Unsafe(_) => (Kind::Unsafe, "unsafe_to_stop"),
        };
        Self(Problem::from_error(kind, code, &refusal))
    }
}

impl From<Unavailable> for ApiError {
    fn from(error: Unavailable) -> Self {
        Self(Problem::from_error(Kind::Unreachable, "unavailable", &error))
    }
}

/// Axum rejects unknown paths and malformed requests by itself, in plain text. This wraps those responses in
/// a [`Problem`] too.
pub(super) async fn explain_rejection(response: Response) -> Response {
    let status = response.status();
    if status.is_success()
        || response.headers().get(CONTENT_TYPE).is_some_and(|kind| kind == "application/json")
    {
        return response;
    }
    let text = axum::body::to_bytes(response.into_body(), 4096).await.unwrap_or_default();
    let mut problem = Problem::new(Kind::Invalid, "bad_request", status).next("paddock generate openapi");
    problem.cause = (!text.is_empty()).then(|| String::from_utf8_lossy(&text).into_owned());
    (status, Json(problem)).into_response()
}

/// Adds `Problem` as the default response of every operation.
pub(super) fn describe_refusals(description: &mut OpenApi) {
    let content = Content::new(Some(Ref::from_schema_name("Problem")));
    let refusal =
        openapi::Response::builder().description("A refusal").content("application/json", content).build();
    for path in description.paths.paths.values_mut() {
        for operation in [&mut path.get, &mut path.post, &mut path.put, &mut path.patch, &mut path.delete]
            .into_iter()
            .flatten()
        {
            operation.responses.responses.insert("default".to_owned(), refusal.clone().into());
        }
    }
}
