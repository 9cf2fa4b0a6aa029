//! The serial numbers of drives, as the kernel lists them. Nothing here opens a drive, so a dead one holds nothing up.

use std::fs;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};

/// Where NVMe, virtio, SCSI, device-mapper and loop devices have theirs, and how many bytes of header come first.
const ATTRIBUTES: [(&str, usize); 5] =
    [("device/serial", 0), ("serial", 0), ("device/vpd_pg80", 4), ("dm/uuid", 0), LOOP_FILE];
const LOOP_FILE: (&str, usize) = ("loop/backing_file", 0);

/// The serial number of a block device, or of the one under a file.
pub fn serial_of(path: &Path) -> Option<String> {
    let found = path.metadata().ok()?;
    let device = if found.file_type().is_block_device() { found.rdev() } else { found.dev() };
    serial_in(&sys_folder(device))
}

pub(crate) fn sys_folder(device: u64) -> PathBuf {
    format!("/sys/dev/block/{}:{}", rustix::fs::major(device), rustix::fs::minor(device)).into()
}

/// The block device that has this serial number now.
pub fn device_with_serial(serial: &str) -> Option<PathBuf> {
    let mut devices = block_devices();
    devices
        .find(|(folder, path)| serial_in(folder).as_deref() == Some(serial) && path.exists())
        .map(|it| it.1)
}

/// The folder in `/sys` and the path of each block device.
pub(crate) fn block_devices() -> impl Iterator<Item = (PathBuf, PathBuf)> {
    let devices = fs::read_dir("/sys/class/block").into_iter().flatten().flatten();
    devices.map(|device| (device.path(), Path::new("/dev").join(device.file_name())))
}

/// What all paths of one drive agree on.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Hardware {
    serial: String,
    /// These tell apart the volumes of a RAID controller, which may all have its serial number, and the parts of a file.
    details: [Option<String>; 2],
}

impl Hardware {
    pub(crate) fn in_folder(folder: &Path) -> Option<Self> {
        let whole = folder.join(if folder.join("partition").exists() { ".." } else { "." });
        // Any number of loop devices may have a file that is no longer under its name.
        if attribute(&whole, LOOP_FILE).is_some_and(|file| !Path::new(&file).is_file()) {
            return None;
        }
        let details = ["device/wwid", "loop/offset"].map(|name| attribute(&whole, (name, 0)));
        Some(Self { serial: serial_in(folder)?, details })
    }
}

fn attribute(folder: &Path, (name, header_bytes): (&str, usize)) -> Option<String> {
    let bytes = fs::read(folder.join(name)).ok()?;
    let text = String::from_utf8_lossy(bytes.get(header_bytes..)?).replace(char::is_control, "");
    Some(text.trim().to_owned()).filter(|text| !text.is_empty())
}

/// Partitions and NVMe namespaces share their drive's number, so theirs get a suffix.
fn serial_in(folder: &Path) -> Option<String> {
    let read = |name| attribute(folder, name);
    if let Some(partition) = read(("partition", 0)) {
        return Some(format!("{}-part{partition}", serial_in(&folder.join(".."))?));
    }
    let serial = ATTRIBUTES.into_iter().find_map(read)?;
    Some(match read(("nsid", 0)) {
        Some(namespace) if namespace != "1" => format!("{serial}-ns{namespace}"),
        _ => serial,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_two_parts_of_a_drive_have_the_same_serial_number() {
        let sys = tempfile::tempdir().unwrap();
        for (file, contents) in [
            ("sda/device/vpd_pg80", "\0\x7f\0 ZA1X  "),
            ("sda/sda2/partition", "2\n"),
            ("nvme0n1/device/serial", "S4EW   \n"),
            ("nvme0n1/nsid", "1\n"),
            ("nvme0n2/device/serial", "S4EW   \n"),
            ("nvme0n2/nsid", "2\n"),
            ("vdb/serial", ""),
        ] {
            fs::create_dir_all(sys.path().join(file).parent().unwrap()).unwrap();
            fs::write(sys.path().join(file), contents).unwrap();
        }

        let serials =
            ["sda", "sda/sda2", "nvme0n1", "nvme0n2", "vdb"].map(|it| serial_in(&sys.path().join(it)));

        let expected = [Some("ZA1X"), Some("ZA1X-part2"), Some("S4EW"), Some("S4EW-ns2"), None];
        assert_eq!(serials.each_ref().map(Option::as_deref), expected);
    }

    #[test]
    fn the_partitions_of_two_volumes_with_one_serial_number_are_different_hardware() {
        let sys = tempfile::tempdir().unwrap();
        let [first, second, twin] =
            [("sda", "naa.1"), ("sdb", "naa.2"), ("sdc", "naa.1")].map(|(name, wwid)| {
                for (file, contents) in
                    [("device/serial", "PERC"), ("device/wwid", wwid), ("part/partition", "1")]
                {
                    let file = sys.path().join(name).join(file);
                    fs::create_dir_all(file.parent().unwrap()).unwrap();
                    fs::write(file, contents).unwrap();
                }
                Hardware::in_folder(&sys.path().join(name).join("part")).unwrap()
            });

        assert_ne!(first, second);
        assert_eq!(first, twin);
    }
}
