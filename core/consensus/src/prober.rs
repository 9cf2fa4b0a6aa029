//! The leader calls on the members that are `Out`, and on those of its contacts that are not members, one at a time.
//!
//! A node that joins or returns asks its contacts and the members that it knows. If all of those have gone
//! meanwhile, it can only wait to be found.

use std::collections::VecDeque;
use std::time::Duration;

use paddock_membership::{Intent, MemberState, State};
use paddock_types::{NodeId, Time};

use crate::message::Request;
use crate::output::Outbox;
use crate::{Config, Output};

const GAP: Duration = Duration::from_secs(2);

pub(crate) struct Recall {
    last: Option<NodeId>,
    /// The next one to be called comes first.
    contacts: VecDeque<String>,
    /// Never, unless this voter leads.
    due: Time,
}

impl Recall {
    pub(crate) fn new(config: &Config) -> Self {
        Self { last: None, contacts: config.contacts.iter().cloned().collect(), due: Time::NEVER }
    }

    pub(crate) fn poll(&mut self, now: Time, state: &State, leads: bool, outbox: &mut Outbox) {
        if leads && now >= self.due {
            let missed = || {
                let members = state.members();
                members.filter(|(_, it)| it.state == MemberState::Out && it.intent != Intent::Remove)
            };
            let next = missed().find(|&(node, _)| Some(node) > self.last).or_else(|| missed().next());
            (self.last, self.due) = (next.map(|(node, _)| node), Time::NEVER);
            // Whoever is asked for what follows a position that it lacks, fetches that from the asker.
            let fetch = Request::Fetch { after: state.position(), follow: false };
            if let Some(node) = self.last {
                outbox.tell(node, fetch.clone());
            }
            let is_unknown = |address: &String| state.members().all(|(_, it)| it.address != *address);
            if let Some(next) = self.contacts.iter().position(is_unknown) {
                outbox.push(Output::Contact { address: self.contacts[next].clone(), message: fetch.into() });
                self.contacts.rotate_left(next + 1);
            }
        }
        self.due = if leads { self.due.min(now + GAP) } else { Time::NEVER };
    }

    pub(crate) fn deadline(&self) -> Time {
        self.due
    }
}
