//! Encrypts every page of a store but its superblocks, on the way between the store and its device.
//!
//! The layers above see only plain pages. A sector that is torn, rotten or was never written decrypts to noise and
//! spoils no other, so their checksums and their parity work as on a plain drive.

use std::io;
use std::ops::Range;

use bytes::{Bytes, BytesMut};
use hkdf::Hkdf;
use paddock_store_api::{Action, Device, Outcome, PAGE_BYTES};
use paddock_types::{NodeKey, StoreId};
use paddock_xts::Xts;
use serde::{Deserialize, Serialize};
use sha2::Sha256;

use super::{PAGE, Page, SUPERBLOCKS};

/// All secrets of an encrypted store are derived from these two, and from its id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Encryption {
    pub key: NodeKey,
    /// Draw it at random for every start. A store keeps the one that it was formatted with.
    pub salt: Salt,
}

/// Gives each store keys of its own. It is no secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Salt(pub [u8; 32]);

impl Encryption {
    /// For tests and simulations, whose runs must repeat.
    pub const PREDICTABLE: Self = Self { key: NodeKey::PREDICTABLE, salt: Salt([5; 32]) };

    /// HKDF with SHA-256. What one purpose gives says nothing of another's.
    pub(super) fn derive<const BYTES: usize>(&self, store: StoreId, purpose: &str) -> [u8; BYTES] {
        let mut secret = [0; BYTES];
        Hkdf::<Sha256>::new(Some(&self.salt.0), &self.key.0)
            .expand_multi_info(&[&store.0.to_le_bytes(), purpose.as_bytes()], &mut secret)
            .expect("a secret is short");
        secret
    }
}

/// One store's cipher. That of a plain store changes nothing.
#[derive(Clone, Debug)]
pub struct Cipher(Option<Box<Xts>>);

impl Cipher {
    pub(super) fn new(encryption: Option<Encryption>, store: StoreId) -> Self {
        Self(encryption.map(|it| Box::new(Xts::new(&it.derive(store, "data"), &it.derive(store, "tweaks")))))
    }

    /// The device as the store sees it.
    pub fn over<'a>(&'a self, device: &'a mut dyn Device) -> impl Device {
        Decrypted { cipher: self, device }
    }

    /// The action that the device is to get. Only a write changes.
    pub(crate) fn encrypt(&self, action: Action) -> Action {
        let (Some(xts), &Action::Write { offset, ref parts, is_durable }) = (&self.0, &action) else {
            return action;
        };
        let length: usize = parts.iter().map(Bytes::len).sum();
        // Direct I/O takes an aligned write where it lies.
        let mut buffer: Vec<u8> = Vec::with_capacity(length + PAGE_BYTES - 1);
        let start = buffer.as_ptr().addr().wrapping_neg() % PAGE_BYTES;
        buffer.resize(start, 0);
        for (number, page) in (offset / PAGE..).zip(parts.iter().flat_map(|part| pages_of(part))) {
            if is_encrypted(number) {
                xts.encrypt(number, page, &mut buffer);
            } else {
                buffer.extend_from_slice(page);
            }
        }
        Action::Write { offset, parts: [Bytes::from(buffer).slice(start..)].into(), is_durable }
    }

    /// The outcome that the store is to get, of an action at this offset. Only that of a read changes.
    pub(crate) fn decrypt(&self, offset: u64, outcome: Outcome) -> Outcome {
        match (&self.0, outcome) {
            (Some(xts), Outcome::Read(bytes)) => {
                // This copies only if the device shares the buffer.
                let mut bytes = BytesMut::from(bytes);
                for (number, page) in (offset / PAGE..).zip(bytes.as_chunks_mut().0) {
                    if is_encrypted(number) {
                        xts.decrypt(number, page);
                    }
                }
                Outcome::Read(bytes.freeze())
            }
            (_, outcome) => outcome,
        }
    }
}

fn is_encrypted(page: Page) -> bool {
    !SUPERBLOCKS.contains(&page)
}

fn pages_of(bytes: &[u8]) -> &[[u8; PAGE_BYTES]] {
    let (pages, rest) = bytes.as_chunks();
    assert!(rest.is_empty(), "a write must fill its pages");
    pages
}

/// Where the bytes lie that an action reads.
pub(crate) fn offset_of_read(action: &Action) -> u64 {
    if let Action::Read { offset, .. } = action { *offset } else { 0 }
}

struct Decrypted<'a> {
    cipher: &'a Cipher,
    device: &'a mut dyn Device,
}

impl Device for Decrypted<'_> {
    fn perform(&mut self, action: &Action) -> io::Result<Outcome> {
        let outcome = self.device.perform(&self.cipher.encrypt(action.clone()))?;
        Ok(self.cipher.decrypt(offset_of_read(action), outcome))
    }

    fn read_all(&mut self, ranges: &[Range<u64>]) -> io::Result<Vec<Outcome>> {
        let outcomes = ranges.iter().zip(self.device.read_all(ranges)?);
        Ok(outcomes.map(|(range, outcome)| self.cipher.decrypt(range.start, outcome)).collect())
    }

    fn fixed_bytes(&self) -> Option<u64> {
        self.device.fixed_bytes()
    }

    fn max_file_bytes(&self) -> u64 {
        self.device.max_file_bytes()
    }

    fn may_be_formatted(&self) -> io::Result<bool> {
        self.device.may_be_formatted()
    }
}
