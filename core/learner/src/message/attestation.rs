//! The messages of attestation. `paddock-consensus` explains the protocol in its `attestation` module.

use std::collections::BTreeMap;

use paddock_membership::Session;
use paddock_types::{NodeId, Position, Time};
use serde::{Deserialize, Serialize};

use crate::log::LogWatermark;

/// What each voter sends to every other, several times a second and whenever its watermark changes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Announcement {
    pub session: Session,
    /// By the sender's clock.
    pub sent: Time,
    /// The sender's durable watermark. `None` unless the sender votes.
    pub watermark: Option<LogWatermark>,
    pub committed: Position,
    /// The voters that hold a running attestation lease from the sender.
    pub attesters: Vec<NodeId>,
    /// The sender waits until the receiver has echoed the watermark, so the receiver replies at once.
    pub wants_reply: bool,
    pub echo: Option<Echo>,
}

/// Repeats the receiver's latest announcement, and so confirms that the sender has heard it. Both times are
/// by the receiver's clock.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Echo {
    pub session: Session,
    pub sent: Time,
    pub watermark: Option<LogWatermark>,
    /// The sender has granted the receiver an attestation lease that runs from this time.
    pub lease_from: Option<Time>,
}

/// What an attester knows about another voter's log.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Attestation {
    /// The highest watermark that the voter has announced. A file that does not cover it is old.
    pub watermark: LogWatermark,
    /// The voter has stopped, and the attester is sure that it voted and acknowledged nothing beyond
    /// `watermark`.
    pub is_final: bool,
}

/// The watermarks of stopped voters that an attester is sure are final.
pub type FinalWatermarks = BTreeMap<NodeId, LogWatermark>;
