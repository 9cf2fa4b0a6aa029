//! Raft's messages in Paddock's own encoding, so that no protobuf from the network is ever decoded.

use std::sync::Arc;

use paddock_membership::Entry;
use paddock_types::Position;
use serde::{Deserialize, Serialize};

/// The fields mean what those of the same names mean in raft-rs and etcd.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RaftMessage {
    pub kind: RaftKind,
    pub term: u64,
    /// With `index`: the entry before `entries` in an append, or the candidate's last entry in a request for
    /// a vote.
    pub log_term: u64,
    pub index: u64,
    pub commit: u64,
    pub commit_term: u64,
    pub reject: bool,
    pub reject_hint: u64,
    /// The leader itself started this election, so voters grant their votes although they have heard a leader
    /// lately.
    pub is_leadership_transfer: bool,
    pub entries: Vec<Arc<Entry>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RaftKind {
    Append,
    AppendReply,
    Heartbeat,
    HeartbeatReply,
    PreVote,
    PreVoteReply,
    Vote,
    VoteReply,
    /// The leader tells its successor to start an election at once.
    TimeoutNow,
}

impl RaftMessage {
    /// Whether the entries follow `index` without a gap, and the term is not zero. raft-rs takes a term of
    /// zero to mean that a message is a local command, and skips its checks of the term.
    pub fn is_valid(&self) -> bool {
        let follows =
            |(entry, offset): (&Arc<Entry>, u64)| self.index.checked_add(offset) == Some(entry.position.0);
        self.term > 0 && self.entries.iter().zip(1..).all(follows)
    }

    /// Whether the message asserts that the sender has stored a term, a vote or entries, and so must not
    /// leave until those are durable.
    pub fn needs_durable_log(&self) -> bool {
        matches!(
            self.kind,
            RaftKind::AppendReply | RaftKind::PreVoteReply | RaftKind::Vote | RaftKind::VoteReply
        )
    }

    /// A position that the sender knows to be committed.
    pub fn committed(&self) -> Position {
        Position(self.commit)
    }
}
