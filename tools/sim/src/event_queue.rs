//! The discrete-event queue: simulated time, and what is due when.
//!
//! Items that are due at the same instant come out in the order in which they were added, which keeps runs
//! deterministic.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use paddock_types::Time;
use slab::Slab;

#[derive(Debug)]
pub(crate) struct EventQueue<T> {
    now: Time,
    /// How many items have been added. It breaks ties between items that are due at the same time.
    planned: u64,
    /// Each item's due time, sequence number and key in `items`. Keeping the items outside the heap makes sifting
    /// cheap.
    order: BinaryHeap<Reverse<(Time, u64, usize)>>,
    items: Slab<T>,
}

impl<T> EventQueue<T> {
    pub(crate) fn new() -> Self {
        Self { now: Time::ZERO, planned: 0, order: BinaryHeap::new(), items: Slab::new() }
    }

    pub(crate) fn now(&self) -> Time {
        self.now
    }

    pub(crate) fn at(&mut self, due: Time, item: T) {
        self.planned += 1;
        self.order.push(Reverse((due.max(self.now), self.planned, self.items.insert(item))));
    }

    pub(crate) fn after(&mut self, delay: Duration, item: T) {
        self.at(self.now + delay, item);
    }

    /// When the next item is due, or [`Time::NEVER`] if there is none.
    pub(crate) fn due(&self) -> Time {
        self.order.peek().map_or(Time::NEVER, |next| next.0.0)
    }

    /// Moves time on to the next item, or to `limit` if nothing is due by then.
    pub(crate) fn next(&mut self, limit: Time) -> Option<T> {
        let Some(&Reverse((due, _, key))) = self.order.peek().filter(|next| next.0.0 <= limit) else {
            self.now = self.now.max(limit);
            return None;
        };
        self.order.pop();
        self.now = due;
        Some(self.items.remove(key))
    }
}
