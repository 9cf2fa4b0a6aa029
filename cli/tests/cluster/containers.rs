//! A gateway that sees no client's process.

use std::fs::File;
use std::process::Command;

use paddock_load::{Client, Uri};

use crate::rig::{Background, Rig, WAIT_TIMEOUT, until};

impl Rig {
    /// Returns once the gateway serves a new disk named `witness`.
    pub(crate) fn restart_in_a_container(&self, name: &str) -> Background {
        let process = self.process(name);
        self.kill(&[name]).unwrap();
        // In a user namespace, the gateway may not listen on root's port for NVMe/TCP.
        let config = process.command.last().unwrap();
        std::fs::write(config, std::fs::read_to_string(config).unwrap().replace("\nnvme = ", "\n# nvme = "))
            .unwrap();
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--pid", "--kill-child"]).args(&process.command);
        let gateway =
            Background::spawn(command.stderr(File::options().append(true).open(&process.log).unwrap()));
        self.run("disk create witness 4M");
        until("the gateway serves", || {
            Client::open(&Uri::unix(&process.socket, "witness/test"), WAIT_TIMEOUT).is_ok()
        });
        gateway
    }
}
