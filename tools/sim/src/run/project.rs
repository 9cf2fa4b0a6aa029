//! The commands of [`crate::Feature::Project`]. A quota undoes a command within its entry, so it meets the other loads'
//! snapshots, clones and diffs once their disks are in the project.

use paddock_membership::{Caller, Command, Disk, Label, Labels, NewDisk, Removal, SnapshotsFate};
use paddock_types::{OBJECT_BYTES, Scope};

use super::nemesis::Nemesis;
use crate::world::World;

pub(super) const PROJECT: &str = "shop";
const SUBJECT: &str = "admin/shop";

impl Nemesis {
    pub(super) fn run_project(&mut self, world: &mut World) -> Option<()> {
        let head = std::sync::Arc::clone(world.head());
        let is_own = |disk: &&Disk| disk.name.starts_with(PROJECT) && !disk.is_removed();
        let own = Vec::from_iter(head.disks().filter(is_own).map(|disk| disk.id));
        let name = format!("{PROJECT}{}", self.rng.below(1000));
        let command = match self.rng.below(8) {
            0 | 1 if own.len() < 6 => {
                let disk =
                    |n| NewDisk { labels: labels(), ..NewDisk::new(&format!("{name}-{n}"), OBJECT_BYTES) };
                Command::CreateDisks((0..=self.rng.below(4)).map(disk).collect())
            }
            2 | 3 if !own.is_empty() => {
                let groups = own.chunks(self.rng.pick(&[1, 3, 4])).map(Vec::from).collect();
                Command::SnapshotDisks { groups, name, retention: None }
            }
            4 => {
                let snapshots = Some(SnapshotsFate::Removed);
                let how = Removal { force: false, purge: self.rng.one_in(2), snapshots };
                Command::RemoveDisk { disk: self.rng.any(own)?, how }
            }
            _ => return self.govern_project(world),
        };
        let scope = Scope { read_only: false, project: Some(PROJECT.into()) };
        let serial = self.project_serial;
        world.command_as(Caller { subject: SUBJECT.into(), serial, basis: serial, scope }, command);
        Some(())
    }

    /// The operator's side.
    fn govern_project(&mut self, world: &mut World) -> Option<()> {
        let head = world.head();
        let command = match self.rng.below(5) {
            0 => {
                self.project_serial += 1;
                Command::Revoke { subject: SUBJECT.into(), through: self.project_serial - 1 }
            }
            1 | 2 => {
                let used = u64::try_from(head.project_totals(PROJECT).bytes).ok()?;
                let bytes = used + OBJECT_BYTES * self.rng.pick(&[0, 2, 64]);
                Command::SetQuota { project: PROJECT.into(), bytes: Some(bytes) }
            }
            _ => {
                Command::LabelDisk { disk: self.rng.any(head.disks())?.id, set: labels(), unset: Vec::new() }
            }
        };
        world.command_anywhere(command);
        Some(())
    }
}

fn labels() -> Labels {
    Labels::from_iter([Label::new("project", PROJECT)])
}
