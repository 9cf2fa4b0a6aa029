//! `cluster.json`: what a cluster consists of. It is only ever replaced whole, so it can be read at any time.

use std::fs;
use std::io::ErrorKind;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};

use paddock_admin_types::nbd_uri;
use paddock_daemon::Config;
use paddock_device::StoreFile;
use paddock_page_store::format::Label;
use serde::{Deserialize, Serialize};

use crate::error::cannot;
use crate::{Error, Options};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    pub nodes: Vec<Node>,
    pub gateways: Vec<Gateway>,
    /// The one keeper of all nodes and gateways. It has no metrics, and its socket is no NBD socket.
    pub keeper: Option<Process>,
    /// What the cluster was made with.
    pub options: Options,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Node {
    #[serde(flatten)]
    pub process: Process,
    pub zone: String,
    /// The pool that it has joined, if that was named.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pool: Option<String>,
    /// The folder with all of the node's state, but for what is on a loop device.
    pub data: PathBuf,
    #[serde(default)]
    pub drives: Vec<Drive>,
    /// Its notes in this machine's memory, with the store's first. A loss of power removes them.
    #[serde(default)]
    pub notes: Vec<PathBuf>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Drive {
    /// The node's name and the drive's number, as in `n2/1`.
    pub name: String,
    /// The store's file, or its loop device. While the cluster is down, it is that device's image.
    pub path: PathBuf,
}

impl Node {
    /// The drives by the paths that its configuration has now. `None` if that cannot be read.
    pub(crate) fn configured_drives(&self) -> Option<Vec<Drive>> {
        let drives = Config::load(self.process.command.last()?.as_ref()).ok()?.node?.all_drives().into_iter();
        Some(
            drives
                .map(|it| Drive { name: format!("{}/{}", self.process.name, it.number), path: it.path })
                .collect(),
        )
    }

    /// The configured path at which a drive's store lies now. That is another drive's after a swap of bays.
    pub(crate) fn find_drive(&self, name: &str) -> Option<PathBuf> {
        let drives = self.configured_drives()?;
        let own = drives.iter().find(|drive| drive.name == name)?;
        let name_at = |path: &Path| {
            let superblock = Label::find(&mut StoreFile::peek(path).ok()?).ok()?;
            Some(format!("{}/{}", self.process.name, superblock.identity.drive.number()))
        };
        let found = [own].into_iter().chain(&drives).find(|it| name_at(&it.path).as_deref() == Some(name));
        Some(found.unwrap_or(own).path.clone())
    }

    /// Brings `drives` up to date.
    pub(crate) fn list_drives(&mut self) {
        let Some(mut drives) = self.configured_drives() else { return };
        for Drive { path, .. } in &mut drives {
            let image = path.with_extension("img");
            if image.exists() {
                *path = fs::read_link(&path).unwrap_or(image);
            }
        }
        self.drives = drives;
    }

    /// The folder that holds its notes, and nothing else.
    pub fn notes_folder(&self) -> Option<&Path> {
        self.notes.first()?.parent()
    }
}

/// A gateway that runs alone is a process and nothing more.
pub type Gateway = Process;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Process {
    pub name: String,
    /// `None` if it was not running when the manifest was last written.
    pub pid: Option<i32>,
    /// When the process started, in clock ticks since boot. This distinguishes it from a later process with
    /// the same id.
    pub(crate) started: Option<u64>,
    /// It listens on this address, and connects from it.
    pub address: Ipv4Addr,
    /// Where it serves NBD.
    pub socket: PathBuf,
    /// The URL of its metrics.
    pub metrics: String,
    /// The argument list that starts it.
    pub command: Vec<String>,
    pub log: PathBuf,
}

impl Manifest {
    pub fn node(&self, name: &str) -> Option<&Node> {
        self.nodes.iter().find(|node| node.process.name == name)
    }

    pub fn process(&self, name: &str) -> Option<&Process> {
        self.processes_and_keeper().find(|process| process.name == name)
    }

    /// `g1`, or `n1` if no gateway runs alone.
    pub fn first_gateway(&self) -> &Process {
        self.gateways.first().unwrap_or(&self.nodes[0].process)
    }

    /// The nodes, then the gateways.
    pub fn processes(&self) -> impl Iterator<Item = &Process> {
        self.nodes.iter().map(|node| &node.process).chain(&self.gateways)
    }

    pub fn processes_and_keeper(&self) -> impl Iterator<Item = &Process> {
        self.processes().chain(&self.keeper)
    }

    /// The keeper too.
    pub(crate) fn processes_mut(&mut self) -> impl Iterator<Item = &mut Process> {
        self.nodes.iter_mut().map(|node| &mut node.process).chain(&mut self.gateways).chain(&mut self.keeper)
    }

    /// The names of the nodes, then of the gateways.
    pub fn names(&self) -> Vec<String> {
        self.processes().map(|process| process.name.clone()).collect()
    }

    pub(crate) fn names_and_keeper(&self) -> Vec<String> {
        self.processes_and_keeper().map(|process| process.name.clone()).collect()
    }

    /// The names of a zone's nodes.
    pub fn zone(&self, zone: &str) -> Vec<String> {
        self.nodes.iter().filter(|node| node.zone == zone).map(|node| node.process.name.clone()).collect()
    }

    pub(crate) fn path(dir: &Path) -> PathBuf {
        dir.join("cluster.json")
    }

    pub(crate) fn load(dir: &Path) -> Result<Self, Error> {
        let path = Self::path(dir);
        let json = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                return Err(Error::NoCluster(dir.to_owned()));
            }
            json => json.map_err(cannot("read", &path))?,
        };
        let manifest: Self = serde_json::from_slice(&json).map_err(cannot("understand", &path))?;
        // The manifest holds absolute paths. A copy of the folder would otherwise signal the original's
        // processes, and wipe the original's data.
        if manifest.nodes.first().is_none_or(|node| !node.data.starts_with(dir)) {
            return Err(Error::Moved(dir.to_owned()));
        }
        Ok(manifest)
    }

    /// The caller holds the folder's lock.
    pub(crate) fn save(&self, dir: &Path) -> Result<(), Error> {
        let (draft, path) = (dir.join("cluster.json.new"), Self::path(dir));
        let json = serde_json::to_string_pretty(self).map_err(cannot("write", &path))?;
        fs::write(&draft, json + "\n").map_err(cannot("write", &draft))?;
        fs::rename(&draft, &path).map_err(cannot("replace", &path))
    }
}

impl Process {
    /// Where an NBD client opens a disk through this process.
    pub fn uri(&self, disk: &str) -> String {
        nbd_uri(&self.socket, disk)
    }
}
