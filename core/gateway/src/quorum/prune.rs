//! Has the replicas free some blocks of a coalesce's source, once their copies are on a write quorum. A coalesce
//! would otherwise need space for its whole source a second time, which a full cluster does not have.

use paddock_types::{BlockRange, DriveId, Epoch, LayerId, ObjectIndex};
use paddock_wire::{FencingToken, Reply, RequestBody};

use crate::context::Context;
use crate::quorum::call::QuorumCall;
use crate::quorum::tracker::ReplicaTracker;

#[derive(Debug)]
pub(crate) struct Prune {
    pub call: QuorumCall,
    /// The epoch in which the copy was acknowledged.
    pub epoch: Epoch,
    pub token: FencingToken,
    pub index: ObjectIndex,
    pub range: BlockRange,
    pub into: LayerId,
}

impl Prune {
    pub(crate) fn accept(&mut self, cx: &Context, drive: DriveId, reply: Reply) {
        self.call.accept(cx, drive, reply, |answer| answer.is_done().then_some(()));
    }

    /// Sends whatever requests are needed now, and returns whether enough replicas have answered to take the next
    /// copy. One that misses this frees the blocks in a later pass, or with the whole layer.
    ///
    /// Nobody is asked in a later epoch, in which the replicas that have acknowledged the copy may have lost it.
    pub(crate) fn advance(&mut self, cx: &mut Context, tracker: &mut ReplicaTracker) -> bool {
        if cx.view.epoch() != self.epoch
            || self.call.replicas().is_write_quorum(|drive| self.call.has_answered(drive))
        {
            return true;
        }
        let Self { token, index, range, into, .. } = *self;
        self.call.ask_all(cx, tracker, |_| RequestBody::Prune { token, index, range, into });
        false
    }
}
