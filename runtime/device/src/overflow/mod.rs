//! The overflow area: an allocated file that takes the pages for which the store's sparse file finds no
//! space.
//!
//! Another program can fill a file system at any moment, and takes whatever is freed. A node must then still
//! finish the writes that it has accepted, start again, and record that a disk is removed. Three rules make
//! that safe.
//!
//! 1. A cell's data is durable before its entry is written, and its entry is durably erased before the cell
//!    is used again. So after a crash no cell shows under an offset whose data it does not hold.
//! 2. A page is durable in the store's file before its entry is erased.
//! 3. Once a mapping is durable, the store's file has zeroes at its offset. So a lost overflow file or a
//!    corrupt entry leaves pages that fail the store's checksums, and never an older version that passes
//!    them.

mod medium;
mod table;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;

use paddock_store_api::Outcome;

use self::medium::{Medium, PAGE, PAGE_BYTES, Page};
use self::table::{GROUP_BYTES, GROUP_CELLS};
use crate::is_no_space;

const SECTOR_BYTES: usize = 512;

#[derive(Debug)]
pub(crate) struct Overflow<M> {
    file: M,
    /// How many groups at the front of the file are known to be allocated. Only their cells are handed out.
    groups: u64,
    /// The cell of each offset in the store's file that is redirected.
    map: BTreeMap<u64, u64>,
    /// Every cell that is not free.
    cells: BTreeMap<u64, CellState>,
    /// The groups whose table page on the drive is out of date.
    stale_tables: BTreeSet<u64>,
    has_unsynced_data: bool,
    /// Where the search for a free cell goes on.
    cursor: u64,
}

/// A cell is one page of the overflow file. It stands in for one page of the store's file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum CellState {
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
        let (map, cells, stale_tables) = Default::default();
        let mut this = Self { file, groups, map, cells, stale_tables, has_unsynced_data: false, cursor: 0 };
        // The pages of a store that was deleted must not show in the new one.
        let is_new_store = store.length()? == 0;
        for group in 0..length.div_ceil(GROUP_BYTES) {
            for (cell, offset) in this.read_table(group)? {
                // An offset has two entries only if its last write was not synced, so either will do.
                if is_new_store
                    || this.map.contains_key(&offset)
                    || this.is_superseded(store, cell, offset)?
                {
                    this.set(cell, CellState::Retired);
                } else {
                    this.map.insert(offset, cell);
                    this.set(cell, CellState::New(offset));
                }
            }
        }
        Ok(this)
    }

    /// By rule 1, the two copies never give one cell different offsets.
    fn read_table(&self, group: u64) -> io::Result<BTreeMap<u64, u64>> {
        let mut entries = BTreeMap::new();
        for position in table::copies_of(group) {
            entries.extend(table::decode(group, &self.file.read_page(position)?.unwrap_or(Page::ZERO)));
        }
        Ok(entries)
    }

    /// Makes durable what a killed process left in the page cache, and restores rule 3 after an interrupted
    /// copy.
    pub(crate) fn recover(&mut self, store: &M) -> io::Result<()> {
        store.sync()?;
        self.file.sync()?;
        self.sync(store)?;
        store.sync()
    }

    /// Whether the store's file has other data at this offset. By rule 3 the entry then belongs to a write
    /// that was never synced, or the overflow file is an old copy. An interrupted copy has only zeroes and
    /// the cell's sectors.
    fn is_superseded(&self, store: &M, cell: u64, offset: u64) -> io::Result<bool> {
        let (Some(in_store), Some(held)) =
            (store.read_page(offset)?, self.file.read_page(table::position(cell))?)
        else {
            return Ok(false);
        };
        let mut sectors = in_store.0.chunks(SECTOR_BYTES).zip(held.0.chunks(SECTOR_BYTES));
        Ok(sectors.any(|(in_store, held)| in_store != held && in_store != [0; SECTOR_BYTES]))
    }

    pub(crate) fn file(&self) -> &M {
        &self.file
    }

    /// Whether any cell is taken. If none is, operations on the store's file can ignore the overflow area.
    pub(crate) fn is_in_use(&self) -> bool {
        !self.cells.is_empty()
    }

    pub(crate) fn maps_any(&self, offsets: Range<u64>) -> bool {
        self.map.range(offsets).next().is_some()
    }

    pub(crate) fn free_bytes(&self) -> u64 {
        let cells = self.groups * GROUP_CELLS;
        (cells - self.cells.range(..cells).count() as u64) * PAGE
    }

    /// Brings the area as close to this size as the file system allows. It shrinks only while it is not in
    /// use.
    pub(crate) fn resize(&mut self, wanted_bytes: u64) -> io::Result<()> {
        let wanted = wanted_bytes.div_ceil(GROUP_CELLS * PAGE);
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
                Some(&cell) => self.file.read_page(table::position(cell))?,
                None => store.read_page(offset)?,
            };
            let Some(page) = page else { return Ok(Outcome::Unreadable) };
            bytes.extend_from_slice(&page.0);
        }
        Ok(Outcome::Read(bytes.into()))
    }

    /// Puts each page into its cell if it has one, else into the store's file if it fits, else into a free
    /// cell. Fails with `ENOSPC` when there is none, and has then written a part.
    pub(crate) fn write(&mut self, store: &M, offset: u64, bytes: &[u8]) -> io::Result<()> {
        for (offset, bytes) in (offset..).step_by(PAGE_BYTES).zip(bytes.as_chunks().0) {
            let page = Page(*bytes);
            if let Some(&cell) = self.map.get(&offset) {
                self.write_cell(cell, &page)?;
                continue;
            }
            match store.write_page(offset, &page) {
                // The next start would take a store whose file is empty for a new one.
                Err(error) if is_no_space(&error) && store.length()? > 0 => {
                    let cell = self.find_free_cell().ok_or(error)?;
                    self.write_cell(cell, &page)?;
                    self.map.insert(offset, cell);
                    self.set(cell, CellState::New(offset));
                }
                outcome => outcome?,
            }
        }
        Ok(())
    }

    /// Drops the mappings of these offsets. Their cells are free after the next sync.
    pub(crate) fn discard(&mut self, offsets: Range<u64>) {
        let dropped: Vec<_> = self.map.extract_if(offsets, |_, _| true).collect();
        for (_, cell) in dropped {
            self.set(cell, CellState::Retired);
        }
    }

    /// Makes the cells and the table durable. The caller syncs the store's file afterwards.
    /// On a copy-on-write file system this can fail with `ENOSPC`, and may then be tried again.
    pub(crate) fn sync(&mut self, store: &M) -> io::Result<()> {
        if std::mem::take(&mut self.has_unsynced_data) {
            self.file.sync()?;
        }
        if self.stale_tables.is_empty() {
            return Ok(());
        }
        for &group in &self.stale_tables {
            let page = table::encode(group, |cell| match self.cells.get(&cell)? {
                CellState::New(offset) | CellState::Recorded(offset) => Some(*offset),
                CellState::Retired => None,
            });
            for position in table::copies_of(group) {
                self.file.write_page(position, &page)?;
            }
        }
        self.file.sync()?;
        for cell in self.stale_tables.iter().copied().flat_map(table::cells_of) {
            match self.cells.get(&cell) {
                Some(&CellState::New(offset)) => {
                    erase(store, offset)?;
                    self.cells.insert(cell, CellState::Recorded(offset));
                }
                Some(CellState::Retired) => _ = self.cells.remove(&cell),
                Some(CellState::Recorded(_)) | None => {}
            }
        }
        self.stale_tables.clear();
        Ok(())
    }

    /// Moves up to this many pages to the store's file, as far as they fit. Says whether it moved any.
    pub(crate) fn copy_back(&mut self, store: &M, max_pages: usize) -> io::Result<bool> {
        // Sync first. Otherwise, after a crash, a torn copy could differ from what its cell holds, and be
        // mistaken for newer data.
        self.sync(store)?;
        let (mut end, mut needs_sync) = (0, false);
        for (&offset, &cell) in self.map.iter().take(max_pages) {
            // An unreadable cell leaves zeroes, which the store finds damaged and has repaired.
            let page = self.file.read_page(table::position(cell))?.unwrap_or(Page::ZERO);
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

    fn write_cell(&mut self, cell: u64, page: &Page) -> io::Result<()> {
        self.has_unsynced_data = true;
        self.file.write_page(table::position(cell), page)
    }

    fn find_free_cell(&mut self) -> Option<u64> {
        let end = self.groups * GROUP_CELLS;
        let start = self.cursor.min(end);
        self.cursor = (start..end).chain(0..start).find(|cell| !self.cells.contains_key(cell))?;
        Some(self.cursor)
    }

    fn set(&mut self, cell: u64, state: CellState) {
        self.cells.insert(cell, state);
        self.stale_tables.insert(cell / GROUP_CELLS);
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
