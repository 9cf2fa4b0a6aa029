//! The simulated operator, who takes a last resort only where the rules prescribe one.

use std::time::Duration;

use paddock_consensus::VoterState;
use paddock_membership::{Command, Intent, MemberState, PoolId, Seat, Slot, Standing};
use paddock_types::NodeId;

use crate::check::Violation;
use crate::host::{HostId, Input, ToControl, ToNodeControl};
use crate::run::Run;
use crate::run::project::PROJECT;
use crate::totals::{Fault, Work};
use crate::trace::trace;
use crate::world::SECOND_POOL;
use crate::world::World;

impl Run {
    /// Takes one last resort, if the simulator's own record shows that one is called for. Returns whether it took
    /// any.
    pub(super) fn intervene(&mut self) -> Result<bool, Violation> {
        // An unreadable page may be a lost block's last good copy, so old copies and flattenings wait until it is read.
        if self.world.totals.has(Fault::UnreadablePage) && self.world.has_lost_blocks() {
            self.world.restore_reads_of_lost_blocks();
        }
        self.scrub_rot();
        if let Some(snapshot_load) = &mut self.snapshot_load {
            snapshot_load.keep_disks_free(&mut self.world);
        }
        let Some(through) = self.take_quorum_status()? else { return Ok(false) };
        let world = &mut self.world;
        let has_leader = world.quorum_status.as_ref().is_some_and(|it| it.leader.is_some());
        let unreleased = world.head().unreleased_drives().next();
        if needs_forced_quorum(world) && !self.has_forced_quorum {
            self.has_forced_quorum = true;
            world.totals.add_work(Work::StallsForForcedQuorum, 1);
            let seen = world.quorum_status.as_ref().map(|status| status.running.clone()).unwrap_or_default();
            world.enqueue(through, Input::NodeControl(ToNodeControl::ForceQuorum { seen }));
        } else if world.head().settings().recovery.paused && has_leader {
            world.command(through, Command::PauseRecovery(false));
        } else if world.head().quota(PROJECT).is_some() && has_leader {
            world.command(through, Command::SetQuota { project: PROJECT.into(), bytes: None });
        } else if self.has_forced_quorum && world.head().drives_set_aside().next().is_some() {
            world.command(through, world.head().acceptance_of_lost_entries());
        } else if let Some(drive) = unreleased {
            world.command(through, Command::ReleaseDrive { drive });
        } else if let Some(pool) = pool_without_three_zones(world).filter(|_| is_complete(world)) {
            let host = world.add_node_to(
                (pool != PoolId::DEFAULT).then_some(SECOND_POOL),
                Some(format!("spare{}", world.hosts.len())),
            );
            world.start(host)?;
        } else if is_complete(world) && may_accept_loss(world) {
            world.totals.add_work(Work::StallsForLoss, 1);
            world.command(through, world.head().plan_loss(&[]).expect("no node is named").command());
        } else if let Some(node) = awaited_by_flattening(world) {
            world.command(through, Command::RemoveNode { node, force: true, clock: 0 });
        } else {
            return Ok(false);
        }
        Ok(true)
    }

    /// Asks a random node for the status of the voters, and returns which node it asked.
    pub(super) fn take_quorum_status(&mut self) -> Result<Option<HostId>, Violation> {
        let world = &mut self.world;
        let nodes =
            Vec::from_iter(world.nodes().map(|(host, _)| host).filter(|&host| world.takes_guests(host)));
        let Some(through) = world.rng.any(nodes) else { return Ok(None) };
        world.quorum_status = None;
        world.enqueue(through, Input::Control(ToControl::QuorumStatus));
        self.wait(Duration::from_secs(2), |run| run.world.quorum_status.is_some())?;
        let world = &mut self.world;
        trace!(
            world,
            Events,
            "{} finds {:?}",
            world.host(through).name,
            world.quorum_status.as_ref().map(|quorum_status| (quorum_status.leader, &quorum_status.voters))
        );
        Ok(Some(through))
    }

    pub(super) fn scrub_rot(&mut self) {
        self.world.review_rot();
        for drive in self.world.drives() {
            let is_harmed = self.world.is_harmed(drive) || self.world.has_lasting_rot();
            if is_harmed && self.world.totals.has(Fault::BitRot) {
                self.world.scrub(drive);
            }
        }
    }
}

/// Whether the voters wait for `force-quorum` and are entitled to. The voter-recovery rule allows that only if one
/// of them is gone for good or has no log, or if the founder is still the only one.
fn needs_forced_quorum(world: &World) -> bool {
    let waits = |quorum_status: &paddock_consensus::QuorumStatus| {
        quorum_status.leader.is_none()
            && quorum_status.voters.iter().any(|&(_, voter)| voter == VoterState::Waiting)
    };
    world.quorum_status.as_deref().is_some_and(waits)
        && (world.may_lack_a_log() || world.head().voters().len() == 1)
}

/// A node that is gone for good, and has not been given up. A flattening waits for it if bit rot has lost a block (fill rule).
fn awaited_by_flattening(world: &World) -> Option<NodeId> {
    let head = world.head();
    let mut gone = world.retired.iter().filter_map(|&host| world.host(host).node());
    gone.find(|&node| head.member(node).is_some_and(|member| !member.is_given_up))
        .filter(|_| head.disks().any(|disk| disk.history.flattening && world.has_lost_blocks_in(disk)))
}

/// Whether every node that will ever come back has, and the others are `Out`.
fn is_complete(world: &World) -> bool {
    world.nodes().all(|(host, node)| match world.head().member(node) {
        Some(member) if world.retired.contains(&host) => member.state == MemberState::Out,
        // The last remaining node stays a voter, although it was removed, until others have joined.
        Some(member) if member.intent == Intent::Remove && member.state == MemberState::Out => {
            world.head().host_slot_count(node) == 0
        }
        Some(member) => {
            world.head().drives_of(node).all(|(_, it)| it.state.is_present() || it.is_removed())
                && member.state.is_present()
                && world.host(host).sessions.last() == Some(&member.session)
        }
        None => false,
    })
}

/// Whether some slots wait for `accept-loss`, and each of them is entitled to: one of its seats is lost or gone for good,
/// and another is that too, or unverified (no-silent-loss rule).
fn may_accept_loss(world: &World) -> bool {
    let is_missing = |seat: &&Seat| {
        seat.standing == Standing::Lost
            || seat.holder().is_some_and(|it| world.retired.contains(&world.host_of(it.host())))
    };
    let is_entitled = |Slot { seats, .. }| {
        let in_doubt = seats.iter().filter(|seat| is_missing(seat) || seat.standing == Standing::Unverified);
        seats.iter().any(|seat| is_missing(&seat)) && in_doubt.count() >= 2
    };
    let lost = world.head().lost_slots();
    !lost.is_empty() && lost.iter().all(|&slot| world.head().slot(slot).is_some_and(is_entitled))
}

fn pool_without_three_zones(world: &World) -> Option<PoolId> {
    world.head().pools().map(|(pool, _)| pool).find(|&pool| world.head().check_zones(pool).is_err())
}
