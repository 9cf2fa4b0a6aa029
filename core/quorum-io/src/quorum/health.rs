//! The gateway's own opinion of a replica, formed from its answers long before the cluster's failure detector
//! has one.
//!
//! This opinion only steers requests. A wrong one costs time, and never changes what counts as a quorum.

use std::time::Duration;

use paddock_gateway_types::Context;

/// How a replica has been answering. Any answer makes it `Responsive` again, except a refusal to serve at
/// all.
///
/// ```text
/// Responsive ─► Overdue ─► PingOverdue
///      └───────────┴─► Down ─► Failed ◄─┘
/// ```
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Health {
    #[default]
    Responsive,
    /// A request has passed the hedge delay, and nothing has been answered since. Reads prefer other
    /// replicas.
    Overdue,
    /// The same is true of a ping.
    PingOverdue,
    /// The replica has been silent for long, or its connection broke. It is sent only pings. One dropped
    /// request can cause this, so operations that need the replica do not count as stalled yet.
    Down,
    /// The replica is down and has not served a ping either, or says that it is not serving.
    Failed,
}

impl Health {
    pub(super) fn is_down(self) -> bool {
        matches!(self, Self::Down | Self::Failed)
    }

    pub(super) fn mark_overdue(&mut self, is_ping: bool) {
        *self = match *self {
            Self::Responsive | Self::Overdue if is_ping => Self::PingOverdue,
            Self::Down if is_ping => Self::Failed,
            Self::Responsive => Self::Overdue,
            unchanged => unchanged,
        };
    }

    pub(super) fn mark_down(&mut self) {
        *self = match *self {
            Self::Responsive | Self::Overdue | Self::Down => Self::Down,
            Self::PingOverdue | Self::Failed => Self::Failed,
        };
    }
}

/// A running estimate of how long replies take: a moving mean plus four deviations, as TCP computes its
/// retransmission timeout (RFC 6298).
#[derive(Debug, Default)]
pub(super) struct Latency {
    mean_nanos: u64,
    deviation_nanos: u64,
}

impl Latency {
    /// Replies come in bursts, so the estimate must remember more than one burst.
    const MEMORY: u64 = 64;

    pub(super) fn observe(&mut self, took: Duration) {
        let nanos = u64::try_from(took.as_nanos()).unwrap_or(u64::MAX);
        let blend = |old: u64, new: u64| old - old / Self::MEMORY + new / Self::MEMORY;
        self.deviation_nanos = blend(self.deviation_nanos, nanos.abs_diff(self.mean_nanos));
        self.mean_nanos = blend(self.mean_nanos, nanos);
    }

    pub(super) fn hedge_delay(&self, cx: &Context) -> Duration {
        // Rounded to whole microseconds, which is the unit of `Time`. Otherwise a deadline could be rounded
        // down to just before the request is overdue, and the gateway would spin.
        let usual = Duration::from_micros((self.mean_nanos + 4 * self.deviation_nanos) / 1000);
        usual.clamp(cx.tuning.hedge_min, cx.tuning.hedge_max)
    }
}
