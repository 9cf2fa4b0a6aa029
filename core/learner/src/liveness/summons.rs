//! Has processes report to the leader at once, because an operator waits for reports that are newer than a request.
//!
//! In a large cluster, regular heartbeats are two seconds apart. Only the leader has a link to every process, so the node
//! that has the request sends it a *summons*. Nothing relies on one: if it is lost, the regular heartbeats do.

use std::time::Duration;

use paddock_membership::{Feature, Format, State};
use paddock_types::{NodeId, Peer, Time};

use super::message::Body;
use super::{Liveness, heartbeat_interval};

const SUMMONS: Feature = Feature::since(Format::FOURTH);

/// However many operators wait, a process's summoned heartbeats are this far apart.
const MIN_GAP: Duration = Duration::from_millis(100);

impl Liveness {
    /// Asks the leader to have these processes send it a heartbeat.
    pub fn summon(&mut self, now: Time, leader: NodeId, peers: Vec<Peer>) {
        if self.wake(now).is_some_and(|view| view.has(SUMMONS)) {
            self.send(now, Peer::Node(leader), Body::Summons(peers));
        }
    }

    pub(super) fn pass_summons_on(&mut self, now: Time, peers: Vec<Peer>, state: &State) {
        self.summoned_until = now + heartbeat_interval(state);
        for peer in peers {
            if self.detector.record(peer).is_some() {
                self.send(now, peer, Body::Summoned);
            }
        }
    }

    pub(super) fn obey_summons(&mut self, now: Time, leader: NodeId, state: &State) {
        if state.is_voter(leader) && self.obeys_summons_from <= now {
            self.obeys_summons_from = now + MIN_GAP;
            self.send_with_silent(now, &[leader], state);
        }
    }
}
