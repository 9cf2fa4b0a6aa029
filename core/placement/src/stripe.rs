//! Maps a disk's objects to slots. Each 64 GiB of a disk is striped, object by object, over 16 slots.
//!
//! A disk stalls if any one of its slots does. Using few slots for each disk therefore keeps the number of
//! disks that one lost slot affects small.

use paddock_types::{Lineage, OBJECT_BYTES, ObjectIndex, SlotId};

use crate::draw::{SLOT_BITS, mix};

pub const SLOT_COUNT: u32 = 1 << SLOT_BITS;
pub const STRIPE_WIDTH: u32 = 16;
const STRIPE_OBJECTS: u32 = 16_384;

pub fn slot_of(lineage: Lineage, index: ObjectIndex) -> SlotId {
    let column = index.0 / STRIPE_OBJECTS * STRIPE_WIDTH + index.0 % STRIPE_WIDTH;
    let hash = mix(mix(lineage.0) ^ u64::from(column));
    SlotId((hash >> (u64::BITS - SLOT_BITS)).try_into().expect("shifted into range"))
}

/// The slots that a disk of this many bytes uses, in order, each once.
pub fn slots_of(lineage: Lineage, size: u64) -> Vec<SlotId> {
    let mut slots: Vec<_> = column_heads(size).map(|head| slot_of(lineage, ObjectIndex(head))).collect();
    slots.sort_unstable();
    slots.dedup();
    slots
}

/// An upper bound on the slots that a disk of this many bytes uses. The size need not be a valid one.
pub fn max_slots(size: u64) -> usize {
    let stripes = size.div_ceil(OBJECT_BYTES * u64::from(STRIPE_OBJECTS));
    usize::try_from((stripes * u64::from(STRIPE_WIDTH)).min(SLOT_COUNT.into())).expect("at most all slots")
}

/// The objects that a disk of this many bytes has in one slot.
pub fn objects_in(lineage: Lineage, size: u64, slot: SlotId) -> impl Iterator<Item = ObjectIndex> {
    let column = move |head: u32| {
        let stripe_end = (head / STRIPE_OBJECTS + 1).saturating_mul(STRIPE_OBJECTS);
        (head..stripe_end.min(object_count(size))).step_by(STRIPE_WIDTH as usize).map(ObjectIndex)
    };
    column_heads(size).filter(move |&head| slot_of(lineage, ObjectIndex(head)) == slot).flat_map(column)
}

/// The first object of each column of each stripe.
fn column_heads(size: u64) -> impl Iterator<Item = u32> {
    let objects = object_count(size);
    (0..objects)
        .step_by(STRIPE_OBJECTS as usize)
        .flat_map(move |first| first..objects.min(first + STRIPE_WIDTH))
}

fn object_count(size: u64) -> u32 {
    size.div_ceil(OBJECT_BYTES).try_into().expect("disk sizes are checked when they are set")
}
