//! All that the threads of a process know of one another. Each depends on this, and none on another's code.

mod data_path;
mod inputs;

use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Duration;

use paddock_credentials::{Authority, WebTokenVerifier};
use paddock_event_loop::{LoopHandle, Stopwatch, Views};
use paddock_membership::{Format, Session};
use paddock_net::Endpoint;
use paddock_process::{ControlRequest, Reports, ToControl};
use paddock_replica::Counters;

pub(crate) use self::data_path::{DataPath, FIRST_THREAD, MAX_DATA_THREADS};
pub(crate) use self::inputs::{ControlInput, DataInput, LivenessInput};
use crate::Clock;
use crate::web_pages::PageHandler;

pub(crate) struct Shared {
    pub(crate) name: String,
    pub(crate) session: Session,
    pub(crate) format: Format,
    pub(crate) clock: Clock,
    pub(crate) endpoint: Arc<Endpoint>,
    pub(crate) authority: Option<Authority>,
    pub(crate) views: Arc<Views>,
    pub(crate) control: Arc<LoopHandle<ControlInput>>,
    pub(crate) liveness: Arc<LoopHandle<LivenessInput>>,
    /// `None` on a gateway that runs alone.
    pub(crate) data: Option<Arc<DataPath>>,
    /// Of the gateway's workers, which start when they are needed.
    pub(crate) workers: Mutex<Vec<Arc<Stopwatch>>>,
    pub(crate) readings: Mutex<Readings>,
    pub(crate) metrics: Mutex<prometheus_client::registry::Registry>,
    pub(crate) metrics_address: Option<SocketAddr>,
    pub(crate) pages: OnceLock<PageHandler>,
    pub(crate) web_token_verifier: WebTokenVerifier,
}

/// The latest that each thread has said of itself.
#[derive(Default)]
pub(crate) struct Readings {
    pub(crate) reports: Reports,
    pub(crate) counters: Counters,
}

impl Shared {
    /// The longest that any thread has been at its present turn.
    pub(crate) fn longest_turn(&self) -> Duration {
        let now = self.clock.now();
        let data = self.data.as_ref().map_or(Duration::ZERO, |data| data.longest_turn(now));
        let others = self.control.busy_for(now).max(self.liveness.busy_for(now)).max(data);
        let workers = self.workers.lock().expect("a panic ends the process");
        workers.iter().map(|worker| worker.busy_for(now)).fold(others, Duration::max)
    }

    pub(crate) fn watch_worker(&self, stopwatch: Arc<Stopwatch>) {
        self.workers.lock().expect("a panic ends the process").push(stopwatch);
    }

    pub(crate) fn readings(&self) -> MutexGuard<'_, Readings> {
        self.readings.lock().expect("a panic ends the process")
    }

    pub(crate) fn tell_control(&self, input: ToControl) {
        self.control.mailbox.post(ControlInput::Task(input));
    }

    pub(crate) fn ask_control(&self, request: ControlRequest) {
        if request.may_be_dropped() {
            self.control.mailbox.offer(ControlInput::Task(ToControl::Request(request)));
        } else {
            self.tell_control(ToControl::Request(request));
        }
    }
}
