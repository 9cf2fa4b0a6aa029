//! Remembers which layer of a long chain has each block's highest version, so that a read looks
//! at two entries for each block, however many snapshots there are.
//!
//! The top layer is left out. The others are sealed, so what is remembered seldom goes stale.

use std::num::NonZeroUsize;

use lru::LruCache;
use paddock_types::{BlockRange, LayerId, OBJECT_BLOCKS, ObjectId, ObjectIndex, SlotId};
use rustc_hash::FxBuildHasher;
use smallvec::SmallVec;

use crate::table::parts_of;

#[derive(Debug)]
pub(crate) struct ChainCache {
    chains: LruCache<(SlotId, ObjectIndex), Chain, FxBuildHasher>,
    max: NonZeroUsize,
}

#[derive(Debug)]
struct Chain {
    layers: Box<[LayerId]>,
    /// A bit for each table page for whose blocks `winners` is known.
    parts: u8,
    /// For each block, a position in `layers`.
    winners: Box<[u8]>,
}

/// Layers, each with the blocks to look for in it.
pub(crate) type Runs = SmallVec<[(LayerId, BlockRange); 2]>;

/// The layers under the top one, at one object's place.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Below<'a> {
    pub(crate) slot: SlotId,
    pub(crate) index: ObjectIndex,
    pub(crate) layers: &'a [LayerId],
}

impl Below<'_> {
    pub(crate) fn is_worth_remembering(self) -> bool {
        (2..=usize::from(u8::MAX)).contains(&self.layers.len())
    }
}

impl ChainCache {
    pub(crate) fn new(max: usize) -> Self {
        let max = NonZeroUsize::new(max).unwrap_or(NonZeroUsize::MIN);
        Self { chains: LruCache::unbounded_with_hasher(FxBuildHasher), max }
    }

    /// Which layer wins each run of the range's blocks, if that is known.
    pub(crate) fn winners(&mut self, below: Below, range: BlockRange) -> Option<Runs> {
        let chain = self.chains.get(&(below.slot, below.index))?;
        if *chain.layers != *below.layers || parts_of(range).any(|part| chain.parts & (1 << part) == 0) {
            return None;
        }
        let (winners, mut start) = (&chain.winners[range.start.into()..range.end.into()], range.start);
        let run = |winners: &[u8]| {
            let run = BlockRange::new(
                start,
                start + u16::try_from(winners.len()).expect("it is part of the range"),
            );
            start = run.end;
            (chain.layers[usize::from(winners[0])], run)
        };
        Some(winners.chunk_by(u8::eq).map(run).collect())
    }

    /// Records the winners of a range that consists of whole table pages. A block that no layer has written
    /// has no winner.
    pub(crate) fn learn(
        &mut self,
        below: Below,
        range: BlockRange,
        winners: impl Iterator<Item = Option<LayerId>>,
    ) {
        let key = (below.slot, below.index);
        let mut chain =
            self.chains.pop(&key).filter(|chain| *chain.layers == *below.layers).unwrap_or_else(|| Chain {
                layers: below.layers.into(),
                parts: 0,
                winners: vec![0; OBJECT_BLOCKS.into()].into(),
            });
        for (block, winner) in range.iter().zip(winners) {
            let position = (0..=u8::MAX).zip(below.layers).find(|&(_, &layer)| Some(layer) == winner);
            chain.winners[usize::from(block)] = position.map_or(0, |(position, _)| position);
        }
        for part in parts_of(range) {
            chain.parts |= 1 << part;
        }
        if self.chains.len() == self.max.get() {
            self.chains.pop_lru();
        }
        self.chains.put(key, chain);
    }

    pub(crate) fn written(&mut self, object: ObjectId) {
        let key = (object.slot, object.index);
        if self.chains.peek(&key).is_some_and(|chain| chain.layers.contains(&object.layer)) {
            self.chains.pop(&key);
        }
    }

    pub(crate) fn removed(&mut self, slot: SlotId) {
        let stale: Vec<_> = self.chains.iter().map(|(&key, _)| key).filter(|key| key.0 == slot).collect();
        for key in &stale {
            self.chains.pop(key);
        }
    }
}
