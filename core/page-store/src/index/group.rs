//! Groups: the entries of 64 consecutive blocks of one object, as runs.
//!
//! A group may leave blocks out. In a leaf those are unwritten. In a delta they are as the leaf has them.

use std::ops::Range;

use paddock_types::{
    BlockRange, Content, LayerId, OBJECT_BLOCKS, ObjectId, ObjectIndex, SlotId, Stamp, Tag, Version,
};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use super::column::touch;
use super::rows::Fields;
use super::run::{self, Buffer, Run, Runs};
use crate::format::Page;

/// As many as fit a leaf, whatever their entries are.
pub(crate) const GROUP_BLOCKS: u16 = 64;
/// An object has this many groups.
pub(crate) const PARTS: u8 = 16;
const _: () = assert!(PARTS as u16 * GROUP_BLOCKS == OBJECT_BLOCKS);
/// Pages are numbered in 40 bits, which is enough for 4 PiB.
pub(crate) const MAX_PAGES: Page = 1 << 40;

/// Names a group. The layer comes last, so that the groups which a read needs of a chain lie side by side.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[repr(C, packed)]
pub(crate) struct Key {
    pub(crate) slot: SlotId,
    pub(crate) index: ObjectIndex,
    pub(crate) part: u8,
    pub(crate) layer: LayerId,
}

impl Key {
    pub(crate) fn new(ObjectId { slot, layer, index }: ObjectId, part: u8) -> Self {
        Self { slot, index, part, layer }
    }

    /// The lowest key of a slot.
    pub(crate) fn first_of(slot: SlotId) -> Self {
        Self { slot, ..Self::default() }
    }

    /// A key above all of a slot's, and below the next slot's.
    pub(crate) fn end_of(slot: SlotId) -> Self {
        Self { slot, index: ObjectIndex(u32::MAX), part: PARTS, layer: LayerId(0) }
    }

    pub(crate) fn slot(self) -> SlotId {
        self.slot
    }

    pub(crate) fn object(self) -> ObjectId {
        ObjectId { slot: self.slot, layer: self.layer, index: self.index }
    }

    pub(crate) fn blocks(self) -> BlockRange {
        let start = u16::from(self.part) * GROUP_BLOCKS;
        BlockRange::new(start, start + GROUP_BLOCKS)
    }
}

impl Fields<3> for Key {
    #[inline]
    fn to_fields(self) -> [u64; 3] {
        [self.slot.0.into(), u64::from(self.index.0) << 8 | u64::from(self.part), self.layer.0]
    }

    #[expect(clippy::cast_possible_truncation, reason = "the higher bits mean nothing")]
    #[inline]
    fn from_fields([slot, place, layer]: [u64; 3]) -> Self {
        let (slot, index) = (SlotId(slot as u32), ObjectIndex((place >> 8) as u32));
        Self { slot, index, part: place as u8, layer: LayerId(layer) }
    }
}

/// Where a range of blocks meets one group.
#[derive(Clone, Debug)]
pub(crate) struct Overlap {
    pub(crate) part: u8,
    /// The group's first block in the range, counted from the start of the group.
    pub(crate) first: usize,
    /// The group's blocks, counted from the start of the range.
    pub(crate) in_range: Range<usize>,
}

pub(crate) fn overlaps(range: BlockRange) -> impl Iterator<Item = Overlap> {
    (range.start / GROUP_BLOCKS..range.end.div_ceil(GROUP_BLOCKS)).map(move |part| {
        let (start, end) = (range.start.max(part * GROUP_BLOCKS), range.end.min((part + 1) * GROUP_BLOCKS));
        Overlap {
            part: part.try_into().expect("an object has few groups"),
            first: (start % GROUP_BLOCKS).into(),
            in_range: (start - range.start).into()..(end - range.start).into(),
        }
    })
}

/// The whole groups that the range touches.
pub(crate) fn whole_groups(range: BlockRange) -> BlockRange {
    BlockRange::new(range.start / GROUP_BLOCKS * GROUP_BLOCKS, range.end.next_multiple_of(GROUP_BLOCKS))
}

/// What the map says of one block of one layer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Entry {
    /// The version whose content the store has. It is damaged if its page did not match when last read.
    pub(crate) stored: Version,
    /// Present if `stored` is data, sound or damaged.
    pub(crate) page: Option<Page>,
    /// A version without a good copy, which hides the stored one.
    pub(crate) mark: Option<(Stamp, Tag)>,
}

impl Entry {
    /// What reads and digests show.
    pub(crate) fn version(self) -> Version {
        self.mark.map_or(self.stored, |(stamp, tag)| Version { stamp, tag, content: Content::Damaged })
    }

    pub(crate) fn is_written(self) -> bool {
        self != Self::default()
    }

    /// Whether one run can have both this entry and the next.
    pub(crate) fn is_continued_by(self, next: Self) -> bool {
        let Self { stored, page, mark } = self;
        (stored.stamp, stored.content, page.map(|page| page + 1), mark)
            == (next.stored.stamp, next.stored.content, next.page, next.mark)
    }
}

/// The entries of a whole group. `None` stands for a block that is left out.
pub(crate) type Entries = [Option<Entry>; GROUP_BLOCKS as usize];
pub(crate) const NO_ENTRIES: Entries = [None; GROUP_BLOCKS as usize];

/// A group as [`run`]s encode it. That of a single block needs no allocation.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct Group(SmallVec<[u8; 24]>);

impl Group {
    /// The entries begin at the group's block `first`.
    pub(crate) fn encode(first: usize, entries: &[Option<Entry>]) -> Self {
        let tags: SmallVec<[_; 16]> =
            entries.iter().map(|entry| entry.map_or(0, |it| it.stored.tag.0).to_le_bytes()).collect();
        let is_one_run =
            |a: &Option<Entry>, b: &Option<Entry>| a.zip(*b).is_some_and(|(a, b)| a.is_continued_by(b));
        let (mut runs, mut at) = (SmallVec::<[_; 4]>::new(), 0);
        for entries in entries.chunk_by(is_one_run) {
            if let Some(entry) = entries[0] {
                runs.push(Run::new(first + at, entry, &tags[at..][..entries.len()]));
            }
            at += entries.len();
        }
        let mut bytes = Buffer::new();
        run::encode(&runs, &mut bytes);
        Self::from_bytes(&bytes)
    }

    /// As a leaf has it, which is empty if no block is written.
    pub(crate) fn encode_written(entries: &Entries) -> Self {
        Self::encode(0, &entries.map(|entry| entry.filter(|entry| entry.is_written())))
    }

    pub(crate) fn from_bytes(bytes: &[u8]) -> Self {
        Self(SmallVec::from_slice(bytes))
    }

    pub(crate) fn bytes(&self) -> &[u8] {
        &self.0
    }

    pub(crate) fn entries(&self) -> Entries {
        let mut entries = NO_ENTRIES;
        fill(&self.0, 0, &mut entries);
        entries
    }

    /// Takes the entries that a newer group has, and keeps its own for the blocks which that leaves out.
    pub(crate) fn update(&mut self, newer: &Self) {
        let mut bytes = Buffer::new();
        let replaced = run::merge(&newer.0, &self.0, |_| true, &mut bytes);
        let (old_length, end) = (self.0.len(), replaced.start + bytes.len());
        if end != replaced.end {
            let length = old_length + end - replaced.end;
            self.0.reserve_exact(length.saturating_sub(old_length));
            self.0.resize(length.max(old_length), 0);
            self.0.copy_within(replaced.end..old_length, end);
            self.0.truncate(length);
            self.0.shrink_to_fit();
        }
        self.0[replaced.start..end].copy_from_slice(&bytes);
    }

    /// The older group once it has been [updated](Self::update) with this one. It and the result are as a leaf has them.
    pub(crate) fn written_over(&self, older: &[u8]) -> Self {
        let mut bytes = Buffer::new();
        let replaced = run::merge(&self.0, older, |run| run.is_written(), &mut bytes);
        Self([&older[..replaced.start], &bytes, &older[replaced.end..]].concat().into())
    }

    /// Whether it has only one run, as after one write.
    pub(crate) fn is_one_run(&self) -> bool {
        Runs::of(&self.0).nth(1).is_none()
    }

    /// Whether no block is left out.
    pub(crate) fn is_complete(&self) -> bool {
        Runs::of(&self.0).map(|run| run.blocks().len()).sum::<usize>() == usize::from(GROUP_BLOCKS)
    }
}

/// The derived one would copy byte by byte.
impl Clone for Group {
    fn clone(&self) -> Self {
        Self::from_bytes(&self.0)
    }
}

impl AsRef<[u8]> for Group {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Serialize for Group {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0)
    }
}

impl<'de> Deserialize<'de> for Group {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <&[u8]>::deserialize(deserializer).map(Self::from_bytes)
    }
}

/// Sets those `entries` that are `None` and that a valid group has. They begin at the group's block `first`.
pub(crate) fn fill(group: &[u8], first: usize, entries: &mut [Option<Entry>]) {
    // Each run's place depends on the one before. Touching them all first has the processor fetch them side by side.
    touch(group, 1);
    let end = first + entries.len();
    for run in Runs::of(group).skip_to(first) {
        let blocks = run.blocks();
        for block in blocks.start.max(first)..blocks.end.min(end) {
            entries[block - first].get_or_insert_with(|| run.entry(block));
        }
        if blocks.end >= end {
            break;
        }
    }
}

/// Whether these bytes are a group, all of whose pages are below `pages`.
pub(crate) fn is_valid(group: &[u8], pages: Page) -> bool {
    let mut runs = Runs::of(group);
    runs.all(|run| run.is_valid(pages)) && runs.is_at_end()
}

#[cfg(test)]
pub(crate) mod tests {
    use fastrand::Rng;
    use paddock_types::Generation;

    use super::*;

    /// Runs of every kind, some of them long.
    pub(crate) fn random_entries(random: &mut Rng) -> Entries {
        let (mut last, change_one_in) = (None::<Entry>, random.u8(1..40));
        NO_ENTRIES.map(|_| {
            let stamp = Stamp {
                generation: Generation(random.u64(1..3)),
                sequence: random.u64(..) >> random.u8(..64),
            };
            let tag = Tag(random.u64(..));
            last = if random.u8(..change_one_in) == 0 {
                let (stored, page) = match random.u8(..5) {
                    0 => (Version::UNWRITTEN, None),
                    1 => (Version::zero(stamp), None),
                    2 => (Version { stamp, tag, content: Content::Damaged }, Some(random.u64(..1 << 30))),
                    _ => (Version { stamp, tag, content: Content::Data }, Some(random.u64(..1 << 30))),
                };
                let mark = (random.u8(..8) == 0).then_some((stamp, Tag(random.u64(..))));
                (random.u8(..4) > 0).then_some(Entry { stored, page, mark })
            } else {
                last.map(|last| match last.page {
                    Some(page) => {
                        Entry { stored: Version { tag, ..last.stored }, page: Some(page + 1), ..last }
                    }
                    None => last,
                })
            };
            last
        })
    }

    fn updated(older: &Group, newer: &Group) -> Entries {
        let mut group = older.clone();
        group.update(newer);
        group.entries()
    }

    #[test]
    fn any_part_of_a_group_reads_as_it_was_written() {
        let mut random = Rng::with_seed(1);
        for _ in 0..3000 {
            let [older, newer] = [(); 2].map(|()| random_entries(&mut random));
            let groups = [older, newer].map(|entries| Group::encode(0, &entries));
            assert!(is_valid(groups[0].bytes(), 1 << 31));
            let both = std::array::from_fn(|at| newer[at].or(older[at]));
            assert_eq!(updated(&groups[0], &groups[1]), both);
            assert_eq!(
                groups[1].written_over(Group::encode_written(&older).bytes()).entries(),
                Group::encode_written(&both).entries()
            );

            let first = random.usize(..64);
            let mut part = vec![None; random.usize(1..=64 - first)];
            fill(groups[0].bytes(), first, &mut part);
            assert_eq!(part, older[first..][..part.len()]);
            assert_eq!(Group::encode(first, &part).entries()[first..][..part.len()], part);

            // A short delta takes another way. Half of them fit the older group's columns.
            let (mut both, source) = (older, if random.bool() { &newer } else { &older });
            let part = &source[..part.len().min(random.usize(1..5))];
            (first..).zip(part).for_each(|(at, entry)| both[at] = entry.or(older[at]));
            assert_eq!(updated(&groups[0], &Group::encode(first, part)), both);
        }
    }

    #[test]
    fn a_group_that_passes_the_check_can_be_used() {
        let mut random = Rng::with_seed(2);
        for _ in 0..20_000 {
            let mut group = Group::encode(0, &random_entries(&mut random));
            if let Some(at) = random.choice(0..group.0.len()) {
                group.0[at] = random.u8(..);
            }
            if is_valid(group.bytes(), MAX_PAGES) {
                assert_eq!(Group::encode(0, &group.entries()).entries(), group.entries());
                assert_eq!(updated(&group, &group), group.entries());
            }
        }
    }
}
