use std::io;

use crate::Owner;

/// Why a store was not opened. Except after a device error, nothing has been written.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("it holds something that is not a Paddock store; erase it if that is not needed")]
    Foreign,
    #[error("it holds no store")]
    Blank,
    #[error("its format is version {found}, and this program knows only {known}; upgrade Paddock")]
    NewerFormat { found: u32, known: u32 },
    #[error("it belongs to another cluster; use that cluster's credentials, or erase the store")]
    OtherCluster { found: Owner },
    #[error("it belongs to another node (id {}); start it under that node's name, or erase it", found.node)]
    OtherNode { found: Owner },
    #[error("the device has {found} bytes, and the store needs {needed}")]
    TooSmall { found: u64, needed: u64 },
    #[error("both copies of its index are damaged; a node started on it refills from the others")]
    Ruined,
    #[error("the device failed: {0}")]
    Device(#[from] io::Error),
}
