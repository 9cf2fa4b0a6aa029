//! The proposals that wait at a voter for their place in the order.
//!
//! Nodes are trusted and gateways are not. Whatever a gateway sends, it takes no room from the nodes, which
//! carry the operator's commands, and no more than an equal share from the other gateways.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use paddock_membership::{Event, Proposal, ProposalId};
use paddock_types::{GatewayId, RateLimit, RateLimiter, Time};

use crate::proposer::WINDOW;

/// How many proposals of the nodes may wait. The gateways divide as many again among themselves.
const MOST_WAITING: usize = 16_384;

/// Each hello and goodbye of a gateway visits every disk that its host has, in every process.
const RESTARTS: RateLimit = RateLimit { burst: 64, gap: Duration::from_millis(100) };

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
}

pub(crate) struct ProposalQueue {
    limit: RateLimit,
    waiting: Vec<Waiting>,
    counts: BTreeMap<Origin, usize>,
    /// Those that wait or are in the entry in flight. Ids are easy to guess, so without the origin a gateway
    /// could have another's proposal dropped as a repeat of its own.
    known: BTreeSet<(ProposalId, Origin)>,
    /// Every process stores and applies every entry, so a gateway must not make them as fast as the voters can.
    limiter: RateLimiter,
    restarts: RateLimiter,
}

impl ProposalQueue {
    pub(crate) fn new(limit: RateLimit) -> Self {
        let (waiting, counts, known, limiter, restarts) = Default::default();
        Self { limit, waiting, counts, known, limiter, restarts }
    }

    /// Drops a repeat, and whatever exceeds its origin's quota. A proposer sends again what is not ordered.
    pub(crate) fn submit(&mut self, now: Time, origin: Origin, proposal: Proposal) {
        if self.known.contains(&(proposal.id, origin)) || !self.has_room_for(origin) {
            return;
        }
        if let Origin::Gateway(gateway) = origin
            && !self.charge(now, gateway, &proposal.event)
        {
            return;
        }
        self.push(now, origin, proposal);
    }

    /// Adds one of the leader's own proposals, for which there is always room. A new plan of the balancer takes the
    /// place of one that still waits, since it has all that is left of that. Otherwise, whenever plans come
    /// faster than epochs, each would wait behind ever more old ones.
    pub(crate) fn initiate(&mut self, now: Time, proposal: Proposal) {
        let is_plan = |proposal: &Proposal| matches!(proposal.event, Event::Rebalance(_));
        if is_plan(&proposal)
            && let Some(old) = self.waiting.iter_mut().find(|waiting| is_plan(&waiting.proposal))
        {
            self.known.remove(&(old.proposal.id, Origin::Nodes));
            self.known.insert((proposal.id, Origin::Nodes));
            old.proposal = proposal;
        } else {
            self.push(now, Origin::Nodes, proposal);
        }
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &Waiting> {
        self.waiting.iter()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Takes those that `wanted` accepts. It is offered all of the nodes' proposals, then the oldest of each
    /// gateway, then the second of each, and so on.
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
        let is_old = |waiting: &Waiting| now - waiting.since > span;
        if self.waiting.iter().any(is_old) {
            for Waiting { origin, proposal, .. } in self.take(is_old) {
                self.known.remove(&(proposal.id, origin));
            }
        }
    }

    pub(crate) fn ordered(&mut self, id: ProposalId) {
        let of_any_origin = (id, Origin::Nodes)..=(id, Origin::Gateway(GatewayId(u64::MAX)));
        self.known.extract_if(of_any_origin, |_| true).for_each(drop);
    }

    /// What was taken may now be lost, so a repeat of it must be accepted.
    pub(crate) fn forget_taken(&mut self) {
        self.known = self.waiting.iter().map(|waiting| (waiting.proposal.id, waiting.origin)).collect();
    }

    fn push(&mut self, since: Time, origin: Origin, proposal: Proposal) {
        self.known.insert((proposal.id, origin));
        *self.counts.entry(origin).or_default() += 1;
        self.waiting.push(Waiting { since, origin, proposal });
    }

    fn charge(&mut self, now: Time, gateway: GatewayId, event: &Event) -> bool {
        if let Event::GatewayHello { .. } | Event::GatewayGone { .. } = event {
            self.restarts.try_take(now, RESTARTS, gateway, 1)
        } else {
            self.limiter.try_take(now, self.limit, gateway, 1)
        }
    }

    fn has_room_for(&self, origin: Origin) -> bool {
        let quota = match origin {
            Origin::Nodes => MOST_WAITING,
            // A gateway that keeps the rules never has more than its window open.
            Origin::Gateway(_) => (MOST_WAITING / self.counts.len().max(1)).clamp(1, WINDOW),
        };
        self.counts.get(&origin).is_none_or(|&count| count < quota)
    }
}
