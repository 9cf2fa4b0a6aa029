//! A node's drives. Each has its own store, replica, links and threads, and fails alone.
//!
//! A drive's [`thread`] serves it, and shares no lock with another drive's. Its [`supervisor`] finds, opens and watches
//! it, and tries again after a failure. No other thread ever waits for the device, so a dead one holds nothing else up.

mod changes;
mod config;
mod conversion;
mod core_waits;
mod drive;
mod key;
mod offer;
mod polling;
mod search;
mod supervisor;
mod thread;

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::{Duration, Instant};

use paddock_credentials::Credential;
use paddock_membership::{Protection, View};
use paddock_process::{CLOSE_TIMEOUT, DriveStatus, ToReplica};
use paddock_replica::Closing;
use paddock_store_api::Identity;
use paddock_types::{NodeId, Time};
use tokio::time::{sleep, timeout_at};
use tracing::{error, warn};

pub use self::changes::DriveError;
pub use self::config::DriveConfig;
pub(crate) use self::drive::{Drive, DriveInput, Totals};
use self::drive::{OpenDrive, Phase};
pub(crate) use self::key::KeyKeeper;
pub(crate) use self::key::keep_key_that_is_dropped;
pub use self::key::node_key_of;
pub use self::offer::Offer;
use self::supervisor::Supervisor;
use crate::displacement::CHECK_INTERVAL;
use crate::notes::StoreNotes;
use crate::shutdown::Spawner;
use crate::{Clock, DaemonError, Handle, NodeConfig, systemd};

const DEFAULT_STORE_MEMORY_BYTES: u64 = 160 << 20;
const MAX_DEFAULT_MEMORY_BYTES: u64 = 8 * DEFAULT_STORE_MEMORY_BYTES;
const MIN_STORE_MEMORY_BYTES: u64 = 5 << 20;
/// How often the main thread looks whether a drive has opened, or let go of its device.
const POLL_INTERVAL: Duration = Duration::from_millis(2);
const SLOW_OPENING: Duration = Duration::from_secs(10);

pub(crate) struct Drives {
    host: Host,
    list: Mutex<BTreeMap<u16, Arc<Drive>>>,
    /// What the drives that were removed or replaced had counted.
    retired: Mutex<Totals>,
    /// Set once the process has its first view, for which the replicas wait.
    handle: OnceLock<Handle>,
    lease_micros: AtomicU64,
    is_frozen: AtomicBool,
    is_closing: AtomicBool,
    /// Held while a drive is added, replaced or removed.
    changing: tokio::sync::Mutex<()>,
}

/// What all drives are opened with.
pub(crate) struct Host {
    pub(crate) config_file: PathBuf,
    /// As it was at the start.
    pub(crate) config: NodeConfig,
    pub(crate) credential: Arc<Credential>,
    pub(crate) key: KeyKeeper,
    pub(crate) clock: Clock,
    pub(crate) notes: StoreNotes,
    pub(crate) spawner: Spawner,
}

impl Host {
    fn identity(&self, number: u16) -> Identity {
        let drive = NodeId::of(&self.credential.identity().name).drive(number);
        Identity { cluster: self.credential.cluster().0, drive }
    }

    fn drive_name(&self, number: u16) -> String {
        format!("{}/{number}", self.credential.identity().name)
    }
}

impl Drives {
    /// Begins to open all drives side by side.
    pub(crate) fn open(host: Host) -> Result<Arc<Self>, DaemonError> {
        host.credential.digest_key().ok_or(DaemonError::NoDigestKey)?;
        let (list, retired, handle, lease_micros, is_frozen, is_closing, changing) = Default::default();
        let drives =
            Arc::new(Self { host, list, retired, handle, lease_micros, is_frozen, is_closing, changing });
        // All are listed first, since a drive may be found at the path of any other.
        for drive in Vec::from_iter(drives.host.config.all_drives().into_iter().map(|it| drives.enlist(it))) {
            Supervisor::start(&drives, drive)?;
        }
        Ok(drives)
    }

    /// Waits until one drive is open, or will be without an operator's help although the node must not wait for that.
    /// Fails if none can be, since such a node would be of no use.
    pub(crate) async fn until_one_is_open(self: &Arc<Self>) -> Result<(), DaemonError> {
        tokio::spawn(Arc::clone(self).log_slow_openings());
        let mut notified_at = None;
        loop {
            let phases = Vec::from_iter(self.all().iter().map(|drive| drive.state().phase.clone()));
            if phases
                .iter()
                .any(|phase| matches!(phase, Phase::Open(_) | Phase::Erasing | Phase::Unformatted))
            {
                return Ok(());
            }
            if !phases.iter().any(|phase| matches!(phase, Phase::Opening)) {
                return Err(DaemonError::NoDrive(self.all()[0].state().problem.clone()));
            }
            if notified_at.is_none_or(|at: Instant| at.elapsed().as_secs() > 0) {
                systemd::starting("opening the drives");
                notified_at = Some(Instant::now());
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Starts the replicas.
    pub(crate) fn serve(self: &Arc<Self>, handle: &Handle) {
        self.handle.get_or_init(|| handle.clone());
        tokio::spawn(Arc::clone(self).follow_changes());
        tokio::spawn(Arc::clone(self).log_hangs());
        let drives = Arc::clone(self);
        tokio::spawn(async move { drives.host.key.obtain(drives.handle.wait()).await });
    }

    async fn log_slow_openings(self: Arc<Self>) {
        sleep(SLOW_OPENING).await;
        for drive in self.all().iter().filter(|it| matches!(it.state().phase, Phase::Opening)) {
            warn!("{} has not opened yet; it hangs, or is blank and being read", self.describe(drive));
        }
    }

    /// The threads of a drive that hangs cannot say so themselves.
    async fn log_hangs(self: Arc<Self>) {
        let mut hung = BTreeSet::new();
        loop {
            sleep(CHECK_INTERVAL).await;
            for drive in self.all() {
                if drive.open().is_none() || self.answers(&drive) {
                    hung.remove(&drive.id);
                } else if hung.insert(drive.id) {
                    error!("{} hangs", self.describe(&drive));
                }
            }
        }
    }

    /// Whether the drive is open, and does not hang.
    fn answers(&self, drive: &Drive) -> bool {
        drive
            .open()
            .is_some_and(|open| open.stalled_for(self.host.clock.now()) <= self.view().settings().lease)
    }

    fn view(&self) -> Arc<View> {
        self.handle.wait().view()
    }

    pub(crate) fn all(&self) -> Vec<Arc<Drive>> {
        self.list().values().cloned().collect()
    }

    pub(crate) fn all_open(&self) -> Vec<Arc<OpenDrive>> {
        self.all().iter().filter_map(|drive| drive.open()).collect()
    }

    pub(crate) fn get_open(&self, number: u16) -> Option<Arc<OpenDrive>> {
        self.get(number)?.open()
    }

    pub(crate) fn statuses(&self, now: Time) -> Vec<DriveStatus> {
        let mut statuses = Vec::from_iter(self.all().iter().map(|drive| drive.status(now)));
        if self.host.key.get().is_none() {
            for status in &mut statuses {
                status.info.protection = Protection::Keyless;
            }
        }
        statuses
    }

    /// What all drives have counted since the process started.
    pub(crate) fn totals(&self) -> Totals {
        let (mut totals, list) = (Totals::default(), self.list());
        let retired = self.retired.lock().expect("a panic ends the process");
        totals.add(retired.counters, &retired.timings);
        for drive in list.values() {
            drive.add_to(&mut totals);
        }
        totals
    }

    pub(crate) fn lease(&self) -> Time {
        Time::from_micros(self.lease_micros.load(Ordering::SeqCst))
    }

    pub(crate) fn set_lease(&self, until: Time) {
        // Each thread reads the lease at every turn. So only the end of a lapse is worth waking an idle one for.
        if Time::from_micros(self.lease_micros.swap(until.as_micros(), Ordering::SeqCst))
            <= self.host.clock.now()
        {
            for drive in self.all_open() {
                drive.mailbox().wake();
            }
        }
    }

    /// See [`crate::displacement`]. A frozen node's drives neither answer nor touch their stores.
    pub(crate) fn set_frozen(&self, is_frozen: bool) {
        self.is_frozen.store(is_frozen, Ordering::SeqCst);
    }

    pub(crate) fn is_frozen(&self) -> bool {
        self.is_frozen.load(Ordering::SeqCst)
    }

    pub(crate) fn are_all_displaced(&self) -> bool {
        self.all().iter().all(|drive| drive.open().is_some_and(|open| open.is_frozen.load(Ordering::SeqCst)))
    }

    /// Stops the replicas for good, and waits for a bounded time until their drives have recorded that (rejoin rule).
    pub(crate) async fn close(&self, closing: Closing) {
        self.is_closing.store(true, Ordering::SeqCst);
        let drives = Vec::from_iter(self.all().iter().filter_map(|it| Some((it.id.number(), it.open()?))));
        for (_, drive) in &drives {
            drive.mailbox().post(DriveInput::Task(ToReplica::Close(closing)));
        }
        let deadline = Instant::now() + CLOSE_TIMEOUT;
        for (number, drive) in drives {
            if timeout_at(deadline.into(), drive.closed.notified()).await.is_err() {
                let name = self.host.drive_name(number);
                warn!(
                    "the drive {name} did not record this stop in time, so a reboot will count as a loss of power"
                );
            }
        }
    }

    /// Closes every device that does not hang, and says whether that was all of them. The process must then end.
    ///
    /// The kernel closes a process's files only when its last thread has ended, and a thread that waits for a dead
    /// drive cannot even be killed. The next process would find the other drives in use.
    pub(crate) async fn release(&self) -> bool {
        retire(&self.all()).await
    }

    pub(crate) fn unlock_notes(&self) {
        self.host.notes.unlock();
    }

    fn list(&self) -> MutexGuard<'_, BTreeMap<u16, Arc<Drive>>> {
        self.list.lock().expect("a panic ends the process")
    }

    fn get(&self, number: u16) -> Option<Arc<Drive>> {
        self.list().get(&number).cloned()
    }

    /// Lists a drive, in the place of any with its number.
    fn enlist(&self, config: DriveConfig) -> Arc<Drive> {
        let number = config.number.get();
        let drive = Arc::new(Drive::new(self.host.identity(number).drive, config));
        self.change_list(|list| list.insert(number, Arc::clone(&drive)));
        drive
    }

    /// `change` returns the drive that it took out, if any.
    fn change_list(&self, change: impl FnOnce(&mut BTreeMap<u16, Arc<Drive>>) -> Option<Arc<Drive>>) {
        let mut list = self.list();
        if let Some(old) = change(&mut list) {
            old.add_to(&mut self.retired.lock().expect("a panic ends the process"));
        }
        for drive in list.values().filter_map(|drive| drive.open()) {
            drive.mailbox().post(DriveInput::ReviewMemory);
        }
    }

    fn memory_for_one_store(&self) -> u64 {
        let count = self.list().len().max(1) as u64;
        let default = (count * DEFAULT_STORE_MEMORY_BYTES).min(MAX_DEFAULT_MEMORY_BYTES);
        (self.host.config.store_memory_bytes.unwrap_or(default) / count).max(MIN_STORE_MEMORY_BYTES)
    }
}

/// Ends the drives' threads, and says whether all of them closed their devices in time.
async fn retire(drives: &[Arc<Drive>]) -> bool {
    for drive in drives {
        drive.retire();
    }
    comes_within(CLOSE_TIMEOUT, || drives.iter().all(|drive| drive.state().is_released)).await
}

async fn comes_within(timeout: Duration, holds: impl Fn() -> bool) -> bool {
    let deadline = Instant::now() + timeout;
    while !holds() && Instant::now() < deadline {
        sleep(POLL_INTERVAL).await;
    }
    holds()
}
