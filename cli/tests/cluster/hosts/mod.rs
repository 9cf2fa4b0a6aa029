//! Clusters that are set up the way an operator does it: `init`, tokens and `join`, one host at a time.

mod addresses;
mod daemon;
mod playbooks;
mod pools;
mod reboots;
mod rehearsals;
mod reinstalls;
mod requests;
mod reverted_gateways;
mod revocation;
mod rogue;
mod security;
mod services;
mod setup;
mod shortages;
mod side_outputs;
mod storage;
mod twins;
mod virtual_machines;
mod voters;

use std::fs::{self, File};
use std::io::Write;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Output, Stdio};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU32, Ordering};
use std::thread;

use paddock_admin_types::Status;
use paddock_credentials::Credential;
use paddock_daemon::Config;
use paddock_load::{Client, Uri};
use paddock_membership::{Format, Settings};
use rustix::process::{Pid, Signal, kill_process};

use crate::rig::{PADDOCK, WAIT_TIMEOUT, succeed, until};
use crate::scratch::Scratch;

/// Hosts that are set up by hand. Each is a folder, named after its process, and `n1` has founded the cluster.
struct Site {
    running: Vec<(String, Child)>,
    founder: SocketAddr,
    scratch: Scratch,
    /// The hosts' memory, which holds their notes.
    memory: Scratch,
}

impl Site {
    /// `n1` is set up, and not yet started.
    fn founded() -> Self {
        Self::founded_with(|_| ())
    }

    /// `n1` has its notes on no tmpfs, and so keeps none.
    fn founded_without_notes() -> Self {
        Self::founded_with(|init| _ = init.env("PADDOCK_VOLATILE", "/nonexistent"))
    }

    fn founded_with(prepare: impl FnOnce(&mut Command)) -> Self {
        Self::founded_at(free_address(), prepare)
    }

    fn founded_at(founder: SocketAddr, prepare: impl FnOnce(&mut Command)) -> Self {
        let (scratch, memory) = (Scratch::new(), Scratch::under("/dev/shm".as_ref()));
        let site = Self { scratch, memory, running: Vec::new(), founder };
        let mut init = site.command(&format!("init --lease 3s {}", node_arguments("n1", site.founder)));
        prepare(&mut init);
        succeed(&mut init);
        site
    }

    /// As if by another release.
    fn founded_in(format: Format) -> Self {
        Self::refound(Self::founded(), format)
    }

    fn refound(site: Self, format: Format) -> Self {
        let file = site.path("n1/node.toml");
        let config = Config { hold_format: Some(format), ..Config::load(&file).unwrap() };
        let node = config.node.as_ref().unwrap();
        fs::remove_dir_all(&node.data).unwrap();
        let credential = Credential::load(&config.credential).unwrap();
        paddock_daemon::init(&credential, node, Settings { format, ..Settings::default() }).unwrap();
        config.save(&file).unwrap();
        site
    }

    fn with_nodes(count: usize) -> Self {
        Self::grow(Self::founded(), count)
    }

    fn grow(mut site: Self, count: usize) -> Self {
        site.start("node", "n1");
        let token = site.run("token create");
        for name in (2..=count).map(|number| format!("n{number}")) {
            site.run_with(&token, &format!("join node {}", node_arguments(&name, free_address())));
            site.start("node", &name);
        }
        until("every node is up", || site.status().nodes.up == count);
        site.run("wait --timeout 120s");
        site
    }

    fn add_gateway(&mut self, name: &str) {
        self.run_with(&self.run("token create --role gateway"), &join_gateway(name));
        self.start("gateway", name);
    }

    fn path(&self, relative: &str) -> PathBuf {
        self.scratch.path().join(relative)
    }

    /// A `paddock` command, typed in the site's folder by the admin that `init` made.
    fn command(&self, line: &str) -> Command {
        let mut command = Command::new(PADDOCK);
        command.args(line.split_whitespace()).current_dir(self.scratch.path());
        command
            .env("PADDOCK_CONFIG", "n1/admin.toml")
            .env("PADDOCK_VOLATILE", self.memory.path())
            .env("PADDOCK_LOG", "debug")
            .env_remove("NOTIFY_SOCKET");
        command
    }

    #[track_caller]
    fn run(&self, line: &str) -> String {
        succeed(&mut self.command(line))
    }

    #[track_caller]
    fn run_with(&self, token: &str, line: &str) {
        let output = self.feed(token, line);
        assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
    }

    /// Runs a command that must fail, and returns what it said.
    #[track_caller]
    fn refusal(&self, input: &str, line: &str) -> String {
        let output = self.feed(input, line);
        assert!(!output.status.success(), "{line} was not refused");
        String::from_utf8_lossy(&output.stderr).into_owned()
    }

    fn feed(&self, input: &str, line: &str) -> Output {
        let mut command = self.command(line);
        let mut child =
            command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        // The command may be refused before it reads.
        _ = child.stdin.take().unwrap().write_all(input.as_bytes());
        child.wait_with_output().unwrap()
    }

    fn status(&self) -> Status {
        serde_json::from_str(&self.run("status --json")).unwrap()
    }

    fn start(&mut self, role: &str, name: &str) {
        self.start_with(name, self.command(&format!("{role} run {name}/{role}.toml")));
    }

    /// Starts a node in place of a shell that has run `preamble`.
    fn start_after(&mut self, name: &str, preamble: &str) {
        let mut command = Command::new("sh");
        command.args(["-c", &format!("{preamble}; exec \"$0\" node run {name}/node.toml"), PADDOCK]);
        command.current_dir(self.scratch.path());
        self.start_with(name, command);
    }

    fn start_with(&mut self, name: &str, mut command: Command) {
        let log = File::options().create(true).append(true).open(self.path(&format!("{name}/log"))).unwrap();
        self.running.push((name.to_owned(), command.stderr(log).spawn().unwrap()));
    }

    fn pid(&self, name: &str) -> Pid {
        Pid::from_child(&self.running.iter().find(|(running, _)| running == name).unwrap().1)
    }

    fn stop(&mut self, name: &str) -> ExitStatus {
        kill_process(self.pid(name), Signal::TERM).unwrap();
        self.await_exit(name)
    }

    /// Kills the node if it runs, and removes its notes.
    fn power_off(&mut self, name: &str) {
        if self.running.iter().any(|(running, _)| running == name) {
            kill_process(self.pid(name), Signal::KILL).unwrap();
            self.await_exit(name);
        }
        let config = Config::load(&self.path(&format!("{name}/node.toml"))).unwrap();
        paddock_daemon::notes::remove(&config.node.unwrap().notes.unwrap());
    }

    fn await_exit(&mut self, name: &str) -> ExitStatus {
        let place = self.running.iter().position(|(running, _)| running == name).unwrap();
        until("the process has ended", || self.running[place].1.try_wait().unwrap().is_some());
        self.running.remove(place).1.wait().unwrap()
    }

    fn log(&self, name: &str) -> String {
        fs::read_to_string(self.path(&format!("{name}/log"))).unwrap_or_default()
    }

    fn uri(&self, gateway: &str, disk: &str) -> Uri {
        let socket = self.path(&format!("{gateway}/nbd.sock"));
        until("the gateway listens", || socket.exists());
        Uri::unix(socket, disk)
    }

    /// It stands for a client that starts now, although the test's process may be older than a forced quorum.
    fn client(&self, gateway: &str, disk: &str) -> Client {
        let open = || Client::open(&self.uri(gateway, disk), WAIT_TIMEOUT);
        match open() {
            Err(refusal) if refusal.to_string().contains("may have had another disk") => {
                self.run(&format!("disk admit {}", disk.split('/').next().unwrap()));
                open().unwrap()
            }
            opened => opened.unwrap(),
        }
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        for (name, mut child) in std::mem::take(&mut self.running) {
            _ = child.kill();
            _ = child.wait();
            if thread::panicking() {
                eprintln!("--- {name}\n{}", self.log(&name));
            }
        }
    }
}

fn node_arguments(name: &str, address: SocketAddr) -> String {
    format!(
        "--name {name} --dir {name} --socket {name}/nbd.sock --data {name}/data --address {address} --capacity 1G"
    )
}

fn join_gateway(name: &str) -> String {
    format!("join gateway --name {name} --dir {name} --socket {name}/nbd.sock")
}

/// Gives this thread, and all that it starts, a network of their own.
fn enter_a_network() {
    #[expect(unsafe_code, reason = "a thread may also unshare its descriptors with this call")]
    // SAFETY: the table of descriptors stays shared.
    unsafe { rustix::thread::unshare_unsafe(rustix::thread::UnshareFlags::NEWNET) }
        .expect("this test needs root");
    succeed(Command::new("ip").args(["link", "set", "lo", "up"]));
}

/// The same, with all of 10.0.0.0/24. As among containers, no address there counts as another's host's.
fn enter_a_network_of_containers() {
    enter_a_network();
    let script = "ip address add 10.0.1.1/32 dev lo && ip route add local 10.0.0.0/24 dev lo src 10.0.1.1";
    succeed(Command::new("sh").args(["-c", script]));
}

/// On a loopback address of its own, so that nobody takes the port before the node does.
fn free_address() -> SocketAddr {
    // Two nodes on one address would share a zone.
    static NEXT: LazyLock<AtomicU32> = LazyLock::new(|| rand::random_range(0x7f00_0100..0x7f00_ff00).into());
    let host = Ipv4Addr::from_bits(NEXT.fetch_add(1, Ordering::Relaxed));
    TcpListener::bind((host, 0)).unwrap().local_addr().unwrap()
}
