//! The order in which a read asks the replicas. It affects only speed and load: any read quorum gives the
//! same answer.

use paddock_gateway_types::Context;
use paddock_membership::{Drive, MemberState, Pass, ReplicaSet, Slot};
use paddock_types::DriveId;
use paddock_wire::Target;
use smallvec::SmallVec;

use crate::quorum::call::QuorumCall;
use crate::quorum::spec::ReadSpec;
use crate::quorum::spread;
use crate::quorum::tracker::{Outlook, Promptness, ReplicaTracker};

/// Waking a node costs more than a read of this many blocks, so such a read goes to nodes that are being
/// asked anyway.
const SMALL_BLOCKS: u16 = 4;

/// A replica that a read may ask. The least is the best, and the fields are compared in the order of their
/// declaration.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Candidate {
    pub promptness: Promptness,
    role: MoveRole,
    /// The plan that [`spread`]s the reads of an image leaves this replica out.
    is_left_out: bool,
    /// Without this, the read is small and leaves in a batch that is being sent to the node anyway.
    needs_own_batch: bool,
    unanswered_bytes: usize,
    /// Among equals, the choice rotates from object to object. That spreads the load, and yet the reads of
    /// one object keep to the same nodes, whose caches have its stamps.
    rotation: usize,
    pub drive: DriveId,
}

/// In a move, the two replicas that stay are the only two that are a quorum by themselves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum MoveRole {
    Staying,
    /// It lacks the earlier writes, and only the attached gateway knows that those need no repair.
    StandIn,
    Outgoing,
    Incoming,
}

/// The replicas that are present, those likely to answer soonest first.
pub(super) fn best_first(
    cx: &Context,
    tracker: &ReplicaTracker,
    call: &QuorumCall,
    spec: ReadSpec,
) -> SmallVec<[Candidate; 4]> {
    let left_out = match spec.target {
        Target::Sealed(layer) => spread::left_out(&cx.view, layer, spec.index, spec.range),
        _ => None,
    };
    let (mut candidates, stand_in) = (SmallVec::new(), call.slot.stand_in());
    for (turn, drive) in (spec.index.0 as usize..).zip(call.drives()) {
        let Some(record) = cx.view.drive(drive).filter(|record| record.state.is_present()) else {
            continue;
        };
        let Outlook { mut promptness, has_batch, unanswered_bytes } = tracker.outlook(cx.now, drive);
        let is_left_out = left_out == Some(drive);
        // When hundreds of clones boot at once, every replica is late now and then. If reads turned to the
        // replica that is left out whenever another was late, they would undo the plan, so it must have a
        // clean record.
        if resyncs_before_reads(&call.slot, drive, record)
            || (is_left_out && tracker.was_late_lately(cx.now, drive))
        {
            promptness = promptness.max(Promptness::Avoided);
        }
        let role = match call.slot.moving {
            Some(moving) if Some(drive) == moving.successor() => MoveRole::Incoming,
            Some(_) if Some(drive) == call.slot.outgoing() => MoveRole::Outgoing,
            _ if Some(drive) == stand_in => MoveRole::StandIn,
            _ => MoveRole::Staying,
        };
        candidates.push(Candidate {
            promptness,
            role,
            is_left_out,
            needs_own_batch: spec.range.count() > SMALL_BLOCKS || !has_batch,
            unanswered_bytes,
            rotation: turn % ReplicaSet::COPIES,
            drive,
        });
    }
    candidates.sort_unstable();
    candidates
}

/// Whether the drive may have to resync an object of the slot before it answers a read (catch-up rule). It need not once a
/// fill has brought it the slot, although its other slots may keep it catching up for long.
pub(super) fn resyncs_before_reads(slot: &Slot, drive: DriveId, record: &Drive) -> bool {
    let is_filled = || {
        slot.assignment(drive) >= Some(record.rejoin_epoch)
            && (slot.is_holder(drive) || slot.pass() == Some(Pass::Second))
    };
    record.state == MemberState::CatchingUp && !is_filled()
}
