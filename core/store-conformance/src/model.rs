//! What a store should hold, in the plainest terms.

use std::collections::BTreeMap;

use paddock_store_api::{Done, Op, SECTOR_BYTES, crc_neutral_word};
use paddock_types::{
    BLOCK_BYTES, BlockRange, Blocks, BlocksBuilder, Content, Digest, DigestKey, Epoch, LayerId, ObjectId,
    ObjectIndex, SlotId, Stamp, Tag, Version,
};

/// The key with which the engine under test must be set up.
pub const DIGEST_KEY: DigestKey = DigestKey(*b"the suite's key.");

#[derive(Clone, Debug, Default, PartialEq)]
pub struct SlotModel {
    pub assignment: Option<Epoch>,
    pub blocks: BTreeMap<(ObjectId, u16), Version>,
    /// What lies beneath each mark that has replaced something.
    pub beneath: BTreeMap<(ObjectId, u16), Version>,
}

impl SlotModel {
    /// Says whether the operation changed anything.
    pub fn apply(&mut self, op: &Op) -> bool {
        let before = (self.assignment, self.blocks.len());
        let mut replaced = false;
        match *op {
            Op::Write { object, ref blocks, .. } | Op::Replace { object, ref blocks, .. } => {
                for (block, version, _) in blocks.iter() {
                    let (new, old) = (tagged(object.index, block, version), self.version(object, block));
                    if new > old || (new < old && matches!(op, Op::Replace { .. })) {
                        self.set((object, block), old, new);
                        replaced = true;
                    } else if old.is_damaged()
                        && !new.is_damaged()
                        && new > self.beneath.get(&(object, block)).copied().unwrap_or_default()
                    {
                        self.beneath.insert((object, block), new);
                        replaced = true;
                    }
                }
            }
            Op::BeginAssignment { assignment, .. } => self.assignment = Some(assignment),
            Op::DropSlot { assignment, .. } if self.assignment == Some(assignment) => *self = Self::default(),
            Op::DropLayer { layer, .. } => {
                self.blocks.retain(|(object, _), _| object.layer != layer);
                self.beneath.retain(|(object, _), _| object.layer != layer);
            }
            Op::Merge { object, into } if into != object.layer => {
                let moved =
                    Vec::from_iter(self.blocks.extract_if((object, 0)..=(object, u16::MAX), |_, _| true));
                for (from @ (_, block), version) in moved {
                    let to = (ObjectId { layer: into, ..object }, block);
                    let both = [Some(version), self.blocks.get(&to).copied()].into_iter().flatten();
                    let beneath =
                        [self.beneath.remove(&from), self.beneath.remove(&to)].into_iter().flatten();
                    let winner = both.clone().fold(version, Version::max);
                    let best = both.chain(beneath).filter(|it| !it.is_damaged()).max();
                    self.beneath.extend(best.filter(|_| winner.is_damaged()).map(|best| (to, best)));
                    self.blocks.insert(to, winner);
                    replaced = true;
                }
            }
            _ => {}
        }
        replaced || before != (self.assignment, self.blocks.len())
    }

    /// The result of an operation that is no read, and is yet to be applied.
    pub fn result_of(&self, op: &Op) -> Done {
        let Op::Write { object, ref blocks, .. } = *op else { return Done::Ok };
        let is_outranked = |(block, version, _)| {
            self.version(object, block).outranks_in_generation(tagged(object.index, block, version))
        };
        if blocks.iter().any(is_outranked) { Done::Outranked } else { Done::Ok }
    }

    fn set(&mut self, block: (ObjectId, u16), old: Version, new: Version) {
        if !new.is_damaged() {
            self.beneath.remove(&block);
        } else if !old.is_damaged() && old != Version::UNWRITTEN {
            self.beneath.insert(block, old);
        }
        if new == Version::UNWRITTEN {
            self.blocks.remove(&block);
        } else {
            self.blocks.insert(block, new);
        }
    }

    pub fn version(&self, object: ObjectId, block: u16) -> Version {
        self.blocks.get(&(object, block)).copied().unwrap_or_default()
    }

    /// The answer to a read.
    pub fn read(&self, op: &Op) -> Option<Blocks> {
        let &Op::Read { slot, ref layers, index, range, with_data } = op else { return None };
        let highest =
            |block| layers.iter().map(|&layer| self.version(ObjectId { slot, layer, index }, block)).max();
        Some(build_at(index, range, with_data, |block| highest(block).unwrap_or_default()))
    }

    pub fn digests(&self) -> BTreeMap<ObjectId, Digest> {
        let mut digests = BTreeMap::<_, Digest>::new();
        for (&(object, block), &version) in &self.blocks {
            *digests.entry(object).or_default() += Digest::of_block(DIGEST_KEY, object, block, version);
        }
        digests
    }

    pub fn data_bytes(&self) -> u64 {
        (self.blocks.values().chain(self.beneath.values()).filter(|version| version.has_data()).count()
            * BLOCK_BYTES) as u64
    }
}

/// Data follows from its stamp and its block, and differs in every sector. It is chosen so that no tear
/// changes its CRC-32C.
pub fn data_of(stamp: Stamp, block: u16) -> Vec<u8> {
    let mut data = vec![0; BLOCK_BYTES];
    let mut random = fastrand::Rng::with_seed(stamp.sequence << 10 | u64::from(block));
    for sector in data.chunks_mut(SECTOR_BYTES) {
        let mut payload = [0; 12];
        random.fill(&mut payload);
        sector[..16].copy_from_slice(&crc_neutral_word(payload));
    }
    data
}

/// Whether the page is what [`data_of`] gives for some block.
pub(crate) fn is_data(page: &[u8]) -> bool {
    let (word, payload) = (&page[..16], *page.first_chunk().expect("a page has a word"));
    payload != [0; 12] && word == crc_neutral_word(payload)
}

/// The version with the tag of its [data](data_of), if it needs a tag and has none.
pub fn tagged(index: ObjectIndex, block: u16, version: Version) -> Version {
    if version.tag != Tag::NONE || matches!(version.content, Content::Unwritten | Content::Zero) {
        return version;
    }
    Version {
        tag: Tag::of(DIGEST_KEY, index, block, version.stamp, &data_of(version.stamp, block)),
        ..version
    }
}

/// Tagged blocks of a disk's first object.
pub fn build(range: BlockRange, with_data: bool, version_of: impl FnMut(u16) -> Version) -> Blocks {
    build_at(ObjectIndex(0), range, with_data, version_of)
}

/// Tagged blocks, as a read gives them and as a copy brings them.
pub fn build_at(
    index: ObjectIndex,
    range: BlockRange,
    with_data: bool,
    mut version_of: impl FnMut(u16) -> Version,
) -> Blocks {
    let mut blocks = BlocksBuilder::new(range.start);
    for block in range.iter() {
        let version = tagged(index, block, version_of(block));
        blocks.push(
            version,
            (with_data && version.has_data()).then(|| data_of(version.stamp, block)).as_deref(),
        );
    }
    blocks.finish()
}

pub fn object(slot: u32, layer: u64, index: u32) -> ObjectId {
    ObjectId { slot: SlotId(slot), layer: LayerId(layer), index: ObjectIndex(index) }
}
