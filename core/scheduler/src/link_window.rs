//! Bounds the work under way to what the links carry in a short time, whether or not any disk is quiet.
//!
//! A guest that asks a few times a second is too idle for anybody to give way to it, and its requests queue behind all
//! that its neighbours have sent. A queue of a hundredth of a second already keeps a link full, so this bound takes
//! nothing from a stream. Only a link that is far too slow for whole pieces has them cut.
//!
//! Each answer moves the width towards the one at which it would have come on time. That is far quicker than an
//! [`AdaptiveWindow`](paddock_types::AdaptiveWindow), which would hold back every burst after a hiccup.

use std::time::Duration;

use paddock_types::Time;

/// One write of 1 MiB. A link of 10 Mbit/s takes 2.5 s for its three copies.
const FIRST_WIDTH: f64 = 172.0;
/// A window that is no wider cannot take its own queue for a slower way.
const NARROW: f64 = 6.0;
/// The width gains this much in each round trip, so that workers which share a link end up with equal parts.
const GAIN: f64 = 1.0;
/// About how many answers it takes to learn how much delay is not of this worker's making.
const MEMORY: u32 = 8;
/// An answer that takes this many times too long narrows the window at once, since the next may be seconds away.
const FAR_TOO_LATE: u32 = 8;
/// Beside a foreign delay, a full window is cut to a quarter this seldom. Its own queue would hide that the delay has ended.
const DRAIN_INTERVAL: Duration = Duration::from_secs(5);
const ROUND_TRIPS_BETWEEN_DRAINS: u32 = 64;

#[derive(Debug)]
pub(crate) struct LinkWindow {
    width: f64,
    /// How long the answers take even with a narrow window, as on a long way or behind others' traffic.
    foreign_delay: Duration,
    drained_at: Time,
}

impl Default for LinkWindow {
    fn default() -> Self {
        Self { width: FIRST_WIDTH, foreign_delay: Duration::ZERO, drained_at: Time::ZERO }
    }
}

impl LinkWindow {
    #[expect(clippy::cast_possible_truncation, reason = "it is rounded down, and saturates")]
    pub(crate) fn width(&self) -> u64 {
        self.width as u64
    }

    /// An answer is on time if it has taken a third longer than is unavoidable, and `slack` on top.
    pub(crate) fn observe(
        &mut self,
        now: Time,
        (work, took): (u64, Duration),
        under_way: u64,
        slack: Duration,
    ) {
        let (work, took) = (work as f64, took.max(Duration::from_micros(1)));
        let on_time = self.foreign_delay * 4 / 3 + slack;
        let is_late = took > on_time;
        if took < self.foreign_delay || (is_late && self.width <= NARROW) {
            // The first late answers have still stood behind what a wider window had sent.
            self.foreign_delay = (self.foreign_delay * (MEMORY - 1) + took.min(on_time)) / MEMORY;
        }

        // A prompt answer says nothing about a width that is far from being used.
        if is_late || self.width < 2.0 * under_way as f64 {
            let room = (on_time.div_duration_f64(took) - 1.0).min(1.0);
            self.width = (self.width + work * room / 2.0 + GAIN * (work / self.width).min(1.0)).max(1.0);
        }
        if !is_late {
            // The links have carried this work in that time, whatever else was on them.
            self.width = self.width.max(work * slack.div_duration_f64(took));
        } else if took > on_time * FAR_TOO_LATE {
            self.width = self.width.min(under_way as f64 * on_time.div_duration_f64(took)).max(1.0);
        } else if self.foreign_delay > slack
            && now - self.drained_at > DRAIN_INTERVAL.max(took * ROUND_TRIPS_BETWEEN_DRAINS)
        {
            (self.width, self.drained_at) = ((self.width / 4.0).max(1.0), now);
        }
    }
}
