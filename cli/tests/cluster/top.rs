//! What `paddock top` and `paddock status` say of real guests.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use paddock_admin_types::{BusyDisk, DiskDetails, Top};

use crate::nbd::small_cluster;
use crate::rig::{Rig, WAIT_TIMEOUT, until};

#[test]
fn a_stream_and_a_snapshot_s_reader_are_listed_beside_many_disks_with_more_operations() {
    const SMALL: usize = 12;
    let rig = small_cluster(1);
    let names =
        ["stream".into(), "image".into()].into_iter().chain((0..SMALL).map(|it| format!("small-{it}")));
    for name in names {
        rig.run(&format!("disk create {name} 8M"));
    }
    rig.run("disk snapshot image gold");
    let (mut stream, mut reader) = (rig.client("stream"), rig.client("image@gold"));
    let mut small = Vec::from_iter((0..SMALL).map(|it| rig.client(&format!("small-{it}"))));
    let (is_done, began) = (AtomicBool::new(false), Instant::now());
    let top = |options: &str| rig.json::<Top>(&format!("top {options}"));
    let names = |disks: &[BusyDisk]| Vec::from_iter(disks.iter().map(|it| it.name.clone()));

    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(Ordering::Relaxed) && began.elapsed() < WAIT_TIMEOUT {
                stream.write(0, &vec![1; 2 << 20]).unwrap();
                reader.read(0, 1 << 20).unwrap();
                for guest in &mut small {
                    (0..4).for_each(|_| drop(guest.read(0, 4096).unwrap()));
                }
                thread::sleep(Duration::from_millis(20));
            }
        });
        until("every disk is heard of", || {
            let top = top("--limit 50");
            top.disks.len() + top.other_disks == SMALL + 2
        });
        let seen = ["--limit 2", "--limit 2 --sort bytes", "--sort operations", "--limit 50"].map(top);
        is_done.store(true, Ordering::Relaxed);

        let [by_load, by_bytes, by_operations, all] = seen;
        assert_eq!([names(&by_load.disks), names(&by_bytes.disks)], [["stream", "image"]; 2]);
        let [stream, image] = &by_bytes.disks[..] else { unreachable!() };
        assert!(stream.written_bytes_per_second > image.read_bytes_per_second);
        assert_eq!((stream.reads_per_second, image.writes_per_second), (Some(0), Some(0)));
        assert!(names(&by_operations.disks).iter().all(|name| name.starts_with("small")));
        assert_eq!((by_operations.disks.len(), by_operations.other_disks), (10, 4));
        assert_eq!(all.disks.len(), SMALL + 2);
    });
}

fn figures_of(rig: &Rig, disk: &str) -> Option<DiskDetails> {
    let figures = rig.json::<serde_json::Value>(&format!("disk info {disk}"))["figures"].take();
    serde_json::from_value::<Vec<BusyDisk>>(figures).unwrap().pop()?.details
}

#[test]
fn a_disk_s_counts_are_exact_although_its_client_has_left_and_a_zone_is_silent() {
    let rig = Rig::new();
    rig.run("disk create vm 8M");
    for _ in 0..2 {
        let mut guest = rig.client("vm");
        (0..7).for_each(|at| guest.write(at << 16, &[1; 8192]).unwrap());
        (0..5).for_each(|at| drop(guest.read(at << 16, 512).unwrap()));
        drop(guest);
        until("the disk is released", || !rig.admin().disk("vm").unwrap().in_use);
    }
    let counts = || figures_of(&rig, "vm").map(|it| [it.writes, it.written_bytes, it.reads, it.read_bytes]);
    let exact = Some([14, 14 * 8192, 10, 10 * 512]);
    until("the counts have come", || counts() == exact);

    for zone in ["z1", "z2", "z3"] {
        rig.pause(&rig.zone(zone)).unwrap();
        until("the other zones have the counts", || counts() == exact);
        rig.resume(&rig.zone(zone)).unwrap();
        rig.settle();
    }
}

#[test]
fn a_stall_and_a_limit_are_told_apart_and_the_stall_is_found_after_it_has_ended() {
    let rig = small_cluster(1);
    ["held", "stalled", "calm"].iter().for_each(|disk| drop(rig.run(&format!("disk create {disk} 8M"))));
    rig.run("disk limit held --operations 50");
    let [mut held, mut stalled, mut calm] = ["held", "stalled", "calm"].map(|disk| rig.client(disk));
    let first = |order| rig.json::<Top>(&format!("top --sort {order}")).disks.into_iter().next();
    calm.write(0, &[1; 512]).unwrap();
    stalled.write(0, &[1; 512]).unwrap();
    rig.pause(&["n2", "n3"]).unwrap();
    let began = Instant::now();
    thread::scope(|scope| {
        scope.spawn(|| stalled.write(0, &[2; 512]).unwrap());
        thread::sleep(Duration::from_secs(3));
        rig.resume(&["n2", "n3"]).unwrap();
    });
    let longest = u64::try_from(began.elapsed().as_micros()).unwrap();

    until("the limit shows", || {
        (0..50).for_each(|_| drop(held.read(0, 512).unwrap()));
        first("limited").is_some_and(|it| it.name == "held" && it.details.unwrap().limited_percent > 20)
    });

    until("the stall shows", || {
        let is_it =
            |it: DiskDetails| (2_000_000..=longest).contains(&it.longest_stall_us) && it.limited_ms == 0;
        first("stall").is_some_and(|it| it.name == "stalled" && is_it(it.details.unwrap()))
    });
    assert!(rig.run("disk info stalled").contains("the longest of the last hour"));
}

#[test]
fn a_disk_whose_gateway_has_died_is_not_called_served() {
    let rig = small_cluster(1);
    rig.run("disk create vm 4M");
    let _guest = rig.client("vm");

    rig.kill(&["g1"]).unwrap();

    rig.until_status("the disk is named", |status| {
        status.exceptions.iter().any(|it| it.code == "GATEWAYS_AWAY")
    });
    assert_eq!(rig.status().verdict, "The gateway is away for 1 of 1 disk.");
}
