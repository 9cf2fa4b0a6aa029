//! When a thread polls instead of sleeping, since waking it takes longer than serving a request.
//!
//! A guest that waits for each answer before it asks again pays for every wake-up with its rate. So the thread polls for
//! such a guest: for the nodes' replies, up to twice their usual time, and then briefly for the next request. It
//! sleeps if requests come at random or many at once, or if the nodes are so slow that a wake-up hardly counts.
//!
//! For any guest, the replicas answer one request at about the same time. So a thread that one reply has woken polls briefly
//! for the next, unless replies have lately been far apart.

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
/// How long a thread polls for the next reply.
const SHORT_GAP: Duration = Duration::from_micros(60);
/// More than that, because a gap that the thread sleeps through includes its wake-up.
const MAX_USUAL_GAP: Duration = Duration::from_micros(100);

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

/// How long a thread waits after a reply, while further ones are due.
#[derive(Default)]
pub(crate) struct Gaps {
    began: Option<Time>,
    usual: Duration,
}

impl Gaps {
    pub(crate) fn begin(&mut self, now: Time) {
        self.began = Some(now);
    }

    /// Notes that the thread has work again.
    pub(crate) fn end(&mut self, now: Time) {
        if let Some(began) = self.began.take() {
            self.usual = (self.usual * 15 + (now - began).min(2 * MAX_USUAL_GAP)) / 16;
        }
    }

    pub(crate) fn poll_until(&self) -> Time {
        self.began.filter(|_| self.usual <= MAX_USUAL_GAP).map_or(Time::ZERO, |began| began + SHORT_GAP)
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

    #[test]
    fn it_polls_between_replies_only_while_they_come_close_together() {
        let (mut gaps, mut now) = (Gaps::default(), Time::ZERO);
        for (micros, expected) in [(30, 100), (5000, 9), (80, 72)] {
            let is_polled = |_: &_| {
                gaps.begin(now);
                let polls = gaps.poll_until() > now;
                now += Duration::from_micros(micros);
                gaps.end(now);
                assert_eq!(gaps.poll_until(), Time::ZERO, "an idle thread would poll");
                polls
            };
            assert_eq!((0..100).filter(is_polled).count(), expected, "gaps of {micros} µs");
        }
    }
}
