//! The records of a TLS 1.3 session whose handshake is over (RFC 8446, section 5).
//!
//! rustls makes the handshake and derives every key. But it allocates and copies for each record, so this module seals and
//! opens them where they lie. The peer cannot tell: any TLS 1.3 library can be at the other end.

use ring::aead::{AES_128_GCM, AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use rustls::client::ClientConnectionData;
use rustls::kernel::KernelConnection;
use rustls::server::ServerConnectionData;
use rustls::{AlertDescription, ConnectionTrafficSecrets, Error, ExtractedSecrets};

use crate::LinkError;

/// The most plain text in one record.
pub(crate) const MAX_PLAIN_BYTES: usize = 1 << 14;
const HEADER_BYTES: usize = 5;
const TAG_BYTES: usize = 16;
/// A record's header, the byte that says what it holds, and its tag.
const OVERHEAD_BYTES: usize = HEADER_BYTES + 1 + TAG_BYTES;
const MAX_SEALED_BYTES: usize = MAX_PLAIN_BYTES + 256;
/// The room that [`Records::seal`] needs, with a key update before the record.
pub(crate) const MAX_SEALING_BYTES: usize = MAX_PLAIN_BYTES + KEY_UPDATE.len() + 2 * OVERHEAD_BYTES;

/// What a record holds.
const ALERT: u8 = 21;
const HANDSHAKE: u8 = 22;
const DATA: u8 = 23;
/// Handshake messages which say that the next record has a new key. The second asks the peer to change its own too.
const KEY_UPDATE: [u8; 5] = [24, 0, 0, 1, 0];
const KEY_UPDATE_REQUEST: [u8; 5] = [24, 0, 0, 1, 1];

/// AES-GCM is safe for 2^24.5 full records under one key (section 5.5).
const RECORDS_PER_KEY: u64 = 1 << 24;
/// A peer that sends more records than this in a row without any data only makes work.
const MAX_RECORDS_WITHOUT_DATA: u8 = 32;

pub(crate) struct Records {
    sending: Key,
    receiving: Key,
    /// The sending key is replaced once it has sealed this many records.
    update_after: u64,
    records_without_data: u8,
    schedule: Schedule,
}

/// Derives the next key of either direction.
pub(crate) enum Schedule {
    Dialed(KernelConnection<ClientConnectionData>),
    Accepted(KernelConnection<ServerConnectionData>),
}

struct Key {
    cipher: LessSafeKey,
    iv: [u8; NONCE_LEN],
    /// The number of the next record.
    sequence: u64,
}

impl Records {
    pub(crate) fn new(ExtractedSecrets { tx, rx }: ExtractedSecrets, schedule: Schedule) -> Self {
        Self {
            sending: Key::new(tx),
            receiving: Key::new(rx),
            update_after: RECORDS_PER_KEY,
            records_without_data: 0,
            schedule,
        }
    }

    /// Makes one record at the start of `out`, of `count` bytes which `fill` supplies. Returns how much of `out` it has used.
    pub(crate) fn seal(
        &mut self,
        out: &mut [u8],
        count: usize,
        fill: impl FnOnce(&mut [u8]),
    ) -> Result<usize, Error> {
        let start = if self.sending.sequence >= self.update_after { self.update_own_key(out)? } else { 0 };
        Ok(start + self.sending.seal(&mut out[start..], DATA, count, fill))
    }

    /// Passes on the data of each whole record in `incoming`. Returns the rest, which is the start of a record.
    pub(crate) fn open<'a>(
        &mut self,
        mut incoming: &'a mut [u8],
        mut deliver: impl FnMut(&[u8]) -> Result<(), LinkError>,
    ) -> Result<&'a [u8], LinkError> {
        while let Some(&header @ [kind, _, _, high, low]) = incoming.first_chunk() {
            let length = usize::from(u16::from_be_bytes([high, low]));
            if kind != DATA || length > MAX_SEALED_BYTES {
                return Err(LinkError::Malformed);
            }
            let Some(record) = incoming.split_off_mut(..HEADER_BYTES + length) else { break };
            match self.receiving.open(header, &mut record[HEADER_BYTES..])? {
                (DATA, data) if !data.is_empty() => {
                    self.records_without_data = 0;
                    deliver(data)?;
                }
                (kind, content) => self.take_other(kind, content)?,
            }
        }
        Ok(incoming)
    }

    /// Nodes send no session tickets, so a key update is the only handshake message that can come.
    #[cold]
    fn take_other(&mut self, kind: u8, content: &[u8]) -> Result<(), LinkError> {
        self.records_without_data += 1;
        match (kind, content) {
            _ if self.records_without_data > MAX_RECORDS_WITHOUT_DATA => Err(LinkError::Malformed),
            (DATA, _) => Ok(()),
            (HANDSHAKE, _) if content == KEY_UPDATE || content == KEY_UPDATE_REQUEST => {
                self.receiving = Key::new(match &mut self.schedule {
                    Schedule::Dialed(schedule) => schedule.update_rx_secret(),
                    Schedule::Accepted(schedule) => schedule.update_rx_secret(),
                }?);
                if content == KEY_UPDATE_REQUEST {
                    self.update_after = 0;
                }
                Ok(())
            }
            (ALERT, &[_, reason]) => Err(match reason.into() {
                AlertDescription::CloseNotify => LinkError::Closed,
                reason => Error::AlertReceived(reason).into(),
            }),
            _ => Err(LinkError::Malformed),
        }
    }

    #[cold]
    fn update_own_key(&mut self, out: &mut [u8]) -> Result<usize, Error> {
        let used = self.sending.seal(out, HANDSHAKE, KEY_UPDATE.len(), |it| it.copy_from_slice(&KEY_UPDATE));
        self.sending = Key::new(match &mut self.schedule {
            Schedule::Dialed(schedule) => schedule.update_tx_secret(),
            Schedule::Accepted(schedule) => schedule.update_tx_secret(),
        }?);
        self.update_after = RECORDS_PER_KEY;
        Ok(used)
    }
}

impl Key {
    fn new((sequence, secrets): (u64, ConnectionTrafficSecrets)) -> Self {
        let (algorithm, key, iv) = match secrets {
            ConnectionTrafficSecrets::Aes128Gcm { key, iv } => (&AES_128_GCM, key, iv),
            ConnectionTrafficSecrets::Aes256Gcm { key, iv } => (&AES_256_GCM, key, iv),
            _ => unreachable!("Paddock offers no other cipher"),
        };
        let key = UnboundKey::new(algorithm, key.as_ref()).expect("the key is of its cipher");
        Self { cipher: LessSafeKey::new(key), iv: iv.as_ref().try_into().expect("so is the IV"), sequence }
    }

    /// Each is used once, which is what keeps AES-GCM safe.
    fn next_nonce(&mut self) -> Nonce {
        let mut nonce = self.iv;
        for (byte, mask) in nonce.iter_mut().rev().zip(self.sequence.to_le_bytes()) {
            *byte ^= mask;
        }
        self.sequence += 1;
        Nonce::assume_unique_for_key(nonce)
    }

    fn seal(&mut self, out: &mut [u8], kind: u8, count: usize, fill: impl FnOnce(&mut [u8])) -> usize {
        assert!(count <= MAX_PLAIN_BYTES, "the peer would refuse so long a record");
        let [high, low] = u16::try_from(count + 1 + TAG_BYTES).expect("it is short").to_be_bytes();
        let header = [DATA, 3, 3, high, low];
        out[..HEADER_BYTES].copy_from_slice(&header);
        let (content, rest) = out[HEADER_BYTES..].split_at_mut(count + 1);
        fill(&mut content[..count]);
        content[count] = kind;
        let nonce = self.next_nonce();
        let tag = self.cipher.seal_in_place_separate_tag(nonce, Aad::from(header), content);
        rest[..TAG_BYTES].copy_from_slice(tag.expect("a record is short enough").as_ref());
        count + OVERHEAD_BYTES
    }

    /// Returns what kind of record it is, and its content.
    fn open<'a>(
        &mut self,
        header: [u8; HEADER_BYTES],
        sealed: &'a mut [u8],
    ) -> Result<(u8, &'a [u8]), LinkError> {
        let nonce = self.next_nonce();
        let opened = self.cipher.open_in_place(nonce, Aad::from(header), sealed);
        let padded = opened.map_err(|_| Error::DecryptError)?;
        let end = padded.iter().rposition(|&byte| byte != 0).filter(|&end| end <= MAX_PLAIN_BYTES);
        end.map(|end| (padded[end], &padded[..end])).ok_or(LinkError::Malformed)
    }
}

/// The peer is plain rustls: as a server with each cipher, and as a client.
#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::sync::Arc;

    use paddock_credentials::{Authority, NODE_HOST_NAME, Role, provider};
    use rustls::crypto::CryptoProvider;
    use rustls::{ClientConfig, ClientConnection, Connection, ServerConfig, ServerConnection};

    use super::*;
    use crate::session::Session;

    struct Setting {
        client: Arc<ClientConfig>,
        server: Arc<ServerConfig>,
        is_dialed: bool,
    }

    fn settings() -> Vec<Setting> {
        let credential = Authority::generate().unwrap().issue(Role::Node, "n1").unwrap();
        let mut all = Vec::new();
        for cipher in &provider().cipher_suites {
            let (mut client, usual) = (credential.client_config(), credential.server_config(|_| Ok(())));
            let only = CryptoProvider { cipher_suites: vec![*cipher], ..CryptoProvider::clone(&provider()) };
            let builder =
                ServerConfig::builder_with_provider(only.into()).with_safe_default_protocol_versions();
            let mut server = builder.unwrap().with_no_client_auth().with_cert_resolver(usual.cert_resolver);
            (client.enable_secret_extraction, server.enable_secret_extraction) = (true, true);
            server.send_tls13_tickets = 0;
            all.push(Setting { client: client.into(), server: server.into(), is_dialed: true });
        }
        let (mut client, mut server) = (credential.client_config(), credential.server_config(|_| Ok(())));
        (client.enable_secret_extraction, server.enable_secret_extraction) = (true, true);
        all.push(Setting { client: client.into(), server: server.into(), is_dialed: false });
        all
    }

    struct Pair {
        own: Session,
        peer: Connection,
        received: Vec<u8>,
    }

    impl Pair {
        /// The peer's last flight of the handshake is yet to be sent.
        fn begin(setting: &Setting) -> Self {
            let (client, server) = (setting.client.clone(), setting.server.clone());
            let (own, mut peer): (_, Connection) = if setting.is_dialed {
                (Session::dialed(client, None), ServerConnection::new(server).unwrap().into())
            } else {
                let name = NODE_HOST_NAME.try_into().unwrap();
                (Session::accepted(server), ClientConnection::new(client, name).unwrap().into())
            };
            peer.set_buffer_limit(None);
            let mut pair = Self { own: own.unwrap(), peer, received: Vec::new() };
            let hello = pair.sent(&[]);
            pair.receive(&hello).unwrap();
            pair.send(&[]);
            pair
        }

        fn open(setting: &Setting) -> Self {
            let mut pair = Self::begin(setting);
            let last_flight = pair.sent(&[]);
            pair.receive(&last_flight).unwrap();
            pair.send(&[]);
            assert!(!pair.own.is_handshaking() && !pair.peer.is_handshaking());
            pair
        }

        /// All that the peer has to send, once it has been given this data.
        fn sent(&mut self, data: &[u8]) -> Vec<u8> {
            let mut bytes = Vec::new();
            self.peer.writer().write_all(data).unwrap();
            while self.peer.wants_write() {
                self.peer.write_tls(&mut bytes).unwrap();
            }
            bytes
        }

        fn receive(&mut self, mut bytes: &[u8]) -> Result<(), LinkError> {
            let mut buffer = vec![0; bytes.len() + (32 << 10)];
            while !bytes.is_empty() {
                self.own.receive(&mut bytes, &mut buffer, |data| Ok(self.received.write_all(data)?))?;
            }
            Ok(())
        }

        /// Checks that the peer gets the data. Returns how many bytes that took.
        fn send(&mut self, data: &[u8]) -> usize {
            let mut bytes = std::mem::take(&mut self.own.unsent);
            for plain in data.chunks(MAX_PLAIN_BYTES) {
                let mut out = vec![0; MAX_SEALING_BYTES];
                let used = self.own.records().seal(&mut out, plain.len(), |it| it.copy_from_slice(plain));
                bytes.extend_from_slice(&out[..used.unwrap()]);
            }
            let (mut rest, mut arrived) = (&bytes[..], Vec::new());
            while !rest.is_empty() {
                self.peer.read_tls(&mut rest).unwrap();
                let count = self.peer.process_new_packets().unwrap().plaintext_bytes_to_read();
                self.peer.reader().take(count as u64).read_to_end(&mut arrived).unwrap();
            }
            assert!(arrived == data);
            bytes.len()
        }
    }

    /// Has a session receive what rustls would never send: records with these contents, which end in their kind and padding.
    fn forge(setting: &Setting, contents: &[Vec<u8>]) -> (Result<(), LinkError>, Vec<u8>) {
        let mut pair = Pair::open(setting);
        let peer = std::mem::replace(&mut pair.peer, Pair::begin(setting).peer);
        let (mut key, mut bytes) = (Key::new(peer.dangerous_extract_secrets().unwrap().tx), Vec::new());
        for mut content in contents.iter().cloned() {
            let [high, low] = u16::try_from(content.len() + TAG_BYTES).unwrap().to_be_bytes();
            let (header, nonce) = ([DATA, 3, 3, high, low], key.next_nonce());
            key.cipher.seal_in_place_append_tag(nonce, Aad::from(header), &mut content).unwrap();
            bytes.extend([&header[..], &content].concat());
        }
        (pair.receive(&bytes), pair.received)
    }

    fn content(kind: u8, data: &[u8], padding: usize) -> Vec<u8> {
        [data, &[kind], &vec![0; padding]].concat()
    }

    #[test]
    fn data_of_any_length_arrives_both_ways_with_the_zeroes_at_its_end() {
        for mut pair in settings().iter().map(Pair::open) {
            for length in (1..70).chain(MAX_PLAIN_BYTES - 2..MAX_PLAIN_BYTES + 2).chain([100_000]) {
                for data in
                    [vec![0; length], Vec::from_iter([DATA, 0, ALERT].into_iter().cycle().take(length))]
                {
                    let bytes = pair.sent(&data);
                    pair.receive(&bytes).unwrap();
                    assert!(std::mem::take(&mut pair.received) == data);
                    pair.send(&data);
                }
            }
        }
    }

    #[test]
    fn records_and_key_updates_may_be_cut_anywhere() {
        for mut pair in settings().iter().map(Pair::open) {
            for cut in 0..=107 {
                let mut bytes = pair.sent(b"before");
                pair.peer.refresh_traffic_keys().unwrap();
                bytes.extend(pair.sent(b" and after the update of a key"));

                let (start, rest) = bytes.split_at(cut);
                pair.receive(start).unwrap();
                rest.chunks(1 + cut % 3 * 40).for_each(|part| pair.receive(part).unwrap());

                assert_eq!(std::mem::take(&mut pair.received), b"before and after the update of a key");
                assert_eq!(pair.send(b"x"), 1 + KEY_UPDATE.len() + 2 * OVERHEAD_BYTES);
            }
        }
    }

    #[test]
    fn data_that_comes_with_the_end_of_the_handshake_may_be_cut_anywhere() {
        let setting = settings().pop().unwrap();
        for from_end in 0..150 {
            let mut pair = Pair::begin(&setting);
            let bytes = [pair.sent(b"first"), pair.sent(b", second")].concat();

            let (start, rest) = bytes.split_at(bytes.len() - from_end);
            pair.receive(start).and_then(|()| pair.receive(rest)).unwrap();

            assert_eq!(pair.received, b"first, second");
            pair.send(b"answer");
        }
    }

    #[test]
    fn each_key_is_replaced_once_it_has_sealed_its_number_of_records() {
        for mut pair in settings().iter().map(Pair::open) {
            let (plain, with_update) = (MAX_PLAIN_BYTES + OVERHEAD_BYTES, MAX_SEALING_BYTES);
            for expected in
                [[plain, plain, plain, with_update, plain], [plain, with_update, plain, plain, plain]]
            {
                pair.own.records().update_after = 3;
                assert_eq!([(); 5].map(|()| pair.send(&[7; MAX_PLAIN_BYTES])), expected);
                assert_eq!(pair.own.records().update_after, RECORDS_PER_KEY);
            }
        }
    }

    #[test]
    fn no_data_is_passed_on_from_a_flipped_bit_or_a_missing_byte_onwards() {
        let setting = settings().pop().unwrap();
        let record_bytes = 3 + OVERHEAD_BYTES;
        for change in (0..record_bytes).flat_map(|at| (0..=8).map(move |bit| (at, 1_u8.checked_shl(bit)))) {
            let mut pair = Pair::open(&setting);
            let mut bytes = [pair.sent(b"one"), pair.sent(b"two"), pair.sent(&[7; 20_000])].concat();
            match change {
                (at, Some(bit)) => bytes[record_bytes + at] ^= bit,
                (at, None) => _ = bytes.remove(record_bytes + at),
            }

            assert!(pair.receive(&bytes).is_err(), "{change:?}");
            // A tag's last byte may be the same as the next record's first.
            assert!(
                pair.received == b"one" || (change.1.is_none() && pair.received == b"onetwo"),
                "{change:?}"
            );
        }
    }

    #[test]
    fn padding_and_empty_records_are_dropped() {
        for setting in settings() {
            let empty = vec![content(DATA, &[], 9); MAX_RECORDS_WITHOUT_DATA.into()];
            let padded = [content(DATA, b"a\0", 1), content(DATA, b"b", MAX_PLAIN_BYTES - 1)];

            let (outcome, received) = forge(&setting, &[&empty[..], &padded, &empty].concat());

            outcome.unwrap();
            assert_eq!(received, b"a\0b");
        }
    }

    #[test]
    fn a_record_that_breaks_the_protocol_ends_the_session() {
        let setting = settings().pop().unwrap();
        for bad in [
            vec![Vec::new()],
            vec![vec![0; 100]],
            vec![content(DATA, &[7; MAX_PLAIN_BYTES + 1], 0)],
            vec![content(DATA, &[7], MAX_SEALED_BYTES)],
            vec![content(20, &[1], 0)],
            vec![content(ALERT, &[2], 0)],
            vec![content(HANDSHAKE, &[], 0)],
            vec![content(HANDSHAKE, &[24, 0, 0, 1, 2], 0)],
            vec![content(HANDSHAKE, &KEY_UPDATE.repeat(2), 0)],
            vec![content(DATA, &[], 0); usize::from(MAX_RECORDS_WITHOUT_DATA) + 1],
        ] {
            let (outcome, received) = forge(&setting, &[bad, vec![content(DATA, b"late", 0)]].concat());
            assert!(matches!(outcome, Err(LinkError::Malformed)), "{outcome:?}");
            assert_eq!(received, b"");
        }
    }

    #[test]
    fn an_alert_ends_the_session_after_the_data_before_it_and_says_why() {
        for setting in settings() {
            let mut pair = Pair::open(&setting);
            let last = pair.sent(b"last");
            pair.peer.send_close_notify();
            let bytes = [last, pair.sent(&[])].concat();
            assert!(matches!(pair.receive(&bytes), Err(LinkError::Closed)));
            assert_eq!(pair.received, b"last");

            let alert = content(ALERT, &[2, paddock_credentials::Denied::REPLACED_ALERT.into()], 3);
            assert!(forge(&setting, &[alert]).0.unwrap_err().calls_us_replaced());
        }
    }
}
