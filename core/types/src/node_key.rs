//! The secret from which the keys of one node's drives are derived.

use std::fmt;

use serde::{Deserialize, Serialize};

/// It never lies on a drive that it opens. The cluster's authority can make it again from the node's name.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeKey(pub [u8; 32]);

impl NodeKey {
    /// A key that anybody can guess, for tests and simulations, whose runs must repeat.
    pub const PREDICTABLE: Self = Self(*b"the key of every node in a test.");
}

impl fmt::Debug for NodeKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("NodeKey(..)")
    }
}
