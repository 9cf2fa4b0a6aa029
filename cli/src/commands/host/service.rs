//! The package's systemd units, on a host that has them.

use std::fs::File;
use std::path::Path;
use std::process::Command;

use paddock_admin_types::{Kind, Problem};
use paddock_credentials::Role;

use super::{DEFAULT_FOLDER, rooted};
use crate::context::{Outcome, failed};

pub(super) const SERVICE_USER: &str = "paddock";
const WANTED_AT_BOOT: &str = "/etc/systemd/system/multi-user.target.wants";

pub(super) struct Service(String);

impl Service {
    /// `None` unless systemd runs, and has a unit that would read this very configuration.
    pub(super) fn of(role: Role, config: &Path) -> Option<Self> {
        let unit = format!("paddock-{role}.service");
        let is_managed = config == Path::new(DEFAULT_FOLDER).join(format!("{role}.toml"))
            && Path::new("/run/systemd/system").exists()
            && succeed(Command::new("systemctl").args(["cat", &unit])).is_ok();
        is_managed.then_some(Self(unit))
    }

    /// Returns once the process serves. It starts at every boot from then on.
    pub(super) fn start(&self) -> Outcome {
        // The unit's settings are generated from the configuration, which has just changed.
        succeed(Command::new("systemctl").arg("daemon-reload"))?;
        self.systemctl(&["enable", "--now"])?;
        // systemd enables a unit by making a link in this folder, and does not sync it. After a power cut the
        // node would not start.
        File::open(WANTED_AT_BOOT).and_then(|folder| folder.sync_all()).map_err(failed("system"))
    }

    /// Creates a node's data folder, which the service does not do itself.
    pub(super) fn create_data_folder(&self, path: &Path) -> Outcome {
        rooted::create_folder(path).map_err(|cause| {
            Problem::new(Kind::Failed, "cannot_write", format!("cannot make {}", path.display()))
                .because(cause)
        })
    }

    /// Closing a device that was written makes udev set its owner anew. A container has no udev.
    pub(super) fn await_udev() {
        _ = succeed(Command::new("udevadm").args(["settle", "--timeout=10"]));
    }

    pub(super) fn stop(&self) -> Outcome {
        self.systemctl(&["stop"])
    }

    fn systemctl(&self, words: &[&str]) -> Outcome {
        let result = succeed(Command::new("systemctl").args(words).arg(&self.0));
        result.map(drop).map_err(|problem| problem.next(format!("journalctl --unit {}", self.0)))
    }
}

/// Returns what the program printed.
pub(super) fn succeed(command: &mut Command) -> Outcome<String> {
    let output = command.output().map_err(failed("system"))?;
    if output.status.success() {
        return Ok(String::from_utf8_lossy(&output.stdout).into_owned());
    }
    let problem = Problem::new(Kind::Failed, "system", format!("{} failed", command.get_program().display()));
    Err(problem.because(String::from_utf8_lossy(&output.stderr).trim()))
}
