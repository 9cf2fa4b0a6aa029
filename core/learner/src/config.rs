//! Who a process is, and the bounds that it keeps to.

use std::time::Duration;

use paddock_membership::Session;
use paddock_types::{GatewayId, NodeId, Peer, RateLimit};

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

impl Config {
    pub fn peer(&self) -> Peer {
        match self.role {
            Role::Node { .. } => Peer::Node(NodeId::of(&self.name)),
            Role::Gateway => Peer::Gateway(GatewayId::of(&self.name)),
        }
    }

    pub(crate) fn node(&self) -> Option<NodeId> {
        matches!(self.role, Role::Node { .. }).then(|| NodeId::of(&self.name))
    }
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
#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// How many installed entries a node keeps for others. Whoever is further behind gets a snapshot.
    pub log_entries: usize,
    /// The same bound in bytes. The file is compacted once it has grown by about this much.
    pub log_bytes: usize,
    /// How much a message carries of entries, proposals or a snapshot, unless one item alone is larger.
    pub batch_bytes: usize,
    /// How many slots applying an entry may visit, unless one event alone visits more.
    pub entry_work: usize,
    /// How fast one gateway may have events ordered.
    pub gateway_events: RateLimit,
    /// How many epochs a node's record lists.
    pub history_epochs: usize,
    /// The least time between two epochs, since each restarts the I/O in flight.
    pub epoch_gap: Duration,
    /// The same before an epoch in which nodes only join, so that a join storm is a few epochs.
    pub join_gap: Duration,
    /// How soon a voter must see another stop to vouch for it (voter-recovery rule), and so how long ordering waits for a voter
    /// that has fallen silent. It must be the same on every node.
    pub attestation_lease: Duration,
    pub balancer: paddock_membership::Tuning,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            log_entries: 8192,
            log_bytes: 2 << 20,
            batch_bytes: 256 << 10,
            entry_work: 1 << 17,
            gateway_events: RateLimit { burst: 32_768, gap: Duration::from_millis(1) },
            history_epochs: 4096,
            epoch_gap: Duration::from_millis(50),
            join_gap: Duration::from_millis(100),
            attestation_lease: Duration::from_millis(900),
            balancer: paddock_membership::Tuning::default(),
        }
    }
}
