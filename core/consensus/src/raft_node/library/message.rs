//! Raft's messages in our own encoding, so that no protobuf is ever decoded.

use std::sync::Arc;

use paddock_membership::Entry;
use paddock_types::Position;
use raft::eraftpb::{self, MessageType};
use serde::{Deserialize, Serialize};

use super::log::{Log, outline};

/// The fields are those of the library's message.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RaftMessage {
    pub(super) kind: Kind,
    pub(super) term: u64,
    pub(super) log_term: u64,
    pub(super) index: u64,
    pub(super) commit: u64,
    commit_term: u64,
    reject: bool,
    reject_hint: u64,
    /// A vote that the leader itself asked for, when handing over.
    handover: bool,
    pub(super) entries: Vec<Arc<Entry>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Kind {
    Append,
    AppendReply,
    Heartbeat,
    HeartbeatReply,
    PreVote,
    PreVoteReply,
    Vote,
    VoteReply,
    TakeOver,
}

const KINDS: [(Kind, MessageType); 9] = [
    (Kind::Append, MessageType::MsgAppend),
    (Kind::AppendReply, MessageType::MsgAppendResponse),
    (Kind::Heartbeat, MessageType::MsgHeartbeat),
    (Kind::HeartbeatReply, MessageType::MsgHeartbeatResponse),
    (Kind::PreVote, MessageType::MsgRequestPreVote),
    (Kind::PreVoteReply, MessageType::MsgRequestPreVoteResponse),
    (Kind::Vote, MessageType::MsgRequestVote),
    (Kind::VoteReply, MessageType::MsgRequestVoteResponse),
    (Kind::TakeOver, MessageType::MsgTimeoutNow),
];

impl RaftMessage {
    pub(super) fn from_library(message: &eraftpb::Message, log: &Log) -> Self {
        let (kind, _) =
            KINDS.iter().find(|(_, of)| *of == message.msg_type).expect("no other kind is asked for");
        let contents =
            |entry: &eraftpb::Entry| log.get(Position(entry.index)).expect("it was just read").clone();
        Self {
            kind: *kind,
            term: message.term,
            log_term: message.log_term,
            index: message.index,
            commit: message.commit,
            commit_term: message.commit_term,
            reject: message.reject,
            reject_hint: message.reject_hint,
            handover: message.context == raft::CAMPAIGN_TRANSFER,
            entries: message.entries.iter().map(contents).collect(),
        }
    }

    pub(super) fn to_library(&self, from: u64, to: u64) -> eraftpb::Message {
        let (_, msg_type) = KINDS.iter().find(|(kind, _)| *kind == self.kind).expect("every kind is listed");
        eraftpb::Message {
            msg_type: *msg_type,
            from,
            to,
            term: self.term,
            log_term: self.log_term,
            index: self.index,
            commit: self.commit,
            commit_term: self.commit_term,
            reject: self.reject,
            reject_hint: self.reject_hint,
            context: if self.handover { raft::CAMPAIGN_TRANSFER.into() } else { Default::default() },
            entries: self.entries.iter().map(|entry| outline(entry)).collect(),
            ..Default::default()
        }
    }

    /// The library takes a term of zero to mean that a message is its own.
    pub(super) fn is_valid(&self) -> bool {
        let follows =
            |(entry, offset): (&Arc<Entry>, u64)| self.index.checked_add(offset) == Some(entry.position.0);
        self.term > 0 && self.entries.iter().zip(1..).all(follows)
    }

    /// Whether it promises something about the sender's disk, and so must wait for that to be true.
    pub(crate) fn awaits_disk(&self) -> bool {
        matches!(self.kind, Kind::AppendReply | Kind::PreVoteReply | Kind::Vote | Kind::VoteReply)
    }

    /// How much the sender knows to be committed, at least.
    pub(crate) fn committed(&self) -> Position {
        Position(self.commit)
    }
}
