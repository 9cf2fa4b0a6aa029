//! Blocks with their versions: what a write sends, a read returns and a resync copies.

use std::iter;

use bytes::{Bytes, BytesMut};
use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};

use crate::{BLOCK_BYTES, BlockRange, Generation, OBJECT_BLOCKS};

/// A block's version number, which orders the writes to that block. A disk has one writer in each generation,
/// and that writer counts `sequence` up, so no two writes share a stamp.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Stamp {
    pub generation: Generation,
    pub sequence: u64,
}

impl Stamp {
    /// Higher sequence numbers are kept for nodes, so that a reconciliation can always supersede a gateway's
    /// stamp.
    pub const LAST_GATEWAY_SEQUENCE: u64 = u64::MAX / 2;
}

/// What a block holds under its stamp. The order of the variants breaks ties between copies with one stamp.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Content {
    /// The block was never written. Its stamp is the default one, which is below all others.
    #[default]
    Unwritten,
    /// Data that failed its checksum. It sorts low, so a good copy with the same stamp replaces it.
    Damaged,
    /// Zeroes, which take no space.
    Zero,
    Data,
}

/// One state of one block. Every replica keeps the highest version that it has seen, so writes and resyncs
/// can arrive in any order and any number of times.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Version {
    pub stamp: Stamp,
    pub content: Content,
}

impl Version {
    pub const UNWRITTEN: Self =
        Self { stamp: Stamp { generation: Generation(0), sequence: 0 }, content: Content::Unwritten };

    pub fn has_data(self) -> bool {
        self.content == Content::Data
    }
}

/// Consecutive blocks with one version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub count: u16,
    pub version: Version,
}

/// The versions of consecutive blocks of one object, with or without their data.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Blocks {
    pub start: u16,
    pub spans: SmallVec<[Span; 1]>,
    /// In a store's answer: its drive failed to read one of the damaged blocks. Unlike a corrupt block, that
    /// one may come back, so its bytes must not be deleted while there is no good copy.
    /// Only a reply carries it, since nobody else can know.
    #[serde(skip)]
    pub has_unreadable: bool,
    /// The blocks that have data, end to end; empty if only versions were asked for.
    /// It travels behind the encoded message, so that it is never copied to be encoded.
    #[serde(skip)]
    pub data: Bytes,
}

impl Blocks {
    pub fn uniform(range: BlockRange, version: Version, data: Bytes) -> Self {
        let spans = smallvec![Span { count: range.count(), version }];
        Self { start: range.start, spans, has_unreadable: false, data }
    }

    pub fn range(&self) -> BlockRange {
        BlockRange::new(self.start, self.start + self.spans.iter().map(|span| span.count).sum::<u16>())
    }

    /// Each block's version, in order.
    pub fn versions(&self) -> impl Iterator<Item = Version> + '_ {
        self.spans.iter().flat_map(|span| iter::repeat_n(span.version, span.count.into()))
    }

    /// Each block's number and version, and its data if it has some and that was included.
    pub fn iter(&self) -> impl Iterator<Item = (u16, Version, Option<&[u8]>)> {
        let mut data = self.data.chunks_exact(BLOCK_BYTES);
        iter::zip(self.start.., self.versions())
            .map(move |(block, version)| (block, version, version.has_data().then(|| data.next()).flatten()))
    }

    /// Whether every block that has data comes with it.
    pub fn is_complete(&self) -> bool {
        let with_data = self.spans.iter().filter(|span| span.version.has_data());
        self.data.len() == with_data.map(|span| usize::from(span.count) * BLOCK_BYTES).sum()
    }

    pub fn has_damage(&self) -> bool {
        self.spans.iter().any(|span| span.version.content == Content::Damaged)
    }

    /// Whether the spans lie within one object and match the data. The other methods assume so, and may panic
    /// otherwise, so blocks from the network must pass this check first.
    pub fn is_valid(&self) -> bool {
        let count: usize = self.spans.iter().map(|span| usize::from(span.count)).sum();
        let sound = |&Span { count, version }: &Span| {
            count > 0 && (version.content == Content::Unwritten) == (version.stamp == Stamp::default())
        };
        (1..=usize::from(OBJECT_BLOCKS.saturating_sub(self.start))).contains(&count)
            && self.spans.iter().all(sound)
            && (self.data.is_empty() || self.is_complete())
    }

    pub fn highest_stamp(&self) -> Stamp {
        self.spans.iter().map(|span| span.version.stamp).max().unwrap_or_default()
    }
}

/// Builds [`Blocks`] one block at a time.
#[derive(Debug)]
pub struct BlocksBuilder {
    start: u16,
    spans: SmallVec<[Span; 1]>,
    data: BytesMut,
}

impl BlocksBuilder {
    pub fn new(start: u16) -> Self {
        Self { start, spans: SmallVec::new(), data: BytesMut::new() }
    }

    pub fn push(&mut self, version: Version, data: Option<&[u8]>) {
        match self.spans.last_mut() {
            Some(span) if span.version == version => span.count += 1,
            _ => self.spans.push(Span { count: 1, version }),
        }
        self.data.extend_from_slice(data.unwrap_or_default());
    }

    pub fn finish(self) -> Blocks {
        let blocks =
            Blocks { start: self.start, spans: self.spans, has_unreadable: false, data: self.data.freeze() };
        assert!(blocks.is_valid(), "built invalid blocks");
        blocks
    }
}
