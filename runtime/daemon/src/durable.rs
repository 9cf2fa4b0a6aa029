//! Files that must outlast a power cut: a host whose configuration is empty never starts again.

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

/// In one step, so that the file is the old or the new whenever it is read or the power goes.
///
/// Anybody may read it, whatever the umask: root writes the configuration that the service's user reads.
pub fn replace(path: &Path, contents: impl AsRef<[u8]>) -> io::Result<()> {
    replace_with_mode(path, contents.as_ref(), 0o644)
}

pub(crate) fn replace_with_mode(path: &Path, contents: &[u8], mode: u32) -> io::Result<()> {
    let draft = path.with_added_extension("new");
    let mut file = File::create(&draft)?;
    file.set_permissions(Permissions::from_mode(mode))?;
    file.write_all(contents)?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    sync_name(path)
}

/// Makes a new file's or folder's entry in its parent durable.
pub fn sync_name(path: &Path) -> io::Result<()> {
    File::open(path.parent().filter(|folder| *folder != "").unwrap_or(Path::new(".")))?.sync_all()
}
