//! What other threads can see of a node's data threads. Nothing here waits for the replica or its drive.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::Duration;

use paddock_device::{Driver, Progress, StoreFile, Timings};
use paddock_event_loop::{LoopHandle, Mailbox, Stopwatch};
use paddock_membership::DriveInfo;
use paddock_net::Accepted;
use paddock_process::{CLOSE_TIMEOUT, Condition, DriveReport, DriveStatus, ToReplica};
use paddock_replica::{Closing, ScrubProgress};
use paddock_types::{DriveId, Time};
use tokio::sync::{Notify, oneshot};
use tokio::time::timeout;
use tracing::warn;

use crate::Clock;

/// How often a frozen thread looks whether it may go on.
const THAW_INTERVAL: Duration = Duration::from_millis(100);

/// What other threads can put in the mailbox of the first data thread.
pub(crate) enum DataInput {
    Link(Box<Accepted>),
    Task(ToReplica),
    Scrub { start: bool, answer: oneshot::Sender<ScrubProgress> },
}

pub(crate) struct DataPath {
    thread: Arc<LoopHandle<DataInput>>,
    device: Progress,
    id: DriveId,
    info: DriveInfo,
    report: Mutex<DriveReport>,
    pub(crate) file: Arc<StoreFile>,
    is_frozen: AtomicBool,
    /// Runs while the event log is being written, which may be on another drive.
    pub(crate) log_write: Stopwatch,
    lease_micros: AtomicU64,
    closed: Notify,
}

impl DataPath {
    pub(crate) fn new(
        thread: Arc<LoopHandle<DataInput>>,
        driver: &Driver,
        id: DriveId,
        info: DriveInfo,
    ) -> Self {
        Self {
            thread,
            id,
            info,
            report: Mutex::default(),
            device: driver.progress(),
            file: Arc::clone(driver.file()),
            is_frozen: false.into(),
            log_write: Stopwatch::default(),
            lease_micros: 0.into(),
            closed: Notify::new(),
        }
    }

    pub(crate) fn report(&self) -> MutexGuard<'_, DriveReport> {
        self.report.lock().expect("nothing panics under this lock")
    }

    pub(crate) fn status(&self, now: Time) -> DriveStatus {
        DriveStatus {
            id: self.id,
            info: self.info.clone(),
            report: self.report().store(),
            condition: Condition::Serving { stalled_for: self.stalled_for(now) },
            problem: String::new(),
        }
    }

    pub(crate) fn mailbox(&self) -> &Mailbox<DataInput> {
        &self.thread.mailbox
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
        self.thread.busy_for(now)
    }
}
