//! What other threads can see of one drive. Nothing here waits for its replica or its device.

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::Duration;

use paddock_device::{Progress, Timings};
use paddock_event_loop::{LoopHandle, Stopwatch};
use paddock_membership::{DriveInfo, Protection, StoreReport};
use paddock_net::{Accepted, LinkHandle};
use paddock_process::{Condition, DriveReport, DriveStatus, ToReplica};
use paddock_replica::{Counters, ScrubProgress};
use paddock_types::{DriveId, Time};
use tokio::sync::{Notify, oneshot};

use super::{DriveConfig, SLOW_OPENING};
use crate::usage::Counter;

/// One entry of the node's configuration, from the start until the drive is removed or replaced.
pub(crate) struct Drive {
    pub(super) id: DriveId,
    /// Runs while the supervisor waits for the first answers of a drive that it opens.
    pub(super) first_reads: Stopwatch,
    state: Mutex<State>,
    changed: Condvar,
}

pub(super) struct State {
    /// As the configuration lists it now.
    pub(super) config: DriveConfig,
    pub(super) phase: Phase,
    /// Where the drive was last found.
    pub(super) path: PathBuf,
    pub(super) serial: String,
    pub(super) size_bytes: u64,
    /// As of its last opening.
    pub(super) is_encrypted: bool,
    /// Why it does not serve.
    pub(super) problem: String,
    /// Its threads must end, and are abandoned if they hang.
    pub(super) is_retired: bool,
    /// Its threads have ended, and closed the device.
    pub(super) is_released: bool,
    /// What its earlier openings have counted, so that no metric falls.
    earlier: Totals,
    /// Its watermark lets the cluster notice if the drive comes back with less.
    last_report: Option<StoreReport>,
}

#[derive(Clone)]
pub(super) enum Phase {
    Opening,
    /// It is being overwritten and formatted, to be encrypted. That can take hours.
    Erasing,
    /// It is blank, and only the cluster can say how to format it.
    Unformatted,
    Open(Arc<OpenDrive>),
    /// An error has ended its thread, or keeps it from opening.
    Stopped,
    /// It has been absent or refused since the start.
    Missing,
}

/// A drive from one opening of its store to the next error.
pub(crate) struct OpenDrive {
    thread: Arc<LoopHandle<DriveInput>>,
    progress: Progress,
    /// Runs while the drive's supervisor waits for the device.
    pub(super) probe: Stopwatch,
    report: Mutex<DriveReport>,
    /// See [`crate::displacement`].
    pub(super) is_frozen: AtomicBool,
    must_stop: AtomicBool,
    /// The links that peers have dialed.
    links: Mutex<Vec<LinkHandle>>,
    pub(super) closed: Notify,
}

/// What other threads can put in the mailbox of a drive's thread.
pub(crate) enum DriveInput {
    Link(Box<Accepted>),
    Task(ToReplica),
    Scrub {
        start: bool,
        answer: oneshot::Sender<ScrubProgress>,
    },
    /// The number of drives that share the stores' memory has changed.
    ReviewMemory,
    /// Advance this count a little, and send it back.
    Count(Box<Counter>, oneshot::Sender<Box<Counter>>),
}

#[derive(Default)]
pub(crate) struct Totals {
    pub(crate) counters: Counters,
    pub(crate) timings: Timings,
}

impl Drive {
    pub(super) fn new(id: DriveId, config: DriveConfig) -> Self {
        let state = State {
            phase: Phase::Opening,
            path: config.path.clone(),
            serial: config.serial.clone().unwrap_or_default(),
            size_bytes: 0,
            is_encrypted: false,
            problem: String::new(),
            is_retired: false,
            is_released: false,
            earlier: Totals::default(),
            last_report: None,
            config,
        };
        Self { id, first_reads: Stopwatch::default(), state: Mutex::new(state), changed: Condvar::new() }
    }

    /// Never hold this across a call that may wait for the device.
    pub(super) fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a panic ends the process")
    }

    pub(super) fn config(&self) -> DriveConfig {
        self.state().config.clone()
    }

    pub(crate) fn open(&self) -> Option<Arc<OpenDrive>> {
        self.state().open().cloned()
    }

    pub(crate) fn status(&self, now: Time) -> DriveStatus {
        let state = self.state();
        let stalled_for = self.first_reads.busy_for(now);
        let condition = match &state.phase {
            Phase::Opening | Phase::Erasing if stalled_for > SLOW_OPENING => {
                Condition::Serving { stalled_for }
            }
            Phase::Opening => Condition::Opening,
            Phase::Erasing => Condition::Erasing,
            Phase::Open(open) => Condition::Serving { stalled_for: open.stalled_for(now) },
            Phase::Stopped => Condition::Stopped,
            Phase::Missing | Phase::Unformatted => Condition::Missing,
        };
        let (path, serial) = (state.path.to_string_lossy().into_owned(), state.serial.clone());
        let protection = if state.is_encrypted { Protection::Encrypted } else { Protection::Plain };
        DriveStatus {
            id: self.id,
            info: DriveInfo { size_bytes: state.size_bytes, path, serial, protection },
            report: state.open().map_or(state.last_report, |open| open.report().store()),
            condition,
            problem: state.problem.lines().next().unwrap_or_default().to_owned(),
        }
    }

    pub(super) fn set_phase(&self, phase: Phase, problem: String) {
        let mut state = self.state();
        if let Phase::Open(open) = std::mem::replace(&mut state.phase, phase) {
            state.last_report = open.report().store();
            state.earlier.add(open.report().counters(), open.progress.timings());
        }
        state.problem = problem;
        self.changed.notify_all();
    }

    pub(super) fn retire(&self) {
        let mut state = self.state();
        state.is_retired = true;
        if let Some(open) = state.open() {
            open.stop();
        }
        self.changed.notify_all();
    }

    /// Waits at most this long for the state to be so, and says whether it is.
    pub(super) fn wait_until(&self, timeout: Duration, holds: impl Fn(&State) -> bool) -> bool {
        let waited = self.changed.wait_timeout_while(self.state(), timeout, |state| !holds(state));
        !waited.expect("a panic ends the process").1.timed_out()
    }

    /// Adds all that the drive has counted.
    pub(crate) fn add_to(&self, totals: &mut Totals) {
        let state = self.state();
        totals.add(state.earlier.counters, &state.earlier.timings);
        if let Some(open) = state.open() {
            totals.add(open.report().counters(), open.progress.timings());
        }
    }
}

impl State {
    pub(super) fn open(&self) -> Option<&Arc<OpenDrive>> {
        if let Phase::Open(open) = &self.phase { Some(open) } else { None }
    }
}

impl OpenDrive {
    pub(super) fn new(thread: Arc<LoopHandle<DriveInput>>, progress: Progress) -> Self {
        let (probe, report, is_frozen, must_stop, links, closed) = Default::default();
        Self { thread, progress, probe, report, is_frozen, must_stop, links, closed }
    }

    pub(crate) fn mailbox(&self) -> &paddock_event_loop::Mailbox<DriveInput> {
        &self.thread.mailbox
    }

    pub(super) fn report(&self) -> MutexGuard<'_, DriveReport> {
        self.report.lock().expect("a panic ends the process")
    }

    pub(crate) fn add_link(&self, link: Accepted) {
        let mut links = self.links.lock().expect("a panic ends the process");
        if !self.must_stop() {
            links.retain(LinkHandle::is_open);
            links.push(link.handle());
            self.mailbox().offer(DriveInput::Link(Box::new(link)));
        }
    }

    /// Has the drive's thread end, without sending anything more. Its links end even if it hangs, or their peers would
    /// never dial its replacement.
    pub(super) fn stop(&self) {
        self.must_stop.store(true, Ordering::SeqCst);
        self.mailbox().wake();
        for link in self.links.lock().expect("a panic ends the process").drain(..) {
            link.hang_up();
        }
    }

    pub(super) fn must_stop(&self) -> bool {
        self.must_stop.load(Ordering::SeqCst)
    }

    /// How long the device, or the drive's thread, has had work and completed none.
    pub(super) fn stalled_for(&self, now: Time) -> Duration {
        self.progress.stalled_for().max(self.probe.busy_for(now)).max(self.thread.busy_for(now))
    }
}

impl Totals {
    pub(super) fn add(&mut self, counters: Counters, timings: &Timings) {
        self.counters += counters;
        self.timings.add(timings);
    }
}
