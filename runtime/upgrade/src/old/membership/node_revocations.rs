//! Which nodes a history has revoked, and where (in-order-log rule).
//!
//! A revoked node can write any entry, with a true entry's id, and give it to a process that has missed the
//! revocation. But it cannot make that process record the revocation and listen on. So two processes compare these
//! records before one takes entries from the other.

use crate::old::types::{NodeId, Position};
use imbl::{OrdMap, Vector};
use ring::digest::{Context, SHA256};
use serde::Deserialize;

use crate::old::membership::State;

pub(crate) const NODE_PREFIX: &str = "node/";

/// Stands for all revocations of nodes up to some position. The default stands for none.
#[derive(Clone, Copy, Default, PartialEq, Eq, Deserialize)]
pub(crate) struct RevocationDigest(Option<[u8; 16]>);

/// Only the revocations are encoded. A forged snapshot could otherwise have the true digest, and spare its forger.
#[derive(Clone, Default, PartialEq, Eq, Deserialize)]
#[serde(from = "Vec<NodeRevocation>")]
pub(crate) struct NodeRevocations {
    /// Oldest first, each with the digest that ends in it.
    pub(crate) history: Vector<(NodeRevocation, RevocationDigest)>,
    /// For each node, the serial through which its credentials are revoked.
    through: OrdMap<NodeId, u64>,
}

#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
pub(crate) struct NodeRevocation {
    pub(crate) position: Position,
    pub(crate) node: NodeId,
    pub(crate) through: u64,
}

impl NodeRevocations {
    pub(crate) fn record(&mut self, position: Position, name: &str, through: u64) {
        self.push(NodeRevocation { position, node: NodeId::of(name), through });
    }

    fn push(&mut self, revocation: NodeRevocation) {
        let NodeRevocation { position, node, through } = revocation;
        let mut hash = Context::new(&SHA256);
        hash.update(&self.history.back().and_then(|(_, digest)| digest.0).unwrap_or_default());
        for number in [position.0, node.0.into(), through] {
            hash.update(&number.to_le_bytes());
        }
        self.history.push_back((revocation, RevocationDigest(hash.finish().as_ref().first_chunk().copied())));
        let highest = self.through.entry(node).or_default();
        *highest = through.max(*highest);
    }
}

impl From<Vec<NodeRevocation>> for NodeRevocations {
    fn from(list: Vec<NodeRevocation>) -> Self {
        let mut revocations = Self::default();
        for revocation in list {
            revocations.push(revocation);
        }
        revocations
    }
}

impl State {
    /// Another name that hashes to the same id, and is revoked through this serial.
    pub(crate) fn revoked_with_id_of(&self, name: &str, serial: u64) -> Option<&str> {
        let covering = self.revoked().filter(|&(_, through)| serial <= through);
        let mut names = covering.filter_map(|(subject, _)| subject.strip_prefix(NODE_PREFIX));
        names.find(|&other| other != name && NodeId::of(other) == NodeId::of(name))
    }
}
