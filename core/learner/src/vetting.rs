//! Keeps a process that has been out of touch from believing a node that was revoked meanwhile (in-order-log rule).
//!
//! A lease is renewed only for a process that has all that the voters have. So one without a lease may have missed a
//! revocation, and the revoked node could feed it false entries. Such a process holds back every message that would
//! change its log, and asks other nodes whom they have revoked. It believes the sender once nobody accuses that, and
//!
//! - a second node that has a lease has answered, or
//! - a majority of the voters has, as in a cold start, when nobody has a lease. If the voters have changed, a
//!   majority of those that the answers agree on will do.
//!
//! A node counts itself towards that majority, since it may have been made a voter. So with three voters it still
//! believes a voter that is the only node in reach: the two may be the whole quorum.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use paddock_membership::State;
use paddock_types::{NodeId, Peer, Position, Time};

use crate::message::{Body, Request, Statement, Testimony};
use crate::{Learner, Message, Output, majority};

/// How long an answer counts, and how long a message is held.
const VALIDITY: Duration = Duration::from_secs(2);
/// The revoked node may help to grant a new lease, before any other node is heard. So the doubt lasts this much longer.
const AFTERMATH: Duration = Duration::from_secs(1);
/// How long nodes are given to answer, before a bare majority will do and before they are asked again.
const PATIENCE: Duration = Duration::from_millis(200);
/// Older ones are dropped, as the network might drop them.
const MAX_HELD_PER_SENDER: usize = 8;
/// A cluster never has more voters.
const MAX_NAMED: usize = 9;

/// A node, and the serial of the credential that it has shown.
type Host = (NodeId, u64);

#[derive(Default)]
pub(crate) struct Vetting {
    /// The process started without a state, so its driver has asked who is revoked, and it can have missed nothing.
    began_blank: bool,
    doubts_until: Time,
    /// Each with the time at which it came.
    held: BTreeMap<Host, VecDeque<(Time, Message)>>,
    answers: BTreeMap<Host, Testimony>,
    /// When to ask again. `None` while nothing is held.
    ask_at: Option<Time>,
}

impl Vetting {
    pub(crate) fn new(began_blank: bool) -> Self {
        Self { began_blank, ..Self::default() }
    }

    pub(crate) fn deadline(&self) -> Time {
        self.ask_at.unwrap_or(Time::NEVER)
    }

    fn accusers_of(&self, (node, serial): Host) -> impl Iterator<Item = Host> {
        let accuses =
            move |it: &Testimony| it.revoked.iter().any(|&(id, through)| id == node && serial <= through);
        self.answers.iter().filter(move |(_, it)| accuses(it)).map(|(&witness, _)| witness)
    }

    /// The revoked node may accuse all others, so a witness that a third node accuses does not count.
    fn believes(&self, sender: Host, me: Option<NodeId>, state: &State, has_waited: bool) -> bool {
        let is_credible = |witness| self.accusers_of(witness).all(|accuser| accuser == sender);
        if self.accusers_of(sender).any(is_credible) {
            return false;
        }
        let witnesses = || self.answers.iter().filter(|&(&witness, _)| is_credible(witness));
        let has_answered = |voter| witnesses().any(|(&(node, _), _)| node == voter);
        let answered =
            state.voters().filter(|&voter| has_answered(voter)).count() + usize::from(me.is_some());
        let have_all_answered = state.voters().all(|voter| Some(voter) == me || has_answered(voter));
        witnesses().any(|(&(node, _), it)| node != sender.0 && it.has_lease)
            || have_all_answered
            || (has_waited && agree_on_later_voters(&Vec::from_iter(witnesses()), sender, me, state))
            || (has_waited && answered >= majority(state.voters().len()))
    }

    fn forget_old(&mut self, now: Time) {
        self.answers.retain(|_, it| now - it.asked < VALIDITY);
        self.held.retain(|_, messages| {
            messages.retain(|&(since, _)| now - since < VALIDITY);
            !messages.is_empty()
        });
    }
}

/// Whether the sender names other voters than `state` has, and so many witnesses name the same that they are a majority
/// of those. The sender's word alone never is enough, since it could name any voters.
fn agree_on_later_voters(
    witnesses: &[(&Host, &Testimony)],
    sender: Host,
    me: Option<NodeId>,
    state: &State,
) -> bool {
    let Some((_, Testimony { voters, .. })) = witnesses.iter().find(|it| *it.0 == sender) else {
        return false;
    };
    let known = state.voters().filter_map(|voter| state.member(voter)).map(|member| &member.address);
    let agreeing = witnesses.iter().filter(|(_, it)| it.voters == *voters);
    let agreeing = BTreeSet::from_iter(agreeing.map(|((node, _), _)| node)).len();
    !known.eq(voters) && agreeing >= 2 && agreeing + usize::from(me.is_some()) >= majority(voters.len())
}

impl Learner {
    /// Returns the message, unless it is held back for [`Self::take_vetted`] or is an answer for this module.
    pub fn vet(&mut self, now: Time, from: Peer, message: Message) -> Option<Message> {
        let Peer::Node(node) = from else { return Some(message) };
        let sender = (node, message.link_serial.or(message.serial()).unwrap_or_default());
        if let Body::Statement(Statement::Testimony(testimony)) = message.body {
            let is_other = Some(node) != self.config().node() && !self.state().has_revoked(node, sender.1);
            if is_other && testimony.asked <= now {
                self.vetting.answers.insert(sender, testimony);
            }
            return None;
        }
        if !self.doubts_peers(now) || !message.body.would_extend(self.position()) {
            return Some(message);
        }
        let held = self.vetting.held.entry(sender).or_default();
        held.push_back((now, message));
        held.drain(..held.len().saturating_sub(MAX_HELD_PER_SENDER));
        None
    }

    /// The held messages whose senders are now believed. Asks about the others.
    pub fn take_vetted(&mut self, now: Time) -> Vec<(Peer, Message)> {
        self.vetting.forget_old(now);
        let (doubts, me) = (self.doubts_peers(now), self.config().node());
        let (vetting, state) = (&mut self.vetting, self.applied.state());
        let has_waited = vetting.answers.values().any(|it| now - it.asked >= PATIENCE);
        let mut vetted = Vec::new();
        for sender in Vec::from_iter(vetting.held.keys().copied()) {
            if !doubts || vetting.believes(sender, me, state, has_waited) {
                let messages = vetting.held.remove(&sender).into_iter().flatten();
                vetted.extend(messages.map(|(_, message)| (Peer::Node(sender.0), message)));
            }
        }
        if vetting.held.is_empty() {
            vetting.ask_at = None;
        } else if vetting.ask_at.is_none_or(|at| at <= now) {
            vetting.ask_at = Some(now + PATIENCE);
            self.ask_witnesses(now);
        }
        vetted
    }

    /// This node's answer to a process that has installed the log up to `after`.
    pub fn testimony(&self, now: Time, asked: Time, after: Position) -> Testimony {
        let state = self.state();
        let voters = state.voters().filter_map(|voter| state.member(voter));
        Testimony {
            asked,
            has_lease: now < self.lease_until(),
            revoked: state.nodes_revoked_after(after).collect(),
            voters: voters.map(|member| member.address.clone()).collect(),
        }
    }

    /// Whether this process may have missed a revocation for longer than a lease. Call this before the lease grows too.
    pub(crate) fn doubts_peers(&mut self, now: Time) -> bool {
        let is_new = self.vetting.began_blank && self.lease_until() == Time::ZERO;
        let has_witnesses = self.state().voters().len() >= 3;
        if now >= self.lease_until() && has_witnesses && !is_new {
            self.vetting.doubts_until = now + AFTERMATH;
        }
        now < self.vetting.doubts_until
    }

    /// Asks the voters, the grantors and the senders. All those voters may be gone, so it also asks any others that an answer names.
    fn ask_witnesses(&mut self, now: Time) {
        let (state, me) = (self.applied.state(), self.config().node());
        let request = Request::Testimony { asked: now, after: state.position() };
        let senders =
            self.vetting.held.keys().map(|&(node, _)| node).filter(|&node| !state.is_listener(node));
        for node in state.listeners().chain(senders).filter(|&node| Some(node) != me) {
            self.outbox.send_to_node(node, request.clone());
        }
        let mut named = BTreeSet::new();
        named.extend(self.vetting.answers.values().flat_map(|it| it.voters.iter().take(MAX_NAMED)));
        for member in state.voters().filter_map(|voter| state.member(voter)) {
            named.remove(&member.address);
        }
        for address in named {
            self.outbox.push(Output::Contact { address: address.clone(), message: request.clone().into() });
        }
    }
}
