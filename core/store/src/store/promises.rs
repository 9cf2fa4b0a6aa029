//! Room that is set aside for writes that are about to come.
//!
//! Promises live in memory, and lapse. One that is forgotten too soon costs a little of the reserve.

use std::collections::BTreeMap;

use paddock_types::{Blocks, ObjectId, Stamp, Time};

#[derive(Debug, Default)]
pub(super) struct Promises {
    open: BTreeMap<Key, Promise>,
    bytes: u64,
}

/// Tells one write from all others: its object, its first block and its highest stamp.
type Key = (ObjectId, u16, Stamp);

#[derive(Clone, Copy, Debug)]
struct Promise {
    bytes: u64,
    until: Time,
}

impl Promises {
    pub(super) fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Any earlier promise to the same write must have been ended.
    pub(super) fn make(&mut self, object: ObjectId, write: &Blocks, bytes: u64, until: Time) {
        if bytes > 0 {
            self.open.insert(key(object, write), Promise { bytes, until });
            self.bytes += bytes;
        }
    }

    pub(super) fn end(&mut self, object: ObjectId, write: &Blocks) {
        if !self.open.is_empty() {
            self.bytes -= self.open.remove(&key(object, write)).map_or(0, |promise| promise.bytes);
        }
    }

    pub(super) fn lapse(&mut self, now: Time) {
        let lapsed = self.open.extract_if(.., |_, promise| promise.until <= now);
        self.bytes -= lapsed.map(|(_, promise)| promise.bytes).sum::<u64>();
    }
}

fn key(object: ObjectId, write: &Blocks) -> Key {
    (object, write.start, write.highest_stamp())
}
