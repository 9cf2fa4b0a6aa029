//! `paddock disk snapshot` of several disks at one moment, and of a fleet.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::thread;
use std::time::Duration;

use paddock_admin_types::{Disk, ListedSnapshot, NewDisk};
use paddock_dev::Options;
use paddock_load::{Client, Uri};

use crate::rig::{Rig, WAIT_TIMEOUT, options, until};
use crate::snapshots_and_clones::refusal;

fn client_at(rig: &Rig, gateway: &str, name: &str) -> Client {
    Client::open(&Uri::unix(&rig.process(gateway).socket, name), WAIT_TIMEOUT).unwrap()
}

fn snapshots_of(rig: &Rig, disk: &str) -> Vec<String> {
    rig.json::<Disk>(&format!("disk info {disk}")).snapshots.into_iter().map(|it| it.name).collect()
}

#[test]
fn dependent_writes_to_several_disks_are_cut_at_one_moment_even_while_a_node_is_dead() {
    const DISKS: [(&str, &str); 3] = [("a", "g1"), ("b", "g2"), ("c", "g1")];
    let rig = Rig::with(&Options { nodes: 3, gateways: 2, ..options() });
    let mut writers = DISKS.map(|(name, gateway)| {
        rig.run(&format!("disk create {name} 16M --label vm=db"));
        client_at(&rig, gateway, name)
    });
    let (acknowledged, stop) = (AtomicU32::new(0), AtomicBool::new(false));
    let latest = || acknowledged.load(Ordering::SeqCst);
    let take = |snapshot: usize| {
        if snapshot == 10 {
            rig.kill(&["n2"]).unwrap();
        }
        let earlier = latest();
        until("more is written", || latest() > earlier + 3);
        let before = latest();
        rig.run(&format!("disk snapshot {} s{snapshot}", ["a b c", "--all --group-by vm"][snapshot % 2]));
        before..=latest() + 1
    };
    let bounds = thread::scope(|scope| {
        // Write number n goes to disk n % 3 once the one before has ended, so one moment is 3 consecutive numbers.
        scope.spawn(|| {
            for number in (1..).take_while(|_| !stop.load(Ordering::SeqCst)) {
                writers[number as usize % 3].write(0, &u32::to_le_bytes(number)).unwrap();
                acknowledged.store(number, Ordering::SeqCst);
            }
        });
        let bounds = scope.spawn(|| Vec::from_iter((0..20).map(take))).join();
        stop.store(true, Ordering::SeqCst);
        bounds.unwrap()
    });

    for (snapshot, bounds) in bounds.into_iter().enumerate() {
        let mut numbers = DISKS.map(|(name, _)| {
            u32::from_le_bytes(
                rig.client(&format!("{name}@s{snapshot}")).read(0, 4).unwrap().try_into().unwrap(),
            )
        });
        numbers.sort_unstable();
        assert_eq!(numbers[2] - numbers[0], 2, "s{snapshot} is no single moment: {numbers:?}");
        assert!(bounds.contains(&numbers[2]), "s{snapshot} ends at {}, outside {bounds:?}", numbers[2]);
    }
}

#[test]
fn a_hung_gateway_fails_the_snapshot_of_its_group_but_does_not_stop_the_other_disks() {
    let rig = Rig::with(&Options { nodes: 3, gateways: 2, lease: Duration::from_secs(60), ..options() });
    rig.run("disk create a 16M");
    rig.run("disk create b 16M");
    let (mut a, _b) = (client_at(&rig, "g1", "a"), client_at(&rig, "g2", "b"));
    rig.pause(&["g2"]).unwrap();

    assert!(refusal(&rig, "disk snapshot a b s --timeout 1s").contains("but not of a"));

    a.write(0, &[1]).unwrap();
    assert!(snapshots_of(&rig, "a").is_empty());
    rig.resume(&["g2"]).unwrap();
    rig.run("disk snapshot a b s");
    assert_eq!(rig.client("a@s").read(0, 1).unwrap(), [1]);
}

#[test]
fn a_nightly_job_can_be_run_again_and_removes_only_its_own_snapshots_that_nobody_reads() {
    let rig = Rig::with(&Options { nodes: 3, ..options() });
    rig.admin()
        .create_disks(&Vec::from_iter((0..300).map(|it| NewDisk::new(format!("vm-{it}"), 1 << 20))))
        .unwrap();
    rig.run("disk snapshot vm-1 golden");
    rig.run("disk snapshot vm-1 nightmare-1");
    rig.run("disk snapshot --all night-1 --keep 2");
    let (_guest, _backup) = (rig.client("vm-1"), rig.client("vm-2@night-1"));

    for night in [2, 3, 3] {
        assert!(rig.run(&format!("disk snapshot --all night-{night} --keep 2")).contains("of 300 disks"));
    }

    assert_eq!(snapshots_of(&rig, "vm-1"), ["golden", "nightmare-1", "night-2", "night-3"]);
    let [late]: [ListedSnapshot; 1] = rig.json("disk snapshots --name night-1");
    assert_eq!(late.disk, "vm-2");
    assert!(refusal(&rig, "disk snapshot vm-1 vm-2 golden").contains("vm-1@golden already exists"));
    assert!(refusal(&rig, "disk snapshot vm-1 monday --keep 1").contains("--prefix"));
    assert!(refusal(&rig, "disk snapshot --label backup=weekly monday").contains("no disk has"));
    rig.run("disk label vm-1 backup=weekly");
    assert!(rig.run("disk snapshot --label backup=weekly monday --keep 1 --prefix=").contains("of 1 disk"));
    assert_eq!(snapshots_of(&rig, "vm-1"), ["monday"]);
}

#[test]
fn a_label_s_value_groups_no_disks_of_different_projects() {
    let rig = Rig::with(&Options { nodes: 3, ..options() });
    for project in ["shop", "blog"] {
        rig.run(&format!("disk create {project} 1M --label vm=web --label project={project}"));
    }
    rig.run("disk snapshot shop tonight");

    rig.run("disk snapshot --all tonight --group-by vm");

    assert_eq!(snapshots_of(&rig, "blog"), ["tonight"]);
}

#[test]
fn a_nightly_job_spares_the_snapshots_whose_names_only_begin_like_its_own() {
    let rig = Rig::with(&Options { nodes: 3, ..options() });
    rig.run("disk create vm 1M");
    let others = ["snapshot-3f2b8c1e-7a4d-4e0b-9c55-0d1e2f3a4b5c", "snapshot-2027-3-1-golden", "snapshot-1"];
    for name in others {
        rig.run(&format!("disk snapshot vm {name}"));
    }

    for day in 9..=10 {
        rig.run(&format!("disk snapshot --all snapshot-2027-3-{day} --keep 1"));
    }

    assert_eq!(snapshots_of(&rig, "vm"), [&others[..], &["snapshot-2027-3-10"]].concat());
    assert!(rig.run("audit").contains("disk remove vm@snapshot-2027-3-9"));
}

#[test]
fn a_job_goes_on_when_its_disk_has_the_most_snapshots_that_it_may() {
    let rig = Rig::with(&Options { nodes: 3, ..options() });
    rig.run("disk create vm 1M");
    let admin = rig.admin();
    admin.snapshot("vm", "day-1").unwrap();
    for hour in 1..=255 {
        admin.snapshot("vm", &format!("hour-{hour}")).unwrap();
    }

    assert!(refusal(&rig, "disk snapshot --all day-2 --keep 1").contains("256"));
    rig.run("disk snapshot --all hour-256 --keep 255");
    assert_eq!(snapshots_of(&rig, "vm")[..2], ["day-1", "hour-2"]);
    for hour in [2, 3] {
        rig.run(&format!("disk clone vm@hour-{hour} clone-{hour}"));
    }
    assert!(refusal(&rig, "disk snapshot vm hour-257 --keep 254").contains("256"));
    assert_eq!(snapshots_of(&rig, "vm").len(), 256, "snapshots went although that made no room");
    rig.run("disk snapshot --all hour-257 --keep 2");
    assert_eq!(snapshots_of(&rig, "vm"), ["day-1", "hour-256", "hour-257"]);
}
