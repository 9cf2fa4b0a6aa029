//! Keeps a copy of the cluster, such as one that was restored for a rehearsal, from disturbing the original.
//!
//! The copy's hosts have the original's credentials, and dial the nodes that were not copied. So a link that a peer has
//! dialed does not show which host of that name is at its other end. Only a dial of the node's recorded address does.
//!
//! A *stranger* is a peer that has dialed this node, and shows another history or one that cannot be checked yet. It
//! is answered on its own link, gets no other message for its name, and stops nobody. The node asks at the recorded
//! address instead, and `fork` judges the answer.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use paddock_membership::Era;
use paddock_types::{NodeId, Peer, Position, Time};

use crate::message::{Body, Request, Statement};
use crate::{Learner, Message};

const INQUIRY_INTERVAL: Duration = Duration::from_millis(500);
/// A node that has had no quorum for so many leases may be the last of a cluster that was forced at new addresses.
const LEASES_UNTIL_ABANDONED: u32 = 2;
const MAX_FOREIGN_TERMS: usize = 16;

/// A peer whose message must be dropped, and whose link must carry nothing but this answer.
pub struct Stranger {
    pub answer: Option<Message>,
}

#[derive(Default)]
pub(crate) struct Strangers {
    /// Only the side that is ahead can see a fork. These are the terms that such peers had when they reported one.
    foreign_terms: VecDeque<u64>,
    /// When each member may next be asked at its recorded address.
    ask_at: BTreeMap<NodeId, Time>,
}

impl Learner {
    /// Judges a message on a link that its sender has dialed. `term_at` is as for [`Self::accepts`].
    pub fn screen(
        &mut self,
        now: Time,
        from: Peer,
        message: &Message,
        term_at: impl Fn(Position) -> Option<u64>,
    ) -> Option<Stranger> {
        // A new node, or a founder that has begun again alone, knows of nobody whom it could ask.
        let theirs = message.provenance.filter(|_| self.state().voters().len() > 1)?;
        if self.ignores(from, message) {
            return None;
        }
        let (installed, own) = (theirs.installed, self.applied.last_id());
        let fetch = Request::Fetch { after: own.position, subscribe: false };
        let is_unchecked = installed.term > own.term && term_at(installed.position) != Some(installed.term);
        let is_foreign = is_unchecked && self.strangers.foreign_terms.contains(&installed.term);
        if self.shows_fork(message, theirs, term_at) {
            if let Peer::Node(node) = from {
                if is_unchecked && !is_foreign {
                    self.strangers.foreign_terms.push_front(installed.term);
                    self.strangers.foreign_terms.truncate(MAX_FOREIGN_TERMS);
                }
                self.ask_at_recorded_address(now, node, fetch);
            }
            self.note_fork(from, theirs);
            let was_told = matches!(message.body, Body::Statement(Statement::Forked));
            return Some(self.stranger((!was_told).then(|| Statement::Forked.into())));
        }
        let is_later_era = is_unchecked && Era::of_term(installed.term) > self.state().era();
        // To adopt a term of that era would begin it here too. The request has the peer compare the two logs.
        if is_foreign || (is_later_era && message.highest_term().is_some()) {
            return Some(self.stranger(Some(fetch.into())));
        }
        let patience = self.state().settings().lease * LEASES_UNTIL_ABANDONED;
        if !is_later_era || self.time_without_quorum(now) >= patience {
            return None;
        }
        if let Peer::Node(node) = from {
            self.ask_at_recorded_address(now, node, fetch.clone());
        }
        // A peer counts as a witness only once it has compared the logs. To answer more than its probes would never end.
        let is_probe = matches!(message.body, Body::Request(Request::Fetch { .. }));
        Some(self.stranger(is_probe.then(|| fetch.into())))
    }

    fn ask_at_recorded_address(&mut self, now: Time, node: NodeId, fetch: Request) {
        if self.state().member(node).is_some() && self.strangers.ask_at.get(&node).is_none_or(|&at| at <= now)
        {
            self.strangers.ask_at.insert(node, now + INQUIRY_INTERVAL);
            self.outbox.send_to_node(node, fetch);
        }
    }

    fn stranger(&self, mut answer: Option<Message>) -> Stranger {
        if let Some(answer) = &mut answer {
            self.prepare(answer);
        }
        Stranger { answer }
    }
}
