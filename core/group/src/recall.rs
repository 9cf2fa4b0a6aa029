//! The leader calls on the members that are `Out`, one at a time.
//!
//! A node that returns asks its contacts and the members that it knows. If all of those have gone
//! meanwhile, it can only wait to be found.

use std::time::Duration;

use paddock_membership::{Intent, MemberState, State};
use paddock_types::{NodeId, Time};

use crate::message::Request;
use crate::output::Outbox;

const GAP: Duration = Duration::from_secs(2);

pub(crate) struct Recall {
    last: Option<NodeId>,
    /// Never, unless this seat leads.
    due: Time,
}

impl Recall {
    pub(crate) fn new() -> Self {
        Self { last: None, due: Time::NEVER }
    }

    pub(crate) fn poll(&mut self, now: Time, state: &State, leads: bool, outbox: &mut Outbox) {
        if leads && now >= self.due {
            let missed = || {
                let members = state.members();
                members.filter(|(_, it)| it.state == MemberState::Out && it.intent != Intent::Remove)
            };
            let next = missed().find(|&(node, _)| Some(node) > self.last).or_else(|| missed().next());
            (self.last, self.due) = (next.map(|(node, _)| node), Time::NEVER);
            if let Some(node) = self.last {
                // Whoever is asked for what follows a position that it lacks, fetches that from the asker.
                outbox.tell(node, Request::Fetch { after: state.position(), follow: false });
            }
        }
        self.due = if leads { self.due.min(now + GAP) } else { Time::NEVER };
    }

    pub(crate) fn deadline(&self) -> Time {
        self.due
    }
}
