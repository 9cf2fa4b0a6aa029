//! The basic types that have changed since. The others are today's.

mod digest;

pub(crate) use digest::{Digest, DigestKey};
pub(crate) use paddock_types::*;
use serde::{Deserialize, Serialize};

/// One state of one block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Version {
    pub(crate) stamp: Stamp,
    pub(crate) content: Content,
}

impl Version {
    pub(crate) fn has_data(self) -> bool {
        self.content == Content::Data
    }
}

/// The cluster and node that a store was formatted for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub(crate) cluster: u64,
    pub(crate) node: NodeId,
}
