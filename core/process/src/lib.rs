//! How the state machines of one process are connected, and the safety rules that span several of them.
//!
//! A process runs up to four kinds of machine, each on its own thread. A node has a replica for each drive,
//! and those share nothing. This crate says which output of one becomes
//! which input of another, and in what order. It has no I/O. A *driver* supplies the threads, sockets, files and
//! clock: the daemon with real ones, and the simulator with simulated ones. So the simulator tests the wiring that
//! production uses.
//!
//! | From              | To                | What passes                                      |
//! |-------------------|-------------------|--------------------------------------------------|
//! | control           | replica, gateways | each new view, and then the news of a rejoin     |
//! | control           | liveness          | [`ToLiveness::FromControl`]                      |
//! | liveness          | control           | [`ToControl::FromLiveness`]                      |
//! | liveness          | replica           | the lease                                        |
//! | replica, gateways | control           | [`ControlRequest`]                               |
//! | replica, gateways | liveness          | [`Reports`], which the next heartbeats carry     |
//!
//! Each `*Task` wraps one machine. The driver gives a task its inputs, calls `poll` until that returns `None`, carries
//! out the effects in the order given, and sleeps until the next input or the task's deadline.
//!
//! What only a storage node needs, which is Raft and the replica, is behind the cargo feature `node`.

mod control;
mod enrolment;
mod gateway;
mod gateway_control;
mod liveness;
mod machine;
#[cfg(feature = "node")]
mod node_control;
#[cfg(feature = "node")]
mod replica;
mod reports;
mod request;
mod workers;

pub use control::{ControlEffect, ControlTask, NoContacts, Stop, ToControl};
pub use enrolment::contacts_for_new_host;
pub use gateway::{BackgroundJob, GatewayEffect};
pub use liveness::{HEARD_SAVE_INTERVAL, LinkLoss, LivenessEffect, LivenessTask, ToLiveness};
pub use machine::ControlMachine;
#[cfg(feature = "node")]
pub use node_control::{RecoveryError, StorageEffect, ToNodeControl};
pub use paddock_learner::{Condition, DriveStatus, RejoinRequest};
#[cfg(feature = "node")]
pub use replica::{CLOSE_TIMEOUT, DriveReport, ReplicaEffect, ReplicaTask, ToReplica, Unsent};
pub use reports::Reports;
pub use request::ControlRequest;
pub use workers::WorkerAssignment;
