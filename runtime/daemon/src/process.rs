//! A process from start to goodbye.
//!
//! Threads are never joined. Every file is crash-safe, so ending the process is the one way to stop
//! them, and a clean stop differs from a crash only in what the process says first.

use std::path::PathBuf;
use std::sync::{Arc, Mutex, mpsc as blocking};
use std::time::{Duration, Instant};
use std::{panic, thread};

use paddock_credentials::{Authority, Credential, Role};
use paddock_group::{Control, Pulse, Tuning};
use paddock_membership::Session;
use paddock_net::{Endpoint, Listener};
use paddock_types::Position;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};
use tracing::{info, warn};

use crate::control::{self, ControlThread};
use crate::doors::NodeDoors;
use crate::folder::Folder;
use crate::gateway::Gateways;
use crate::handle::Shared;
use crate::pulse::PulseThread;
use crate::turns::Turns;
use crate::views::Views;
use crate::{AdminListener, Clock, Config, DaemonError, Handle, NodeConfig, metrics, systemd};

const DRAIN_LIMIT: Duration = Duration::from_secs(3);
const GOODBYE_LIMIT: Duration = Duration::from_secs(2);
const CREDENTIAL_CHECK: Duration = Duration::from_secs(2);
const LONELY_AFTER: Duration = Duration::from_secs(10);

/// Runs a storage node until SIGTERM or SIGINT. The caller must then end the process.
///
/// `admin` serves the admin API. Its future runs on the thread that answers the port, so it must not block.
pub fn run_node<F: Future>(
    config: &Config,
    admin: impl FnOnce(Handle, AdminListener) -> F,
) -> Result<(), DaemonError> {
    let node = config.node.as_ref().ok_or(DaemonError::MissingSection("node"))?;
    if node.address.ip().is_unspecified() || node.address.port() == 0 {
        return Err(DaemonError::UnreachableAddress(node.address));
    }
    runtime()?.block_on(async {
        let mut ending = Ending::new()?;
        let credential = load_credential(config, Role::Node)?;
        let folder = Folder::lock(&node.data)?;
        let address = node.address;
        let listener = Listener::bind(address).map_err(|source| DaemonError::Listen { address, source })?;
        let shared = start(config, &credential, Some((node, folder)), &ending).await?;
        let (doors, admins) = NodeDoors::new(Arc::clone(&shared));
        tokio::spawn(listener.serve(Arc::clone(&shared.endpoint), Arc::new(doors)));
        serve(config, shared, &mut ending, |handle| admin(handle, admins)).await
    })
}

/// Runs a gateway with no store until SIGTERM or SIGINT. The caller must then end the process.
pub fn run_gateway(config: &Config) -> Result<(), DaemonError> {
    if config.nbd.socket.is_none() && config.nbd.listen.is_none() {
        return Err(DaemonError::MissingSection("nbd"));
    }
    runtime()?.block_on(async {
        let mut ending = Ending::new()?;
        let credential = load_credential(config, Role::Gateway)?;
        let shared = start(config, &credential, None, &ending).await?;
        serve(config, shared, &mut ending, |_| async {}).await
    })
}

fn runtime() -> Result<tokio::runtime::Runtime, DaemonError> {
    Ok(tokio::runtime::Builder::new_current_thread().enable_all().build()?)
}

fn load_credential(config: &Config, needed: Role) -> Result<Credential, DaemonError> {
    let credential = Credential::load(&config.credential)?;
    match credential.identity() {
        found if found.role == needed => Ok(credential),
        found => Err(DaemonError::WrongRole { needed, found: found.clone() }),
    }
}

fn load_authority(node: &NodeConfig, credential: &Credential) -> Result<Option<Authority>, DaemonError> {
    let Some(path) = &node.authority else { return Ok(None) };
    let authority = Authority::load(path)?;
    let ours = authority.fingerprint() == credential.authority();
    if ours { Ok(Some(authority)) } else { Err(DaemonError::OtherAuthority(path.clone())) }
}

/// Starts the threads that follow the cluster.
async fn start(
    config: &Config,
    credential: &Credential,
    node: Option<(&NodeConfig, Folder)>,
    ending: &Ending,
) -> Result<Arc<Shared>, DaemonError> {
    let (node, folder) = node.unzip();
    let metrics_port = match config.metrics {
        Some(address) => Some(metrics::listen(address).await?),
        None => None,
    };
    let log = folder.as_ref().map(Folder::read_log).transpose()?.unwrap_or_default();
    if log.is_empty() && config.contacts.is_empty() {
        return Err(DaemonError::NoContacts);
    }
    let clock = Clock::start();
    let group = group_config(config, node, credential);
    let control = Control::new(group.clone(), &log, clock.now()).map_err(|source| DaemonError::Log {
        path: folder.as_ref().map(Folder::log_path).unwrap_or_default(),
        source,
    })?;
    let (control_turns, pulse_turns) = (Turns::new(clock)?, Turns::new(clock)?);
    let authority = node.map(|node| load_authority(node, credential)).transpose()?.flatten();
    let views = Arc::new(Views::default());
    if let Some(view) = control.view() {
        // The port opens next, and must know who is revoked from its first connection on.
        views.install(Arc::clone(view));
    }
    let source = config.source.or(node.map(|node| node.address.ip()));
    let shared = Arc::new_cyclic(|shared| Shared {
        name: group.name.clone(),
        session: group.session,
        clock,
        endpoint: Endpoint::new(credential, source, views.clone()),
        authority,
        views,
        control: control_turns.thread(),
        pulse: pulse_turns.thread(),
        reports: Mutex::default(),
        metrics: Mutex::new(metrics::registry(shared.clone())),
    });

    let log = folder.map(|folder| start_log(&shared, folder, ending)).transpose()?;
    let control = ControlThread::new(shared.clone(), control, control_turns, log)?;
    ending.spawn("control", || control.run())?;
    let pulse = PulseThread::new(shared.clone(), Pulse::new(&group, clock.now()), pulse_turns)?;
    ending.spawn("pulse", || pulse.run())?;
    if let Some(port) = metrics_port {
        tokio::spawn(metrics::serve(port, shared.clone()));
    }
    tokio::spawn(follow_renewals(
        config.credential.clone(),
        Credential::load(&config.credential)?,
        shared.clone(),
    ));
    Ok(shared)
}

fn start_log(
    shared: &Arc<Shared>,
    folder: Folder,
    ending: &Ending,
) -> Result<blocking::Sender<paddock_group::Write>, DaemonError> {
    let (log, writes) = blocking::channel();
    let shared = Arc::clone(shared);
    ending.spawn("log", move || control::write_log(&shared, &folder, &writes))?;
    Ok(log)
}

fn group_config(
    config: &Config,
    node: Option<&NodeConfig>,
    credential: &Credential,
) -> paddock_group::Config {
    let role = node.map_or(paddock_group::Role::Gateway, |node| paddock_group::Role::Node {
        zone: node.zone.clone().unwrap_or_default(),
        weight: node.weight,
        address: node.address.to_string(),
    });
    paddock_group::Config {
        name: credential.identity().name.clone(),
        role,
        session: Session(rand::random()),
        contacts: config.contacts.iter().map(ToString::to_string).collect(),
        tuning: Tuning::default(),
    }
}

/// Waits for the first view, serves until told to stop, drains, and says goodbye.
async fn serve<F: Future>(
    config: &Config,
    shared: Arc<Shared>,
    ending: &mut Ending,
    admin: impl FnOnce(Handle) -> F,
) -> Result<(), DaemonError> {
    info!(version = env!("CARGO_PKG_VERSION"), "{} has started", shared.endpoint.identity());
    tokio::select! {
        () = first_view(config, &shared) => {}
        outcome = ending.wait() => return outcome,
    }
    let handle = Handle(Arc::clone(&shared));
    let gateways = Gateways::start(&config.nbd, &handle)?;
    systemd::ready();
    let chores = async {
        tokio::join!(admin(handle), systemd::feed_watchdog(|| shared.control.busy_for(shared.clock.now())));
        std::future::pending().await
    };
    tokio::select! {
        () = chores => {}
        outcome = ending.wait() => outcome?,
    }

    systemd::stopping();
    _ = tokio::task::spawn_blocking(|| gateways.stop(Instant::now() + DRAIN_LIMIT)).await;
    shared.control.mailbox.post(control::Mail::Goodbye);
    timeout(GOODBYE_LIMIT, ending.wait()).await.unwrap_or(Ok(()))?;
    info!("stopped");
    Ok(())
}

async fn first_view(config: &Config, shared: &Shared) {
    loop {
        systemd::starting("waiting to hear from the cluster");
        match timeout(LONELY_AFTER, shared.views.reach(Position(0))).await {
            Ok(_) => return,
            Err(_) => warn!(contacts = ?config.contacts, "no contact has answered yet"),
        }
    }
}

/// Takes up a renewed credential when its file changes.
async fn follow_renewals(path: PathBuf, first: Credential, shared: Arc<Shared>) {
    let mut seen = None;
    loop {
        sleep(CREDENTIAL_CHECK).await;
        let modified = path.metadata().and_then(|file| file.modified()).ok();
        if modified == std::mem::replace(&mut seen, modified) {
            continue;
        }
        match Credential::load(&path) {
            Ok(new)
                if new.authority() == first.authority()
                    && new.identity().peer() == first.identity().peer() =>
            {
                shared.endpoint.renew(&new);
            }
            Ok(new) => warn!(
                "keeping the old credential: the new one is for {}, or for another cluster",
                new.identity()
            ),
            Err(error) => warn!("keeping the old credential: {error}"),
        }
    }
}

/// Whatever ends the process: a signal, or any of its threads coming to an end.
struct Ending {
    signals: [Signal; 2],
    report: mpsc::UnboundedSender<Result<(), DaemonError>>,
    reports: mpsc::UnboundedReceiver<Result<(), DaemonError>>,
}

impl Ending {
    fn new() -> Result<Self, DaemonError> {
        let (report, reports) = mpsc::unbounded_channel();
        Ok(Self {
            signals: [signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?],
            report,
            reports,
        })
    }

    fn spawn(
        &self,
        name: &str,
        run: impl FnOnce() -> Result<(), DaemonError> + Send + 'static,
    ) -> Result<(), DaemonError> {
        let (report, panicked) = (self.report.clone(), DaemonError::Panicked(name.to_owned()));
        let thread = thread::Builder::new().name(name.to_owned());
        thread.spawn(move || {
            report.send(panic::catch_unwind(panic::AssertUnwindSafe(run)).unwrap_or(Err(panicked)))
        })?;
        Ok(())
    }

    async fn wait(&mut self) -> Result<(), DaemonError> {
        let [terminate, interrupt] = &mut self.signals;
        tokio::select! {
            Some(outcome) = self.reports.recv() => outcome,
            _ = terminate.recv() => Ok(()),
            _ = interrupt.recv() => Ok(()),
        }
    }
}
