//! Finds each block's highest version among the layers.

use paddock_types::{BlockRange, Digest, LayerId, ObjectId, ObjectIndex, SlotId, Version};
use smallvec::{SmallVec, smallvec};

use super::Attempt;
use super::Store;
use crate::OpError;
use crate::chain_cache::Below;
use crate::index::Record;
use crate::layout::Extent;
use crate::table::{Entry, whole_parts};
use crate::table_cache::Presence;

#[derive(Debug)]
pub(super) struct Read {
    pub(super) slot: SlotId,
    pub(super) layers: SmallVec<[LayerId; 2]>,
    pub(super) index: ObjectIndex,
    pub(super) range: BlockRange,
    pub(super) with_data: bool,
}

/// The highest version of each block of a range.
#[derive(Debug)]
pub(super) struct Finding {
    pub(super) range: BlockRange,
    pub(super) winners: SmallVec<[Winner; 1]>,
    /// The commit that makes these versions durable.
    pub(super) sequence: u64,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Winner {
    pub(super) object: ObjectId,
    pub(super) extent: Option<Extent>,
    pub(super) entry: Entry,
}

/// Why there is no finding.
enum Obstacle {
    Loading,
    Rotten(ObjectId),
}

impl Read {
    fn object(&self, layer: LayerId) -> ObjectId {
        ObjectId { slot: self.slot, layer, index: self.index }
    }

    fn below(&self) -> Below<'_> {
        Below { slot: self.slot, index: self.index, layers: self.layers.get(1..).unwrap_or_default() }
    }
}

impl Store {
    pub(super) fn read(&mut self, token: u64, read: &Read) -> Attempt {
        if self.contents.index.losses.contains(read.slot) {
            self.done.push_back((token, Err(OpError::LostStamps)));
            return Attempt::Over;
        }
        match self.deciding_layers(read).and_then(|layers| self.find(read, &layers, read.range)) {
            Ok(finding) => self.deliver(token, finding, read.with_data),
            Err(Obstacle::Loading) => return Attempt::Later,
            Err(Obstacle::Rotten(object)) => return self.lose(object, Some(token)),
        }
        Attempt::Over
    }

    pub(super) fn fetch_for(&mut self, read: &Read) {
        let winners = self.chains.winners(read.below(), read.range);
        for &layer in read.layers.iter().take(1).chain(winners.as_deref().unwrap_or(read.below().layers)) {
            self.fetch(read.object(layer), read.range);
        }
    }

    /// The top layer, and those of the others that the answer can come from.
    fn deciding_layers(&mut self, read: &Read) -> Result<SmallVec<[LayerId; 2]>, Obstacle> {
        let below = read.below();
        if !below.is_worth_remembering() {
            return Ok(read.layers.clone());
        }
        loop {
            if let Some(mut layers) = self.chains.winners(below, read.range) {
                layers.push(read.layers[0]);
                return Ok(layers);
            }
            let Finding { range, winners, .. } = self.find(read, below.layers, whole_parts(read.range))?;
            let written =
                |winner: &Winner| (winner.entry.version != Version::UNWRITTEN).then_some(winner.object.layer);
            self.chains.learn(below, range, winners.iter().map(written));
        }
    }

    fn find(&mut self, read: &Read, layers: &[LayerId], range: BlockRange) -> Result<Finding, Obstacle> {
        let mut records: SmallVec<[_; 2]> = SmallVec::new();
        let (mut sequence, mut is_loading) = (0, false);
        for object in layers.iter().map(|&layer| read.object(layer)) {
            sequence = self.unsettled.last_change(object, range).max(sequence);
            match self.fetch(object, range) {
                (record, Presence::Present) => records.extend(record.map(|record| (object, record))),
                (_, Presence::Absent) => is_loading = true,
                (_, Presence::Rotten) => return Err(Obstacle::Rotten(object)),
            }
        }
        if is_loading {
            return Err(Obstacle::Loading);
        }
        let mut winners: SmallVec<[Winner; 1]> = smallvec![Winner::default(); range.count().into()];
        for (object, record) in records {
            let entries = self.contents.entries(record, range);
            if !agree(object, record, range, &entries) {
                return Err(Obstacle::Rotten(object));
            }
            for (winner, entry) in winners.iter_mut().zip(entries) {
                if entry.version > winner.entry.version {
                    *winner = Winner { object, extent: record.extent, entry };
                }
            }
        }
        Ok(Finding { range, winners, sequence })
    }
}

/// If the device loses a write, an old table page with sound checksums stays. Only the record can tell.
fn agree(object: ObjectId, record: Record, range: BlockRange, entries: &[Entry]) -> bool {
    let digests =
        range.iter().zip(entries).map(|(block, entry)| Digest::of_block(object, block, entry.version));
    (range != BlockRange::OBJECT || digests.sum::<Digest>() == record.digest)
        && (record.extent.is_some() || !entries.iter().any(|entry| entry.version.has_data()))
}
