//! The kinds of traffic that never share a connection, so that none waits behind another.

use std::time::Duration;

use paddock_types::Peer;

use crate::MAX_FRAME_BYTES;
use crate::links::Share;

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// Events and their ordering.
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
            Self::Liveness => b"paddock/pulse/1",
            Self::Data => b"paddock/data/1",
        }
    }

    /// A peer that opens one more link to a thread loses its oldest.
    pub(crate) fn most_links(self, peer: Peer) -> usize {
        match (self, peer) {
            // It has two at most, beside those that an earlier process has left.
            (Self::Control | Self::Liveness, Peer::Gateway(_)) => 16,
            // More than a gateway has threads.
            _ => 128,
        }
    }

    /// What a gateway may have of one turn. On the control lane one frame can ask for a whole batch of entries.
    pub(crate) fn gateway_share(self) -> Share {
        match self {
            Self::Control => Share { reads: 1, frames: 8 },
            Self::Liveness => Share { reads: 1, frames: 16 },
            Self::Data => Share { reads: 8, frames: 1024 },
        }
    }

    /// A gateway that sends a longer frame is cut off, since decoding takes time and many times the memory.
    pub(crate) fn longest_gateway_frame(self) -> usize {
        match self {
            // One batch of proposals.
            Self::Control => 260 * KIB,
            Self::Liveness => 4 * KIB,
            Self::Data => MAX_FRAME_BYTES,
        }
    }

    /// A link with more than this waiting to be sent is given up. A gateway's links count together.
    pub(crate) fn max_queued_bytes(self) -> usize {
        match self {
            Self::Control => 64 * MIB,
            Self::Liveness => 4 * MIB,
            Self::Data => 128 * MIB,
        }
    }

    /// How long sent bytes may go unacknowledged before the link is replaced. TCP alone would back off
    /// for minutes, and so outlast the partition that it was waiting for.
    pub(crate) fn patience(self) -> Duration {
        match self {
            Self::Control => Duration::from_secs(3),
            Self::Liveness | Self::Data => Duration::from_millis(1500),
        }
    }
}
