//! Makes it harmless that an unanswered write is carried out again, by a new gateway or after its ring's stop.
//!
//! **No request is begun while it overlaps a write that has been begun and not handed back,** in whichever ring. So
//! nothing is written between two runs of a write, and the second cannot be told from the first.
//!
//! After a restart those writes are among the rings' [repeats](Ring::has_repeats). Nothing new is begun until all
//! repeats have been, and a repeat itself never waits. A hypervisor may enable one ring before it has started the next, so
//! each ring notes how many there are, and nothing new is begun while one is missing either.
//!
//! A ring begins its requests in order. So a write that has been begun waits only for I/O that is under way, and the
//! waits form no cycle.

use std::borrow::{Borrow, BorrowMut};
use std::collections::BTreeMap;
use std::ops::Range;

use paddock_gateway::Export;
use virtio_queue::QueueT;

use crate::{DirtyLog, Memory, QueueError, Request, Ring};

/// Which bytes of the disk a request reads or changes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Access {
    pub(crate) bytes: Range<u64>,
    pub(crate) writes: bool,
}

/// What the rings of one device must know of each other. A ring is named by its index.
#[derive(Debug, Default)]
pub struct Overlaps {
    /// The end of each write that has been begun and not handed back, by its start. No two of them overlap.
    writes: BTreeMap<u64, u64>,
    /// For each ring, the [number](Ring::begin) and the start of each of those.
    by_ring: Vec<Vec<(u64, u64)>>,
    /// The rings whose next request waits, with its bytes, longest waiting first. Later writes wait behind it, or a
    /// stream of them could starve it.
    waiting: Vec<(usize, Range<u64>)>,
}

impl Overlaps {
    /// Like [`Ring::next`], but leaves a request in its ring if it must wait.
    pub fn next(
        &mut self,
        rings: &mut [impl BorrowMut<Ring>],
        index: usize,
        memory: &Memory,
        export: Export,
    ) -> Result<Option<Request>, QueueError> {
        let mut next = rings[index].borrow_mut().next(memory, export);
        let Ok(found @ Some(_)) = &mut next else {
            self.waiting.retain(|&(ring, _)| ring != index);
            return next;
        };
        if let Some(access) = found.as_ref().and_then(Request::access)
            && let Some(request) = found.take_if(|_| self.must_wait(rings, index, &access))
        {
            rings[index].borrow_mut().put_back(request);
            if self.waiting.iter().all(|&(ring, _)| ring != index) {
                self.waiting.push((index, access.bytes));
            }
        }
        next
    }

    fn must_wait(
        &self,
        rings: &[impl Borrow<Ring>],
        index: usize,
        Access { bytes, writes }: &Access,
    ) -> bool {
        if rings.iter().any(|ring| ring.borrow().has_repeats()) || is_ring_missing(rings) {
            return !rings[index].borrow().has_repeats();
        }
        let overlaps = |other: &Range<u64>| other.start < bytes.end && bytes.start < other.end;
        let last_write = self.writes.range(..bytes.end).next_back();
        let mut ahead = self.waiting.iter().take_while(|&&(ring, _)| ring != index);
        last_write.is_some_and(|(&start, &end)| overlaps(&(start..end)))
            || (*writes && ahead.any(|(_, other)| overlaps(other)))
    }

    /// Whether a request waits. It may go on once another has been begun or handed back, or a ring has been started
    /// or stopped.
    pub fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Notes a request that has just been begun.
    pub fn begin(&mut self, ring: usize, number: u64, Access { bytes, writes }: Access) {
        self.waiting.retain(|&(other, _)| other != ring);
        if writes {
            self.by_ring.resize_with(self.by_ring.len().max(ring + 1), Vec::new);
            self.by_ring[ring].push((number, bytes.start));
            self.writes.insert(bytes.start, bytes.end);
        }
    }

    /// Forgets the ring's writes that it has handed back, or will repeat after its stop.
    pub fn forget_finished(&mut self, index: usize, ring: &Ring) {
        let Some(writes) = self.by_ring.get_mut(index) else { return };
        for (_, start) in writes.extract_if(.., |&mut (number, _)| !ring.holds(number)) {
            self.writes.remove(&start);
        }
    }
}

/// Whether the guest uses a ring that the hypervisor has yet to start, and that may have repeats.
fn is_ring_missing(rings: &[impl Borrow<Ring>]) -> bool {
    let siblings = rings.iter().filter_map(|ring| ring.borrow().siblings());
    siblings.clone().max().is_some_and(|most| siblings.count() <= most.into())
}

/// [Starts](Ring::start) a ring. All rings note how many they are before this one can begin a write.
pub fn start_ring(
    rings: &mut [impl BorrowMut<Ring>],
    index: usize,
    memory: &Memory,
    log: &DirtyLog,
) -> Result<(), QueueError> {
    rings[index].borrow_mut().start(memory)?;
    rings[index].borrow_mut().finish_trade(memory, log)?;
    let started = rings.iter().filter_map(|ring| ring.borrow().siblings()).count();
    let siblings = u8::try_from(started - 1).expect("a device has at most 256 rings");
    rings.iter_mut().try_for_each(|ring| ring.borrow_mut().record_siblings(siblings, memory, log))
}

/// [Stops](Ring::stop) a ring, whose repeats then hold up the others until it runs again. Unless it was the last: the
/// guest may be resetting its device, and need not start every ring again.
pub fn stop_ring(rings: &mut [impl BorrowMut<Ring>], index: usize) -> u16 {
    let finished = rings[index].borrow_mut().stop();
    if !rings.iter().any(|ring| ring.borrow().queue.ready()) {
        for ring in rings {
            ring.borrow_mut().forget();
        }
    }
    finished
}
