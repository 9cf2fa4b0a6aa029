//! Keeps what a revoked node says, and what it has told others, out of this node's log (in-order-log rule).

use std::mem;
use std::sync::Arc;

use paddock_learner::message::{Body, RaftKind, RaftMessage, Statement};
use paddock_membership::Entry;
use paddock_types::{NodeId, Peer, Position};

use super::NodeControl;
use crate::Message;

impl NodeControl {
    /// A node that lacks a revocation may have hearsay from the revoked node, or entries that it calls uncommitted.
    /// Catching up rids it of both. Until then it must neither stop a voter with the one, nor be elected for the other.
    ///
    /// Even one that has the revocation may have empty entries of later terms from its subject. The entries that were
    /// committed in their place rid it of those.
    pub(super) fn may_repeat_a_lie(&self, message: &Message) -> bool {
        let (Some(installed), state) = (message.installed(), self.learner.state()) else { return false };
        let lacks_revocation = installed.position < state.last_revocation();
        match &message.body {
            Body::Statement(Statement::LaterBoot(_)) => lacks_revocation,
            Body::Statement(Statement::Raft { message, .. })
                if matches!(message.kind, RaftKind::PreVote | RaftKind::Vote) =>
            {
                let may_be_forged = state.has_revoked_any_node() && message.log_term > installed.term;
                lacks_revocation || (may_be_forged && installed.position < state.position())
            }
            _ => false,
        }
    }

    /// How far a message with these entries may take this node (in-order-log rule). The log's own entries count
    /// too, because they stay in place of any that have the same ids.
    pub(super) fn first_possible_revocation(&self, entries: &[Arc<Entry>]) -> Option<Position> {
        let log = self.raft.log();
        let unapplied = log.slice(self.learner.position(), log.last_id().position, usize::MAX);
        self.learner.state().first_possible_revocation(unapplied.chain(entries).map(Arc::as_ref))
    }

    /// Leaves what follows the revocation of a node to a later message, whose sender is checked against it.
    ///
    /// A leader appends events only once all earlier entries are committed, so it does not need those acknowledged
    /// to commit the revocation. It may need the empty entries that begin terms, and so those stay.
    pub(super) fn cut_at_revocation(&self, message: &mut RaftMessage) {
        // Such a heartbeat commits nothing. It shows that this node has lost entries.
        if message.kind == RaftKind::Heartbeat && message.committed() > self.raft.log().last_id().position {
            return;
        }
        let Some(last) = self.first_possible_revocation(&message.entries) else { return };
        message.commit = message.commit.min(last.0);
        let mut term = message.log_term;
        let stays = |entry: &&Arc<Entry>| {
            let begins_term = mem::replace(&mut term, entry.term) < entry.term && entry.proposals.is_empty();
            entry.position <= last || begins_term
        };
        let count = message.entries.iter().take_while(stays).count();
        message.entries.truncate(count);
    }

    /// Keeps a node from leading in a later term than that of its own revocation. Its empty entry of that term could
    /// otherwise win an election against entries that were committed without it. Returns whether to act on the message.
    ///
    /// An honest node in that place passes the revocation on, and is then ignored, so that the others elect a leader
    /// which commits it. If they are too few for that, they would have no quorum afterwards either.
    pub(super) fn bounds_its_sender(&self, from: Peer, message: &mut Message) -> bool {
        let (term, serial) = (message.highest_term(), message.link_serial.or(message.serial()));
        let (Peer::Node(node), Some(serial), Body::Statement(Statement::Raft { message, .. })) =
            (from, serial, &mut message.body)
        else {
            return true;
        };
        let (log, is_earlier) = (self.raft.log(), |entry: &&Arc<Entry>| Some(entry.term) < term);
        let own = |last| log.slice(self.learner.position(), last, usize::MAX).take_while(is_earlier);
        let leads = matches!(
            message.kind,
            RaftKind::Append | RaftKind::Heartbeat | RaftKind::PreVote | RaftKind::Vote
        );
        if leads && self.revocation_of(node, serial, own(log.last_id().position)).is_some() {
            return false;
        }
        let common = Position(message.index).min(log.last_id().position).max(self.learner.position());
        let new = message.entries.iter().filter(|entry| entry.position > common).take_while(is_earlier);
        let new =
            new.map(|entry| log.get(entry.position).filter(|kept| kept.term == entry.term).unwrap_or(entry));
        if let Some(last) = self.revocation_of(node, serial, own(common).chain(new)) {
            message.entries.retain(|entry| entry.position <= last);
        }
        true
    }

    /// Where the entries revoke this credential, as far as they follow the installed ones without a gap.
    fn revocation_of<'a>(
        &self,
        node: NodeId,
        serial: u64,
        entries: impl Iterator<Item = &'a Arc<Entry>>,
    ) -> Option<Position> {
        let numbered = entries.zip(self.learner.position().next().0..);
        let entries = Vec::from_iter(
            numbered.map_while(|(entry, next)| (entry.position.0 == next).then_some(&**entry)),
        );
        self.learner.state().first_possible_revocation(entries.iter().copied())?;
        let mut state = self.learner.state().clone();
        for entry in entries {
            state.apply(entry);
            if state.has_revoked(node, serial) {
                return Some(entry.position);
            }
        }
        None
    }
}
