//! Converts a stopped cluster from the formats of commit d397aac3 to today's. No other crate knows the old formats.
//!
//! Each node takes three steps:
//!
//! 1. **Check.** [`Node::open`] reads the old store's index and the old event log, and writes nothing.
//! 2. **Prepare.** [`Node::prepare`] builds the new store where the old one keeps nothing. The old program still runs
//!    after this.
//! 3. **Switch.** [`Node::switch`] makes the new store and the new log count.
//!
//! The nodes stopped at different places in the log, and the two programs apply entries differently. So a node
//! switches only once it has the [`Summary`] of every prepared node. From those, all derive the same [`Plan`].

mod error;
mod node;
mod old;
mod plan;
mod record;
mod staging;
mod state;
mod store;
mod summary;
#[cfg(test)]
mod tests;
mod weights;

pub use error::Error;
pub use node::Node;
pub use plan::Plan;
pub use summary::Summary;
