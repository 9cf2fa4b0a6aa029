//! Clients on another host, whose hang-ups the gateway's host may see late or never.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::thread;

use paddock_load::{Client, Uri};

use super::proxy::Proxy;
use super::qemu_io::QemuIo;
use super::transports::{authority, certify, round_trip_with, serve_tls};
use super::{reconfigure, small_cluster, tool};
use crate::isolation::in_own_process;
use crate::rig::{Rig, WAIT_TIMEOUT, succeed, until};

const CLIENTS: &str = r#"paddock_gateway_clients{worker="0"}"#;

#[test]
fn a_write_left_over_from_another_host_never_lands_on_newer_data_though_the_close_was_lost() {
    let (rig, host) = (small_cluster(1), OtherHost::new());
    reconfigure(&rig, "workers = 1");
    let disk = host.qemu_options(&rig);
    rig.run("disk create vm 64M");
    // The limit keeps the old writes in the gateway's socket for three seconds.
    rig.run("disk limit vm --operations 5 --burst 1s");
    let mut old = host.tool(&format!("stdbuf -oL qemu-io {disk}"));
    old.args(["-c", "aio_write -q -P 1 0 4k"].repeat(16)).args(["-c", "length", "-c", "sleep 600000"]);
    let mut old = Reaped(old.stdout(Stdio::piped()).spawn().unwrap());
    BufReader::new(old.0.stdout.as_mut().unwrap()).read_line(&mut String::new()).unwrap();
    let filter = "add table ip lossy; add chain ip lossy out { type filter hook output priority 0; }; \
                  add rule ip lossy out tcp flags & (fin | rst) != 0 drop";
    succeed(host.tool("nft").arg(filter));
    drop(old);

    // The old connection is still served, so the new one may be hung up on too.
    let mut new = host.tool(&format!("qemu-io {disk},reconnect-delay=60"));
    succeed(new.args(["-c", "write -P 2 0 4k"]).args(["-c", "read -P 2 0 4k"].repeat(10)));

    succeed(&mut host.tool("nft delete table ip lossy"));
    until("the old connection is dropped", || rig.metric("g1", CLIENTS) == 0);
    assert_eq!(rig.client("vm/guest").read(0, 4096).unwrap(), [2; 4096]);
}

#[test]
fn a_write_whose_client_closed_before_a_snapshot_does_not_land_after_it_though_the_close_was_lost() {
    let (rig, host) = (small_cluster(1), OtherHost::new());
    reconfigure(&rig, "workers = 1");
    let mut guest = host.tool(&format!("stdbuf -oL qemu-io {}", host.qemu_options(&rig)));
    rig.run("disk create vm 4M");
    let mut reader = rig.reader("vm");
    let mut guest = Reaped(guest.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap());
    let mut output = BufReader::new(guest.0.stdout.take().unwrap());
    let mut await_prompt = || output.read_until(b'>', &mut Vec::new()).unwrap();
    await_prompt();
    let mut run = |command: &str| {
        guest.0.stdin.as_ref().unwrap().write_all(format!("{command}\n").as_bytes()).unwrap();
        await_prompt();
    };
    succeed(&mut host.tool("ip link set cable gso_max_segs 1"));
    let filter = |rules: &str| succeed(host.tool("nft").arg(rules));
    rig.run("disk snapshot vm first");
    run("write -P 1 0 512");
    assert_eq!(reader.read(0, 1).unwrap(), [1]);
    filter(
        "add table ip lossy; add chain ip lossy out { type filter hook output priority 0; }; add rule ip lossy out drop",
    );
    run("aio_write -P 2 0 512");
    // The kernel would put a close into the same packet as the last request.
    run("aio_write 8k 4k");
    drop(guest);
    rig.run("disk snapshot vm second");

    succeed(&mut tool(&format!("tc qdisc add dev to{} root pfifo limit 0", host.guard.0.id())));
    filter("flush chain ip lossy out; add rule ip lossy out tcp flags & fin != 0 drop");
    until("the gateway has something that it cannot send", || {
        let sockets = tool(&format!("ss --tcp --no-header src {}", host.gateway)).output().unwrap().stdout;
        String::from_utf8(sockets).unwrap().split_whitespace().nth(2) != Some("0")
    });
    rig.run("disk info vm");
    succeed(&mut tool(&format!("tc qdisc delete dev to{} root", host.guard.0.id())));

    until("the write lands, or its connection ends", || {
        reader.read(0, 1).unwrap() == [2] || rig.metric("g1", CLIENTS) == 1
    });
    assert_eq!(reader.read(0, 1).unwrap(), [1], "the write has landed");
}

/// The gateway sees the same of a client that has closed its socket since it acknowledged the last byte.
#[test]
fn a_write_that_has_waited_through_five_snapshots_does_not_land_unprobed() {
    let (rig, host) = (small_cluster(1), OtherHost::new());
    reconfigure(&rig, "workers = 1");
    let mut guest = host.tool(&format!("stdbuf -oL qemu-io {}", host.qemu_options(&rig)));
    rig.run("disk create vm 4M");
    let mut reader = rig.reader("vm");
    let mut guest = Reaped(guest.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap());
    BufReader::new(guest.0.stdout.as_mut().unwrap()).read_until(b'>', &mut Vec::new()).unwrap();
    let socket = || succeed(&mut tool(&format!("ss --tcp --info --no-header src {}", host.gateway)));
    let acknowledged =
        || socket().split_whitespace().find(|it| it.starts_with("bytes_acked")).map(str::to_owned);
    let drop_data = |which: &str| {
        succeed(host.tool("nft").arg(format!(
            "add table ip lossy; add chain ip lossy in {{ type filter hook input priority 0; }}; \
             flush chain ip lossy in; add rule ip lossy in tcp flags & psh != 0 {which} drop"
        )));
    };
    until("the handshake is acknowledged", || !socket().contains("unacked"));
    drop_data("");

    for snapshot in 0..5 {
        rig.run(&format!("disk snapshot vm s{snapshot}"));
        // An open shows that the worker has seen the snapshot.
        drop(rig.reader("vm"));
        let before = acknowledged();
        if snapshot == 0 {
            guest.0.stdin.as_ref().unwrap().write_all(b"write -q -P 2 0 512\n").unwrap();
        } else {
            drop_data("numgen inc mod 1000 != 0");
            until("one probe has passed", || acknowledged() != before);
        }
        until("the next probe is sent", || snapshot == 4 || socket().contains("unacked"));
    }

    until("the write lands, or its connection ends", || {
        reader.read(0, 1).unwrap() == [2] || rig.metric("g1", CLIENTS) == 1
    });
    assert_eq!(reader.read(0, 1).unwrap(), [0], "the write has landed");
}

#[test]
fn a_write_that_a_proxy_delivers_after_a_snapshot_lands_only_if_its_client_repeats_it() {
    in_own_process(|| {
        let rig = small_cluster(1);
        rig.run("disk create vm 4M");
        let mut reader = rig.reader("vm");
        let proxy = Proxy::start(rig.dir().join("proxy"), rig.process("g1").socket);
        let mut gone = Client::open(&Uri::unix(proxy.path(), "vm/guest"), WAIT_TIMEOUT).unwrap();
        gone.write(0, &[1]).unwrap();
        let snapshot = |name: &str| {
            rig.run(&format!("disk snapshot vm {name}"));
            drop(rig.reader("vm"));
        };
        snapshot("first");

        assert!(gone.write(0, &[2]).is_err(), "the write was answered");

        assert_eq!(reader.read(0, 1).unwrap(), [1]);
        let mut guest = QemuIo::open_through(proxy.path(), "vm/guest", 60);
        snapshot("second");
        guest.run("write -q -P 3 0 4k");
        assert_eq!(reader.read(0, 1).unwrap(), [3]);
    });
}

#[test]
fn clients_on_another_host_go_on_writing_however_often_their_disk_is_opened() {
    let (rig, host) = (small_cluster(1), OtherHost::new());
    let disk = host.qemu_options(&rig);
    let uri = format!("nbds://{}/vm/guest?tls-certificates={}", host.gateway, certificates(&rig).display());
    rig.run("disk create vm 48M");
    let reader = rig.issue("vm --host g1 --read-only");
    thread::scope(|scope| {
        let writers = scope.spawn(|| {
            round_trip_with(&rig, &uri, |line| host.tool(line));
            succeed(host.tool(&format!("qemu-io {disk}")).args(["-c", "write 0 4k"].repeat(30)));
        });
        while !writers.is_finished() {
            rig.client(&reader.export).read(0, 512).unwrap();
        }
    });
}

#[test]
fn a_client_on_another_host_that_would_use_many_connections_is_not_hung_up_on() {
    let (rig, host) = (small_cluster(1), OtherHost::new());
    host.qemu_options(&rig);
    let uri = format!("nbds://{}/vm/guest?tls-certificates={}", host.gateway, certificates(&rig).display());
    rig.run("disk create vm 2G");
    // nbdcopy gives each connection 128 MiB at a time.
    let path = rig.dir().join("image.raw");
    let image = File::create(&path).unwrap();
    for part in 0..16 {
        image.write_all_at(&vec![1; 256 << 10], part << 27).unwrap();
    }
    for _ in 0..20 {
        succeed(host.tool("nbdcopy --connections=8 --threads=8").arg(&path).arg(&uri));
    }
}

/// A network namespace, connected to ours by a veth pair.
struct OtherHost {
    guard: Reaped,
    /// Our end's address.
    gateway: String,
}

struct Reaped(Child);

impl OtherHost {
    fn new() -> Self {
        let guard = Reaped(tool("unshare --net sleep 600").spawn().unwrap());
        let pid = guard.0.id();
        let network = |process: &str| fs::read_link(format!("/proc/{process}/ns/net")).unwrap();
        until("it has a network of its own", || network(&pid.to_string()) != network("self"));
        // These addresses are set aside for tests.
        let address = |end| format!("198.18.{}.{}", pid / 64 % 256, pid % 64 * 4 + end);
        let host = Self { guard, gateway: address(1) };
        succeed(&mut tool(&format!("ip link add name to{pid} up type veth peer name cable netns {pid}")));
        succeed(&mut tool(&format!("ip address add {}/30 dev to{pid}", host.gateway)));
        succeed(&mut host.tool(&format!("ip address add {}/30 dev cable", address(2))));
        succeed(&mut host.tool("ip link set cable up"));
        host
    }

    fn tool(&self, line: &str) -> Command {
        tool(&format!("nsenter --net --target {} {line}", self.guard.0.id()))
    }

    /// Has the gateway serve this host, and says how QEMU's tools find the disk `vm` there.
    fn qemu_options(&self, rig: &Rig) -> String {
        let (authority, folder) = (authority("ours"), certificates(rig));
        serve_tls(rig, &self.gateway, &authority);
        certify(&folder, "client", "friend", &authority, &authority);
        format!(
            "--object tls-creds-x509,id=tls,endpoint=client,dir={} --image-opts driver=nbd,host={},export=vm/guest,tls-creds=tls",
            folder.display(),
            self.gateway
        )
    }
}

impl Drop for OtherHost {
    fn drop(&mut self) {
        _ = tool(&format!("ip link delete to{}", self.guard.0.id())).output();
    }
}

impl Drop for Reaped {
    fn drop(&mut self) {
        _ = (self.0.kill(), self.0.wait());
    }
}

fn certificates(rig: &Rig) -> PathBuf {
    rig.dir().join("client")
}
