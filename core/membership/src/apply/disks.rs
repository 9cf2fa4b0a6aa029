//! Disks, gateways, and the attachments between them (R5, R8).

use std::sync::Arc;

use paddock_placement::slots_of;
use paddock_types::{DiskId, Epoch, GatewayId, Generation, LayerId, Lineage, Position, SlotId};

use super::{Change, Outcome, check_name, require};
use crate::{Attachment, Disk, GatewayMember, Layer, Refusal, Session};

impl Change<'_> {
    /// This needs no epoch: a request for the disk names a later generation, which the replica waits for.
    pub(super) fn create_disk(&mut self, name: &str, size: u64) -> Outcome {
        check_name(name)?;
        self.check_size(size)?;
        if self.state.disk_named(name).is_some() {
            return Err(Refusal::DiskExists { name: name.into() });
        }
        self.state.last_id += 1;
        let id = self.state.last_id;
        let disk = Disk {
            id: DiskId(id),
            name: name.into(),
            size,
            lineage: Lineage(id),
            top: LayerId(id),
            generation: Generation::default(),
            attachment: None,
            unswept: false,
            knocks: 0,
            kept: 0,
        };
        self.acquire(disk.slots(), self.state.epoch());
        self.state.layers.insert(disk.top, Layer { lineage: disk.lineage, parent: None });
        self.state.disks.insert(Arc::new(disk));
        Ok(())
    }

    pub(super) fn grow_disk(&mut self, id: DiskId, size: u64) -> Outcome {
        let disk = self.disk(id)?;
        self.check_size(size)?;
        if size < disk.size {
            return Err(Refusal::Shrinks { name: disk.name.clone(), size: disk.size });
        }
        let (before, mut added) = (disk.slots(), slots_of(disk.lineage, size));
        added.retain(|slot| before.binary_search(slot).is_err());
        if !added.is_empty() {
            // The generation stays, so only an epoch makes a replica wait until it knows these slots.
            self.causes.name(disk.name.clone(), "grew");
            self.acquire(added, self.epoch);
        }
        self.disk_mut(id).size = size;
        Ok(())
    }

    pub(super) fn remove_disk(&mut self, id: DiskId, force: bool) -> Outcome {
        if !force {
            self.check_free(self.disk(id)?)?;
        }
        let disk = self.state.disks.remove(id).ok_or(Refusal::NoSuchDisk)?;
        self.state.layers.remove(&disk.top);
        for slot in disk.slots() {
            for node in self.state.slots.release(slot).into_iter().flatten() {
                self.state.distrusted.remove(&(node, slot));
                self.state.loss_accepted.remove(&slot);
            }
        }
        Ok(())
    }

    /// A slot that comes into use is empty, so it starts at its target with nothing to copy.
    fn acquire(&mut self, slots: Vec<SlotId>, tenure: Epoch) {
        let placement = Arc::clone(self.state.placement());
        for slot in slots {
            self.state.slots.acquire(slot, tenure, || placement.target(slot).expect("zones were counted"));
        }
    }

    fn check_size(&self, size: u64) -> Outcome {
        if size == 0 || size > Disk::MAX_BYTES || !size.is_multiple_of(Disk::SECTOR_BYTES) {
            return Err(Refusal::BadSize { size });
        }
        let zones = self.state.placement().zones();
        if zones < 3 { Err(Refusal::TooFewZones { zones }) } else { Ok(()) }
    }

    pub(super) fn attach(&mut self, id: DiskId, to: Attachment, replaces: Generation) -> Outcome {
        let generation = self.generation();
        let disk = self.disk(id)?;
        require(disk.generation == replaces && replaces != generation)?;
        if !self.state.may_attach(disk, to) {
            return self.check_free(disk);
        }
        let disk = self.disk_mut(id);
        disk.unswept |= disk.attachment.replace(to).is_some();
        disk.generation = generation;
        Ok(())
    }

    pub(super) fn take_over(&mut self, id: DiskId) -> Outcome {
        if self.disk(id)?.attachment.is_some() {
            self.fence(id);
        }
        Ok(())
    }

    /// Starts a generation that belongs to nobody.
    pub(super) fn fence(&mut self, id: DiskId) {
        let generation = self.generation();
        let disk = self.disk_mut(id);
        (disk.generation, disk.attachment, disk.unswept) = (generation, None, true);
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

    fn check_free(&self, disk: &Disk) -> Outcome {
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

    fn generation(&self) -> Generation {
        Generation(self.state.position.0)
    }

    fn disk(&self, id: DiskId) -> Result<&Disk, Refusal> {
        self.state.disk(id).ok_or(Refusal::NoSuchDisk)
    }

    fn disk_mut(&mut self, id: DiskId) -> &mut Disk {
        self.state.disks.get_mut(id).expect("the event was checked to name a disk")
    }
}
