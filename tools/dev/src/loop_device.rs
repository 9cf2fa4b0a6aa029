//! The loop device under a drive of a cluster that was made with [`on_loop_devices`](crate::Options::on_loop_devices).
//!
//! A sparse image in the node's folder holds the data. The node's configuration names a link beside it, because the
//! device may have another number each time that it is attached.

use std::fs::{self, File};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::Command;

use paddock_device::{Candidate, Fault, MIN_DEVICE_BYTES};

use crate::error::cannot;
use crate::{Error, Node};

pub(crate) struct LoopDevice {
    pub(crate) image: PathBuf,
    pub(crate) link: PathBuf,
}

impl LoopDevice {
    pub(crate) fn of(node: &Node, number: u16) -> Self {
        let link = node.data.with_file_name(format!("drive-{number}"));
        Self { image: link.with_extension("img"), link }
    }

    /// Returns the device, after attaching it if need be. A missing or empty image becomes a blank drive.
    pub(crate) fn attach(&self, bytes: u64) -> Result<PathBuf, Error> {
        let image = File::options().write(true).create(true).truncate(false).open(&self.image);
        let image = image.map_err(cannot("create", &self.image))?;
        let is_new = image.metadata().map_err(cannot("examine", &self.image))?.len() == 0;
        if is_new {
            image.set_len(bytes.max(MIN_DEVICE_BYTES)).map_err(cannot("grow", &self.image))?;
        }
        let device = match self.devices()?.pop() {
            Some(device) => device,
            None => losetup(&["--find", "--show"], &self.image)?.trim_end().into(),
        };
        if fs::read_link(&self.link).ok().as_ref() != Some(&device) {
            let _ = fs::remove_file(&self.link);
            symlink(&device, &self.link).map_err(cannot("create", &self.link))?;
        }
        if is_new {
            Candidate::open(&device)?.set_aside()?;
        }
        Ok(device)
    }

    /// Keeps the device only for as long as the returned file, or some process, has it open.
    pub(crate) fn hold(device: &Path) -> Result<File, Error> {
        let file = File::open(device).map_err(cannot("open", device))?;
        losetup(&["--detach"], device)?;
        Ok(file)
    }

    /// The next [`attach`](Self::attach) makes a blank drive.
    pub(crate) fn erase(&self) -> Result<(), Error> {
        Fault::set(&self.link, None).map_err(cannot("repair", &self.link))?;
        File::create(&self.image).map(drop).map_err(cannot("empty", &self.image))
    }

    /// The link goes first, so that it never leads to a device that has become somebody else's.
    pub(crate) fn detach(&self) -> Result<(), Error> {
        let _ = fs::remove_file(&self.link);
        for device in self.devices()? {
            losetup(&["--detach"], &device)?;
        }
        Ok(())
    }

    fn devices(&self) -> Result<Vec<PathBuf>, Error> {
        let names = losetup(&["--list", "--noheadings", "--output", "NAME", "--associated"], &self.image)?;
        Ok(names.lines().map(PathBuf::from).collect())
    }
}

fn losetup(options: &[&str], path: &Path) -> Result<String, Error> {
    let output = Command::new("losetup").args(options).arg(path).output();
    let output = output.map_err(cannot("run", "losetup".as_ref()))?;
    if !output.status.success() {
        return Err(Error::LoopDevice(String::from_utf8_lossy(&output.stderr).trim_end().to_owned()));
    }
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}
