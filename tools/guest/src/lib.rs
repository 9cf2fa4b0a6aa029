//! An emulated Debian 13 host for the tests that need a kernel of their own: with systemd, udev, Linux's NVMe driver,
//! and Paddock's package joined to a `paddock dev` cluster.
//!
//! It is for tests, so a failure is a panic.

mod image;

use std::fs;
use std::io::Write;
use std::net::{Ipv4Addr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::thread;
use std::time::{Duration, Instant};

pub use image::Image;
use paddock_dev::Cluster;

/// Emulation on a busy machine is very slow. Only a failing test waits this long.
const TIMEOUT: Duration = Duration::from_secs(900);

/// A running guest. It ends when this is dropped, or with the thread that has started it.
pub struct Guest {
    name: String,
    folder: PathBuf,
    qemu: Child,
}

impl Guest {
    /// Starts a guest with this host name, and its files in `folder`. Call [`await_boot`](Self::await_boot) next.
    pub fn start(image: &Image, folder: &Path, name: &str, memory_mib: u32) -> Self {
        fs::create_dir_all(folder).unwrap();
        let (root, folder) = (image.file("root.raw"), folder.canonicalize().unwrap());
        succeed(
            Command::new("qemu-img")
                .args("create -f qcow2 -F raw -b".split(' '))
                .arg(root)
                .arg(folder.join("root")),
        );
        let port = TcpListener::bind("127.0.0.1:0").and_then(|it| it.local_addr()).unwrap().port();
        let ssh = format!(
            "HostName 127.0.0.1\nPort {port}\nUser root\nIdentityFile {:?}\nIdentitiesOnly yes\nIdentityAgent none\n\
             BatchMode yes\nStrictHostKeyChecking no\nUserKnownHostsFile /dev/null\nLogLevel error\nConnectTimeout 30\n\
             ControlMaster auto\nControlPersist yes\nControlPath {:?}\n",
            image.file("key"),
            folder.join("ssh"),
        );
        fs::write(folder.join("ssh_config"), ssh).unwrap();
        // KVM is not even tried, since some machines have one that cannot boot Linux. There is one processor,
        // because an emulated second one can lose its timer, which hangs the boot.
        let line = format!(
            "--pdeathsig KILL qemu-system-x86_64 -accel tcg -cpu Westmere -m {memory_mib} -machine q35 \
             -nodefaults -display none -serial file:console -drive file=root,if=virtio,cache=unsafe,discard=unmap \
             -device virtio-rng-pci -nic user,model=virtio-net-pci,ipv6=off,hostfwd=tcp:127.0.0.1:{port}-:22"
        );
        let kernel_line = format!(
            "root=/dev/vda rw console=ttyS0 loglevel=5 no_timer_check mitigations=off net.ifnames=0 systemd.hostname={name}"
        );
        let mut qemu = Command::new("setpriv");
        qemu.args(line.split(' ')).args(["-append", &kernel_line]).current_dir(&folder).stdin(Stdio::null());
        qemu.arg("-kernel").arg(image.file("vmlinuz")).arg("-initrd").arg(image.file("initrd.img"));
        Self { name: name.to_owned(), qemu: qemu.spawn().unwrap(), folder }
    }

    pub fn await_boot(&mut self) {
        let started = Instant::now();
        while !self.attempt("true").status.success() {
            assert!(started.elapsed() < TIMEOUT && !self.has_ended(), "{} has not booted", self.name);
            thread::sleep(Duration::from_secs(1));
        }
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    /// With this file, `ssh -F FILE guest COMMAND` and `scp -F FILE PATH guest:PATH` reach the guest as root.
    pub fn ssh_config(&self) -> PathBuf {
        self.folder.join("ssh_config")
    }

    /// What the kernel and systemd have printed.
    pub fn console(&self) -> String {
        String::from_utf8_lossy(&fs::read(self.folder.join("console")).unwrap_or_default()).into_owned()
    }

    pub fn has_ended(&mut self) -> bool {
        self.qemu.try_wait().unwrap().is_some()
    }

    /// Runs a script in root's bash, which stops at the first failure.
    pub fn command(&self, script: &str) -> Command {
        let mut ssh = Command::new("timeout");
        ssh.args([&TIMEOUT.as_secs().to_string(), "ssh", "-F"]).arg(self.ssh_config());
        ssh.args(["guest", "set -e -o pipefail;", script]).stdin(Stdio::null());
        ssh
    }

    pub fn attempt(&self, script: &str) -> Output {
        self.command(script).output().unwrap()
    }

    /// Runs a script that must succeed, and returns what it printed, trimmed.
    #[track_caller]
    pub fn run(&self, script: &str) -> String {
        succeed(&mut self.command(script))
    }

    /// Runs a script again and again, until it succeeds.
    #[track_caller]
    pub fn until(&self, script: &str) {
        self.run(&format!("until {{ {script}; }} >/dev/null 2>&1; do sleep 0.5; done"));
    }

    /// Writes a file that anybody may run, and the folders above it.
    #[track_caller]
    pub fn write(&self, path: &str, contents: impl AsRef<[u8]>) {
        let script = format!("mkdir -p \"$(dirname '{path}')\"; cat >'{path}'; chmod +x '{path}'");
        let mut child = self.command(&script).stdin(Stdio::piped()).spawn().unwrap();
        child.stdin.take().unwrap().write_all(contents.as_ref()).unwrap();
        assert!(child.wait().unwrap().success(), "cannot write {path}");
    }

    /// Lets the guest reach these loopback addresses of the machine outside. It has no other route.
    pub fn route(&self, addresses: impl IntoIterator<Item = Ipv4Addr>) {
        let route = |address| format!("[Route]\nDestination={address}/32\nGateway=10.0.2.2\nTable=local\n");
        let routes = String::from_iter(addresses.into_iter().map(route));
        self.run(&format!(
            "echo '[Network]\nIPv4RouteLocalnet=yes\n{routes}' >>/etc/systemd/network/eth0.network
             networkctl reload; /lib/systemd/systemd-networkd-wait-online"
        ));
    }

    /// Installs the [`package`].
    pub fn install(&self, package: &Path) {
        self.write("/root/paddock.deb", fs::read(package).unwrap());
        self.run("dpkg --install /root/paddock.deb; rm /root/paddock.deb");
    }

    /// Installs the [`package`], and joins the cluster as a gateway with the guest's name, and as an admin.
    pub fn join(&self, cluster: &Cluster, package: &Path) {
        let nodes = cluster.manifest().unwrap().nodes;
        self.route(nodes.iter().map(|node| node.process.address));
        self.install(package);
        for role in ["gateway", "admin"] {
            let mut paddock = Command::new(&nodes[0].process.command[0]);
            let token = succeed(
                paddock.args(["token", "create", "--role", role, "--config"]).arg(cluster.admin_config()),
            );
            let name = if role == "admin" { format!("{}-admin", self.name) } else { self.name.clone() };
            self.run(&format!("echo '{token}' | paddock join {role} --name {name}"));
        }
    }
}

impl Drop for Guest {
    fn drop(&mut self) {
        if thread::panicking() {
            let mut journal = Command::new("timeout");
            journal
                .args(["30", "ssh", "-n", "-F"])
                .arg(self.ssh_config())
                .args(["guest", "journalctl --lines 100"]);
            let journal = journal.output().map(|output| output.stdout).unwrap_or_default();
            let text = if journal.is_empty() {
                self.console()
            } else {
                String::from_utf8_lossy(&journal).into_owned()
            };
            eprintln!("--- {}\n{text}", self.name);
        }
        _ = self.qemu.kill();
        _ = self.qemu.wait();
    }
}

/// Packs the `paddock` program into a Debian package in `folder`, and returns the package's path.
pub fn package(program: &Path, folder: &Path) -> PathBuf {
    let mut script = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging/build-deb"));
    succeed(script.arg(program).arg(folder).env("DPKG_DEB_COMPRESSOR_TYPE", "none")).into()
}

/// Runs any program that must succeed, and returns what it printed, trimmed.
#[track_caller]
pub fn succeed(command: &mut Command) -> String {
    let output = command.output().unwrap_or_else(|error| panic!("{command:?}: {error}"));
    let [stdout, stderr] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(output.status.success(), "{command:?}: {}\n{stdout}{stderr}", output.status);
    stdout.trim().to_owned()
}
