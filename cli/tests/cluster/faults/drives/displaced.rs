//! Storage that is taken from under a running node: deleted, moved, replaced, mounted over or shrunk.

use paddock_dev::Options;
use regex::Regex;

use super::drive::{forbid_io_uring, with_private_mounts};
use super::three_nodes;
use crate::faults::{NEW, OLD};
use crate::rig::{Rig, options, until};

const STOPPED: &str = "this node has stopped serving";

impl Rig {
    #[track_caller]
    fn until_named(&self, node: &str) {
        self.until_status("status names the node", |status| {
            status.nodes.away == 1 && serde_json::to_string(&status.exceptions).unwrap().contains(node)
        });
    }
}

/// For each way to displace a file of `n1` and to undo that, checks that the node answers nothing in between.
fn freezes_until_undone(cases: &[(&str, &str)]) {
    let rig = three_nodes();
    rig.run("disk create vm 4M");
    let mut guest = rig.client("vm");
    for (offset, (displace, undo)) in (0..).step_by(4096).zip(cases) {
        let (logged, pid) = (rig.log_of("n1").len(), rig.process("n1").pid);
        rig.shell("n1", displace);
        until("the node notices", || rig.log_of("n1")[logged..].contains(STOPPED));
        let block = format!("written at {offset:5}").repeat(256);
        guest.write(offset, block.as_bytes()).unwrap();
        rig.until_named("n1");
        assert!(!rig.has_in_any_store("n1", block.as_bytes()));

        rig.shell("n1", undo);
        rig.settle();
        assert_eq!(rig.process("n1").pid, pid, "after `{displace}`");
        assert!(rig.has_in("n1", &rig.dir().join("n1/data/store"), block.as_bytes()));
    }
    assert!(!rig.run("epochs --node n2").contains("data missing"));
}

#[test]
fn a_node_whose_files_are_moved_or_replaced_serves_nothing_until_they_are_back() {
    freezes_until_undone(&[
        ("mv data/store aside", "mv aside data/store"),
        ("cp data/store copy; ln data/store aside; mv copy data/store", "mv aside data/store"),
        ("mv data/events aside", "mv aside data/events"),
        ("mv data aside; mkdir data", "rmdir data; mv aside data"),
    ]);
}

#[test]
fn as_root_a_node_whose_folder_is_mounted_over_serves_nothing_until_it_is_uncovered() {
    with_private_mounts(|| freezes_until_undone(&[("mount -t tmpfs none data", "umount data")]));
}

#[test]
fn a_store_acknowledges_no_write_from_the_moment_that_it_has_left_its_place() {
    let rig = three_nodes();
    rig.run("disk create vm 4M");
    let mut guest = rig.client("vm");
    rig.settle();
    rig.stop(&["n3"]).unwrap();
    guest.write(0, &OLD).unwrap();

    rig.shell("n1", "mv data/store aside");
    let write = std::thread::spawn(move || guest.write(0, &NEW).unwrap());

    until("the node notices", || rig.log_of("n1").contains(STOPPED));
    assert!(!write.is_finished(), "a store that the next start would not find has acknowledged a write");
    rig.shell("n1", "mv aside data/store");
    write.join().unwrap();
}

#[test]
fn status_names_the_nodes_that_have_lost_their_files_although_no_quorum_is_left() {
    let rig = three_nodes();
    rig.settle();
    for nodes in [["n2", "n3"], ["n1", "n2"]] {
        nodes.iter().for_each(|node| rig.shell(node, "mv data/store aside"));
        until("status names both", || {
            let status = rig.attempt("status");
            String::from_utf8_lossy(&[status.stdout, status.stderr].concat()).contains(&nodes.join(" and "))
        });
        nodes.iter().for_each(|node| rig.shell(node, "mv aside data/store"));
        until("a quorum is back", || rig.attempt("wait --timeout 5s").status.success());
    }
}

#[test]
fn the_files_that_are_deleted_under_every_node_can_be_saved_as_their_logs_say() {
    let advice = Regex::new(r"(\S+) was deleted; to keep its contents, copy (\S+) there").unwrap();
    for deletion in ["rm data/store", "rm data/events", "rm -r data"] {
        let rig = three_nodes();
        rig.run("disk create vm 4M");
        rig.client("vm").write(0, &OLD).unwrap();
        rig.settle();
        let nodes = rig.nodes();
        for node in &nodes {
            rig.shell(node, deletion);
        }
        for node in &nodes {
            let wanted = if deletion.ends_with("data") { 2 } else { 1 };
            until("the node says what to do", || advice.find_iter(&rig.log_of(node)).count() >= wanted);
            for (_, [path, open]) in advice.captures_iter(&rig.log_of(node)).map(|found| found.extract()) {
                rig.shell(node, &format!("mkdir -p data; cp {open} {path}"));
            }
        }

        rig.stop(&nodes).unwrap();
        rig.start(&nodes).unwrap();
        rig.settle();
        assert_eq!(rig.client("vm").read(0, 4096).unwrap(), OLD, "after `{deletion}`");
    }
}

#[test]
fn a_store_that_is_truncated_stops_and_is_rebuilt_and_a_log_is_written_again() {
    let rig = three_nodes();
    rig.run("disk create vm 4M");
    rig.client("vm").write(0, &OLD).unwrap();
    rig.shell("n2", "truncate -s 0 data/events");
    until("n2 repairs its log", || rig.log_of("n2").contains("has been written again"));
    rig.shell("n1", "truncate -s 0 data/store");
    until("n1 stops", || rig.log_of("n1").contains("has shrunk"));
    until("it rejoins as an empty drive", || rig.run("epochs --node n2").contains("data missing"));
    rig.settle();
    rig.stop(&["n3"]).unwrap();
    assert_eq!(rig.client("vm").read(0, 4096).unwrap(), OLD);
}

#[test]
fn a_store_that_is_written_after_it_was_truncated_is_rebuilt() {
    let rig = three_nodes();
    rig.run("disk create vm 4M");
    let mut guest = rig.client("vm");
    guest.write(0, &OLD).unwrap();
    // A checkpoint that comes before the node has noticed writes the second page.
    rig.shell("n1", "dd if=data/store of=root bs=4k skip=1 count=1; truncate -s 0 data/store; dd if=root of=data/store bs=4k seek=1");
    guest.write(4096, &NEW).unwrap();

    until("it rejoins as an empty drive", || {
        assert!(
            !rig.log_of("n1").contains("not a Paddock store"),
            "it takes its own writes for a stranger's"
        );
        rig.run("epochs --node n2").contains("data missing")
    });
    rig.settle();
    rig.stop(&["n3"]).unwrap();
    assert_eq!(guest.read(0, 8192).unwrap(), [OLD, NEW].concat());
}

fn stops_when_its_device_loses_its_size() {
    let rig = Rig::with(&Options { nodes: 3, capacity_bytes: 512 << 20, on_loop_devices: true, ..options() });
    rig.run("disk create vm 4M");
    let mut guest = rig.client("vm");
    rig.shell("n1", "truncate -s 0 drive-1.img; losetup --set-capacity $(readlink drive-1)");
    guest.write(0, &NEW).unwrap();

    until("n1 stops", || rig.log_of("n1").contains("the store's device failed"));
    rig.until_status("status names the drive", |status| {
        status.drives.failed == 1 && status.exceptions.iter().any(|it| it.names == ["n1/1"])
    });
    assert_eq!(guest.read(0, 4096).unwrap(), NEW);
}

#[test]
fn as_root_a_drive_stops_when_its_device_loses_its_size() {
    stops_when_its_device_loses_its_size();
}

#[test]
fn as_root_a_drive_stops_when_its_device_loses_its_size_without_io_uring() {
    with_private_mounts(|| {
        forbid_io_uring();
        stops_when_its_device_loses_its_size();
    });
}
