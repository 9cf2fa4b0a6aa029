//! Asks the kernel about the client's end of a TCP connection.
//!
//! A close travels behind the data that was sent before it. While a gateway holds requests back, it
//! therefore holds the close back too, and only the client's own socket shows that it has gone.

use std::net::SocketAddr;

use netlink_packet_core::{NLM_F_REQUEST, NetlinkMessage, NetlinkPayload};
use netlink_packet_sock_diag::SockDiagMessage;
use netlink_packet_sock_diag::constants::{AF_INET, AF_INET6, IPPROTO_TCP, TCP_ESTABLISHED, TCP_FIN_WAIT1};
use netlink_packet_sock_diag::inet::{ExtensionFlags, InetRequest, InetResponseHeader, SocketId, StateFlags};
use rustix::net::{AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink};

const ANY_COOKIE: [u8; 8] = [0xff; 8];
const ANSWER_BYTES: usize = 1024;

/// Whether the client has closed, and its close is still on the way. False if it is on another host.
pub(super) fn is_closing(client: SocketAddr, gateway: SocketAddr) -> bool {
    socket(client, gateway).is_some_and(|socket| socket.state == TCP_FIN_WAIT1)
}

/// What the gateway has written and the client's host has not acknowledged. `None` once the connection is over.
pub(super) fn unacknowledged_bytes(client: SocketAddr, gateway: SocketAddr) -> Option<usize> {
    socket(gateway, client).filter(|socket| socket.state == TCP_ESTABLISHED)?.send_queue.try_into().ok()
}

fn socket(local: SocketAddr, remote: SocketAddr) -> Option<InetResponseHeader> {
    let mut question = NetlinkMessage::from(SockDiagMessage::InetRequest(InetRequest {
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
    question.header.flags = NLM_F_REQUEST;
    question.finalize();
    let mut buffer = [0; ANSWER_BYTES];
    question.serialize(&mut buffer);

    // The kernel has answered by the time that `send` returns, so nothing here waits.
    let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
    let kernel =
        rustix::net::socket_with(AddressFamily::NETLINK, SocketType::DGRAM, flags, Some(netlink::SOCK_DIAG))
            .ok()?;
    rustix::net::send(&kernel, &buffer[..question.buffer_len()], SendFlags::empty()).ok()?;
    let (received, _) = rustix::net::recv(&kernel, &mut buffer, RecvFlags::empty()).ok()?;
    match NetlinkMessage::deserialize(&buffer[..received]).ok()?.payload {
        NetlinkPayload::InnerMessage(SockDiagMessage::InetResponse(socket)) => Some(socket.header),
        _ => None,
    }
}
