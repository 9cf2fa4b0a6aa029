//! Bundles, in which many small parts travel under one id, and the patches that turn one bundle into another.
//!
//! A wave changes a sixth of all slots, scattered at random. Parts of one slot each would need an id for every slot in
//! every message, and larger parts would all change. So a bundle has one id, and only its changed parts are sent.
//!
//! A bundle depends on nothing but the parts that it holds, so all nodes make the same ones. Its bytes are [`BUNDLE`], its
//! [`Place`], and its parts in the order of their bytes, each after its length.
//!
//! A patch's bytes are [`PATCH`], the id of the bundle to which it applies, and edits. An edit has three lengths, which say
//! how many bytes to keep, to drop and to add, and then the added bytes. The gateway names the result by its hash like
//! any other part, so a patch that goes wrong gives no part of the excerpt.

use std::iter;

use bytes::Bytes;
use itertools::{EitherOrBoth, Itertools};

use super::PartId;

/// No encoded [`Part`](super::part::Part) begins with either byte.
const BUNDLE: u8 = 0x7e;
const PATCH: u8 = 0x7d;
const HEADER_BYTES: usize = 1 + size_of::<Place>();

/// Says which of an excerpt's bundles this is a version of: a node of a binary tree, numbered as in a heap.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Place(u64);

/// Makes a bundle, which must stay below 64 KiB.
pub(super) struct Bundler(Vec<u8>);

impl Place {
    /// The roots of the two trees.
    pub(super) const SLOTS: Self = Self(2);
    pub(super) const NAMES: Self = Self(3);

    /// `None` if the part is no bundle.
    pub fn of(part: &[u8]) -> Option<Self> {
        Some(Self(u64::from_le_bytes(*part.strip_prefix(&[BUNDLE])?.first_chunk()?)))
    }

    /// Halves the range of keys until each run of items `fits`, so that a new item moves few others. The items are in
    /// order of `key`, whose highest bits must tell them apart.
    pub(super) fn divide<T>(
        self,
        items: &[T],
        key: impl Fn(&T) -> u64,
        fits: impl Fn(&[T]) -> bool,
    ) -> Vec<(Self, &[T])> {
        let (mut runs, mut open) = (Vec::new(), vec![(self, 1 << 63, items)]);
        while let Some((place, bit, items)) = open.pop() {
            if items.is_empty() {
                continue;
            }
            if fits(items) || place.0.leading_zeros() == 0 {
                runs.push((place, items));
            } else {
                let (low, high) = items.split_at(items.partition_point(|it| key(it) & bit == 0));
                open.extend([(Self(2 * place.0 + 1), bit >> 1, high), (Self(2 * place.0), bit >> 1, low)]);
            }
        }
        runs
    }
}

impl Bundler {
    pub(super) fn new(place: Place, capacity: usize) -> Self {
        let mut bytes = Vec::with_capacity(HEADER_BYTES + capacity);
        bytes.push(BUNDLE);
        bytes.extend(place.0.to_le_bytes());
        Self(bytes)
    }

    #[inline]
    pub(super) fn push(&mut self, part: &[u8]) {
        push_length(&mut self.0, part.len());
        self.0.extend_from_slice(part);
    }

    pub(super) fn finish(self) -> (PartId, Bytes) {
        (PartId::of(&self.0), self.0.into_boxed_slice().into())
    }
}

/// The parts in a bundle. Whatever is malformed comes as an empty part, which cannot be decoded.
pub(super) fn parts_in(bundle: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut rest = bundle.get(HEADER_BYTES..).unwrap_or_default();
    iter::from_fn(move || {
        rest.first()?;
        Some(take_length(&mut rest).and_then(|length| rest.split_off(..length)).unwrap_or_else(|| {
            rest = &[];
            rest
        }))
    })
}

/// The parts that are only in the `old` bundle on the left, and those that are only in the `new` one on the right.
pub(super) fn compare<'a>(old: &'a [u8], new: &'a [u8]) -> impl Iterator<Item = EitherOrBoth<&'a [u8]>> {
    parts_in(old).merge_join_by(parts_in(new), Ord::cmp)
}

/// What to send for the bundle `new` to a gateway that has the bundle `old`: a patch, unless that is no shorter.
pub fn patch((base, old): (PartId, &[u8]), new: &Bytes) -> Bytes {
    let mut patch = Vec::with_capacity(new.len() / 4);
    patch.push(PATCH);
    patch.extend(base.to_bytes());
    // The edit that is being gathered begins at this offset of `new`.
    let (mut start, mut kept, mut dropped, mut added) = (0, HEADER_BYTES, 0, 0);
    let mut end_edit = |kept, dropped, added| {
        [kept, dropped, added].into_iter().for_each(|length| push_length(&mut patch, length));
        patch.extend_from_slice(&new[start + kept..][..added]);
        start += kept + added;
    };
    for pair in compare(old, new) {
        if pair.is_both() && dropped + added > 0 {
            end_edit(kept, dropped, added);
            (kept, dropped, added) = (0, 0, 0);
        }
        let (count, part) = match pair {
            EitherOrBoth::Both(part, _) => (&mut kept, part),
            EitherOrBoth::Left(part) => (&mut dropped, part),
            EitherOrBoth::Right(part) => (&mut added, part),
        };
        *count += size_of::<u16>() + part.len();
    }
    end_edit(kept, dropped, added);
    if patch.len() < new.len() { patch.into() } else { new.clone() }
}

/// The part for which a node has sent these bytes. `None` if they are a patch that applies to nothing that `find` has.
pub fn unpatch<'a>(sent: Bytes, find: impl FnOnce(PartId) -> Option<&'a Bytes>) -> Option<Bytes> {
    let Some(patch) = sent.strip_prefix(&[PATCH]) else { return Some(sent) };
    let (&base, mut edits) = patch.split_first_chunk()?;
    let mut old = &find(PartId::from_bytes(base))?[..];
    let mut new = Vec::with_capacity(old.len() + edits.len());
    while !edits.is_empty() {
        let [kept, dropped, added] = [(); 3].map(|()| take_length(&mut edits));
        new.extend_from_slice(old.split_off(..kept?)?);
        old.split_off(..dropped?)?;
        new.extend_from_slice(edits.split_off(..added?)?);
    }
    Some(new.into_boxed_slice().into())
}

#[inline]
fn push_length(bytes: &mut Vec<u8>, length: usize) {
    bytes.extend(u16::try_from(length).expect("a bundle is below 64 KiB").to_le_bytes());
}

#[inline]
fn take_length(bytes: &mut &[u8]) -> Option<usize> {
    Some(u16::from_le_bytes(*bytes.split_off(..2)?.first_chunk()?).into())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn bundle_of(parts: &BTreeSet<Vec<u8>>) -> (PartId, Bytes) {
        let mut bundler = Bundler::new(Place::SLOTS, 0);
        parts.iter().for_each(|part| bundler.push(part));
        bundler.finish()
    }

    #[test]
    fn a_patch_gives_the_new_bundle_and_has_little_more_than_the_new_parts() {
        let (mut random, mut parts) = (fastrand::Rng::with_seed(1), BTreeSet::new());
        for _ in 0..500 {
            let ((base, old), before) = (bundle_of(&parts), parts.clone());
            parts.retain(|_| random.u8(..20) > 0);
            for _ in 0..random.u8(..12) {
                parts.insert(Vec::from_iter((0..random.u8(1..40)).map(|_| random.u8(..3))));
            }
            let (_, new) = bundle_of(&parts);

            let sent = patch((base, &old), &new);

            let added = parts.difference(&before).map(|part| 2 + part.len()).sum::<usize>();
            assert!(sent.len() <= 23 + added + 6 * parts.symmetric_difference(&before).count());
            assert_eq!(unpatch(sent, |id| Some(&old).filter(|_| id == base)), Some(new));
        }
    }

    #[test]
    fn a_patch_that_is_cut_short_or_lacks_its_bundle_does_not_give_the_new_one() {
        let parts = |last| BTreeSet::from_iter((0..20).chain([last]).map(|byte| vec![byte; 9]));
        let ((base, old), (_, new)) = (bundle_of(&parts(20)), bundle_of(&parts(21)));
        let sent = patch((base, &old), &new);

        assert_eq!(unpatch(sent.clone(), |_| None), None);
        for length in 0..sent.len() {
            assert_ne!(unpatch(sent.slice(..length), |_| Some(&old)), Some(new.clone()));
        }
    }
}
