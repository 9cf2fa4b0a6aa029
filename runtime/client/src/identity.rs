//! Recognises a client when it reconnects, and tells when a client never can.
//!
//! A host keeps a disk for a client whose connection was lost, and bars a client from a disk that has since moved
//! elsewhere. Both need an identity that outlives a connection: the process for a client on this host, and the
//! IP address for any other, unless the client gives itself a name.

use std::fs;
use std::net::IpAddr;
use std::num::NonZeroU16;
use std::os::fd::AsFd;
use std::sync::LazyLock;
use std::time::Duration;

use nix::sys::socket::{getsockopt, sockopt};
use paddock_membership::MachineBoot;
use rustix::event::PollFlags;
use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, pidfd_open};
use xxhash_rust::xxh3::xxh3_64;

use crate::{ClientIdentity, is_ready};

/// This boot, since process ids are reused after a reboot. `None` where the kernel's boot id cannot be read.
static BOOT: LazyLock<Option<MachineBoot>> = LazyLock::new(|| {
    let boot = fs::read("/proc/sys/kernel/random/boot_id").ok()?;
    Some(MachineBoot::new(lasting_machine_id(), short_hash(&boot)))
});

/// Stands for all the clients on this host whose process the gateway cannot see, such as those in another
/// PID namespace.
const UNSEEN_PROCESSES: ClientIdentity = ClientIdentity::Address(0);

/// Reads the boot id before any client comes. Later there may be no descriptor to read it with, and all local
/// clients would then share one identity for the life of the process.
pub(crate) fn read_boot_id() {
    LazyLock::force(&BOOT);
}

/// A hash of the machine id, if that is older than this boot. A host that makes a new one at each boot would otherwise
/// come back as another machine, and never release the disks that it had.
fn lasting_machine_id() -> Option<NonZeroU16> {
    const PATH: &str = "/etc/machine-id";
    let age = fs::metadata(PATH).ok()?.modified().ok()?.elapsed().ok()?;
    let uptime = fs::read_to_string("/proc/uptime").ok()?;
    // Rounded up, since an id can be made in a boot's first second.
    let uptime = Duration::from_secs(uptime.split('.').next()?.parse::<u64>().ok()? + 1);
    let id = fs::read(PATH).ok().filter(|id| !id.is_empty() && age > uptime)?;
    NonZeroU16::new(short_hash(&id).max(1))
}

/// The process at the other end of a unix socket.
pub fn of_unix_peer(socket: &impl AsFd) -> ClientIdentity {
    let peer = getsockopt(socket, sockopt::PeerCredentials).ok();
    of_process(peer.and_then(|peer| u32::try_from(peer.pid()).ok()))
}

/// The name of a client's process, and the file name of the program that it was started as, if the gateway can
/// see them. They differ for a script, and for a process that has renamed itself.
pub fn names_of(client: ClientIdentity) -> Option<[String; 2]> {
    let ClientIdentity::Process { pid, .. } = client else { return None };
    let name = fs::read_to_string(format!("/proc/{pid}/comm")).ok()?.trim_end().to_owned();
    let arguments = fs::read(format!("/proc/{pid}/cmdline")).ok()?;
    let path = arguments.split(|&byte| byte == 0).next().filter(|path| !path.is_empty())?;
    let program = path.rsplit(|&byte| byte == b'/').next()?;
    Some([name, String::from_utf8_lossy(program).into_owned()])
}

/// The process that the library runs in.
pub fn of_this_process() -> ClientIdentity {
    of_process(Some(std::process::id()))
}

fn of_process(pid: Option<u32>) -> ClientIdentity {
    match (*BOOT, pid) {
        (Some(boot), Some(pid @ 1..)) => ClientIdentity::Process { boot, pid },
        _ => UNSEEN_PROCESSES,
    }
}

/// A client that connects over the network.
pub fn of_address(address: IpAddr) -> ClientIdentity {
    ClientIdentity::Address(hash(address.to_canonical().to_string().as_bytes()))
}

/// A client that has given itself this name.
pub fn of_name(name: &str) -> ClientIdentity {
    ClientIdentity::Named(hash(name.as_bytes()))
}

/// False in case of doubt. Waiting in vain for a dead client only delays another host's open, whereas giving up
/// a live one would let two VMs use its disk.
pub(crate) fn has_exited(client: ClientIdentity) -> bool {
    // A copy never reconnects, so one that has no connection is as good as ended.
    if client.is_copy() {
        return true;
    }
    let (ClientIdentity::Process { boot, pid }, Some(this_boot)) = (client, *BOOT) else { return false };
    if boot != this_boot {
        // Another machine's process may still run. This one has only been given its host's name.
        return boot.is_before(this_boot);
    }
    let Some(pid) = i32::try_from(pid).ok().and_then(Pid::from_raw) else { return false };
    match pidfd_open(pid, PidfdFlags::empty()) {
        // This also recognises a process that has ended but has not been reaped (a zombie).
        Ok(process) => is_ready(process, PollFlags::IN),
        Err(error) => error == Errno::SRCH,
    }
}

fn short_hash(bytes: &[u8]) -> u16 {
    (hash(bytes) & 0xffff) as u16
}

fn hash(bytes: &[u8]) -> u32 {
    (xxh3_64(bytes) >> 32) as u32
}
