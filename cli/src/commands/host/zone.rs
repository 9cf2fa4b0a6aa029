//! The zone of a node that joins. The cluster takes nodes for one host's only if they share an IP address. The host
//! itself knows its other addresses too.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, UdpSocket};

use paddock_net::enrolment::Zones;

use crate::format::{DEFAULT_PORT, list};

/// The zone for the node's configuration. With `None`, the cluster chooses.
pub(super) fn choose(named: Option<String>, others: &Zones) -> Option<String> {
    let of_host = others.iter().find(|(ip, _)| is_of_this_host(*ip)).map(|(_, zone)| zone);
    let Some(named) = named else { return of_host.cloned() };
    if let Some(other) = of_host.filter(|&zone| *zone != named) {
        remark!(
            "warning: this host has a node in the zone {other} too, so a slot can have several copies here"
        );
    }
    let mut zones = Vec::from_iter(others.iter().map(|(_, zone)| zone.clone()));
    zones.sort();
    zones.dedup();
    if !zones.is_empty() && !zones.contains(&named) {
        remark!("{named} is a new zone, beside {}; `paddock node zone` corrects a mistake", list(&zones));
    }
    Some(named)
}

/// The kernel reaches an address of this host from that same address. Connecting sends nothing, and a bind would succeed
/// for any address under `ip_nonlocal_bind`. Loopback addresses stand for the hosts of a trial on one machine.
fn is_of_this_host(ip: IpAddr) -> bool {
    let any: IpAddr = if ip.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let source = UdpSocket::bind((any, 0))
        .and_then(|it| it.connect((ip, DEFAULT_PORT)).and_then(|()| it.local_addr()));
    !ip.is_loopback() && source.is_ok_and(|source| source.ip() == ip)
}
