//! TCP sockets, set up so that a dead peer is noticed.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};

use crate::Lane;

/// After a cold start every process dials the same few seats at once.
const BACKLOG: i32 = 4096;
/// Clears away links whose other end vanished while nothing was being sent.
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
    if let Some(source) = source {
        socket.bind(&SocketAddr::new(source, 0).into())?;
    }
    tune(&SockRef::from(&socket), lane)?;
    match socket.connect(&address.into()) {
        Err(error) if error.raw_os_error() != Some(EINPROGRESS) => Err(error),
        _ => Ok(mio::net::TcpStream::from_std(socket.into())),
    }
}

pub(crate) fn tune(socket: &SockRef<'_>, lane: Lane) -> io::Result<()> {
    socket.set_tcp_user_timeout(Some(lane.patience()))?;
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE).with_interval(KEEPALIVE))?;
    socket.set_tcp_nodelay(true)
}

fn open(address: SocketAddr) -> io::Result<Socket> {
    Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)
}
