//! A first-in, first-out queue of the clients that wait for a turn. A client is in a queue at most once.

use std::collections::VecDeque;
use std::mem;

#[derive(Default)]
pub(crate) struct RunQueue {
    keys: VecDeque<usize>,
    /// Indexed by a client's key.
    is_queued: Vec<bool>,
}

impl RunQueue {
    pub(crate) fn len(&self) -> usize {
        self.keys.len()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = usize> {
        self.keys.iter().copied()
    }

    /// A client that is queued already keeps its place.
    pub(crate) fn push(&mut self, key: usize) {
        self.is_queued.resize(self.is_queued.len().max(key + 1), false);
        if !mem::replace(&mut self.is_queued[key], true) {
            self.keys.push_back(key);
        }
    }

    pub(crate) fn remove(&mut self, key: usize) {
        if self.is_queued.get(key) == Some(&true) {
            self.is_queued[key] = false;
            self.keys.retain(|&other| other != key);
        }
    }

    pub(crate) fn pop(&mut self) -> Option<usize> {
        let key = self.keys.pop_front()?;
        self.is_queued[key] = false;
        Some(key)
    }

    /// Moves the first client to the back.
    pub(crate) fn rotate(&mut self) {
        self.keys.rotate_left(self.keys.len().min(1));
    }
}
