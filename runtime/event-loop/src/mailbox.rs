//! How a thread's event loop is given work by the others.

use std::io;
use std::mem;
use std::sync::Mutex;

use mio::{Registry, Token, Waker};

/// Beyond this, mail that its sender can do without is dropped.
const CROWDED: usize = 4096;

pub struct Mailbox<T> {
    mail: Mutex<Vec<T>>,
    waker: Waker,
}

impl<T> Mailbox<T> {
    pub fn new(registry: &Registry, token: Token) -> io::Result<Self> {
        Ok(Self { mail: Mutex::default(), waker: Waker::new(registry, token)? })
    }

    /// Never blocks and never drops, so the sender must itself have a bound on what it has outstanding.
    pub fn post(&self, item: T) {
        self.push(item, usize::MAX);
    }

    /// For mail whose amount strangers or the network decide.
    pub fn offer(&self, item: T) {
        self.push(item, CROWDED);
    }

    pub fn wake(&self) {
        self.waker.wake().expect("an eventfd can always be written");
    }

    pub fn take(&self) -> Vec<T> {
        mem::take(&mut self.mail.lock().expect("a panic stops the process"))
    }

    fn push(&self, item: T, limit: usize) {
        let mut mail = self.mail.lock().expect("a panic stops the process");
        let waiting = mail.len();
        if waiting < limit {
            mail.push(item);
        }
        drop(mail);
        if waiting == 0 {
            self.wake();
        }
    }
}
