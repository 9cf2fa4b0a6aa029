//! Writes what each process needs before its first start: a folder, a configuration and a credential.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder};
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::num::{NonZeroU16, NonZeroUsize};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use paddock_admin_client::AdminConfig;
use paddock_credentials::{Authority, Credential, Role};
use paddock_daemon::{
    Config, DriveConfig, GatewayConfig, MetricsAddress, NodeConfig, node_key_of, notes, numbered_store_in,
};
use paddock_device::MIN_DEVICE_BYTES;
use paddock_membership::{ENCRYPTED_DRIVES, Format, Settings};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::error::cannot;
use crate::loop_device::LoopDevice;
use crate::subnet::Subnet;
use crate::{Error, Manifest, Node, Process};

const AUTHORITY: &str = "authority.pem";
const KEEPER: &str = "keeper";
const MAX_CONTACTS: usize = 9;
const PORT: u16 = 7400;
const METRICS_PORT: u16 = 7401;
/// Below 1024, since no service manager holds it while a gateway restarts.
const NVME_PORT: u16 = 420;
/// The kernel's limit on the path of a unix socket.
const MAX_SOCKET_PATH_BYTES: usize = 107;

/// The shape of a new cluster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Options {
    pub nodes: usize,
    pub zones: usize,
    pub gateways: usize,
    pub grace: Duration,
    pub hold: Duration,
    pub lease: Duration,
    /// See [`Settings::paced_as`].
    #[serde(default)]
    pub paced_as: u16,
    /// How many drives each node has.
    #[serde(default = "one_drive")]
    pub drives: NonZeroU16,
    /// The capacity of each drive. Its files are sparse.
    pub capacity_bytes: u64,
    // Off by default, because it needs root. It gives each store a block device, with direct I/O and real syncs, as in
    // production. Set it for benchmarks. The gain was not measured. See journal/dev-cluster.md.
    /// Puts each store on a loop device of that size.
    #[serde(default)]
    pub on_loop_devices: bool,
    // Off by default, because a new cluster should have the newest format. It lets one build stand for an older
    // release. Set it in a test of an upgrade. The gain was not measured. See journal/one-format.md.
    /// Makes every process claim to understand no later format than this, as those of an older release would.
    #[serde(default)]
    pub hold_format: Option<Format>,
    /// More programs that may open a disk by its plain name.
    #[serde(default)]
    pub direct_clients: Vec<String>,
}

/// Reads [`Options::drives`] from a command line.
pub fn parse_drives(text: &str) -> Result<NonZeroU16, String> {
    let count = text.parse().ok().filter(|count: &NonZeroU16| count.get() <= DriveConfig::MAX_NUMBER);
    count.ok_or(format!("give a number from 1 to {}", DriveConfig::MAX_NUMBER))
}

fn one_drive() -> NonZeroU16 {
    NonZeroU16::MIN
}

impl Default for Options {
    fn default() -> Self {
        Self {
            nodes: 6,
            zones: 3,
            gateways: 1,
            grace: Duration::from_secs(600),
            hold: Settings::default().hold,
            lease: Duration::from_secs(5),
            paced_as: 0,
            drives: one_drive(),
            capacity_bytes: 256 << 30,
            on_loop_devices: false,
            hold_format: None,
            direct_clients: Vec::new(),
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

    /// The numbers of the first `count` nodes, taking one from each zone in turn. A client that tries them in
    /// this order soon gets past a zone that is away.
    fn across_zones(&self, count: usize) -> Vec<usize> {
        let mut seen = BTreeMap::<String, usize>::new();
        let mut numbers: Vec<usize> = (1..=count).collect();
        numbers.sort_by_cached_key(|&number| {
            *seen.entry(self.zone_of(number)).and_modify(|seen| *seen += 1).or_default()
        });
        numbers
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
    // Fail before anything is written.
    subnet.node(options.nodes).and(subnet.gateway(options.gateways))?;
    let gives_keys = options.hold_format.is_none_or(|held| held >= ENCRYPTED_DRIVES.format());
    let provisioner =
        Provisioner { dir, program, subnet, options, authority: Authority::generate()?, gives_keys };
    let manifest = Manifest {
        nodes: (1..=options.nodes).map(|number| provisioner.node(number, None)).collect::<Result<_, _>>()?,
        gateways: (1..=options.gateways)
            .map(|number| provisioner.gateway(number))
            .collect::<Result<_, _>>()?,
        keeper: Some(provisioner.keeper()?),
        options: options.clone(),
    };
    let founder = &manifest.nodes[0];
    let settings = Settings {
        lease: options.lease,
        grace: options.grace,
        hold: options.hold,
        paced_as: options.paced_as,
        format: options.hold_format.unwrap_or(Format::NEWEST),
        ..Settings::default()
    };
    let credential = Credential::load(&provisioner.credential_path(Role::Node, &founder.process))?;
    let config = provisioner.node_config(1, founder);
    // An earlier attempt may have been interrupted before it saved the manifest.
    paddock_daemon::undo_init(&config)?;
    paddock_daemon::init(&credential, &config, settings)?;
    provisioner.authority.save(&dir.join(AUTHORITY))?;
    admin_config(&manifest).issue(&provisioner.authority, dir)?;
    Ok(manifest)
}

/// Adds nodes to the manifest, and returns their names.
pub(crate) fn nodes(
    dir: &Path,
    manifest: &mut Manifest,
    count: usize,
    pool: Option<&str>,
) -> Result<Vec<String>, Error> {
    let first = &manifest.nodes[0].process;
    let (program, subnet) = (Path::new(&first.command[0]), Subnet::containing(first.address));
    subnet.node(manifest.nodes.len().saturating_add(count))?;
    let authority = Authority::load(&dir.join(AUTHORITY))?;
    // The first node keeps the authority, and so has its key as soon as the cluster's format allows that.
    let folder = dir.join(&first.name);
    let gives_keys =
        Credential::load(&folder.join("node.pem")).is_ok_and(|it| node_key_of(&it, &folder).is_some());
    let provisioner = Provisioner { dir, program, subnet, options: &manifest.options, authority, gives_keys };
    let numbers = (manifest.nodes.len() + 1..).take(count);
    let added: Vec<Node> = numbers.map(|number| provisioner.node(number, pool)).collect::<Result<_, _>>()?;
    let names = added.iter().map(|node| node.process.name.clone()).collect();
    manifest.nodes.extend(added);
    let admin = AdminConfig::path_in(dir);
    admin_config(manifest).save(&admin).map_err(cannot("write", &admin))?;
    Ok(names)
}

/// Lists these programs at every gateway of an existing cluster, from its next start on.
pub(crate) fn list_clients(manifest: &mut Manifest, programs: &[String]) -> Result<(), Error> {
    for program in programs {
        if manifest.options.direct_clients.contains(program) {
            continue;
        }
        for process in manifest.processes() {
            let file = Path::new(process.command.last().expect("a command ends in its configuration"));
            let mut config = Config::load(file)?;
            config.nbd.direct_clients.push(program.clone());
            config.save(file)?;
        }
        manifest.options.direct_clients.push(program.clone());
    }
    Ok(())
}

/// Gives a cluster that has no keeper all that a new one gets: the keeper, NVMe portals, and drives that can be failed.
pub(crate) fn modernize(dir: &Path, manifest: &mut Manifest) -> Result<(), Error> {
    if manifest.keeper.is_some() {
        return Ok(());
    }
    let first = &manifest.nodes[0].process;
    let (program, subnet) = (Path::new(&first.command[0]), Subnet::containing(first.address));
    let authority = Authority::load(&dir.join(AUTHORITY))?;
    let provisioner =
        Provisioner { dir, program, subnet, options: &manifest.options, authority, gives_keys: false };
    for process in manifest.processes() {
        let file = Path::new(process.command.last().expect("a command ends in its configuration"));
        let mut config = Config::load(file)?;
        (config.nbd.keeper_socket, config.nbd.nvme) = (Some(provisioner.keeper_socket()), portal(process));
        config.node.iter_mut().for_each(|node| node.inject_faults = true);
        config.save(file)?;
    }
    manifest.keeper = Some(provisioner.keeper()?);
    let admin = AdminConfig::path_in(dir);
    admin_config(manifest).save(&admin).map_err(cannot("write", &admin))
}

fn admin_config(manifest: &Manifest) -> AdminConfig {
    let address =
        |number: usize| SocketAddr::from((manifest.nodes[number - 1].process.address, PORT)).to_string();
    let nodes = manifest.options.across_zones(manifest.nodes.len()).into_iter().map(address).collect();
    let node_credential = Path::new(&manifest.nodes[0].process.name).join("node.pem");
    let sockets =
        manifest.processes().map(|process| (process.name.clone(), process.socket.clone())).collect();
    AdminConfig {
        node_credential,
        sockets,
        portals: manifest.processes().filter_map(|it| Some((it.name.clone(), portal(it)?))).collect(),
        ..AdminConfig::new(nodes, manifest.first_gateway().socket.clone())
    }
}

/// Where a process serves NVMe/TCP, which it does only for root.
fn portal(process: &Process) -> Option<SocketAddrV4> {
    rustix::process::geteuid().is_root().then_some(SocketAddrV4::new(process.address, NVME_PORT))
}

struct Provisioner<'a> {
    dir: &'a Path,
    program: &'a Path,
    subnet: Subnet,
    options: &'a Options,
    authority: Authority,
    /// Whether new nodes encrypt their drives.
    gives_keys: bool,
}

impl Provisioner<'_> {
    fn node(&self, number: usize, pool: Option<&str>) -> Result<Node, Error> {
        let process = self.process(Role::Node, format!("n{number}"), self.subnet.node(number)?)?;
        let data = self.dir.join(&process.name).join("data");
        // Notes in the cluster's own folder go away with it.
        let memory = if notes::is_in_memory(self.dir) { self.dir } else { Path::new("/dev/shm") };
        let folder = notes::new_folder(memory, &process.name);
        let of_other_drives =
            (2..=self.options.drives.get()).map(|number| notes::path_for_drive(&folder, number));
        let notes = notes::paths(&folder).into_iter().chain(of_other_drives).collect();
        let (zone, pool) = (self.options.zone_of(number), pool.map(str::to_owned));
        let node = Node { process, zone, pool, data, drives: Vec::new(), notes };
        self.configure(Role::Node, &node.process, Some(self.node_config(number, &node)))?;
        Ok(node)
    }

    fn node_config(&self, number: usize, node: &Node) -> NodeConfig {
        let address = (node.process.address, PORT).into();
        let Options { drives, capacity_bytes, on_loop_devices, .. } = *self.options;
        let drive = |number: NonZeroU16| {
            if !on_loop_devices {
                return DriveConfig::new(number, numbered_store_in(&node.data, number.get()));
            }
            // With no capacity of its own, a drive grows with its device.
            DriveConfig {
                capacity_bytes: Some(capacity_bytes).filter(|&bytes| bytes < MIN_DEVICE_BYTES),
                ..DriveConfig::new(number, LoopDevice::of(node, number.get()).link)
            }
        };
        let is_listed = on_loop_devices || drives.get() > 1;
        NodeConfig {
            zone: Some(node.zone.clone()),
            pool: node.pool.clone(),
            authority: (number == 1).then(|| self.dir.join(AUTHORITY)),
            drives: (1..=drives.get()).filter_map(NonZeroU16::new).filter(|_| is_listed).map(drive).collect(),
            inject_faults: true,
            notes: node.notes_folder().map(Path::to_owned),
            ..NodeConfig::new(address, node.data.clone(), Some(capacity_bytes))
        }
    }

    fn gateway(&self, number: usize) -> Result<Process, Error> {
        let process = self.process(Role::Gateway, format!("g{number}"), self.subnet.gateway(number)?)?;
        self.configure(Role::Gateway, &process, None)?;
        Ok(process)
    }

    fn credential_path(&self, role: Role, process: &Process) -> PathBuf {
        self.dir.join(&process.name).join(format!("{role}.pem"))
    }

    fn configure(&self, role: Role, process: &Process, node: Option<NodeConfig>) -> Result<(), Error> {
        let credential = self.credential_path(role, process);
        let issued = self.authority.issue(role, &process.name)?;
        if self.gives_keys { issued } else { issued.without_node_key() }.save(&credential)?;
        let contact = |number| Ok(SocketAddr::from((self.subnet.node(number)?, PORT)));
        let contacts =
            self.options.across_zones(self.options.nodes).into_iter().take(MAX_CONTACTS).map(contact);
        // Hundreds of nodes may share this machine, and their own gateways are mostly idle.
        let workers = node.as_ref().map(|_| NonZeroUsize::MIN);
        let config = Config {
            credential,
            contacts: contacts.collect::<Result<_, Error>>()?,
            metrics: Some(MetricsAddress::Full((process.address, METRICS_PORT).into())),
            disk_metrics: false,
            source: Some(process.address.into()),
            hold_format: self.options.hold_format,
            node,
            nbd: GatewayConfig {
                socket: Some(process.socket.clone()),
                keeper_socket: Some(self.keeper_socket()),
                nvme: portal(process),
                workers,
                direct_clients: self.options.direct_clients.clone(),
                ..GatewayConfig::default()
            },
        };
        Ok(config.save(process.command.last().expect("a command ends in its configuration").as_ref())?)
    }

    fn process(&self, role: Role, name: String, address: Ipv4Addr) -> Result<Process, Error> {
        let folder = self.dir.join(&name);
        fs::create_dir_all(&folder).map_err(cannot("create", &folder))?;
        let config = folder.join(format!("{role}.toml"));
        let command = [&self.program.to_string_lossy(), role.name(), "run", &config.to_string_lossy()];
        let socket = self.socket(folder.join("nbd.sock"), &name);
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

    fn keeper(&self) -> Result<Process, Error> {
        let socket = self.keeper_socket();
        let command = [
            &self.program.to_string_lossy(),
            "gateway",
            "keep",
            "--without-systemd",
            &socket.to_string_lossy(),
        ];
        Ok(Process {
            name: KEEPER.to_owned(),
            pid: None,
            started: None,
            address: self.subnet.node(1)?,
            metrics: String::new(),
            command: command.map(str::to_owned).into(),
            log: self.dir.join("keeper.log"),
            socket,
        })
    }

    fn keeper_socket(&self) -> PathBuf {
        self.socket(self.dir.join("keeper.sock"), KEEPER)
    }

    /// `wanted`, unless that is too long for the socket of the process `name`.
    fn socket(&self, wanted: PathBuf, name: &str) -> PathBuf {
        let fits = wanted.as_os_str().len() <= MAX_SOCKET_PATH_BYTES;
        if fits { wanted } else { short_folder(self.dir).join(format!("{name}.sock")) }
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
pub(crate) fn remove_leftovers(dir: &Path, manifest: &Manifest) {
    manifest.nodes.iter().filter_map(Node::notes_folder).for_each(notes::remove);
    // Most of these are gone already, or never were.
    for process in manifest.processes_and_keeper() {
        let _ = fs::remove_file(&process.socket);
    }
    let _ = fs::remove_dir(short_folder(dir));
}
