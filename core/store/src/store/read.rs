//! Finds each block's highest version among the layers, fetches its data and checks it.

use bytes::Bytes;
use paddock_types::{
    BlockRange, Blocks, BlocksBuilder, Content, Digest, LayerId, ObjectId, ObjectIndex, SlotId, Version,
};
use smallvec::{SmallVec, smallvec};

use super::Store;
use super::queue::{Attempt, Job};
use crate::contents::Pending;
use crate::index::Record;
use crate::layout::Extent;
use crate::table::{Entry, checksum};
use crate::table_cache::Presence;
use crate::{Done, OpError};

#[derive(Debug)]
pub(super) struct Read {
    pub(super) slot: SlotId,
    pub(super) layers: SmallVec<[LayerId; 2]>,
    pub(super) index: ObjectIndex,
    pub(super) range: BlockRange,
    pub(super) with_data: bool,
}

/// A read whose versions are settled, on its way to having their data.
#[derive(Debug)]
pub(super) struct Reading {
    token: u64,
    /// The commit that makes its versions durable.
    sequence: u64,
    range: BlockRange,
    winners: SmallVec<[Winner; 1]>,
    /// The data, in order. A piece is empty until the device has delivered it.
    pieces: SmallVec<[Bytes; 1]>,
    missing: usize,
}

#[derive(Clone, Copy, Debug, Default)]
struct Winner {
    object: ObjectId,
    extent: Option<Extent>,
    entry: Entry,
}

/// Consecutive pages that are to become one piece of a reading.
#[derive(Clone, Copy, Debug)]
pub(super) struct Wanted {
    pub(super) piece: usize,
    pub(super) page: u64,
    pub(super) count: usize,
}

impl Read {
    pub(super) fn objects(&self) -> impl Iterator<Item = ObjectId> {
        self.layers.iter().map(|&layer| ObjectId { slot: self.slot, layer, index: self.index })
    }
}

impl Store {
    pub(super) fn read(&mut self, token: u64, read: &Read) -> Attempt {
        if self.contents.index.losses.contains(read.slot) {
            self.done.push_back((token, Err(OpError::LostStamps)));
            return Attempt::Over;
        }
        let mut winners: SmallVec<_> = smallvec![Winner::default(); read.range.count().into()];
        let (mut sequence, mut is_complete) = (0, true);
        for object in read.objects() {
            sequence = self.unsettled.last_change(object, read.range).max(sequence);
            match self.fetch(object, read.range) {
                (None, _) => {}
                (_, Presence::Absent) => is_complete = false,
                (Some(record), Presence::Present)
                    if self.compete(object, record, read.range, &mut winners) => {}
                _ => return self.lose(object, Some(token)),
            }
        }
        if !is_complete {
            return Attempt::Later;
        }
        let mut reading =
            Reading { token, sequence, range: read.range, winners, pieces: SmallVec::new(), missing: 0 };
        let wanted = if read.with_data { self.gather(&mut reading) } else { SmallVec::new() };
        if wanted.is_empty() {
            self.reply_after(sequence, token, Ok(Done::Blocks(reading.blocks())));
        } else {
            reading.missing = wanted.len();
            let key = self.readings.insert(reading);
            wanted.into_iter().for_each(|wanted| self.ios.read(key, wanted, self.journal.round));
        }
        Attempt::Over
    }

    /// Lets one layer's versions replace lower ones. Returns false if its table is proved wrong.
    fn compete(&self, object: ObjectId, record: Record, range: BlockRange, winners: &mut [Winner]) -> bool {
        let entries = self.contents.entries(Some(record), range);
        for (winner, &entry) in winners.iter_mut().zip(&entries) {
            if entry.version > winner.entry.version {
                *winner = Winner { object, extent: record.extent, entry };
            }
        }
        // If the device loses a write, an old page with sound checksums stays. Only the digest can tell.
        let digests =
            range.iter().zip(entries).map(|(block, entry)| Digest::of_block(object, block, entry.version));
        (range != BlockRange::OBJECT || digests.sum::<Digest>() == record.digest)
            && (record.extent.is_some()
                || !winners.iter().any(|winner| winner.object == object && winner.entry.version.has_data()))
    }

    /// Takes the data that is in memory, and returns what must come from the device.
    fn gather(&self, reading: &mut Reading) -> SmallVec<[Wanted; 1]> {
        let mut wanted: SmallVec<[Wanted; 1]> = SmallVec::new();
        for (block, winner) in reading.range.iter().zip(&reading.winners) {
            let Some(extent) = winner.extent.filter(|_| winner.entry.version.has_data()) else { continue };
            let (page, piece) = (extent.page(block), reading.pieces.len());
            let in_memory = match self.contents.pending(page) {
                Some(Pending::Data(bytes)) => Some(bytes.clone()),
                Some(Pending::Hole) | None => self.journal.in_place(page),
            };
            match (in_memory, wanted.last_mut()) {
                (Some(bytes), _) => reading.pieces.push(bytes),
                (None, Some(last)) if last.piece + 1 == piece && last.page + last.count as u64 == page => {
                    last.count += 1
                }
                (None, _) => {
                    wanted.push(Wanted { piece, page, count: 1 });
                    reading.pieces.push(Bytes::new());
                }
            }
        }
        wanted
    }

    pub(super) fn piece_read(&mut self, key: usize, piece: usize, bytes: Bytes) {
        let reading = &mut self.readings[key];
        reading.pieces[piece] = bytes;
        reading.missing -= 1;
        if reading.missing > 0 {
            return;
        }
        let reading = self.readings.remove(key);
        let blocks = reading.blocks();
        let checked =
            || blocks.iter().zip(&reading.winners).map(|((block, _, data), winner)| (block, winner, data));
        let is_bad = |winner: &Winner, data: Option<&[u8]>| {
            data.is_some_and(|data| checksum(data) != winner.entry.checksum)
        };
        if !checked().any(|(_, winner, data)| is_bad(winner, data)) {
            return self.reply_after(reading.sequence, reading.token, Ok(Done::Blocks(blocks)));
        }
        let mut sound = BlocksBuilder::new(reading.range.start);
        for (block, winner, data) in checked() {
            let Version { stamp, .. } = winner.entry.version;
            if is_bad(winner, data) {
                self.enqueue(reading.token, Job::Condemn { object: winner.object, block, stamp });
                sound.push(Version { stamp, content: Content::Damaged }, None);
            } else {
                sound.push(winner.entry.version, data);
            }
        }
        self.enqueue(reading.token, Job::Barrier(Done::Blocks(sound.finish())));
    }
}

impl Reading {
    fn blocks(&self) -> Blocks {
        let mut versions = BlocksBuilder::new(self.range.start);
        self.winners.iter().for_each(|winner| versions.push(winner.entry.version, None));
        let data = match &self.pieces[..] {
            [only] => only.clone(),
            pieces => pieces.concat().into(),
        };

        Blocks { data, ..versions.finish() }
    }
}
