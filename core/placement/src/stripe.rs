//! Maps a disk's objects to slots. Each 64 GiB of a disk is striped, object by object, over a few slots.
//!
//! A disk stalls if any one of its slots does. Using few slots for each disk therefore keeps the number of
//! disks that one lost slot affects small.
//!
//! The objects of one stripe that share a slot are a *column*. Its slot is a hash of the disk's lineage, the
//! column's number and its [salt](Salts).

use std::collections::BTreeMap;
use std::ops::Range;

use paddock_types::{Lineage, OBJECT_BYTES, ObjectIndex, SlotId};
use serde::{Deserialize, Serialize};

use crate::PoolId;
use crate::draw::{SLOT_BITS, mix};

/// How many slots the default pool has.
pub const SLOT_COUNT: u32 = 1 << SLOT_BITS;
/// The width of new disks' stripes.
pub const STRIPE_WIDTH: u8 = 8;
const STRIPE_OBJECTS: u32 = 16_384;
/// How many slots a new column may choose from. This bounds the work of creating or growing a disk.
const SALTS_TRIED: u8 = 16;

/// The salts of one disk's columns, by column. Nearly all are zero, and those are not listed.
///
/// A salt is chosen when its column becomes part of the disk, and never changes: the column's blocks would be lost.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Salts(BTreeMap<u32, u8>);

impl Salts {
    /// Every salt is zero.
    pub const NONE: &Self = &Self(BTreeMap::new());
}

/// The salts that are not zero, by their columns.
impl From<BTreeMap<u32, u8>> for Salts {
    fn from(salts: BTreeMap<u32, u8>) -> Self {
        Self(salts)
    }
}

/// How one disk's objects map to slots.
#[derive(Clone, Copy, Debug)]
pub struct Stripes<'a> {
    pub lineage: Lineage,
    /// How many columns a stripe has. It never changes, and is not zero.
    pub width: u8,
    pub salts: &'a Salts,
    pub pool: PoolId,
}

impl Stripes<'_> {
    /// Those of a new disk in the default pool that needs no salts.
    pub fn plain(lineage: Lineage) -> Self {
        Self { lineage, width: STRIPE_WIDTH, salts: Salts::NONE, pool: PoolId::DEFAULT }
    }

    /// The salts once the disk has grown from the start of `sizes` to its end. Each new column gets a slot that
    /// `is_usable`, if one of those that it tries is.
    pub fn salts_after_growth(self, sizes: Range<u64>, is_usable: impl Fn(SlotId) -> bool) -> Salts {
        let (old_objects, mut salts) = (object_count(sizes.start), self.salts.clone());
        for head in self.column_heads(sizes.end).filter(|&head| head >= old_objects) {
            let column = self.column_of(ObjectIndex(head));
            let salt = (0..SALTS_TRIED).find(|&salt| is_usable(self.slot_of_column(column, salt)));
            if let Some(salt @ 1..) = salt {
                salts.0.insert(column, salt);
            }
        }
        salts
    }

    pub fn slot_of(self, index: ObjectIndex) -> SlotId {
        let column = self.column_of(index);
        self.slot_of_column(column, self.salts.0.get(&column).copied().unwrap_or(0))
    }

    /// The slots that a disk of this many bytes uses, in order, each once.
    pub fn slots(self, size: u64) -> Vec<SlotId> {
        let mut slots: Vec<_> = self.column_heads(size).map(|head| self.slot_of(ObjectIndex(head))).collect();
        slots.sort_unstable();
        slots.dedup();
        slots
    }

    /// The slots of one stripe of such a disk. Successive turns take each stripe in turn.
    pub fn slots_of_stripe(self, size: u64, turn: usize) -> impl Iterator<Item = SlotId> {
        let (objects, stripes) = (object_count(size), object_count(size).div_ceil(STRIPE_OBJECTS).max(1));
        let first = u32::try_from(turn % stripes as usize).expect("it is below a u32") * STRIPE_OBJECTS;
        (first..objects.min(first + u32::from(self.width))).map(move |head| self.slot_of(ObjectIndex(head)))
    }

    /// The objects that a disk of this many bytes has in one slot.
    pub fn objects_in(self, size: u64, slot: SlotId) -> impl Iterator<Item = ObjectIndex> {
        let column = move |head: u32| {
            let stripe_end = (head / STRIPE_OBJECTS + 1).saturating_mul(STRIPE_OBJECTS);
            (head..stripe_end.min(object_count(size))).step_by(self.width.into()).map(ObjectIndex)
        };
        self.column_heads(size).filter(move |&head| self.slot_of(ObjectIndex(head)) == slot).flat_map(column)
    }

    fn column_of(self, index: ObjectIndex) -> u32 {
        let width = u32::from(self.width);
        index.0 / STRIPE_OBJECTS * width + index.0 % width
    }

    fn slot_of_column(self, column: u32, salt: u8) -> SlotId {
        let hash = mix(mix(self.lineage.0) ^ u64::from(column) ^ (u64::from(salt) << u32::BITS));
        self.pool.slot_for(hash)
    }

    /// The first object of each column of each stripe.
    fn column_heads(self, size: u64) -> impl Iterator<Item = u32> {
        let objects = object_count(size);
        (0..objects)
            .step_by(STRIPE_OBJECTS as usize)
            .flat_map(move |first| first..objects.min(first + u32::from(self.width)))
    }
}

/// About the most slots that a disk of this many bytes uses. The size need not be a valid one.
pub fn max_slots(size: u64) -> usize {
    let stripes = size.div_ceil(OBJECT_BYTES * u64::from(STRIPE_OBJECTS));
    usize::try_from((stripes * u64::from(STRIPE_WIDTH)).min(SLOT_COUNT.into())).expect("at most all slots")
}

fn object_count(size: u64) -> u32 {
    size.div_ceil(OBJECT_BYTES).try_into().expect("disk sizes are checked when they are set")
}
