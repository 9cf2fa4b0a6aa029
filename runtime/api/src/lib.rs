//! The admin API: versioned HTTP and JSON on each node's port, for replicas of an admin credential.
//!
//! Any node answers, and only once it has applied every change that was made before the request.
//! A request that changes something may carry an `Idempotency-Key`: repeated with the same key, at
//! the same node or another, it takes effect once and has the same outcome.

mod client;
mod node;
mod server;
pub mod types;
mod web;

pub use client::{AdminConfig, Client};
pub use node::serve;
pub use server::description;
pub use web::Relay;

/// Where a gateway serves NBD unless it is told otherwise.
pub const USUAL_SOCKET: &str = "/run/paddock/nbd.sock";

const IDEMPOTENCY_KEY: &str = "idempotency-key";
/// On every answer: the voters' addresses, with spaces between.
const NODES_HEADER: &str = "paddock-nodes";
/// The most disks that one request may create.
const DISK_BATCH: usize = 1000;
