//! The simulated network, which decides whether, when and how often a message arrives. It never looks inside a
//! message.

use std::collections::BTreeMap;
use std::time::Duration;

use paddock_types::Time;

use crate::host::HostId;
use crate::rng::Rng;

#[derive(Debug, Default)]
pub(crate) struct Network {
    pub(crate) conditions: Conditions,
    pub(crate) link_faults: Vec<LinkFault>,
    /// The links of limited rate, each by the host and the lane whose data it carries.
    pub(crate) slow_links: BTreeMap<(HostId, Lane), SlowLink>,
    /// The nodes that can handle only so much data in a second, whether they take it in or give it out.
    pub(crate) slow_nodes: BTreeMap<HostId, Bottleneck>,
    /// How much longer each message of the guests' lane takes to reach these nodes.
    pub(crate) distances: BTreeMap<HostId, Duration>,
}

/// The two directions of a link of limited rate.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SlowLink {
    pub(crate) requests: Bottleneck,
    pub(crate) replies: Bottleneck,
}

/// Carries one message after another, and queues the rest.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Bottleneck {
    bytes_per_second: u64,
    free_at: Time,
    pub(crate) carried_bytes: u64,
}

impl Bottleneck {
    pub(crate) fn new(bytes_per_second: u64) -> Self {
        Self { bytes_per_second, free_at: Time::ZERO, carried_bytes: 0 }
    }

    /// Queues a message, and returns how long it takes to get through.
    pub(crate) fn carry(&mut self, now: Time, bytes: usize) -> Duration {
        let sending = Duration::from_micros(bytes as u64 * 1_000_000 / self.bytes_per_second);
        self.free_at = self.free_at.max(now) + sending;
        self.carried_bytes += bytes as u64;
        self.free_at - now
    }
}

/// The background conditions that apply to every message. Each probability is given as one in so many, and 0 means
/// never.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Conditions {
    /// The longest usual delay. Each message draws its own delay, so messages can overtake each other.
    pub(crate) latency: Duration,
    pub(crate) loss: u32,
    pub(crate) duplication: u32,
    /// The probability that a message takes much longer than `latency`.
    pub(crate) long_delay: u32,
    /// The longest extra delay of such a message, or of a duplicate.
    pub(crate) max_long_delay: Duration,
}

/// The kinds of connection between two processes. Each can fail independently of the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Lane {
    Control,
    Liveness,
    /// Requests of gateways, and their replies.
    Guest,
    /// Requests of replicas, and their replies.
    Resync,
}

impl Lane {
    pub(crate) const ALL: &[Self] = &[Self::Control, Self::Liveness, Self::Guest, Self::Resync];
}

/// Drops or delays what some hosts send to some others.
#[derive(Clone, Debug)]
pub(crate) struct LinkFault {
    /// Identifies the fault to [`Network::clear`].
    pub(crate) name: u64,
    pub(crate) from: Vec<HostId>,
    pub(crate) to: Vec<HostId>,
    pub(crate) lanes: &'static [Lane],
    /// The longest extra delay. `None` drops every message.
    pub(crate) delay: Option<Duration>,
}

/// What becomes of one message.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Delivery {
    /// Dropped by a [`LinkFault`].
    Blocked,
    /// Dropped at random.
    Lost,
    Arrives(Duration),
    Delayed(Duration),
    ArrivesTwice(Duration, Duration),
}

impl Network {
    pub(crate) fn delivery(&self, from: HostId, to: HostId, lane: Lane, rng: &mut Rng) -> Delivery {
        let conditions = self.conditions;
        let mut delay = conditions.latency / 8 + rng.up_to(conditions.latency);
        for link_fault in self.link_faults.iter().filter(|link_fault| link_fault.affects(from, to, lane)) {
            let Some(longest) = link_fault.delay else { return Delivery::Blocked };
            delay += rng.up_to(longest);
        }
        delay += self.distances.get(&to).filter(|_| lane == Lane::Guest).copied().unwrap_or_default();
        if rng.one_in(conditions.loss) {
            Delivery::Lost
        } else if rng.one_in(conditions.long_delay) {
            Delivery::Delayed(delay + rng.any_scale(conditions.max_long_delay))
        } else if rng.one_in(conditions.duplication) {
            Delivery::ArrivesTwice(delay, delay + rng.any_scale(conditions.max_long_delay))
        } else {
            Delivery::Arrives(delay)
        }
    }

    pub(crate) fn blocks(&self, from: HostId, to: HostId, lane: Lane) -> bool {
        self.link_faults.iter().any(|it| it.delay.is_none() && it.affects(from, to, lane))
    }

    /// Limits the rate of a gateway's requests and their replies, or of the replies to a node's resyncs.
    pub(crate) fn limit(&mut self, host: HostId, lane: Lane, bytes_per_second: u64) {
        let bottleneck = Bottleneck::new(bytes_per_second);
        self.slow_links.insert((host, lane), SlowLink { requests: bottleneck, replies: bottleneck });
    }

    pub(crate) fn clear(&mut self, name: u64) {
        self.link_faults.retain(|link_fault| link_fault.name != name);
    }

    /// Ends every network fault. From now on each message arrives exactly once, within the usual latency.
    pub(crate) fn heal(&mut self) {
        *self = Self {
            conditions: Conditions { latency: self.conditions.latency, ..Conditions::default() },
            ..Self::default()
        };
    }
}

impl LinkFault {
    pub(crate) fn affects(&self, from: HostId, to: HostId, lane: Lane) -> bool {
        from != to && self.lanes.contains(&lane) && self.from.contains(&from) && self.to.contains(&to)
    }
}
