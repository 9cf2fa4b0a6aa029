//! The floor: nbdkit on plain files, with one copy, no checksums, and every write durable.

use std::fs::{self, File};
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::Command;

use paddock_load::Uri;

use super::process::Daemon;
use super::{Member, Role, Shape, System, disk_name};
use crate::error::{Error, cannot};
use crate::interrupt;

pub(crate) struct Floor {
    nbdkit: Daemon,
    dir: PathBuf,
    shape: Shape,
}

impl Floor {
    pub(crate) fn up(dir: &Path, shape: Shape) -> Result<Self, Error> {
        let (files, socket) = (dir.join("disks"), dir.join("nbd.sock"));
        fs::create_dir(&files).map_err(cannot("create", &files))?;
        let mut command = Command::new("nbdkit");
        command.args(["--foreground", "--exit-with-parent", "--filter=fua", "--unix"]).arg(&socket);
        command.args(["file", &format!("dir={}", files.display()), "fuamode=force"]);
        let nbdkit = Daemon::launch(&mut command, &dir.join("nbdkit.log"))?;
        interrupt::until("nbdkit listens", || Ok(socket.exists()))?;
        Ok(Self { nbdkit, dir: dir.to_owned(), shape })
    }
}

impl System for Floor {
    fn create_disks(&mut self) -> Result<Vec<Uri>, Error> {
        let create = |name: String| {
            let path = self.dir.join("disks").join(&name);
            File::create(&path)
                .and_then(|file| file.set_len(self.shape.disk_bytes))
                .map_err(cannot("create", &path))?;
            Ok(Uri::unix(self.dir.join("nbd.sock"), name))
        };
        (0..self.shape.disks).map(disk_name).map(create).collect()
    }

    fn members(&self) -> Result<Vec<Member>, Error> {
        let (pid, address) = (self.nbdkit.pid(), Ipv4Addr::LOCALHOST);
        Ok(vec![Member { name: "nbdkit".into(), pid, address, role: Role::Gateway }])
    }
}
