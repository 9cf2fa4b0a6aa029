//! Which nodes share a host, and so fail together whatever their zones.

use std::collections::{BTreeMap, BTreeSet};

use paddock_types::NodeId;

use crate::{Member, MemberState, Session, Topology};

impl Topology {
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
