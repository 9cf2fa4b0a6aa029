//! Keeps the names of hosts unique. A node's own gateway has the node's name, so nodes and gateways share one
//! name space.

use crate::old::types::{GatewayId, Peer};

use super::{Change, Outcome};
use crate::old::membership::{GatewayMember, Refusal, Session};

impl Change<'_> {
    /// Records a gateway before it first runs. Otherwise whoever has a token could enrol under the name of a
    /// host that is yet to be set up, stay silent, and later read the disks that are attached to that host.
    pub(super) fn reserve_gateway_name(&mut self, name: &str) {
        let gateway =
            GatewayMember { name: name.into(), live: false, session: Session(0), since: self.state.position };
        self.state.gateways.entry(GatewayId::of(name)).or_insert(gateway);
    }

    /// Checks that a standalone gateway may go by this name.
    pub(super) fn check_gateway_name(&self, name: &str) -> Outcome {
        let id = GatewayId::of(name);
        match self.state.gateway(id) {
            // Another name with the same hash would rename the gateway, and status would not show the name to
            // revoke.
            Some(known) if known.name != name => {
                Err(Refusal::NameCollides { name: name.into(), other: known.name.clone() })
            }
            _ if self.state.poses_as_node(Peer::Gateway(id)) => Err(Refusal::NameTaken { name: name.into() }),
            _ => Ok(()),
        }
    }
}
