//! The record of a storage node. `docs/design.md` has the diagram of its states.

use std::time::Duration;

use paddock_placement::PoolId;
use paddock_state_base::{Feature, Format};
use paddock_types::{Epoch, NodeId, Position};
use serde::{Deserialize, Serialize};

use crate::{HeartbeatId, Reach, Session, Suspicion, Topology};

/// Every node names its address when it dials, and the state says when one last changed (address rule). Until then, a link
/// from another host may be that of a true node whose address is translated.
pub const NAMED_ADDRESSES: Feature = Feature::since(Format::FOURTH);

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
    /// Its share of the data is in proportion to this, times the size of its drives.
    pub weight: u32,
    pub stock: Stock,
    /// Where peers reach it, as `host:port`.
    pub address: String,
    /// A running node is `CatchingUp` while any of its drives is.
    pub state: MemberState,
    /// The epoch of its join or latest rejoin.
    pub rejoin_epoch: Epoch,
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
    /// Nothing on its drives is wanted any more: since it last rejoined, it has retired with all of them, or been removed by force.
    pub is_given_up: bool,
    /// Lasts from when the node leaves until it rejoins. Each absence has a grace period of its own.
    pub absence: Option<Absence>,

    pub maintenance: Option<MaintenanceReservation>,
    pub reach: Reach,

    /// The last heartbeat that was logged, and the process that sent it.
    pub heartbeat: Option<(Session, HeartbeatId)>,
    #[serde(default, with = "paddock_types::added::in_format_4")]
    pub suspicion: Suspicion,
    #[serde(default, with = "paddock_types::added::in_format_4")]
    pub pool: PoolId,
    /// The cluster's last change of an address, as of when this node got its own.
    #[serde(default, with = "paddock_types::added")]
    pub placed_after: Position,
}

/// What placement needs to know of a node's drives.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stock {
    /// A failed drive counts until it is removed, so that its replacement gets the same slots back.
    pub capacity_bytes: u64,
    /// Some drive is in service.
    pub can_store: bool,
    /// Some drive that counts is out of service. The node is then given slots only where no other can take them.
    pub is_impaired: bool,
}

impl Member {
    /// Whether placement may give it slots.
    pub fn is_target(&self) -> bool {
        self.state != MemberState::Out && self.intent == Intent::Serve && self.stock.can_store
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

    /// Without what is logged all the time, and concerns only nodes.
    pub fn for_gateways(&self) -> Self {
        Self { heartbeat: None, ..self.clone() }
    }
}

impl Topology {
    /// Whether this process of the node need not rejoin, so that its drives may arrive one by one.
    pub fn has_arrived(&self, node: NodeId, session: Session) -> bool {
        self.member(node).is_some_and(|it| {
            it.state.is_present() && it.session == session && it.rejoin_epoch >= self.forced_at()
        })
    }

    /// A heartbeat that this process of the node has sent, and so must remember.
    pub fn logged_heartbeat(&self, node: NodeId, session: Session) -> Option<HeartbeatId> {
        let (sender, id) = self.member(node)?.heartbeat?;
        (sender == session).then_some(id)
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
    /// The epoch in which it was first made. A drive that rejoins in a later one has had its reboot.
    pub epoch: Epoch,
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
