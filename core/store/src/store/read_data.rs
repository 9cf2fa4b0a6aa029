//! The second half of a read: fetches the data of the versions that were found, and checks it against their tags.
//!
//! The bytes of a damaged block are fetched too, even if only versions were asked for. The fault may have
//! passed, and they may be the last copy.

use bytes::{Bytes, BytesMut};
use paddock_store_api::{Done, Outcome, Requester};
use paddock_types::{Blocks, BlocksBuilder, Content, Version};
use smallvec::SmallVec;

use super::Store;
use super::queue::Job;
use super::read::{ResolvedRead, Winner};
use crate::contents::Pending;
use crate::layout::PAGE_BYTES;
use crate::pages;

#[derive(Debug)]
pub(super) struct DataRead {
    token: u64,
    pub(super) reader: Requester,
    /// The segment in which the read began. That segment's checkpoint waits for it.
    pub(super) segment: u64,
    resolved: ResolvedRead,
    with_data: bool,
    /// The data, in order. A piece is empty until the device has given it.
    pieces: SmallVec<[Bytes; 1]>,
    missing: usize,
    has_unreadable: bool,
}

/// Consecutive pages on the device that make up one piece of the data, or one page of a piece.
#[derive(Clone, Copy, Debug)]
pub(super) struct Wanted {
    piece: usize,
    /// Which page of the piece this is, if the piece could not be read as a whole.
    nth: Option<usize>,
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
        let (pieces, wanted) = self.gather(&resolved, with_data);
        let (segment, missing) = (self.wal.segment, wanted.len());
        let data_read =
            DataRead { token, reader, segment, resolved, with_data, pieces, missing, has_unreadable: false };
        if wanted.is_empty() {
            return self.finish_read(&data_read, false);
        }
        let key = self.data_reads.insert(data_read);
        for wanted in wanted {
            self.read_piece(key, wanted);
        }
    }

    /// Returns the pieces, with the data that is in memory, and what must come from the device.
    fn gather(
        &self,
        resolved: &ResolvedRead,
        with_data: bool,
    ) -> (SmallVec<[Bytes; 1]>, SmallVec<[Wanted; 1]>) {
        let (mut pieces, mut wanted) = (SmallVec::new(), SmallVec::<[Wanted; 1]>::new());
        for (block, winner) in resolved.range.iter().zip(&resolved.winners) {
            let Some(extent) = winner.extent.filter(|_| is_fetched(winner, with_data)) else { continue };
            let stray = self.contents.strays.page_of(winner.object, block);
            let (page, piece) = (stray.unwrap_or(extent.page(block)), pieces.len());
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
                    wanted.push(Wanted { piece, nth: None, page, count: 1 });
                    pieces.push(Bytes::new());
                }
            }
        }
        (pieces, wanted)
    }

    /// A piece that fails is read again page by page, so that one bad page does not cost its neighbours.
    pub(super) fn piece_read(&mut self, key: usize, wanted: Wanted, outcome: Outcome) {
        let has_failed = matches!(outcome, Outcome::Unreadable);
        let retries = if has_failed && wanted.count > 1 { wanted.count } else { 0 };
        let data_read = &mut self.data_reads[key];
        data_read.has_unreadable |= has_failed && retries == 0;
        data_read.fill(wanted, pages::from_outcome(outcome, wanted.count));
        data_read.missing = data_read.missing + retries - 1;
        if data_read.missing == 0 {
            let data_read = self.data_reads.remove(key);
            self.finish_read(&data_read, true);
        }
        for (nth, page) in (0..retries).zip(wanted.page..) {
            self.read_piece(key, Wanted { nth: Some(nth), page, count: 1, ..wanted });
        }
    }

    /// Records what has changed before replying, so that whoever learns of it finds it in the digests too.
    fn finish_read(&mut self, data_read: &DataRead, has_used_device: bool) {
        let &DataRead { token, ref resolved, with_data, .. } = data_read;
        let (data, mut answer) = (data_read.data(), BlocksBuilder::new(resolved.range.start));
        let (mut fetched, mut verdicts) = (data.chunks(PAGE_BYTES), Vec::new());
        let mut has_damage = false;
        for (block, winner @ &Winner { object, entry, .. }) in resolved.range.iter().zip(&resolved.winners) {
            let mut found = entry.version.content;
            if is_fetched(winner, with_data) {
                let bytes = fetched.next().expect("a block with bytes has an extent");
                let is_known_sound = found == Content::Data && !has_used_device;
                let is_sound =
                    is_known_sound || entry.matches(self.contents.digest_key, object, block, bytes);
                found = if is_sound { Content::Data } else { Content::Damaged };
                has_damage |= !is_sound;
            }
            if found != entry.version.content {
                verdicts.push(Job::Judge { object, block, entry, found });
            }
            answer.push(Version { content: found, ..entry.version }, None);
        }
        let mut answer = Blocks { has_unreadable: data_read.has_unreadable, ..answer.finish() };
        if with_data {
            answer.data = if has_damage { sound_data(resolved, &answer, &data) } else { data };
        }
        if verdicts.is_empty() {
            return self.reply_after(resolved.sequence, token, Ok(Done::Blocks(answer)));
        }
        self.queue.follow_up(token, verdicts.into_iter().chain([Job::Answer(answer)]));
    }
}

impl DataRead {
    fn fill(&mut self, wanted: Wanted, bytes: Bytes) {
        let piece = &mut self.pieces[wanted.piece];
        let Some(nth) = wanted.nth else { return *piece = bytes };
        let mut whole = BytesMut::from(std::mem::take(piece));
        whole[nth * PAGE_BYTES..][..PAGE_BYTES].copy_from_slice(&bytes);
        *piece = whole.freeze();
    }

    fn data(&self) -> Bytes {
        match &self.pieces[..] {
            [only] => only.clone(),
            pieces => pieces.concat().into(),
        }
    }
}

fn is_fetched(winner: &Winner, with_data: bool) -> bool {
    winner.entry.has_bytes && (with_data || winner.entry.version.content == Content::Damaged)
}

/// The fetched data, without that of the blocks which the answer calls damaged.
fn sound_data(resolved: &ResolvedRead, answer: &Blocks, data: &[u8]) -> Bytes {
    let fetched = resolved.winners.iter().zip(answer.versions()).filter(|(winner, _)| winner.entry.has_bytes);
    let sound = fetched.zip(data.chunks(PAGE_BYTES)).filter(|((_, version), _)| version.has_data());
    sound.map(|(_, bytes)| bytes).collect::<Vec<_>>().concat().into()
}
