//! The files beside a store's own: the overflow area, which took pages while the file system was full, and the ballast.
//!
//! The overflow area has groups of 256 cells, each between two copies of a table page. A free cell's entry is zeroes.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use paddock_store_api::PAGE_BYTES;

const PAGE: u64 = PAGE_BYTES as u64;
const GROUP_BYTES: u64 = (2 + 256) * PAGE;

/// The overflow area, and the ballast as a file in a subvolume and as a plain file.
pub(crate) fn companions(store: &Path) -> [PathBuf; 3] {
    let ballast = store.with_added_extension("ballast");
    [store.with_added_extension("overflow"), ballast.join("ballast"), ballast]
}

/// Whether any page of the store is in its overflow area.
pub(crate) fn is_in_use(store: &Path) -> io::Result<bool> {
    let file = match File::open(&companions(store)[0]) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(false),
        file => file?,
    };
    let (groups, mut table) = (file.metadata()?.len() / GROUP_BYTES, [0; PAGE_BYTES]);
    for offset in (0..groups).flat_map(|group| [group * GROUP_BYTES, (group + 1) * GROUP_BYTES - PAGE]) {
        file.read_exact_at(&mut table, offset)?;
        if table != [0; PAGE_BYTES] {
            return Ok(true);
        }
    }
    Ok(false)
}
