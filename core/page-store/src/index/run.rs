//! The encoding of a group. It describes three [columns](super::column), for generations, sequences and pages, and then
//! has runs of blocks that share a stamp and lie on consecutive pages:
//!
//! ```text
//! | kind: 2 bits, blocks - 1: 6 bits | generation | sequence | first page | 8 bytes of tag for each block |
//! ```
//!
//! Blocks that are left out have only the first byte, and blocks without data end after the stamp. Marks and unwritten
//! blocks follow an [`ESCAPE`]. A group without runs has no bytes at all.

use std::iter;
use std::ops::Range;

use paddock_store_api::PAGE_BYTES;
use paddock_types::{Content, Generation, Stamp, Tag, Version};
use smallvec::SmallVec;

use super::column::{Column, Survey, Writer};
use super::group::{Entry, GROUP_BLOCKS};
use crate::format::Page;

const BLOCKS: u8 = 64;
const _: () = assert!(BLOCKS as u16 == GROUP_BLOCKS);

const LEFT_OUT: u8 = 0;
const ZERO: u8 = 1;
const DATA: u8 = 2;
const DAMAGED: u8 = 3;
/// The first byte of a run that is one block of data.
const LONE_DATA: u8 = DATA * BLOCKS;
/// It would leave all blocks out. The next byte says which of the rare things follows, and has room for new ones.
const ESCAPE: u8 = BLOCKS - 1;
/// The run that follows lies beneath a mark, whose generation, sequence and tag have eight bytes each.
const MARK: u8 = 0;
/// Unwritten blocks, whose number less one is in the next byte.
const UNWRITTEN: u8 = 1;
/// The most that a run takes beside its tags: a gap, a mark, its first byte and three numbers.
const MAX_RUN_BYTES: usize = 1 + 26 + 1 + 24;
const _: () =
    assert!(3 * Column::MAX_DESCRIPTION_BYTES + BLOCKS as usize * (MAX_RUN_BYTES + 8) + 8 <= PAGE_BYTES);

#[derive(Clone, Copy, Debug)]
pub(super) struct Run<'a> {
    start: u8,
    end: u8,
    content: Content,
    stamp: Stamp,
    /// Zero and empty unless the blocks have data.
    page: Page,
    tags: &'a [[u8; 8]],
    /// Its stamp is the default one if there is no mark.
    mark: (Stamp, Tag),
}

/// Room for any group. Only as much of it is zeroed as the runs may need.
pub(super) type Buffer = SmallVec<[u8; PAGE_BYTES]>;

/// The runs of a group. They end early if it is malformed.
pub(super) struct Runs<'a> {
    rest: &'a [u8],
    /// `None` once the bytes have turned out to be malformed.
    columns: Option<[Column; 3]>,
    block: u8,
}

impl<'a> Run<'a> {
    /// As many blocks as there are tags, of which the first has this entry.
    pub(super) fn new(start: usize, Entry { stored, page, mark }: Entry, tags: &'a [[u8; 8]]) -> Self {
        let [start, end] =
            [start, start + tags.len()].map(|it| it.try_into().expect("it lies within a group"));
        let (tags, mark) = (if page.is_some() { tags } else { &[] }, mark.unwrap_or_default());
        let has_data = matches!(stored.content, Content::Data | Content::Damaged);
        assert_eq!(has_data, page.is_some(), "an entry has a page if and only if it has data");
        Self { start, end, content: stored.content, stamp: stored.stamp, page: page.unwrap_or(0), tags, mark }
    }

    pub(super) fn blocks(&self) -> Range<usize> {
        self.start.into()..self.end.into()
    }

    pub(super) fn entry(&self, block: usize) -> Entry {
        let nth = block - usize::from(self.start);
        let tag = self.tags.get(nth).map(|&tag| Tag(u64::from_le_bytes(tag)));
        Entry {
            stored: Version { stamp: self.stamp, tag: tag.unwrap_or(Tag::NONE), content: self.content },
            page: tag.map(|_| self.page + nth as u64),
            mark: self.has_mark().then_some(self.mark),
        }
    }

    pub(super) fn is_written(&self) -> bool {
        self.content != Content::Unwritten || self.has_mark()
    }

    #[inline]
    pub(super) fn is_valid(&self, pages: Page) -> bool {
        (self.content == Content::Unwritten) == (self.stamp == Stamp::default())
            && self.page.saturating_add(self.tags.len() as u64) <= pages
    }

    fn fits(&self, [generations, sequences, pages]: [Column; 3]) -> bool {
        let fits_stamp = generations.fits(self.stamp.generation.0) && sequences.fits(self.stamp.sequence);
        self.content == Content::Unwritten || fits_stamp && (self.tags.is_empty() || pages.fits(self.page))
    }

    fn has_mark(&self) -> bool {
        self.mark.0 != Stamp::default()
    }

    fn part(&self, start: u8, end: u8) -> Self {
        let tags = self.tags.get((start - self.start).into()..(end - self.start).into()).unwrap_or_default();
        let page = if tags.is_empty() { 0 } else { self.page + u64::from(start - self.start) };
        Self { start, end, page, tags, ..*self }
    }
}

impl<'a> Runs<'a> {
    pub(super) fn of(mut rest: &'a [u8]) -> Self {
        let is_empty = rest.is_empty();
        let mut column =
            || if is_empty { Some(Column::default()) } else { Column::take_description(&mut rest) };
        let columns = (|| Some([column()?, column()?, column()?]))();
        Self { rest, columns, block: 0 }
    }

    /// Passes quickly over most of the runs that end before this block. The group must be valid.
    pub(super) fn skip_to(mut self, block: usize) -> Self {
        let [generation, sequence, page] = self.columns.unwrap_or_default().map(Column::width);
        let lone_bytes = 1 + generation + sequence + page + 8;
        loop {
            // An aged group has little else. The processor can guess this length, and need not wait for each first byte.
            while usize::from(self.block) < block && self.rest.first() == Some(&LONE_DATA) {
                (self.rest, self.block) = (&self.rest[lone_bytes..], self.block + 1);
            }
            let (count, bytes) = match *self.rest {
                [ESCAPE, UNWRITTEN, count, ..] => (count % BLOCKS + 1, 3),
                [] | [ESCAPE, ..] => break,
                [head, ..] => {
                    let (kind, count) = (head / BLOCKS, head % BLOCKS + 1);
                    let stamp = if kind == LEFT_OUT { 0 } else { generation + sequence };
                    (count, 1 + stamp + if kind < DATA { 0 } else { page + 8 * usize::from(count) })
                }
            };
            if usize::from(self.block + count) > block {
                break;
            }
            (self.rest, self.block) = (&self.rest[bytes..], self.block + count);
        }
        self
    }

    /// Whether all the bytes have been read, and were well formed.
    pub(super) fn is_at_end(&self) -> bool {
        self.rest.is_empty() && self.columns.is_some()
    }

    #[inline(always)]
    fn take_run(&mut self) -> Option<Run<'a>> {
        let [generations, sequences, pages] = self.columns?;
        let mut mark = Default::default();
        let (content, start) = loop {
            let head = self.take_byte()?;
            let (content, count) = match head / BLOCKS {
                DATA => (Some(Content::Data), head),
                DAMAGED => (Some(Content::Damaged), head),
                ZERO => (Some(Content::Zero), head),
                _ if head != ESCAPE => (None, head),
                _ => match self.take_byte()? {
                    UNWRITTEN => (Some(Content::Unwritten), self.take_byte()?),
                    MARK => {
                        mark = self.take_mark()?;
                        continue;
                    }
                    _ => return None,
                },
            };
            let start = self.block;
            self.block = Some(start + count % BLOCKS + 1).filter(|&end| end <= BLOCKS)?;
            if let Some(content) = content {
                break (content, start);
            }
        };
        let mut run =
            Run { start, end: self.block, content, stamp: Stamp::default(), page: 0, tags: &[], mark };
        if content != Content::Unwritten {
            run.stamp =
                Stamp { generation: Generation(self.take(generations)?), sequence: self.take(sequences)? };
        }
        if matches!(content, Content::Data | Content::Damaged) {
            run.page = self.take(pages)?;
            run.tags = self.rest.split_off(..8 * run.blocks().len())?.as_chunks().0;
        }
        Some(run)
    }

    #[cold]
    fn take_mark(&mut self) -> Option<(Stamp, Tag)> {
        let mut word = || self.rest.split_off(..8)?.try_into().ok().map(u64::from_le_bytes);
        let stamp = Stamp { generation: Generation(word()?), sequence: word()? };
        (stamp != Stamp::default()).then_some((stamp, Tag(word()?)))
    }

    #[inline]
    fn take_byte(&mut self) -> Option<u8> {
        self.rest.split_off_first().copied()
    }

    #[inline]
    fn take(&mut self, column: Column) -> Option<u64> {
        let number = column.read(self.rest);
        self.rest.split_off(..column.width()).map(|_| number)
    }
}

impl<'a> Iterator for Runs<'a> {
    type Item = Run<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<Run<'a>> {
        if self.rest.is_empty() {
            return None;
        }
        self.take_run().or_else(|| {
            self.columns = None;
            None
        })
    }
}

/// Puts the `wanted` runs of a group in the place of an older one's, which stay where it leaves blocks out. Returns which of
/// the older bytes to replace with the buffer's.
pub(super) fn merge(
    newer: &[u8],
    older: &[u8],
    wanted: impl Fn(&Run) -> bool,
    buffer: &mut Buffer,
) -> Range<usize> {
    let newer = SmallVec::<[_; 2]>::from_iter(Runs::of(newer));
    newer.iter().all(&wanted).then(|| patch(&newer, older, buffer)).flatten().unwrap_or_else(|| {
        let mut runs = SmallVec::new();
        overlay(&newer, Runs::of(older), &mut runs);
        runs.retain(|run| wanted(run));
        encode(&runs, buffer);
        0..older.len()
    })
}

/// Merges by encoding only the stretch that changes. That needs its runs to fit the old columns. It is no use if
/// nothing else is left, and the columns could then be narrower.
fn patch(newer: &[Run], older: &[u8], buffer: &mut Buffer) -> Option<Range<usize>> {
    let (mut old, end) = (Runs::of(older).skip_to(newer.first()?.start.into()), newer.last()?.end);
    let (bytes_before, start, columns) = (older.len() - old.rest.len(), old.block, old.columns?);
    let mut changed = SmallVec::new();
    overlay(newer, iter::from_fn(|| if old.block < end { old.next() } else { None }), &mut changed);
    changed.iter().all(|run| run.fits(columns)).then_some(())?;
    (start > 0 || !old.rest.is_empty()).then_some(())?;
    write_into(buffer, &changed, |writer| write_runs(writer, columns, start, &changed));
    Some(bytes_before..older.len() - old.rest.len())
}

fn overlay<'a>(
    newer: &[Run<'a>],
    older: impl Iterator<Item = Run<'a>>,
    runs: &mut SmallVec<[Run<'a>; BLOCKS as usize]>,
) {
    let mut newer = newer.iter().copied().peekable();
    // The blocks before this one are settled.
    let mut settled = 0;
    for old in older {
        while let Some(new) = newer.next_if(|new| new.start < old.end) {
            if old.start.max(settled) < new.start {
                runs.push(old.part(old.start.max(settled), new.start));
            }
            settled = new.end;
            runs.push(new);
        }
        if settled <= old.start {
            runs.push(old);
        } else if settled < old.end {
            runs.push(old.part(settled, old.end));
        }
    }
    runs.extend(newer);
}

/// Gives an empty buffer the bytes of a group with these runs, which must be in order.
pub(super) fn encode(runs: &[Run], buffer: &mut Buffer) {
    if runs.is_empty() {
        return;
    }
    let [mut generations, mut sequences, mut pages] = [Survey::EMPTY; 3];
    for run in runs.iter().filter(|run| run.content != Content::Unwritten) {
        generations.add(run.stamp.generation.0);
        sequences.add(run.stamp.sequence);
        if !run.tags.is_empty() {
            pages.add(run.page);
        }
    }
    let columns = [generations, sequences, pages].map(Survey::column);
    write_into(buffer, runs, |writer| {
        columns.into_iter().for_each(|column| writer.describe(column));
        write_runs(writer, columns, 0, runs);
    })
}

/// Gives `write` room for these runs, and for their columns.
fn write_into(buffer: &mut Buffer, runs: &[Run], write: impl FnOnce(&mut Writer)) {
    let most = runs.iter().map(|run| MAX_RUN_BYTES + size_of_val(run.tags)).sum::<usize>();
    buffer.extend_from_slice(&[0; PAGE_BYTES][..3 * Column::MAX_DESCRIPTION_BYTES + most + 8]);
    let mut writer = Writer::new(buffer);
    write(&mut writer);
    let length = writer.finish().len();
    buffer.truncate(length);
}

/// `block` is the end of the runs that have been written before.
fn write_runs(
    writer: &mut Writer,
    [generations, sequences, pages]: [Column; 3],
    mut block: u8,
    runs: &[Run],
) {
    for run in runs {
        if run.start > block {
            writer.bytes(&[LEFT_OUT * BLOCKS + (run.start - block - 1)]);
        }
        if run.has_mark() {
            let (stamp, tag) = run.mark;
            writer.bytes(&[ESCAPE, MARK]);
            writer.bytes([stamp.generation.0, stamp.sequence, tag.0].map(u64::to_le_bytes).as_flattened());
        }
        block = run.end;
        let head = |kind| kind * BLOCKS + (run.end - run.start - 1);
        match run.content {
            Content::Unwritten => {
                writer.bytes(&[ESCAPE, UNWRITTEN, run.end - run.start - 1]);
                continue;
            }
            Content::Zero => writer.bytes(&[head(ZERO)]),
            Content::Data => writer.bytes(&[head(DATA)]),
            Content::Damaged => writer.bytes(&[head(DAMAGED)]),
        }
        writer.number(generations, run.stamp.generation.0);
        writer.number(sequences, run.stamp.sequence);
        if !run.tags.is_empty() {
            writer.number(pages, run.page);
            run.tags.iter().for_each(|tag| writer.bytes(tag));
        }
    }
}
