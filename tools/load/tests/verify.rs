//! `paddock verify` against a real NBD server, qemu-nbd, behind a proxy that makes one kind of mistake.

use std::io::{self, Read, Write};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::PathBuf;
use std::process::{Child, Command};
use std::thread;
use std::time::{Duration, Instant};

use clap::Parser;
use paddock_load::verify::{self, Verdict};
use paddock_load::{Anomaly, Area, Client, Disks, Mix, Pace, Uri, Workload};
use tempfile::TempDir;

const EXPORT_BYTES: u64 = 4 << 20;

#[test]
fn an_honest_server_passes() {
    let verdict = Server::start().verify_behind(|_| {});
    assert!(verdict.passed, "{verdict}");
    assert!(verdict.load.reads > 100 && verdict.load.writes > 100, "{verdict}");
    assert!(verdict.read_back.read_bytes > 0, "{verdict}");
}

#[test]
fn a_stale_read_is_caught() {
    // Writes land, but reads come from the upper half of the file, which none of them reaches.
    let verdict = Server::start().verify_behind(|request| {
        if request.is_read() && request.number < 500 {
            request.shift(EXPORT_BYTES / 2);
        }
    });
    assert_caught(&verdict, Anomaly::Stale);
    assert!(verdict.read_back.is_clean(), "{verdict}");
}

#[test]
fn a_lost_write_is_caught() {
    let verdict = Server::start().verify_behind(|request| {
        if request.is_write() && request.number % 4 == 0 {
            request.shift(EXPORT_BYTES / 2);
        }
    });
    assert_caught(&verdict, Anomaly::Lost);
}

#[test]
fn a_lost_zeroing_is_caught() {
    let verdict = Server::start().verify_behind(|request| {
        if request.is_zeroing() {
            request.shift(EXPORT_BYTES / 2);
        }
    });
    assert_caught(&verdict, Anomaly::Lost);
}

#[test]
fn a_torn_write_is_caught() {
    let verdict = Server::start().verify_behind(|request| {
        if request.payload.len() >= 4096 && request.number % 4 == 0 {
            request.truncate(2048);
        }
    });
    assert_caught(&verdict, Anomaly::Torn);
}

#[test]
fn a_misplaced_write_is_caught() {
    let verdict = Server::start().verify_behind(|request| {
        if request.is_write() && request.number % 4 == 0 {
            request.shift(4096);
        }
    });
    assert_caught(&verdict, Anomaly::Misplaced);
}

#[test]
fn a_flipped_bit_is_caught() {
    let verdict = Server::start().verify_behind(|request| {
        if request.is_write() && request.number % 4 == 0 {
            request.payload[300] ^= 4;
        }
    });
    assert_caught(&verdict, Anomaly::Corrupt);
}

#[test]
fn a_load_rides_out_a_restart_and_counts_it_as_a_stall() {
    let mut server = Server::start();
    let mut disks = Disks::blank([server.uri()]);
    disks.options.reconnect = true;
    disks.options.overlap = false;
    let mix = Mix { zeroes: 5, ..Mix::default() };
    let load = disks.start(&Workload { pace: Pace::PerSecond(2000.0), mix, ..Workload::default() }).unwrap();
    wait_until(|| load.report().writes > 100);

    server.kill();
    wait_until(|| load.report().longest_stall > Duration::from_millis(300));
    let before = load.report().operations();
    server.process = Server::launch(&server.folder);
    wait_until(|| load.report().operations() > before + 1000);

    // Some 600 operations fell due in the outage. A closed loop would have seen only 16 of them.
    assert!(load.take_latencies().latency(0.95) > Duration::from_millis(100));
    let report = load.stop();
    report.assert_clean();
    assert_eq!(report.reconnects, 1);
    disks.read_back().unwrap().assert_clean();
}

#[test]
fn without_reconnecting_a_crash_is_an_error_and_no_wrong_answer() {
    let mut server = Server::start();
    let mut disks = Disks::blank([server.uri()]);
    disks.options.overlap = false;
    let load = disks.start(&Workload { pace: Pace::Peak, ..Workload::default() }).unwrap();
    wait_until(|| load.report().writes > 100);
    server.kill();
    let report = load.stop();
    assert!(report.errors > 0 && report.violations.is_empty(), "{report}");

    server.process = Server::launch(&server.folder);
    disks.read_back().unwrap().assert_clean();
}

#[test]
fn a_scan_whose_last_request_is_never_answered_fails() {
    let server = Server::start();
    let listener = UnixListener::bind(server.path("proxy")).unwrap();
    let upstream = UnixStream::connect(server.path("server")).unwrap();
    thread::spawn(move || {
        relay(&listener.accept()?.0, &upstream, &mut 0, |_| {
            loop {
                thread::park()
            }
        })
    });
    let mut disks = Disks::blank([Uri::unix(server.path("proxy"), "")]);
    disks.options.area = Area::WHOLE.thinned_to(4096);
    disks.options.timeout = Duration::from_secs(1);

    let scan = thread::spawn(move || disks.fill().map_or(true, |report| report.errors > 0));

    wait_until(|| scan.is_finished());
    assert!(scan.join().unwrap());
}

#[track_caller]
fn assert_caught(verdict: &Verdict, anomaly: Anomaly) {
    let caught =
        [&verdict.load, &verdict.read_back].iter().any(|report| report.violations.contains_key(&anomaly));
    assert!(caught && !verdict.passed, "no {anomaly} in:\n{verdict}");
}

#[track_caller]
fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(30);
    while !condition() {
        assert!(Instant::now() < deadline, "timed out");
        thread::sleep(Duration::from_millis(5));
    }
}

struct Server {
    process: Child,
    folder: TempDir,
}

#[derive(Parser)]
struct CommandLine {
    #[command(flatten)]
    args: verify::Args,
}

impl Server {
    fn start() -> Self {
        let folder = TempDir::new().unwrap();
        std::fs::File::create(folder.path().join("image")).unwrap().set_len(EXPORT_BYTES).unwrap();
        Self { process: Self::launch(&folder), folder }
    }

    fn launch(folder: &TempDir) -> Child {
        let socket = folder.path().join("server");
        // It ends with the test, even with one that is killed.
        let process = Command::new("setpriv")
            .args(["--pdeathsig", "KILL", "qemu-nbd"])
            .args(["--format=raw", "--persistent", "--shared=4", "--cache=unsafe", "--socket"])
            .args([&socket, &folder.path().join("image")])
            .spawn()
            .unwrap();
        wait_until(|| Client::open(&Uri::unix(&socket, ""), Duration::from_secs(5)).is_ok());
        process
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn uri(&self) -> Uri {
        Uri::unix(self.path("server"), "")
    }

    fn kill(&mut self) {
        self.process.kill().unwrap();
        self.process.wait().unwrap();
    }

    /// Verifies the lower half of the export, with every request passing through `tamper`.
    fn verify_behind(&self, tamper: fn(&mut Request)) -> Verdict {
        let listener = UnixListener::bind(self.path("proxy")).unwrap();
        let server = self.path("server");
        thread::spawn(move || {
            let mut number = 0;
            // One connection for the load and one for the read-back.
            for client in listener.incoming().take(2) {
                let server = UnixStream::connect(&server).unwrap();
                // Relaying only ever ends with the client hanging up.
                let _ = relay(&client.unwrap(), &server, &mut number, tamper);
                server.shutdown(std::net::Shutdown::Both).unwrap();
            }
        });
        let uri = Uri::unix(self.path("proxy"), "").to_string();
        let options = "--yes --duration 500ms --rate 2000 --span 2M --sizes 512,4K:8,16K --zeroes 5";
        let words = ["verify", &uri].into_iter().chain(options.split(' '));
        verify::run(&CommandLine::parse_from(words).args).unwrap()
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.kill();
    }
}

struct Request {
    number: u64,
    head: [u8; 28],
    payload: Vec<u8>,
}

impl Request {
    fn is_read(&self) -> bool {
        self.head[7] == 0
    }

    fn is_write(&self) -> bool {
        self.head[7] == 1
    }

    fn is_zeroing(&self) -> bool {
        self.head[7] == 6
    }

    fn shift(&mut self, bytes: u64) {
        let offset = u64::from_be_bytes(self.head[16..24].try_into().unwrap()) + bytes;
        self.head[16..24].copy_from_slice(&offset.to_be_bytes());
    }

    fn truncate(&mut self, length: u32) {
        self.head[24..].copy_from_slice(&length.to_be_bytes());
        self.payload.truncate(length as usize);
    }
}

fn relay(
    mut client: &UnixStream,
    mut server: &UnixStream,
    number: &mut u64,
    tamper: fn(&mut Request),
) -> io::Result<()> {
    /// The client's flags, and its request for the export with no name.
    const HANDSHAKE_BYTES: u64 = 4 + 16 + 6;

    let (mut replies, mut back) = (server.try_clone()?, client.try_clone()?);
    thread::spawn(move || {
        let mut chunk = [0; 1 << 16];
        while let Ok(length @ 1..) = replies.read(&mut chunk)
            && back.write_all(&chunk[..length]).is_ok()
        {}
    });
    io::copy(&mut client.take(HANDSHAKE_BYTES), &mut server)?;
    loop {
        *number += 1;
        let mut request = Request { number: *number, head: [0; 28], payload: Vec::new() };
        client.read_exact(&mut request.head)?;
        if request.is_write() {
            let length = u32::from_be_bytes(request.head[24..].try_into().unwrap());
            request.payload.resize(length as usize, 0);
            client.read_exact(&mut request.payload)?;
        }
        tamper(&mut request);
        server.write_all(&[&request.head[..], &request.payload].concat())?;
    }
}
