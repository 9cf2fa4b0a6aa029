//! Why an upgrade stops, and what the operator can do about it.

use std::io;
use std::path::{Path, PathBuf};

use paddock_daemon::DaemonError;
use paddock_device::FileError;
use paddock_store_api::OpenError;
use paddock_units::size;

const REBUILD: &str = "or:    upgrade the other nodes `--without` this one, start them, and then give this node \
                       an empty folder and drive with `paddock node replace-drive`";

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(
        "{0} is running, and nothing in the cluster's state stands in the way of the upgrade\n  \
         next:  stop every gateway, then every node, and repeat this command"
    )]
    Running(String),
    #[error(
        "{problem}\n  next:  with the old program running, {cure}; then stop the cluster, and repeat the upgrade"
    )]
    NeedsOldProgram { problem: String, cure: String },
    #[error(
        "the upgrade needs the data of {names}\n  next:  if that is gone, add `--without {names}`",
        names = .0.join(",")
    )]
    MissingNodes(Vec<String>),
    #[error("the cluster has no node named {0}")]
    UnknownNode(String),
    #[error(
        "the summary of {0} does not fit the others\n  \
         next:  repeat the upgrade on {0}, and copy its new summary to every node\n  \
         or:    if its data has gone back in time, add `--without {0}`"
    )]
    StaleSummary(String),
    #[error(
        "{} needs {} of free space for the upgrade, and has {}\n  \
         next:  enlarge it or free some space, and repeat the upgrade\n  {REBUILD}",
        path.display(), size(*needed), size(*free)
    )]
    NoSpace { path: PathBuf, needed: u64, free: u64 },
    #[error(
        "the drive cannot read the page at byte {offset} of {}\n  \
         next:  check the drive, and repeat the upgrade\n  \
         or:    add `--give-up-unreadable`, so that the other replicas repair what such pages had",
        path.display()
    )]
    Unreadable { path: PathBuf, offset: u64 },
    #[error("{} has format {found}, and only that of commit d397aac3 can be upgraded", path.display())]
    OtherFormat { path: PathBuf, found: u8 },
    #[error(
        "the event log in {} is missing, damaged, or not of the same program as the store\n  \
         next:  if no node has switched, run the cluster with the old program, which repairs the log\n  {REBUILD}",
        .0.display()
    )]
    MixedFormats(PathBuf),
    #[error("{} is damaged\n  next:  delete it, and copy it again from the node that made it", .0.display())]
    DamagedSummary(PathBuf),
    #[error("cannot upgrade the store {}: {cause}\n  next:  mend that, and repeat the upgrade\n  {REBUILD}", path.display())]
    Store { path: PathBuf, cause: OpenError },
    #[error("cannot use {}: {cause}", path.display())]
    Io { path: PathBuf, cause: io::Error },
    #[error("{0}\n  {REBUILD}")]
    File(FileError),
    #[error(transparent)]
    Daemon(#[from] DaemonError),
}

impl Error {
    /// Whether a check has refused the upgrade, and nothing has failed.
    pub fn is_refusal(&self) -> bool {
        !matches!(self, Self::Store { .. } | Self::Io { .. } | Self::File(_) | Self::Daemon(_))
    }

    pub(crate) fn unsettled(problem: String) -> Self {
        Self::NeedsOldProgram {
            problem,
            cure: "do what `paddock status` says, and let the nodes catch up".into(),
        }
    }

    pub(crate) fn io(path: &Path) -> impl Fn(io::Error) -> Self {
        move |cause| Self::Io { path: path.into(), cause }
    }

    pub(crate) fn store(path: &Path) -> impl Fn(OpenError) -> Self {
        move |cause| match cause {
            OpenError::Unreadable { offset } => Self::Unreadable { path: path.into(), offset },
            cause => Self::Store { path: path.into(), cause },
        }
    }
}
