//! Applies the events about gateways and their attachments to disks (quorum-write and unclean-disk rules).

use crate::old::types::{DiskId, GatewayId, Generation, Position};

use super::{Change, Outcome, check_name, require};
use crate::old::membership::{Attachment, Disk, Exclusion, GatewayMember, Refusal, Session};

impl Change<'_> {
    pub(super) fn attach(&mut self, id: DiskId, to: Attachment, replaces: Generation) -> Outcome {
        let disk = self.disk(id)?;
        require(self.state.may_attach(disk, to))?;
        let completes_migration = self.state.may_switch_over(disk, to);
        self.begin_generation(id, to, replaces)?;
        self.disk_mut(id).last_host = Some(to.gateway);
        if completes_migration {
            self.complete_migration(id);
        }
        Ok(())
    }

    pub(super) fn attach_in_background(
        &mut self,
        id: DiskId,
        to: Attachment,
        replaces: Generation,
    ) -> Outcome {
        require(self.state.needs_background_attachment(self.disk(id)?))?;
        self.begin_generation(id, to, replaces)
    }

    /// An entry begins at most one generation of a disk, because the generation is the entry's position. Two
    /// attachments with one generation would assign the same stamps.
    fn begin_generation(&mut self, id: DiskId, to: Attachment, replaces: Generation) -> Outcome {
        let generation = self.generation();
        require(self.disk(id)?.generation == replaces && replaces != generation)?;
        let disk = self.disk_mut(id);
        disk.unclean |= disk.attachment.is_some();
        (disk.generation, disk.attachment) = (generation, Some(to));
        self.note_writer(id);
        Ok(())
    }

    pub(super) fn detach(&mut self, id: DiskId, generation: Generation) -> Outcome {
        self.check_attached(id, generation)?;
        self.disk_mut(id).attachment = None;
        self.review_layers(id);
        Ok(())
    }

    pub(super) fn mark_clean(&mut self, id: DiskId, generation: Generation) -> Outcome {
        self.update_if_attached(id, generation, |disk| disk.unclean = false)?;
        self.disk_mut(id).history.compared_at = self.epoch;
        if self.disk(id)?.history.exclusion.is_some() {
            self.disk_mut(id).history.exclusion = None;
            self.review_layers(id);
        }
        Ok(())
    }

    /// A node that has been back meanwhile may have passed an orphan write to a replica that was checked before.
    ///
    /// An earlier exclusion is replaced. Each of its nodes is either excluded again, or has been checked.
    ///
    /// A coalesce into the top layer begins anew, since it may have taken an orphan write for a block's second copy.
    pub(super) fn exclude(&mut self, id: DiskId, exclusion: Exclusion) -> Outcome {
        let Exclusion { ref nodes, since, generation, .. } = exclusion;
        self.check_attached(id, generation)?;
        let disk = self.disk(id)?;
        let earlier = disk.history.exclusion.as_ref().map(|it| (it.generation, it.since));
        require(disk.unclean && earlier < Some((generation, since)) && since <= self.state.epoch())?;
        require(nodes.iter().all(|&node| self.state.has_stayed_absent(node, since)))?;
        require(disk.history.coalesced_at <= since)?;
        let (is_coalescing, now) = (disk.history.coalesced_into(disk.top).is_some(), self.generation());
        let history = &mut self.disk_mut(id).history;
        history.exclusion = Some(exclusion);
        if let Some(coalesce) = history.transfer.as_mut().filter(|_| is_coalescing) {
            coalesce.since = now;
        }
        self.review_layers(id);
        Ok(())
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
        let generation = self.generation();
        let disk = self.disk_mut(id);
        (disk.generation, disk.attachment, disk.unclean) = (generation, None, true);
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
        self.state.gateways.insert(GatewayId::of(name), gateway);
        self.review_holds(GatewayId::of(name));
    }

    pub(super) fn gateway_gone(&mut self, id: GatewayId, since: Position) -> Outcome {
        let gateway =
            self.state.gateways.get_mut(&id).filter(|gateway| gateway.live && gateway.since == since);
        gateway.ok_or(Refusal::Stale)?.live = false;
        self.review_holds(id);
        Ok(())
    }
}
