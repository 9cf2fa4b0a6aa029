//! A move as the slot table keeps it.

use paddock_types::{DriveId, Seats};
use serde::{Deserialize, Serialize};

use super::short_epoch::ShortEpoch;
use crate::{Move, MoveKind};

/// Each entry of a wave has every node copy tens of thousands of these, so they are small.
///
/// In each epoch, each drive also looks for its own among them. So a move has a few bits of each drive that has a part
/// in it, and that search visits no rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Move", into = "Move")]
pub(super) struct OpenMove {
    epoch: ShortEpoch,
    seat: u8,
    kind: MoveKind,
    /// Of the home drives, the stand-in and the successor.
    parties: [u16; 5],
}

impl OpenMove {
    pub(super) fn new(moving: Move, [a, b, c]: Seats<DriveId>, stand_in: Option<DriveId>) -> Self {
        let parties = [a, b, c, stand_in.unwrap_or(a), moving.successor().unwrap_or(a)];
        Self { parties: parties.map(fingerprint), ..moving.try_into().expect("this program made the move") }
    }

    #[inline]
    pub(super) fn moving(&self) -> Move {
        Move { epoch: self.epoch.epoch(), seat: self.seat.into(), kind: self.kind }
    }

    /// A report changes none of the parties.
    pub(super) fn take_report(&mut self, reported: Move) {
        self.kind = reported.kind;
    }

    #[inline]
    pub(super) fn may_concern(&self, drive: DriveId) -> bool {
        let wanted = fingerprint(drive);
        self.parties.iter().fold(false, |is_found, &party| is_found | (party == wanted))
    }
}

impl From<OpenMove> for Move {
    fn from(open: OpenMove) -> Self {
        open.moving()
    }
}

/// The parties are left out.
impl TryFrom<Move> for OpenMove {
    type Error = &'static str;

    fn try_from(Move { epoch, seat, kind }: Move) -> Result<Self, Self::Error> {
        let seat =
            u8::try_from(seat).ok().filter(|_| epoch <= ShortEpoch::LAST).ok_or("a move is out of range")?;
        Ok(Self { epoch: ShortEpoch::new(epoch), seat, kind, parties: [0; _] })
    }
}

#[inline]
#[expect(clippy::cast_possible_truncation, reason = "a node's id is a hash, so any of its bits will do")]
pub(super) fn fingerprint(drive: DriveId) -> u16 {
    drive.host().0 as u16 ^ drive.number()
}
