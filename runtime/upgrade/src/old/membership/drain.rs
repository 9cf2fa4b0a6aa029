//! What makes the reads of a migration's destination agree with each other, before it has the disk.
//!
//! The destination cannot see the source's writes in flight, and cannot tell when the source has died with
//! one on its way. If a read passed over such a write, a later read could find it. So for as long as the
//! source has a claim, the destination first has the source *drain* the writes that it has begun. A source
//! that is gone cannot answer. A node fences it instead, by attaching the disk in the background, and checks
//! the disk. The destination must not do that: replicas cannot tell its repairs from new writes, and the
//! source's guest may come back.

use crate::old::types::Position;
use serde::Deserialize;

use crate::old::membership::{Attachment, Disk};

/// The destination's latest request that the source drain its writes. The source goes on taking new ones,
/// which overlap the waiting reads in time and so may come before or after them.
#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
pub(crate) struct WriteDrain {
    pub(crate) by: Attachment,
    /// The destination's requests up to this number came before it asked.
    pub(crate) through: u64,
    /// When it was requested.
    pub(crate) since: Position,
    pub(crate) is_confirmed: bool,
}

impl Disk {
    /// Whether a migration's destination may attach the disk without taking it, in order to settle the orphan
    /// writes that it may read (unclean-disk rule). It may only if the source has no client that could come back.
    pub(crate) fn may_attach_to_read(&self, to: Attachment) -> bool {
        self.ownership.destination().is_some_and(|destination| destination.by == to)
            && self.ownership.owner().is_none()
            && self.unclean
    }
}
