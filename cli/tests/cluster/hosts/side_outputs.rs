//! A log, a service manager or an audit file that hangs holds up no guest, and no exit.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::net::{UnixDatagram, UnixStream};
use std::time::Duration;

use paddock_audit_log::AuditFiles;
use rustix::fs::{CWD, Mode, mkfifoat};

use super::Site;
use crate::rig::{Background, WAIT_TIMEOUT, until};

/// Makes the pipe `pipe`, which is full of empty lines.
fn full_pipe(site: &Site) -> File {
    mkfifoat(CWD, site.path("pipe"), Mode::RWXU).unwrap();
    let mut pipe = File::options().read(true).write(true).open(site.path("pipe")).unwrap();
    rustix::io::ioctl_fionbio(&pipe, true).unwrap();
    while pipe.write(b"\n").is_ok() {}
    pipe
}

#[test]
fn a_node_whose_log_is_not_read_serves_its_guest_and_later_logs_a_flood_of_refusals_in_short() {
    let mut site = Site::with_nodes(3);
    site.run("disk create vm 64M");
    site.stop("n1");
    let mut pipe = full_pipe(&site);
    site.start_after("n1", "exec 2>pipe");
    let mut guest = site.client("n1", "vm");

    for _ in 0..300 {
        let mut stranger = UnixStream::connect(site.path("n1/nbd.sock")).unwrap();
        stranger.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
        stranger.write_all(&[0xff; 20]).unwrap();
        stranger.read_to_end(&mut Vec::new()).unwrap();
    }
    guest.write(0, &[7; 4096]).unwrap();
    assert_eq!(guest.read(0, 4096).unwrap(), [7; 4096]);

    let mut log = String::new();
    until("the log counts what it has left out", || {
        _ = pipe.read_to_string(&mut log);
        log.contains("left out more lines like this: hung up on a client")
    });
    let lines = log.matches("hung up on a client").count();
    assert!((100..300).contains(&lines), "{log}");
}

#[test]
fn a_node_whose_log_is_not_read_still_ends_when_it_fails_and_when_it_is_told_to() {
    let mut site = Site::founded();
    let _pipe = full_pipe(&site);
    site.start_after("n1", "exec 2>pipe");
    site.uri("n1", "vm");
    assert!(site.stop("n1").success());

    fs::remove_file(site.path("n1/node.pem")).unwrap();
    site.start_after("n1", "exec 2>pipe");
    assert_eq!(site.await_exit("n1").code(), Some(1));
}

#[test]
fn a_service_manager_that_does_not_read_holds_up_nothing_and_later_hears_that_the_node_is_ready() {
    let mut site = Site::founded();
    let systemd = UnixDatagram::bind(site.path("notify")).unwrap();
    let send = || {
        let other = UnixDatagram::unbound().unwrap();
        other.set_nonblocking(true).unwrap();
        other.send_to(b"", site.path("notify"))
    };
    while send().is_ok() {}

    site.start_after("n1", "export NOTIFY_SOCKET=$PWD/notify");
    site.uri("n1", "vm");
    until("the node answers", || site.status().nodes.up == 1);

    systemd.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
    let mut message = [0; 256];
    while !systemd.recv(&mut message).map(|length| message[..length].starts_with(b"READY=1\n")).unwrap() {}
}

#[test]
fn readers_of_an_audit_file_that_hangs_keep_a_node_neither_from_answering_nor_from_stopping() {
    let mut site = Site::with_nodes(1);
    site.run("token create");
    site.run("audit");
    for file in Vec::from_iter(AuditFiles::paths_in(&site.path("n1/data"))) {
        fs::remove_file(&file).unwrap();
        mkfifoat(CWD, file, Mode::RWXU).unwrap();
    }

    let _readers = [(); 12].map(|()| Background::spawn(&mut site.command("audit")));
    // Nothing shows that a reader has arrived, so the node is asked for a while.
    for _ in 0..20 {
        assert!(site.status().quorum);
        std::thread::sleep(Duration::from_millis(50));
    }
    assert!(site.stop("n1").success());
}
