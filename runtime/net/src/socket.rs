//! TCP sockets, set up so that a dead peer is noticed.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use nix::sys::socket::{setsockopt, sockopt};
use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};

use crate::Lane;

/// After a cold start every process dials the same few voters at once.
const BACKLOG: i32 = 4096;
/// TCP keepalive closes links whose other end vanished while nothing was being sent.
const KEEPALIVE: Duration = Duration::from_secs(20);

pub(crate) fn listen(address: SocketAddr) -> io::Result<std::net::TcpListener> {
    let socket = open(address)?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    socket.listen(BACKLOG)?;
    Ok(socket.into())
}

/// Starts to connect, and does not wait.
pub(crate) fn dial(
    source: Option<IpAddr>,
    address: SocketAddr,
    lane: Lane,
) -> io::Result<mio::net::TcpStream> {
    const EINPROGRESS: i32 = 115;
    let socket = open(address)?;
    bind_source(&socket, source)?;
    tune(&SockRef::from(&socket), lane)?;
    match socket.connect(&address.into()) {
        Err(error) if error.raw_os_error() != Some(EINPROGRESS) => Err(error),
        _ => Ok(mio::net::TcpStream::from_std(socket.into())),
    }
}

/// Connects, and returns a blocking socket whose reads wait no longer than that did.
pub(crate) fn connect(
    source: Option<IpAddr>,
    address: SocketAddr,
    timeout: Duration,
) -> io::Result<std::net::TcpStream> {
    let socket = open(address)?;
    bind_source(&socket, source)?;
    socket.connect_timeout(&address.into(), timeout)?;
    socket.set_read_timeout(Some(timeout))?;
    socket.set_tcp_nodelay(true)?;
    Ok(socket.into())
}

fn bind_source(socket: &Socket, source: Option<IpAddr>) -> io::Result<()> {
    let Some(source) = source else { return Ok(()) };
    // Leave the choice of port to `connect`, which can use one port for connections to many peers. A port
    // that `bind` chooses serves one connection, and stays in TIME_WAIT for a minute afterwards, so a host
    // that dials 600 nodes again and again would run out of ports.
    setsockopt(socket, sockopt::IpBindAddressNoPort, &true)?;
    socket.bind(&SocketAddr::new(source, 0).into())
}

pub(crate) fn tune(socket: &SockRef<'_>, lane: Lane) -> io::Result<()> {
    socket.set_tcp_user_timeout(Some(lane.ack_timeout()))?;
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE).with_interval(KEEPALIVE))?;
    socket.set_tcp_nodelay(true)
}

fn open(address: SocketAddr) -> io::Result<Socket> {
    Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn links_to_different_peers_share_ports_so_that_a_host_does_not_run_out() {
        let listener = listen(([0, 0, 0, 0], 0).into()).unwrap();
        let port = listener.local_addr().unwrap().port();
        let peers = (0..4).flat_map(|high| (1..=225).map(move |low| ([127, 78, high, low], port).into()));
        let (mut open, mut ports) = (Vec::new(), BTreeSet::new());

        // The kernel draws among some 14,000 ports, so about 28 of these 900 are drawn twice.
        let mut links = peers.map(|peer| dial(Some([127, 78, 9, 1].into()), peer, Lane::Data).unwrap());
        assert!(links.any(|link| {
            let is_shared = !ports.insert(link.local_addr().unwrap().port());
            open.push(link);
            is_shared
        }));
    }
}
