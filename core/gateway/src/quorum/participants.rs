//! Whom a reconciliation or an inspection must hear in one slot (reconciliation rule).

use paddock_membership::{Transfer, TransferSource};
use paddock_types::NodeId;

use crate::context::Context;
use crate::quorum::call::QuorumCall;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Participants {
    pub is_inspection: bool,
    /// The replica that a reconciliation will leave out, or that an inspection examines.
    pub outsider: Option<NodeId>,
}

impl Participants {
    pub(crate) fn new(transfer: Transfer, outsider: Option<NodeId>) -> Self {
        Self { is_inspection: matches!(transfer.from, TransferSource::LeftOut(_)), outsider }
    }

    /// Whether the replica's copy counts as one of the layer's.
    pub(crate) fn counts(self, cx: &Context, call: &QuorumCall, node: NodeId) -> bool {
        Some(node) != self.outsider && cx.view.is_present(node) && !call.is_untrusted(cx, node)
    }

    /// Whether the answers could suffice. Nobody is asked until then, or the running replicas would be asked again
    /// in each epoch of a reboot.
    pub(crate) fn are_ready(self, cx: &Context, call: &QuorumCall) -> bool {
        let counts = |node| self.counts(cx, call, node);
        if self.is_inspection {
            self.outsider.is_some_and(|node| cx.view.is_source(node, call.slot_id()))
                && call.slot.holders().any(counts)
        } else {
            call.replicas().is_every_replica(|node| counts(node) || Some(node) == self.outsider)
        }
    }

    /// Every present replica must answer, even an outsider, because the others may resync from it. For a
    /// reconciliation, the answers must also include every acknowledged write (rejoin rule).
    pub(crate) fn have_answered(self, cx: &Context, call: &QuorumCall) -> bool {
        let has_answered = |node| call.has_answered(node);
        let is_backed =
            |node| self.counts(cx, call, node) && cx.view.is_backed(node, call.slot_id(), has_answered);
        self.are_ready(cx, call)
            && call.replicas().is_every_replica(|node| has_answered(node) || !cx.view.is_present(node))
            && (self.is_inspection || call.replicas().is_read_quorum(is_backed))
    }
}
