//! Finds what uses a block device. Devices are compared by number, since a container has its own names for them.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::iter;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, FileType, Statx, StatxFlags, major, minor, statx};
use rustix::ioctl::{Getter, Opcode, ioctl};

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
        // To describe a loop device, the kernel asks its file's file system, which may hang.
        let is_on_file = describe(Path::new(backing.trim_end()), FileType::RegularFile).is_some();
        (!is_on_file && numbers.contains(&number_under(&path)?)).then_some(path)
    };
    entries("/sys/block").filter_map(if_on_device).collect()
}

fn numbers_with_partitions(device: &Path) -> Vec<String> {
    let Some(number) = number_of(device) else { return Vec::new() };
    let partitions = entries(format!("/sys/dev/block/{number}")).filter(|it| it.join("partition").exists());
    let numbers = partitions.flat_map(|it| fs::read_to_string(it.join("dev")));
    iter::once(number).chain(numbers.map(|it| it.trim_end().to_owned())).collect()
}

/// A block device's `MAJOR:MINOR`.
fn number_of(path: &Path) -> Option<String> {
    describe(path, FileType::BlockDevice).map(|it| format!("{}:{}", it.stx_rdev_major, it.stx_rdev_minor))
}

/// `None` unless the file is of this kind. Its own file system is not asked, since that may hang.
fn describe(path: &Path, kind: FileType) -> Option<Statx> {
    let file = statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::TYPE).ok()?;
    (FileType::from_raw_mode(file.stx_mode.into()) == kind).then_some(file)
}

/// The number of the device under a loop device. Its path in sysfs means nothing once the container that gave it has ended.
#[expect(unsafe_code, reason = "neither sysfs nor `losetup` shows this number")]
fn number_under(loop_device: &Path) -> Option<String> {
    const LOOP_GET_STATUS64: Opcode = 0x4c05;
    let file = File::open(loop_device).ok()?;
    // SAFETY: the call fills a `loop_info64`, which has 232 bytes. Its third word is `lo_rdevice`.
    let [_, _, number, ..] = unsafe { ioctl(file, Getter::<LOOP_GET_STATUS64, [u64; 29]>::new()) }.ok()?;
    Some(format!("{}:{}", major(number), minor(number)))
}
