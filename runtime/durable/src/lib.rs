//! File updates that survive a power cut, and a check that an open file would survive a restart.
//!
//! A plain write can leave an empty or half-written file behind, and a host whose configuration is empty
//! never starts again.

mod displaced;

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

pub use displaced::{Displaced, displaced};

/// Replaces the file atomically: a reader, or a start after a power cut, finds the old contents or the new.
///
/// The file is readable by everyone, whatever the umask, because root writes the configuration that the
/// service's user reads.
pub fn replace(path: &Path, contents: impl AsRef<[u8]>) -> io::Result<()> {
    let draft = path.with_added_extension("new");
    let mut file = File::create(&draft)?;
    file.set_permissions(Permissions::from_mode(0o644))?;
    file.write_all(contents.as_ref())?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    sync_name(path)
}

/// Makes the directory entry of a new file or folder durable, by syncing the folder that holds it.
///
/// Syncing a new file is not enough: after a power cut the file may have no name, and so be gone.
pub fn sync_name(path: &Path) -> io::Result<()> {
    let folder = path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."));
    File::open(folder)?.sync_all()
}
