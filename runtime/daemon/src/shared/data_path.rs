//! A node's data path, as the other threads see it. Nothing here waits for the replica or its device.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use paddock_device::{Progress, Timings};
use paddock_event_loop::{Mailbox, Thread};
use paddock_types::Time;

use super::mail::DataMail;
use crate::Clock;

/// The thread that always runs. It alone dials, takes mail, and hears the device and the timers.
pub(crate) const FIRST: usize = 0;
/// The replica and the store take over a quarter of the time, so more threads would only wait for the hub.
pub(crate) const MOST_THREADS: usize = 4;

pub(crate) struct DataPath {
    threads: [OnceLock<Arc<Thread<DataMail>>>; MOST_THREADS],
    device: Progress,
    lease_micros: AtomicU64,
}

impl DataPath {
    pub(crate) fn new(first: Arc<Thread<DataMail>>, device: Progress) -> Self {
        let path = Self { threads: Default::default(), device, lease_micros: 0.into() };
        path.add_thread(FIRST, first);
        path
    }

    pub(crate) fn add_thread(&self, index: usize, thread: Arc<Thread<DataMail>>) {
        self.threads[index].get_or_init(|| thread);
    }

    pub(crate) fn has_thread(&self, index: usize) -> bool {
        self.threads[index].get().is_some()
    }

    pub(crate) fn mailbox(&self) -> &Mailbox<DataMail> {
        &self.thread(FIRST).mailbox
    }

    pub(crate) fn lease(&self) -> Time {
        Time::from_micros(self.lease_micros.load(Ordering::SeqCst))
    }

    pub(crate) fn set_lease(&self, until: Time, clock: Clock) {
        // While the old lease holds no request waits for the new one, and an idle thread can sleep on.
        if Time::from_micros(self.lease_micros.swap(until.as_micros(), Ordering::SeqCst)) <= clock.now() {
            self.mailbox().wake();
        }
    }

    pub(crate) fn device_timings(&self) -> &Timings {
        self.device.timings()
    }

    /// How long the device, or a thread, has completed nothing although there was work.
    pub(crate) fn stuck_for(&self, now: Time) -> Duration {
        self.device.stalled_for().max(self.longest_turn(now))
    }

    pub(crate) fn longest_turn(&self, now: Time) -> Duration {
        self.threads
            .iter()
            .filter_map(OnceLock::get)
            .map(|thread| thread.busy_for(now))
            .max()
            .unwrap_or_default()
    }

    pub(crate) fn thread(&self, index: usize) -> &Arc<Thread<DataMail>> {
        self.threads[index].get().expect("a thread is started before it is given anything")
    }
}
