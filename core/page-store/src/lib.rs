//! The page store: each block is written once, to any free page, and a paged map has its version and place.
//!
//! Each layer uses only those before it:
//!
//! 1. [`format`](mod@format): superblocks, checksums, parity and encryption.
//! 2. [`log`]: makes records durable, and gives them back after a crash.
//! 3. [`allocator`]: which pages are free.
//! 4. [`index`]: the map, and what the records mean.
//! 5. [`engine`]: the [`BlockStore`](paddock_store_api::BlockStore), with its background work.

#![allow(rustdoc::private_intra_doc_links)]

mod allocator;
mod engine;
pub mod format;
mod index;
pub mod log;

pub use engine::{Import, ImportedBlock, InspectedBlock, Inspection, Settings, Store, write_dummy};
pub use format::{Encryption, Keys, Salt, Secret};
