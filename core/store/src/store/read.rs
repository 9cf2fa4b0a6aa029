//! The first half of a read: finds each block's highest version among the layers.

use paddock_store_api::{OpError, Requester};
use paddock_types::{BlockRange, LayerId, ObjectId, ObjectIndex, SlotId, Version};
use smallvec::{SmallVec, smallvec};

use super::{Attempt, Store};
use crate::chain_cache::{Below, Runs};
use crate::layout::Extent;
use crate::table::{Entry, whole_parts};
use crate::table_cache::PageState;

#[derive(Debug)]
pub(super) struct Read<'a> {
    pub(super) slot: SlotId,
    pub(super) layers: &'a [LayerId],
    pub(super) index: ObjectIndex,
    pub(super) range: BlockRange,
    /// Each mark stands for what lies beneath it.
    pub(super) is_beneath: bool,
}

/// The highest version of each block of a range.
#[derive(Debug)]
pub(super) struct ResolvedRead {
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

/// Why a read cannot be resolved now.
enum Obstacle {
    Loading,
    Corrupt(ObjectId),
    Unreadable(ObjectId),
}

impl Read<'_> {
    fn object(&self, layer: LayerId) -> ObjectId {
        ObjectId { slot: self.slot, layer, index: self.index }
    }

    fn below(&self) -> Below<'_> {
        Below { slot: self.slot, index: self.index, layers: self.layers.get(1..).unwrap_or_default() }
    }
}

impl Store {
    pub(super) fn read(&mut self, token: u64, reader: Requester, read: &Read, with_data: bool) -> Attempt {
        if self.contents.index.losses.contains(read.slot) {
            self.done.push_back((token, Err(OpError::LostStamps)));
            return Attempt::Over;
        }
        match self.deciding_runs(read).and_then(|runs| self.find(read, &runs, read.range)) {
            Ok(resolved) => self.read_data(token, reader, resolved, with_data),
            Err(Obstacle::Loading) => return Attempt::Later,
            Err(Obstacle::Corrupt(object)) => return self.record_loss(object, Some(token)),
            Err(Obstacle::Unreadable(object)) => return self.fail_unreadable(object, Some(token)),
        }
        Attempt::Over
    }

    pub(super) fn fetch_for(&mut self, read: &Read) {
        let (top, below) = (&read.layers[..read.layers.len().min(1)], read.below());
        let below =
            self.chains.winners(below, read.range).unwrap_or_else(|| throughout(below.layers, read.range));
        for (layer, run) in throughout(top, read.range).into_iter().chain(below) {
            self.fetch(read.object(layer), run);
        }
    }

    /// The top layer, and those parts of the others that the answer can come from.
    fn deciding_runs(&mut self, read: &Read) -> Result<Runs, Obstacle> {
        let below = read.below();
        if read.is_beneath || !below.is_worth_remembering() {
            return Ok(throughout(read.layers, read.range));
        }
        loop {
            if let Some(mut runs) = self.chains.winners(below, read.range) {
                runs.push((read.layers[0], read.range));
                return Ok(runs);
            }
            let range = whole_parts(read.range);
            let ResolvedRead { winners, sequence, .. } =
                self.find(read, &throughout(below.layers, range), range)?;
            // A layer may have ceased to win by a replacement, for which the read must then wait.
            if sequence > self.wal.durable.sequence {
                return Ok(throughout(read.layers, read.range));
            }
            let written =
                |winner: &Winner| (winner.entry.version != Version::UNWRITTEN).then_some(winner.object.layer);
            self.chains.learn(below, range, winners.iter().map(written));
        }
    }

    fn find(&mut self, read: &Read, runs: &Runs, range: BlockRange) -> Result<ResolvedRead, Obstacle> {
        let mut records: SmallVec<[_; 2]> = SmallVec::new();
        let (mut sequence, mut is_loading) = (0, false);
        for &(layer, run) in runs {
            let object = read.object(layer);
            sequence = self.uncommitted.last_change(object, run).max(sequence);
            match self.fetch(object, run) {
                (Some(record), PageState::Cached) => records.push((object, record, run)),
                (None, PageState::Cached) => {}
                (_, PageState::NotLoaded) => is_loading = true,
                (_, PageState::Corrupt) => return Err(Obstacle::Corrupt(object)),
                (_, PageState::Unreadable) => return Err(Obstacle::Unreadable(object)),
            }
        }
        if is_loading {
            return Err(Obstacle::Loading);
        }
        let mut winners: SmallVec<[Winner; 1]> = smallvec![Winner::default(); range.count().into()];
        for (object, record, run) in records {
            let entries = self.contents.entries(record, run);
            let entries =
                run.iter().zip(entries).map(|(block, entry)| self.shown(read, (object, block), entry));
            for (winner, entry) in winners[usize::from(run.start - range.start)..].iter_mut().zip(entries) {
                if entry.version > winner.entry.version {
                    *winner = Winner { object, extent: record.extent, entry };
                }
            }
        }
        Ok(ResolvedRead { range, winners, sequence })
    }

    /// The entry as the read sees it. Bytes beneath a mark count as damaged until they have been checked.
    fn shown(&self, read: &Read, block: (ObjectId, u16), entry: Entry) -> Entry {
        if !entry.version.is_damaged() {
            return entry;
        }
        match (self.contents.index.beneath.get(&block), read.is_beneath) {
            (Some(_), false) => Entry { has_bytes: false, ..entry },
            (Some(&version), true) if entry.has_bytes => Entry { version: version.damaged(), ..entry },
            (Some(&version), true) => Entry { version, ..entry },
            (None, true) if !entry.has_bytes => Entry::default(),
            (None, _) => entry,
        }
    }
}

fn throughout(layers: &[LayerId], range: BlockRange) -> Runs {
    layers.iter().map(|&layer| (layer, range)).collect()
}
