//! Which nodes a history has revoked, and where (in-order-log rule).
//!
//! A revoked node can write any entry, with a true entry's id, and give it to a process that has missed the
//! revocation. But it cannot make that process record the revocation and listen on. So two processes compare these
//! records before one takes entries from the other.
//!
//! The liar could also give false entries or a false snapshot first, and then its true revocation. So each node adds a
//! digest of its own whole state to the record, which no message can dictate.

use imbl::{OrdMap, Vector};
use paddock_types::{NodeId, Position};
use ring::digest::{Context, SHA256};
use serde::{Deserialize, Serialize};

use crate::AccessControl;

pub const NODE_PREFIX: &str = "node/";

/// Stands for all revocations of nodes up to some position. The default stands for none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RevocationDigest(Option<[u8; 16]>);

/// The digest of the whole state just after each entry that has revoked a node, from format 3 on.
pub type StateDigests = OrdMap<Position, [u8; 16]>;

/// Only the revocations are encoded. A forged snapshot could otherwise have the true digest, and spare its forger.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<NodeRevocation>", into = "Vec<NodeRevocation>")]
pub(crate) struct NodeRevocations {
    /// Oldest first, each with the digest that ends in it.
    history: Vector<(NodeRevocation, RevocationDigest)>,
    /// For each node, the serial through which its credentials are revoked.
    through: OrdMap<NodeId, u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct NodeRevocation {
    position: Position,
    node: NodeId,
    through: u64,
}

impl NodeRevocations {
    pub(crate) fn imported(history: Vec<(Position, NodeId, u64)>) -> Self {
        let revocation = |(position, node, through)| NodeRevocation { position, node, through };
        Vec::from_iter(history.into_iter().map(revocation)).into()
    }

    pub(crate) fn record(&mut self, position: Position, name: &str, through: u64) {
        self.push(NodeRevocation { position, node: NodeId::of(name), through });
    }

    fn push(&mut self, revocation: NodeRevocation) {
        let NodeRevocation { position, node, through } = revocation;
        let earlier = self.history.back().and_then(|(_, digest)| digest.0).unwrap_or_default();
        let numbers = [position.0, node.0.into(), through].map(u64::to_le_bytes);
        let digest = digest_of(&[&earlier, numbers.as_flattened()]);
        self.history.push_back((revocation, RevocationDigest(Some(digest))));
        let highest = self.through.entry(node).or_default();
        *highest = through.max(*highest);
    }
}

fn digest_of(parts: &[&[u8]]) -> [u8; 16] {
    let mut hash = Context::new(&SHA256);
    for part in parts {
        hash.update(part);
    }
    *hash.finish().as_ref().first_chunk().expect("16 of 32 bytes")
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

impl From<NodeRevocations> for Vec<NodeRevocation> {
    fn from(revocations: NodeRevocations) -> Self {
        revocations.history.iter().map(|&(revocation, _)| revocation).collect()
    }
}

impl AccessControl {
    /// The nodes' revocations up to and including `position`, and the states to which they led.
    pub fn revocations_at(&self, position: Position) -> RevocationDigest {
        let mut history = self.credentials.node_revocations().history.iter();
        let records = history.rfind(|(it, _)| it.position <= position).and_then(|(_, digest)| digest.0);
        RevocationDigest(match self.state_digests.get_prev(&position) {
            Some((_, state)) => Some(digest_of(&[&records.unwrap_or_default(), state])),
            None => records,
        })
    }

    /// Each with the serial through which its credentials were revoked.
    pub fn nodes_revoked_after(&self, position: Position) -> impl Iterator<Item = (NodeId, u64)> {
        let history = self.credentials.node_revocations().history.iter().rev();
        history.take_while(move |(it, _)| it.position > position).map(|(it, _)| (it.node, it.through))
    }

    pub fn has_revoked_any_node(&self) -> bool {
        !self.credentials.node_revocations().history.is_empty()
    }

    /// Whether the node's credential with this serial is revoked.
    pub fn has_revoked(&self, node: NodeId, serial: u64) -> bool {
        self.credentials.node_revocations().through.get(&node).is_some_and(|&through| serial <= through)
    }

    /// Whether the latest entry has revoked a node.
    pub fn has_just_revoked_a_node(&self) -> bool {
        let last = self.credentials.node_revocations().history.back();
        last.is_some_and(|(it, _)| it.position == self.position)
    }

    /// Adds the digest of the whole state, of which this is the encoding, to the record of that revocation.
    pub fn record_state_digest(&mut self, encoding: &[u8]) {
        self.state_digests.insert(self.position, digest_of(&[encoding]));
    }
}
