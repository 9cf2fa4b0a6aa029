//! Clients that stall, flood or lie share one worker with a healthy disk.

use std::fs;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::os::unix::net::UnixStream;
use std::time::{Duration, Instant};

use paddock_admin_types::NewDisk;

use super::raw::{self, FLUSH, READ, WRITE, request};
use super::{reconfigure, small_cluster};
use crate::rig::{Rig, WAIT_TIMEOUT, keeps_writing, steady, until};

const HELD_BYTES: &str = r#"paddock_gateway_held_bytes{worker="0"}"#;
const MIB: u32 = 1 << 20;

#[test]
fn hostile_clients_neither_exhaust_memory_nor_hold_up_another_disk() {
    let rig = small_cluster(1);
    reconfigure(&rig, "workers = 1");
    let mut disks = rig.filled_disks(1);
    let load = disks.start(&steady()).unwrap();

    let mut hostile: Vec<UnixStream> = (0..200).map(|_| raw::connect(&rig)).collect();
    let targets: Vec<String> = (0..12).map(|number| format!("evil-{number}")).collect();
    for disk in &targets {
        rig.run(&format!("disk create {disk} 1G"));
        // A read of a hole would take no memory.
        rig.client(disk).write(0, &vec![1; 16 << 20]).unwrap();
    }
    for disk in &targets {
        // Together these ask for terabytes, and read none of it.
        hostile.push(flood(raw::open(&rig, disk), &request(READ, 0, 32 * MIB)));
        hostile.push(flood(raw::open(&rig, disk), &request(FLUSH, 0, 0)));
        let mut never_finishes = raw::open(&rig, disk);
        never_finishes.write_all(&[request(WRITE, 0, 32 * MIB), vec![1; 1000]].concat()).unwrap();
        hostile.push(never_finishes);
    }
    let mut endless = raw::open(&rig, "vm-1");
    endless.write_all(&[request(WRITE, 0, u32::MAX), vec![1; 1000]].concat()).unwrap();
    drop(endless);
    let mut liar = raw::open(&rig, "vm-1");
    liar.write_all(&[0xff; 28]).unwrap();
    raw::await_hang_up(&mut liar);
    until("the worker has lent out all its memory", || rig.metric("g1", HELD_BYTES) >= 256 << 20);
    keeps_writing(&load);

    // This is too large for the disk's reserve, so it takes memory back from those who stall.
    rig.run("disk create big 64M");
    rig.client("big").write(0, &vec![9; 32 << 20]).unwrap();
    let report = load.stop();
    report.assert_clean();
    println!("longest stall {:?}, peak memory {} MiB", report.longest_stall, peak_memory_bytes(&rig) >> 20);
    assert!(report.longest_stall < Duration::from_secs(2), "{report}");
    assert!(peak_memory_bytes(&rig) < 768 << 20, "the gateway grew to {} bytes", peak_memory_bytes(&rig));

    drop(hostile);
    until("all memory is back", || rig.metric("g1", HELD_BYTES) == 0);
}

#[test]
fn a_reader_that_stalls_on_several_connections_does_not_hang_its_disk_s_guest() {
    let rig = small_cluster(1);
    reconfigure(&rig, "workers = 1");
    rig.run("disk create vm 64M");
    let mut guest = raw::open(&rig, "vm");
    let backup = rig.issue("vm --host g1 --read-only");
    let mut readers = Vec::from_iter((0..4).map(|_| raw::open(&rig, &backup.export)));
    for reader in &mut readers {
        reader.write_all(&request(READ, 0, MIB).repeat(40)).unwrap();
    }
    until("the disk has lent out all its memory", || rig.metric("g1", HELD_BYTES) >= 64 << 20);

    guest.write_all(&[request(WRITE, 0, 3), b"new".to_vec()].concat()).unwrap();
    let mut reply = [0xff; 16];
    guest.read_exact(&mut reply).unwrap();
    assert_eq!(reply[4..8], [0; 4], "the write failed");
}

#[test]
fn a_flood_on_many_connections_gets_one_disk_s_share_of_each_turn() {
    const FLUSHES: usize = 4000;
    let rig = small_cluster(1);
    reconfigure(&rig, "workers = 1");
    rig.run("disk create evil 64M");
    let mut flooders = Vec::from_iter((0..32).map(|_| raw::open(&rig, "evil")));
    let turns = || rig.metric("g1", r#"paddock_gateway_turns_total{worker="0"}"#);
    let before = turns();

    for it in &mut flooders {
        it.write_all(&request(FLUSH, 0, 0).repeat(FLUSHES)).unwrap();
    }
    for it in &mut flooders {
        raw::await_replies(it, FLUSHES);
    }

    // A neighbour on this worker is served once in each turn.
    let per_turn = (flooders.len() * FLUSHES) as u64 / (turns() - before);
    assert!(per_turn <= 256, "the disk had {per_turn} requests served in each turn");
}

#[test]
fn a_write_left_over_from_a_dead_connection_never_lands_on_newer_data() {
    let rig = small_cluster(1);
    rig.run("disk create vm 64M");
    // Unread answers use up the connection's memory, so the write behind them stays in the socket.
    let mut old = raw::open(&rig, "vm");
    old.write_all(
        &[request(READ, MIB.into(), MIB).repeat(40), request(WRITE, 0, 3), b"old".to_vec()].concat(),
    )
    .unwrap();
    until("the write is held back", || rig.metric("g1", HELD_BYTES) >= 16 << 20);
    old.shutdown(Shutdown::Write).unwrap();

    let mut new = rig.client("vm");
    new.write(0, b"new").unwrap();
    raw::await_hang_up(&mut old);
    assert_eq!(new.read(0, 3).unwrap(), b"new");
}

#[test]
fn a_write_left_over_in_tcp_never_lands_on_newer_data_though_the_close_is_stuck_behind_it() {
    let rig = small_cluster(1);
    let address = format!("{}:10809", rig.process("g1").address);
    reconfigure(&rig, &format!("listen = '{address}'"));
    rig.run("disk create vm 64M");
    let mut old = TcpStream::connect(&address).unwrap();
    old.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
    old.write_all(&raw::export_name("vm/guest")).unwrap();
    raw::await_export(&mut old);
    old.write_all(
        &[request(READ, MIB.into(), MIB).repeat(40), request(WRITE, 0, 3), b"old".to_vec()].concat(),
    )
    .unwrap();
    until("the write is held back", || rig.metric("g1", HELD_BYTES) >= 16 << 20);
    // Once the sockets are full, the close has to queue.
    old.set_nonblocking(true).unwrap();
    let flushes = request(FLUSH, 0, 0).repeat(1000);
    while old.write(&flushes).is_ok_and(|sent| sent == flushes.len()) {}
    old.set_nonblocking(false).unwrap();
    old.shutdown(Shutdown::Write).unwrap();

    let mut new =
        paddock_load::Client::open(&format!("nbd://{address}/vm/guest").parse().unwrap(), WAIT_TIMEOUT)
            .unwrap();
    new.write(0, b"new").unwrap();
    raw::await_hang_up(&mut old);
    assert_eq!(new.read(0, 3).unwrap(), b"new");
}

#[test]
fn two_thousand_disks_are_attached_at_once() {
    rustix::process::setrlimit(rustix::process::Resource::Nofile, all_files()).unwrap();
    let rig = small_cluster(1);
    let names: Vec<String> = (0..2000).map(|number| format!("vm-{number}")).collect();
    let disks: Vec<_> = names.iter().map(|name| NewDisk::new(name.clone(), 4 << 20)).collect();
    paddock_admin_client::Client::open(&rig.admin_config()).unwrap().create_disks(&disks).unwrap();

    let started = Instant::now();
    let mut clients: Vec<UnixStream> = names.iter().map(|name| raw::ask_for(&rig, name)).collect();
    for it in &mut clients {
        raw::await_export(it);
    }
    println!(
        "attached in {:?}, with a peak memory of {} MiB",
        started.elapsed(),
        peak_memory_bytes(&rig) >> 20
    );
    for client in &mut clients {
        client.write_all(&[request(WRITE, 0, 4096), vec![1; 4096]].concat()).unwrap();
    }
    for client in &mut clients {
        let mut reply = [0xff; 16];
        client.read_exact(&mut reply).unwrap();
        assert_eq!(reply[4..8], [0; 4], "the write failed");
    }
}

/// Sends the request over and over, until the socket is full.
fn flood(mut stream: UnixStream, request: &[u8]) -> UnixStream {
    let many = request.repeat(1000);
    stream.set_write_timeout(Some(Duration::from_millis(50))).unwrap();
    let accepted = (0..10_000).take_while(|_| stream.write_all(&many).is_ok()).count();
    assert!(accepted < 10_000, "the gateway never pushed back");
    stream
}

fn peak_memory_bytes(rig: &Rig) -> u64 {
    let status = fs::read_to_string(format!("/proc/{}/status", rig.process("g1").pid.unwrap())).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim().trim_end_matches(" kB").parse::<u64>().unwrap() << 10
}

fn all_files() -> rustix::process::Rlimit {
    let maximum = rustix::process::getrlimit(rustix::process::Resource::Nofile).maximum;
    rustix::process::Rlimit { current: maximum, maximum }
}
