//! The ways in which a volume may be used, and what the controller tells a node about its attachment.

use tonic::Status;

use crate::proto::Access;
use crate::proto::access::Mode;
use crate::services::{Outcome, missing};

/// The keys of an attachment.
pub(crate) const TOKEN: &str = "token";
pub(crate) const PORTAL: &str = "portal";
/// Present if the disk had never been written when it was attached.
pub(crate) const UNWRITTEN: &str = "unwritten";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FileSystem {
    Ext4,
    Xfs,
}

impl FileSystem {
    pub(crate) fn named(name: &str) -> Outcome<Self> {
        match name {
            "" | "ext4" => Ok(Self::Ext4),
            "xfs" => Ok(Self::Xfs),
            _ => Err(Status::invalid_argument(format!(
                "the file system {name:?} is not supported; use ext4 or xfs"
            ))),
        }
    }
}

impl Access {
    pub(crate) fn required(access: Option<&Self>) -> Outcome<&Self> {
        access.ok_or_else(|| missing("volume capability"))
    }

    pub(crate) fn is_read_only(&self) -> bool {
        self.sharing.unwrap_or_default().mode() == Mode::OneNodeReads
    }

    /// `None` for a raw block device.
    pub(crate) fn kind(&self) -> Outcome<Option<FileSystem>> {
        match (&self.file_system, self.block) {
            (Some(wanted), None) => FileSystem::named(&wanted.kind).map(Some),
            (None, Some(_)) => Ok(None),
            _ => Err(missing("access type")),
        }
    }

    /// Fails unless the driver can serve this. Returns whether a second node may attach the volume, as the standby of a
    /// live migration.
    pub(crate) fn check(&self, may_migrate: bool) -> Outcome<bool> {
        match (self.sharing.unwrap_or_default().mode(), self.kind()?) {
            (Mode::Unknown, _) => Err(missing("access mode")),
            (Mode::OneNode | Mode::OneNodeReads | Mode::OnePod | Mode::PodsOfOneNode, _) => Ok(false),
            (Mode::ManyWrite, None) if may_migrate => Ok(true),
            (Mode::ManyRead | Mode::ManyReadAndOneWrites | Mode::ManyWrite, _) => {
                Err(Status::invalid_argument(
                    "a volume is for one node; use ReadWriteOnce, or for a VM's block volume a class with liveMigration",
                ))
            }
        }
    }
}
