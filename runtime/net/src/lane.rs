//! The kinds of traffic that never share a connection, so that none waits behind another.

use std::time::Duration;

const MIB: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// Events and their ordering.
    Control,
    /// Heartbeats (R2).
    Pulse,
    /// Guest I/O and merges.
    Data,
}

impl Lane {
    pub(crate) const ALL: [Self; 3] = [Self::Control, Self::Pulse, Self::Data];

    /// The name under which TLS agrees on the lane (ALPN). It ends in the version of the lane's frames,
    /// so two processes that share no version never exchange a frame.
    pub fn protocol(self) -> &'static [u8] {
        match self {
            Self::Control => b"paddock/control/1",
            Self::Pulse => b"paddock/pulse/1",
            Self::Data => b"paddock/data/1",
        }
    }

    /// A link with more than this waiting to be sent is given up.
    pub(crate) fn max_queued_bytes(self) -> usize {
        match self {
            Self::Control => 64 * MIB,
            Self::Pulse => 4 * MIB,
            Self::Data => 128 * MIB,
        }
    }

    /// How long sent bytes may go unacknowledged before the link is replaced. TCP alone would back off
    /// for minutes, and so outlast the partition that it was waiting for.
    pub(crate) fn patience(self) -> Duration {
        match self {
            Self::Control => Duration::from_secs(3),
            Self::Pulse | Self::Data => Duration::from_millis(1500),
        }
    }
}
