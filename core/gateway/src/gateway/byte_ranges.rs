//! A set of a disk's bytes that takes bounded memory, at the price of holding more than was put in.

use std::collections::BTreeMap;
use std::ops::Range;

const MAX_RANGES: usize = 1024;

/// When it has too many ranges it fills the narrowest gaps. So clients that each keep to their own part of a
/// disk stay apart, however scattered their writes are within it.
#[derive(Debug, Default)]
pub(super) struct ByteRanges {
    /// Each range's end, by its start. No two ranges touch.
    ends: BTreeMap<u64, u64>,
}

impl ByteRanges {
    pub(super) fn is_empty(&self) -> bool {
        self.ends.is_empty()
    }

    pub(super) fn overlaps(&self, bytes: &Range<u64>) -> bool {
        let last_before = self.ends.range(..bytes.end).next_back();
        !bytes.is_empty() && last_before.is_some_and(|(_, &end)| end > bytes.start)
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = Range<u64>> {
        self.ends.iter().map(|(&start, &end)| start..end)
    }

    pub(super) fn insert(&mut self, mut bytes: Range<u64>) {
        if bytes.is_empty() {
            return;
        }
        while let Some((&start, &end)) = self.ends.range(..=bytes.end).next_back()
            && end >= bytes.start
        {
            self.ends.remove(&start);
            bytes = bytes.start.min(start)..bytes.end.max(end);
        }
        self.ends.insert(bytes.start, bytes.end);
        if self.ends.len() > MAX_RANGES {
            self.fill_narrowest_gaps();
        }
    }

    fn fill_narrowest_gaps(&mut self) {
        let neighbours = self.ends.values().zip(self.ends.keys().skip(1));
        let mut gaps = Vec::from_iter(neighbours.map(|(&end, &next_start)| end..next_start));
        gaps.sort_by_key(|gap| gap.end - gap.start);
        for gap in gaps.into_iter().take(MAX_RANGES / 2) {
            self.insert(gap);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_that_only_touch_do_not_overlap() {
        let mut set = ByteRanges::default();
        for bytes in [10..20, 40..50, 15..30] {
            set.insert(bytes);
        }
        assert!([9..11, 29..30, 0..99, 35..41].iter().all(|bytes| set.overlaps(bytes)));
        assert!(![0..10, 30..40, 50..60, 12..12].iter().any(|bytes| set.overlaps(bytes)));
    }

    #[test]
    fn a_full_set_forgets_nothing_and_keeps_its_widest_gap() {
        let gap = 1 << 30..2 << 30;
        let scattered = (0..10_000).map(|n: u64| n * n % 99_991 * 8192 + n % 2 * gap.end);
        let mut set = ByteRanges::default();
        for start in scattered.clone() {
            set.insert(start..start + 4096);
            assert!(set.ends.len() <= MAX_RANGES);
        }
        assert!(scattered.into_iter().all(|start| set.overlaps(&(start + 4095..start + 4096))));
        assert!(!set.overlaps(&gap));
    }
}
