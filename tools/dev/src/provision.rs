//! Writes what each process needs before its first start: a folder, a configuration and a credential.

use std::fs::{self, DirBuilder};
use std::net::Ipv4Addr;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::error::cannot;
use crate::subnet::Subnet;
use crate::{Error, Manifest, Node, Process};

const METRICS_PORT: u16 = 7401;
/// The kernel's limit on the path of a unix socket.
const SOCKET_PATH_BYTES: usize = 107;

/// The shape of a new cluster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Options {
    pub nodes: usize,
    pub zones: usize,
    pub gateways: usize,
    pub grace: Duration,
    pub lease: Duration,
    /// Of each node. Its files are sparse.
    pub capacity_bytes: u64,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            nodes: 6,
            zones: 3,
            gateways: 1,
            grace: Duration::from_secs(600),
            lease: Duration::from_secs(5),
            capacity_bytes: 256 << 30,
        }
    }
}

impl Options {
    /// The first nodes fill the zones in consecutive groups; later ones go round them.
    fn zone_of(&self, number: usize) -> String {
        let index = number - 1;
        let zone = match index.checked_sub(self.nodes) {
            None => index * self.zones / self.nodes,
            Some(later) => later % self.zones,
        };
        format!("z{}", zone + 1)
    }
}

pub(crate) fn cluster(
    dir: &Path,
    program: &Path,
    subnet: Subnet,
    options: &Options,
) -> Result<Manifest, Error> {
    if options.zones < 3 || options.nodes < options.zones {
        return Err(Error::TooSmall { nodes: options.nodes, zones: options.zones });
    }
    let site = Site { dir, program, subnet, options };
    Ok(Manifest {
        nodes: (1..=options.nodes).map(|number| site.node(number)).collect::<Result<_, _>>()?,
        gateways: (1..=options.gateways).map(|number| site.gateway(number)).collect::<Result<_, _>>()?,
        options: options.clone(),
    })
}

/// Adds nodes to the manifest, and returns their names.
pub(crate) fn nodes(dir: &Path, manifest: &mut Manifest, count: usize) -> Result<Vec<String>, Error> {
    let first = &manifest.nodes[0].process;
    let (program, subnet) = (Path::new(&first.command[0]), Subnet::containing(first.address));
    let site = Site { dir, program, subnet, options: &manifest.options };
    let numbers = (manifest.nodes.len() + 1..).take(count);
    let added: Vec<Node> = numbers.map(|number| site.node(number)).collect::<Result<_, _>>()?;
    let names = added.iter().map(|node| node.process.name.clone()).collect();
    manifest.nodes.extend(added);
    Ok(names)
}

struct Site<'a> {
    dir: &'a Path,
    program: &'a Path,
    subnet: Subnet,
    options: &'a Options,
}

impl Site<'_> {
    fn node(&self, number: usize) -> Result<Node, Error> {
        let process = self.process("node", format!("n{number}"), self.subnet.node(number)?)?;
        let data = self.dir.join(&process.name).join("data");
        Ok(Node { process, zone: self.options.zone_of(number), data })
    }

    fn gateway(&self, number: usize) -> Result<Process, Error> {
        self.process("gateway", format!("g{number}"), self.subnet.gateway(number)?)
    }

    fn process(&self, role: &str, name: String, address: Ipv4Addr) -> Result<Process, Error> {
        let folder = self.dir.join(&name);
        fs::create_dir_all(&folder).map_err(cannot("create", &folder))?;
        let config = folder.join(format!("{role}.toml"));
        let command = [&self.program.to_string_lossy(), role, "run", "--config", &config.to_string_lossy()];
        let mut socket = folder.join("nbd.sock");
        if socket.as_os_str().len() > SOCKET_PATH_BYTES {
            socket = short_folder(self.dir).join(format!("{name}.sock"));
        }
        Ok(Process {
            name,
            pid: None,
            started: None,
            address,
            socket,
            metrics: format!("http://{address}:{METRICS_PORT}/metrics"),
            command: command.map(str::to_owned).into(),
            log: folder.join("log"),
        })
    }
}

/// Where sockets go when the cluster's own folder has too long a path for them.
fn short_folder(dir: &Path) -> PathBuf {
    format!("/tmp/paddock-{:016x}", xxh3_64(dir.as_os_str().as_encoded_bytes())).into()
}

pub(crate) fn socket_folder(process: &Process) -> Result<(), Error> {
    let folder = process.socket.parent().expect("a socket's path is absolute");
    DirBuilder::new().recursive(true).mode(0o700).create(folder).map_err(cannot("create", folder))
}

/// Removes what stopped processes have left, outside the cluster's folder above all.
pub(crate) fn remove_sockets(dir: &Path, manifest: &Manifest) {
    // Most of these are gone already, or never were.
    for process in manifest.processes() {
        let _ = fs::remove_file(&process.socket);
    }
    let _ = fs::remove_dir(short_folder(dir));
}
