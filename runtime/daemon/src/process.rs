//! A process from start to goodbye.
//!
//! Threads are never joined. Every file is crash-safe, so ending the process is the one way to stop
//! them, and a clean stop differs from a crash only in what the process says first.

use std::sync::{Arc, Mutex, OnceLock, mpsc};
use std::time::{Duration, Instant};

use paddock_consensus::Tuning;
use paddock_credentials::{Authority, Credential, Role};
use paddock_event_loop::{EventLoop, Views};
use paddock_membership::{Session, View};
use paddock_net::{Endpoint, Listener};
use paddock_process::{ControlTask, LivenessTask, StartError, ToControl};
use paddock_types::Position;
use tokio::time::timeout;
use tracing::{info, warn};

use crate::control::ControlThread;
use crate::data::OpenStore;
use crate::data_folder::DataFolder;
use crate::dispatcher::NodeDispatcher;
use crate::event_log::EventLog;
use crate::gateway::Gateways;
use crate::liveness::LivenessThread;
use crate::log_thread::{self, LogJob};
use crate::seed_peers::SeedPeersFile;
use crate::shared::{DataPath, Shared};
use crate::shutdown::Shutdown;
use crate::{
    AdminListener, Clock, Config, DaemonError, Handle, NodeConfig, credential_renewal, malloc_tuning,
    metrics, systemd,
};

const DRAIN_LIMIT: Duration = Duration::from_secs(3);
const GOODBYE_LIMIT: Duration = Duration::from_secs(2);
const ARRIVAL_LIMIT: Duration = Duration::from_secs(5);
const LONELY_AFTER: Duration = Duration::from_secs(10);

/// Runs a storage node until SIGTERM or SIGINT. The caller must then end the process.
///
/// `admin` serves the admin API. Its future runs on the thread that answers the port, so it must not block.
pub fn run_node<F: Future>(
    config: &Config,
    admin: impl FnOnce(Handle, AdminListener) -> F,
) -> Result<(), DaemonError> {
    let node = config.node.as_ref().ok_or(DaemonError::MissingSection("node"))?;
    let address = node.address;
    if address.ip().is_unspecified() || address.port() == 0 {
        return Err(DaemonError::UnreachableAddress(address));
    }
    block_on(async {
        let mut process = Process::new(config, Role::Node)?;
        let authority = process.load_authority(node)?;
        let folder = DataFolder::lock(&node.data)?;
        systemd::starting("recovering the store");
        let (store, data) = OpenStore::open(node, &process.credential, process.clock)?;
        // Until now a dial was refused, which tells the others sooner than silence that the node is not there.
        let listener = Listener::bind(address).map_err(|source| DaemonError::Listen { address, source })?;
        let shared =
            process.follow(Some(NodeParts { config: node, folder, authority, data: data.clone() })).await?;
        let (dispatcher, admins) = NodeDispatcher::new(shared.clone(), data.clone());
        tokio::spawn(listener.serve(shared.endpoint.clone(), Arc::new(dispatcher)));

        let Some(handle) = process.first_view(shared).await? else { return Ok(()) };
        store.serve(handle.clone(), data, process.shutdown.spawner.clone())?;
        process.serve(&handle, admin(handle.clone(), admins)).await
    })
}

/// Runs a gateway with no store until SIGTERM or SIGINT. The caller must then end the process.
pub fn run_gateway(config: &Config) -> Result<(), DaemonError> {
    if !config.nbd.serves_disks() {
        return Err(DaemonError::MissingSection("nbd"));
    }
    block_on(async {
        let mut process = Process::new(config, Role::Gateway)?;
        let shared = process.follow(None).await?;
        let Some(handle) = process.first_view(shared).await? else { return Ok(()) };
        process.serve(&handle, async {}).await
    })
}

/// Whoever started the process may count on its being in the cluster. But after a cold start that takes
/// the other hosts, and they may be waiting for their turn to be started.
async fn announce(handle: &Handle) {
    let me = handle.attachment();
    let has_arrived =
        |view: &View| view.gateway(me.gateway).is_some_and(|it| it.live && it.session == me.session);
    _ = timeout(ARRIVAL_LIMIT, handle.0.views.until(has_arrived)).await;
    systemd::ready();
}

fn block_on(process: impl Future<Output = Result<(), DaemonError>>) -> Result<(), DaemonError> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(process)
}

struct Process<'a> {
    config: &'a Config,
    credential: Arc<Credential>,
    clock: Clock,
    shutdown: Shutdown,
}

/// What a node has and a gateway lacks.
struct NodeParts<'a> {
    config: &'a NodeConfig,
    folder: DataFolder,
    authority: Option<Authority>,
    data: Arc<DataPath>,
}

impl<'a> Process<'a> {
    fn new(config: &'a Config, needed: Role) -> Result<Self, DaemonError> {
        let shutdown = Shutdown::new()?;
        let credential = Arc::new(Credential::load(&config.credential)?);
        if credential.identity().role != needed {
            return Err(DaemonError::WrongRole { needed, found: credential.identity().clone() });
        }
        Ok(Self { config, credential, clock: Clock::start(), shutdown })
    }

    fn load_authority(&self, node: &NodeConfig) -> Result<Option<Authority>, DaemonError> {
        let Some(path) = &node.authority else { return Ok(None) };
        let authority = Authority::load(path)?;
        let ours = authority.fingerprint() == self.credential.authority();
        if ours { Ok(Some(authority)) } else { Err(DaemonError::OtherAuthority(path.clone())) }
    }

    /// Starts the threads that follow the cluster.
    async fn follow(&self, mut node: Option<NodeParts<'_>>) -> Result<Arc<Shared>, DaemonError> {
        let group = self.group_config(node.as_ref().map(|node| node.config));
        let log = node.as_ref().map(|node| node.folder.open_log()).transpose()?;
        let seed_peers = SeedPeersFile::of(&self.credential, &self.config.credential);
        let control = self.recover_control(&group, log.as_ref(), &seed_peers)?;
        let views = Arc::new(Views::default());
        if let Some(view) = control.machine().view() {
            // The port must know who is revoked from its first connection on.
            views.install(view.clone());
        }
        let source = self.config.source.or(node.as_ref().map(|node| node.config.address.ip()));
        let (control_loop, liveness_loop) = (EventLoop::new(self.clock)?, EventLoop::new(self.clock)?);
        let shared = Arc::new_cyclic(|shared| Shared {
            name: group.name.clone(),
            session: group.session,
            format: self.config.format(),
            clock: self.clock,
            endpoint: Endpoint::new(&self.credential, source, views.clone()),
            authority: node.as_mut().and_then(|node| node.authority.take()),
            views,
            control: control_loop.handle(),
            liveness: liveness_loop.handle(),
            data: node.as_ref().map(|node| node.data.clone()),
            workers: Mutex::default(),
            readings: Mutex::default(),
            metrics: Mutex::new(metrics::registry(shared.clone())),
            metrics_address: self.config.metrics,
            pages: OnceLock::new(),
            web_token_verifier: self.credential.web_token_verifier(),
        });

        if let Some(address) = self.config.metrics {
            tokio::spawn(metrics::serve(metrics::listen(address).await?, shared.clone()));
        }
        let log =
            node.zip(log).map(|(node, log)| self.start_log(shared.clone(), node.folder, log)).transpose()?;
        let control = ControlThread::new(shared.clone(), control, seed_peers, control_loop, log)?;
        self.shutdown.spawner.spawn("control", || control.run())?;
        let liveness = LivenessTask::new(&group, shared.format, self.clock.now());
        let liveness = LivenessThread::new(shared.clone(), liveness, liveness_loop)?;
        self.shutdown.spawner.spawn("liveness", || liveness.run())?;
        let file = self.config.credential.clone();
        tokio::spawn(credential_renewal::watch(file, self.credential.clone(), shared.endpoint.clone()));
        tokio::spawn(malloc_tuning::run(shared.clone()));
        info!(version = env!("CARGO_PKG_VERSION"), "{} has started", self.credential.identity());
        Ok(shared)
    }

    fn group_config(&self, node: Option<&NodeConfig>) -> paddock_consensus::Config {
        let role = node.map_or(paddock_consensus::Role::Gateway, |node| paddock_consensus::Role::Node {
            zone: node.zone.clone().unwrap_or_default(),
            weight: node.weight,
            address: node.address.to_string(),
        });
        paddock_consensus::Config {
            name: self.credential.identity().name.clone(),
            role,
            session: Session(rand::random()),
            contacts: self.config.contacts.iter().map(ToString::to_string).collect(),
            tuning: Tuning::default(),
        }
    }

    fn recover_control(
        &self,
        group: &paddock_consensus::Config,
        log: Option<&EventLog>,
        seed_peers: &SeedPeersFile,
    ) -> Result<ControlTask, DaemonError> {
        let contents = log.map(EventLog::contents).unwrap_or_default();
        let path = log.map(|log| log.path().to_owned()).unwrap_or_default();
        ControlTask::new(group.clone(), contents, || seed_peers.load(), self.clock.now()).map_err(|error| {
            match error {
                StartError::NoContacts => DaemonError::NoContacts,
                StartError::Log(source) => DaemonError::Log { path, source },
            }
        })
    }

    fn start_log(
        &self,
        shared: Arc<Shared>,
        folder: DataFolder,
        log: EventLog,
    ) -> Result<mpsc::Sender<LogJob>, DaemonError> {
        let (sender, jobs) = mpsc::channel();
        self.shutdown.spawner.spawn("log", move || log_thread::run(&shared, &folder, log, &jobs))?;
        Ok(sender)
    }

    /// `None` if the process is told to stop first.
    async fn first_view(&mut self, shared: Arc<Shared>) -> Result<Option<Handle>, DaemonError> {
        loop {
            systemd::starting("waiting to hear from the cluster");
            tokio::select! {
                outcome = self.shutdown.wait() => return outcome.map(|()| None),
                view = timeout(LONELY_AFTER, shared.views.reach(Position(0))) => match view {
                    Ok(_) => return Ok(Some(Handle(shared.clone()))),
                    Err(_) => warn!(contacts = ?self.config.contacts, "no contact has answered yet"),
                },
            }
        }
    }

    /// Serves until told to stop, then drains and says goodbye.
    async fn serve(mut self, handle: &Handle, admin: impl Future) -> Result<(), DaemonError> {
        let gateways = Gateways::start(&self.config.nbd, handle)?;
        let chores = async {
            tokio::join!(
                admin,
                announce(handle),
                gateways.start_background_jobs(handle),
                gateways.watch_exits(),
                systemd::feed_watchdog(|| handle.0.longest_turn())
            );
            std::future::pending().await
        };
        tokio::select! {
            () = chores => {}
            outcome = self.shutdown.wait() => outcome?,
        }

        systemd::stopping();
        _ = tokio::task::spawn_blocking(|| gateways.stop(Instant::now() + DRAIN_LIMIT)).await;
        handle.0.tell_control(ToControl::Goodbye);
        timeout(GOODBYE_LIMIT, self.shutdown.wait()).await.unwrap_or(Ok(()))?;
        info!("stopped");
        Ok(())
    }
}
