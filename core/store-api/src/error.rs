//! Whose store it is, and the reasons why a store may refuse to open.

use std::io;

use paddock_types::DriveId;
use serde::{Deserialize, Serialize};

/// The cluster and drive that a store was formatted for. It opens for no other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    /// Any number that tells this cluster from others.
    pub cluster: u64,
    pub drive: DriveId,
}

/// Why a store was not opened. Except after a device error, nothing has been written.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("it holds something that is not a Paddock store; erase it if that is not needed")]
    Foreign,
    #[error("it holds no store")]
    Blank,
    #[error("its format is version {found}, and this program knows only {known}; upgrade Paddock")]
    NewerFormat { found: u32, known: u32 },
    #[error(
        "its format is version {found}, and this program reads only {known}; \
         run `paddock upgrade` or the program that wrote it, or erase it if other nodes have its data"
    )]
    OlderFormat { found: u32, known: u32 },
    #[error("it belongs to another cluster; use that cluster's credentials, or erase the store")]
    OtherCluster { found: Identity },
    #[error("it belongs to another node (id {}); start it under that node's name, or erase it", found.drive.host())]
    OtherNode { found: Identity },
    #[error("it is drive {} of this node", found.drive.number())]
    OtherDrive { found: Identity },
    #[error(
        "it is encrypted, and the node's key is missing; nothing was changed; \
         `paddock credential renew` or `paddock credential issue` puts the key in the node's credential"
    )]
    NoKey,
    #[error(
        "it is encrypted, and not with this node's key; nothing was changed; \
         `paddock credential renew` or `paddock credential issue` puts the right key in the node's credential"
    )]
    WrongKey,
    #[error("`paddock drive encrypt` has begun to erase it; its node finishes that")]
    BeingErased,
    #[error("the device has {found} bytes, and the store needs {needed}")]
    TooSmall { found: u64, needed: u64 },
    #[error("its metadata is corrupt beyond repair; a node started on it rebuilds from the other replicas")]
    Unrecoverable,
    #[error(
        "the drive cannot read the page at byte {offset}, which the store needs; nothing was changed; \
         check the drive and start again, or replace it if other nodes have its data"
    )]
    Unreadable { offset: u64 },
    #[error("its metadata contradicts itself; nothing was changed; erase it if other nodes have its data")]
    Inconsistent,
    #[error("the device failed: {0}")]
    Device(#[from] io::Error),
}
