//! A client that asks for a plain name is known by its process, so a process that may stand for others is refused.

use std::fs;
use std::io::{self, Read, Write};
use std::process::{Command, Stdio};

use paddock_admin_types::Disk;
use paddock_known_issue::expect_failure;

use super::qemu_io::QemuIo;
use super::script::Script;
use super::{raw, small_cluster, tool};
use crate::rig::{Background, Rig, until};

/// Whether a process that goes by the name `program` gets the export.
fn is_admitted(rig: &Rig, program: &str, export: &str) -> bool {
    const OPEN: &str = "import pathlib, socket, sys
pathlib.Path('/proc/self/comm').write_text(sys.argv[1])
own = socket.socket(socket.AF_UNIX)
own.connect(sys.argv[2])
own.sendall(bytes.fromhex(sys.argv[3]))
print(len(own.recv(29, socket.MSG_WAITALL)))";
    let bytes = [raw::export_name(export), raw::request(raw::DISCONNECT, 0, 0)].concat();
    let request = String::from_iter(bytes.iter().map(|byte| format!("{byte:02x}")));
    let mut python = Command::new("python3");
    let output =
        python.args(["-c", OPEN, program]).arg(rig.process("g1").socket).arg(request).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    output.stdout == b"28\n"
}

fn with_snapshot() -> Rig {
    let rig = small_cluster(1);
    rig.run("disk create vm 4M");
    rig.run("disk snapshot vm first");
    rig
}

/// Restarts the gateway without the right to look into other processes.
fn restart_without_insight(rig: &Rig) -> Background {
    rig.stop(&["g1"]).unwrap();
    let log = fs::File::options().append(true).open(rig.process("g1").log).unwrap();
    let mut gateway = tool("setpriv --bounding-set -sys_ptrace");
    let gateway =
        Background::spawn(gateway.args(rig.process("g1").command).stdout(Stdio::null()).stderr(log));
    let look = format!("qemu-img info {}", rig.uri("vm@first"));
    until("the gateway serves QEMU", || tool(&look).output().unwrap().status.success());
    gateway
}

/// Whether a guest gets the export through a proxy of no known program, whose only socket is the gateway's.
fn is_admitted_through_pipes(rig: &Rig, export: &str) -> bool {
    const PROXY: &str = "import os, select, socket, sys
own = socket.socket(socket.AF_UNIX)
own.connect(sys.argv[1])
while data := os.read(source := select.select([0, own.fileno()], [], [])[0][0], 4096):
    os.write(1 if source else own.fileno(), data)";
    let ((input, mut to_proxy), (mut from_proxy, output)) = (io::pipe().unwrap(), io::pipe().unwrap());
    let _proxy = Background::spawn(
        Command::new("python3").args(["-c", PROXY]).arg(rig.process("g1").socket).stdin(input).stdout(output),
    );
    from_proxy.read_exact(&mut [0; 18]).unwrap();
    to_proxy.write_all(&raw::export_name(export)).unwrap();
    from_proxy.read_exact(&mut [0; 10]).is_ok()
}

#[test]
fn a_proxy_needs_a_name_although_it_has_no_other_socket_and_its_program_is_unknown() {
    let rig = with_snapshot();
    for export in ["vm", "vm@first"] {
        assert!(is_admitted(&rig, "backup", export));
        assert!(!is_admitted_through_pipes(&rig, export), "a guest behind a proxy has got {export}");
        assert!(is_admitted_through_pipes(&rig, &format!("{export}/guest")));
    }
}

#[test]
fn a_server_of_disks_needs_a_name_although_it_has_no_client_yet() {
    let rig = with_snapshot();
    for server in ["nbdkit", "qemu-nbd"] {
        assert!(!is_admitted(&rig, server, "vm@first"), "{server}");
        assert!(is_admitted(&rig, server, "vm@first/guest"), "{server}");
    }
}

#[test]
fn a_process_that_the_gateway_cannot_look_into_needs_a_name_unless_its_program_is_listed_as_root() {
    let rig = with_snapshot();
    let _gateway = restart_without_insight(&rig);

    assert!(!is_admitted(&rig, "tunnel", "vm@first"));
    assert!(is_admitted(&rig, "tunnel", "vm@first/guest"));
    for listed in ["nbdcopy", "vma", "pbs-restore"] {
        assert!(is_admitted(&rig, listed, "vm@first"), "{listed}");
    }
}

#[test]
fn a_process_that_has_its_disk_gets_it_back_although_it_would_now_need_a_name_as_root() {
    let rig = with_snapshot();
    let mut lost = rig.client("vm");
    lost.write(0, &[1]).unwrap();
    let _gateway = restart_without_insight(&rig);

    assert_eq!(rig.client("vm").read(0, 1).unwrap(), [1]);
}

#[test]
fn an_unlisted_program_that_listens_or_may_reach_another_machine_needs_a_name() {
    let rig = with_snapshot();
    let on_path =
        format!("own = socket.create_server('{}/proxy', family=socket.AF_UNIX)", rig.dir().display());
    for socket in [
        "own = socket.create_server(('127.0.0.1', 0))",
        &on_path,
        "own = socket.socket(socket.AF_UNIX); own.bind(''); own.listen()",
        "own = socket.socket(type=socket.SOCK_DGRAM)",
    ] {
        let mut proxy = Script::start(socket, &[]);
        assert!(!proxy.opens(&rig, "g1", "vm@first"), "{socket}");
        assert!(proxy.opens(&rig, "g1", "vm@first/guest"), "{socket}");
    }
}

/// A proxy that speaks NBD is killed on g1, and its guest's successor writes the disk and ends.
fn replace_guest_of_killed_proxy(successor_s_gateway: &str) -> Rig {
    let rig = small_cluster(2);
    rig.run("disk create vm 4M");
    rig.run("gateway hold 1h");
    let mut proxy = Script::start("", &[]);
    assert!(proxy.opens(&rig, "g1", "vm"));
    proxy.write();

    drop(proxy);

    assert!(!Script::start("", &[]).opens(&rig, "g2", "vm"), "the proxy's end has freed the disk");
    rig.run("gateway hold 1s");
    until("the hold ends", || !rig.json::<Disk>("disk info vm").in_use);
    let mut successor = QemuIo::open(&rig, successor_s_gateway, "vm", 3);
    successor.run("write -q 0 4k");
    successor.quit();
    rig
}

#[test]
fn an_unlisted_program_that_is_killed_keeps_its_disk_and_its_host_is_barred_once_another_has_that() {
    let rig = replace_guest_of_killed_proxy("g2");

    assert!(!Script::start("", &[]).opens(&rig, "g1", "vm"), "the restarted proxy was let in");

    rig.run("gateway readmit g1");
    assert!(Script::start("", &[]).opens(&rig, "g1", "vm"));
}

/// The gateway sees the same of a script that was killed, and is run again later.
#[test]
fn a_killed_proxy_s_guest_stays_out_after_a_successor_on_its_own_host() {
    let rig = replace_guest_of_killed_proxy("g1");

    let is_let_in = Script::start("", &[]).opens(&rig, "g1", "vm");

    expect_failure("was let in", || assert!(!is_let_in, "the restarted proxy was let in"));
}

/// The gateway sees the same of a script that has failed at the restart, and is run again later.
#[test]
fn the_guest_of_a_proxy_that_has_ended_without_a_connection_stays_out_after_a_successor() {
    let rig = small_cluster(2);
    rig.run("disk create vm 4M");
    let mut proxy = Script::start("", &[]);
    assert!(proxy.opens(&rig, "g1", "vm"));
    rig.stop(&["g1"]).unwrap();
    drop(proxy);
    rig.start(&["g1"]).unwrap();
    until("the disk is free", || !rig.json::<Disk>("disk info vm").in_use);
    let mut successor = QemuIo::open(&rig, "g2", "vm", 3);
    successor.run("write -q 0 4k");
    successor.quit();

    let is_let_in = Script::start("", &[]).opens(&rig, "g1", "vm");

    expect_failure("was let in", || assert!(!is_let_in, "the restarted proxy was let in"));
}

/// Proxmox's `qm enroll-efi-keys` runs it so.
#[test]
fn a_storage_daemon_that_serves_no_guest_opens_a_plain_name() {
    let rig = small_cluster(1);
    rig.run("disk create vm 4M");
    let line = format!(
        "qemu-storage-daemon --blockdev nbd,node-name=vm,export=vm,server.type=unix,server.path={} --object help",
        rig.process("g1").socket.display()
    );

    // It takes its options in order, so the help ends it once the disk is open.
    let answer = tool(&line).output().unwrap();

    let said = String::from_utf8(answer.stderr).unwrap();
    expect_failure("its program serves disks to others", || assert!(answer.status.success(), "{said}"));
}
