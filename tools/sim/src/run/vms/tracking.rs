//! Follows the log, and tells the checks and the clients what the cluster has made of the operator's commands.

use paddock_membership::{Command, Disk, Event, Key, ONE_WRITER, OwnerEvent, State, Step, SwitchOverRequest};
use paddock_types::{GatewayId, SlotId};

use super::client::{Client, Migrating, Role};
use super::{Phase, Vms};
use crate::check::Violation;
use crate::host::HostId;
use crate::run::log_reader::LogStep;
use crate::trace::trace;
use crate::world::World;

/// What one entry of the log did to one of the disks.
#[derive(Clone, Copy)]
struct Change<'a> {
    at: usize,
    was: &'a Disk,
    later: &'a State,
    events: &'a [Event],
}

impl Change<'_> {
    fn has_command(self, which: impl Fn(&Command) -> bool) -> bool {
        self.events.iter().any(|event| matches!(event, Event::Command(command, _) if which(command)))
    }
}

impl Vms {
    pub(super) fn follow(&mut self, world: &mut World) -> Result<(), Violation> {
        while let Some(LogStep { earlier, events }) = self.log_reader.advance(&world.log) {
            let later = self.log_reader.state().clone();
            self.forgive(&world.costly_accepted_losses(&earlier, &later));
            for at in 0..self.disks.len() {
                if !earlier.has(ONE_WRITER) {
                    self.follow_readmissions(world, at, &events);
                }
                if let Some(was) = earlier.disk_named(&self.disks[at].name) {
                    self.follow_disk(world, Change { at, was, later: &later, events: &events })?;
                }
            }
        }
        Ok(())
    }

    /// An operator has accepted the loss of these slots.
    fn forgive(&mut self, slots: &[SlotId]) {
        for disk in self.disks.iter_mut().filter(|disk| self.log_reader.lies_in(slots, &disk.name, 0)) {
            disk.continuity.forgive();
        }
    }

    /// Stops a host's old guests when the host is readmitted by force. Before format 4, an admin must
    /// do that first. It is done here because the command may be committed late.
    fn follow_readmissions(&mut self, world: &mut World, at: usize, events: &[Event]) {
        for event in events {
            let &Event::Command(Command::Readmit { host, ref disk, force: true }, _) = event else {
                continue;
            };
            if disk.as_ref().is_some_and(|name| *name != self.disks[at].name) {
                continue;
            }
            let host = host_of(world, host);
            let is_old = |client: &Client| {
                (client.disk, client.host) == (at, host) && !self.is_attached(world, client)
            };
            for id in self.clients_where(is_old) {
                self.stop(world, id);
            }
        }
    }

    fn follow_disk(&mut self, world: &mut World, change: Change) -> Result<(), Violation> {
        let Change { at, was, later, .. } = change;
        self.check_releases(world, change)?;
        self.check_switch_overs(world, change)?;
        let (named, is) = (&mut self.disks[at], later.disk(was.id).filter(|is| is.name == was.name));
        if is.is_none()
            || change.has_command(|it| matches!(*it, Command::RollBack { disk, .. } if disk == was.id))
        {
            named.continuity.reset(later.position());
        }
        match is {
            None => {
                (named.is_written, named.is_being_removed, named.empty_snapshots) = (false, false, Vec::new())
            }
            Some(is) if !named.is_written => {
                named.empty_snapshots = is.history.snapshots.iter().map(|it| it.name.clone()).collect();
            }
            Some(_) => {}
        }
        self.follow_migration(world, change);
        Ok(())
    }

    /// A gateway may say that a client is done only when it has closed or ended.
    fn check_releases(&self, world: &World, Change { at, was, events, .. }: Change) -> Result<(), Violation> {
        for event in events {
            let Event::Owner(event) = event else { continue };
            let (host, ended): (_, Vec<Key>) = match &**event {
                OwnerEvent::Report(report) if report.disk == was.id => (
                    report.by.gateway,
                    report.steps.iter().filter(|it| it.step == Step::End).map(|it| it.key).collect(),
                ),
                OwnerEvent::RevokedEnded { export, host, key, .. } if *export == was.name => {
                    (*host, vec![*key])
                }
                _ => continue,
            };
            let host = host_of(world, host);
            // A later client may have the same name or token.
            let runs = |client: &Client| {
                (client.disk, client.host) == (at, host)
                    && client.admitted.is_some_and(|since| since <= self.log_reader.state().position())
                    && client.key.is_some_and(|key| ended.contains(&key))
            };
            if self.clients.values().any(runs) {
                let (disk, host) = (was.name.clone(), world.host(host).name.clone());
                return Err(Violation::ReleasedUnderClient { disk, host });
            }
        }
        Ok(())
    }

    /// A migration's destination may ask for the disk only if a client has sent a write under the attachment that it names.
    fn check_switch_overs(
        &self,
        world: &World,
        Change { at, was, events, .. }: Change,
    ) -> Result<(), Violation> {
        for event in events {
            let &Event::SwitchOver(SwitchOverRequest { disk, by, since, .. }) = event else { continue };
            let host = host_of(world, by.gateway);
            if disk == was.id && !self.disks[at].written_under.contains(&(host, since)) {
                let (disk, host) = (was.name.clone(), world.host(host).name.clone());
                return Err(Violation::MovedWithoutWrite { disk, host });
            }
        }
        Ok(())
    }

    fn follow_migration(&mut self, world: &mut World, change: Change) {
        let Change { at, was, later, .. } = change;
        let destination = |disk: &Disk| disk.ownership.migration().map(|migration| migration.to);
        let (before, after) = (destination(was), later.disk(was.id).and_then(destination));
        let is_cancelled = change.has_command(|it| *it == Command::Migrate { disk: was.id, to: None });
        let is_ordered =
            change.has_command(|it| matches!(*it, Command::Migrate { disk, to: Some(_) } if disk == was.id));
        if let Some(host) = before.map(|to| host_of(world, to)) {
            if before != after || is_cancelled {
                // A client that opens the disk there from now on counts as a new one. No cluster could know that an
                // old guest is about to migrate into it.
                let is_late =
                    |client: &Client| matches!(client.role, Role::Destination { is_ready: false, .. });
                self.stop_where(world, |client| client.disk == at && is_late(client));
            }
            if is_cancelled {
                self.resume_at_source(world, at, host);
            }
        }
        if let Some(to) = after.filter(|_| is_ordered && (before != after || is_cancelled)) {
            self.begin_migration(world, at, later.disk(was.id).expect("it is migrating"), to);
        }
    }

    /// After a cancelled migration, a guest that has switched over goes on at its source, if that still runs. The
    /// destination's QEMU is ended.
    fn resume_at_source(&mut self, world: &mut World, at: usize, destination: HostId) {
        for id in self.clients_where(|client| (client.disk, client.host) == (at, destination)) {
            let Role::Guest { guest, migration: Migrating::Arrived } = self.clients[&id].role else {
                continue;
            };
            let is_source = |client: &Client| client.disk == at && client.role == Role::Source { guest };
            if let Some(source) = self.clients_where(is_source).pop() {
                trace!(world, Events, "the guest goes on at vm {source}");
                self.client(source).role = Role::Guest { guest, migration: Migrating::No };
                self.stop(world, id);
            }
        }
    }

    fn begin_migration(&mut self, world: &mut World, at: usize, disk: &Disk, to: GatewayId) {
        let host = host_of(world, to);
        // Neither an earlier migration's source nor its destination must be taken for this one's.
        self.stop_where(world, |client| {
            let is_left_over = matches!(client.role, Role::Source { .. } | Role::Destination { .. });
            let is_source =
                disk.ownership.writer().is_some_and(|it| it.host == to && client.key == Some(it.key));
            client.disk == at && ((client.host == host && !is_source) || is_left_over)
        });
        let is_writer = |client: &Client| {
            disk.ownership.writer().is_some_and(|it| {
                let has_key = client.key.is_some_and(|key| it.key.stands_for(key));
                has_key && (host_of(world, it.host), Some(it.since)) == (client.host, client.admitted)
            })
        };
        let guest = self.clients.values().find_map(|client| match client.role {
            Role::Guest { guest, .. } if client.disk == at && is_writer(client) => Some(guest),
            _ => None,
        });
        if let Some(guest) = guest.filter(|_| self.phase == Phase::Faults) {
            self.start(world, at, host, Role::Destination { guest, is_ready: false });
        }
    }
}

fn host_of(world: &World, gateway: GatewayId) -> HostId {
    world.all().find(|&host| world.host(host).gateway() == gateway).expect("every gateway is a host's")
}
