//! Ceph RBD from Debian's packages: a monitor, a manager, BlueStore OSDs on files, and a qemu-nbd a disk.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Read};
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use paddock_load::{Client, Uri};
use rustix::process::Signal;
use serde_json::Value;
use uuid::Uuid;

use super::process::{self, Daemon};
use super::{Action, Block, Copied, Member, Replicated, Role, Shape, System, disk_name, in_parallel};
use crate::error::{Error, cannot};
use crate::interrupt;

const VERBOSE_SUBSYSTEMS: &str = "asok auth bdev bluefs bluestore buffer client context crush filer finisher heartbeatmap \
    journal lockdep mgrc monc ms objclass objecter optracker osd perfcounter rados rbd rocksdb throttle timer tp";

pub(crate) struct Ceph {
    dir: PathBuf,
    shape: Shape,
    /// The OSDs have the addresses after this one.
    monitor: Ipv4Addr,
    daemons: Mutex<BTreeMap<String, Daemon>>,
}

impl Ceph {
    pub(crate) fn up(dir: &Path, shape: Shape) -> Result<Self, Error> {
        // Development clusters of Paddock keep out of 127.255/16.
        let monitor = Ipv4Addr::new(127, 255, rand::random_range(0..250), 1);
        let ceph = Self { dir: dir.to_owned(), shape, monitor, daemons: Mutex::default() };
        ceph.start_monitor()?;
        // `noout` is what an operator sets before a reboot.
        in_parallel(&["noout", "noscrub", "nodeep-scrub"], |flag| ceph.run(&format!("ceph osd set {flag}")))?;
        ceph.run("ceph config set mgr mgr/devicehealth/enable_monitoring false --force")?;
        ceph.make_folder("mgr.a")?;
        ceph.launch("mgr.a")?;
        in_parallel(&Vec::from_iter(0..shape.nodes), |&osd| ceph.add_osd(osd))?;
        // Ceph's guide asks for a power of two that gives each OSD about 100 placement groups.
        let groups = (shape.nodes * 100 / 3 + 1).next_power_of_two() / 2;
        ceph.run(&format!("ceph osd pool create rbd {groups} {groups}"))?;
        ceph.run("ceph osd pool application enable rbd rbd")?;
        ceph.settle()?;
        Ok(ceph)
    }

    fn start_monitor(&self) -> Result<(), Error> {
        let quiet: Vec<_> =
            VERBOSE_SUBSYSTEMS.split_whitespace().map(|part| format!("debug_{part} = 0/0")).collect();
        let mut config = include_str!("ceph.conf")
            .replace("@FSID@", &Uuid::new_v4().to_string())
            .replace("@MONITOR@", &self.monitor.to_string())
            .replace("@DIR@", &self.dir.to_string_lossy())
            .replace("@OSD_BYTES@", &self.osd_bytes().to_string())
            .replace("@QUIET@", &quiet.join("\n"));
        for osd in 0..self.shape.nodes {
            let (address, zone) = (self.address_of(osd), self.zone_of(osd));
            config += &format!("\n[osd.{osd}]\npublic_addr = {address}\ncluster_addr = {address}\n");
            // The default rule puts each copy on another host, so a host stands for a zone.
            config += &format!("crush_location = root=default host={zone}\n");
        }
        let path = self.dir.join("ceph.conf");
        fs::write(&path, config).map_err(cannot("write", &path))?;
        self.make_folder("mon.a")?;
        self.run("ceph-mon --id a --mkfs")?;
        self.launch("mon.a")
    }

    fn add_osd(&self, osd: usize) -> Result<(), Error> {
        let (name, uuid) = (format!("osd.{osd}"), Uuid::new_v4());
        // Written out, so that Ceph never waits for the file system to allocate.
        let path = self.make_folder(&name)?.join("block");
        let write_out = |file: File| {
            let mut writer = io::BufWriter::with_capacity(4 << 20, file);
            io::copy(&mut io::repeat(0).take(self.osd_bytes()), &mut writer)?;
            writer.into_inner()?.sync_all()
        };
        File::create(&path).and_then(write_out).map_err(cannot("write", &path))?;
        self.run(&format!("ceph osd new {uuid} {osd}"))?;
        self.run(&format!("ceph-osd --id {osd} --mkfs --osd-uuid {uuid}"))?;
        self.launch(&name)
    }

    /// Enough for its share of three copies, for an uneven spread, and for its own database.
    fn osd_bytes(&self) -> u64 {
        let Shape { disks, disk_bytes, nodes, .. } = self.shape;
        (3 * disks as u64 * disk_bytes / nodes as u64 * 3 / 2 + (1 << 30)).next_multiple_of(4 << 20)
    }

    fn address_of(&self, osd: usize) -> Ipv4Addr {
        Ipv4Addr::from_bits(self.monitor.to_bits() + 1 + u32::try_from(osd).expect("a few OSDs"))
    }

    fn zone_of(&self, osd: usize) -> String {
        format!("z{}", osd * self.shape.zones / self.shape.nodes + 1)
    }

    fn launch(&self, name: &str) -> Result<(), Error> {
        let (kind, id) = name.split_once('.').expect("Ceph's names are KIND.ID");
        self.supervise(name, &mut self.command(&format!("ceph-{kind} --foreground --id {id}")))
    }

    fn supervise(&self, name: &str, command: &mut Command) -> Result<(), Error> {
        let daemon = Daemon::launch(command, &self.dir.join(format!("{name}.output.log")))?;
        self.daemons().insert(name.to_owned(), daemon);
        Ok(())
    }

    fn export(&self, disk: &str) -> Result<Uri, Error> {
        self.run(&format!("rbd create {disk} --size {}B", self.shape.disk_bytes))?;
        let (socket, image) = (
            self.dir.join(format!("{disk}.sock")),
            format!("rbd:rbd/{disk}:conf={}", self.dir.join("ceph.conf").display()),
        );
        // A qemu-nbd that cannot open it, for lack of QEMU's Ceph driver, would only be waited for.
        process::run(self.command("qemu-img info -f raw").arg(&image))?;
        let mut qemu_nbd =
            self.command("qemu-nbd --persistent --shared=0 --format=raw --cache=none --socket");
        qemu_nbd.arg(&socket).arg(image);
        self.supervise(disk, &mut qemu_nbd)?;
        let uri = Uri::unix(socket, "");
        interrupt::until("qemu-nbd serves", || Ok(Client::open(&uri, Duration::from_secs(10)).is_ok()))?;
        Ok(uri)
    }

    fn is_settled(&self) -> Result<bool, Error> {
        let status: Value = process::json(&mut self.command("ceph status --format=json"))?;
        let groups = &status["pgmap"]["pgs_by_state"];
        if status["osdmap"]["num_up_osds"] != self.shape.nodes || groups[0]["state_name"] != "active+clean" {
            return Ok(false);
        }
        Ok(groups[1].is_null())
    }

    fn make_folder(&self, name: &str) -> Result<PathBuf, Error> {
        let path = self.dir.join(name);
        fs::create_dir(&path).map_err(cannot("create", &path))?;
        Ok(path)
    }

    fn run(&self, line: &str) -> Result<(), Error> {
        process::run(&mut self.command(line)).map(drop)
    }

    fn command(&self, line: &str) -> Command {
        let mut words = line.split(' ');
        let mut command = Command::new(words.next().expect("splitting yields a word"));
        command.args(words).env("CEPH_CONF", self.dir.join("ceph.conf"));
        command
    }

    fn daemons(&self) -> MutexGuard<'_, BTreeMap<String, Daemon>> {
        self.daemons.lock().expect("no command's thread panics")
    }
}

impl System for Ceph {
    fn create_disks(&mut self) -> Result<Vec<Uri>, Error> {
        in_parallel(&Vec::from_iter((0..self.shape.disks).map(disk_name)), |disk| self.export(disk))
    }

    fn members(&self) -> Result<Vec<Member>, Error> {
        let member = |(name, daemon): (&String, &Daemon)| {
            let (address, role) = match name.split_once('.') {
                Some(("osd", id)) => {
                    let osd = id.parse().expect("we numbered it");
                    (self.address_of(osd), Role::Node { zone: self.zone_of(osd) })
                }
                Some(_) => (self.monitor, Role::Monitor),
                None => (Ipv4Addr::LOCALHOST, Role::Gateway),
            };
            Member { name: name.clone(), pid: daemon.pid(), address, role }
        };
        Ok(self.daemons().iter().map(member).collect())
    }
}

impl Replicated for Ceph {
    fn apply(&self, action: Action, members: &[Member]) -> Result<(), Error> {
        let signal = match action {
            Action::Start => return members.iter().try_for_each(|member| self.launch(&member.name)),
            Action::Stop => Signal::TERM,
            Action::Kill => Signal::KILL,
            Action::Pause => Signal::STOP,
            Action::Resume => Signal::CONT,
        };
        let mut daemons = self.daemons();
        for member in members {
            daemons[&member.name].signal(signal)?;
        }
        if matches!(action, Action::Stop | Action::Kill) {
            for daemon in members.iter().filter_map(|member| daemons.remove(&member.name)) {
                daemon.await_exit()?;
            }
        }
        Ok(())
    }

    fn settle(&self) -> Result<(), Error> {
        // Each look starts a Python program, which must not take a core from the cluster.
        let look = || interrupt::sleep(Duration::from_millis(500)).and_then(|()| self.is_settled());
        interrupt::until("all placement groups are clean", look)
    }

    /// Ceph counts recovery at the sender.
    fn copied(&self) -> Result<BTreeMap<i32, Copied>, Error> {
        let mut osds = self.members()?;
        osds.retain(|member| matches!(member.role, Role::Node { .. }));
        let counted = in_parallel(&osds, |osd| {
            let mut ask = self.command("ceph --admin-daemon");
            ask.arg(self.dir.join(format!("{}.asok", osd.name))).args(["perf", "dump"]);
            let pushed = process::json::<Value>(&mut ask)?["osd"]["push_out_bytes"].as_u64();
            Ok((osd.pid, Copied { catch_up_bytes: pushed.expect("an OSD counts this"), moved_bytes: 0 }))
        })?;
        Ok(counted.into_iter().collect())
    }

    /// The expected share, which is exact for one zone of three.
    fn copies_on(&self, nodes: &[Member], blocks: &BTreeSet<Block>) -> Result<u64, Error> {
        Ok((3 * blocks.len() * nodes.len() / self.shape.nodes) as u64)
    }
}
