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
