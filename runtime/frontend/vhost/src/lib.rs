//! The vhost-user-blk front end: a worker takes requests straight from a guest's queues, in the
//! guest's own memory, so QEMU is not on the path of any I/O.

mod connection;
mod device;
mod folder;
mod mapping;
mod messages;
mod queue;

use std::io;

pub(super) use folder::Folder;
use paddock_virtqueue::QueueError;

/// A mistake after which the device cannot go on.
#[derive(Debug, thiserror::Error)]
pub(super) enum VhostError {
    #[error("vhost-user: {0}")]
    Protocol(#[from] vhost::vhost_user::Error),
    #[error(transparent)]
    Queue(#[from] QueueError),
    #[error("the guest cannot be interrupted: {0}")]
    Interrupt(io::Error),
    #[error("the hypervisor does not read its replies")]
    Deaf,
    #[error("the hypervisor has taken away memory that it had shared")]
    MemoryLost,
}
