//! The vhost-user-blk front end: a worker takes requests straight from a guest's queues, in the
//! guest's own memory, so QEMU is not on the path of any I/O.

mod chain;
mod connection;
mod device;
mod dirty_log;
mod folder;
mod mapping;
mod messages;
mod request;
mod ring;

use std::io;
use std::sync::Arc;

pub(super) use folder::Folder;
use vm_memory::GuestMemoryMmap;

type Memory = Arc<GuestMemoryMmap>;

/// A mistake of the hypervisor, which ends the connection, or of its guest, which stops one queue.
#[derive(Debug, thiserror::Error)]
pub(super) enum VhostError {
    #[error("vhost-user: {0}")]
    Protocol(#[from] vhost::vhost_user::Error),
    #[error("a virtqueue is broken: {0}")]
    Queue(#[from] virtio_queue::Error),
    #[error("a descriptor chain does not end within {max_descriptors} descriptors")]
    EndlessChain { max_descriptors: usize },
    #[error("a descriptor points outside the guest's memory")]
    OutsideMemory,
    #[error("a request lacks its header, or room for its status")]
    ShortRequest,
    #[error("the guest cannot be interrupted: {0}")]
    Interrupt(io::Error),
    #[error("the hypervisor does not read its replies")]
    Deaf,
    #[error("the hypervisor has taken away memory that it had shared")]
    MemoryLost,
}
