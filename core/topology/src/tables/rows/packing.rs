//! The rows' encoding in a snapshot.

use std::fmt;

use paddock_placement::SLOT_LIMIT;
use paddock_types::{DriveId, Epoch, Seats, SlotId};
use rustc_hash::FxHashMap;
use serde::de::{self, SeqAccess, Visitor};
use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Row, ShortEpoch};
use crate::tables::slot_map::{Layered, SlotMap};

/// A row in a snapshot, made of small numbers because those encode in few bytes.
#[derive(Serialize, Deserialize)]
struct PackedRow {
    /// How many unused slots come before it.
    gap: u32,
    users: u32,
    /// Places in the list of drives in order of first mention.
    drives: Seats<usize>,
    first_mentions: Vec<DriveId>,
    assignments: Seats<Epoch>,
    standings: u8,
}

struct Unpacker;

pub(in crate::tables) fn serialize<S: Serializer>(
    table: &Layered<Row>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    let mut rows = serializer.serialize_seq(Some(table.len()))?;
    let (mut places, mut next) = (FxHashMap::default(), 0);
    for (slot, &Row { users, drives, assignments, standings }) in table.iter() {
        let mut first_mentions = Vec::new();
        let drives = drives.map(|drive| {
            let place = places.len();
            *places.entry(drive).or_insert_with(|| {
                first_mentions.push(drive);
                place
            })
        });
        let assignments = assignments.map(ShortEpoch::epoch);
        rows.serialize_element(&PackedRow {
            gap: slot.0 - next,
            users,
            drives,
            first_mentions,
            assignments,
            standings,
        })?;
        next = slot.0 + 1;
    }
    rows.end()
}

pub(in crate::tables) fn deserialize<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Layered<Row>, D::Error> {
    deserializer.deserialize_seq(Unpacker)
}

impl<'de> Visitor<'de> for Unpacker {
    type Value = Layered<Row>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("rows of slots")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut rows: A) -> Result<Self::Value, A::Error> {
        let (mut table, mut mentioned, mut next) = (SlotMap::default(), Vec::new(), 0);
        while let Some(PackedRow { gap, users, drives, first_mentions, assignments, standings }) =
            rows.next_element()?
        {
            mentioned.extend(first_mentions);
            let slot = SlotId(gap.saturating_add(next));
            let are_known = drives.iter().all(|&place| place < mentioned.len());
            if slot.0 >= SLOT_LIMIT
                || users == 0
                || !are_known
                || standings >> 6 != 0
                || assignments.iter().any(|&epoch| epoch > ShortEpoch::LAST)
            {
                return Err(de::Error::custom("a row of the slot table is out of range"));
            }
            table.insert(
                slot,
                Row {
                    users,
                    drives: drives.map(|place| mentioned[place]),
                    assignments: assignments.map(ShortEpoch::new),
                    standings,
                },
            );
            next = slot.0 + 1;
        }
        Ok(table.into())
    }
}
