//! An acknowledged write is durable on two holders, then and ever after (promises 1 and 4).
//!
//! The audit asks no process. It cuts the power to a copy of each holder's device, recovers the store
//! from that, and reads the sectors back.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use paddock_membership::{Disk, Holder};
use paddock_types::{BLOCK_BYTES, BlockRange, Content, DiskId, OBJECT_BLOCKS, ObjectId, ObjectIndex};

use super::Violation;
use crate::guest::{Value, keys};
use crate::host::{HostId, Inspection};
use crate::totals::Work;
use crate::world::World;

type Inspections = BTreeMap<HostId, Option<Inspection>>;

impl World {
    /// Audits every sector that has an acknowledged write.
    pub(crate) fn audit_everything(&mut self) -> Result<(), Violation> {
        let (head, mut inspections) = (Arc::clone(self.head()), Inspections::new());
        head.disks().try_for_each(|disk| self.audit_sectors(disk, 0..u64::MAX, &mut inspections))
    }

    pub(crate) fn audit(&mut self, disk: DiskId, sectors: Range<u64>) -> Result<(), Violation> {
        let head = Arc::clone(self.head());
        head.disk(disk).map_or(Ok(()), |disk| self.audit_sectors(disk, sectors, &mut Inspections::new()))
    }

    /// What each old holder would have of a block after a loss of power: a value for each sector.
    pub(crate) fn copies(
        &mut self,
        disk: &Disk,
        block: u64,
        inspections: &mut Inspections,
    ) -> [(HostId, Option<Vec<Value>>); 3] {
        let index = ObjectIndex::containing(block * BLOCK_BYTES as u64);
        let object = ObjectId { slot: disk.slot_of(index), layer: disk.top, index };
        let slot = self.head().slot(object.slot).expect("a disk's slots are in use");
        self.totals.did(Work::CopiesAudited, slot.holders.len());
        slot.holders.map(|holder| {
            let host = self.host_of(holder.node);
            let inspection = inspections.entry(host).or_insert_with(|| self.inspect(host).ok());
            (host, inspection.as_mut().and_then(|inspection| self.copy(inspection, holder, object, block)))
        })
    }

    fn audit_sectors(
        &mut self,
        disk: &Disk,
        sectors: Range<u64>,
        inspections: &mut Inspections,
    ) -> Result<(), Violation> {
        let histories = self.guests.histories.range(keys(disk.id, &sectors));
        let written: Vec<_> =
            histories.filter_map(|(&(_, sector), history)| Some((sector, history.acknowledged()?))).collect();
        let in_a_block = self.guests.sectors.in_a_block();
        for of_block in written.chunk_by(|a, b| a.0 / in_a_block == b.0 / in_a_block) {
            let copies = self.copies(disk, of_block[0].0 / in_a_block, inspections);
            for &(sector, tag) in of_block {
                let history = &self.guests.histories[&(disk.id, sector)];
                let within = usize::try_from(sector % in_a_block).expect("a block has few sectors");
                // A holder that a fault has robbed counts until it is rebuilt: the other copy must carry the write.
                let keeps = |(host, values): &&(HostId, Option<Vec<Value>>)| {
                    let has_it = |values: &Vec<Value>| history.is_kept_by(values[within]);
                    self.is_hurt(*host) || values.as_ref().map_or(self.may_stay_damaged(), has_it)
                };
                if copies.iter().filter(keeps).count() < 2 {
                    let holders =
                        copies.iter().filter(keeps).map(|&(host, _)| self.host(host).name.clone()).collect();
                    return Err(Violation::TooFewCopies { disk: disk.id, sector, tag, holders });
                }
            }
        }
        Ok(())
    }

    fn copy(
        &self,
        inspection: &mut Inspection,
        holder: Holder,
        object: ObjectId,
        block: u64,
    ) -> Option<Vec<Value>> {
        let within = u16::try_from(block % u64::from(OBJECT_BLOCKS)).expect("an object has few blocks");
        let blocks = inspection.read(object, BlockRange::new(within, within + 1))?;
        let sectors = self.guests.sectors.of_blocks(block..block + 1);
        // What is left from another tenure is about to be thrown away.
        let in_tenure = inspection.store.tenure(object.slot) == Some(holder.tenure);
        match blocks.spans[0].version.content {
            Content::Data if in_tenure => {
                Some(self.guests.sectors.decode(sectors, &blocks.data).map(|(_, value)| value).collect())
            }
            Content::Damaged => None,
            _ => Some(sectors.map(|_| Value::Zero).collect()),
        }
    }
}
