//! A map from slots to their holders, which every request reads and every node keeps whole.
//!
//! Rows lie in pages of one size. A change copies the pages that it touches and shares the rest, and
//! the allocator can reuse each old page for the next copy, so the heap does not fragment.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::{fmt, iter};

use imbl::OrdMap;
use imbl::ordmap::DiffItem;
use paddock_placement::SLOT_COUNT;
use paddock_types::{Epoch, NodeId, SlotId};
use serde::de::{self, SeqAccess, Visitor};
use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

const PAGE_ROWS: u32 = 32;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Rows {
    /// By their first slot. None is empty.
    pages: OrdMap<SlotId, Arc<Page>>,
    len: usize,
}

type Page = [Row; PAGE_ROWS as usize];

/// The default row stands for a slot that is not in use.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Row {
    /// How many lineages use the slot.
    pub(super) users: u32,
    pub(super) nodes: [NodeId; 3],
    pub(super) tenures: [Epoch; 3],
}

impl Rows {
    pub(super) fn len(&self) -> usize {
        self.len
    }

    pub(super) fn get(&self, slot: SlotId) -> Option<&Row> {
        let (first, place) = locate(slot);
        Some(&self.pages.get(&first)?[place]).filter(|row| row.users > 0)
    }

    /// A row with no users is removed.
    pub(super) fn set(&mut self, slot: SlotId, row: Row) {
        let (first, place) = locate(slot);
        let page = Arc::make_mut(self.pages.entry(first).or_default());
        self.len = self.len + usize::from(row.users > 0) - usize::from(page[place].users > 0);
        page[place] = if row.users > 0 { row } else { Row::default() };
        if page.iter().all(|row| row.users == 0) {
            self.pages.remove(&first);
        }
    }

    pub(super) fn starting_at(&self, slot: SlotId) -> impl Iterator<Item = (SlotId, &Row)> {
        let rows = self
            .pages
            .range(locate(slot).0..)
            .flat_map(|(&first, page)| iter::zip(slots_from(first), &**page));
        rows.filter(move |&(other, row)| row.users > 0 && other >= slot)
    }

    /// The slots of the pages that differ, in order. Shared parts of the two maps are skipped unread.
    pub(super) fn near_changes_since(&self, earlier: &Self) -> impl Iterator<Item = SlotId> {
        earlier.pages.diff(&self.pages).flat_map(|change| {
            let (DiffItem::Add(first, _)
            | DiffItem::Remove(first, _)
            | DiffItem::Update { new: (first, _), .. }) = change;
            slots_from(*first)
        })
    }
}

fn locate(slot: SlotId) -> (SlotId, usize) {
    let place = slot.0 % PAGE_ROWS;
    (SlotId(slot.0 - place), place as usize)
}

fn slots_from(first: SlotId) -> impl Iterator<Item = SlotId> {
    (first.0..first.0 + PAGE_ROWS).map(SlotId)
}

/// A row in a snapshot, made of small numbers because those encode in few bytes.
#[derive(Serialize, Deserialize)]
struct PackedRow {
    /// How many unused slots come before it.
    gap: u32,
    users: u32,
    /// Places in the list of nodes in order of first mention.
    nodes: [usize; 3],
    first_mentions: Vec<NodeId>,
    tenures: [Epoch; 3],
}

impl Serialize for Rows {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut rows = serializer.serialize_seq(Some(self.len))?;
        let (mut places, mut next) = (BTreeMap::new(), 0);
        for (slot, &Row { users, nodes, tenures }) in self.starting_at(SlotId(0)) {
            let mut first_mentions = Vec::new();
            let nodes = nodes.map(|node| {
                let place = places.len();
                *places.entry(node).or_insert_with(|| {
                    first_mentions.push(node);
                    place
                })
            });
            rows.serialize_element(&PackedRow { gap: slot.0 - next, users, nodes, first_mentions, tenures })?;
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
        while let Some(PackedRow { gap, users, nodes, first_mentions, tenures }) = rows.next_element()? {
            mentioned.extend(first_mentions);
            let slot = SlotId(gap.saturating_add(next));
            if slot.0 >= SLOT_COUNT || users == 0 || nodes.iter().any(|&place| place >= mentioned.len()) {
                return Err(de::Error::custom("a row of the slot table is out of range"));
            }
            self.set(slot, Row { users, nodes: nodes.map(|place| mentioned[place]), tenures });
            next = slot.0 + 1;
        }
        Ok(self)
    }
}
