//! Keeps a drive that has several paths, as in a shelf with two cables, from being used through more than one.
//!
//! The kernel takes each path for a device of its own, so an exclusive open covers only one of them. Whoever has opened a
//! path therefore tries its *twins* too. Of two who do that at once, at least one finds the other's path busy.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use crate::candidate::exclusively;
use crate::direct::{self, ALIGNMENT, AlignedBuffer};
use crate::serial::{Hardware, block_devices, sys_folder};

#[derive(Debug, thiserror::Error)]
#[error(
    "it is the same drive as {0}, which is in use or is named too; nothing was changed\n  \
     next:  use one path of each drive, or the devices of multipathd"
)]
struct BusyTwin(PathBuf);

/// Of two threads that have each opened a path, the first gives its path up before the second looks. So one goes on.
static LOOKING: Mutex<()> = Mutex::new(());

/// Returns `device`, which is `path` opened exclusively, unless its drive is mounted or opened so through another path.
pub(crate) fn claim<T>(path: &Path, device: T) -> io::Result<T> {
    let own = path.metadata()?.rdev();
    let Some(hardware) = Hardware::in_folder(&sys_folder(own)) else { return Ok(device) };
    for (folder, twin) in block_devices() {
        if Hardware::in_folder(&folder).as_ref() == Some(&hardware)
            && twin.metadata().is_ok_and(|found| found.rdev() != own)
            && !differ(path, &twin)
        {
            let _turn = LOOKING.lock().expect("a panic ends the process");
            if is_busy(&twin) {
                drop(device);
                return Err(io::Error::other(BusyTwin(twin)));
            }
        }
    }
    Ok(device)
}

/// Whether the kernel says enough about this block device to recognise its twins.
pub fn shows_its_twins(path: &Path) -> bool {
    path.metadata().is_ok_and(|found| Hardware::in_folder(&sys_folder(found.rdev())).is_some())
}

/// Some enclosures report one serial number for all their drives. Each store's first page is unique.
fn differ(one: &Path, other: &Path) -> bool {
    first_page(one).zip(first_page(other)).is_some_and(|(one, other)| *one != *other)
}

fn first_page(path: &Path) -> Option<AlignedBuffer> {
    let device = File::open(path).ok()?;
    direct::bypass_page_cache(&device).ok()?;
    direct::read_pages(&device, 0, ALIGNMENT).ok()?
}

fn is_busy(path: &Path) -> bool {
    exclusively().write(false).open(path).is_err_and(|error| error.kind() == io::ErrorKind::ResourceBusy)
}
