//! The crash-safe block store, as a state machine over device operations.

mod device;
mod error;
mod layout;
mod memory;
mod op;
mod settings;
mod store;

pub use device::{Action, Device, Io, IoId, Outcome};
pub use error::OpenError;
pub use memory::MemoryDevice;
pub use op::{Done, Losses, Op, OpError};
pub use settings::{Owner, Settings};
pub use store::Store;
