//! One slot's seats, and the move that changes one of them.

use paddock_types::{DriveId, Epoch, Seats};
use serde::{Deserialize, Serialize};

use crate::{ReplicaSet, Seat, SeatChange, Standing};

/// The drives that store a slot in one epoch. Its *replicas* are the holders of its seats, and a move's incoming drive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Slot {
    pub seats: Seats<Seat>,
    pub moving: Option<Move>,
}

/// A change of one seat that is under way (joint-quorum rule).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    /// Names the move, and is the incoming drive's assignment.
    pub epoch: Epoch,
    /// An index into [`Slot::seats`].
    pub seat: usize,
    pub kind: MoveKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MoveKind {
    /// The incoming drive makes itself equal to two seats, reports that, and then gets the seat.
    Fill { incoming: DriveId, pass: Pass, is_reported: bool },
    /// The holders of the other two seats each resync from the other, and report that. The seat then goes to the
    /// stand-in, which takes writes meanwhile as an incoming drive does, or else becomes vacant.
    Levelling { reported: Seats<bool>, stand_in: Option<DriveId> },
}

/// A home drive takes its seat back from a stand-in in two fills (stand-in rule). With one, and another holder down,
/// the joint quorum would make guests wait for a drive that has only just started, and has compared nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Pass {
    Only,
    /// No quorum needs the incoming drive. Its report opens the second pass.
    First,
    /// The drive has no old copy any more, and fetches what it missed during the first pass.
    Second,
}

/// What follows once a move has all its reports.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Handover {
    SecondPass(Move),
    Seat(SeatChange),
}

impl Handover {
    /// How an epoch's record speaks of each kind.
    pub(crate) const CAUSES: [(&str, &str); 4] = [
        ("fill", "began a second pass"),
        ("slot", "got a stand-in"),
        ("slot", "levelled"),
        ("slot", "handed over"),
    ];

    /// An index into [`Self::CAUSES`].
    #[inline]
    pub(crate) fn cause(self) -> usize {
        match self {
            Self::SecondPass(_) => 0,
            Self::Seat(SeatChange::StoodIn(..)) => 1,
            Self::Seat(SeatChange::Vacated(_)) => 2,
            Self::Seat(_) => 3,
        }
    }
}

impl Move {
    pub fn fill(epoch: Epoch, seat: usize, incoming: DriveId) -> Self {
        Self::fill_in(Pass::Only, epoch, seat, incoming)
    }

    pub fn fill_in(pass: Pass, epoch: Epoch, seat: usize, incoming: DriveId) -> Self {
        Self { epoch, seat, kind: MoveKind::Fill { incoming, pass, is_reported: false } }
    }

    pub fn levelling(epoch: Epoch, seat: usize, stand_in: Option<DriveId>) -> Self {
        Self { epoch, seat, kind: MoveKind::Levelling { reported: Default::default(), stand_in } }
    }

    /// The drive that holds the seat after the handover.
    pub fn successor(self) -> Option<DriveId> {
        self.incoming().or(self.stand_in())
    }

    /// `None` for a levelling.
    pub fn pass(self) -> Option<Pass> {
        if let MoveKind::Fill { pass, .. } = self.kind { Some(pass) } else { None }
    }

    /// The drive that is to stand in once this levelling has ended.
    pub fn stand_in(self) -> Option<DriveId> {
        if let MoveKind::Levelling { stand_in, .. } = self.kind { stand_in } else { None }
    }

    /// The drive that is being filled.
    pub fn incoming(self) -> Option<DriveId> {
        match self.kind {
            MoveKind::Fill { incoming, .. } => Some(incoming),
            MoveKind::Levelling { .. } => None,
        }
    }

    /// What the move leads to, if it is handed over in this epoch.
    #[inline]
    pub(crate) fn handover(self, now: Epoch) -> Handover {
        match self.kind {
            MoveKind::Fill { incoming, pass: Pass::First, .. } => {
                Handover::SecondPass(Self::fill_in(Pass::Second, now, self.seat, incoming))
            }
            MoveKind::Fill { incoming, .. } => Handover::Seat(SeatChange::Filled(incoming, self.epoch)),
            MoveKind::Levelling { stand_in: Some(drive), .. } => {
                Handover::Seat(SeatChange::StoodIn(drive, self.epoch))
            }
            MoveKind::Levelling { .. } => Handover::Seat(SeatChange::Vacated(now)),
        }
    }

    /// The move once this drive has reported its part. `None` if it has no part.
    #[inline]
    pub(crate) fn after_report_of(mut self, drive: DriveId, homes: Seats<DriveId>) -> Option<Self> {
        match &mut self.kind {
            MoveKind::Fill { incoming, is_reported, .. } if *incoming == drive => *is_reported = true,
            MoveKind::Fill { .. } => return None,
            MoveKind::Levelling { reported, .. } => {
                reported[homes.iter().position(|&home| home == drive).filter(|&it| it != self.seat)?] = true
            }
        }
        Some(self)
    }

    /// Whether every report that the handover needs has come.
    pub fn is_reported(self) -> bool {
        match self.kind {
            MoveKind::Fill { is_reported, .. } => is_reported,
            MoveKind::Levelling { reported, .. } => {
                (0..ReplicaSet::COPIES).all(|seat| seat == self.seat || reported[seat])
            }
        }
    }
}

impl Slot {
    /// Each seat's drive, whether or not that still holds the seat.
    pub fn homes(&self) -> Seats<DriveId> {
        self.seats.map(|seat| seat.drive)
    }

    /// The same, with a stand-in in place of its home drive.
    pub fn occupants(&self) -> Seats<DriveId> {
        self.seats.map(Seat::occupant)
    }

    /// A slot has one at most, since every earlier write is on both other seats.
    pub fn stand_in(&self) -> Option<DriveId> {
        self.seats.iter().find_map(|seat| seat.stand_in)
    }

    /// Whether the drive is the stand-in, or is to be once the levelling has ended.
    pub fn stands_in(&self, drive: DriveId) -> bool {
        self.stand_in() == Some(drive) || self.moving.and_then(Move::stand_in) == Some(drive)
    }

    /// Only these decide a read, or are the source of a resync.
    pub fn holders(&self) -> impl Iterator<Item = DriveId> + Clone + use<> {
        self.seats.into_iter().filter_map(Seat::holder)
    }

    /// The holders and the move's successor: everyone that a write goes to.
    pub fn all_replicas(&self) -> impl Iterator<Item = DriveId> + use<> {
        self.holders().chain(self.successor())
    }

    pub fn is_holder(&self, drive: DriveId) -> bool {
        self.holders().any(|holder| holder == drive)
    }

    /// The seat that the drive holds, or is the home drive of.
    pub fn seat_of(&self, drive: DriveId) -> Option<usize> {
        self.seats.iter().position(|seat| seat.drive == drive || seat.stand_in == Some(drive))
    }

    /// What that seat counts for. To a home drive, a seat with a stand-in is vacant.
    pub fn standing_of(&self, drive: DriveId) -> Option<Standing> {
        let seat = self.seats[self.seat_of(drive)?];
        Some(if seat.occupant() == drive { seat.standing } else { Standing::Vacant })
    }

    pub fn pass(&self) -> Option<Pass> {
        self.moving?.pass()
    }

    /// The home drive, while it makes its first pass.
    pub fn in_first_pass(&self) -> Option<DriveId> {
        self.incoming().filter(|_| self.pass() == Some(Pass::First))
    }

    /// A returning home drive whose answers no quorum can use: it makes its first pass, or nobody holds its seat.
    pub fn unneeded_home(&self) -> Option<DriveId> {
        self.in_first_pass().or(self.incoming().filter(|_| self.is_home_fill() && self.outgoing().is_none()))
    }

    /// The move that begins to return this seat to its home drive.
    pub fn home_fill(&self, epoch: Epoch, seat: usize) -> Move {
        let Seat { drive, stand_in, .. } = self.seats[seat];
        Move::fill_in(if stand_in.is_some() { Pass::First } else { Pass::Only }, epoch, seat, drive)
    }

    pub fn incoming(&self) -> Option<DriveId> {
        self.moving?.incoming()
    }

    pub fn successor(&self) -> Option<DriveId> {
        self.moving?.successor()
    }

    /// The holder of the seat that the move changes.
    pub fn outgoing(&self) -> Option<DriveId> {
        self.seats[self.moving?.seat].holder()
    }

    /// Whether the move returns a seat to its home drive. No limit of moves applies to that.
    pub fn is_home_fill(&self) -> bool {
        self.moving.is_some_and(|moving| moving.incoming() == Some(self.seats[moving.seat].drive))
    }

    /// The move once this drive has reported its part. `None` if it has no part.
    pub fn move_after_report_of(&self, drive: DriveId) -> Option<Move> {
        self.moving?.after_report_of(drive, self.homes())
    }

    /// `None` unless the drive is a replica.
    pub fn assignment(&self, drive: DriveId) -> Option<Epoch> {
        let held = self.seats.iter().find(|seat| seat.holder() == Some(drive)).map(|seat| seat.since);
        held.or(self.moving.filter(|moving| moving.successor() == Some(drive)).map(|moving| moving.epoch))
    }

    /// The slot's replicas, to ask whether some of them are enough.
    pub fn replica_set(&self) -> ReplicaSet {
        ReplicaSet::of(self.seats, self.moving)
    }
}
