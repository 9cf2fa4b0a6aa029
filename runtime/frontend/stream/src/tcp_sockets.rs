//! Asks the kernel for the TCP sockets of this network namespace, through sock_diag(7).
//!
//! `/proc/net/tcp` has the same, but also every socket in `TIME_WAIT`, and can take half a second to read.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddrV4};
use std::ops::RangeInclusive;
use std::os::fd::OwnedFd;
use std::{fs, io};

use bytes::{Buf, BufMut};
use rustix::net::{self, AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink};

const HEADER_BYTES: usize = 16;
const REQUEST_BYTES: u32 = 72;
const SOCKET_BYTES: usize = 72;
/// The kernel sends no more at once.
const MAX_REPLY_BYTES: usize = 32 << 10;

const NLMSG_DONE: u16 = 3;
const SOCK_DIAG_BY_FAMILY: u16 = 20;
const NLM_F_REQUEST: u16 = 1;
const NLM_F_REQUEST_AND_DUMP: u16 = 0x301;
const AF_INET: u8 = 2;
const AF_INET6: u8 = 10;
const IPPROTO_TCP: u8 = 6;
const TCP_ESTABLISHED: u8 = 1;
const TCP_LISTEN: u8 = 10;

pub struct TcpSocket {
    pub inode: u64,
    pub is_listening: bool,
    /// The local IP address, which is zero for a listener on every address, and the local port.
    pub address: (IpAddr, u16),
}

/// The sockets that listen or are connected.
pub fn list() -> io::Result<Vec<TcpSocket>> {
    let mut sockets = list_family(AF_INET)?;
    // A kernel may lack IPv6.
    sockets.extend(list_family(AF_INET6).unwrap_or_default());
    Ok(sockets)
}

/// The ports from which the kernel picks one for a socket that dials. Linux's default if they cannot be read.
pub fn dialing_ports() -> RangeInclusive<u16> {
    let range = fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").unwrap_or_default();
    let mut ends = range.split_whitespace().filter_map(|port| port.parse().ok());
    ends.next().unwrap_or(32768)..=ends.next().unwrap_or(60999)
}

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
    let (received, _) =
        net::recv(ask(&request(AF_INET, NLM_F_REQUEST, &id))?, &mut reply, RecvFlags::empty())?;
    if received < reply.len() || (&reply[4..]).get_u16_ne() != SOCK_DIAG_BY_FAMILY {
        return Ok(None);
    }
    let message = &reply[HEADER_BYTES..];
    let is_open = message[1] == TCP_ESTABLISHED && decode(message).inode != 0;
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

fn list_family(family: u8) -> io::Result<Vec<TcpSocket>> {
    let kernel = ask(&request(family, NLM_F_REQUEST_AND_DUMP, &[]))?;
    let (mut sockets, mut buffer) = (Vec::new(), vec![0; MAX_REPLY_BYTES]);
    loop {
        let (received, _) = net::recv(&kernel, &mut buffer[..], RecvFlags::empty())?;
        let mut messages = &buffer[..received];
        while let Some(mut header) = messages.get(..HEADER_BYTES) {
            let (length, kind) = (header.get_u32_ne() as usize, header.get_u16_ne());
            match (kind, messages.get(HEADER_BYTES..length)) {
                (NLMSG_DONE, _) => return Ok(sockets),
                (SOCK_DIAG_BY_FAMILY, Some(body)) if body.len() >= SOCKET_BYTES => sockets.push(decode(body)),
                _ => return Err(io::Error::other("the kernel does not list its sockets")),
            }
            messages = messages.get(length.next_multiple_of(4)..).unwrap_or_default();
        }
    }
}

/// A `nlmsghdr` and an `inet_diag_req_v2`.
fn request(family: u8, flags: u16, socket_id: &[u8]) -> Vec<u8> {
    let mut request = Vec::new();
    request.put_u32_ne(REQUEST_BYTES);
    request.put_u16_ne(SOCK_DIAG_BY_FAMILY);
    request.put_u16_ne(flags);
    request.resize(HEADER_BYTES, 0);
    request.put_slice(&[family, IPPROTO_TCP, 0, 0]);
    request.put_u32_ne((1 << TCP_ESTABLISHED) | (1 << TCP_LISTEN));
    request.put_slice(socket_id);
    request.resize(REQUEST_BYTES as usize, 0);
    request
}

/// Takes an `inet_diag_msg`.
fn decode(message: &[u8]) -> TcpSocket {
    let (state, mut port, mut ip, mut inode) = (message[1], &message[4..], &message[8..], &message[68..]);
    let ip = match message[0] {
        AF_INET => Ipv4Addr::from_bits(ip.get_u32()).into(),
        _ => Ipv6Addr::from_bits(ip.get_u128()).to_canonical(),
    };
    TcpSocket {
        inode: inode.get_u32_ne().into(),
        is_listening: state == TCP_LISTEN,
        address: (ip, port.get_u16()),
    }
}
