//! The records of gateways, and which of their processes are running.

use paddock_state_base::{Outcome, Refusal};
use paddock_types::{GatewayId, Peer, Position};
use serde::{Deserialize, Serialize};

use crate::Topology;

/// One gateway process: its host, and which start of the program on that host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayProcess {
    pub gateway: GatewayId,
    pub session: Session,
}

/// Identifies one run of a process. It is drawn at random at each start, so that a process never mistakes an
/// event of its predecessor for its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Session(pub u64);

/// A gateway, as the cluster knows it. Its coming and going makes no epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayMember {
    pub name: String,
    /// Whether the gateway is thought to be running. When it stops being live, the holds on its disks begin,
    /// but nothing is fenced: the gateway may be only cut off.
    pub live: bool,
    /// The gateway's latest process.
    pub session: Session,
    /// The position of its latest hello, or of its node's latest rejoin.
    pub since: Position,
}

impl Topology {
    pub fn gateway(&self, gateway: GatewayId) -> Option<&GatewayMember> {
        self.gateways.get(&gateway)
    }

    pub fn gateways(&self) -> impl Iterator<Item = (GatewayId, &GatewayMember)> {
        self.gateways.iter().map(|(&id, gateway)| (id, gateway))
    }

    /// The live gateways that are not part of a node. A node's own gateway comes and goes with the node.
    pub fn standalone_gateways(&self) -> impl Iterator<Item = (GatewayId, &GatewayMember)> {
        self.gateways().filter(|(_, gateway)| gateway.live && self.member_named(&gateway.name).is_none())
    }

    /// Whether the peer has a gateway's credential under a node's name, which happens if it enrolled before
    /// that node joined. Its id is then the id of the node's own gateway, which may read every disk. So such
    /// a peer is given no rights at all.
    pub fn poses_as_node(&self, peer: Peer) -> bool {
        let Peer::Gateway(gateway) = peer else { return false };
        self.gateway(gateway).is_some_and(|gateway| self.member_named(&gateway.name).is_some())
    }

    /// Whether this is a node's own gateway, which is trusted like the node. Any other is not, whether or not
    /// it has said hello.
    pub fn is_of_node(&self, gateway: GatewayId) -> bool {
        self.gateway(gateway).is_some_and(|gateway| self.member_named(&gateway.name).is_some())
    }

    /// The gateway, if this very process of it is thought to be running.
    pub fn live_process(
        &self,
        GatewayProcess { gateway, session }: GatewayProcess,
    ) -> Option<&GatewayMember> {
        self.gateway(gateway).filter(|owner| owner.live && owner.session == session)
    }

    /// For messages: the gateway's name, or its number if it never said hello.
    pub fn host_name(&self, host: GatewayId) -> String {
        self.gateway(host).map_or_else(|| format!("gateway {}", host.0), |gateway| gateway.name.clone())
    }

    /// Records a gateway before it first runs. Otherwise whoever has a token could enrol under the name of a
    /// host that is yet to be set up, stay silent, and later read the disks that are attached to that host.
    pub fn reserve_gateway_name(&mut self, name: &str) {
        let gateway =
            GatewayMember { name: name.into(), live: false, session: Session(0), since: self.position };
        self.gateways.entry(GatewayId::of(name)).or_insert(gateway);
    }

    /// Checks that a standalone gateway may go by this name.
    pub fn check_gateway_name(&self, name: &str) -> Outcome {
        let id = GatewayId::of(name);
        match self.gateway(id) {
            // Another name with the same hash would rename the gateway, and status would not show the name to
            // revoke.
            Some(known) if known.name != name => {
                Err(Refusal::NameCollides { name: name.into(), other: known.name.clone() })
            }
            _ if self.poses_as_node(Peer::Gateway(id)) => Err(Refusal::NameTaken { name: name.into() }),
            _ => Ok(()),
        }
    }
}
