//! Maps a disk's objects to slots. Each 64 GiB of a disk is striped, object by object, over 16 slots.
//!
//! A disk stalls if any one of its slots does. Using few slots for each disk therefore keeps the number of
//! disks that one lost slot affects small.
//!
//! The objects of one stripe that share a slot are a *column*. Its slot is a hash of the disk's lineage, the
//! column's number and its [salt](Salts).

use std::collections::BTreeMap;
use std::ops::Range;

use crate::old::types::{Lineage, OBJECT_BYTES, ObjectIndex, SlotId};
use serde::Deserialize;

use crate::old::placement::draw::{SLOT_BITS, mix};

pub(crate) const STRIPE_WIDTH: u32 = 16;
const STRIPE_OBJECTS: u32 = 16_384;
/// How many slots a new column may choose from. This bounds the work of creating or growing a disk.
const SALTS_TRIED: u8 = 16;

/// The salts of one disk's columns, by column. Nearly all are zero, and those are not listed.
///
/// A salt is chosen when its column becomes part of the disk, and never changes: the column's blocks would be lost.
#[derive(Clone, Default, PartialEq, Eq, Deserialize)]
pub(crate) struct Salts(pub(crate) BTreeMap<u32, u8>);

impl Salts {
    /// Chooses the salts of the columns that a disk gains by growing from the start of `sizes` to its end. Each
    /// gets a slot that `is_usable`, if one of those that it tries is.
    pub(crate) fn choose(&mut self, lineage: Lineage, sizes: Range<u64>, is_usable: impl Fn(SlotId) -> bool) {
        let old_objects = object_count(sizes.start);
        for head in column_heads(sizes.end).filter(|&head| head >= old_objects) {
            let column = column_of(ObjectIndex(head));
            let salt = (0..SALTS_TRIED).find(|&salt| is_usable(slot_of_column(lineage, column, salt)));
            if let Some(salt @ 1..) = salt {
                self.0.insert(column, salt);
            }
        }
    }
}

pub(crate) fn slot_of(lineage: Lineage, salts: &Salts, index: ObjectIndex) -> SlotId {
    let column = column_of(index);
    slot_of_column(lineage, column, salts.0.get(&column).copied().unwrap_or(0))
}

/// The slots that a disk of this many bytes uses, in order, each once.
pub(crate) fn slots_of(lineage: Lineage, salts: &Salts, size: u64) -> Vec<SlotId> {
    let mut slots: Vec<_> =
        column_heads(size).map(|head| slot_of(lineage, salts, ObjectIndex(head))).collect();
    slots.sort_unstable();
    slots.dedup();
    slots
}

fn column_of(index: ObjectIndex) -> u32 {
    index.0 / STRIPE_OBJECTS * STRIPE_WIDTH + index.0 % STRIPE_WIDTH
}

fn slot_of_column(lineage: Lineage, column: u32, salt: u8) -> SlotId {
    let hash = mix(mix(lineage.0) ^ u64::from(column) ^ (u64::from(salt) << u32::BITS));
    SlotId((hash >> (u64::BITS - SLOT_BITS)).try_into().expect("shifted into range"))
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
