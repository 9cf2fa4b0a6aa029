//! Blocks with their versions: what a write sends, a read returns and a resync copies.

use std::iter;

use bytes::{Bytes, BytesMut};
use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};

use crate::{BLOCK_BYTES, BlockRange, Generation, OBJECT_BLOCKS, Tag, Voucher};

/// A block's version number, which orders the writes to that block. A disk has one writer in each generation,
/// and that writer counts `sequence` up, so no two writes share a stamp.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Stamp {
    pub generation: Generation,
    pub sequence: u64,
}

/// What a block holds under its stamp. The order of the variants breaks ties between copies of one write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Content {
    /// The block was never written. Its stamp is the default one, which is below all others.
    #[default]
    Unwritten,
    /// Data that does not match its tag. It sorts low, so a good copy with the same stamp and tag replaces it.
    Damaged,
    /// Zeroes, which take no space.
    Zero,
    Data,
}

/// One state of one block. Every replica keeps the highest version that it has seen, so writes and resyncs
/// can arrive in any order and any number of times. Even if a gateway gives one stamp to different data, the
/// tags differ, and so all replicas agree on which is higher.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Version {
    pub stamp: Stamp,
    pub tag: Tag,
    pub content: Content,
}

impl Version {
    pub const UNWRITTEN: Self = Self {
        stamp: Stamp { generation: Generation(0), sequence: 0 },
        tag: Tag::NONE,
        content: Content::Unwritten,
    };

    pub fn zero(stamp: Stamp) -> Self {
        Self { stamp, tag: Tag::NONE, content: Content::Zero }
    }

    /// The version of new data on its way to the nodes, which will tag it.
    pub fn untagged(stamp: Stamp) -> Self {
        Self { stamp, tag: Tag::NONE, content: Content::Data }
    }

    /// This version without a good copy of its data.
    #[must_use]
    pub fn damaged(self) -> Self {
        Self { content: Content::Damaged, ..self }
    }

    pub fn is_damaged(self) -> bool {
        self.content == Content::Damaged
    }

    /// Whether the two are the same, except that one may be damaged.
    pub fn is_same_write(self, other: Self) -> bool {
        (self.stamp, self.tag) == (other.stamp, other.tag)
    }

    /// Whether this is of a higher write than `other`, by the same writer.
    pub fn outranks_in_generation(self, other: Self) -> bool {
        other != Self::UNWRITTEN
            && self.stamp.generation == other.stamp.generation
            && (self.stamp, self.tag) > (other.stamp, other.tag)
    }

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
    /// Shows that the data is what a gateway meant to write, or what a node has read for it.
    pub voucher: Voucher,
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
        Self { start: range.start, spans, voucher: Voucher::None, has_unreadable: false, data }
    }

    /// A gateway's write of new data.
    pub fn fresh(range: BlockRange, stamp: Stamp, data: Bytes) -> Self {
        Self::uniform(range, Version::untagged(stamp), data).with_checksum()
    }

    /// The versions alone.
    #[must_use]
    pub fn without_data(&self) -> Self {
        Self { spans: self.spans.clone(), voucher: Voucher::None, data: Bytes::new(), ..*self }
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
        self.spans.iter().any(|span| span.version.is_damaged())
    }

    /// Whether the spans lie within one object and match the data. The other methods assume so, and may panic
    /// otherwise, so blocks from the network must pass this check first.
    pub fn is_valid(&self) -> bool {
        let count: usize = self.spans.iter().map(|span| usize::from(span.count)).sum();
        let sound = |&Span { count, version }: &Span| {
            count > 0
                && (version.content == Content::Unwritten) == (version.stamp == Stamp::default())
                && (version.tag == Tag::NONE || matches!(version.content, Content::Damaged | Content::Data))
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
    /// The version that each restamped block of data had.
    origins: Vec<Version>,
}

impl BlocksBuilder {
    pub fn new(start: u16) -> Self {
        Self { start, spans: SmallVec::new(), data: BytesMut::new(), origins: Vec::new() }
    }

    pub fn push(&mut self, version: Version, data: Option<&[u8]>) {
        match self.spans.last_mut() {
            Some(span) if span.version == version => span.count += 1,
            _ => self.spans.push(Span { count: 1, version }),
        }
        self.data.extend_from_slice(data.unwrap_or_default());
    }

    /// Adds what was read as `origin` under a new stamp. An unwritten block becomes zeroes.
    pub fn push_restamped(&mut self, origin: Version, stamp: Stamp, data: Option<&[u8]>) {
        let version = match origin.content {
            Content::Unwritten | Content::Zero => Version::zero(stamp),
            Content::Damaged => Version::untagged(stamp).damaged(),
            Content::Data => Version::untagged(stamp),
        };
        self.origins.extend(origin.has_data().then_some(origin));
        self.push(version, data);
    }

    pub fn finish(self) -> Blocks {
        let Self { start, spans, data, origins } = self;
        let voucher = if origins.is_empty() { Voucher::None } else { Voucher::Origins(origins.into()) };
        let blocks = Blocks { start, spans, voucher, has_unreadable: false, data: data.freeze() };
        assert!(blocks.is_valid(), "built invalid blocks");
        blocks
    }
}
