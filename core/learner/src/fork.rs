//! What happens if two histories meet after all: if an operator vouched for an old disk, or within the voter-recovery rule's limits.
//!
//! Every message says where its sender's history ends. Nothing is taken from a process of another history, and whichever
//! has the shorter one stops, so that one stray node cannot stop a cluster. A voter that is cleared on trust leaps to a
//! term of its own, so two histories do not share their terms.

use paddock_types::Peer;

use super::Control;
use crate::ledger::Snapshot;
use crate::message::{Body, Statement};
use crate::order::Tip;
use crate::{Exit, Output};

impl Control {
    /// Returns whether the message may be heeded.
    pub(super) fn compare_histories(&mut self, from: Peer, theirs: Tip, body: &Body) -> bool {
        let was_told = matches!(body, Body::Statement(Statement::Forked));
        if !was_told && !self.contradicts(theirs) {
            return true;
        }
        let own = self.ledger.tip();
        let is_shorter = (own.position, own.term) < (theirs.position, theirs.term);
        if matches!(from, Peer::Node(_)) && (is_shorter || self.me.is_none()) {
            self.outbox.push(Output::Exit(Exit::Forked));
        } else if !was_told {
            self.outbox.send(from, Statement::Forked);
        }
        false
    }

    /// Whether no single history can hold both that entry and those that are installed here.
    fn contradicts(&self, theirs: Tip) -> bool {
        let own = self.ledger.tip();
        match self.order.log().term_at(theirs.position) {
            _ if theirs.position > own.position => theirs.term < own.term,
            Some(term) => theirs.term != term,
            None => theirs.term > own.term,
        }
    }

    /// For when the other's log no longer reaches back to this one's.
    pub(super) fn is_contradicted_by(&self, snapshot: &Snapshot) -> bool {
        let own = self.ledger.state().epoch_record();
        snapshot.history.iter().any(|theirs| theirs.epoch == own.epoch && theirs.digest != own.digest)
    }
}
