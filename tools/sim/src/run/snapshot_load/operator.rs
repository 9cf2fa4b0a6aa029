//! The operator of the snapshot load, who gives commands at random and follows the log to see which took effect.

use paddock_membership::{Access, Command, Disk, Event, NewDisk, State};
use paddock_types::{GatewayId, OBJECT_BYTES};

use super::SnapshotLoad;
use super::model::Contents;
use crate::run::log_reader::LogStep;
use crate::totals::Work;
use crate::world::World;

pub(super) const MAX_DISKS: usize = 4;
pub(super) const MAX_SNAPSHOTS: usize = 4;

impl SnapshotLoad {
    pub(super) fn command(&mut self, world: &mut World) {
        let head = world.head();
        let through =
            self.rng.any(world.nodes().map(|(host, _)| host).filter(|&host| world.takes_guests(host)));
        self.names += 1;
        let name = format!("a{}", self.names);
        let command = match self
            .rng
            .any(head.disks().filter(|disk| !disk.is_removed() && disk.unfinished.is_none()))
        {
            _ if self.contents.is_empty() => Some(Command::CreateDisk(world.new_disk(&name, OBJECT_BYTES))),
            Some(disk)
                if self.uses_catalogue && self.contents.contains_key(&disk.name) && self.rng.one_in(3) =>
            {
                self.draw_catalogue_command(head, disk, name)
            }
            Some(disk) => self.draw_command(world, disk, name),
            None => None,
        };
        if let (Some(host), Some(command)) = (through, command) {
            world.command(host, world.place_clone(command));
        }
    }

    fn draw_command(&mut self, world: &World, disk: &Disk, name: String) -> Option<Command> {
        let snapshot = self.rng.any(&disk.history.snapshots).map(|snapshot| snapshot.name.clone());
        let (id, disks) = (disk.id, self.disk_count());
        // The other loads' disks get snapshots too, under their overlapping I/O. They are never rolled back or
        // cloned, which their checks would not expect.
        let is_ours = self.contents.contains_key(&disk.name);
        Some(match self.rng.below(if is_ours { 20 } else { 8 }) {
            0..5 if disk.history.snapshots.len() < MAX_SNAPSHOTS => {
                if let Some(contents) = self.contents.get(&disk.name) {
                    self.pending.insert(format!("{}@{name}", disk.name), contents.clone());
                }
                Command::Snapshot { disk: id, name }
            }
            0..8 => Command::RemoveSnapshot { disk: id, name: snapshot? },
            8 | 9 if disks < MAX_DISKS => Command::clone_snapshot(id, &snapshot?, &name),
            8 | 9 => Command::purge(id, true),
            10 | 11 => Command::Flatten { disk: id },
            12 | 13 => Command::RollBack { disk: id, snapshot: snapshot? },
            14 => Command::GrowDisk { disk: id, size: 3 * OBJECT_BYTES },
            15 => Command::Migrate { disk: id, to: self.any_gateway(world) },
            16 | 17 => Command::Readmit {
                host: self.rng.any(world.head().owners().barred_hosts(&disk.name))?,
                disk: Some(disk.name.clone()),
                force: false,
            },
            _ => {
                let only = Access::Only(self.any_gateway(world)?);
                Command::SetAccess {
                    disk: id,
                    access: self.rng.pick(&[only, only, Access::Anyone, Access::Nobody]),
                }
            }
        })
    }

    fn any_gateway(&mut self, world: &World) -> Option<GatewayId> {
        self.rng.any(world.running()).map(|host| GatewayId::of(&world.host(host).name))
    }

    /// Lets any gateway open any disk again. Call this only once the background jobs have ended, since they must
    /// finish without such help.
    pub(in crate::run) fn free_disks(&mut self, world: &mut World) {
        self.are_free = true;
        self.keep_disks_free(world);
    }

    /// Frees the disks again if need be, because a command from the fault phase may be committed at any later time.
    pub(in crate::run) fn keep_disks_free(&mut self, world: &mut World) {
        if self.are_free {
            for disk in world.head().clone().disks().filter(|disk| !disk.is_removed()) {
                self.free(world, disk);
            }
        }
    }

    fn free(&mut self, world: &mut World, disk: &Disk) {
        if disk.access != Access::Anyone {
            world.command_anywhere(Command::SetAccess { disk: disk.id, access: Access::Anyone });
        }
        if self.contents.contains_key(&disk.name) {
            for host in Vec::from_iter(world.head().owners().barred_hosts(&disk.name)) {
                world.command_anywhere(Command::Readmit {
                    host,
                    disk: Some(disk.name.clone()),
                    force: false,
                });
            }
        }
    }

    /// Brings the model up to the newest state. A command may be committed late or refused, so only the log says
    /// what happened.
    pub(super) fn follow(&mut self, world: &mut World) {
        while let Some(LogStep { earlier, events }) = self.log_reader.advance(&world.log) {
            for event in &events {
                self.take_effect(world, &earlier, event);
            }
            self.forgive(&world.costly_accepted_losses(&earlier, self.log_reader.state()));
            let taken: Vec<_> = self
                .pending
                .extract_if(.., |name, _| self.log_reader.state().snapshot_named(name).is_some())
                .collect();
            world.totals.add_work(Work::Snapshots, taken.len());
            self.contents.extend(taken);
            self.finish_clones(world);
            let state = self.log_reader.state();
            self.contents
                .retain(|name, _| state.disk_named(name).is_some() || state.snapshot_named(name).is_some());
        }
    }

    fn take_effect(&mut self, world: &mut World, earlier: &State, event: &Event) {
        let snapshot_of = |snapshot_load: &Self, disk, snapshot: &str| {
            let disk = snapshot_load.name_of(earlier, disk);
            (snapshot_load.contents[&format!("{disk}@{snapshot}")].clone(), disk)
        };
        match event {
            Event::Command(Command::CreateDisk(NewDisk { name, .. }), _) if name.starts_with('a') => {
                self.contents.insert(name.clone(), Contents::default());
            }
            Event::Command(Command::Clone { disk, snapshot: Some(snapshot), name, .. }, _) => {
                self.contents.insert(name.clone(), snapshot_of(self, *disk, snapshot).0);
                world.totals.add_work(Work::Clones, 1);
            }
            Event::Command(Command::RollBack { disk, snapshot }, _)
                if earlier.disk(*disk).is_some_and(|disk| disk.name.starts_with('a')) =>
            {
                let (contents, name) = snapshot_of(self, *disk, snapshot);
                self.roll_back(world, &name, contents);
                world.totals.add_work(Work::SnapshotsRestored, 1);
            }
            &Event::Command(Command::Migrate { disk, to: Some(to) }, _) => {
                if let Some(disk) = earlier.disk(disk) {
                    self.destinations.insert((disk.name.clone(), to));
                }
            }
            Event::Command(Command::RenameDisk { disk, name } | Command::RestoreDisk { disk, name }, _) => {
                self.rename(world, earlier, *disk, name.clone());
            }
            &Event::Command(Command::RemoveDisk { disk, .. }, _) => {
                self.rename(world, earlier, disk, format!("{}:{}", self.name_of(earlier, disk), disk.0));
            }
            Event::Command(Command::SetAccess { .. }, _) => world.totals.add_work(Work::AccessChanges, 1),
            // Reconciliations are not counted. Every snapshot has one, so they would hide it if no seed ever
            // flattened.
            Event::Transferred { transfer, .. } if transfer.from.is_reconciliation() => {}
            Event::Transferred { .. } => world.totals.add_work(Work::Transfers, 1),
            Event::SwitchOver(_) => world.totals.add_work(Work::Migrations, 1),
            _ => {}
        }
    }
}
