//! Creates, changes and deletes the records of disks.

use std::sync::Arc;

use paddock_placement::{PoolId, STRIPE_WIDTH};
use paddock_state_base::{Outcome, Refusal, Unfinished, check_name};
use paddock_types::{DiskId, Generation, LayerId, Lineage, Position};

use super::Change;
use crate::{Access, Catalogue, Disk, Labels, Layer, LazyBox, Limits, NewDisk, OwnerChange, Ownership};

impl Change<'_> {
    /// Creating a disk needs no epoch. Every request for the disk names a later generation, and a replica
    /// holds such a request until it has applied that position.
    pub fn create_disk(&mut self, new: &NewDisk, base: Option<LayerId>) -> Result<DiskId, Refusal> {
        let &NewDisk { ref name, size, ref labels, ref pool } = new;
        self.state.check_name_free(name)?;
        let pool = self.state.find_pool(pool.as_deref())?;
        self.state.check_size(size, pool)?;
        labels.check()?;
        let (id, era) = (self.state.disks.draw_id(), self.state.era());
        let mut disk = Disk {
            id: DiskId(id),
            name: name.into(),
            size: 0,
            lineage: Lineage(id),
            salts: LazyBox::default(),
            stripe_width: STRIPE_WIDTH,
            top: self.state.layers.draw_id(None, era),
            generation: Generation::default(),
            attachment: None,
            attached_in: Generation::default(),
            last_host: None,
            unclean: false,
            probes: 0,
            probes_answered: 0,
            ownership: Ownership::default(),
            ownership_changed: self.state.position,
            created: self.state.position,
            created_at: self.time,
            named: self.state.position,
            labels: labels.clone(),
            removed: LazyBox::default(),
            opened: Position(0),
            closed: Position(0),
            drain: None,
            last_owner_change: OwnerChange::Ordinary,
            history: LazyBox::default(),
            limits: LazyBox::default(),
            access: Access::Anyone,
            suspect_since: None,
            failing_block: None,
            mirror: None,
            ousted_hosts: Vec::new(),
            unfinished: None,
            pool,
        };
        self.extend(&mut disk, size);
        self.state.topology.acquire_slots(&disk.slots(), self.state.epoch());
        let layer = Layer::new(disk.lineage, base, self.generation());
        self.state.layers.insert(disk.top, layer);
        self.state.disks.insert(Arc::new(disk));
        Ok(DiskId(id))
    }

    /// Creates all of the disks, or none.
    pub(super) fn create_disks(&mut self, disks: &[NewDisk]) -> Outcome {
        let before = self.state.clone();
        let outcome = disks.iter().try_for_each(|new| self.create_disk(new, None).map(drop));
        if outcome.is_err() {
            *self.state = before;
        }
        outcome
    }

    pub fn grow_disk(&mut self, id: DiskId, size: u64) -> Outcome {
        let disk = self.disk(id)?;
        self.state.check_size(size, disk.pool)?;
        if size < disk.size {
            return Err(Refusal::Shrinks { name: disk.name.clone(), size: disk.size });
        }
        // A guest could learn the new size at the source, and move to a gateway that has not heard of it.
        if let Some(migration) = disk.ownership.migration().filter(|_| disk.ownership.standby().is_some())
            && size > disk.size
        {
            let (name, host) = (disk.name.clone(), self.state.host_name(migration.to));
            return Err(Refusal::StillMigrating { name, host });
        }
        if size > disk.size {
            self.state.check_no_pending_clone(disk)?;
        }
        let mut grown = disk.clone();
        self.extend(&mut grown, size);
        if size > disk.size {
            grown.history.grown_at = self.state.position;
        }
        let (before, mut added) = (disk.slots(), grown.slots());
        added.retain(|slot| before.binary_search(slot).is_err());
        // A replica holds a request for an object beyond the end that it knows, so these need no epoch either.
        self.state.topology.acquire_slots(&added, self.state.epoch());
        self.keep_bounds(id);
        self.state.disks.update(id, |disk| *disk = grown);
        Ok(())
    }

    pub(super) fn limit_disk(&mut self, id: DiskId, limits: Limits) -> Outcome {
        self.disk(id)?;
        self.disk_mut(id).limits.set(limits);
        Ok(())
    }

    pub(super) fn label_disk(&mut self, id: DiskId, set: &Labels, unset: &[String]) -> Outcome {
        let kept = self.disk(id)?.labels.iter().filter(|label| unset.iter().all(|key| key != label.key()));
        let labels = Labels::from_iter(set.iter().chain(kept).cloned());
        labels.check()?;
        self.state.disks.update(id, |disk| disk.labels = labels);
        Ok(())
    }

    /// Deletes the record of a purged disk on which nothing depends.
    pub(super) fn delete_disk(&mut self, id: DiskId) {
        let disk = self.state.disks.remove(id).expect("the event was checked to name a disk");

        self.state.floors.remove(&id);
        self.state.bounds.remove(&id);
        self.deleted.push(id);
        for &layer in disk.history.sealed.iter().chain([&disk.top]) {
            self.state.layers.remove(layer);
        }
        self.state.topology.release_slots(&disk.slots());
    }

    /// Sets the disk's size. A slot that other disks use cannot be placed anew, so the new objects avoid those that
    /// are stalled.
    ///
    /// Their salts come with the size. So a replica whose view lacks them finds such an object beyond the disk's
    /// end, and never looks for it in another slot.
    fn extend(&self, disk: &mut Disk, size: u64) {
        let salts = disk.stripes().salts_after_growth(disk.size..size, |slot| !self.state.is_stalled(slot));
        disk.salts.set(salts);
        disk.size = size;
    }

    pub fn set_unfinished(&mut self, id: DiskId, unfinished: Option<Unfinished>) {
        let (position, disk) = (self.state.position, self.disk_mut(id));
        if disk.unfinished != unfinished {
            (disk.unfinished, disk.ownership_changed) = (unfinished, position);
        }
    }
}

impl Catalogue {
    pub fn check_size(&self, size: u64, pool: PoolId) -> Outcome {
        if size == 0 || size > Disk::MAX_BYTES || !size.is_multiple_of(Disk::SECTOR_BYTES) {
            return Err(Refusal::BadSize { size });
        }
        self.check_zones(pool)
    }

    pub fn check_name_free(&self, name: &str) -> Outcome {
        check_name(name)?;
        self.disk_named(name).map_or(Ok(()), |_| Err(Refusal::DiskExists { name: name.into() }))
    }
}
