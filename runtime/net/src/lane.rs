//! The kinds of traffic that never share a connection, so that none waits behind another.

use std::time::Duration;

use paddock_types::Peer;

use crate::MAX_FRAME_BYTES;
use crate::links::Share;

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// Consensus: proposals, Raft and the log's entries.
    Control,
    /// Heartbeats (lease rule).
    Liveness,
    /// Guest I/O and resyncs.
    Data,
}

impl Lane {
    pub(crate) const ALL: [Self; 3] = [Self::Control, Self::Liveness, Self::Data];

    /// The name under which TLS agrees on the lane (ALPN). It ends in the version of the lane's frames,
    /// so two processes that share no version never exchange a frame.
    pub fn protocol(self) -> &'static [u8] {
        match self {
            Self::Control => b"paddock/control/1",
            Self::Liveness => b"paddock/liveness/1",
            Self::Data => b"paddock/data/1",
        }
    }

    /// How many links one peer may have to one thread. A peer that opens another loses its oldest.
    pub(crate) fn max_links(self, peer: Peer) -> usize {
        match (self, peer) {
            // A gateway needs two at most. The rest allows for links that its earlier processes left open.
            (Self::Control | Self::Liveness, Peer::Gateway(_)) => 16,
            // More than a gateway has workers, each of which has its own link.
            _ => 128,
        }
    }

    /// How much of one gateway's input a thread takes in one turn. It is little on the control lane, where one frame
    /// can ask for a whole batch of entries.
    pub(crate) fn gateway_share(self) -> Share {
        match self {
            Self::Control => Share { reads: 1, frames: 8 },
            Self::Liveness => Share { reads: 1, frames: 16 },
            Self::Data => Share { reads: 8, frames: 1024 },
        }
    }

    /// A gateway that sends a longer frame is disconnected, since decoding takes time and many times the frame's
    /// size in memory.
    pub(crate) fn max_gateway_frame_bytes(self) -> usize {
        match self {
            // One batch of proposals.
            Self::Control => 260 * KIB,
            Self::Liveness => 4 * KIB,
            Self::Data => MAX_FRAME_BYTES,
        }
    }

    /// A link with more than this waiting to be sent is closed. All the links of one gateway count together.
    pub(crate) fn max_queued_bytes(self) -> usize {
        match self {
            Self::Control => 64 * MIB,
            Self::Liveness => 4 * MIB,
            Self::Data => 128 * MIB,
        }
    }

    /// How long sent bytes may go unacknowledged before the link is closed (`TCP_USER_TIMEOUT`). Left alone, TCP
    /// backs off for minutes, and the link would stay silent long after a partition has healed.
    pub(crate) fn ack_timeout(self) -> Duration {
        match self {
            Self::Control => Duration::from_secs(3),
            Self::Liveness | Self::Data => Duration::from_millis(1500),
        }
    }
}
