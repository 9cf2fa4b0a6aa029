//! Checks what recovery has decoded, before anything is computed from it.
//!
//! A valid checksum shows who wrote a frame, and not that the frame makes sense. A store with a frame that
//! does not is refused, where it would otherwise end every start with a panic.

use std::ops::Range;

use paddock_store_api::OpenError;
use paddock_types::{Content, OBJECT_BLOCKS, OBJECT_BYTES};

use crate::checkpoint::CheckpointRecord;
use crate::commit::{Commit, Item, Verdict, Written};
use crate::index::{Change, Record};
use crate::layout::{EXTENT_PAGES, Extent, MAX_EXTENTS};
use crate::superblock::Superblock;
use crate::table::{Entry, part_of, parts_of};

/// No store comes near this many segments or commits, so counting on from it cannot overflow.
const MAX_COUNT: u64 = u64::MAX / 2;

pub(crate) fn require(condition: bool) -> Result<(), OpenError> {
    if condition { Ok(()) } else { Err(OpenError::Inconsistent) }
}

/// Each method says whether a structure is one that this store could have written.
#[derive(Debug)]
pub(crate) struct Validator {
    extents: Range<u32>,
}

impl Validator {
    pub(crate) fn new(superblock: &Superblock) -> Self {
        let end = superblock.fixed_bytes.and_then(|bytes| u32::try_from(bytes / OBJECT_BYTES).ok());
        Self { extents: superblock.first_extent()..end.unwrap_or(u32::MAX).min(MAX_EXTENTS) }
    }

    pub(crate) fn checkpoint_record(&self, record: &CheckpointRecord) -> bool {
        record.segment.max(record.sequence) < MAX_COUNT
            && record.location.is_valid()
            && record.location.extents.iter().all(|&extent| self.extent(extent))
            && record.shadows.iter().all(|shadow| {
                self.extent(shadow.base) && self.extent(shadow.extent) && shadow.blocks < OBJECT_BLOCKS
            })
            && record.kept.is_none_or(|kept| {
                kept.page < u64::from(self.extents.end) * EXTENT_PAGES
                    && kept.stray.is_none_or(|(_, block)| block < OBJECT_BLOCKS)
            })
    }

    pub(crate) fn commit(&self, commit: &Commit) -> bool {
        (1..MAX_COUNT).contains(&commit.header.sequence) && commit.items.iter().all(|item| self.item(item))
    }

    pub(crate) fn change(&self, change: &Change) -> bool {
        match *change {
            Change::Object(_, record) => self.record(record),
            Change::Remove(first, last) => first <= last,
            Change::Delta(delta) => delta.block < OBJECT_BLOCKS && is_valid(delta.entry),
            _ => true,
        }
    }

    fn item(&self, item: &Item) -> bool {
        match *item {
            Item::Change(ref change) => self.change(change),
            Item::Write(ref written) => self.written(written),
            Item::Shadowed(ref written, extent) => {
                self.written(written)
                    && self.extent(extent)
                    && matches!(written.runs[..], [run] if run.version.has_data())
            }
            Item::Verdict(Verdict { record, block, entry, .. }) => {
                self.record(record)
                    && block < OBJECT_BLOCKS
                    && record.page(part_of(block)).is_some()
                    && is_valid(entry)
            }
        }
    }

    fn written(&self, Written { record, runs, tags, .. }: &Written) -> bool {
        let with_data = runs.iter().filter(|run| run.version.has_data());
        self.record(*record)
            && runs.iter().all(|run| run.range.is_valid() && (!run.keeps_bytes || run.version.is_damaged()))
            && runs.iter().flat_map(|run| parts_of(run.range)).all(|part| record.page(part).is_some())
            && tags.len() == with_data.map(|run| usize::from(run.range.count())).sum()
            && (tags.is_empty() || record.extent.is_some())
    }

    fn record(&self, record: Record) -> bool {
        record.table.map_or(record.parts == 0, |table| self.extents.contains(&table.extent_number()))
            && record.extent.is_none_or(|extent| self.extent(extent))
            && record.extent.is_some() == (record.data_blocks > 0)
            && record.data_blocks <= OBJECT_BLOCKS
    }

    fn extent(&self, extent: Extent) -> bool {
        self.extents.contains(&extent.number())
    }
}

fn is_valid(entry: Entry) -> bool {
    entry.version.content == Content::Damaged || entry.has_bytes == entry.version.has_data()
}

#[cfg(test)]
mod tests {
    use fastrand::Rng;
    use paddock_store_api::{Action, BlockStore, Device, MemoryDevice, Op};
    use paddock_store_conformance::bench::{IDENTITY, MIB, version, write};
    use paddock_store_conformance::model::object;
    use paddock_types::{Epoch, LayerId, SlotId, StoreId, Time};

    use super::*;
    use crate::keys::{Key, Kind};
    use crate::layout::PAGE_BYTES;
    use crate::{Keys, Settings, Store};

    /// A stopped store with deltas, an open shadow, and commits of every kind of write.
    fn stopped_store(settings: Settings) -> MemoryDevice {
        let mut device = MemoryDevice::new(1);
        let mut store = Store::open(&mut device, settings).unwrap();
        let (full, small, data) =
            (object(0, 0, 0), object(1, 0, 0), |sequence| version(sequence, Content::Data));
        let checkpointed = [
            Op::BeginAssignment { slot: SlotId(0), assignment: Epoch(1) },
            write(small, 0..1, data(1)),
            write(full, 0..OBJECT_BLOCKS, data(1)),
            write(small, 1..2, data(2)),
            write(full, 0..16, data(2)),
            write(object(2, 0, 0), 0..1, data(1)),
            Op::DropLayer { slot: SlotId(2), layer: LayerId(0) },
        ];
        for op in checkpointed {
            store.submit(0, op);
            device.run(Time::ZERO, &mut store).unwrap();
        }
        let logged = [
            write(full, 16..32, data(3)),
            write(small, 0..2, version(3, Content::Zero)),
            write(small, 200..202, data(4)),
            Op::DropLayer { slot: SlotId(1), layer: LayerId(0) },
        ];
        for op in logged {
            store.submit(0, op);
            while let Some(io) = store.poll_io() {
                store.complete(io.id, device.perform(&io.action).unwrap());
            }
        }
        device
    }

    /// Each frame's key and body, and the offsets of its copies.
    fn frames(device: &mut MemoryDevice) -> Vec<(Key, Vec<u8>, Vec<u64>)> {
        let superblock = Superblock::find(device).unwrap();
        let numbered = |kind| (0..16).map(move |number| superblock.key(kind).and(number));
        let keys = numbered(Kind::Commit).chain(numbered(Kind::Manifest));
        let mut frames: Vec<(Key, Vec<u8>, Vec<u64>)> = Vec::new();
        for key in keys.chain([superblock.key(Kind::CheckpointRecord)]) {
            for offset in device.pages() {
                let [page, _] = device.page(offset);
                let Some(body) = key.unwrap(&page) else { continue };
                match frames.last_mut().filter(|(_, last, _)| last == body) {
                    Some((_, _, copies)) => copies.push(offset),
                    None => frames.push((key, body.to_vec(), vec![offset])),
                }
            }
        }
        frames
    }

    #[test]
    fn recovery_never_panics_even_at_nonsense_with_valid_checksums() {
        let settings = Settings::new(IDENTITY, StoreId(1), Keys::PREDICTABLE, 64 * MIB);
        let mut original = stopped_store(settings);
        let (frames, mut refusals) = (frames(&mut original), 0);
        for seed in 0..3000 {
            let (mut random, mut device) = (Rng::with_seed(seed), original.clone());
            let (key, mut body, copies) = random.choice(&frames).unwrap().clone();
            for _ in 0..random.u8(1..=2) {
                // A commit's parity lies in its middle, and is not decoded.
                let near = random.usize(..body.len().min(128));
                let at = if random.bool() { near / 8 } else { body.len() - 1 - near };
                body[at] =
                    random.choice([0, 1, 0x7f, 0xff, body[at].wrapping_add(1), body[at] ^ 0x40]).unwrap();
            }
            let frame = key.wrap(&body).slice(..PAGE_BYTES);
            for offset in copies {
                device.perform(&Action::write(offset, frame.clone())).unwrap();
            }
            refusals +=
                usize::from(matches!(Store::open(&mut device, settings), Err(OpenError::Inconsistent)));
        }
        assert!(refusals > 0, "no frame was nonsense");
    }
}
