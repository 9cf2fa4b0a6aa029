//! Checks that no disk or snapshot disappears, unless an accepted command or an expiry names it.
//!
//! The loads ask the state what exists, so they would take any disappearance for a removal.

use std::collections::BTreeMap;

use paddock_membership::{
    Command, Disk, Event, MirrorPoint, Removal, Snapshot, SnapshotsFate, State, Unfinished,
};
use paddock_types::DiskId;

use super::Violation;

#[derive(Debug, Default)]
pub(super) struct CatalogueCheck {
    /// How each disk was last removed.
    removals: BTreeMap<DiskId, Removal>,
    /// The stay in the trash was zero at some time during the entry that is being checked.
    has_no_trash: bool,
}

impl CatalogueCheck {
    /// `accepted` are the events that led from `before` to `after`.
    pub(super) fn check(
        &mut self,
        before: &State,
        accepted: &[Event],
        after: &State,
    ) -> Result<(), Violation> {
        for event in accepted {
            if let &Event::Command(Command::RemoveDisk { disk, how }, _) = event {
                self.removals.insert(disk, how);
            }
        }
        let stays = accepted.iter().filter_map(|event| match event {
            Event::Command(Command::SetTrash(stay), _) => Some(stay),
            _ => None,
        });
        self.has_no_trash = stays.chain([&before.settings().trash]).any(|stay| stay.is_zero());
        // The cluster itself undoes an import or a clone that can no longer be finished.
        let is_whole =
            |disk: &&Disk| !matches!(disk.unfinished, Some(Unfinished::Import(_) | Unfinished::Clone(_)));
        let vanished = before.disks().filter(is_whole).find_map(|was| self.vanished(was, accepted, after));
        vanished.map_or(Ok(()), |what| Err(Violation::Vanished { what }))
    }

    fn vanished(&self, was: &Disk, accepted: &[Event], after: &State) -> Option<String> {
        let (now, name) = (after.disk(was.id), &was.name);
        let removes = |event: &Event| matches!(event, Event::Command(Command::RemoveDisk { disk, .. }, _) if *disk == was.id);
        if !was.is_removed() && now.is_none_or(Disk::is_removed) && !accepted.iter().any(removes) {
            return Some(format!("the disk {name}"));
        }
        let is_purged = !was.is_purged() && now.is_none_or(Disk::is_purged);
        if is_purged && !accepted.iter().any(|event| purges(event, was.id, self.has_no_trash)) {
            return Some(format!("the data of {name}"));
        }
        let keeps_snapshots =
            self.removals.get(&was.id).is_some_and(|how| how.snapshots == Some(SnapshotsFate::Kept));
        if is_purged && !keeps_snapshots {
            return None;
        }
        let left = now.map_or(&[][..], |disk| &disk.history.snapshots);
        let mut gone = was.history.snapshots.iter().filter(|it| left.iter().all(|other| other.id != it.id));
        let lost = gone.find(|it| !accepted.iter().any(|event| removes_snapshot(event, was, it, left)))?;
        Some(format!("the snapshot {name}@{}", lost.name))
    }
}

fn purges(event: &Event, id: DiskId, has_no_trash: bool) -> bool {
    match *event {
        Event::Command(Command::RemoveDisk { disk, how }, _) => disk == id && (how.purge || has_no_trash),
        Event::Command(Command::PurgeDisk { disk }, _) => disk == id,
        Event::EmptyTrash(ref expired) => expired.iter().any(|&(_, disk)| disk == id),
        _ => false,
    }
}

/// `left` are the snapshots that the disk has after the entry.
fn removes_snapshot(event: &Event, was: &Disk, snapshot: &Snapshot, left: &[Snapshot]) -> bool {
    match event {
        Event::Command(
            Command::RemoveSnapshot { disk, name } | Command::ExpireSnapshot { disk, name },
            _,
        ) => *disk == was.id && *name == snapshot.name,
        Event::Command(
            Command::SetMirrorMark { disks, mark } | Command::SetMirrorRecord { disks, mark, .. },
            _,
        ) => {
            let point = MirrorPoint::of_snapshot(&snapshot.name);
            disks.contains(&was.id)
                && point.is_some_and(|(group, it)| (group, Some(it)) != (mark.group, mark.point))
        }
        Event::Command(Command::SnapshotDisks { groups, retention: Some(retention), .. }, _) => {
            let is_of_series =
                |it: &&Snapshot| it.name.starts_with(retention.prefix.as_deref().unwrap_or_default());
            let later = was.history.snapshots.iter().skip_while(|it| it.id != snapshot.id).skip(1);
            let new = left.iter().filter(|it| was.history.snapshot(it.id).is_none());
            groups.concat().contains(&was.id)
                && is_of_series(&snapshot)
                && later.chain(new).filter(is_of_series).count() >= retention.keep as usize
        }
        _ => false,
    }
}
