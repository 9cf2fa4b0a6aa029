//! What one process's control says to another's.

use std::sync::Arc;

use bytes::Bytes;
use paddock_membership::{Entry, Proposal, Session};
use paddock_types::{GatewayId, NodeId, Position, Time};
use serde::{Deserialize, Serialize};

use crate::attester::note::Note;
use crate::attester::sightings::{LastWords, Sighting};
use crate::codec::{self, FormatError};
use crate::order::{LogWatermark, RaftMessage, Tip};
use crate::quorum_status::Count;

/// From one [`Control`](crate::Control) to another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Message {
    pub(crate) body: Body,
    /// The sender's last entry. The receiver compares it with its own log, to detect a fork.
    pub(crate) installed: Option<Tip>,
}

impl Message {
    pub fn encode(&self, frame: &mut Vec<u8>) {
        codec::encode(self, frame);
    }

    pub fn decode(frame: &[u8]) -> Result<Self, FormatError> {
        codec::decode(frame)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    Request(Request),
    /// Heeded only from a node: nobody takes a gateway's word.
    Statement(Statement),
}

/// What any process may ask of a node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Request {
    /// Asks what is new. Only a little is sent in answer. With `follow`, later entries are pushed too, for a while.
    Fetch {
        after: Position,
        follow: bool,
    },
    /// An offset into the snapshot at `position`; zero begins the latest one.
    Piece {
        position: Position,
        offset: usize,
    },
    Propose(Vec<Proposal>),
    QuorumStatus {
        asked: Time,
    },
    /// Asks for a whole batch of what is new.
    Pull {
        after: Position,
    },
    /// Gateways' proposals, which a voter passes on to the leader. Only a node may send this.
    Forward(Vec<(GatewayId, Proposal)>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Statement {
    /// Consecutive committed entries. `head` is how far the sender has come.
    Entries {
        entries: Vec<Arc<Entry>>,
        head: Position,
    },
    /// The sender's log no longer reaches back that far.
    Compacted {
        head: Position,
    },
    Piece(Piece),
    Raft(RaftMessage),
    Inquiry(Inquiry),
    Testimony {
        testimony: Testimony,
        /// The voters after a change that ends the sender's log, if the sender does not know it to be committed.
        coming_voters: Option<Vec<NodeId>>,
        /// What the sender can say for other voters, which it saw stop.
        last_words: LastWords,
    },
    /// An operator vouches for the disks (voter-recovery rule).
    ForceQuorum,
    QuorumStatus {
        asked: Time,
        count: Count,
    },
    Note(Note),
    /// The receiver has another history than the sender.
    Forked,
}

/// Part of an encoded snapshot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Piece {
    pub(crate) position: Position,
    pub(crate) offset: usize,
    pub(crate) bytes: Bytes,
    pub(crate) is_last: bool,
}

/// What a voter that has restarted asks the others (voter-recovery rule).
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Inquiry {
    pub(crate) session: Session,
    pub(crate) fence: Option<u64>,
    pub(crate) position: Position,
}

/// What a voter says to one that has restarted. It leaves only once the term in it is durable.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Testimony {
    pub(crate) session: Session,
    pub(crate) position: Position,
    /// `None` from a voter that knows that its own disk has lost something.
    pub(crate) watermark: Option<LogWatermark>,
    pub(crate) has_leader: bool,
    /// Of the voter that asked.
    pub(crate) sighting: Option<Sighting>,
}

impl From<Request> for Message {
    fn from(request: Request) -> Self {
        Self { body: Body::Request(request), installed: None }
    }
}

impl From<Statement> for Message {
    fn from(statement: Statement) -> Self {
        Self { body: Body::Statement(statement), installed: None }
    }
}
