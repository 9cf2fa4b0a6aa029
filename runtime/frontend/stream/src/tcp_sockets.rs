//! Asks the kernel who has a TCP socket of this network namespace, through sock_diag(7).
//!
//! `/proc/net/tcp` has the same, but also every socket in `TIME_WAIT`, and can take half a second to read.

use std::io;
use std::net::SocketAddrV4;
use std::os::fd::OwnedFd;

use bytes::{Buf, BufMut};
use rustix::net::{self, AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink};

const HEADER_BYTES: usize = 16;
const REQUEST_BYTES: u32 = 72;
const SOCKET_BYTES: usize = 72;

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const NLM_F_REQUEST: u16 = 1;
const AF_INET: u8 = 2;
const IPPROTO_TCP: u8 = 6;
const TCP_ESTABLISHED: u8 = 1;

/// The user whose socket is connected from `local` to `remote`. `None` if there is none, or it has been closed: the
/// kernel then names root, whoever had it.
pub fn owner(local: SocketAddrV4, remote: SocketAddrV4) -> io::Result<Option<u32>> {
    const ANY_COOKIE: u64 = u64::MAX;
    let mut id = Vec::new();
    id.put_u16(local.port());
    id.put_u16(remote.port());
    for address in [local, remote] {
        id.put_slice(&address.ip().octets());
        id.put_bytes(0, 12);
    }
    id.put_u32(0);
    id.put_u64(ANY_COOKIE);
    let mut reply = [0; HEADER_BYTES + SOCKET_BYTES];
    let (received, _) = net::recv(ask(&request(&id))?, &mut reply, RecvFlags::empty())?;
    if received < reply.len() || (&reply[4..]).get_u16_ne() != SOCK_DIAG_BY_FAMILY {
        return Ok(None);
    }
    let message = &reply[HEADER_BYTES..];
    let inode = (&message[68..]).get_u32_ne();
    let is_open = message[1] == TCP_ESTABLISHED && inode != 0;
    Ok(is_open.then(|| (&message[64..]).get_u32_ne()))
}

/// Returns the socket on which the answer comes.
fn ask(request: &[u8]) -> io::Result<OwnedFd> {
    let kernel = net::socket_with(
        AddressFamily::NETLINK,
        SocketType::DGRAM,
        SocketFlags::CLOEXEC,
        Some(netlink::SOCK_DIAG),
    )?;
    net::send(&kernel, request, SendFlags::empty())?;
    Ok(kernel)
}

/// A `nlmsghdr` and an `inet_diag_req_v2`.
fn request(socket_id: &[u8]) -> Vec<u8> {
    let mut request = Vec::new();
    request.put_u32_ne(REQUEST_BYTES);
    request.put_u16_ne(SOCK_DIAG_BY_FAMILY);
    request.put_u16_ne(NLM_F_REQUEST);
    request.resize(HEADER_BYTES, 0);
    request.put_slice(&[AF_INET, IPPROTO_TCP, 0, 0]);
    request.put_u32_ne(1 << TCP_ESTABLISHED);
    request.put_slice(socket_id);
    request.resize(REQUEST_BYTES as usize, 0);
    request
}
