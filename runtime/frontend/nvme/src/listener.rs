//! The target's port, and who may be at either end of it.
//!
//! NVMe/TCP as Linux and OpenStack use it authenticates neither side. So the target serves only root on its own host,
//! and only on a port that no other user can take while the gateway restarts.

use std::io;
use std::net::{self, SocketAddrV4};
use std::os::fd::OwnedFd;

use mio::net::{TcpListener, TcpStream};
use paddock_frontend_stream::tcp_sockets;

/// Only root may listen below this.
const FIRST_PUBLIC_PORT: u16 = 1024;

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error(
        "cannot serve NVMe/TCP on {0}: it is only for this host\n  next:  set `nvme` to a loopback address"
    )]
    Exposed(SocketAddrV4),
    #[error(
        "cannot serve NVMe/TCP on {0}: systemd does not hold that port, so any user could take it during a restart\n  \
         next:  see `systemctl status paddock-nvme.socket` and then restart this service, or set `nvme` to a port below {FIRST_PUBLIC_PORT}, or remove that line"
    )]
    Unguarded(SocketAddrV4),
    #[error("cannot serve NVMe/TCP on {0}: {1}\n  next:  change or remove `nvme` in the configuration")]
    Listen(SocketAddrV4, io::Error),
    #[error("cannot set up the NVMe/TCP target's event loop: {0}")]
    EventLoop(#[from] io::Error),
}

/// `inherited` are the sockets that the service manager holds for this process.
pub(crate) fn bind(address: SocketAddrV4, inherited: Vec<OwnedFd>) -> Result<TcpListener, StartError> {
    if !address.ip().is_loopback() {
        return Err(StartError::Exposed(address));
    }
    let mut inherited = inherited.into_iter().map(net::TcpListener::from);
    if let Some(held) = inherited.find(|it| it.local_addr().is_ok_and(|it| it == address.into())) {
        held.set_nonblocking(true)?;
        Ok(TcpListener::from_std(held))
    } else if (1..FIRST_PUBLIC_PORT).contains(&address.port()) {
        TcpListener::bind(address.into()).map_err(|error| StartError::Listen(address, error))
    } else {
        Err(StartError::Unguarded(address))
    }
}

/// Whether the other end is a socket of root's, as the kernel's own are.
pub(crate) fn is_from_root(stream: &TcpStream) -> io::Result<bool> {
    let (net::SocketAddr::V4(theirs), net::SocketAddr::V4(ours)) =
        (stream.peer_addr()?, stream.local_addr()?)
    else {
        return Ok(false);
    };
    Ok(tcp_sockets::owner(theirs, ours)? == Some(0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_port_is_on_loopback_and_out_of_other_users_reach() {
        let held = net::TcpListener::bind("127.0.0.1:0").unwrap();
        let address = held.local_addr().unwrap().to_string().parse().unwrap();
        let inherited = || vec![held.try_clone().unwrap().into()];

        assert!(matches!(bind("0.0.0.0:420".parse().unwrap(), inherited()), Err(StartError::Exposed(_))));
        assert!(matches!(bind("127.0.0.1:0".parse().unwrap(), inherited()), Err(StartError::Unguarded(_))));
        assert!(matches!(bind(address, Vec::new()), Err(StartError::Unguarded(_))));
        assert_eq!(bind(address, inherited()).unwrap().local_addr().unwrap(), address.into());
    }
}
