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

use std::io::{self, ErrorKind, IoSlice, Write};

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
        let early_bytes = self.prober.early_bytes;
        if early_bytes == 0 {
            let sent = self.socket.write_vectored(pieces)?;
            self.prober.count(sent);
            return Ok(sent);
        }
        // The guess holds for TLS 1.3. Should another version or a later rustls begin a record differently, the
        // client would get a corrupt record. Failing closes the connection instead, and the client reconnects.
        let produced = pieces.iter().flat_map(|piece| piece.iter()).take(early_bytes);
        if !produced.eq(&RECORD_PREFIX[..early_bytes]) {
            let message = "a TLS record does not begin with the bytes that were sent ahead of it as a probe";
            return Err(io::Error::new(ErrorKind::InvalidData, message));
        }
        self.prober.early_bytes = 0;
        Ok(early_bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.socket.flush()
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::sync::Arc;

    use rustls::pki_types::PrivateKeyDer;
    use rustls::{ClientConfig, ClientConnection, RootCertStore, ServerConfig, ServerConnection};

    use super::*;

    /// Both ends of a TLS session whose handshake is over.
    fn session() -> (ServerConnection, ClientConnection) {
        let issued = rcgen::generate_simple_self_signed(["gateway".to_owned()]).unwrap();
        let key = PrivateKeyDer::try_from(issued.signing_key.serialize_der()).unwrap();
        let mut roots = RootCertStore::empty();
        roots.add(issued.cert.der().clone()).unwrap();
        let server = ServerConfig::builder_with_provider(paddock_credentials::provider())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_no_client_auth()
            .with_single_cert(vec![issued.cert.der().clone()], key)
            .unwrap();
        let client = ClientConfig::builder_with_provider(paddock_credentials::provider())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(roots)
            .with_no_client_auth();
        let mut server = ServerConnection::new(Arc::new(server)).unwrap();
        let mut client = ClientConnection::new(Arc::new(client), "gateway".try_into().unwrap()).unwrap();
        while client.wants_write() {
            let mut wire = Vec::new();
            client.write_tls(&mut wire).unwrap();
            server.read_tls(&mut &wire[..]).unwrap();
            server.process_new_packets().unwrap();
            wire.clear();
            server.write_tls(&mut wire).unwrap();
            deliver(&wire, &mut client);
        }
        assert!(!server.is_handshaking() && !server.wants_write());
        (server, client)
    }

    fn deliver(mut wire: &[u8], client: &mut ClientConnection) {
        while !wire.is_empty() {
            client.read_tls(&mut wire).unwrap();
            client.process_new_packets().unwrap();
        }
    }

    fn after_probes(count: usize) -> (Prober, Vec<u8>) {
        let (mut prober, mut wire) = (Prober::default(), Vec::new());
        for _ in 0..count {
            prober.start();
            assert_eq!(prober.probe(&mut wire).unwrap(), Probe::UnderWay);
        }
        assert_eq!(wire.len(), count);
        (prober, wire)
    }

    #[test]
    fn a_client_reads_a_reply_and_a_close_whole_after_any_number_of_probes() {
        for (count, reply) in (0..=RECORD_PREFIX.len()).flat_map(|count| [(count, "reply"), (count, "")]) {
            let ((mut server, mut client), (mut prober, mut wire)) = (session(), after_probes(count));
            server.writer().write_all(reply.as_bytes()).unwrap();
            server.send_close_notify();
            while server.wants_write() {
                server.write_tls(&mut prober.records(&mut wire)).unwrap();
            }
            deliver(&wire, &mut client);
            let mut received = String::new();
            client.reader().read_to_string(&mut received).unwrap();
            assert_eq!(received, reply, "after {count} probes");
        }
    }

    #[test]
    fn a_record_that_does_not_begin_with_the_early_bytes_is_never_sent() {
        let tls_1_2_alert = [0x15, 0x03, 0x03, 0x00, 0x02, 0x01, 0x00];
        let other_version = [0x17, 0x03, 0x04, 0x00, 0x01, 0x00];
        for (count, record) in [(1, &tls_1_2_alert[..]), (3, &other_version[..])] {
            let (mut prober, mut wire) = after_probes(count);
            // A socket that is dropped tries once more.
            for _ in 0..2 {
                let error = prober.records(&mut wire).write(record).unwrap_err();
                assert_eq!(error.kind(), ErrorKind::InvalidData);
            }
            assert_eq!(wire, RECORD_PREFIX[..count]);
        }
    }
}
