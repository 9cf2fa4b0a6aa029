//! The leader probes the members that are `Out`, and those of its contacts that are not members, one of each
//! at a time.
//!
//! A node that joins or rejoins asks its contacts and the members that it knows of. If all of those have gone
//! meanwhile, the node can only wait to be found.

use std::collections::VecDeque;
use std::time::Duration;

use paddock_membership::{Intent, MemberState, State};
use paddock_types::{NodeId, Time};

use paddock_learner::Outbox;
use paddock_learner::Output;
use paddock_learner::message::Request;

use crate::Config;

const PROBE_INTERVAL: Duration = Duration::from_secs(2);

pub(crate) struct Prober {
    /// The member that was probed last.
    last: Option<NodeId>,
    /// The next one to be probed comes first.
    contacts: VecDeque<String>,
    /// `Time::NEVER` unless this node leads.
    due: Time,
}

impl Prober {
    pub(crate) fn new(config: &Config) -> Self {
        Self { last: None, contacts: config.contacts.iter().cloned().collect(), due: Time::NEVER }
    }

    pub(crate) fn poll(&mut self, now: Time, state: &State, leads: bool, outbox: &mut Outbox) {
        if leads && now >= self.due {
            let out_members = || {
                let members = state.members();
                members.filter(|(_, it)| it.state == MemberState::Out && it.intent != Intent::Remove)
            };
            let next =
                out_members().find(|&(node, _)| Some(node) > self.last).or_else(|| out_members().next());
            (self.last, self.due) = (next.map(|(node, _)| node), Time::NEVER);
            // A node that is asked for what follows a position that it lacks fetches that position from the
            // asker.
            let fetch = Request::Fetch { after: state.position(), subscribe: false };
            if let Some(node) = self.last {
                outbox.send_to_node(node, fetch.clone());
            }
            let is_unknown = |address: &String| state.members().all(|(_, it)| it.address != *address);
            if let Some(next) = self.contacts.iter().position(is_unknown) {
                outbox.push(Output::Contact { address: self.contacts[next].clone(), message: fetch.into() });
                self.contacts.rotate_left(next + 1);
            }
        }
        self.due = if leads { self.due.min(now + PROBE_INTERVAL) } else { Time::NEVER };
    }

    pub(crate) fn deadline(&self) -> Time {
        self.due
    }
}
