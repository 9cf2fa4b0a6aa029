//! The programs that may open a disk by its plain name.
//!
//! NBD has no way for a client to say who it is, so such a client is known by its process. That is sound only if the
//! process uses the disk itself. All the VMs behind a proxy would pass for one, and the proxy's end would free their
//! disks. Nothing shows whether a process is a proxy, so a program must be listed, by its exact name.

use std::io;
use std::path::Path;

use paddock_client::{Key, Process, Program, keys};

const HYPERVISORS: [&str; 14] = [
    "kvm",
    "qemu-img",
    "qemu-io",
    "qemu-kvm",
    "qemu-system-aarch64",
    "qemu-system-arm",
    "qemu-system-i386",
    "qemu-system-loongarch64",
    "qemu-system-ppc64",
    "qemu-system-ppc64le",
    "qemu-system-riscv64",
    "qemu-system-s390x",
    "qemu-system-x86_64",
    "tapdisk",
];
const TOOLS: [&str; 11] = [
    "fio",
    "nbd-client",
    "nbdcopy",
    "nbddump",
    "nbdfuse",
    "nbdinfo",
    "nbdublk",
    "paddock",
    "paddock-bench",
    "pbs-restore",
    "vma",
];

/// The listed programs, by what one client of theirs is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Programs {
    /// A process, whichever socket it comes to.
    pub hypervisors: Vec<String>,
    /// All the processes of one run.
    pub shared_writers: Vec<String>,
    /// A process at one socket.
    pub direct_clients: Vec<String>,
}

impl Default for Programs {
    fn default() -> Self {
        Self {
            hypervisors: HYPERVISORS.map(str::to_owned).into(),
            shared_writers: vec!["fio".to_owned()],
            direct_clients: TOOLS.map(str::to_owned).into(),
        }
    }
}

impl Programs {
    /// The key of a process that has come to this socket, if its program is listed.
    pub(crate) fn key_of(&self, peer: Process, socket: &Path) -> io::Result<Option<Key>> {
        let names = keys::names_of(peer)?;
        let is_in = |list: &[String]| names.iter().any(|name| list.contains(name));
        Ok(if is_in(&self.hypervisors) {
            Some(Key::vm(peer))
        } else if is_in(&self.shared_writers) {
            Some(Key::Process(starter_of(peer, &names)?, Program::Jobs))
        } else {
            is_in(&self.direct_clients).then(|| keys::of_program(peer, socket))
        })
    }
}

/// The process that counts as the user of a token, for a program with this key. `nbd-client` ends at once, and leaves
/// its socket to the kernel.
pub(crate) fn user_of(listed: Key) -> io::Result<Option<Process>> {
    let Key::Process(process, _) = listed else { return Ok(None) };
    Ok(keys::names_of(process)?.iter().all(|name| name != "nbd-client").then_some(process))
}

/// The job's furthest ancestor in an unbroken line of processes with its names. A server starts one child for each run.
fn starter_of(job: Process, names: &[String]) -> io::Result<Process> {
    let (mut child, mut first) = (job, job);
    while let Some(parent) = keys::parent_of(first)?
        && keys::names_of(parent)? == names
    {
        (child, first) = (first, parent);
    }
    let is_server = keys::arguments_of(first)?.iter().any(|it| {
        it.starts_with("-S")
            || it.strip_prefix('-').is_some_and(|it| it.trim_start_matches('-').starts_with("serv"))
    });
    Ok(if is_server { child } else { first })
}
