//! What is resynced, why, and what follows from the reason: the sources to hear, the pace and the space.

use paddock_membership::{Slot, Standing};
use paddock_store_api::BlockStore;
use paddock_types::{DriveId, Epoch, ReserveAccess, SlotId};
use paddock_wire::Class;
use paddock_wire::WholeObject;

use super::sources::Sources;
use crate::context::Context;
use crate::reclaim;

/// What one task is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Goal {
    pub scope: Scope,
    pub reason: Reason,
    pub priority: Priority,
    /// The drive's assignment of the slot. For an offer, that of its old copy.
    pub assignment: Epoch,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Scope {
    /// One object, for which a request waits.
    Object(SlotId, WholeObject),
    Slot(SlotId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Reason {
    /// Fetch what was written during an absence. Both other seats have every such write.
    CatchUp,
    /// Fetch what the drive may have lost, as it has been suspected of since this epoch. Any one other seat may be
    /// the only one to have it.
    Verify { since: Epoch },
    /// Become equal to two seats, even where the drive's old copy has higher versions.
    Fill { move_epoch: Epoch, kind: FillKind },
    /// Fetch everything from the other seat that stays, so that the third can become vacant.
    Level { move_epoch: Epoch },
    /// Fetch a write that a gateway's hint says this drive has missed, or a good copy of a damaged block.
    Repair,
    /// Compare with this replica, in case a hint was lost.
    AntiEntropy(DriveId),
    /// Give the holders, of which the latest was assigned in this epoch, an old copy's data for their damaged blocks.
    Offer { holders_since: Epoch },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum FillKind {
    /// The seat goes to another drive.
    Move,
    /// A vacant seat returns to its home drive.
    Return,
    /// The home drive has lost data, or is a new one.
    AfterLoss,
}

/// Highest first, and so the slots with the fewest copies first. Each has its own tasks, so none waits behind a lower one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Priority {
    /// A request waits for the object.
    Request,
    /// The slot serves nothing until its fill has ended.
    Stalled,
    /// This drive lacks some of its copy.
    Repair,
    /// A move that replaces a copy which is gone.
    Restore,
    Move,
}

/// What a query is for, so that its driver knows which link to dial first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    /// A guest waits for this very answer.
    Guest,
    /// The slot is stalled, or would be by one more failure until it is levelled.
    Quorum,
    Background,
}

/// Where a task waits for its turn. Anti-entropy never runs out of work, so it queues behind the other tasks of its
/// priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Queue {
    pub priority: Priority,
    /// An epoch or a timer has set the task for many slots at once. A repair is for one that is known to lack something, so
    /// it neither queues behind those nor is [spaced](super::starts).
    pub is_bulk: bool,
    pub is_anti_entropy: bool,
}

impl Priority {
    pub(super) const COUNT: usize = 5;

    /// Guests wait for the tasks that are not.
    pub(super) fn is_paced(self) -> bool {
        self >= Self::Repair
    }

    pub(super) fn class(self) -> Class {
        if self.is_paced() { Class::Background } else { Class::Ordinary }
    }

    /// Whether `paddock recovery pause` and `cap` apply.
    pub(super) fn obeys_operator(self) -> bool {
        self >= Self::Restore
    }
}

impl Scope {
    pub(super) fn slot(self) -> SlotId {
        let (Self::Object(slot, _) | Self::Slot(slot)) = self;
        slot
    }
}

impl Reason {
    /// What the slot's move asks of this drive, whether or not that has been done.
    pub(super) fn of_move(cx: &Context<impl BlockStore>, slot: Slot) -> Option<Self> {
        let (me, moving) = (cx.me, slot.moving?);
        let kind = match slot.standing_of(me) {
            _ if !slot.is_home_fill() => FillKind::Move,
            Some(Standing::Vacant) if !cx.view.has_lost_data_on(me) => FillKind::Return,
            _ => FillKind::AfterLoss,
        };
        match moving.incoming() {
            Some(incoming) => (incoming == me).then_some(Self::Fill { move_epoch: moving.epoch, kind }),
            None => (slot.is_holder(me) && slot.outgoing() != Some(me))
                .then_some(Self::Level { move_epoch: moving.epoch }),
        }
    }

    pub(super) fn is_fill(self) -> bool {
        matches!(self, Self::Fill { .. })
    }

    pub(super) fn is_offer(self) -> bool {
        matches!(self, Self::Offer { .. })
    }

    pub(super) fn is_anti_entropy(self) -> bool {
        matches!(self, Self::AntiEntropy(_))
    }

    /// Whether the drive lacks something that it ought to have, for as long as the task lasts. A levelling follows
    /// every departure, and nearly always finds nothing.
    pub(super) fn is_degraded(self) -> bool {
        !matches!(
            self,
            Self::Fill { kind: FillKind::Move, .. }
                | Self::Level { .. }
                | Self::AntiEntropy(_)
                | Self::Offer { .. }
        )
    }
}

impl Goal {
    /// `None` if the drive has nothing to do with the slot, or only stands in.
    pub(super) fn new(
        cx: &Context<impl BlockStore>,
        sources: &Sources,
        scope: Scope,
        reason: Reason,
    ) -> Option<Self> {
        let slot = Some(scope.slot()).filter(|&slot| !cx.stands_in(slot))?;
        let lacks_a_copy =
            || cx.view.slot(slot).and_then(|it| it.outgoing()).is_none_or(|it| !cx.view.is_present(it));
        // The view shows a dead holder late, and one that limps never.
        let answers = |drive| cx.view.is_heard(drive) && !sources.seems_down(drive);
        let seems_stalled =
            || cx.view.slot(slot).is_some_and(|it| !it.replica_set().has_enough_copies(answers));
        let priority = match (scope, reason) {
            (Scope::Object(..), _) => Priority::Request,
            (_, Reason::Fill { .. }) if cx.view.is_stalled(slot) => Priority::Stalled,
            (_, Reason::Fill { kind: FillKind::Move, .. }) if lacks_a_copy() => Priority::Restore,
            (_, Reason::Fill { kind: FillKind::Move, .. }) => Priority::Move,
            (_, Reason::Fill { .. }) if seems_stalled() => Priority::Stalled,
            _ => Priority::Repair,
        };
        let assignment = if reason.is_offer() { cx.store.assignment(slot) } else { cx.assignment(slot) }?;
        Some(Self { scope, reason, priority, assignment })
    }

    /// The slot, unless the view has made this goal obsolete.
    pub(super) fn slot(self, cx: &Context<impl BlockStore>) -> Option<Slot> {
        let id = self.scope.slot();
        let slot = cx.view.slot(id)?;
        let is_assigned = slot.assignment(cx.me) == Some(self.assignment);
        let is_wanted = match self.reason {
            Reason::CatchUp | Reason::Repair | Reason::AntiEntropy(_) => is_assigned,
            Reason::Verify { since } => is_assigned && cx.view.unverified_since(cx.me, id) == Some(since),
            Reason::Fill { move_epoch, .. } | Reason::Level { move_epoch } => {
                slot.moving.is_some_and(|moving| moving.epoch == move_epoch)
            }
            Reason::Offer { holders_since } => {
                reclaim::is_held_by_others_since(cx, id) == Some(holders_since)
            }
        };
        is_wanted.then_some(slot)
    }

    pub(super) fn need(self) -> Need {
        match (self.priority, self.reason) {
            (Priority::Request, _) => Need::Guest,
            (Priority::Stalled, _) | (_, Reason::Level { .. }) => Need::Quorum,
            _ => Need::Background,
        }
    }

    pub(super) fn queue(self) -> Queue {
        let is_bulk = self.priority.is_paced() && self.reason != Reason::Repair;
        Queue { priority: self.priority, is_bulk, is_anti_entropy: self.reason.is_anti_entropy() }
    }

    /// Whether the answer of this holder brings the task closer to [enough](Self::is_enough).
    pub(super) fn counts(self, slot: Slot, holder: DriveId) -> bool {
        match self.reason {
            Reason::CatchUp | Reason::Verify { .. } | Reason::Repair | Reason::Offer { .. } => true,
            Reason::Fill { .. } => slot.standing_of(holder) == Some(Standing::Verified),
            Reason::Level { .. } => slot.outgoing() != Some(holder),
            Reason::AntiEntropy(peer) => holder == peer,
        }
    }

    /// Whether these other holders have, between them, everything that the task is after.
    pub(super) fn is_enough(self, me: DriveId, slot: Slot, heard: &[DriveId]) -> bool {
        let is_heard = |drive| heard.contains(&drive);
        match self.reason {
            // A write that an incoming drive has missed is sure to be only on the two seats that stay.
            Reason::Repair if slot.incoming() == Some(me) => {
                heard.iter().any(|&it| slot.outgoing() != Some(it))
            }
            Reason::CatchUp if slot.incoming() == Some(me) && slot.stand_in().is_some() => {
                slot.replica_set().can_fill_from(is_heard)
            }
            // A write that a lost seat had may be on either other seat alone.
            Reason::CatchUp if slot.incoming() == Some(me) => slot.holders().all(is_heard),
            Reason::CatchUp | Reason::Repair => slot.replica_set().can_catch_up_from(heard),
            Reason::Verify { .. } => slot.replica_set().can_verify_from(me, is_heard),
            Reason::Fill { .. } => slot.replica_set().can_fill_from(is_heard),
            Reason::Level { .. } | Reason::AntiEntropy(_) => heard.iter().any(|&it| self.counts(slot, it)),
            Reason::Offer { .. } => slot.holders().all(is_heard),
        }
    }

    /// Whether the task also hears a source that it could do without, unless that is late. The first source may have
    /// lost a write, and have yet to resync it.
    pub(super) fn welcomes_more(self) -> bool {
        matches!(self.reason, Reason::CatchUp | Reason::Repair)
    }

    /// Whether the task only makes an old copy fit to serve a request. It then leaves unwritten blocks to the fill of the
    /// whole slot, and so ends even in a full store.
    pub(super) fn only_replaces(self) -> bool {
        self.reason.is_fill() && matches!(self.scope, Scope::Object(..))
    }

    /// How much of the store's reserve the resync may use. While this node was absent, read repairs may have used half
    /// of the other replicas' reserves for stamps (unclean-disk rule). With less for the same stamps, the node could
    /// never catch up in a full cluster.
    pub(super) fn reserve_access(self) -> ReserveAccess {
        match (self.scope, self.reason) {
            (_, Reason::Fill { kind: FillKind::Move, .. }) => ReserveAccess::Move,
            // A request can do without the resync.
            (Scope::Object(..), _) => ReserveAccess::Ordinary,
            (Scope::Slot(_), _) => ReserveAccess::HalfReserveForMetadata,
        }
    }
}
