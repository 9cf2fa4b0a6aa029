//! What the front ends on stream sockets share: the socket, and the loop between it, a protocol and a disk's worker.

mod connection;
mod protocol;
mod socket;
pub mod tcp_sockets;

pub use connection::{Connection, Inherited};
pub use protocol::{Protocol, Step};
pub use socket::Socket;
