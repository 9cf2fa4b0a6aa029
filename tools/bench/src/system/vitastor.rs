//! An installed Vitastor: etcd, a monitor, and OSDs with data checksums. Every write is durable on three copies, and
//! nothing is encrypted. fio reaches it through Vitastor's own engine, so there is no gateway.

use std::fs::{self, File};
use std::net::{Ipv4Addr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::fs::FallocateFlags;
use serde_json::{Map, Value, json};

use super::loop_device::LoopDevice;
use super::process::{self, Daemon};
use super::{Environment, Shape, disk_name};
use crate::error::{Error, cannot};
use crate::fio::Target;
use crate::interrupt;

const PLACEMENT_GROUPS: usize = 128;

pub(crate) struct Vitastor {
    /// The folder under which it is installed.
    prefix: PathBuf,
    dir: PathBuf,
    shape: Shape,
    etcd_url: String,
    daemons: Vec<Daemon>,
    devices: Vec<LoopDevice>,
}

impl Vitastor {
    pub(crate) fn up(
        prefix: &Path,
        dir: &Path,
        environment: &Environment,
        shape: Shape,
        needs_flushes: bool,
    ) -> Result<Self, Error> {
        let (prefix, dir, etcd_url) = (prefix.to_owned(), dir.to_owned(), free_url()?);
        let mut vitastor = Self { prefix, dir, shape, etcd_url, daemons: Vec::new(), devices: Vec::new() };
        vitastor.start_etcd()?;
        let mut monitor = Command::new("node");
        monitor.arg(vitastor.prefix.join("lib/vitastor/mon/mon-main.js"));
        vitastor.launch("monitor", monitor.arg("--config_path").arg(vitastor.config()))?;
        for osd in 1..=shape.nodes {
            vitastor.add_osd(osd, environment, needs_flushes)?;
        }
        vitastor.await_values("the OSDs are up", "osd/state/", shape.nodes, |it| it["state"] == "up")?;
        let pool = json!({
            "name": "disks", "scheme": "replicated", "failure_domain": "host",
            "pg_size": 3, "pg_minsize": 2, "pg_count": PLACEMENT_GROUPS,
        });
        vitastor.put("config/pools", &json!({ "1": pool }))?;
        let is_active = |group: &Value| group["state"] == json!(["active"]);
        vitastor.await_values("all placement groups are active", "pg/state/", PLACEMENT_GROUPS, is_active)?;
        Ok(vitastor)
    }

    pub(crate) fn create_disks(&self) -> Result<Vec<Target>, Error> {
        let engine = format!("lib/{}-linux-gnu/libfio_vitastor.so", std::env::consts::ARCH);
        let create = |name: String| {
            let mut create = Command::new(self.prefix.join("bin/vitastor-cli"));
            create.args(["create", "--size", &self.shape.disk_bytes.to_string(), &name]);
            process::run(create.arg("--config_path").arg(self.config()))?;
            Ok(Target(vec![
                format!("--ioengine={}", self.prefix.join(&engine).display()),
                format!("--conf={}", self.config().display()),
                format!("--image={name}"),
            ]))
        };
        (0..self.shape.disks).map(disk_name).map(create).collect()
    }

    pub(crate) fn pids(&self) -> Vec<i32> {
        self.daemons.iter().map(Daemon::pid).collect()
    }

    pub(crate) fn loop_devices(&self) -> Vec<PathBuf> {
        self.devices.iter().map(|device| device.path.clone()).collect()
    }

    fn start_etcd(&mut self) -> Result<(), Error> {
        let (url, peer) = (self.etcd_url.clone(), free_url()?);
        let config = json!({
            "etcd_address": url, "osd_network": "127.0.0.1/32", "use_rdma": false, "enable_prometheus": false,
        });
        fs::write(self.config(), config.to_string()).map_err(cannot("write", &self.config()))?;
        let options = format!(
            "--listen-client-urls {url} --advertise-client-urls {url} --listen-peer-urls {peer} \
             --initial-advertise-peer-urls {peer} --initial-cluster default={peer} --max-txn-ops 100000 --data-dir"
        );
        self.launch("etcd", Command::new("etcd").args(options.split(' ')).arg(self.dir.join("etcd")))?;
        self.put("config/global", &json!({ "immediate_commit": "all" }))?;
        // A host stands for a zone.
        let Shape { nodes, zones, .. } = self.shape;
        let hosts = (0..zones).map(|zone| (format!("z{zone}"), json!({ "level": "host" })));
        let osds = (0..nodes)
            .map(|osd| ((osd + 1).to_string(), json!({ "parent": format!("z{}", osd * zones / nodes) })));
        self.put("config/node_placement", &Map::from_iter(hosts.chain(osds)).into())
    }

    fn add_osd(&mut self, osd: usize, environment: &Environment, needs_flushes: bool) -> Result<(), Error> {
        let (mut path, bytes) = (self.dir.join(format!("osd{osd}.img")), environment.capacity_bytes);
        if environment.on_loop_devices {
            let device = LoopDevice::on_new_image(&path, bytes)?;
            path.clone_from(&device.path);
            self.devices.push(device);
        } else {
            let allocate = |file| Ok(rustix::fs::fallocate(file, FallocateFlags::empty(), 0, bytes)?);
            File::create_new(&path).and_then(allocate).map_err(cannot("allocate", &path))?;
        }
        let mut lay_out = Command::new(self.prefix.join("bin/vitastor-disk"));
        lay_out.args("simple-offsets --format options --data_csum_type crc32c".split(' ')).arg(&path);
        let layout = process::run(&mut lay_out)?;
        let mode = if needs_flushes { "directsync" } else { "direct" };
        let options = format!(
            "{} --osd_num {osd} --data_csum_type crc32c --data_io {mode} --disable_data_fsync 1 \
             --immediate_commit all --config_path",
            String::from_utf8_lossy(&layout)
        );
        let mut command = Command::new(self.prefix.join("bin/vitastor-osd"));
        self.launch(&format!("osd{osd}"), command.args(options.split_whitespace()).arg(self.config()))
    }

    fn launch(&mut self, name: &str, command: &mut Command) -> Result<(), Error> {
        self.daemons.push(Daemon::launch(command, &self.dir.join(format!("{name}.log")))?);
        Ok(())
    }

    fn config(&self) -> PathBuf {
        self.dir.join("vitastor.conf")
    }

    fn put(&self, key: &str, value: &Value) -> Result<(), Error> {
        self.etcdctl(&["put", &format!("/vitastor/{key}"), &value.to_string()]).map(drop)
    }

    /// Waits until so many of the values under a prefix of keys are good.
    fn await_values(
        &self,
        what: &'static str,
        prefix: &str,
        count: usize,
        is_good: impl Fn(&Value) -> bool,
    ) -> Result<(), Error> {
        interrupt::until(what, || {
            let values =
                self.etcdctl(&["get", "--print-value-only", "--prefix", &format!("/vitastor/{prefix}")])?;
            let values = serde_json::Deserializer::from_slice(&values).into_iter().map_while(Result::ok);
            Ok(values.filter(&is_good).count() == count)
        })
    }

    fn etcdctl(&self, arguments: &[&str]) -> Result<Vec<u8>, Error> {
        let options = ["--dial-timeout=30s", "--command-timeout=30s", "--endpoints", &self.etcd_url];
        process::run(Command::new("etcdctl").args(options).args(arguments))
    }
}

fn free_url() -> Result<String, Error> {
    let address = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).and_then(|listener| listener.local_addr());
    Ok(format!("http://{}", address.map_err(cannot("find", Path::new("a free port")))?))
}
