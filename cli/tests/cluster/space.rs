//! Space: a disk grows while it is in use, discarding gives space back, and a cluster warns before it is full.

use paddock_dev::Options;

use crate::nbd::tool;
use crate::rig::{Rig, USED_BYTES, keeps_writing, options, steady, succeed, until};

const MIB: u64 = 1 << 20;

#[test]
fn a_disk_grows_under_load_and_the_next_connection_can_use_the_new_part() {
    let rig = Rig::new();
    let mut disks = rig.filled_disks(1);
    let load = disks.start(&steady()).unwrap();
    keeps_writing(&load);

    // Past 64 GiB, a disk needs more slots.
    rig.run("disk grow vm-1 100G");
    let mut client = rig.client("vm-1");
    assert_eq!(client.export().size, 100 << 30);
    client.write(99 << 30, b"far").unwrap();
    assert_eq!(client.read(99 << 30, 3).unwrap(), b"far");

    keeps_writing(&load);
    load.stop().assert_clean();
}

#[test]
fn a_cluster_warns_while_writes_still_fit_and_a_discard_returns_the_space() {
    let rig = Rig::with(&Options { nodes: 3, capacity_bytes: 64 * MIB, ..options() });
    let warns = || rig.run("status").contains("NEAR_FULL");
    rig.run("disk create vm 1G");
    let fill = |from, to| {
        let mut guest = rig.client("vm");
        for at in from..to {
            guest.write(at * MIB, &vec![1; 1 << 20]).unwrap();
        }
    };

    fill(0, 48);
    rig.settle();
    assert!(!warns());
    fill(48, 54);
    until("status warns", warns);
    fill(54, 60);

    succeed(tool("qemu-io -f raw --discard=unmap -c").arg("discard 1M 59M").arg(rig.uri("vm").to_string()));
    until("the space has returned", || rig.total(&rig.nodes(), USED_BYTES) <= 3 * MIB);
    until("the warning has ended", || !warns());
    fill(100, 148);
}

#[test]
fn a_full_cluster_with_a_zone_down_serves_a_disk_that_needs_no_new_space() {
    let rig = Rig::with(&Options { nodes: 3, capacity_bytes: 32 * MIB, ..options() });
    let mut disks = rig.filled_disks(1);
    rig.settle();
    rig.run("disk create glutton 64M");
    let mut glutton = rig.client("glutton");
    assert!((0..64).any(|at| glutton.write(at * MIB, &vec![1; 1 << 20]).is_err()));

    rig.kill(&rig.zone("z2")).unwrap();
    disks.read_back().unwrap().assert_clean();
    disks.fill().unwrap().assert_clean();
    disks.read_back().unwrap().assert_clean();
}

#[test]
fn a_preview_and_status_say_that_a_larger_zone_adds_no_room() {
    let rig = Rig::with(&Options { nodes: 3, capacity_bytes: 64 * MIB, ..options() });
    let gain = |zone| {
        let preview: serde_json::Value =
            rig.json(&format!("node add n4 --zone {zone} --capacity 96M --preview"));
        (preview["room_bytes"].as_u64().unwrap() - preview["earlier_room_bytes"].as_u64().unwrap()) / MIB
    };
    assert_eq!([gain("z1"), gain("z4")], [0, 32]);
    assert!(rig.run("node add n4 --zone z1 --capacity 96M --preview").contains("no more room"));
    assert!(!rig.run("status").contains("limit"));

    rig.add(1).unwrap();

    until("status names the small zones", || rig.run("status").contains("z2 and z3 limit that"));
    let zones = rig.status().zones;
    let figures =
        Vec::from_iter(zones.iter().map(|it| (&*it.name, it.capacity_bytes / MIB, it.usable_bytes / MIB)));
    assert_eq!(figures, [("z1", 128, 64), ("z2", 64, 64), ("z3", 64, 64)]);
    assert!(rig.run("status --zones").lines().any(|it| it.starts_with("z1") && it.contains("128 MiB")));
}
