//! A node as a process: what it refuses to start on, what it tells systemd, and how it stops.

use std::fs;
use std::io::{Read, Write};
use std::os::unix::net::{UnixDatagram, UnixStream};
use std::process::Command;
use std::time::Duration;

use paddock_membership::Format;
use rustix::process::{Resource, Rlimit, prlimit};

use super::{Site, free_address, join_gateway, node_arguments};
use crate::rig::{Background, PADDOCK, WAIT_TIMEOUT, until};

#[test]
fn a_node_tells_systemd_that_it_serves_that_it_lives_and_that_it_stops() {
    let mut site = Site::founded();
    let systemd = UnixDatagram::bind(site.path("notify")).unwrap();
    systemd.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
    let await_word = |word: &str| {
        let mut message = [0; 256];
        while !systemd
            .recv(&mut message)
            .map(|length| message[..length].starts_with(word.as_bytes()))
            .unwrap()
        {}
    };
    site.start_after("n1", "export NOTIFY_SOCKET=$PWD/notify WATCHDOG_USEC=1000000 WATCHDOG_PID=$$");

    for it in ["READY=1", "WATCHDOG=1", "WATCHDOG=1"] {
        await_word(it);
    }
    assert!(site.stop("n1").success());
    await_word("STOPPING=1");
}

#[test]
fn a_gateway_that_cannot_reach_its_cluster_lets_the_boot_go_on_and_feeds_the_watchdog() {
    let mut site = Site::with_nodes(1);
    site.run_with(&site.run("token create --role gateway"), &join_gateway("g1"));
    site.stop("n1");
    let systemd = UnixDatagram::bind(site.path("notify")).unwrap();
    systemd.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
    let mut shell = Command::new("sh");
    shell.args(["-c", "WATCHDOG_PID=$$ exec \"$0\" gateway run g1/gateway.toml", PADDOCK]);
    shell.envs([("NOTIFY_SOCKET", site.path("notify").as_os_str()), ("WATCHDOG_USEC", "1000000".as_ref())]);
    shell.current_dir(site.path(""));
    site.start_with("g1", shell);

    for word in ["READY=1", "WATCHDOG=1", "WATCHDOG=1"] {
        until(word, || {
            let mut message = [0; 256];
            systemd.recv(&mut message).is_ok() && message.starts_with(word.as_bytes())
        });
    }
}

#[test]
fn a_node_stops_at_whichever_moment_of_installing_its_handlers_it_is_told_to() {
    let mut site = Site::founded();
    for nth in 1.. {
        let (trace, injection) =
            (format!("trace-{nth}"), format!("inject=rt_sigaction:signal=TERM:when={nth}"));
        let mut strace = Command::new("strace");
        strace.args(["--daemonize", "-o", &trace, "-e", "trace=rt_sigaction", "-e", &injection]);
        strace.args([PADDOCK, "node", "run", "n1/node.toml"]).current_dir(site.path(""));
        let starts = |site: &Site| site.log("n1").matches("has started").count();
        let earlier_starts = starts(&site);
        site.start_with("n1", strace);

        let was_told =
            || fs::read_to_string(site.path(&trace)).is_ok_and(|text| text.contains("--- SIGTERM"));
        until("it is told, or has all its handlers", || was_told() || starts(&site) > earlier_starts);
        if !was_told() {
            assert!(nth > 1, "no signal was sent");
            break;
        }
        site.await_exit("n1");
    }
}

#[test]
fn a_gateway_worker_that_hangs_triggers_the_watchdog() {
    let mut site = Site::with_nodes(3);
    let systemd = UnixDatagram::bind(site.path("notify")).unwrap();
    site.run("disk create vm 64M");
    site.stop("n1");
    site.start_after("n1", "export NOTIFY_SOCKET=$PWD/notify WATCHDOG_USEC=600000 WATCHDOG_PID=$$");
    let hears_within = |timeout| {
        systemd.set_read_timeout(Some(timeout)).unwrap();
        let mut message = [0; 256];
        systemd.recv(&mut message).ok().map(|length| message[..length].to_vec())
    };
    while !hears_within(WAIT_TIMEOUT).unwrap().starts_with(b"READY=1") {}
    site.run("wait --timeout 120s");
    let mut client = UnixStream::connect(site.path("n1/nbd.sock")).unwrap();
    client.write_all(b"\0\0\0\x03IHAVEOPT\0\0\0\x01\0\0\0\x02vm").unwrap();
    client.read_exact(&mut [0; 28]).unwrap();

    // The worker hangs in its next read of a socket. No other thread is traced.
    let threads = fs::read_dir(format!("/proc/{}/task", site.pid("n1").as_raw_nonzero())).unwrap().flatten();
    let is_worker = |it: &fs::DirEntry| {
        fs::read_to_string(it.path().join("comm")).is_ok_and(|it| it.starts_with("gateway"))
    };
    let worker = threads.filter(is_worker).last().unwrap();
    let mut strace = Command::new("strace");
    strace.args(["-o", "/dev/null", "-e", "inject=recvfrom:delay_enter=600s", "-p"]).arg(worker.file_name());
    let _strace = Background::spawn(&mut strace);
    let status = || fs::read_to_string(worker.path().join("status")).unwrap();
    until("the worker is traced", || !status().contains("TracerPid:\t0"));
    client.write_all(&[0xff; 28]).unwrap();
    until("it is triggered", || hears_within(WAIT_TIMEOUT).unwrap().starts_with(b"WATCHDOG=trigger"));
    until("the watchdog starves", || hears_within(Duration::from_secs(2)).is_none());
}

#[test]
fn a_data_folder_that_is_in_use_or_another_s_is_refused_untouched() {
    let mut site = Site::with_nodes(1);
    site.run_with(&site.run("token create"), &format!("join node {}", node_arguments("n2", free_address())));
    site.run(&format!(
        "init {} --name n1",
        node_arguments("other", free_address()).replace("--name other", "")
    ));
    for name in ["n2", "other"] {
        let config = site.path(&format!("{name}/node.toml"));
        fs::write(&config, fs::read_to_string(&config).unwrap().replace(&format!("{name}/data"), "n1/data"))
            .unwrap();
    }
    assert!(site.refusal("", "node run n2/node.toml").contains("in use by another process"));

    site.stop("n1");
    let fingerprint = || {
        let file =
            |name| fs::metadata(site.path(name)).map(|file| (file.len(), file.modified().unwrap())).unwrap();
        ["n1/data/events", "n1/data/store"].map(file)
    };
    let before = fingerprint();
    assert!(site.refusal("", "node run n2/node.toml").contains("cannot use the store"));
    assert!(site.refusal("", "node run other/node.toml").contains("belongs to another cluster"));
    // The store names its cluster too.
    fs::rename(site.path("n1/data/events"), site.path("events")).unwrap();
    assert!(site.refusal("", "node run other/node.toml").contains("cannot use the store"));
    fs::rename(site.path("events"), site.path("n1/data/events")).unwrap();
    let found_again =
        format!("init {}", node_arguments("n1", site.founder).replace("--dir n1", "--dir again"));
    assert!(site.refusal("", &found_again).contains("already holds a node's data"));
    assert_eq!(fingerprint(), before);
}

#[test]
fn a_gateway_s_credential_does_not_start_a_node() {
    let site = Site::founded();
    site.run("credential issue gateway n1 gateway.pem --authority n1/authority.pem");
    fs::rename(site.path("gateway.pem"), site.path("n1/node.pem")).unwrap();

    assert!(site.refusal("", "node run n1/node.toml").contains("this one is for gateway n1"));
}

#[test]
fn a_drive_whose_writes_fail_stops_and_says_why_and_the_guest_notices_nothing() {
    let mut site = Site::with_nodes(3);
    site.run("disk create web-1 1G");
    site.stop("n3");
    // With that signal ignored, a write beyond the limit on file sizes fails as on a broken drive.
    site.start_after("n3", "trap '' XFSZ");
    until("n3 is back", || site.status().nodes.up == 3);
    let mut guest = site.client("n1", "web-1");

    let limit = Rlimit { current: Some(1 << 20), maximum: Some(1 << 20) };
    prlimit(Some(site.pid("n3")), Resource::Fsize, limit).unwrap();
    guest.write(0, &vec![7; 8 << 20]).unwrap();

    until("its drive has failed", || site.status().drives.failed == 1);
    assert_eq!(site.status().nodes.up, 3);
    assert!(site.log("n3").contains("the store's device failed"), "{}", site.log("n3"));
    assert_eq!(guest.read(0, 8 << 20).unwrap(), vec![7; 8 << 20]);
}

#[test]
fn a_program_that_is_older_than_its_cluster_s_format_stops_and_asks_to_be_upgraded() {
    let site = Site::founded_in(Format(Format::NEWEST.0 + 1));

    assert!(site.refusal("", "node run n1/node.toml").contains("upgrade Paddock on this host"));
}
