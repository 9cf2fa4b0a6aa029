//! What the devices of one hypervisor know of each other, whichever workers serve them.
//!
//! A guest can write to one disk what it has read from another. So if a migration
//! [may lose](paddock_virtqueue::DirtyLog) a read of one device, the others must say so too.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, Weak};

use paddock_client::ClientIdentity;

static CONNECTED: Mutex<BTreeMap<ClientIdentity, Weak<AtomicBool>>> = Mutex::new(BTreeMap::new());

/// Each device has one.
pub(crate) struct Hypervisor {
    has_read: Arc<AtomicBool>,
}

impl Hypervisor {
    pub(crate) fn of(identity: ClientIdentity) -> Self {
        let mut connected = CONNECTED.lock().expect("nothing panics while it is locked");
        connected.retain(|_, has_read| has_read.strong_count() > 0);
        let has_read = connected.get(&identity).and_then(Weak::upgrade).unwrap_or_default();
        connected.insert(identity, Arc::downgrade(&has_read));
        Self { has_read }
    }

    pub(crate) fn note_read(&self) {
        if !self.has_read.load(Ordering::Relaxed) {
            self.has_read.store(true, Ordering::Relaxed);
        }
    }

    /// Whether another device may answer a read at any moment. A guest that has not read since the gateway started is
    /// spared: it may be paused, and QEMU then never stops its rings, which would take the note back.
    pub(crate) fn may_read_elsewhere(&self) -> bool {
        Arc::strong_count(&self.has_read) > 1 && self.has_read.load(Ordering::Relaxed)
    }
}
