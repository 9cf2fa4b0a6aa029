//! What systemd holds for the keeper: the listening socket, and the links. Without systemd these functions do nothing.

use std::io;
use std::os::fd::{AsFd, FromRawFd, OwnedFd};

use sd_notify::NotifyState;

/// The listener of the keeper's socket unit, and the links that an earlier keeper has stored.
#[expect(unsafe_code, reason = "`sd-notify` gives the descriptors as numbers")]
pub(crate) fn inherited() -> io::Result<Vec<OwnedFd>> {
    // SAFETY: systemd has opened these for this process, and the keeper takes them only once.
    Ok(sd_notify::listen_fds()?.map(|number| unsafe { OwnedFd::from_raw_fd(number) }).collect())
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
