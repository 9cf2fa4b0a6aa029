//! How a gateway gets its excerpt of the state (excerpt rule).
//!
//! A request says all that the gateway has and wants, and an answer lists all that the excerpt is made of. So any node
//! can answer, and no message depends on an earlier one's arrival.

use std::collections::BTreeSet;

use bytes::Bytes;
use paddock_membership::{Outcome, PartId, ProposalId, Subject};
use paddock_types::{Epoch, Position};
use serde::{Deserialize, Serialize};

use crate::log::LogId;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ExcerptRequest {
    /// The node also pushes later excerpts, for a few seconds.
    pub subscribe: bool,
    /// Those of the gateway's excerpt.
    pub position: Position,
    pub epoch: Epoch,
    pub subjects: Vec<Subject>,
    /// The parts that need not be sent.
    pub parts: BTreeSet<PartId>,
    /// The gateway's proposals that are in flight.
    pub awaited: Vec<ProposalId>,
}

impl ExcerptRequest {
    /// A node ignores any more.
    pub const MAX_SUBJECTS: usize = 32_768;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Excerpt {
    /// The last entry of the state from which it was cut.
    pub id: LogId,
    /// The position that the gateway was taken to have. `None` if the sender's log does not reach back to that.
    pub follows: Option<Position>,
    /// The gateway's epoch, and its digest in the sender's history.
    pub past_epoch: Option<(Epoch, u64)>,
    pub contents: Contents,
    /// The awaited proposals in the entries since `follows`.
    pub ordered: Vec<Ordered>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Contents {
    /// The gateway was taken to be ahead of the sender.
    None,
    /// The [sum](PartId::sum) of the excerpt's parts, which the gateway was taken to have.
    Same(PartId),
    /// All its parts, and the bytes of those that the gateway lacks, as far as they fit. A
    /// [patch](paddock_membership::patch) may stand for a bundle.
    Listed { all: Vec<PartId>, new: Vec<Bytes> },
}

/// A proposal that is in the log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ordered {
    pub id: ProposalId,
    /// Its event's [checksum](crate::proposer::checksum).
    pub event: u128,
    pub position: Position,
    pub outcome: Outcome,
}
