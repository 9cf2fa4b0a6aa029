//! Copies: the runs of `paddock disk import`, `export` and `apply`, each of which needs a disk to itself.
//!
//! A copy draws a [`CopyId`], and is known by it both as a client of a gateway and in its commands. So it acts
//! on the disk that it began with, whatever has that disk's name by then.
//!
//! - A copy is the only client of its disk for as long as it is connected. It never reconnects, so no disk is
//!   held for it and it needs no bar.
//! - A copy that writes first marks the disk as [`Unfinished`]. The mark outlasts the copy's process, and keeps
//!   every other client and every snapshot from the disk.
//!
//! The commands are applied in `apply/copies.rs`.

use serde::Deserialize;

use crate::old::membership::{Claim, ClientIdentity, Disk, Refusal};

/// Drawn at random for each run of a command.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub(crate) struct CopyId(pub(crate) u32);

/// A copy has begun to write the disk, and has not finished. It may still be running.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
pub(crate) enum Unfinished {
    /// The disk has only part of an image.
    Import(CopyId),
    /// The disk has only part of a diff. Rolling it back to a snapshot makes it whole again.
    Apply(CopyId),
}

impl Unfinished {
    pub(crate) fn copy(self) -> CopyId {
        let (Self::Import(copy) | Self::Apply(copy)) = self;
        copy
    }
}

impl ClientIdentity {
    pub(crate) fn is_copy(self) -> bool {
        matches!(self, Self::Copy(_))
    }

    /// Whether the two cannot have one disk open together.
    pub(crate) fn excludes(self, other: Self) -> bool {
        self != other && (self.is_copy() || other.is_copy())
    }
}

impl Claim {
    pub(crate) fn is_of_copy(&self) -> bool {
        self.clients.iter().all(|client| client.is_copy())
    }
}

impl Disk {
    /// The disk's mark, unless it is this client that is writing the disk.
    pub(crate) fn unfinished_for(&self, client: ClientIdentity) -> Option<Unfinished> {
        self.unfinished.filter(|unfinished| client != ClientIdentity::Copy(unfinished.copy()))
    }

    pub(crate) fn check_finished(&self) -> Result<(), Refusal> {
        match self.unfinished {
            Some(unfinished) => Err(Refusal::Unfinished { name: self.name.clone(), unfinished }),
            None => Ok(()),
        }
    }
}
