//! The basic types that have changed since. The others are today's.

pub(crate) use paddock_types::*;
use serde::Deserialize;

/// One state of one block.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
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
#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
pub(crate) struct Identity {
    pub(crate) cluster: u64,
    pub(crate) node: NodeId,
}
