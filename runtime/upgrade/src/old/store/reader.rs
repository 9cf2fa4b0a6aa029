//! Reads the device for recovery, and tells a page that cannot be read from a drive that fails for a while.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;

use paddock_store_api::{Action, Device, OpenError, Outcome};

use crate::old::store::layout::{PAGE, PAGE_BYTES, SUPERBLOCKS};
use crate::old::store::pages;
use crate::old::store::stray::Remap;

/// How often a page is read again before it counts as unreadable.
const RETRIES: usize = 2;

/// A device that reports a page as unreadable only if it keeps failing while other pages can be read. If no
/// page can, the read is an error, and recovery ends without having given anything up.
pub(crate) struct Reader<'a> {
    device: &'a mut dyn Device,
    unreadable: BTreeSet<u64>,
    pub(crate) remap: Remap,
}

impl<'a> Reader<'a> {
    pub(crate) fn new(device: &'a mut dyn Device) -> Self {
        Self { device, unreadable: BTreeSet::new(), remap: Remap::default() }
    }

    pub(crate) fn is_unreadable(&self, page: u64) -> bool {
        self.unreadable.contains(&page)
    }

    pub(crate) fn unreadable_among(&self, pages: Range<u64>) -> usize {
        self.unreadable.iter().filter(|page| pages.contains(page)).count()
    }

    /// The error to give if something vital was not found, unless every page could be read.
    pub(crate) fn refusal(&self) -> Option<OpenError> {
        self.unreadable.first().map(|page| OpenError::Unreadable { offset: page * PAGE })
    }

    fn require_a_working_drive(&mut self) -> io::Result<()> {
        for page in SUPERBLOCKS {
            if !matches!(self.device.perform(&pages::read(page, 1))?, Outcome::Unreadable) {
                return Ok(());
            }
        }
        Err(io::Error::other(
            "its reads fail, so the store was left as it is; check the drive and start again",
        ))
    }
}

impl Device for Reader<'_> {
    fn perform(&mut self, action: &Action) -> io::Result<Outcome> {
        let &Action::Read { offset, length } = action else { return self.device.perform(action) };
        if length != PAGE_BYTES {
            return match self.remap.position(offset / PAGE, length as u64 / PAGE) {
                // The pages do not lie together. The caller then reads them one by one.
                Some(_) => Ok(Outcome::Unreadable),
                None => self.device.perform(action),
            };
        }
        let action = &pages::read(self.remap.page(offset / PAGE), 1);
        let mut outcome = self.device.perform(action)?;
        for _ in 0..RETRIES {
            if matches!(outcome, Outcome::Unreadable) {
                self.require_a_working_drive()?;
                outcome = self.device.perform(action)?;
            }
        }
        if matches!(outcome, Outcome::Unreadable) {
            self.unreadable.insert(offset / PAGE);
        }
        Ok(outcome)
    }

    fn fixed_bytes(&self) -> Option<u64> {
        self.device.fixed_bytes()
    }
}
