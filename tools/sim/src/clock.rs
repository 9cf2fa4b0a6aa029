//! A process's own clock, which starts anywhere and runs at its own pace.

use paddock_types::Time;

/// The pace of a clock that keeps true time.
pub(crate) const TRUE_PACE: u64 = 1024;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Clock {
    /// When the pace was last set, in true time and by this clock.
    set_at: Time,
    reading: Time,
    pace: u64,
}

impl Clock {
    pub(crate) fn new(now: Time, reading: Time) -> Self {
        Self { set_at: now, reading, pace: TRUE_PACE }
    }

    pub(crate) fn read(self, now: Time) -> Time {
        let passed = now.as_micros() - self.set_at.as_micros();
        Time::from_micros(self.reading.as_micros() + passed * self.pace / TRUE_PACE)
    }

    /// The first true time at which this clock shows `reading`, if it keeps its pace.
    pub(crate) fn reaches(self, reading: Time) -> Time {
        let ahead = reading.as_micros().saturating_sub(self.reading.as_micros());
        ahead.checked_mul(TRUE_PACE).map_or(Time::NEVER, |scaled| {
            Time::from_micros(self.set_at.as_micros().saturating_add(scaled.div_ceil(self.pace)))
        })
    }

    pub(crate) fn set_pace(&mut self, now: Time, pace: u64) {
        *self = Self { set_at: now, reading: self.read(now), pace };
    }
}
