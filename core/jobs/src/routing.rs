//! The tags by which replies and results find their way back to a job.

use paddock_quorum_io::operation::table;
use paddock_types::{BlockRange, DiskId, Generation, ObjectIndex, Position};

pub type Operations = table::Operations<JobStep, Job>;
pub type Requester = table::Requester<JobStep>;
pub type OperationEvent = table::OperationEvent<JobStep>;

/// Background work makes quorum calls as an operation does, and so has ids like one. This says whose replies an id gets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Job {
    ConsistencyCheck(DiskId),
    Transfer(TransferKey),
}

/// A disk has at most one transfer of each kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TransferKey {
    pub(crate) kind: TransferKind,
    pub(crate) disk: DiskId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum TransferKind {
    Flattening,
    Reconciliation,
}

impl TransferKey {
    pub(crate) fn all_of(disk: DiskId) -> [Self; 2] {
        [TransferKind::Flattening, TransferKind::Reconciliation].map(|kind| Self { kind, disk })
    }
}

/// Which job has started an operation, and for what.
#[derive(Clone, Copy, Debug)]
pub enum JobStep {
    ConsistencyCheck,
    Recovery(RecoveryStep),
    FloorCheck(ObjectIndex),
}

#[derive(Clone, Copy, Debug)]
pub struct RecoveryStep {
    pub(super) asked_at: Position,
    /// The one in which it was last started.
    pub(super) generation: Generation,
    pub(super) index: ObjectIndex,
    /// The blocks to recover. Without these, the step searches the object.
    pub(super) damaged: Option<BlockRange>,
}
