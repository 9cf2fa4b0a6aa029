//! Why a benchmark could not be run to its end.

use std::io;
use std::path::{Path, PathBuf};
use std::process::ExitStatus;

use paddock_load::Report;

#[derive(Debug, thiserror::Error)]
pub(crate) enum Error {
    #[error("refused to overwrite the exports without confirmation\n  next:  add --yes if their data may go")]
    NotConfirmed,
    #[error("interrupted")]
    Interrupted,
    #[error("there is no {}\n  next:  build it with `cargo build --release`, or name another with --program", .0.display())]
    NoProgram(PathBuf),
    #[error("cannot {verb} {}: {source}", .path.display())]
    File { verb: &'static str, path: PathBuf, source: io::Error },
    #[error("cannot run {program}: {source}\n  next:  see docs/benchmarks.md for the packages to install")]
    Launch { program: String, source: io::Error },
    #[error("`{command}` failed ({status})\n  cause: {complaint}")]
    Command { command: String, status: ExitStatus, complaint: String },
    #[error("cannot understand what `{command}` printed: {source}")]
    Output { command: String, source: serde_json::Error },
    #[error("cannot read the metrics at {url}: {source}")]
    Metrics { url: String, source: minreq::Error },
    #[error("gave up waiting until {0}")]
    TimedOut(&'static str),
    #[error("the cluster names no leader")]
    NoLeader,
    #[error("a node that had just rejoined answered a read with what it held before")]
    StaleRead,
    #[error("{0} does not hold what was written")]
    WrongContents(String),
    #[error("the load failed while {phase}: {report}")]
    Load { phase: &'static str, report: Box<Report> },
    #[error("a client of the gateway has failed: {0}")]
    Transport(#[source] io::Error),
    #[error("cannot hold {uri}: {source}")]
    Held { uri: String, source: paddock_load::nbd::Error },
    #[error("a process that holds disks open has failed")]
    Holder,
    #[error("cannot make slow drives: {0}\n  next:  run as root, or leave out --drive-latency")]
    SlowDrives(#[source] io::Error),
    #[error(
        "too few zones have a node that is neither a grantor nor a voter\n  next:  give more --nodes or --zones"
    )]
    TooFewPlainNodes,
    #[error("cannot set a thread's cores or priority: {0}")]
    Scheduling(#[source] io::Error),
    #[error("cannot handle or send a signal: {0}")]
    Signal(#[source] io::Error),
    #[error("{source}\n  logs:  {}", .logs.display())]
    WithLogs { source: Box<Error>, logs: PathBuf },
    #[error(transparent)]
    Admin(#[from] paddock_admin_types::Problem),
    #[error(transparent)]
    Request(#[from] paddock_load::nbd::Error),
    #[error(transparent)]
    Uri(#[from] paddock_load::nbd::UriError),
    #[error(transparent)]
    Start(#[from] paddock_load::StartError),
    #[error(transparent)]
    Cluster(#[from] paddock_dev::Error),
    #[error(transparent)]
    Partition(#[from] paddock_dev::PartitionError),
}

pub(crate) fn cannot(verb: &'static str, path: &Path) -> impl FnOnce(io::Error) -> Error {
    move |source| Error::File { verb, path: path.to_owned(), source }
}
