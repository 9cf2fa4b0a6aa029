//! Tells whether the gateway has caught up with a hypervisor that receives a guest.
//!
//! QEMU 7.2 starts a guest's devices without waiting for any answer, and then runs the guest. So one connection can
//! bring a request while another still holds the messages which will show that the guest has wrong memory.

use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, Weak};

use rustix::event::PollFlags;

use crate::is_ready;

/// The socket on which a hypervisor sets one device up.
pub struct Inbox {
    stream: Arc<UnixStream>,
    is_being_read: AtomicBool,
    awaits_start: AtomicBool,
}

/// Those of one guest. An inbox counts until it is dropped.
#[derive(Default)]
pub struct Inboxes {
    all: Mutex<Vec<Weak<Inbox>>>,
    /// Spares the requests of all other guests the lock.
    has_any: AtomicBool,
}

impl Inbox {
    /// It must be true from before a message is taken until that has had all its effects.
    pub fn set_being_read(&self, is_being_read: bool) {
        self.is_being_read.store(is_being_read, Ordering::SeqCst);
    }

    /// Says whether the hypervisor has yet to start the device.
    pub fn set_awaits_start(&self, awaits_start: bool) {
        self.awaits_start.store(awaits_start, Ordering::SeqCst);
    }

    /// A message leaves the socket only while the inbox is being read, so the order of these two looks misses none.
    fn is_empty(&self) -> bool {
        !is_ready(&self.stream, PollFlags::IN) && !self.is_being_read.load(Ordering::SeqCst)
    }
}

impl Inboxes {
    pub fn add(&self, stream: Arc<UnixStream>) -> Arc<Inbox> {
        let inbox = Arc::new(Inbox {
            stream,
            is_being_read: AtomicBool::new(false),
            awaits_start: AtomicBool::new(false),
        });
        let mut all = self.lock();
        all.push(Arc::downgrade(&inbox));
        self.has_any.store(true, Ordering::SeqCst);
        inbox
    }

    /// Whether every message that the hypervisor has sent so far has had its effect.
    pub fn are_empty(&self) -> bool {
        if !self.has_any.load(Ordering::SeqCst) {
            return true;
        }
        let mut all = self.lock();
        all.retain(|it| it.strong_count() > 0);
        self.has_any.store(!all.is_empty(), Ordering::SeqCst);
        all.iter().filter_map(Weak::upgrade).all(|it| it.is_empty())
    }

    pub fn have_all_started(&self) -> bool {
        self.lock().iter().filter_map(Weak::upgrade).all(|it| !it.awaits_start.load(Ordering::SeqCst))
    }

    /// Says that the guest has arrived.
    pub(crate) fn clear(&self) {
        self.lock().clear();
    }

    fn lock(&self) -> MutexGuard<'_, Vec<Weak<Inbox>>> {
        self.all.lock().expect("nothing panics with this lock")
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};

    use super::*;

    #[test]
    fn a_message_counts_from_its_sending_until_it_has_had_its_effect() {
        let ((mut hypervisor, socket), inboxes) = (UnixStream::pair().unwrap(), Inboxes::default());
        let inbox = inboxes.add(Arc::new(socket));
        assert!(inboxes.are_empty());

        hypervisor.write_all(b"start").unwrap();
        assert!(!inboxes.are_empty());
        inbox.set_being_read(true);
        (&*inbox.stream).read_exact(&mut [0; 5]).unwrap();
        assert!(!inboxes.are_empty());

        inbox.set_being_read(false);
        assert!(inboxes.are_empty());
    }
}
