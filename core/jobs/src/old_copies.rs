//! Waits until a flattening may take a block for lost. A drive that has lost its seat may still have the block, and
//! offers it only to the slot of the clone's base (fill rule). The state does not know which drives have such old copies,
//! so all are asked.

use paddock_gateway_types::{Context, IoError};
use paddock_membership::Transfer;
use paddock_quorum_io::quorum::call::QuorumCall;
use paddock_quorum_io::quorum::tracker::ReplicaTracker;
use paddock_types::{DriveId, ObjectIndex, SlotId};
use paddock_wire::{Reply, RequestBody};

use super::transfer::sources;

#[derive(Debug)]
pub(super) struct OldCopies {
    pub(super) call: QuorumCall,
    slots: Vec<SlotId>,
}

impl OldCopies {
    /// Those of the slots that have this object of the transfer's sources. Fails if some drive cannot be asked, unless
    /// the operator has given it up.
    pub(super) fn of_sources(
        cx: &Context,
        call: QuorumCall,
        transfer: Transfer,
        index: ObjectIndex,
    ) -> Result<Self, IoError> {
        let view = &cx.view;
        let is_awaited = |drive| !view.is_present(drive) && !view.is_given_up(drive);
        if view.drives().any(|(drive, _)| is_awaited(drive)) {
            return Err(IoError::Damaged);
        }
        let disks = sources(view, transfer).filter_map(|(lineage, _)| view.disk_of(lineage));
        Ok(Self { call: call.with_every_drive(cx), slots: disks.map(|disk| disk.slot_of(index)).collect() })
    }

    pub(super) fn accept(&mut self, cx: &Context, drive: DriveId, reply: Reply) {
        self.call.accept(cx, drive, reply, |answer| answer.is_done().then_some(()));
    }

    /// Sends whatever requests are needed now, and returns whether all have been offered.
    pub(super) fn advance(&mut self, cx: &mut Context, tracker: &mut ReplicaTracker) -> bool {
        let unanswered = self.call.unanswered();
        for &drive in &unanswered {
            self.call.ask(cx, tracker, drive, || RequestBody::CheckOffers { slots: self.slots.clone() });
        }
        unanswered.is_empty()
    }
}
