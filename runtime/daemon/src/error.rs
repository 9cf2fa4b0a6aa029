//! Why a process does not start, or stops without being asked.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use paddock_credentials::{CredentialError, Identity, Role};

#[derive(Debug, thiserror::Error)]
pub enum DaemonError {
    #[error("cannot use {path}: {source}")]
    File { path: PathBuf, source: io::Error },
    #[error("{path} is not a valid configuration: {source}")]
    Config { path: PathBuf, source: Box<toml::de::Error> },
    #[error("the configuration has no [{0}] section, which this command needs")]
    MissingSection(&'static str),
    #[error(
        "other nodes cannot reach this one at {0}\n  next:  set `address` to this host's own address and a port"
    )]
    UnreachableAddress(SocketAddr),
    #[error(transparent)]
    NoContacts(paddock_process::NoContacts),
    #[error(transparent)]
    Credential(#[from] CredentialError),
    #[error("a {needed} needs a {needed}'s credential, and this one is for {found}")]
    WrongRole { needed: Role, found: Identity },
    #[error(
        "the node's credential lacks the digest key, which all nodes share\n  \
         next:  get a new one, with `paddock credential renew` or `paddock credential issue`"
    )]
    NoDigestKey,
    #[error("{0} is the authority of another cluster than the credential's")]
    OtherAuthority(PathBuf),
    #[error("the data folder {0} is in use by another process; stop that one first")]
    FolderInUse(PathBuf),
    #[error("another process of this node runs on this host, and has its notes in {0}; stop that one first")]
    NotesInUse(PathBuf),
    #[error(
        "this node can neither update nor remove its notes in {path}: {source}\n  \
         next:  give that folder to the user who runs the node"
    )]
    StaleNotes { path: PathBuf, source: io::Error },
    #[error(
        "refusing to set up a node in {0}: it already holds a node's data\n  \
         next:  if that data is no longer needed, empty the folder; otherwise name another with --data"
    )]
    FolderNotEmpty(PathBuf),
    #[error("cannot use the event log {path}: {source}")]
    Log { path: PathBuf, source: paddock_consensus::LogError },
    #[error(transparent)]
    Store(#[from] paddock_device::FileError),
    #[error("the store's device failed: {0}")]
    Device(io::Error),
    #[error("none of the node's drives can be opened: {0}")]
    NoDrive(String),
    #[error(
        "a new drive must be encrypted, and its node has no key yet\n  \
         next:  start the node that keeps the authority, or run `paddock credential renew {0}` on the drive's host"
    )]
    NoNodeKey(PathBuf),
    #[error(
        "this virtual machine's hardware clock has jumped, so the node stops\n  \
         cause: the machine was paused, copied, migrated, or reverted to a snapshot, and may have forgotten writes\n  \
         next:  start the node again; it then verifies its data, as after a loss of power"
    )]
    ClockJumped,
    #[error(
        "a gateway has no address of its own at which to serve metrics\n  next:  write metrics = \"IP:{0}\" in its configuration"
    )]
    MetricsWithoutAddress(u16),
    #[error(
        "cannot serve metrics on {address}: {source}\n  \
         next:  correct `metrics` in the configuration; on a node, a port alone follows the node's address"
    )]
    Metrics { address: SocketAddr, source: io::Error },
    #[error("cannot take over from the gateway's old process: {0}")]
    Succession(io::Error),
    #[error("cannot listen on {address}: {source}")]
    Listen { address: SocketAddr, source: io::Error },
    #[error(transparent)]
    Gateway(#[from] crate::GatewayError),
    #[error(transparent)]
    Stopped(paddock_process::Stop),
    #[error("the {0} thread found one of its invariants broken; please report this, with the log")]
    Panicked(&'static str),
    #[error("the operating system refused a thread, a socket or a signal: {0}")]
    System(#[from] io::Error),
}

impl DaemonError {
    pub(crate) fn file(path: impl Into<PathBuf>) -> impl FnOnce(io::Error) -> Self {
        |source| Self::File { path: path.into(), source }
    }
}
