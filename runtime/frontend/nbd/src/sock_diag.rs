//! Asks the kernel about either end of a TCP connection, through netlink's `sock_diag(7)`.
//!
//! A TCP close (FIN) is queued behind the data that was sent before it. While a gateway applies back-pressure and
//! does not read, it therefore does not see the close either. Only the state of the client's own socket shows
//! that the client has gone, and that can be read if the client is on this host.

use std::net::SocketAddr;

use netlink_packet_core::{NLM_F_REQUEST, NetlinkMessage, NetlinkPayload};
use netlink_packet_sock_diag::SockDiagMessage;
use netlink_packet_sock_diag::constants::{AF_INET, AF_INET6, IPPROTO_TCP, TCP_ESTABLISHED, TCP_FIN_WAIT1};
use netlink_packet_sock_diag::inet::{ExtensionFlags, InetRequest, InetResponseHeader, SocketId, StateFlags};
use rustix::net::{AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink};

const ANY_COOKIE: [u8; 8] = [0xff; 8];
const MAX_RESPONSE_BYTES: usize = 1024;

/// Whether the client has closed, and its close is still on the way. False for a client on another host.
pub(crate) fn is_closing(client: SocketAddr, gateway: SocketAddr) -> bool {
    socket(client, gateway).is_some_and(|socket| socket.state == TCP_FIN_WAIT1)
}

/// How much the gateway has written that the client's host has not acknowledged. `None` once the connection
/// is over.
pub(crate) fn unacknowledged_bytes(client: SocketAddr, gateway: SocketAddr) -> Option<usize> {
    socket(gateway, client).filter(|socket| socket.state == TCP_ESTABLISHED)?.send_queue.try_into().ok()
}

fn socket(local: SocketAddr, remote: SocketAddr) -> Option<InetResponseHeader> {
    let mut request = NetlinkMessage::from(SockDiagMessage::InetRequest(InetRequest {
        family: if local.is_ipv4() { AF_INET } else { AF_INET6 },
        protocol: IPPROTO_TCP,
        extensions: ExtensionFlags::empty(),
        states: StateFlags::all(),
        socket_id: SocketId {
            source_address: local.ip(),
            source_port: local.port(),
            destination_address: remote.ip(),
            destination_port: remote.port(),
            interface_id: 0,
            cookie: ANY_COOKIE,
        },
    }));
    request.header.flags = NLM_F_REQUEST;
    request.finalize();
    let mut buffer = [0; MAX_RESPONSE_BYTES];
    request.serialize(&mut buffer);

    // The kernel has answered by the time that `send` returns, so nothing here waits.
    let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
    let kernel =
        rustix::net::socket_with(AddressFamily::NETLINK, SocketType::DGRAM, flags, Some(netlink::SOCK_DIAG))
            .ok()?;
    rustix::net::send(&kernel, &buffer[..request.buffer_len()], SendFlags::empty()).ok()?;
    let (received, _) = rustix::net::recv(&kernel, &mut buffer, RecvFlags::empty()).ok()?;
    match NetlinkMessage::deserialize(&buffer[..received]).ok()?.payload {
        NetlinkPayload::InnerMessage(SockDiagMessage::InetResponse(socket)) => Some(socket.header),
        _ => None,
    }
}
