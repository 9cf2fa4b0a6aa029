//! The in-process front end: opens, reads and writes a disk through blocking function calls.
//!
//! It is also the smallest example of a front end. Like the others it uses only the public interface of
//! `paddock-client`. Its half that runs on the disk's worker is in `connection.rs`.

mod connection;

use std::io::{self, Write};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, Sender};

use bytes::Bytes;
use paddock_client::{BadToken, Io, IoError, MAX_REQUEST_BYTES, OpenError, Outcome, WorkerPool, keys};

use crate::connection::{PendingConnection, Request};

/// An open disk. Any number of threads may use it at once. Dropping it closes the disk.
#[derive(Debug)]
pub struct Disk {
    requests: Sender<Request>,
    /// A byte written here wakes the worker, and closing the socket tells the worker that the disk was dropped.
    waker: UnixStream,
    size: Arc<AtomicU64>,
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Open(#[from] OpenError),
    #[error(transparent)]
    Io(#[from] IoError),
    #[error(transparent)]
    Token(#[from] BadToken),
    #[error("this process cannot find itself in /proc; open `DISK/NAME`, or use a token")]
    Unseen,
    #[error("a request of {0} bytes is over the limit of {MAX_REQUEST_BYTES}")]
    TooLarge(usize),
    /// A write that fails in this way may still have taken effect.
    #[error("the worker has hung up: it is stopping, or the disk has too many clients")]
    Disconnected,
    #[error("cannot make a socket with which to wake the worker: {0}")]
    Socket(io::Error),
}

impl Disk {
    /// Opens `DISK` or, read-only, `DISK@SNAPSHOT`, and waits until it is attached to this process. Either
    /// may be followed by `~TOKEN` or `/NAME`.
    pub fn open(pool: &WorkerPool, name: &str) -> Result<Self, Error> {
        let (name, key) = keys::split(name)?;
        // Two gateways in one process are two hosts, as if it had come to two sockets.
        let gateway = pool.environment().attachment().gateway.0.to_string();
        let key = match key {
            Some(key) => key.used_by(keys::this_process().map_err(Error::Socket)?),
            None => keys::of_program(
                keys::this_process().map_err(Error::Socket)?.ok_or(Error::Unseen)?,
                gateway.as_ref(),
            ),
        };
        let (waker, wakes) = UnixStream::pair().map_err(Error::Socket)?;
        wakes.set_nonblocking(true).map_err(Error::Socket)?;
        let (requests, incoming) = mpsc::channel();
        let (answer, opened) = mpsc::channel();
        pool.open(name.to_owned(), key, Box::new(PendingConnection::new(wakes, incoming, answer)));
        let size = opened.recv().map_err(|_| Error::Disconnected)??;
        Ok(Self { requests, waker, size })
    }

    /// The size in bytes. It follows when the disk is grown.
    pub fn size(&self) -> u64 {
        self.size.load(Ordering::Relaxed)
    }

    /// Fills `buffer` with the bytes from `offset` on. The range needs no alignment.
    pub fn read_at(&self, offset: u64, mut buffer: &mut [u8]) -> Result<(), Error> {
        let length = checked_length(buffer)?;
        let Outcome::Data(pieces) = self.call(Io::Read { offset, length })? else {
            unreachable!("a read is answered with data")
        };
        for piece in pieces {
            buffer.write_all(&piece).expect("a read returns no more than was asked for");
        }
        Ok(())
    }

    /// Returns once the data is durable on a quorum of replicas, so there is nothing to flush.
    pub fn write_at(&self, offset: u64, data: Bytes) -> Result<(), Error> {
        checked_length(&data)?;
        self.call(Io::Write { offset, data })?;
        Ok(())
    }

    fn call(&self, io: Io) -> Result<Outcome, Error> {
        let (reply, result) = mpsc::sync_channel(1);
        self.requests.send(Request { io, reply }).map_err(|_| Error::Disconnected)?;
        (&self.waker).write_all(&[0]).map_err(|_| Error::Disconnected)?;
        Ok(result.recv().map_err(|_| Error::Disconnected)??)
    }
}

fn checked_length(data: &[u8]) -> Result<u32, Error> {
    match u32::try_from(data.len()) {
        Ok(length) if length <= MAX_REQUEST_BYTES => Ok(length),
        _ => Err(Error::TooLarge(data.len())),
    }
}
