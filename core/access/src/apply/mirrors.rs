//! Applies the commands of mirrors. A runner may be paused at any step and go on much later, so each is checked here.
//!
//! | A disk that is | becomes | by | and then |
//! | --- | --- | --- | --- |
//! | a source | demoted | `demote` or `rejoin` | has lost its clients. It must be unused. |
//! | demoted | a standby | `rejoin`, or the runner | stands at the mark's point. A snapshot must have its data. |
//! | demoted | a source | `promote` | is as it was. |
//! | an unfinished import | a standby | the runner | is as it was. |
//! | a standby | a standby | the runner | has lost its earlier points. |
//! | a standby | a source | `promote` | stands at the mark's point. A running diff is undone. |

use paddock_catalogue::{
    Catalogue, Disk, Limits, MirrorMark, MirrorPoint, MirrorRecord, MirrorSide, Snapshot, is_scheduled,
};
use paddock_state_base::{Outcome, Refusal, Unfinished};
use paddock_types::DiskId;

use super::Change;

impl Change<'_> {
    pub(super) fn set_mirror_record(
        &mut self,
        replaces: u64,
        record: MirrorRecord,
        disks: &[DiskId],
        mark: MirrorMark,
    ) -> Outcome {
        let version = self.state.mirror_records.get(&mark.group).map_or(0, |it| it.version);
        if replaces != version || record.version <= version {
            return Err(moved_on(mark));
        }
        self.set_mirror_mark(disks, mark)?;
        self.state.catalogue.mirror_records.insert(mark.group, record);
        Ok(())
    }

    /// Once a group has a record, a mark without one only gives a standby a further copy or point.
    pub(super) fn check_fits_record(&self, disks: &[DiskId], mark: MirrorMark) -> Outcome {
        let Some(record) = self.state.mirror_records.get(&mark.group) else { return Ok(()) };
        let is_demoted =
            |&id: &DiskId| self.state.disk(id).is_some_and(|it| it.mirror_side() == MirrorSide::Demoted);
        let follows = record.side == Some(MirrorSide::Standby) && mark.side == MirrorSide::Standby;
        if follows && !disks.iter().any(is_demoted) { Ok(()) } else { Err(moved_on(mark)) }
    }

    pub(super) fn mirror_limits(&mut self, id: DiskId, limits: Limits, ceiling: Limits) -> Outcome {
        let disk = self.disk(id)?;
        if disk.mirror_side() != MirrorSide::Standby {
            return Err(Refusal::MirrorMovedOn { name: disk.name.clone() });
        }
        self.disk_mut(id).limits.set(limits);
        self.set_ceiling(id, ceiling);
        self.hold_to_ceiling(id);
        Ok(())
    }

    /// If one disk is refused, the command is undone for the others, as is any command about disks.
    pub(super) fn set_mirror_mark(&mut self, disks: &[DiskId], mark: MirrorMark) -> Outcome {
        if disks.len() > Catalogue::MAX_GROUP {
            return Err(Refusal::BadGroup { max: Catalogue::MAX_GROUP });
        }
        disks.iter().try_for_each(|&id| self.mark_disk(id, mark))
    }

    fn mark_disk(&mut self, id: DiskId, mark: MirrorMark) -> Outcome {
        let disk = self.state.disk(id).filter(|disk| !disk.is_removed()).ok_or(Refusal::NoSuchDisk)?;
        let mark = MirrorMark {
            original: mark.original.or(disk.mirror.as_ref().and_then(|it| it.original)),
            ..mark
        };
        // A repeated promotion must not take back what a guest has written since.
        if disk.mirror.as_deref() == Some(&mark) {
            return Ok(());
        }
        if !may_take(disk, mark) {
            return Err(Refusal::MirrorMovedOn { name: disk.name.clone() });
        }
        let snapshot = mark.point.map(|point| point.snapshot(mark.group));
        match (disk.mirror_side(), mark.side) {
            (MirrorSide::Source, MirrorSide::Demoted) => {
                disk.check_finished()?;
                self.check_unused(disk)?;
                self.revoke_all_keys(id);
            }
            (MirrorSide::Demoted, MirrorSide::Standby) => {
                check_saved(disk, mark)?;
                snapshot.map_or(Ok(()), |snapshot| self.return_to_point(id, &snapshot))?;
            }
            (MirrorSide::Standby, MirrorSide::Standby) => {
                snapshot.map_or(Ok(()), |snapshot| self.remove_earlier_points(id, &snapshot))?;
            }
            (MirrorSide::Standby, MirrorSide::Source) => {
                let snapshot = snapshot.ok_or_else(|| Refusal::NoSuchSnapshot { disk: disk.name.clone() })?;
                self.return_to_point(id, &snapshot)?;
            }
            _ => {}
        }
        let (position, disk) = (self.state.position, self.disk_mut(id));
        if disk.mirror_side() != mark.side {
            disk.ownership_changed = position;
        }
        disk.mirror = Some(Box::new(mark));
        Ok(())
    }

    /// The disk's other points go, since they would pass for a part of its new history.
    fn return_to_point(&mut self, id: DiskId, snapshot: &str) -> Outcome {
        self.revoke_all_keys(id);
        self.roll_back(id, snapshot)?;
        let points = self.disk(id)?.history.snapshots.iter().filter(|it| is_point(it) && it.name != snapshot);
        for name in Vec::from_iter(points.map(|it| it.name.clone())) {
            self.remove_snapshot(id, &name)?;
        }
        Ok(())
    }

    fn remove_earlier_points(&mut self, id: DiskId, snapshot: &str) -> Outcome {
        let newest = self.state.named_snapshot(id, snapshot)?.id;
        let earlier = self.disk(id)?.history.snapshots.iter().take_while(|it| it.id != newest);
        for name in Vec::from_iter(earlier.filter(|it| is_point(it)).map(|it| it.name.clone())) {
            // One that is in use goes with the next point.
            _ = self.expire_snapshot(id, &name);
        }
        Ok(())
    }

    /// A runner's removal, which cuts off no reader.
    pub(super) fn expire_snapshot(&mut self, id: DiskId, name: &str) -> Outcome {
        let (snapshot, disk) = (self.state.named_snapshot(id, name)?, self.disk(id)?);
        if !is_scheduled(name) {
            return Err(Refusal::NoSuchSnapshot { disk: disk.name.clone() });
        }
        if let Some(reader) = self.state.spared_reader(snapshot.id) {
            return Err(self.state.refusal_of_export(format!("{}@{name}", disk.name), reader));
        }
        if self.state.is_base_of_apply(disk, snapshot) {
            return disk.check_finished();
        }
        self.remove_snapshot(id, name)
    }
}

fn moved_on(mark: MirrorMark) -> Refusal {
    Refusal::MirrorMovedOn { name: format!("the group {:016x}", mark.group) }
}

fn is_point(snapshot: &Snapshot) -> bool {
    MirrorPoint::of_snapshot(&snapshot.name).is_some()
}

/// Marks only go forward. Those of another group say nothing of this one's terms, since a disk may change its group.
fn may_take(disk: &Disk, new: MirrorMark) -> bool {
    let old = disk.mirror.as_deref().filter(|old| old.group == new.group);
    let goes_back = |old: &MirrorMark| {
        (new.term, new.side) < (old.term, old.side)
            || (old.side == MirrorSide::Standby && new.point < old.point)
    };
    let is_possible = match (disk.mirror_side(), new.side) {
        (MirrorSide::Source, MirrorSide::Standby) => matches!(disk.unfinished, Some(Unfinished::Import(_))),
        (MirrorSide::Source, MirrorSide::Source) | (MirrorSide::Standby, MirrorSide::Demoted) => false,
        (_, MirrorSide::Source) => old.is_some(),
        _ => true,
    };
    is_possible && !old.is_some_and(goes_back)
}

/// Refuses unless a snapshot that is going to stay was asked for after the disk's last client had gone.
fn check_saved(disk: &Disk, mark: MirrorMark) -> Outcome {
    let stays = |it: &Snapshot| {
        MirrorPoint::of_snapshot(&it.name)
            .is_none_or(|(group, point)| (group, Some(point)) == (mark.group, mark.point))
    };
    if disk.history.snapshots.iter().any(|it| stays(it) && it.requested.position >= disk.closed) {
        Ok(())
    } else {
        Err(Refusal::Diverged { name: disk.name.clone() })
    }
}
