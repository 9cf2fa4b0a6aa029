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
/// Discards and reads of holes carry no data, so they cannot widen a window that a hiccup has narrowed. So a piece that ends
/// this long after the last answer that counts makes it as wide as at first.
const FORGET_AFTER: Duration = Duration::from_millis(500);
/// A window that is no wider cannot take its own queue for a slower way.
const NARROW: f64 = 4.0;
/// The width gains this much in each round trip, so that workers which share a link end up with equal parts.
const GAIN: f64 = 1.0;
/// About how many answers the window looks back on.
const MEMORY: u32 = 32;
/// A window that fills a link has about half of its answers late. With fewer than this, it builds no queue of its own.
const LATE_WHEN_FULL: f64 = 0.4;
/// Each prompt answer to a full window takes one such part off the foreign delay. Workers that share a slow link would
/// otherwise outbid each other, since each takes the others' queues for foreign.
const DECAY_PARTS: u32 = 8;
/// So many late answers to a narrow window, with few prompt ones between, show a delay that is not of its making.
const LATE_TO_BLAME_OTHERS: u32 = 12 * NARROW_WEIGHT;
/// Answers that are only a little late leave the window at up to this width, so those count too, but for less.
const MODEST: f64 = 48.0;
const NARROW_WEIGHT: u32 = 16;
/// An answer that takes this many times too long narrows the window at once, since the next may be seconds away.
const FAR_TOO_LATE: u32 = 8;

#[derive(Debug)]
pub(crate) struct LinkWindow {
    width: f64,
    observed_at: Time,
    /// How long the answers take even with a narrow window, as on a long way or behind others' traffic.
    foreign_delay: Duration,
    late_share: f64,
    late_while_narrow: u32,
    /// How long the latest of those answers have taken.
    narrow_delay: Duration,
}

impl Default for LinkWindow {
    fn default() -> Self {
        Self {
            width: FIRST_WIDTH,
            observed_at: Time::ZERO,
            foreign_delay: Duration::ZERO,
            late_share: 0.0,
            late_while_narrow: 0,
            narrow_delay: Duration::ZERO,
        }
    }
}

impl LinkWindow {
    #[expect(clippy::cast_possible_truncation, reason = "it is rounded down, and saturates")]
    pub(crate) fn width(&self) -> u64 {
        self.width as u64
    }

    pub(crate) fn note_end(&mut self, now: Time) {
        if now > self.observed_at + FORGET_AFTER {
            self.width = self.width.max(FIRST_WIDTH);
        }
    }

    /// An answer is on time if it has taken a third longer than is unavoidable, and `slack` on top.
    pub(crate) fn observe(
        &mut self,
        now: Time,
        (work, took): (u64, Duration),
        under_way: u64,
        slack: Duration,
    ) {
        self.observed_at = now;
        let (work, took) = (work as f64, took.max(Duration::from_micros(1)));
        let on_time = self.foreign_delay * 4 / 3 + slack;
        let is_late = took > on_time;
        self.late_share += (f64::from(is_late) - self.late_share) / f64::from(MEMORY);
        if !is_late {
            self.late_while_narrow = self.late_while_narrow.saturating_sub(2 * NARROW_WEIGHT);
            // The window's own queue would hide that the foreign delay has ended.
            if self.late_share > LATE_WHEN_FULL && self.width <= under_way as f64 {
                self.foreign_delay -= self.foreign_delay / DECAY_PARTS;
            }
        } else if self.width <= MODEST && work <= self.width.max(NARROW) {
            // The first of these have still stood behind what a wider window had sent.
            self.narrow_delay = (self.narrow_delay * 3 + took.min(on_time * FAR_TOO_LATE)) / 4;
            self.late_while_narrow += if self.width <= NARROW { NARROW_WEIGHT } else { 1 };
            if self.late_while_narrow >= LATE_TO_BLAME_OTHERS {
                (self.foreign_delay, self.late_while_narrow, self.late_share) = (self.narrow_delay, 0, 0.0);
            }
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
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_window_opens_on_a_way_of_any_length() {
        for millis in [1, 11, 15, 19, 30, 45, 200] {
            let mut window = LinkWindow::default();
            for _ in 0..10_000 {
                window.observe(
                    Time::ZERO,
                    (4, Duration::from_millis(millis)),
                    window.width(),
                    Duration::from_millis(10),
                );
            }
            assert!(window.width() > 1024, "{window:?} on a way of {millis} ms");
        }
    }
}
