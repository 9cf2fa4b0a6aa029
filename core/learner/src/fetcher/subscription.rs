//! Subscribes to one voter, the *source*, which then pushes new entries to this process. A source that does
//! not confirm the subscription is replaced by the next voter.
//!
//! A gateway's new source has to cut its excerpt anew, which takes long if hundreds come at once. So in a large cluster
//! each gateway has its own order of the voters, by a hash. The gateways of a voter that dies then spread over all the
//! others, and a change of the voters moves no other gateways.

use std::time::Duration;

use paddock_membership::State;
use paddock_types::{NodeId, Position, Time};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Outbox;
use crate::message::Request;

/// Well within the five seconds after which a voter forgets a subscriber.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(2);
const REPLY_TIMEOUT: Duration = Duration::from_millis(200);
/// The same for each member, if that is longer. A large cluster's entries keep a process from reading the reply in time.
/// Each voter that it then tried would send it every entry for seconds.
const REPLY_TIMEOUT_PER_MEMBER: Duration = Duration::from_millis(2);
/// The wait before trying the next voter after a link has failed. It doubles with each voter that fails in a
/// row.
const RECONNECT_DELAY: Duration = Duration::from_millis(5);
/// A cluster with so many processes counts as large.
const MANY_PROCESSES: usize = 64;

pub(super) struct Subscription {
    /// A random number, which says with which voter this process begins.
    spread: usize,
    /// How many voters it has passed over since.
    turn: usize,
    source: Option<NodeId>,
    /// When to subscribe again: to the same voter if it has answered, and otherwise to the next.
    due: Time,
    answered: bool,
    /// How many voters in a row have not answered.
    misses: u32,
    /// What this process had installed when it last subscribed, and the time before. A voter that is still
    /// behind the second is probably cut off from the leader, so its answer does not count.
    asked_after: [Position; 2],
}

impl Subscription {
    pub(super) fn new(spread: usize) -> Self {
        Self {
            spread,
            turn: 0,
            source: None,
            due: Time::NEVER,
            answered: true,
            misses: 0,
            asked_after: Default::default(),
        }
    }

    pub(super) fn voter(&self, state: &State, me: Option<NodeId>, nth: usize) -> Option<NodeId> {
        let others = state.voters().filter(|&voter| Some(voter) != me);
        self.nth_of(others.collect(), nth, has_own_order(state, me))
    }

    pub(super) fn answered(&mut self, now: Time, from: NodeId, head: Position) {
        if self.source == Some(from) && !self.answered && head >= self.asked_after[1] {
            (self.answered, self.misses, self.due) = (true, 0, now + RENEWAL_INTERVAL);
        }
    }

    /// Finds out soon whether the source still answers.
    pub(super) fn renew(&mut self, now: Time) {
        if self.source.is_some() && self.answered {
            self.due = now;
        }
    }

    pub(super) fn start_over(&mut self, now: Time) {
        if self.source.is_some() {
            (self.due, self.misses) = (now, 0);
        }
    }

    pub(super) fn disconnected(&mut self, now: Time, node: NodeId) {
        if self.source == Some(node) {
            self.answered = false;
            self.due = self.due.min(now + RECONNECT_DELAY * (1 << self.misses.min(6)));
        }
    }

    /// Returns whether the source has changed.
    pub(super) fn poll(
        &mut self,
        now: Time,
        state: &State,
        me: Option<NodeId>,
        needed: bool,
        outbox: &mut Outbox,
    ) -> bool {
        if now >= self.due && !self.answered {
            (self.turn, self.misses) = (self.turn + 1, self.misses + 1);
        } else if has_own_order(state, me) && self.voter(state, me, 0) != self.source {
            // The voters have changed, and those that this gateway has passed over are probably gone.
            self.turn = 0;
        }
        let wanted = self.voter(state, me, 0).filter(|_| needed);
        let changed = std::mem::replace(&mut self.source, wanted) != wanted;
        match wanted {
            Some(voter) if changed || now >= self.due => {
                outbox.send_to_node(voter, Request::Fetch { after: state.position(), subscribe: true });
                self.asked_after = [state.position(), self.asked_after[0]];
                let members = state.paced_nodes();
                let least = RENEWAL_INTERVAL.min(REPLY_TIMEOUT_PER_MEMBER * members);
                let timeout = least.max(REPLY_TIMEOUT * (1 + self.misses.min(12) / 4));
                (self.answered, self.due) = (false, now + timeout);
            }
            Some(_) => {}
            None => (self.answered, self.due) = (true, Time::NEVER),
        }
        changed
    }

    pub(super) fn deadline(&self) -> Time {
        self.due
    }

    fn nth_of(&self, mut voters: Vec<NodeId>, nth: usize, has_own_order: bool) -> Option<NodeId> {
        let first = if has_own_order {
            voters.sort_by_key(|voter| xxh3_64_with_seed(&voter.0.to_le_bytes(), self.spread as u64));
            0
        } else {
            self.spread
        };
        Some(voters[(first + self.turn + nth).checked_rem(voters.len())?])
    }
}

fn has_own_order(state: &State, me: Option<NodeId>) -> bool {
    me.is_none() && state.paced_processes() >= MANY_PROCESSES
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn a_voter_s_gateways_spread_over_the_others_and_no_other_gateway_moves() {
        let voters = Vec::from_iter((1..=8).map(|number| NodeId::of(&format!("n{number}"))));
        let mut taken_over = BTreeMap::<_, usize>::new();
        for subscription in (0..1000).map(Subscription::new) {
            let [source, next] = [0, 1].map(|nth| subscription.nth_of(voters.clone(), nth, true));
            let without_the_first = subscription.nth_of(voters[1..].to_vec(), 0, true);
            if source == Some(voters[0]) {
                assert_eq!(without_the_first, next);
                *taken_over.entry(next).or_default() += 1;
            } else {
                assert_eq!(without_the_first, source);
            }
        }
        assert!(taken_over.len() == 7 && taken_over.values().all(|&count| count < 36), "{taken_over:?}");
    }
}
