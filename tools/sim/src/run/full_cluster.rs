//! Checks that a full cluster can be read although nobody frees space, within the limits of promise 4.

use std::collections::{BTreeMap, BTreeSet};
use std::iter;

use paddock_membership::Disk;
use paddock_store_api::BlockStore;
use paddock_types::{BLOCK_BYTES, DriveId, ReserveAccess, SlotId};

use super::Run;
use super::healing::{blocks_of, changes_part_of, reads_versions, slots_of};
use crate::check::Violation;
use crate::guest::{Kind, Operation};
use crate::host::locate;
use crate::totals::Work;
use crate::world::World;

impl Run {
    pub(super) fn read_while_full(&mut self) -> Result<(), Violation> {
        let work = match self.read_everything() {
            Err(Violation::Stalled { .. }) if may_await_space(&self.world) => Work::StallsForSpace,
            result => result.map(|()| Work::FullStoreTrials)?,
        };
        self.world.totals.add_work(work, 1);
        Ok(())
    }
}

/// Whether each disk that has an unanswered request has one that cannot end without more space. Such a request holds up
/// its disk's seal, and so any later one.
fn may_await_space(world: &World) -> bool {
    let is_stuck = |operation: &&Operation| {
        let Some(disk) = world.head().disk(operation.disk) else { return false };
        let mut blocks = blocks_of(world, operation);
        let bytes = (blocks.end - blocks.start) * BLOCK_BYTES as u64;
        let may_resolve_orphans = operation.kind == Kind::Read && disk.unclean;
        slots_of(world, operation, disk).any(|slot| cannot_fill_second_seat(world, slot))
            || blocks.any(|block| {
                cannot_recover_from_loss(world, operation, disk, block)
                    || (may_resolve_orphans && lacks_space(world, disk, block, bytes))
            })
    };
    let pending = || world.guests.pending.values();
    let disks = BTreeSet::from_iter(pending().filter(is_stuck).map(|operation| operation.disk));
    !disks.is_empty() && pending().all(|operation| disks.contains(&operation.disk))
}

/// Whether only one holder of the slot is left, and no running drive that could take a second seat has room for it.
fn cannot_fill_second_seat(world: &World, id: SlotId) -> bool {
    let (head, is_left) =
        (world.head(), |&drive: &DriveId| !world.retired.contains(&world.host_of(drive.host())));
    let slot = head.slot(id).expect("a disk's slots are in use");
    let mut drives = slot.homes().into_iter().chain(head.target(id).into_iter().flatten()).filter(is_left);
    slot.holders().filter(is_left).count() == 1
        && drives.all(|drive| slot.is_holder(drive) || cannot_catch_up(world, drive, id))
}

/// Whether the block waits for what follows an accepted loss, while two holders have no room for that. A reconciliation
/// must put each block of the disk on two drives. And a damaged block's last good copy may be in an old copy, which
/// answers only once the holders have verified each other.
fn cannot_recover_from_loss(world: &World, operation: &Operation, disk: &Disk, block: u64) -> bool {
    let is_short = |id| {
        let holders = world.head().slot(id).expect("a disk's slots are in use").holders();
        holders.filter(|&drive| !cannot_catch_up(world, drive, id)).count() < 2
    };
    let own = locate(disk, block).0.slot;
    let needs_data = operation.kind == Kind::Read || changes_part_of(world, operation, block);
    (reads_versions(world, operation)
        && world.is_reconciling_after_loss(disk)
        && disk.slots().into_iter().any(is_short))
        || (needs_data
            && world.has_accepted_loss(own)
            && world.may_be_unreadable(disk, block, 0)
            && is_short(own))
}

/// Whether the node runs, and has no room for the data of the slot that its holders have and it lacks. Zeroes and
/// overwrites take none.
fn cannot_catch_up(world: &World, drive: DriveId, id: SlotId) -> bool {
    let versions_on = |drive: DriveId| {
        let blocks = world.layered_blocks(drive).into_iter().flatten();
        blocks.filter(|(place, _)| place.object.slot == id).map(|(place, it)| (place, it.version))
    };
    let own = BTreeMap::from_iter(versions_on(drive));
    let theirs = world.head().slot(id).into_iter().flat_map(|slot| slot.holders()).flat_map(versions_on);
    let mut newest = own.clone();
    for (place, version) in theirs {
        newest.entry(place).and_modify(|it| *it = version.max(*it)).or_insert(version);
    }
    newest.retain(|place, it| it.has_data() && own.get(place).is_none_or(|own| !own.has_data()));
    let bytes = newest.len() as u64 * BLOCK_BYTES as u64;
    let is_home = world.head().slot(id).is_some_and(|slot| slot.homes().contains(&drive));
    let reserve_access = if is_home { ReserveAccess::Ordinary } else { ReserveAccess::StandIn };
    free_bytes(world, drive, reserve_access).is_some_and(|free| free < bytes)
}

/// `None` unless the node runs.
fn free_bytes(world: &World, drive: DriveId, reserve_access: ReserveAccess) -> Option<u64> {
    Some(world.replica(drive)?.store().free_bytes(reserve_access))
}

/// Whether resolving the block needs a write of `bytes` for which some replica has no space. A block whose newest
/// version is on a write quorum, with every replica answering, needs none.
fn lacks_space(world: &World, disk: &Disk, block: u64, bytes: u64) -> bool {
    let (head, id) = (world.head(), locate(disk, block).0.slot);
    let slot = head.slot(id).expect("a disk's slots are in use");
    let version = |drive: DriveId| {
        let answers = head.is_present(drive);
        let mut copy = world.inspect(drive).ok().filter(|_| answers)?;
        Some(copy.read_block(head, disk, block)?.spans[0].version)
    };
    let versions = Vec::from_iter(slot.all_replicas().map(version));
    let highest = versions.iter().max();
    let has_highest =
        |drive| iter::zip(slot.all_replicas(), &versions).any(|it| (it.0, Some(it.1)) == (drive, highest));
    // A lost seat cannot be heard, and is given up only once the holders have had room to become equal.
    let is_any_unheard = versions.contains(&None)
        || (!slot.replica_set().is_every_replica(|_| true)
            && slot.holders().any(|drive| cannot_catch_up(world, drive, id)));
    let reserve_access = match (is_any_unheard, slot.replica_set().is_write_quorum(has_highest)) {
        (false, true) => return false,
        (false, false) if slot.moving.is_none() => ReserveAccess::WholeReserve,
        _ => ReserveAccess::HalfReserve,
    };
    slot.all_replicas().filter_map(|drive| free_bytes(world, drive, reserve_access)).any(|free| free < bytes)
}
