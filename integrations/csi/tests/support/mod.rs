//! A real cluster, and a blocking client that calls the controller as Kubernetes's sidecars do.

pub(crate) mod proto {
    #![allow(dead_code, unreachable_pub, clippy::too_many_lines, reason = "the code is generated")]
    tonic::include_proto!("csi.v1");
}

use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::thread;
use std::time::{Duration, Instant};

use paddock_dev::{Cluster, Lifetime, Options};
use proto::access::{FileSystem, Mode, Sharing};
use proto::controller_client::ControllerClient;
use proto::{Access, Attach, Attached, Detach, Empty, NewVolume, SizeRange, Volume};
use tempfile::TempDir;
use tokio::runtime::Builder;
use tonic::transport::Channel;
use tonic::{Response, Status};

pub(crate) const DRIVER: &str = env!("CARGO_BIN_EXE_paddock-csi");
/// Only a failing test waits this long.
const TIMEOUT: Duration = Duration::from_secs(600);

/// Cargo builds this for the tests of the whole workspace. Before testing this package alone, run `cargo build`.
pub(crate) fn paddock() -> PathBuf {
    Path::new(DRIVER).with_file_name("paddock")
}

/// This many nodes, and the gateways `g1` and `g2`.
pub(crate) fn cluster(nodes: usize) -> (TempDir, Cluster) {
    let folder = TempDir::with_prefix("paddock-test-").unwrap();
    // The test writes in a pod's place. It is no proxy, on which a gateway would hang up after a snapshot.
    let test = std::env::current_exe().unwrap().file_name().unwrap().to_string_lossy().into_owned();
    let options = Options { nodes, gateways: 2, direct_clients: vec![test], ..Options::default() };
    let cluster = Cluster::up(folder.path(), paddock(), &options, Lifetime::Handle).unwrap();
    (folder, cluster)
}

/// Writes an `admin.toml` and an `admin.pem` that is limited to a project, and returns their folder.
pub(crate) fn project_admin(cluster: &Cluster) -> PathBuf {
    let folder = cluster.dir().join("project");
    let script = r#""$0" --config "$1" token create --role admin --project kubernetes | "$0" join admin --name csi --dir "$2""#;
    paddock_guest::succeed(Command::new("sh").args(["-c", script]).args([
        &paddock(),
        &cluster.admin_config(),
        &folder,
    ]));
    folder
}

/// A program that ends when this is dropped, or with the thread that has started it.
pub(crate) struct Service(Child);

impl Service {
    pub(crate) fn start(
        program: impl AsRef<Path>,
        prepare: impl FnOnce(&mut Command) -> &mut Command,
    ) -> Self {
        Self(
            prepare(Command::new("setpriv").args(["--pdeathsig", "KILL"]).arg(program.as_ref()))
                .spawn()
                .unwrap(),
        )
    }
}

impl Drop for Service {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

/// The path of a controller's socket.
pub(crate) struct Controller(pub(crate) PathBuf);

impl Controller {
    pub(crate) fn call<T>(
        &self,
        call: impl AsyncFnOnce(&mut ControllerClient<Channel>) -> Result<Response<T>, Status>,
    ) -> Result<T, Status> {
        Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
            let mut client = ControllerClient::connect(format!("unix://{}", self.0.display())).await.unwrap();
            call(&mut client).await.map(Response::into_inner)
        })
    }

    pub(crate) fn create(&self, wanted: NewVolume) -> Result<Volume, Status> {
        Ok(self.call(async |it| it.create_volume(wanted).await)?.volume.unwrap())
    }

    pub(crate) fn attach(&self, volume: &Volume, node: &str, access: Access) -> Result<Attached, Status> {
        let wanted = Attach {
            volume: volume.id.clone(),
            node: node.into(),
            access: Some(access),
            context: volume.context.clone(),
        };
        self.call(async |it| it.controller_publish_volume(wanted).await)
    }

    pub(crate) fn detach(&self, volume: &Volume, node: &str) {
        let wanted = Detach { volume: volume.id.clone(), node: node.into() };
        self.call(async |it| it.controller_unpublish_volume(wanted).await).unwrap();
    }
}

/// A file system of this kind, or else a raw block device.
pub(crate) fn access(mode: Mode, kind: Option<&str>) -> Access {
    Access {
        block: kind.is_none().then_some(Empty {}),
        file_system: kind.map(|kind| FileSystem { kind: kind.into(), options: Vec::new() }),
        sharing: Some(Sharing { mode: mode.into() }),
    }
}

pub(crate) fn at_least(mebibytes: i64) -> Option<SizeRange> {
    Some(SizeRange { min_bytes: mebibytes << 20, max_bytes: 0 })
}

pub(crate) fn new_volume(name: &str, mebibytes: i64) -> NewVolume {
    NewVolume {
        name: name.into(),
        size: at_least(mebibytes),
        accesses: vec![access(Mode::OneNode, None)],
        ..NewVolume::default()
    }
}

#[track_caller]
pub(crate) fn until(what: &str, mut holds: impl FnMut() -> bool) {
    let started = Instant::now();
    while !holds() {
        assert!(started.elapsed() < TIMEOUT, "gave up waiting until {what}");
        thread::sleep(started.elapsed().min(Duration::from_secs(1)));
    }
}
