//! What systemd holds for the keeper: the listening socket, and the links. Without systemd these functions do nothing.

use std::io;
use std::os::fd::{AsFd, FromRawFd, OwnedFd};
use std::sync::atomic::{AtomicBool, Ordering};

use sd_notify::NotifyState;

/// The listeners of this process's socket units, and the descriptors that its predecessor has stored. Only the first
/// call gets them.
#[expect(unsafe_code, reason = "`sd-notify` gives the descriptors as numbers")]
pub fn inherited() -> io::Result<Vec<OwnedFd>> {
    static ARE_TAKEN: AtomicBool = AtomicBool::new(false);
    if ARE_TAKEN.swap(true, Ordering::Relaxed) {
        return Ok(Vec::new());
    }
    // SAFETY: systemd has opened these for this process, and they are taken only once.
    Ok(sd_notify::listen_fds()?.map(|number| unsafe { OwnedFd::from_raw_fd(number) }).collect())
}

/// Whether a service manager listens to this process.
pub(crate) fn is_present() -> bool {
    std::env::var_os("NOTIFY_SOCKET").is_some()
}

pub(crate) fn store(link: &OwnedFd) -> io::Result<()> {
    // By default systemd drops a descriptor whose peer has hung up, which is just when this one is needed.
    let name = name_of(link)?;
    let states = [NotifyState::FdStore, NotifyState::FdName(&name), NotifyState::Custom("FDPOLL=0")];
    sd_notify::notify_with_fds(&states, &[link.as_fd()])
}

pub(crate) fn remove(link: &OwnedFd) -> io::Result<()> {
    sd_notify::notify(&[NotifyState::FdStoreRemove, NotifyState::FdName(&name_of(link)?)])
}

fn name_of(link: &OwnedFd) -> io::Result<String> {
    Ok(format!("link-{}", rustix::fs::fstat(link)?.st_ino))
}
