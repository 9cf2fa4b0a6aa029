//! Gives each listener a thread. One that cannot listen keeps trying, while the others serve.

use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::JoinHandle;

use paddock_client::WorkerPool;
use paddock_frontend_nbd as nbd;
use paddock_frontend_nvme as nvme;
use paddock_frontend_vhost as vhost;
use paddock_membership::Service;

use super::{GatewayConfig, GatewayError};
use crate::services::RETRY_INTERVAL;
use crate::shared::Shared;

/// A path that is another process's at so many tries is left to it. Otherwise this gateway would take it, and with it that
/// process's guests, whenever that one restarts. The first tries are for a predecessor that is still ending.
const MAX_RIVALRIES: u32 = 5;

/// Makes a server that listens, and has yet to run.
type Bind = Box<dyn Fn() -> Result<Server, GatewayError> + Send>;
/// Takes the keeper's path.
type Listen = Box<dyn Fn(&Path) -> Result<nbd::Listener, nbd::StartError> + Send>;
type Stop = Box<dyn FnOnce() + Send>;

enum Server {
    Nbd(Box<nbd::Server>),
    Nvme(Box<nvme::Server>),
    Vhost(Box<vhost::Server>),
}

pub(super) struct FrontEnd {
    /// Dropping this ends the attempts to listen.
    keeps_trying: mpsc::Sender<()>,
    /// Gets what stops the server, once there is one.
    stop: mpsc::Receiver<Stop>,
    thread: JoinHandle<()>,
}

/// Fails if the configuration would expose disks, or if the process would be of no use: it has no store, and no listener.
pub(super) fn start_all(
    config: &GatewayConfig,
    pool: &Arc<WorkerPool>,
    shared: &Arc<Shared>,
) -> Result<Vec<FrontEnd>, GatewayError> {
    let mut attempts =
        Vec::from_iter(configured(config, pool).map(|(service, bind)| (service, bind(), bind)));
    let is_useless = shared.drives.is_none() && attempts.iter().all(|(_, first, _)| first.is_err());
    let fatal = attempts
        .extract_if(.., |(_, first, _)| first.as_ref().is_err_and(|it| is_useless || exposes_disks(it)));
    if let Some((_, Err(error), _)) = fatal.last() {
        return Err(error);
    }
    attempts
        .into_iter()
        .map(|(service, first, bind)| FrontEnd::start(service, first, bind, shared.clone()))
        .collect()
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
        Box::new(move || Ok(Server::Nbd(nbd::Server::new(listen(&keeper)?, &config, pool.clone())?.into())))
    };
    let nvme = config.nvme.map(|address| -> Bind {
        let pool = pool.clone();
        Box::new(move || {
            Ok(Server::Nvme(nvme::Server::bind(address, paddock_keeper::inherited()?, pool.clone())?.into()))
        })
    });
    let tls = config.tls.clone();
    let port = config
        .listen
        .map(|address| for_nbd(Box::new(move |keeper| nbd::Listener::tcp(address, tls.as_ref(), keeper))));
    let socket =
        config.socket.clone().map(|path| for_nbd(Box::new(move |keeper| nbd::Listener::unix(&path, keeper))));
    let vhost = config.vhost_folder.clone().map(|folder| -> Bind {
        let (keeper, pool) = (config.keeper_socket().to_owned(), pool.clone());
        Box::new(move || Ok(Server::Vhost(vhost::Server::bind(&folder, &keeper, pool.clone())?.into())))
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
        let ((keeps_trying, tries), (stopper, stop)) = (mpsc::channel(), mpsc::channel());
        let name = match service {
            Service::Nvme => "nvme-server",
            Service::Vhost => "vhost-server",
            _ => "nbd-server",
        };
        let mut server = shared.report(service, first);
        let thread = super::spawn(name.into(), move || {
            let mut rivalries = 0;
            while server.is_none() && tries.recv_timeout(RETRY_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                let attempt = bind();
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
                _ = stopper.send(server.stopper());
                server.run(|outcome| _ = shared.report(service, outcome));
            }
        })?;
        Ok(Self { keeps_trying, stop, thread })
    }

    pub(super) fn stop(self) {
        drop(self.keeps_trying);
        if let Ok(stop) = self.stop.recv() {
            stop();
        }
        self.thread.join().expect("a panic stops the process");
    }
}

impl Server {
    fn stopper(&self) -> Stop {
        fn boxed<S: Send + 'static>(stopper: S, stop: fn(S)) -> Stop {
            Box::new(move || stop(stopper))
        }
        match self {
            Self::Nbd(server) => boxed(server.stopper(), nbd::Stopper::stop),
            Self::Nvme(server) => boxed(server.stopper(), nvme::Stopper::stop),
            Self::Vhost(server) => boxed(server.stopper(), vhost::Stopper::stop),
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
