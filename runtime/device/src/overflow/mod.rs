//! The overflow area: an allocated file that takes the pages for which the store's sparse file finds no space.
//!
//! Another program can fill a file system at any moment, and takes whatever is freed. A node must then still finish
//! the writes that it has accepted, start again, and record that a disk is removed. Three rules make that safe.
//!
//! 1. A slot's data is durable before its entry is written, and its entry is durably erased before the slot is
//!    used again. So after a crash no slot shows under an offset whose data it does not hold.
//! 2. A page is durable in the store's file before its entry is erased.
//! 3. Once a mapping is durable, the store's file has zeroes at its offset. So a lost overflow file or a rotten
//!    entry leaves pages that fail the store's checksums, and never an older version that passes them.

mod medium;
mod table;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;

use paddock_store_api::Outcome;

use self::medium::{Medium, PAGE, PAGE_BYTES, Page};
use self::table::{GROUP_BYTES, GROUP_SLOTS};
use crate::is_no_space;

const SECTOR_BYTES: usize = 512;

#[derive(Debug)]
pub(crate) struct Overflow<M> {
    file: M,
    /// How many groups at the front of the file are known to be allocated. Only their slots are handed out.
    groups: u64,
    /// The slot of each offset in the store's file that is redirected.
    map: BTreeMap<u64, u64>,
    /// Every slot that is not free.
    slots: BTreeMap<u64, Slot>,
    /// The groups whose table page on the drive is out of date.
    stale_tables: BTreeSet<u64>,
    has_unsynced_data: bool,
    /// Where the search for a free slot goes on.
    cursor: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Slot {
    /// It holds the page at this offset, and has no entry yet.
    New(u64),
    /// It holds the page at this offset, and its entry is durable.
    Recorded(u64),
    /// It holds nothing, but the drive may still have its entry.
    Retired,
}

impl<M: Medium> Overflow<M> {
    /// Reads the table, and writes nothing. Call [`Self::recover`] before any write.
    pub(crate) fn load(file: M, store: &M) -> io::Result<Self> {
        let length = file.length()?;
        // A copy of the file may have holes in place of the space.
        let groups = if file.has_holes()? { 0 } else { length / GROUP_BYTES };
        let (map, slots, stale_tables) = Default::default();
        let mut this = Self { file, groups, map, slots, stale_tables, has_unsynced_data: false, cursor: 0 };
        // The pages of a store that was deleted must not show in the new one.
        let is_new_store = store.length()? == 0;
        for group in 0..length.div_ceil(GROUP_BYTES) {
            for (slot, offset) in this.read_table(group)? {
                // An offset has two entries only if its last write was not synced, so either will do.
                if is_new_store
                    || this.map.contains_key(&offset)
                    || this.is_superseded(store, slot, offset)?
                {
                    this.set(slot, Slot::Retired);
                } else {
                    this.map.insert(offset, slot);
                    this.set(slot, Slot::New(offset));
                }
            }
        }
        Ok(this)
    }

    /// By rule 1, the two copies never give one slot different offsets.
    fn read_table(&self, group: u64) -> io::Result<BTreeMap<u64, u64>> {
        let mut entries = BTreeMap::new();
        for position in table::copies_of(group) {
            entries.extend(table::decode(group, &self.file.read_page(position)?.unwrap_or(Page::ZERO)));
        }
        Ok(entries)
    }

    /// Makes durable what a killed process left in the page cache, and restores rule 3 after an interrupted copy.
    pub(crate) fn recover(&mut self, store: &M) -> io::Result<()> {
        store.sync()?;
        self.file.sync()?;
        self.sync(store)?;
        store.sync()
    }

    /// Whether the store's file has other data at this offset. By rule 3 the entry then belongs to a write that was
    /// never synced, or the overflow file is an old copy. An interrupted copy has only zeroes and the slot's sectors.
    fn is_superseded(&self, store: &M, slot: u64, offset: u64) -> io::Result<bool> {
        let (Some(home), Some(held)) =
            (store.read_page(offset)?, self.file.read_page(table::position(slot))?)
        else {
            return Ok(false);
        };
        let mut sectors = home.0.chunks(SECTOR_BYTES).zip(held.0.chunks(SECTOR_BYTES));
        Ok(sectors.any(|(home, held)| home != held && home != [0; SECTOR_BYTES]))
    }

    /// If not, no operation on the store's file concerns the overflow area.
    pub(crate) fn is_in_use(&self) -> bool {
        !self.slots.is_empty()
    }

    pub(crate) fn maps_any(&self, offsets: Range<u64>) -> bool {
        self.map.range(offsets).next().is_some()
    }

    pub(crate) fn free_bytes(&self) -> u64 {
        let slots = self.groups * GROUP_SLOTS;
        (slots - self.slots.range(..slots).count() as u64) * PAGE
    }

    /// Brings the area as close to this size as the file system allows. It shrinks only while it is not in use.
    pub(crate) fn resize(&mut self, wanted_bytes: u64) -> io::Result<()> {
        let wanted = wanted_bytes.div_ceil(GROUP_SLOTS * PAGE);
        if wanted < self.groups && !self.is_in_use() {
            self.groups = wanted;
            self.file.truncate(wanted * GROUP_BYTES)?;
        }
        while self.groups < wanted {
            self.file.allocate(self.groups * GROUP_BYTES, GROUP_BYTES)?;
            self.groups += 1;
        }
        Ok(())
    }

    pub(crate) fn read(&self, store: &M, offset: u64, length: usize) -> io::Result<Outcome> {
        let mut bytes = Vec::with_capacity(length);
        for offset in (offset..offset + length as u64).step_by(PAGE_BYTES) {
            let page = match self.map.get(&offset) {
                Some(&slot) => self.file.read_page(table::position(slot))?,
                None => store.read_page(offset)?,
            };
            let Some(page) = page else { return Ok(Outcome::Unreadable) };
            bytes.extend_from_slice(&page.0);
        }
        Ok(Outcome::Read(bytes.into()))
    }

    /// Puts each page into its slot if it has one, else into the store's file if it fits, else into a free slot.
    /// Fails with `ENOSPC` when there is none, and has then written a part.
    pub(crate) fn write(&mut self, store: &M, offset: u64, bytes: &[u8]) -> io::Result<()> {
        for (offset, bytes) in (offset..).step_by(PAGE_BYTES).zip(bytes.as_chunks().0) {
            let page = Page(*bytes);
            if let Some(&slot) = self.map.get(&offset) {
                self.write_slot(slot, &page)?;
                continue;
            }
            match store.write_page(offset, &page) {
                // The next start would take a store whose file is empty for a new one.
                Err(error) if is_no_space(&error) && store.length()? > 0 => {
                    let slot = self.find_free_slot().ok_or(error)?;
                    self.write_slot(slot, &page)?;
                    self.map.insert(offset, slot);
                    self.set(slot, Slot::New(offset));
                }
                outcome => outcome?,
            }
        }
        Ok(())
    }

    /// Drops the mappings of these offsets. Their slots are free after the next sync.
    pub(crate) fn discard(&mut self, offsets: Range<u64>) {
        let dropped: Vec<_> = self.map.extract_if(offsets, |_, _| true).collect();
        dropped.into_iter().for_each(|(_, slot)| self.set(slot, Slot::Retired));
    }

    /// Makes the slots and the table durable. The caller syncs the store's file afterwards.
    /// On a copy-on-write file system this can fail with `ENOSPC`, and may then be tried again.
    pub(crate) fn sync(&mut self, store: &M) -> io::Result<()> {
        if std::mem::take(&mut self.has_unsynced_data) {
            self.file.sync()?;
        }
        if self.stale_tables.is_empty() {
            return Ok(());
        }
        for &group in &self.stale_tables {
            let page = table::encode(group, |slot| match self.slots.get(&slot)? {
                Slot::New(offset) | Slot::Recorded(offset) => Some(*offset),
                Slot::Retired => None,
            });
            for position in table::copies_of(group) {
                self.file.write_page(position, &page)?;
            }
        }
        self.file.sync()?;
        for slot in self.stale_tables.iter().copied().flat_map(table::slots_of) {
            match self.slots.get(&slot) {
                Some(&Slot::New(offset)) => {
                    erase(store, offset)?;
                    self.slots.insert(slot, Slot::Recorded(offset));
                }
                Some(Slot::Retired) => _ = self.slots.remove(&slot),
                Some(Slot::Recorded(_)) | None => {}
            }
        }
        self.stale_tables.clear();
        Ok(())
    }

    /// Moves up to this many pages to the store's file, as far as they fit. Says whether it moved any.
    pub(crate) fn copy_back(&mut self, store: &M, most_pages: usize) -> io::Result<bool> {
        // Or a torn copy could differ from what the slot holds after a crash, and be taken for newer data.
        self.sync(store)?;
        let (mut end, mut needs_sync) = (0, false);
        for (&offset, &slot) in self.map.iter().take(most_pages) {
            // An unreadable slot leaves zeroes, which the store finds damaged and has repaired.
            let page = self.file.read_page(table::position(slot))?.unwrap_or(Page::ZERO);
            match store.write_page(offset, &page) {
                Ok(()) => (end, needs_sync) = (offset + PAGE, true),
                Err(error) if is_no_space(&error) => {
                    needs_sync |= erase(store, offset)?;
                    break;
                }
                Err(error) => return Err(error),
            }
        }
        if needs_sync {
            store.sync()?;
        }
        self.discard(0..end);
        self.sync(store)?;
        Ok(end > 0)
    }

    fn write_slot(&mut self, slot: u64, page: &Page) -> io::Result<()> {
        self.has_unsynced_data = true;
        self.file.write_page(table::position(slot), page)
    }

    fn find_free_slot(&mut self) -> Option<u64> {
        let end = self.groups * GROUP_SLOTS;
        let start = self.cursor.min(end);
        self.cursor = (start..end).chain(0..start).find(|slot| !self.slots.contains_key(slot))?;
        Some(self.cursor)
    }

    fn set(&mut self, slot: u64, state: Slot) {
        self.slots.insert(slot, state);
        self.stale_tables.insert(slot / GROUP_SLOTS);
    }
}

/// Leaves zeroes in this page of the store's file (rule 3). Says whether it had anything else, which is rare.
fn erase(store: &impl Medium, offset: u64) -> io::Result<bool> {
    if store.read_page(offset)? == Some(Page::ZERO) {
        return Ok(false);
    }
    if store.punch_page(offset).is_err() {
        store.write_page(offset, &Page::ZERO)?;
    }
    Ok(true)
}
