//! Cuts the power, or kills the process, at every kind of step, on files that keep only some of what was not
//! synced.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::io;
use std::rc::Rc;

use fastrand::Rng;
use paddock_store_api::Outcome;

use super::medium::{Medium, PAGE, PAGE_BYTES, Page};
use super::table::{GROUP_BYTES, copies_of};
use super::{Overflow, SECTOR_BYTES, is_no_space};

const SECTORS: usize = PAGE_BYTES / SECTOR_BYTES;
const PAGES: u64 = 24;

/// The versions of each page since the last sync, the durable one first. `None` is a hole.
type History = BTreeMap<u64, Vec<Option<Page>>>;

#[derive(Clone, Default)]
struct Volatile {
    pages: Rc<RefCell<History>>,
    /// How many more changes and syncs the two files take before the crash.
    fuse: Rc<Cell<u64>>,
    /// How many more holes can be filled.
    free_pages: Rc<Cell<u64>>,
}

impl Volatile {
    fn step(&self) -> io::Result<()> {
        self.fuse.set(self.fuse.get().checked_sub(1).ok_or_else(|| io::Error::other("crash"))?);
        Ok(())
    }

    fn current(&self, offset: u64) -> Option<Page> {
        self.pages.borrow().get(&offset)?.last()?.clone()
    }

    fn push(&self, offset: u64, page: Option<Page>) {
        self.pages.borrow_mut().entry(offset).or_insert_with(|| vec![None]).push(page);
    }

    fn lose_power(&self, rng: &mut Rng) {
        for versions in self.pages.borrow_mut().values_mut() {
            let mut kept = rng.choice(&*versions).unwrap().clone();
            if let Some(page) = &mut kept {
                for (index, sector) in page.0.chunks_mut(SECTOR_BYTES).enumerate() {
                    let from = rng.choice(&*versions).unwrap().as_ref().unwrap_or(&Page::ZERO);
                    sector.copy_from_slice(&from.0[index * SECTOR_BYTES..][..SECTOR_BYTES]);
                }
            }
            *versions = vec![kept];
        }
    }
}

impl Medium for Volatile {
    fn read_page(&self, offset: u64) -> io::Result<Option<Page>> {
        Ok(Some(self.current(offset).unwrap_or(Page::ZERO)))
    }

    fn write_page(&self, offset: u64, page: &Page) -> io::Result<()> {
        self.step()?;
        if self.current(offset).is_none() {
            self.free_pages.set(self.free_pages.get().checked_sub(1).ok_or(io::ErrorKind::StorageFull)?);
        }
        self.push(offset, Some(page.clone()));
        Ok(())
    }

    fn punch_page(&self, offset: u64) -> io::Result<()> {
        self.step().map(|()| self.push(offset, None))
    }

    fn allocate(&self, _: u64, _: u64) -> io::Result<()> {
        Err(io::ErrorKind::StorageFull.into())
    }

    fn truncate(&self, _: u64) -> io::Result<()> {
        panic!("the overflow area gave space back")
    }

    fn sync(&self) -> io::Result<()> {
        self.step()?;
        self.pages.borrow_mut().values_mut().for_each(|versions| _ = versions.drain(..versions.len() - 1));
        Ok(())
    }

    fn length(&self) -> io::Result<u64> {
        Ok(GROUP_BYTES)
    }

    fn has_holes(&self) -> io::Result<bool> {
        Ok(false)
    }
}

/// A store's file, an overflow file, and what their user may expect of them.
struct Bench {
    store: Volatile,
    area: Volatile,
    /// For each page that is not discarded: the labels that each of its sectors may have after a power cut.
    allowed: BTreeMap<u64, [Vec<u64>; SECTORS]>,
    /// Each page's labels when it was last written or recovered.
    current: BTreeMap<u64, [u64; SECTORS]>,
    last_label: u64,
}

fn page_of(label: u64) -> Vec<u8> {
    label.to_le_bytes().repeat(PAGE_BYTES / 8)
}

fn labels(bytes: &[u8]) -> [u64; SECTORS] {
    std::array::from_fn(|sector| u64::from_le_bytes(*bytes[sector * SECTOR_BYTES..].first_chunk().unwrap()))
}

impl Bench {
    fn new() -> Self {
        let store = Volatile::default();
        let area = Volatile { fuse: Rc::clone(&store.fuse), ..Volatile::default() };
        store.fuse.set(u64::MAX);
        area.free_pages.set(u64::MAX);
        let allowed = (0..PAGES).map(|page| (page * PAGE, std::array::from_fn(|_| vec![0]))).collect();
        Self { store, area, allowed, current: BTreeMap::new(), last_label: 0 }
    }

    fn load(&self) -> Overflow<Volatile> {
        Overflow::load(self.area.clone(), &self.store).unwrap()
    }

    fn read(&self, overflow: &Overflow<Volatile>, offset: u64) -> [u64; SECTORS] {
        let Ok(Outcome::Read(bytes)) = overflow.read(&self.store, offset, PAGE_BYTES) else { panic!() };
        labels(&bytes)
    }

    fn synced(&mut self) {
        let only = |labels: &[u64; SECTORS]| labels.map(|label| vec![label]);
        self.allowed = self.current.iter().map(|(&offset, labels)| (offset, only(labels))).collect();
    }

    /// Starts, checks what has survived, and works until the crash.
    fn run(&mut self, rng: &mut Rng) -> io::Result<()> {
        let mut overflow = self.load();
        self.current.clear();
        for (&offset, allowed) in &self.allowed {
            let found = self.read(&overflow, offset);
            let is_allowed = found.iter().zip(allowed).all(|(label, allowed)| allowed.contains(label));
            assert!(is_allowed, "offset {offset} has {found:?}, and may have {allowed:?}");
            self.current.insert(offset, found);
        }
        overflow.recover(&self.store)?;
        self.synced();
        loop {
            self.act(&mut overflow, rng)?;
            let offset = rng.u64(..PAGES) * PAGE;
            assert!(self.current.get(&offset).is_none_or(|labels| *labels == self.read(&overflow, offset)));
        }
    }

    fn act(&mut self, overflow: &mut Overflow<Volatile>, rng: &mut Rng) -> io::Result<()> {
        let offset = rng.u64(..PAGES) * PAGE;
        match rng.u8(..16) {
            0..7 => {
                self.last_label += 1;
                let label = self.last_label;
                self.allowed.get_mut(&offset).into_iter().flatten().for_each(|labels| labels.push(label));
                // As if the search had come segment, so that a cell is reused as soon as that is allowed.
                overflow.cursor = 0;
                overflow.write(&self.store, offset, &page_of(label))?;
                self.current.insert(offset, [label; SECTORS]);
            }
            7..10 => {
                self.allowed.remove(&offset);
                self.current.remove(&offset);
                overflow.discard(offset..offset + PAGE);
                self.store.punch_page(offset)?;
            }
            10..13 => {
                overflow.sync(&self.store)?;
                self.store.sync()?;
                self.synced();
                // Without the overflow file a page must be right or zeroes, and never an older version.
                for (&offset, &wanted) in &self.current {
                    let in_store = labels(&self.store.current(offset).unwrap_or(Page::ZERO).0);
                    assert!(
                        in_store == wanted || in_store == [0; SECTORS],
                        "{in_store:?} lies under {wanted:?}"
                    );
                }
            }
            13 => self.store.free_pages.set(rng.u64(..4)),
            _ => _ = overflow.copy_back(&self.store, rng.usize(1..4))?,
        }
        Ok(())
    }
}

#[test]
fn a_crash_at_any_step_keeps_what_was_synced_and_leaves_every_other_sector_old_or_new() {
    for seed in 0..300 {
        let (mut bench, mut rng) = (Bench::new(), Rng::with_seed(seed));
        for _ in 0..40 {
            let max_steps = if rng.bool() { 10 } else { 100 };
            bench.store.fuse.set(rng.u64(..max_steps));
            assert_eq!(bench.run(&mut rng).unwrap_err().to_string(), "crash");
            // Otherwise only the process has died, and the page cache keeps what it wrote.
            if rng.bool() {
                bench.store.lose_power(&mut rng);
                bench.area.lose_power(&mut rng);
            }
        }
    }
}

#[test]
fn a_full_area_refuses_a_new_page_until_a_discard_has_been_synced() {
    let bench = Bench::new();
    let (mut overflow, store) = (bench.load(), &bench.store);
    overflow.write(store, 0, &page_of(1).repeat(256)).unwrap();
    overflow.write(store, 0, &page_of(2)).unwrap();
    overflow.discard(PAGE..2 * PAGE);
    assert!(is_no_space(&overflow.write(store, 999 * PAGE, &page_of(3)).unwrap_err()));
    overflow.sync(store).unwrap();
    assert_eq!(overflow.free_bytes(), PAGE);
    overflow.write(store, 999 * PAGE, &page_of(3)).unwrap();
}

#[test]
fn an_old_copy_of_the_overflow_file_hides_no_newer_page() {
    let bench = Bench::new();
    let (mut overflow, store) = (bench.load(), &bench.store);
    overflow.write(store, 0, &page_of(1)).unwrap();
    overflow.sync(store).unwrap();
    let old = bench.area.pages.borrow().clone();
    store.free_pages.set(1);
    assert!(overflow.copy_back(store, 1).unwrap() && !overflow.is_in_use());
    overflow.write(store, 0, &page_of(2)).unwrap();
    bench.area.pages.replace(old);
    assert_eq!(bench.read(&bench.load(), 0), [2; SECTORS]);
}

#[test]
fn an_entry_survives_rot_in_one_copy_and_shows_its_cell_under_no_offset_if_both_rot() {
    for bit in 0..128 {
        let bench = Bench::new();
        let mut overflow = bench.load();
        overflow.write(&bench.store, PAGE, &page_of(1)).unwrap();
        overflow.sync(&bench.store).unwrap();
        let flip = |position| {
            let mut table = bench.area.current(position).unwrap();
            table.0[bit / 8] ^= 1 << (bit % 8);
            bench.area.push(position, Some(table));
        };
        for position in copies_of(0) {
            flip(position);
            assert_eq!(bench.read(&bench.load(), PAGE), [1; SECTORS]);
            flip(position);
        }
        copies_of(0).into_iter().for_each(flip);
        assert!(!bench.load().is_in_use());
    }
}
