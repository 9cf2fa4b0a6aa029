//! Gives a disk's requests their [`Class`], by how much the disk has outstanding and how often it asks.
//!
//! A disk that works off the backlog of a stall has much outstanding too. If it gave way for that, it could fall below its
//! usual rate, and never catch up. So a disk gives way only once it has done clearly more than its usual rate explains.
//!
//! The usual rate is that of the times without a backlog. A disk with small requests then has little outstanding. One with
//! large requests has much outstanding or nothing, so it is judged by how much of the time it *rests*, with nothing.

use std::mem;
use std::time::Duration;

use paddock_types::Time;
use paddock_wire::Class;

use super::Fairness;

/// A large request that follows another counts as this many. A stream would otherwise be ordinary for hundreds of MiB.
const STREAM_FACTOR: u64 = 32;
/// An idle disk may make this many requests at once.
const IDLE_BURST: u32 = 16;
/// The usual rate is an average over about this long, in which one pause counts for a part at most.
const RATE_MEMORY: Duration = Duration::from_secs(2);
const LONGEST_PAUSE: Duration = Duration::from_millis(100);
/// Credit grows this much faster than the usual rate, which leaves out the largest requests and all bursts.
const CREDIT_FACTOR: f64 = 2.0;
/// A disk has no backlog if it rests for one in so many parts of the time. Shorter rests pass while a write's data arrives.
const RESTING_PARTS: u32 = 4;

#[derive(Debug, Default)]
pub(super) struct Usage {
    /// The work that was outstanding, averaged over the latest [`Fairness::memory`] requests, and multiplied by that.
    /// Only a stream gives a request more say, so a few large requests do not make a disk busy.
    load_sum: u64,
    was_large: bool,
    /// When the latest requests would have ended, had they come [`Fairness::idle_gap`] apart.
    active_until: Time,
    /// Work a second, while the disk has had no backlog.
    usual_rate: f64,
    /// How much more work the disk may do before it gives way.
    credit: f64,
    noted_at: Time,
    rests_since: Option<Time>,
    period: Period,
}

/// Up to about [`LONGEST_PAUSE`] in which no request was small, and each left the disk with much outstanding.
#[derive(Debug, Default)]
struct Period {
    length: Duration,
    rest: Duration,
    work: f64,
    /// The period before had no backlog, so there is nothing to make up for.
    follows_rest: bool,
}

impl Usage {
    /// Notes a request, with which the disk has `load` outstanding.
    pub(super) fn note(&mut self, now: Time, weight: u64, load: u64, fairness: &Fairness) {
        let most = 2 * fairness.busy_load.max(fairness.bulk_load) * fairness.memory;
        // A request larger than the whole shared window needs no average.
        let added = if load > fairness.shared_window.max(fairness.window) { most } else { load };
        let is_large = weight > fairness.bulk_load;
        let is_streaming = mem::replace(&mut self.was_large, is_large) && is_large;
        let say = if is_streaming { STREAM_FACTOR.min(fairness.memory) } else { 1 };
        self.load_sum = (self.load_sum - say * (self.load_sum / fairness.memory) + say * added).min(most);

        let (pause, work) = (now - mem::replace(&mut self.noted_at, now), weight as f64);
        let credit = self.credit + CREDIT_FACTOR * self.usual_rate * pause.as_secs_f64();
        self.credit = (credit.min(fairness.max_credit.as_secs_f64() * self.usual_rate) - work).max(0.0);
        let rest = self.rests_since.take().map_or(Duration::ZERO, |since| now - since);
        let is_light = load.max(self.load_sum / fairness.memory) <= fairness.bulk_load;
        if is_light {
            self.learn_rate(work, pause.min(LONGEST_PAUSE));
        }
        if is_light || weight <= fairness.window {
            self.period = Period::default();
        } else {
            self.note_large(work, pause, rest);
        }

        // A disk on its way from idle to busy must not pass for a quiet one, and be throttled for its own sake.
        if load <= fairness.window {
            let gap = fairness.idle_gap;
            self.active_until = (self.active_until.max(now) + gap).min(now + gap * 2 * IDLE_BURST);
        }
    }

    fn note_large(&mut self, work: f64, pause: Duration, rest: Duration) {
        let period = &mut self.period;
        (period.length, period.rest, period.work) =
            (period.length + pause, period.rest + rest, period.work + work);
        let Period { length, rest, work, .. } = self.period;
        if length >= LONGEST_PAUSE {
            self.period = Period { follows_rest: rest * RESTING_PARTS >= length, ..Period::default() };
            if self.period.follows_rest {
                self.learn_rate(work, length.min(RATE_MEMORY));
            }
        }
    }

    fn learn_rate(&mut self, work: f64, took: Duration) {
        self.usual_rate += (work - self.usual_rate * took.as_secs_f64()) / RATE_MEMORY.as_secs_f64();
    }

    /// Notes that nothing is outstanding any more. The wait until now was no idleness, or a disk would seem idle just
    /// when its neighbours slow it down most.
    pub(super) fn note_last_answer(&mut self, now: Time) {
        self.active_until += now - self.noted_at;
        self.rests_since = Some(now);
    }

    pub(super) fn is_busy(&self, fairness: &Fairness) -> bool {
        self.exceeds(fairness.busy_load, fairness)
    }

    pub(super) fn class(&self, now: Time, fairness: &Fairness) -> Class {
        let is_light = self.load_sum <= fairness.window * fairness.memory;
        if self.exceeds(fairness.bulk_load, fairness) {
            Class::Bulk
        } else if is_light && self.active_until > now + fairness.idle_gap * IDLE_BURST {
            Class::Quiet
        } else {
            Class::Ordinary
        }
    }

    fn exceeds(&self, load: u64, fairness: &Fairness) -> bool {
        self.load_sum > load * fairness.memory && (self.credit <= 0.0 || self.period.follows_rest)
    }
}
