//! Gives each listener a thread. One that cannot listen keeps trying, while the others serve.

use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, OnceLock};
use std::thread::JoinHandle;

use paddock_client::{Inheritance, PendingClient, WorkerPool};
use paddock_frontend_nbd as nbd;
use paddock_frontend_nvme as nvme;
use paddock_frontend_vhost as vhost;
use paddock_membership::Service;
use paddock_succession::Suspension;
use paddock_succession::saved::{self, Transport};

use super::reverts::Record;
use super::{GatewayConfig, GatewayError};
use crate::services::RETRY_INTERVAL;
use crate::shared::Shared;

/// A path that is another process's at so many tries is left to it. Otherwise this gateway would take it, and with it that
/// process's guests, whenever that one restarts. The first tries are for a predecessor that is still ending.
const MAX_RIVALRIES: u32 = 5;

/// Makes a server that listens, and has yet to run. It takes its own from the servers of the process's predecessor.
type Bind = Box<dyn Fn(&mut Vec<saved::Server>) -> Result<Server, GatewayError> + Send>;
/// Also takes the keeper's path.
type Listen = Box<dyn Fn(&Path, &mut Vec<saved::Server>) -> Result<nbd::Listener, nbd::StartError> + Send>;

enum Stopper {
    Nbd(nbd::Stopper),
    Nvme(nvme::Stopper),
    Vhost(vhost::Stopper),
}

enum Server {
    Nbd(Box<nbd::Server>),
    Nvme(Box<nvme::Server>),
    Vhost(Box<vhost::Server>),
}

pub(super) struct FrontEnd {
    /// Dropping this ends the attempts to listen.
    keeps_trying: mpsc::Sender<()>,
    /// Is set once there is a server.
    stopper: Arc<OnceLock<Stopper>>,
    /// Disconnects once there is one, or there will be none.
    has_tried: mpsc::Receiver<()>,
    thread: JoinHandle<()>,
}

/// Fails if the configuration would expose disks, or if the process would be of no use: it has no store, no listener and
/// no client. `servers` and `clients` are those of its predecessor.
pub(super) fn start_all(
    config: &GatewayConfig,
    pool: &Arc<WorkerPool>,
    shared: &Arc<Shared>,
    mut servers: Vec<saved::Server>,
    (clients, legacy): (Vec<saved::Client>, paddock_client::Legacy),
) -> Result<(Vec<FrontEnd>, Inheritance), GatewayError> {
    let unless_reverted = |(service, bind): (Service, Bind)| {
        let record = Record::of(&shared.config);
        let bind: Bind =
            Box::new(move |inherited| record.check().map_err(Into::into).and_then(|()| bind(inherited)));
        (service, bind(&mut servers), bind)
    };
    let mut attempts = Vec::from_iter(configured(config, pool).map(unless_reverted));
    // A gateway whose host was reverted keeps running, so that status can name it.
    let has_failed =
        |first: &Result<_, _>| first.as_ref().is_err_and(|it| !matches!(it, GatewayError::Reverted(_)));
    let is_useless = shared.drives.is_none()
        && clients.is_empty()
        && attempts.iter().all(|(_, first, _)| has_failed(first));
    let fatal = attempts
        .extract_if(.., |(_, first, _)| first.as_ref().is_err_and(|it| is_useless || exposes_disks(it)));
    if let Some((_, Err(error), _)) = fatal.last() {
        return Err(error);
    }
    // No server runs yet, so the inherited connections are older than any other.
    let inheritance = pool.inherit((clients, legacy), |export, transport| {
        inherit(attempts.iter_mut().filter_map(|(_, first, _)| first.as_mut().ok()), export, transport)
    });
    let start = |(service, first, bind)| FrontEnd::start(service, first, bind, shared.clone());
    Ok((attempts.into_iter().map(start).collect::<Result<_, _>>()?, inheritance))
}

fn inherit<'a>(
    mut servers: impl Iterator<Item = &'a mut Server>,
    export: &str,
    transport: Transport,
) -> io::Result<Box<dyn PendingClient>> {
    let server = servers.find(|server| {
        matches!(
            (server, &transport),
            (Server::Nvme(_), Transport::Nvme(..)) | (Server::Vhost(_), Transport::Vhost(_))
        )
    });
    match (transport, server) {
        (Transport::Nbd(stream, saved), _) => nbd::inherit(stream, saved),
        (Transport::Nvme(stream, id, queue), Some(Server::Nvme(server))) => server.inherit(stream, id, queue),
        (Transport::Vhost(device), Some(Server::Vhost(server))) => server.inherit(export, device),
        _ => Err(io::Error::other("this process does not serve its protocol")),
    }
}

fn exposes_disks(error: &GatewayError) -> bool {
    matches!(
        error,
        GatewayError::Nbd(nbd::StartError::Exposed(_)) | GatewayError::Nvme(nvme::StartError::Exposed(_))
    )
}

/// Whether another live process has the path.
fn has_rival(service: Service, error: &GatewayError) -> bool {
    match error {
        GatewayError::Nbd(nbd::StartError::Listen { source, .. }) => {
            service == Service::NbdSocket && source.kind() == ErrorKind::AddrInUse
        }
        _ => matches!(error, GatewayError::Vhost(vhost::StartError::FolderInUse(_))),
    }
}

/// The NBD socket comes after the ports, because scripts take it for the sign that a gateway serves.
fn configured(config: &GatewayConfig, pool: &Arc<WorkerPool>) -> impl Iterator<Item = (Service, Bind)> {
    let for_nbd = |listen: Listen| -> Bind {
        let (keeper, config, pool) = (config.keeper_socket().to_owned(), config.nbd(), pool.clone());
        Box::new(move |inherited| {
            Ok(Server::Nbd(nbd::Server::new(listen(&keeper, inherited)?, &config, pool.clone())?.into()))
        })
    };
    let nvme = config.nvme.map(|address| -> Bind {
        let pool = pool.clone();
        Box::new(move |inherited| {
            Ok(Server::Nvme(
                nvme::Server::bind(address, paddock_keeper::inherited()?, inherited, pool.clone())?.into(),
            ))
        })
    });
    let tls = config.tls.clone();
    let port = config.listen.map(|address| {
        for_nbd(Box::new(move |keeper, inherited| {
            nbd::Listener::tcp(address, tls.as_ref(), keeper, inherited)
        }))
    });
    let socket = config.socket.clone().map(|path| {
        for_nbd(Box::new(move |keeper, inherited| nbd::Listener::unix(&path, keeper, inherited)))
    });
    let vhost = config.vhost_folder.clone().map(|folder| -> Bind {
        let (keeper, pool) = (config.keeper_socket().to_owned(), pool.clone());
        Box::new(move |inherited| {
            Ok(Server::Vhost(vhost::Server::bind(&folder, &keeper, inherited, pool.clone())?.into()))
        })
    });
    let all = [
        (Service::Nvme, nvme),
        (Service::NbdPort, port),
        (Service::NbdSocket, socket),
        (Service::Vhost, vhost),
    ];
    all.into_iter().filter_map(|(service, bind)| Some((service, bind?)))
}

impl FrontEnd {
    fn start(
        service: Service,
        first: Result<Server, GatewayError>,
        bind: Bind,
        shared: Arc<Shared>,
    ) -> Result<Self, GatewayError> {
        let ((keeps_trying, tries), (is_trying, has_tried)) = (mpsc::channel(), mpsc::channel());
        let stopper = Arc::new(OnceLock::new());
        let its_stopper = stopper.clone();
        let name = match service {
            Service::Nvme => "nvme-server",
            Service::Vhost => "vhost-server",
            _ => "nbd-server",
        };
        let mut server = shared.report(service, first);
        let thread = super::spawn(name.into(), move || {
            let mut rivalries = 0;
            while server.is_none() && tries.recv_timeout(RETRY_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                let attempt = bind(&mut Vec::new());
                rivalries += u32::from(attempt.as_ref().is_err_and(|it| has_rival(service, it)));
                server = shared.report(service, attempt);
                if rivalries == MAX_RIVALRIES {
                    return tracing::error!(
                        "leaving `{service}` to the process that has it, and trying no more; give each a path of its \
                         own, and restart this one"
                    );
                }
            }
            if let Some(server) = server {
                its_stopper.get_or_init(|| server.stopper());
                drop(is_trying);
                server.run(|outcome| _ = shared.report(service, outcome));
            }
        })?;
        Ok(Self { keeps_trying, stopper, has_tried, thread })
    }

    /// `None` while it does not listen.
    pub(super) fn suspend(&self) -> Option<Suspension> {
        let (suspension, request) = Suspension::request();
        match self.stopper.get()? {
            Stopper::Nbd(it) => it.suspend(request),
            Stopper::Nvme(it) => it.suspend(request),
            Stopper::Vhost(it) => it.suspend(request),
        }
        Some(suspension)
    }

    pub(super) fn stop(self) {
        drop(self.keeps_trying);
        _ = self.has_tried.recv();
        match self.stopper.get() {
            Some(Stopper::Nbd(it)) => it.stop(),
            Some(Stopper::Nvme(it)) => it.stop(),
            Some(Stopper::Vhost(it)) => it.stop(),
            None => {}
        }
        self.thread.join().expect("a panic stops the process");
    }
}

impl Server {
    fn stopper(&self) -> Stopper {
        match self {
            Self::Nbd(server) => Stopper::Nbd(server.stopper()),
            Self::Nvme(server) => Stopper::Nvme(server.stopper()),
            Self::Vhost(server) => Stopper::Vhost(server.stopper()),
        }
    }

    fn run(self, report: impl Fn(Result<(), GatewayError>)) {
        match self {
            Self::Nbd(server) => server.run(|outcome| report(outcome.map_err(Into::into))),
            Self::Nvme(server) => server.run(),
            Self::Vhost(server) => server.run(|outcome| report(outcome.map_err(Into::into))),
        }
    }
}
