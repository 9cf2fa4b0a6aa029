//! Applies the events of a live migration. A standby becomes the writer by its first write, or when the
//! writer has gone. See [`Migration`].

use crate::ONE_WRITER;
use paddock_catalogue::{KeyState, Migration, OwnerChange, Role, Step, SwitchOverRequest, WriteDrain};
use paddock_state_base::{Outcome, Refusal, Token, require};
use paddock_topology::GatewayProcess;
use paddock_types::{DiskId, GatewayId, Generation, Position};

use super::Change;

impl Change<'_> {
    /// Lets `to` attach a standby. This replaces any migration to another host, unless the guest may run on either
    /// side of that. Only the operator knows which side is to lose the disk.
    pub(super) fn begin_migration(&mut self, id: DiskId, to: GatewayId) -> Outcome {
        let disk = self.disk(id)?;
        if self.state.gateway(to).is_none_or(|gateway| !gateway.live) {
            return Err(Refusal::NoSuchGateway);
        }
        if self.state.owners.is_barred(&disk.name, to) {
            return Err(Refusal::Barred { name: disk.name.clone(), host: self.state.host_name(to) });
        }
        if disk.last_owner_change == OwnerChange::Taken && disk.ownership.writer().is_none() {
            return Err(Refusal::NothingToMigrate { name: disk.name.clone() });
        }
        if let Some(standby) = disk.ownership.standby().filter(|it| it.host != to && it.protects()) {
            let (name, host) = (disk.name.clone(), self.state.host_name(standby.host));
            return Err(Refusal::StillMigrating { name, host });
        }
        let token =
            disk.ownership.writer().and_then(|it| it.key.token()).filter(|_| self.state.has(ONE_WRITER));
        self.open_place(id, to, token);
        Ok(())
    }

    /// Makes `to` the destination. No other host has a standby that protects the disk. The disk's own host can be one
    /// only if its gateway can tell the guest's new process from the old one.
    pub(super) fn open_place(&mut self, id: DiskId, to: GatewayId, token: Option<Token>) {
        if self.disk_mut(id).ownership.is_destination(to) {
            return;
        }
        self.end_migration(id);
        let allows_local = self.state.has(ONE_WRITER);
        let disk = self.disk_mut(id);
        let source = disk.ownership.active_writer();
        let is_local = allows_local && source.is_some_and(|it| it.host == to && it.key.process().is_some());
        if disk.attached_to() != Some(to) || is_local {
            disk.last_owner_change = OwnerChange::Ordinary;
            let of = disk.ownership.writer().map(|writer| writer.key.used_by(None));
            let place = Box::new(Migration { to, of, switch_over: None, withdrawals: 0, token, is_local });
            self.change_ownership(id, |ownership| *ownership.migration_mut() = Some(place));
        }
    }

    /// Leaves the disk with the source. It is refused once the disk has moved, because an operator who
    /// believed in the cancellation would resume the source's guest on a disk that has changed.
    pub(super) fn cancel_migration(&mut self, id: DiskId) -> Outcome {
        let disk = self.disk(id)?;
        if disk.ownership.migration().is_none() && disk.last_owner_change == OwnerChange::Migrated {
            return Err(Refusal::AlreadyMigrated { name: disk.name.clone() });
        }
        self.end_migration(id);
        Ok(())
    }

    /// Completes a migration whose guest has moved and has not written yet.
    pub(super) fn finish_migration(&mut self, id: DiskId) -> Outcome {
        let disk = self.disk(id)?;
        if disk.ownership.migration().is_none() {
            return if disk.last_owner_change == OwnerChange::Migrated {
                Ok(())
            } else {
                Err(Refusal::NotMigrating { name: disk.name.clone() })
            };
        }
        if let Some(source) = disk.ownership.writer().filter(|source| source.protects()) {
            return Err(self.state.refusal_for(disk, source));
        }
        self.complete_migration(id);
        Ok(())
    }

    /// Records that the destination has a write waiting.
    pub fn request_switch_over(&mut self, request: SwitchOverRequest) -> Outcome {
        require(self.disk(request.disk)?.switch_over_request() == Some(request))?;
        self.change_migration(request.disk, |migration| migration.switch_over = Some(request.by.session));
        Ok(())
    }

    pub fn withdraw_switch_over(&mut self, request: SwitchOverRequest) -> Outcome {
        require(self.disk(request.disk)?.switch_over_request() == Some(request))?;
        self.change_migration(request.disk, |migration| {
            migration.switch_over = None;
            migration.withdrawals += 1;
        });
        Ok(())
    }

    /// A request that is logged late or twice replaces no later one.
    pub fn request_drain(&mut self, id: DiskId, by: GatewayProcess, through: u64) -> Outcome {
        let disk = self.disk(id)?;
        require(disk.ownership.is_standby(by))?;
        require(disk.drain.as_ref().is_none_or(|drain| drain.by != by || drain.through < through))?;
        let drain = WriteDrain { by, through, since: self.state.position, is_confirmed: false };
        self.disk_mut(id).drain = Some(Box::new(drain));
        Ok(())
    }

    pub fn drained(&mut self, id: DiskId, generation: Generation, since: Position) -> Outcome {
        self.state.check_attached(id, generation)?;
        let drain = self.disk_mut(id).drain.as_mut().filter(|drain| drain.since == since);
        drain.ok_or(Refusal::Stale)?.is_confirmed = true;
        Ok(())
    }

    /// Gives the disk to the destination, promotes its standby if it has one, and revokes any writer.
    pub(super) fn complete_migration(&mut self, id: DiskId) {
        let disk = self.disk_mut(id);
        let Some(&Migration { to, .. }) = disk.ownership.migration() else { return };
        let (access, source) = (disk.access.moved_to(to), disk.attached_to().filter(|&host| host != to));
        let writer = disk.ownership.writer().cloned();
        if let Some(token) = disk.ownership.standby().and_then(|it| it.key.token()) {
            self.state.owners.move_token(token, to);
        }
        self.change_ownership(id, |ownership| {
            *ownership.migration_mut() = None;
            for standby in ownership.records_mut().iter_mut().filter(|it| it.role == Role::Standby) {
                standby.role = Role::Writer;
            }
        });
        if let Some(writer) = writer {
            self.bar_if_absent(id, &writer);
            self.step_keys(id, Step::Revoke, |it| (it.host, it.key) == (writer.host, writer.key));
        }
        self.step_keys(id, Step::Lapse, |it| it.role == Role::Reader && it.host != to);
        // A source that has released a predecessor's client may have left that process the right to write.
        let server = self.disk_mut(id).attachment.map(|process| process.gateway);
        if let Some(host) =
            server.filter(|&host| Some(host) == source || !self.state.is_of_node(host) && host != to)
        {
            self.catalogue().fence_host(id, host);
        }
        self.change_access(id, access);
        let disk = self.disk_mut(id);
        (disk.last_owner_change, disk.drain) = (OwnerChange::Migrated, None);
    }

    /// Leaves the disk with the source, and revokes any standby.
    pub(super) fn end_migration(&mut self, id: DiskId) {
        let Some(&Migration { to, is_local, .. }) = self.disk_mut(id).ownership.migration() else { return };
        if !self.state.is_of_node(to) && !is_local {
            self.catalogue().fence_host(id, to);
        }
        self.disk_mut(id).drain = None;
        self.revoke_keys(id, |it| it.role == Role::Standby && it.state != KeyState::Lapsed);
        self.change_ownership(id, |ownership| *ownership.migration_mut() = None);
    }

    /// Does nothing if the disk is not migrating.
    pub(super) fn change_migration(&mut self, id: DiskId, change: impl FnOnce(&mut Migration)) {
        self.change_ownership(id, |ownership| {
            if let Some(migration) = ownership.migration_mut() {
                change(migration);
            }
        });
    }
}
