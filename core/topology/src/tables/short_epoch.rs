//! An epoch for the tables that have one for each slot.

use paddock_types::Epoch;
use serde::{Deserialize, Serialize};

/// At twenty epochs a second, five bytes last for 1,700 years.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ShortEpoch([u8; 5]);

impl ShortEpoch {
    pub(super) const LAST: Epoch = Epoch((1 << 40) - 1);

    #[inline]
    pub(super) fn new(epoch: Epoch) -> Self {
        assert!(epoch <= Self::LAST, "the epochs have run out");
        Self(*epoch.0.to_le_bytes().first_chunk().expect("five of eight bytes"))
    }

    #[inline]
    pub(super) fn epoch(self) -> Epoch {
        let [a, b, c, d, e] = self.0;
        Epoch(u64::from_le_bytes([a, b, c, d, e, 0, 0, 0]))
    }
}
