//! Finds the key of a client that asks for a plain name. NBD has no way for a client to say who it is.

use std::io;
use std::path::PathBuf;

use paddock_client::{Key, Process, keys};

use crate::read_ahead::ReadAhead;
use crate::relays::{RelayDetector, Sign};

/// These speak NBD themselves, and can open a disk before they have a client.
const SERVERS: [&str; 3] = ["nbdkit", "qemu-nbd", "qemu-storage-daemon"];

/// The programs that are treated differently from the rest.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Programs {
    /// The names of those whose processes of one run may write one disk together.
    pub shared_writers: Vec<String>,
    /// Words that occur in the names of those whose process is one virtual machine.
    pub hypervisors: Vec<String>,
    /// The names of others that use a disk themselves, unless they are seen to have accepted a connection.
    pub direct_clients: Vec<String>,
}

impl Default for Programs {
    fn default() -> Self {
        Self {
            shared_writers: vec!["fio".to_owned()],
            hypervisors: ["qemu", "kvm", "tapdisk"].map(str::to_owned).into(),
            direct_clients: [
                "paddock",
                "paddock-bench",
                "nbd-client",
                "nbdcopy",
                "nbddump",
                "nbdfuse",
                "nbdinfo",
                "nbdublk",
                "pbs-restore",
                "vma",
            ]
            .map(str::to_owned)
            .into(),
        }
    }
}

/// Why a client's process does not tell it from other clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Anonymous {
    #[error("it comes over TCP")]
    Tcp,
    #[error("the gateway cannot see its process")]
    Unseen,
    #[error("its process holds a connection that it has accepted, and so may be a proxy")]
    Accepted,
    #[error(
        "its process listens or is connected to another machine, and its program is not in `[nbd] direct_clients`"
    )]
    Reachable,
    #[error(
        "it has read beyond the greeting as a proxy does, and its program is not in `[nbd] direct_clients`"
    )]
    ReadsAhead,
    #[error("its program serves disks to others")]
    Server,
    #[error("the gateway cannot look into its process, and its program is not in `[nbd] direct_clients`")]
    Hidden,
}

pub(crate) struct PlainNames {
    programs: Programs,
    relays: RelayDetector,
    socket: PathBuf,
}

impl PlainNames {
    pub(crate) fn new(programs: Programs, socket: PathBuf) -> Self {
        Self { programs, relays: RelayDetector::default(), socket }
    }

    /// Whether the process's program is known to use a disk itself.
    pub(crate) fn is_listed(&self, peer: Process) -> io::Result<bool> {
        let names = keys::names_of(peer)?;
        let is_special = self.programs.special_key(peer, &names).is_some();
        Ok((is_special && !self.programs.is_server(&names)) || self.programs.is_direct(&names))
    }

    /// Refuses a process that may be a proxy. All the VMs behind one would pass for one client, which ends with it.
    /// Ask only once the client has named its disk. Until then a proxy may have had no client.
    ///
    /// A process whose key `is_known` to the export has been admitted before, and must be able to reconnect.
    pub(crate) fn key_of(
        &mut self,
        peer: Process,
        read_ahead: &ReadAhead,
        is_known: impl Fn(Key) -> bool,
    ) -> io::Result<Result<Key, Anonymous>> {
        let names = keys::names_of(peer)?;
        let (special, key) = (self.programs.special_key(peer, &names), keys::of_program(peer, &self.socket));
        let is_server = self.programs.is_server(&names);
        match special {
            _ if is_server && !is_known(special.unwrap_or(key)) => return Ok(Err(Anonymous::Server)),
            Some(Key::Jobs(job)) => return Ok(Ok(Key::Jobs(starter_of(job, &names)?))),
            Some(key) => return Ok(Ok(key)),
            None => {}
        }
        let sign = self.relays.sign_of(peer.pid)?;
        Ok(match sign {
            Sign::Accepted => Err(Anonymous::Accepted),
            _ if is_known(key) || self.programs.is_direct(&names) => Ok(key),
            Sign::Listening | Sign::Remote => Err(Anonymous::Reachable),
            Sign::Hidden => Err(Anonymous::Hidden),
            Sign::None if matches!(read_ahead, ReadAhead::NotSeen) => Ok(key),
            Sign::None => Err(Anonymous::ReadsAhead),
        })
    }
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

impl Programs {
    fn is_server(&self, names: &[String]) -> bool {
        names.iter().any(|it| SERVERS.contains(&it.as_str())) && !self.is_direct(names)
    }

    fn is_direct(&self, names: &[String]) -> bool {
        names.iter().any(|name| self.direct_clients.contains(name))
    }

    /// Takes a process's [names](keys::names_of).
    fn special_key(&self, process: Process, names: &[String]) -> Option<Key> {
        if names.iter().any(|name| self.hypervisors.iter().any(|word| name.contains(word))) {
            Some(Key::Vm(process))
        } else {
            names.first().filter(|name| self.shared_writers.contains(name)).map(|_| Key::Jobs(process))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hypervisor_is_recognised_whatever_it_calls_itself() {
        let process = Process { boot: 1, pid: 1, started: 1 };
        let key_of = |names: [&str; 2]| Programs::default().special_key(process, &names.map(str::to_owned));
        assert_eq!(key_of(["web-1", "qemu-system-x86_64"]), Some(Key::Vm(process)));
        assert_eq!(key_of(["fio", "kvm"]), Some(Key::Vm(process)));
        assert_eq!(key_of(["fio", "fio"]), Some(Key::Jobs(process)));
        assert_eq!(key_of(["nbdcopy", "nbdcopy"]), None);
    }
}
