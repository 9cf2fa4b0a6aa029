//! What a voter has heard from a node, in a form that outlasts the voter's process (rejoin rule).
//!
//! The leader logs watermarks and the ids of heartbeats only every few seconds. A voter that restarted meanwhile would
//! forget the only evidence of a revert or a rollback. So it notes each heartbeat that reports new commits, and its next
//! process counts that as heard.
//!
//! A note says only that a process once sent a heartbeat, which stays true. A voter that had been paused instead of
//! restarted would know the same. So an old or missing note can only omit a check, and never costs a sound drive its seats.

use paddock_membership::Session;
use paddock_types::NodeId;
use serde::{Deserialize, Serialize};

use super::message::Progress;
use crate::codec::{self, FormatError};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeardNote {
    pub(super) node: NodeId,
    /// The process that was heard last, and the one that rejoined last if that is another.
    pub(super) processes: Vec<(Session, Progress)>,
}

impl HeardNote {
    /// No encoding is longer.
    pub const MAX_BYTES: usize = 4096;

    /// The note replaces any earlier one about this node.
    pub fn node(&self) -> NodeId {
        self.node
    }

    pub fn encode(&self, bytes: &mut Vec<u8>) {
        codec::encode_with_checksum(self, bytes);
    }

    /// Ignores whatever follows the note. Refuses a torn or damaged one, which could pass for a revert.
    pub fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
        codec::decode_with_checksum(bytes)
    }
}

#[cfg(test)]
mod tests {
    use paddock_membership::HeartbeatId;
    use paddock_types::{DriveId, Epoch, StoreId, Time, Watermark};

    use super::*;

    #[test]
    fn the_longest_note_fits_and_is_refused_if_it_is_damaged() {
        let highest = Watermark { boot: Epoch(u64::MAX), commits: u64::MAX, store: StoreId(u64::MAX) };
        let progress = Progress {
            heartbeats: u64::MAX,
            watermarks: (1..=DriveId::MAX_NUMBER).map(|number| (NodeId(0).drive(number), highest)).collect(),
            last: HeartbeatId { number: u64::MAX, sent: Time::NEVER, commits: u64::MAX },
        };
        let note = HeardNote { node: NodeId(u32::MAX), processes: vec![(Session(u64::MAX), progress); 2] };
        let mut bytes = Vec::new();
        note.encode(&mut bytes);
        assert!(bytes.len() <= HeardNote::MAX_BYTES);
        assert_eq!(HeardNote::decode(&bytes), Ok(note));
        for index in 0..bytes.len() {
            let mut damaged = bytes.clone();
            damaged[index] ^= 1;
            assert!(HeardNote::decode(&damaged).is_err());
        }
    }
}
