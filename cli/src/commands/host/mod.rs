//! The commands that act on the host where they are typed: setting it up, and running its process.

mod replace_drive;
mod run;
mod service;
mod setup;
mod storage;

use std::path::{Path, PathBuf};

pub(super) use replace_drive::ReplaceDrive;
pub(super) use run::{Prepare, RunGateway, RunNode};
pub(super) use setup::{Init, Join};

use crate::context::{Outcome, failed};

const USUAL_FOLDER: &str = "/etc/paddock";
const USUAL_NODE: &str = "/etc/paddock/node.toml";

/// A relative path in a configuration starts at that file's folder, not at the one where it was typed.
fn absolute(path: &Path) -> Outcome<PathBuf> {
    std::path::absolute(path).map_err(failed("bad_path"))
}
