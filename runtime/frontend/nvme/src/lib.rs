//! The NVMe/TCP front end: gives the gateway's own host a block device for each attachment's token.
//!
//! One thread, the [`Server`], accepts connections, and keeps every admin queue, so that a busy disk never delays a
//! keep-alive. An I/O queue moves to its disk's worker in `paddock-client`, where it is one client. So a controller's
//! reset is a reconnection, and the rule for late writes covers it. The protocol itself is in `paddock-nvme`.

mod io_queue;
mod listener;
mod peer;
mod server;
mod subsystem;

pub use listener::StartError;
pub use server::{Server, Stopper};
