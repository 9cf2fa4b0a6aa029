//! Gives a device the journal of a full store, without its data or its leaves. That shows how long a huge drive takes to
//! start, and how much memory it needs, on a machine that has no such drive.
//!
//! It is the worst case with seven snapshots: every block lies by itself, every layer has every object, and each write
//! since the oldest image was to a random block and had a leaf flushed for it alone.

use std::ops::Range;

use paddock_store_api::{Device, OpenError};
use paddock_types::{
    Content, Digest, Generation, LayerId, OBJECT_BLOCKS, ObjectId, ObjectIndex, SlotId, Stamp, Tag, Version,
};
use xxhash_rust::xxh3::xxh3_64;

use super::state::State;
use super::upkeep::Checkpoints;
use super::{Settings, open};
use crate::allocator::{Allocator, WORD_PAGES};
use crate::format::Page;
use crate::index::change::{Change, Image};
use crate::index::group::{Entry, GROUP_BLOCKS, Group, Key, PARTS};
use crate::index::leaf::Leaf;
use crate::index::{Object, Standing};

/// A drive's share in a cluster of 600.
const SLOTS: u32 = 1300;
const LAYERS: u64 = 8;
/// The blocks of an object in each layer above the first: 3% are overwritten in a day.
const DAILY_BLOCKS: u16 = 31;
/// An object's groups in all layers fill this many leaves.
const LEAVES_PER_OBJECT: u8 = 8;

/// Formats a blank block device. The store on it starts, but none of its blocks can be read.
pub fn write_dummy(device: &mut dyn Device, settings: &Settings) -> Result<(), OpenError> {
    let (state, checkpoints) = open::open(device, settings)?;
    let cipher = state.superblock.cipher();
    let device = &mut cipher.over(device);
    // The first and the last pages are left to the journal.
    let pages = state.allocator.pages();
    let used = pages / 40 / WORD_PAGES * WORD_PAGES..pages - pages / 40;
    let objects =
        (used.end - used.start) / (u64::from(OBJECT_BLOCKS) + (LAYERS - 1) * u64::from(DAILY_BLOCKS));
    let disks = u32::try_from(objects / u64::from(SLOTS)).expect("no device is that large").max(1);
    let mut dummy = Dummy { state, checkpoints, used, disks, count: 0, flushed: Key::default() };
    dummy.fill();
    while dummy.state.map.index.totals().delta_bytes + 1024 < settings.delta_bytes {
        let (key, delta) = dummy.delta();
        dummy.state.map.index.apply(&Change::Delta(key, delta));
    }
    // The journal is to begin with the images of the objects, so that a start can skip few of their changes.
    let end = dummy.checkpoints.progress().a_lap_later();
    while dummy.checkpoints.progress() < end {
        (0..1000).for_each(|_| dummy.write(settings.delta_bytes));
        dummy.checkpoint(device)?;
    }
    dummy.checkpoints.request();
    dummy.checkpoint(device)
}

struct Dummy {
    state: State,
    checkpoints: Checkpoints,
    used: Range<Page>,
    /// Each slot has one object of this many disks.
    disks: u32,
    count: u64,
    /// Flushes go round the keys.
    flushed: Key,
}

impl Dummy {
    /// The sweep records all this later.
    fn fill(&mut self) {
        let words = 0..self.used.end / WORD_PAGES;
        let taken = words.map(|word| if self.used.contains(&(word * WORD_PAGES)) { u64::MAX } else { 0 });
        let State { allocator, superblock, log, .. } = &mut self.state;
        *allocator = Allocator::new(taken.collect(), superblock.first_free_page()..allocator.pages());
        log.journal_pages().for_each(|page| allocator.hold(page..page + 1));
        for slot in 0..SLOTS {
            let (mut objects, mut leaves) = (Vec::new(), Vec::new());
            for disk in 0..self.disks {
                objects.extend((0..LAYERS).map(|layer| (object_id(slot, disk, layer), self.object(layer))));
                let parts = (0..PARTS).step_by((PARTS / LEAVES_PER_OBJECT).into());
                leaves.extend(parts.map(|part| (Key::new(object_id(slot, disk, 0), part), self.leaf())));
            }
            leaves.sort_unstable_by_key(|&(first, _)| first);
            let index = &mut self.state.map.index;
            index.apply(&Change::Objects(Image { from: objects[0].0, to: None, items: objects }.into()));
            index.apply(&Change::Leaves(Image { from: leaves[0].0, to: None, items: leaves }.into()));
        }
    }

    /// Records what a write does, and what a flush does. Each frees pages and takes the same again.
    fn write(&mut self, delta_bytes: u64) {
        let ((key, delta), page) = (self.delta(), self.page());
        let object = Change::Object(key.object(), self.object(LAYERS - 1));
        self.record(vec![Change::Delta(key, delta), object], &[page]);
        let (totals, deltas) = (self.state.map.index.totals(), self.state.map.index.deltas());
        let mut next = deltas.range(self.flushed..).chain(deltas);
        let Some((&key, _)) = next.next().filter(|_| totals.delta_bytes > delta_bytes) else { return };
        self.flushed = key;
        let (first, _) = self.state.map.index.leaf_of(key).expect("each object has leaves");
        let (keys, leaf) = (self.state.map.index.keys_of_leaf(first), self.leaf());
        let leaves =
            Change::Leaves(Image { from: first, to: Some(keys.end), items: vec![(first, leaf)] }.into());
        self.record(vec![leaves, Change::Flushed(key)], &leaf.pages());
    }

    fn delta(&mut self) -> (Key, Group) {
        let key =
            Key::new(object_id(self.below(SLOTS), self.below(self.disks), LAYERS - 1), self.below(PARTS));
        let stamp = Stamp { generation: Generation(1 << 20), sequence: self.count };
        let stored = Version { stamp, tag: Tag(self.random()), content: Content::Data };
        let entry = Entry { stored, page: Some(self.page()), mark: None };
        (key, Group::encode(self.below(GROUP_BLOCKS).into(), &[Some(entry)]))
    }

    fn record(&mut self, mut changes: Vec<Change>, pages: &[Page]) {
        changes.extend(pages.iter().flat_map(|&page| [Change::Free(page, 1), Change::Take(page, 1)]));
        changes.iter().for_each(|change| self.state.map.index.apply(change));
        let record = self.state.encode(&changes);
        self.state.log.note(&record);
    }

    /// Lets the sweep go on, and carries a checkpoint out if one is due.
    fn checkpoint(&mut self, device: &mut dyn Device) -> Result<(), OpenError> {
        self.checkpoints.advance(&mut self.state);
        while let Some((job, action)) = self.state.log.poll_background_io() {
            device.perform(&action)?;
            self.state.log.complete(job);
        }
        self.checkpoints.poll_covered(&mut self.state);
        Ok(())
    }

    fn object(&mut self, layer: u64) -> Object {
        let digest = Digest::from_bits(u128::from(self.random()) << 64 | u128::from(self.random()));
        let (pages, parts) = match layer {
            0 => (OBJECT_BLOCKS, u16::MAX),
            _ => (DAILY_BLOCKS, self.below(u16::MAX) + 1),
        };
        Object { digest, pages, parts, standing: Standing::Sound }
    }

    fn leaf(&mut self) -> Leaf {
        Leaf::new([self.page(), self.page()], self.random(), 0)
    }

    fn page(&mut self) -> Page {
        self.used.start + self.below(self.used.end - self.used.start - WORD_PAGES)
    }

    fn below<T: Into<u64> + TryFrom<u64>>(&mut self, end: T) -> T {
        T::try_from(self.random() % end.into()).ok().expect("it is below a number of its type")
    }

    fn random(&mut self) -> u64 {
        self.count += 1;
        xxh3_64(&self.count.to_le_bytes())
    }
}

/// The disks have 1 TiB each, and the cluster has made some millions of layers.
fn object_id(slot: u32, disk: u32, layer: u64) -> ObjectId {
    let index = ObjectIndex((slot + disk * SLOTS).wrapping_mul(0x9E37_79B1) >> 14);
    ObjectId { slot: SlotId(slot * 200), layer: LayerId((u64::from(disk) * LAYERS + layer) * 500), index }
}
