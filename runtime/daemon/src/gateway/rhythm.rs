//! How a worker waits between its turns. Waking a thread costs more than serving a request, so:
//!
//! - A guest that sends each request as soon as the last was answered feels every wake-up. While that goes
//!   on, and the answers come quickly, the worker *polls* instead of sleeping.
//! - Guests with deep queues would have it woken for every reply or two. So it *lingers* for a part of a
//!   request's usual time, where nobody can wake it, and then finds a fuller batch.
//!
//! At any other time it sleeps until there is an event.

use std::thread;
use std::time::Duration;

use mio::{Events, Poll};
use paddock_types::Time;

use crate::Clock;

/// A worker polls for no longer than this, and only while nearly all of its waits are shorter.
const SHORT_WAIT: Duration = Duration::from_micros(250);
/// Polling takes a streak of so many short waits, which requests that come at random do not make.
const STREAK: u32 = 32;
/// What one long wait takes from the streak, so that a hiccup does not end it.
const SETBACK: u32 = 8;
/// A poll that took this long has lost its core to a thread with real work. None is tried for a while.
const DISPLACED: Duration = Duration::from_millis(2);
const CROWDED_FOR: Duration = Duration::from_millis(500);

/// With fewer requests in flight there is little to gather.
const MANY_REQUESTS: usize = 16;
/// A request meets two turns and waits half a period for each, so lingering adds at most this part of its time.
const TURNS_PER_REQUEST: u32 = 4;
const LONGEST_PERIOD: Duration = Duration::from_micros(600);
/// The kernel lets a timer run this much late.
const TIMER_SLACK: Duration = Duration::from_micros(50);

#[derive(Default)]
pub(super) struct Rhythm {
    turn_began: Time,
    streak: u32,
    crowded_until: Time,
}

/// What the last turn has left to wait for.
#[derive(Clone, Copy)]
pub(super) struct Outlook {
    pub(super) requests: usize,
    pub(super) usual_latency: Duration,
    /// Until when one of the worker's disks counts as quiet. It must not wait for its neighbours' batches.
    pub(super) quiet_until: Time,
    pub(super) timeout: Option<Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Wait {
    Sleep,
    Poll,
    Linger(Duration),
}

impl Rhythm {
    /// Waits for events or the timeout, and returns the time.
    pub(super) fn wait(
        &mut self,
        clock: Clock,
        poll: &mut Poll,
        events: &mut Events,
        outlook: Outlook,
    ) -> Time {
        let began = clock.now();
        events.clear();
        match self.choose(began, outlook) {
            Wait::Sleep => {}
            Wait::Linger(pause) => thread::sleep(pause),
            Wait::Poll => {
                while events.is_empty() && clock.now() - began < SHORT_WAIT {
                    // The thread that is waited for may have been woken on this very core.
                    thread::yield_now();
                    super::wait(poll, events, Some(Duration::ZERO));
                }
                self.polled(began, clock.now());
            }
        }
        if events.is_empty() {
            super::wait(
                poll,
                events,
                outlook.timeout.map(|timeout| timeout.saturating_sub(clock.now() - began)),
            );
        }
        self.waited(began, clock.now(), outlook);
        self.turn_began
    }

    fn choose(&self, now: Time, outlook: Outlook) -> Wait {
        let period = (outlook.usual_latency / TURNS_PER_REQUEST).min(LONGEST_PERIOD);
        let pause = period.saturating_sub(now - self.turn_began + TIMER_SLACK);
        match outlook.requests {
            _ if outlook.timeout == Some(Duration::ZERO) => Wait::Sleep,
            0 | 1 if self.streak >= STREAK && now >= self.crowded_until => Wait::Poll,
            MANY_REQUESTS.. if now >= outlook.quiet_until && !pause.is_zero() => Wait::Linger(pause),
            _ => Wait::Sleep,
        }
    }

    fn polled(&mut self, began: Time, now: Time) {
        if now - began >= DISPLACED {
            self.crowded_until = now + CROWDED_FOR;
        }
    }

    fn waited(&mut self, began: Time, now: Time, outlook: Outlook) {
        self.turn_began = now;
        self.streak = if outlook.requests <= 1 && now - began <= SHORT_WAIT {
            (self.streak + 1).min(2 * STREAK)
        } else {
            self.streak.saturating_sub(SETBACK)
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn micros(count: u64) -> Duration {
        Duration::from_micros(count)
    }

    fn outlook(requests: usize) -> Outlook {
        Outlook { requests, usual_latency: micros(1000), quiet_until: Time::ZERO, timeout: None }
    }

    /// Goes through waits, each with so many requests in flight and so long, and counts those that were polled.
    fn polls(rhythm: &mut Rhythm, waits: impl IntoIterator<Item = (usize, Duration)>) -> usize {
        let is_polled = |&(requests, length): &_| {
            let began = rhythm.turn_began;
            let wait = rhythm.choose(began, outlook(requests));
            rhythm.waited(began, began + length, outlook(requests));
            wait == Wait::Poll
        };
        waits.into_iter().filter(is_polled).count()
    }

    /// A guest that waits for each answer, which takes so long.
    fn chain(requests: usize, answer: Duration) -> impl Iterator<Item = (usize, Duration)> {
        [(0, micros(60)), (1, answer)].into_iter().cycle().take(2 * requests)
    }

    #[test]
    fn it_polls_for_a_guest_that_waits_for_each_quick_answer_and_stops_when_that_does() {
        let mut rhythm = Rhythm::default();
        assert!(polls(&mut rhythm, chain(100, micros(150))) > 150);
        polls(&mut rhythm, [(1, micros(900))]);
        assert_eq!(polls(&mut rhythm, chain(10, micros(150))), 20, "a hiccup ended it");
        assert!(polls(&mut rhythm, [(0, micros(100_000)); 100]) <= 5);
    }

    #[test]
    fn it_never_polls_for_slow_answers_or_for_requests_that_come_at_random() {
        assert_eq!(polls(&mut Rhythm::default(), chain(1000, micros(400))), 0);
        let mut random = fastrand::Rng::with_seed(1);
        let gaps = (0..1000).flat_map(|_| [(0, micros(random.u64(..1000))), (1, micros(150))]);
        assert_eq!(polls(&mut Rhythm::default(), gaps), 0);
    }

    #[test]
    fn it_stops_polling_for_a_while_when_another_thread_needs_the_core() {
        let mut rhythm = Rhythm::default();
        polls(&mut rhythm, chain(100, micros(150)));
        rhythm.polled(rhythm.turn_began, rhythm.turn_began + micros(3000));
        assert_eq!(polls(&mut rhythm, chain(2000, micros(150))), 0);
        assert!(polls(&mut rhythm, chain(2000, micros(150))) > 0);
    }

    #[test]
    fn it_lingers_only_with_deep_queues_no_quiet_disk_and_time_to_spare() {
        let (rhythm, deep) = (Rhythm::default(), outlook(32));
        let after = |turn, outlook| rhythm.choose(Time::ZERO + micros(turn), outlook);
        assert_eq!(after(100, deep), Wait::Linger(micros(100)));
        assert_eq!(after(100, Outlook { usual_latency: micros(90_000), ..deep }), Wait::Linger(micros(450)));
        assert_eq!(after(300, deep), Wait::Sleep);
        assert_eq!(after(100, outlook(8)), Wait::Sleep);
        assert_eq!(after(100, Outlook { quiet_until: Time::NEVER, ..deep }), Wait::Sleep);
        assert_eq!(after(100, Outlook { timeout: Some(Duration::ZERO), ..deep }), Wait::Sleep);
    }
}
