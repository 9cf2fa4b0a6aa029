//! Tells the kernel that this process is under one of its block devices.
//!
//! When memory is short, an allocation may wait for a file system to write something out. If that file system is on a
//! mapped disk, and the allocation is the gateway's, the two would wait for each other.

use rustix::process::configure_io_flusher_behavior;
use rustix::thread::{CapabilitySet, capabilities, set_capabilities};

/// Call this before any thread starts, since each inherits its creator's settings.
pub(crate) fn declare(serves_block_devices: bool) {
    if serves_block_devices && let Err(error) = configure_io_flusher_behavior(true) {
        tracing::debug!(%error, "without CAP_SYS_RESOURCE, a mapped disk may hang when this host is out of memory");
    }
    // The package grants the capability for that call alone. It would also let a node fill root's reserve of a drive.
    if let Ok(mut sets) = capabilities(None) {
        for set in [&mut sets.effective, &mut sets.permitted, &mut sets.inheritable] {
            set.remove(CapabilitySet::SYS_RESOURCE);
        }
        _ = set_capabilities(None, sets);
    }
}
