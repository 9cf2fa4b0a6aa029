//! One seat of [`AbsentSeats`](super::AbsentSeats), and which seats and moves that table can hold.

use paddock_types::{DriveId, Epoch, Seats, SlotId};
use serde::{Deserialize, Serialize};

use crate::tables::rows::Row;
use crate::tables::short_epoch::ShortEpoch;
use crate::{Move, MoveKind, Pass, Seat, Standing};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::tables) struct AbsentSeat<'a> {
    pub(super) plan: &'a Plan,
    pub(super) stage: Stage,
}

/// What the levelling has fixed. It repeats the slot's row, since fetching that from memory would be most of a step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::tables) struct Plan {
    pub(super) slot: SlotId,
    pub(super) homes: Seats<DriveId>,
    assignments: Seats<ShortEpoch>,
    pub(super) seat: u8,
    pub(super) stand_in: Option<DriveId>,
    /// The levelling's epoch, and so the stand-in's assignment.
    pub(super) opened: ShortEpoch,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Stage {
    holder: Holder,
    /// The home drive's assignment, or the epoch since which it has not held the seat.
    since: Later,
    step: Option<Step>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Holder {
    /// The home drive still has the seat, under its old assignment.
    Unchanged,
    StandIn,
    Nobody,
    Returned,
}

/// The seat's move.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Step {
    Levelling { reported: Seats<bool> },
    HomeFill { epoch: Later, pass: Pass, is_reported: bool },
}

/// So many epochs after the levelling's.
type Later = u32;

impl Plan {
    /// The home drives hold all seats of the row.
    #[inline]
    pub(in crate::tables) fn new(slot: SlotId, row: &Row, levelling: Move) -> Self {
        Self {
            slot,
            homes: row.drives,
            assignments: row.assignments,
            seat: u8::try_from(levelling.seat).expect("a slot has three seats"),
            stand_in: levelling.stand_in(),
            opened: ShortEpoch::new(levelling.epoch),
        }
    }

    pub(super) fn first_stage(&self) -> Stage {
        Stage { holder: Holder::Unchanged, since: 0, step: Some(Step::Levelling { reported: [false; _] }) }
    }

    #[inline]
    fn epoch(&self, later: Later) -> Epoch {
        Epoch(self.opened.epoch().0 + u64::from(later))
    }

    #[inline]
    fn later(&self, epoch: Epoch) -> Option<Later> {
        epoch.0.checked_sub(self.opened.epoch().0)?.try_into().ok()
    }
}

impl AbsentSeat<'_> {
    #[inline]
    pub(in crate::tables) fn slot(self) -> SlotId {
        self.plan.slot
    }

    #[inline]
    pub(in crate::tables) fn homes(self) -> Seats<DriveId> {
        self.plan.homes
    }

    /// Which of the slot's seats this is.
    #[inline]
    pub(in crate::tables) fn nth(self) -> usize {
        self.plan.seat.into()
    }

    #[inline]
    pub(in crate::tables) fn home(self) -> DriveId {
        self.plan.homes[self.nth()]
    }

    #[inline]
    pub(in crate::tables) fn is_held_by_home(self) -> bool {
        matches!(self.stage.holder, Holder::Unchanged | Holder::Returned)
    }

    #[inline]
    pub(in crate::tables) fn is_moving(self) -> bool {
        self.stage.step.is_some()
    }

    #[inline]
    pub(in crate::tables) fn is_reported(self) -> bool {
        self.moving().is_some_and(Move::is_reported)
    }

    #[inline]
    pub(super) fn awaited_reports(self) -> usize {
        match self.stage.step {
            Some(Step::Levelling { reported }) => {
                reported.iter().filter(|&&it| !it).count().saturating_sub(1)
            }
            Some(Step::HomeFill { is_reported, .. }) => usize::from(!is_reported),
            None => 0,
        }
    }

    /// Whether the absence is over, so that a row could say it all.
    #[inline]
    pub(in crate::tables) fn is_settled(self) -> bool {
        self.is_held_by_home() && !self.is_moving()
    }

    #[inline]
    pub(in crate::tables) fn stand_in(self) -> Option<DriveId> {
        self.plan.stand_in.filter(|_| self.stage.holder == Holder::StandIn)
    }

    /// A seat of the slot as it was when the levelling opened. The row still says so.
    #[inline]
    pub(in crate::tables) fn original(self, nth: usize) -> Seat {
        Seat::new(self.plan.homes[nth], self.plan.assignments[nth].epoch())
    }

    /// The seat as a row would have it, which is vacant if it has a stand-in.
    #[inline]
    pub(in crate::tables) fn in_row(self) -> Seat {
        let (original, since) = (self.original(self.nth()), self.plan.epoch(self.stage.since));
        match self.stage.holder {
            Holder::Unchanged => original,
            Holder::StandIn | Holder::Nobody => Seat { standing: Standing::Vacant, since, ..original },
            Holder::Returned => Seat { since, ..original },
        }
    }

    /// The seat with its stand-in.
    #[inline]
    pub(in crate::tables) fn real(self) -> Seat {
        match self.stand_in() {
            None => self.in_row(),
            stand_in => Seat { stand_in, ..Seat::new(self.home(), self.plan.epoch(0)) },
        }
    }

    #[inline]
    pub(in crate::tables) fn moving(self) -> Option<Move> {
        let (epoch, kind) = match self.stage.step? {
            Step::Levelling { reported } => {
                (0, MoveKind::Levelling { reported, stand_in: self.plan.stand_in })
            }
            Step::HomeFill { epoch, pass, is_reported } => {
                (epoch, MoveKind::Fill { incoming: self.home(), pass, is_reported })
            }
        };
        Some(Move { epoch: self.plan.epoch(epoch), seat: self.nth(), kind })
    }

    /// `None` if the table cannot hold that move.
    #[inline(always)]
    pub(in crate::tables) fn with_move(mut self, moving: Option<Move>) -> Option<Self> {
        self.stage.step = match moving {
            None => None,
            Some(Move { kind: MoveKind::Levelling { reported, .. }, .. }) => {
                Some(Step::Levelling { reported })
            }
            Some(Move { epoch, kind: MoveKind::Fill { pass, is_reported, .. }, .. }) => {
                Some(Step::HomeFill { epoch: self.plan.later(epoch)?, pass, is_reported })
            }
        };
        (self.moving() == moving).then_some(self)
    }

    /// `None` if the table cannot hold what the seat becomes in this epoch.
    #[inline(always)]
    pub(in crate::tables) fn with_seat(mut self, seat: Seat, epoch: Epoch) -> Option<Self> {
        let (holder, since) = match seat.stand_in {
            Some(_) if self.stand_in().is_some() => return None,
            Some(_) => (Holder::StandIn, epoch),
            None if seat.standing == Standing::Vacant => (Holder::Nobody, seat.since),
            None => (Holder::Returned, seat.since),
        };
        (self.stage.holder, self.stage.since) = (holder, self.plan.later(since)?);
        (self.real() == seat).then_some(self)
    }
}
