//! Times absences, maintenance reservations and holds, but ends none of them. Clocks disagree, so a reading
//! is only a proposal, and applying it from the log is what ends a wait.
//!
//! Readings are logged as they grow, and a new leader's balancer starts from the last one. An election can
//! therefore lengthen a wait by the part that was not logged yet, but never shortens or restarts it.

use std::collections::BTreeMap;
use std::time::Duration;

use paddock_types::{Epoch, Time};

#[derive(Clone, Debug)]
pub(crate) struct Stopwatches<Key, Since> {
    tick: Duration,
    last_read: Time,
    watches: BTreeMap<Key, Watch<Key, Since>>,
}

/// Something to time, as the state has it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Wait<Key, Since> {
    pub(crate) key: Key,
    pub(crate) since: Since,
    pub(crate) logged: Duration,
    pub(crate) limit: Duration,
    /// Identifies the present unbroken run of the wait. It is `None` while the wait stands still, as a
    /// maintenance reservation does while its node is away.
    pub(crate) run: Option<Epoch>,
}

#[derive(Clone, Copy, Debug)]
struct Watch<Key, Since> {
    wait: Wait<Key, Since>,
    elapsed: Duration,
    /// The last reading that was proposed in the present run.
    proposed: Option<Duration>,
}

impl<Key: Copy + Ord, Since: Copy + Eq> Stopwatches<Key, Since> {
    pub(crate) fn new(tick: Duration) -> Self {
        Self { tick, last_read: Time::ZERO, watches: BTreeMap::new() }
    }

    /// The readings to propose, if it is time for any.
    pub(crate) fn read<T>(
        &mut self,
        now: Time,
        waits: impl Iterator<Item = Wait<Key, Since>>,
        reading: impl Fn(Key, Since, Duration) -> T,
    ) -> Option<Vec<T>> {
        // A long gap means that this process was frozen, and so cannot tell whether there was a quorum
        // meanwhile.
        let elapsed = (now - self.last_read).min(self.tick * 2);
        self.last_read = now;
        let advance = |wait: Wait<Key, Since>| match self.watches.get(&wait.key) {
            Some(watch) if watch.wait.since == wait.since => {
                // Any number of entries may pass between two readings, so only an unbroken run counts.
                let ran = wait.run.is_some() && wait.run == watch.wait.run;
                let elapsed = watch.elapsed.saturating_add(if ran { elapsed } else { Duration::ZERO });
                Watch { wait, elapsed: elapsed.max(wait.logged), proposed: watch.proposed.filter(|_| ran) }
            }
            _ => Watch { wait, elapsed: wait.logged, proposed: None },
        };
        self.watches = waits.map(|wait| (wait.key, advance(wait))).collect();
        if !self.watches.values().any(|watch| watch.runs() && watch.until_due(self.tick).is_zero()) {
            return None;
        }
        // Propose all readings together, so that the log grows with time and not with the size of a wave.
        let mut readings = Vec::new();
        for watch in self.watches.values_mut() {
            if watch.runs() || watch.elapsed > watch.wait.logged {
                watch.proposed = Some(watch.elapsed);
                readings.push(reading(watch.wait.key, watch.wait.since, watch.elapsed));
            }
        }
        Some(readings)
    }

    pub(crate) fn check_invariants(&self) {
        for watch in self.watches.values() {
            assert!(watch.elapsed >= watch.wait.logged, "a stopwatch has fallen behind the log");
            assert!(watch.proposed <= Some(watch.elapsed), "more time was proposed than has passed");
        }
    }

    pub(crate) fn deadline(&self) -> Time {
        let running = self.watches.values().filter(|watch| watch.runs());
        let soonest = running.map(|watch| watch.until_due(self.tick)).min();
        soonest.map_or(Time::NEVER, |span| self.last_read + span.clamp(Duration::from_micros(1), self.tick))
    }
}

impl<Key, Since> Watch<Key, Since> {
    fn runs(&self) -> bool {
        self.wait.run.is_some()
    }

    /// How long until the next reading is worth proposing: after a tenth of the limit (but 1 to 10 ticks), at
    /// the limit, and from then on at every tick, in case the proposal was lost.
    fn until_due(&self, tick: Duration) -> Duration {
        let Wait { logged, limit, .. } = self.wait;
        let due = match self.proposed {
            Some(proposed) if proposed >= limit => proposed.saturating_add(tick),
            proposed => {
                proposed.unwrap_or(logged).saturating_add((limit / 10).clamp(tick, tick * 10)).min(limit)
            }
        };
        due.saturating_sub(self.elapsed)
    }
}
