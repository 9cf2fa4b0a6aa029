//! The interface of the asynchronous backends, which perform operations while the event loop does other
//! things.

use std::io;
use std::os::fd::RawFd;

use paddock_store_api::{Io, IoId, Outcome};

pub(crate) trait Queue: Send {
    fn push(&mut self, io: Io);
    /// Starts what has been pushed.
    fn flush(&mut self) -> io::Result<()>;
    /// The next operation that has finished.
    fn pop(&mut self) -> io::Result<Option<(IoId, Outcome)>>;
    /// One of these becomes readable anew whenever an operation finishes.
    fn signals(&self) -> Vec<RawFd>;
}
