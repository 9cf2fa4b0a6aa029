//! libvirt runs a guest on the XML that `disk info` prints. It runs inside `virsh`, and needs no daemon.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use super::cluster_with_images;
use crate::nbd::{reconfigure, tool};
use crate::rig::{Rig, options, succeed, until};

#[test]
fn a_guest_boots_through_libvirt_outlasts_its_gateway_and_sees_its_disk_grow() {
    let rig = cluster_with_images(&options());
    let domain = Domain::create(&rig);
    domain.keeps_working();

    reconfigure(&rig, "reconnect_on_growth = true");
    domain.keeps_working();

    rig.run("disk grow root 512M");
    domain.keeps_working();
    succeed(&mut domain.virsh("blockresize vm vdb 512M"));
    until("the guest has noticed", || domain.console().contains("on disks of 131072 1048576 sectors"));
    assert!(!domain.console().contains("I/O error"));
}

struct Domain {
    home: PathBuf,
}

impl Domain {
    fn create(rig: &Rig) -> Self {
        let domain = Self { home: rig.dir().join("lv") };
        let disk = |disk: &str, target| {
            let info: Value = rig.json(&format!("disk info {disk}"));
            info["libvirt"].as_str().unwrap().replace("'vda'", target)
        };
        let xml = format!(
            "<domain type='qemu'><name>vm</name><memory unit='MiB'>256</memory><vcpu>2</vcpu>
             <os><type arch='x86_64'>hvm</type></os><features><acpi/></features>
             <devices>{}{}<serial type='file'><source path='{}/console'/></serial></devices></domain>",
            disk("boot", "'vda'"),
            disk("root", "'vdb'"),
            domain.home.display()
        );
        fs::create_dir_all(domain.home.join("etc")).unwrap();
        fs::write(domain.home.join("etc/qemu.conf"), "stdio_handler = 'file'\n").unwrap();
        fs::write(domain.home.join("vm.xml"), xml).unwrap();
        succeed(&mut domain.virsh("create vm.xml"));
        domain
    }

    /// As nobody, because for root libvirt wants users and groups of its own.
    fn virsh(&self, line: &str) -> Command {
        let uri = format!("qemu:///embed?root={}", self.home.display());
        let mut virsh = tool(&format!("unshare --map-user=65534 --map-group=65534 virsh -c {uri} {line}"));
        virsh.current_dir(&self.home).env("HOME", &self.home);
        virsh
    }

    fn console(&self) -> String {
        String::from_utf8_lossy(&fs::read(self.home.join("console")).unwrap_or_default()).into_owned()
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

impl Drop for Domain {
    fn drop(&mut self) {
        let pid = fs::read_to_string(self.home.join("run/qemu/vm.pid")).ok();
        let pid = pid.and_then(|pid| Pid::from_raw(pid.trim().parse().ok()?));
        pid.into_iter().for_each(|qemu| _ = kill_process(qemu, Signal::KILL));
        // Shown only if the test fails.
        println!("{}", self.console());
    }
}
