//! Each cluster has loopback addresses of its own, so that a packet filter aimed at one never hits another.

use std::fs;
use std::net::Ipv4Addr;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

use crate::Error;

const HOST_BITS: u32 = 11;
const HOSTS: usize = 1 << HOST_BITS;
/// Nodes take the addresses below this one, and gateways those above.
const NODE_HOSTS: usize = HOSTS - 256;

/// A /21 inside 127.0.0.0/8.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Subnet(u32);

/// Keeps other clusters from choosing a subnet on which nothing listens yet. It is an abstract unix socket,
/// so the kernel releases it when the process that holds it ends. A listener would make that process look like a proxy.
#[derive(Debug)]
pub(crate) struct SubnetLock {
    pub(crate) subnet: Subnet,
    _name: UnixDatagram,
}

impl Subnet {
    pub(crate) fn containing(address: Ipv4Addr) -> Self {
        Self(address.to_bits() >> HOST_BITS << HOST_BITS)
    }

    /// Chooses at random, because a cluster that is down has no sockets by which its subnet could be
    /// recognised and avoided.
    pub(crate) fn lock_unused() -> Result<SubnetLock, Error> {
        let any = || Self::containing(Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), 0));
        let mut locked = std::iter::repeat_with(any).take(1000).filter_map(Self::lock);
        // The sockets are listed under the lock. Another cluster could otherwise start, and give its lock up, between
        // the two.
        locked.find(|lock| !subnets_with_sockets().contains(&lock.subnet)).ok_or(Error::NoAddresses)
    }

    fn lock(self) -> Option<SubnetLock> {
        let name =
            SocketAddr::from_abstract_name(format!("paddock-dev/{}", Ipv4Addr::from_bits(self.0))).ok()?;
        Some(SubnetLock { subnet: self, _name: UnixDatagram::bind_addr(&name).ok()? })
    }

    /// Nodes are numbered from 1.
    pub(crate) fn node(self, number: usize) -> Result<Ipv4Addr, Error> {
        self.host(0, number, NODE_HOSTS - 1, "nodes")
    }

    /// Gateways are numbered from 1.
    pub(crate) fn gateway(self, number: usize) -> Result<Ipv4Addr, Error> {
        self.host(NODE_HOSTS, number, HOSTS - NODE_HOSTS - 1, "gateways")
    }

    fn host(self, base: usize, number: usize, limit: usize, kind: &'static str) -> Result<Ipv4Addr, Error> {
        let host = u32::try_from(base + number).ok().filter(|_| number <= limit);
        host.map(|host| Ipv4Addr::from_bits(self.0 + host)).ok_or(Error::TooLarge { kind, limit })
    }
}

fn subnets_with_sockets() -> Vec<Subnet> {
    let subnet_of = |line: &str| {
        let (host, _port) = line.split_whitespace().nth(1)?.split_once(':')?;
        Some(Subnet::containing(u32::from_str_radix(host, 16).ok()?.to_ne_bytes().into()))
    };
    fs::read_to_string("/proc/net/tcp").unwrap_or_default().lines().filter_map(subnet_of).collect()
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn a_subnet_is_taken_while_it_is_locked_or_listened_on() {
        let subnet_lock = Subnet::lock_unused().unwrap();
        assert!(subnet_lock.subnet.lock().is_none());

        let _listener = TcpListener::bind((subnet_lock.subnet.node(660).unwrap(), 0)).unwrap();
        assert!(subnets_with_sockets().contains(&subnet_lock.subnet));
    }
}
