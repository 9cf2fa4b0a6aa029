//! Assembles a gateway, alone or inside a node, from the client library and the configured front ends.
//!
//! The libraries leave it to this module to decide what a panic leads to.

mod config;
mod environment;
mod front_end;
mod operator;
pub(crate) mod reverts;
pub(crate) mod succession;

use std::io;
use std::panic::{self, AssertUnwindSafe};
use std::process;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::Instant;

use paddock_client::WorkerPool;
pub use paddock_frontend_nbd::Tls as NbdTls;
use paddock_types::NodeId;

pub use self::config::GatewayConfig;
use self::environment::DaemonEnvironment;
use self::front_end::FrontEnd;
use self::operator::{OperatorSocket, Restart};
use self::succession::Inherited;
use crate::{Config, Handle};

/// The running gateway. It has no thread unless it listens, and no worker until a disk is opened.
pub(crate) struct Gateways {
    pool: Arc<WorkerPool>,
    handle: Handle,
    /// A succession holds the lock.
    front_ends: Mutex<Vec<FrontEnd>>,
    operator: OperatorSocket,
    is_stopping: AtomicBool,
}

#[derive(Debug, thiserror::Error)]
pub enum GatewayError {
    #[error(transparent)]
    Nbd(#[from] paddock_frontend_nbd::StartError),
    #[error(transparent)]
    Nvme(#[from] paddock_frontend_nvme::StartError),
    #[error(transparent)]
    Vhost(#[from] paddock_frontend_vhost::StartError),
    #[error(transparent)]
    Reverted(#[from] reverts::HostReverted),
    #[error("cannot start the gateway's threads: {0}")]
    Start(#[from] io::Error),
}

impl Gateways {
    fn pool(config: &Config, handle: &Handle) -> Arc<WorkerPool> {
        let environment = Arc::new(DaemonEnvironment(handle.clone(), reverts::Guard::new()));
        let pool = Arc::new(WorkerPool::new(environment.clone(), config.nbd.pool()));
        tokio::spawn(async move { environment.1.keep_reading(&environment.0.0).await });
        handle.metrics().register_collector(pool.metrics());
        if handle.0.config.disk_metrics {
            handle.metrics().register_collector(pool.disk_metrics(handle.name()));
        }
        pool
    }

    pub(crate) fn start(
        config: &Config,
        handle: &Handle,
        inherited: Option<Inherited>,
    ) -> Result<Arc<Self>, GatewayError> {
        let pool = inherited.as_ref().map_or_else(|| Self::pool(config, handle), |it| it.pool.clone());
        let (mut servers, mut clients, mut restart) = (Vec::new(), Default::default(), None);
        if let Some(Inherited { saved, lookups, .. }) = inherited {
            restart = Some((saved.requester.open(), saved.clients.len() + saved.left_out, lookups));
            (servers, clients) = (saved.servers, (saved.clients, saved.legacy));
        }
        let (front_ends, inheritance) =
            front_end::start_all(&config.nbd, &pool, &handle.0, servers, clients)?;
        let restart = restart.map(|(requester, connections, _lookups)| Restart {
            requester,
            inheritance,
            connections,
            _lookups,
        });
        let gateways = Arc::new(Self {
            pool,
            handle: handle.clone(),
            front_ends: Mutex::new(front_ends),
            operator: OperatorSocket::new(config.nbd.serves_disks().then(|| config.operator_socket())),
            is_stopping: AtomicBool::new(false),
        });
        if config.nbd.serves_disks() {
            let gateways = gateways.clone();
            spawn("operator".into(), move || gateways.serve_operator(restart))?;
        }
        Ok(gateways)
    }

    /// Runs the background jobs that fall to this process, if it is a node. Never returns.
    pub(crate) async fn start_background_jobs(&self, handle: &Handle) {
        self.pool.run_background_jobs(NodeId::of(handle.name())).await;
    }

    /// Never returns.
    pub(crate) async fn post_figures(&self, handle: &Handle) {
        crate::figures::keep_posting(&handle.0, &self.pool).await;
    }

    /// Releases the disks of clients that exit without a connection. Never returns.
    pub(crate) async fn watch_exits(&self) {
        self.pool.watch_client_exits().await;
    }

    /// Finishes the I/O in flight, hangs up and detaches every disk. A disk that is still attached at the deadline
    /// is left as a crash would leave it, which costs a consistency check (unclean-disk rule) and nothing else.
    pub(crate) fn stop(&self, deadline: Instant) {
        self.is_stopping.store(true, Ordering::Relaxed);
        self.front_ends.lock().expect("a panic ends the process").drain(..).for_each(FrontEnd::stop);
        self.operator.close();
        if !self.pool.stop(deadline) {
            tracing::warn!(
                "stopping with disks still attached: each gets a consistency check when it is next attached"
            );
        }
    }
}

/// Starts a thread whose panic ends the process. The thread's clients are better off reconnecting to a restarted
/// gateway than waiting for ever.
fn spawn(name: String, run: impl FnOnce() + Send + 'static) -> io::Result<JoinHandle<()>> {
    let run = || panic::catch_unwind(AssertUnwindSafe(run)).unwrap_or_else(|_| process::abort());
    thread::Builder::new().name(name).spawn(run)
}
