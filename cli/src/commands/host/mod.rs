//! The commands that act on the host where they are typed: setting it up, and running its process.

mod draft;
mod local_drive;
mod operator;
mod pool;
mod prepare;
mod replace_drive;
mod rooted;
mod run;
mod service;
mod setup;
mod speed;
mod storage;
mod zone;

use std::path::{Path, PathBuf};

pub(super) use self::operator::{ReconnectClients, RestartGateway};
pub(super) use local_drive::LocalDrive;
pub(super) use prepare::{IsDrive, Prepare, UnitSettings};
pub(super) use replace_drive::ReplaceDrive;
pub(super) use run::{RunGateway, RunKeeper, RunNode};
pub(super) use setup::{Init, Join, host_name};

use crate::context::{Outcome, failed};

const DEFAULT_FOLDER: &str = "/etc/paddock";
pub(super) const DEFAULT_NODE_CONFIG: &str = "/etc/paddock/node.toml";

/// Makes a typed path absolute before it is written to a configuration, where a relative one would be taken
/// to start at that file's folder.
pub(super) fn absolute(path: &Path) -> Outcome<PathBuf> {
    std::path::absolute(path).map_err(failed("bad_path"))
}
