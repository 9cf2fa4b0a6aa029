//! The commands of mirrors, and the removals of runners.

use std::slice;

use paddock_catalogue::{
    Limits, MIRROR_RECORDS, MIRRORED_LIMITS, MIRRORS, MirrorMark, MirrorRecord, MirrorSide, UNAUDITED_ROUTINE,
};
use paddock_state_base::{CopyId, Format, Outcome, SnapshotId, Target};
use paddock_types::DiskId;

use super::{Rules, was_opened};
use crate::{AccessControl, Change};

pub fn set_mirror_mark(disks: &Vec<DiskId>, mark: MirrorMark) -> Rules<'_> {
    marking(MIRRORS.format(), disks, mark, move |change| {
        change.check_fits_record(disks, mark)?;
        change.set_mirror_mark(disks, mark)
    })
}

pub fn set_mirror_record(
    replaces: u64,
    record: MirrorRecord,
    disks: &Vec<DiskId>,
    mark: MirrorMark,
) -> Rules<'_> {
    marking(MIRROR_RECORDS.format(), disks, mark, move |change| {
        change.set_mirror_record(replaces, record, disks, mark)
    })
}

fn marking<'a>(
    format: Format,
    disks: &'a Vec<DiskId>,
    mark: MirrorMark,
    apply: impl FnOnce(&mut Change<'_>) -> Outcome + 'a,
) -> Rules<'a> {
    let words = move |state: &AccessControl| {
        let changes_side = |&id: &DiskId| state.disk(id).is_none_or(|it| it.mirror_side() != mark.side);
        let verb = match mark.side {
            _ if disks.is_empty() && format == MIRROR_RECORDS.format() => return Vec::new(),
            MirrorSide::Source => "promote",
            MirrorSide::Demoted => "demote",
            MirrorSide::Standby if disks.iter().any(changes_side) => "follow",
            MirrorSide::Standby => return Vec::new(),
        };
        let names = Vec::from_iter(disks.iter().map(|&disk| state.disk_name(disk)));
        vec![format!("mirror {verb} {}, in term {}", names.join(" "), mark.term)]
    };
    Rules::with_records(format, words, apply)
        .on(Target::Batch(slice::from_ref(disks)))
        .overtaken_if(move |state, seen| {
            mark.side == MirrorSide::Demoted && disks.iter().any(|&disk| was_opened(state, disk, seen))
        })
        .dropped()
}

pub fn begin_mirror_diff(disk: DiskId, size: u64, copy: CopyId, base: Option<SnapshotId>) -> Rules<'static> {
    Rules::with_records(
        MIRRORS.format(),
        |_| Vec::new(),
        move |change| change.begin_apply(disk, size, copy, base, MirrorSide::Standby),
    )
    .on(Target::Disk(disk))
    .dropped()
}

pub fn mirror_limits(disk: DiskId, limits: Limits, ceiling: Limits) -> Rules<'static> {
    let words =
        move |state: &AccessControl| format!("disk limit {}, as at its source", state.disk_name(disk));
    Rules::new(MIRRORED_LIMITS.format(), words, move |change| change.mirror_limits(disk, limits, ceiling))
        .on(Target::Disk(disk))
        .dropped()
}

pub fn expire_snapshot(disk: DiskId, name: &str) -> Rules<'_> {
    Rules::with_records(
        UNAUDITED_ROUTINE.format(),
        |_| Vec::new(),
        move |change| change.expire_snapshot(disk, name),
    )
    .on(Target::DiskAndSnapshot(disk, name))
    .dropped()
    .costs(move |state| state.work_of_coalescing(disk))
}
