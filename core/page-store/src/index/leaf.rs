//! Leaves: pages of whole groups of one slot, in the order of their keys.
//!
//! A leaf is written once, in two copies. Its checksum is in the index, so an old page never passes for it.

use bytes::Bytes;
use paddock_store_api::PAGE_BYTES;
use paddock_types::{LayerId, ObjectIndex, SlotId};
use serde::{Deserialize, Serialize};

use super::group::{self, Key, MAX_PAGES, PARTS};
use super::rows::Fields;
use crate::format::Page;

/// What the index keeps of a leaf, under its first key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Leaf {
    pages: [Page; 2],
    checksum: u64,
    /// The number of the last scrub that has had both copies read. A start counts from zero again.
    pub(crate) scrub: u8,
}

impl Leaf {
    /// Where [`Fields`] has the scrub's number.
    pub(crate) const SCRUB_FIELD: usize = 2;

    pub(crate) fn new(pages: [Page; 2], checksum: u64, scrub: u8) -> Self {
        Self { pages, checksum, scrub }
    }

    pub(crate) fn pages(self) -> [Page; 2] {
        self.pages
    }

    pub(crate) fn checksum(self) -> u64 {
        self.checksum
    }
}

impl Fields<4> for Leaf {
    #[inline]
    fn to_fields(self) -> [u64; 4] {
        [self.pages[0], self.pages[1], self.scrub.into(), self.checksum]
    }

    #[inline]
    fn from_fields([first, second, scrub, checksum]: [u64; 4]) -> Self {
        Self { pages: [first % MAX_PAGES, second % MAX_PAGES], checksum, scrub: scrub.to_le_bytes()[0] }
    }
}

#[derive(Serialize, Deserialize)]
enum Item<'a> {
    /// The zeroes that fill the page.
    End,
    /// `index_step` is how far the index is above that of the group before.
    Group { index_step: u32, part: u8, layer: LayerId, group: &'a [u8] },
    /// The object's next group is the same as the one before, as when a whole object is zeroed.
    Again,
}

/// The groups of a leaf. They end early if the page is not [valid](is_valid).
pub(crate) fn groups(slot: SlotId, mut page: &[u8]) -> impl Iterator<Item = (Key, &[u8])> {
    let mut last = (Key::first_of(slot), &[][..]);
    std::iter::from_fn(move || {
        let item;
        (item, page) = postcard::take_from_bytes(page).ok()?;
        last = match item {
            Item::End => return None,
            Item::Group { index_step, part, layer, group } => (
                Key { slot, index: ObjectIndex({ last.0.index }.0.checked_add(index_step)?), part, layer },
                group,
            ),
            Item::Again => (Key { part: last.0.part.checked_add(1)?, ..last.0 }, last.1),
        };
        Some(last)
    })
}

pub(crate) fn find(page: &[u8], key: Key) -> Option<&[u8]> {
    groups(key.slot, page).find(|&(found, _)| found >= key).filter(|&(found, _)| found == key).map(|it| it.1)
}

/// Whether the page is a leaf that begins with this key, ends before `end`, and names only pages below `pages`.
pub(crate) fn is_valid(page: &[u8], first: Key, end: Key, pages: Page) -> bool {
    let mut last = None;
    let is_sound = |(key, group): (Key, &[u8])| {
        let is_in_order = last.replace(key).map_or(key == first, |last| last < key);
        is_in_order && key < end && key.part < PARTS && group::is_valid(group, pages)
    };
    groups(first.slot, page).all(is_sound) && last.is_some()
}

/// A leaf that has yet to be written.
#[derive(Debug)]
pub(crate) struct Packed {
    pub(crate) first: Key,
    pub(crate) page: Bytes,
    pub(crate) used_bytes: usize,
}

/// Spreads sorted groups of one slot, none of them empty, over the fewest leaves. Each gets a share of the space that
/// is left, unless the groups grow `at_the_end`.
pub(crate) fn pack(groups: &[(Key, impl AsRef<[u8]>)], at_the_end: bool) -> Vec<Packed> {
    let full = pack_up_to(groups, PAGE_BYTES);
    if full.len() < 2 || at_the_end {
        return full;
    }
    let even = pack_up_to(groups, full.iter().map(|leaf| leaf.used_bytes).sum::<usize>() / full.len());
    if even.len() == full.len() { even } else { full }
}

/// Each leaf takes groups until it has `enough` bytes, or the next does not fit.
fn pack_up_to(mut groups: &[(Key, impl AsRef<[u8]>)], enough: usize) -> Vec<Packed> {
    let mut leaves = Vec::new();
    while let Some(&(first, _)) = groups.first() {
        let (mut page, mut used_bytes) = (vec![0; PAGE_BYTES], 0);
        let mut last = (Key::first_of(first.slot), &[][..]);
        while let Some((key, group)) = groups.first().map(|(key, group)| (*key, group.as_ref()))
            && used_bytes < enough
        {
            let item = if (key, group) == (Key { part: last.0.part + 1, ..last.0 }, last.1) {
                Item::Again
            } else {
                let index_step = { key.index }.0 - { last.0.index }.0;
                Item::Group { index_step, part: key.part, layer: key.layer, group }
            };
            let Ok(written) = postcard::to_slice(&item, &mut page[used_bytes..]) else { break };
            used_bytes += written.len();
            (last, groups) = ((key, group), &groups[1..]);
        }
        assert!(used_bytes > 0, "any group fits a leaf");
        page[used_bytes..].fill(0);
        leaves.push(Packed { first, page: page.into(), used_bytes });
    }
    leaves
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use fastrand::Rng;
    use paddock_types::{Content, Generation, Stamp, Tag, Version};

    use super::super::group::tests::random_entries;
    use super::super::group::{Entry, Group};
    use super::*;

    #[test]
    fn leaves_have_the_groups_that_were_packed() {
        let (mut random, slot) = (Rng::with_seed(1), SlotId(7));
        for _ in 0..200 {
            let (mut model, mut group) = (BTreeMap::new(), Group::default());
            for _ in 0..random.usize(..120) {
                if random.bool() {
                    group = Group::encode_written(&random_entries(&mut random));
                }
                let (index, layer) = (ObjectIndex(random.u32(..4) << 29), LayerId(random.u64(..3)));
                let parts = (random.u8(..PARTS)..PARTS).take(random.usize(1..4));
                model.extend(parts.map(|part| (Key { slot, index, part, layer }, group.clone())));
            }
            let model = Vec::from_iter(model.into_iter().filter(|(_, group)| !group.bytes().is_empty()));
            let leaves = pack(&model, random.bool());
            assert!(leaves.iter().all(|leaf| is_valid(&leaf.page, leaf.first, Key::end_of(slot), MAX_PAGES)));
            let found = leaves.iter().flat_map(|leaf| groups(slot, &leaf.page));
            assert!(found.eq(model.iter().map(|(key, group)| (*key, group.bytes()))));
            for (key, group) in &model {
                let leaf = leaves.iter().rfind(|leaf| leaf.first <= *key).unwrap();
                assert_eq!(find(&leaf.page, *key), Some(group.bytes()));
            }
        }
    }

    #[test]
    fn the_largest_group_that_a_gateway_can_cause_fits_a_leaf() {
        let entries = std::array::from_fn(|block| {
            let number = if block % 2 == 0 { u64::MAX } else { 1 };
            let stamp = Stamp { generation: Generation(number), sequence: number };
            let stored = Version { stamp, tag: Tag(u64::MAX), content: Content::Data };
            Some(Entry { stored, page: Some(number % MAX_PAGES), mark: Some((stamp, stored.tag)) })
        });
        let key = Key { layer: LayerId(u64::MAX), part: 0, ..Key::end_of(SlotId(0)) };
        assert_eq!(pack(&[(key, Group::encode_written(&entries))], false).len(), 1);
    }
}
