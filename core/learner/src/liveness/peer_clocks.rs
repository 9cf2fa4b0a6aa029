//! Compares this process's clock with the voters', since a revert sets it back by the time since the snapshot.
//!
//! This needs no hardware clock. A delay in the network causes no false alarm, because a voter's two readings both lie
//! between the sending of one heartbeat and the arrival of a later reply.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use paddock_membership::State;
use paddock_types::{NodeId, Time};

use super::echoes::ClockReading;
use super::message::ReplyStamp;
use super::with_margin;
use crate::majority;

/// A live migration stops a virtual machine's clock for less than this.
pub(super) const TOLERANCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct PeerClocks {
    /// Each voter's last reading, and when the heartbeat was sent that it answered.
    readings: BTreeMap<NodeId, (ClockReading, Time)>,
    ahead: BTreeSet<NodeId>,
}

impl PeerClocks {
    /// Whether voters have counted more time between their last two replies than this process can account for. It takes
    /// as many as could elect it or grant it a lease, but never just one, whose own clock may be wrong.
    pub(super) fn show_lost_time(
        &mut self,
        now: Time,
        voter: NodeId,
        reply: ReplyStamp,
        state: &State,
    ) -> bool {
        self.ahead.remove(&voter);
        if let Some((earlier, sent)) = self.readings.insert(voter, (reply.replied, reply.sent))
            && earlier.session == reply.replied.session
            && reply.replied.at - earlier.at > with_margin(now - sent) + TOLERANCE
        {
            self.ahead.insert(voter);
        }
        self.readings.retain(|&voter, _| state.is_listener(voter));
        self.ahead.retain(|&voter| state.is_listener(voter));
        self.are_most_ahead(state.voters()) || self.are_most_ahead(state.grantors())
    }

    fn are_most_ahead(&self, listeners: impl ExactSizeIterator<Item = NodeId>) -> bool {
        let needed = (majority(listeners.len()) - 1).max(2);
        listeners.filter(|node| self.ahead.contains(node)).count() >= needed
    }
}
