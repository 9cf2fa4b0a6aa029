//! The journal: all records that the store still needs, in a chain of [chunks](super::chunk).
//!
//! Each chunk links back to those before, and the root links to the last. No page of it is ever rewritten with other
//! bytes, so a checkpoint that is cut short harms nothing.

use std::collections::VecDeque;
use std::iter;

use bytes::Bytes;
use paddock_store_api::OpenError;
use serde::{Deserialize, Serialize};

use super::chunk::{self, Chunk, ChunkReader, ChunkWriter, Ending, Link};
use super::{Position, Replay, records};
use crate::format::{Key, Page};

/// A chunk takes no more records once it is this long. Pages are freed a chunk at a time.
const FULL_CHUNK_BYTES: usize = 128 << 10;
/// A start reads about this much at once.
const BATCH_BYTES: usize = 8 << 20;

/// The part of the journal that a root names.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Span {
    pub(super) start: Position,
    pub(super) end: Position,
    last: Option<Link>,
}

#[derive(Debug, Default)]
pub(super) struct Journal {
    /// As of the latest checkpoint to begin.
    span: Span,
    stored: VecDeque<Stored>,
    /// The records that no checkpoint has taken yet.
    pending: Vec<Pending>,
}

#[derive(Debug)]
struct Stored {
    end: Position,
    link: Link,
    pages: Vec<Page>,
}

#[derive(Debug)]
struct Pending {
    start: Position,
    end: Position,
    records: Vec<u8>,
}

impl Journal {
    /// Gives the span's records to `replay`, in order.
    pub(super) fn load(
        reader: &mut ChunkReader,
        span: Span,
        replay: &mut impl Replay,
    ) -> Result<Self, OpenError> {
        if span.start > span.end {
            return Err(OpenError::Inconsistent);
        }
        let (mut chunks, mut links) = find_chunks(reader, span)?;
        let mut journal = Self { span, ..Self::default() };
        while !chunks.is_empty() {
            let (mut batch, mut bytes) = (Vec::new(), 0_usize);
            while let Some(chunk) = chunks.pop_if(|_| bytes < BATCH_BYTES) {
                bytes = bytes.saturating_add(chunk.bytes());
                batch.push(chunk);
            }
            for (packed, Chunk { header, pages }) in iter::zip(reader.records(&mut batch)?, batch) {
                let (records, (end, link)) =
                    (records::split(&packed)?, links.pop().expect("each has a link"));
                if records.len() as u64 != end - header.start {
                    return Err(OpenError::Inconsistent);
                }
                for (at, record) in (header.start..).zip(records).filter(|&(at, _)| at >= span.start) {
                    replay.apply(at, record, false)?;
                }
                journal.stored.push_back(Stored { end, link, pages });
            }
        }
        Ok(journal)
    }

    pub(super) fn end(&self) -> Position {
        self.pending.last().map_or(self.span.end, |chunk| chunk.end)
    }

    pub(super) fn push(&mut self, record: &[u8]) -> Position {
        let at = self.end();
        if self.pending.last().is_none_or(|chunk| chunk.records.len() >= FULL_CHUNK_BYTES) {
            self.pending.push(Pending { start: at, end: at, records: Vec::new() });
        }
        let chunk = self.pending.last_mut().expect("there is an open chunk");
        records::push(&mut chunk.records, record);
        chunk.end += 1;
        at
    }

    pub(super) fn pending_page_count(&self) -> u64 {
        self.pending.iter().map(|chunk| 2 * chunk::page_count(chunk.records.len())).sum()
    }

    pub(super) fn pages(&self) -> impl Iterator<Item = Page> {
        self.stored.iter().flat_map(|chunk| chunk.pages.iter().copied())
    }

    pub(super) fn page_count(&self) -> u64 {
        self.stored.iter().map(|chunk| chunk.pages.len() as u64).sum()
    }

    /// Gives the pending records their pages. Returns the span for the next root, and the writes that it needs.
    pub(super) fn store(
        &mut self,
        key: Key,
        keep_from: Position,
        allocate: &mut dyn FnMut() -> [Page; 2],
    ) -> (Span, Vec<(Page, Bytes)>) {
        assert!(keep_from <= self.end(), "the first record to keep does not exist");
        (self.span.start, self.span.end) = (self.span.start.max(keep_from), self.end());
        let mut writer = ChunkWriter { key, allocate, writes: Vec::new() };
        for chunk in self.pending.drain(..).filter(|chunk| chunk.end > keep_from) {
            let written = writer.writes.len();
            let needed = self.stored.iter().rev().take_while(|chunk| chunk.end > self.span.start);
            let earlier = needed.take(chunk::MAX_EARLIER).map(|chunk| (chunk.end, chunk.link)).collect();
            let link = writer.write(earlier, chunk.start, chunk.records);
            let pages = writer.writes[written..].iter().map(|&(page, _)| page).collect();
            self.span.last = Some(link);
            self.stored.push_back(Stored { end: chunk.end, link, pages });
        }
        (self.span, writer.writes)
    }

    /// Gives up the chunks that lie before the span. Both roots must name that span.
    pub(super) fn free_unneeded(&mut self) -> Vec<Page> {
        let unneeded = self.stored.partition_point(|chunk| chunk.end <= self.span.start);
        self.stored.drain(..unneeded).flat_map(|chunk| chunk.pages).collect()
    }
}

/// Reads the headers of the span's chunks, the latest first. It also returns the end of each, and the link to it.
fn find_chunks(reader: &mut ChunkReader, span: Span) -> Result<(Vec<Chunk>, Vec<Ending>), OpenError> {
    let (mut chunks, mut links, mut start) = (Vec::new(), Vec::new(), span.end);
    let mut next = Vec::from_iter(span.last.map(|link| (span.end, link)));
    while start > span.start {
        // The pages of the others may have been used again.
        let needed = Vec::from_iter(next.drain(..).filter(|&(end, _)| end > span.start));
        if needed.is_empty() {
            return Err(OpenError::Inconsistent);
        }
        let headers = reader.headers(&Vec::from_iter(needed.iter().map(|&(_, link)| link)))?;
        for (mut chunk, (end, link)) in iter::zip(headers, needed) {
            if end != start || chunk.header.start >= end {
                return Err(OpenError::Inconsistent);
            }
            (start, next) = (chunk.header.start, std::mem::take(&mut chunk.header.earlier));
            chunks.push(chunk);
            links.push((end, link));
        }
    }
    Ok((chunks, links))
}
