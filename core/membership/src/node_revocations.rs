//! Which nodes a history has revoked, and where (in-order-log rule).
//!
//! A revoked node can write any entry, with a true entry's id, and give it to a process that has missed the
//! revocation. But it cannot make that process record the revocation and listen on. So two processes compare these
//! records before one takes entries from the other.
//!
//! The liar could also give false entries or a false snapshot first, and then its true revocation. So each node adds a
//! digest of its own whole state to the record, which no message can dictate.

use std::collections::BTreeMap;

use imbl::{OrdMap, Vector};
use paddock_types::{NodeId, Position};
use ring::digest::{Context, SHA256};
use serde::{Deserialize, Serialize};

use crate::{Command, Entry, Event, Format, Proposal, State};

pub(crate) const NODE_PREFIX: &str = "node/";

/// Stands for all revocations of nodes up to some position. The default stands for none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RevocationDigest(Option<[u8; 16]>);

/// The digest of the whole state just after each entry that has revoked a node, and has an [`Event::DigestState`].
pub(crate) type StateDigests = OrdMap<Position, [u8; 16]>;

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

impl State {
    /// The nodes' revocations up to and including `position`, and the states to which they led.
    pub fn revocations_at(&self, position: Position) -> RevocationDigest {
        let mut history = self.credentials.node_revocations().history.iter();
        let records = history.rfind(|(it, _)| it.position <= position).and_then(|(_, digest)| digest.0);
        RevocationDigest(match self.additions.state_digests.get_prev(&position) {
            Some((_, state)) => Some(digest_of(&[&records.unwrap_or_default(), state])),
            None => records,
        })
    }

    /// Whether the leader must add an [`Event::DigestState`] to the next entry, which has these proposals.
    pub fn needs_digest_after(&self, proposals: &[Proposal]) -> bool {
        self.format() >= Format::THIRD && proposals.iter().any(self.revocation_test())
    }

    /// Ends an entry that has an [`Event::DigestState`].
    pub(crate) fn record_digest(&mut self) {
        let last = self.credentials.node_revocations().history.back();
        if last.is_some_and(|(it, _)| it.position == self.position) {
            let digest = digest_of(&[&self.stable_encoding()]);
            self.additions.state_digests.insert(self.position, digest);
        }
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

    /// Another name that hashes to the same id, and is revoked through this serial.
    pub(crate) fn revoked_with_id_of(&self, name: &str, serial: u64) -> Option<&str> {
        let covering = self.revoked().filter(|&(_, through)| serial <= through);
        let mut names = covering.filter_map(|(subject, _)| subject.strip_prefix(NODE_PREFIX));
        names.find(|&other| other != name && NodeId::of(other) == NodeId::of(name))
    }

    /// The first position after this state's at which one of the entries may revoke a node. They may be rivals for
    /// the same positions: no mix of them revokes a node any earlier.
    pub fn first_possible_revocation<'a>(
        &self,
        entries: impl IntoIterator<Item = &'a Entry>,
    ) -> Option<Position> {
        let mut may_revoke = self.revocation_test();
        let later = entries.into_iter().filter(|entry| entry.position > self.position);
        let revoking = later.filter(|entry| entry.proposals.iter().any(&mut may_revoke));
        revoking.map(|entry| entry.position).min()
    }

    /// Tells of each proposal whether it may revoke a node, if it follows any of those that were tested before.
    fn revocation_test(&self) -> impl FnMut(&Proposal) -> bool {
        let mut newcomers = BTreeMap::new();
        // A node that shows another credential revokes its former hosts.
        let mut has_changed = move |node, serial| {
            let known = self.member(node).map(|member| member.serial);
            serial != known.unwrap_or_else(|| *newcomers.entry(node).or_insert(serial))
        };
        move |proposal| match &proposal.event {
            Event::Command(Command::Revoke { subject, .. } | Command::RevokeAll { subject, .. }, _) => {
                subject.starts_with(NODE_PREFIX)
            }
            &Event::Supersede { node, serial } => has_changed(node, serial),
            Event::Arrive(arrival) => has_changed(NodeId::of(&arrival.name), arrival.serial),
            _ => false,
        }
    }
}
