//! The record of versions whose last data a fault has erased, or an operator has given up.
//!
//! A replica that has no space for its rebuild stores the stamps without the data. If the drives that have the data
//! are then erased, and the operator accepts the loss, such a block reads as an error until it is overwritten
//! (promise 7). This record comes from the drives at the moment of the fault or the acceptance, so it cannot excuse
//! data that the cluster dropped by itself.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use paddock_membership::{Disk, MemberState, State};
use paddock_store::InspectedBlock;
use paddock_types::{Content, Epoch, NodeId, ObjectId, ObjectIndex, SlotId, Stamp};
use paddock_wire::RequestBody;

use super::World;
use crate::host::{HostId, Media, locate};

/// One version of one block. It names no layer, because a coalesce carries a version from one layer to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct BlockVersion {
    slot: SlotId,
    index: ObjectIndex,
    block: u16,
    stamp: Stamp,
}

/// Some versions, each with the first tag that was given out after its data was erased.
type Versions = BTreeMap<BlockVersion, u64>;

#[derive(Debug, Default)]
pub(super) struct Erased {
    everywhere: Versions,
    /// The versions whose last data is on an incoming replica, by that node, its slot and its assignment. They are
    /// erased only if that move is called off.
    but_for_backfills: BTreeMap<(NodeId, SlotId, Epoch), Versions>,
    /// The copies that were `Out` when a loss of their slot was accepted, until their nodes return. Each has the
    /// versions whose data no replica in reach had at that moment, with the next tag as of then.
    out_of_reach: BTreeMap<(NodeId, SlotId), Versions>,
}

impl BlockVersion {
    fn new(object: ObjectId, block: u16, stamp: Stamp) -> Self {
        Self { slot: object.slot, index: object.index, block, stamp }
    }
}

impl World {
    /// Records the versions of which this drive had the last data. Call this when a fault has just taken the drive
    /// from its host.
    pub(super) fn note_erased(&mut self, drive: &Media) {
        self.note_last_data(self.as_of_now(with_data(drive)));
        self.note_overwritten(drive);
    }

    /// Records the versions whose last data was in these copies, which an operator has just given up.
    pub(super) fn note_given_up(&mut self, copies: &BTreeSet<(NodeId, SlotId)>) {
        let (mut versions, mut drives) = (BTreeSet::new(), Vec::new());
        for (host, node) in self.nodes().filter(|&(_, node)| copies.iter().any(|copy| copy.0 == node)) {
            let had = with_data(&self.host(host).media).into_iter();
            versions.extend(had.filter(|version| copies.contains(&(node, version.slot))));
            drives.push(self.host(host).media.clone());
        }
        self.note_last_data(self.as_of_now(versions));
        for drive in drives {
            self.note_overwritten(&drive);
        }
    }

    /// Records the older stamps without data, on any node, of the blocks whose last data was erased with this drive.
    /// Their own data had been overwritten, and they are what a read finds now.
    fn note_overwritten(&mut self, drive: &Media) {
        let mut erased = BTreeMap::new();
        for (object, it) in drive.blocks().into_iter().flatten() {
            let version = BlockVersion::new(object, it.block, it.version.stamp);
            let next_tag = self.erased.everywhere.get(&version);
            erased.extend(next_tag.map(|&next_tag| ((object, it.block), (version.stamp, next_tag))));
        }
        for (host, _) in Vec::from_iter(self.nodes().filter(|_| !erased.is_empty())) {
            for (object, older) in without_data(&self.host(host).media) {
                if let Some(&(stamp, next_tag)) = erased.get(&(object, older.block))
                    && older.stamp < stamp
                {
                    self.erased.everywhere.entry(older).or_insert(next_tag);
                }
            }
        }
    }

    fn as_of_now(&self, versions: BTreeSet<BlockVersion>) -> Versions {
        versions.into_iter().map(|it| (it, self.guests.next_tag)).collect()
    }

    /// Records those of the versions whose data no old replica keeps.
    fn note_last_data(&mut self, mut erased: Versions) {
        let mut backfilled = Vec::new();
        for (host, node) in self.nodes().filter(|(host, _)| !self.retired.contains(host)) {
            for kept in with_data(&self.host(host).media) {
                let Some(slot) = self.head().slot(kept.slot) else { continue };
                if !slot.is_holder(node) {
                    backfilled.extend(slot.assignment(node).map(|since| ((node, kept.slot, since), kept)));
                } else if self.head().is_present(node) || !self.is_given_up(node, kept.slot) {
                    erased.remove(&kept);
                }
            }
        }
        for (backfill, version) in backfilled {
            if let Some(next_tag) = erased.remove(&version) {
                self.erased.but_for_backfills.entry(backfill).or_default().insert(version, next_tag);
            }
        }
        self.erased.everywhere.extend(erased);
    }

    /// Records the versions whose last data was in a backfill that has just been called off, and is there still.
    pub(super) fn note_moves_called_off(&mut self, head: &State) {
        for (backfill, mut versions) in mem::take(&mut self.erased.but_for_backfills) {
            let (node, id, since) = backfill;
            let Some(slot) = head.slot(id) else { continue };
            if slot.assignment(node) != Some(since) {
                let had = with_data(&self.host(self.host_of(node)).media);
                versions.retain(|version, _| had.contains(version));
                self.erased.everywhere.extend(versions);
            } else if !slot.is_holder(node) {
                self.erased.but_for_backfills.insert(backfill, versions);
            }
        }
    }

    /// Records the new stamp that a gateway gives to a block whose newest version is erased (unclean-disk rule).
    pub(super) fn note_new_stamps(&mut self, ask: &RequestBody) {
        let RequestBody::Write { token, index, blocks, .. } = ask else { return };
        if self.erased.everywhere.is_empty() {
            return;
        }
        let Some(disk) = self.head().disk(token.disk).cloned() else { return };
        let top = ObjectId { slot: disk.slot_of(*index), layer: disk.top, index: *index };
        for (block, version, _) in blocks.iter().filter(|it| it.1.content == Content::Damaged) {
            let copies = self.copies_of(&disk, top, block).into_iter().map(|(_, it)| it.version.stamp);
            let newest = copies.filter(|&stamp| stamp < version.stamp).max();
            if let Some(older) = newest.map(|stamp| BlockVersion::new(top, block, stamp))
                && let Some(&next_tag) = self.erased.everywhere.get(&older)
                && !self.has_data(&older)
            {
                self.erased
                    .everywhere
                    .entry(BlockVersion::new(top, block, version.stamp))
                    .or_insert(next_tag);
            }
        }
    }

    /// Records the replicas that an acceptance in these slots has given up, although they keep their copies.
    /// What only they had then is erased if the slot moves to another node before they return.
    pub(super) fn note_out_of_reach(&mut self, accepted: &BTreeSet<SlotId>, head: &State) {
        let is_out = |node| head.member(node).is_some_and(|it| it.state == MemberState::Out);
        for (id, slot) in accepted.iter().filter_map(|&id| Some((id, head.slot(id)?))) {
            for node in slot.holders().filter(|&node| is_out(node)) {
                let mut versions = with_data(&self.host(self.host_of(node)).media);
                versions.retain(|version| version.slot == id);
                let in_reach = slot.all_replicas().filter(|&it| !is_out(it)).map(|it| self.host_of(it));
                for host in in_reach.filter(|host| !self.retired.contains(host)) {
                    versions = &versions - &with_data(&self.host(host).media);
                }
                self.erased.out_of_reach.insert((node, id), self.as_of_now(versions));
            }
        }
        self.erased.out_of_reach.retain(|&(node, _), _| is_out(node));
        let is_replaced =
            |&(node, slot): &(NodeId, SlotId)| head.slot(slot).is_some_and(|it| !it.is_holder(node));
        let replaced = Vec::from_iter(self.erased.out_of_reach.extract_if(.., |copy, _| is_replaced(copy)));
        for ((node, _), mut versions) in replaced {
            let drive = self.host(self.host_of(node)).media.clone();
            let had = with_data(&drive);
            versions.retain(|version, _| had.contains(version));
            self.note_last_data(versions);
            self.note_overwritten(&drive);
        }
    }

    /// Whether the data of the block's newest version is only on replicas that the operator has given up, and that
    /// have not returned, while another has its stamp. No other replica may have had that data at the acceptance.
    /// The write `tag` is as for [`Self::is_erased`].
    pub(super) fn is_out_of_reach(&self, disk: &Disk, block: u64, tag: u64) -> bool {
        let (top, range) = locate(disk, block);
        let mut copies = self.copies_of(disk, top, range.start);
        let newest = copies.iter().map(|(_, it)| it.version.stamp).max();
        copies.retain(|(_, it)| Some(it.version.stamp) == newest);
        let recorded = |node| self.erased.out_of_reach.get(&(node, top.slot));
        let (given_up, others): (Vec<_>, Vec<_>) =
            copies.iter().partition(|(node, _)| recorded(*node).is_some());
        let was_last_data = |node, stamp| {
            recorded(node).is_some_and(|it| it.contains_key(&BlockVersion::new(top, range.start, stamp)))
        };
        self.precedes_accepted_loss(top.slot, tag)
            && given_up.iter().any(|(node, it)| {
                it.intact && it.version.content == Content::Data && was_last_data(*node, it.version.stamp)
            })
            && !others.is_empty()
            && others.iter().all(|(_, it)| it.version.content == Content::Damaged)
    }

    /// What the replicas' drives have of one block of the object `top`, in any of the disk's layers.
    fn copies_of(&self, disk: &Disk, top: ObjectId, block: u16) -> Vec<(NodeId, InspectedBlock)> {
        let mut copies = Vec::new();
        for node in self.head().slot(top.slot).into_iter().flat_map(|slot| slot.all_replicas()) {
            for (object, it) in self.host(self.host_of(node)).media.blocks().into_iter().flatten() {
                let is_in_disk = object.layer == disk.top || disk.history.sealed.contains(&object.layer);
                if is_in_disk && (object.slot, object.index, it.block) == (top.slot, top.index, block) {
                    copies.push((node, it));
                }
            }
        }
        copies
    }

    /// Whether a replica has only the stamp of an erased version of the block, no replica has its data, and the
    /// operator has accepted that. The write `tag` is the last that was acknowledged there, and must not be later.
    pub(super) fn is_erased(&self, disk: &Disk, block: u64, tag: u64) -> bool {
        let (wanted, range) = locate(disk, block);
        let Some(slot) = self.head().slot(wanted.slot) else { return false };
        slot.all_replicas().flat_map(|node| self.erased_on(self.host_of(node))).any(|(object, version)| {
            (object.layer == disk.top || disk.history.sealed.contains(&object.layer))
                && version == BlockVersion::new(wanted, range.start, version.stamp)
                && tag < self.erased.everywhere[&version]
                && !self.has_data(&version)
        })
    }

    /// Whether any replica has the version's data intact.
    fn has_data(&self, version: &BlockVersion) -> bool {
        let replicas = self.head().slot(version.slot).into_iter().flat_map(|slot| slot.all_replicas());
        let mut hosts = replicas.map(|node| self.host_of(node)).filter(|host| !self.retired.contains(host));
        hosts.any(|host| with_data(&self.host(host).media).contains(version))
    }

    /// Whether a running node has the stamp of an erased version, in a slot whose loss was accepted.
    pub(super) fn has_erased_blocks(&self) -> bool {
        let has_some = |host| self.host(host).is_running() && !self.erased_on(host).is_empty();
        self.nodes().any(|(host, _)| has_some(host))
    }

    fn erased_on(&self, host: HostId) -> Vec<(ObjectId, BlockVersion)> {
        let is_accepted = |version: &BlockVersion| self.head().loss_accepted_at(version.slot).is_some();
        if !self.erased.everywhere.keys().any(is_accepted) {
            return Vec::new();
        }
        without_data(&self.host(host).media)
            .filter(|(_, version)| self.erased.everywhere.contains_key(version) && is_accepted(version))
            .collect()
    }
}

fn with_data(drive: &Media) -> BTreeSet<BlockVersion> {
    let blocks = drive.blocks().into_iter().flatten();
    blocks
        .filter(|(_, it)| it.intact && it.version.content == Content::Data)
        .map(|(object, it)| BlockVersion::new(object, it.block, it.version.stamp))
        .collect()
}

fn without_data(drive: &Media) -> impl Iterator<Item = (ObjectId, BlockVersion)> + use<> {
    let blocks = drive.blocks().into_iter().flatten();
    blocks
        .filter(|(_, it)| it.version.content == Content::Damaged)
        .map(|(object, it)| (object, BlockVersion::new(object, it.block, it.version.stamp)))
}
