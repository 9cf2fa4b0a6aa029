//! Why an upgrade stops, and what the operator can do about it.

use std::io;
use std::path::{Path, PathBuf};

use paddock_daemon::DaemonError;
use paddock_device::FileError;
use paddock_store_api::OpenError;
use paddock_units::size;

const SETTLE: &str =
    "start the cluster with the old program, run `paddock wait`, stop it, and repeat the upgrade";

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the cluster was not at rest when it stopped: {0}\n  next:  {SETTLE}")]
    NotAtRest(String),
    #[error(
        "{problem}\n  next:  start the cluster with the old program, {cure}, stop it, and repeat the upgrade"
    )]
    NeedsOperator { problem: String, cure: String },
    #[error(
        "the upgrade needs the data of {}\n  next:  if that is gone, replace or remove those nodes; {SETTLE}",
        .0.join(", ")
    )]
    MissingNodes(Vec<String>),
    #[error(
        "the summary of {0} does not fit the others, or the node's own data\n  \
         next:  delete the summaries on every host and repeat the upgrade; if that does not help, {SETTLE}"
    )]
    StaleSummary(String),
    #[error(
        "{} needs {} of free space for the upgrade, and has {}\n  \
         next:  enlarge it or free some space, and repeat the upgrade",
        path.display(), size(*needed), size(*free)
    )]
    NoSpace { path: PathBuf, needed: u64, free: u64 },
    #[error("{} has format {found}, and only that of commit d397aac3 can be upgraded", path.display())]
    OtherFormat { path: PathBuf, found: u8 },
    #[error(
        "the event log in {} is missing, damaged, or not of the same program as the store\n  \
         next:  if the cluster is still old, start it with the old program to repair the log; otherwise give this node \
         an empty folder and drive with `paddock node replace-drive`",
        .0.display()
    )]
    MixedFormats(PathBuf),
    #[error("{} is damaged\n  next:  delete it, and repeat the upgrade on the node that made it", .0.display())]
    DamagedSummary(PathBuf),
    #[error("cannot upgrade the store {}: {cause}", path.display())]
    Store { path: PathBuf, cause: OpenError },
    #[error("cannot use {}: {cause}", path.display())]
    Io { path: PathBuf, cause: io::Error },
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Daemon(#[from] DaemonError),
}

impl Error {
    /// Whether a check has refused the upgrade, and nothing has failed.
    pub fn is_refusal(&self) -> bool {
        !matches!(self, Self::Store { .. } | Self::Io { .. } | Self::File(_) | Self::Daemon(_))
    }

    pub(crate) fn io(path: &Path) -> impl Fn(io::Error) -> Self {
        move |cause| Self::Io { path: path.into(), cause }
    }

    pub(crate) fn store(path: &Path) -> impl Fn(OpenError) -> Self {
        move |cause| Self::Store { path: path.into(), cause }
    }
}
