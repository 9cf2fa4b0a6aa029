//! What the seats of a node or a slot count for, and whether a slot can serve (rejoin and no-silent-loss rules).

use paddock_types::{Epoch, NodeId, SlotId};

use crate::{Seat, Slot, Standing, State};

impl State {
    /// Whether the node's drive holds a seat of the slot, verified or not.
    pub fn is_holder(&self, node: NodeId, slot: SlotId) -> bool {
        self.slot(slot).is_some_and(|slot| slot.is_holder(node))
    }

    /// Whether the node holds a seat and is running, so that others can resync from it.
    pub fn is_source(&self, node: NodeId, slot: SlotId) -> bool {
        self.is_present(node) && self.is_holder(node, slot)
    }

    /// Whether the node holds a seat that is verified.
    pub fn is_verified(&self, node: NodeId, slot: SlotId) -> bool {
        self.slot(slot).and_then(|slot| slot.standing_of(node)) == Some(Standing::Verified)
    }

    /// The epoch since which the node's seat has been unverified. Only resyncs that began in it, or later, verify it.
    pub fn unverified_since(&self, node: NodeId, id: SlotId) -> Option<Epoch> {
        let slot = self.slot(id)?;
        self.slots.unverified_since(id, slot.seats[slot.seat_of(node)?])
    }

    /// In order. This visits every slot in use if the node has yet to report on a mark of its whole drive.
    pub fn unverified_slots(&self, node: NodeId) -> impl Iterator<Item = SlotId> {
        self.slots.unverified(node.drive())
    }

    /// When a seat of the node last became unverified. `None` once it has reported all as verified.
    pub fn doubted_at(&self, node: NodeId) -> Option<Epoch> {
        self.slots.doubted_at(node.drive())
    }

    /// The slots with a vacant or lost seat whose home drive is the node's, in order.
    pub fn unheld_slots(&self, node: NodeId) -> impl Iterator<Item = SlotId> {
        self.slots.unheld(node.drive())
    }

    /// Whether the node has lost data, and has not regained all its seats since.
    pub fn has_lost_data_on(&self, node: NodeId) -> bool {
        self.slots.has_lost_data(node.drive())
    }

    /// Whether any of the node's seats has yet to be filled or verified. A node that is merely away has none such, even
    /// once it has been levelled away.
    pub fn has_incomplete_copies(&self, node: NodeId) -> bool {
        let is_being_filled = self.is_present(node) && self.unheld_slots(node).next().is_some();
        is_being_filled || self.has_lost_data_on(node) || self.doubted_at(node).is_some()
    }

    /// Whether the slot's move is a home drive's fill, and another running drive waits for its own seat meanwhile.
    pub fn holds_up_a_fill(&self, slot: SlotId) -> bool {
        let is_back = |seat: &&Seat| !seat.standing.is_held() && self.is_present(seat.drive.host());
        self.slot(slot).is_some_and(|it| it.is_home_fill() && it.seats.iter().filter(is_back).count() > 1)
    }

    /// Whether too few holders are running for the slot to answer reads.
    pub fn is_stalled(&self, slot: SlotId) -> bool {
        self.slot(slot).is_some_and(|slot| !can_serve(slot, |node| self.is_present(node)))
    }

    /// Whether the slot waits for an operator: even if every node that is `Away` came back, it could neither serve nor
    /// fill a seat.
    pub fn is_lost(&self, slot: SlotId) -> bool {
        let may_run = |node| !self.is_out(node);
        self.slot(slot)
            .is_some_and(|slot| !can_serve(slot, may_run) && !slot.replica_set().can_fill_from(may_run))
    }

    /// The slots that wait for an operator. See [`State::plan_loss`].
    pub fn lost_slots(&self) -> Vec<SlotId> {
        self.slots().map(|(slot, _)| slot).filter(|&slot| self.is_lost(slot)).collect()
    }
}

/// Whether the slot could answer reads if these nodes were running.
fn can_serve(slot: Slot, runs: impl Fn(NodeId) -> bool) -> bool {
    let replicas = slot.replica_set();
    replicas.has_enough_copies(|node| runs(node) && replicas.is_backed(node, &runs))
}
