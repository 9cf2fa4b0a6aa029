//! The operator of the virtual machines: starts clients, stops gateways and gives commands, whatever is running.
//!
//! The operator makes every mistake that the cluster must catch. It starts no new guest where a migration's
//! destination is expected, and gives no saved guest's token to another.

use paddock_membership::{
    Access, Attachment, Command, Disk, Hold, KeyState, ONE_WRITER, Removal, SnapshotsFate,
};
use paddock_types::{GatewayId, OBJECT_BYTES};

use super::client::{Client, Connection, KeyKind, Migrating, Role};
use super::{Action, Vms};
use crate::host::{HostId, Thread};
use crate::rng::Rng;
use crate::trace::trace;
use crate::world::{Ending, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Intervention {
    StartGuest,
    Inspect,
    /// Stops or pauses the gateway of a client, and intervenes again while that gateway is away.
    Outage,
    /// Breaks one connection, with or without its gateway's knowledge.
    BreakConnection,
    TakeOver,
    Evict,
    Readmit,
    /// Removes the token of a running client.
    RemoveToken,
    /// Attaches the disk to one host, to none, or opens it to all.
    SetAccess,
    RollBack,
    /// Removes the disk. It is then created again under the same name.
    Remove,
    /// Renames the disk or moves it to the trash. Another is then created under its name.
    FreeName,
    /// Takes or removes a snapshot, which may need a background attachment while the guest is away.
    Snapshot,
    Migrate,
    CancelMigration,
    FinishMigration,
    /// Starts a second VM with the name or token of a running one, on its host.
    StartTwin,
    /// Saves a guest, whether or not it still has its disk, and restores it in a new process.
    Restore,
}

impl Intervention {
    /// Every run starts guests and restarts gateways. It has a random half of the other interventions, so that it
    /// reaches deep states.
    pub(super) fn draw_weights(rng: &mut Rng, uses_catalogue: bool) -> Vec<(Self, u32)> {
        let optional = [
            (Self::Inspect, 6),
            (Self::BreakConnection, 4),
            (Self::TakeOver, 2),
            (Self::Evict, 1),
            (Self::Readmit, 3),
            (Self::RemoveToken, 1),
            (Self::SetAccess, 1),
            (Self::RollBack, 4),
            (Self::Remove, 2),
            (Self::Snapshot, 3),
            (Self::Migrate, 6),
            (Self::CancelMigration, 2),
            (Self::FinishMigration, 1),
            (rng.pick(&[Self::StartTwin, Self::Restore]), 3),
        ];
        let always = [(Self::StartGuest, 4), (Self::Outage, rng.pick(&[1, 3]))];
        let catalogue = uses_catalogue.then_some((Self::FreeName, 2));
        optional.into_iter().filter(|_| rng.one_in(2)).chain(always).chain(catalogue).collect()
    }
}

impl Vms {
    pub(super) fn operate(&mut self, world: &mut World, at: usize) {
        let head = world.head().clone();
        let command = match head.disk_named(&self.disks[at].name) {
            None if !world.can_place(&self.disks[at].name) => None,
            None => Some(Command::CreateDisk(world.new_disk(&self.disks[at].name, OBJECT_BYTES))),
            Some(disk) => {
                self.draw_intervention(disk, at).and_then(|chosen| self.make(world, chosen, disk, at))
            }
        };
        if let Some(command) = command {
            world.command_anywhere(command);
        }
    }

    pub(super) fn look(&mut self, world: &mut World, at: usize, host: HostId) {
        let head = world.head().clone();
        let Some(disk) = head.disk_named(&self.disks[at].name) else { return };
        if self.rng.one_in(2) {
            self.start(world, at, host, Role::Inspector);
        } else if let Some(command) = self.make(world, Intervention::Snapshot, disk, at) {
            world.command_anywhere(command);
        }
    }

    fn draw_intervention(&mut self, disk: &Disk, at: usize) -> Option<Intervention> {
        let named = &self.disks[at];
        let rolls_back = self.interventions.iter().any(|&(chosen, _)| chosen == Intervention::RollBack);
        let has_guest =
            self.clients.values().any(|client| client.disk == at && client.role != Role::Inspector);
        if named.is_being_removed && self.rng.one_in(2) {
            Some(Intervention::Remove)
        } else if rolls_back
            && !named.is_written
            && !named.is_being_removed
            && disk.history.snapshots.is_empty()
        {
            Some(Intervention::Snapshot)
        } else if !has_guest && !self.rng.one_in(4) {
            Some(Intervention::StartGuest)
        } else {
            self.rng.weighted(&self.interventions)
        }
    }

    /// Carries out the intervention, and returns the command that it needs, if any.
    fn make(&mut self, world: &mut World, chosen: Intervention, disk: &Disk, at: usize) -> Option<Command> {
        let snapshot = self.rng.any(&disk.history.snapshots).map(|snapshot| snapshot.name.clone());
        let used = Vec::from_iter(self.clients.values().filter(|it| it.disk == at).map(|client| client.host));
        match chosen {
            Intervention::StartGuest => {
                let host = self.free_host(world, disk)?;
                self.start(world, at, host, Role::Starting);
                None
            }
            Intervention::Inspect => {
                let hosts = if self.rng.one_in(2) { used } else { world.running().collect() };
                let host = self.rng.any(hosts)?;
                self.start(world, at, host, Role::Inspector);
                None
            }
            Intervention::Outage => {
                let host = self.rng.any(used)?;
                self.interrupt_gateway(world, host, at);
                None
            }
            Intervention::BreakConnection => {
                let is_open = |client: &Client| {
                    client.disk == at && matches!(client.connection, Connection::Open { .. })
                };
                let id = self.rng.any(self.clients_where(is_open))?;
                trace!(world, Events, "the connection of vm {id} breaks");
                if !self.rng.one_in(4) {
                    self.client(id).undelivered.get_or_insert_default();
                } else {
                    self.hang_up(world, id, paddock_gateway::Ending::Broken);
                }
                None
            }
            Intervention::Evict => {
                Some(Command::Evict { host: world.host(self.rng.any(used)?).gateway(), force: false })
            }
            Intervention::Readmit => {
                let gateways = world.hosts.iter().map(|host| host.gateway());
                let host = self.rng.any(gateways.filter(|&host| has_lost(world, disk, host)))?;
                let only = self.rng.pick(&[None, Some(disk.name.clone())]);
                Some(Command::readmit(host, only, self.rng.one_in(4)))
            }
            Intervention::SetAccess => {
                let only = Access::Only(world.host(self.rng.any(world.running())?).gateway());
                let owner = disk.attached_to().map_or(only, Access::Only);
                let access =
                    self.rng.pick(&[only, owner, owner, Access::Anyone, Access::Anyone, Access::Nobody]);
                Some(Command::SetAccess { disk: disk.id, access })
            }
            Intervention::RemoveToken => {
                self.rng.any(disk.ownership.attachments())?.key.token().map(Command::RemoveToken)
            }
            Intervention::StartTwin => {
                let writer = disk
                    .ownership
                    .writer()
                    .filter(|it| it.key.process().is_some() && disk.ownership.migration().is_none())?;
                let host = self.clients.values().find(|it| it.key == Some(writer.key))?.host;
                self.start_with(world, at, host, Role::Starting, Some(writer.key));
                None
            }
            Intervention::Restore => self.restore(world, disk, at),
            Intervention::FinishMigration => Some(Command::FinishMigration { disk: disk.id }),
            Intervention::TakeOver => Some(Command::TakeOver { disk: disk.id }),
            Intervention::RollBack => {
                let snapshot = self.rng.any(&self.disks[at].empty_snapshots)?.clone();
                Some(Command::RollBack { disk: disk.id, snapshot })
            }
            Intervention::Remove => {
                self.disks[at].is_being_removed = snapshot.is_some();
                Some(match snapshot {
                    Some(name) => Command::RemoveSnapshot { disk: disk.id, name },
                    None => Command::purge(disk.id, self.rng.one_in(3)),
                })
            }
            Intervention::FreeName => Some(self.free_name(disk)),
            Intervention::Snapshot => {
                Some(match snapshot.filter(|name| !self.disks[at].empty_snapshots.contains(name)) {
                    Some(name) => Command::RemoveSnapshot { disk: disk.id, name },
                    None => Command::Snapshot { disk: disk.id, name: format!("s{}", self.draw_tag()) },
                })
            }
            Intervention::Migrate if disk.ownership.migration().is_some() && !self.rng.one_in(8) => None,
            Intervention::Migrate => {
                let to = world.host(self.rng.any(world.running())?).gateway();
                Some(Command::Migrate { disk: disk.id, to: Some(to) })
            }
            Intervention::CancelMigration => Some(Command::Migrate { disk: disk.id, to: None }),
        }
    }

    fn restore(&mut self, world: &mut World, disk: &Disk, at: usize) -> Option<Command> {
        let can_be_saved = |it: &Client| {
            let is_seen = it.key.is_some_and(|key| key.process().is_some());
            it.disk == at
                && is_seen
                && it.requests.is_empty()
                && matches!(it.role, Role::Guest { migration: Migrating::No, .. })
        };
        let has_guard = world.head().has(ONE_WRITER) && disk.ownership.migration().is_none();
        let id = self.rng.any(self.clients_where(can_be_saved)).filter(|_| has_guard)?;
        let Client { host, role, key, .. } = self.clients[&id];
        trace!(world, Events, "vm {id} is saved");
        self.stop(world, id);
        self.start_with(world, at, host, role, key);
        None
    }

    fn free_name(&mut self, disk: &Disk) -> Command {
        if self.rng.one_in(3) {
            let how =
                Removal { force: self.rng.one_in(3), purge: false, snapshots: Some(SnapshotsFate::Removed) };
            return Command::RemoveDisk { disk: disk.id, how };
        }
        Command::RenameDisk { disk: disk.id, name: format!("former-{}", self.draw_tag()) }
    }

    fn interrupt_gateway(&mut self, world: &mut World, host: HostId, at: usize) {
        let endings = [Ending::Kill, Ending::Kill, Ending::Goodbye, Ending::PowerLoss].map(Some);
        match self.rng.any(endings.into_iter().chain([None, None])).flatten() {
            Some(ending) => world.stop(host, ending),
            None => {
                let span = self.rng.any_scale(world.lease() * 16);
                trace!(world, Events, "{} is paused for {span:?}", world.host(host).name);
                world.suspend(host, Thread::ALL, world.now() + span);
            }
        }
        for _ in 0..self.rng.below(4) {
            self.actions.at(world.now() + self.rng.up_to(world.lease() * 3), Action::FollowUp(at));
        }
    }

    /// Takes one step towards starting a last guest on a random host: opens access, lifts the host's bar, or starts
    /// the guest. It takes the disk only from a name, and only if its gateway may have missed an end.
    pub(super) fn start_last_guest(&mut self, world: &mut World, at: usize) {
        let (head, named) = (world.head().clone(), &self.disks[at]);
        let is_due = !named.is_checked && self.clients.values().all(|client| client.disk != at);
        let Some(disk) = head.disk_named(&named.name).filter(|_| is_due) else { return };
        let Some(host) = self.free_host(world, disk) else { return };
        let gateway = world.host(host).gateway();
        let is_awaited = |it: &Attachment| {
            let mut hosts = self.disks[at].unseen_ends.iter();
            it.key.is_name()
                && it.hold == Hold::Suspended
                && hosts.any(|&host| world.host(host).gateway() == it.host)
        };
        let has_names = self.key_kinds.contains(&KeyKind::Name);
        if disk.ownership.attachments().any(is_awaited) {
            world.command_anywhere(Command::TakeOver { disk: disk.id });
        } else if disk.access != Access::Anyone {
            world.command_anywhere(Command::SetAccess { disk: disk.id, access: Access::Anyone });
        } else if head.owners().is_barred(&disk.name, gateway)
            || (has_names && has_lost(world, disk, gateway))
        {
            world.command_anywhere(Command::Readmit {
                host: gateway,
                disk: Some(disk.name.clone()),
                force: has_names,
            });
        } else {
            self.start(world, at, host, Role::Starting);
        }
    }

    /// Removes the tokens whose clients have stopped, as a control plane does sooner or later.
    pub(super) fn remove_unused_tokens(&mut self, world: &mut World) {
        for (token, issued) in world.head().clone().owners().tokens() {
            let is_shown =
                self.clients.values().any(|client| client.key.is_some_and(|key| key.token() == Some(token)));
            if !is_shown && issued.label.parse().is_ok_and(|id| !self.clients.contains_key(&id)) {
                world.command_anywhere(Command::RemoveToken(token));
            }
        }
    }

    /// A host on which a new guest may be started. No cluster could tell one at a destination from the guest that is
    /// expected there.
    fn free_host(&mut self, world: &World, disk: &Disk) -> Option<HostId> {
        self.rng
            .any(world.running().filter(|&host| !disk.ownership.is_destination(world.host(host).gateway())))
    }
}

/// Whether the host has a bar, or a revoked key that no operator has called stopped.
fn has_lost(world: &World, disk: &Disk, host: GatewayId) -> bool {
    let owners = world.head().owners();
    owners.is_barred(&disk.name, host)
        || owners.revocations(&disk.name).iter().any(|it| it.host == host && it.state != KeyState::Stopped)
}
