//! The holders of every slot in use, and the open moves.
//!
//! Every request looks a slot up here and every node keeps all of it, so rows are packed into
//! sorted pages. A change copies the pages that it touches and shares the rest.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::{array, fmt};

use imbl::OrdMap;
use paddock_placement::SLOT_COUNT;
use paddock_types::{Digest, Epoch, NodeId, SlotId};
use serde::de::{self, SeqAccess, Visitor};
use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::share;
use crate::{Holder, Move};

const PAGE_SLOTS: u32 = 256;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Slots {
    rows: Rows,
    moves: OrdMap<SlotId, Move>,
    /// Of how many slots each node is an old holder.
    held: OrdMap<NodeId, u32>,
    digest: Digest,
}

/// A page that has no rows is `None`.
#[derive(Clone, PartialEq, Eq)]
struct Rows(Arc<Vec<Option<Arc<Vec<Row>>>>>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Row {
    slot: SlotId,
    /// How many lineages use the slot.
    users: u32,
    nodes: [NodeId; 3],
    tenures: [Epoch; 3],
}

impl Slots {
    pub(crate) fn digest(&self) -> Digest {
        self.digest
    }

    pub(crate) fn len(&self) -> usize {
        self.rows.len()
    }

    pub(crate) fn held_by(&self, node: NodeId) -> u32 {
        self.held.get(&node).copied().unwrap_or(0)
    }

    pub(crate) fn nodes(&self, slot: SlotId) -> Option<[NodeId; 3]> {
        self.rows.get(slot).map(|row| row.nodes)
    }

    pub(crate) fn holders(&self, slot: SlotId) -> Option<[Holder; 3]> {
        self.rows
            .get(slot)
            .map(|row| array::from_fn(|i| Holder { node: row.nodes[i], tenure: row.tenures[i] }))
    }

    pub(crate) fn starting_at(&self, first: SlotId) -> impl Iterator<Item = (SlotId, [NodeId; 3])> {
        let rows = self.rows.starting_at_page(page_of(first));
        rows.skip_while(move |row| row.slot < first).map(|row| (row.slot, row.nodes))
    }

    pub(crate) fn changed_since(&self, earlier: &Self) -> Vec<SlotId> {
        let mut changed = BTreeSet::new();
        if !Arc::ptr_eq(&self.rows.0, &earlier.rows.0) {
            // Comparing `Arc`s looks at their contents only if they are different allocations.
            for (now, then) in self.rows.0.iter().zip(earlier.rows.0.iter()).filter(|(a, b)| a != b) {
                let slots = now.iter().chain(then).flat_map(|page| page.iter()).map(|row| row.slot);
                changed.extend(slots.filter(|&slot| self.holders(slot) != earlier.holders(slot)));
            }
        }
        changed.into_iter().collect()
    }

    /// Adds a user. The first one brings the slot into use, with the holders that `first` names.
    pub(crate) fn acquire(&mut self, slot: SlotId, tenure: Epoch, first: impl FnOnce() -> [NodeId; 3]) {
        let page = self.rows.page_mut(slot);
        match page.binary_search_by_key(&slot, |row| row.slot) {
            Ok(place) => page[place].users += 1,
            Err(place) => {
                let row = Row { slot, users: 1, nodes: first(), tenures: [tenure; 3] };
                page.reserve_exact(1);
                page.insert(place, row);
                self.count_in(row);
            }
        }
    }

    /// Drops a user. If that was the last, forgets the slot and returns who held it.
    pub(crate) fn release(&mut self, slot: SlotId) -> Option<[NodeId; 3]> {
        let (page, place) = self.rows.place_mut(slot);
        page[place].users -= 1;
        if page[place].users > 0 {
            return None;
        }
        let row = page.remove(place);
        if page.is_empty() {
            Arc::make_mut(&mut self.rows.0)[page_of(slot)] = None;
        }
        self.count_out(row);
        self.set_move(slot, None);
        Some(row.nodes)
    }

    pub(crate) fn replace(&mut self, slot: SlotId, leaver: NodeId, newcomer: Holder) {
        let (page, place) = self.rows.place_mut(slot);
        let row = &mut page[place];
        assert!(!row.nodes.contains(&newcomer.node), "a node would hold two copies of slot {slot}");
        let i = row.nodes.iter().position(|&node| node == leaver).expect("the leaver is an old holder");
        let before = *row;
        (row.nodes[i], row.tenures[i]) = (newcomer.node, newcomer.tenure);
        let after = *row;
        self.count_out(before);
        self.count_in(after);
    }

    fn count_in(&mut self, row: Row) {
        self.digest += row.share();
        row.nodes.into_iter().for_each(|node| *self.held.entry(node).or_insert(0) += 1);
    }

    fn count_out(&mut self, row: Row) {
        self.digest -= row.share();
        row.nodes.into_iter().for_each(|node| self.held[&node] -= 1);
    }

    pub(crate) fn moving(&self, slot: SlotId) -> Option<Move> {
        self.moves.get(&slot).copied()
    }

    pub(crate) fn moves(&self) -> impl Iterator<Item = (SlotId, Move)> {
        self.moves.iter().map(|(&slot, &moving)| (slot, moving))
    }

    pub(crate) fn set_move(&mut self, slot: SlotId, moving: Option<Move>) {
        let share_of = |moving: Option<Move>| {
            moving.map_or(Digest::EMPTY, |Move { epoch, leaver, newcomer, .. }| {
                share([slot.0.into(), epoch.0, leaver.0.into(), newcomer.0.into()])
            })
        };
        let before = match moving {
            Some(moving) => self.moves.insert(slot, moving),
            None => self.moves.remove(&slot),
        };
        self.digest += share_of(moving) - share_of(before);
    }
}

impl Row {
    fn share(&self) -> Digest {
        let ([a, b, c], [x, y, z]) =
            (self.nodes.map(|node| node.0.into()), self.tenures.map(|epoch| epoch.0));
        share([self.slot.0.into(), a, b, c, x, y, z])
    }
}

fn page_of(slot: SlotId) -> usize {
    (slot.0 / PAGE_SLOTS) as usize
}

impl Rows {
    fn len(&self) -> usize {
        self.0.iter().flatten().map(|page| page.len()).sum()
    }

    fn get(&self, slot: SlotId) -> Option<&Row> {
        let page = self.0.get(page_of(slot))?.as_ref()?;
        page.binary_search_by_key(&slot, |row| row.slot).ok().map(|place| &page[place])
    }

    fn starting_at_page(&self, first: usize) -> impl Iterator<Item = &Row> {
        self.0.iter().skip(first).flatten().flat_map(|page| page.iter())
    }

    fn page_mut(&mut self, slot: SlotId) -> &mut Vec<Row> {
        Arc::make_mut(Arc::make_mut(&mut self.0)[page_of(slot)].get_or_insert_default())
    }

    fn place_mut(&mut self, slot: SlotId) -> (&mut Vec<Row>, usize) {
        let page = self.page_mut(slot);
        let place = page.binary_search_by_key(&slot, |row| row.slot).expect("the slot is in use");
        (page, place)
    }
}

impl Default for Rows {
    fn default() -> Self {
        Self(Arc::new(vec![None; page_of(SlotId(SLOT_COUNT))]))
    }
}

impl fmt::Debug for Rows {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.starting_at_page(0)).finish()
    }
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
        let mut rows = serializer.serialize_seq(Some(self.len()))?;
        let (mut places, mut next) = (BTreeMap::new(), 0);
        for &Row { slot, users, nodes, tenures } in self.starting_at_page(0) {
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
            self.page_mut(slot).push(Row {
                slot,
                users,
                nodes: nodes.map(|place| mentioned[place]),
                tenures,
            });
            next = slot.0 + 1;
        }
        Arc::make_mut(&mut self.0).iter_mut().flatten().for_each(|page| Arc::make_mut(page).shrink_to_fit());
        Ok(self)
    }
}
