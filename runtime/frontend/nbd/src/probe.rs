//! Finds out whether a client on another host still has its connection open.
//!
//! A close can be lost in a network outage, so the absence of one proves nothing. But a host answers data for a
//! connection that it has closed with a reset, not an acknowledgement. So if the client's host acknowledges a
//! byte, the connection was still open when that byte was sent.
//!
//! NBD has no message that a server may send unasked. However, clients on other hosts must use TLS, and every
//! encrypted TLS 1.3 record begins with the same three bytes (RFC 8446, section 5.2). The prober sends those bytes
//! of the *next* record early, one for each probe, and leaves them out when TLS writes that record. The client sees
//! an ordinary stream. `journal/nbd-server.md` weighs the alternatives.

use std::io::{self, IoSlice, Write};

/// The content type "application data", and the legacy version 1.2.
const RECORD_PREFIX: [u8; 3] = [0x17, 0x03, 0x03];

/// Sits between TLS and its socket, on the way to the client.
#[derive(Default)]
pub(crate) struct Prober {
    /// How many bytes of the next record have been sent already.
    early_bytes: usize,
    /// How many bytes of any kind have been sent since the probe began. `None` while no proof is wanted.
    sent_since_start: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Probe {
    Answered,
    UnderWay,
    /// All three bytes have been used, so nothing more can be sent before the next record.
    Exhausted,
}

/// The socket as TLS sees it.
struct Records<'a> {
    prober: &'a mut Prober,
    socket: &'a mut dyn Write,
}

impl Prober {
    /// From now on, only bytes that are sent after this call count as proof.
    pub(crate) fn start(&mut self) {
        self.sent_since_start = Some(0);
    }

    /// Ends the probe if the client's host has acknowledged some of what was sent since the probe began.
    pub(crate) fn is_answered(&mut self, unacknowledged_bytes: usize) -> bool {
        if self.sent_since_start.is_some_and(|sent| sent > unacknowledged_bytes) {
            self.sent_since_start = None;
        }
        self.sent_since_start.is_none()
    }

    /// Sends one early byte, unless something has been sent since the probe began. Call this only between two
    /// records, which is when TLS has nothing to write.
    pub(crate) fn probe(&mut self, socket: &mut dyn Write) -> io::Result<Probe> {
        if self.sent_since_start == Some(0) {
            let Some(&byte) = RECORD_PREFIX.get(self.early_bytes) else { return Ok(Probe::Exhausted) };
            let sent = socket.write(&[byte])?;
            self.early_bytes += sent;
            self.count(sent);
        }
        Ok(Probe::UnderWay)
    }

    /// Wraps the socket for TLS to write to, so that the early bytes are not sent a second time.
    pub(crate) fn records<'a>(&'a mut self, socket: &'a mut dyn Write) -> impl Write {
        Records { prober: self, socket }
    }

    fn count(&mut self, bytes: usize) {
        if let Some(sent) = &mut self.sent_since_start {
            *sent = sent.saturating_add(bytes);
        }
    }
}

impl Write for Records<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, pieces: &[IoSlice]) -> io::Result<usize> {
        match std::mem::take(&mut self.prober.early_bytes) {
            0 => {
                let sent = self.socket.write_vectored(pieces)?;
                self.prober.count(sent);
                Ok(sent)
            }
            early => Ok(early),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        self.socket.flush()
    }
}
