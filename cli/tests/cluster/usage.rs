//! The bytes that disks and snapshots use, and what status says can still be written.

use paddock_admin_types::{Disk, ListedSnapshot, NewDisk};
use paddock_dev::Options;

use crate::rig::{Rig, options, until};

const MIB: u64 = 1 << 20;

/// Writes a mebibyte into each of these objects, so that many slots have data.
fn write(rig: &Rig, disk: &str, objects: std::ops::Range<u64>) {
    let mut guest = rig.client(disk);
    objects.for_each(|object| guest.write(object * 4 * MIB, &vec![1; 1 << 20]).unwrap());
    drop(guest);
    rig.settle();
}

/// Of the disk, and then of each snapshot.
fn used_mib(disk: &Disk) -> Option<Vec<u64>> {
    let all = [disk.used_bytes].into_iter().chain(disk.snapshots.iter().map(|it| it.used_bytes));
    all.map(|bytes| bytes.filter(|bytes| bytes % MIB == 0).map(|bytes| bytes / MIB)).collect()
}

fn info(rig: &Rig, disk: &str) -> Option<Vec<u64>> {
    used_mib(&rig.json(&format!("disk info {disk}")))
}

#[test]
fn used_bytes_follow_writes_snapshots_clones_and_removals() {
    let rig = Rig::new();
    rig.run("disk create vm 1G");
    assert_eq!(info(&rig, "vm").unwrap(), [0]);

    write(&rig, "vm", 0..20);
    rig.run("disk snapshot vm monday");
    write(&rig, "vm", 15..22);
    rig.run("disk snapshot vm tuesday");
    write(&rig, "vm", 0..2);
    rig.run("disk clone vm@tuesday copy");
    write(&rig, "copy", 0..3);

    assert_eq!(info(&rig, "vm").unwrap(), [29, 20, 7]);
    assert_eq!(info(&rig, "copy").unwrap(), [3]);
    let snapshots: Vec<ListedSnapshot> = rig.json("disk snapshots vm");
    assert!(snapshots.iter().map(|it| it.snapshot.used_bytes).eq([Some(20 * MIB), Some(7 * MIB)]));
    rig.run("disk remove vm@monday --yes");
    until("the overwritten blocks are freed", || info(&rig, "vm").unwrap() == [24, 22]);

    // So many disks are counted all together.
    rig.admin()
        .create_disks(&Vec::from_iter((0..600).map(|n| NewDisk::new(format!("z{n}"), 64 * MIB))))
        .unwrap();
    let all = Vec::from_iter(rig.json::<Vec<Disk>>("disk list").iter().map(|it| used_mib(it).unwrap()));
    assert!(all[..2] == [vec![3], vec![24, 22]] && all[2..] == vec![[0]; 600], "{:?}", &all[..3]);
}

#[test]
fn no_figure_changes_while_a_zone_is_silent_or_away() {
    let rig = Rig::with(&Options { capacity_bytes: 256 * MIB, ..options() });
    rig.run("disk create vm 10G");
    let empty = rig.status().writable_bytes;
    write(&rig, "vm", 0..60);
    let before = rig.status();
    assert!(
        (600 * MIB..=768 * MIB).contains(&empty) && before.writable_bytes <= empty - 60 * MIB,
        "{before:?}"
    );

    rig.pause(&rig.zone("z2")).unwrap();
    assert_eq!(info(&rig, "vm").unwrap(), [60]);
    rig.until_status("the zone is away", |status| status.nodes.away == 3);

    assert_eq!(info(&rig, "vm").unwrap(), [60]);
    let after = rig.status();
    assert_eq!((after.writable_bytes, after.provisioned_bytes), (before.writable_bytes, 10 << 30));
}

#[test]
fn a_replica_that_has_not_caught_up_gives_no_figure() {
    let rig = Rig::with(&Options { nodes: 9, ..options() });
    rig.run("disk create vm 4M");
    rig.settle();
    let replicas = rig.replicas("vm", 0);
    let (behind, others) = replicas.split_at(1);
    let (mut guest, rejoined) = (rig.client("vm"), rig.member(&behind[0]).rejoin_epoch);
    rig.kill(behind).unwrap();
    guest.write(0, &vec![1; 1 << 20]).unwrap();

    rig.kill(others).unwrap();
    rig.start(behind).unwrap();
    until("it has rejoined", || rig.member(&behind[0]).rejoin_epoch > rejoined);
    assert_eq!(info(&rig, "vm"), None);

    rig.start(others).unwrap();
    until("it is counted", || info(&rig, "vm").inspect(|used| assert_eq!(used, &[1])).is_some());
}
