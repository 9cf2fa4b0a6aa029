//! What voters keep telling each other of their watermarks and pledges.

use paddock_membership::Session;
use paddock_types::{NodeId, Position, Time};
use serde::{Deserialize, Serialize};

use crate::order::LogWatermark;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Note {
    pub(super) session: Session,
    /// By the sender's clock.
    pub(super) sent: Time,
    /// `None` unless the sender votes.
    pub(super) watermark: Option<LogWatermark>,
    pub(super) committed: Position,
    /// All to whom the sender is pledged.
    pub(super) attesters: Vec<NodeId>,
    /// The sender waits for the watermark to be confirmed.
    pub(super) asks: bool,
    pub(super) echo: Option<Echo>,
}

/// What a voter has last heard from the one that it writes to, by the latter's clock.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Echo {
    pub(super) session: Session,
    pub(super) sent: Time,
    pub(super) watermark: Option<LogWatermark>,
    /// The pledge runs from then.
    pub(super) pledged: Option<Time>,
}
