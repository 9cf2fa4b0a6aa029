//! The package's systemd units, on a host that has them.

use std::fs::File;
use std::path::Path;
use std::process::Command;

use paddock_admin_types::{Kind, Problem};
use paddock_credentials::Role;

use super::USUAL_FOLDER;
use crate::context::{Outcome, failed};

const WANTED_AT_BOOT: &str = "/etc/systemd/system/multi-user.target.wants";

pub(super) struct Service(String);

impl Service {
    /// `None` unless systemd runs, and has a unit that would read this very configuration.
    pub(super) fn of(role: Role, config: &Path) -> Option<Self> {
        let unit = format!("paddock-{role}.service");
        let is_managed = config == Path::new(USUAL_FOLDER).join(format!("{role}.toml"))
            && Path::new("/run/systemd/system").exists()
            && succeed(Command::new("systemctl").args(["cat", &unit])).is_ok();
        is_managed.then_some(Self(unit))
    }

    /// Returns once the process serves. It starts at every boot from then on.
    pub(super) fn start(&self) -> Outcome {
        self.tell(&["enable", "--now"])?;
        // Enabling is a link in this folder, which systemd does not sync.
        File::open(WANTED_AT_BOOT).and_then(|folder| folder.sync_all()).map_err(failed("system"))
    }

    pub(super) fn stop(&self) -> Outcome {
        self.tell(&["stop"])
    }

    fn tell(&self, words: &[&str]) -> Outcome {
        let told = succeed(Command::new("systemctl").args(words).arg(&self.0));
        told.map_err(|problem| problem.next(format!("journalctl --unit {}", self.0)))
    }
}

pub(super) fn succeed(command: &mut Command) -> Outcome {
    let output = command.output().map_err(failed("system"))?;
    if output.status.success() {
        return Ok(());
    }
    let problem = Problem::new(Kind::Failed, "system", format!("{} failed", command.get_program().display()));
    Err(problem.because(String::from_utf8_lossy(&output.stderr).trim()))
}
