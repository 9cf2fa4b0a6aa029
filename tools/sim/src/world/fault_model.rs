//! The one fault model by which every run is judged, as `docs/promises.md` states it.
//!
//! Any number of crashes, pauses, losses of power and network faults excuse nothing, nor does harm to one of a slot's
//! drives. A slot is *beyond* the model once a second seat lacks its data before the first is repaired. Even then:
//!
//! - a read may fail only if one of the two harms is bit rot or the answer could be wrong, and the block has not been
//!   written since;
//! - an answer may be wrong only for a write after which both drives went back unnoticed, or that an operator has given up.
//!
//! One failure lies within the model. If a block's only copy of a write rots while another seat is unverified, nothing
//! tells an unanswered write from an acknowledged one that the other drive has lost. Reads of that block may fail.

use std::collections::{BTreeMap, BTreeSet};
use std::iter;

use paddock_membership::{BlockId, Disk, MemberState, Seat, Slot, Standing, State};
use paddock_types::{Content, DiskId, DriveId, Lineage, ObjectId, ObjectIndex, SlotId};

use super::World;
use crate::check::{Discontinuity, Inspections, Violation};
use crate::host::{blocks_on, locate};

#[derive(Debug, Default)]
pub(super) struct FaultModel {
    /// For each slot that has been beyond the model, the sets of harms that were open in it together.
    beyond: BTreeMap<SlotId, BTreeSet<Vec<usize>>>,
    /// The rotten only copies, each with the harm. They name no layer, because a transfer carries damage along.
    only_copies: BTreeSet<(SlotId, ObjectIndex, u16, usize)>,
    accepted: BTreeMap<SlotId, Acceptance>,
    /// The blocks whose data a story has destroyed without harming a drive.
    destroyed: BTreeSet<(DiskId, u64)>,
    /// Every disk that there has been, with the lineage that it was cloned from. Flattening does not erase that.
    ancestry: BTreeMap<Lineage, (Disk, Option<Lineage>)>,
    /// Every name that each of them has had.
    names: BTreeSet<(Lineage, String)>,
    /// For each write of the other loads, the main load's latest tag when it began. Harms are dated by those tags.
    dates: BTreeMap<u64, u64>,
}

/// An operator has accepted a loss in a slot.
#[derive(Clone, Copy, Debug)]
struct Acceptance {
    /// It can affect only writes with a lower tag than this.
    next_tag: u64,
    /// Some seat has been unverified ever since, so such a write may be on one seat alone.
    is_open: bool,
    /// This acceptance or an earlier one may really have given up a write.
    is_costly: bool,
}

impl World {
    /// Notes the slots that are beyond the model now. Call this after each harm, and in each epoch.
    pub(super) fn follow_fault_model(&mut self) {
        let head = std::sync::Arc::clone(self.head());
        let slots = head.slots().filter(|_| self.harms.iter().any(|harm| !harm.is_repaired));
        for (id, slot) in Vec::from_iter(slots.filter_map(|(id, _)| Some((id, head.slot(id)?)))) {
            let nodes =
                BTreeSet::from_iter(slot.homes().into_iter().chain(slot.successor()).chain(slot.stand_in()));
            let is_here = |&at: &usize| !self.harms[at].is_repaired && nodes.contains(&self.harms[at].drive);
            let harms = Vec::from_iter((0..self.harms.len()).filter(is_here));
            // A vacant seat had no write that the other two lack, so its drive's absence excuses nothing.
            let is_missed = |node| is_out(&head, node) && slot.standing_of(node) != Some(Standing::Vacant);
            let is_short = |&&node: &&DriveId| self.is_harmed(node) || is_missed(node);
            if BTreeSet::from_iter(nodes.iter().filter(is_short).map(|drive| drive.host())).len() >= 2
                || self.has_open_acceptance(id)
            {
                self.fault_model.beyond.entry(id).or_default().insert(harms);
                continue;
            }
            for at in harms.into_iter().filter(|&at| self.harms[at].is_rot()) {
                let blocks = self.rotten_only_copies(self.harms[at].drive, id, slot);
                self.fault_model
                    .only_copies
                    .extend(blocks.into_iter().map(|(index, block)| (id, index, block, at)));
            }
        }
    }

    /// Forgives the writes that no holder has any more, in the slots whose loss has just been accepted.
    pub(super) fn follow_acceptances(&mut self, earlier: &State, head: &State) {
        let is_unverified = |id| {
            head.slot(id).is_some_and(|it| it.seats.iter().any(|it| it.standing == Standing::Unverified))
        };
        for (&id, acceptance) in &mut self.fault_model.accepted {
            acceptance.is_open &= is_unverified(id);
        }
        let slots = head.losses_accepted_since(earlier);
        for &id in &slots {
            // To vouch for two sound drives costs nothing.
            let is_costly = head.data_given_up_at(id).is_some()
                || head.slot(id).is_some_and(|slot| slot.holders().any(|node| self.is_harmed(node)))
                || self.fault_model.accepted.get(&id).is_some_and(|it| it.is_costly);
            self.fault_model
                .accepted
                .insert(id, Acceptance { next_tag: self.guests.next_tag, is_open: true, is_costly });
        }
        let (in_a_block, mut inspections) = (self.guests.sectors.in_a_block(), Inspections::new());
        for (id, sector) in
            Vec::from_iter(self.guests.histories.keys().copied().filter(|_| !slots.is_empty()))
        {
            let block = sector / in_a_block;
            let Some(disk) = head.disk(id).filter(|disk| slots.contains(&locate(disk, block).0.slot)) else {
                continue;
            };
            let within = usize::try_from(sector % in_a_block).expect("a block has few sectors");
            let copies = self.copies(disk, block, &mut inspections);
            let is_left = |seat: Seat| {
                seat.holder().is_some_and(|node| !self.retired.contains(&self.host_of(node.host())))
            };
            let left =
                copies.into_iter().filter(|&(seat, _)| is_left(seat)).filter_map(|(_, it)| Some(it?[within]));
            let left = Vec::from_iter(left);
            self.guests.histories.get_mut(&(id, sector)).expect("it was just listed").forgive(&left);
        }
    }

    pub(super) fn note_ancestry(&mut self, head: &State) {
        for disk in head.disks() {
            self.fault_model.names.insert((disk.lineage, disk.name.clone()));
            // A clone of a running disk gets its base only once that has been sealed.
            let (_, origin) =
                self.fault_model.ancestry.entry(disk.lineage).or_insert_with(|| (disk.clone(), None));
            *origin = origin.or_else(|| Some(head.layer(head.base(disk.top)?)?.lineage));
        }
    }

    /// Whether the seat counts as a copy of the write `tag`, whatever its drive has.
    pub(crate) fn may_lack(&self, seat: Seat, slot: SlotId, tag: u64) -> bool {
        let was_given_up =
            self.fault_model.accepted.get(&slot).is_some_and(|it| it.is_open && tag < it.next_tag);
        match seat.standing {
            Standing::Vacant => false,
            Standing::Lost => true,
            Standing::Unverified if was_given_up => true,
            Standing::Verified | Standing::Unverified => self.is_harmed(seat.occupant()),
        }
    }

    /// Whether bit rot may have left no good copy of what the write `tag` put into a block.
    pub(crate) fn may_be_unreadable(&self, disk: &Disk, block: u64, tag: u64) -> bool {
        self.line_of(disk).any(|disk| {
            let (ObjectId { slot, index, .. }, range) = locate(disk, block);
            let only_copies = self.fault_model.only_copies.iter();
            let only_copies =
                only_copies.filter(|it| (it.0, it.1, it.2) == (slot, index, range.start)).map(|it| &it.3);
            let mut harms =
                self.fault_model.beyond.get(&slot).into_iter().flatten().flatten().chain(only_copies);
            harms.any(|&at| self.harms[at].is_rot() && tag < self.harms[at].next_tag)
        })
    }

    /// Whether a read may fail for want of that write, in a disk or snapshot of the other loads.
    pub(crate) fn may_be_damaged(&self, export: &str, block: u64, tag: u64) -> bool {
        let tag = self.date_of(tag);
        self.disks_named(export)
            .any(|disk| self.may_be_unreadable(disk, block, tag) || self.may_be_gone(disk, block, tag))
    }

    /// One of the other loads sends a write.
    pub(crate) fn note_write(&mut self, tag: u64) {
        self.fault_model.dates.entry(tag).or_insert(self.guests.next_tag - 1);
    }

    /// The place of any load's write among the main load's tags.
    fn date_of(&self, tag: u64) -> u64 {
        self.fault_model.dates.get(&tag).copied().unwrap_or(tag)
    }

    pub(crate) fn note_destroyed(&mut self, disk: DiskId, block: u64) {
        self.fault_model.destroyed.insert((disk, block));
    }

    /// Whether a drive may have lost the write `tag` unnoticed, while the other that had it did so too, or was given up.
    pub(crate) fn may_be_gone(&self, disk: &Disk, block: u64, tag: u64) -> bool {
        if self.line_of(disk).any(|disk| self.fault_model.destroyed.contains(&(disk.id, block))) {
            return true;
        }
        self.line_of(disk).map(|disk| locate(disk, block).0.slot).any(|slot| {
            self.fault_model.beyond.get(&slot).into_iter().flatten().any(|harms| {
                let unnoticed =
                    harms.iter().map(|&at| &self.harms[at]).filter(|it| it.is_unnoticed && tag < it.next_tag);
                let hosts = BTreeSet::from_iter(unnoticed.map(|harm| harm.drive.host()));
                hosts.len() + usize::from(self.has_accepted_loss(slot)) >= 2
            })
        })
    }

    /// Whether some block may be damaged for good.
    pub(crate) fn has_lasting_rot(&self) -> bool {
        let mut harms = self.fault_model.beyond.values().flatten().flatten();
        !self.fault_model.only_copies.is_empty() || harms.any(|&at| self.harms[at].is_rot())
    }

    /// Whether such a block is still stored, perhaps on other nodes than those where it was corrupted.
    pub(crate) fn has_lost_blocks(&self) -> bool {
        self.has_lost_block(|_| true)
    }

    /// The same, for the layers that the disk reads, which include those of its bases.
    pub(crate) fn has_lost_blocks_in(&self, disk: &Disk) -> bool {
        let layers = Vec::from_iter(iter::successors(Some(disk.top), |&it| self.head().layer(it)?.parent));
        self.has_lost_block(|block| layers.contains(&block.object.layer))
    }

    fn has_lost_block(&self, counts: impl Fn(&BlockId) -> bool) -> bool {
        let has_some = |drive| self.bad_blocks(drive).is_some_and(|bad| bad.iter().any(&counts));
        self.has_lasting_rot()
            && self.drives().into_iter().any(|drive| self.thread_of(drive).is_some() && has_some(drive))
    }

    /// The slots in which an operator has accepted a loss between the two states, and that may really have lost a write.
    pub(crate) fn costly_accepted_losses(&self, earlier: &State, later: &State) -> Vec<SlotId> {
        let mut slots = later.losses_accepted_since(earlier);
        slots.retain(|slot| self.fault_model.accepted.get(slot).is_none_or(|it| it.is_costly));
        slots
    }

    /// Turns a violation into [`Violation::LostTwice`] if two drives of its slot went back unnoticed at once, after
    /// the write. Nothing then shows that it existed, so no rule could keep a read from returning the older data.
    pub(crate) fn allow_for_rollbacks(&self, violation: Violation) -> Violation {
        let in_a_block = self.guests.sectors.in_a_block();
        let with_id = |id: DiskId| Vec::from_iter(self.all_disks().filter(|disk| disk.id == id));
        let (disks, block, write) = match violation {
            Violation::History { disk, sector, anomaly, .. } => {
                (with_id(disk), sector / in_a_block, anomaly.write())
            }
            Violation::TooFewCopies { disk, sector, tag, .. } => {
                (with_id(disk), sector / in_a_block, Some(tag))
            }
            Violation::Discontinuity { ref disk, block, cause: Discontinuity::History(anomaly), .. } => {
                (self.disks_named(disk).collect(), block, anomaly.write())
            }
            Violation::WrongHistory { ref export, block, was_written: true, since, .. } => {
                (self.disks_named(export).collect(), block, Some(since))
            }
            _ => return violation,
        };
        let Some(tag) = write.map(|tag| self.date_of(tag)) else { return violation };
        let are_two_unnoticed = |harms: &Vec<usize>| {
            let unnoticed =
                harms.iter().map(|&at| &self.harms[at]).filter(|it| it.is_unnoticed && tag < it.next_tag);
            BTreeSet::from_iter(unnoticed.map(|harm| harm.drive.host())).len() >= 2
        };
        let slots =
            disks.into_iter().flat_map(|disk| self.line_of(disk)).map(|disk| locate(disk, block).0.slot);
        let is_beyond =
            slots.filter_map(|slot| self.fault_model.beyond.get(&slot)).flatten().any(are_two_unnoticed);
        if is_beyond { Violation::LostTwice(Box::new(violation)) } else { violation }
    }

    pub(crate) fn has_accepted_loss(&self, slot: SlotId) -> bool {
        self.fault_model.accepted.contains_key(&slot)
    }

    /// Whether a loss was accepted in the disk, and a sealed layer of it has yet to be reconciled.
    pub(crate) fn is_reconciling_after_loss(&self, disk: &Disk) -> bool {
        disk.history.reconciliation.is_some() && disk.slots().into_iter().any(|id| self.has_accepted_loss(id))
    }

    fn has_open_acceptance(&self, slot: SlotId) -> bool {
        self.fault_model.accepted.get(&slot).is_some_and(|it| it.is_open)
    }

    /// The drive's bad blocks whose stamp no other holder has, if one of those is unverified. Once that has resynced,
    /// nothing shows any more that one replica had the stamp alone.
    fn rotten_only_copies(&self, rotten: DriveId, id: SlotId, slot: Slot) -> Vec<(ObjectIndex, u16)> {
        let others = slot.holders().filter(|&node| node != rotten);
        if !others.clone().any(|node| slot.standing_of(node) == Some(Standing::Unverified)) {
            return Vec::new();
        }
        let in_slot =
            |drive| blocks_on(self.device(drive)).into_iter().flatten().filter(|it| it.0.slot == id);
        let elsewhere = Vec::from_iter(others.flat_map(in_slot));
        let bad = in_slot(rotten).filter(|(_, it)| !it.intact || it.version.content == Content::Damaged);
        let only = bad.filter(|(object, it)| {
            let mut copies = elsewhere.iter().filter(|(of, copy)| (of, copy.block) == (object, it.block));
            copies.all(|(_, copy)| copy.version.stamp < it.version.stamp)
        });
        only.map(|(object, it)| (object.index, it.block)).collect()
    }

    /// A read can outlast its disk, so the disks that were removed count too.
    fn all_disks(&self) -> impl Iterator<Item = &Disk> {
        self.fault_model.ancestry.values().map(|(disk, _)| disk)
    }

    fn disks_named(&self, export: &str) -> impl Iterator<Item = &Disk> {
        let FaultModel { names, ancestry, .. } = &self.fault_model;
        let named = names.iter().filter(move |(_, name)| Some(name.as_str()) == export.split('@').next());
        named.map(|(lineage, _)| &ancestry[lineage].0)
    }

    /// The disk, and then those that it descends from.
    fn line_of<'a>(&'a self, disk: &'a Disk) -> impl Iterator<Item = &'a Disk> {
        let ancestry = &self.fault_model.ancestry;
        iter::successors(Some(disk), |disk| Some(&ancestry.get(&ancestry.get(&disk.lineage)?.1?)?.0))
    }
}

/// Whether the node's copies are out of reach, so that the cluster goes on without them.
fn is_out(state: &State, drive: DriveId) -> bool {
    state.drive(drive).is_some_and(|record| record.state == MemberState::Out)
}
