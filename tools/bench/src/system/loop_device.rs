//! Loop devices for the systems that cannot attach their own, and the write cache of any loop device.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;

use super::process;
use crate::error::{Error, cannot};

/// The kernel detaches the device once this is dropped and no process has it open.
pub(super) struct LoopDevice {
    pub(super) path: PathBuf,
    _held: File,
}

impl LoopDevice {
    pub(super) fn on_new_image(image: &Path, bytes: u64) -> Result<Self, Error> {
        File::create_new(image).and_then(|file| file.set_len(bytes)).map_err(cannot("create", image))?;
        let printed = process::run(Command::new("losetup").args(["--find", "--show"]).arg(image))?;
        let path = PathBuf::from(String::from_utf8_lossy(&printed).trim_end());
        let held = File::open(&path).map_err(cannot("open", &path));
        process::run(Command::new("losetup").arg("--detach").arg(&path))?;
        Ok(Self { path, _held: held? })
    }
}

/// While this lives, the kernel sends a loop device no flushes, as it sends none to a drive with power-loss protection.
///
/// The setting outlasts the device's image, so drop this before the device is detached.
pub(crate) struct WriteThrough(PathBuf);

impl WriteThrough {
    pub(crate) fn set_all(devices: &[PathBuf]) -> Result<Vec<Self>, Error> {
        devices.iter().map(|device| Self::set(device)).collect()
    }

    fn set(device: &Path) -> Result<Self, Error> {
        let name = device.file_name().expect("a device has a name");
        let setting = Path::new("/sys/block").join(name).join("queue/write_cache");
        fs::write(&setting, "write through").map_err(cannot("write", &setting))?;
        Ok(Self(setting))
    }
}

impl Drop for WriteThrough {
    fn drop(&mut self) {
        // This fails only if the device is gone.
        let _ = fs::write(&self.0, "write back");
    }
}
