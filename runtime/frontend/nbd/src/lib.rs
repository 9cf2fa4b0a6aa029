//! The NBD front end: serves disks over a unix socket, loopback TCP, or TCP with mutual TLS.
//!
//! For each [`Listener`] one thread, the [`Server`], accepts connections and runs their handshakes. Once a client has named its disk,
//! the connection moves to that disk's worker in `paddock-client`, where it stays. The protocol itself is in
//! `paddock-nbd`; this crate adds the sockets.

mod config;
mod listener;
mod negotiation;
mod programs;
mod requests;
mod server;

pub use config::{Config, StartError, Tls};
pub use listener::Listener;
pub use programs::Programs;
pub use requests::inherit;
pub use server::{Server, Stopper};
