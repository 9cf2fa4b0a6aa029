//! The queue through which other threads give an event loop work, and wake it.

use std::io;
use std::mem;
use std::sync::Mutex;

use mio::{Registry, Token, Waker};

/// [`Mailbox::offer`] drops its item once this many are waiting.
const MAX_OFFERED: usize = 4096;

pub struct Mailbox<T> {
    items: Mutex<Vec<T>>,
    waker: Waker,
}

impl<T> Mailbox<T> {
    pub fn new(registry: &Registry, token: Token) -> io::Result<Self> {
        Ok(Self { items: Mutex::default(), waker: Waker::new(registry, token)? })
    }

    /// Never blocks and never drops the item, so the sender must itself bound what it has outstanding.
    pub fn post(&self, item: T) {
        self.push(item, usize::MAX);
    }

    /// Drops the item if the mailbox is full. Use this where peers or the network decide how many items there are, or
    /// they could exhaust the process's memory.
    pub fn offer(&self, item: T) {
        self.push(item, MAX_OFFERED);
    }

    /// Gives the loop a turn without an item, so that it looks at shared state such as the latest view.
    pub fn wake(&self) {
        self.waker.wake().expect("an eventfd can always be written");
    }

    pub fn take(&self) -> Vec<T> {
        mem::take(&mut self.items.lock().expect("a panic stops the process"))
    }

    fn push(&self, item: T, limit: usize) {
        let mut items = self.items.lock().expect("a panic stops the process");
        let waiting = items.len();
        if waiting < limit {
            items.push(item);
        }
        drop(items);
        // If items were waiting already, the first of them woke the loop, which has yet to take them.
        if waiting == 0 {
            self.wake();
        }
    }
}
