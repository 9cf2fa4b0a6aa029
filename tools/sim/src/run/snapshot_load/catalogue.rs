//! The operator's commands that rename, remove and restore disks, clone them in use, and snapshot several at once.

use paddock_membership::{Command, Disk, Removal, Retention, SnapshotsFate, State};
use paddock_types::DiskId;

use super::SnapshotLoad;
use super::operator::{MAX_DISKS, MAX_SNAPSHOTS};
use crate::totals::Work;
use crate::world::World;

impl SnapshotLoad {
    /// `disk` is one of this load's, and `name` is new.
    pub(super) fn draw_catalogue_command(
        &mut self,
        head: &State,
        disk: &Disk,
        name: String,
    ) -> Option<Command> {
        let ours = || head.disks().filter(|disk| self.contents.contains_key(&disk.name));
        let other = self.rng.any(ours().filter(|it| !it.is_removed() && it.id != disk.id));
        let removed = self.rng.any(ours().filter(|it| it.is_removed()));
        Some(match (self.rng.below(12), removed) {
            (0, _) => Command::RenameDisk { disk: disk.id, name },
            (1, Some(removed)) => Command::PurgeDisk { disk: removed.id },
            (2, Some(removed)) => Command::RemoveSnapshot {
                disk: removed.id,
                name: removed.history.snapshots.first()?.name.clone(),
            },
            (3..6, _) if other.is_some() => {
                let members = Vec::from_iter(ours().filter(|it| !it.is_removed()));
                for member in &members {
                    self.await_seal(member, &name);
                }
                let groups = members.chunks(self.rng.pick(&[2, 2, MAX_DISKS]));
                let groups = groups.map(|group| group.iter().map(|it| it.id).collect()).collect();
                let retention = Some(Retention { keep: MAX_SNAPSHOTS.try_into().ok()?, prefix: None });
                Command::SnapshotDisks { groups, name, retention }
            }
            (roll, _) if other.is_some() && (roll == 6 || roll == 7 || self.disk_count() >= MAX_DISKS) => {
                let snapshots = Some(self.rng.pick(&[SnapshotsFate::Removed, SnapshotsFate::Kept]));
                let how = Removal { force: true, purge: self.rng.one_in(2), snapshots };
                Command::RemoveDisk { disk: disk.id, how }
            }
            (8 | 9, Some(removed)) if removed.is_in_trash() => {
                Command::RestoreDisk { disk: removed.id, name }
            }
            (8, Some(removed)) => {
                Command::clone_snapshot(removed.id, &removed.history.snapshots.last()?.name, &name)
            }
            _ => {
                self.await_seal(disk, &name);
                Command::clone_disk(disk.id, &name)
            }
        })
    }

    /// Without the removed ones.
    pub(super) fn disk_count(&self) -> usize {
        self.contents.keys().filter(|name| !name.contains(['@', Disk::ID_SEPARATOR])).count()
    }

    fn await_seal(&mut self, disk: &Disk, name: &str) {
        self.pending.insert(format!("{}@{name}", disk.name), self.contents[&disk.name].clone());
    }

    /// Gives each clone of a disk its model, once that disk has been sealed.
    pub(super) fn finish_clones(&mut self, world: &mut World) {
        let state = self.log_reader.state();
        let finished = |key: &str| {
            let clone = state.disk_named(key.split_once('@')?.1)?;
            clone.unfinished.is_none().then(|| clone.name.clone())
        };
        for (key, contents) in self.pending.extract_if(.., |key, _| finished(key).is_some()) {
            self.contents.extend(finished(&key).zip(Some(contents)));
            world.totals.add_work(Work::ClonesOfDisks, 1);
        }
    }

    /// The disk's name in the model, which an earlier command of the same entry may have changed.
    pub(super) fn name_of(&self, earlier: &State, disk: DiskId) -> String {
        let first = || &earlier.disk(disk).expect("the operator saw the disk").name;
        self.renamed.get(&disk).unwrap_or_else(first).clone()
    }

    /// Moves the models of a disk and its snapshots. Its clients keep the old name, and get no more I/O done.
    pub(super) fn rename(&mut self, world: &mut World, earlier: &State, disk: DiskId, new: String) {
        let old = self.name_of(earlier, disk);
        for models in [&mut self.contents, &mut self.pending] {
            let moved = Vec::from_iter(models.extract_if(.., |name, _| name.split('@').next() == Some(&old)));
            models.extend(moved.into_iter().map(|(name, model)| (name.replacen(&old, &new, 1), model)));
        }
        world.totals.add_work(Work::Renames, usize::from(!new.contains(Disk::ID_SEPARATOR)));
        self.renamed.insert(disk, new);
    }
}
