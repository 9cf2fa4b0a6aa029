//! Copies: the runs of `paddock disk import`, `export` and `apply`, each of which needs a disk to itself.
//!
//! A copy draws a [`CopyId`], and is known by it both as a client of a gateway and in its commands. So it acts
//! on the disk that it began with, whatever has that disk's name by then.
//!
//! - A copy is the only client of its disk for as long as it is connected. It never reconnects, so no disk is
//!   held for it and its key is never revoked.
//! - A copy that writes first marks the disk as [`Unfinished`]. The mark keeps every other client and every
//!   snapshot from the disk.
//! - If such a copy loses its disk, the same event undoes it: an import's disk is removed, and a diff's is rolled
//!   back. So a process that is killed need not clean up.
//!
//! The commands are applied in `apply/copies.rs`.

use paddock_types::DiskId;
use serde::{Deserialize, Serialize};

use crate::{Disk, Key, Refusal, Snapshot, SnapshotId, State};

/// Drawn at random for each run of a command.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CopyId(pub u32);

/// A copy has begun to write the disk, and has not finished. It may still be running.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Unfinished {
    /// The disk has only part of an image.
    Import(CopyId),
    /// The disk has only part of a diff. Rolling it back to `base` undoes that. If there is no such snapshot, an
    /// operator must choose one.
    Apply { copy: CopyId, base: Option<SnapshotId> },
    /// No copy is involved: the disk is a clone of this one, and is empty until that has been sealed.
    Clone(DiskId),
}

impl CopyId {
    /// Stands between a disk's name and the id, in the name that a copy opens. No disk's name contains it.
    const SEPARATOR: char = '+';

    /// The name under which this copy opens the disk.
    pub fn export_name(self, disk: &str) -> String {
        format!("{disk}{}{}", Self::SEPARATOR, self.0)
    }

    /// Takes an [`export_name`](Self::export_name) apart. Any other name comes back whole.
    pub fn split(name: &str) -> (&str, Option<Self>) {
        let parsed = name.split_once(Self::SEPARATOR).and_then(|(disk, id)| Some((disk, id.parse().ok()?)));
        parsed.map_or((name, None), |(disk, id)| (disk, Some(Self(id))))
    }
}

impl Unfinished {
    pub fn copy(self) -> Option<CopyId> {
        match self {
            Self::Import(copy) | Self::Apply { copy, .. } => Some(copy),
            Self::Clone(_) => None,
        }
    }

    /// The command's name, for messages.
    pub fn command(self) -> &'static str {
        match self {
            Self::Import(_) => "import",
            Self::Apply { .. } => "apply",
            Self::Clone(_) => "clone",
        }
    }

    /// What to do with the disk `name` if the command has died.
    pub fn remedy(self, name: &str) -> String {
        match self {
            Self::Import(_) | Self::Clone(_) => format!("paddock disk remove {name}"),
            Self::Apply { .. } => format!("paddock disk roll-back {name}@SNAPSHOT"),
        }
    }
}

impl State {
    /// Whether a diff that fails would need this snapshot to be undone. A copy opens its disk and its base before it marks
    /// the disk, and a removal is refused if a reader has come since it was checked. So no mark can slip in between.
    pub fn is_base_of_apply(&self, disk: &Disk, snapshot: &Snapshot) -> bool {
        if let Some(Unfinished::Apply { base, .. }) = disk.unfinished {
            return base == Some(snapshot.id);
        }
        disk.ownership.attachments().any(|it| matches!(it.key, Key::Copy(_)))
            && self.active_reader(snapshot.id).is_some()
    }
}

impl Disk {
    /// The disk's mark, unless it is this client that is writing the disk.
    pub fn unfinished_for(&self, key: Key) -> Option<Unfinished> {
        self.unfinished.filter(|unfinished| Some(key) != unfinished.copy().map(Key::Copy))
    }

    pub(crate) fn check_finished(&self) -> Result<(), Refusal> {
        match self.unfinished {
            Some(unfinished) => Err(Refusal::Unfinished { name: self.name.clone(), unfinished }),
            None => Ok(()),
        }
    }
}
