//! The page store: each block is written once, to any free page, and a paged map has its version and place.
//!
//! Each layer uses only those before it: [`format`], [`log`], the allocator, the index, the engine.

pub mod format;
pub mod log;
