//! Creating, growing and removing disks.

use std::cell::OnceCell;
use std::sync::Arc;

use crate::old::types::{DiskId, Epoch, Generation, LayerId, Lineage, Position, SlotId};

use super::{Change, Outcome, check_name};
use crate::old::membership::tables::Role;
use crate::old::membership::{Access, Disk, Layer, Limits, OwnerChange, Ownership, Refusal, ReplicaSet};

impl Change<'_> {
    /// Creating a disk needs no epoch. Every request for the disk names a later generation, and a replica
    /// holds such a request until it has applied that position.
    pub(super) fn create_disk(&mut self, name: &str, size: u64, base: Option<LayerId>) -> Outcome {
        check_name(name)?;
        self.check_size(size)?;
        if self.state.disk_named(name).is_some() {
            return Err(Refusal::DiskExists { name: name.into() });
        }
        let origin = base.and_then(|base| self.state.disk_of(self.state.layer(base)?.lineage));
        let access = origin.map_or(Access::Anyone, |origin| origin.access.detached());
        self.state.last_id += 1;
        let id = self.state.last_id;
        let mut disk = Disk {
            id: DiskId(id),
            name: name.into(),
            size: 0,
            lineage: Lineage(id),
            salts: Box::default(),
            top: LayerId(id),
            generation: Generation::default(),
            attachment: None,
            last_host: None,
            unclean: false,
            probes: 0,
            probes_answered: 0,
            ownership: Ownership::Free,
            ownership_changed: self.state.position,
            created: self.state.position,
            opened: Position(0),
            closed: Position(0),
            drain: None,
            last_owner_change: OwnerChange::Ordinary,
            history: Box::default(),
            limits: Box::default(),
            access,
            unfinished: None,
        };
        self.extend(&mut disk, size);
        self.acquire(&disk.slots(), self.state.epoch());
        let layer = Layer::new(disk.lineage, base, self.generation());
        self.state.layers.insert(disk.top, layer);
        self.state.disks.insert(Arc::new(disk));
        Ok(())
    }

    pub(super) fn grow_disk(&mut self, id: DiskId, size: u64) -> Outcome {
        let disk = self.disk(id)?;
        self.check_size(size)?;
        if size < disk.size {
            return Err(Refusal::Shrinks { name: disk.name.clone(), size: disk.size });
        }
        // A guest could learn the new size at the source, and move to a gateway that has not heard of it.
        if let Some(migration) = disk.ownership.migration().filter(|_| disk.ownership.has_two_claims())
            && size > disk.size
        {
            let (name, host) = (disk.name.clone(), self.state.host_name(migration.to));
            return Err(Refusal::StillMigrating { name, host });
        }
        let mut grown = disk.clone();
        self.extend(&mut grown, size);
        if size > disk.size {
            grown.history.grown_at = self.state.position;
        }
        let (before, mut added) = (disk.slots(), grown.slots());
        added.retain(|slot| before.binary_search(slot).is_err());
        if !added.is_empty() {
            // The generation stays, so only an epoch makes a replica wait until it knows these slots.
            self.makes_epoch = true;
            self.acquire(&added, self.epoch);
        }
        *self.disk_mut(id) = grown;
        Ok(())
    }

    pub(super) fn limit_disk(&mut self, id: DiskId, limits: Limits) -> Outcome {
        self.disk(id)?;
        *self.disk_mut(id).limits = limits;
        Ok(())
    }

    pub(super) fn remove_disk(&mut self, id: DiskId, force: bool) -> Outcome {
        let disk = self.disk(id)?;
        if let Some(snapshot) = disk.history.snapshots.first() {
            return Err(Refusal::HasSnapshots { name: disk.name.clone(), snapshot: snapshot.name.clone() });
        }
        if !force {
            self.check_unclaimed(self.disk(id)?)?;
        }
        self.end_all_claims(id);
        let disk = self.state.disks.remove(id).ok_or(Refusal::NoSuchDisk)?;
        self.state.background_jobs.remove(&id);
        for &layer in disk.history.sealed.iter().chain([&disk.top]) {
            self.state.layers.remove(layer);
        }
        for (slot, replicas) in self.state.slots.release(&disk.slots()) {
            for node in replicas {
                self.state.distrusted.remove(&(node, slot));
            }
            self.state.unverified.update((slot, replicas), |_, _, _| Role::None);
            self.state.loss_accepted.remove(&slot);
            self.state.accepted_losses.remove(&slot);
            self.state.zone_conflicts.remove(&slot);
        }
        Ok(())
    }

    /// Sets the disk's size. A slot that other disks use cannot be placed anew, so the new objects avoid those that
    /// are stalled.
    ///
    /// Their salts come with the size. So a replica whose view lacks them finds such an object beyond the disk's
    /// end, and never looks for it in another slot.
    fn extend(&self, disk: &mut Disk, size: u64) {
        let mut salts = (*disk.salts).clone();
        salts.choose(disk.lineage, disk.size..size, |slot| !self.state.is_stalled(slot));
        *disk.salts = salts;
        disk.size = size;
    }

    /// A slot that comes into use is empty, so it starts at its target with nothing to copy. If two of those
    /// nodes are away it would stall, and be lost with them before it was ever written. So it then starts on nodes
    /// that are running, and moves later.
    fn acquire(&mut self, slots: &[SlotId], assignment: Epoch) {
        let placement = Arc::clone(self.state.placement());
        let members = &self.state.members;
        let is_present = |node| members.get(node).is_some_and(|member| member.state.is_present());
        let detour = OnceCell::new();
        self.state.slots.acquire(slots, assignment, |slot| {
            let target = placement.target(slot).expect("zones were counted");
            if ReplicaSet::new(target).has_enough_copies(is_present) {
                return target;
            }
            detour.get_or_init(|| members.placement_around_absences()).target(slot).unwrap_or(target)
        });
        if detour.get().is_some() {
            self.state.last_detour = self.state.position;
        }
    }

    fn check_size(&self, size: u64) -> Outcome {
        if size == 0 || size > Disk::MAX_BYTES || !size.is_multiple_of(Disk::SECTOR_BYTES) {
            return Err(Refusal::BadSize { size });
        }
        let zones = self.state.placement().zones();
        if zones < ReplicaSet::COPIES { Err(Refusal::TooFewZones { zones }) } else { Ok(()) }
    }

    pub(super) fn generation(&self) -> Generation {
        self.state.latest_generation()
    }

    pub(super) fn disk(&self, id: DiskId) -> Result<&Disk, Refusal> {
        self.state.disk(id).ok_or(Refusal::NoSuchDisk)
    }

    pub(super) fn disk_mut(&mut self, id: DiskId) -> &mut Disk {
        self.state.disks.get_mut(id).expect("the event was checked to name a disk")
    }
}
