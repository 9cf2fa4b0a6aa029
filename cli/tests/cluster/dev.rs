//! `paddock dev`, driven as a script would drive it, and disturbed from outside.

use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::{fs, thread};

use paddock_dev::{Cluster, Manifest};
use paddock_load::Client;
use rustix::process::{Pid, Signal, kill_process};

use crate::nbd::script::Script;
use crate::rig::{PADDOCK, WAIT_TIMEOUT, succeed, until};
use crate::scratch::Scratch;

#[test]
fn a_cluster_comes_up_again_with_its_data_after_down_and_after_every_process_was_killed() {
    let scratch = Scratch::new();
    let dev = Dev::up(&scratch, "cluster", "--nodes 3");
    dev.admin("disk create kept 4M");
    dev.client("kept").write(0, &[7; 512]).unwrap();

    let pids = dev.pids();
    dev.run("down");
    assert!(!pids.into_iter().any(is_running));
    dev.run("up --detach");
    assert_eq!(dev.client("kept").read(0, 512).unwrap(), [7; 512]);

    for pid in dev.pids() {
        signal(pid, Signal::KILL);
    }
    dev.run("up --detach --nodes 5");
    assert_eq!(dev.manifest().nodes.len(), 3);
    assert_eq!(dev.client("kept").read(0, 512).unwrap(), [7; 512]);
}

#[test]
fn a_cluster_admits_the_programs_that_were_listed_when_it_last_came_up() {
    let scratch = Scratch::new();
    let dev = Dev::up(&scratch, "cluster", "--nodes 3");
    dev.admin("disk create vm 4M");
    let is_admitted = || {
        let mut script = Script::start("python3", &[]);
        script.opens_at(&dev.manifest().gateways[0].socket, "vm")
    };
    assert!(!is_admitted());
    dev.run("down");

    succeed(dev.command("up --detach").env("PADDOCK_DIRECT_CLIENTS", "other, python3"));

    assert!(is_admitted());
}

#[test]
fn as_root_a_cluster_on_loop_devices_keeps_its_data_and_leaves_no_device_behind() {
    let scratch = Scratch::new();
    let attached = || {
        let images = succeed(Command::new("losetup").args(["--list", "--output", "BACK-FILE"]));
        images.matches(scratch.path().to_str().unwrap()).count()
    };
    let dev = Dev::up(&scratch, "cluster", "--nodes 3 --loop --capacity 1G");
    dev.admin("disk create kept 4M");
    dev.client("kept").write(0, &[7; 512]).unwrap();
    dev.run("add --nodes 1");
    dev.admin("wait --timeout 120s");
    for node in dev.manifest().nodes {
        assert!(node.drives[0].path.starts_with("/dev") && !node.data.join("store").exists());
    }
    dev.run("wipe n2");
    dev.run("start n2");
    dev.admin("wait --timeout 120s");
    assert!(dev.admin("epochs --node n1").contains("data missing"));
    assert_eq!(attached(), 4);

    dev.run("down");
    until("the devices are gone", || attached() == 0);
    dev.run("up --detach");
    assert_eq!(dev.client("kept").read(0, 512).unwrap(), [7; 512]);
    dev.run("down");

    let options = dev.manifest().options;
    let cluster = Cluster::up(dev.dir(), PADDOCK, &options, paddock_dev::Lifetime::Handle).unwrap();
    assert_eq!(attached(), 4);
    drop(cluster);
    until("the devices are gone", || attached() == 0);
}

#[test]
fn start_and_stop_work_whatever_was_done_to_a_process_from_outside() {
    let scratch = Scratch::new();
    let dev = Dev::up(&scratch, "cluster", "");

    for from_outside in [Signal::KILL, Signal::TERM] {
        let old = dev.pid("n2");
        signal(old, from_outside);
        dev.run("start n2");
        assert!(dev.pid("n2") != old && is_running(dev.pid("n2")) && !is_running(old));
        dev.admin("wait");
    }

    let paused = dev.pid("n3");
    signal(paused, Signal::STOP);
    dev.run("stop n3");
    assert!(!is_running(paused));
    assert_eq!(dev.manifest().process("n3").unwrap().pid, None);

    // This test does not reap the process until the end, so `stop` meets a zombie.
    let command = dev.manifest().process("n3").unwrap().command.clone();
    let mut by_hand = Command::new(&command[0]).args(&command[1..]).stderr(Stdio::null()).spawn().unwrap();
    dev.admin("wait");
    dev.run("stop n3");
    assert!(by_hand.try_wait().unwrap().is_some_and(|status| status.success()));
}

#[test]
fn a_process_id_that_was_reused_is_never_signalled() {
    let scratch = Scratch::new();
    let dev = Dev::up(&scratch, "cluster", "--nodes 3");
    let pid = dev.pid("g1");
    signal(pid, Signal::KILL);

    let mut bystander = Command::new("sleep").arg("600").spawn().unwrap();
    let path = dev.dir().join("cluster.json");
    let manifest = fs::read_to_string(&path).unwrap();
    fs::write(&path, manifest.replace(&format!("\"pid\": {pid},"), &format!("\"pid\": {},", bystander.id())))
        .unwrap();
    dev.run("kill g1");

    let survived = bystander.try_wait().unwrap().is_none();
    bystander.kill().and_then(|()| bystander.wait()).unwrap();
    assert!(survived);
}

#[test]
fn a_wiped_founder_rejoins_and_is_rebuilt_rather_than_founding_a_second_cluster() {
    let scratch = Scratch::new();
    let dev = Dev::up(&scratch, "cluster", "--nodes 3");
    dev.admin("disk create kept 4M");
    dev.client("kept").write(0, &[7; 4096]).unwrap();

    dev.run("wipe n1");
    assert_eq!(fs::read_dir(&dev.manifest().nodes[0].data).unwrap().count(), 0);
    dev.run("start n1");
    dev.admin("wait");
    dev.run("stop n2");
    assert_eq!(dev.client("kept").read(0, 4096).unwrap(), [7; 4096]);
}

#[test]
fn clusters_started_at_one_instant_stay_apart_even_in_folders_too_long_for_a_socket() {
    let scratch = Scratch::new();
    let long = "a folder with a long name/".repeat(6);
    let [one, two] = thread::scope(|scope| {
        let (scratch, names) = (&scratch, ["one".to_owned(), long]);
        names
            .map(|name| scope.spawn(move || Dev::up(scratch, &name, "--nodes 3")))
            .map(|up| up.join().unwrap())
    });
    assert_ne!(one.manifest().nodes[0].process.address, two.manifest().nodes[0].process.address);

    two.admin("disk create only-here 4M");
    two.client("only-here").write(0, &[7; 512]).unwrap();
    assert!(!one.admin("disk list").contains("only-here"));

    let socket = two.manifest().gateways[0].socket.clone();
    two.run("down");
    assert!(!socket.parent().unwrap().exists());
}

#[test]
fn in_the_foreground_it_offers_a_disk_and_stops_on_ctrl_c() {
    let scratch = Scratch::new();
    let dev = Dev { scratch: &scratch, name: "cluster".into() };
    let mut up = dev.command("up").stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    let mut lines = BufReader::new(up.stdout.take().unwrap()).lines().map(Result::unwrap);
    let uri = lines.find(|line| line.trim().starts_with("nbd+unix:")).unwrap();
    succeed(Command::new("qemu-io").args([
        "-f",
        "raw",
        "-c",
        "write -P 7 0 1M",
        "-c",
        "read -P 7 0 1M",
        uri.trim(),
    ]));

    let pids = dev.pids();
    signal(up.id().cast_signed(), Signal::INT);
    until("it has exited", || up.try_wait().unwrap().is_some());
    assert!(up.wait().unwrap().success());
    assert!(!pids.into_iter().any(is_running));
}

/// A cluster that is reached only through commands, by a relative path. Dropping it takes it down.
struct Dev<'a> {
    scratch: &'a Scratch,
    name: PathBuf,
}

impl<'a> Dev<'a> {
    /// Runs `dev up`. It returns only if the detached processes have closed the command's output.
    fn up(scratch: &'a Scratch, name: &str, options: &str) -> Self {
        let dev = Self { scratch, name: name.into() };
        dev.run(&format!("up --detach --lease 3s {options}"));
        dev
    }

    fn command(&self, line: &str) -> Command {
        let mut command = Command::new(PADDOCK);
        command.arg("dev").args(line.split_whitespace()).arg("--dir").arg(&self.name);
        command.current_dir(self.scratch.path());
        command
    }

    #[track_caller]
    fn run(&self, line: &str) {
        succeed(&mut self.command(line));
    }

    #[track_caller]
    fn admin(&self, line: &str) -> String {
        succeed(
            Command::new(PADDOCK).args(line.split(' ')).env("PADDOCK_CONFIG", self.dir().join("admin.toml")),
        )
    }

    fn dir(&self) -> PathBuf {
        self.scratch.path().join(&self.name)
    }

    fn manifest(&self) -> Manifest {
        Cluster::open(self.dir()).unwrap().manifest().unwrap()
    }

    fn pid(&self, name: &str) -> i32 {
        self.manifest().process(name).unwrap().pid.unwrap()
    }

    fn pids(&self) -> Vec<i32> {
        self.manifest().processes().map(|process| process.pid.unwrap()).collect()
    }

    fn client(&self, disk: &str) -> Client {
        Client::open(&self.manifest().gateways[0].uri(disk).parse().unwrap(), WAIT_TIMEOUT).unwrap()
    }
}

impl Drop for Dev<'_> {
    fn drop(&mut self) {
        let _ = self.command("down").output();
    }
}

fn signal(pid: i32, signal: Signal) {
    kill_process(Pid::from_raw(pid).unwrap(), signal).unwrap();
}

/// Whether the process runs. A zombie has no executable any more, and so does not count.
fn is_running(pid: i32) -> bool {
    Path::new(&format!("/proc/{pid}/exe")).exists()
}

#[test]
fn a_cluster_whose_making_was_interrupted_before_its_manifest_is_made_anew() {
    let scratch = Scratch::new();
    let options = paddock_dev::Options { nodes: 3, ..paddock_dev::Options::default() };
    let up = |program| {
        paddock_dev::Cluster::launch(scratch.path(), program, &options, paddock_dev::Lifetime::Handle)
    };
    // With this program no node ever runs.
    drop(up("/bin/true").unwrap());
    let manifest = paddock_dev::Cluster::open(scratch.path()).unwrap().manifest().unwrap();
    for note in manifest.nodes.iter().flat_map(|node| node.notes.first()) {
        paddock_daemon::notes::remove(note.parent().unwrap());
    }
    std::fs::remove_file(scratch.path().join("cluster.json")).unwrap();

    up(PADDOCK).unwrap().await_service().unwrap();
}
