//! Starting, stopping and breaking the processes of a cluster.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use paddock_admin_client::{AdminConfig, Client};
use paddock_daemon::notes;
use paddock_device::Fault;
use paddock_succession::operator;
use rustix::process::Signal;

use crate::error::cannot;
use crate::loop_device::LoopDevice;
use crate::process::{ProcessTable, Run};
use crate::subnet::{Subnet, SubnetLock};
use crate::{Drive, Error, Manifest, Node, Options, Process, provision};

/// After this long, a process that was asked to stop is killed.
const STOP_TIMEOUT: Duration = Duration::from_secs(30);
const KILL_TIMEOUT: Duration = Duration::from_secs(60);
/// How long `start` waits for a running process, in case someone has just told it to stop.
const EXIT_TIMEOUT: Duration = Duration::from_secs(5);

/// A handle on the cluster in one folder.
#[derive(Debug)]
pub struct Cluster {
    dir: PathBuf,
    lifetime: Lifetime,
    /// Held by the handle that made the cluster, since its nodes do not listen as soon as they are launched.
    subnet_lock: Option<SubnetLock>,
    /// With [`Lifetime::Handle`], the kernel removes these loop devices however this process ends.
    held_devices: Mutex<BTreeMap<PathBuf, File>>,
    mounts: Option<Arc<dyn DriveMounts>>,
}

/// Mounts something over the files of a cluster's drives, as a benchmark does to make them slow.
pub trait DriveMounts: Debug + Send + Sync {
    /// Called before each start of the drive's node. The file may be missing, or mounted already.
    fn mount(&self, drive: &Drive) -> io::Result<()>;

    /// Called before the file is removed.
    fn unmount(&self, drive: &Drive);
}

/// How long a cluster's processes live.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lifetime {
    /// They share the caller's process group, so Ctrl-C reaches them, and are killed when the handle is dropped.
    Handle,
    /// They have sessions of their own, and run until they are stopped.
    Detached,
}

impl Cluster {
    /// Makes a cluster in `dir` whose processes run `program`, the `paddock` binary. If there is one
    /// already, it ignores `options` and starts that one again. Returns once I/O works.
    pub fn up(
        dir: impl AsRef<Path>,
        program: impl AsRef<Path>,
        options: &Options,
        lifetime: Lifetime,
    ) -> Result<Self, Error> {
        let cluster = Self::launch(dir, program, options, lifetime)?;
        cluster.await_service()?;
        Ok(cluster)
    }

    /// As [`up`](Self::up), but returns once the processes are launched.
    pub fn launch(
        dir: impl AsRef<Path>,
        program: impl AsRef<Path>,
        options: &Options,
        lifetime: Lifetime,
    ) -> Result<Self, Error> {
        Self::launch_on(dir.as_ref(), program.as_ref(), options, lifetime, None)
    }

    /// As [`launch`](Self::launch), with mounts over the drives of every node that this handle starts.
    pub fn launch_on(
        dir: &Path,
        program: &Path,
        options: &Options,
        lifetime: Lifetime,
        mounts: Option<Arc<dyn DriveMounts>>,
    ) -> Result<Self, Error> {
        fs::create_dir_all(dir).map_err(cannot("create", dir))?;
        let program = program.canonicalize().map_err(cannot("find", program))?;
        let mut cluster = Self::new(dir.canonicalize().map_err(cannot("find", dir))?, lifetime);
        cluster.mounts = mounts;

        let lock = cluster.lock()?;
        let mut manifest = match cluster.manifest() {
            Err(Error::NoCluster(_)) => {
                let subnet = cluster.subnet_lock.insert(Subnet::lock_unused()?).subnet;
                let mut manifest = provision::cluster(&cluster.dir, &program, subnet, options)?;
                let names = manifest.names();
                // Before the manifest is saved, so that a user who may not have loop devices can try again without.
                if let Err(error) = cluster.attach_devices(&mut manifest, &names) {
                    let _ = cluster.detach_devices(&mut manifest);
                    return Err(error);
                }
                manifest
            }
            existing => existing?,
        };
        provision::list_clients(&mut manifest, &options.direct_clients)?;
        for process in manifest.processes_mut() {
            process.command[0] = program.to_string_lossy().into_owned();
        }
        manifest.save(&cluster.dir)?;
        drop(lock);

        cluster.start(&manifest.names_and_keeper())?;
        Ok(cluster)
    }

    /// A handle on a cluster that [`up`](Self::up) has made. What it starts is detached.
    pub fn open(dir: impl AsRef<Path>) -> Result<Self, Error> {
        let dir = dir.as_ref();
        let dir = dir.canonicalize().map_err(|_| Error::NoCluster(dir.to_owned()))?;
        Manifest::load(&dir)?;
        Ok(Self::new(dir, Lifetime::Detached))
    }

    fn new(dir: PathBuf, lifetime: Lifetime) -> Self {
        Self { dir, lifetime, subnet_lock: None, held_devices: Mutex::default(), mounts: None }
    }

    /// Absolute, and without symbolic links.
    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// The value for `PADDOCK_CONFIG`.
    pub fn admin_config(&self) -> PathBuf {
        AdminConfig::path_in(&self.dir)
    }

    pub fn client(&self) -> Result<Client, Error> {
        Ok(Client::open(&self.admin_config())?)
    }

    pub fn manifest(&self) -> Result<Manifest, Error> {
        Manifest::load(&self.dir)
    }

    /// Brings `cluster.json` up to date with what has changed behind this handle's back.
    pub fn refresh(&self) -> Result<(), Error> {
        self.update(|_| Ok(()))
    }

    /// Adds to the configurations of an upgraded cluster what the program that made it did not know of.
    pub fn modernize(&self) -> Result<(), Error> {
        self.update(|manifest| provision::modernize(&self.dir, manifest))
    }

    /// Launches `count` new nodes at once, spread over the zones, and returns their names.
    pub fn add(&self, count: usize) -> Result<Vec<String>, Error> {
        self.add_to(None, count)
    }

    /// The same in a pool that exists.
    pub fn add_to(&self, pool: Option<&str>, count: usize) -> Result<Vec<String>, Error> {
        let names = self.update(|manifest| provision::nodes(&self.dir, manifest, count, pool))?;
        self.start(&names)?;
        Ok(names)
    }

    /// Creates the pool unless it exists. Returns whether it did.
    pub fn ensure_pool(&self, name: &str) -> Result<bool, Error> {
        let client = self.client()?;
        let is_new = client.pools()?.iter().all(|pool| pool.name != name);
        if is_new {
            client.create_pool(&paddock_admin_types::NewPool { name: name.to_owned(), drives: None })?;
        }
        Ok(is_new)
    }

    /// Returns once the processes are launched. One that is running already is left to run, or resumed.
    pub fn start(&self, names: &[impl AsRef<str>]) -> Result<(), Error> {
        let launch = |manifest: &mut Manifest| {
            let running = self.runs(manifest, names)?;
            self.attach_devices(manifest, names)?;
            self.mount_drives(manifest, names)?;
            for process in
                manifest.processes_mut().filter(|process| process.pid.is_none() && is_named(process, names))
            {
                provision::socket_folder(process)?;
                record(process, Run::launch(process, self.lifetime)?.as_ref());
            }
            Ok(running)
        };
        let running = self.update(launch)?;
        if !running.is_empty() {
            signal(&running, Signal::CONT)?;
            await_exits(running, EXIT_TIMEOUT);
            self.update(launch)?;
        }
        Ok(())
    }

    /// Replaces each process as an upgrade does, and returns once the new ones serve. A gateway keeps its connections. A
    /// node, or a gateway of an earlier release, is stopped and started.
    pub fn restart(&self, names: &[impl AsRef<str>]) -> Result<(), Error> {
        self.all_running(names)?;
        for name in names.iter().map(AsRef::as_ref) {
            if !self.pass_to_successor(name)? {
                self.stop(&[name])?;
                self.start(&[name])?;
                self.await_service()?;
            }
        }
        Ok(())
    }

    /// Returns false if the process cannot have a successor.
    fn pass_to_successor(&self, name: &str) -> Result<bool, Error> {
        let manifest = self.manifest()?;
        let Some(gateway) = manifest.gateways.iter().find(|it| it.name == name) else { return Ok(false) };
        let socket = gateway.socket.with_extension("ctl");
        match operator::restart(&socket, gateway.command[0].as_ref()) {
            Err(operator::Error::NotListening(_)) => return Ok(false),
            outcome => outcome?,
        };
        // The new process is found by its arguments, once the old one has gone.
        await_exits(Vec::from_iter(Run::recorded(gateway)), KILL_TIMEOUT);
        self.refresh().map(|()| true)
    }

    /// Sends SIGTERM, and returns when the processes are gone.
    pub fn stop(&self, names: &[impl AsRef<str>]) -> Result<(), Error> {
        let runs = self.update(|manifest| self.runs(manifest, names))?;
        signal(&runs, Signal::TERM)?;
        // A paused process handles SIGTERM only once it is resumed.
        signal(&runs, Signal::CONT)?;
        self.kill_runs(await_exits(runs, STOP_TIMEOUT))
    }

    /// Sends SIGKILL, and returns when the processes are gone.
    pub fn kill(&self, names: &[impl AsRef<str>]) -> Result<(), Error> {
        self.kill_runs(self.update(|manifest| self.runs(manifest, names))?)
    }

    /// Ends the processes at one moment and removes their notes, as when their hosts lose power.
    pub fn power_off(&self, names: &[impl AsRef<str>]) -> Result<(), Error> {
        let runs = self.update(|manifest| self.runs(manifest, names))?;
        signal(&runs, Signal::STOP)?;
        self.kill_runs(runs)?;
        let manifest = self.manifest()?;
        for folder in names.iter().filter_map(|name| manifest.node(name.as_ref())?.notes_folder()) {
            notes::remove(folder);
        }
        Ok(())
    }

    fn kill_runs(&self, runs: Vec<Run>) -> Result<(), Error> {
        signal(&runs, Signal::KILL)?;
        let stuck = await_exits(runs, KILL_TIMEOUT).pop();
        self.update(|_| stuck.map_or(Ok(()), |run| Err(Error::Unkillable(run.name))))
    }

    /// Sends SIGSTOP, and returns when the processes stand still.
    pub fn pause(&self, names: &[impl AsRef<str>]) -> Result<(), Error> {
        let runs = self.all_running(names)?;
        signal(&runs, Signal::STOP)?;
        for run in &runs {
            run.await_pause();
        }
        Ok(())
    }

    /// Sends SIGCONT.
    pub fn resume(&self, names: &[impl AsRef<str>]) -> Result<(), Error> {
        signal(&self.all_running(names)?, Signal::CONT)
    }

    /// Empties the nodes' data folders, as if their drives were replaced. A running node is killed
    /// first. Its name, address and credential stay.
    pub fn wipe(&self, names: &[impl AsRef<str>]) -> Result<(), Error> {
        let manifest = self.manifest()?;
        let node = |name: &str| manifest.node(name).ok_or_else(|| self.unknown("node", name));
        let nodes = names.iter().map(|name| node(name.as_ref())).collect::<Result<Vec<_>, _>>()?;
        self.kill(names)?;
        for node in nodes {
            if let Some(mounts) = &self.mounts {
                node.drives.iter().for_each(|drive| mounts.unmount(drive));
            }
            empty_folder(&node.data).map_err(cannot("empty", &node.data))?;
            if manifest.options.on_loop_devices {
                (1..=manifest.options.drives.get())
                    .try_for_each(|number| LoopDevice::of(node, number).erase())?;
            }
        }
        // A cluster that is down has no devices, and gets none from this.
        let is_attached =
            |name: &&str| node(name).is_ok_and(|node| LoopDevice::of(node, 1).link.is_symlink());
        let attached: Vec<_> = names.iter().map(AsRef::as_ref).filter(is_attached).collect();
        self.update(|manifest| self.attach_devices(manifest, &attached))
    }

    /// Makes a drive, such as `n2/3`, fail until it is told otherwise, however often its node restarts.
    pub fn fail_drive(&self, name: &str, fault: Option<Fault>) -> Result<(), Error> {
        let manifest = self.manifest()?;
        let node = name.split_once('/').and_then(|(node, _)| manifest.node(node));
        let path = node.and_then(|node| node.find_drive(name)).ok_or_else(|| self.unknown("drive", name))?;
        Fault::set(&path, fault).map_err(cannot("fail", &path))
    }

    /// Stops every process, and keeps the data. The notes go, as when the hosts are shut down, and so do any loop devices.
    pub fn down(&self) -> Result<(), Error> {
        let manifest = self.manifest()?;
        let mut nodes = manifest.names();
        let gateways = nodes.split_off(manifest.nodes.len());
        // Gateways stop first, and need the nodes to be running in order to finish their writes.
        signal(&self.update(|manifest| self.runs(manifest, &nodes))?, Signal::CONT)?;
        self.stop(&gateways)?;
        self.stop(&nodes)?;
        // No migration can go on, so there is nothing to wait for.
        self.kill(&Vec::from_iter(manifest.keeper.iter().map(|keeper| &keeper.name)))?;
        provision::remove_leftovers(&self.dir, &manifest);
        self.update(|manifest| self.detach_devices(manifest))
    }

    /// Attaches the loop devices of those named nodes that are not running.
    fn attach_devices(&self, manifest: &mut Manifest, names: &[impl AsRef<str>]) -> Result<(), Error> {
        let Manifest { nodes, options, .. } = manifest;
        for node in nodes.iter_mut().filter(|_| options.on_loop_devices) {
            if node.process.pid.is_some() || !is_named(&node.process, names) {
                continue;
            }
            for number in 1..=options.drives.get() {
                let device = LoopDevice::of(node, number).attach(options.capacity_bytes)?;
                if self.lifetime == Lifetime::Handle {
                    self.held_devices().insert(device.clone(), LoopDevice::hold(&device)?);
                }
            }
        }
        Ok(())
    }

    fn mount_drives(&self, manifest: &Manifest, names: &[impl AsRef<str>]) -> Result<(), Error> {
        let Some(mounts) = &self.mounts else { return Ok(()) };
        let nodes = manifest.nodes.iter().filter(|node| is_named(&node.process, names));
        for drive in nodes.filter_map(Node::configured_drives).flatten() {
            mounts.mount(&drive).map_err(cannot("mount", &drive.path))?;
        }
        Ok(())
    }

    fn detach_devices(&self, manifest: &mut Manifest) -> Result<(), Error> {
        let Manifest { nodes, options, .. } = manifest;
        for node in nodes.iter_mut().filter(|_| options.on_loop_devices) {
            (1..=options.drives.get()).try_for_each(|number| LoopDevice::of(node, number).detach())?;
        }
        self.held_devices().clear();
        Ok(())
    }

    fn held_devices(&self) -> MutexGuard<'_, BTreeMap<PathBuf, File>> {
        self.held_devices.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Changes the manifest under the folder's lock. The process ids are refreshed first, because anybody may
    /// have started or killed a process since the manifest was saved.
    fn update<T>(&self, change: impl FnOnce(&mut Manifest) -> Result<T, Error>) -> Result<T, Error> {
        let _lock = self.lock()?;
        let saved = self.manifest()?;
        let mut manifest = saved.clone();
        let table = ProcessTable::read(saved.processes().map(|process| process.command[0].as_str()));
        for process in manifest.processes_mut() {
            record(process, table.find(process).as_ref());
        }
        // Saved even if the change fails part way: whatever it launched must be on record.
        let outcome = change(&mut manifest);
        manifest.nodes.iter_mut().for_each(Node::list_drives);
        if manifest != saved {
            manifest.save(&self.dir)?;
        }
        outcome
    }

    fn lock(&self) -> Result<File, Error> {
        let folder = File::open(&self.dir).map_err(cannot("open", &self.dir))?;
        folder.lock().map_err(cannot("lock", &self.dir))?;
        Ok(folder)
    }

    /// Those of the named processes that are running.
    fn runs(&self, manifest: &Manifest, names: &[impl AsRef<str>]) -> Result<Vec<Run>, Error> {
        let process =
            |name: &str| manifest.process(name).ok_or_else(|| self.unknown("node or gateway", name));
        names.iter().filter_map(|name| process(name.as_ref()).map(Run::recorded).transpose()).collect()
    }

    fn all_running(&self, names: &[impl AsRef<str>]) -> Result<Vec<Run>, Error> {
        let runs = self.update(|manifest| self.runs(manifest, names))?;
        match names.iter().map(AsRef::as_ref).find(|&name| runs.iter().all(|run| run.name != name)) {
            Some(name) => Err(Error::NotRunning(name.to_owned())),
            None => Ok(runs),
        }
    }

    fn unknown(&self, kind: &'static str, name: &str) -> Error {
        Error::Unknown { kind, name: name.to_owned(), manifest: Manifest::path(&self.dir) }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if self.lifetime == Lifetime::Handle
            && let Ok(manifest) = self.manifest()
        {
            // A destructor has nobody to report a failure to.
            let _ = self.kill(&manifest.names_and_keeper());
            provision::remove_leftovers(&self.dir, &manifest);
            let _ = self.update(|manifest| self.detach_devices(manifest));
        }
    }
}

fn is_named(process: &Process, names: &[impl AsRef<str>]) -> bool {
    names.iter().any(|name| name.as_ref() == process.name)
}

fn record(process: &mut Process, run: Option<&Run>) {
    (process.pid, process.started) = run.map(|run| (run.pid, run.started)).unzip();
}

fn signal(runs: &[Run], signal: Signal) -> Result<(), Error> {
    runs.iter().try_for_each(|run| run.signal(signal))
}

/// Waits for the runs to end, and returns those that have not.
fn await_exits(mut runs: Vec<Run>, timeout: Duration) -> Vec<Run> {
    let deadline = Instant::now() + timeout;
    runs.retain(|run| !run.ends_by(deadline));
    runs
}

/// The folder itself stays: it may be a mount point.
fn empty_folder(folder: &Path) -> io::Result<()> {
    let entries = match fs::read_dir(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        entries => entries?,
    };
    for entry in entries {
        let entry = entry?;
        let remove = if entry.file_type()?.is_dir() { fs::remove_dir_all } else { fs::remove_file };
        remove(entry.path())?;
    }
    Ok(())
}
