//! A drive signs the watermark in its answer to each write. A gateway can then prove to the voters how far the drive had
//! come, although they trust no gateway (rejoin rule).

use serde::{Deserialize, Serialize};

use crate::{DigestKey, DriveId, Watermark};

/// A keyed hash, which only nodes can make or check. A forger must ask a voter about each guess.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature(pub [u8; 8]);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedWatermark {
    pub drive: DriveId,
    pub watermark: Watermark,
    pub signature: Signature,
}

impl Signature {
    pub fn of(key: DigestKey, drive: DriveId, watermark: Watermark) -> Self {
        let mut input = [0; 30];
        input[..4].copy_from_slice(&drive.host().0.to_le_bytes());
        input[4..6].copy_from_slice(&drive.number().to_le_bytes());
        input[6..14].copy_from_slice(&watermark.store.0.to_le_bytes());
        input[14..22].copy_from_slice(&watermark.boot.0.to_le_bytes());
        input[22..].copy_from_slice(&watermark.commits.to_le_bytes());
        Self(*key.hash(&input).first_chunk().expect("a hash has 16 bytes"))
    }
}

impl SignedWatermark {
    pub fn is_genuine(&self, key: DigestKey) -> bool {
        self.signature == Signature::of(key, self.drive, self.watermark)
    }
}
