//! When a slot may move (joint-quorum rule), and which nodes may stop together.
//!
//! The balancer plans by these conditions and `apply` enforces them, so the two cannot disagree.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use paddock_placement::PoolId;
use paddock_state_base::words::natural;
use paddock_state_base::{Feature, Format, UnsafeToStop};
use paddock_types::{DriveId, NodeId, Position, Seats, SlotId};
use rustc_hash::FxHashMap;

use crate::member::host_of;
use crate::{Intent, Member, MemberState, Move, PlannedMove, ReplicaSet, Seat, Slot, Suspicion, Topology};

/// A node that has two seats of a slot gives one up, even if it is in the slot's target.
const SECOND_SEATS_MOVE: Feature = Feature::since(Format::FOURTH);

impl Topology {
    /// The slot's move as a step towards its target. A levelling is none, nor is a fill of a seat by its home drive.
    pub fn planned_move(&self, slot: SlotId) -> Option<PlannedMove> {
        let moving = self.slots.moving(slot)?;
        let (outgoing_replica, incoming_replica) =
            (self.slots.drives(slot)?[moving.seat], moving.incoming()?);
        (outgoing_replica != incoming_replica).then_some(PlannedMove {
            slot,
            outgoing_replica,
            incoming_replica,
        })
    }

    /// The moves that are such steps, in order of slot. This does not visit those of plain absences.
    pub fn planned_moves(&self) -> impl Iterator<Item = (SlotId, Move, PlannedMove)> {
        self.slots.other_moves().filter_map(|(slot, moving)| Some((slot, moving, self.planned_move(slot)?)))
    }

    /// Whether a step towards the target may begin, as far as the slot's present move goes. It may displace a home
    /// drive's fill, or a levelling that vacates the same seat. A full drive or a broken link could keep those from ever ending.
    pub fn is_free_to_move(&self, step: PlannedMove) -> bool {
        self.slot(step.slot).is_some_and(|slot| {
            let is_levelled =
                |it: Move| it.successor().is_none() && slot.seat_of(step.outgoing_replica) == Some(it.seat);
            slot.is_home_fill() || slot.moving.is_none_or(is_levelled)
        })
    }

    /// Whether the step leads to the slot's present target.
    pub fn is_wanted(&self, step: PlannedMove) -> bool {
        self.slots.drives(step.slot).is_some_and(|replicas| {
            let target = self.target_nodes(step.slot, Some(replicas));
            self.leads_to_nodes(target.unwrap_or(replicas.map(DriveId::host)), replicas, step)
        })
    }

    /// Whether the step leads to the target's nodes and keeps three zones. Any drive of such a node will do, and a copy
    /// may move among them. A failed drive's copy may also stay in its node, which the target then no longer avoids.
    pub fn leads_to(&self, target: Seats<DriveId>, replicas: Seats<DriveId>, step: PlannedMove) -> bool {
        self.leads_to_nodes(target.map(DriveId::host), replicas, step)
    }

    fn leads_to_nodes(&self, target: Seats<NodeId>, replicas: Seats<DriveId>, step: PlannedMove) -> bool {
        let (from, to) = (step.outgoing_replica.host(), step.incoming_replica.host());
        let hosts = replicas.map(DriveId::host);
        let shares_zone = |&node: &NodeId| self.expect_member(node).zone == self.expect_member(to).zone;
        // An accepted loss seats a stand-in beside its home drive, which may be in the same node.
        let has_two_seats =
            || self.has(SECOND_SEATS_MOVE) && hosts.iter().filter(|&&it| it == from).count() > 1;
        let must_stay = target.contains(&from) && !has_two_seats();
        replicas.contains(&step.outgoing_replica)
            && !replicas.contains(&step.incoming_replica)
            && (target.contains(&to) || (from == to && self.is_out(step.outgoing_replica)))
            && self.is_target(step.incoming_replica)
            && (from == to || !(must_stay || hosts.iter().filter(|&&node| node != from).any(shares_zone)))
    }

    /// Whether a step that leads to the target may begin now.
    pub fn may_open(&self, step: PlannedMove) -> bool {
        self.is_present(step.incoming_replica)
            && !self.is_cut_off(step.incoming_replica)
            && !self.is_suspect(step.incoming_replica)
            && self.host_of(step.incoming_replica).maintenance.is_none()
            // A node that is merely away keeps its seats until it is `Out`.
            && (self.is_present(step.outgoing_replica) || !self.is_target(step.outgoing_replica))
            && self.slot(step.slot).is_some_and(|slot| self.can_bear_move(slot, step))
    }

    fn can_bear_move(&self, slot: Slot, step: PlannedMove) -> bool {
        let is_source = |seat: Seat| seat.holder().is_some_and(|drive| self.is_heard(drive));
        let staying = || slot.seats.into_iter().filter(|seat| seat.drive != step.outgoing_replica);
        // The joint quorum needs a holder that stays, so the move would stall a slot that has one absent. But a stand-in
        // for a drive that is out must make way even then, since it may be in the zone of the slot's other target.
        let must_make_way =
            slot.seats.iter().any(|it| it.drive == step.outgoing_replica && it.stand_in.is_some())
                && self.is_out(step.outgoing_replica);
        let shares_zone = |drive| self.host_of(drive).zone == self.host_of(step.incoming_replica).zone;
        (staying().all(is_source) || self.is_stalled(step.slot) || must_make_way)
            && slot.stand_in() != Some(step.incoming_replica)
            && !staying().filter_map(|seat| seat.stand_in).any(shares_zone)
            && slot.replica_set().can_fill_from(|drive| self.is_present(drive))
    }

    pub fn may_retire(&self, node: NodeId) -> bool {
        self.expect_member(node).intent == Intent::Remove
            && !self.is_host_out(node)
            && self.host_slot_count(node) == 0
            && self.host_stand_in_count(node) == 0
    }

    /// When the latest of the present reservations was made.
    pub fn last_reservation(&self) -> Option<Position> {
        self.members.last_reservation()
    }

    /// Splits the cluster into waves that are safe to stop one at a time. They are its zones. But where a pool has no zone to
    /// spare, a wave has half of its hosts in a zone, so that the other half can stand in.
    pub fn waves(&self) -> Vec<Vec<NodeId>> {
        let mut zones: BTreeMap<_, BTreeMap<_, _>> = BTreeMap::new();
        for (node, member) in self.members().filter(|(_, member)| member.state != MemberState::Out) {
            zones.entry(natural(&member.zone)).or_default().insert(natural(&member.name), node);
        }
        let zones = zones.into_values().map(|zone| Vec::from_iter(zone.into_values()));
        let (first, second): (Vec<_>, Vec<_>) = zones.map(|zone| self.halves_of(zone)).unzip();
        first.into_iter().chain(second).filter(|wave| !wave.is_empty()).collect()
    }

    /// The nodes of one host stay together, since a reboot stops them all.
    fn halves_of(&self, nodes: Vec<NodeId>) -> (Vec<NodeId>, Vec<NodeId>) {
        let host = |&node: &NodeId| self.expect_member(node).host();
        let mut is_first = BTreeMap::new();
        for (pool, _) in self.pools().filter(|&(pool, _)| self.zones_in(pool) == ReplicaSet::COPIES) {
            let in_pool = nodes.iter().filter(|&&node| self.expect_member(node).pool == pool);
            let hosts = Vec::from_iter(in_pool.map(host).unique());
            let mut first = hosts.iter().filter(|&it| is_first.get(it) == Some(&true)).count();
            for &host in &hosts {
                is_first.entry(host).or_insert_with(|| {
                    first += 1;
                    first <= hosts.len().div_ceil(2)
                });
            }
        }
        nodes.into_iter().partition(|node| is_first.get(&host(node)) != Some(&false))
    }

    /// Checks that every slot keeps a quorum without the wave, the slots of disks yet to be created included.
    pub(crate) fn check_wave(&self, wave: &BTreeSet<NodeId>, renews: bool) -> Result<(), UnsafeToStop> {
        if wave.is_empty() {
            return Ok(());
        }
        let newly_reserved = if renews { &BTreeSet::new() } else { wave };
        let wave = &self.with_nodes_of_same_hosts(wave);
        self.pools().try_for_each(|(pool, _)| self.check_peers_of_wave(pool, wave, newly_reserved))?;
        // Every node makes this check just before the wave's epoch, and I/O waits for the slowest. So the
        // usual case must not visit every slot.
        if self.has_three_copies_in_three_zones() { Ok(()) } else { self.check_quorums_without(wave) }
    }

    fn check_peers_of_wave(
        &self,
        pool: PoolId,
        wave: &BTreeSet<NodeId>,
        newly_reserved: &BTreeSet<NodeId>,
    ) -> Result<(), UnsafeToStop> {
        let mut stopping = wave.iter().map(|&node| self.expect_member(node));
        let Some(first) = stopping.find(|it| it.pool == pool) else { return Ok(()) };
        let pools = self.pools_rebooting_with(pool);
        for (id, other) in self.members().filter(|(_, it)| pools.contains(it.pool)) {
            let (node, peer) = (first.name.clone(), other.name.clone());
            let elsewhere = other.zone != first.zone;
            match other.state {
                _ if elsewhere && wave.contains(&id) => return Err(UnsafeToStop::SpansZones { node, peer }),
                _ if other.maintenance.is_some() && (elsewhere || newly_reserved.contains(&id)) => {
                    return Err(UnsafeToStop::Reserved { node, peer });
                }
                MemberState::Away if elsewhere => return Err(UnsafeToStop::PeerAway { node, peer }),
                MemberState::Up
                    if elsewhere
                        && (self.has_only_absent_drives(id)
                            || matches!(other.suspicion, Suspicion::Silent | Suspicion::Stopping)) =>
                {
                    return Err(UnsafeToStop::PeerAway { node, peer });
                }
                MemberState::CatchingUp if !wave.contains(&id) => {
                    return Err(UnsafeToStop::PeerCatchingUp { node, peer });
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Whether every slot would have three intact copies in three zones, if the nodes that are away came
    /// back.
    fn has_three_copies_in_three_zones(&self) -> bool {
        self.zone_conflicts.is_empty()
            && self.slots.are_all_verified()
            && self.drives().all(|(drive, it)| {
                (it.state != MemberState::Out && it.outage.is_none()) || self.slot_count(drive) == 0
            })
    }

    /// Finds the slots with two replicas in one zone, by visiting every slot. Only a change of a node's zone
    /// can make such a slot.
    pub fn find_zone_conflicts(&mut self) {
        let mut numbers = BTreeMap::new();
        let mut number = |zone| {
            let next = numbers.len();
            *numbers.entry(zone).or_insert(next)
        };
        let zones: FxHashMap<_, _> =
            self.members().map(|(node, member)| (node, number(&member.zone))).collect();
        let zone_conflicts = self
            .slots()
            .filter(|(_, replicas)| has_duplicate(replicas.map(|drive| zones.get(&drive.host()))));
        self.zone_conflicts = zone_conflicts.map(|(slot, _)| slot).collect();
    }

    /// The zone of the nodes that already run on the host of this address.
    pub(crate) fn zone_at(&self, address: &str) -> Option<&String> {
        let host = host_of(address)?;
        let mut members = self.members().map(|(_, member)| member);
        members.find(|it| it.state != MemberState::Out && it.host() == Some(host)).map(|it| &it.zone)
    }

    /// Whether the node has a slot with two replicas in one zone.
    pub fn has_zone_conflicts(&self, node: NodeId) -> bool {
        self.zone_conflicts
            .iter()
            .any(|&slot| self.slots.drives(slot).is_some_and(|it| it.map(DriveId::host).contains(&node)))
    }

    pub(crate) fn has_zone_conflict(&self, slot: SlotId) -> bool {
        self.slots
            .drives(slot)
            .is_some_and(|replicas| has_duplicate(replicas.map(|drive| &self.host_of(drive).zone)))
    }

    fn check_quorums_without(&self, wave: &BTreeSet<NodeId>) -> Result<(), UnsafeToStop> {
        let stays = |drive: DriveId, slot| {
            !wave.contains(&drive.host())
                && self.is_present(drive)
                && self.is_verified(drive, slot)
                && self.host_of(drive).maintenance.is_none()
        };
        let mut endangered = self.slots().filter_map(|(slot, homes)| {
            // A stand-in counts if it is in the wave, or if its home drive is about to relieve it.
            let counted = |seat: Seat| {
                let is_relieved = self.is_present(seat.drive) && !self.has_lost_data_on(seat.drive);
                seat.stand_in.filter(|it| is_relieved || wave.contains(&it.host())).unwrap_or(seat.drive)
            };
            let replicas = self
                .stand_in_of(slot)
                .and_then(|_| self.slot(slot))
                .map_or(homes, |it| it.seats.map(counted));
            let node = replicas.into_iter().find(|drive| wave.contains(&drive.host()))?;
            Some((node, replicas.into_iter().find(|&peer| peer != node && !stays(peer, slot))?))
        });
        let Some((node, peer)) = endangered.next() else { return Ok(()) };
        let slots = 1 + endangered.count();
        Err(UnsafeToStop::LosesQuorum { node: self.name_of(node.host()), peer: self.drive_name(peer), slots })
    }

    pub fn expect_member(&self, node: NodeId) -> &Member {
        self.member(node).expect("replicas and targets are members, and members are never forgotten")
    }

    pub fn is_host_out(&self, node: NodeId) -> bool {
        self.expect_member(node).state == MemberState::Out
    }
}

fn has_duplicate<T: Eq>([a, b, c]: Seats<T>) -> bool {
    a == b || a == c || b == c
}
