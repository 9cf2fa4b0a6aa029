//! A real Linux guest boots from Paddock, and keeps its files while a zone and its gateway restart.

mod growth;
mod libvirt;
mod migration;
pub(crate) mod monitor;
pub(crate) mod reader;
mod reverted_node;
mod tokens;
mod vhost_faults;

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use paddock_dev::Options;
use serde_json::Value;
use tempfile::NamedTempFile;

use crate::nbd::tool;
use crate::rig::{Rig, options, succeed, until};

const SHARED_MEMORY: &str =
    "-object memory-backend-memfd,id=ram,size=256M,share=on -machine memory-backend=ram";
const KERNEL_CACHE: &str = concat!(env!("CARGO_TARGET_TMPDIR"), "/guest-kernel");
/// In the order in which the guest expects them.
const DISKS: [(&str, &str); 2] = [("boot", "64M"), ("root", "256M")];

#[test]
fn a_guest_on_nbd_keeps_its_files_while_a_zone_and_its_gateway_restart() {
    let rig = cluster_with_images(&options());
    ride_out_restarts(&rig, Guest::boot(&rig, &nbd_disks(&rig, "g1")));
}

#[test]
fn a_guest_on_vhost_user_blk_keeps_its_files_while_a_zone_and_its_gateway_restart() {
    let rig = cluster_with_images(&options());
    rig.offer_vhost("g1", "");
    let mut guest = Guest::boot(&rig, &vhost_disks(&rig, "g1"));
    guest.keeps_working();
    assert!(guest.console().contains("guest: 2 queues"));
    ride_out_restarts(&rig, guest);
}

fn ride_out_restarts(rig: &Rig, mut guest: Guest) {
    let (z1, z2) = (rig.zone("z1"), rig.zone("z2"));
    guest.keeps_working();
    rig.stop(&z1).unwrap();
    guest.keeps_working();
    rig.kill(&["g1"]).unwrap();
    rig.start(&["g1"]).unwrap();
    guest.keeps_working();
    rig.start(&z1).unwrap();
    rig.settle();

    rig.kill(&z2).unwrap();
    guest.keeps_working();
    rig.stop(&["g1"]).unwrap();
    rig.start(&["g1"]).unwrap();
    guest.keeps_working();
    rig.start(&z2).unwrap();
    guest.keeps_working();
    guest.shut_down();
    check_root(rig);
}

fn nbd_disks(rig: &Rig, gateway: &str) -> String {
    DISKS.map(|(disk, _)| nbd_disk(rig, gateway, disk)).join(" ")
}

/// The options that `disk info` prints, for the host of `gateway`.
fn nbd_disk(rig: &Rig, gateway: &str, disk: &str) -> String {
    let [usual, wanted] = ["g1", gateway].map(|name| rig.process(name).socket.display().to_string());
    let info: Value = rig.json(&format!("disk info {disk}"));
    info["qemu"].as_str().unwrap().replace("=d0", &format!("={disk}")).replace(&usual, &wanted)
}

fn vhost_disks(rig: &Rig, gateway: &str) -> String {
    format!("{SHARED_MEMORY} {}", DISKS.map(|(disk, _)| vhost_disk(rig, gateway, disk)).join(" "))
}

fn vhost_disk(rig: &Rig, gateway: &str, disk: &str) -> String {
    vhost_device(disk, &rig.vhost_socket(gateway, disk))
}

fn vhost_device(disk: &str, socket: &Path) -> String {
    let chardev = format!("-chardev socket,id={disk},path={},reconnect=1", socket.display());
    format!("{chardev} -device vhost-user-blk-pci,chardev={disk},num-queues=2")
}

fn check_root(rig: &Rig) {
    let copy = rig.dir().join("after.raw");
    succeed(tool(&format!("qemu-img convert -f raw -O raw {}", rig.uri("root"))).arg(&copy));
    succeed(tool("/sbin/e2fsck -f -n").arg(&copy));
}

fn cluster_with_images(options: &Options) -> Rig {
    let rig = Rig::with(options);
    let images = rig.dir().join("images");
    fs::create_dir(&images).unwrap();
    build_images(&images);
    for (disk, size) in DISKS {
        rig.run(&format!("disk create {disk} {size}"));
        let image = images.join(format!("{disk}.raw"));
        succeed(tool("qemu-img convert -n -f raw -O raw").arg(image).arg(rig.uri(disk).to_string()));
    }
    rig
}

fn build_images(folder: &Path) {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/guest/build-images.sh");
    succeed(Command::new(script).arg(KERNEL_CACHE).arg(folder));
}

/// Runs `workload.sh`. It is emulated, so that the test is the same with KVM and without.
struct Guest {
    qemu: Child,
    console: PathBuf,
}

impl Guest {
    fn boot(rig: &Rig, disks: &str) -> Self {
        Self::boot_in(rig.dir(), disks)
    }

    fn boot_in(folder: &Path, disks: &str) -> Self {
        let (output, console) = NamedTempFile::new_in(folder).unwrap().keep().unwrap();
        let mut qemu = tool("qemu-system-x86_64 -m 256M -smp 2 -nodefaults -no-reboot -display none");
        // With a thread for each processor, the emulator can abort when one of them changes the memory map.
        qemu.args(["-accel", "tcg,thread=single"]);
        qemu.args(["-serial", "stdio"]).args(shell_words::split(disks).unwrap());
        qemu.stdin(Stdio::piped()).stderr(output.try_clone().unwrap()).stdout(output);
        Self { qemu: qemu.spawn().unwrap(), console }
    }

    fn console(&self) -> String {
        String::from_utf8_lossy(&fs::read(&self.console).unwrap()).into_owned()
    }

    #[track_caller]
    fn keeps_working(&mut self) {
        let rounds = |guest: &Self| guest.console().matches(" is right").count();
        let goal = rounds(self) + 5;
        until("the guest has checked its files again", || {
            assert!(self.qemu.try_wait().unwrap().is_none(), "the guest died");
            rounds(self) >= goal
        });
    }

    fn shut_down(mut self) {
        self.qemu.stdin.as_ref().unwrap().write_all(b"\n").unwrap();
        until("the guest is off", || self.qemu.try_wait().unwrap().is_some());
        let console = self.console();
        assert!(
            console.contains("guest: finished")
                && !console.contains("I/O error")
                && !console.contains("EXT4-fs")
        );
    }
}

impl Drop for Guest {
    fn drop(&mut self) {
        let _ = self.qemu.kill();
        let _ = self.qemu.wait();
        // Shown only if the test fails.
        println!("{}", self.console());
    }
}
