//! Trials in which I/O must go on beside a node that hangs or is paused.

use std::collections::BTreeSet;
use std::sync::Arc;

use paddock_membership::{Disk, MemberState, Seat, Slot, Standing, State};
use paddock_types::{SlotId, Time};

use super::{TIMEOUT_LEASES, blocks_of, changes_part_of, reads_versions, slots_of, time_to_serve_pending};
use crate::check::{Progress, Violation};
use crate::guest::{Kind, Operation};
use crate::host::{HostId, Thread};
use crate::run::Run;
use crate::totals::{Fault, Work};
use crate::trace::trace;
use crate::world::World;

impl Run {
    /// Checks that I/O does not wait for a replica that answers nothing, even while the other nodes rejoin. The
    /// hung node still sends heartbeats, so the failure detector never reports it.
    pub(super) fn serve_beside_a_hung_node(&mut self) -> Result<(), Violation> {
        let world = &mut self.world;
        world.review_rot();
        let steady = |host: HostId| {
            let member = world.host(host).node().and_then(|node| world.head().member(node));
            member.is_some_and(|member| {
                member.state.is_present() && world.host(host).sessions.last() == Some(&member.session)
            })
        };
        let candidates: Vec<_> = world.running().filter(|&host| steady(host)).collect();
        let has_disks =
            self.workload.disks.iter().all(|plan| plan.id.is_some_and(|id| world.head().disk(id).is_some()));
        let applies = has_disks
            && !world.has_open_harm()
            && !world.totals.has(Fault::SecondLoss)
            && world.retired.is_empty();
        let Some(hung) = world.rng.any(candidates).filter(|_| applies) else { return Ok(()) };
        match self.serve_while_hung(hung) {
            // The voters wait for `force-quorum`, and the operator does nothing during a trial. So it is made once more
            // after that command, and nothing excuses a second failure. Nor the first, if the command was not needed.
            Err(stall @ Violation::WaitedForDetection { .. })
                if self.world.lacks_majority_after_a_lost_log() =>
            {
                let forced = self.world.totals.count(Work::StallsForForcedQuorum);
                self.world.suspend(hung, Thread::ALL, self.world.now());
                self.settle(|run| run.unsteady().or_else(|| run.unrecovered_voter()))?;
                if self.world.totals.count(Work::StallsForForcedQuorum) == forced {
                    return Err(stall);
                }
                self.world.totals.add_work(Work::HungTrialsRepeated, 1);
                self.serve_while_hung(hung)
            }
            // After an accepted loss a disk's reads wait for its reconciliation, which hears every replica. So the trial is
            // made once more after that, and nothing excuses a second failure.
            Err(Violation::WaitedForDetection { .. })
                if self.awaits_only(hung, |it| awaits_reconciliation(&self.world, it, hung)) =>
            {
                self.world.suspend(hung, Thread::ALL, self.world.now());
                self.settle(Self::unreconciled_after_loss)?;
                self.world.totals.add_work(Work::HungTrialsRepeated, 1);
                self.serve_while_hung(hung)
            }
            // An accepted loss keeps a drive from all its seats until the operator releases it. The hung replica is then the
            // second that cannot be reached (promise 4). So the trial is made once more after those seats have been filled,
            // and nothing excuses a second failure.
            Err(Violation::WaitedForDetection { .. })
                if self.awaits_only(hung, |it| awaits_given_up_seat(&self.world, it, hung)) =>
            {
                self.world.suspend(hung, Thread::ALL, self.world.now());
                let slots = self.world.head().slots().map(|(id, _)| id);
                let short = BTreeSet::from_iter(slots.filter(|&id| lacks_given_up_drive(&self.world, id)));
                self.settle(|run| run.unfilled(&short).or_else(|| run.unreconciled_after_loss()))?;
                self.world.totals.add_work(Work::HungTrialsRepeated, 1);
                self.serve_while_hung(hung)
            }
            outcome => outcome,
        }
    }

    /// Describes one of these slots that still has a seat which no running drive holds.
    fn unfilled(&self, slots: &BTreeSet<SlotId>) -> Option<String> {
        let head = self.world.head();
        let is_short =
            |slot: Slot| slot.holders().filter(|&it| head.is_present(it)).count() < slot.seats.len();
        let id = slots.iter().find(|&&id| head.slot(id).is_some_and(is_short))?;
        Some(format!("slot {id} has a vacant seat"))
    }

    /// Describes a disk with an unanswered request, in which a loss was accepted, and that is being reconciled.
    fn unreconciled_after_loss(&self) -> Option<String> {
        let world = &self.world;
        let mut disks = world.guests.pending.values().filter_map(|it| world.head().disk(it.disk));
        disks
            .find(|disk| world.is_reconciling_after_loss(disk))
            .map(|disk| format!("{} is not reconciled", disk.name))
    }

    fn serve_while_hung(&mut self, hung: HostId) -> Result<(), Violation> {
        trace!(self.world, Events, "the replica of {} hangs", self.world.host(hung).name);
        self.world.suspend(hung, &[Thread::Data], Time::NEVER);
        self.serve_beside(hung, Self::finish_beside_hung)
    }

    /// Waits for the guests' requests beside a hung replica, and describes one that has not ended in time.
    ///
    /// The usual timeout applies. It is extended only if the seed's bounds cut the requests into more round trips
    /// than fit into it, and then the oldest request of every disk must keep sending new pieces.
    fn finish_beside_hung(&mut self) -> Result<Option<String>, Violation> {
        let waiting = |run: &Self| run.pending().or_else(|| run.unopened());
        let deadline = self.world.now() + time_to_serve_pending(&self.world);
        self.wait(self.world.lease() * TIMEOUT_LEASES, |run| waiting(run).is_none())?;
        if self.pending().is_none() || self.unopened().is_some() || self.world.now() >= deadline {
            return Ok(waiting(self));
        }
        self.wait_while_served(deadline)?;
        Ok(waiting(self))
    }

    /// Waits for the guests' requests until `deadline`, but only while the oldest of every disk sends new pieces.
    fn wait_while_served(&mut self, deadline: Time) -> Result<(), Violation> {
        self.world.totals.add_work(Work::DeadlinesExtended, 1);
        while self.pending().is_some() && self.world.now() < deadline {
            // The next request may be for the same blocks as the last, so the record of progress begins anew for
            // each.
            self.world.progress = Some(Progress::default());
            let (began, count) = (self.world.now(), self.world.guests.pending.len());
            let has_ended_one = |run: &Self| run.world.guests.pending.len() < count;
            self.wait(deadline - began, |run| has_ended_one(run) || has_stuck_disk(&run.world, began))?;
            if !has_ended_one(self) {
                break;
            }
        }
        Ok(())
    }

    /// Checks that I/O goes on when a node is paused, long before the failure detector could report it.
    pub(super) fn serve_beside_a_paused_node(&mut self) -> Result<(), Violation> {
        let world = &mut self.world;
        let has_no_guest = |&host: &HostId| world.guests.clients.values().all(|client| client.host != host);
        let candidates: Vec<_> = world.running().filter(has_no_guest).collect();
        let is_quick = world.setup.conditions.latency.max(world.setup.drive_delay).max(world.setup.hop)
            <= world.lease() / 200;
        let Some(paused) = world
            .rng
            .any(candidates)
            .filter(|_| is_quick && !world.has_open_harm() && !world.has_lost_blocks())
        else {
            return Ok(());
        };
        let (before, had_majority) = (Arc::clone(world.head()), has_majority_without(world, paused));
        let was_joining = joining_node(world).is_some();
        match self.serve_while_paused(paused) {
            // A report of a node's absence from the fault phase may be committed at any later time, and promise 4
            // allows a stall when two replicas are absent. It also does without a majority of the voters, one of which
            // may not have recovered yet. And a new node is `Up` before it has heard so itself, and serves nothing until
            // then. The same trial is then made once more, and nothing excuses a second failure.
            Err(Violation::WaitedForDetection { .. })
                if !had_majority || was_joining || has_lost_another(&before, &self.world, paused) =>
            {
                self.world.totals.add_work(Work::TrialsRepeated, 1);
                self.world.suspend(paused, Thread::ALL, self.world.now());
                self.settle(|run| {
                    let has_majority = has_majority_without(&run.world, paused);
                    run.unsteady()
                        .or_else(|| joining_node(&run.world))
                        .or_else(|| (!has_majority).then(|| "not every voter votes".into()))
                })?;
                self.serve_while_paused(paused)
            }
            outcome => outcome,
        }
    }

    fn serve_while_paused(&mut self, paused: HostId) -> Result<(), Violation> {
        trace!(self.world, Events, "{} is paused", self.world.host(paused).name);
        self.world.suspend(paused, Thread::ALL, Time::NEVER);
        self.serve_beside(paused, |run| run.finish_beside_paused(paused))
    }

    /// Waits for the guests' requests beside a paused node, and describes one that has not ended in time.
    ///
    /// They get half a lease. That is extended only if the seed's bounds cut them into more round trips than fit
    /// into it. The node then sends heartbeats again, so that no report of its absence can help, and every request
    /// must keep sending new pieces.
    fn finish_beside_paused(&mut self, paused: HostId) -> Result<Option<String>, Violation> {
        let (lease, deadline) = (self.world.lease(), self.world.now() + time_to_serve_pending(&self.world));
        self.world.progress = Some(Progress::default());
        if self.wait(lease / 2, |run| run.pending().is_none())? || self.world.now() >= deadline {
            return Ok(self.pending());
        }
        self.world.totals.add_work(Work::DeadlinesExtended, 1);
        self.world.suspend(paused, &[Thread::Control, Thread::Liveness], self.world.now());
        let stands_still = |world: &World, operation: &Operation| {
            let last = world
                .progress
                .as_ref()
                .and_then(|it| it.last_piece(operation.disk, blocks_of(world, operation)));
            last.is_none_or(|last| world.now() - last > lease / 4)
        };
        self.wait(deadline - self.world.now(), |run| {
            run.pending().is_none()
                || run.world.guests.pending.values().any(|it| stands_still(&run.world, it))
        })?;
        self.world.suspend(paused, Thread::ALL, Time::NEVER);
        Ok(self.pending())
    }

    /// Issues a read and then a write on every disk while `silent` answers nothing. `finish` waits for the I/O that
    /// has begun, and describes what has not ended in time.
    fn serve_beside(
        &mut self,
        silent: HostId,
        finish: impl Fn(&mut Self) -> Result<Option<String>, Violation>,
    ) -> Result<(), Violation> {
        for kind in [None, Some(Kind::Read), Some(Kind::Write)] {
            for disk in 0..self.workload.disks.len() {
                if let (Some(client), Some(kind)) = (self.workload.client(&self.world, disk), kind) {
                    self.workload.issue(&mut self.world, client, kind);
                }
            }
            if let Some(waiting) = finish(self)? {
                if self.awaits_only(silent, |_| false) {
                    self.world.totals.add_work(Work::StallsForVerification, 1);
                    self.world.suspend(silent, Thread::ALL, self.world.now());
                    return Ok(());
                }
                let host = self.world.host(silent).name.clone();
                let waiting = waiting + &self.world.explain_waits();
                return Err(Violation::WaitedForDetection { host, waiting });
            }
        }
        self.world.totals.add_work(Work::HungReplicaTrials, 1);
        self.world.suspend(silent, Thread::ALL, self.world.now());
        Ok(())
    }

    /// Whether every waiting request touches a slot in which an unverified seat waits for `silent`, or else is of a disk
    /// that `is_excused`. A drive that is not proven complete must hear every other seat that is not vacant (rejoin rule).
    fn awaits_only(&self, silent: HostId, is_excused: impl Fn(&Disk) -> bool) -> bool {
        let (world, node) = (&self.world, self.world.host(silent).node());
        let awaits = |slot| {
            let both = world.head().slot(slot).zip(node);
            both.is_some_and(|(slot, node)| {
                slot.holders()
                    .any(|drive| drive.host() == node && slot.replica_set().is_needed_to_verify(drive))
            })
        };
        let touches = |operation: &Operation| {
            let disk = world.head().disk(operation.disk);
            disk.is_some_and(|disk| {
                is_excused(disk)
                    || slots_of(world, operation, disk).any(awaits)
                    || needs_a_lost_write(world, operation, disk)
            })
        };
        let mut unopened = self.unopened_disks();
        world.guests.pending.values().all(touches)
            && unopened.all(|disk| disk.slots().into_iter().any(awaits))
    }

    /// Waits for the requests that the fault phase has left. The timeout is extended as it is beside a hung replica.
    pub(super) fn finish_backlog(&mut self) -> Result<(), Violation> {
        let deadline = self.world.now() + time_to_serve_pending(&self.world);
        match self.settle(Self::unfinished_io) {
            Err(Violation::Stalled { .. })
                if self.workload.is_running(&self.world) && self.world.now() < deadline =>
            {
                self.wait_while_served(deadline)?;
                let Some(waiting) = self.unfinished_io() else { return Ok(()) };
                Err(Violation::Stalled { waiting: waiting + &self.world.explain_waits() })
            }
            outcome => outcome,
        }
    }
}

/// Whether the disk has a request that reads, and a reconciliation after an accepted loss that must hear `silent`. That
/// request holds up any later one.
fn awaits_reconciliation(world: &World, disk: &Disk, silent: HostId) -> bool {
    let mut slots = disk.slots().into_iter().filter_map(|id| world.head().slot(id));
    world.is_reconciling_after_loss(disk)
        && slots.any(|slot| slot.all_replicas().any(|drive| world.host_of(drive.host()) == silent))
        && world.guests.pending.values().any(|it| it.disk == disk.id && reads_versions(world, it))
}

/// Whether an accepted loss keeps a drive from its seat in the slot.
fn lacks_given_up_drive(world: &World, id: SlotId) -> bool {
    let head = world.head();
    let is_kept_out = |seat: &Seat| {
        head.is_out(seat.drive)
            && (head.awaits_release(seat.drive)
                || (world.has_accepted_loss(id) && seat.standing == Standing::Vacant))
    };
    head.slot(id).is_some_and(|slot| slot.seats.iter().any(is_kept_out))
}

/// Whether the disk has a request in a slot that lacks a given-up drive, and has no two holders that answer. That request
/// holds up any later one.
fn awaits_given_up_seat(world: &World, disk: &Disk, silent: HostId) -> bool {
    let head = world.head();
    let answers = |drive| head.is_present(drive) && world.host_with(drive) != silent;
    let is_short = |id| {
        lacks_given_up_drive(world, id)
            && head.slot(id).is_some_and(|slot| !slot.replica_set().has_enough_copies(answers))
    };
    world.guests.pending.values().any(|it| it.disk == disk.id && slots_of(world, it, disk).any(is_short))
}

/// Whether the oldest request of some disk has sent no new piece for a lease, counting from `began`.
fn has_stuck_disk(world: &World, began: Time) -> bool {
    let mut disks = BTreeSet::new();
    let mut oldest = world.guests.pending.values().filter(|operation| disks.insert(operation.disk));
    oldest.any(|operation| {
        let progress = world.progress.as_ref();
        let last = progress.and_then(|it| it.last_piece(operation.disk, blocks_of(world, operation)));
        world.now() - last.unwrap_or(began) > world.lease()
    })
}

/// Whether a node other than `paused` has left since `before`, whether or not it is back.
fn has_lost_another(before: &State, world: &World, paused: HostId) -> bool {
    let has_left = |drive| {
        let both = before.drive(drive).zip(world.head().drive(drive));
        both.is_some_and(|(was, is)| (was.state, was.rejoin_epoch) != (is.state, is.rejoin_epoch))
    };
    world.drives().into_iter().any(|drive| world.host_with(drive) != paused && has_left(drive))
}

/// Describes a running node that is `Up`, but has yet to install the epoch in which it joined.
fn joining_node(world: &World) -> Option<String> {
    world.nodes().find_map(|(host, node)| {
        let member = world.head().member(node).filter(|it| it.state == MemberState::Up)?;
        let installed = world.host(host).process.as_ref()?.control.machine().view().map(|view| view.epoch());
        (installed < Some(member.rejoin_epoch)).then(|| format!("{} has not heard of its join", member.name))
    })
}

/// Whether the other voters that have finished voter recovery are a majority.
fn has_majority_without(world: &World, paused: HostId) -> bool {
    let others = world.voters().filter(|&host| host != paused);
    others.filter(|&host| world.host(host).has_recovered()).count() > world.head().voters().len() / 2
}

/// Whether the request reads a block whose write two drives may have lost, and that has a floor. It then waits for every
/// replica (damage rule).
fn needs_a_lost_write(world: &World, operation: &Operation, disk: &Disk) -> bool {
    blocks_of(world, operation).any(|block| {
        let in_a_block = world.guests.sectors.in_a_block();
        let sectors = (disk.id, block * in_a_block)..(disk.id, (block + 1) * in_a_block);
        let last_write = world.guests.histories.range(sectors).filter_map(|(_, it)| it.acknowledged()).max();
        (operation.kind == Kind::Read || changes_part_of(world, operation, block))
            && last_write.is_some_and(|tag| world.may_be_gone(disk, block, tag))
            && world.head().logged_floors(disk.top).any(|floor| floor.blocks.contains(&block))
    })
}
