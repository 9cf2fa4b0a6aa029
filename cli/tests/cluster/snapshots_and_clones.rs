//! Snapshots, clones, images and migration, through the commands and real clients.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::thread;
use std::time::Duration;

use paddock_admin_types::Disk;
use paddock_dev::Options;
use paddock_load::nbd::{Errno, Error};
use paddock_load::{Client, Uri};
use rand::RngCore;
use rustix::process::{Pid, Signal, kill_process};

use crate::rig::{Rig, USED_BYTES, WAIT_TIMEOUT, keeps_writing, options, steady, succeed, until};
use crate::scratch::Scratch;

const MIB: u64 = 1 << 20;

pub(crate) fn noise(bytes: u64) -> Vec<u8> {
    let mut data = vec![0; bytes.try_into().unwrap()];
    rand::rng().fill_bytes(&mut data);
    data
}

/// The first 16 MiB of a disk or snapshot.
pub(crate) fn contents(rig: &Rig, name: &str) -> Vec<u8> {
    rig.client(name).read(0, 16 << 20).unwrap()
}

fn detached(rig: &Rig, name: &str) {
    until("the disk is detached", || rig.json::<Disk>(&format!("disk info {name}")).attached_to.is_none());
}

#[track_caller]
pub(crate) fn refusal(rig: &Rig, line: &str) -> String {
    let output = rig.attempt(line);
    assert!(!output.status.success(), "{line} succeeded");
    String::from_utf8(output.stderr).unwrap()
}

#[test]
fn a_snapshot_of_a_disk_in_use_is_one_moment_even_while_a_zone_is_dead() {
    const PLACES: u32 = 16;
    let rig = Rig::new();
    rig.run("disk create vm 64M");
    let (acknowledged, stop) = (AtomicU32::new(0), AtomicBool::new(false));
    let mut bounds = Vec::new();
    thread::scope(|scope| {
        // Write number n goes to object n % 16, so one moment is 16 consecutive numbers.
        scope.spawn(|| {
            let mut writer = rig.client("vm");
            for number in (1..).take_while(|_| !stop.load(Ordering::SeqCst)) {
                writer.write(u64::from(number % PLACES) * 4 * MIB, &u32::to_le_bytes(number)).unwrap();
                acknowledged.store(number, Ordering::SeqCst);
            }
        });
        for snapshot in 0..6 {
            if snapshot == 3 {
                rig.kill(&rig.zone("z2")).unwrap();
            }
            let earlier = acknowledged.load(Ordering::SeqCst);
            until("more is written", || acknowledged.load(Ordering::SeqCst) > earlier + PLACES);
            let before = acknowledged.load(Ordering::SeqCst);
            rig.run(&format!("disk snapshot vm s{snapshot}"));
            bounds.push(before..=acknowledged.load(Ordering::SeqCst) + 1);
        }
        stop.store(true, Ordering::SeqCst);
    });

    rig.start(&rig.zone("z2")).unwrap();
    rig.settle();
    rig.kill(&rig.zone("z1")).unwrap();
    for (snapshot, bounds) in bounds.into_iter().enumerate() {
        let mut reader = rig.client(&format!("vm@s{snapshot}"));
        let number_at =
            |place: u64| u32::from_le_bytes(reader.read(place * 4 * MIB, 4).unwrap().try_into().unwrap());
        let mut numbers: Vec<_> = (0..PLACES.into()).map(number_at).collect();
        numbers.sort_unstable();
        assert_eq!(numbers[15] - numbers[0], PLACES - 1, "s{snapshot} is no single moment: {numbers:?}");
        assert!(bounds.contains(&numbers[15]), "s{snapshot} ends at {}, outside {bounds:?}", numbers[15]);
        assert!(matches!(reader.write(0, &[1]), Err(Error::Failed(_))), "a snapshot took a write");
    }
}

#[test]
fn a_snapshot_after_a_gateway_died_does_without_a_zone_that_has_left_and_reads_the_same_from_it_later() {
    let rig = Rig::new();
    rig.run("disk create vm 64M");
    let data = noise(16 * MIB);
    let mut client = rig.client("vm");
    client.write(0, &data).unwrap();
    rig.stop(&rig.zone("z3")).unwrap();
    rig.kill(&["g1"]).unwrap();
    rig.start(&["g1"]).unwrap();

    rig.run("disk snapshot vm s");

    assert!(contents(&rig, "vm@s") == data);
    rig.start(&rig.zone("z3")).unwrap();
    rig.settle();
    rig.stop(&rig.zone("z1")).unwrap();
    assert!(contents(&rig, "vm@s") == data);
}

/// The zone keeps its seats until it is reported gone, which takes a lease. One of the zones has the node that is to check the disk.
#[test]
fn a_snapshot_after_a_gateway_died_waits_for_every_replica_and_says_so() {
    for zone in ["z1", "z2", "z3"] {
        let rig = Rig::with(&Options { lease: Duration::from_secs(60), ..options() });
        rig.run("disk create vm 64M");
        let data = noise(16 * MIB);
        let mut client = rig.client("vm");
        client.write(0, &data).unwrap();
        let checker_hangs = rig.zone(zone).contains(&rig.replicas("vm", 0)[0]);
        let generation = rig.json::<Disk>("disk info vm").generation;
        rig.pause(&rig.zone(zone)).unwrap();
        rig.kill(&["g1"]).unwrap();
        rig.start(&["g1"]).unwrap();

        thread::scope(|scope| {
            let snapshot = scope.spawn(|| rig.attempt("disk snapshot vm s"));
            until("the snapshot waits for a check, which a running node has begun", || {
                let disk: Disk = rig.json("disk info vm");
                disk.pending_snapshot.is_some()
                    && disk.unclean
                    && (checker_hangs || disk.generation > generation)
            });
            rig.resume(&rig.zone(zone)).unwrap();
            assert!(snapshot.join().unwrap().status.success());
        });
        assert!(contents(&rig, "vm@s") == data);
    }
}

#[test]
fn deleting_snapshots_under_load_returns_their_space_and_changes_no_byte() {
    let rig = Rig::new();
    let mut disks = rig.filled_disks(2);
    rig.settle();
    let used = rig.total(&rig.nodes(), USED_BYTES);
    let load = disks.start(&steady()).unwrap();
    for snapshot in ["a", "b", "c"] {
        keeps_writing(&load);
        rig.run(&format!("disk snapshot vm-1 {snapshot}"));
    }
    let kept = contents(&rig, "vm-1@b");
    assert!(rig.total(&rig.nodes(), USED_BYTES) > used);

    rig.kill(&rig.zone("z1")).unwrap();
    rig.run("disk remove vm-1@a --yes");
    rig.run("disk remove vm-1@c --yes");
    until("both are coalesced away", || !rig.json::<Disk>("disk info vm-1").coalescing);
    rig.start(&rig.zone("z1")).unwrap();
    rig.settle();
    rig.kill(&rig.zone("z2")).unwrap();
    assert!(contents(&rig, "vm-1@b") == kept);
    rig.start(&rig.zone("z2")).unwrap();
    load.stop().assert_clean();

    // With no client left, a node has to do the last coalesce.
    rig.run("disk remove vm-1@b --yes");
    rig.settle();
    until("the space has returned", || rig.total(&rig.nodes(), USED_BYTES) <= used);
    disks.read_back().unwrap().assert_clean();
}

#[test]
fn a_clone_goes_its_own_way_and_once_flattened_outlives_its_origin() {
    let rig = Rig::new();
    rig.run("disk create image 16M");
    let mut expected = noise(16 * MIB);
    rig.client("image").write(0, &expected).unwrap();
    rig.run("disk snapshot image clean");
    rig.run("disk clone image@clean vm");
    rig.client("image").write(0, &noise(MIB)).unwrap();
    rig.run("disk grow vm 1G");

    let mut vm = rig.client("vm");
    vm.write(1000, &[7; 5000]).unwrap();
    vm.zero(5 * MIB, 1 << 20).unwrap();
    expected[1000..6000].fill(7);
    expected[5 << 20..6 << 20].fill(0);
    assert!(contents(&rig, "vm") == expected);
    assert_eq!(vm.read(1000 * MIB, 8).unwrap(), [0; 8]);
    assert!(refusal(&rig, "disk remove image --yes").contains("has snapshots"));

    rig.run("disk flatten vm");
    rig.run("disk remove image@clean --yes");
    rig.run("disk remove image --yes --purge");
    until("only the clone takes space", || rig.total(&rig.nodes(), USED_BYTES) <= 3 * 16 * MIB);
    assert!(contents(&rig, "vm") == expected);
}

#[test]
fn rolling_a_disk_back_is_refused_in_use_and_keeps_later_snapshots() {
    let rig = Rig::new();
    rig.run("disk create vm 16M");
    let (monday, tuesday) = (noise(16 * MIB), noise(16 * MIB));
    let mut client = rig.client("vm");
    client.write(0, &monday).unwrap();
    rig.run("disk snapshot vm monday");
    client.write(0, &tuesday).unwrap();
    rig.run("disk snapshot vm tuesday");
    client.write(0, &noise(MIB)).unwrap();
    assert!(refusal(&rig, "disk roll-back vm@monday --yes").contains("in use by g1"));

    drop(client);
    detached(&rig, "vm");
    rig.run("disk roll-back vm@monday --yes");
    assert!(contents(&rig, "vm") == monday);
    rig.run("disk remove vm@monday --yes");
    assert!(contents(&rig, "vm") == monday);
    assert!(contents(&rig, "vm@tuesday") == tuesday);
}

#[test]
fn an_image_keeps_its_holes_and_a_diff_carries_only_what_changed() {
    let (rig, scratch) = (Rig::new(), Scratch::new());
    let path = |name: &str| scratch.path().join(name).display().to_string();
    let image = File::create(path("image.raw")).unwrap();
    image.set_len(256 * MIB).unwrap();
    image.write_all_at(&noise(5 * MIB), 3 * MIB).unwrap();
    image.write_all_at(&[0; 1 << 20], 100 * MIB).unwrap();
    for disk in ["vm", "backup"] {
        rig.run(&format!("disk import --raw {} {disk}", path("image.raw")));
        rig.run(&format!("disk snapshot {disk} monday"));
    }
    rig.settle();
    assert_eq!(rig.total(&rig.nodes(), USED_BYTES), 2 * 3 * 5 * MIB);

    let mut client = rig.client("vm");
    client.write(200 * MIB, &noise(8192)).unwrap();
    rig.run("disk snapshot vm noon");
    client.zero(4 * MIB, 4096).unwrap();
    rig.run("disk snapshot vm tuesday");
    rig.run("disk remove vm@noon --yes");
    until("noon is coalesced away", || !rig.json::<Disk>("disk info vm").coalescing);
    rig.run(&format!("disk export vm@tuesday {} --since monday", path("diff")));
    let diff = fs::read(path("diff")).unwrap();
    assert!(diff.len() < 8192 + 256, "the diff has {} bytes", diff.len());
    let map = ["--map=qemu:dirty-bitmap:monday", "--totals", &rig.uri("vm@tuesday").to_string()];
    assert!(succeed(Command::new("nbdinfo").args(map)).contains(" 12288 "));
    let offers = |export: &str, base: &str| {
        let contexts = succeed(Command::new("nbdinfo").arg(rig.uri(export).to_string()));
        assert!(contexts.contains("base:allocation"));
        contexts.contains(&format!("qemu:dirty-bitmap:{base}"))
    };
    assert!(
        offers("vm@tuesday", "monday") && !offers("vm@tuesday", "noon") && !offers("vm@monday", "tuesday")
    );

    fs::write(path("short"), &diff[..diff.len() - 1]).unwrap();
    assert!(refusal(&rig, &format!("disk apply {} backup", path("short"))).contains("cut short"));
    rig.run(&format!("disk apply {} backup", path("diff")));
    assert!(refusal(&rig, &format!("disk apply {} backup", path("diff"))).contains("written since monday"));
    rig.run(&format!("disk export backup@tuesday {}", path("out.raw")));
    assert!(fs::metadata(path("out.raw")).unwrap().blocks() * 512 < 6 * MIB);
    let compare = ["compare", "-f", "raw", "-F", "raw", &path("out.raw"), &rig.uri("vm@tuesday").to_string()];
    succeed(Command::new("qemu-img").args(compare));
}

#[test]
fn an_import_that_is_interrupted_or_of_the_wrong_format_leaves_no_disk() {
    let rig = crate::nbd::small_cluster(1);
    let image = rig.dir().join("image");
    fs::write(&image, [b"QFI\xfb", &noise(40 * MIB)[..]].concat()).unwrap();
    let import = format!("disk import {} vm", image.display());
    assert!(refusal(&rig, &import).contains("qemu-img convert"));

    rig.pause(&["g1"]).unwrap();
    let mut copy = rig.command(&format!("{import} --raw")).spawn().unwrap();
    until("the disk is made", || rig.attempt("disk info vm").status.success());
    kill_process(Pid::from_child(&copy), Signal::INT).unwrap();
    rig.resume(&["g1"]).unwrap();

    assert!(!copy.wait().unwrap().success());
    assert!(rig.json::<Vec<Disk>>("disk list").is_empty());
}

#[test]
fn a_diff_that_does_not_fit_a_disk_leaves_it_as_it_was() {
    let rig = Rig::with(&options());
    for (disk, first, second) in [("vm", 1, 1), ("copy", 1, 1), ("cousin", 1, 2), ("stranger", 2, 2)] {
        rig.run(&format!("disk create {disk} 8M"));
        rig.client(disk).write(0, &[[first; 4096], [second; 4096]].concat()).unwrap();
        rig.run(&format!("disk snapshot {disk} monday"));
    }
    rig.client("vm").write(0, b"new").unwrap();
    rig.run("disk snapshot vm tuesday");
    let diff = rig.dir().join("diff").display().to_string();
    rig.run(&format!("disk export vm@tuesday {diff} --since monday"));
    let refuses = |file: &str, disk: &str, reason: &str| {
        let said = refusal(&rig, &format!("disk apply {file} {disk}"));
        assert!(said.contains(reason), "{said}");
        assert_ne!(rig.client(disk).read(0, 3).unwrap(), b"new");
    };

    refuses(&diff, "cousin", "is not what the diff was made from");
    refuses(&diff, "stranger", "is not what the diff was made from");
    let guest = rig.client("copy");
    refuses(&diff, "copy", "is in use");
    drop(guest);
    rig.run("disk snapshot copy tuesday");
    refuses(&diff, "copy", "already exists");

    rig.run("disk remove copy@tuesday --yes");
    rig.client("copy").write(4096, &[2]).unwrap();
    refuses(&diff, "copy", "has been written since monday");
    rig.client("copy").write(4096, &[1]).unwrap();
    rig.run(&format!("disk apply {diff} copy"));
    assert_eq!(rig.client("copy@tuesday").read(0, 3).unwrap(), b"new");
}

#[test]
fn a_disk_is_not_exported_under_its_guest_since_the_image_would_be_of_no_one_moment() {
    let rig = Rig::with(&options());
    rig.run("disk create vm 8M");
    let export = format!("disk export vm {}", rig.dir().join("vm.raw").display());

    let guest = rig.client("vm");
    assert!(refusal(&rig, &export).contains("is in use"));
    drop(guest);
    rig.run(&export);
}

#[test]
fn a_migrating_disk_is_read_on_both_sides_and_moves_with_the_first_write() {
    let rig = Rig::with(&Options { gateways: 2, ..options() });
    rig.run("disk create vm 16M");
    let there = Uri::unix(rig.process("g2").socket, "vm");
    let mut source = rig.client("vm");
    assert!(matches!(Client::open(&there, WAIT_TIMEOUT), Err(Error::Refused { .. })));

    rig.run("disk migrate vm --to g2");
    let mut destination = Client::open(&there, WAIT_TIMEOUT).unwrap();
    for word in [b"one", b"two"] {
        source.write(0, word).unwrap();
        assert_eq!(destination.read(0, 3).unwrap(), word);
        rig.run(&format!("disk snapshot vm {}", word.escape_ascii()));
    }

    destination.write(1, b"ip").unwrap();
    assert!(matches!(source.write(0, b"old"), Err(Error::Failed(Errno::IO))));
    assert_eq!(destination.read(0, 3).unwrap(), b"tip");
    let disk: Disk = rig.json("disk info vm");
    assert_eq!((disk.attached_to.as_deref(), disk.migrating_to, disk.unclean), (Some("g2"), None, false));
}

#[test]
fn a_guest_that_has_not_moved_yet_keeps_its_disk_while_its_gateway_restarts_or_hangs() {
    let rig = crate::nbd::small_cluster(2);
    rig.run("disk create vm 16M");
    let mut source = rig.client("vm");
    rig.run("disk migrate vm --to g2");
    let mut destination = Client::open(&Uri::unix(rig.process("g2").socket, "vm"), WAIT_TIMEOUT).unwrap();
    let is_gone = || rig.admin().gateways().unwrap().iter().any(|it| it.name == "g1" && !it.running);

    for (turn, fault) in (1..).zip(["stop", "kill", "pause"]) {
        rig.run(&format!("dev {fault} --dir {} g1", rig.dir().display()));
        until("the source is reported gone", is_gone);
        if fault == "pause" {
            rig.resume(&["g1"]).unwrap();
            until("the source is back", || !is_gone());
        } else {
            rig.start(&["g1"]).unwrap();
            rig.await_service().unwrap();
            source = rig.client("vm");
        }
        source.write(0, &[turn]).unwrap();
        assert_eq!(destination.read(0, 1).unwrap(), [turn]);
    }

    // Once the guest has moved, it does not wait for a source that is dead. Only its write moves the disk.
    rig.kill(&["g1"]).unwrap();
    until("the source is reported gone", is_gone);
    assert_eq!(destination.read(0, 1).unwrap(), [3]);
    assert_eq!(rig.json::<Disk>("disk info vm").attached_to.as_deref(), Some("g1"));
    destination.write(0, &[4]).unwrap();
    assert_eq!(rig.json::<Disk>("disk info vm").attached_to.as_deref(), Some("g2"));
}

#[test]
fn a_nearly_empty_clone_of_the_largest_disk_is_flattened_and_its_origin_coalesced() {
    const LAST: u64 = (64 << 40) - 4096;
    let rig = Rig::new();
    rig.run("disk create image 64T");
    let data = noise(4096);
    rig.client("image").write(0, &data).unwrap();
    rig.run("disk snapshot image old");
    rig.client("image").write(LAST, &data).unwrap();
    rig.run("disk snapshot image clean");
    rig.run("disk clone image@clean vm");

    rig.run("disk flatten vm --no-wait");
    until("the clone is flat", || !rig.json::<Disk>("disk info vm").flattening);
    rig.run("disk remove image@old --yes");
    until("the layer is coalesced", || !rig.json::<Disk>("disk info image").coalescing);

    for name in ["vm", "image@clean"] {
        let mut client = rig.client(name);
        assert!([0, LAST].iter().all(|&offset| client.read(offset, 4096).unwrap() == data), "{name}");
    }
}
