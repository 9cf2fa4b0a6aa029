//! Records when each guest's request ran, and when each stamp was first sent, so that a write can be matched with
//! the versions that it made.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, RangeInclusive};

use paddock_types::{Content, DiskId, ObjectIndex, Stamp, Time};
use paddock_wire::RequestBody;

/// When a version was first sent, keyed by disk, first block and end block.
type Sendings = BTreeMap<(DiskId, u16, u16), Time>;

#[derive(Debug, Default)]
pub(crate) struct WriteLog {
    /// For each tag, the span from the request's first sending until it succeeded, if it ever did.
    requests: BTreeMap<u64, RangeInclusive<Time>>,
    /// The tags of the requests that discard or zero.
    zeroings: BTreeSet<u64>,
    /// When a stamp was first sent for a range of an object's blocks. A coalesce or a flattening sends it again, for
    /// another layer, so the layer is no part of the key. Disks that are attached in one entry use the same stamps.
    stamps: BTreeMap<(ObjectIndex, Stamp), Sendings>,
    /// The same, for only the versions that are zeroes.
    zeroes: BTreeMap<(ObjectIndex, Stamp), Sendings>,
}

impl WriteLog {
    pub(crate) fn begin(&mut self, now: Time, tag: u64) {
        self.requests.entry(tag).or_insert(now..=Time::NEVER);
    }

    pub(super) fn note_zeroing(&mut self, tag: u64) {
        self.zeroings.insert(tag);
    }

    pub(super) fn is_zeroing(&self, tag: u64) -> bool {
        self.zeroings.contains(&tag)
    }

    pub(crate) fn succeed(&mut self, now: Time, tag: u64) {
        if let Some(span) = self.requests.get_mut(&tag) {
            *span = *span.start()..=now;
        }
    }

    pub(super) fn observe(&mut self, now: Time, ask: &RequestBody) {
        let RequestBody::Write { token: fence, index, blocks, .. } = ask else { return };
        let mut start = blocks.range().start;
        for span in &blocks.spans {
            let end = start.saturating_add(span.count);
            let sendings = self.stamps.entry((*index, span.version.stamp)).or_default();
            sendings.entry((fence.disk, start, end)).or_insert(now);
            if span.version.content == Content::Zero {
                let sendings = self.zeroes.entry((*index, span.version.stamp)).or_default();
                sendings.entry((fence.disk, start, end)).or_insert(now);
            }
            start = end;
        }
    }

    pub(super) fn span_of(&self, tag: u64) -> Option<&RangeInclusive<Time>> {
        self.requests.get(&tag)
    }

    /// Whether what was first sent for the block at `sent`, with this stamp, was zeroes.
    pub(super) fn is_zero(&self, index: ObjectIndex, block: u16, stamp: Stamp, sent: Time) -> bool {
        let mut sendings = self.zeroes.get(&(index, stamp)).into_iter().flatten();
        sendings.any(|(&(_, start, end), &at)| at == sent && (start..end).contains(&block))
    }

    /// The block's stamps above `floor`, each with the time when it was first sent for a disk that `counts`.
    pub(super) fn stamps_above(
        &self,
        index: ObjectIndex,
        block: u16,
        floor: Stamp,
        counts: impl Fn(DiskId) -> bool,
    ) -> impl Iterator<Item = (Stamp, Time)> {
        let later = self.stamps.range((Bound::Excluded((index, floor)), Bound::Unbounded));
        later.take_while(move |((of, _), _)| *of == index).filter_map(move |(&(_, stamp), ranges)| {
            let with_block = ranges
                .iter()
                .filter(|&(&(disk, start, end), _)| counts(disk) && (start..end).contains(&block));
            Some((stamp, with_block.map(|(_, &sent)| sent).min()?))
        })
    }
}
