//! The vhost-user-blk front end: a worker takes requests straight from a guest's virtqueues, in the guest's own
//! memory, so QEMU is not on the path of any I/O.
//!
//! One thread, the [`Server`], accepts the hypervisors' connections and hands each to its disk's worker in
//! `paddock-client`. The virtqueues are read by `paddock-virtqueue`; this crate adds the sockets, the event files and
//! the shared memory.
//!
//! During a live migration a guest's memory is written only while the keeper, of `paddock-keeper`, has the socket too.
//!
//! This front end has one process-wide effect: it installs a SIGBUS handler when it first maps a guest's memory.

mod alarm;
mod connection;
mod control;
mod custody;
mod device;
mod doubt;
mod flag;
mod folder;
mod mapping;
mod messages;
mod queue;
mod screening;
mod server;

use std::io;

use paddock_client::Disconnect;
use paddock_virtqueue::QueueError;
pub use server::{Server, StartError, Stopper};

/// A fault of the hypervisor or the guest, after which the device cannot go on.
#[derive(Debug, thiserror::Error)]
pub(crate) enum VhostError {
    #[error("vhost-user: {0}")]
    Protocol(#[from] vhost::vhost_user::Error),
    #[error(transparent)]
    Queue(#[from] QueueError),
    #[error("the guest cannot be interrupted: {0}")]
    Interrupt(io::Error),
    #[error("the keeper cannot be told of a migrating guest's reads: {0}")]
    Flag(io::Error),
    #[error(
        "a hypervisor has passed a file that could hang the gateway; keep its guest's memory in a memfd, on tmpfs or on hugetlbfs"
    )]
    ForeignFile,
    #[error("the hypervisor's files cannot be examined: {0}")]
    Screening(io::Error),
    #[error("the hypervisor does not read its replies")]
    RepliesUnread,
    #[error("the hypervisor has taken away memory that it had shared")]
    MemoryLost,
    #[error("the hypervisor was told that the disk is writable before it turned out to be read-only")]
    WrongFeatures,
    #[error("its VM may be paused, and must reconnect to learn of the answers, or it could not be saved")]
    MayBePaused,
}

impl From<VhostError> for Disconnect {
    fn from(error: VhostError) -> Self {
        Self::protocol(error)
    }
}
