//! The leader probes the members that are `Out`, and those of its contacts that are not members, one of each
//! at a time.
//!
//! A node that joins or rejoins asks its contacts and the members that it knows of. If all of those have gone
//! meanwhile, the node can only wait to be found.
//!
//! After a forced quorum the other voters probe too, and also each other. A history that was given up may need
//! the word of two nodes to stop, and might otherwise hear none but the leader.

use std::collections::VecDeque;
use std::time::Duration;

use paddock_membership::{Era, Intent, Member, MemberState, State};
use paddock_types::{NodeId, Time};

use paddock_learner::Outbox;
use paddock_learner::Output;
use paddock_learner::message::Request;

use crate::Config;

const PROBE_INTERVAL: Duration = Duration::from_secs(2);

pub(crate) struct Prober {
    me: NodeId,
    /// The member that was probed last.
    last: Option<NodeId>,
    /// The next one to be probed comes first.
    contacts: VecDeque<String>,
    /// `Time::NEVER` unless this node probes.
    due: Time,
}

impl Prober {
    pub(crate) fn new(me: NodeId, config: &Config) -> Self {
        Self { me, last: None, contacts: config.contacts.iter().cloned().collect(), due: Time::NEVER }
    }

    /// `leader` is `None` unless this node is a voter that hears one.
    pub(crate) fn poll(&mut self, now: Time, state: &State, leader: Option<NodeId>, outbox: &mut Outbox) {
        let Some(leader) = leader.filter(|&it| it == self.me || state.era() > Era::default()) else {
            self.due = Time::NEVER;
            return;
        };
        if now >= self.due {
            self.due = Time::NEVER;
            self.probe(state, leader, outbox);
        }
        self.due = self.due.min(now + PROBE_INTERVAL);
    }

    fn probe(&mut self, state: &State, leader: NodeId, outbox: &mut Outbox) {
        let leads = leader == self.me;
        let is_sought = |&(node, member): &(NodeId, &Member)| {
            let is_out = member.state == MemberState::Out && member.intent != Intent::Remove;
            ![self.me, leader].contains(&node) && (is_out || (!leads && state.is_voter(node)))
        };
        let sought = || state.members().filter(is_sought).map(|(node, _)| node);
        self.last = sought().find(|&node| Some(node) > self.last).or_else(|| sought().next());
        // A node that is asked for what follows a position that it lacks fetches that position from the asker.
        let fetch = Request::Fetch { after: state.position(), subscribe: false };
        if let Some(node) = self.last {
            outbox.send_to_node(node, fetch.clone());
        }
        let is_unknown = |address: &String| state.members().all(|(_, it)| it.address != *address);
        if leads && let Some(next) = self.contacts.iter().position(is_unknown) {
            outbox.push(Output::Contact { address: self.contacts[next].clone(), message: fetch.into() });
            self.contacts.rotate_left(next + 1);
        }
    }

    pub(crate) fn deadline(&self) -> Time {
        self.due
    }
}
