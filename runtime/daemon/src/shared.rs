//! Everything that the threads of a process share. Each thread depends on this module, and none on another's code.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex, OnceLock, mpsc};
use std::time::Duration;

use paddock_audit_log::AuditFiles;
use paddock_consensus::Control;
use paddock_control::ControlPlane;
use paddock_credentials::{Authority, Credential, WebTokenVerifier};
use paddock_event_loop::Stopwatch;

use crate::drives::Drives;
use crate::log_thread::LogJob;
use crate::services::ServicesDown;
use crate::web_pages::PageHandler;

pub(crate) struct Shared {
    pub(crate) plane: Arc<ControlPlane<Control>>,
    /// Is set once its file has been read.
    pub(crate) authority: OnceLock<Authority>,
    pub(crate) services_down: ServicesDown,
    /// These three are `None` in a standalone gateway.
    pub(crate) audit: Option<AuditFiles>,
    pub(crate) drives: Option<Arc<Drives>>,
    pub(crate) log: Option<mpsc::Sender<LogJob>>,
    /// One for each of the gateway's workers, which start when they are needed.
    pub(crate) workers: Mutex<Vec<Arc<Stopwatch>>>,
    pub(crate) metrics: Mutex<prometheus_client::registry::Registry>,
    pub(crate) metrics_address: Option<SocketAddr>,
    /// A copy for the process's successor.
    pub(crate) metrics_listener: OnceLock<std::net::TcpListener>,
    pub(crate) pages: OnceLock<PageHandler>,
    /// As it was at the start.
    pub(crate) credential: Arc<Credential>,
    pub(crate) web_token_verifier: WebTokenVerifier,
    pub(crate) figures: Mutex<paddock_figures::Collection>,
    pub(crate) history: Mutex<paddock_figures::History>,
    /// As it was at the start. It names files, and has no secret.
    pub(crate) config: crate::Config,
}

impl Shared {
    /// How long the current turn of the slowest thread has lasted, but for the drives', which hang alone. Zero while the
    /// node is frozen, since the watchdog would otherwise end the process, and with it a deleted store.
    pub(crate) fn longest_turn(&self) -> Duration {
        if self.drives.as_ref().is_some_and(|drives| drives.is_frozen()) {
            return Duration::ZERO;
        }
        let now = self.plane.clock.now();
        let others = self.plane.longest_turn(now);
        let workers = self.workers.lock().expect("a panic ends the process");
        workers.iter().map(|worker| worker.busy_for(now)).fold(others, Duration::max)
    }

    pub(crate) fn watch_worker(&self, stopwatch: Arc<Stopwatch>) {
        self.workers.lock().expect("a panic ends the process").push(stopwatch);
    }
}
