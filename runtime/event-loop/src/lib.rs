//! What the event loops of one process share: a clock, mailboxes, the latest view of the cluster, and a way
//! to write metrics.
//!
//! Both the daemon and the client library stand on this crate. It starts no thread, and decides nothing.

mod clock;
mod event_loop;
mod exposition;
mod mailbox;
mod poller;
mod views;

use rustix::io::Errno;

pub use clock::{Clock, unix_time};
pub use event_loop::{EventLoop, LoopHandle, Stopwatch, wait};
pub use exposition::{Exposition, escape_label};
pub use mailbox::Mailbox;
pub use poller::Poller;
pub use views::{Subscription, Views, caller_of};

/// Whether the process or the system has no descriptor to spare. That passes, and says nothing about the file.
pub fn is_out_of_descriptors(error: &std::io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE))
}
