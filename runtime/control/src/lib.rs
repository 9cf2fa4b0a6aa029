//! The two threads that keep any process in the cluster, whether it is a node, a gateway or a program that embeds the
//! client library.
//!
//! The *control* thread follows the log and publishes views. The *liveness* thread sends heartbeats. Each drives its
//! task from `paddock_process` with real links and a real clock. Other threads reach them through a [`ControlPlane`].
//!
//! A program that only wants disks calls [`connect`]. The daemon builds a [`ControlPlane`] around Raft instead, and
//! supplies a [`NodeDriver`]. Nothing here changes process-wide state, or ends the process.

mod backlog;
mod connection;
mod control;
mod liveness;
mod plane;

pub use connection::{ConnectError, Connection, connect};
pub use control::ControlThread;
pub use liveness::LivenessThread;
pub use plane::{ControlPlane, NodeDriver, Parts, Unavailable};
