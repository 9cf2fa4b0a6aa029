//! virtio-blk requests, read from a guest's memory and answered there.
//!
//! Nothing that a guest writes into its memory makes this crate panic, name a range outside the disk, or do
//! unbounded work for one request. It knows no sockets or event files, so it can be fuzzed by itself.

mod chain;
mod dirty_log;
mod notes;
mod overlaps;
mod request;
mod ring;
mod trade;

use std::sync::Arc;

pub use dirty_log::DirtyLog;
pub use overlaps::{Access, Overlaps, start_ring, stop_ring};
pub use request::{MAX_ZERO_SECTORS, PART_BYTES, Request, SECTOR_BYTES};
pub use ring::{MAX_SEGMENTS, Ring};
use vm_memory::GuestMemoryMmap;

/// A guest's memory, as it is mapped into this process.
pub type Memory = Arc<GuestMemoryMmap>;

/// Why a queue cannot be served. Mostly its guest has broken the rules.
#[derive(Debug, thiserror::Error)]
pub enum QueueError {
    #[error("a virtqueue is broken: {0}")]
    Ring(#[from] virtio_queue::Error),
    #[error("a descriptor chain does not end within {max_descriptors} descriptors")]
    EndlessChain { max_descriptors: usize },
    #[error("a descriptor points outside the guest's memory")]
    OutsideMemory,
    #[error("a request lacks its header, or space for its status")]
    ShortRequest,
}
