//! The proposals that wait at a voter for their place in the log.
//!
//! Nodes are trusted and gateways are not. However much a gateway sends, it cannot displace the nodes'
//! proposals, which carry the operator's commands, and it gets no more than an equal share beside the other
//! gateways.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use paddock_membership::{Event, Proposal, ProposalId};
use paddock_types::{GatewayId, RateLimit, RateLimiter, Time};

use paddock_learner::proposer::MAX_IN_FLIGHT;

/// How many proposals of the nodes may wait. The gateways divide as many again among themselves.
const MAX_WAITING: usize = 16_384;
/// A founder puts off new disks until other nodes can vote, so those must leave room for the barriers of these nodes.
const MAX_WAITING_WITH_NEW_DISK: usize = MAX_WAITING - MAX_IN_FLIGHT;

/// Each hello and goodbye of a gateway makes every process visit every disk of that gateway's host, so these
/// have a stricter limit.
const RESTART_LIMIT: RateLimit = RateLimit { burst: 64, gap: Duration::from_millis(100) };

/// Whose quota a proposal counts against. A voter that forwards a proposal keeps its origin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Origin {
    Nodes,
    Gateway(GatewayId),
}

pub(crate) struct Waiting {
    pub(crate) since: Time,
    pub(crate) origin: Origin,
    pub(crate) proposal: Proposal,
    /// This voter made it as the leader, so nobody would send it again.
    is_own: bool,
}

pub(crate) struct ProposalQueue {
    limit: RateLimit,
    waiting: Vec<Waiting>,
    counts: BTreeMap<Origin, usize>,
    /// The proposals that wait or are in the entry in flight. The origin is part of the key because ids are
    /// easy to guess: a gateway could otherwise have another's proposal dropped as a repeat of its own.
    known: BTreeSet<(ProposalId, Origin)>,
    /// Every process stores and applies every entry, so a gateway must not make entries as fast as the voters
    /// could commit them.
    limiter: RateLimiter,
    restarts: RateLimiter,
}

impl ProposalQueue {
    pub(crate) fn new(limit: RateLimit) -> Self {
        let (waiting, counts, known, limiter, restarts) = Default::default();
        Self { limit, waiting, counts, known, limiter, restarts }
    }

    /// Drops a repeat, and whatever exceeds its origin's quota. A proposer sends again whatever it does not
    /// see committed.
    pub(crate) fn submit(&mut self, now: Time, origin: Origin, proposal: Proposal) {
        if self.known.contains(&(proposal.id, origin)) || !self.is_under_quota(origin, &proposal.event) {
            return;
        }
        if let Origin::Gateway(gateway) = origin
            && !self.charge(now, gateway, &proposal.event)
        {
            return;
        }
        self.push(Waiting { since: now, origin, proposal, is_own: false });
    }

    /// Adds one of the leader's own proposals, to which no quota applies.
    ///
    /// A new plan of the balancer replaces one that still waits, because the new plan includes whatever is
    /// left of the old. Otherwise, whenever plans come faster than epochs, each would wait behind ever more
    /// old plans.
    pub(crate) fn submit_own(&mut self, now: Time, proposal: Proposal) {
        let is_plan = |proposal: &Proposal| matches!(proposal.event, Event::Rebalance(_));
        if is_plan(&proposal)
            && let Some(old) =
                self.waiting.iter_mut().find(|waiting| waiting.is_own && is_plan(&waiting.proposal))
        {
            self.known.remove(&(old.proposal.id, Origin::Nodes));
            self.known.insert((proposal.id, Origin::Nodes));
            old.proposal = proposal;
        } else {
            self.push(Waiting { since: now, origin: Origin::Nodes, proposal, is_own: true });
        }
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &Waiting> {
        self.waiting.iter()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Takes the proposals that `wanted` accepts. They are offered round-robin: all of the nodes' proposals,
    /// then the oldest of each gateway, then the second oldest of each, and so on.
    pub(crate) fn take(&mut self, mut wanted: impl FnMut(&Waiting) -> bool) -> Vec<Waiting> {
        let mut seen = BTreeMap::<Origin, usize>::new();
        self.waiting.sort_by_cached_key(|waiting| match waiting.origin {
            Origin::Nodes => 0,
            gateway => *seen.entry(gateway).and_modify(|count| *count += 1).or_insert(1),
        });
        let taken: Vec<_> = self.waiting.extract_if(.., |waiting| wanted(waiting)).collect();
        for waiting in &taken {
            *self.counts.get_mut(&waiting.origin).expect("whatever waits is counted") -= 1;
        }
        self.counts.retain(|_, count| *count > 0);
        taken
    }

    /// Drops those that have waited for longer than `span`.
    pub(crate) fn expire(&mut self, now: Time, span: Duration) {
        self.discard(|waiting| now - waiting.since > span);
    }

    /// Drops the unwanted ones, and accepts repeats of them.
    pub(crate) fn discard(&mut self, is_unwanted: impl Fn(&Waiting) -> bool) {
        if self.waiting.iter().any(&is_unwanted) {
            for Waiting { origin, proposal, .. } in self.take(is_unwanted) {
                self.known.remove(&(proposal.id, origin));
            }
        }
    }

    /// Drops all but the leader's own.
    pub(crate) fn drop_received(&mut self) {
        self.take(|waiting| !waiting.is_own);
        self.forget_taken();
    }

    /// The proposal has been applied, so a later repeat is a new proposal.
    pub(crate) fn ordered(&mut self, id: ProposalId) {
        let of_any_origin = (id, Origin::Nodes)..=(id, Origin::Gateway(GatewayId(u64::MAX)));
        while let Some(&key) = self.known.range(of_any_origin.clone()).next() {
            self.known.remove(&key);
        }
    }

    /// The proposals that were taken may have been lost, as in a change of leader, so repeats of them must be
    /// accepted.
    pub(crate) fn forget_taken(&mut self) {
        self.known = self.waiting.iter().map(|waiting| (waiting.proposal.id, waiting.origin)).collect();
    }

    pub(crate) fn check_invariants(&self) {
        assert_eq!(self.counts.values().sum::<usize>(), self.waiting.len(), "the quotas have miscounted");
    }

    fn push(&mut self, waiting: Waiting) {
        self.known.insert((waiting.proposal.id, waiting.origin));
        *self.counts.entry(waiting.origin).or_default() += 1;
        self.waiting.push(waiting);
    }

    fn charge(&mut self, now: Time, gateway: GatewayId, event: &Event) -> bool {
        if let Event::GatewayHello { .. } | Event::GatewayGone { .. } = event {
            self.restarts.try_take(now, RESTART_LIMIT, gateway, 1)
        } else {
            self.limiter.try_take(now, self.limit, gateway, 1)
        }
    }

    fn is_under_quota(&self, origin: Origin, event: &Event) -> bool {
        let quota = match origin {
            Origin::Nodes if event.creates_a_disk() => MAX_WAITING_WITH_NEW_DISK,
            Origin::Nodes => MAX_WAITING,
            // An honest gateway never has more than `MAX_IN_FLIGHT` proposals open.
            Origin::Gateway(_) => (MAX_WAITING / self.counts.len().max(1)).clamp(1, MAX_IN_FLIGHT),
        };
        self.counts.get(&origin).is_none_or(|&count| count < quota)
    }
}

#[cfg(test)]
mod tests {
    use paddock_membership::Command;
    use paddock_types::Position;

    use super::*;

    #[test]
    fn new_disks_that_a_founder_puts_off_leave_room_in_its_queue_for_a_barrier() {
        let mut queue = ProposalQueue::new(RESTART_LIMIT);
        let creations = (0..MAX_WAITING).map(|number| {
            Event::command(Command::create_disk(&format!("vm-{number}"), 1 << 20), Position(0))
        });
        for (id, event) in (0..).zip(creations.chain([Event::Barrier])) {
            queue.submit(Time::ZERO, Origin::Nodes, Proposal { id: ProposalId(id), event });
        }
        assert!(queue.iter().any(|waiting| waiting.proposal.event == Event::Barrier));
    }
}
