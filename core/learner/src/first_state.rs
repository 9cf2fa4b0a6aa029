//! Keeps a gateway that has no state yet from taking a false one (in-order-log rule).
//!
//! A node that was misled by a revoked one has another [digest](State::revocations_at) than the rest. A process that has
//! a state sees that in every message. One that has none needs a second node to compare it with.

use std::collections::BTreeMap;

use paddock_membership::{RevocationDigest, State};
use paddock_types::NodeId;

use crate::Message;

/// The digest that each node has shown last.
#[derive(Default)]
pub(crate) struct Witnesses(BTreeMap<NodeId, RevocationDigest>);

impl Witnesses {
    pub(crate) fn heard(&mut self, node: NodeId, message: &Message) {
        self.0.extend(message.provenance.map(|it| (node, it.revocations.1)));
    }

    /// With fewer than three voters, the sender may be the only node that runs, and have a quorum.
    pub(crate) fn confirm(&self, state: &State, sender: NodeId) -> bool {
        let digest = state.revocations_at(state.position());
        !state.has_revoked_any_node()
            || state.voters().len() < 3
            || self.0.iter().any(|(&node, &shown)| node != sender && shown == digest)
    }
}
