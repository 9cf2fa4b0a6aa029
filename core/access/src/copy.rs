//! Copies: the runs of `paddock disk import`, `export` and `apply`, each of which needs a disk to itself.
//!
//! A copy draws a [`CopyId`](paddock_state_base::CopyId), and is known by it both as a client of a gateway and in its commands. So it acts
//! on the disk that it began with, whatever has that disk's name by then.
//!
//! - A copy is the only client of its disk for as long as it is connected. It never reconnects, so no disk is
//!   held for it and its key is never revoked.
//! - A copy that writes first makes the disk [`Unfinished`]. That keeps every other client and every
//!   snapshot from the disk.
//! - If such a copy loses its disk, the same event undoes it: an import's disk is removed, and a diff's is rolled
//!   back. So a process that is killed need not clean up.
//!
//! The commands are applied in `apply/copies.rs`.

use paddock_catalogue::{Disk, Key, Snapshot};
use paddock_state_base::Unfinished;

use crate::AccessControl;

impl AccessControl {
    /// Whether a diff that fails would need this snapshot to be undone. A copy opens its disk and its base before it makes
    /// the disk unfinished, and a removal is refused if a reader has come since it was checked. So no copy can slip in between.
    pub fn is_base_of_apply(&self, disk: &Disk, snapshot: &Snapshot) -> bool {
        if let Some(Unfinished::Apply { base, .. }) = disk.unfinished {
            return base == Some(snapshot.id);
        }
        disk.ownership.attachments().any(|it| matches!(it.key, Key::Copy(_)))
            && self.active_reader(snapshot.id).is_some()
    }
}
