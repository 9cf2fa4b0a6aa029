use std::io;
use std::path::{Path, PathBuf};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{dir} holds no cluster\n  next:  paddock dev up --dir {dir}", dir = .0.display())]
    NoCluster(PathBuf),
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
    #[error("{name} stopped while starting\n  cause: {last_words}\n  next:  read {}", .log.display())]
    Exited { name: String, last_words: String, log: PathBuf },
    #[error("{0} is still there after SIGKILL\n  cause: it is probably waiting for a disk")]
    Unkillable(String),
    #[error("cannot signal {name}: {source}")]
    Signal { name: String, source: io::Error },
    #[error("cannot {action} {}: {source}", .path.display())]
    File { action: &'static str, path: PathBuf, source: io::Error },
}

/// For `map_err`: says what was being done to which file.
pub(crate) fn cannot<E: Into<io::Error>>(action: &'static str, path: &Path) -> impl FnOnce(E) -> Error {
    move |source| Error::File { action, path: path.to_owned(), source: source.into() }
}
