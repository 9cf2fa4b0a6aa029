//! A program that embeds the client library, with no daemon of its own. The test's process is that program.

use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use paddock_client::{IoError, MAX_REQUEST_BYTES, OpenError, Settings, WorkerPool};
use paddock_control::Connection;
use paddock_credentials::Credential;
use paddock_daemon::Config;
use paddock_dev::Options;
use paddock_frontend_local::{Disk, Error};
use paddock_load::Client;
use rand::prelude::*;

use crate::rig::{self, Rig, WAIT_TIMEOUT, until};

const MIB: usize = 1 << 20;

/// A cluster with a disk `vm` of 64 MiB. This process takes the place of its gateway `g2`.
fn embed() -> (Rig, Connection, WorkerPool) {
    // With a hold longer than the test, only a proper close lets `g1` open a disk afterwards.
    let rig =
        Rig::with(&Options { nodes: 3, gateways: 2, hold: Duration::from_secs(3600), ..rig::options() });
    rig.run("disk create vm 64M");
    rig.stop(&["g2"]).unwrap();
    let config = Config::load(rig.process("g2").command.last().unwrap().as_ref()).unwrap();
    let credential = Credential::load(&config.credential).unwrap();
    let connection = paddock_control::connect(&credential, &config.contacts, WAIT_TIMEOUT).unwrap();
    let pool = WorkerPool::new(connection.environment(), Settings::default());
    (rig, connection, pool)
}

fn leave(connection: Connection, pool: &WorkerPool) {
    assert!(pool.stop(Instant::now() + WAIT_TIMEOUT), "a worker did not stop");
    connection.close().unwrap();
}

fn noise(seed: u64, length: usize) -> Bytes {
    let mut data = vec![0; length];
    StdRng::seed_from_u64(seed).fill_bytes(&mut data);
    data.into()
}

#[track_caller]
fn read(disk: &Disk, offset: usize, length: usize) -> Vec<u8> {
    let mut data = vec![0xee; length];
    disk.read_at(offset as u64, &mut data).unwrap();
    data
}

#[test]
fn a_program_and_an_nbd_client_read_what_the_other_wrote_and_never_have_the_disk_at_once() {
    let (rig, connection, pool) = embed();
    // Neither is aligned, and both cross from one object to the next.
    let (theirs, ours) = (noise(1, 10_000), noise(2, 300_001));
    let mut nbd = rig.client("vm");
    nbd.write(4 * MIB as u64 - 5000, &theirs).unwrap();
    let refusal = Disk::open(&pool, "vm").unwrap_err();
    assert!(matches!(refusal, Error::Open(OpenError::InUse { .. })), "{refusal}");
    drop(nbd);

    let disk = Disk::open(&pool, "vm").unwrap();
    assert!(read(&disk, 4 * MIB - 5000, theirs.len()) == theirs);
    assert_eq!(read(&disk, 0, 100), [0; 100]);
    disk.write_at(8 * MIB as u64 - 777, ours.clone()).unwrap();
    let refusal = Client::open(&rig.uri("vm"), WAIT_TIMEOUT).err().expect("the disk was opened twice");
    assert!(refusal.to_string().contains("in use on gateway g2"), "{refusal}");
    drop(disk);

    assert!(rig.client("vm").read(8 * MIB as u64 - 777, 300_001).unwrap() == ours);
    leave(connection, &pool);
}

#[test]
fn threads_that_share_a_disk_are_all_served_although_they_ask_for_more_than_its_budget() {
    let (_rig, connection, pool) = embed();
    let disk = Disk::open(&pool, "vm").unwrap();
    thread::scope(|scope| {
        for index in 0..16 {
            let disk = &disk;
            scope.spawn(move || {
                let data = noise(index as u64, 4 * MIB);
                disk.write_at((index * data.len()) as u64, data.clone()).unwrap();
                assert!(read(disk, index * data.len(), data.len()) == data, "thread {index}");
            });
        }
    });
    leave(connection, &pool);
}

#[test]
fn a_program_sees_its_disk_grow_and_gets_a_typed_error_for_each_mistake() {
    let (rig, connection, pool) = embed();
    assert!(matches!(Disk::open(&pool, "other"), Err(Error::Open(OpenError::NotFound { .. }))));
    let (disk, end) = (Disk::open(&pool, "vm").unwrap(), 64 * MIB as u64);
    assert!(matches!(disk.write_at(end, noise(1, 1)), Err(Error::Io(IoError::OutOfRange))));
    let too_large = vec![0; MAX_REQUEST_BYTES as usize + 1];
    assert!(matches!(disk.write_at(0, too_large.into()), Err(Error::TooLarge(_))));
    disk.read_at(0, &mut []).unwrap();

    rig.run("disk grow vm 128M");
    until("the program sees the new size", || disk.size() == 2 * end);
    disk.write_at(end, Bytes::from("before")).unwrap();
    rig.run("disk snapshot vm before");
    disk.write_at(end, Bytes::from("after!")).unwrap();
    let snapshot = Disk::open(&pool, "vm@before").unwrap();
    assert_eq!(read(&snapshot, 64 * MIB, 6), b"before");
    assert!(matches!(snapshot.write_at(0, noise(1, 1)), Err(Error::Io(IoError::ReadOnly))));

    leave(connection, &pool);
    assert!(matches!(disk.read_at(0, &mut [0]), Err(Error::Disconnected)));
}
