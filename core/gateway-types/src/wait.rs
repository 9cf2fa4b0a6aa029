//! Why a guest's request has not ended yet: the values that `Gateway::waits`
//! returns.

use paddock_membership::Excerpt;
use paddock_types::{DriveId, SlotId, Time};

use crate::ClientId;

/// A request that has been submitted and not answered.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Wait {
    pub client: ClientId,
    pub tag: u64,
    /// The name of the disk or snapshot.
    pub export: String,
    /// When the request was submitted.
    pub since: Time,
    /// If the request has several pieces, this is what the one that has come furthest waits for.
    pub reason: WaitReason,
}

/// What a request waits for, in the order in which it can meet each.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum WaitReason {
    /// The disk has as much work under way as the scheduler allows it.
    Window,
    /// The disk has reached a limit that an operator has set.
    Limit,
    /// A live migration must hand the disk to its target first.
    SwitchOver,
    /// A read at a migration's target cannot be answered until the source has ended or settled a write.
    Source,
    /// The disk is being quiesced, for a snapshot or in order to detach it.
    Quiesce,
    /// The voters have yet to log the event that attaches the disk to this gateway.
    Attachment,
    /// An earlier request has locked some of the same blocks.
    Lock,
    /// Answers from the replicas of a slot.
    Replicas { need: Need, slot: SlotId, replicas: Vec<(DriveId, CallStatus)> },
    /// Another host wrote the snapshot that is read, or that the disk was cloned from or rolled back to, and its
    /// replicas have yet to be compared.
    Reconciliation,
    /// The disk is unclean and a replica is absent. The read waits a moment for the slot to be levelled, which spares
    /// it a restamp.
    Levelling,
    /// The read has found no space for its read repair, and will try again.
    Space,
    /// The replicas have refused a copy as corrupt, so it is read again.
    SoundCopy,
    /// A block is lost. The read fails only once the voters have logged that.
    LoggedFloor,
    /// A write has failed after it was sent, so the disk must be attached anew before the request
    /// can end.
    NewGeneration,
}

/// What an operation still needs from a slot's replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    SpaceReservation,
    WriteQuorum,
    ReadQuorum,
    /// This node must be heard, because another replica's drive could not be checked (rejoin rule).
    Verification(DriveId),
    /// The newest version is known, and no replica has sent its data.
    Data,
    /// Every copy so far is damaged.
    GoodCopy,
    /// A quorum has answered, and the read waits briefly for the rest.
    EveryReplica,
}

/// Where one replica stands in a quorum call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CallStatus {
    Answered,
    /// The cluster has recorded that the node is away or out.
    Absent,
    /// The node has not answered, or has not been sent the request because it answers nothing.
    Unanswered,
    /// The node has refused, as it does while it has no lease or is being filled.
    Refused,
    Full,
    NotAsked,
}

impl WaitReason {
    /// The reason in an operator's words, to follow "waits for".
    pub fn describe(&self, state: &Excerpt) -> String {
        let words = match self {
            Self::Window => "its turn behind other requests to its disk",
            Self::Limit => "the disk's I/O limit",
            Self::SwitchOver => "the switch-over of a migration",
            Self::Source => "the source of a migration to end or settle its writes",
            Self::Quiesce => "the disk to be quiesced and then snapshotted or detached",
            Self::Attachment => "the voters to attach the disk",
            Self::Lock => "an earlier request to the same blocks",
            Self::Reconciliation => "a snapshot to be reconciled",
            Self::Levelling => "the running replicas to be levelled, after a gateway's crash",
            Self::Space => "space for a read repair",
            Self::NewGeneration => "the voters to attach the disk anew, after a write failed",
            Self::LoggedFloor => "the voters to record that a block is lost",
            Self::SoundCopy => "another read, after data was corrupted on its way",
            Self::Replicas { need, slot, replicas } => {
                let describe = |&(drive, status): &(_, CallStatus)| {
                    format!("{} {}", state.drive_name(drive), status.describe())
                };
                let replicas = Vec::from_iter(replicas.iter().map(describe)).join(", ");
                return format!("{} in slot {} ({replicas})", need.describe(state), slot.0);
            }
        };
        words.to_owned()
    }
}

impl Need {
    fn describe(self, state: &Excerpt) -> String {
        match self {
            Self::SpaceReservation => "a quorum to reserve space".to_owned(),
            Self::WriteQuorum => "a write quorum".to_owned(),
            Self::ReadQuorum => "a read quorum".to_owned(),
            Self::Verification(drive) => format!("{}, to verify another drive", state.drive_name(drive)),
            Self::Data => "the data of the newest version".to_owned(),
            Self::GoodCopy => "a good copy of a damaged block".to_owned(),
            Self::EveryReplica => "every replica".to_owned(),
        }
    }
}

impl CallStatus {
    fn describe(self) -> &'static str {
        match self {
            Self::Answered => "has answered",
            Self::Absent => "is absent",
            Self::Unanswered => "has not answered",
            Self::Refused => "has refused",
            Self::Full => "is full",
            Self::NotAsked => "was not asked",
        }
    }
}
