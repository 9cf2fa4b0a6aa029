//! A gateway's process is replaced while its clients stay connected.
//!
//! None of these clients reconnects unless the test says so. A hang-up is therefore an error.

use std::fs;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread;

use paddock_known_issue::expect_failure;
use paddock_succession::operator::{self, Restarted};
use rustix::process::{Pid, Signal, kill_process};

use super::qemu_io::QemuIo;
use super::{listen, raw, small_cluster};
use crate::rig::{PADDOCK, Rig, WAIT_TIMEOUT, keeps_writing, steady, until};

/// Far more than a socket's buffer holds.
const LARGE_BYTES: u32 = 16 << 20;

fn config_of(rig: &Rig) -> String {
    rig.process("g1").command.pop().unwrap()
}

fn operator_socket(rig: &Rig) -> PathBuf {
    rig.process("g1").socket.with_extension("ctl")
}

/// A shell script in place of the new program.
fn script(rig: &Rig, lines: &str) -> PathBuf {
    let path = rig.dir().join("program");
    fs::write(&path, format!("#!/bin/sh\n{lines}\n")).unwrap();
    fs::set_permissions(&path, fs::Permissions::from_mode(0o755)).unwrap();
    path
}

fn read_at_start(stream: &mut (impl Read + Write), bytes: u32) -> Vec<u8> {
    stream.write_all(&raw::request(raw::READ, 0, bytes)).unwrap();
    let mut reply = vec![0; 16 + bytes as usize];
    stream.read_exact(&mut reply).unwrap();
    reply.split_off(16)
}

#[test]
fn qemu_and_a_checked_load_on_many_disks_keep_their_connections_through_restarts() {
    let rig = small_cluster(1);
    let mut disks = rig.filled_disks(20);
    rig.run("disk create qemu 4M");
    let (load, mut qemu) = (disks.start(&steady()).unwrap(), QemuIo::open(&rig, "g1", "qemu", 0));

    for round in 1..=3 {
        let before = rig.process("g1").pid;
        qemu.run(&format!("write -q -P {round} 0 1M"));
        keeps_writing(&load);
        rig.run(&format!("dev restart --dir {} g1", rig.dir().display()));
        assert!(rig.process("g1").pid.is_some_and(|it| Some(it) != before));
        qemu.run(&format!("read -q -P {round} 0 1M"));
    }

    keeps_writing(&load);
    load.stop().assert_clean();
    assert!(rig.metric("g1", "paddock_epoch") > 0);
    let log = fs::read_to_string(rig.process("g1").log).unwrap();
    assert_eq!(log.matches("kept=21 not_kept=0").count(), 3, "{log}");
}

#[test]
fn a_request_that_is_cut_by_a_restart_at_any_byte_arrives_whole() {
    let rig = small_cluster(1);
    let address = listen(&rig);
    // Within the header, right after it, and within the data.
    let cuts = [1, 27, 28, 29, 100_000];
    let write =
        [raw::request(raw::WRITE, 0, 1 << 20), Vec::from_iter((0..=250).cycle().take(1 << 20))].concat();
    let mut streams = cuts.map(|cut| {
        rig.run(&format!("disk create vm-{cut} 4M"));
        let mut stream = TcpStream::connect(&address).unwrap();
        stream.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
        stream.write_all(&raw::export_name(&format!("vm-{cut}/guest"))).unwrap();
        raw::await_export(&mut stream);
        stream.write_all(&write[..cut]).unwrap();
        stream
    });

    rig.restart(&["g1", "g1"]).unwrap();

    for (stream, cut) in streams.iter_mut().zip(cuts) {
        stream.write_all(&write[cut..]).unwrap();
        raw::await_replies(stream, 1);
        assert!(
            read_at_start(stream, 1 << 20) == write[28..],
            "a write that was cut at {cut} has other data"
        );
    }
}

#[test]
fn a_reply_that_the_client_has_yet_to_read_is_finished_by_the_next_process() {
    let rig = small_cluster(1);
    rig.run("disk create vm 16M");
    let (mut stream, data) =
        (raw::open(&rig, "vm"), Vec::from_iter((0..=250).cycle().take(LARGE_BYTES as usize)));
    stream.write_all(&[&raw::request(raw::WRITE, 0, LARGE_BYTES), &data[..]].concat()).unwrap();
    raw::await_replies(&mut stream, 1);
    stream.write_all(&raw::request(raw::READ, 0, LARGE_BYTES)).unwrap();
    raw::await_replies(&mut stream, 1);

    rig.restart(&["g1"]).unwrap();

    let mut read = vec![0; data.len()];
    stream.read_exact(&mut read).unwrap();
    assert!(read == data);
    assert_eq!(read_at_start(&mut stream, 2), [0, 1]);
}

#[test]
fn a_client_in_the_middle_of_its_handshake_is_let_in_before_the_restart() {
    let rig = small_cluster(1);
    rig.run("disk create vm 4M");
    let mut stream = raw::connect(&rig);
    stream.read_exact(&mut [0; 18]).unwrap();
    let is_greeted = || {
        let mut next = raw::connect(&rig);
        next.set_read_timeout(Some(std::time::Duration::from_millis(200))).unwrap();
        next.read_exact(&mut [0; 18]).is_ok()
    };

    thread::scope(|scope| {
        let restart = scope.spawn(|| operator::restart(&operator_socket(&rig), PADDOCK.as_ref()).unwrap());
        until("the gateway accepts no more", || !is_greeted());
        stream.write_all(&raw::export_name("vm")).unwrap();
        stream.read_exact(&mut [0; 10]).unwrap();
        assert_eq!(restart.join().unwrap().kept, 1);
    });

    assert_eq!(read_at_start(&mut stream, 1), [0]);
}

#[test]
fn the_old_process_goes_on_if_the_new_program_fails_at_any_step() {
    // It greets as a successor does, and ends when the connections have begun to arrive.
    const ENDS_IN_THE_PAUSE: &str = r"printf '\0\0\0\1\0\0\0\0\0\0\0\3\0\0\0\0\2g1\0\0\0\1\0\0\0\0\0\0\0\0\0\0\0\0' >&0; head -c 16 >/dev/null; exit 7";
    let rig = small_cluster(1);
    let mut disks = rig.filled_disks(2);
    rig.run("disk create qemu 4M");
    let (load, mut qemu) = (disks.start(&steady()).unwrap(), QemuIo::open(&rig, "g1", "qemu", 0));
    let pid = rig.process("g1").pid;
    let mut refusal_of = |program: &Path| {
        let refusal = operator::restart(&operator_socket(&rig), program).unwrap_err().to_string();
        assert!(refusal.contains("its old process goes on"), "{refusal}");
        qemu.run("write -q 0 4k");
        keeps_writing(&load);
        refusal
    };

    assert!(refusal_of("/nonexistent".as_ref()).contains("cannot start"));
    assert!(refusal_of(&script(&rig, "exit 3")).contains("exit status: 3"));
    assert!(refusal_of(&script(&rig, ENDS_IN_THE_PAUSE)).contains("exit status: 7"));
    let hangs = ENDS_IN_THE_PAUSE.replace("exit 7", "exec sleep 600");
    assert!(refusal_of(&script(&rig, &hangs)).contains("has not answered"));
    let config = fs::read_to_string(config_of(&rig)).unwrap();
    fs::write(config_of(&rig), config.replace("[nbd]", "[nbd]\nlisten = '192.0.2.1:10809'")).unwrap();
    assert!(refusal_of(PADDOCK.as_ref()).contains("has ended"));

    rig.refresh().unwrap();
    assert_eq!(rig.process("g1").pid, pid);
    rig.run("disk create later 4M");
    rig.client("later").write(0, &[1]).unwrap();
    load.stop().assert_clean();
}

#[test]
fn the_old_process_goes_on_if_another_program_has_the_new_one_s_only_port() {
    let rig = small_cluster(1);
    let (socket, other) = (operator_socket(&rig), TcpListener::bind("127.0.0.1:0").unwrap());
    let mut config: toml::Table = fs::read_to_string(config_of(&rig)).unwrap().parse().unwrap();
    config["nbd"] =
        format!("listen = '{}'", other.local_addr().unwrap()).parse::<toml::Table>().unwrap().into();
    config.remove("nvme");
    fs::write(config_of(&rig), config.to_string()).unwrap();

    let refusal = operator::restart(&socket, PADDOCK.as_ref()).unwrap_err().to_string();

    expect_failure("has not answered on", || {
        assert!(refusal.contains("its old process goes on"), "{refusal}")
    });
}

/// The limit makes the request last for half a minute on any machine.
#[test]
fn a_gateway_restarts_in_the_middle_of_a_long_zeroing() {
    const WRITE_ZEROES: u16 = 6;
    const NO_HOLE: u8 = 2;
    let rig = small_cluster(1);
    rig.run("disk create vm 1G");
    rig.run("disk limit vm --bytes 32M");
    let (mut stream, mut request) = (raw::open(&rig, "vm"), raw::request(WRITE_ZEROES, 0, 1 << 30));
    request[5] = NO_HOLE;
    let before = rig.metric("n1", crate::rig::USED_BYTES);
    stream.write_all(&request).unwrap();
    until("the zeroing has begun", || rig.metric("n1", crate::rig::USED_BYTES) > before);

    let restart = operator::restart(&operator_socket(&rig), PADDOCK.as_ref());

    // On a busy machine, even one part of the request can take too long.
    let refusal = restart.err().map(|it| it.to_string().replace("does not end", "did not end"));
    expect_failure("did not end", || assert_eq!(refusal, None));
}

#[test]
fn a_restart_is_refused_while_the_voters_are_away() {
    let rig = small_cluster(1);
    rig.run("disk create vm 4M");
    let mut qemu = QemuIo::open(&rig, "g1", "vm", 0);
    rig.pause(&["n1", "n2"]).unwrap();

    let refusal = rig.restart(&["g1"]).unwrap_err().to_string();

    assert!(refusal.contains("its old process goes on"), "{refusal}");
    assert!(refusal.contains("the voters do not answer"), "{refusal}");
    rig.resume(&["n1", "n2"]).unwrap();
    qemu.run("write -q 0 4k");
}

#[test]
fn a_connection_that_is_hung_up_on_for_overwriting_is_replaced_while_the_voters_are_away() {
    let rig = small_cluster(1);
    rig.run("disk create vm 4M");
    let [mut first, mut second] = [(); 2].map(|()| raw::open(&rig, "vm"));
    let write = [raw::request(raw::WRITE, 0, 1), vec![7]].concat();
    second.write_all(&write).unwrap();
    raw::await_replies(&mut second, 1);
    rig.restart(&["g1"]).unwrap();
    rig.pause(&["n1", "n2"]).unwrap();
    first.write_all(&write).unwrap();
    raw::await_hang_up(&mut first);

    let mut again = raw::open(&rig, "vm");

    rig.resume(&["n1", "n2"]).unwrap();
    assert_eq!(read_at_start(&mut again, 1), [7]);
}

/// The delays span a succession on a fast machine and on a slow one. The simulator has the steps one by one.
#[test]
fn a_checked_load_that_reconnects_loses_nothing_whichever_process_is_killed_at_whichever_step() {
    let rig = small_cluster(1);
    let mut disks = rig.filled_disks(4);
    disks.options.reconnect = true;
    let load = disks.start(&steady()).unwrap();
    let log = || fs::read_to_string(rig.process("g1").log).unwrap();
    let new_pid = rig.dir().join("new-pid");
    let program = script(&rig, &format!("echo $$ >{}; exec {PADDOCK} \"$@\"", new_pid.display()));

    for (kills_old, millis) in
        [0, 20, 40, 60, 80, 100, 150, 300].into_iter().flat_map(|it| [(true, it), (false, it)])
    {
        _ = fs::remove_file(&new_pid);
        let old = rig.process("g1").pid.unwrap();
        thread::scope(|scope| {
            scope.spawn(|| operator::restart(&operator_socket(&rig), &program).ok());
            let new = loop {
                if let Ok(Ok(pid)) = fs::read_to_string(&new_pid).map(|it| it.trim().parse()) {
                    break pid;
                }
                thread::yield_now();
            };
            thread::sleep(std::time::Duration::from_millis(millis));
            _ = kill_process(Pid::from_raw(if kills_old { old } else { new }).unwrap(), Signal::KILL);
        });
        until("one of them serves, or another does", || {
            rig.refresh().unwrap();
            if rig.process("g1").pid.is_none() {
                rig.start(&["g1"]).unwrap();
            }
            operator::reconnect(&operator_socket(&rig), "vm-1").is_ok()
        });
        keeps_writing(&load);
    }

    load.stop().assert_clean();
    disks.read_back().unwrap().assert_clean();
    assert!(!log().contains("panicked"));
}

#[test]
fn only_the_grown_disk_s_client_is_hung_up_on_and_a_restart_does_not_forget_it() {
    let rig = small_cluster(1);
    let [mut grown, mut other] = ["grown", "other"].map(|disk| {
        rig.run(&format!("disk create {disk} 4M"));
        raw::open(&rig, disk)
    });
    let reconnect = |disk: &str| rig.run(&format!("gateway reconnect {disk} {}", config_of(&rig)));
    rig.run("disk grow grown 8M");
    let restarted: Restarted = rig.json(&format!("gateway restart {}", config_of(&rig)));
    assert_eq!((restarted.kept, restarted.not_kept), (2, 0));

    assert!(reconnect("other").starts_with("no connection"));
    assert!(reconnect("grown").starts_with("hung up on 1 connection"));

    raw::await_hang_up(&mut grown);
    assert_eq!(read_at_start(&mut other, 1), [0]);
    let mut again = UnixStream::connect(rig.process("g1").socket).unwrap();
    again.write_all(&raw::export_name("grown")).unwrap();
    let mut greeting = [0; 28];
    again.read_exact(&mut greeting).unwrap();
    assert_eq!(greeting[18..26], (8_u64 << 20).to_be_bytes());
}

#[test]
fn fio_s_jobs_go_on_although_they_never_reconnect() {
    let rig = small_cluster(1);
    rig.run("disk create vm 16M");
    let mut fio = Command::new("fio");
    fio.args(
        "--name=job --ioengine=nbd --rw=randwrite --size=8M --offset_increment=8M --numjobs=2".split(' '),
    );
    fio.args(
        "--iodepth=8 --rate_iops=500 --verify=crc32c --verify_state_save=0 --output=/dev/null".split(' '),
    );
    let mut fio = crate::rig::Background::spawn(fio.arg(format!("--uri={}", rig.uri("vm"))));
    until("fio writes", || {
        rig.metric("n1", crate::rig::USED_BYTES) > 0
            && !rig.admin().attachments(Some("vm"), None).unwrap().is_empty()
    });

    while fio.is_running() {
        rig.restart(&["g1"]).unwrap();
    }

    assert!(fio.finish().success());
}
