//! Finds the [`Key`] that a client shows, and tells when a client can never reconnect.
//!
//! A client declares its key in the name that it asks for. One that asks for a plain name is known by its process, which
//! takes a unix socket and a peer in this PID namespace.

use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::str::FromStr;
use std::sync::LazyLock;
use std::time::Duration;
use std::{fs, io};

use nix::sys::socket::{getsockopt, sockopt};
use paddock_gateway::Fate;
use paddock_membership::{Token, Uptime};
use rustix::event::PollFlags;
use rustix::io::Errno;
use rustix::param::clock_ticks_per_second;
use rustix::process::{Pid, PidfdFlags, pidfd_open};
use rustix::time::{ClockId, clock_gettime};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use crate::{BadToken, CopyId, Key, Process, Program, is_ready};

/// This boot and this PID namespace, in which process ids have their meaning. `None` where the kernel does not say.
static BOOT: LazyLock<Option<u64>> = LazyLock::new(|| {
    let boot = fs::read("/proc/sys/kernel/random/boot_id").ok()?;
    let namespace = fs::read_link("/proc/self/ns/pid").ok()?;
    let hash = xxh3_64(&[&boot, namespace.as_os_str().as_bytes()].concat());
    Some(hash << 16 | u64::from(short_hash(&boot) & 0xffff))
});

/// What a [shortened](Key::shortened) key keeps of a boot or a name is made from this, so it must not change.
fn short_hash(bytes: &[u8]) -> u32 {
    (xxh3_64(bytes) >> 32) as u32
}

/// Reads the boot id before any client comes. Later there may be no descriptor to read it with.
pub(crate) fn read_boot_id() {
    LazyLock::force(&BOOT);
}

/// Takes the name that a client asks for apart: into the export's, and the key that it declares, if any.
pub fn split(name: &str) -> Result<(&str, Option<Key>), BadToken> {
    if let Some((export, client)) = name.split_once('/').filter(|(_, client)| !client.is_empty()) {
        let hash = xxh3_128(client.as_bytes()) << 32 | u128::from(short_hash(client.as_bytes()));
        return Ok((export, Some(Key::named(hash.to_le_bytes()))));
    }
    if let Some((export, token)) = name.split_once(Token::SEPARATOR) {
        return Ok((export, Some(Key::issued(token.parse()?))));
    }
    let (export, copy) = CopyId::split(name);
    Ok((export, copy.map(Key::Copy)))
}

/// The key of a process that is no hypervisor, and that reaches its gateway under this path or name.
pub fn of_program(process: Process, gateway: &Path) -> Key {
    Key::Process(process, Program::AtSocket(short_hash(gateway.as_os_str().as_bytes())))
}

/// The process at the other end of a unix socket. `None` if it has no id in this PID namespace, or has ended.
pub fn peer_of(socket: &impl AsFd) -> io::Result<Option<Process>> {
    process(getsockopt(socket, sockopt::PeerCredentials)?.pid().cast_unsigned())
}

/// The process that the library runs in.
pub fn this_process() -> io::Result<Option<Process>> {
    process(std::process::id())
}

/// The present moment, as the starts of processes are counted.
pub(crate) fn uptime() -> Uptime {
    let now = Duration::try_from(clock_gettime(ClockId::Boottime)).expect("it is not negative");
    let ticks = now.as_millis() * u128::from(clock_ticks_per_second()) / 1000;
    Uptime { boot: BOOT.unwrap_or_default(), ticks: ticks.try_into().unwrap_or(u64::MAX) }
}

pub(crate) fn machine_boot() -> Option<u16> {
    BOOT.map(|boot| Process { boot, pid: 0, started: 0 }.machine_boot())
}

fn process(pid: u32) -> io::Result<Option<Process>> {
    let Some(boot) = BOOT.filter(|_| pid != 0) else { return Ok(None) };
    let process = Process { boot, pid, started: start_time(pid)?.unwrap_or(0) };
    Ok(open(process)?.map(|_| process))
}

/// The name of a process, and the file name of the program that it was started as, if the gateway may see them. They
/// differ for a script, and for a process that has renamed itself.
pub fn names_of(process: Process) -> io::Result<Vec<String>> {
    let name = read(process.pid, "comm")?.map(|name| name.trim_end().to_owned());
    let program = arguments_of(process)?.first().and_then(|path| path.rsplit('/').next().map(str::to_owned));
    Ok(name.into_iter().chain(program).collect())
}

/// Begins with the program's path. It is empty if the gateway may not see it.
pub fn arguments_of(Process { pid, .. }: Process) -> io::Result<Vec<String>> {
    Ok(read(pid, "cmdline")?.iter().flat_map(|all| all.split('\0')).map(str::to_owned).collect())
}

/// Whether the process is a QEMU that was started to receive a running guest. True in case of doubt.
pub(crate) fn is_incoming(process: Process) -> bool {
    const OPTIONS: [&str; 5] = ["-incoming", "--incoming", "-loadvm", "--loadvm", "-loadstate"];
    !arguments_of(process).is_ok_and(|all| all.iter().all(|it| !OPTIONS.contains(&it.as_str())))
}

/// Whether the process opens disks as a hypervisor does, but runs no guest. True in case of doubt.
pub(crate) fn is_tool(process: Process) -> bool {
    const TOOLS: [&str; 5] = ["fio", "qemu-img", "qemu-io", "qemu-nbd", "qemu-storage-daemon"];
    !names_of(process).is_ok_and(|all| all.iter().all(|it| !TOOLS.contains(&it.as_str())))
}

/// Whether the process has ended, or has begun to. Linux closes its sockets before it shows its end.
pub(crate) fn is_ending(process: Process) -> bool {
    const FLAGS: usize = 6;
    let flags = stat_field::<i64>(process.pid, FLAGS).ok().flatten();
    flags.is_some_and(|it| it & i64::from(libc::PF_EXITING) != 0) || matches!(open(process), Ok(None))
}

pub fn parent_of(child: Process) -> io::Result<Option<Process>> {
    const PARENT: usize = 1;
    stat_field(child.pid, PARENT)?.map_or(Ok(None), process)
}

fn start_time(pid: u32) -> io::Result<Option<u64>> {
    const START_TIME: usize = 19;
    stat_field(pid, START_TIME)
}

/// Fields are counted from the first after the process's name, which may itself contain anything.
fn stat_field<T: FromStr>(pid: u32, field: usize) -> io::Result<Option<T>> {
    Ok(read(pid, "stat")?.and_then(|stat| stat.rsplit_once(") ")?.1.split(' ').nth(field)?.parse().ok()))
}

/// `None` if the process has gone, or `/proc` hides it. Any other failure is passed on: a key that was made without
/// the file would be another key, under which a replaced VM could write.
fn read(pid: u32, file: &str) -> io::Result<Option<String>> {
    match fs::read(format!("/proc/{pid}/{file}")) {
        Ok(bytes) => Ok(Some(String::from_utf8_lossy(&bytes).into_owned())),
        Err(error) if is_hidden(&error) => Ok(None),
        Err(error) => Err(error),
    }
}

/// Whether a file of a process in `/proc` cannot be read because that has gone, or is another user's.
fn is_hidden(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::NOENT | Errno::SRCH | Errno::ACCESS | Errno::PERM))
}

/// A descriptor that becomes readable when a process of this boot ends. `None` if it has ended, even as a zombie.
pub(crate) fn open(process: Process) -> io::Result<Option<OwnedFd>> {
    let pid = Pid::from_raw(process.pid.cast_signed().max(0)).ok_or(Errno::INVAL)?;
    let descriptor = match pidfd_open(pid, PidfdFlags::empty()) {
        Err(Errno::SRCH) => return Ok(None),
        other => other,
    };
    // The id may have gone to another process, or to a thread, which cannot be opened.
    if process.started != 0 && start_time(process.pid)?.is_some_and(|started| started != process.started) {
        return Ok(None);
    }
    Ok(Some(descriptor?).filter(|descriptor| !is_ready(descriptor, PollFlags::IN)))
}

pub(crate) fn is_of_this_boot(process: Process) -> bool {
    BOOT.is_some_and(|boot| boot == process.boot || Process { boot, ..process }.shortened() == process)
}

/// Unknown in case of doubt. Waiting in vain for a dead client only delays the next, whereas forgetting a live one
/// would let two VMs use its disk.
pub(crate) fn fate_of(key: Key) -> Fate {
    match key.process() {
        Some(process) if BOOT.is_some() && !is_of_this_boot(process) => Fate::OfAnotherBoot,
        Some(process) if is_of_this_boot(process) && matches!(open(process), Ok(None)) => Fate::Ended,
        _ => Fate::Unknown,
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    #[test]
    fn a_process_has_ended_once_it_is_a_zombie_or_its_id_is_another_s_and_never_in_another_boot() {
        let mut child = Command::new("sleep").arg("600").spawn().unwrap();
        let running = process(child.id()).unwrap().unwrap();
        let fate = |process| fate_of(Key::vm(process));
        assert_eq!([running, running.shortened()].map(fate), [Fate::Unknown; 2]);
        assert_eq!(fate(Process { started: running.started - 1, ..running }), Fate::Ended);

        let descriptor = open(running).unwrap().unwrap();
        child.kill().unwrap();
        rustix::event::poll(&mut [rustix::event::PollFd::new(&descriptor, PollFlags::IN)], None).unwrap();
        assert_eq!(fate(running), Fate::Ended);
        child.wait().unwrap();
        assert_eq!([running, running.shortened()].map(fate), [Fate::Ended; 2]);
        assert_eq!(fate(Process { boot: !running.boot, ..running }), Fate::OfAnotherBoot);
    }

    #[test]
    fn a_name_declares_a_key_or_is_plain() {
        assert_eq!(split("vm@monday"), Ok(("vm@monday", None)));
        assert!(matches!(split("vm/a~b+1"), Ok(("vm", Some(key))) if key.is_name()));
        assert_ne!(split("vm/a"), split("vm/b"));
        assert!(matches!(split("vm~7-000102030405060708090a0b"), Ok(("vm", Some(key))) if key.is_token()));
        assert_eq!(split("vm~7"), Err(BadToken));
    }
}
