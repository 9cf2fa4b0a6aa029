//! Every block's version and place, in memory: 32 bytes for each 4 KiB.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use paddock_types::{Digest, Epoch, OBJECT_BLOCKS, ObjectId, SlotId, Version};

use super::segments::Segments;

const CHUNK_BLOCKS: usize = 64;

#[derive(Debug, Default)]
pub(super) struct Index {
    objects: BTreeMap<ObjectId, Box<Object>>,
    pub(super) tenures: BTreeMap<SlotId, Epoch>,
    pub(super) data_blocks: u64,
}

#[derive(Debug, Default)]
struct Object {
    digest: Digest,
    chunks: [Option<Box<[Entry; CHUNK_BLOCKS]>>; OBJECT_BLOCKS as usize / CHUNK_BLOCKS],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Entry {
    pub(super) version: Version,
    pub(super) checksum: u32,
    /// Where its data lies. Without data, the first page of the segment that records it.
    pub(super) page: u32,
}

impl Index {
    pub(super) fn get(&self, object: ObjectId, block: u16) -> Entry {
        let block = usize::from(block);
        let chunk = self.objects.get(&object).and_then(|object| object.chunks[block / CHUNK_BLOCKS].as_ref());
        chunk.map(|chunk| chunk[block % CHUNK_BLOCKS]).unwrap_or_default()
    }

    /// Returns what this adds to the digest.
    pub(super) fn set(&mut self, id: ObjectId, block: u16, new: Entry, segments: &mut Segments) -> Digest {
        let (object, nth) = (self.objects.entry(id).or_default(), usize::from(block));
        let chunk = object.chunks[nth / CHUNK_BLOCKS]
            .get_or_insert_with(|| Box::new([Entry::default(); CHUNK_BLOCKS]));
        let old = std::mem::replace(&mut chunk[nth % CHUNK_BLOCKS], new);
        let difference = Digest::of_block(id, block, new.version) - Digest::of_block(id, block, old.version);
        object.digest += difference;
        self.data_blocks += u64::from(new.version.has_data());
        segments.born(new.page);
        self.forget(old, segments);
        difference
    }

    pub(super) fn remove(&mut self, objects: &RangeInclusive<ObjectId>, segments: &mut Segments) {
        while let Some((&id, _)) = self.objects.range(objects.clone()).next() {
            let object = self.objects.remove(&id).expect("it was just found");
            object
                .chunks
                .into_iter()
                .flatten()
                .flat_map(|chunk| *chunk)
                .for_each(|old| self.forget(old, segments));
        }
    }

    pub(super) fn set_tenure(&mut self, slot: SlotId, tenure: Option<Epoch>) {
        match tenure {
            Some(tenure) => self.tenures.insert(slot, tenure),
            None => self.tenures.remove(&slot),
        };
    }

    pub(super) fn digests(
        &self,
        range: RangeInclusive<ObjectId>,
    ) -> impl Iterator<Item = (ObjectId, Digest)> {
        let objects = (!range.is_empty()).then(|| self.objects.range(range)).into_iter().flatten();
        objects.map(|(&id, object)| (id, object.digest))
    }

    fn forget(&mut self, old: Entry, segments: &mut Segments) {
        if old.version != Version::UNWRITTEN {
            self.data_blocks -= u64::from(old.version.has_data());
            segments.died(old.page);
        }
    }
}
