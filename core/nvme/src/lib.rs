//! The target side of NVMe over TCP, without I/O.
//!
//! Each connection carries one queue. It starts as a [`Handshake`], which ends with the host's Connect command, and goes
//! on as an [`AdminQueue`] or an [`IoQueue`]. A *controller* is one admin queue and one I/O queue. A *subsystem* is one
//! attachment's token, and its only *namespace* is the disk. No input makes any of these panic.

mod admin;
mod command;
mod handshake;
mod identify;
pub mod identity;
pub mod inquiry;
mod io;
mod transport;

pub use admin::{AdminQueue, SavedAdminQueue};
pub use command::Status;
pub use handshake::{Connect, Handshake, Refusal};
pub use io::{IoQueue, Request, Step};
pub use transport::{SavedTransport, Transport, Violation};

pub const SECTOR_BYTES: u32 = 512;
/// The most that one command may read or write. A write of any size travels in its command's capsule, so the target
/// never has to ask for data.
pub const MAX_DATA_BYTES: u32 = 1 << 20;
/// The most that one [`Request::Zero`] covers.
pub const MAX_ZERO_BYTES: u32 = 32 << 20;
/// Higher ids are reserved.
pub const MAX_CONTROLLER_ID: u16 = 0xffef;

const MAX_QUEUE_ENTRIES: u16 = 1024;
const NAMESPACE_ID: u32 = 1;
const ALL_NAMESPACES: u32 = u32::MAX;
/// NVMe 1.4.
const VERSION: u32 = 0x1_04_00;

/// What a host learns of a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Namespace {
    pub size: u64,
    pub read_only: bool,
}
