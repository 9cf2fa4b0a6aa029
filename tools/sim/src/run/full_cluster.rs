//! Checks that a full cluster can be read although nobody frees space, within the limits of promise 4.

use std::collections::BTreeSet;
use std::iter;

use paddock_membership::Disk;
use paddock_store_api::BlockStore;
use paddock_types::{BLOCK_BYTES, NodeId, ReserveAccess};

use super::Run;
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

/// Whether each disk that has an unanswered request has a read that must resolve a dead writer's orphan write, and
/// that finds its share of the reserve used up. Such a read holds up its disk's seal, and so any later request.
fn may_await_space(world: &World) -> bool {
    let is_stuck = |read: &Operation| {
        let in_a_block = world.guests.sectors.in_a_block();
        let mut blocks = read.sectors.start / in_a_block..read.sectors.end.div_ceil(in_a_block);
        let bytes = (blocks.end - blocks.start) * BLOCK_BYTES as u64;
        let disk = world.head().disk(read.disk).filter(|disk| disk.unclean);
        disk.is_some_and(|disk| blocks.any(|block| lacks_space(world, disk, block, bytes)))
    };
    let pending = || world.guests.pending.values();
    let stuck = pending().filter(|it| it.kind == Kind::Read && is_stuck(it));
    let disks = BTreeSet::from_iter(stuck.map(|read| read.disk));
    !disks.is_empty() && pending().all(|operation| disks.contains(&operation.disk))
}

/// Whether resolving the block needs a write of `bytes` for which some replica has no space. A block whose newest
/// version is on a write quorum, with every replica answering, needs none.
fn lacks_space(world: &World, disk: &Disk, block: u64, bytes: u64) -> bool {
    let (head, id) = (world.head(), locate(disk, block).0.slot);
    let slot = head.slot(id).expect("a disk's slots are in use");
    let version = |node: NodeId| {
        let answers = head.is_present(node);
        let mut copy = world.inspect(world.host_of(node)).ok().filter(|_| answers)?;
        Some(copy.read_block(disk, block)?.spans[0].version)
    };
    let versions = Vec::from_iter(slot.all_replicas().map(version));
    let highest = versions.iter().max();
    let has_highest =
        |node| iter::zip(slot.all_replicas(), &versions).any(|it| (it.0, Some(it.1)) == (node, highest));
    let reserve_access = match (versions.contains(&None), slot.replica_set().is_write_quorum(has_highest)) {
        (false, true) => return false,
        (false, false) if slot.moving.is_none() => ReserveAccess::WholeReserve,
        _ => ReserveAccess::HalfReserve,
    };
    let store = |node| Some(world.host(world.host_of(node)).process.as_ref()?.replica()?.store());
    slot.all_replicas().filter_map(store).any(|store| store.free_bytes(reserve_access) < bytes)
}
