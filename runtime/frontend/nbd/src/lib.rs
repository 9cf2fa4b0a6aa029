//! The NBD front end: handshakes in the lobby, then a connection on the disk's worker.

mod barrier;
mod connection;
mod far_end;
mod lobby;
mod probing;
mod socket;
mod visitor;

pub(super) use lobby::{Listeners, Lobby};
