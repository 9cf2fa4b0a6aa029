//! How far this grantor has settled the log (lease rule).
//!
//! A node is reported gone, and then reaches grantors that have yet to install that. They renew its lease, for as long as
//! they are cut off from the voters. An epoch or a take-over would not wait for that lease. So such a grantor says that it
//! has the departure only once its last grant has run out, or the node has the departure too.
//!
//! A restart forgets the grants. Two majorities of an even number have two grantors in common, so one restart hides nothing.

use paddock_membership::{Session, Settled, State};
use paddock_types::{NodeId, Peer, Position, Time};

use super::detector::FailureDetector;
use super::with_margin;

#[derive(Debug, Default)]
pub(super) struct Settlement(Vec<OpenGrant>);

/// A lease that this grantor may have renewed without knowing that its holder had left.
#[derive(Debug)]
struct OpenGrant {
    node: NodeId,
    session: Session,
    until: Time,
    /// What the grantor's last reply can have named.
    named: Settled,
    /// The departure is at this position or before it.
    left_by: Position,
}

impl Settlement {
    /// Call this with each new state, before replying under it.
    pub(super) fn follow(&mut self, now: Time, before: &State, after: &State, detector: &FailureDetector) {
        self.0.retain(|grant| now < grant.until);
        for (node, member) in after.members().filter(|(_, it)| !it.may_have_lease()) {
            if before.member(node).is_some_and(|it| it.may_have_lease())
                && let Some(record) = detector.record(Peer::Node(node))
            {
                self.0.push(OpenGrant {
                    node,
                    session: member.session,
                    until: record.at + with_margin(after.settings().lease),
                    named: before.as_settled(),
                    left_by: after.position(),
                });
            }
        }
    }

    pub(super) fn settled(&self, now: Time, state: &State, detector: &FailureDetector) -> Settled {
        let may_be_used = |grant: &&OpenGrant| {
            let has_stopped = detector.record(Peer::Node(grant.node)).is_some_and(|it| {
                it.session != grant.session || it.status.leaving || it.report.published.0 >= grant.left_by
            });
            now < grant.until && !has_stopped
        };
        self.0.iter().filter(may_be_used).map(|grant| grant.named).fold(state.as_settled(), Settled::min)
    }
}
