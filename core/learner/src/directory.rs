//! The addresses that a process knows of besides those in its configuration and its state (address rule).
//!
//! - *Learned* addresses are the voters of an earlier start, or of a state that is not confirmed yet. The process asks
//!   there with their anchor, so only that history answers.
//! - *Moved* nodes run where the log does not have them yet, as new hosts do after the loss of most voters. They must
//!   find each other to elect the leader that records their addresses. So each names its address, and whoever takes
//!   its messages passes that on to the others.

use std::collections::BTreeMap;
use std::time::Duration;

use paddock_contacts::{Anchor, Learned};
use paddock_membership::State;
use paddock_types::{GatewayId, NodeId, Peer, Position, Time};

use crate::addresses::last_change_of_address;
use crate::codec::Audience;
use crate::message::Request;
use crate::{Learner, Message, Output};

/// The configured contacts are given this long to answer first.
const LEARNED_DELAY: Duration = Duration::from_millis(50);
const ASK_INTERVAL: Duration = Duration::from_millis(400);

#[derive(Default)]
pub(crate) struct Directory {
    /// Empty once the process has had a lease.
    learned: BTreeMap<String, Anchor>,
    /// The moved nodes that this one has heard, each with the serial of its credential.
    heard: BTreeMap<NodeId, (String, u64)>,
    /// The moved voters of which other nodes have told this one, which has moved too.
    told: BTreeMap<NodeId, String>,
    /// `None` while there is nobody to ask.
    ask_at: Option<Time>,
    /// On a gateway: the anchor that came with its excerpt.
    pub(crate) excerpt_anchor: Anchor,
}

impl Directory {
    /// A copy that dialed the node's recorded address instead would reach the original.
    pub(crate) fn address_of(&self, node: NodeId) -> Option<&str> {
        self.heard.get(&node).map(|(address, _)| address.as_str())
    }

    pub(crate) fn deadline(&self) -> Time {
        self.ask_at.unwrap_or(Time::NEVER)
    }
}

impl Learner {
    /// Has the process also ask at these addresses, until it has a lease.
    pub fn add_learned(&mut self, Learned { addresses, anchor }: Learned) {
        for address in addresses {
            if !self.config().contacts.contains(&address) {
                self.directory.learned.entry(address).or_insert(anchor);
            }
        }
    }

    /// What the host should keep for its next start.
    ///
    /// `None` until the state shows this very process. An earlier one can be as old as the cluster, and name a single voter.
    /// `None` too on a sole voter, which may be a first node that was restored, and needs the others to stop it.
    pub fn learned(&self) -> Option<Learned> {
        let (state, config) = (self.state(), self.config());
        let is_shown = match config.node() {
            Some(node) => state.has_arrived(node, config.session),
            None => state.gateway(GatewayId::of(&config.name)).is_some_and(|it| it.session == config.session),
        };
        let has_others = state.voters().any(|voter| Some(voter) != config.node());
        (is_shown && has_others).then(|| voters_of(state, self.anchor()))
    }

    pub(crate) fn anchor(&self) -> Anchor {
        if self.config().node().is_some() {
            last_change_of_address(self.state())
        } else {
            self.directory.excerpt_anchor
        }
    }

    /// Call this with each message that is taken from a node.
    pub(crate) fn hear_of_moves(&mut self, from: NodeId, message: &Message) {
        let serial = message.link_serial.or(message.serial()).unwrap_or_default();
        self.directory.heard.remove(&from);
        for (node, address) in &message.moved {
            if *node == from {
                self.directory.heard.insert(from, (address.clone(), serial));
            } else if self.unrecorded_address().is_some() && self.state().is_voter(*node) {
                self.directory.told.insert(*node, address.clone());
            }
        }
    }

    /// Adds what the receiver must be told of addresses.
    pub(crate) fn add_addresses(&self, output: &mut Output) {
        let (Output::Send { message, .. } | Output::Contact { message, .. }) = output else { return };
        message.moved.extend(self.config().node().zip(self.unrecorded_address().map(str::to_owned)));
        match output {
            Output::Send { to: Peer::Node(to), message } if self.directory.heard.contains_key(to) => {
                for voter in self.state().voters().filter(|voter| voter != to) {
                    message.moved.extend(self.directory.address_of(voter).map(|it| (voter, it.to_owned())));
                }
            }
            Output::Contact { address, message } if self.applied.is_blank() => {
                let anchor = self.directory.learned.get(address).filter(|it| it.position > Position(0));
                if let (Some(&anchor), Some(provenance)) = (anchor, &mut message.provenance) {
                    provenance.set_anchor(anchor);
                    // Only a cluster in format 4 or later has an anchor.
                    message.audience = Audience::Upgraded;
                }
            }
            _ => {}
        }
    }

    /// Asks for new entries at each address that the state does not have. That also makes a link to the node there.
    pub(crate) fn ask_directory(&mut self, now: Time) {
        let (has_moved, has_lease) = (self.unrecorded_address().is_some(), now < self.lease_until());
        let (state, directory) = (self.applied.state(), &mut self.directory);
        let is_unrecorded =
            |node, address: &String| state.member(node).is_some_and(|it| it.address != *address);
        directory.heard.retain(|&node, (address, serial)| {
            is_unrecorded(node, address) && !state.has_revoked(node, *serial)
        });
        directory.told.retain(|&node, address| has_moved && is_unrecorded(node, address));
        if has_lease {
            directory.learned.clear();
        }
        let voters = || state.voters().filter_map(|voter| state.member(voter));
        let learned = directory.learned.keys().filter(|&address| voters().all(|it| it.address != *address));
        let addresses = Vec::from_iter(learned.chain(directory.told.values()));
        if addresses.is_empty() {
            directory.ask_at = None;
        } else if now >= *directory.ask_at.get_or_insert(now + LEARNED_DELAY) {
            directory.ask_at = Some(now + ASK_INTERVAL);
            for address in addresses {
                let message = Request::Fetch { after: state.position(), subscribe: false }.into();
                self.outbox.push(Output::Contact { address: address.clone(), message });
            }
        }
    }
}

pub(crate) fn voters_of(state: &State, anchor: Anchor) -> Learned {
    let voters = state.voters().filter_map(|voter| state.member(voter));
    Learned { addresses: voters.map(|member| member.address.clone()).collect(), anchor }
}
