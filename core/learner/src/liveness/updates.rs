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
    /// Only a node is told.
    Links(LinkOrder),
}

/// What the driver is to do about the links to listeners that do not answer. Only speed depends on any of it.
#[derive(Clone, Debug)]
pub enum LinkOrder {
    /// Ask the node's host for a connection, and close that. Call [`Liveness::reached`](super::Liveness::reached) if the
    /// host accepts or refuses.
    Knock(NodeId),
    /// These hosts can be reached again. On both lanes, give up the dials that they have not answered, so that the next
    /// message makes a new one. The control lane must have done so before the next update reaches its machine.
    Redial {
        nodes: Vec<NodeId>,
        /// The control lane closes its open links to them too, on which TCP may not try again for seconds.
        drops_open_links: bool,
    },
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
    /// Messages to the listeners were lost, and would now arrive.
    Reconnected,
    /// An epoch waits until this node has installed the log up to here.
    Awaited(Position),
    /// The process was reverted together with its host's memory, and must exit.
    Reverted,
    /// The node's clock has fallen behind the voters', so it may have been reverted, and must exit.
    LostTime,
    /// Only on a voter.
    Timed(NodeId, Timing),
}
