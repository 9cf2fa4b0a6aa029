//! Applies the events about gateways and their attachments to disks (quorum-write and unclean-disk rules).

use paddock_types::{DiskId, GatewayId, Generation, Position};

use super::{Change, Outcome, check_name, require};
use crate::{Disk, GatewayMember, GatewayProcess, Refusal, Session};

impl Change<'_> {
    pub(super) fn attach(&mut self, id: DiskId, to: GatewayProcess, replaces: Generation) -> Outcome {
        let disk = self.disk(id)?;
        require(self.state.may_attach(disk, to))?;
        let completes_migration = self.state.may_switch_over(disk, to);
        self.begin_generation(id, to, replaces)?;
        let disk = self.disk_mut(id);
        // Only its last host's word says that the replicas agree, and that host may have lied.
        disk.unclean |= disk.last_host.replace(to.gateway).is_some_and(|host| host != to.gateway);
        if completes_migration {
            self.complete_migration(id);
        }
        Ok(())
    }

    pub(super) fn attach_in_background(
        &mut self,
        id: DiskId,
        to: GatewayProcess,
        replaces: Generation,
    ) -> Outcome {
        require(self.state.needs_background_attachment(self.disk(id)?))?;
        self.begin_generation(id, to, replaces)
    }

    /// An entry begins at most one generation of a disk, because the generation is the entry's position. Two
    /// attachments with one generation would assign the same stamps.
    fn begin_generation(&mut self, id: DiskId, to: GatewayProcess, replaces: Generation) -> Outcome {
        let generation = self.generation();
        require(self.disk(id)?.generation == replaces && replaces != generation)?;
        if self.disk(id)?.attachment != Some(to) {
            self.give_up_hints(id);
        }
        let disk = self.disk_mut(id);
        disk.unclean |= disk.attachment.is_some();
        (disk.generation, disk.attached_in) = (generation, generation);
        self.state.disks.set_attachment(id, Some(to));
        self.note_writer(id);
        self.displace_lapsed(id);
        Ok(())
    }

    pub(super) fn detach(&mut self, id: DiskId, generation: Generation, owes_hints: bool) -> Outcome {
        self.check_attached(id, generation)?;
        if owes_hints {
            self.give_up_hints(id);
        }
        self.state.disks.set_attachment(id, None);
        self.review_layers(id);
        Ok(())
    }

    pub(super) fn mark_clean(&mut self, id: DiskId, generation: Generation) -> Outcome {
        self.update_if_attached(id, generation, |disk| disk.unclean = false)?;
        self.review_group(id);
        Ok(())
    }

    /// Stops relying on the attached gateway to name the writes that a replica has missed. See `lost_hints.rs`.
    pub(super) fn give_up_hints(&mut self, id: DiskId) {
        if let Some(attachment) = self.state.disk(id).and_then(|disk| disk.attachment) {
            self.state.lost_hints.add(self.state.position, id, attachment.gateway);
        }
    }

    /// The same for every disk of a host whose process has ended, or is no longer heard.
    pub(super) fn give_up_hints_of(&mut self, host: GatewayId) {
        for id in Vec::from_iter(self.state.disks.attached_to(host)) {
            self.give_up_hints(id);
        }
    }

    /// Makes sure that no process of this host can write the disk any more.
    pub(super) fn fence_host(&mut self, id: DiskId, host: GatewayId) {
        if self.disk_mut(id).attachment.is_some_and(|attachment| attachment.gateway == host) {
            self.fence_attachment(id);
        }
    }

    /// Starts a generation that belongs to nobody, so that the replicas refuse the last writer. That writer
    /// has not quiesced, so the disk is unclean.
    pub(super) fn fence_attachment(&mut self, id: DiskId) {
        self.give_up_hints(id);
        let generation = self.generation();
        let disk = self.disk_mut(id);
        (disk.generation, disk.unclean) = (generation, true);
        self.state.disks.set_attachment(id, None);
    }

    /// Applies what the attached gateway reports about the disk, unless its attachment is over.
    pub(super) fn update_if_attached(
        &mut self,
        id: DiskId,
        generation: Generation,
        change: impl FnOnce(&mut Disk),
    ) -> Outcome {
        self.check_attached(id, generation)?;
        change(self.disk_mut(id));
        Ok(())
    }

    /// The voters accept such a report only from the attached gateway. While there is no attachment they
    /// accept it from any gateway, so it must then change nothing. Otherwise a host that was just fenced
    /// could call the disk clean (unclean-disk rule).
    pub(super) fn check_attached(&self, id: DiskId, generation: Generation) -> Outcome {
        let disk = self.disk(id)?;
        require(disk.generation == generation && disk.attachment.is_some())
    }

    pub(super) fn probe(&mut self, id: DiskId, generation: Generation) -> Outcome {
        require(self.disk(id)?.generation == generation)?;
        self.disk_mut(id).probes += 1;
        Ok(())
    }

    pub(super) fn hello(&mut self, name: &str, session: Session) -> Outcome {
        check_name(name)?;
        self.set_live(name, session);
        Ok(())
    }

    pub(super) fn set_live(&mut self, name: &str, session: Session) {
        let gateway = GatewayMember { name: name.into(), live: true, session, since: self.state.position };
        let earlier = self.state.gateways.insert(GatewayId::of(name), gateway);
        if earlier.is_some_and(|earlier| earlier.session != session) {
            self.give_up_hints_of(GatewayId::of(name));
        }
        self.review_holds(GatewayId::of(name));
    }

    pub(super) fn gateway_gone(&mut self, id: GatewayId, since: Position) -> Outcome {
        let gateway =
            self.state.gateways.get_mut(&id).filter(|gateway| gateway.live && gateway.since == since);
        gateway.ok_or(Refusal::Stale)?.live = false;
        self.give_up_hints_of(id);
        self.review_holds(id);
        Ok(())
    }
}
