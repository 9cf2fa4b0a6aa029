//! The rows' encoding in a snapshot.

use std::collections::BTreeMap;
use std::fmt;

use crate::old::placement::SLOT_COUNT;
use crate::old::types::{Epoch, NodeId, SlotId};
use serde::de::{self, SeqAccess, Visitor};
use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Assignment, Row, Rows};

/// A row in a snapshot, made of small numbers because those encode in few bytes.
#[derive(Serialize, Deserialize)]
struct PackedRow {
    /// How many unused slots come before it.
    gap: u32,
    users: u32,
    /// Places in the list of nodes in order of first mention.
    nodes: [usize; 3],
    first_mentions: Vec<NodeId>,
    assignments: [Epoch; 3],
}

impl Serialize for Rows {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut rows = serializer.serialize_seq(Some(self.len))?;
        let (mut places, mut next) = (BTreeMap::new(), 0);
        for (slot, &Row { users, nodes, assignments }) in self.starting_at(SlotId(0)) {
            let mut first_mentions = Vec::new();
            let nodes = nodes.map(|node| {
                let place = places.len();
                *places.entry(node).or_insert_with(|| {
                    first_mentions.push(node);
                    place
                })
            });
            let assignments = assignments.map(Assignment::epoch);
            rows.serialize_element(&PackedRow {
                gap: slot.0 - next,
                users,
                nodes,
                first_mentions,
                assignments,
            })?;
            next = slot.0 + 1;
        }
        rows.end()
    }
}

impl<'de> Deserialize<'de> for Rows {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(Self::default())
    }
}

impl<'de> Visitor<'de> for Rows {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("rows of slots")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut rows: A) -> Result<Self, A::Error> {
        let (mut mentioned, mut next) = (Vec::new(), 0);
        while let Some(PackedRow { gap, users, nodes, first_mentions, assignments }) = rows.next_element()? {
            mentioned.extend(first_mentions);
            let slot = SlotId(gap.saturating_add(next));
            let are_known = nodes.iter().all(|&place| place < mentioned.len());
            if slot.0 >= SLOT_COUNT
                || users == 0
                || !are_known
                || assignments.iter().any(|&epoch| epoch > Assignment::LAST)
            {
                return Err(de::Error::custom("a row of the slot table is out of range"));
            }
            self.set(
                slot,
                Row {
                    users,
                    nodes: nodes.map(|place| mentioned[place]),
                    assignments: assignments.map(Assignment::since),
                },
            );
            next = slot.0 + 1;
        }
        Ok(self)
    }
}
