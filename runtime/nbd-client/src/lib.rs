//! The client side of the Network Block Device protocol, for any server.
//!
//! [`Connection`] never blocks and keeps any number of requests in flight. [`Client`] wraps it for callers that
//! block, on one request or on a long run of them. [`Mapper`] asks which parts of an export hold data or have changed. All use the
//! fixed newstyle handshake, without TLS.

mod buffer;
mod bulk;
mod client;
mod connection;
mod handshake;
mod map;
mod uri;

use std::io;
use std::time::Duration;

pub use bulk::{BULK_REQUEST_BYTES, BulkWriter};
pub use client::Client;
pub use connection::{Command, Connection, Request};
pub use map::{Map, Mapper};
pub use uri::{Address, Uri, UriError};

/// What the server said about an export when it was opened.
#[derive(Clone, Copy, Debug)]
pub struct Export {
    pub size: u64,
    pub read_only: bool,
    pub can_zero: bool,
    pub can_force_unit_access: bool,
    /// Whether the server takes more connections to it.
    pub can_share: bool,
}

/// Why a connection or a request failed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Socket(#[from] io::Error),
    #[error("the server hung up")]
    HungUp,
    #[error("the server broke the NBD protocol: {0}")]
    Protocol(&'static str),
    #[error("the server refused the export: {message} (NBD reply {reply:#x})")]
    Refused { reply: u32, message: String },
    #[error("the server answered: {0}")]
    Failed(Errno),
    #[error("no answer within {0:?}")]
    TimedOut(Duration),
}

/// The error number in a reply. NBD uses Linux's values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{}", io::Error::from_raw_os_error(self.0.cast_signed()))]
pub struct Errno(pub u32);

impl Errno {
    pub const IO: Self = Self(5);
    pub const NO_SPACE: Self = Self(28);
}
