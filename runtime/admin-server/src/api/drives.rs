//! Listing, adding, replacing and removing drives. What names a path is under `/self`, since only that host has it.

use std::num::NonZeroU16;
use std::time::Duration;

use axum::Json;
use axum::extract::{Path, Query, State};
use paddock_admin_types::{Drive, Growth, Kind, MaintenanceReservation, Name, NewDrive, Preview, Problem};
use paddock_daemon::{CandidateError, DaemonError, DriveError};
use paddock_membership::words::natural;
use paddock_membership::{
    self as membership, Command, Conversion, EMPTIED_STORES, Protection, View, store_of,
};
use paddock_types::{DriveId, NodeId};
use serde::Deserialize;
use tokio::time::timeout;
use utoipa::IntoParams;

use super::cluster::{Cluster, ClusterReport, Freshness, IdempotencyKey, IdempotencyKeyHeader, run_blocking};
use super::maintenance::await_other_zones;
use super::nodes::{describe_preview, describe_state, find_node};
use super::{ApiError, JsonResult};

const MAX_PATH_BYTES: usize = 512;
const JOIN_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Forcing {
    /// Go on although the drive is absent, and may have the last good copy of some data.
    #[serde(default)]
    force: bool,
}

/// List every drive, in order of name
#[utoipa::path(
    get, path = "/drives", operation_id = "list_drives",
    params(Freshness), responses((status = OK, body = [Drive]))
)]
pub(super) async fn list(
    State(cluster): State<Cluster>,
    Query(freshness): Query<Freshness>,
) -> JsonResult<Vec<Drive>> {
    let report = cluster.report(freshness).await?;
    Ok(Json(run_blocking(move || drives_in(&report, |_| true)).await))
}

pub(crate) fn drives_in(report: &ClusterReport, is_wanted: fn(&membership::Drive) -> bool) -> Vec<Drive> {
    let wanted = report.view.drives().filter(|(_, drive)| !drive.is_removed() && is_wanted(drive));
    let mut drives = Vec::from_iter(wanted.map(|(id, drive)| describe(report, id, drive)));
    drives.sort_by(|a, b| (natural(&a.node), a.number).cmp(&(natural(&b.node), b.number)));
    drives
}

/// Give this node another drive. Repeating the request does nothing more
#[utoipa::path(
    post, path = "/self/drives", operation_id = "add_drive", request_body = NewDrive,
    responses((status = OK, body = Name))
)]
pub(super) async fn add(State(cluster): State<Cluster>, Json(new): Json<NewDrive>) -> JsonResult<Name> {
    cluster.note(format!("drive add {} {}", cluster.handle.name(), for_the_log(&new)?)).await?;
    let number =
        cluster.handle.add_drive(new.path.into(), new.capacity_bytes).await.map_err(drive_problem)?;
    Ok(name_once_joined(&cluster, number).await)
}

/// Waits until the log has the drive, so that the caller's next request finds it. A drive that cannot join yet stays
/// configured, and is named all the same.
async fn name_once_joined(cluster: &Cluster, number: u16) -> Json<Name> {
    let (node, mut view) = (cluster.handle.name(), cluster.handle.view());
    let joined = async {
        while !view.is_present(NodeId::of(node).drive(number)) {
            view = cluster.view_after(&view).await;
        }
    };
    _ = timeout(JOIN_TIMEOUT, joined).await;
    Json(Name { name: format!("{node}/{number}") })
}

/// Put a new drive in the place of one of this node's that does not work
#[utoipa::path(
    put, path = "/self/drives/{number}", operation_id = "replace_drive", request_body = NewDrive,
    params(("number" = u16, Path), Forcing), responses((status = OK, body = Name))
)]
pub(super) async fn replace(
    State(cluster): State<Cluster>,
    Path(number): Path<NonZeroU16>,
    Query(Forcing { force }): Query<Forcing>,
    Json(new): Json<NewDrive>,
) -> JsonResult<Name> {
    let words = format!("drive replace {}/{number} {}", cluster.handle.name(), for_the_log(&new)?);
    cluster.note(if force { words + " --force" } else { words }).await?;
    let (view, handle) = (cluster.view().await?, &cluster.handle);
    if !force {
        view.check_loss_of_drive(NodeId::of(handle.name()).drive(number.get()))?;
    }
    handle.replace_drive(number, new.path.into(), new.capacity_bytes).await.map_err(drive_problem)?;
    Ok(name_once_joined(&cluster, number.get()).await)
}

/// Check that this node would take a drive, without touching it
#[utoipa::path(
    post, path = "/self/drive-checks", operation_id = "check_drive", request_body = NewDrive,
    responses((status = OK, body = Growth))
)]
pub(super) async fn check(State(cluster): State<Cluster>, Json(new): Json<NewDrive>) -> JsonResult<Growth> {
    cluster.view().await?;
    let bytes =
        cluster.handle.preview_drive(new.path.as_ref(), new.capacity_bytes).await.map_err(drive_problem)?;
    Ok(Json(Growth { bytes }))
}

/// Show how much would move if the node got another drive
#[utoipa::path(
    post, path = "/nodes/{name}/growth-previews", request_body = Growth,
    params(("name" = String, Path)), responses((status = OK, body = Preview))
)]
pub(super) async fn preview_growth(
    State(cluster): State<Cluster>,
    Path(name): Path<String>,
    Json(Growth { bytes }): Json<Growth>,
) -> JsonResult<Preview> {
    let ClusterReport { view, reports, .. } = cluster.report(Freshness::default()).await?;
    let node = find_node(&view, &name)?;
    let preview =
        run_blocking(move || paddock_health::Preview::of_drive(&view, &reports, node, bytes)).await?;
    Ok(Json(describe_preview(preview)))
}

/// Move all data off a drive, and then take it out for good
#[utoipa::path(
    delete, path = "/nodes/{name}/drives/{number}", operation_id = "remove_drive",
    params(("name" = String, Path), ("number" = u16, Path), Forcing, IdempotencyKeyHeader), responses((status = OK))
)]
pub(super) async fn remove(
    State(cluster): State<Cluster>,
    Path((name, number)): Path<(String, u16)>,
    Query(Forcing { force }): Query<Forcing>,
    key: IdempotencyKey,
) -> Result<(), ApiError> {
    let make = |view: &View| {
        let kept = Some(find_node(view, &name)?.drive(number)).filter(|&it| force && view.may_return(it));
        let drive = kept.map_or_else(|| find_drive(view, &name, number), Ok)?;
        if !force {
            view.check_loss_of_drive(drive)?;
        }
        Ok(Command::RemoveDrive { drive, force: force && view.has(EMPTIED_STORES) })
    };
    cluster.command(key, make).await.map(drop)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Converting {
    /// Do not move the drive's data off first. That data has two copies until the drive is rebuilt.
    #[serde(default)]
    force: bool,
}

/// Empty a drive, overwrite all of it, and format it with a new key. While that lasts, a repetition does nothing more
#[utoipa::path(
    post, path = "/nodes/{name}/drives/{number}/encryption", operation_id = "encrypt_drive",
    params(("name" = String, Path), ("number" = u16, Path), Converting, IdempotencyKeyHeader), responses((status = OK))
)]
pub(super) async fn encrypt(
    State(cluster): State<Cluster>,
    Path((name, number)): Path<(String, u16)>,
    Query(Converting { force }): Query<Converting>,
    key: IdempotencyKey,
) -> Result<(), ApiError> {
    let ClusterReport { view, reports, .. } = cluster.report(Freshness::default()).await?;
    let drive = find_drive(&view, &name, number)?;
    let how = if force { Conversion::InPlace } else { Conversion::AfterDraining };
    let command = move || Command::EncryptDrive { drive, how };
    let refusal = || Problem::new(Kind::Unsafe, "cannot_encrypt", format!("cannot encrypt {name}/{number}"));
    let begun = view.drive(drive).and_then(|it| it.conversion);
    // The state does not show a replica that is up and yet misses writes. Those would be left with one copy.
    if force && matches!(begun, None | Some(Conversion::AfterDraining)) {
        let node = MaintenanceReservation { nodes: vec![name.clone()], ..MaintenanceReservation::default() };
        match await_other_zones(&cluster, &node, paddock_health::reason_not_to_stop).await {
            Err(ApiError(Problem { kind: Kind::Unsafe, cause: Some(cause), .. })) => {
                return Err(refusal().because(cause).next("paddock status").into());
            }
            verdict => verdict?,
        }
    }
    if !force && begun.is_none() {
        let preview = run_blocking(move || paddock_health::Preview::of(&view, &reports, &command())).await;
        if preview.is_ok_and(|it| !it.fits) {
            let problem = refusal()
                .because("the other drives have no room for its copies")
                .next("free some space, or do with two copies meanwhile, with --force");
            return Err(problem.into());
        }
    }
    cluster.command(key, |_| Ok(command())).await.map(drop)
}

/// Call off the removal or the encryption of a drive
#[utoipa::path(
    delete, path = "/nodes/{name}/drives/{number}/removal", operation_id = "keep_drive",
    params(("name" = String, Path), ("number" = u16, Path), IdempotencyKeyHeader), responses((status = OK))
)]
pub(super) async fn keep(
    State(cluster): State<Cluster>,
    Path((name, number)): Path<(String, u16)>,
    key: IdempotencyKey,
) -> Result<(), ApiError> {
    cluster
        .command(key, |view| Ok(Command::KeepDrive { drive: find_drive(view, &name, number)? }))
        .await
        .map(drop)
}

/// Show how much would move if the drive were removed
#[utoipa::path(
    get, path = "/nodes/{name}/drives/{number}/removal-preview", operation_id = "preview_drive_removal",
    params(("name" = String, Path), ("number" = u16, Path)), responses((status = OK, body = Preview))
)]
pub(super) async fn preview_removal(
    State(cluster): State<Cluster>,
    Path((name, number)): Path<(String, u16)>,
) -> JsonResult<Preview> {
    let ClusterReport { view, reports, .. } = cluster.report(Freshness::default()).await?;
    let command = Command::RemoveDrive { drive: find_drive(&view, &name, number)?, force: true };
    let preview = run_blocking(move || paddock_health::Preview::of(&view, &reports, &command)).await?;
    Ok(Json(describe_preview(preview)))
}

/// Check that the cluster can do without a drive. It changes nothing
#[utoipa::path(
    get, path = "/nodes/{name}/drives/{number}/removal-check", operation_id = "check_drive_removal",
    params(("name" = String, Path), ("number" = u16, Path)), responses((status = OK))
)]
pub(super) async fn check_removal(
    State(cluster): State<Cluster>,
    Path((name, number)): Path<(String, u16)>,
) -> Result<(), ApiError> {
    let view = cluster.view().await?;
    Ok(view.check_loss_of_drive(find_drive(&view, &name, number)?)?)
}

fn for_the_log(new: &NewDrive) -> Result<&str, Problem> {
    if new.path.len() > MAX_PATH_BYTES || new.path.contains(char::is_control) {
        return Err(Problem::new(
            Kind::Invalid,
            "bad_device",
            "the path is too long, or has a control character",
        ));
    }
    Ok(&new.path)
}

fn find_drive(view: &View, node: &str, number: u16) -> Result<DriveId, Problem> {
    let id = find_node(view, node)?.drive(number);
    let is_listed = view.drive(id).is_some_and(|drive| !drive.is_removed());
    is_listed.then_some(id).ok_or_else(|| Problem::no_such_drive(&format!("{node}/{number}")))
}

fn describe(report: &ClusterReport, id: DriveId, drive: &membership::Drive) -> Drive {
    let (view, node) = (&report.view, report.view.name_of(id.host()));
    Drive {
        name: view.drive_label(id),
        node,
        number: id.number(),
        state: describe_state(drive.state),
        failed: drive.is_failed() && !view.awaits_release(id),
        awaits_release: view.awaits_release(id),
        problem: drive
            .outage
            .as_ref()
            .map(|outage| outage.problem.clone())
            .filter(|problem| !problem.is_empty()),
        being_removed: drive.removal.is_some() && drive.conversion.is_none(),
        path: drive.info.path.clone(),
        serial: Some(drive.info.serial.clone()).filter(|serial| !serial.is_empty()),
        size_bytes: drive.info.size_bytes,
        used_bytes: store_of(&report.reports, id)
            .filter(|_| drive.outage.is_none())
            .map(|store| store.used_bytes),
        slots: view.slot_count(id),
        rebuilding: view.has_incomplete_copies(id),
        encrypted: drive.info.protection == Protection::Encrypted,
        being_encrypted: drive.conversion.is_some(),
        refilling: drive.conversion == Some(Conversion::Refilling),
        store_id: format!("{:016x}", drive.watermark.store.0),
    }
}

/// How the API and the command line report a drive that is refused.
pub fn drive_problem(error: DriveError) -> Problem {
    let (kind, code) = match error {
        DriveError::Device(CandidateError::InUse(_)) => (Kind::Conflict, "device_in_use"),
        DriveError::Device(CandidateError::NotADevice(_) | CandidateError::TooSmall(_))
        | DriveError::SharedFileSystem { .. }
        | DriveError::RelativePath(_) => (Kind::Invalid, "bad_device"),
        DriveError::Device(CandidateError::Io { .. })
        | DriveError::Unanswered(_)
        | DriveError::DoesNotOpen { .. } => (Kind::Failed, "bad_device"),
        DriveError::NotBlank { .. } | DriveError::FileExists(_) => (Kind::Unsafe, "device_not_blank"),
        DriveError::Duplicate { .. } => (Kind::Conflict, "duplicate_drive"),
        DriveError::Unknown(_) => (Kind::NotFound, "no_such_drive"),
        DriveError::StillWorks(_) => (Kind::Unsafe, "drive_works"),
        DriveError::MayBeNeeded { .. } => (Kind::Unsafe, "unsafe_to_remove"),
        DriveError::NotRecorded(_) => (Kind::Failed, "cannot_write"),
        DriveError::Daemon(DaemonError::NoNodeKey(_)) => (Kind::Unsafe, "cannot_encrypt"),
        DriveError::NoNumber | DriveError::Daemon(_) => (Kind::Failed, "system"),
    };
    Problem::from_error(kind, code, &error)
}
