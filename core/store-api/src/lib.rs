//! The interface of a block store: everything that the replica and a device driver need from an engine.
//!
//! [`BlockStore`] is the trait that an engine implements. The replica gives it [`Op`]s, and the engine turns
//! those into [`Action`]s on a device. [`MemoryDevice`] is a simulated device that can drive any engine.
//!
//! Nothing here depends on how an engine lays out its bytes. Users are generic over the trait, so no
//! operation is boxed or dispatched dynamically.

mod chosen_data;
mod device;
mod error;
mod memory;
mod op;
mod store;

pub use chosen_data::crc_neutral_word;
pub use device::{Action, Device, Io, IoId, Outcome, PAGE_BYTES, SECTOR_BYTES};
pub use error::{Identity, OpenError};
pub use memory::MemoryDevice;
pub use op::{Done, Op, OpError, Requester};
pub use store::BlockStore;
