//! A client that asks for a plain name is known by its process, so only a listed program may.

use std::fs;
use std::process::Stdio;

use super::script::Script;
use super::{reconfigure, small_cluster, tool};
use crate::rig::{Background, Rig, until};

/// Whether a process that goes by the name `program` gets the export.
fn is_admitted(rig: &Rig, program: &str, export: &str) -> bool {
    Script::start(program, &[]).opens(rig, "g1", export)
}

fn with_snapshot() -> Rig {
    let rig = small_cluster(1);
    rig.run("disk create vm 4M");
    rig.run("disk snapshot vm first");
    rig
}

/// The script looks like any client. So does a proxy that speaks NBD itself, and has only pipes.
#[test]
fn a_program_that_is_not_listed_by_its_exact_name_needs_a_name_or_a_token() {
    let rig = with_snapshot();
    for program in ["tunnel", "nbdkit", "qemu-nbd", "qemu-proxy", "kvm-relay", "fio2"] {
        for export in ["vm", "vm@first"] {
            assert!(!is_admitted(&rig, program, export), "{program} has got {export}");
        }
        assert!(is_admitted(&rig, program, &format!("vm@first/{program}")), "{program}");
    }
    assert!(is_admitted(&rig, "tunnel", &rig.issue("vm --host g1").export));
}

#[test]
fn a_listed_program_is_admitted_although_the_gateway_cannot_look_into_its_process_as_root() {
    let rig = with_snapshot();
    rig.stop(&["g1"]).unwrap();
    let log = fs::File::options().append(true).open(rig.process("g1").log).unwrap();
    let mut gateway = tool("setpriv --bounding-set -sys_ptrace");
    let _gateway =
        Background::spawn(gateway.args(rig.process("g1").command).stdout(Stdio::null()).stderr(log));
    let look = format!("qemu-img info {}", rig.uri("vm@first"));
    until("the gateway serves QEMU", || tool(&look).output().unwrap().status.success());

    for listed in ["nbdcopy", "vma", "pbs-restore"] {
        assert!(is_admitted(&rig, listed, "vm@first"), "{listed}");
    }
}

#[test]
fn a_process_that_has_its_disk_gets_it_back_although_its_program_is_listed_no_more() {
    let rig = with_snapshot();
    reconfigure(&rig, "direct_clients = ['backup']");
    let mut backup = Script::start("backup", &[]);
    assert!(backup.opens(&rig, "g1", "vm"));
    assert!(is_admitted(&rig, "nbdcopy", "vm@first"), "the setting has replaced the usual programs");

    reconfigure(&rig, "direct_clients = []");

    assert!(!backup.opens(&rig, "g1", "vm@first"));
    assert!(backup.opens(&rig, "g1", "vm"));
    backup.write();
}

/// Proxmox's `qm enroll-efi-keys` runs it so, with the token of the volume that it has activated.
#[test]
fn a_storage_daemon_that_serves_no_guest_opens_a_disk_only_with_a_token() {
    let rig = small_cluster(1);
    rig.run("disk create vm 4M");
    // It takes its options in order, so the help ends it once the disk is open.
    let opens = |export: &str| {
        let socket = rig.process("g1").socket;
        let disk =
            format!("nbd,node-name=vm,export={export},server.type=unix,server.path={}", socket.display());
        tool(&format!("qemu-storage-daemon --blockdev {disk} --object help"))
            .output()
            .unwrap()
            .status
            .success()
    };

    assert!(!opens("vm"));
    assert!(opens(&rig.issue("vm --host g1").export));
}
