//! Finds out whether a client on another host still has its connection open.
//!
//! A host resets a connection that it has closed as soon as data comes for it. So if it acknowledges a byte,
//! the connection was open when that was sent. NBD has nothing that a server may send unasked. But every
//! TLS record begins with the same three bytes, and those of the next can go early, one at a time.

use std::io::{self, IoSlice, Write};

const RECORD_HEAD: [u8; 3] = [0x17, 0x03, 0x03];

/// Stands between TLS and its socket, in the direction of the client.
#[derive(Default)]
pub(super) struct Prober {
    /// How much of the next record has been sent already.
    early_bytes: usize,
    /// `None` while there is no doubt.
    sent_since_doubt: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Probe {
    Answered,
    UnderWay,
    /// Nothing more can be sent before the next record.
    UsedUp,
}

struct Records<'a> {
    prober: &'a mut Prober,
    socket: &'a mut dyn Write,
}

impl Prober {
    pub(super) fn doubt(&mut self) {
        self.sent_since_doubt = Some(0);
    }

    fn is_doubted(&self) -> bool {
        self.sent_since_doubt.is_some()
    }

    /// Ends the doubt if the client's host has taken some of what was sent since it began.
    pub(super) fn is_answered(&mut self, unacknowledged_bytes: usize) -> bool {
        self.sent_since_doubt.take_if(|sent| *sent > unacknowledged_bytes);
        !self.is_doubted()
    }

    /// Sees to it that something has been sent since the doubt began. Only between two records.
    pub(super) fn probe(&mut self, socket: &mut dyn Write) -> io::Result<Probe> {
        if self.sent_since_doubt == Some(0) {
            let Some(&byte) = RECORD_HEAD.get(self.early_bytes) else { return Ok(Probe::UsedUp) };
            let sent = socket.write(&[byte])?;
            self.early_bytes += sent;
            self.count(sent);
        }
        Ok(Probe::UnderWay)
    }

    /// Where TLS is to write.
    pub(super) fn records<'a>(&'a mut self, socket: &'a mut dyn Write) -> impl Write {
        Records { prober: self, socket }
    }

    fn count(&mut self, bytes: usize) {
        self.sent_since_doubt = self.sent_since_doubt.map(|sent| sent.saturating_add(bytes));
    }
}

impl Write for Records<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, pieces: &[IoSlice]) -> io::Result<usize> {
        match std::mem::take(&mut self.prober.early_bytes) {
            0 => self.socket.write_vectored(pieces).inspect(|&bytes| self.prober.count(bytes)),
            early => Ok(early),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        self.socket.flush()
    }
}
