//! Which entries may revoke a node, and the digest of the whole state that such an entry records (in-order-log rule).
//! `paddock-access` keeps the records, and explains them.

use std::collections::BTreeMap;

use paddock_access::NODE_PREFIX;
use paddock_types::{NodeId, Position};

use crate::{Command, Entry, Event, Proposal, State};

impl State {
    /// Whether the leader must add an [`Event::DigestState`] to the next entry, which has these proposals.
    pub fn needs_digest_after(&self, proposals: &[Proposal]) -> bool {
        self.has(crate::DISK_SERVICE)
            && !self.has(crate::format::BUILT_IN_RULES)
            && proposals.iter().any(self.revocation_test())
    }

    /// Ends every entry in format 4, and before that one with an [`Event::DigestState`].
    pub(crate) fn record_digest(&mut self) {
        if self.has_just_revoked_a_node() {
            self.access.record_state_digest(&self.stable_encoding());
        }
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
