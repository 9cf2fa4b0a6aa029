//! Tags, by which a version names its data.
//!
//! A node computes a tag once, when new data first reaches it. Every copy then carries that tag, and a store
//! refuses data that does not match. So a bit that flips on the way never becomes a version of its own.

use highway::{HighwayHash, HighwayHasher};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use crate::{Blocks, BlocksBuilder, DigestKey, ObjectIndex, Span, Stamp, Version};

/// Each step of a hash waits for the one before. So this many blocks take short turns, and the processor overlaps them.
const LANES: usize = 4;
const TURN_BYTES: usize = 128;

/// A keyed hash of a block's data, its stamp and its place on the disk. It covers no layer and no slot, so it
/// stays the same when the block moves to another.
///
/// Only nodes have the key. A gateway sees the tags of what it reads, but a write's reply has none. To find
/// two blocks with one tag it would need the tags of about 2^32 writes under one stamp, and only the highest
/// of those is ever stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Tag(pub u64);

impl Tag {
    /// The tag of a version without data, and of data that no node has tagged yet.
    pub const NONE: Self = Self(0);

    /// Never [`Self::NONE`].
    pub fn of(key: DigestKey, index: ObjectIndex, block: u16, stamp: Stamp, data: &[u8]) -> Self {
        Self::of_each(key, [(index, block, stamp, data)].into_iter())[0]
    }

    /// What [`Self::of`] gives for each block, in half the time.
    pub fn of_each<'a>(
        key: DigestKey,
        blocks: impl Iterator<Item = (ObjectIndex, u16, Stamp, &'a [u8])>,
    ) -> SmallVec<[Self; LANES]> {
        let halves = [key.hash(&[0]), key.hash(&[1])];
        let (words, _) = halves.as_flattened().as_chunks();
        let key = [0, 1, 2, 3].map(|n| u64::from_le_bytes(words[n]));
        let (mut blocks, mut tags) = (blocks.peekable(), SmallVec::new());
        while blocks.peek().is_some() {
            let mut lanes = SmallVec::<[_; LANES]>::new();
            for (index, block, stamp, data) in blocks.by_ref().take(LANES) {
                let label = [index.0.into(), block.into(), stamp.generation.0, stamp.sequence];
                lanes.push((HighwayHasher::new(highway::Key(key)), data, label.map(u64::to_le_bytes)));
            }
            let turns =
                lanes.iter().map(|(_, data, _)| data.len() / TURN_BYTES).min().filter(|_| lanes.len() > 1);
            for _ in 0..turns.unwrap_or(0) {
                for (hasher, data, _) in &mut lanes {
                    hasher.append(data.split_off(..TURN_BYTES).expect("each has so many turns"));
                }
            }
            for (mut hasher, rest, label) in lanes.drain(..) {
                hasher.append(rest);
                hasher.append(label.as_flattened());
                tags.push(Self(hasher.finalize64().max(1)));
            }
        }
        tags
    }
}

/// What travels with data to or from a gateway, which cannot compute tags. A store checks it after tagging, and does not
/// keep it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Voucher {
    /// All the data has tags, or its sender asks for no check.
    #[default]
    None,
    /// A checksum of all the data, which is new or answers a read. Without data, it is one of the versions.
    Checksum(u64),
    /// The data was read, and is written again under a new stamp. These are the versions that the untagged
    /// blocks had.
    Origins(Box<[Version]>),
}

impl Voucher {
    pub fn checksum(data: &[u8]) -> Self {
        Self::Checksum(xxh3_64(data))
    }
}

impl Version {
    /// Whether `data` is what this version of the block names.
    pub fn names(self, key: DigestKey, index: ObjectIndex, block: u16, data: &[u8]) -> bool {
        self.tag == Tag::of(key, index, block, self.stamp, data)
    }
}

impl Blocks {
    /// These blocks with a tag for all their data. `None` if some data does not match its tag or the voucher.
    /// The blocks must be valid and complete.
    ///
    /// The voucher is checked last. Otherwise a bit that flipped between the two steps would get a tag.
    pub fn verified(&self, key: DigestKey, index: ObjectIndex) -> Option<Self> {
        let with_data =
            self.iter().filter_map(|(block, version, data)| Some((index, block, version.stamp, data?)));
        let (mut tags, mut tagged) =
            (Tag::of_each(key, with_data).into_iter(), BlocksBuilder::new(self.start));
        for (_, version, data) in self.iter() {
            let tag = data.map_or(version.tag, |_| tags.next().expect("all data has been hashed"));
            if version.tag != Tag::NONE && version.tag != tag {
                return None;
            }
            tagged.push(Version { tag, ..version }, None);
        }
        self.matches_voucher(key, index).then(|| Self { data: self.data.clone(), ..tagged.finish() })
    }

    /// These blocks with a checksum of their data, or of their versions if they have none.
    #[must_use]
    pub fn with_checksum(self) -> Self {
        Self { voucher: self.checksum(), ..self }
    }

    /// Only blocks without data may come without a checksum.
    pub fn matches_checksum(&self) -> bool {
        (self.data.is_empty() && self.voucher == Voucher::None) || self.voucher == self.checksum()
    }

    /// A tag covers the stamp of data. Nothing else would cover that of zeroes.
    fn checksum(&self) -> Voucher {
        if !self.data.is_empty() {
            return Voucher::checksum(&self.data);
        }
        let words =
            self.spans.iter().flat_map(|&Span { count, version: Version { stamp, tag, content } }| {
                [count.into(), stamp.generation.0, stamp.sequence, tag.0, content as u64]
            });
        let words = SmallVec::<[_; 6]>::from_iter(words.chain([self.start.into()]).map(u64::to_le_bytes));
        Voucher::checksum(words.as_flattened())
    }

    fn matches_voucher(&self, key: DigestKey, index: ObjectIndex) -> bool {
        match &self.voucher {
            Voucher::None => true,
            Voucher::Checksum(_) => self.matches_checksum(),
            Voucher::Origins(origins) => {
                let mut origins = origins.iter();
                self.iter().all(|(block, version, data)| {
                    data.filter(|_| version.tag == Tag::NONE)
                        .is_none_or(|data| origins.next().is_some_and(|it| it.names(key, index, block, data)))
                })
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BLOCK_BYTES, Generation};

    #[test]
    fn a_tag_covers_the_key_the_place_the_stamp_and_the_data() {
        let tag = |[key, index, block, generation, sequence, data]: [u8; 6]| {
            let stamp = Stamp { generation: Generation(generation.into()), sequence: sequence.into() };
            Tag::of(
                DigestKey([key; 16]),
                ObjectIndex(index.into()),
                block.into(),
                stamp,
                &[data; BLOCK_BYTES],
            )
        };
        for changed in 0..6 {
            let mut inputs = [1; 6];
            inputs[changed] = 2;
            assert_ne!(tag(inputs), tag([1; 6]), "input {changed}");
        }
    }

    #[test]
    fn blocks_have_the_same_tags_together_as_alone() {
        let data = Vec::from_iter((0..=250).cycle().take(9 * BLOCK_BYTES + 300));
        let (key, index, stamp) = (DigestKey([7; 16]), ObjectIndex(3), Stamp::default());
        for count in 0..=10 {
            let blocks = (0..count).zip(data.chunks(BLOCK_BYTES));
            let together = Tag::of_each(key, blocks.clone().map(|(block, data)| (index, block, stamp, data)));
            assert!(blocks.map(|(block, data)| Tag::of(key, index, block, stamp, data)).eq(together));
        }
    }
}
