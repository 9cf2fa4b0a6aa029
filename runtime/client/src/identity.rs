//! Recognises a client when it reconnects, and tells when one never can.

use std::fs;
use std::net::IpAddr;
use std::os::fd::AsFd;
use std::sync::LazyLock;

use nix::sys::socket::{getsockopt, sockopt};
use paddock_membership::ClientIdentity;
use rustix::event::PollFlags;
use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, pidfd_open};
use xxhash_rust::xxh3::xxh3_64;

use super::front::is_now;

/// Process ids are reused after a reboot. `None` where the kernel's boot id cannot be read.
static BOOT: LazyLock<Option<u32>> =
    LazyLock::new(|| fs::read("/proc/sys/kernel/random/boot_id").ok().map(|id| hash(&id)));

/// Stands for all the clients on this host whose process the gateway cannot see, as from a container.
const UNSEEN_PROCESSES: ClientIdentity = ClientIdentity::Address(0);

pub(super) fn of_unix_peer(socket: &impl AsFd) -> ClientIdentity {
    let pid =
        getsockopt(socket, sockopt::PeerCredentials).ok().and_then(|peer| u32::try_from(peer.pid()).ok());
    match (*BOOT, pid) {
        (Some(boot), Some(pid @ 1..)) => ClientIdentity::Process { boot, pid },
        _ => UNSEEN_PROCESSES,
    }
}

pub(super) fn of_address(address: IpAddr) -> ClientIdentity {
    ClientIdentity::Address(hash(address.to_canonical().to_string().as_bytes()))
}

/// False whenever it is in doubt: a client that is waited for in vain costs a hold, and never data.
pub(super) fn has_exited(client: ClientIdentity) -> bool {
    let (ClientIdentity::Process { boot, pid }, Some(this_boot)) = (client, *BOOT) else { return false };
    if boot != this_boot {
        return true;
    }
    let Some(pid) = i32::try_from(pid).ok().and_then(Pid::from_raw) else { return false };
    match pidfd_open(pid, PidfdFlags::empty()) {
        // This also recognises a process that has ended and has not been waited for.
        Ok(process) => is_now(process, PollFlags::IN),
        Err(error) => error == Errno::SRCH,
    }
}

fn hash(bytes: &[u8]) -> u32 {
    (xxh3_64(bytes) >> 32) as u32
}
