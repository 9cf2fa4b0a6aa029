//! The healing phase of a run, which checks liveness.
//!
//! Once faults stop, every request must end and the cluster must converge. It may stall only as the voter-recovery,
//! rejoin and no-silent-loss rules say, and then a simulated operator takes the last resort that the guides
//! prescribe.

mod operator;
mod silent_node;

use std::mem;
use std::ops::Range;
use std::time::Duration;

use paddock_consensus::VoterState;
use paddock_membership::{Access, BlockId, Disk};
use paddock_types::{ObjectIndex, SlotId};

use super::snapshot_load::SnapshotLoad;
use super::workload::Activity;
use super::{Run, unconverged};
use crate::check::{Progress, Violation};
use crate::clock::TRUE_RATE;
use crate::guest::{Kind, Operation};
use crate::host::{Thread, cannot_be_formatted};
use crate::setup::AMPLE_BYTES;
use crate::totals::{Fault, Work};
use crate::trace::trace;
use crate::world::{Ending, World};

/// How many leases any wait may take, not counting the grace period and the time that the seed's own bounds need.
const TIMEOUT_LEASES: u32 = 60;
/// How many leases pass between two of the operator's looks at a cluster that is not done. It also bounds retries.
const OPERATOR_INTERVAL_LEASES: u32 = 10;

impl Run {
    /// Ends the faults, and then runs every check that needs a healthy cluster.
    pub(super) fn heal_and_check(&mut self) -> Result<(), Violation> {
        // A node without a store cannot start in a full file system, so it gets space back first.
        for drive in self.world.drives() {
            if cannot_be_formatted(self.world.device(drive)) {
                self.world.free_drive(drive);
            }
        }
        let is_any_filled = self.world.drives().into_iter().any(|drive| self.world.device(drive).is_filled());
        if self.world.setup.capacity_bytes < AMPLE_BYTES || is_any_filled {
            self.end_faults()?;
            self.read_while_full()?;
            for drive in self.world.drives() {
                self.world.free_drive(drive);
            }
            // Only a larger capacity needs a restart. It would hide a node that never notices free space.
            if mem::replace(&mut self.world.setup.capacity_bytes, AMPLE_BYTES) < AMPLE_BYTES {
                for host in self.world.all() {
                    self.world.stop(host, Ending::Kill);
                }
                self.has_forced_quorum = false;
            }
        }
        self.end_faults()?;
        self.serve_beside_a_hung_node()?;
        self.settle(Self::unsteady)?;
        self.serve_beside_a_paused_node()?;
        self.saturate_a_link()?;
        self.read_everything()?;
        self.finish_vms()?;
        self.read_copies()?;
        self.read_snapshot_load()?;
        self.workload.activity = Activity::Closed;
        self.settle(|run| {
            run.attached().or_else(|| run.world.unreleased()).or_else(|| unconverged(&run.world))
        })?;
        self.settle(Self::misreported_damage)?;
        self.world.check_records()?;
        self.check_voters()?;
        self.world.audit_everything()
    }

    /// Checks that every voter has finished voter recovery.
    fn check_voters(&mut self) -> Result<(), Violation> {
        for _ in 0..OPERATOR_INTERVAL_LEASES {
            self.take_quorum_status()?;
            if self.world.quorum_status.as_ref().is_some_and(|quorum_status| {
                quorum_status.voters.iter().all(|&(_, voter)| voter == VoterState::Voting)
            }) {
                return Ok(());
            }
            self.advance(self.world.now() + self.world.lease())?;
        }
        Err(Violation::Stalled { waiting: "not every voter votes".into() })
    }

    /// Ends every fault that can end.
    fn end_faults(&mut self) -> Result<(), Violation> {
        let world = &mut self.world;
        trace!(world, Events, "the fault phase is over");
        self.nemesis.end();
        if let Some(load) = &mut self.snapshot_load {
            load.end_fault_phase(world);
        }
        if let Some(vms) = &mut self.vms {
            vms.end_fault_phase();
        }
        if let Some(load) = &mut self.copy_load {
            load.end_fault_phase(world);
        }
        self.workload.activity = Activity::Idle;
        world.network.heal();
        world.interceptors.clear();

        for host in world.all() {
            for drive in world.host(host).drives() {
                world.device_mut(drive).cancel_sync_failure();
                world.mend_drive(drive);
            }
            world.start(host)?;
            world.suspend(host, Thread::ALL, world.now());
            for drive in world.host(host).drives() {
                world.hang_drive(drive, world.now());
            }
            world.set_clock_rate(host, TRUE_RATE);
        }
        Ok(())
    }

    pub(super) fn read_everything(&mut self) -> Result<(), Violation> {
        self.finish_backlog()?;
        for disk in 0..self.workload.disks.len() {
            let client = self.workload.client(&self.world, disk).expect("every disk is open");
            for patch in &self.workload.disks[disk].patches {
                self.world.submit(client, Kind::Read, patch.clone());
            }
        }
        self.settle(Self::unfinished_io)
    }

    /// Has every virtual machine that still runs read its disk once more, and then has a new guest do the same.
    fn finish_vms(&mut self) -> Result<(), Violation> {
        if let Some(vms) = &mut self.vms {
            vms.read_everything(&mut self.world);
        }
        self.settle(|run| run.vms.as_ref()?.unanswered(&run.world))?;
        if let Some(vms) = &mut self.vms {
            vms.replace_guests(&mut self.world);
        }
        self.settle(|run| run.vms.as_ref()?.unchecked(&run.world))
    }

    fn read_copies(&mut self) -> Result<(), Violation> {
        let Some(load) = &mut self.copy_load else { return Ok(()) };
        load.read_once_more(&self.world);
        self.settle(|run| run.copy_load.as_ref()?.unread())
    }

    /// Waits for every coalesce and pending snapshot, and then reads every disk and snapshot against the model.
    fn read_snapshot_load(&mut self) -> Result<(), Violation> {
        let Some(everything) = self.snapshot_load.as_ref().map(SnapshotLoad::everything) else {
            return Ok(());
        };
        let unfinished_jobs = |run: &Self| {
            run.world
                .head()
                .disks()
                .find(|disk| disk.history.needs_background_job())
                .map(|disk| format!("{} needs background jobs: {disk:?}", disk.name))
        };
        self.settle(|run| run.busy_snapshot_load().or_else(|| unfinished_jobs(run)))?;
        if let Some(snapshot_load) = &mut self.snapshot_load {
            snapshot_load.free_disks(&mut self.world);
        }
        self.settle(|run| {
            let restricted =
                run.world.head().disks().find(|disk| disk.access != Access::Anyone && !disk.is_removed());
            let held = run.world.head().held_disks().next();
            restricted.or(held).map(|disk| format!("{} is not freed", disk.name))
        })?;
        for (export, place) in everything {
            self.read_place(&export, place)?;
        }
        if let Some(snapshot_load) = &mut self.snapshot_load {
            snapshot_load.end_fault_phase(&mut self.world);
        }
        Ok(())
    }

    fn read_place(&mut self, export: &str, place: usize) -> Result<(), Violation> {
        for _ in 0..OPERATOR_INTERVAL_LEASES {
            let begun =
                self.snapshot_load.as_mut().is_none_or(|it| it.try_io(&mut self.world, export, place, None));
            self.settle(Self::busy_snapshot_load)?;
            // Nobody can open a removed disk, nor its snapshots.
            if begun || export.contains(Disk::ID_SEPARATOR) {
                return Ok(());
            }
        }
        let disk = export.split('@').next().and_then(|name| self.world.head().disk_named(name));
        Err(Violation::Stalled { waiting: format!("{export} cannot be opened: {disk:?}") })
    }

    fn busy_snapshot_load(&self) -> Option<String> {
        self.snapshot_load.as_ref()?.is_busy().then(|| "the snapshot load's I/O has not ended".to_owned())
    }

    /// Runs until `waiting` has nothing left to describe, with an operator who does only what the design asks of
    /// one.
    ///
    /// Past the usual timeout it waits only for as long as the seed's bounds need for the moves and the copying
    /// that have been done, and only while each of the operator's looks finds more done than the last.
    pub(super) fn settle(&mut self, waiting: impl Fn(&Self) -> Option<String>) -> Result<(), Violation> {
        let lease = self.world.lease();
        let mut limit = self.world.now() + lease * TIMEOUT_LEASES + self.world.setup.settings.grace;
        let before = [Work::Handovers, Work::HandoverBatches].map(|work| self.world.totals.count(work));
        let (mut done, mut is_extended) = ((0, 0), false);
        self.world.progress = Some(Progress::default());
        self.scrub_rot();
        while !self.wait(lease * OPERATOR_INTERVAL_LEASES, |run| waiting(run).is_none())? {
            trace!(self.world, Events, "the operator finds that {}", waiting(self).unwrap_or_default());
            if self.intervene()? {
                limit = limit.max(self.world.now() + lease * TIMEOUT_LEASES);
                continue;
            }
            let (world, batches) = (&self.world, self.batches_since(before));
            let pages = world.progress.as_ref().map_or(0, Progress::pages_copied);
            let usual = limit + world.setup.time_between(batches);
            let bounded = usual + world.setup.time_to_hand_over(batches) + world.setup.time_to_copy(pages);
            let stands_still = mem::replace(&mut done, (batches, pages)) == done;
            is_extended |= world.now() >= usual;
            if world.now() >= bounded || (world.now() >= usual && stands_still) {
                return Err(Violation::Stalled {
                    waiting: waiting(self).unwrap_or_default() + &self.world.explain_waits(),
                });
            }
        }
        self.world.totals.add_work(Work::DeadlinesExtended, is_extended.into());
        Ok(())
    }

    /// How many batches the balancer's bounds have needed for the handovers since these counts were taken. No slot
    /// needs more than three handovers, so a balancer that moves slots for ever earns no extra time.
    fn batches_since(&self, [handovers, batches]: [u64; 2]) -> u64 {
        let balancer = self.world.setup.tunings.consensus.balancer;
        let needed = 3 * self.world.head().slots().count() as u64;
        let made = needed.min(self.world.totals.count(Work::Handovers) - handovers);
        let max_batches = made / balancer.max_moves_into_node.min(balancer.max_moves) as u64;
        max_batches.min(self.world.totals.count(Work::HandoverBatches) - batches)
    }

    /// Describes unfinished I/O, an unclean disk, or whatever else keeps the cluster from having converged.
    pub(super) fn unsteady(&self) -> Option<String> {
        let succession = || self.world.has_successions().then(|| "a gateway is being replaced".into());
        self.unfinished_io()
            .or_else(succession)
            .or_else(|| self.unclean())
            .or_else(|| unconverged(&self.world))
    }

    fn unrecovered_voter(&self) -> Option<String> {
        let mut voters = self.world.voters().map(|host| self.world.host(host));
        voters.find(|host| !host.has_recovered()).map(|host| format!("{} does not vote", host.name))
    }

    fn unfinished_io(&self) -> Option<String> {
        self.pending().or_else(|| {
            (!self.workload.is_running(&self.world)).then(|| "a disk cannot be made or opened".into())
        })
    }

    fn pending(&self) -> Option<String> {
        let (tag, operation) = self.world.guests.pending.first_key_value()?;
        Some(format!(
            "operation {tag}, a {:?} on {}, has not ended",
            operation.kind,
            self.world.host(operation.host).name
        ))
    }

    fn unopened(&self) -> Option<String> {
        self.unopened_disks().next().map(|disk| format!("{} cannot be opened", disk.name))
    }

    /// The main load's disks that exist and have no client. A removed disk is left out, because creating it again
    /// may need more zones than remain.
    fn unopened_disks(&self) -> impl Iterator<Item = &Disk> {
        let plans = self.workload.disks.iter().enumerate();
        let unopened = plans.filter(|&(at, _)| self.workload.client(&self.world, at).is_none());
        unopened.filter_map(|(_, plan)| self.world.head().disk(plan.id?))
    }

    fn unclean(&self) -> Option<String> {
        // Only an open disk gets a consistency check, and the snapshot load's disks are closed by now. Sealing a
        // layer quiesces its disk until the seal is committed, which may take an election, so the trials of hung
        // nodes wait for that too.
        let is_open = |id| self.workload.disks.iter().any(|plan| plan.id == Some(id));
        self.world
            .head()
            .disks()
            .find(|disk| (disk.unclean || disk.history.needs_seal()) && is_open(disk.id))
            .map(|disk| format!("{} is not clean", disk.name))
    }

    /// Describes a node whose list of damaged blocks differs from the blocks that its drive cannot read back.
    fn misreported_damage(&self) -> Option<String> {
        let world = &self.world;
        let may_be_damaged = |&drive: &_| world.totals.has(Fault::BitRot) && world.head().is_present(drive);
        world.drives().into_iter().filter(may_be_damaged).find_map(|drive| {
            let (mut bad, listed) = (world.bad_blocks(drive)?, world.head().damage_on(drive));
            bad.truncate(BlockId::MAX_LISTED);
            (bad != listed)
                .then(|| format!("{} lists {listed:?} as damaged, and not {bad:?}", world.label(drive)))
        })
    }

    fn attached(&self) -> Option<String> {
        // A dead process's proposal to attach may be committed late, and nobody is left to undo that.
        let is_running = |session| {
            self.world.running().any(|host| self.world.host(host).sessions.last() == Some(&session))
        };
        self.world
            .head()
            .disks()
            .find(|disk| {
                !disk.history.needs_background_job()
                    && disk.attachment.is_some_and(|to| is_running(to.session))
            })
            .map(|disk| format!("{} is still attached", disk.name))
    }
}

/// The slots that the request reaches, also before the sectors that are checked.
pub(super) fn slots_of<'a>(
    world: &World,
    operation: &Operation,
    disk: &'a Disk,
) -> impl Iterator<Item = SlotId> + use<'a> {
    let last = ObjectIndex::containing(world.guests.sectors.offset(operation.sectors.end - 1));
    (ObjectIndex::containing(operation.offset).0..=last.0).map(|index| disk.slot_of(ObjectIndex(index)))
}

pub(super) fn blocks_of(world: &World, operation: &Operation) -> Range<u64> {
    let in_a_block = world.guests.sectors.in_a_block();
    operation.sectors.start / in_a_block..operation.sectors.end.div_ceil(in_a_block)
}

/// Whether the request changes some of the block's sectors, and so must read the others.
pub(super) fn changes_part_of(world: &World, operation: &Operation, block: u64) -> bool {
    let in_a_block = world.guests.sectors.in_a_block();
    matches!(operation.kind, Kind::Write | Kind::Zero)
        && (block * in_a_block..(block + 1) * in_a_block).any(|it| !operation.sectors.contains(&it))
}

/// Only a write of whole blocks reads nothing.
pub(super) fn reads_versions(world: &World, operation: &Operation) -> bool {
    operation.kind != Kind::Write
        || blocks_of(world, operation).any(|it| changes_part_of(world, operation, it))
}

/// The time that the seed's bounds need for the guests' unanswered requests, one after another.
fn time_to_serve_pending(world: &World) -> Duration {
    let blocks = world.guests.pending.values().map(|operation| blocks_of(world, operation));
    blocks.map(|blocks| world.setup.time_to_serve(blocks.end - blocks.start)).sum()
}
