//! The records and marks of mirrors.

use axum::Json;
use axum::extract::{Path, State};
use paddock_admin_types::{
    Kind, MirrorMark, MirrorRecord, MirrorSide, MirroredLimits, NewMirrorMark, NewMirrorRecord, Problem,
};
use paddock_membership::{self as membership, Command, DATED_POINTS, MIRROR_RECORDS, MirrorPoint, View};
use paddock_types::DiskId;

use super::ApiError;
use super::cluster::{Cluster, IdempotencyKey, IdempotencyKeyHeader};
use super::disks::{find_disk, parse_limits};

/// Take a group of disks to the next step of its mirror, all at once. A step back is refused
#[utoipa::path(
    post, path = "/mirror-marks", operation_id = "set_mirror_mark", request_body = NewMirrorMark,
    params(IdempotencyKeyHeader), responses((status = OK))
)]
pub(super) async fn set_mark(
    State(cluster): State<Cluster>,
    key: IdempotencyKey,
    Json(new): Json<NewMirrorMark>,
) -> Result<(), ApiError> {
    let committed = cluster.command(key.with(&new), |view| {
        let (disks, mark) = parse_new(view, &new)?;
        Ok(Command::SetMirrorMark { disks, mark: mark.into() })
    });
    committed.await.map(drop)
}

/// List the records of the mirrored groups whose digests begin with these digits
#[utoipa::path(
    get, path = "/mirror-records/{digits}", operation_id = "list_mirror_records",
    params(("digits" = String, Path)), responses((status = OK, body = Vec<MirrorRecord>))
)]
pub(super) async fn list_records(
    State(cluster): State<Cluster>,
    Path(digits): Path<String>,
) -> Result<Json<Vec<MirrorRecord>>, ApiError> {
    let [first, last] =
        [format!("{digits:0<16}"), format!("{digits:f<16}")].map(|it| u64::from_str_radix(&it, 16));
    let (Ok(first), Ok(last)) = (first, last) else {
        return Err(Problem::new(Kind::Invalid, "bad_mark", "no group's digest begins like that").into());
    };
    let view = cluster.view().await?;
    if !view.has(MIRROR_RECORDS) {
        return Err(Problem::new(
            Kind::Conflict,
            "needs_format",
            "groups have records only from format 5 on",
        )
        .into());
    }
    let describe = |(group, record)| MirrorRecord {
        group: format!("{group:016x}"),
        record: serde_json::to_string(record).expect("it is plain data"),
    };
    Ok(Json(view.mirror_records.range(first..=last).map(describe).collect()))
}

/// Replace a mirrored group's record, and mark its disks in the same event. It is refused if the record has changed
#[utoipa::path(
    post, path = "/mirror-records", operation_id = "set_mirror_record", request_body = NewMirrorRecord,
    params(IdempotencyKeyHeader), responses((status = OK))
)]
pub(super) async fn set_record(
    State(cluster): State<Cluster>,
    key: IdempotencyKey,
    Json(new): Json<NewMirrorRecord>,
) -> Result<(), ApiError> {
    let record = serde_json::from_str(&new.record).map_err(|error| {
        Problem::new(Kind::Invalid, "bad_mark", "that is no group's record").because(error)
    })?;
    let committed = cluster.command(key.with(&new), |view| {
        let (disks, mark) = parse_new(view, &new.marks)?;
        Ok(Command::SetMirrorRecord { replaces: new.replaces, record, disks, mark: mark.into() })
    });
    committed.await.map(drop)
}

/// Give a standby's disk the limits that its project has set at the source
#[utoipa::path(
    put, path = "/mirrored-limits/{name}", operation_id = "set_mirrored_limits", request_body = MirroredLimits,
    params(("name" = String, Path), IdempotencyKeyHeader), responses((status = OK))
)]
pub(super) async fn set_limits(
    State(cluster): State<Cluster>,
    Path(name): Path<String>,
    key: IdempotencyKey,
    Json(wanted): Json<MirroredLimits>,
) -> Result<(), ApiError> {
    let [limits, ceiling] = [&wanted.limits, &wanted.ceiling].map(parse_limits);
    let committed = cluster.command(key.with(&wanted), |view| {
        Ok(Command::MirrorLimits { disk: find_disk(view, &name)?.id, limits, ceiling })
    });
    committed.await.map(drop)
}

fn parse_new(view: &View, new: &NewMirrorMark) -> Result<(Vec<DiskId>, membership::MirrorMark), Problem> {
    let mark = parse(&new.mark).ok_or_else(|| {
        Problem::new(Kind::Invalid, "bad_mark", "the group is no digest, or the snapshot is no point of it")
    })?;
    let disks = new.disks.iter().map(|name| Ok(find_disk(view, name)?.id)).collect::<Result<_, Problem>>()?;
    let original = new.original.as_deref().map(|it| u64::from_str_radix(it, 16)).transpose();
    let original =
        original.map_err(|_| Problem::new(Kind::Invalid, "bad_mark", "the original is no digest"))?;
    let original = original.filter(|_| view.has(MIRROR_RECORDS));
    Ok((
        disks,
        membership::MirrorMark {
            original,
            taken_ms: new.taken_ms.filter(|_| view.has(DATED_POINTS)),
            ..mark
        },
    ))
}

/// Refuses a project's snapshot that a runner would take for a point of its own.
pub(super) fn check_is_no_point(command: &Command) -> Result<(), Problem> {
    match command {
        Command::Snapshot { name, .. }
        | Command::SnapshotDisks { name, .. }
        | Command::SnapshotImport { snapshot: name, .. }
        | Command::FinishCopy { snapshot: Some(name), .. }
            if MirrorPoint::of_snapshot(name).is_some() =>
        {
            Err(Problem::new(Kind::Invalid, "bad_name", format!("a project cannot take the snapshot {name}"))
                .because("mirrors name their own snapshots like that")
                .next("choose a name that does not begin with auto.mirror."))
        }
        _ => Ok(()),
    }
}

fn parse(mark: &MirrorMark) -> Option<membership::MirrorMark> {
    let group = u64::from_str_radix(&mark.group, 16).ok()?;
    let point = match &mark.snapshot {
        Some(snapshot) => Some(MirrorPoint::of_snapshot(snapshot).filter(|it| it.0 == group)?.1),
        None => None,
    };
    let side = match mark.side {
        MirrorSide::Source => membership::MirrorSide::Source,
        MirrorSide::Demoted => membership::MirrorSide::Demoted,
        MirrorSide::Standby => membership::MirrorSide::Standby,
    };
    Some(membership::MirrorMark {
        group,
        term: mark.term,
        side,
        point,
        disks: mark.disks,
        taken_ms: None,
        original: None,
    })
}

pub(super) fn describe(mark: &membership::MirrorMark) -> MirrorMark {
    MirrorMark {
        group: format!("{:016x}", mark.group),
        term: mark.term,
        side: match mark.side {
            membership::MirrorSide::Source => MirrorSide::Source,
            membership::MirrorSide::Demoted => MirrorSide::Demoted,
            membership::MirrorSide::Standby => MirrorSide::Standby,
        },
        snapshot: mark.point.map(|point| point.snapshot(mark.group)),
        disks: mark.disks,
    }
}
