//! What processes say about themselves in their heartbeats.
//!
//! Reports never pass through the log, so they are no part of the replicated state. They inform the
//! balancer's proposals and `paddock status`.

use crate::old::types::Time;
use serde::Deserialize;

/// Tells a heartbeat from the one that takes its place after its host was reverted with its memory (rejoin rule).
#[derive(Clone, Copy, Default, PartialEq, Eq, Deserialize)]
pub(crate) struct HeartbeatId {
    pub(crate) number: u64,
    /// By the sender's clock.
    pub(crate) sent: Time,
    /// How many commits of its store the heartbeat reported.
    pub(crate) commits: u64,
}
