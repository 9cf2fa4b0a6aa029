//! The record of a storage node. `docs/design.md` has the diagram of its states.

use std::time::Duration;

use paddock_types::{Epoch, NodeId, Position, Watermark};
use serde::{Deserialize, Serialize};

use crate::{HeartbeatId, Session, State};

/// Names the processes of a node that share one note, and so remember each other's votes (voter-recovery rule).
/// A process that finds no note begins a later boot, and the voters then ignore all earlier ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct VoterBoot {
    /// The serial of the host's credential. A new host outranks every boot of the one that it replaces.
    pub serial: u64,
    /// A count of boots in the upper half. The lower half is random, and tells two copies of one drive apart.
    pub number: u128,
}

/// A storage node, as the cluster knows it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub name: String,
    pub zone: String,
    pub weight: u32,
    /// Where peers reach it, as `host:port`.
    pub address: String,
    pub state: MemberState,
    /// The epoch of its join or latest rejoin. It answers no request under an earlier one (rejoin rule).
    pub rejoin_epoch: Epoch,
    /// The highest watermark of its store that the log has recorded.
    pub watermark: Watermark,
    /// The process that made that join or rejoin.
    pub session: Session,
    /// The highest serial with which it has arrived.
    pub serial: u64,
    /// Once it is removed and has no slots, no credential up to this serial brings it back.
    pub removed_serial: u64,
    /// Credentials of its name with a lower serial belong to hosts that it has replaced.
    pub first_serial: u64,
    /// The latest boot in which it has asked to vote, and the entry that says so.
    pub voter_boot: (VoterBoot, Position),
    pub intent: Intent,
    /// Nothing on its drive is wanted any more: since it last rejoined, it has retired or been removed by force.
    pub is_given_up: bool,
    /// Lasts from when the node leaves until it rejoins. Each absence has a grace period of its own.
    pub absence: Option<Absence>,
    /// How often it has rejoined since it was last `Up`.
    pub rejoins_while_behind: u8,
    pub maintenance: Option<MaintenanceReservation>,
    /// The epoch in which it last left.
    pub left_at: Epoch,
    /// The last epoch in which it stopped serving with data that it has lost since.
    pub lost_at: Epoch,
    /// The last heartbeat that was logged, and the process that sent it.
    pub heartbeat: Option<(Session, HeartbeatId)>,
}

/// A drive, as the cluster knows it. A node has one, which shares its record.
pub type Drive = Member;

impl Member {
    /// A node that rejoins this often without catching up once is flapping.
    pub const FLAPPING_REJOINS: u8 = 6;

    /// Whether placement may give it slots.
    pub fn is_target(&self) -> bool {
        self.state != MemberState::Out && self.intent == Intent::Serve && !self.is_flapping()
    }

    /// Whether it keeps coming back without ever catching up, as when its drive fails some writes. No absence
    /// of such a node need last for a grace period, so its slots move away until it has caught up.
    pub fn is_flapping(&self) -> bool {
        self.rejoins_while_behind >= Self::FLAPPING_REJOINS
    }

    /// Whether the node may still serve. One that retires is `Out` at once, but may not have heard of that, and
    /// keeps its lease until it has left like any other (lease rule).
    pub fn may_have_lease(&self) -> bool {
        self.absence.is_none()
    }

    /// Its address without the port. Nodes that share this fail together.
    pub fn host(&self) -> Option<&str> {
        host_of(&self.address)
    }

    /// Whether the log has a watermark of the latest rejoin. Until it has, the node answers no read and stores no
    /// gateway's write (rejoin rule).
    pub fn is_boot_logged(&self) -> bool {
        self.watermark.boot == self.rejoin_epoch
    }

    /// Records that the store has got as far as its latest rejoin, as it has before it resyncs anything. With that
    /// in the log, a copy of the drive from before the rejoin is noticed even after a cold start.
    pub(crate) fn log_boot(&mut self) {
        self.watermark =
            self.watermark.max(Watermark { boot: self.rejoin_epoch, commits: 0, ..self.watermark });
    }

    /// Whether the watermark is worth logging. One from before the latest rejoin is not, because the drive
    /// may have been rolled back since it was heard.
    pub fn is_newer_watermark(&self, watermark: Watermark) -> bool {
        watermark.boot == self.rejoin_epoch && watermark != self.watermark && watermark.covers(self.watermark)
    }
}

impl State {
    /// A heartbeat that this process of the node has sent, and so must remember.
    pub fn logged_heartbeat(&self, node: NodeId, session: Session) -> Option<HeartbeatId> {
        let (sender, id) = self.member(node)?.heartbeat?;
        (sender == session).then_some(id)
    }

    /// The last epoch in which a node left or rejoined. Every node records that epoch on its drive.
    pub fn last_departure(&self) -> Epoch {
        self.members().map(|(_, it)| it.left_at.max(it.rejoin_epoch)).max().unwrap_or_default()
    }
}

pub(crate) fn host_of(address: &str) -> Option<&str> {
    address.rsplit_once(':').map(|(host, _port)| host)
}

/// What the operator wants of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Intent {
    Serve,
    /// Hand every slot over, and stay a member.
    Drain,
    /// Hand every slot over, then go `Out` for good.
    Remove,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Absence {
    pub since: Epoch,
    /// How much of the grace period has passed, as far as the log has recorded. The true figure is a little
    /// higher.
    pub elapsed: Duration,
}

/// Permission to stop a node for maintenance. While it lasts, no node of another zone gets one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MaintenanceReservation {
    /// Where it was first made. A renewal changes only `since`.
    pub id: Position,
    pub since: Position,
    pub lasts: Duration,
    /// How much of `lasts` has passed, as far as the log has recorded. Time stands still while the node is
    /// away, because an expiry would cut its grace period short.
    pub elapsed: Duration,
    /// Replaces the cluster's grace period while the reservation lasts, if it is longer.
    pub grace: Option<Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum MemberState {
    Up,
    /// It has rejoined, stores new writes, and is resyncing what it missed.
    CatchingUp,
    /// It is absent but expected back. It keeps its slots, and nothing is copied.
    Away,
    /// Its grace period has ended, or it was removed. Its slots move to other nodes.
    Out,
}

impl MemberState {
    /// Whether a node in this state is running and takes requests.
    pub fn is_present(self) -> bool {
        matches!(self, Self::Up | Self::CatchingUp)
    }
}
