//! Converts a stopped cluster from the formats of commit d397aac3 to today's. No other crate knows the old formats.
//!
//! Each node takes three steps:
//!
//! 1. **Check.** [`Node::open`] reads the old store's tables and the old event log, and writes nothing.
//! 2. **Prepare.** [`Node::prepare`] builds the new store where the old one keeps nothing. The old program still runs
//!    after this.
//! 3. **Switch.** [`Node::switch`] makes the new store and the new log count.
//!
//! The nodes stopped at different places in the log, and the two programs apply entries differently. So a node
//! switches only once it has the [`Summary`] of every prepared node. From those, all derive the same [`Plan`].
//! A node that has switched passes its plan on, and the others follow that.

mod clients;
mod error;
mod medium;
mod node;
mod old;
mod plan;
mod record;
mod seats;
mod staging;
mod state;
mod store;
mod summary;
#[cfg(test)]
mod tests;
mod weights;

use std::collections::BTreeSet;
use std::path::Path;

pub use error::Error;
pub use node::Node;
pub use plan::Plan;
pub use summary::Summary;

pub struct Options<'a> {
    /// The names of the nodes that the others do not wait for. Such a node counts as absent.
    pub without: BTreeSet<String>,
    /// Where the nodes' summaries and plans are gathered, if not in `summaries` in the node's data folder.
    pub summaries: Option<&'a Path>,
    // Off by default, because the fault may pass, and the page may be the last copy of a block. It lets the upgrade end
    // on a drive with bad sectors. Turn it on if a repeat fails at the same page. See journal/upgrade-from-format-1.md.
    pub give_up_unreadable: bool,
    /// Is told how much of a phase is done, and how much there is in all.
    pub report: &'a dyn Fn(Phase, u64, u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    Checking,
    Converting,
    /// A file's data moves into its holes.
    Packing,
}

impl Default for Options<'_> {
    fn default() -> Self {
        Self { without: BTreeSet::new(), summaries: None, give_up_unreadable: false, report: &|_, _, _| {} }
    }
}
