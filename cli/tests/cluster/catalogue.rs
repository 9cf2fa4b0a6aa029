//! What drivers and scripts need: labels, lists, renaming, clones of disks in use, removal and the trash.

use std::process::Stdio;
use std::thread;
use std::time::{SystemTime, UNIX_EPOCH};

use paddock_admin_types::{Disk, ListedSnapshot, NewDisk, SnapshotFilter, TrashedDisk};
use paddock_dev::Options;
use paddock_load::Client;
use rustix::process::{Pid, Signal, kill_process};

use crate::rig::{Background, Rig, USED_BYTES, WAIT_TIMEOUT, options, until};
use crate::snapshots_and_clones::{contents, noise, refusal};

const MIB: u64 = 1 << 20;

fn three_nodes() -> Rig {
    Rig::with(&Options { nodes: 3, ..options() })
}

/// Creates a disk of 16 MiB, and fills it.
fn filled(rig: &Rig, name: &str) -> Vec<u8> {
    rig.run(&format!("disk create {name} 16M"));
    let data = noise(16 * MIB);
    rig.client(name).write(0, &data).unwrap();
    released(rig, name);
    data
}

fn released(rig: &Rig, name: &str) {
    until("the disk is released", || !rig.json::<Disk>(&format!("disk info {name}")).in_use);
}

fn listed(rig: &Rig, filter: &str) -> Vec<String> {
    rig.json::<Vec<Disk>>(format!("disk list {filter}").trim()).into_iter().map(|disk| disk.name).collect()
}

fn trash(rig: &Rig) -> Vec<String> {
    rig.json::<Vec<TrashedDisk>>("trash list").into_iter().map(|disk| disk.name).collect()
}

fn await_use(rig: &Rig, bytes_of_one_copy: u64) {
    until("the space is freed", || rig.total(&rig.nodes(), USED_BYTES) <= 3 * bytes_of_one_copy);
}

#[test]
fn disks_are_found_by_their_labels_and_names_a_page_at_a_time() {
    let (rig, now) = (three_nodes(), || SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs());
    let began = now();
    rig.run("disk create web-2 1M --label project=shop --label tier=gold");
    rig.run("disk create db 1M --label project=mail");
    rig.run("disk clone db web-1 --label project=shop");
    let image = rig.dir().join("image.raw");
    std::fs::write(&image, noise(4096)).unwrap();
    rig.run(&format!("disk import --raw {} web-3 --label project=shop", image.display()));
    rig.run("disk label db tier=gold --remove project");

    for (filter, expected) in [
        ("--label project=shop", &["web-1", "web-2", "web-3"][..]),
        ("--label project=mail", &[]),
        ("--label tier", &["db", "web-2"]),
        ("--label tier --label project=shop", &["web-2"]),
        ("--label project=shop --after web-1 --limit 1", &["web-2"]),
        ("--prefix web --limit 2", &["web-1", "web-2"]),
        ("--prefix web --after web-2", &["web-3"]),
        ("--prefix d", &["db"]),
    ] {
        assert_eq!(listed(&rig, filter), expected, "{filter}");
    }
    assert!(refusal(&rig, "disk list --label=").contains("KEY=VALUE"));
    assert!(refusal(&rig, "disk label db note=\u{1b}[2J").contains("not a valid label"));
    rig.run("disk snapshot db monday");
    let disk: Disk = rig.json("disk info db");
    assert!([disk.created, disk.snapshots[0].created].iter().all(|it| (began..=now()).contains(it)));
}

#[test]
fn a_clone_of_a_disk_in_use_outlives_its_origin_whose_space_goes_with_the_last_clone() {
    let rig = three_nodes();
    let data = filled(&rig, "vm");
    let mut guest = rig.client("vm");
    let clone: Disk = rig.json("disk clone vm child --size 1G");
    assert_eq!((clone.size, clone.clone_of.as_deref()), (1 << 30, Some("vm")));
    assert!(refusal(&rig, "disk clone vm small --size 1M").contains("cannot shrink"));
    guest.write(0, &noise(16 * MIB)).unwrap();
    rig.run("disk clone child grandchild");

    rig.run("disk remove vm --yes --purge --force");
    rig.run("disk remove child --yes --purge");

    assert_eq!((listed(&rig, ""), rig.status().disks), (vec!["grandchild".to_owned()], 1));
    await_use(&rig, 16 * MIB);
    assert!(contents(&rig, "grandchild") == data);
    rig.run("disk remove grandchild --yes --purge --force");
    await_use(&rig, 0);
}

#[test]
fn snapshots_that_outlive_their_disk_are_found_by_name_and_cloned() {
    let rig = three_nodes();
    let data = filled(&rig, "vm");
    for line in ["disk snapshot vm b", "disk snapshot vm a", "disk remove vm --yes --purge --keep-snapshots"]
    {
        rig.run(line);
    }
    rig.run("disk create vm 1M");
    rig.run("disk snapshot vm c");

    let (mut filter, mut pages) =
        (SnapshotFilter { limit: Some(1), ..SnapshotFilter::default() }, Vec::new());
    while let Some(found) = rig.admin().find_snapshots(&filter).unwrap().pop() {
        filter.after = Some(format!("{}@{}", found.disk, found.snapshot.name));
        pages.push(found.snapshot.name);
    }
    assert_eq!(pages, ["c", "a", "b"]);
    let [ListedSnapshot { disk, .. }] = rig.json("disk snapshots --name b");
    rig.run(&format!("disk clone {disk}@b copy"));
    rig.run(&format!("disk remove {disk}@a --yes"));
    rig.run(&format!("disk remove {disk}@b --yes"));
    assert!(contents(&rig, "copy") == data);
    rig.run("disk flatten copy");
    await_use(&rig, 16 * MIB);
    assert!(contents(&rig, "copy") == data);
}

#[test]
fn a_flattening_that_a_removal_has_cancelled_does_not_pass_for_done() {
    // The flattening cannot end, since its copy does not fit.
    let rig = Rig::with(&Options { nodes: 3, capacity_bytes: 32 * MIB, ..options() });
    rig.run("disk create base 20M");
    rig.client("base").write(0, &vec![1; 20 << 20]).unwrap();
    rig.run("disk snapshot base clean");
    rig.run("disk clone base@clean vm");
    let flatten = rig.command("disk flatten vm").stderr(Stdio::piped()).spawn().unwrap();
    until("it is being flattened", || rig.admin().disk("vm").unwrap().flattening);

    kill_process(Pid::from_child(&flatten), Signal::STOP).unwrap();
    rig.run("disk remove vm --force --yes");
    rig.run("trash restore vm");
    kill_process(Pid::from_child(&flatten), Signal::CONT).unwrap();

    let output = flatten.wait_with_output().unwrap();
    assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains("base@clean"));
}

#[test]
fn a_command_that_waits_for_a_flattening_follows_its_disk_through_a_rename() {
    // The copy fits only once the ballast is gone.
    let rig = Rig::with(&Options { nodes: 3, capacity_bytes: 64 * MIB, ..options() });
    for (name, mebibytes) in [("base", 20), ("ballast", 32)] {
        rig.run(&format!("disk create {name} {mebibytes}M"));
        rig.client(name).write(0, &vec![1; mebibytes << 20]).unwrap();
    }
    rig.run("disk snapshot base clean");
    rig.run("disk clone base@clean vm");
    let flatten = Background::spawn(&mut rig.command("disk flatten vm"));
    until("it is being flattened", || rig.admin().disk("vm").unwrap().flattening);

    until("it is renamed", || rig.attempt("disk rename vm web").status.success());
    rig.run("disk remove ballast --force --purge --yes");

    assert!(flatten.finish().success());
    assert_eq!(rig.admin().disk("web").unwrap().clone_of, None);
}

#[test]
fn disks_swap_their_names_only_while_no_client_uses_them() {
    let rig = three_nodes();
    let [a, b] = ["a", "b"].map(|name| filled(&rig, name));
    rig.run("disk snapshot a monday");
    for export in ["a@monday", "a"] {
        let _client = rig.client(export);
        assert!(refusal(&rig, "disk rename a spare").contains(&format!("{export} is in use")));
    }
    assert!(refusal(&rig, "disk rename a b").contains("already exists"));
    for line in ["disk rename a spare", "disk rename b a", "disk rename spare b"] {
        rig.run(line);
    }
    assert!(contents(&rig, "a") == b && contents(&rig, "b") == a && contents(&rig, "b@monday") == a);
}

#[test]
fn a_removed_disk_frees_its_name_and_comes_back_whole_after_a_restart() {
    let rig = three_nodes();
    let data = filled(&rig, "vm");
    rig.run("disk snapshot vm monday");
    let exact = rig.json::<Disk>("disk label vm project=shop").exact_name();
    rig.run("disk remove vm --yes --with-snapshots");
    for name in ["vm", &exact, &format!("{exact}@monday")] {
        assert!(Client::open(&rig.uri(name), WAIT_TIMEOUT).is_err(), "{name} opened");
    }
    assert!(refusal(&rig, &format!("disk clone {exact}@monday copy")).contains("no disk named"));
    filled(&rig, "vm");
    rig.kill(&rig.nodes()).unwrap();
    rig.start(&rig.nodes()).unwrap();
    rig.settle();

    assert!(refusal(&rig, "trash restore vm").contains("already exists"));
    rig.run("trash restore vm --as old");

    assert_eq!((listed(&rig, "--label project=shop"), trash(&rig)), (vec!["old".to_owned()], vec![]));
    assert!(contents(&rig, "old") == data && contents(&rig, "old@monday") == data);
}

#[test]
fn the_trash_frees_a_disk_on_request_and_when_its_time_is_over() {
    let rig = three_nodes();
    for name in ["a", "b", "b"] {
        filled(&rig, name);
        rig.run(&format!("disk remove {name} --yes"));
    }
    assert!(refusal(&rig, "trash purge b --yes").contains("several disks"));
    assert!(refusal(&rig, "trash keep 0s").contains("deletes 3 disks"));
    rig.run("trash purge a --yes");
    await_use(&rig, 32 * MIB);
    assert_eq!(trash(&rig), ["b", "b"]);
    rig.run("trash keep 2s --yes");
    await_use(&rig, 0);
    assert!(trash(&rig).is_empty());
}

#[test]
fn the_trash_keeps_its_disks_in_a_cluster_that_is_nearly_full_and_status_names_it() {
    let rig = Rig::with(&Options { nodes: 3, capacity_bytes: 256 * MIB, ..options() });
    let data = filled(&rig, "old");
    rig.run("disk remove old --yes");
    rig.run("disk create vm 1G");
    let fullness = || rig.metric("n1", r#"paddock_store_utilization_percent{limit="capacity"}"#);
    let (mut guest, mut offsets) = (rig.client("vm"), (0..).map(|number| number * MIB));

    until("status advises purging the trash", || {
        while fullness() <= 82 {
            guest.write(offsets.next().unwrap(), &noise(MIB)).unwrap();
        }
        assert_eq!(trash(&rig), ["old"]);
        rig.run("status").contains("purge")
    });

    rig.run("trash restore old");
    assert!(contents(&rig, "old") == data);
}

#[test]
fn every_command_of_a_burst_gets_its_answer() {
    let rig = three_nodes();
    let (admin, early) = (rig.admin(), rig.admin().as_of_now().unwrap());
    thread::scope(|scope| {
        for client in 0..6 {
            let disks =
                Vec::from_iter((0..1000).map(|number| NewDisk::new(format!("d{client}-{number}"), MIB)));
            let admin = &admin;
            scope.spawn(move || admin.create_disks(&disks).unwrap());
        }
    });
    early.create_disk("asked-for-before", MIB).unwrap();
    assert_eq!(rig.status().disks, 6001);
}

#[test]
fn asking_for_a_disk_s_limits_leaves_them_as_they_are() {
    let rig = three_nodes();
    rig.run("disk create vm 1M");
    for (options, expected) in [(" --operations 100", Some(100)), ("", Some(100)), (" --none", None)] {
        assert_eq!(
            rig.json::<Disk>(&format!("disk limit vm{options}")).limits.operations_per_second,
            expected
        );
    }
}

#[test]
fn the_trash_s_next_page_begins_after_the_last_name_unless_several_disks_had_that() {
    let rig = three_nodes();
    for name in ["web", "web-2", "zed", "zed"] {
        rig.run(&format!("disk create {name} 1M"));
        rig.run(&format!("disk remove {name} --yes"));
    }
    let after = |name| {
        let page: Vec<TrashedDisk> = rig.json(&format!("trash list --after {name}"));
        Vec::from_iter(page.into_iter().map(|disk| disk.name))
    };

    assert_eq!(after("web-2"), ["web", "zed", "zed"]);
    assert_eq!(after("web"), ["zed", "zed"]);
    assert!(refusal(&rig, "trash list --after zed").contains("zed:ID"));
}
