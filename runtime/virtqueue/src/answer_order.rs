//! Keeps a guest from reading a write that may yet be carried out a second time.
//!
//! A write that is done may wait in its ring behind a slower request. If the gateway dies then, its successor does
//! the write again. Had a read in another ring returned its data meanwhile, the guest could overwrite that and then
//! see it come back. So a read is handed back only after the overlapping writes that were begun before it.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

/// A read is compared with this many of the newest writes, and taken to overlap any older one. That bounds its work.
const MAX_COMPARISONS: usize = 256;

/// Which bytes of the disk a request reads or changes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Access {
    Read(Range<u64>),
    Write(Range<u64>),
}

/// What the rings of one device must know of each other. Requests are named by their ring's index and their
/// [number](crate::Ring::begin) in it.
#[derive(Debug, Default)]
pub struct AnswerOrder {
    /// The bytes of each write that has not been handed back, by its place in the order of all rings' writes.
    writes: BTreeMap<u64, Range<u64>>,
    next_place: u64,
    rings: Vec<RingOrder>,
}

/// One ring's requests, oldest first.
#[derive(Debug, Default)]
struct RingOrder {
    writes: VecDeque<Placed>,
    /// The reads that wait for all writes up to a place. Those were begun earlier, so the waits form no cycle.
    held_reads: VecDeque<Placed>,
}

#[derive(Clone, Copy, Debug)]
struct Placed {
    number: u64,
    place: u64,
}

impl AnswerOrder {
    /// Notes a request that has just been begun.
    pub fn begin(&mut self, ring: usize, number: u64, access: Access) {
        self.rings.resize_with(self.rings.len().max(ring + 1), RingOrder::default);
        match access {
            Access::Write(bytes) => {
                self.writes.insert(self.next_place, bytes);
                self.rings[ring].writes.push_back(Placed { number, place: self.next_place });
                self.next_place += 1;
            }
            Access::Read(bytes) => {
                let may_overlap = |&(nth, (_, written)): &(usize, (&u64, &Range<u64>))| {
                    nth == MAX_COMPARISONS || (written.start < bytes.end && bytes.start < written.end)
                };
                if let Some((_, (&place, _))) = self.writes.iter().rev().enumerate().find(may_overlap) {
                    self.rings[ring].held_reads.push_back(Placed { number, place });
                }
            }
        }
    }

    /// The number of the ring's first request that may not be handed back yet.
    pub fn first_held(&mut self, ring: usize) -> Option<u64> {
        let oldest_write = self.writes.keys().next().copied().unwrap_or(u64::MAX);
        let held_reads = &mut self.rings.get_mut(ring)?.held_reads;
        while held_reads.pop_front_if(|read| read.place < oldest_write).is_some() {}
        held_reads.front().map(|read| read.number)
    }

    /// Forgets the ring's requests below this number, which it has handed back, or dropped at a stop. Returns whether
    /// that may have released a read.
    pub fn forget_before(&mut self, ring: usize, number: u64) -> bool {
        let Some(RingOrder { writes, held_reads }) = self.rings.get_mut(ring) else { return false };
        while held_reads.pop_front_if(|read| read.number < number).is_some() {}
        let before = self.writes.len();
        while let Some(write) = writes.pop_front_if(|write| write.number < number) {
            self.writes.remove(&write.place);
        }
        self.writes.len() < before && self.rings.iter().any(|ring| !ring.held_reads.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_read_that_overlaps_an_earlier_write_waits_for_it() {
        let mut order = AnswerOrder::default();
        order.begin(1, 0, Access::Read(0..512));
        order.begin(0, 0, Access::Write(0..512));
        order.begin(1, 1, Access::Read(512..1024));
        order.begin(1, 2, Access::Read(0..1024));
        order.begin(0, 1, Access::Write(0..512));
        assert_eq!([order.first_held(0), order.first_held(1)], [None, Some(2)]);

        assert!(order.forget_before(0, 1));
        assert_eq!(order.first_held(1), None);
    }

    #[test]
    fn a_read_waits_for_a_write_that_is_too_old_to_be_compared() {
        let mut order = AnswerOrder::default();
        order.begin(0, 0, Access::Write(0..512));
        for number in (1..).take(MAX_COMPARISONS) {
            order.begin(0, number, Access::Write(512..1024));
        }
        order.begin(1, 0, Access::Read(0..512));
        assert_eq!(order.first_held(1), Some(0));
    }
}
