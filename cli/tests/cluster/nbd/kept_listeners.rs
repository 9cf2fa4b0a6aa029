//! A gateway's listeners outlive its process, and a gateway that hangs is replaced.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::net::UnixStream;
use std::process::Command;

use super::qemu_io::QemuIo;
use super::{listen, raw, small_cluster};
use crate::rig::{Background, Rig, WAIT_TIMEOUT, until};

/// The keeper starts beside the gateway, which may therefore need a second try.
fn await_deposit(rig: &Rig) {
    let sockets_of = |name: &str| {
        let files = fs::read_dir(format!("/proc/{}/fd", rig.process(name).pid.unwrap())).unwrap().flatten();
        let targets = files.filter_map(|it| fs::read_link(it.path()).ok());
        Vec::from_iter(targets.filter(|it| it.to_string_lossy().starts_with("socket:")))
    };
    until("the keeper has the listener", || {
        let kept = sockets_of("keeper");
        sockets_of("g1").iter().any(|it| kept.contains(it))
    });
}

#[test]
fn clients_that_connect_while_their_gateway_is_dead_are_served_by_the_next() {
    let rig = small_cluster(1);
    let address = listen(&rig);
    rig.run("disk create local 4M");
    rig.run("disk create remote 4M");
    await_deposit(&rig);
    rig.kill(&["g1"]).unwrap();

    let (mut local, mut remote) = (raw::ask_for(&rig, "local"), TcpStream::connect(address).unwrap());
    remote.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
    remote.write_all(&raw::export_name("remote/guest")).unwrap();
    rig.start(&["g1"]).unwrap();

    raw::await_export(&mut local);
    raw::await_export(&mut remote);
}

#[test]
fn a_client_of_a_gateway_that_stays_away_is_turned_away_in_the_end() {
    let rig = small_cluster(1);
    await_deposit(&rig);
    rig.stop(&["g1"]).unwrap();

    let mut client = raw::connect(&rig);

    raw::await_hang_up(&mut client);
    UnixStream::connect(rig.process("g1").socket).unwrap_err();
}

#[test]
fn a_keeper_that_hangs_does_not_keep_the_next_gateway_from_its_socket() {
    let rig = small_cluster(1);
    rig.run("disk create vm 4M");
    await_deposit(&rig);
    rig.pause(&["keeper"]).unwrap();
    rig.kill(&["g1"]).unwrap();

    rig.start(&["g1"]).unwrap();

    until("the gateway greets", || {
        UnixStream::connect(rig.process("g1").socket).is_ok_and(|mut client| {
            client.set_read_timeout(Some(std::time::Duration::from_millis(200))).unwrap();
            client.read_exact(&mut [0; 18]).is_ok()
        })
    });
    QemuIo::open(&rig, "g1", "vm", 0).run("write -q 0 4k");
}

#[test]
fn a_gateway_whose_worker_hangs_starts_again_and_its_guest_goes_on() {
    let rig = small_cluster(1);
    rig.run("disk create vm 4M");
    let mut guest = QemuIo::open(&rig, "g1", "vm", 120);
    guest.run("write -q -P 1 0 4k");
    let threads = fs::read_dir(format!("/proc/{}/task", rig.process("g1").pid.unwrap())).unwrap().flatten();
    let is_worker = |it: &fs::DirEntry| {
        fs::read_to_string(it.path().join("comm")).is_ok_and(|it| it.starts_with("gateway"))
    };
    let worker = threads.filter(is_worker).last().unwrap();
    let mut strace = Command::new("strace");
    strace.args(["-o", "/dev/null", "-e", "inject=recvfrom:delay_enter=600s", "-p"]).arg(worker.file_name());
    let strace = Background::spawn(&mut strace);
    let status = || fs::read_to_string(worker.path().join("status")).unwrap();
    until("the worker is traced", || !status().contains("TracerPid:\t0"));

    guest.begin("read -q -P 1 0 4k");

    // The tracer would also keep the thread from ending.
    let main = format!("/proc/{}/status", rig.process("g1").pid.unwrap());
    until("the gateway ends its threads", || fs::read_to_string(&main).unwrap().contains("zombie"));
    drop(strace);
    assert_eq!(guest.complaint(), "");
    assert!(fs::read_to_string(rig.process("g1").log).unwrap().contains("has hung"));
}
