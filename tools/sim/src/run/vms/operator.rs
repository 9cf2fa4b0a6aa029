//! The operator of the virtual machines: starts clients, stops gateways and gives commands, whatever is running.
//!
//! The operator makes every mistake that the cluster must catch. It avoids only what no cluster could: it never runs two
//! guests of one disk on one host, and ends a host's old guests before it lets that host have the disk again.

use paddock_membership::{Access, Command, Disk};
use paddock_types::OBJECT_BYTES;

use super::client::{Client, Connection, Role};
use super::{Cue, Vms};
use crate::dice::Dice;
use crate::host::{HostId, Thread};
use crate::trace::trace;
use crate::world::{Ending, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Move {
    StartGuest,
    Inspect,
    /// Stops or pauses the gateway of a client, and soon makes further moves.
    Outage,
    /// Breaks one connection, with or without its gateway's knowledge.
    BreakConnection,
    TakeOver,
    Evict,
    Readmit,
    /// Attaches the disk to one host, to none, or opens it to all.
    SetAccess,
    RollBack,
    /// Removes the disk. It is then created again under the same name.
    Remove,
    /// Takes or removes a snapshot, which may need a caretaker while the guest is away.
    Snapshot,
    Migrate,
    CancelMigration,
    FinishMigration,
}

impl Move {
    /// Every run starts guests and restarts gateways. It has only some of the other moves, so that it goes deep.
    pub(super) fn draw_weights(dice: &mut Dice) -> Vec<(Self, u32)> {
        let optional = [
            (Self::Inspect, 6),
            (Self::BreakConnection, 4),
            (Self::TakeOver, 2),
            (Self::Evict, 1),
            (Self::Readmit, 3),
            (Self::SetAccess, 1),
            (Self::RollBack, 4),
            (Self::Remove, 2),
            (Self::Snapshot, 3),
            (Self::Migrate, 6),
            (Self::CancelMigration, 2),
            (Self::FinishMigration, 1),
        ];
        let always = [(Self::StartGuest, 4), (Self::Outage, dice.pick(&[1, 3]))];
        optional.into_iter().filter(|_| dice.one_in(2)).chain(always).collect()
    }
}

impl Vms {
    pub(super) fn operate(&mut self, world: &mut World, at: usize) {
        let head = world.head().clone();
        let command = match head.disk_named(&self.disks[at].name) {
            None if head.placement().zones() < 3 => None,
            None => Some(Command::CreateDisk { name: self.disks[at].name.clone(), size: OBJECT_BYTES }),
            Some(disk) => self.draw_move(disk, at).and_then(|chosen| self.make(world, chosen, disk, at)),
        };
        if let Some(command) = command {
            world.command_anywhere(command);
        }
    }

    fn draw_move(&mut self, disk: &Disk, at: usize) -> Option<Move> {
        let named = &self.disks[at];
        let rolls_back = self.moves.iter().any(|&(chosen, _)| chosen == Move::RollBack);
        let has_guest =
            self.clients.values().any(|client| client.disk == at && client.role != Role::Inspector);
        if named.is_doomed && self.dice.one_in(2) {
            Some(Move::Remove)
        } else if rolls_back && !named.is_written && !named.is_doomed && disk.history.snapshots.is_empty() {
            Some(Move::Snapshot)
        } else if !has_guest && !self.dice.one_in(4) {
            Some(Move::StartGuest)
        } else {
            self.dice.weighted(&self.moves)
        }
    }

    /// Returns the command that the move needs, if any.
    fn make(&mut self, world: &mut World, chosen: Move, disk: &Disk, at: usize) -> Option<Command> {
        let snapshot = self.dice.any(&disk.history.snapshots).map(|snapshot| snapshot.name.clone());
        let used = Vec::from_iter(self.clients.values().filter(|it| it.disk == at).map(|client| client.host));
        match chosen {
            Move::StartGuest => {
                let host = self.free_host(world, disk, at)?;
                self.start(world, at, host, Role::Starting);
                None
            }
            Move::Inspect => {
                let hosts = if self.dice.one_in(2) { used } else { world.running().collect() };
                let host = self.dice.any(hosts)?;
                self.start(world, at, host, Role::Inspector);
                None
            }
            Move::Outage => {
                let host = self.dice.any(used)?;
                self.interrupt_gateway(world, host, at);
                None
            }
            Move::BreakConnection => {
                let is_open = |client: &Client| {
                    client.disk == at && matches!(client.connection, Connection::Open { .. })
                };
                let id = self.dice.any(self.clients_where(is_open))?;
                trace!(world, Events, "the connection of vm {id} breaks");
                if !self.dice.one_in(4) {
                    self.client(id).undelivered.get_or_insert_default();
                } else {
                    self.hang_up(world, id);
                }
                None
            }
            Move::Evict => Some(Command::Evict { host: world.host(self.dice.any(used)?).gateway() }),
            Move::Readmit => {
                let gateways = world.hosts.iter().map(|host| host.gateway());
                let host =
                    self.dice.any(gateways.filter(|&host| world.head().bar(&disk.name, host).is_some()))?;
                Some(Command::Readmit { host, disk: self.dice.pick(&[None, Some(disk.name.clone())]) })
            }
            Move::SetAccess => {
                let only = Access::Only(world.host(self.dice.any(world.running())?).gateway());
                let owner = disk.attached_to().map_or(only, Access::Only);
                let access =
                    self.dice.pick(&[only, owner, owner, Access::Anyone, Access::Anyone, Access::Nobody]);
                Some(Command::SetAccess { disk: disk.id, access })
            }
            Move::FinishMigration => Some(Command::FinishMigration { disk: disk.id }),
            Move::TakeOver => Some(Command::TakeOver { disk: disk.id }),
            Move::RollBack => {
                let snapshot = self.dice.any(&self.disks[at].empty_snapshots)?.clone();
                Some(Command::RollBack { disk: disk.id, snapshot })
            }
            Move::Remove => {
                self.disks[at].is_doomed = snapshot.is_some();
                Some(match snapshot {
                    Some(name) => Command::RemoveSnapshot { disk: disk.id, name },
                    None => Command::RemoveDisk { disk: disk.id, force: self.dice.one_in(3) },
                })
            }
            Move::Snapshot => {
                Some(match snapshot.filter(|name| !self.disks[at].empty_snapshots.contains(name)) {
                    Some(name) => Command::RemoveSnapshot { disk: disk.id, name },
                    None => Command::Snapshot { disk: disk.id, name: format!("s{}", self.draw_tag()) },
                })
            }
            Move::Migrate if disk.ownership.migration().is_some() && !self.dice.one_in(8) => None,
            Move::Migrate => {
                let to = world.host(self.dice.any(world.running())?).gateway();
                Some(Command::Migrate { disk: disk.id, to: Some(to) })
            }
            Move::CancelMigration => Some(Command::Migrate { disk: disk.id, to: None }),
        }
    }

    fn interrupt_gateway(&mut self, world: &mut World, host: HostId, at: usize) {
        let endings = [Ending::Kill, Ending::Kill, Ending::Goodbye, Ending::PowerLoss].map(Some);
        match self.dice.any(endings.into_iter().chain([None, None])).flatten() {
            Some(ending) => world.stop(host, ending),
            None => {
                let span = self.dice.any_scale(world.lease() * 16);
                trace!(world, Events, "{} is paused for {span:?}", world.host(host).name);
                world.hold(host, Thread::ALL, world.now() + span);
            }
        }
        for _ in 0..self.dice.below(4) {
            self.cues.at(world.now() + self.dice.up_to(world.lease() * 3), Cue::FollowUp(at));
        }
    }

    /// Lets any one host have the disk, and starts a guest there. It takes the disk from nobody.
    pub(super) fn start_last_guest(&mut self, world: &mut World, at: usize) {
        let (head, named) = (world.head().clone(), &self.disks[at]);
        let is_due = !named.is_checked && self.clients.values().all(|client| client.disk != at);
        let Some(disk) = head.disk_named(&named.name).filter(|_| is_due) else { return };
        let Some(host) = self.free_host(world, disk, at) else { return };
        let gateway = world.host(host).gateway();
        if disk.access != Access::Anyone {
            world.command_anywhere(Command::SetAccess { disk: disk.id, access: Access::Anyone });
        } else if head.bar(&disk.name, gateway).is_some() {
            world.command_anywhere(Command::Readmit { host: gateway, disk: Some(disk.name.clone()) });
        } else {
            self.start(world, at, host, Role::Starting);
        }
    }

    /// A host on which a new guest may be started.
    fn free_host(&mut self, world: &World, disk: &Disk, at: usize) -> Option<HostId> {
        let is_taken = |host| {
            let gateway = world.host(host).gateway();
            let mut clients = self.clients.values().filter(|it| (it.disk, it.host) == (at, host));
            if disk
                .ownership
                .migration()
                .is_some_and(|it| it.source.as_ref().is_some_and(|it| it.host() == gateway))
            {
                // At a migration's source, whoever joins a connection or has the old guest's address passes for that guest.
                return self.share_addresses || clients.next().is_some() || world.has_dead_connection(host);
            }
            disk.ownership.is_destination(gateway) || clients.any(|it| it.role != Role::Inspector)
        };
        let hosts = Vec::from_iter(world.running().filter(|&host| !is_taken(host)));
        self.dice.any(hosts)
    }
}
