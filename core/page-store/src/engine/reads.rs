//! Reads: finds each block's highest version among the layers, fetches its data, and checks its tag.
//!
//! The bytes of a damaged block are fetched too, even if only versions were asked for. The fault may have passed,
//! and they may be the last copy.

use std::collections::BTreeSet;
use std::{iter, mem};

use bytes::Bytes;
use paddock_store_api::{Action, Outcome, PAGE_BYTES, Requester};
use paddock_types::{
    BlockRange, Blocks, BlocksBuilder, Content, DigestKey, LayerId, ObjectId, ObjectIndex, SlotId, Span,
    Stamp, Tag, Version, Voucher,
};
use slab::Slab;
use smallvec::{SmallVec, smallvec};

use super::read_queue::ReadQueue;
use super::state::State;
use super::upkeep::{Scattered, is_scattered};
use crate::format::{PAGE, Page};
use crate::index::cache::Obstacle;
use crate::index::group::{Entry, overlaps};
use crate::log::{Log, Position};

/// Stands in for a page that cannot be read.
static NOTHING: [u8; PAGE_BYTES] = [0; PAGE_BYTES];

#[derive(Clone, Copy, Debug)]
pub(super) struct Request<'a> {
    pub(super) slot: SlotId,
    pub(super) layers: &'a [LayerId],
    pub(super) index: ObjectIndex,
    pub(super) range: BlockRange,
    pub(super) wanted: Wanted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Wanted {
    Versions,
    Data,
    /// The data as it would be without marks.
    Beneath,
}

/// The highest version of each block of a range.
#[derive(Debug)]
pub(super) struct Resolved {
    /// What was asked for. Outside `range` it is unwritten.
    asked: BlockRange,
    range: BlockRange,
    wanted: Wanted,
    winners: SmallVec<[(ObjectId, Entry); 1]>,
    /// The commit that makes these versions durable.
    commit: u64,
}

/// A read has found the bytes of a block damaged, or sound again.
#[derive(Clone, Copy, Debug)]
pub(super) struct Verdict {
    pub(super) object: ObjectId,
    pub(super) block: u16,
    pub(super) entry: Entry,
    pub(super) found: Content,
}

#[derive(Debug)]
pub(super) struct Finished {
    pub(super) token: u64,
    pub(super) answer: Blocks,
    /// Whoever gets the answer must find these in the digests.
    pub(super) verdicts: Vec<Verdict>,
    pub(super) scattered: Option<Box<Scattered>>,
}

/// The reads that have been resolved, and are not finished.
#[derive(Debug)]
pub(super) struct Reads {
    key: DigestKey,
    depth_pages: u64,
    open: Slab<Read>,
    /// Those whose data has come. They are checked together, which takes half the time.
    unchecked: Vec<Read>,
    /// Those that wait for a commit, whose data may not be on the device yet.
    waiting: BTreeSet<(u64, ReadId)>,
    queue: ReadQueue<Piece>,
}

/// A read's place among the open ones.
type ReadId = usize;

#[derive(Debug)]
struct Read {
    token: u64,
    reader: Requester,
    resolved: Resolved,
    /// The log's position when it was resolved.
    position: Position,
    /// What has come, each with the number of fetched pages before it.
    pieces: SmallVec<[(usize, Bytes); 1]>,
    missing_pages: usize,
    requests: usize,
    /// The pieces end to end, once all have come.
    pages: Bytes,
    has_unreadable: bool,
}

/// Consecutive pages of one read.
#[derive(Clone, Copy, Debug)]
pub(super) struct Piece {
    read: ReadId,
    pages_before: usize,
    page: Page,
    count: usize,
}

impl Request<'_> {
    pub(super) fn objects(self) -> impl Iterator<Item = ObjectId> {
        self.layers.iter().map(move |&layer| ObjectId { slot: self.slot, layer, index: self.index })
    }

    /// The range without the groups at its ends that no layer has. A resync asks for the versions of whole objects, and would
    /// otherwise spend as long on one block as on a thousand.
    fn written_range(&self, state: &State) -> BlockRange {
        let parts = self.objects().fold(0, |parts, id| parts | state.map.index.live_object(id).parts);
        let mut written = overlaps(self.range).filter(|it| parts & (1 << it.part) != 0).map(|it| it.in_range);
        let first = written.next().unwrap_or(0..1);
        let end = written.last().map_or(first.end, |last| last.end);
        let block = |nth: usize| self.range.start + u16::try_from(nth).expect("an object has few blocks");
        BlockRange::new(block(first.start), block(end))
    }

    /// Begins to read all the leaves that are missing.
    pub(super) fn resolve(&self, state: &mut State) -> Result<Resolved, Obstacle> {
        let (asked, wanted) = (self.range, self.wanted);
        let range = if wanted == Wanted::Versions { self.written_range(state) } else { asked };
        let winners = smallvec![Default::default(); range.count().into()];
        let (mut resolved, mut obstacle) = (Resolved { asked, range, wanted, winners, commit: 0 }, None);
        for id in self.objects() {
            resolved.commit = resolved.commit.max(state.last_change(id, asked));
            let object = state.map.index.live_object(id);
            if object.parts == 0 {
                continue;
            }
            let lookup = state.map.entries((id, object), range);
            obstacle = obstacle.max(lookup.obstacle);
            for (winner, entry) in resolved.winners.iter_mut().zip(lookup.iter()) {
                let entry = if wanted == Wanted::Beneath { Entry { mark: None, ..entry } } else { entry };
                if entry.version() > winner.1.version() {
                    *winner = (id, entry);
                }
            }
        }
        obstacle.map_or(Ok(resolved), Err)
    }
}

impl Resolved {
    fn page_to_fetch(&self, entry: Entry) -> Option<Page> {
        let is_wanted = self.wanted != Wanted::Versions || entry.stored.content == Content::Damaged;
        entry.page.filter(|_| is_wanted && entry.mark.is_none())
    }

    fn pages(&self) -> impl Iterator<Item = Page> {
        self.winners.iter().filter_map(|&(_, entry)| self.page_to_fetch(entry))
    }
}

/// Adds unwritten blocks at both ends, up to this range.
fn widened(mut blocks: Blocks, range: BlockRange) -> Blocks {
    let (before, after) = (blocks.start - range.start, range.end - blocks.range().end);
    let unwritten = |count| Span { count, version: Version::UNWRITTEN };
    match blocks.spans.first_mut() {
        _ if before == 0 => {}
        Some(first) if first.version == Version::UNWRITTEN => first.count += before,
        _ => blocks.spans.insert(0, unwritten(before)),
    }
    match blocks.spans.last_mut() {
        _ if after == 0 => {}
        Some(last) if last.version == Version::UNWRITTEN => last.count += after,
        _ => blocks.spans.push(unwritten(after)),
    }
    Blocks { start: range.start, ..blocks }
}

impl Reads {
    pub(super) fn new(key: DigestKey, depth_bytes: u64) -> Self {
        Self {
            key,
            depth_pages: depth_bytes.div_ceil(PAGE),
            open: Slab::new(),
            unchecked: Vec::new(),
            waiting: BTreeSet::new(),
            queue: ReadQueue::new(),
        }
    }

    /// Pages that were freed at this position or later may still be read. It looks at every open read.
    pub(super) fn oldest(&self) -> Option<Position> {
        self.open.iter().map(|(_, read)| read.position).min()
    }

    pub(super) fn begin(
        &mut self,
        state: &State,
        token: u64,
        reader: Requester,
        resolved: Resolved,
    ) -> Option<Finished> {
        let (commit, missing_pages) = (resolved.commit, resolved.pages().count());
        let id = self.open.insert(Read {
            token,
            reader,
            resolved,
            position: state.log.position(),
            pieces: SmallVec::new(),
            missing_pages,
            requests: 0,
            pages: Bytes::new(),
            has_unreadable: false,
        });
        if commit <= state.log.safe() {
            return self.fetch(&state.log, id);
        }
        self.waiting.insert((commit, id));
        None
    }

    /// Goes on with the reads whose commits are safe.
    pub(super) fn catch_up(&mut self, log: &Log) -> Vec<Finished> {
        let mut finished = Vec::new();
        while self.waiting.first().is_some_and(|&(commit, _)| commit <= log.safe()) {
            let (_, id) = self.waiting.pop_first().expect("a read waits");
            finished.extend(self.fetch(log, id));
        }
        finished
    }

    pub(super) fn poll(&mut self) -> Option<(Piece, Action)> {
        let piece = self.queue.pop()?;
        Some((piece, Action::Read { offset: piece.page * PAGE, length: piece.count * PAGE_BYTES }))
    }

    /// A piece that fails is read again page by page, so that one bad page does not cost its neighbours.
    pub(super) fn complete(&mut self, piece: Piece, outcome: Outcome) {
        let read = &mut self.open[piece.read];
        self.queue.finish(read.reader, piece.count, self.depth_pages);
        let bytes = match outcome {
            Outcome::Read(bytes) => bytes,
            _ if piece.count > 1 => {
                for (pages_before, page) in (piece.pages_before..).zip(piece.page..).take(piece.count) {
                    self.queue.push(
                        read.reader,
                        Piece { pages_before, page, count: 1, ..piece },
                        1,
                        self.depth_pages,
                    );
                }
                return;
            }
            _ => {
                read.has_unreadable = true;
                Bytes::from_static(&NOTHING)
            }
        };
        read.pieces.push((piece.pages_before, bytes));
        read.missing_pages -= piece.count;
        if read.missing_pages == 0 {
            self.unchecked.push(self.open.remove(piece.read).joined());
        }
    }

    pub(super) fn has_unchecked(&self) -> bool {
        !self.unchecked.is_empty()
    }

    /// Finishes the reads whose data has come.
    pub(super) fn check(&mut self, finished: &mut Vec<Finished>) {
        // The checksums come first. Otherwise they would vouch for a bit that flipped after its tag was checked.
        let checksums =
            SmallVec::<[_; 4]>::from_iter(self.unchecked.iter().map(|read| Voucher::checksum(&read.pages)));
        let mut tags = Tag::of_each(self.key, self.unchecked.iter().flat_map(Read::fetched)).into_iter();
        for (read, checksum) in iter::zip(&self.unchecked, &checksums) {
            finished.push(read.finish(checksum, &mut tags));
        }
        self.unchecked.clear();
    }

    fn fetch(&mut self, log: &Log, id: ReadId) -> Option<Finished> {
        let read = &mut self.open[id];
        if read.missing_pages == 0 {
            return Some(self.open.remove(id).finish(&Voucher::None, &mut iter::empty()));
        }
        let (pages, mut pages_before) = (SmallVec::<[_; 4]>::from_iter(read.resolved.pages()), 0);
        for run in pages.chunk_by(|&a, &b| a + 1 == b && log.carried(a).or(log.carried(b)).is_none()) {
            if let Some(bytes) = log.carried(run[0]) {
                read.pieces.push((pages_before, bytes.clone()));
                read.missing_pages -= 1;
            } else {
                let piece = Piece { read: id, pages_before, page: run[0], count: run.len() };
                self.queue.push(read.reader, piece, piece.count, self.depth_pages);
                read.requests += 1;
            }
            pages_before += run.len();
        }
        if read.missing_pages == 0 {
            self.unchecked.push(self.open.remove(id).joined());
        }
        None
    }
}

impl Read {
    /// Puts the pieces end to end.
    fn joined(mut self) -> Self {
        self.pieces.sort_unstable_by_key(|&(pages_before, _)| pages_before);
        self.pages = match &mut mem::take(&mut self.pieces)[..] {
            [(_, only)] => mem::take(only),
            pieces => Vec::from_iter(pieces.iter().map(|(_, bytes)| &bytes[..])).concat().into(),
        };
        self
    }

    /// The place, stamp and bytes of each block that has been fetched.
    fn fetched(&self) -> impl Iterator<Item = (ObjectIndex, u16, Stamp, &[u8])> {
        let blocks = self.resolved.range.iter().zip(&self.resolved.winners);
        let blocks = blocks.filter(|&(_, &(_, entry))| self.resolved.page_to_fetch(entry).is_some());
        blocks
            .zip(self.pages.chunks(PAGE_BYTES))
            .map(|((block, (object, entry)), bytes)| (object.index, block, entry.stored.stamp, bytes))
    }

    /// Blocks of several layers stay where they are, since other disks may read a lower one without the upper.
    fn scattered(&self) -> Option<Box<Scattered>> {
        let Resolved { range, ref winners, .. } = self.resolved;
        let object = winners.iter().find(|(_, entry)| entry.is_written())?.0;
        let is_own =
            |&(id, entry): &(ObjectId, Entry)| entry.mark.is_none() && (id == object || !entry.is_written());
        let entries = winners.iter().map(|it| is_own(it).then_some(it.1)).collect::<Option<_>>()?;
        Some(Box::new(Scattered { object, range, entries, data: self.pages.clone() }))
    }

    /// Takes as many tags as it has [fetched](Self::fetched) blocks. `checksum` is that of its pages.
    fn finish(&self, checksum: &Voucher, tags: &mut dyn Iterator<Item = Tag>) -> Finished {
        let (resolved, mut fetched) = (&self.resolved, self.fetched().zip(tags));
        let (mut answer, mut verdicts) = (BlocksBuilder::new(resolved.range.start), Vec::new());
        let mut sound = SmallVec::<[_; 4]>::new();
        for (block, &(object, entry)) in resolved.range.iter().zip(&resolved.winners) {
            let mut version = entry.version();
            if resolved.page_to_fetch(entry).is_some() {
                let ((.., bytes), tag) = fetched.next().expect("every page was fetched");
                let found = if tag == version.tag { Content::Data } else { Content::Damaged };
                sound.extend((found == Content::Data).then_some(bytes));
                if found != version.content && resolved.wanted != Wanted::Beneath {
                    verdicts.push(Verdict { object, block, entry, found });
                }
                version = Version { content: found, ..version };
            }
            answer.push(version, None);
        }
        let answer = widened(answer.finish(), resolved.asked);
        let answer = Blocks { has_unreadable: self.has_unreadable && answer.has_damage(), ..answer };
        let answer = if resolved.wanted == Wanted::Versions || sound.is_empty() {
            answer.with_checksum()
        } else if sound.len() * PAGE_BYTES == self.pages.len() {
            Blocks { data: self.pages.clone(), voucher: checksum.clone(), ..answer }
        } else {
            let answer = Blocks { data: sound.concat().into(), ..answer }.with_checksum();
            let has_changed = Voucher::checksum(&self.pages) != *checksum;
            if has_changed { Blocks { voucher: Voucher::None, ..answer } } else { answer }
        };
        let is_sound = verdicts.is_empty() && sound.len() * PAGE_BYTES == self.pages.len();
        let is_for_guest = self.reader != Requester::Local && resolved.wanted == Wanted::Data;
        let wants_order = is_sound && is_for_guest && is_scattered(sound.len(), self.requests);
        Finished {
            token: self.token,
            answer,
            verdicts,
            scattered: wants_order.then(|| self.scattered()).flatten(),
        }
    }
}
