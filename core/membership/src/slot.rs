//! One slot's seats, and the move that changes one of them.

use paddock_types::{DriveId, Epoch};
use serde::{Deserialize, Serialize};

use crate::{ReplicaSet, Seat, Standing};

/// The drives that store a slot in one epoch. Its *replicas* are the holders of its seats, and a move's incoming drive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Slot {
    pub seats: [Seat; ReplicaSet::COPIES],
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
    Fill { incoming: DriveId, is_reported: bool },
    /// The holders of the other two seats each resync from the other, and report that. The seat then becomes vacant.
    Levelling { reported: [bool; ReplicaSet::COPIES] },
}

impl Move {
    pub fn fill(epoch: Epoch, seat: usize, incoming: DriveId) -> Self {
        Self { epoch, seat, kind: MoveKind::Fill { incoming, is_reported: false } }
    }

    /// The drive that is being filled.
    pub fn incoming(self) -> Option<DriveId> {
        match self.kind {
            MoveKind::Fill { incoming, .. } => Some(incoming),
            MoveKind::Levelling { .. } => None,
        }
    }

    /// Whether every report that the handover needs has come.
    pub fn is_reported(self) -> bool {
        match self.kind {
            MoveKind::Fill { is_reported, .. } => is_reported,
            MoveKind::Levelling { reported } => {
                (0..ReplicaSet::COPIES).all(|seat| seat == self.seat || reported[seat])
            }
        }
    }
}

impl Slot {
    /// Each seat's drive, whether or not that still holds the seat.
    pub fn homes(&self) -> [DriveId; ReplicaSet::COPIES] {
        self.seats.map(|seat| seat.drive)
    }

    /// Only these decide a read, or are the source of a resync.
    pub fn holders(&self) -> impl Iterator<Item = DriveId> + Clone + use<> {
        self.seats.into_iter().filter_map(Seat::holder)
    }

    /// The holders and the incoming drive: everyone that a write goes to.
    pub fn all_replicas(&self) -> impl Iterator<Item = DriveId> + use<> {
        self.holders().chain(self.incoming())
    }

    pub fn is_holder(&self, drive: DriveId) -> bool {
        self.holders().any(|holder| holder == drive)
    }

    /// The seat that the drive holds, or is the home drive of.
    pub fn seat_of(&self, drive: DriveId) -> Option<usize> {
        self.seats.iter().position(|seat| seat.drive == drive)
    }

    /// What that seat counts for.
    pub fn standing_of(&self, drive: DriveId) -> Option<Standing> {
        self.seat_of(drive).map(|seat| self.seats[seat].standing)
    }

    pub fn incoming(&self) -> Option<DriveId> {
        self.moving?.incoming()
    }

    /// The holder of the seat that the move changes.
    pub fn outgoing(&self) -> Option<DriveId> {
        self.seats[self.moving?.seat].holder()
    }

    /// Whether the move returns a vacant or lost seat to its home drive. No limit of moves applies to that.
    pub fn is_home_fill(&self) -> bool {
        self.moving.is_some_and(|moving| moving.incoming() == Some(self.seats[moving.seat].drive))
    }

    /// The move once this drive has reported its part. `None` if it has no part.
    pub(crate) fn move_after_report_of(&self, drive: DriveId) -> Option<Move> {
        let mut moving = self.moving?;
        match &mut moving.kind {
            MoveKind::Fill { incoming, is_reported } if *incoming == drive => *is_reported = true,
            MoveKind::Fill { .. } => return None,
            MoveKind::Levelling { reported } => {
                reported[self.seat_of(drive).filter(|&it| it != moving.seat)?] = true
            }
        }
        Some(moving)
    }

    /// `None` unless the drive is a replica.
    pub fn assignment(&self, drive: DriveId) -> Option<Epoch> {
        let held = self.seats.iter().find(|seat| seat.holder() == Some(drive)).map(|seat| seat.since);
        held.or(self.moving.filter(|moving| moving.incoming() == Some(drive)).map(|moving| moving.epoch))
    }

    /// The slot's replicas, to ask whether some of them are enough.
    pub fn replica_set(&self) -> ReplicaSet {
        ReplicaSet::of(self.seats, self.moving)
    }
}
