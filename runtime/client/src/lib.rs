//! The client library: opens Paddock's disks and serves their I/O, for any front end.
//!
//! A *client* is one connection to one disk, such as a socket from QEMU. A *front end* speaks the client's
//! protocol (NBD, vhost-user, or plain function calls) and implements two traits:
//!
//! 1. When a client has named its disk, the front end passes its [`Key`] and a [`PendingClient`] to [`WorkerPool::open`].
//! 2. Once the disk is attached, [`PendingClient::accept`] turns the pending client into a [`Frontend`].
//! 3. The disk's worker then calls the [`Frontend`] to receive requests, complete them and send the replies.
//!
//! Each disk belongs to one *worker*, which has the disk's front ends and a gateway core (`paddock-gateway`). A thread's
//! event loop runs some workers, and its own links to the storage nodes. So a request takes no lock, and crosses a thread
//! only if it is large and its worker saturated. One pass of that loop is called a *turn*.
//!
//! The library knows no guest protocol, and changes no process-wide state: it installs no signal handler,
//! raises no limit and never ends the process. What it needs from its process is listed in [`Environment`].

mod budget;
mod clients;
mod context;
mod disk_metrics;
mod environment;
mod exits;
mod frontend;
mod guest;
mod inbox;
mod interrupter;
pub mod keys;
mod lookup;
mod marks;
mod open_disks;
mod packing;
mod polling;
mod pool;
mod read_barrier;
mod router;
mod run_queue;
mod stats;
mod succession;
mod thread;
mod threads;
mod traffic;
mod worker;

pub use context::ClientContext;
pub use disk_metrics::{DiskSeries, encode_disk_metrics};
pub use environment::{Environment, Ordered};
pub use frontend::{Disconnect, Frontend, PendingClient, ReceiveStatus, is_ready, secondary_token};
pub use guest::{Denial, Guest};
pub use inbox::{Inbox, Inboxes};
pub use lookup::Lookup;
pub use paddock_gateway::{Data, Ending, Export, Extent, Io, IoError, Legacy, OpenError, Outcome};
pub use paddock_membership::{
    BadToken, CopyId, Excerpt, ExportStatus, Key, Process, Program, Subject, Token, TokenId, View,
};
pub use paddock_types::{ClusterId, Generation, MAX_REQUEST_BYTES, RequestCost, Time};
pub use pool::{Settings, WorkerPool};
pub use read_barrier::ReadBarrier;
pub use succession::{DIAL_TIMEOUT, Hindrance, Inheritance, Pause, SavedPool};
