use std::time::Duration;

use crate::Fairness;

/// The gateway's bounds and timers. No promise depends on any of them.
#[derive(Clone, Debug)]
pub struct Tuning {
    /// A replica is late after a few times the usual latency, but never sooner or later than these.
    pub hedge_min: Duration,
    pub hedge_max: Duration,
    /// A read waits this much longer for a late replica before it turns to one that is catching up.
    pub catch_up_delay: Duration,
    /// A read of an unreconciled layer waits this long for the third replica (reconciliation rule).
    pub compare: Duration,
    /// A late replica is avoided for a few times as long as it was late, and at most this long.
    pub avoid_max: Duration,
    /// A replica that answers nothing for this long gets only pings until it does.
    pub silence: Duration,
    /// The time between pings, and between tries at a replica that refused.
    pub retry: Duration,
    /// An unanswered request is sent again after this long, then after twice as long, and so on.
    pub resend: Duration,
    /// An unanswered request is forgotten after this long.
    pub forget: Duration,
    /// The most unanswered bytes for one replica. Past it, the replica's share waits or is dropped.
    pub window_bytes: usize,
    /// Hints gather this long. Each late answer of their replica puts them off by up to `hint_delay`,
    /// and all together by at most `hint_max`.
    pub hint_min: Duration,
    pub hint_delay: Duration,
    pub hint_max: Duration,
    /// How long a refusal to open waits for what may be on its way: a disk's creation, a client's close.
    pub open_timeout: Duration,
    /// An event that has had no effect after this long is proposed again.
    pub repropose: Duration,
    /// How much of their layers all reconciliations together compare in a second.
    pub reconcile_bytes_per_second: u32,
    /// A request that has waited this long is logged, with what it waits for. `None` turns that off.
    pub slow_request: Option<Duration>,
    pub fairness: Fairness,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            hedge_min: Duration::from_millis(1),
            hedge_max: Duration::from_millis(40),
            catch_up_delay: Duration::from_millis(10),
            compare: Duration::from_millis(40),
            avoid_max: Duration::from_secs(5),
            silence: Duration::from_millis(250),
            retry: Duration::from_millis(25),
            resend: Duration::from_millis(500),
            forget: Duration::from_secs(10),
            window_bytes: 32 << 20,
            hint_min: Duration::from_millis(250),
            hint_delay: Duration::from_secs(1),
            hint_max: Duration::from_secs(10),
            open_timeout: Duration::from_millis(400),
            repropose: Duration::from_secs(1),
            reconcile_bytes_per_second: 96 << 20,
            slow_request: Some(Duration::from_secs(5)),
            fairness: Fairness::default(),
        }
    }
}
