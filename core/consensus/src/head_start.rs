//! Gives a new epoch a head start over the leader's plans.
//!
//! An epoch is what makes the balancer review the slots, which takes a large cluster's leader up to 80 ms. The guests of the
//! gateways that it feeds would wait for all of that.

use std::time::Duration;

use paddock_types::Time;

/// Gateways can keep the feeder busy, and must not hold the log up for longer.
const LIMIT: Duration = Duration::from_millis(100);
/// The driver sends what it has only once there is nothing more to do.
const SENDING: Duration = Duration::from_micros(200);

#[derive(Default)]
pub(crate) struct HeadStart {
    until: Option<Time>,
}

impl HeadStart {
    pub(crate) fn begin(&mut self, now: Time) {
        self.until = Some(now + LIMIT);
    }

    /// Whether the plans must wait. Ask before the feeder's turn: `now` knows nothing of how long that takes.
    pub(crate) fn lasts(&mut self, now: Time, is_feeding: bool) -> bool {
        let until = self.until.filter(|&until| now < until);
        self.until = until.map(|until| if is_feeding { until } else { until.min(now + SENDING) });
        self.until.is_some()
    }

    pub(crate) fn end(&self) -> Option<Time> {
        self.until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn plans_wait_until_the_last_excerpt_has_left_but_not_for_ever() {
        let (mut head_start, fed_at) = (HeadStart::default(), Time::ZERO + LIMIT / 2);
        assert!(!head_start.lasts(Time::ZERO, true));

        head_start.begin(Time::ZERO);
        assert!(head_start.lasts(Time::ZERO, true) && head_start.lasts(fed_at, false));
        assert_eq!(head_start.end(), Some(fed_at + SENDING));
        assert!(!head_start.lasts(fed_at + SENDING, false));

        head_start.begin(Time::ZERO);
        assert!(!head_start.lasts(Time::ZERO + LIMIT, true));
    }
}
