//! The gateway as its NBD clients see it: the usual tools, a restart, and hostile clients.

mod flipped_bits;
mod hostile;
mod kept_listeners;
mod late_writes;
mod limits;
mod plain_names;
pub(crate) mod proxy;
pub(crate) mod qemu_io;
pub(crate) mod raw;
mod remote;
mod restart;
pub(crate) mod script;
mod slow_requests;
mod succession;
pub(crate) mod threads;
mod tools;
mod transports;
mod unseen_writers;

use std::fs;
use std::process::Command;

use paddock_dev::Options;

use crate::rig::{self, Rig};

/// These tests are about the gateway, so the smallest cluster will do.
pub(crate) fn small_cluster(gateways: usize) -> Rig {
    Rig::with(&Options { nodes: 3, gateways, ..rig::options() })
}

/// `line` is split at spaces.
pub(crate) fn tool(line: &str) -> Command {
    let mut words = line.split_whitespace();
    let mut command = Command::new(words.next().unwrap());
    command.args(words);
    command
}

#[track_caller]
pub(crate) fn complaint_of(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(!output.status.success(), "{command:?} should have failed");
    String::from_utf8_lossy(&output.stderr).into_owned()
}

/// Has the first gateway serve TCP too, and returns the address.
pub(crate) fn listen(rig: &Rig) -> String {
    let address = format!("{}:10809", rig.process("g1").address);
    reconfigure(rig, &format!("listen = '{address}'"));
    address
}

pub(crate) fn reconfigure(rig: &Rig, lines: &str) {
    reconfigure_gateway(rig, "g1", lines);
}

/// Restarts a gateway with these lines of TOML added to its `[nbd]` table.
pub(crate) fn reconfigure_gateway(rig: &Rig, gateway: &str, lines: &str) {
    let path = rig.process(gateway).command.pop().unwrap();
    let mut config: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
    config["nbd"].as_table_mut().unwrap().extend(lines.parse::<toml::Table>().unwrap());
    fs::write(&path, config.to_string()).unwrap();
    rig.stop(&[gateway]).unwrap();
    rig.start(&[gateway]).unwrap();
    rig.await_service().unwrap();
}
