//! The second half of a read: fetches the data of the versions that were found, and verifies its checksums.

use bytes::Bytes;
use paddock_store_api::{Done, Requester};
use paddock_types::{Blocks, BlocksBuilder, Content, Version};
use smallvec::SmallVec;

use super::Store;
use super::queue::Job;
use super::read::{ResolvedRead, Winner};
use crate::contents::Pending;
use crate::table::checksum;

#[derive(Debug)]
pub(super) struct DataRead {
    token: u64,
    resolved: ResolvedRead,
    /// The data, in order. A piece is empty until the device has given it.
    pieces: SmallVec<[Bytes; 1]>,
    missing: usize,
}

/// Consecutive pages on the device that make up one piece of the data.
#[derive(Clone, Copy, Debug)]
pub(super) struct Wanted {
    pub(super) piece: usize,
    pub(super) page: u64,
    pub(super) count: usize,
}

impl Store {
    pub(super) fn read_data(
        &mut self,
        token: u64,
        reader: Requester,
        resolved: ResolvedRead,
        with_data: bool,
    ) {
        let mut data_read = DataRead { token, resolved, pieces: SmallVec::new(), missing: 0 };
        let wanted = if with_data { self.gather(&mut data_read) } else { SmallVec::new() };
        if wanted.is_empty() {
            return self.reply_after(
                data_read.resolved.sequence,
                token,
                Ok(Done::Blocks(data_read.blocks())),
            );
        }
        data_read.missing = wanted.len();
        let key = self.data_reads.insert(data_read);
        for wanted in wanted {
            self.read_piece(reader, key, wanted);
        }
    }

    /// Takes the data that is in memory, and returns what must come from the device.
    fn gather(&self, DataRead { resolved, pieces, .. }: &mut DataRead) -> SmallVec<[Wanted; 1]> {
        let mut wanted: SmallVec<[Wanted; 1]> = SmallVec::new();
        for (block, winner) in resolved.range.iter().zip(&resolved.winners) {
            let Some(extent) = winner.extent.filter(|_| winner.entry.version.has_data()) else { continue };
            let (page, piece) = (extent.page(block), pieces.len());
            let in_memory = match self.contents.pending(page) {
                Some(Pending::Data(bytes)) => Some(bytes.clone()),
                Some(Pending::Hole) | None => self.wal.in_place(page),
            };
            match (in_memory, wanted.last_mut()) {
                (Some(bytes), _) => pieces.push(bytes),
                (None, Some(last)) if last.piece + 1 == piece && last.page + last.count as u64 == page => {
                    last.count += 1
                }
                (None, _) => {
                    wanted.push(Wanted { piece, page, count: 1 });
                    pieces.push(Bytes::new());
                }
            }
        }
        wanted
    }

    pub(super) fn piece_read(&mut self, key: usize, piece: usize, bytes: Bytes) {
        let data_read = &mut self.data_reads[key];
        data_read.pieces[piece] = bytes;
        data_read.missing -= 1;
        if data_read.missing > 0 {
            return;
        }
        let data_read = self.data_reads.remove(key);
        let (blocks, DataRead { token, resolved, .. }) = (data_read.blocks(), data_read);
        if blocks.iter().zip(&resolved.winners).any(|((_, _, data), winner)| is_damaged(winner, data)) {
            self.reply_with_damage(token, &resolved, &blocks);
        } else {
            self.reply_after(resolved.sequence, token, Ok(Done::Blocks(blocks)));
        }
    }

    /// Records the damage before replying, so that whoever learns of it finds it in the digests too.
    fn reply_with_damage(&mut self, token: u64, resolved: &ResolvedRead, unchecked: &Blocks) {
        let mut checked = BlocksBuilder::new(resolved.range.start);
        for ((block, version, data), winner) in unchecked.iter().zip(&resolved.winners) {
            if is_damaged(winner, data) {
                self.enqueue(token, Job::MarkDamaged { object: winner.object, block, stamp: version.stamp });
                checked.push(Version { content: Content::Damaged, ..version }, None);
            } else {
                checked.push(version, data);
            }
        }
        self.enqueue(token, Job::Answer(checked.finish()));
    }
}

fn is_damaged(winner: &Winner, data: Option<&[u8]>) -> bool {
    data.is_some_and(|data| checksum(data) != winner.entry.checksum)
}

impl DataRead {
    fn blocks(&self) -> Blocks {
        let mut versions = BlocksBuilder::new(self.resolved.range.start);
        for winner in &self.resolved.winners {
            versions.push(winner.entry.version, None);
        }
        let data = match &self.pieces[..] {
            [only] => only.clone(),
            pieces => pieces.concat().into(),
        };
        Blocks { data, ..versions.finish() }
    }
}
