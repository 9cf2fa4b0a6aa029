//! Why a disk cannot be used yet, as a disk records it and as a refusal says it.

use paddock_types::DiskId;
use serde::{Deserialize, Serialize};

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

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SnapshotId(pub u64);
