//! Byte queues that own memory only while they are not empty.
//!
//! An empty queue returns its memory to a pool of its thread. Thousands of connections thus share a few
//! allocations, which stay in the processor's cache.

use std::cell::RefCell;

thread_local! {
    static POOL: RefCell<Vec<Vec<u8>>> = const { RefCell::new(Vec::new()) };
}

#[derive(Default)]
pub(crate) struct Buffer {
    memory: Vec<u8>,
    start: usize,
    end: usize,
}

impl Buffer {
    pub(crate) fn bytes(&self) -> &[u8] {
        &self.memory[self.start..self.end]
    }

    /// At least `length` bytes behind the queue, to be filled and then passed to [`Self::commit`].
    pub(crate) fn spare_capacity(&mut self, length: usize) -> &mut [u8] {
        if self.memory.is_empty() {
            self.memory = POOL.with_borrow_mut(Vec::pop).unwrap_or_default();
        }
        if self.memory.len() - self.end < length && self.start >= self.end - self.start {
            self.memory.copy_within(self.start..self.end, 0);
            (self.start, self.end) = (0, self.end - self.start);
        }
        if self.memory.len() - self.end < length {
            self.memory.resize(self.end + length, 0);
        }
        &mut self.memory[self.end..]
    }

    pub(crate) fn commit(&mut self, length: usize) {
        self.end += length;
    }

    pub(crate) fn push(&mut self, bytes: &[u8]) {
        self.spare_capacity(bytes.len())[..bytes.len()].copy_from_slice(bytes);
        self.commit(bytes.len());
    }

    pub(crate) fn consume(&mut self, length: usize) {
        self.start += length;
        if self.start == self.end && !self.memory.is_empty() {
            POOL.with_borrow_mut(|spare| spare.push(std::mem::take(self).memory));
        }
    }
}
