//! What one process's control says to another's.

use std::sync::Arc;

use paddock_membership::{Entry, Proposal};
use paddock_types::{Position, Time};
use serde::{Deserialize, Serialize};

use crate::census::Count;
use crate::codec::{self, FormatError};
use crate::feed::Piece;
use crate::order::RaftMessage;
use crate::restart::{Inquiry, Testimony};

/// From one [`Control`](crate::Control) to another.
#[derive(Clone, Debug)]
pub struct Message(pub(crate) Body);

impl Message {
    pub fn encode(&self, frame: &mut Vec<u8>) {
        codec::encode(&self.0, frame);
    }

    pub fn decode(frame: &[u8]) -> Result<Self, FormatError> {
        codec::decode(frame).map(Self)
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
    Census {
        asked: Time,
    },
    /// Asks for a whole batch of what is new.
    Pull {
        after: Position,
    },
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
    Testimony(Testimony),
    /// An operator vouches for the disks (R3).
    Vouch,
    Census {
        asked: Time,
        count: Count,
    },
}

impl From<Request> for Message {
    fn from(request: Request) -> Self {
        Self(Body::Request(request))
    }
}

impl From<Statement> for Message {
    fn from(statement: Statement) -> Self {
        Self(Body::Statement(statement))
    }
}
