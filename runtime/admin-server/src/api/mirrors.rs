//! The marks of mirrors.

use axum::Json;
use axum::extract::State;
use paddock_admin_types::{Kind, MirrorMark, MirrorSide, NewMirrorMark, Problem};
use paddock_membership::{self as membership, Command, DATED_POINTS, MirrorPoint};

use super::ApiError;
use super::cluster::{Cluster, IdempotencyKey, IdempotencyKeyHeader};
use super::disks::find_disk;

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
    let mark = parse(&new.mark).ok_or_else(|| {
        Problem::new(Kind::Invalid, "bad_mark", "the group is no digest, or the snapshot is no point of it")
    })?;
    let committed = cluster.command(key.with(&new), |view| {
        let mark =
            membership::MirrorMark { taken_ms: new.taken_ms.filter(|_| view.has(DATED_POINTS)), ..mark };
        let disks = new.disks.iter().map(|name| Ok(find_disk(view, name)?.id));
        Ok(Command::SetMirrorMark { disks: disks.collect::<Result<_, Problem>>()?, mark })
    });
    committed.await.map(drop)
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
    Some(membership::MirrorMark { group, term: mark.term, side, point, disks: mark.disks, taken_ms: None })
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
