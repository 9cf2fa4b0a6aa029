//! What a store says about itself. It is written when the device is formatted.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use paddock_store_api::{Action, Device, Identity, OpenError};
use paddock_types::StoreId;
use serde::{Deserialize, Serialize};

use crate::Settings;
use crate::frame::{Key, Kind};
use crate::layout::{EXTENT_PAGES, HEAD_PAGES, LABELS, LARGEST_OP_PAGES, PAGE, PAGE_BYTES};
use crate::pages::{self, read_pages};

/// The version of the layout. A store of a later version is refused, because it would be mistaken for a ruined one.
const FORMAT: u32 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Label {
    /// Comes first in every format.
    format: u32,
    pub(crate) identity: Identity,
    pub(crate) store: StoreId,
    /// The most that may pile up in one round.
    pub(crate) backlog_pages: u32,
    /// The size that a block device had.
    pub(crate) fixed_bytes: Option<u64>,
}

impl Label {
    pub(crate) fn new(settings: &Settings, fixed_bytes: Option<u64>) -> Self {
        let backlog_bytes = settings.backlog_bytes.min(fixed_bytes.unwrap_or(settings.capacity_bytes) / 16);
        let backlog_pages = (backlog_bytes / PAGE).try_into().unwrap_or(u32::MAX).max(16);
        Self {
            format: FORMAT,
            identity: settings.identity,
            store: settings.fresh_id,
            backlog_pages,
            fixed_bytes,
        }
    }

    pub(crate) fn find(device: &mut dyn Device) -> Result<Self, OpenError> {
        let head = read_pages(device, 0, HEAD_PAGES)?;
        let pages = || (0..).zip(head.chunks(PAGE_BYTES));
        let found = pages().filter(|(page, _)| LABELS.contains(page)).find_map(|(_, bytes)| {
            Key::LABEL.decode::<u32>(bytes).map(|format| (format, Key::LABEL.decode(bytes)))
        });
        match found {
            Some((FORMAT, Some(label))) => Ok(label),
            Some((found, _)) if found > FORMAT => Err(OpenError::NewerFormat { found, known: FORMAT }),
            None if pages().all(|(_, bytes)| bytes == [0; PAGE_BYTES]) => Err(OpenError::Blank),
            _ => Err(OpenError::Foreign),
        }
    }

    pub(crate) fn check(&self, identity: Identity, fixed_bytes: Option<u64>) -> Result<(), OpenError> {
        let found = self.identity;
        match (fixed_bytes, self.fixed_bytes) {
            _ if found.cluster != identity.cluster => Err(OpenError::OtherCluster { found }),
            _ if found.node != identity.node => Err(OpenError::OtherNode { found }),
            (Some(found), Some(needed)) if found < needed => Err(OpenError::TooSmall { found, needed }),
            _ => Ok(()),
        }
    }

    pub(crate) fn frame(&self) -> Bytes {
        Key::LABEL.encode(self)
    }

    /// Writes the copies that are missing or damaged. Each fits a sector, so it cannot tear.
    pub(crate) fn write(&self, device: &mut dyn Device) -> io::Result<()> {
        let frame = self.frame();
        for page in LABELS {
            if read_pages(device, page, 1)? != frame {
                device.perform(&pages::write(page, frame.clone()))?;
            }
        }
        device.perform(&Action::Sync).map(drop)
    }

    pub(crate) fn key(&self, kind: Kind) -> Key {
        Key::new(self.store, kind)
    }

    /// Rounds take turns in two areas, each from its start. So there is no ring to wrap, and a
    /// lightly loaded store touches only the first few MiB of each.
    pub(crate) fn journal(&self, round: u64) -> Range<u64> {
        let pages = u64::from(self.backlog_pages) + LARGEST_OP_PAGES;
        let start = HEAD_PAGES as u64 + round % 2 * pages;
        start..start + pages
    }

    pub(crate) fn first_extent(&self) -> u32 {
        self.journal(1).end.div_ceil(EXTENT_PAGES).try_into().expect("a journal has under 2^33 pages")
    }
}
