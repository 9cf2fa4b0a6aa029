//! Files that must outlast a power cut: a host whose configuration is empty never starts again.

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

pub use paddock_device::sync_name;

/// In one step, so that the file is the old or the new whenever it is read or the power goes.
///
/// Anybody may read it, whatever the umask: root writes the configuration that the service's user reads.
pub fn replace(path: &Path, contents: impl AsRef<[u8]>) -> io::Result<()> {
    let draft = path.with_added_extension("new");
    let mut file = File::create(&draft)?;
    file.set_permissions(Permissions::from_mode(0o644))?;
    file.write_all(contents.as_ref())?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    sync_name(path)
}
