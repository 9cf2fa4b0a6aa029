//! Limits on a disk, set while it is in use.

use std::io::Write;
use std::time::{Duration, Instant};

use paddock_load::{Client, nbd};

use super::raw::{self, FLUSH, READ, TRIM, request};
use super::{reconfigure, small_cluster, tool};
use crate::rig::{succeed, until};

#[test]
fn a_limited_disk_gets_its_burst_and_then_its_rate() {
    let rig = small_cluster(1);
    rig.run("disk create vm 64M");
    // Each run is three seconds' worth, of which one was saved up.
    for (limit, requests) in [("--operations 300", "-c 900 -s 4k"), ("--bytes 4M", "-w -c 96 -s 128k")] {
        rig.run(&format!("disk limit vm {limit} --burst 1s"));
        rig.run("wait");
        let started = Instant::now();
        succeed(&mut tool(&format!("qemu-img bench -f raw -d 16 {requests} {}", rig.uri("vm"))));
        assert!(started.elapsed() > Duration::from_millis(1900), "{limit} took {:?}", started.elapsed());
    }
    assert!(rig.run("disk info vm").contains("4 MiB a second, saved up for at most 1 s"));
}

#[test]
fn flushes_invalid_requests_and_huge_discards_keep_to_the_limit_on_operations() {
    let rig = small_cluster(1);
    rig.run("disk create vm 1G");
    rig.run("disk limit vm --operations 200 --burst 0s");
    rig.run("wait");
    let mut client = raw::open(&rig, "vm");
    // Each is half a second's worth.
    for (request, count) in
        [(request(FLUSH, 0, 0), 100), (request(READ, 0, 0), 100), (request(TRIM, 0, 400 << 20), 1)]
    {
        let started = Instant::now();
        client.write_all(&request.repeat(count)).unwrap();
        raw::await_replies(&mut client, count);
        assert!(started.elapsed() > Duration::from_millis(400), "{request:?} took {:?}", started.elapsed());
    }
}

#[test]
fn opening_and_closing_connections_gets_a_disk_no_further_than_its_limit() {
    let rig = small_cluster(1);
    rig.run("disk create vm 1G");
    rig.run("disk limit vm --operations 100 --burst 1s");
    rig.run("wait");
    let clients = || rig.metric("g1", r#"paddock_gateway_clients{worker="0"}"#);
    let started = Instant::now();

    // Three bursts, each on a disk that has just been opened.
    for _ in 0..3 {
        let mut client = raw::open(&rig, "vm");
        client.write_all(&request(TRIM, 0, 4096).repeat(100)).unwrap();
        raw::await_replies(&mut client, 100);
        drop(client);
        until("the disk is closed", || clients() == 0);
    }
    assert!(started.elapsed() > Duration::from_millis(1900), "reopening took {:?}", started.elapsed());

    // Two more, which wait while another connection comes and goes.
    let mut client = raw::open(&rig, "vm");
    client.write_all(&request(TRIM, 0, 800 << 20)).unwrap();
    drop(raw::open(&rig, "vm"));
    raw::await_replies(&mut client, 1);
    assert!(started.elapsed() > Duration::from_millis(3900), "closing took {:?}", started.elapsed());
}

#[test]
fn a_disk_at_its_limit_holds_up_no_neighbour_and_goes_on_when_the_limit_is_lifted() {
    let rig = small_cluster(1);
    reconfigure(&rig, "workers = 1");
    rig.run("disk create slow 64M");
    rig.run("disk create free 64M");
    let mut slow = Client::open(&rig.uri("slow"), Duration::from_secs(3)).unwrap();
    rig.run("disk limit slow --bytes 1");
    until("the limit holds a write back", || {
        matches!(slow.write(0, &[1; 4096]), Err(nbd::Error::TimedOut { .. }))
    });

    let mut free = rig.client("free");
    for block in 0..100 {
        free.write(block * 4096, &[2; 4096]).unwrap();
    }

    rig.run("disk limit slow --none");
    until("the write goes through", || slow.wait().is_ok());
}

#[test]
fn a_busy_disk_that_is_throttled_for_a_quiet_one_still_reads_what_it_wrote() {
    let rig = small_cluster(1);
    rig.run("disk create busy 128M");
    rig.run("disk create quiet 64M");
    let busy =
        "--name=busy --rw=randwrite --bsrange=512-2m --iodepth=64 --verify=crc32c --verify_state_save=0";
    let quiet = "--name=quiet --rw=randread --time_based --runtime=1h";
    let (busy_uri, quiet_uri) = (rig.uri("busy"), rig.uri("quiet"));
    succeed(&mut tool(&format!(
        "fio --ioengine=nbd --exitall {quiet} --uri={quiet_uri} {busy} --uri={busy_uri}"
    )));
}
