//! The zone of a node that joins. The cluster takes nodes for one host's only if they share an IP address. The host
//! itself knows its other addresses too.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, UdpSocket};

use paddock_admin_types::{Kind, Problem};
use paddock_daemon::{NodeConfig, may_share_hardware};
use paddock_net::enrolment::Zones;

use crate::context::Outcome;
use crate::format::{DEFAULT_PORT, list};

/// The zone for the configuration of the node `name`. With `None`, the cluster chooses.
///
/// It refuses whatever could visibly put several copies on one physical host. `retry_with` says how to repeat the command
/// with an option.
pub(super) fn choose(
    name: &str,
    node: &NodeConfig,
    others: &Zones,
    retry_with: impl Fn(&str, Problem) -> Problem,
) -> Outcome<Option<String>> {
    let of_host = Vec::from_iter(others.iter().filter(|(ip, _)| is_of_this_host(*ip)).map(|(_, zone)| zone));
    let Some(named) = node.zone.clone() else {
        if of_host.is_empty() && may_share_hardware(node.address.ip()) {
            let problem = Problem::new(Kind::Invalid, "zone_needed", format!("{name} needs a zone"))
                .because("this host is virtual, and Paddock cannot see which nodes share its physical host");
            return Err(retry_with("the name of that physical host or of its rack: --zone ZONE", problem));
        }
        // A node that is set up again finds its own default there, which must not pass for the operator's choice.
        return Ok(of_host.first().copied().filter(|&zone| zone != name).cloned());
    };
    if let Some(other) = of_host.first().filter(|_| !of_host.contains(&&named)) {
        let problem =
            Problem::new(Kind::Invalid, "host_has_zone", format!("{name} cannot be in the zone {named}"))
                .because(format!(
                    "this host has a node in the zone {other}, so it could get several copies of a slot"
                ));
        return Err(retry_with(&format!("its zone in place of the other: --zone {other}"), problem));
    }
    let mut zones = Vec::from_iter(others.iter().map(|(_, zone)| zone.clone()));
    zones.sort();
    zones.dedup();
    if !zones.is_empty() && !zones.contains(&named) {
        remark!("{named} is a new zone, beside {}; `paddock node zone` corrects a mistake", list(&zones));
    }
    Ok(Some(named))
}

/// The kernel reaches an address of this host from that same address. Connecting sends nothing, and a bind would succeed
/// for any address under `ip_nonlocal_bind`. Loopback addresses stand for the hosts of a trial on one machine.
fn is_of_this_host(ip: IpAddr) -> bool {
    let any: IpAddr = if ip.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let source = UdpSocket::bind((any, 0))
        .and_then(|it| it.connect((ip, DEFAULT_PORT)).and_then(|()| it.local_addr()));
    !ip.is_loopback() && source.is_ok_and(|source| source.ip() == ip)
}
