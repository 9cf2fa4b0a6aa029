//! What the liveness machine tells its driver, and what it and the control machine tell each other.

use std::collections::BTreeMap;
use std::sync::Arc;

use paddock_membership::{Event, View};
use paddock_types::{Answered, DriveId, NodeId, Peer, Position, Time};

use super::{
    Attendance, Grant, HeardNote, HeartbeatNote, KnownBoots, LivenessMessage, LivenessTable, ProcessStatus,
    Timing,
};
use crate::Diagnosis;
use crate::log::LogId;

#[derive(Clone, Debug)]
pub enum LivenessOutput {
    /// Leave this in the host's memory before sending any later message. Only a node is told.
    Note(HeartbeatNote),
    /// The same, and save it on the drive soon. Only a voter or grantor is told.
    Heard(HeardNote),
    Send {
        to: Peer,
        message: LivenessMessage,
    },
    /// The node may serve until then (lease rule).
    Lease(Time),
    /// A majority of the grantors has answered a later heartbeat or revert check, and none of them has heard more from
    /// this process than it remembers (rejoin rule). Only a node is told.
    Answered(Answered),
    /// Pass the update to the control machine's `liveness_update`.
    Control(LivenessUpdate),
}

/// From the control machine to the [`Liveness`] of the same process.
#[derive(Clone, Debug)]
pub struct ControlUpdate {
    pub(crate) view: Arc<View>,
    pub(crate) installed: LogId,
    pub(crate) status: ProcessStatus,
    pub(crate) boots: KnownBoots,
    /// The latest that this node has logged, for as long as it leads.
    pub(crate) barrier: Option<Barrier>,
    pub(crate) wants_heartbeat: bool,
}

/// An entry that the nodes are to confirm before an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Barrier {
    pub position: Position,
    /// The epoch waits only for the grantors' pledges, and is to follow the installed entry.
    pub wants_pledges: bool,
}

/// From [`Liveness`] to the control machine of the same process.
#[derive(Clone, Debug)]
pub enum LivenessUpdate {
    /// The lease has grown.
    Grant(Grant),
    /// Something about the node's drives has changed.
    Drives(BTreeMap<DriveId, Diagnosis>),
    /// A node has installed more than this process.
    VoterAhead { voter: NodeId, position: Position },
    /// Only on a voter: what it has heard from every process.
    Table(Arc<LivenessTable>),
    /// This node has heard more from one that has left than the log has (rejoin rule). It must propose the event.
    Evidence(Event),
    /// Only on the leader: which nodes lack its barrier.
    Attendance(Attendance),
    /// Only on the leader: the entry after this one may begin an epoch.
    Pledged(Position),
    /// An epoch waits until this node has installed the log up to here.
    Awaited(Position),
    /// The process was reverted together with its host's memory, and must exit.
    Reverted,
    /// The node's clock has fallen behind the voters', so it may have been reverted, and must exit.
    LostTime,
    /// Only on a voter.
    Timed(NodeId, Timing),
}
