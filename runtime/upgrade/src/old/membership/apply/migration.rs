//! Applies the events of a live migration. Opening or reading at the destination never moves the disk. Only a
//! write there does, or an operator who says that the guest has moved. See [`Migration`].

use crate::old::types::{DiskId, GatewayId, Generation, Position};

use super::ownership::BarScope;
use super::{Change, Outcome, require};
use crate::old::membership::{
    Attachment, Migration, OwnerChange, Ownership, Refusal, SwitchOverRequest, WriteDrain,
};

impl Change<'_> {
    /// Lets `to` open the disk beside its owner. This replaces any migration to another host, unless the guest may
    /// run on either side of that. Only the operator knows which side is to lose the disk.
    pub(super) fn begin_migration(&mut self, id: DiskId, to: GatewayId) -> Outcome {
        let disk = self.disk(id)?;
        if self.state.gateway(to).is_none_or(|gateway| !gateway.live) {
            return Err(Refusal::NoSuchGateway);
        }
        if self.state.is_barred(&disk.name, to) {
            return Err(Refusal::Barred { name: disk.name.clone(), host: self.state.host_name(to) });
        }
        if disk.last_owner_change == OwnerChange::Taken && disk.ownership.claims().next().is_none() {
            return Err(Refusal::NothingToMigrate { name: disk.name.clone() });
        }
        if disk.ownership.is_destination(to) {
            self.change_migration(id, |migration| migration.is_abandoned = false);
            return Ok(());
        }
        match (disk.ownership.owner(), disk.ownership.destination()) {
            // The guest has left the last source, and is to move on before it has written anything.
            (None, Some(_)) => self.complete_migration(id),
            (Some(_), Some(destination)) if destination.protects() => {
                let (name, host) = (disk.name.clone(), self.state.host_name(destination.host()));
                return Err(Refusal::StillMigrating { name, host });
            }
            _ => {}
        }
        self.end_migration(id);
        let from = self.disk(id)?.attached_to();
        if from != Some(to) {
            self.disk_mut(id).last_owner_change = OwnerChange::Ordinary;
            self.change_ownership(id, |ownership| {
                *ownership = Ownership::Migrating(Box::new(Migration {
                    from,
                    to,
                    source: ownership.owner().cloned(),
                    destination: None,
                    switch_over: None,
                    withdrawals: 0,
                    is_abandoned: false,
                }));
            });
        }
        Ok(())
    }

    /// Leaves the disk with the source. It is refused once the disk has moved, because an operator who
    /// believed in the cancellation would resume the source's guest on a disk that has changed.
    pub(super) fn cancel_migration(&mut self, id: DiskId) -> Outcome {
        let disk = self.disk(id)?;
        let Some(migration) = disk.ownership.migration() else {
            return if disk.last_owner_change == OwnerChange::Migrated {
                Err(Refusal::AlreadyMigrated { name: disk.name.clone() })
            } else {
                Ok(())
            };
        };
        if migration.source.is_none() && migration.destination.is_some() && disk.access.allows(migration.to) {
            // No client at the source needs the disk, and the destination's client may be a guest that has
            // moved.
            self.change_migration(id, |migration| migration.is_abandoned = true);
        } else {
            self.end_migration(id);
        }
        Ok(())
    }

    /// Completes a migration whose guest has moved and has not written yet.
    pub(super) fn finish_migration(&mut self, id: DiskId) -> Outcome {
        let disk = self.disk(id)?;
        let Some(migration) = disk.ownership.migration() else {
            return if disk.last_owner_change == OwnerChange::Migrated {
                Ok(())
            } else {
                Err(Refusal::NotMigrating { name: disk.name.clone() })
            };
        };
        if let Some(source) = migration.source.as_ref().filter(|source| source.protects()) {
            return Err(self.state.refusal_for(disk, source));
        }
        self.complete_migration(id);
        Ok(())
    }

    /// Records that the destination has a write waiting.
    pub(super) fn request_switch_over(&mut self, request: SwitchOverRequest) -> Outcome {
        require(self.disk(request.disk)?.switch_over_request() == Some(request))?;
        self.change_migration(request.disk, |migration| migration.switch_over = Some(request.by.session));
        Ok(())
    }

    pub(super) fn withdraw_switch_over(&mut self, request: SwitchOverRequest) -> Outcome {
        require(self.disk(request.disk)?.switch_over_request() == Some(request))?;
        self.change_migration(request.disk, |migration| {
            migration.switch_over = None;
            migration.withdrawals += 1;
        });
        Ok(())
    }

    /// A request that is logged late or twice replaces no later one.
    pub(super) fn request_drain(&mut self, id: DiskId, by: Attachment, through: u64) -> Outcome {
        let disk = self.disk(id)?;
        require(disk.ownership.destination().is_some_and(|claim| claim.by == by))?;
        require(disk.drain.as_ref().is_none_or(|drain| drain.by != by || drain.through < through))?;
        let drain = WriteDrain { by, through, since: self.state.position, is_confirmed: false };
        self.disk_mut(id).drain = Some(Box::new(drain));
        Ok(())
    }

    pub(super) fn drained(&mut self, id: DiskId, generation: Generation, since: Position) -> Outcome {
        self.check_attached(id, generation)?;
        let drain = self.disk_mut(id).drain.as_mut().filter(|drain| drain.since == since);
        drain.ok_or(Refusal::Stale)?.is_confirmed = true;
        Ok(())
    }

    /// Gives the disk to the destination, and bars any clients that the source still has.
    pub(super) fn complete_migration(&mut self, id: DiskId) {
        let disk = self.disk_mut(id);
        let Some(&Migration { from, to, .. }) = disk.ownership.migration() else { return };
        let access = disk.access.moved_to(to);
        self.end_owner_claim(id, BarScope::ClientsIfConnected);
        if let Some(from) = from {
            self.fence_host(id, from);
        }
        self.change_ownership(id, |ownership| *ownership = ownership.destination().cloned().into());
        self.change_access(id, access);
        let disk = self.disk_mut(id);
        (disk.last_owner_change, disk.drain) = (OwnerChange::Migrated, None);
    }

    /// Leaves the disk with the source, and bars any clients that the destination has.
    pub(super) fn end_migration(&mut self, id: DiskId) {
        // The destination may have attached the disk in order to read it, and must not keep the right to write.
        let destination = self.disk_mut(id).ownership.migration().map(|migration| migration.to);
        if let Some(host) = destination.filter(|&host| !self.state.is_of_node(host)) {
            self.fence_host(id, host);
        }
        self.disk_mut(id).drain = None;
        self.end_destination_claim(id, BarScope::ClientsIfConnected);
        self.change_ownership(id, |ownership| *ownership = ownership.owner().cloned().into());
    }

    /// Ends the migration, bars the destination's host, and has the replicas refuse its reads. Beside a source
    /// each of those needs the log. Without one it needs only the disk's generation, which must therefore end.
    pub(super) fn take_from_destination(&mut self, id: DiskId) {
        self.end_destination_claim(id, BarScope::Host);
        self.end_migration(id);
        let (generation, disk) = (self.generation(), self.disk_mut(id));
        match (disk.ownership.owner(), disk.attachment) {
            (Some(_), _) => {}
            (None, Some(_)) => self.fence_attachment(id),
            (None, None) => disk.generation = generation,
        }
    }

    pub(super) fn end_destination_claim(&mut self, id: DiskId, scope: BarScope) {
        let ended = self.change_migration(id, |migration| {
            migration.switch_over = None;
            migration.destination.take()
        });
        if let Some(Some(destination)) = ended {
            self.bar(id, &destination, scope);
        }
    }

    /// `None` if the disk is not migrating.
    pub(super) fn change_migration<T>(
        &mut self,
        id: DiskId,
        change: impl FnOnce(&mut Migration) -> T,
    ) -> Option<T> {
        self.change_ownership(id, |ownership| match ownership {
            Ownership::Migrating(migration) => Some(change(migration)),
            Ownership::Free | Ownership::Owned(_) => None,
        })
    }
}
