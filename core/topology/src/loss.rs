//! Which slots have lost data, and how they can go on if an operator accepts that (no-silent-loss rule).

use std::iter;

use paddock_types::{DriveId, Epoch, Seats, SlotId};
use serde::{Deserialize, Serialize};

use crate::{PlannedMove, ReplicaSet, Seat, Standing, Topology};

/// When a loss was last accepted in a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct AcceptedLoss {
    pub(crate) at: Epoch,
    /// The same, of the losses in which its data counted as lost.
    pub(crate) data_given_up_at: Option<Epoch>,
}

impl Topology {
    pub fn awaited_by_whole_copies(&self, id: SlotId) -> Option<DriveId> {
        let slot = self.slot(id).filter(|_| self.is_stuck(id, |drive| self.is_present(drive)))?;
        let is_whole = |seat: &&Seat| {
            seat.is_at_home()
                && self.is_present(seat.drive)
                && !self.may_lack_data(seat.drive, id)
                && !self.may_not_be_whole(seat)
        };
        let third = slot.seats.iter().find(|seat| !self.is_source(seat.occupant(), id))?;
        (slot.seats.iter().filter(is_whole).count() == 2 && !self.may_not_be_whole(third))
            .then(|| third.occupant())
    }

    /// Whether more speaks against the seat than a mere loss of power.
    fn may_not_be_whole(&self, seat: &Seat) -> bool {
        (seat.standing == Standing::Unverified && self.slots.is_doubted_since_override(seat.drive))
            || self.lacks_writes(seat)
    }

    /// Whether the node's copy may have a damaged block. A full list may leave out any.
    pub fn may_lack_data(&self, drive: DriveId, slot: SlotId) -> bool {
        self.damage_on(drive).iter().any(|it| it.object.slot == slot) || self.has_full_list(drive)
    }

    /// Whether the slot has enough nodes that are not out, once those that can be replaced have been.
    pub fn can_go_on_after_loss(&self, slot: SlotId, replicas: Seats<DriveId>) -> bool {
        let steps = self.replacements(slot);
        let is_replaced = |drive| steps.iter().any(|step| step.outgoing_replica == drive);
        ReplicaSet::new(replicas).has_enough_copies(|drive| !self.is_out(drive) || is_replaced(drive))
    }

    /// The running nodes of the slot's target to put in place of its replicas that are out, in the order of the steps.
    pub(crate) fn replacements(&self, slot: SlotId) -> Vec<PlannedMove> {
        let Some((target, mut replicas)) = self.target(slot).zip(self.slots.drives(slot)) else {
            return Vec::new();
        };
        let next_step = || {
            let out = replicas.into_iter().filter(|&drive| self.is_out(drive));
            let mut steps = out.flat_map(|outgoing_replica| {
                target.map(|incoming_replica| PlannedMove { slot, outgoing_replica, incoming_replica })
            });
            let step = steps.find(|&step| {
                self.is_present(step.incoming_replica) && self.leads_to(target, replicas, step)
            })?;
            replicas = replicas
                .map(|drive| if drive == step.outgoing_replica { step.incoming_replica } else { drive });
            Some(step)
        };
        iter::from_fn(next_step).collect()
    }

    /// Whether the slot is lost, and accepting that may change what its disks and snapshots show.
    pub fn has_lost_data(&self, id: SlotId) -> bool {
        let Some(slot) = self.slot(id).filter(|_| self.is_lost(id)) else { return false };
        !slot.replica_set().has_enough_copies(|drive| !self.is_out(drive) && slot.stand_in() != Some(drive))
            || slot.seats.iter().any(|seat| self.may_not_be_whole(seat))
    }

    /// Whether the word of the slot's gateways may verify the drive's seat, since their guests would otherwise wait for
    /// another drive, or be cut off (rejoin rule).
    pub fn awaits_vouch(&self, drive: DriveId, slot: SlotId) -> bool {
        self.is_stalled(slot) && !self.slots.is_doubted_since_override(drive)
    }

    /// How many disks store objects in the slot.
    pub fn disks_in_slot(&self, slot: SlotId) -> usize {
        self.slots.users(slot) as usize
    }

    /// The slots in which an operator has accepted a loss since the `earlier` state.
    pub fn losses_accepted_since(&self, earlier: &Topology) -> Vec<SlotId> {
        self.slots
            .accepted_losses()
            .iter()
            .filter(|&(_, loss)| loss.at > earlier.epoch())
            .map(|(&slot, _)| slot)
            .collect()
    }

    /// Whether the node holds a seat, and is running or expected back.
    pub fn has_copy_in_reach(&self, drive: DriveId, slot: SlotId) -> bool {
        !self.is_out(drive) && self.is_holder(drive, slot)
    }

    /// The epoch in which an operator last accepted that the slot's data is lost.
    pub fn data_given_up_at(&self, slot: SlotId) -> Option<Epoch> {
        self.slots.accepted_losses().get(&slot)?.data_given_up_at
    }
}
