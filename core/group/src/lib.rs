//! The group layer: puts events in one total order, hands it to every process, and keeps leases (R1-R3).
//!
//! Every process, node or gateway, runs two machines. Neither has sockets, files, clocks or threads.
//!
//! - [`Control`] follows the order and proposes events. On a seat it also takes part in ordering them.
//! - [`Pulse`] heartbeats the seats and yields the lease. It has a thread and links of its own, so that
//!   load cannot starve it.
//!
//! # Calling order
//!
//! Both are driven alike, and with readings of the same clock:
//!
//! 1. Give the machine any number of inputs.
//! 2. Call `poll` until it returns `None`, and act on the outputs in the order given.
//! 3. Sleep until the next input or until `deadline`, whichever comes first.
//!
//! The two talk through the driver: [`Output::Pulse`] goes to [`Pulse::notice`], and
//! [`PulseOutput::Control`] to [`Control::news`], in order and without loss.
//!
//! A message to a peer leaves over any open link to it, whichever side dialled. If there is none, dial
//! `address_of` the peer, and drop the message if that is `None`. Messages may be lost, repeated or reordered.
//!
//! All that a node keeps is one file, which [`genesis`] or the first [`Write`] creates.
#![allow(clippy::todo, unused_variables)]

use std::sync::Arc;

use paddock_membership::{
    Entry, EpochRecord, Event, Lost, Outcome, ProposalId, Refusal, Report, Session, Settings, View,
};
use paddock_types::{Epoch, Mark, NodeId, Peer, Position, Time};

/// No encoded [`Message`] or [`Beat`] is longer.
pub const MAX_MESSAGE_BYTES: usize = 2 << 20;

#[derive(Clone, Debug)]
pub struct Config {
    pub name: String,
    pub role: Role,
    /// Drawn at random at each start. It seeds all of this layer's randomness.
    pub session: Session,
    /// Addresses of nodes to ask when no known one answers. They may include this node's own.
    pub contacts: Vec<String>,
    pub tuning: Tuning,
}

#[derive(Clone, Debug)]
pub enum Role {
    Node {
        zone: String,
        weight: u32,
        address: String,
    },
    /// A gateway that runs alone. It keeps no file.
    Gateway,
}

/// Bounds that a simulation may shrink.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tuning {}

/// The file of a cluster's first node, given the state that the cluster begins in.
pub fn genesis(settings: Settings, founder: NodeId) -> Vec<u8> {
    todo!()
}

pub struct Control {}

#[derive(Clone, Debug)]
pub enum Output {
    /// Put this on the wire before acting on a later `Install`.
    Send { to: Peer, message: Message },
    /// Send to whichever node listens at one of [`Config::contacts`].
    Contact { address: String, message: Message },
    /// Carry this out on another thread, then call [`Control::persisted`]. Only one is ever outstanding.
    Persist(Write),
    /// Hand this to the replica and the gateways. The first one comes from the file, if there was one.
    Install(Arc<View>),
    /// A proposal has its place in the order. Follows the `Install` that contains it.
    Ordered { id: ProposalId, position: Position, outcome: Outcome },
    /// Answers [`Control::request_return`]. Follows the `Install` that contains the epoch.
    Returned(Epoch),
    /// Answers [`Control::request_census`].
    Census(Arc<Census>),
    /// Pass this to [`Pulse::notice`].
    Pulse(Notice),
    /// The process should exit.
    Exit(Exit),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Exit {
    #[error("said goodbye")]
    Goodbye,
    /// The node was removed, or may not join.
    #[error(transparent)]
    Refused(Refusal),
}

impl Control {
    /// `file` is the whole of the node's file: empty if there is none, and on a gateway.
    /// A torn or damaged file is no error: it counts as an old disk.
    pub fn new(config: Config, file: &[u8], now: Time) -> Result<Self, FormatError> {
        todo!()
    }
    /// `from` is whom the link has authenticated.
    pub fn receive(&mut self, now: Time, from: Peer, message: Message) {
        todo!()
    }
    /// A link failed or a dial was refused. This only saves time.
    pub fn disconnected(&mut self, now: Time, peer: Peer) {
        todo!()
    }
    /// The outstanding [`Write`] is durable.
    pub fn persisted(&mut self, now: Time) {
        todo!()
    }
    pub fn news(&mut self, now: Time, news: News) {
        todo!()
    }
    /// Retries until [`Output::Ordered`]. Proposals that are open together may be ordered either way round.
    pub fn propose(&mut self, now: Time, event: Event) -> ProposalId {
        todo!()
    }
    /// Like `propose`. If the id was ordered lately, this yields that outcome again and orders nothing.
    pub fn propose_as(&mut self, now: Time, id: ProposalId, event: Event) {
        todo!()
    }
    /// Joins or returns (R10). `lost` is `None` if the store lost the stamps of every slot.
    pub fn request_return(&mut self, now: Time, found: Mark, lost: Lost) {
        todo!()
    }
    /// Entries that a node's refusal brought. Never pass on what a gateway sent.
    pub fn offer(&mut self, now: Time, entries: &[Arc<Entry>]) {
        todo!()
    }
    /// Somebody claims to have installed `position`: fetch it at once, first from `hint`.
    pub fn behind(&mut self, now: Time, position: Position, hint: Option<NodeId>) {
        todo!()
    }
    /// Leaves, and hands over what it can. Keep driving both machines until [`Output::Exit`], a second at most.
    pub fn goodbye(&mut self, now: Time, mark: Option<Mark>) {
        todo!()
    }
    /// Works on any process. [`Output::Census`] follows within a second, with or without a quorum.
    pub fn request_census(&mut self, now: Time) {
        todo!()
    }
    /// The operator's word that the disks of the waiting seats are not old (R3). Any node will pass it on.
    pub fn vouch(&mut self, now: Time) {
        todo!()
    }
    pub fn poll(&mut self, now: Time) -> Option<Output> {
        todo!()
    }
    pub fn deadline(&self) -> Time {
        todo!()
    }
    /// `None` until a process without a file has heard from the cluster.
    pub fn view(&self) -> Option<&Arc<View>> {
        todo!()
    }
    /// This process's own record of the latest epochs, consecutive.
    pub fn epochs(&self) -> Vec<EpochRecord> {
        todo!()
    }
    pub fn address_of(&self, peer: Peer) -> Option<&str> {
        todo!()
    }
}

/// What the seats know, as of one [`Control::request_census`].
#[derive(Clone, Debug)]
pub struct Census {
    /// `None` without a quorum.
    pub leader: Option<NodeId>,
    /// Install this much before judging the rest.
    pub position: Position,
    pub seats: Vec<(NodeId, SeatState)>,
    pub heard: Vec<Heard>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SeatState {
    Voting,
    /// Restarted, and waiting to learn that its disk can do no harm (R3).
    Waiting,
    Silent,
}

#[derive(Clone, Copy, Debug)]
pub struct Heard {
    pub peer: Peer,
    /// A seat heard it at this time or later, by the clock of the process that asked.
    pub at: Time,
    pub report: Report,
}

pub struct Pulse {}

#[derive(Clone, Debug)]
pub enum PulseOutput {
    Send {
        to: Peer,
        beat: Beat,
    },
    /// The node may serve until then (R2).
    Lease(Time),
    /// Pass this to [`Control::news`].
    Control(News),
}

impl Pulse {
    pub fn new(config: &Config, now: Time) -> Self {
        todo!()
    }
    pub fn receive(&mut self, now: Time, from: Peer, beat: Beat) {
        todo!()
    }
    /// The peer's host closed or refused a link, as it does when a process ends. Never call this for a
    /// timeout: it is how a seat knows when another stopped (R3).
    pub fn closed(&mut self, now: Time, peer: Peer) {
        todo!()
    }
    pub fn notice(&mut self, now: Time, notice: Notice) {
        todo!()
    }
    /// What the next heartbeats will say.
    pub fn set_report(&mut self, report: Report) {
        todo!()
    }
    /// No heartbeat leaves while the store is not completing I/O (R2).
    pub fn set_store_stuck(&mut self, stuck: bool) {
        todo!()
    }
    pub fn poll(&mut self, now: Time) -> Option<PulseOutput> {
        todo!()
    }
    pub fn deadline(&self) -> Time {
        todo!()
    }
    pub fn address_of(&self, peer: Peer) -> Option<&str> {
        todo!()
    }
}

/// From [`Control`] to [`Pulse`].
#[derive(Clone, Debug)]
pub struct Notice {}

/// From [`Pulse`] to [`Control`].
#[derive(Clone, Debug)]
pub struct News {}

/// From one [`Control`] to another.
#[derive(Clone, Debug)]
pub struct Message {}

impl Message {
    pub fn encode(&self, frame: &mut Vec<u8>) {
        todo!()
    }
    pub fn decode(frame: &[u8]) -> Result<Self, FormatError> {
        todo!()
    }
}

/// From one [`Pulse`] to another.
#[derive(Clone, Debug)]
pub struct Beat {}

impl Beat {
    pub fn encode(&self, frame: &mut Vec<u8>) {
        todo!()
    }
    pub fn decode(frame: &[u8]) -> Result<Self, FormatError> {
        todo!()
    }
}

/// One change to the node's file.
#[derive(Clone, Debug)]
pub struct Write {}

impl Write {
    /// If so, replace the file atomically (write another, sync, rename, sync the folder). If not, append and sync.
    pub fn replaces_file(&self) -> bool {
        todo!()
    }
    /// This may encode the whole state, so call it on the thread that writes.
    pub fn to_bytes(&self) -> Vec<u8> {
        todo!()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FormatError {
    #[error("format version {0} is newer than this program understands; upgrade it")]
    Version(u8),
    #[error("the bytes are malformed")]
    Malformed,
}
