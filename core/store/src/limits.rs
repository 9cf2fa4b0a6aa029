//! How much a store may hold. Everything that takes space counts towards one of four limits.
//!
//! Each limit keeps its last thirty-second as a reserve, so that a full store stays readable.

use std::ops::{Add, Range, Sub};

use paddock_store_api::{FileSystemSpace, OpenError};
use paddock_types::{OBJECT_BYTES, ReserveAccess, Utilization};

use crate::Settings;
use crate::index::Index;
use crate::layout::{EXTENT_TABLES, MAX_EXTENTS, MAX_OP_PAGES, PAGE, TABLE_PAGES};
use crate::superblock::Superblock;

/// A file may grow this long, or to twice the capacity, as far as its file system allows.
const SPARSE_BYTES: u64 = 15 << 40;
/// Both copies of an object's records, when the manifest is at its longest.
const MANIFEST_BYTES_PER_OBJECT: u64 = 800;
/// Metadata does not count against the capacity until it exceeds a sixty-fourth of it, or this amount if that
/// is more. Full objects need less than half of that, so a store of full objects holds exactly its capacity
/// in data.
const MIN_METADATA_BYTES: u64 = 1 << 20;
/// Covers the commit in flight, the one that gathers behind it, and the segments of a store that is not
/// overloaded.
pub(crate) const MIN_OVERFLOW_BYTES: u64 = 16 << 20;
/// The overflow area changes in steps of this size, so that it is not resized with every write.
const OVERFLOW_STEP_BYTES: u64 = 4 << 20;
/// The maximum backlog while the file system is low on space. A longer segment would touch pages of the
/// write-ahead log that were never allocated, and would use up the overflow area that a later deletion needs.
pub(crate) const LOW_SPACE_BACKLOG_PAGES: u64 = 256;
/// What [`Limits::owed_bytes`] comes to with such segments, and without shadows.
const LOW_SPACE_OWED_BYTES: u64 = 4 * (LOW_SPACE_BACKLOG_PAGES + MAX_OP_PAGES) * PAGE;

/// What a store holds, or what a write adds to it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Amount {
    pub(crate) data_bytes: u64,
    /// Tables of stamps, and records in the manifest.
    pub(crate) metadata_bytes: u64,
    pub(crate) objects: u64,
    pub(crate) data_extents: u64,
    pub(crate) tables: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Limit {
    /// The configured capacity, or the size of the block device.
    Capacity,
    /// The free space of the file system under the store's file.
    FileSystem,
    /// Every object has a record in memory.
    Objects,
    /// Every object with data takes a whole extent of the address space, however little data it has.
    Extents,
}

const LIMITS: [Limit; 4] = [Limit::Capacity, Limit::FileSystem, Limit::Objects, Limit::Extents];

#[derive(Clone, Debug)]
pub(crate) struct Limits {
    capacity_bytes: u64,
    /// The most data and metadata that the file system has space for, with what is stored already.
    file_system_bytes: u64,
    /// Set while the file system has less space than the write-ahead log and the shadows may need.
    shortage: Option<Shortage>,
    /// Whether the store has accepted a write since it was opened.
    pub(crate) has_written: bool,
    /// In a sparse file data takes a page for each block. On a block device it takes whole extents.
    pub(crate) sparse: bool,
    max_objects: u64,
    max_shadows: u64,
    wal_bytes: u64,
    pub(crate) extents: Range<u32>,
    /// Kept back for the manifest, because a checkpoint must not fail for lack of space.
    pub(crate) manifest_extents: u64,
}

#[derive(Clone, Copy, Debug)]
struct Shortage {
    /// The metadata that the store had when the shortage began.
    metadata_bytes: u64,
    /// What the store took of the file system when the shortage began, and may take again.
    level_bytes: u64,
    /// What is left of the overflow area.
    overflow_bytes: u64,
}

impl Limits {
    pub(crate) fn new(
        superblock: &Superblock,
        settings: &Settings,
        max_file_bytes: u64,
    ) -> Result<Self, OpenError> {
        let &Settings { capacity_bytes, max_shadows, max_objects, .. } = settings;
        let file_bytes = SPARSE_BYTES.max(capacity_bytes.saturating_mul(2)).min(max_file_bytes);
        let device_bytes = superblock.fixed_bytes.unwrap_or(file_bytes);
        let end = u32::try_from(device_bytes / OBJECT_BYTES).unwrap_or(u32::MAX).min(MAX_EXTENTS);
        let max_objects = max_objects.min(u64::from(end) * 8);
        let manifest_bytes =
            max_objects * MANIFEST_BYTES_PER_OBJECT + 4 * u64::from(superblock.backlog_pages) * PAGE;
        let manifest_extents = 12 + manifest_bytes / OBJECT_BYTES;
        let table_extents = 1 + u64::from(end) / 64;
        let overhead =
            (u64::from(superblock.first_extent()) + manifest_extents + table_extents) * OBJECT_BYTES;
        let needed = overhead + 4 * OBJECT_BYTES;
        if device_bytes < needed {
            return Err(OpenError::TooSmall { found: device_bytes, needed });
        }
        Ok(Self {
            capacity_bytes: capacity_bytes.min(u64::from(end) * OBJECT_BYTES - overhead),
            file_system_bytes: u64::MAX,
            shortage: None,
            has_written: false,
            sparse: superblock.fixed_bytes.is_none(),
            max_objects,
            max_shadows,
            wal_bytes: (superblock.wal_area(0).end - superblock.wal_area(0).start) * PAGE,
            extents: superblock.first_extent()..end,
            manifest_extents,
        })
    }

    pub(crate) fn stored(&self, index: &Index) -> Amount {
        let objects = index.objects.len() as u64;
        self.amount(objects, (index.data_extents, index.data_blocks), (index.tables, index.table_pages))
    }

    /// The space that this many objects take, given their extents and blocks of data, and their tables and
    /// table pages.
    pub(crate) fn amount(
        &self,
        objects: u64,
        (data_extents, blocks): (u64, u64),
        (tables, table_pages): (u64, u64),
    ) -> Amount {
        let (data_bytes, metadata_bytes) = if self.sparse {
            (blocks * PAGE, table_pages * PAGE + objects * MANIFEST_BYTES_PER_OBJECT)
        } else {
            // The manifest's extents are kept back from the start.
            (data_extents * OBJECT_BYTES, tables * u64::from(TABLE_PAGES) * PAGE)
        };
        Amount { data_bytes, metadata_bytes, objects, data_extents, tables }
    }

    /// The most data that fits beside the metadata that the store has.
    pub(crate) fn capacity_bytes(&self, stored: Amount) -> u64 {
        let for_data =
            |limit| self.ceiling(limit).saturating_sub(self.level(limit, Amount { data_bytes: 0, ..stored }));
        for_data(Limit::Capacity).min(for_data(Limit::FileSystem))
    }

    pub(crate) fn fill(&self, stored: Amount) -> Utilization {
        let [capacity, file_system, objects, extents] = LIMITS.map(|limit| {
            let (level, ceiling) = (self.level(limit, stored), self.ceiling(limit));
            if level >= ceiling {
                return 100;
            }
            (u128::from(level) * 100).div_ceil(ceiling.into()).try_into().expect("it is a percentage")
        });
        Utilization { capacity, file_system, objects, extents }
    }

    /// Whether a write may add this much to what is taken. A limit to which it adds nothing never refuses it.
    pub(crate) fn admits(&self, taken: Amount, added: Amount, reserve_access: ReserveAccess) -> bool {
        let usable = |limit| match reserve_access {
            // A discard over a snapshot adds metadata alone, and must work when data is refused.
            ReserveAccess::Ordinary if added.data_bytes == 0 => self.leaving_quarters(limit, 3),
            ReserveAccess::HalfReserveForMetadata if added.data_bytes == 0 => self.leaving_quarters(limit, 2),
            _ => self.usable(limit, reserve_access),
        };
        LIMITS.into_iter().all(|limit| {
            let after = self.level(limit, taken + added);
            after == self.level(limit, taken)
                || after <= usable(limit)
                || (limit == Limit::FileSystem && self.overflow_area_covers(taken, added, reserve_access))
        })
    }

    /// Whether a write may add this much for a moment. It may take the whole reserve, and pass the capacity, which is
    /// only a setting.
    pub(crate) fn admits_loan(&self, taken: Amount, added: Amount) -> bool {
        [Limit::FileSystem, Limit::Objects, Limit::Extents].into_iter().all(|limit| {
            self.level(limit, taken + added) <= self.level(limit, taken).max(self.ceiling(limit))
        })
    }

    /// How much more data fits. An object or an extent that is left counts as a whole object's data.
    pub(crate) fn free_bytes(&self, taken: Amount, reserve_access: ReserveAccess) -> u64 {
        let [capacity, file_system, objects, extents] =
            LIMITS.map(|limit| self.usable(limit, reserve_access).saturating_sub(self.level(limit, taken)));
        capacity.min(file_system).min(objects.min(extents) * OBJECT_BYTES)
    }

    /// How much of the reserve is taken, in the limit that has lost most of its own, and in the units of
    /// [`Self::free_bytes`].
    pub(crate) fn reserve_in_use(&self, stored: Amount) -> u64 {
        let [capacity, file_system, objects, extents] = LIMITS.map(|limit| {
            self.level(limit, stored).saturating_sub(self.usable(limit, ReserveAccess::Ordinary))
        });
        capacity.max(file_system).max(objects.max(extents) * OBJECT_BYTES)
    }

    pub(crate) fn set_file_system_space(
        &mut self,
        stored: Amount,
        FileSystemSpace { free_bytes, overflow_bytes }: FileSystemSpace,
    ) {
        if !self.sparse {
            return;
        }
        let owed = self.owed_bytes(stored.data_bytes.saturating_add(free_bytes));
        let level = self.level(Limit::FileSystem, stored);
        if free_bytes > owed {
            (self.file_system_bytes, self.shortage) = (level.saturating_add(free_bytes - owed), None);
            return;
        }
        // The rest of what is owed is kept for the long segments that were open when the shortage began. A store that
        // has just started has none. Nor does it know what it deleted before, so it may take whatever is free.
        let level_bytes = if self.has_written { level } else { u64::MAX };
        let first = Shortage { metadata_bytes: stored.metadata_bytes, level_bytes, overflow_bytes };
        let shortage = Shortage { overflow_bytes, ..self.shortage.unwrap_or(first) };
        // The store may refill what it has deleted since, if that is still free. Otherwise removing a disk
        // that is smaller than the write-ahead log would make no space.
        let deleted = shortage.level_bytes.saturating_sub(level);
        self.file_system_bytes = level + deleted.min(free_bytes.saturating_sub(LOW_SPACE_OWED_BYTES));
        self.shortage = Some(shortage);
    }

    /// Whether the file system is low on space. The store must then allocate as few new pages as it can,
    /// because they may have to come from the overflow area.
    pub(crate) fn is_low_on_space(&self) -> bool {
        self.shortage.is_some()
    }

    /// The size that the overflow area should have: enough to finish the accepted writes, and to delete, if
    /// another program fills the file system. It grows with the data, so that a small store does not take
    /// hundreds of mebibytes.
    pub(crate) fn overflow_bytes(&self, stored: Amount) -> u64 {
        if !self.sparse {
            return 0;
        }
        let backlog = self.owed_bytes(stored.data_bytes).min(stored.data_bytes / 64);
        let compaction = stored.objects * MANIFEST_BYTES_PER_OBJECT / 2;
        MIN_OVERFLOW_BYTES + (backlog + compaction) / OVERFLOW_STEP_BYTES * OVERFLOW_STEP_BYTES
    }

    /// Whether the file system is full, and the overflow area is down to the quarter that is kept for
    /// removals.
    pub(crate) fn is_overflow_area_low(&self, stored: Amount) -> bool {
        self.shortage.is_some_and(|shortage| shortage.overflow_bytes < self.overflow_bytes(stored) / 4)
    }

    /// How many extents shadows may have.
    pub(crate) fn shadows(&self) -> u64 {
        if self.is_low_on_space() {
            0
        } else {
            self.shadows_beside(self.capacity_bytes.min(self.file_system_bytes))
        }
    }

    fn shadows_beside(&self, data_bytes: u64) -> u64 {
        self.max_shadows.min(data_bytes.div_ceil(16 * OBJECT_BYTES))
    }

    /// The space that the store may yet take without accepting more data: both areas of the write-ahead log,
    /// as much again for checkpointing what they hold, and the shadows.
    fn owed_bytes(&self, data_bytes: u64) -> u64 {
        4 * self.wal_bytes + self.shadows_beside(data_bytes) * OBJECT_BYTES
    }

    /// When the file system is full, the reserve is gone too. Discards and reads must still store their
    /// stamps, so metadata may take up to half of the overflow area, and discards up to half of that. A
    /// quarter stays for removals.
    fn overflow_area_covers(&self, taken: Amount, added: Amount, reserve_access: ReserveAccess) -> bool {
        let Some(shortage) = self.shortage else { return false };
        let wanted = self.overflow_bytes(taken);
        let share = match reserve_access {
            ReserveAccess::Backfill => return false,
            ReserveAccess::Ordinary => wanted / 4,
            _ => wanted / 2,
        };
        added.data_bytes == 0
            && !self.is_overflow_area_low(taken)
            && (taken + added).metadata_bytes <= shortage.metadata_bytes + share
    }

    fn level(&self, limit: Limit, amount: Amount) -> u64 {
        let uncharged = (self.capacity_bytes / 64).max(MIN_METADATA_BYTES);
        match limit {
            Limit::Capacity => amount.data_bytes + amount.metadata_bytes.saturating_sub(uncharged),
            Limit::FileSystem => amount.data_bytes + amount.metadata_bytes,
            Limit::Objects => amount.objects,
            Limit::Extents => amount.data_extents + amount.tables.div_ceil(EXTENT_TABLES.into()),
        }
    }

    fn ceiling(&self, limit: Limit) -> u64 {
        match limit {
            Limit::Capacity => self.capacity_bytes,
            Limit::FileSystem => self.file_system_bytes,
            Limit::Objects => self.max_objects,
            Limit::Extents => self.extents.len() as u64 - self.manifest_extents,
        }
    }

    /// The level up to which a write with data may fill the limit.
    fn usable(&self, limit: Limit, reserve_access: ReserveAccess) -> u64 {
        match reserve_access {
            ReserveAccess::Backfill => {
                let share =
                    u128::from(self.ceiling(limit)) * u128::from(ReserveAccess::MAX_BACKFILL_PERCENT) / 100;
                self.leaving_quarters(limit, 4).min(share.try_into().expect("it is less than the ceiling"))
            }
            ReserveAccess::Ordinary | ReserveAccess::HalfReserveForMetadata => {
                self.leaving_quarters(limit, 4)
            }
            ReserveAccess::HalfReserve => self.leaving_quarters(limit, 2),
            ReserveAccess::WholeReserve => self.leaving_quarters(limit, 0),
        }
    }

    /// The level of the limit that leaves this many quarters of the reserve.
    fn leaving_quarters(&self, limit: Limit, kept_quarters: u64) -> u64 {
        let min = match limit {
            Limit::Capacity | Limit::FileSystem => self.amount(0, (1, 1), (0, 0)).data_bytes,
            Limit::Objects | Limit::Extents => 0,
        };
        let reserve = (self.ceiling(limit) / 32).max(min);
        self.ceiling(limit).saturating_sub(reserve * kept_quarters / 4)
    }
}

impl Amount {
    /// Caps each part at the equivalent of this many bytes, as [`Limits::free_bytes`] counts them.
    pub(crate) fn at_most(self, bytes: u64) -> Self {
        let count = bytes.div_ceil(OBJECT_BYTES);
        let max = Self {
            data_bytes: bytes,
            metadata_bytes: bytes,
            objects: count,
            data_extents: count,
            tables: count,
        };
        self.combine(max, u64::min)
    }

    fn combine(self, other: Self, with: impl Fn(u64, u64) -> u64) -> Self {
        Self {
            data_bytes: with(self.data_bytes, other.data_bytes),
            metadata_bytes: with(self.metadata_bytes, other.metadata_bytes),
            objects: with(self.objects, other.objects),
            data_extents: with(self.data_extents, other.data_extents),
            tables: with(self.tables, other.tables),
        }
    }
}

impl Add for Amount {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.combine(other, u64::add)
    }
}

impl Sub for Amount {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.combine(other, u64::sub)
    }
}
