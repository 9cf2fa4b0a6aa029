//! Converts between Paddock's Raft messages and those of raft-rs.
//!
//! Departure: transfer-context. The library marks an election that the leader asked for by putting
//! `CAMPAIGN_TRANSFER`, a constant that is hidden from its documentation, into the message's context. Paddock
//! uses no other context.

use paddock_learner::log::Log;
use paddock_learner::message::{RaftKind, RaftMessage};
use paddock_types::Position;
use raft::eraftpb::{self, MessageType};

use super::storage::empty_entry;

const KINDS: [(RaftKind, MessageType); 9] = [
    (RaftKind::Append, MessageType::MsgAppend),
    (RaftKind::AppendReply, MessageType::MsgAppendResponse),
    (RaftKind::Heartbeat, MessageType::MsgHeartbeat),
    (RaftKind::HeartbeatReply, MessageType::MsgHeartbeatResponse),
    (RaftKind::PreVote, MessageType::MsgRequestPreVote),
    (RaftKind::PreVoteReply, MessageType::MsgRequestPreVoteResponse),
    (RaftKind::Vote, MessageType::MsgRequestVote),
    (RaftKind::VoteReply, MessageType::MsgRequestVoteResponse),
    (RaftKind::TimeoutNow, MessageType::MsgTimeoutNow),
];

/// `log` supplies the contents of the entries.
pub(super) fn from_library(message: &eraftpb::Message, log: &Log) -> RaftMessage {
    let (kind, _) =
        KINDS.iter().find(|(_, of)| *of == message.msg_type).expect("the library sends no other kind");
    let contents =
        |entry: &eraftpb::Entry| log.get(Position(entry.index)).expect("the library just read it").clone();
    RaftMessage {
        kind: *kind,
        term: message.term,
        log_term: message.log_term,
        index: message.index,
        commit: message.commit,
        commit_term: message.commit_term,
        reject: message.reject,
        reject_hint: message.reject_hint,
        is_leadership_transfer: message.context == raft::CAMPAIGN_TRANSFER,
        entries: message.entries.iter().map(contents).collect(),
    }
}

pub(super) fn to_library(message: &RaftMessage, from: u64, to: u64) -> eraftpb::Message {
    let (_, msg_type) = KINDS.iter().find(|(kind, _)| *kind == message.kind).expect("every kind is listed");
    eraftpb::Message {
        msg_type: *msg_type,
        from,
        to,
        term: message.term,
        log_term: message.log_term,
        index: message.index,
        commit: message.commit,
        commit_term: message.commit_term,
        reject: message.reject,
        reject_hint: message.reject_hint,
        context: if message.is_leadership_transfer {
            raft::CAMPAIGN_TRANSFER.into()
        } else {
            Default::default()
        },
        entries: message.entries.iter().map(|entry| empty_entry(entry)).collect(),
        ..Default::default()
    }
}
