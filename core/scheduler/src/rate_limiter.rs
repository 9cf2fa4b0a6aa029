//! A disk's limits: how fast its requests may start.

use std::num::NonZeroU64;
use std::time::Duration;

use paddock_membership::Limits;
use paddock_types::Time;

/// An event loop wakes late, by a millisecond or more. With a smaller burst than this, a disk would not reach
/// its rate.
const MIN_BURST: Duration = Duration::from_millis(20);

#[derive(Debug, Default)]
pub(super) struct RateLimiter {
    limits: Limits,
    operations: Bucket,
    bytes: Bucket,
    /// Flushes and invalid requests get the rate of operations too, but from a bucket of their own, so
    /// that a guest which flushes after every write does not lose half of its rate.
    no_ops: Bucket,
    /// The time for which requests were told to wait, and the end of the last such wait.
    held: (Duration, Time),
    /// The longest burst that any of its limits have had.
    longest_burst: Duration,
}

/// A token bucket, kept as the moment up to which its tokens are spent.
///
/// A request starts unless that moment is in the future, and may then spend more than there is. So one
/// that is larger than the whole burst still gets its turn, and the next waits for it to be paid off.
#[derive(Debug, Default)]
struct Bucket {
    /// In nanoseconds. `None` while the bucket is full because nothing was ever spent.
    spent_until: Option<i128>,
}

impl RateLimiter {
    /// Pays for one request, or says when to ask again.
    pub(super) fn pass(&mut self, now: Time, bytes: u32) -> Result<(), Time> {
        let ready_at = self.operations.ready_at().max(self.bytes.ready_at());
        if ready_at > now {
            return Err(self.hold(now, ready_at));
        }
        let burst = self.burst();
        self.operations.spend(now, 1, self.limits.operations_per_second, burst);
        self.bytes.spend(now, bytes, self.limits.bytes_per_second, burst);
        Ok(())
    }

    /// Like [`Self::pass`], for a request that needs no I/O.
    pub(super) fn pass_no_op(&mut self, now: Time) -> Result<(), Time> {
        if now < self.no_ops.ready_at() {
            return Err(self.hold(now, self.no_ops.ready_at()));
        }
        self.no_ops.spend(now, 1, self.limits.operations_per_second, self.burst());
        Ok(())
    }

    fn hold(&mut self, now: Time, until: Time) -> Time {
        let (sum, counted_until) = self.held;
        self.held = (sum + (until.max(counted_until) - now.max(counted_until)), until.max(counted_until));
        until
    }

    /// For how long requests have waited since the last call.
    pub(super) fn take_time_held(&mut self, now: Time) -> Duration {
        let ahead = self.held.1.max(now) - now;
        std::mem::replace(&mut self.held.0, ahead).saturating_sub(ahead)
    }

    /// Whether the rate limiter is as good as a new one. A short burst must not make it so, or a disk that is closed
    /// under that and opened under a long one would get a new allowance each time.
    pub(super) fn is_full(&self, now: Time) -> bool {
        let full = Bucket::full_until(now, self.longest_burst);
        [&self.operations, &self.bytes, &self.no_ops].iter().all(|bucket| bucket.spent_until <= Some(full))
    }

    fn burst(&self) -> Duration {
        self.limits.burst.max(MIN_BURST)
    }

    /// The disk keeps the allowance that it has saved or overdrawn, so no series of changes takes it past the highest
    /// of its limits. Returns whether the limits are new.
    pub(super) fn set(&mut self, now: Time, limits: Limits) -> bool {
        let (earlier, burst) = (self.limits, self.burst());
        if limits == earlier {
            return false;
        }
        for bucket in [&mut self.operations, &mut self.no_ops] {
            bucket.change_rate(now, burst, earlier.operations_per_second, limits.operations_per_second);
        }
        self.bytes.change_rate(now, burst, earlier.bytes_per_second, limits.bytes_per_second);
        (self.limits, self.held) = (limits, Default::default());
        self.longest_burst = self.longest_burst.max(self.burst());
        true
    }
}

impl Bucket {
    fn ready_at(&self) -> Time {
        Time::from_micros(self.spent_until.and_then(|nanos| (nanos / 1000).try_into().ok()).unwrap_or(0))
    }

    /// A bucket that is spent only until this moment is full.
    fn full_until(now: Time, burst: Duration) -> i128 {
        i128::from(now.as_micros()) * 1000 - burst.as_nanos().cast_signed()
    }

    /// Keeps its tokens, which are worth another time at the new rate. A bucket that had no rate starts full.
    fn change_rate(&mut self, now: Time, burst: Duration, from: Option<NonZeroU64>, to: Option<NonZeroU64>) {
        let (full, now) = (Self::full_until(now, burst), Self::full_until(now, Duration::ZERO));
        let saved = now - self.spent_until.unwrap_or(full).max(full);
        self.spent_until = from.zip(to).map(|(from, to)| {
            now.saturating_sub(saved.saturating_mul(from.get().into()) / i128::from(to.get()))
        });
    }

    fn spend(&mut self, now: Time, amount: u32, per_second: Option<NonZeroU64>, burst: Duration) {
        let Some(per_second) = per_second else { return };
        let full = Self::full_until(now, burst);
        let cost = i128::from(amount) * 1_000_000_000 / i128::from(per_second.get());
        self.spent_until = Some(self.spent_until.unwrap_or(full).max(full) + cost);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many requests start in each second, for a client that asks every millisecond for all it can get.
    fn rates(rate_limiter: &mut RateLimiter, seconds: std::ops::Range<u64>, bytes: u32) -> Vec<usize> {
        let mut at = |now| {
            (0..10_000).take_while(|_| rate_limiter.pass(Time::from_micros(now), bytes).is_ok()).count()
        };
        seconds.map(|second| (1..=1000).map(|milli| at(second * 1_000_000 + milli * 1000)).sum()).collect()
    }

    #[test]
    fn a_disk_spends_what_it_saved_and_then_runs_at_its_rate() {
        let mut rate_limiter = RateLimiter::default();
        rate_limiter.set(
            Time::ZERO,
            Limits {
                operations_per_second: NonZeroU64::new(200),
                burst: Duration::from_secs(5),
                ..Limits::default()
            },
        );
        assert_eq!(rates(&mut rate_limiter, 0..3, 4096), [1200, 200, 200]);
        assert_eq!(rates(&mut rate_limiter, 5..7, 4096), [600, 200], "two seconds were saved");
        assert_eq!(rates(&mut rate_limiter, 100..102, 4096), [1200, 200], "no more than the burst is saved");
    }

    fn operations(per_second: u64, burst_seconds: u64) -> Limits {
        let (operations_per_second, burst) =
            (NonZeroU64::new(per_second), Duration::from_secs(burst_seconds));
        Limits { operations_per_second, burst, ..Limits::default() }
    }

    #[test]
    fn no_series_of_limits_lets_more_start_than_the_highest_would() {
        for lower in [operations(49, 10), operations(1, 10), operations(50, 0)] {
            let (mut rate_limiter, mut started) = (RateLimiter::default(), 0);
            for second in 0..20 {
                let now = Time::from_micros(second * 1_000_000);
                rate_limiter.set(now, lower);
                rate_limiter.set(now, operations(50, 10));
                started += rates(&mut rate_limiter, second..second + 1, 4096)[0];
            }
            assert!((1000..=1501).contains(&started), "{started} have started beside {lower:?}");
        }
    }

    #[test]
    fn a_short_burst_does_not_make_a_spent_allowance_pass_for_full() {
        let mut rate_limiter = RateLimiter::default();
        rate_limiter.set(Time::ZERO, operations(50, 10));
        rates(&mut rate_limiter, 0..1, 4096);
        rate_limiter.set(Time::from_micros(1_000_000), operations(50, 0));
        assert_eq!([2, 12].map(|it| rate_limiter.is_full(Time::from_micros(it * 1_000_000))), [false, true]);
    }

    #[test]
    fn raising_a_tiny_limit_frees_the_disk_at_once() {
        let mut rate_limiter = RateLimiter::default();
        let bytes =
            |per_second| Limits { bytes_per_second: NonZeroU64::new(per_second), ..Limits::default() };
        rate_limiter.set(Time::ZERO, bytes(1));
        assert_eq!(rates(&mut rate_limiter, 0..1, 1 << 20), [1]);
        rate_limiter.set(Time::from_micros(1_000_000), bytes(100 << 20));
        assert_eq!(rates(&mut rate_limiter, 1..2, 1 << 20), [100]);
    }

    #[test]
    fn a_request_larger_than_the_burst_starts_and_is_paid_off_afterwards() {
        let mut rate_limiter = RateLimiter::default();
        rate_limiter
            .set(Time::ZERO, Limits { bytes_per_second: NonZeroU64::new(1 << 20), ..Limits::default() });
        assert_eq!(rates(&mut rate_limiter, 0..6, 3 << 20), [1, 0, 1, 0, 0, 1]);
    }
}
