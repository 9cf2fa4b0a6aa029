//! The commands that change a disk, and must first deal with its clients.

use paddock_catalogue::{
    MirrorSide, NewDisk, Removal, Retention, SnapshotsFate, UNAUDITED_ROUTINE, is_scheduled,
};
use paddock_state_base::words::{flag, with_option};
use paddock_state_base::{Answer, CopyId, Format, SnapshotId, Target, Topic};
use paddock_types::{DiskId, Position};

use super::{Rules, host_of, was_opened};
use crate::AccessControl;

/// The cost of taking one snapshot and removing another, in slots.
const SLOTS_PER_SNAPSHOT: usize = 256;

pub fn remove_disk(disk: DiskId, how: Removal) -> Rules<'static> {
    let words = move |state: &AccessControl| {
        let (forced, purged) = (flag("--force", how.force), flag("--purge", how.purge));
        let snapshots = match how.snapshots {
            None => "",
            Some(SnapshotsFate::Removed) => " --with-snapshots",
            Some(SnapshotsFate::Kept) => " --keep-snapshots",
        };
        format!("disk remove {}{forced}{purged}{snapshots}", state.disk_name(disk))
    };
    Rules::new(Format::ANY, words, move |change| change.remove_disk(disk, how))
        .on(Target::Disk(disk))
        .depends_on([host_of(disk)])
        .overtaken_if(
            move |state, seen| {
                if how.force { was_opened(state, disk, seen) } else { was_used(state, disk, seen) }
            },
        )
        // The trash may be emptied at any moment, by an event that leaves no record.
        .answers(Answer::FormerTarget)
        .dropped()
        .costs(move |state| state.work_of_deleting(disk))
}

pub fn rename_disk(disk: DiskId, name: &str) -> Rules<'_> {
    Rules::new(
        Format::ANY,
        move |state| format!("disk rename {} {name}", state.disk_name(disk)),
        move |change| change.rename_disk(disk, name),
    )
    .on(Target::Disk(disk))
    .overtaken_if(move |state, seen| was_opened(state, disk, seen))
}

pub fn roll_back(disk: DiskId, snapshot: &str) -> Rules<'_> {
    Rules::new(
        Format::ANY,
        move |state| format!("disk roll-back {}@{snapshot}", state.disk_name(disk)),
        move |change| change.roll_back(disk, snapshot),
    )
    .on(Target::DiskAndSnapshot(disk, snapshot))
    .sets(Topic::of("the rollback of a disk", disk.0))
    .overtaken_if(move |state, seen| was_used(state, disk, seen))
    // The layers of removed snapshots on the branch that it leaves are deleted.
    .costs(move |state| state.work_of_deleting_layers(disk))
}

pub fn remove_snapshot(disk: DiskId, name: &str) -> Rules<'_> {
    Rules::new(
        Format::ANY,
        move |state| format!("disk remove {}@{name}", state.disk_name(disk)),
        move |change| change.remove_snapshot(disk, name),
    )
    .on(Target::Snapshot(disk, name))
    .overtaken_if(move |state, seen| {
        let snapshot = state.disk(disk).and_then(|disk| disk.history.snapshot_named(name));
        snapshot.is_some_and(|it| state.owners.readers_of(it.id).any(|reader| reader.since > seen))
    })
    .dropped()
    .costs(move |state| state.work_of_coalescing(disk))
}

pub fn snapshot_disks<'a>(
    groups: &'a [Vec<DiskId>],
    name: &'a str,
    retention: Option<&'a Retention>,
) -> Rules<'a> {
    let target = Target::Batch(groups);
    let words = move |state: &AccessControl| {
        if groups.is_empty() || (state.has(UNAUDITED_ROUTINE) && is_scheduled(name) && retention.is_none()) {
            return Vec::new();
        }
        let text = with_option(format!("disk snapshot {name}"), "--keep", retention.map(|it| it.keep));
        let text = with_option(text, "--prefix", retention.and_then(|it| it.prefix.as_ref()));
        let disks = Vec::from_iter(target.disks().map(|disk| state.disk_name(disk)));
        vec![format!("{text} of {}", disks.join(" "))]
    };
    Rules::with_records(Format::FIRST, words, move |change| change.snapshot_disks(groups, name, retention))
        .on(target)
        .dropped()
        .costs(move |state| {
            let removals = |disk| retention.map_or(0, |_| state.work_of_deleting_layers(disk));
            target.disks().map(|disk| SLOTS_PER_SNAPSHOT + removals(disk)).sum()
        })
}

pub fn begin_import(new: &NewDisk, copy: CopyId) -> Rules<'_> {
    Rules::new(
        Format::ANY,
        |_| format!("disk import {}: begin", new.in_words()),
        move |change| change.begin_import(new, copy),
    )
    .makes_disk(&new.name, new.labels.project())
    .answers(Answer::NewDisk(&new.name))
    .costs(|_| new.work())
}

pub fn begin_apply(disk: DiskId, size: u64, copy: CopyId, base: Option<SnapshotId>) -> Rules<'static> {
    Rules::new(
        Format::FIRST,
        move |state| format!("disk apply {}: begin", state.disk_name(disk)),
        move |change| change.begin_apply(disk, size, copy, base, MirrorSide::Source),
    )
    .on(Target::Disk(disk))
}

pub fn finish_copy(disk: DiskId, copy: CopyId, snapshot: Option<&str>) -> Rules<'_> {
    let words = move |state: &AccessControl| {
        if state.disk(disk).is_some_and(|it| it.mirror_side() == MirrorSide::Standby) {
            return Vec::new();
        }
        let text = format!("disk import or apply {}: finish", state.disk_name(disk));
        vec![with_option(text, "with snapshot", snapshot)]
    };
    let format = if snapshot.is_some() { Format::FIRST } else { Format::ANY };
    Rules::with_records(format, words, move |change| change.finish_copy(disk, copy, snapshot))
        .on(Target::Disk(disk))
}

pub fn snapshot_import(disk: DiskId, copy: CopyId, snapshot: &str) -> Rules<'_> {
    Rules::new(
        crate::apply::copies::COPIES_IN_STEPS.format(),
        move |state| format!("disk import {}: snapshot {snapshot}", state.disk_name(disk)),
        move |change| change.snapshot_import(disk, copy, snapshot),
    )
    .on(Target::Disk(disk))
}

pub fn mark_copy(disk: DiskId, copy: CopyId) -> Rules<'static> {
    Rules::new(
        paddock_catalogue::BINDING_MARKS.format(),
        move |state| format!("disk import or apply {}: may have lost data", state.disk_name(disk)),
        move |change| change.mark_copy(disk, copy),
    )
    .on(Target::Disk(disk))
}

pub fn abandon_copy(disk: DiskId, copy: CopyId) -> Rules<'static> {
    Rules::new(
        Format::ANY,
        move |state| format!("disk import or apply {}: abandon", state.disk_name(disk)),
        move |change| change.abandon_copy(disk, copy),
    )
    .on(Target::Disk(disk))
}

/// Like [`was_opened`], but a client that was there already counts too, if it has written and gone since.
fn was_used(state: &AccessControl, disk: DiskId, seen: Position) -> bool {
    state.disk(disk).is_some_and(|disk| disk.opened.max(disk.closed) > seen)
}
