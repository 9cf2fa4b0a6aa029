//! What can go wrong with a development cluster, and each error's code on the command line.

use std::io;
use std::path::{Path, PathBuf};

use paddock_admin_types::{Kind, Problem};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{dir} holds no cluster\n  next:  paddock dev up --dir {dir}", dir = .0.display())]
    NoCluster(PathBuf),
    #[error("the cluster in {} was made in another folder\n  next:  move it back there", .0.display())]
    Moved(PathBuf),
    #[error("this cluster has no {kind} named {name}\n  next:  see {} for the names", .manifest.display())]
    Unknown { kind: &'static str, name: String, manifest: PathBuf },
    #[error("{0} is not running\n  next:  start it with `paddock dev start`")]
    NotRunning(String),
    #[error(
        "cannot make a cluster of {nodes} nodes in {zones} zones: three copies need 3 zones, each with a node"
    )]
    TooSmall { nodes: usize, zones: usize },
    #[error("a cluster on one machine has addresses for {limit} {kind}")]
    TooLarge { kind: &'static str, limit: usize },
    #[error("found no free loopback addresses\n  next:  stop other clusters with `paddock dev down`")]
    NoAddresses,
    #[error("{name} stopped while starting\n  cause: {last_log_line}\n  next:  read {}", .log.display())]
    Exited { name: String, last_log_line: String, log: PathBuf },
    #[error("the processes were launched, but are not ready\n  cause: {obstacle}\n  next:  paddock status")]
    NotReady { obstacle: String },
    #[error("{0} is still there after SIGKILL\n  cause: it is probably waiting for a drive")]
    Unkillable(String),
    #[error("cannot set up or remove a loop device\n  cause: {0}\n  next:  run this as root")]
    LoopDevice(String),
    #[error(transparent)]
    Device(#[from] paddock_device::CandidateError),
    #[error("cannot signal {name}: {source}")]
    Signal { name: String, source: io::Error },
    #[error("cannot {action} {}: {source}", .path.display())]
    File { action: &'static str, path: PathBuf, source: io::Error },
    #[error(transparent)]
    Credential(#[from] paddock_credentials::CredentialError),
    #[error(transparent)]
    Daemon(#[from] paddock_daemon::DaemonError),
    #[error(transparent)]
    Restart(#[from] paddock_succession::operator::Error),
    #[error(transparent)]
    Api(#[from] Problem),
}

impl From<Error> for Problem {
    fn from(error: Error) -> Self {
        let (kind, code) = match error {
            Error::Api(problem) => return problem,
            Error::NoCluster(_) => (Kind::NotFound, "no_cluster"),
            Error::Unknown { .. } => (Kind::NotFound, "no_such_process"),
            Error::TooSmall { .. } | Error::TooLarge { .. } => (Kind::Invalid, "bad_shape"),
            Error::NotRunning(_) => (Kind::Failed, "not_running"),
            Error::Restart(_) => (Kind::Failed, "not_restarted"),
            Error::Exited { .. } => (Kind::Failed, "exited"),
            Error::NotReady { .. } => (Kind::TimedOut, "timed_out"),
            _ => (Kind::Failed, "system"),
        };
        Self::from_error(kind, code, &error)
    }
}

/// For `map_err`: says what was being done to which file.
pub(crate) fn cannot<E: Into<io::Error>>(action: &'static str, path: &Path) -> impl FnOnce(E) -> Error {
    move |source| Error::File { action, path: path.to_owned(), source: source.into() }
}
