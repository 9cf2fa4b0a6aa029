//! Finds what uses a block device. Devices are compared by number, since a container has its own names for them.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::iter;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, FileType, StatxFlags, statx};

use crate::entries;

/// A file system or a volume manager claims its device. A loop device, or a program such as QEMU, merely opens it.
pub(crate) fn is_in_use(device: &Path) -> bool {
    let claimed = File::options().read(true).custom_flags(libc::O_EXCL).open(device).map(drop);
    let numbers = numbers_with_partitions(device);
    let descriptors = entries("/proc").flat_map(|process| entries(process.join("fd")));
    claimed.is_err_and(|error| error.kind() == ErrorKind::ResourceBusy)
        || !loop_devices_on(device).is_empty()
        || descriptors.filter_map(|it| number_of(&it)).any(|it| numbers.contains(&it))
}

/// The loop devices, such as `/dev/loop0`, on the device and its partitions.
pub fn loop_devices_on(device: &Path) -> Vec<PathBuf> {
    let numbers = numbers_with_partitions(device);
    let if_on_device = |folder: PathBuf| {
        let backing = fs::read_to_string(folder.join("loop/backing_file")).ok()?;
        let path = Path::new("/dev").join(folder.file_name()?);
        numbers.contains(&number_of(Path::new(backing.trim_end()))?).then_some(path)
    };
    entries("/sys/block").filter_map(if_on_device).collect()
}

fn numbers_with_partitions(device: &Path) -> Vec<String> {
    let Some(number) = number_of(device) else { return Vec::new() };
    let partitions = entries(format!("/sys/dev/block/{number}")).filter(|it| it.join("partition").exists());
    let numbers = partitions.flat_map(|it| fs::read_to_string(it.join("dev")));
    iter::once(number).chain(numbers.map(|it| it.trim_end().to_owned())).collect()
}

/// A block device's `MAJOR:MINOR`. The file's own file system is not asked, since it may hang.
fn number_of(path: &Path) -> Option<String> {
    let file = statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::TYPE).ok()?;
    (FileType::from_raw_mode(file.stx_mode.into()) == FileType::BlockDevice)
        .then(|| format!("{}:{}", file.stx_rdev_major, file.stx_rdev_minor))
}
