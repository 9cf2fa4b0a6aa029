//! A client's socket: unix, TCP, or TLS over TCP.
//!
//! No call blocks. Events are edge-triggered, so the socket remembers whether it is readable and writable.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::sync::Arc;
use std::time::Duration;

use mio::event::{Event, Source};
use mio::net::{TcpStream, UnixStream};
use mio::{Interest, Registry, Token};
use paddock_client::is_ready;
use rustix::event::PollFlags;
use rustix::net::{RecvFlags, sockopt};
use rustls::{ServerConfig, ServerConnection};

/// With the default size, the reply to a large read would take many wake-ups to send. The kernel may cap this.
const SEND_BUFFER_BYTES: usize = 2 << 20;
/// TCP keepalive finds a client's host that has vanished, which would otherwise keep its disks attached for good.
const KEEPALIVE_IDLE: Duration = Duration::from_secs(30);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(10);
/// Keepalive does not run while a reply is unacknowledged, and Linux would retry that for a quarter of an hour.
const ACK_TIMEOUT_MILLIS: u32 = 120_000;
/// Until TCP has tried this often in vain, its next attempt is due within about the time for which an open waits.
const UNANSWERED_ATTEMPTS: u8 = 2;

trait Stream: Read + Write + Source + AsFd + Send {
    fn is_tcp(&self) -> bool;
}

impl Stream for UnixStream {
    fn is_tcp(&self) -> bool {
        false
    }
}

impl Stream for TcpStream {
    fn is_tcp(&self) -> bool {
        true
    }
}

pub struct Socket {
    stream: Box<dyn Stream>,
    tls: Option<Box<ServerConnection>>,
    /// What TLS has decrypted for [`peek_to_end`](Self::peek_to_end). It was all in the kernel's buffer before.
    peeked: VecDeque<u8>,
    token: Token,
    /// Stays set until a read has emptied the socket, since no further event comes before that.
    readable: bool,
    /// An event has reported a close or an error, so reading must go on until it returns that.
    closing: bool,
    /// A write found the send buffer full, and no event has reported it writable since.
    congested: bool,
    /// The socket is registered for writable events too.
    awaits_writable: bool,
}

impl Socket {
    pub fn unix(stream: UnixStream) -> io::Result<Self> {
        sockopt::set_socket_send_buffer_size(&stream, SEND_BUFFER_BYTES)?;
        Ok(Self::new(Box::new(stream)))
    }

    pub fn tcp(stream: TcpStream) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        sockopt::set_socket_keepalive(&stream, true)?;
        sockopt::set_tcp_keepidle(&stream, KEEPALIVE_IDLE)?;
        sockopt::set_tcp_keepintvl(&stream, KEEPALIVE_INTERVAL)?;
        sockopt::set_tcp_user_timeout(&stream, ACK_TIMEOUT_MILLIS)?;
        Ok(Self::new(Box::new(stream)))
    }

    fn new(stream: Box<dyn Stream>) -> Self {
        let token = Token(0);
        Self {
            stream,
            tls: None,
            peeked: VecDeque::new(),
            token,
            readable: true,
            closing: false,
            congested: false,
            awaits_writable: false,
        }
    }

    pub fn is_tcp(&self) -> bool {
        self.stream.is_tcp()
    }

    /// Sends a keepalive at once if the connection has been idle for a second. A host that has closed it answers with a
    /// reset. If this fails, the usual keepalive finds that out later.
    pub(crate) fn hasten_keepalive(&self) {
        if self.is_tcp() {
            _ = sockopt::set_tcp_keepidle(self.stream.as_fd(), Duration::from_secs(1));
        }
    }

    /// Whether the peer's TCP leaves data unacknowledged, or probes unanswered. A paused program's host still answers.
    pub(crate) fn is_unreachable(&self) -> bool {
        self.tcp_info().is_ok_and(|it| it.tcpi_retransmits.max(it.tcpi_probes) >= UNANSWERED_ATTEMPTS)
    }

    /// Whether the peer has closed the connection in good order. One that was reset or has timed out does not count.
    pub(crate) fn is_closed_by_peer(&self) -> bool {
        self.has_hung_up() && !(self.is_tcp() && is_ready(&self.stream, PollFlags::HUP))
    }

    /// All that is left to read, once the peer has shut its half. An error shows again when that is read.
    pub(crate) fn peek_to_end(&mut self) -> Vec<u8> {
        if let Some(tls) = &mut self.tls {
            let mut buffer = [0; 4096];
            while let Ok(bytes @ 1..) = read_tls(tls, &mut *self.stream, &mut buffer) {
                self.peeked.extend(&buffer[..bytes]);
            }
            return self.peeked.make_contiguous().to_vec();
        }
        let unread = rustix::io::ioctl_fionread(&self.stream).unwrap_or(0);
        let mut rest = vec![0; unread.try_into().expect("a socket's buffer is in memory")];
        let bytes = rustix::net::recv(&self.stream, &mut rest[..], RecvFlags::PEEK).map_or(0, |it| it.0);
        rest.truncate(bytes);
        rest
    }

    /// `None` for a unix socket, and for a connection that has broken.
    pub fn peer_address(&self) -> Option<std::net::IpAddr> {
        let peer = rustix::net::getpeername(self.stream.as_fd()).ok()??;
        Some(std::net::SocketAddr::try_from(peer).ok()?.ip().to_canonical())
    }

    /// The keys and counters of TLS cannot be passed to another process.
    pub(crate) fn has_tls(&self) -> bool {
        self.tls.is_some()
    }

    pub fn start_tls(&mut self, config: Arc<ServerConfig>) -> io::Result<()> {
        self.tls = Some(Box::new(ServerConnection::new(config).map_err(io::Error::other)?));
        Ok(())
    }

    pub fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        (self.token, self.congested, self.awaits_writable) = (token, false, false);
        self.stream.register(registry, token, Interest::READABLE)
    }

    pub fn deregister(&mut self, registry: &Registry) -> io::Result<()> {
        self.stream.deregister(registry)
    }

    /// Asks for writable events, but only while the socket is congested. A unix socket would otherwise wake the
    /// worker each time that the client reads a reply.
    pub fn update_interest(&mut self, registry: &Registry) -> io::Result<()> {
        if self.awaits_writable == self.congested {
            return Ok(());
        }
        self.awaits_writable = self.congested;
        let interest =
            if self.congested { Interest::READABLE | Interest::WRITABLE } else { Interest::READABLE };
        self.stream.reregister(registry, self.token, interest)
    }

    pub fn on_event(&mut self, event: &Event) {
        self.closing |= event.is_read_closed() || event.is_error();
        self.readable |= event.is_readable() || self.closing;
        self.congested &= !(event.is_writable() || event.is_error());
    }

    pub fn is_readable(&self) -> bool {
        self.readable
    }

    pub fn is_congested(&self) -> bool {
        self.congested
    }

    pub fn has_hung_up(&self) -> bool {
        is_ready(&self.stream, PollFlags::RDHUP)
    }

    /// Whether the peer's TCP has acknowledged all that was sent to it. Fails once it has reset the connection.
    ///
    /// What the peer has no room for does not count, since it may read again only when its own write has been taken.
    pub(crate) fn is_acknowledged(&self) -> io::Result<bool> {
        let info = self.tcp_info()?;
        let is_acknowledged =
            info.tcpi_unacked == 0 && (info.tcpi_notsent_bytes == 0 || info.tcpi_snd_wnd == 0);
        // A reset empties the queue too.
        if is_ready(&self.stream, PollFlags::HUP) {
            Err(ErrorKind::ConnectionReset.into())
        } else {
            Ok(is_acknowledged)
        }
    }

    #[expect(unsafe_code, reason = "`rustix` does not read `TCP_INFO`")]
    fn tcp_info(&self) -> io::Result<libc::tcp_info> {
        // SAFETY: it has only integers.
        let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
        let (socket, mut length) =
            (self.as_fd().as_raw_fd(), size_of_val(&info).try_into().expect("it is small"));
        // SAFETY: the kernel writes at most `length` bytes.
        let result = unsafe {
            libc::getsockopt(
                socket,
                libc::IPPROTO_TCP,
                libc::TCP_INFO,
                (&raw mut info).cast(),
                &raw mut length,
            )
        };
        if result == 0 { Ok(info) } else { Err(io::Error::last_os_error()) }
    }

    /// Like [`read`](Self::read), but does not rely on the events so far.
    pub fn read_now(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.readable = true;
        self.read(buffer)
    }

    /// Returns zero if nothing has arrived. The end of the input is an error.
    pub fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if !self.readable {
            return Ok(0);
        }
        let result = match &mut self.tls {
            Some(_) if !self.peeked.is_empty() => self.peeked.read(buffer),
            Some(tls) => read_tls(tls, &mut *self.stream, buffer),
            None => {
                let result = self.stream.read(buffer);
                if let Ok(bytes) = result {
                    // A short read has emptied the socket, which saves the system call that would say so.
                    self.readable = bytes == buffer.len() || self.closing;
                }
                result
            }
        };
        match result {
            Ok(0) => Err(ErrorKind::UnexpectedEof.into()),
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                self.readable = false;
                Ok(0)
            }
            other => other,
        }
    }

    /// Returns how many bytes the socket or TLS has taken. With no pieces, it only sends what TLS has pending.
    pub fn write(&mut self, pieces: &[IoSlice]) -> io::Result<usize> {
        if self.congested {
            return Ok(0);
        }
        let mut taken = 0;
        let result = match &mut self.tls {
            Some(tls) => tls.writer().write_vectored(pieces).and_then(|bytes| {
                taken = bytes;
                flush_tls(tls, &mut self.stream)
            }),
            None if pieces.is_empty() => Ok(()),
            None => self.stream.write_vectored(pieces).map(|bytes| taken = bytes),
        };
        match result {
            Err(error) if error.kind() == ErrorKind::WouldBlock => self.congested = true,
            other => other?,
        }
        Ok(taken)
    }
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.stream.as_fd()
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        if let Some(tls) = &mut self.tls {
            // Also sends the alert that tells a client why its certificate was refused.
            tls.send_close_notify();
            let _ = flush_tls(tls, &mut self.stream);
        }
    }
}

fn read_tls(tls: &mut ServerConnection, stream: &mut dyn Stream, buffer: &mut [u8]) -> io::Result<usize> {
    loop {
        match tls.reader().read(buffer) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            other => return other,
        }
        tls.read_tls(stream)?;
        tls.process_new_packets().map_err(|error| io::Error::new(ErrorKind::InvalidData, error))?;
    }
}

fn flush_tls(tls: &mut ServerConnection, stream: &mut dyn Write) -> io::Result<()> {
    while tls.wants_write() {
        tls.write_tls(stream)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_kernel_gives_a_tcp_client_two_minutes_to_acknowledge_a_reply() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let _client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();

        let socket = Socket::tcp(TcpStream::from_std(listener.accept().unwrap().0)).unwrap();

        assert_eq!(sockopt::tcp_user_timeout(socket.stream.as_fd()), Ok(120_000));
    }
}
