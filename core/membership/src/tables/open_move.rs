//! A move as the slot table keeps it.

use paddock_types::DriveId;
use serde::{Deserialize, Serialize};

use crate::Move;

/// In each epoch of a wave, each drive looks for its own among tens of thousands of moves. So a move has a few bits of
/// each drive that has a part in it, and that search visits no rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct OpenMove {
    pub(super) moving: Move,
    /// Of the home drives, the stand-in and the successor.
    #[serde(skip)]
    parties: [u16; 5],
}

impl OpenMove {
    pub(super) fn new(moving: Move, [a, b, c]: [DriveId; 3], stand_in: Option<DriveId>) -> Self {
        let parties = [a, b, c, stand_in.unwrap_or(a), moving.successor().unwrap_or(a)];
        Self { moving, parties: parties.map(fingerprint) }
    }

    #[inline]
    pub(super) fn may_concern(&self, drive: DriveId) -> bool {
        self.parties.contains(&fingerprint(drive))
    }
}

#[expect(clippy::cast_possible_truncation, reason = "a node's id is a hash, so any of its bits will do")]
fn fingerprint(drive: DriveId) -> u16 {
    drive.host().0 as u16 ^ drive.number()
}
