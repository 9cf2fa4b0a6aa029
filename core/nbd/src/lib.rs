//! The server side of the Network Block Device protocol, without I/O.
//!
//! A connection starts as a [`Handshake`], which ends when the client has opened an export, and goes
//! on as a [`Transmission`]. Both take the bytes that arrived and queue the bytes to send. No input
//! makes either panic, or hold memory that the caller has not agreed to.

mod handshake;
mod numbers;
mod option;
mod reply;
mod request;
mod transmission;

pub use handshake::{Handshake, Query, Refusal, Security};
pub use option::ContextSearch;
pub use reply::{Answer, Extent, Failure};
pub use request::Command;
pub use transmission::{SavedTransmission, Step, Tag, Transmission};

/// The most that one request may read or write.
pub const MAX_PAYLOAD_BYTES: u32 = paddock_types::MAX_REQUEST_BYTES;

/// What a client learns of a disk before it sends any request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Export {
    pub size: u64,
    pub read_only: bool,
}

/// What the handshake has negotiated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Terms {
    pub export: Export,
    pub structured_replies: bool,
    /// What the client may ask block status about, if it chose anything.
    pub block_status: Option<Map>,
}

/// What block status describes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Map {
    /// `base:allocation`.
    Allocation,
    /// `qemu:dirty-bitmap:NAME`, which backup tools already know. An extent that is zero is unchanged.
    Changes,
}

/// A client's breach of the protocol, after which the stream cannot be followed or answered, so the server hangs up.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    #[error("the client's flags {0:#x} are not those of the fixed newstyle handshake")]
    ClientFlags(u32),
    #[error("a message does not start with NBD's magic number")]
    Magic,
    #[error("an option of {0} bytes is longer than any that NBD defines")]
    OptionTooLong(u32),
    #[error("the client sent plain text after asking for TLS")]
    TextAfterStartTls,
    #[error("the client named its export in the old way, which cannot carry a refusal: {0}")]
    Refused(Refusal),
}
