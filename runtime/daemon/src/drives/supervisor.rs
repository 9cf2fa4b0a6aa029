//! The thread that opens one drive, watches it while it serves, and tries again after a failure.
//!
//! To the cluster, opening a drive again is what a restart of its node would be: the store is recovered from the
//! device alone, and rejoins with its note as proof (rejoin rule).

use std::path::Path;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{io, mem};

use paddock_device::{Driver, FileError, StoreFile, serial_of, shows_its_twins};
use paddock_event_loop::EventLoop;
use paddock_membership::MemberState;
use paddock_page_store::format::{Label, Superblock};
use paddock_page_store::{Encryption, Keys, Salt, Secret, Settings, Store};
use paddock_process::{ToLiveness, ToReplica};
use paddock_store_api::{Device, OpenError};
use paddock_types::{NodeKey, StoreId};
use rustix::thread::{CpuSet, sched_setaffinity};
use tracing::{error, info, warn};

use super::Drives;
use super::config::capacity_of;
use super::conversion::Closed;
use super::drive::{Drive, DriveInput, OpenDrive, Phase};
use super::search::Search;
use super::thread::{DriveThread, Parts};
use crate::DaemonError;
use crate::displacement::CHECK_INTERVAL;

/// Soon enough that a drive which failed only for a moment is back before the cluster gives it up.
const FIRST_RETRY: Duration = Duration::from_secs(2);
/// Trying a drive that does not open costs the cluster nothing.
const MAX_RETRY: Duration = Duration::from_secs(20);
/// A drive that opens, and then fails again, costs epochs and perhaps a fill. So each time it waits this much longer.
const RELAPSE_FACTOR: u32 = 8;
/// The longest that such a drive waits, and how long it must serve for its failures to be forgotten.
const PROBATION: Duration = Duration::from_secs(24 * 3600);
/// Such a drive waits no longer than this while the cluster cannot do without it.
const NEEDED_RETRY: Duration = Duration::from_secs(5);
/// How often a blank drive looks whether its node has learnt the cluster's format.
const FORMAT_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// One check in this many looks whether the drive has grown.
const CHECKS_FOR_GROWTH: u32 = 10;
/// The size of some file systems varies with what else is in their pool.
const MIN_GROWTH_PERCENT: u64 = 2;

/// Two blank devices without serial numbers may be two paths of one drive. They are formatted in turn, so that the second
/// is found to hold the first one's store.
static FORMATTING: Mutex<()> = Mutex::new(());

pub(super) struct Supervisor {
    drives: Arc<Drives>,
    drive: Arc<Drive>,
    search: Search,
    /// Set from the closing of a store that is to be erased, until the next opening.
    closed: Option<Closed>,
}

impl Supervisor {
    pub(super) fn start(drives: &Arc<Drives>, drive: Arc<Drive>) -> Result<(), DaemonError> {
        let search = Search::new(drives.host.identity(drive.id.number()));
        let mut this = Self { drives: Arc::clone(drives), drive, search, closed: None };
        drives.host.spawner.spawn_helper("supervisor", move || {
            this.run();
            this.drive.state().is_released = true;
        })?;
        Ok(())
    }

    fn run(&mut self) {
        let (mut pause, mut after_relapse, mut has_served) = (Duration::ZERO, FIRST_RETRY, false);
        while !self.drive.wait_until(pause, |state| state.is_retired) {
            // A file that was made now would be in the wrong folder.
            if self.drives.is_frozen() {
                pause = CHECK_INTERVAL;
                continue;
            }
            let began = Instant::now();
            match self.open() {
                Ok(parts) => {
                    if let Err(error) = self.serve(parts) {
                        self.drives.report(&self.drive, Phase::Stopped, &error);
                    }
                    has_served = true;
                    if matches!(self.drive.state().phase, Phase::Opening | Phase::Erasing) {
                        pause = Duration::ZERO;
                        continue;
                    }
                    pause = if began.elapsed() < PROBATION { after_relapse } else { FIRST_RETRY };
                    after_relapse = (pause * RELAPSE_FACTOR).min(PROBATION);
                    self.wait_unless_needed(mem::take(&mut pause));
                }
                Err(error) => {
                    let phase =
                        if has_served || is_device_error(&error) { Phase::Stopped } else { Phase::Missing };
                    self.drives.report(&self.drive, phase, &error);
                    // Finding that a device is not blank can take hours of reading.
                    pause = (2 * pause).clamp(CHECK_INTERVAL, MAX_RETRY).max(began.elapsed());
                }
            }
        }
    }

    /// The wait is cut short if guests may be waiting for the drive, or if no other drive is to take its copies.
    fn wait_unless_needed(&self, pause: Duration) {
        let (began, id) = (Instant::now(), self.drive.id);
        while let Some(left) = pause.checked_sub(began.elapsed())
            && !self.drive.wait_until(left.min(NEEDED_RETRY), |state| state.is_retired)
        {
            let view = self.drives.view();
            let stays = |slot| view.target(slot).is_some_and(|drives| drives.contains(&id));
            if view.reason_to_keep(id).is_some()
                || (began.elapsed() >= MAX_RETRY && view.slots_of(id).any(stays))
            {
                return;
            }
        }
    }

    fn open(&mut self) -> Result<Parts, DaemonError> {
        let (host, config) = (&self.drives.host, &self.drive.config());
        let all = Vec::from_iter(self.drives.all().iter().map(|drive| drive.config()));
        let last = self.drive.state().path.clone();
        let path = self.search.run(config, last, &all)?;
        let digests = host.credential.digest_key().ok_or(DaemonError::NoDigestKey)?;
        let keys = Keys { digests, checksums: Secret(rand::random()) };
        let seen = self.look_at(&path, &keys)?;
        let is_created =
            path.parent() == Some(&host.config.data) && host.config.device.as_ref() != Some(&path);
        let mut file = if is_created { StoreFile::open(&path)? } else { StoreFile::open_existing(&path)? };
        let size_bytes =
            capacity_of(config.capacity_bytes, &path, file.fixed_bytes()).map_err(DaemonError::Device)?;
        let serial = serial_of(&path).unwrap_or_default();
        let mut state = self.drive.state();
        (state.path, state.serial, state.size_bytes) = (path.clone(), serial, size_bytes);
        drop(state);

        if host.config.inject_faults {
            file.obey_faults();
        }
        // Only the time counts here. The recovery reports any error, but may take long on a drive that works.
        _ = self.timed(|| file.first_page());
        if let Some(closed) = self.closed.take() {
            self.drives.give_up(&self.drive, closed, &mut file)?;
        }
        if let Some(label) = self.drives.given_up(&self.drive, &mut file) {
            self.drives.erase(&self.drive, label, file)?;
            return self.open();
        }
        if let Some(seen) = seen {
            file.adopt_blank_part(&seen);
        }
        let is_blank = |file: &mut StoreFile| matches!(Label::find(file), Err(OpenError::Blank));
        let key = if is_blank(&mut file) { self.await_key_for_new_store()? } else { host.key.get() };
        let may_be_twin = file.fixed_bytes().is_some() && !shows_its_twins(&path) && is_blank(&mut file);
        let _turn = may_be_twin.then(|| FORMATTING.lock().expect("a panic ends the process"));
        let settings =
            Settings::new(host.identity(config.number.get()), StoreId(rand::random()), keys, size_bytes);
        let encryption = key.map(|key| Encryption { key, salt: Salt(rand::random()) });
        let (driver, store) = Driver::recover::<Store>(file, Settings { encryption, ..settings }, None)?;
        self.drive.state().is_encrypted = store.is_encrypted();
        Ok(Parts {
            driver,
            store,
            event_loop: EventLoop::new(host.clock)?,
            note: host.notes.open(config.number.get())?,
        })
    }

    /// `None` if the store is to be plain.
    fn await_key_for_new_store(&self) -> Result<Option<NodeKey>, DaemonError> {
        loop {
            if let Some(answer) = self.drives.key_for_new_store() {
                return answer;
            }
            self.drive.set_phase(Phase::Unformatted, String::new());
            if self.drive.wait_until(FORMAT_POLL_INTERVAL, |state| state.is_retired) {
                return Err(DaemonError::Device(io::ErrorKind::Interrupted.into()));
            }
        }
    }

    /// Reads a device without locking it, so that the node keeps nobody from a device that is not its own. Nor does it
    /// keep the operator from setting a blank one aside, which ends the long read of that.
    fn look_at(&self, path: &Path, keys: &Keys) -> Result<Option<StoreFile>, DaemonError> {
        let Some(mut device) =
            self.timed(|| StoreFile::peek(path)).ok().filter(|it| it.fixed_bytes().is_some())
        else {
            return Ok(None);
        };
        let (identity, key) = (self.drives.host.identity(self.drive.id.number()), self.drives.host.key.get());
        let found = self.timed(|| Superblock::find_own(&mut device, identity, keys.digests, key));
        if let Some(cause) = found.err().filter(is_another_s) {
            return Err(FileError::Refused { path: path.into(), cause }.into());
        }
        while device.read_on_while_blank() {
            if self.drive.state().is_retired {
                return Err(DaemonError::Device(io::ErrorKind::Interrupted.into()));
            }
        }
        Ok(Some(device))
    }

    fn timed<T>(&self, step: impl FnOnce() -> T) -> T {
        self.drives.timed(&self.drive, step)
    }

    /// Returns once the drive's thread has ended, and closed the store.
    fn serve(&mut self, parts: Parts) -> Result<(), DaemonError> {
        let file = Arc::clone(parts.driver.file());
        let open = Arc::new(OpenDrive::new(parts.event_loop.handle(), parts.driver.progress()));
        if !self.drive.state().problem.is_empty() {
            info!("{} is open again", self.drives.describe(&self.drive));
        }
        self.drive.set_phase(Phase::Open(Arc::clone(&open)), String::new());
        let handle = self.drives.handle.wait();
        if self.drives.is_closing.load(Ordering::SeqCst) || self.drive.state().is_retired {
            self.drive.retire();
            return Ok(());
        }
        let mut thread = DriveThread::new(
            handle.clone(),
            Arc::clone(&self.drives),
            self.drive.id,
            Arc::clone(&open),
            parts,
        )?;
        let (drives, drive) = (Arc::clone(&self.drives), Arc::clone(&self.drive));
        let thread = self.drives.host.spawner.spawn_helper("drive", move || {
            drives.pin_this_thread(&drive);
            // The failure is reported first, since closing the store waits for the device.
            if let Err(error) = thread.run() {
                drives.report(&drive, Phase::Stopped, &error);
            }
        })?;
        if let Err(error) = self.watch(&file, &open) {
            self.drives.report(&self.drive, Phase::Stopped, &DaemonError::Device(error));
        }
        open.stop();
        thread.join().expect("a helper catches its panics");
        // If this fails, so does the next opening, which says why.
        _ = file.drop_writes_after_truncation();
        Ok(())
    }

    /// Looks at the drive every second, so that even an idle one is missed when it fails, hangs or is taken away.
    fn watch(&mut self, file: &StoreFile, open: &OpenDrive) -> io::Result<()> {
        let (mut superblock, mut was_intact, mut was_displaced) = (None, true, None);
        loop {
            open.probe.start(self.drives.host.clock.now());
            let (displaced, page) = (file.displaced()?, file.first_page()?);
            if page.is_none() && !file.has_readable_data()? {
                return Err(io::Error::other("it fails every read"));
            }
            open.probe.stop();

            // A failed read is only damage. But a scrub writes the superblock again, and that shows whether the drive works.
            let is_intact = page.is_some_and(|page| *superblock.get_or_insert_with(|| page.clone()) == page);
            if was_intact && !is_intact {
                warn!(
                    "the superblock of {} is damaged or unreadable, so it is scrubbed",
                    self.drives.describe(&self.drive)
                );
                open.mailbox().post(DriveInput::Task(ToReplica::StartScrub));
            }
            // Closing a device loses nothing, unlike closing a deleted file.
            if displaced.is_some() && file.fixed_bytes().is_some() {
                return Err(io::Error::other("its path no longer leads to it"));
            }
            if displaced != was_displaced {
                open.is_frozen.store(displaced.is_some(), Ordering::SeqCst);
                open.mailbox().wake();
                self.drive.state().problem = displaced.as_ref().map(ToString::to_string).unwrap_or_default();
                match &displaced {
                    Some(displaced) => {
                        error!("{} has stopped serving: {displaced}", self.drives.describe(&self.drive))
                    }
                    None => info!("{} is back in its place", self.drives.describe(&self.drive)),
                }
            }
            if displaced.is_none() && self.should_extend(file)? {
                info!("{} has grown, and is opened again", self.drives.describe(&self.drive));
                open.stop();
                self.drive.set_phase(Phase::Opening, String::new());
            }
            if displaced.is_none() {
                self.closed = self.drives.close_for_conversion(&self.drive);
            }
            (was_intact, was_displaced) = (is_intact, displaced);
            if self.drive.wait_until(CHECK_INTERVAL, |state| state.is_retired || state.open().is_none()) {
                return Ok(());
            }
        }
    }

    /// A store extends only when it is opened, which takes it away for a moment. So that waits until no other drive is
    /// away, and for a random time, since an operator may grow many at once.
    fn should_extend(&self, file: &StoreFile) -> io::Result<bool> {
        if !rand::random_ratio(1, CHECKS_FOR_GROWTH) {
            return Ok(false);
        }
        let path = self.drive.state().path.clone();
        let bytes =
            capacity_of(self.drive.config().capacity_bytes, &path, file.device_bytes()?).unwrap_or_default();
        let has_grown = bytes / 100 * (100 - MIN_GROWTH_PERCENT) > self.drive.state().size_bytes;
        let is_settled = |state| matches!(state, MemberState::Up | MemberState::Out);
        Ok(has_grown && self.drives.view().drives().all(|(_, drive)| is_settled(drive.state)))
    }
}

impl Drives {
    /// Runs a step that a working drive ends at once, so that one that hangs from the start is known as such.
    pub(super) fn timed<T>(&self, drive: &Drive, step: impl FnOnce() -> T) -> T {
        drive.first_reads.start(self.host.clock.now());
        let outcome = step();
        drive.first_reads.stop();
        outcome
    }

    /// Records why the drive does not serve, and tells the log and the cluster.
    fn report(&self, drive: &Drive, phase: Phase, error: &DaemonError) {
        let (problem, description) = (error.to_string(), self.describe(drive));
        if drive.state().is_retired {
            return;
        }
        // A node whose only drive does not open ends with this very message.
        let is_fatal = self.handle.get().is_none() && self.all().len() == 1;
        if drive.state().problem != problem && !is_fatal {
            error!("{description} does not serve: {problem}");
        }
        drive.set_phase(phase, problem);
        if let Some(handle) = self.handle.get() {
            handle.0.plane.tell_liveness(ToLiveness::DrivesChanged);
        }
    }

    /// A core that has gone must not cost the cluster a drive, so the thread then runs anywhere.
    fn pin_this_thread(&self, drive: &Drive) {
        let mut cores = self.host.config.cores.iter().map(|&core| usize::from(core)).cycle();
        let Some(core) = cores.nth(usize::from(drive.id.number()) - 1) else { return };
        let mut set = CpuSet::new();
        if core < CpuSet::MAX_CPU {
            set.set(core);
        }
        if sched_setaffinity(None, &set).is_err() {
            warn!(
                "`cores` lists core {core}, which this node may not use, so {} runs on any core",
                self.describe(drive)
            );
        }
    }

    /// What an operator needs in order to find the drive.
    pub(super) fn describe(&self, drive: &Drive) -> String {
        let (name, state) = (self.host.drive_name(drive.id.number()), drive.state());
        let serial =
            if state.serial.is_empty() { String::new() } else { format!(", serial {}", state.serial) };
        format!("the drive {name} ({}{serial})", state.path.display())
    }
}

fn is_another_s(refusal: &OpenError) -> bool {
    use OpenError::{Foreign, OtherCluster, OtherDrive, OtherNode};
    matches!(refusal, Foreign | OtherCluster { .. } | OtherNode { .. } | OtherDrive { .. })
}

fn is_device_error(error: &DaemonError) -> bool {
    matches!(
        error,
        DaemonError::Store(FileError::Refused {
            cause: OpenError::Device(_) | OpenError::Unreadable { .. },
            ..
        })
    )
}
