//! What the event loops of one process share: a clock, mailboxes, the latest view of the cluster, and a way
//! to write metrics.
//!
//! Both the daemon and the client library stand on this crate. It starts no thread, and decides nothing.

mod clock;
mod event_loop;
mod exposition;
mod mailbox;
mod views;

pub use clock::Clock;
pub use event_loop::{EventLoop, LoopHandle, Stopwatch, wait};
pub use exposition::Exposition;
pub use mailbox::Mailbox;
pub use views::{Subscription, Views};
