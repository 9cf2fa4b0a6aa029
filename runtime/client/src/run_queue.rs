//! Clients that wait for a turn, by their keys. Each stands in a line at most once.

use std::collections::VecDeque;
use std::mem;

#[derive(Default)]
pub(super) struct Line {
    keys: VecDeque<usize>,
    /// By key.
    is_waiting: Vec<bool>,
}

impl Line {
    pub(super) fn len(&self) -> usize {
        self.keys.len()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    /// A client that waits already keeps its place.
    pub(super) fn join(&mut self, key: usize) {
        self.is_waiting.resize(self.is_waiting.len().max(key + 1), false);
        if !mem::replace(&mut self.is_waiting[key], true) {
            self.keys.push_back(key);
        }
    }

    pub(super) fn leave(&mut self, key: usize) {
        if self.is_waiting.get_mut(key).is_some_and(mem::take) {
            self.keys.retain(|&other| other != key);
        }
    }

    pub(super) fn next(&mut self) -> Option<usize> {
        self.keys.pop_front().inspect(|&key| self.is_waiting[key] = false)
    }

    /// Sends the first to the back.
    pub(super) fn rotate(&mut self) {
        self.keys.rotate_left(self.keys.len().min(1));
    }
}
