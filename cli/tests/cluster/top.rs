//! What `paddock top` and `paddock status` say of real guests.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use paddock_admin_types::{BusyDisk, Top};

use crate::nbd::small_cluster;
use crate::rig::{WAIT_TIMEOUT, until};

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
        let seen = ["--limit 2", "--limit 2 --sort bytes", "--sort operations"].map(top);
        is_done.store(true, Ordering::Relaxed);

        let [by_load, by_bytes, by_operations] = seen;
        assert_eq!([names(&by_load.disks), names(&by_bytes.disks)], [["stream", "image"]; 2]);
        let [stream, image] = &by_bytes.disks[..] else { unreachable!() };
        assert!(stream.written_bytes_per_second > image.read_bytes_per_second);
        assert_eq!((stream.reads_per_second, image.writes_per_second), (Some(0), Some(0)));
        assert!(names(&by_operations.disks).iter().all(|name| name.starts_with("small")));
        assert_eq!((by_operations.disks.len(), by_operations.other_disks), (10, 4));
    });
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
