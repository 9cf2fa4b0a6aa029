//! When a thread polls instead of sleeping, since waking it takes longer than serving a request.
//!
//! A guest that waits for each answer before it asks again pays for every wake-up with its rate. So the thread polls for
//! such a guest: for the nodes' replies, up to twice their usual time, and then briefly for the next request. It
//! sleeps if requests come at random or many at once, or if the nodes are so slow that a wake-up hardly counts.

use std::time::Duration;

use paddock_types::Time;

/// A request that comes this soon after the last answer is taken to have waited for it.
const MAX_PAUSE: Duration = Duration::from_micros(250);
/// Polling begins after this many such requests in a row. Requests that come at random do not make such a streak.
const MIN_STREAK: u32 = 16;
/// Any other request shortens the streak by this much instead of ending it, so that an outlier does not stop the polling.
const PENALTY: u32 = 8;
/// A guest may wait for a few requests together, such as a record and its commit.
const MAX_TOGETHER: u32 = 4;
const MAX_USUAL_LATENCY: Duration = Duration::from_millis(1);

/// How one disk's requests follow each other.
#[derive(Default)]
pub(crate) struct Rhythm {
    in_flight: u32,
    /// When the disk last became busy, or idle.
    since: Time,
    streak: u32,
    usual_latency: Duration,
}

impl Rhythm {
    /// Notes a request. Returns until when to poll for its answer.
    pub(crate) fn begin(&mut self, now: Time) -> Time {
        self.in_flight += 1;
        if self.in_flight == 1 {
            self.streak = if now - self.since <= MAX_PAUSE {
                (self.streak + 1).min(2 * MIN_STREAK)
            } else {
                self.streak.saturating_sub(PENALTY)
            };
            self.since = now;
        } else if self.in_flight > MAX_TOGETHER {
            self.streak = 0;
        }
        self.poll_for(2 * self.usual_latency)
    }

    /// Notes an answer. Returns until when to poll for the next request.
    pub(crate) fn end(&mut self, now: Time) -> Time {
        self.in_flight -= 1;
        if self.in_flight > 0 {
            return Time::ZERO;
        }
        let latency = (now - self.since).min(2 * MAX_USUAL_LATENCY);
        (self.usual_latency, self.since) = ((self.usual_latency * 7 + latency) / 8, now);
        self.poll_for(MAX_PAUSE)
    }

    fn poll_for(&self, length: Duration) -> Time {
        let is_worthwhile = self.streak >= MIN_STREAK && self.usual_latency <= MAX_USUAL_LATENCY;
        if is_worthwhile { self.since + length } else { Time::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Goes through requests, each after a pause and with a latency, in microseconds. Counts those that are polled for
    /// until their answer.
    fn polled(depth: usize, requests: impl IntoIterator<Item = (u64, u64)>) -> usize {
        let (mut rhythm, mut now) = (Rhythm::default(), Time::ZERO);
        let is_polled = |&(pause, latency): &_| {
            now += Duration::from_micros(pause);
            let until = Vec::from_iter((0..depth).map(|_| rhythm.begin(now)))[0];
            now += Duration::from_micros(latency);
            assert!((0..depth).all(|_| rhythm.end(now) <= now + MAX_PAUSE), "an idle thread would poll");
            until >= now
        };
        requests.into_iter().filter(is_polled).count()
    }

    #[test]
    fn it_polls_for_a_guest_that_waits_for_each_answer_and_stops_when_that_does() {
        let steady = [(60, 600); 100];
        assert_eq!(polled(1, steady), 85);
        assert_eq!(polled(1, [&steady[..], &[(900, 600), (60, 9000)], &steady].concat()), 186);
        assert_eq!(polled(1, [steady, [(100_000, 600); 100]].concat()), 87);
    }

    #[test]
    fn it_never_polls_for_slow_answers_deep_queues_or_requests_that_come_at_random() {
        assert_eq!(polled(1, [(60, 1500); 1000]), 0);
        assert_eq!(polled(8, [(20, 150); 1000]), 0);
        let mut random = fastrand::Rng::with_seed(1);
        assert_eq!(polled(1, (0..1000).map(|_| (random.u64(..1000), 150))), 0);
    }
}
