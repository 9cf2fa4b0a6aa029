//! libvirt runs a guest on the XML that `disk info` prints. It runs as nobody, because for root it wants users
//! and groups of its own.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Child, Command};

use paddock_admin_types::Disk;
use paddock_dev::Options;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use super::{DISKS, cluster_with_images};
use crate::nbd::{complaint_of, reconfigure, tool};
use crate::rig::{Rig, options, succeed, until};

/// With a thread for each processor, the emulator can abort when one of them changes the memory map.
const EMULATOR: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/guest/emulator.sh");

#[test]
fn a_guest_boots_through_libvirt_outlasts_its_gateway_and_sees_its_disk_grow() {
    let rig = cluster_with_images(&options());
    let host = Host::start(&rig, "g1");
    host.create_guest(&rig);
    host.keeps_working();

    reconfigure(&rig, "reconnect_on_growth = true");
    host.keeps_working();

    rig.run("disk grow root 512M");
    host.keeps_working();
    succeed(&mut host.virsh("blockresize vm vdb 512M"));
    until("the guest has noticed", || host.console().contains("on disks of 131072 1048576 sectors"));
    assert!(!host.console().contains("I/O error"));
}

#[test]
fn virsh_migrates_a_guest_there_and_back_once_its_disks_may_follow() {
    let rig = cluster_with_images(&Options { gateways: 2, ..options() });
    let [first, second] = ["g1", "g2"].map(|gateway| Host::start(&rig, gateway));
    first.create_guest(&rig);
    first.keeps_working();
    assert!(complaint_of(&mut first.migrate_to(&second)).contains("paddock disk migrate"));
    first.keeps_working();

    for (from, to) in [(&first, &second), (&second, &first)] {
        for (disk, _) in DISKS {
            rig.run(&format!("disk migrate {disk} --to {}", to.gateway));
        }
        succeed(&mut from.migrate_to(to));
        to.keeps_working();
        // The guest never writes to its boot disk.
        until("the old QEMU has closed", || rig.attempt("disk migrate boot --finish").status.success());
        let has_moved = |disk: &Disk| disk.attached_to.as_deref() == Some(to.gateway);
        until("the disks have moved", || rig.json::<Vec<Disk>>("disk list").iter().all(has_moved));
    }
    assert!(!first.console().contains("I/O error"));
}

#[test]
fn virsh_moves_a_running_guest_s_disk_out_to_a_file_and_into_a_new_disk() {
    let rig = cluster_with_images(&options());
    let host = Host::start(&rig, "g1");
    host.create_guest(&rig);
    host.keeps_working();
    let file = host.home.join("root.qcow2");

    succeed(
        &mut host
            .virsh(&format!("blockcopy vm vdb {} --format qcow2 --transient-job --pivot", file.display())),
    );
    until("the old disk is free", || rig.attempt("disk remove root --yes --purge").status.success());
    host.keeps_working();

    rig.run("disk create new 256M");
    let issued: Value =
        rig.json(&format!("attachment create new --host g1 --socket {}", host.socket(&rig).display()));
    fs::write(host.home.join("disk.xml"), issued["libvirt"].as_str().unwrap()).unwrap();
    succeed(&mut host.virsh("blockcopy vm vdb --xml disk.xml --reuse-external --transient-job --pivot"));
    File::create(file).unwrap();
    host.keeps_working();

    assert!(rig.json::<Disk>("disk info new").in_use);
    assert!(!host.console().contains("I/O error"));
}

#[test]
fn virsh_moves_a_running_guest_s_disk_to_another_pool() {
    let rig = cluster_with_images(&Options { nodes: 3, ..options() });
    rig.run(&format!("dev add --nodes 3 --pool slow --dir {}", rig.dir().display()));
    let host = Host::start(&rig, "g1");
    host.create_guest(&rig);
    host.keeps_working();

    rig.run("disk create new 256M --pool slow");
    let issued: Value =
        rig.json(&format!("attachment create new --host g1 --socket {}", host.socket(&rig).display()));
    fs::write(host.home.join("disk.xml"), issued["libvirt"].as_str().unwrap()).unwrap();
    succeed(&mut host.virsh("blockcopy vm vdb --xml disk.xml --reuse-external --transient-job --pivot"));
    until("the old disk is free", || rig.attempt("disk remove root --yes --purge").status.success());
    host.keeps_working();

    assert!(rig.replicas("new", 0).iter().all(|node| rig.member(node).pool == "slow"));
    assert!(!host.console().contains("I/O error"));
}

/// A libvirtd with a name of its own, which finds its gateway's socket where every host does.
struct Host {
    gateway: &'static str,
    home: PathBuf,
    daemon: Child,
}

impl Host {
    fn start(rig: &Rig, gateway: &'static str) -> Self {
        let (home, usual) = (rig.dir().join(format!("{gateway}.lv")), rig.dir().join("run"));
        for folder in [&home.join("libvirt"), &usual] {
            fs::create_dir_all(folder).unwrap();
        }
        let identity = fs::read_to_string("/proc/sys/kernel/random/uuid").unwrap();
        fs::write(home.join("libvirt/libvirtd.conf"), format!("host_uuid = '{}'\n", identity.trim()))
            .unwrap();
        fs::write(home.join("libvirt/qemu.conf"), "stdio_handler = 'file'\n").unwrap();
        let script = format!(
            "hostname {gateway} && mount --bind {} {} && exec unshare --map-user=65534 --map-group=65534 /usr/sbin/libvirtd",
            rig.process(gateway).socket.parent().unwrap().display(),
            usual.display()
        );
        let mut daemon = tool("unshare --map-root-user --mount --uts sh -c");
        daemon.arg(script).envs(["HOME", "XDG_CONFIG_HOME", "XDG_RUNTIME_DIR"].map(|name| (name, &home)));
        daemon.stderr(File::create(home.join("log")).unwrap());
        let host = Self { gateway, daemon: daemon.spawn().unwrap(), home };
        until("libvirt listens", || host.home.join("libvirt/libvirt-sock").exists());
        host
    }

    fn socket(&self, rig: &Rig) -> PathBuf {
        rig.dir().join("run").join(rig.process(self.gateway).socket.file_name().unwrap())
    }

    fn create_guest(&self, rig: &Rig) {
        let socket = self.socket(rig);
        let disk = |disk: &str, target| {
            let info: Value = rig.json(&format!("disk info {disk} --socket {}", socket.display()));
            info["libvirt"].as_str().unwrap().replace("'vda'", target)
        };
        let xml = format!(
            "<domain type='qemu'><name>vm</name><memory unit='MiB'>256</memory><vcpu>2</vcpu>
             <os><type arch='x86_64'>hvm</type></os><features><acpi/></features>
             <devices><emulator>{EMULATOR}</emulator>
             {}{}<serial type='file'><source path='{}' append='on'/></serial></devices></domain>",
            disk("boot", "'vda'"),
            disk("root", "'vdb'"),
            self.home.with_file_name("console").display()
        );
        fs::write(self.home.join("vm.xml"), xml).unwrap();
        succeed(&mut self.virsh("create vm.xml"));
    }

    fn uri(&self) -> String {
        format!("qemu+unix:///session?socket={}/libvirt/libvirt-sock", self.home.display())
    }

    fn virsh(&self, line: &str) -> Command {
        let mut virsh = tool(&format!("virsh -c {} {line}", self.uri()));
        virsh.current_dir(&self.home).env("HOME", &self.home);
        virsh
    }

    fn migrate_to(&self, other: &Self) -> Command {
        self.virsh(&format!("migrate --live vm {} unix://{}/stream", other.uri(), other.home.display()))
    }

    fn console(&self) -> String {
        String::from_utf8_lossy(&fs::read(self.home.with_file_name("console")).unwrap_or_default())
            .into_owned()
    }

    /// Before 9.2 libvirt drops the reconnect delay, and a guest that has lost its gateway is paused.
    #[track_caller]
    fn keeps_working(&self) {
        let rounds = || self.console().matches(" is right").count();
        let goal = rounds() + 5;
        until("the guest has checked its files again", || {
            // This is refused while the guest runs.
            _ = self.virsh("resume vm").output().unwrap();
            rounds() >= goal
        });
    }
}

impl Drop for Host {
    fn drop(&mut self) {
        let pid = fs::read_to_string(self.home.join("libvirt/qemu/run/vm.pid")).ok();
        let pid = pid.and_then(|pid| Pid::from_raw(pid.trim().parse().ok()?));
        if let Some(qemu) = pid {
            _ = kill_process(qemu, Signal::KILL);
        }
        _ = self.daemon.kill();
        _ = self.daemon.wait();
        // Shown only if the test fails.
        println!("{}", self.console());
    }
}
