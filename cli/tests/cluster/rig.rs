//! A cluster that lives as long as one test, and the ways to look at it from outside.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::ops::Deref;
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Output};
use std::time::{Duration, Instant};
use std::{fs, thread};

use paddock_admin_client::AdminConfig;
use paddock_admin_types::{Location, Status};
use paddock_dev::{Cluster, Lifetime, Node, Options, Process};
use paddock_load::{Area, Client, Disks, Load, Pace, Uri, Workload};
use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, kill_process, prlimit};
use serde::de::DeserializeOwned;

use crate::cleanup;
use crate::scratch::Scratch;

pub(crate) const PADDOCK: &str = env!("CARGO_BIN_EXE_paddock");
/// How long anything that should happen may take. Only a failing test waits that long.
pub(crate) const WAIT_TIMEOUT: Duration = Duration::from_secs(120);

pub(crate) const CATCH_UP_BYTES: &str = r#"paddock_resync_received_bytes_total{reason="catch_up"}"#;
pub(crate) const MOVED_BYTES: &str = r#"paddock_resync_received_bytes_total{reason="move"}"#;
pub(crate) const USED_BYTES: &str = "paddock_store_used_bytes";

/// A `paddock dev` cluster for one test. Dropping it kills the processes and removes the files, after printing the
/// logs if the test failed.
pub(crate) struct Rig {
    cluster: Cluster,
    _scratch: Scratch,
}

/// 9 nodes in 3 zones, and one gateway.
pub(crate) fn options() -> Options {
    Options { nodes: 9, zones: 3, lease: Duration::from_secs(3), ..Options::default() }
}

impl Rig {
    pub(crate) fn new() -> Self {
        Self::with(&options())
    }

    pub(crate) fn with(options: &Options) -> Self {
        Self::inside(Scratch::new(), options)
    }

    /// A cluster on the drive that holds the build, where syncs take real time.
    pub(crate) fn on_drive(options: &Options) -> Self {
        Self::under(env!("CARGO_TARGET_TMPDIR").as_ref(), options)
    }

    pub(crate) fn under(folder: &Path, options: &Options) -> Self {
        Self::inside(Scratch::under(folder), options)
    }

    pub(crate) fn inside(scratch: Scratch, options: &Options) -> Self {
        let cluster = Cluster::launch(scratch.path(), PADDOCK, options, Lifetime::Handle).unwrap();
        let rig = Self { cluster, _scratch: scratch };
        // Where the folder's path is too long for sockets, they lie elsewhere.
        cleanup::watch(rig.process("n1").socket.parent().unwrap());
        rig.manifest().unwrap().nodes.iter().filter_map(Node::notes_folder).for_each(cleanup::watch);
        rig.await_service().unwrap();
        rig
    }

    /// A `paddock` command aimed at this cluster. `line` is split at spaces.
    pub(crate) fn command(&self, line: &str) -> Command {
        let mut command = Command::new(PADDOCK);
        command.args(line.split_whitespace()).env("PADDOCK_CONFIG", self.admin_config()).env("NO_PROXY", "*");
        command
    }

    /// Runs a command that may fail.
    pub(crate) fn attempt(&self, line: &str) -> Output {
        self.command(line).output().unwrap()
    }

    /// Runs a command that must succeed, and returns what it printed.
    #[track_caller]
    pub(crate) fn run(&self, line: &str) -> String {
        succeed(&mut self.command(line))
    }

    #[track_caller]
    pub(crate) fn json<T: DeserializeOwned>(&self, line: &str) -> T {
        serde_json::from_str(&self.run(&format!("--json {line}"))).unwrap()
    }

    pub(crate) fn admin(&self) -> paddock_admin_client::Client {
        self.cluster.client().unwrap()
    }

    /// A client that asks one node and no other.
    pub(crate) fn admin_at(&self, name: &str) -> paddock_admin_client::Client {
        let node = self.admin().nodes().unwrap().into_iter().find(|node| node.name == name).unwrap();
        let config = AdminConfig::load(&self.admin_config()).unwrap();
        let path = self.dir().join(format!("{name}-only.toml"));
        AdminConfig { nodes: vec![node.address], remember: None, ..config }.save(&path).unwrap();
        paddock_admin_client::Client::open(&path).unwrap()
    }

    #[track_caller]
    pub(crate) fn status(&self) -> Status {
        self.json("status")
    }

    #[track_caller]
    pub(crate) fn until_status(&self, what: &str, holds: impl Fn(&Status) -> bool) {
        until(what, || holds(&self.status()));
    }

    /// Waits until every node is Up and every slot has three good copies in the right place.
    #[track_caller]
    pub(crate) fn settle(&self) {
        self.run(&format!("wait --timeout {}s", WAIT_TIMEOUT.as_secs()));
    }

    pub(crate) fn nodes(&self) -> Vec<String> {
        self.manifest().unwrap().nodes.into_iter().map(|node| node.process.name).collect()
    }

    #[track_caller]
    pub(crate) fn member(&self, name: &str) -> paddock_admin_types::Node {
        self.admin().nodes().unwrap().into_iter().find(|node| node.name == name).unwrap()
    }

    pub(crate) fn zone(&self, zone: &str) -> Vec<String> {
        self.manifest().unwrap().zone(zone)
    }

    pub(crate) fn process(&self, name: &str) -> Process {
        self.manifest().unwrap().process(name).unwrap().clone()
    }

    #[track_caller]
    pub(crate) fn replicas(&self, disk: &str, offset: u64) -> Vec<String> {
        self.json::<Location>(&format!("disk locate {disk} {offset}")).replicas
    }

    /// The NBD address of the disk at the gateway `g1`.
    pub(crate) fn uri(&self, disk: &str) -> Uri {
        Uri::unix(self.process("g1").socket, disk)
    }

    /// A client for single reads and writes, through `g1`.
    #[track_caller]
    pub(crate) fn client(&self, disk: &str) -> Client {
        Client::open(&self.uri(disk), WAIT_TIMEOUT).unwrap()
    }

    /// Creates `vm-1`, `vm-2`, ... of 64 MiB, so that each has 8 slots, and writes to every one of those.
    #[track_caller]
    pub(crate) fn filled_disks(&self, count: usize) -> Disks {
        let create = |number| {
            self.run(&format!("disk create vm-{number} 64M"));
            self.uri(&format!("vm-{number}"))
        };
        let mut disks = Disks::blank((1..=count).map(create));
        disks.options.area = Area::WHOLE.thinned_to(256 << 10);
        disks.options.timeout = WAIT_TIMEOUT;
        disks.fill().unwrap().assert_clean();
        disks
    }

    /// One series of a running process's metrics, named with its labels.
    #[track_caller]
    pub(crate) fn metric(&self, name: &str, series: &str) -> u64 {
        let url = self.process(name).metrics;
        let (host, path) = url.trim_start_matches("http://").split_once('/').unwrap();
        let mut stream = TcpStream::connect(host).unwrap();
        stream.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
        stream.write_all(format!("GET /{path} HTTP/1.0\r\n\r\n").as_bytes()).unwrap();
        let mut page = String::new();
        stream.read_to_string(&mut page).unwrap();
        let value = page.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' ')?.parse().ok());
        value.unwrap_or_else(|| panic!("{name} has no {series}:\n{page}"))
    }

    #[track_caller]
    pub(crate) fn total(&self, names: &[String], series: &str) -> u64 {
        names.iter().map(|name| self.metric(name, series)).sum()
    }
}

impl Deref for Rig {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        let Some(manifest) = self.manifest().ok().filter(|_| thread::panicking()) else { return };
        eprintln!("--- status\n{}", String::from_utf8_lossy(&self.attempt("status").stdout));
        for process in manifest.processes_and_keeper() {
            let log = fs::read_to_string(&process.log).unwrap_or_default();
            let lines: Vec<&str> = log.lines().collect();
            eprintln!("--- {}\n{}", process.name, lines[lines.len().saturating_sub(20)..].join("\n"));
        }
    }
}

/// Mixed reads, writes and zeroings, at a rate that a small machine can carry.
pub(crate) fn steady() -> Workload {
    Workload { pace: Pace::PerSecond(400.0), ..Workload::default() }
}

/// Waits until the load has had some hundreds more writes acknowledged, or has failed.
#[track_caller]
pub(crate) fn keeps_writing(load: &Load<'_>) {
    let goal = load.report().writes + 200;
    until("more writes are acknowledged", || {
        let report = load.report();
        assert!(report.is_clean(), "{report}");
        report.writes >= goal
    });
}

#[track_caller]
pub(crate) fn until(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while !holds() {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        thread::sleep(Duration::from_millis(100));
    }
}

/// After SIGSTOP it waits until every thread stands still. The signal goes to one of them, and while that is in a sync,
/// the others go on answering.
#[track_caller]
pub(crate) fn send_signal(pid: Pid, signal: Signal) {
    kill_process(pid, signal).unwrap();
    let is_running = |thread: fs::DirEntry| {
        let stat = fs::read_to_string(thread.path().join("stat")).unwrap_or_default();
        stat.rsplit_once(") ").is_some_and(|(_, fields)| fields.starts_with(['R', 'S', 'D']))
    };
    let threads = || fs::read_dir(format!("/proc/{}/task", pid.as_raw_pid())).into_iter().flatten().flatten();
    if signal == Signal::STOP {
        until("the process stands still", || !threads().any(is_running));
    }
}

/// Runs any program that must succeed, and returns what it printed.
#[track_caller]
pub(crate) fn succeed(command: &mut Command) -> String {
    let output = command.output().unwrap_or_else(|error| panic!("{command:?}: {error}"));
    let [stdout, stderr] =
        [output.stdout, output.stderr].map(|bytes| String::from_utf8_lossy(&bytes).into_owned());
    assert!(output.status.success(), "{command:?}: {}\n{stdout}{stderr}", output.status);
    stdout
}

/// A command that runs beside the test, and is killed when this is dropped.
pub(crate) struct Background(Child);

impl Background {
    pub(crate) fn spawn(command: &mut Command) -> Self {
        Self(command.spawn().unwrap())
    }

    pub(crate) fn id(&self) -> u32 {
        self.0.id()
    }

    pub(crate) fn is_running(&mut self) -> bool {
        self.0.try_wait().unwrap().is_none()
    }

    /// Returns whether it was still running.
    pub(crate) fn pause(&mut self) -> bool {
        self.is_running() && kill_process(Pid::from_child(&self.0), Signal::STOP).is_ok()
    }

    pub(crate) fn resume(&self) {
        kill_process(Pid::from_child(&self.0), Signal::CONT).unwrap();
    }

    #[track_caller]
    pub(crate) fn finish(mut self) -> ExitStatus {
        until("the command has ended", || !self.is_running());
        self.0.wait().unwrap()
    }
}

impl Drop for Background {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

/// Keeps the process from opening any file or socket meanwhile.
pub(crate) fn without_descriptors(process: Pid, meanwhile: impl FnOnce()) {
    let none = Rlimit { current: Some(3), ..getrlimit(Resource::Nofile) };
    let usual = prlimit(Some(process), Resource::Nofile, none).unwrap();
    meanwhile();
    // It may have ended, which the caller will find out.
    _ = prlimit(Some(process), Resource::Nofile, usual);
}

/// A blank block device of 1 GiB, on a sparse file. It needs root.
pub(crate) struct LoopDevice {
    pub(crate) path: String,
    _open: fs::File,
}

impl LoopDevice {
    pub(crate) fn new(folder: &Path) -> Self {
        Self::with_sectors(folder, 512)
    }

    pub(crate) fn with_sectors(folder: &Path, sector_bytes: u32) -> Self {
        let file = folder.join("device");
        fs::File::create(&file).and_then(|file| file.set_len(1 << 30)).unwrap();
        Self::on(&file, sector_bytes)
    }

    pub(crate) fn on(file: &Path, sector_bytes: u32) -> Self {
        let options = ["--find", "--show", "--sector-size", &sector_bytes.to_string()];
        let path = succeed(Command::new("losetup").args(options).arg(file)).trim().to_owned();
        // A device that is detached while open stays until it is closed, which a killed test does too.
        let open = fs::File::open(&path).unwrap();
        succeed(Command::new("losetup").args(["--detach", &path]));
        Self { path, _open: open }
    }

    /// The major and minor device numbers, as `mknod` takes them.
    pub(crate) fn numbers(&self) -> String {
        let device = rustix::fs::stat(&self.path).unwrap().st_rdev;
        format!("{} {}", rustix::fs::major(device), rustix::fs::minor(device))
    }
}
