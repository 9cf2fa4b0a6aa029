//! A process's own clock, which starts at any reading and may run faster or slower than true time.

use paddock_types::Time;

/// The rate of a clock that keeps true time. Rates are fixed-point numbers, so twice this is a clock that runs
/// twice as fast.
pub(crate) const TRUE_RATE: u64 = 1024;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Clock {
    /// When the rate was last set, in true time.
    set_at: Time,
    /// What this clock showed at `set_at`.
    reading: Time,
    rate: u64,
}

impl Clock {
    pub(crate) fn new(now: Time, reading: Time) -> Self {
        Self { set_at: now, reading, rate: TRUE_RATE }
    }

    pub(crate) fn read(self, now: Time) -> Time {
        let passed = now.as_micros() - self.set_at.as_micros();
        Time::from_micros(self.reading.as_micros() + passed * self.rate / TRUE_RATE)
    }

    /// The first true time at which this clock shows `reading`, if its rate does not change.
    pub(crate) fn reaches(self, reading: Time) -> Time {
        let ahead = reading.as_micros().saturating_sub(self.reading.as_micros());
        ahead.checked_mul(TRUE_RATE).map_or(Time::NEVER, |scaled| {
            Time::from_micros(self.set_at.as_micros().saturating_add(scaled.div_ceil(self.rate)))
        })
    }

    pub(crate) fn set_clock_rate(&mut self, now: Time, rate: u64) {
        *self = Self { set_at: now, reading: self.read(now), rate };
    }
}
