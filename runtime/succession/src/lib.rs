//! What a gateway's process passes to its *successor*, the process that replaces it while guests stay connected.
//!
//! [`saved`] is the format, and a [`Channel`] carries it with its open files. The daemon has the steps.

mod channel;
mod descriptor;
pub mod operator;
pub mod saved;
mod suspension;

pub use channel::Channel;
pub use descriptor::Descriptor;
pub use suspension::{Suspension, SuspensionRequest};

/// The version of all that a channel carries. Raise it if an earlier program could misread the new bytes, and go on
/// reading the last release's.
pub const VERSION: u32 = 1;
