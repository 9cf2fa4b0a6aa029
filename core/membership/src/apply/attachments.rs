//! Gateways, and their attachments to disks (R5, R8).

use paddock_types::{DiskId, GatewayId, Generation, Position};

use super::{Change, Outcome, check_name, require};
use crate::{Access, Attachment, Disk, GatewayMember, Migration, Refusal, Session};

impl Change<'_> {
    pub(super) fn attach(&mut self, id: DiskId, to: Attachment, replaces: Generation) -> Outcome {
        let disk = self.disk(id)?;
        if disk.generation == replaces && !self.state.may_attach(disk, to) {
            self.check_free(disk)?;
            return Err(Refusal::Stale);
        }
        // A caretaker may replace its own attachment like anyone else, but gains no right by it.
        let caretaken = disk.caretaken && !disk.is_open_to(to.gateway);
        self.begin_generation(id, to, replaces, caretaken)
    }

    pub(super) fn adopt(&mut self, id: DiskId, to: Attachment, replaces: Generation) -> Outcome {
        require(self.state.may_adopt(self.disk(id)?))?;
        self.begin_generation(id, to, replaces, true)
    }

    fn begin_generation(
        &mut self,
        id: DiskId,
        to: Attachment,
        replaces: Generation,
        caretaken: bool,
    ) -> Outcome {
        let generation = self.generation();
        require(self.disk(id)?.generation == replaces && replaces != generation)?;
        let disk = self.disk_mut(id);
        let earlier = disk.attachment.replace(to);
        disk.unswept |= earlier.is_some();
        disk.displaced.set(earlier.filter(|_| !disk.caretaken).or(*disk.displaced).filter(|_| caretaken));
        (disk.generation, disk.caretaken) = (generation, caretaken);
        // A migration outlasts a restart of its source, and ends when the disk gets there.
        if disk.migration.is_some_and(|migration| migration.to == to.gateway && !caretaken) {
            disk.migration.set(None);
            disk.access = disk.access.moved_to(to.gateway);
        }
        Ok(())
    }

    pub(super) fn detach(&mut self, id: DiskId, generation: Generation) -> Outcome {
        self.notice(id, generation, |disk| (disk.attachment, disk.caretaken) = (None, false))?;
        self.review_layers(id);
        Ok(())
    }

    pub(super) fn migrate(&mut self, id: DiskId, to: Option<GatewayId>) -> Outcome {
        let holder = self.disk(id)?.attachment.filter(|_| self.disk(id).is_ok_and(|disk| !disk.caretaken));
        if to.is_some_and(|to| self.state.gateway(to).is_none_or(|gateway| !gateway.live)) {
            return Err(Refusal::NoSuchGateway);
        }
        let to = to.filter(|&to| holder.is_none_or(|holder| holder.gateway != to));
        let since = self.state.position;
        self.disk_mut(id).migration.set(to.map(|to| Migration { to, since, claimed: None }));
        Ok(())
    }

    pub(super) fn claim(&mut self, id: DiskId, by: Attachment, since: Position) -> Outcome {
        let migration = *self.disk(id)?.migration;
        require(migration.is_some_and(|migration| (migration.to, migration.since) == (by.gateway, since)))?;
        require(self.state.running(by).is_some())?;
        let claimed = Some(self.state.position);
        self.disk_mut(id).migration.set(Some(Migration { to: by.gateway, since, claimed }));
        Ok(())
    }

    pub(super) fn take_over(&mut self, id: DiskId) -> Outcome {
        let disk = self.disk(id)?;
        if disk.attachment.or(*disk.displaced).is_some() {
            self.fence(id);
        }
        let disk = self.disk_mut(id);
        disk.access = disk.access.detached();
        Ok(())
    }

    pub(super) fn set_access(&mut self, id: DiskId, access: Access) -> Outcome {
        let disk = self.disk(id)?;
        if let Access::Only(to) = access {
            self.state.gateway(to).ok_or(Refusal::NoSuchGateway)?;
            if let Access::Only(other) = disk.access
                && let Some(other) = self.state.gateway(other).filter(|_| other != to)
            {
                let (name, gateway) = (disk.name.clone(), other.name.clone());
                return Err(Refusal::AttachedElsewhere { name, gateway });
            }
        }
        let stays = disk.attached_to().is_some_and(|source| access.allows(source));
        // A gateway that is thought to be gone may be only cut off, so it is fenced like any other.
        if disk.guest_attachment().is_some_and(|guest| !access.allows(guest.gateway)) {
            self.check_free(disk)?;
            self.fence(id);
        }
        let disk = self.disk_mut(id);
        // Otherwise a migration that was left behind could take the disk from whoever gets it next.
        disk.migration.set(disk.migration.filter(|migration| stays || access.allows(migration.to)));
        disk.access = access;
        Ok(())
    }

    /// Starts a generation that belongs to nobody.
    pub(super) fn fence(&mut self, id: DiskId) {
        let generation = self.generation();
        let disk = self.disk_mut(id);
        (disk.generation, disk.attachment, disk.unswept) = (generation, None, true);
        disk.caretaken = false;
        disk.displaced.set(None);
    }

    /// Applies a gateway's notice, unless its generation has been fenced.
    pub(super) fn notice(
        &mut self,
        id: DiskId,
        generation: Generation,
        change: impl FnOnce(&mut Disk),
    ) -> Outcome {
        require(self.disk(id)?.generation == generation)?;
        change(self.disk_mut(id));
        Ok(())
    }

    pub(super) fn check_free(&self, disk: &Disk) -> Outcome {
        match self.state.live_holder(disk) {
            Some(holder) => Err(Refusal::InUse { name: disk.name.clone(), holder: holder.name.clone() }),
            None => Ok(()),
        }
    }

    pub(super) fn hello(&mut self, name: &str, session: Session) -> Outcome {
        check_name(name)?;
        self.set_live(name, session);
        Ok(())
    }

    pub(super) fn set_live(&mut self, name: &str, session: Session) {
        let gateway = GatewayMember { name: name.into(), live: true, session, since: self.state.position };
        self.state.gateways.insert(GatewayId::of(name), gateway);
    }

    pub(super) fn gateway_gone(&mut self, id: GatewayId, since: Position) -> Outcome {
        let gateway =
            self.state.gateways.get_mut(&id).filter(|gateway| gateway.live && gateway.since == since);
        gateway.ok_or(Refusal::Stale)?.live = false;
        Ok(())
    }
}
