//! The hidden commands that systemd runs as root for a service: `prepare` and `unit-settings`.

use std::io;
use std::path::{Path, PathBuf};
use std::process::Command;

use paddock_admin_types::{Kind, Problem};
use paddock_credentials::Credential;
use paddock_daemon::notes;
use rustix::fs::{Gid, Uid};

use super::run::load;
use super::{rooted, service};
use crate::context::{Outcome, failed};

/// Gives the service's user the files that a configuration names. The systemd units run this as root before
/// each start, so that a new drive or credential needs no further step.
#[derive(clap::Args)]
pub(crate) struct Prepare {
    user: String,
    file: PathBuf,
}

/// Prints the settings of the node's unit that depend on its configuration. A systemd generator runs this at
/// every boot and reload.
#[derive(clap::Args)]
pub(crate) struct UnitSettings {
    file: PathBuf,
}

impl Prepare {
    pub(crate) fn run(self) -> Outcome {
        let config = load(&self.file)?;
        let (user, group) = (Uid::from_raw(self.id("--user")?), Gid::from_raw(self.id("--group")?));
        let give =
            |path: &Path| rooted::give(path, user, group).map_err(|cause| self.cannot_give(path, &cause));
        give(&config.credential)?;
        let Some(node) = &config.node else { return Ok(()) };
        // A missing data folder is not created. Its drive may not be mounted yet, and the node would start empty.
        for path in [Some(&node.data), node.device.as_ref(), node.authority.as_ref()].into_iter().flatten() {
            give(path)?;
        }
        for path in paddock_daemon::data_files(node).filter(|path| path.symlink_metadata().is_ok()) {
            give(&path)?;
        }
        let first_note = Credential::load(&config.credential).ok().map(|it| notes::founder::folder(&it));
        for folder in node.notes.iter().chain(&first_note.filter(|folder| folder.exists())) {
            notes::give_to(folder, user.as_raw()).map_err(failed("cannot_write"))?;
        }
        Ok(())
    }

    fn id(&self, option: &str) -> Outcome<u32> {
        let printed = service::succeed(Command::new("id").args([option, "--", &self.user]))?;
        printed.trim().parse().map_err(failed("system"))
    }

    fn cannot_give(&self, path: &Path, cause: &io::Error) -> Problem {
        let message = format!("cannot give {} to the user {}", path.display(), self.user);
        let problem = Problem::new(Kind::Failed, "cannot_write", message).because(cause);
        match cause.kind() {
            io::ErrorKind::NotFound => {
                problem.next("bring its drive back; on a new drive, make the folder, and the node is rebuilt")
            }
            _ => problem,
        }
    }
}

impl UnitSettings {
    pub(crate) fn run(self) -> Outcome {
        let Some(node) = load(&self.file)?.node else { return Ok(()) };
        let data = quoted(&node.data);
        // Otherwise the node could start on the empty mount point, and take its drive for wiped.
        println!("[Unit]\nRequiresMountsFor={data}");
        // Root makes the bind mounts below, and would follow any link for them.
        let target = rooted::resolve(&node.data).map_err(failed("bad_config"))?;
        let mut paths = vec![node.data];
        // To find the mount, systemd follows no link.
        if !paths.contains(&target) {
            println!("RequiresMountsFor={}", quoted(&target));
            paths.push(target);
        }
        for path in
            paths.iter().filter(|path| ["/home", "/root"].iter().any(|hidden| path.starts_with(hidden)))
        {
            println!("[Service]\nProtectHome=tmpfs\nBindPaths={}", quoted(path));
        }
        Ok(())
    }
}

/// The path as a unit's file needs it.
fn quoted(path: &Path) -> String {
    let escaped = path.to_string_lossy().replace('\\', "\\\\").replace('"', "\\\"").replace('%', "%%");
    format!("\"{}\"", escaped.replace('\n', "\\n"))
}
