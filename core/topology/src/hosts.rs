//! Which nodes share a host, and so fail together whatever their zones.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use paddock_state_base::{Feature, Format};
use paddock_types::NodeId;

use crate::{Member, MemberState, Session, Topology};

/// The nodes of one host change their zone together.
const HOSTS_KEEP_ONE_ZONE: Feature = Feature::since(Format::FIFTH);

impl Topology {
    /// The nodes that go along if this one changes its zone, itself included: those of its host that share its zone. So
    /// no such change gives a host a further zone. Loopback addresses stand for the hosts of a trial on one machine.
    pub(crate) fn rezoned_with(&self, node: NodeId) -> Vec<NodeId> {
        let is_trial = |it: &Member| it.address.parse().is_ok_and(|it: SocketAddr| it.ip().is_loopback());
        let Some(member) = self.member(node).filter(|it| self.has(HOSTS_KEEP_ONE_ZONE) && !is_trial(it))
        else {
            return vec![node];
        };
        let (address, kernel) = (member.host(), self.boot_id_of(node, member.session));
        let shares_host = |id, it: &Member| {
            (address.is_some() && it.host() == address)
                || (kernel.is_some() && self.boot_id_of(id, it.session) == kernel)
        };
        let goes_along =
            |&(id, it): &(NodeId, &Member)| id == node || (it.zone == member.zone && shares_host(id, it));
        self.members().filter(goes_along).map(|(id, _)| id).collect()
    }

    /// The nodes whose host has nodes in several zones. A slot can have two copies on such a host, or all three.
    ///
    /// Nodes share a host if they have one IP address, or run under one kernel.
    pub fn nodes_of_hosts_that_span_zones(&self) -> BTreeSet<NodeId> {
        let by_address = self.spanning_by(|_, member| member.host());
        &by_address | &self.spanning_by(|node, member| self.boot_id_of(node, member.session))
    }

    /// The id of the boot in which this process of the node runs, if it has said.
    pub fn boot_id_of(&self, node: NodeId, session: Session) -> Option<&str> {
        let (said_by, boot_id) = self.boot_ids.get(&node)?;
        (*said_by == session).then_some(boot_id)
    }

    fn spanning_by<'a>(
        &'a self,
        host_of: impl Fn(NodeId, &'a Member) -> Option<&'a str>,
    ) -> BTreeSet<NodeId> {
        let mut hosts = BTreeMap::<_, Vec<_>>::new();
        for (node, member) in self.members().filter(|(_, member)| member.state != MemberState::Out) {
            if let Some(host) = host_of(node, member) {
                hosts.entry(host).or_default().push((node, &member.zone));
            }
        }
        let spanning = hosts.into_values().filter(|nodes| nodes.iter().any(|it| it.1 != nodes[0].1));
        spanning.flatten().map(|(node, _)| node).collect()
    }
}
