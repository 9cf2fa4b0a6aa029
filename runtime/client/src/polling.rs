//! Adaptive polling: when a worker spins instead of sleeping, since waking a thread takes longer than serving
//! a request.
//!
//! A guest at queue depth 1 sends each request as soon as the last was answered, so every wake-up adds to its
//! latency. The worker polls while such a guest's requests and replies come quickly, and yields to any thread
//! that wants the CPU. It sleeps when it is idle, when requests come at random or many at once, and when the
//! nodes or their drives are slow.

use std::thread;
use std::time::Duration;

use mio::{Events, Poll};
use paddock_event_loop::Clock;
use paddock_types::Time;

/// A worker polls for no longer than this, and only while nearly all of its waits are shorter.
const SHORT_WAIT: Duration = Duration::from_micros(250);
/// Polling begins after this many short waits in a row. Requests that come at random do not make such a streak.
const MIN_STREAK: u32 = 32;
/// A long wait shortens the streak by this much instead of ending it, so that one outlier does not stop the polling.
const LONG_WAIT_PENALTY: u32 = 8;
/// A poll that took this long has lost its CPU to a thread with real work, so polling pauses for [`CONTENTION_PAUSE`].
const PREEMPTED_AFTER: Duration = Duration::from_millis(2);
const CONTENTION_PAUSE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Polling {
    streak: u32,
    paused_until: Time,
}

impl Polling {
    /// Waits for events or the timeout, and returns the time afterwards. `requests` is how many are in flight.
    pub(crate) fn wait(
        &mut self,
        clock: Clock,
        poll: &mut Poll,
        events: &mut Events,
        timeout: Option<Duration>,
        requests: usize,
    ) -> Time {
        let began = clock.now();
        events.clear();
        if self.is_worthwhile(began, requests) && timeout != Some(Duration::ZERO) {
            while events.is_empty() && clock.now() - began < SHORT_WAIT {
                // The thread that is waited for may have been woken on this very CPU.
                thread::yield_now();
                wait_for_events(poll, events, Some(Duration::ZERO));
            }
            self.polled(began, clock.now());
        }
        if events.is_empty() {
            wait_for_events(poll, events, timeout);
        }
        let now = clock.now();
        self.waited(now - began, requests);
        now
    }

    fn is_worthwhile(&self, now: Time, requests: usize) -> bool {
        requests <= 1 && self.streak >= MIN_STREAK && now >= self.paused_until
    }

    fn polled(&mut self, began: Time, now: Time) {
        if now - began >= PREEMPTED_AFTER {
            self.paused_until = now + CONTENTION_PAUSE;
        }
    }

    fn waited(&mut self, length: Duration, requests: usize) {
        self.streak = if requests <= 1 && length <= SHORT_WAIT {
            (self.streak + 1).min(2 * MIN_STREAK)
        } else {
            self.streak.saturating_sub(LONG_WAIT_PENALTY)
        };
    }
}

fn wait_for_events(poll: &mut Poll, events: &mut Events, timeout: Option<Duration>) {
    paddock_event_loop::wait(poll, events, timeout).expect("cannot wait for events");
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Goes through waits, each with so many requests in flight and of so many microseconds. Counts the polled.
    fn polls(polling: &mut Polling, waits: impl IntoIterator<Item = (usize, u64)>) -> usize {
        let is_polled = |&(requests, micros): &_| {
            let is_polled = polling.is_worthwhile(Time::ZERO, requests);
            polling.waited(Duration::from_micros(micros), requests);
            is_polled
        };
        waits.into_iter().filter(is_polled).count()
    }

    /// A guest that waits for each answer, which takes so long.
    fn chain(requests: usize, answer_micros: u64) -> impl Iterator<Item = (usize, u64)> {
        [(0, 60), (1, answer_micros)].into_iter().cycle().take(2 * requests)
    }

    #[test]
    fn it_polls_for_a_guest_that_waits_for_each_quick_answer_and_stops_when_that_does() {
        let mut polling = Polling::default();
        assert!(polls(&mut polling, chain(100, 150)) > 150);
        polls(&mut polling, [(1, 900)]);
        assert_eq!(polls(&mut polling, chain(10, 150)), 20, "a hiccup ended it");
        assert!(polls(&mut polling, [(0, 100_000); 100]) <= 5);
    }

    #[test]
    fn it_never_polls_for_slow_answers_deep_queues_or_requests_that_come_at_random() {
        assert_eq!(polls(&mut Polling::default(), chain(1000, 400)), 0);
        assert_eq!(polls(&mut Polling::default(), [(8, 20), (1, 20)].repeat(1000)), 0);
        let mut random = fastrand::Rng::with_seed(1);
        let gaps = (0..1000).flat_map(|_| [(0, random.u64(..1000)), (1, 150)]);
        assert_eq!(polls(&mut Polling::default(), gaps), 0);
    }

    #[test]
    fn it_stops_polling_for_a_while_when_another_thread_needs_the_core() {
        let (mut polling, back) = (Polling::default(), Time::from_micros(3000));
        polls(&mut polling, chain(100, 150));
        polling.polled(Time::ZERO, back);
        assert!(!polling.is_worthwhile(back, 1));
        assert!(polling.is_worthwhile(back + CONTENTION_PAUSE, 1));
    }
}
