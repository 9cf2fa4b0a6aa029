//! The slots in which a store knows that it has lost stamps. A node reports them when it rejoins.

use serde::{Deserialize, Serialize};

use crate::SlotId;

/// The slots in which a block may have a lower stamp than its store once reported (rejoin rule).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Losses {
    #[default]
    None,
    /// In ascending order.
    Slots(Vec<SlotId>),
    All,
}

impl Losses {
    /// A longer list would not fit a page of the store's metadata. A drive with so many losses is failing
    /// anyway, so it counts as having lost everything.
    const MAX_SLOTS: usize = 512;

    pub fn contains(&self, slot: SlotId) -> bool {
        match self {
            Self::None => false,
            Self::Slots(slots) => slots.binary_search(&slot).is_ok(),
            Self::All => true,
        }
    }

    #[must_use]
    pub fn with(&self, slot: SlotId) -> Self {
        match self {
            _ if self.contains(slot) => self.clone(),
            Self::None => Self::Slots(vec![slot]),
            Self::Slots(slots) if slots.len() < Self::MAX_SLOTS => {
                let (below, above) = slots.split_at(slots.partition_point(|&lost| lost < slot));
                Self::Slots([below, &[slot], above].concat())
            }
            Self::Slots(_) | Self::All => Self::All,
        }
    }
}
