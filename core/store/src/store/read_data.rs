//! Brings the data of the versions that a read has found, and checks what comes from the device.

use bytes::Bytes;
use paddock_store_api::{Done, Requester};
use paddock_types::{Blocks, BlocksBuilder, Content, Version};
use smallvec::SmallVec;

use super::Store;
use super::queue::Job;
use super::read::{Finding, Winner};
use crate::contents::Pending;
use crate::table::checksum;

#[derive(Debug)]
pub(super) struct Delivery {
    token: u64,
    finding: Finding,
    /// The data, in order. A piece is empty until the device has given it.
    pieces: SmallVec<[Bytes; 1]>,
    missing: usize,
}

/// Consecutive pages that are to become one piece of a delivery.
#[derive(Clone, Copy, Debug)]
pub(super) struct Wanted {
    pub(super) piece: usize,
    pub(super) page: u64,
    pub(super) count: usize,
}

impl Store {
    pub(super) fn deliver(&mut self, token: u64, reader: Requester, finding: Finding, with_data: bool) {
        let mut delivery = Delivery { token, finding, pieces: SmallVec::new(), missing: 0 };
        let wanted = if with_data { self.gather(&mut delivery) } else { SmallVec::new() };
        if wanted.is_empty() {
            return self.reply_after(delivery.finding.sequence, token, Ok(Done::Blocks(delivery.blocks())));
        }
        delivery.missing = wanted.len();
        let key = self.deliveries.insert(delivery);
        wanted.into_iter().for_each(|wanted| self.read_piece(reader, key, wanted));
    }

    /// Takes the data that is in memory, and returns what must come from the device.
    fn gather(&self, Delivery { finding, pieces, .. }: &mut Delivery) -> SmallVec<[Wanted; 1]> {
        let mut wanted: SmallVec<[Wanted; 1]> = SmallVec::new();
        for (block, winner) in finding.range.iter().zip(&finding.winners) {
            let Some(extent) = winner.extent.filter(|_| winner.entry.version.has_data()) else { continue };
            let (page, piece) = (extent.page(block), pieces.len());
            let in_memory = match self.contents.pending(page) {
                Some(Pending::Data(bytes)) => Some(bytes.clone()),
                Some(Pending::Hole) | None => self.journal.in_place(page),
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
        let delivery = &mut self.deliveries[key];
        delivery.pieces[piece] = bytes;
        delivery.missing -= 1;
        if delivery.missing > 0 {
            return;
        }
        let delivery = self.deliveries.remove(key);
        let (blocks, Delivery { token, finding, .. }) = (delivery.blocks(), delivery);
        if blocks.iter().zip(&finding.winners).any(|((_, _, data), winner)| is_damaged(winner, data)) {
            self.deliver_damaged(token, &finding, &blocks);
        } else {
            self.reply_after(finding.sequence, token, Ok(Done::Blocks(blocks)));
        }
    }

    /// The damage is recorded first, so that whoever hears of it finds it in the digests too.
    fn deliver_damaged(&mut self, token: u64, finding: &Finding, unchecked: &Blocks) {
        let mut checked = BlocksBuilder::new(finding.range.start);
        for ((block, version, data), winner) in unchecked.iter().zip(&finding.winners) {
            if is_damaged(winner, data) {
                self.enqueue(token, Job::Condemn { object: winner.object, block, stamp: version.stamp });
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

impl Delivery {
    fn blocks(&self) -> Blocks {
        let mut versions = BlocksBuilder::new(self.finding.range.start);
        self.finding.winners.iter().for_each(|winner| versions.push(winner.entry.version, None));
        let data = match &self.pieces[..] {
            [only] => only.clone(),
            pieces => pieces.concat().into(),
        };
        Blocks { data, ..versions.finish() }
    }
}
