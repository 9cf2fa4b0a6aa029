//! A slot's row in the slot table.

pub(super) mod packing;

use paddock_types::{DriveId, Seats};

use super::short_epoch::ShortEpoch;
use crate::{Seat, Standing};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Row {
    /// How many lineages use the slot.
    pub(super) users: u32,
    pub(super) drives: Seats<DriveId>,
    pub(super) assignments: Seats<ShortEpoch>,
    /// Two bits for each seat: an index into [`Standing::ALL`].
    standings: u8,
}

impl Row {
    pub(super) fn new(users: u32, seats: Seats<Seat>) -> Self {
        Self {
            users,
            drives: seats.map(|seat| seat.drive),
            assignments: seats.map(|seat| ShortEpoch::new(seat.since)),
            standings: seats.iter().rfold(0, |bits, seat| bits << 2 | seat.standing as u8),
        }
    }

    pub(super) fn seats(&self) -> Seats<Seat> {
        [self.seat(0), self.seat(1), self.seat(2)]
    }

    #[inline]
    pub(super) fn seat(&self, nth: usize) -> Seat {
        Seat {
            drive: self.drives[nth],
            stand_in: None,
            standing: Standing::ALL[usize::from(self.standings >> (2 * nth) & 3)],
            since: self.assignments[nth].epoch(),
        }
    }

    pub(super) fn is_all_held(&self) -> bool {
        (0..self.drives.len()).all(|nth| self.seat(nth).standing.is_held())
    }

    pub(super) fn has_seats_of(&self, other: &Self) -> bool {
        (self.drives, self.assignments, self.standings) == (other.drives, other.assignments, other.standings)
    }
}
