//! Applies the events about gateways and their attachments to disks (quorum-write and unclean-disk rules).

use paddock_state_base::{Outcome, require};
use paddock_topology::GatewayProcess;
use paddock_types::{DiskId, GatewayId, Generation};

use super::Change;
use crate::{Catalogue, Disk};

impl Change<'_> {
    /// An entry begins at most one generation of a disk, because the generation is the entry's position. Two
    /// attachments with one generation would assign the same stamps.
    pub fn begin_generation(&mut self, id: DiskId, to: GatewayProcess, replaces: Generation) -> Outcome {
        let generation = self.generation();
        require(self.disk(id)?.generation == replaces && replaces != generation)?;
        if self.disk(id)?.attachment != Some(to) {
            self.give_up_hints(id);
            self.note_ousted_host(id);
        }
        let disk = self.disk_mut(id);
        disk.unclean |= disk.attachment.is_some();
        (disk.generation, disk.attached_in) = (generation, generation);
        self.state.disks.set_attachment(id, Some(to));
        self.record_writer(id);

        Ok(())
    }

    pub fn detach(&mut self, id: DiskId, generation: Generation, owes_hints: bool) -> Outcome {
        self.state.check_attached(id, generation)?;
        if owes_hints {
            self.give_up_hints(id);
        }
        self.state.disks.set_attachment(id, None);
        self.review_layers(id);
        Ok(())
    }

    pub fn mark_clean(&mut self, id: DiskId, generation: Generation) -> Outcome {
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
    pub fn give_up_hints_of(&mut self, host: GatewayId) {
        for id in Vec::from_iter(self.state.disks.attached_to(host)) {
            self.give_up_hints(id);
        }
    }

    /// Makes sure that no process of this host can write the disk any more.
    pub fn fence_host(&mut self, id: DiskId, host: GatewayId) {
        if self.disk_mut(id).attachment.is_some_and(|attachment| attachment.gateway == host) {
            self.fence_attachment(id);
        }
    }

    /// Starts a generation that belongs to nobody, so that the replicas refuse the last writer. That writer
    /// has not quiesced, so the disk is unclean.
    pub fn fence_attachment(&mut self, id: DiskId) {
        self.give_up_hints(id);
        let generation = self.generation();
        self.note_ousted_host(id);
        let disk = self.disk_mut(id);
        (disk.generation, disk.unclean) = (generation, true);
        self.state.disks.set_attachment(id, None);
    }

    /// Applies what the attached gateway reports about the disk, unless its attachment is over.
    pub fn update_if_attached(
        &mut self,
        id: DiskId,
        generation: Generation,
        change: impl FnOnce(&mut Disk),
    ) -> Outcome {
        self.state.check_attached(id, generation)?;
        change(self.disk_mut(id));
        Ok(())
    }

    pub fn probe(&mut self, id: DiskId, generation: Generation) -> Outcome {
        require(self.disk(id)?.generation == generation)?;
        self.disk_mut(id).probes += 1;
        Ok(())
    }
}

impl Catalogue {
    /// The voters accept such a report only from the attached gateway. While there is no attachment they
    /// accept it from any gateway, so it must then change nothing. Otherwise a host that was just fenced
    /// could call the disk clean (unclean-disk rule).
    pub fn check_attached(&self, id: DiskId, generation: Generation) -> Outcome {
        let disk = self.find_disk(id)?;
        require(disk.generation == generation && disk.attachment.is_some())
    }
}
