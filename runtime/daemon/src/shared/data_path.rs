//! What other threads can see of a node's data threads. Nothing here waits for the replica or its drive.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::Duration;

use paddock_device::{Driver, Progress, StoreFile, Timings};
use paddock_event_loop::{LoopHandle, Mailbox, Stopwatch};
use paddock_net::Accepted;
use paddock_process::{CLOSE_TIMEOUT, ToReplica};
use paddock_replica::{Closing, ScrubProgress};
use paddock_types::Time;
use tokio::sync::{Notify, oneshot};
use tokio::time::timeout;
use tracing::warn;

use crate::Clock;

/// The data thread that always runs. Only this one dials peers, receives inputs from other threads, and is woken by the
/// drive and by the replica's timers.
pub(crate) const FIRST_THREAD: usize = 0;
/// The replica and the store take over a quarter of the time, so more threads would only wait for their lock.
pub(crate) const MAX_DATA_THREADS: usize = 4;
/// How often a frozen thread looks whether it may go on.
const THAW_INTERVAL: Duration = Duration::from_millis(100);

/// What other threads can put in the mailbox of the first data thread.
pub(crate) enum DataInput {
    Link(Box<Accepted>),
    Task(ToReplica),
    Scrub { start: bool, answer: oneshot::Sender<ScrubProgress> },
}

pub(crate) struct DataPath {
    threads: [OnceLock<Arc<LoopHandle<DataInput>>>; MAX_DATA_THREADS],
    device: Progress,
    pub(crate) file: Arc<StoreFile>,
    is_frozen: AtomicBool,
    /// Runs while the event log is being written, which may be on another drive.
    pub(crate) log_write: Stopwatch,
    lease_micros: AtomicU64,
    closed: Notify,
}

impl DataPath {
    pub(crate) fn new(first: Arc<LoopHandle<DataInput>>, driver: &Driver) -> Self {
        let path = Self {
            threads: Default::default(),
            device: driver.progress(),
            file: Arc::clone(driver.file()),
            is_frozen: false.into(),
            log_write: Stopwatch::default(),
            lease_micros: 0.into(),
            closed: Notify::new(),
        };
        path.add_thread(FIRST_THREAD, first);
        path
    }

    pub(crate) fn add_thread(&self, index: usize, thread: Arc<LoopHandle<DataInput>>) {
        self.threads[index].get_or_init(|| thread);
    }

    pub(crate) fn has_thread(&self, index: usize) -> bool {
        self.threads[index].get().is_some()
    }

    pub(crate) fn mailbox(&self) -> &Mailbox<DataInput> {
        &self.thread(FIRST_THREAD).mailbox
    }

    pub(crate) fn lease(&self) -> Time {
        Time::from_micros(self.lease_micros.load(Ordering::SeqCst))
    }

    pub(crate) fn set_lease(&self, until: Time, clock: Clock) {
        // The data threads read the lease at every turn. So only the end of a lapse is worth waking an idle one for.
        if Time::from_micros(self.lease_micros.swap(until.as_micros(), Ordering::SeqCst)) <= clock.now() {
            self.mailbox().wake();
        }
    }

    /// See [`crate::displacement`]. Frozen data threads neither answer nor touch the store.
    pub(crate) fn set_frozen(&self, is_frozen: bool) {
        self.is_frozen.store(is_frozen, Ordering::SeqCst);
    }

    pub(crate) fn is_frozen(&self) -> bool {
        self.is_frozen.load(Ordering::SeqCst)
    }

    pub(crate) fn wait_while_frozen(&self) {
        while self.is_frozen() {
            thread::sleep(THAW_INTERVAL);
        }
    }

    /// Stops the replica for good, and waits for a bounded time until its drive has recorded that (rejoin rule).
    pub(crate) async fn close(&self, closing: Closing) {
        self.mailbox().post(DataInput::Task(ToReplica::Close(closing)));
        if timeout(CLOSE_TIMEOUT, self.closed.notified()).await.is_err() {
            warn!("the drive did not record this stop in time, so a reboot will count as a loss of power");
        }
    }

    pub(crate) fn report_closed(&self) {
        self.closed.notify_one();
    }

    pub(crate) fn device_timings(&self) -> &Timings {
        self.device.timings()
    }

    /// How long a drive, or a data thread, has had work and completed none.
    pub(crate) fn stalled_for(&self, now: Time) -> Duration {
        self.device.stalled_for().max(self.log_write.busy_for(now)).max(self.longest_turn(now))
    }

    pub(crate) fn longest_turn(&self, now: Time) -> Duration {
        self.threads
            .iter()
            .filter_map(OnceLock::get)
            .map(|thread| thread.busy_for(now))
            .max()
            .unwrap_or_default()
    }

    pub(crate) fn thread(&self, index: usize) -> &Arc<LoopHandle<DataInput>> {
        self.threads[index].get().expect("a thread is started before it is given anything")
    }
}
