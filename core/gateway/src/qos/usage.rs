//! Gives a disk's requests their [`Class`], by how much the disk has outstanding and how often it asks.
//!
//! A disk that works off the backlog of a stall has much outstanding too. If it gave way for that, it could fall below its
//! usual rate, and never catch up. So a disk gives way only once it has done clearly more than its usual rate explains.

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

#[derive(Debug, Default)]
pub(super) struct Usage {
    /// The work that was outstanding, averaged over the latest [`Fairness::memory`] requests, and multiplied by that.
    /// Only a stream gives a request more say, so a few large requests do not make a disk busy.
    load_sum: u64,
    was_large: bool,
    /// When the latest requests would have ended, had they come [`Fairness::idle_gap`] apart.
    active_until: Time,
    /// Work a second, while the disk has had little outstanding.
    usual_rate: f64,
    /// How much more work the disk may do before it gives way.
    credit: f64,
    noted_at: Time,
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
        if load.max(self.load_sum / fairness.memory) <= fairness.bulk_load {
            self.usual_rate +=
                (work - self.usual_rate * pause.min(LONGEST_PAUSE).as_secs_f64()) / RATE_MEMORY.as_secs_f64();
        }

        // A disk on its way from idle to busy must not pass for a quiet one, and be throttled for its own sake.
        if load <= fairness.window {
            let gap = fairness.idle_gap;
            self.active_until = (self.active_until.max(now) + gap).min(now + gap * 2 * IDLE_BURST);
        }
    }

    /// Notes that nothing is outstanding any more. The wait until now was no idleness, or a disk would seem idle just
    /// when its neighbours slow it down most.
    pub(super) fn note_last_answer(&mut self, now: Time) {
        self.active_until += now - self.noted_at;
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
        self.load_sum > load * fairness.memory && self.credit <= 0.0
    }
}
