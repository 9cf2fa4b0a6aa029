//! Faults in which packets are dropped, and no connection is reset. They need root and nftables.

use std::net::Ipv4Addr;

use paddock_dev::Partition;

use super::{Action, Member, Paddock, Replicated};
use crate::Error;

/// Hosts that have lost their power. Nothing answers at their addresses.
pub(crate) struct Dead<'a> {
    nodes: &'a [Member],
    silence: Partition,
}

impl Paddock {
    /// Cuts the nodes off from every other process, until the result is dropped.
    pub(crate) fn cut_off(&self, nodes: &[Member]) -> Result<Partition, Error> {
        Ok(Partition::between(&addresses(nodes), &self.addresses_but(nodes)?)?)
    }

    /// Counts the processes that are not running too.
    pub(crate) fn addresses_but(&self, nodes: &[Member]) -> Result<Vec<Ipv4Addr>, Error> {
        let (manifest, inside) = (self.cluster().manifest()?, addresses(nodes));
        Ok(manifest.processes().map(|it| it.address).filter(|it| !inside.contains(it)).collect())
    }

    pub(crate) fn kill_silently<'a>(&self, nodes: &'a [Member]) -> Result<Dead<'a>, Error> {
        let silence = self.cut_off(nodes)?;
        self.cluster().power_off(&names(nodes))?;
        Ok(Dead { nodes, silence })
    }

    pub(crate) fn revive(&self, Dead { nodes, silence }: Dead<'_>) -> Result<(), Error> {
        drop(silence);
        self.apply(Action::Start, nodes)
    }
}

pub(crate) fn addresses(members: &[Member]) -> Vec<Ipv4Addr> {
    members.iter().map(|it| it.address).collect()
}

pub(crate) fn names(members: &[Member]) -> Vec<&str> {
    members.iter().map(|it| it.name.as_str()).collect()
}
