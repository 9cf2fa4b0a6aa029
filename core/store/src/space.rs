//! The allocator of extents and tables.
//!
//! Its state is not stored, because it follows from the index. A place is reused only after the checkpoint
//! that frees it, because until then recovery could replay an old write into it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use paddock_store_api::OpenError;
use paddock_types::Time;

use crate::layout::{EXTENT_PAGES, EXTENT_TABLES, Extent, Place, Table};
use crate::limits::Limits;
use crate::validate::require;

#[derive(Debug)]
pub(crate) struct Space {
    pub(crate) limits: Limits,
    /// Extents that have never been used. The lowest goes first, so a file grows only as needed.
    untouched: Range<u32>,
    free_extents: BTreeSet<Extent>,
    free_tables: BTreeSet<Table>,
    /// How many tables are taken, in each extent of tables.
    table_counts: BTreeMap<Extent, usize>,
    /// Freed for good, but not yet discarded.
    to_discard: VecDeque<Place>,
    discarding: usize,
    /// Free extents that are kept allocated for the next shadow. A file system takes about as long to
    /// allocate new space as to write the data a second time, which would cancel the shadow's benefit.
    spares: Vec<Extent>,
    /// How many extents have gone to shadows, and have not come back as spares.
    lent: u64,
    demand: Demand,
}

/// When a shadow last wanted an extent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Demand {
    Now,
    At(Time),
    /// Spare extents are discarded like any other free extent.
    LongAgo,
}

impl Space {
    /// Fails if a place is taken twice.
    pub(crate) fn new(limits: Limits, taken: impl Iterator<Item = Place>) -> Result<Self, OpenError> {
        let (mut extents, mut tables) = (Vec::new(), Vec::new());
        let mut lent = 0;
        for place in taken {
            lent += u64::from(matches!(place, Place::Spare(_)));
            match place {
                Place::Extent(extent) | Place::Spare(extent) => extents.push(extent),
                Place::Table(table) => tables.push(table),
            }
        }
        tables.sort_unstable();
        require(tables.is_sorted_by(|a, b| a < b))?;
        let (mut table_counts, mut free_tables) = (BTreeMap::new(), BTreeSet::new());
        for taken in tables.chunk_by(|a, b| a.extent() == b.extent()) {
            table_counts.insert(taken[0].extent(), taken.len());
            free_tables.extend(missing(taken[0].extent().tables(), taken));
        }
        extents.extend(table_counts.keys());
        extents.sort_unstable();
        require(extents.is_sorted_by(|a, b| a < b))?;
        // The end may have been further on when the last extent was taken.
        let first_untouched = extents.last().map_or(limits.extents.start, |last| last.number() + 1);
        let untouched = first_untouched..limits.extents.end.max(first_untouched);
        let free_extents =
            missing((limits.extents.start..untouched.start).map(Extent::new), &extents).collect();
        Ok(Self {
            limits,
            untouched,
            free_extents,
            free_tables,
            table_counts,
            to_discard: VecDeque::new(),
            discarding: 0,
            spares: Vec::new(),
            lent,
            demand: Demand::LongAgo,
        })
    }

    /// No extent is in two of the lists, which could give it to two users.
    pub(crate) fn check_invariants(&self) {
        let is_touched = |extent: &Extent| extent.number() < self.untouched.start;
        assert!(self.free_extents.last().is_none_or(is_touched), "an extent is both free and untouched");
        for extent in self.spares.iter().chain(self.table_counts.keys()) {
            assert!(
                is_touched(extent) && !self.free_extents.contains(extent),
                "{extent:?} is taken and free"
            );
        }
        let tables = self.table_counts.values().sum::<usize>() + self.free_tables.len();
        assert_eq!(
            tables,
            self.table_counts.len() * EXTENT_TABLES as usize,
            "a table is neither taken nor free"
        );
    }

    /// Whether an extent and a table, as asked for, can be allocated without using what is kept for the
    /// manifest.
    pub(crate) fn has(&self, extent: bool, table: bool) -> bool {
        let wanted = u64::from(extent) + u64::from(table && self.free_tables.is_empty());
        let free = (self.free_extents.len() + self.untouched.len() + self.spares.len()) as u64;
        wanted <= free.saturating_sub(self.limits.manifest_extents)
    }

    pub(crate) fn take_extent(&mut self) -> Extent {
        let extent = self.free_extents.pop_first().or_else(|| self.untouched.next().map(Extent::new));
        extent.or_else(|| self.spares.pop()).expect("space is checked or kept back before it is taken")
    }

    /// An extent for a shadow, if one can be spared. A [`Place::Spare`] must come back for it.
    pub(crate) fn lend(&mut self) -> Option<Extent> {
        if self.lent >= self.limits.shadows() || !self.has(true, true) {
            return None;
        }
        (self.lent, self.demand) = (self.lent + 1, Demand::Now);
        Some(self.spares.pop().unwrap_or_else(|| self.take_extent()))
    }

    pub(crate) fn keeps_spares(&self) -> bool {
        self.demand != Demand::LongAgo
    }

    /// Discards the spare extents once no shadow has wanted one for `idle_timeout`.
    pub(crate) fn expire(&mut self, now: Time, idle_timeout: Duration) {
        match self.demand {
            Demand::Now => self.demand = Demand::At(now),
            Demand::At(then) if then + idle_timeout <= now => self.give_up_spares(),
            Demand::At(_) | Demand::LongAgo => {}
        }
    }

    pub(crate) fn give_up_spares(&mut self) {
        self.demand = Demand::LongAgo;
        self.to_discard.extend(self.spares.drain(..).map(Place::Extent));
    }

    pub(crate) fn take_table(&mut self) -> Table {
        if self.free_tables.is_empty() {
            let extent = self.take_extent();
            self.free_tables.extend(extent.tables());
        }
        let table = self.free_tables.pop_first().expect("an extent holds tables");
        *self.table_counts.entry(table.extent()).or_default() += 1;
        table
    }

    /// Takes back places that no recovery will touch again.
    pub(crate) fn release(&mut self, places: Vec<Place>) {
        for place in places {
            self.lent -= u64::from(matches!(place, Place::Spare(_)));
            match place {
                Place::Spare(extent) if self.keeps_spares() => self.spares.push(extent),
                _ => self.to_discard.push_back(place),
            }
        }
    }

    /// Whether places are on their way back, or will be once the shadows are aborted.
    pub(crate) fn expects_more(&self) -> bool {
        self.lent > 0 || self.discarding > 0 || !self.to_discard.is_empty()
    }

    /// One at a time: a discard is slow, and a file system may hold up writes while it runs.
    pub(crate) fn next_discard(&mut self) -> Option<Place> {
        let place = if self.discarding == 0 { self.to_discard.pop_front()? } else { return None };
        self.discarding += 1;
        Some(place)
    }

    pub(crate) fn discarded(&mut self, place: Place) {
        self.discarding -= 1;
        match place {
            Place::Extent(extent) | Place::Spare(extent) => _ = self.free_extents.insert(extent),
            Place::Table(table) => self.free_table(table),
        }
    }

    fn free_table(&mut self, table: Table) {
        let extent = table.extent();
        let count = self.table_counts.get_mut(&extent).expect("the table was taken");
        *count -= 1;
        self.free_tables.insert(table);
        if *count == 0 {
            self.table_counts.remove(&extent);
            for table in extent.tables() {
                self.free_tables.remove(&table);
            }
            self.free_extents.insert(extent);
        }
    }

    /// The pages of all free extents, in as few runs as can be.
    pub(crate) fn free_runs(&self) -> Vec<Range<u64>> {
        let rest =
            u64::from(self.untouched.start) * EXTENT_PAGES..u64::from(self.untouched.end) * EXTENT_PAGES;
        let mut runs: Vec<Range<u64>> = Vec::new();
        for pages in self.free_extents.iter().map(|extent| extent.pages()).chain([rest]) {
            match runs.last_mut() {
                Some(run) if run.end == pages.start => run.end = pages.end,
                _ => runs.push(pages),
            }
        }
        runs
    }
}

/// The members of `all` that are not in `taken`. Both ascend.
fn missing<T: PartialEq>(all: impl Iterator<Item = T>, taken: &[T]) -> impl Iterator<Item = T> {
    let mut taken = taken.iter().peekable();
    all.filter(move |member| taken.next_if_eq(&member).is_none())
}
