//! One of a slot's three seats, what it counts for, and the changes that it may undergo.
//!
//! Every acknowledged write is on two seats. Each change below keeps that true, and [`Seat::after`] is the only way
//! in which a seat changes.

use paddock_types::{DriveId, Epoch};
use serde::{Deserialize, Serialize};

/// A place for one copy of a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seat {
    /// Its *home drive*: the last holder that was no stand-in. Ask [`Self::holder`] who holds the seat now.
    pub drive: DriveId,
    /// The drive that has the seat in the home drive's place, and has missed every earlier write (stand-in rule). The
    /// other fields then speak of that drive.
    pub stand_in: Option<DriveId>,
    pub standing: Standing,
    /// The epoch since which the drive has stored the slot without a break, which is its *assignment*. For a vacant
    /// seat, the epoch in which it became vacant.
    pub since: Epoch,
}

/// What a seat counts for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Standing {
    /// Its drive has every write that the seat has acknowledged.
    Verified,
    /// Its drive stores writes, but may have lost some. It answers a read only after it has resynced the object from
    /// every other seat that is not vacant.
    Unverified,
    /// No drive holds it, and it had no write that the other two lack.
    Vacant,
    /// No drive holds it, and it may have had any write.
    Lost,
}

/// Something that happens to a seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SeatChange {
    /// Its drive has come back without data that it is known to have had.
    FellBehind,
    /// Its drive may lack writes, and nothing shows whether it does.
    Doubted,
    /// Its drive has resynced from every other seat that is not vacant.
    Verified,
    /// The drive that held it until it was lost is back, and is not behind.
    PutBack,
    /// The other two seats have every write between them and are made equal, so this one is not needed from this
    /// epoch on.
    Vacated(Epoch),
    /// The other two seats have every write from before this epoch, since which this drive has taken the seat's writes.
    StoodIn(DriveId, Epoch),
    /// This drive has been made equal to two seats, in the move of this epoch.
    Filled(DriveId, Epoch),
    /// An operator has accepted a loss in this epoch, and the drive takes the seat with whatever it has.
    Taken(DriveId, Epoch),
}

impl Seat {
    /// The seat of a slot that comes into use, and so has had no write.
    pub fn new(drive: DriveId, since: Epoch) -> Self {
        Self { drive, stand_in: None, standing: Standing::Verified, since }
    }

    /// The drive that holds the seat.
    pub fn holder(self) -> Option<DriveId> {
        self.standing.is_held().then_some(self.occupant())
    }

    /// The stand-in, or else the home drive.
    pub fn occupant(self) -> DriveId {
        self.stand_in.unwrap_or(self.drive)
    }

    /// Whether the home drive holds the seat.
    pub fn is_at_home(self) -> bool {
        self.standing.is_held() && self.stand_in.is_none()
    }

    /// The seat after the change, or `None` if that cannot happen to it.
    pub fn after(self, change: SeatChange) -> Option<Self> {
        use Standing::{Lost, Unverified, Vacant, Verified};
        Some(match (self.standing, change) {
            (Verified | Unverified, SeatChange::FellBehind) => Self { standing: Lost, ..self },
            (Verified | Unverified, SeatChange::Doubted) => Self { standing: Unverified, ..self },
            (Unverified, SeatChange::Verified) | (Lost, SeatChange::PutBack) => {
                Self { standing: Verified, ..self }
            }
            (Verified | Unverified | Lost, SeatChange::Vacated(since)) => {
                Self { stand_in: None, standing: Vacant, since, ..self }
            }
            (_, SeatChange::StoodIn(drive, since)) => {
                Self { stand_in: Some(drive), ..Self::new(self.drive, since) }
            }
            (_, SeatChange::Filled(drive, since)) => Self::new(drive, since),
            (_, SeatChange::Taken(drive, since)) => Self { standing: Unverified, ..Self::new(drive, since) },
            _ => return None,
        })
    }
}

impl Standing {
    pub const ALL: [Self; 4] = [Self::Verified, Self::Unverified, Self::Vacant, Self::Lost];

    /// Whether a drive stores the seat's writes, and counts towards their quorum.
    pub fn is_held(self) -> bool {
        matches!(self, Self::Verified | Self::Unverified)
    }

    /// Whether the seat may have had a write that another seat lacks, so that whoever needs every write must hear it.
    pub fn may_have_had_writes(self) -> bool {
        self != Self::Vacant
    }
}

#[cfg(test)]
mod tests {
    use paddock_types::NodeId;

    use super::*;

    #[test]
    fn each_change_has_exactly_these_outcomes() {
        let (home, other, then, now) = (NodeId(1).drive(1), NodeId(2).drive(1), Epoch(3), Epoch(4));
        // The outcomes for a seat that is verified, unverified, vacant and lost. A dash is a refusal.
        let table = [
            (SeatChange::FellBehind, "Lost Lost - -", (home, then)),
            (SeatChange::Doubted, "Unverified Unverified - -", (home, then)),
            (SeatChange::Verified, "- Verified - -", (home, then)),
            (SeatChange::PutBack, "- - - Verified", (home, then)),
            (SeatChange::Vacated(now), "Vacant Vacant - Vacant", (home, now)),
            (SeatChange::StoodIn(other, now), "Verified Verified Verified Verified", (other, now)),
            (SeatChange::Filled(other, now), "Verified Verified Verified Verified", (other, now)),
            (SeatChange::Taken(other, now), "Unverified Unverified Unverified Unverified", (other, now)),
        ];
        for (change, standings, owner) in table {
            let seats =
                Standing::ALL.map(|standing| Seat { standing, ..Seat::new(home, then) }.after(change));
            let names = seats.map(|seat| seat.map_or("-".into(), |seat| format!("{:?}", seat.standing)));
            assert_eq!(names.join(" "), standings, "{change:?}");
            assert!(seats.iter().flatten().all(|seat| (seat.occupant(), seat.since) == owner), "{change:?}");
        }
    }
}
