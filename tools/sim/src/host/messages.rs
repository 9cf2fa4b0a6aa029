//! The inputs of the simulated threads, their effects, and the packets that hosts exchange.

use std::sync::Arc;

use bytes::Bytes;
use paddock_consensus::{LivenessMessage, Message, QuorumStatus, Write};
use paddock_gateway::{ClientId, Ending, Export, Io, IoError, OpenError, Outcome};
use paddock_membership::{Event, Key, View};
use paddock_process::{ControlRequest, Stop, ToControl, ToLiveness, ToNodeControl, ToReplica};
use paddock_types::{DriveId, Epoch, NodeId, Peer, SlotId, Time};
use paddock_wire::{Reply, Request};

use super::HostId;
use crate::network::Lane;
use crate::world::Processes;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Thread {
    Control,
    Liveness,
    /// The replicas and their stores. Each drive has a thread of its own.
    Data,
    Gateway,
}

impl Thread {
    pub const ALL: &[Self] = &[Self::Control, Self::Liveness, Self::Data, Self::Gateway];
}

/// One thread of a process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Strand {
    Control,
    Liveness,
    Drive(DriveId),
    Gateway,
}

#[derive(Clone, Debug)]
pub(crate) enum Input {
    Control(ToControl),
    NodeControl(ToNodeControl),
    /// For the control thread too. It is a variant of its own so that a story can intercept it.
    ReplicaProposal(Event),
    Liveness(ToLiveness),
    Data(DriveId, ToData),
    Gateway(ToGateway),
}

#[derive(Clone, Debug)]
#[expect(clippy::large_enum_variant, reason = "nearly all messages are of that variant")]
pub(crate) enum ToData {
    Install(Arc<View>),
    Lease(Time),
    Replica(ToReplica),
}

#[derive(Clone, Debug)]
pub(crate) enum ToGateway {
    Install(Arc<View>),
    Open(ClientId, String, Key, paddock_gateway::Arrival),
    Submit(ClientId, u64, Io),
    /// The client has hung up. The connection stays until it is closed, and may still have requests.
    HangUp(ClientId),
    BeginClosing(ClientId),
    Close(ClientId, Ending),
    PrepareToStop,
    PrepareToSave,
    BeginSettling,
    /// The succession is called off.
    GoOn,
    /// A successor's first input.
    Continue(Arc<paddock_gateway::Legacy>),
    /// The predecessor's connections to one export.
    Inherit(String, Arc<paddock_gateway::Legacy>, Vec<(ClientId, paddock_gateway::Standing)>),
    /// The gateway asks what has become of the export's clients.
    Fates(String, Processes),
    Reply {
        worker: usize,
        from: DriveId,
        reply: Reply,
    },
    Disconnected(DriveId),
}

impl Input {
    pub(crate) fn propose(event: Event) -> Self {
        Self::Control(ToControl::Request(ControlRequest::Propose(event)))
    }

    pub(crate) fn replica(drive: DriveId, input: ToReplica) -> Self {
        Self::Data(drive, ToData::Replica(input))
    }

    pub(crate) fn strand(&self) -> Strand {
        match self {
            Self::Control(_) | Self::NodeControl(_) | Self::ReplicaProposal(_) => Strand::Control,
            Self::Liveness(_) => Strand::Liveness,
            Self::Data(drive, _) => Strand::Drive(*drive),
            Self::Gateway(_) => Strand::Gateway,
        }
    }
}

#[derive(Debug)]
pub(crate) enum Effect {
    /// An input for another thread of the same process.
    Enqueue(Input),
    Send(Peer, Packet),
    Contact(String, Message),
    /// The replica has received a request of the epoch `tagged`, while it had the epoch `installed`.
    Received {
        link: Link,
        request: paddock_wire::RequestId,
        tagged: Epoch,
        installed: Epoch,
    },
    Reply(Link, Reply),
    /// A replica of these slots has refused a request for lack of space, and its store is indeed full.
    RefusedAsFull(Vec<SlotId>),
    Persist(Write),
    SaveLearned(paddock_consensus::Learned),
    Heard(paddock_consensus::HeardNote),
    /// Dials the node, only to learn whether its host refuses.
    Probe(NodeId),
    Links(paddock_consensus::LinkOrder),
    Install(Arc<View>),
    QuorumStatus(Arc<QuorumStatus>),
    Opened(ClientId, Result<Export, OpenError>),
    Done(u64, Result<Outcome, IoError>),
    /// The gateway has not started or not finished a request, and hangs up on its connection.
    Superseded(ClientId, u64),
    /// A request to a disk with limits has succeeded. The flag says whether the gateway enforced them.
    Metered {
        tag: u64,
        kept_to_limits: bool,
    },
    Stop(Stop),
    /// Every replica has closed its drive.
    Closed,
    SyncFailed(DriveId),
}

#[derive(Clone, Debug)]
pub(crate) enum Packet {
    Message(Message),
    Liveness(LivenessMessage),
    Request(Link, Request),
    Reply(Link, Reply),
    /// The sender's process has ended, or its host refused a dial because no process runs there.
    Closed(Lane),
    /// The same for one drive of a running process.
    DriveClosed(Lane, DriveId),
}

impl Packet {
    pub(crate) fn lane(&self) -> Lane {
        match *self {
            Self::Message(_) => Lane::Control,
            Self::Liveness(_) => Lane::Liveness,
            Self::Request(link, _) | Self::Reply(link, _) => link.lane,
            Self::Closed(lane) | Self::DriveClosed(lane, _) => lane,
        }
    }

    /// Encodes and decodes the packet, as a real link would. Consensus messages and heartbeats add to `control_bytes`.
    pub(crate) fn through_encoding(self, control_bytes: &mut usize) -> Self {
        const MUST_DECODE: &str = "whatever a core sends must decode";
        let mut head = Vec::new();
        match self {
            Self::Message(message) => {
                message.encode(&mut head);
                assert!(head.len() <= paddock_consensus::MAX_MESSAGE_BYTES, "a message is too long");
                *control_bytes += head.len();
                Self::Message(Message::decode(&head).expect(MUST_DECODE))
            }
            Self::Liveness(message) => {
                message.encode(&mut head);
                *control_bytes += head.len();
                Self::Liveness(LivenessMessage::decode(&head).expect(MUST_DECODE))
            }
            Self::Request(link, request) => {
                let payload = request.encode(&mut head);
                Self::Request(link, Request::decode(frame(head, &payload)).expect(MUST_DECODE))
            }
            Self::Reply(link, reply) => {
                let payload = reply.encode(&mut head);
                Self::Reply(link, Reply::decode(frame(head, &payload)).expect(MUST_DECODE))
            }
            Self::Closed(_) | Self::DriveClosed(..) => self,
        }
    }
}

fn frame(mut head: Vec<u8>, payload: &[u8]) -> Bytes {
    head.extend_from_slice(payload);
    assert!(head.len() <= paddock_wire::MAX_FRAME_BYTES, "a frame is too long");
    head.into()
}

/// A connection of the data protocol, identified by the process that dialled it. It ends with that process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Link {
    pub(crate) host: HostId,
    pub(crate) life: usize,
    pub(crate) lane: Lane,
    /// Each of a gateway's workers has links of its own. So has each drive, which is named by its bay here.
    pub(crate) worker: usize,
    /// The bay of the drive that was dialled.
    pub(crate) bay: usize,
}

impl Link {
    /// Packs the link into the number by which a replica knows it. [`Self::numbered`] is the inverse.
    pub(crate) fn number(self) -> u64 {
        let dialler = (self.worker as u64) << 56
            | (self.bay as u64) << 48
            | (self.host.0 as u64) << 32
            | (self.life as u64) << 1;
        dialler | u64::from(self.lane == Lane::Resync)
    }

    pub(crate) fn numbered(number: u64) -> Self {
        let lane = if number & 1 == 1 { Lane::Resync } else { Lane::Guest };
        let (host, life) = (HostId((number >> 32 & 0xffff) as usize), (number >> 1 & 0x7fff_ffff) as usize);
        Self { host, life, lane, bay: (number >> 48 & 0xff) as usize, worker: (number >> 56) as usize }
    }
}
