//! Divides the slots among pools, and places each pool's slots on its own nodes.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::OnceLock;

use paddock_types::{NodeId, Seats, SlotId};
use serde::{Deserialize, Serialize};

use crate::draw::SLOT_BITS;
use crate::{Candidate, Placement};

/// Slots are given to pools in *bands* of 2 to this power.
const BAND_BITS: u32 = 14;
const BANDS: u8 = 64;
/// Every slot of every pool has a lower number.
pub const SLOT_LIMIT: u32 = (BANDS as u32) << BAND_BITS;

/// Names a pool by its slots, which no other pool has. So a disk's record alone says in which slots its objects are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "(u8, u8)", into = "(u8, u8)")]
pub struct PoolId {
    first_band: u8,
    /// A power of two.
    bands: u8,
}

impl PoolId {
    /// The pool that every cluster has.
    pub const DEFAULT: Self = Self { first_band: 0, bands: 1 << (SLOT_BITS - BAND_BITS) };
    /// The default pool's slots are enough for so many drives, and no pool has more slots.
    pub const MAX_DRIVES: u32 = 12_000;
    /// The same for the smallest pool.
    pub const MIN_DRIVES: u32 = Self::MAX_DRIVES / Self::DEFAULT.bands as u32;

    /// The first range of slots that is enough for so many drives, and meets neither the default pool nor a `taken` one.
    pub fn first_free(drives: u32, taken: &[Self]) -> Option<Self> {
        let bands = u8::try_from(drives.div_ceil(Self::MIN_DRIVES).next_power_of_two()).ok()?;
        let ranges = (Self::DEFAULT.bands..BANDS).filter_map(|first| Self::try_from((first, bands)).ok());
        ranges.into_iter().find(|new| {
            taken
                .iter()
                .all(|old| old.slots().end <= new.slots().start || new.slots().end <= old.slots().start)
        })
    }

    pub fn slots(self) -> Range<SlotId> {
        let start_of = |band| SlotId(u32::from(band) << BAND_BITS);
        start_of(self.first_band)..start_of(self.first_band + self.bands)
    }

    /// Over how many drives the pool's slots spread evenly.
    pub fn drives(self) -> u32 {
        u32::from(self.bands) * Self::MIN_DRIVES
    }

    /// The slot that the high bits of the hash choose.
    pub(crate) fn slot_for(self, hash: u64) -> SlotId {
        let within = hash >> (u64::BITS - BAND_BITS - self.bands.trailing_zeros());
        SlotId(self.slots().start.0 + u32::try_from(within).expect("shifted into range"))
    }
}

impl Default for PoolId {
    fn default() -> Self {
        Self::DEFAULT
    }
}

impl TryFrom<(u8, u8)> for PoolId {
    type Error = &'static str;

    fn try_from((first_band, bands): (u8, u8)) -> Result<Self, Self::Error> {
        let fits = bands.is_power_of_two() && bands <= Self::DEFAULT.bands && first_band <= BANDS - bands;
        fits.then_some(Self { first_band, bands }).ok_or("a pool's slots are out of range")
    }
}

impl From<PoolId> for (u8, u8) {
    fn from(pool: PoolId) -> Self {
        (pool.first_band, pool.bands)
    }
}

/// Some pools, in a form that fits a heartbeat.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PoolSet(u64);

impl PoolSet {
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn contains(self, pool: PoolId) -> bool {
        self.meets(Self::from_iter([pool]))
    }

    pub fn meets(self, other: Self) -> bool {
        self.0 & other.0 != 0
    }

    #[must_use]
    pub fn plus(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl FromIterator<PoolId> for PoolSet {
    fn from_iter<I: IntoIterator<Item = PoolId>>(pools: I) -> Self {
        Self(pools.into_iter().fold(0, |bits, pool| bits | 1 << pool.first_band))
    }
}

/// The [`Placement`] of each pool that has a node which may hold slots.
#[derive(Clone, Debug, Default)]
pub struct Placements(Vec<OfPool>);

#[derive(Clone, Debug)]
struct OfPool {
    pool: PoolId,
    placement: Placement,
    /// See [`Placements::remember_targets`].
    targets: OnceLock<Vec<Option<Seats<NodeId>>>>,
}

impl Placements {
    pub fn new<'a>(candidates: impl IntoIterator<Item = (PoolId, Candidate<'a>)>) -> Self {
        let mut pools = BTreeMap::<_, Vec<_>>::new();
        for (pool, candidate) in candidates {
            pools.entry(pool).or_default().push(candidate);
        }
        let place =
            |(pool, nodes)| OfPool { pool, placement: Placement::new(nodes), targets: OnceLock::new() };
        Self(pools.into_iter().map(place).collect())
    }

    pub fn zones(&self, pool: PoolId) -> usize {
        self.0.iter().find(|it| it.pool == pool).map_or(0, |it| it.placement.zones())
    }

    /// The three nodes that should hold the slot, or `None` if its pool has fewer than three zones.
    pub fn target(&self, slot: SlotId) -> Option<Seats<NodeId>> {
        self.target_avoiding(slot, |_| false)
    }

    /// See [`Placement::target_avoiding`].
    pub fn target_avoiding(
        &self,
        slot: SlotId,
        is_shunned: impl Fn(NodeId) -> bool,
    ) -> Option<Seats<NodeId>> {
        let OfPool { pool, placement, targets } = self.0.iter().find(|it| it.pool.slots().contains(&slot))?;
        let known = targets.get().and_then(|targets| targets[(slot.0 - pool.slots().start.0) as usize]);
        let usable = known.filter(|target| !target.iter().copied().any(&is_shunned));
        usable.or_else(|| placement.target_avoiding(slot, is_shunned))
    }

    /// Places every slot once, for a caller that asks about most of them again and again. The default pool takes 4 MiB.
    pub fn remember_targets(&self) {
        for OfPool { pool, placement, targets } in &self.0 {
            let slots = pool.slots().start.0..pool.slots().end.0;
            targets.get_or_init(|| slots.map(|slot| placement.target(SlotId(slot))).collect());
        }
    }
}

impl PartialEq for Placements {
    fn eq(&self, other: &Self) -> bool {
        self.0.iter().map(|it| (it.pool, &it.placement)).eq(other.0.iter().map(|it| (it.pool, &it.placement)))
    }
}

impl Eq for Placements {}
