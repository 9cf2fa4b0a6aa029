//! Paddock with its defaults, as a development cluster, driven by the commands an operator would use.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::ErrorKind;
use std::ops::Range;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use paddock_admin_types::{NewDisk, Node, NodeState};
use paddock_dev::{Cluster, Options, Process};
use paddock_load::Uri;
use serde::Deserialize;

use super::loop_device::LoopDevice;
use super::{
    Action, Block, Copied, Environment, LARGE_DISK_BYTES, Member, OBJECT_BYTES, Program, Replicated, Role,
    Shape, System, disk_name, in_parallel, process, zero_large_disk,
};
use crate::error::cannot;
use crate::fio::Disks;
use crate::native::Address;
use crate::slow_drives::SlowDrives;
use crate::{Error, interrupt};

/// Objects this far apart share a slot, within each [`STRIPE_SET_BYTES`] of a disk.
const STRIPE_BYTES: u64 = 16 * OBJECT_BYTES;
const STRIPE_SET_BYTES: u64 = 64 << 30;

pub(crate) struct Paddock {
    cluster: Cluster,
    program: PathBuf,
    shape: Shape,
    /// Only for a build whose development clusters have no loop devices of their own.
    devices: Vec<LoopDevice>,
    pub(crate) slow_drives: Option<Arc<SlowDrives>>,
}

#[derive(Deserialize)]
struct Status {
    voters: Vec<VoterStatus>,
    nodes: NodeCounts,
}

#[derive(Deserialize)]
struct VoterStatus {
    node: String,
    state: String,
}

#[derive(Deserialize)]
struct NodeCounts {
    up: usize,
    out: usize,
}

#[derive(Deserialize)]
struct Location {
    replicas: Vec<String>,
}

impl Paddock {
    pub(crate) fn up(dir: &Path, environment: &Environment, shape: Shape) -> Result<Self, Error> {
        let Shape { nodes, zones, gateways, .. } = shape;
        let (program, options) = (environment.program()?, environment.options(nodes, zones, gateways));
        if program != Program::sibling()? {
            return Self::up_another_build(dir, environment, shape, &options);
        }
        let (cluster, slow_drives) = environment.launch(dir, &options)?;
        cluster.await_service()?;
        Ok(Self { cluster, program, shape, devices: Vec::new(), slow_drives })
    }

    /// Another build may understand neither this build's files nor its API. So that build founds the cluster
    /// itself, and its own `paddock wait` says when the cluster serves.
    fn up_another_build(
        dir: &Path,
        environment: &Environment,
        shape: Shape,
        options: &Options,
    ) -> Result<Self, Error> {
        let program = environment.program()?;
        let Options { nodes, zones, gateways, drives, capacity_bytes, on_loop_devices, .. } = options;
        // An earlier build may not know these options.
        let drives = if drives.get() > 1 { format!(" --drives {drives}") } else { String::new() };
        let dev =
            |line: &str| process::run(Command::new(&program).args(line.split(' ')).arg("--dir").arg(dir));
        let knows_loops = String::from_utf8_lossy(&dev("dev up --help")?).contains("--loop");
        let devices = if *on_loop_devices && knows_loops { " --loop" } else { "" };
        let founded = dev(&format!(
            "dev up --detach --nodes {nodes} --zones {zones} --gateways {gateways} \
             --capacity {capacity_bytes}{drives}{devices}"
        ));
        // Detached processes would be scheduled differently, and outlive an interrupted benchmark.
        founded.and(dev("dev down"))?;
        let (cluster, slow_drives) = environment.launch(dir, options)?;
        let mut paddock = Self { cluster, program, shape, devices: Vec::new(), slow_drives };
        paddock.settle()?;
        if *on_loop_devices && !knows_loops {
            paddock.move_to_loop_devices(*capacity_bytes)?;
        }
        paddock.await_gateways().map(|()| paddock)
    }

    fn await_gateways(&self) -> Result<(), Error> {
        let gateways = self.cluster.manifest()?.gateways;
        let listens = |gateway: &Process| UnixStream::connect(&gateway.socket).is_ok();
        interrupt::until("the gateways listen", || Ok(gateways.iter().all(listens)))
    }

    /// Replaces each store of a cluster that is still empty.
    fn move_to_loop_devices(&mut self, bytes: u64) -> Result<(), Error> {
        for node in self.cluster.manifest()?.nodes {
            let Process { name, command, .. } = node.process;
            let device = LoopDevice::on_new_image(&node.data.with_extension("img"), bytes)?;
            self.cluster.stop(&[&name])?;
            let mut replace = self.command("node replace-drive --force --yes --device");
            process::run(replace.arg(&device.path).arg("--file").args(command.last()))?;
            self.devices.push(device);
            self.cluster.start(&[&name])?;
            self.settle()?;
        }
        Ok(())
    }

    pub(crate) fn loop_devices(&self) -> Result<Vec<PathBuf>, Error> {
        let drives = self.cluster.manifest()?.nodes.into_iter().flat_map(|node| node.drives);
        let paths = drives.map(|it| it.path).chain(self.devices.iter().map(|it| it.path.clone()));
        let loops = BTreeSet::from_iter(paths.filter(|path| path.to_string_lossy().starts_with("/dev/loop")));
        Ok(Vec::from_iter(loops))
    }

    /// Adds idle disks with this many objects in all, which have only a stamp.
    pub(crate) fn add_objects(&self, objects: u64) -> Result<(), Error> {
        let disks =
            usize::try_from(objects.div_ceil(LARGE_DISK_BYTES / OBJECT_BYTES)).expect("they fit in memory");
        let uris = self.create(self.shape.disks..self.shape.disks + disks, LARGE_DISK_BYTES)?;
        in_parallel(&uris, zero_large_disk).map(drop)
    }

    fn create(&self, numbers: Range<usize>, bytes: u64) -> Result<Vec<Uri>, Error> {
        let names: Vec<_> = numbers.map(disk_name).collect();
        in_parallel(&names, |name| self.run(&format!("disk create {name} {bytes}")))?;
        let gateways = self.cluster.manifest()?.gateways;
        Ok(gateways
            .iter()
            .cycle()
            .zip(names)
            .map(|(gateway, name)| Uri::unix(&gateway.socket, name))
            .collect())
    }

    /// For more disks than a command each would create in good time.
    pub(crate) fn create_in_batches(&self, numbers: Range<usize>, bytes: u64) -> Result<(), Error> {
        let disks = Vec::from_iter(numbers.map(|number| NewDisk::new(disk_name(number), bytes)));
        Ok(self.admin()?.create_disks(&disks)?)
    }

    pub(crate) fn gateway_sockets(&self) -> Result<Vec<PathBuf>, Error> {
        Ok(self.cluster.manifest()?.gateways.into_iter().map(|gateway| gateway.socket).collect())
    }

    pub(crate) fn cluster(&self) -> &Cluster {
        &self.cluster
    }

    pub(crate) fn leader(&self) -> Result<Member, Error> {
        let leader = self
            .status()?
            .voters
            .into_iter()
            .find(|status| status.state == "leading")
            .map(|status| status.node);
        self.members()?
            .into_iter()
            .find(|member| Some(&member.name) == leader.as_ref())
            .ok_or(Error::NoLeader)
    }

    /// Restarts each gateway with so many threads.
    pub(crate) fn set_workers(&self, workers: u16) -> Result<(), Error> {
        self.reconfigure_gateways(|_| format!("workers = {workers}"))
    }

    /// Restarts each gateway with a folder for vhost-user-blk's sockets.
    pub(crate) fn offer_vhost(&self) -> Result<(), Error> {
        self.reconfigure_gateways(|name| format!("vhost_folder = '{}'", self.vhost_folder(name).display()))
    }

    /// Has the gateway make the export's socket. It must [offer](Self::offer_vhost) those.
    pub(crate) fn vhost_socket(&self, gateway: &str, export: &str) -> Result<PathBuf, Error> {
        let socket = self.vhost_folder(gateway).join(export);
        match fs::File::create_new(&socket).map(drop) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(cannot("create", &socket)(error)),
            _ => interrupt::until("the file has become a socket", || Ok(!socket.is_file())).map(|()| socket),
        }
    }

    pub(crate) fn create_vhost_disks(&mut self) -> Result<Disks, Error> {
        self.offer_vhost()?;
        self.create_disks()?;
        let socket =
            |disk| self.vhost_socket(&format!("g{}", disk % self.shape.gateways + 1), &disk_name(disk));
        let addresses = (0..self.shape.disks).map(|disk| socket(disk).map(Address::Vhost));
        Ok(Disks::Native { addresses: addresses.collect::<Result<_, _>>()?, bytes: self.shape.disk_bytes })
    }

    fn vhost_folder(&self, gateway: &str) -> PathBuf {
        self.cluster.dir().join(format!("{gateway}.v"))
    }

    fn reconfigure_gateways(&self, line_for: impl Fn(&str) -> String) -> Result<(), Error> {
        for Process { name, command, .. } in self.cluster.manifest()?.gateways {
            let path = Path::new(command.last().expect("a gateway's command ends with its configuration"));
            let config = fs::read_to_string(path).map_err(cannot("read", path))?;
            let config = config.replace("[nbd]\n", &format!("[nbd]\n{}\n", line_for(&name)));
            fs::write(path, config).map_err(cannot("write", path))?;
            self.cluster.stop(&[&name])?;
            self.cluster.start(&[&name])?;
        }
        self.await_gateways()?;
        self.settle()
    }

    /// Returns once they are all members.
    pub(crate) fn add(&self, nodes: usize) -> Result<(), Error> {
        let goal = self.status()?.nodes.up + nodes;
        self.cluster.add(nodes)?;
        interrupt::until("the new nodes have joined", || Ok(self.status()?.nodes.up >= goal))
    }

    /// Kills a node, and returns once the cluster has given it up.
    pub(crate) fn lose(&self, node: &Member) -> Result<(), Error> {
        let out = self.status()?.nodes.out;
        self.run(&format!("recovery grace {}ms", Options::default().lease.as_millis()))?;
        self.cluster.kill(&[&node.name])?;
        interrupt::until("the lost node is Out", || Ok(self.status()?.nodes.out > out))?;
        self.run(&format!("recovery grace {}s", Options::default().grace.as_secs()))
    }

    /// Reboots every node, wave by wave.
    pub(crate) fn roll(&self) -> Result<(), Error> {
        let reboot = r#""$PADDOCK" dev stop --dir "$DIR" {} && "$PADDOCK" dev start --dir "$DIR" {}"#;
        let mut command = self.command("maintenance roll --exec");
        command.arg(reboot).env("PADDOCK", &self.program).env("DIR", self.cluster.dir());
        process::run(&mut command).map(drop)
    }

    /// How many reads of snapshots each node has served since it started.
    pub(crate) fn snapshot_reads_served(&self) -> Result<Vec<u64>, Error> {
        let nodes = self.cluster.manifest()?.nodes;
        nodes
            .iter()
            .map(|node| gauge(&node.process.metrics, "paddock_replica_snapshot_reads_total"))
            .collect()
    }

    /// How many writes the running nodes have stored since they started.
    pub(crate) fn writes_stored(&self) -> Result<u64, Error> {
        let running = self.cluster.manifest()?.nodes.into_iter().filter(|node| node.process.pid.is_some());
        running.map(|node| gauge(&node.process.metrics, "paddock_replica_writes_total")).sum()
    }

    pub(crate) fn replicas_of_first_block(&self) -> Result<Vec<String>, Error> {
        self.locate(Block { disk: 0, offset: 0 })
    }

    pub(crate) fn await_rejoin(&self, nodes: &[Member]) -> Result<(), Error> {
        self.await_state("the nodes have rejoined", nodes, &[NodeState::CatchingUp, NodeState::Up])
    }

    pub(crate) fn await_catch_up(&self, nodes: &[Member]) -> Result<(), Error> {
        self.await_state("the nodes have caught up", nodes, &[NodeState::Up])
    }

    /// Returns false after `limit`. Unlike [`Replicated::settle`] it waits for no heartbeats, so it can time a recovery, but
    /// the cluster must have noticed the fault.
    pub(crate) fn await_three_copies(&self, limit: Duration) -> Result<bool, Error> {
        let client = self.cluster.client()?;
        // A status adds an entry to the log, so it is not asked for until the nodes are up.
        let are_up =
            || client.nodes_as_last_known().is_ok_and(|all| all.iter().all(|it| it.state == NodeState::Up));
        let is_whole = || client.status().is_ok_and(|it| it.slots.degraded + it.slots.moving == 0);
        interrupt::within(limit, || Ok(are_up() && is_whole()))
    }

    fn await_state(&self, what: &'static str, nodes: &[Member], states: &[NodeState]) -> Result<(), Error> {
        let client = self.cluster.client()?;
        let is_awaited =
            |it: &Node| !states.contains(&it.state) && nodes.iter().any(|node| node.name == it.name);
        interrupt::until(what, || Ok(client.nodes().is_ok_and(|all| !all.iter().any(is_awaited))))
    }

    fn locate(&self, Block { disk, offset }: Block) -> Result<Vec<String>, Error> {
        let line = format!("--json disk locate {} {offset}", disk_name(disk));
        process::json(&mut self.command(&line)).map(|Location { replicas }| replicas)
    }

    fn status(&self) -> Result<Status, Error> {
        process::json(&mut self.command("--json status"))
    }

    pub(crate) fn run(&self, line: &str) -> Result<(), Error> {
        process::run(&mut self.command(line)).map(drop)
    }

    pub(crate) fn output(&self, line: &str) -> Result<String, Error> {
        Ok(String::from_utf8_lossy(&process::run(&mut self.command(line))?).into_owned())
    }

    pub(crate) fn json<T: serde::de::DeserializeOwned>(&self, line: &str) -> Result<T, Error> {
        process::json(&mut self.command(line))
    }

    pub(crate) fn admin(&self) -> Result<paddock_admin_client::Client, Error> {
        Ok(paddock_admin_client::Client::open(&self.cluster.admin_config())?)
    }

    /// Runs a line of shell in the cluster's folder, in which `paddock` is aimed at the cluster.
    pub(crate) fn shell(&self, line: &str) -> Result<(), Error> {
        let mut bash = Command::new("bash");
        bash.args(["-eo", "pipefail", "-c", &format!(r#"paddock() {{ "$0" "$@"; }}; {line}"#)])
            .arg(&self.program);
        process::run(bash.current_dir(self.cluster.dir()).env("PADDOCK_CONFIG", self.cluster.admin_config()))
            .map(drop)
    }

    pub(crate) fn command(&self, line: &str) -> Command {
        let mut command = Command::new(&self.program);
        command.args(line.split(' ')).env("PADDOCK_CONFIG", self.cluster.admin_config());
        command
    }
}

impl System for Paddock {
    fn create_disks(&mut self) -> Result<Vec<Uri>, Error> {
        self.create(0..self.shape.disks, self.shape.disk_bytes)
    }

    fn members(&self) -> Result<Vec<Member>, Error> {
        let manifest = self.cluster.manifest()?;
        let member =
            |Process { name, pid, address, .. }, role| Some(Member { name, pid: pid?, address, role });
        let nodes =
            manifest.nodes.into_iter().map(|node| member(node.process, Role::Node { zone: node.zone }));
        let gateways = manifest.gateways.into_iter().map(|gateway| member(gateway, Role::Gateway));
        Ok(nodes.chain(gateways).flatten().collect())
    }
}

impl Replicated for Paddock {
    fn apply(&self, action: Action, members: &[Member]) -> Result<(), Error> {
        let names: Vec<_> = members.iter().map(|member| &member.name).collect();
        Ok(match action {
            Action::Stop => self.cluster.stop(&names),
            Action::Kill => self.cluster.kill(&names),
            Action::Start => self.cluster.start(&names),
            Action::Pause => self.cluster.pause(&names),
            Action::Resume => self.cluster.resume(&names),
        }?)
    }

    fn settle(&self) -> Result<(), Error> {
        self.run(&format!("wait --timeout {}s", interrupt::CLUSTER_TIMEOUT.as_secs()))
    }

    fn copied(&self) -> Result<BTreeMap<i32, Copied>, Error> {
        let nodes = self.cluster.manifest()?.nodes.into_iter().map(|node| node.process);
        nodes
            .filter_map(|node| Some((node.pid?, node.metrics)))
            .map(|(pid, url)| Ok((pid, scrape(url)?)))
            .collect()
    }

    fn copies_on(&self, nodes: &[Member], blocks: &BTreeSet<Block>) -> Result<u64, Error> {
        let mut by_slot = BTreeMap::<Block, u64>::new();
        for &Block { disk, offset } in blocks {
            let first_in_slot =
                offset - offset % STRIPE_SET_BYTES + offset % STRIPE_BYTES - offset % OBJECT_BYTES;
            *by_slot.entry(Block { disk, offset: first_in_slot }).or_default() += 1;
        }
        let copies = in_parallel(&Vec::from_iter(by_slot), |&(block, blocks)| {
            let replicas = self.locate(block)?;
            Ok(blocks * nodes.iter().filter(|node| replicas.contains(&node.name)).count() as u64)
        })?;
        Ok(copies.iter().sum())
    }

    fn as_paddock(&self) -> Option<&Paddock> {
        Some(self)
    }
}

pub(crate) fn scrape(url: String) -> Result<Copied, Error> {
    let page = metrics(&url)?;
    let received =
        |reason| value(&page, &format!(r#"paddock_resync_received_bytes_total{{reason="{reason}"}}"#));
    Ok(Copied { catch_up_bytes: received("catch_up") + received("repair"), moved_bytes: received("move") })
}

pub(crate) fn gauge(url: &str, name: &str) -> Result<u64, Error> {
    Ok(value(&metrics(url)?, name))
}

fn metrics(url: &str) -> Result<String, Error> {
    let page = minreq::get(url).with_timeout(30).send();
    let page = page.map_err(|source| Error::Metrics { url: url.to_owned(), source })?;
    Ok(String::from_utf8_lossy(page.as_bytes()).into_owned())
}

fn value(page: &str, name: &str) -> u64 {
    let value = page.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok());
    value.unwrap_or_else(|| panic!("every node counts {name}"))
}
