//! Applies the steps of a move (joint-quorum rule): it is opened, backfilled, and then handed over or called
//! off.

use std::collections::BTreeMap;

use crate::old::types::{Epoch, NodeId, SlotId};

use super::{Change, Outcome, apply_each, require};
use crate::old::membership::{AssignedReplica, Move, PlannedMove, Rebalance, Refusal};

/// The most moves that may be open into one node, whatever a balancer proposes. The balancer stays far below
/// this when slots are large.
pub(crate) const MAX_MOVES_INTO_NODE: usize = 256;

impl Change<'_> {
    pub(super) fn rebalance(&mut self, steps: &Rebalance) -> Outcome {
        let handed_over = apply_each(&steps.hand_over, |&(slot, epoch)| self.hand_over(slot, epoch));
        let called_off = apply_each(&steps.call_off, |&(slot, epoch)| {
            self.named_move(slot, epoch)?;
            self.call_off(slot);
            Ok(())
        });
        let mut incoming = BTreeMap::new();
        for (_, moving) in self.state.moves() {
            *incoming.entry(moving.incoming_replica).or_default() += 1;
        }
        let opened = apply_each(&steps.open, |&step| {
            self.open(step, incoming.entry(step.incoming_replica).or_default())
        });
        handed_over.or(called_off).or(opened)
    }

    fn open(
        &mut self,
        step @ PlannedMove { slot, outgoing_replica, incoming_replica }: PlannedMove,
        incoming: &mut usize,
    ) -> Outcome {
        let replicas = self.state.slots.nodes(slot).ok_or(Refusal::Stale)?;
        require(!self.state.settings.recovery.paused && *incoming < MAX_MOVES_INTO_NODE)?;
        require(self.state.slots.moving(slot).is_none())?;
        require(self.state.is_wanted(step) && self.state.may_open(replicas, step))?;
        self.state.slots.set_move(
            slot,
            Some(Move { epoch: self.epoch, outgoing_replica, incoming_replica, backfilled: false }),
        );
        self.makes_epoch = true;
        *incoming += 1;
        Ok(())
    }

    pub(super) fn backfilled(
        &mut self,
        node: NodeId,
        rejoin_epoch: Epoch,
        moves: &[(SlotId, Epoch)],
    ) -> Outcome {
        self.current(node, rejoin_epoch)?;
        apply_each(moves, |&(slot, epoch)| {
            let moving = self.named_move(slot, epoch)?;
            require(moving.incoming_replica == node && !moving.backfilled)?;
            self.state.slots.set_move(slot, Some(Move { backfilled: true, ..moving }));
            Ok(())
        })
    }

    fn hand_over(&mut self, slot: SlotId, epoch: Epoch) -> Outcome {
        let Move { outgoing_replica, incoming_replica, backfilled, .. } = self.named_move(slot, epoch)?;
        require(backfilled)?;
        if self.state.is_wanted(PlannedMove { slot, outgoing_replica, incoming_replica }) {
            self.state.slots.set_move(slot, None);
            self.replace(
                slot,
                outgoing_replica,
                AssignedReplica { node: incoming_replica, assignment: epoch },
            );
            self.makes_epoch = true;
        } else {
            self.call_off(slot);
        }
        Ok(())
    }

    /// Puts the incoming replica in the outgoing one's place.
    pub(super) fn replace(
        &mut self,
        slot: SlotId,
        outgoing_replica: NodeId,
        incoming_replica: AssignedReplica,
    ) {
        self.state.distrusted.remove(&(outgoing_replica, slot));
        self.state.forget_verifiers(outgoing_replica, slot);
        // With the place, the incoming replica takes over as a verifier. It was backfilled from two verified
        // copies, so it has every write that the outgoing replica acknowledged.
        self.state.slots.replace(slot, outgoing_replica, incoming_replica);
        if self.state.zone_conflicts.contains(&slot) && !self.state.has_zone_conflict(slot) {
            self.state.zone_conflicts.remove(&slot);
        }
    }

    /// Ends the slot's move, if it has one. That is always safe, because every acknowledged write is on two
    /// of the old replicas too.
    pub(super) fn call_off(&mut self, slot: SlotId) {
        if self.state.slots.moving(slot).is_some() {
            self.state.slots.set_move(slot, None);
            self.makes_epoch = true;
        }
    }

    /// Follows every departure and rejoin of a node. An incoming replica that restarts may have lost what it
    /// had backfilled, so a move never outlasts the run of the store that it was opened for.
    pub(super) fn call_off_moves_into(&mut self, node: NodeId) {
        let into_node = self.state.moves().filter(|(_, moving)| moving.incoming_replica == node);
        for (slot, _) in into_node.collect::<Vec<_>>() {
            self.call_off(slot);
        }
    }

    fn named_move(&self, slot: SlotId, epoch: Epoch) -> Result<Move, Refusal> {
        self.state.slots.moving(slot).filter(|moving| moving.epoch == epoch).ok_or(Refusal::Stale)
    }
}
