//! Framed mutual-TLS links between Paddock's processes.
//!
//! A process has one [`Endpoint`], which holds its credential and knows where its peers are. Each of its threads
//! has its own [`Links`] on one [`Lane`], so no frame passes from thread to thread. A node also has one
//! [`Listener`], which finishes every TLS handshake before a thread that serves I/O sees the connection.
//!
//! The frames on one link arrive whole and in order, or the link is reported down. This crate does not know what
//! the frames mean, and never sends one again: retrying is the caller's business.

mod endpoint;
pub mod enrolment;
mod frames;
mod lane;
mod link;
mod links;
mod listener;
mod origin;
pub mod questions;
mod records;
pub mod revocations;
mod session;
mod socket;

pub use endpoint::{Directory, Endpoint};
pub use frames::MAX_FRAME_BYTES;
pub use lane::Lane;
pub use link::{LinkError, Loss};
pub use links::{LinkEvent, LinkId, Links, Urgency};
pub use listener::{Accepted, AdminConnection, Dispatcher, LinkHandle, Listener};
pub use origin::Residence;
