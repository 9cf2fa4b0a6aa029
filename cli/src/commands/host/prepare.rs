//! The hidden commands that systemd and udev run as root for a service: `prepare`, `unit-settings` and `is-drive`.

use std::io;
use std::path::{Path, PathBuf};
use std::process::Command;

use paddock_admin_types::{Kind, Problem};
use paddock_credentials::Credential;
use paddock_daemon::{DriveConfig, notes};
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

/// Succeeds if the device is one of the node's drives. udev asks this whenever a device appears or changes, and then
/// gives it to the service's user. So a drive that is put back, or opened again after an error, needs no restart.
#[derive(clap::Args)]
pub(crate) struct IsDrive {
    file: PathBuf,
    device: PathBuf,
}

/// The user who runs a service.
pub(super) struct Account {
    name: String,
    user: Uid,
    group: Gid,
}

impl Prepare {
    pub(crate) fn run(self) -> Outcome {
        let config = load(&self.file)?;
        let account = Account::named(&self.user)?;
        let give = |path: &Path| account.give(path);
        give(&config.credential)?;
        let Some(node) = &config.node else { return Ok(()) };
        // A missing data folder is not created. Its drive may not be mounted yet, and the node would start empty.
        give(&node.data)?;
        // A path with another serial number may be the system's drive by now. And the node starts without a dead drive,
        // or without the authority.
        let drives = node.all_drives();
        for path in drives
            .iter()
            .filter_map(DriveConfig::locate)
            .filter(|path| path.exists())
            .chain(node.authority.clone())
        {
            if let Err(problem) = give(&path) {
                remark!("warning: {problem}");
            }
        }
        for path in paddock_daemon::data_files(node).filter(|path| path.symlink_metadata().is_ok()) {
            give(&path)?;
        }
        let first_note = Credential::load(&config.credential).ok().map(|it| notes::founder::folder(&it));
        for folder in node.notes.iter().chain(&first_note.filter(|folder| folder.exists())) {
            notes::give_to(folder, account.user.as_raw()).map_err(failed("cannot_write"))?;
        }
        Ok(())
    }
}

impl Account {
    pub(super) fn named(name: &str) -> Outcome<Self> {
        let id = |option| -> Outcome<u32> {
            service::succeed(Command::new("id").args([option, "--", name]))?
                .trim()
                .parse()
                .map_err(failed("system"))
        };
        Ok(Self {
            name: name.into(),
            user: Uid::from_raw(id("--user")?),
            group: Gid::from_raw(id("--group")?),
        })
    }

    pub(super) fn give(&self, path: &Path) -> Outcome {
        rooted::give(path, self.user, self.group).map_err(|cause| self.cannot_give(path, &cause))
    }

    fn cannot_give(&self, path: &Path, cause: &io::Error) -> Problem {
        let message = format!("cannot give {} to the user {}", path.display(), self.name);
        let problem = Problem::new(Kind::Failed, "cannot_write", message).because(cause);
        match cause.kind() {
            io::ErrorKind::NotFound => {
                problem.next("bring its drive back; on a new drive, make the folder, and the node is rebuilt")
            }
            _ => problem,
        }
    }
}

impl IsDrive {
    pub(crate) fn run(self) -> Outcome {
        let device = self.device.canonicalize().map_err(failed("bad_path"))?;
        let drives = load(&self.file)?.node.map(|node| node.all_drives()).unwrap_or_default();
        let mut paths = drives.iter().filter_map(|drive| drive.locate()?.canonicalize().ok());
        paths
            .any(|path| path == device)
            .then_some(())
            .ok_or_else(|| Problem::no_such_drive(&device.to_string_lossy()))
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
