//! Object maps: what the gateway knows to be unwritten, so that it need not ask the replicas (object-map rule).
//!
//! A map holds the answers of quorums, and lasts as long as they would in a slow read: until the epoch, the generation
//! or a revision changes. Meanwhile a sealed layer does not change, and a top layer only by this gateway's writes.
//!
//! A map only saves requests. What it does not know is read as usual, so it may be dropped at any time.

pub mod coverage;
pub mod lineage;
pub(crate) mod scout;

use std::collections::BTreeMap;
use std::iter;
use std::sync::{Arc, Mutex, MutexGuard};

use paddock_membership::Excerpt;
use paddock_types::{DiskId, Epoch, Generation, LayerId, ObjectIndex, Position};

use self::lineage::LineageMap;

/// All maps are dropped when they take about this much.
const MAX_BYTES: usize = 64 << 20;
/// Roughly the memory that a lineage's map takes before it knows anything.
const LINEAGE_BYTES: usize = 2048;

/// The maps of some lineages that lie on each other, from the top down. An operation that uses them keeps them, so it
/// gets on even if they are dropped from the [`ObjectMaps`].
pub type Stack = Arc<[SharedMap]>;

/// Only one thread ever uses it. The lock lets a gateway be handed to its thread.
#[derive(Debug)]
pub struct SharedMap(Mutex<LineageMap>);

#[derive(Debug, Default)]
pub struct ObjectMaps {
    epoch: Epoch,
    /// Each with the position at which it was last found current.
    stacks: BTreeMap<(LayerId, Scope), (Stack, Position)>,
    /// Roughly the memory that has been added to `stacks` since it was last emptied.
    pub bytes: usize,
    /// A bit for each object that a request has begun to write since its disk was attached, in words of 64.
    touched: BTreeMap<(DiskId, u32), u64>,
    /// A bit for each of a clone's last eight reads that has gone on to a base. Left out if none has.
    base_reads: BTreeMap<DiskId, u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Scope {
    /// The layer's chain, or with `since` those of its layers that may have such stamps. `generation` is set for a top layer.
    Chain { generation: Option<Generation>, since: Option<Generation> },
    /// The chains of a base and of every base under it.
    Bases,
}

impl ObjectMaps {
    pub(crate) fn of_bases(&mut self, state: &Excerpt, base: LayerId) -> Stack {
        self.stack(state, base, Scope::Bases)
    }

    /// Must be called before a write's request is queued, or a later request could skip the object and so overtake it.
    pub fn touch(&mut self, disk: DiskId, index: ObjectIndex) {
        *self.touched.entry((disk, index.0 / u64::BITS)).or_default() |= 1 << (index.0 % u64::BITS);
    }

    /// The gateway no longer has the disk. Its next attachment has another generation, and so lists anew.
    pub fn forget_writes(&mut self, disk: DiskId) {
        self.touched.extract_if((disk, 0)..=(disk, u32::MAX), |_, _| true).for_each(drop);
    }

    pub(crate) fn note_read(&mut self, disk: DiskId, needs_base: bool) {
        match self.base_reads.get(&disk).map_or(0, |bits| bits << 1) | u8::from(needs_base) {
            0 => self.base_reads.remove(&disk),
            bits => self.base_reads.insert(disk, bits),
        };
    }

    /// How many of the disk's last eight reads have gone on to a base.
    pub(crate) fn base_reads(&self, disk: DiskId) -> u32 {
        self.base_reads.get(&disk).map_or(0, |bits| bits.count_ones())
    }

    fn is_touched(&self, disk: DiskId, index: ObjectIndex) -> bool {
        self.touched
            .get(&(disk, index.0 / u64::BITS))
            .is_some_and(|word| word >> (index.0 % u64::BITS) & 1 == 1)
    }

    fn stack(&mut self, state: &Excerpt, layer: LayerId, scope: Scope) -> Stack {
        if self.epoch != state.epoch() || self.bytes > MAX_BYTES {
            self.stacks.clear();
            self.base_reads.retain(|&disk, _| state.disk(disk).is_some());
            (self.epoch, self.bytes) = (state.epoch(), 0);
        }
        if let Some((stack, checked)) = self.stacks.get_mut(&(layer, scope))
            && (*checked == state.position() || stack.iter().all(|map| map.get().is_current(state)))
        {
            *checked = state.position();
            return Arc::clone(stack);
        }
        let layers =
            iter::successors(Some(layer), |&above| state.base(above).filter(|_| scope == Scope::Bases));
        let stack = Stack::from_iter(layers.map(|layer| SharedMap(LineageMap::new(state, layer).into())));
        self.bytes += stack.len() * LINEAGE_BYTES;
        self.stacks.insert((layer, scope), (Arc::clone(&stack), state.position()));
        stack
    }
}

impl SharedMap {
    pub fn get(&self) -> MutexGuard<'_, LineageMap> {
        self.0.try_lock().expect("a map is used in one place at a time")
    }
}
