//! An operator's everyday work and last resorts, under load.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::process::Stdio;

use paddock_admin_types::{Intent, NewDisk, NodeState, Status, VoterState};
use paddock_dev::Options;
use paddock_load::{Client, Uri};
use serde_json::Value;

use crate::rig::{
    self, MOVED_BYTES, PADDOCK, Rig, USED_BYTES, WAIT_TIMEOUT, keeps_writing, steady, succeed, until,
};

#[test]
fn a_roll_reboots_every_node_once_even_if_it_is_interrupted() {
    let rig = Rig::new();
    let mut disks = rig.filled_disks(4);
    let load = disks.start(&steady()).unwrap();
    let dir = rig.dir().display();
    let reboot = format!(
        "test ! -e {dir}/broken-{{}} && {PADDOCK} dev stop --dir {dir} {{}} && {PADDOCK} dev start --dir {dir} {{}} \
         && echo {{}} >> {dir}/rebooted"
    );
    let roll = || {
        let mut roll = rig.command("maintenance roll --exec");
        roll.arg(&reboot);
        roll
    };

    fs::write(rig.dir().join("broken-n5"), "").unwrap();
    assert_eq!(roll().output().unwrap().status.code(), Some(1));
    assert_eq!(rig.attempt("maintenance begin n7").status.code(), Some(3), "the wave stays reserved");
    // The node that has not rebooted keeps its stand-ins, so the cluster does not settle.
    rig.until_status("every node is up", |status| status.nodes.up == 9);
    fs::remove_file(rig.dir().join("broken-n5")).unwrap();
    succeed(roll().arg("--yes"));

    let rebooted = fs::read_to_string(rig.dir().join("rebooted")).unwrap();
    let mut rebooted: Vec<&str> = rebooted.lines().collect();
    rebooted.sort_unstable();
    assert_eq!(rebooted, rig.nodes());
    assert_eq!(rig.total(&rig.nodes(), MOVED_BYTES), 0);
    load.stop().assert_clean();
    disks.read_back().unwrap().assert_clean();
}

#[test]
fn a_node_that_has_only_just_died_already_keeps_other_zones_from_stopping() {
    let rig = Rig::new();
    rig.kill(&["n4"]).unwrap();
    assert_eq!(rig.attempt("maintenance begin n1").status.code(), Some(3));
}

/// Only the gateway could know that a replica has missed its last write. Once it is reported gone, the replicas compare.
#[test]
fn neither_status_nor_maintenance_goes_by_what_a_gateway_said_before_it_hung() {
    let rig = Rig::with(&Options { nodes: 3, ..rig::options() });
    rig.run("disk create vm 4M");
    let mut guest = rig.client("vm");
    guest.write(0, b"monday").unwrap();
    rig.settle();
    until("status says three copies", || rig.run("status").contains("three copies"));
    rig.pause(&["g1"]).unwrap();

    let is_gone = || !rig.admin().gateway("g1").unwrap().running;
    std::thread::scope(|scope| {
        scope.spawn(|| assert!(!rig.run("status").contains("three copies") || is_gone(), "three copies"));
        assert!(!rig.attempt("maintenance begin n1").status.success() || is_gone(), "n1 may stop");
    });
    rig.resume(&["g1"]).unwrap();
}

#[test]
fn of_two_operators_who_ask_at_once_for_different_zones_only_one_gets_a_yes() {
    let rig = Rig::new();
    for _ in 0..5 {
        let ask = |node| rig.command(&format!("maintenance begin {node}")).output().unwrap().status.code();
        let mut codes = std::thread::scope(|scope| {
            ["n1", "n4"].map(|node| scope.spawn(move || ask(node))).map(|asked| asked.join().unwrap())
        });
        codes.sort_unstable();
        assert_eq!(codes, [Some(0), Some(3)]);
        rig.run("maintenance end n1 n4");
    }
}

#[test]
fn a_reserved_node_hands_its_vote_over_before_it_may_stop() {
    let rig = Rig::new();
    let voters = || rig.status().voters;
    let leader = voters().into_iter().find(|status| status.state == VoterState::Leading).unwrap().node;
    rig.run(&format!("maintenance begin {leader}"));
    assert!(voters().iter().all(|status| status.node != leader), "{:?}", voters());
}

#[test]
fn a_node_is_drained_only_while_recovery_runs_and_is_then_removed_for_good() {
    let rig = Rig::new();
    let mut disks = rig.filled_disks(4);
    let load = disks.start(&steady()).unwrap();
    let n2 = || rig.admin().nodes().unwrap().swap_remove(1);

    let preview: Value = rig.json("node drain n2 --preview");
    assert_eq!(preview["copies"], n2().slots);
    assert_eq!(rig.status().slots.moving, 0);

    rig.run("recovery pause");
    rig.run("node drain n2");
    keeps_writing(&load);
    assert_eq!(preview["copies"], rig.status().slots.moving);
    assert_eq!(rig.total(&rig.nodes(), MOVED_BYTES), 0);

    rig.run("recovery resume");
    rig.run("recovery watch");
    assert_eq!(n2().slots, 0);
    until("n2 has freed its space", || rig.metric("n2", USED_BYTES) == 0);

    rig.run("node remove n2 --yes --wait");
    rig.settle();
    assert_eq!(n2().state, NodeState::Out);
    load.stop().assert_clean();
    disks.read_back().unwrap().assert_clean();

    rig.down().unwrap();
    rig.start(&rig.manifest().unwrap().names()).unwrap();
    rig.await_service().unwrap();
    disks.read_back().unwrap().assert_clean();
}

#[test]
fn a_node_is_not_removed_while_its_gateway_serves_a_guest() {
    let rig = Rig::new();
    rig.run("disk create web 16M");
    rig.run("disk snapshot web monday");
    for export in ["web@monday", "web"] {
        let uri = Uri::unix(rig.process("n2").socket, export);
        let _guest = Client::open(&uri, WAIT_TIMEOUT).unwrap();

        let refusal = rig.attempt("node remove n2 --yes");

        assert_eq!(refusal.status.code(), Some(3));
        assert!(String::from_utf8_lossy(&refusal.stderr).contains("web"));
    }
    until("the node is removed", || rig.attempt("node remove n2 --yes").status.success());
}

#[test]
fn a_removal_that_is_complete_cannot_be_cancelled() {
    let rig = Rig::new();
    rig.run("node remove n2 --yes");
    until("the node is out", || rig.member("n2").state == NodeState::Out);

    for line in ["node undrain n2", "node drain n2", "node undrain n2 --preview"] {
        assert!(String::from_utf8_lossy(&rig.attempt(line).stderr).contains("paddock node add n2"), "{line}");
    }
    assert_eq!(rig.member("n2").intent, Intent::Remove);
}

#[test]
fn data_follows_a_change_of_weight_or_zone() {
    let rig = Rig::new();
    let mut disks = rig.filled_disks(4);
    let load = disks.start(&steady()).unwrap();
    let slots_of_n1 = || rig.admin().nodes().unwrap()[0].slots;

    let before = slots_of_n1();
    rig.run("node weight n1 400 --wait");
    assert!(slots_of_n1() > before);

    rig.run("node zone n1 z2 --wait");
    rig.settle();
    let nodes = rig.admin().nodes().unwrap();
    for object in 0..16 {
        let replicas = rig.replicas("vm-1", object << 22);
        let mut zones: Vec<_> =
            nodes.iter().filter(|node| replicas.contains(&node.name)).map(|node| &node.zone).collect();
        zones.sort();
        assert_eq!(zones, ["z1", "z2", "z3"]);
    }
    load.stop().assert_clean();
    disks.read_back().unwrap().assert_clean();
}

#[test]
fn removing_a_disk_frees_its_space() {
    let rig = Rig::new();
    rig.filled_disks(1);
    assert!(rig.total(&rig.nodes(), USED_BYTES) > 0);
    rig.run("disk remove vm-1 --yes --purge");
    until("the space is free", || rig.total(&rig.nodes(), USED_BYTES) == 0);
}

#[test]
fn inspect_counts_a_write_s_copies_and_scrub_repairs_a_damaged_one() {
    let rig = Rig::new();
    rig.run("disk create vm 64M");
    // Large enough to bypass the write-ahead log, where damage would look like a torn write.
    rig.client("vm").write(4 << 20, &vec![7; 1 << 20]).unwrap();
    rig.settle();
    let manifest = rig.manifest().unwrap();
    let copies = || -> Vec<Value> {
        rig.down().unwrap();
        let mut inspect = rig.command("inspect --json --disk vm --offset 4M");
        let all = succeed(inspect.args(manifest.nodes.iter().map(|node| &node.data)));
        serde_json::from_str::<Vec<Value>>(&all)
            .unwrap()
            .into_iter()
            .filter(|copy| copy["content"] == "data")
            .collect()
    };
    let found = copies();
    assert_eq!(found.len(), 3);
    assert!(
        found.iter().all(|copy| copy["stamp"] == found[0]["stamp"] && copy["sha256"] == found[0]["sha256"])
    );

    let store = paddock_daemon::store_in(&manifest.node(found[0]["node"].as_str().unwrap()).unwrap().data);
    let store = File::options().write(true).open(store).unwrap();
    store.write_all_at(b"rot", found[0]["file_offset"].as_u64().unwrap()).unwrap();
    assert_eq!(copies().len(), 2);

    rig.start(&manifest.names()).unwrap();
    rig.settle();
    assert_eq!(rig.json::<Value>("scrub")["damaged_blocks"], 1);
    assert_eq!(copies().len(), 3);

    // The store loses its header, first with data left behind that, and then with none.
    store.set_len(0).unwrap();
    store.write_all_at(&[7; 4096], 8 << 20).unwrap();
    for length in [9 << 20, 0] {
        store.set_len(length).unwrap();
        let output =
            rig.command("inspect").args(manifest.nodes.iter().map(|node| &node.data)).output().unwrap();
        let rows = String::from_utf8(output.stdout).unwrap().lines().skip(1).count();
        assert_eq!((output.status.code(), rows), (Some(1), manifest.nodes.len() - 1));
    }
}

#[test]
fn a_cold_start_with_a_voter_missing_waits_until_the_operator_forces_a_quorum() {
    let rig = Rig::with(&Options { nodes: 3, ..rig::options() });
    let mut disks = rig.filled_disks(1);
    rig.power_off(&rig.manifest().unwrap().names()).unwrap();

    rig.start(&["n1", "n2", "g1"]).unwrap();
    let waiting =
        |status: &Status| status.voters.iter().filter(|status| status.state == VoterState::Waiting).count();
    until("both voters are waiting", || rig.admin().status().is_ok_and(|status| waiting(&status) == 2));
    let status = rig.status();
    assert!(!status.quorum && status.exceptions[0].next.contains("paddock force-quorum"), "{status:?}");
    assert_eq!(rig.attempt("force-quorum").status.code(), Some(2), "it needs confirmation");

    rig.run("force-quorum --yes");
    rig.until_status("there is a quorum", |status| status.quorum);
    rig.run("disk create ordered 4M");
    // Reads also need the third drive, which may have a write that another has lost.
    rig.start(&["n3"]).unwrap();
    // This process is older than the forced quorum.
    for disk in rig.admin().disks().unwrap() {
        rig.run(&format!("disk admit {}", disk.name));
    }
    disks.read_back().unwrap().assert_clean();
}

#[test]
fn two_of_three_nodes_that_were_only_killed_go_on_by_their_notes() {
    let rig = Rig::with(&Options { nodes: 3, ..rig::options() });
    let mut disks = rig.filled_disks(1);
    rig.kill(&rig.manifest().unwrap().names()).unwrap();

    rig.start(&["n1", "n2", "g1"]).unwrap();
    until("the gateway listens", || UnixStream::connect(rig.process("g1").socket).is_ok());
    disks.read_back().unwrap().assert_clean();

    rig.down().unwrap();
    let nodes = rig.manifest().unwrap().nodes;
    assert!(nodes.iter().all(|node| !node.notes_folder().unwrap().exists()), "notes are left behind");
}

#[test]
fn a_slot_with_two_copies_wiped_stalls_until_the_operator_accepts_the_loss() {
    let rig = Rig::new();
    rig.run("disk create vm 4M");
    rig.client("vm").write(0, &[7; 4096]).unwrap();
    rig.settle();

    let wiped = &rig.replicas("vm", 0)[..2];
    rig.wipe(wiped).unwrap();
    rig.start(wiped).unwrap();
    rig.until_status("the slot is lost", |status| status.slots.lost == 1);
    assert!(rig.status().exceptions.iter().any(|exception| exception.names == ["vm"]));
    assert_eq!(rig.attempt("accept-loss").status.code(), Some(2), "it needs confirmation");
    assert_eq!(rig.attempt("accept-loss --node= --yes").status.code(), Some(5), "an empty name is no node's");

    rig.run("accept-loss --yes");
    rig.settle();
    rig.run("disk acknowledge-loss vm");
    assert_eq!(rig.client("vm").read(0, 4096).unwrap(), [7; 4096], "the one copy left had the write");
}

#[test]
fn an_accepted_loss_names_the_snapshots_that_it_changes_and_fails_their_readers() {
    let rig = Rig::new();
    rig.run("disk create image 4M");
    rig.client("image").write(0, &[7; 4096]).unwrap();
    rig.run("disk snapshot image clean");
    let mut backup = rig.client("image@clean");
    rig.settle();
    let wiped = &rig.replicas("image", 0)[..2];
    rig.wipe(wiped).unwrap();
    rig.start(wiped).unwrap();
    rig.until_status("the slot is lost", |status| status.slots.lost == 1);

    assert!(rig.run("accept-loss --yes").contains("image@clean"));
    rig.settle();
    assert!(backup.read(0, 4096).is_err(), "a backup would mix the data from before and after the loss");
}

#[test]
fn an_export_that_waits_for_its_snapshot_s_comparison_fails_if_a_loss_is_accepted() {
    let rig = Rig::new();
    rig.run("disk create vm 4M");
    rig.client("vm").write(0, &[7; 4096]).unwrap();
    until("the disk is detached", || rig.admin().disk("vm").unwrap().attached_to.is_none());
    rig.settle();
    let wiped = &rig.replicas("vm", 0)[..2];
    rig.wipe(wiped).unwrap();
    rig.start(wiped).unwrap();
    rig.until_status("the slot is lost", |status| status.slots.lost == 1);
    rig.run("disk snapshot vm nightly");
    let backup = rig.dir().join("backup");
    let mut export = rig.command(&format!("disk export vm@nightly {}", backup.display()));
    let mut export = export.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut said = BufReader::new(export.stderr.take().unwrap()).lines();
    assert!(said.next().is_some_and(|line| line.unwrap().contains("waiting")), "the export did not wait");

    rig.run("accept-loss --yes");

    assert!(!export.wait().unwrap().success() && !backup.exists(), "the backup may lack what was lost");
}

#[test]
fn a_loss_is_accepted_although_the_names_of_its_disks_would_not_fit_in_a_request() {
    let rig = Rig::with(&Options { nodes: 5, lease: Options::default().lease, ..rig::options() });
    let disk = |number| NewDisk::new(format!("{number:0>120}"), 1 << 20);
    rig.admin().create_disks(&Vec::from_iter((0..40_000).map(disk))).unwrap();
    // The third zone has a single node, so these two share half of the slots.
    let wiped = [rig.zone("z2").remove(0), rig.zone("z3").remove(0)];
    rig.wipe(&wiped).unwrap();
    rig.start(&wiped).unwrap();
    rig.until_status("the slots are lost", |status| status.slots.lost > 0);

    assert!(rig.run("accept-loss --yes").len() > 2 << 20);
    assert_eq!(rig.status().slots.lost, 0);
}

/// That takes seconds if the work is in proportion to the slots, and many minutes if it is their square.
#[test]
fn a_node_with_a_hundred_thousand_slots_catches_up() {
    let rig = Rig::with(&Options { nodes: 3, ..Options::default() });
    for number in 0..10 {
        rig.run(&format!("disk create empty-{number} 64T"));
    }
    rig.stop(&["n3"]).unwrap();
    rig.start(&["n3"]).unwrap();
    rig.until_status("the node is up", |status| status.nodes.up == 3);
}

#[test]
fn a_lost_last_block_can_be_overwritten_although_the_disk_ends_within_it() {
    let rig = Rig::with(&Options { nodes: 3, ..rig::options() });
    let (last, tail) = (1 << 20, [7; 1024]);
    rig.run(&format!("disk create vm {}", last + 1024));
    rig.client("vm").write(last, &tail).unwrap();
    rig.settle();
    // A scrub moves the block out of the write-ahead log, where damage would look like a torn write.
    rig.run("scrub");
    let manifest = rig.manifest().unwrap();
    rig.stop(&rig.nodes()).unwrap();
    let mut inspect = rig.command("inspect --json --disk vm --offset 1M");
    let copies = succeed(inspect.args(manifest.nodes.iter().map(|node| &node.data)));
    for copy in serde_json::from_str::<Vec<Value>>(&copies).unwrap() {
        let store = paddock_daemon::store_in(&manifest.node(copy["node"].as_str().unwrap()).unwrap().data);
        let store = File::options().write(true).open(store).unwrap();
        store.write_all_at(b"rot", copy["file_offset"].as_u64().unwrap()).unwrap();
    }
    rig.start(&rig.nodes()).unwrap();

    let mut client = rig.client("vm");
    assert!(client.read(last, 1024).is_err() && client.write(last, &tail[..512]).is_err());
    client.write(last, &tail).unwrap();
    assert_eq!(client.read(last, 1024).unwrap(), tail);
}

#[test]
fn a_shorter_grace_says_what_it_will_move_and_can_be_followed_until_it_has() {
    let rig = Rig::new();
    rig.filled_disks(2);
    rig.settle();
    let held = rig.json::<Vec<serde_json::Value>>("node list")[3]["slots"].clone();
    rig.stop(&["n4"]).unwrap();

    let copies =
        |grace| rig.json::<serde_json::Value>(&format!("recovery grace {grace} --preview"))["copies"].clone();
    assert!(!rig.attempt("recovery grace 0s").status.success());
    until("n4 has been away for the shortest grace", || copies("3s") == held);
    assert_eq!(copies("1h"), 0);
    assert_eq!(rig.status().nodes.away, 1);

    rig.run("recovery grace 3s --wait");
    let status = rig.status();
    assert_eq!((status.nodes.out, status.slots.moving), (1, 0));
}

#[test]
fn a_gateway_starts_again_after_all_the_nodes_of_its_configuration_were_replaced() {
    let rig = Rig::with(&Options { nodes: 3, ..rig::options() });
    let mut disks = rig.filled_disks(1);
    rig.add(3).unwrap();
    rig.until_status("the new nodes have joined", |status| status.nodes.up == 6);
    for name in ["n3", "n2", "n1"] {
        rig.run(&format!("node remove {name} --yes --wait"));
        rig.settle();
    }
    rig.stop(&["n1", "n2", "n3"]).unwrap();
    disks.read_back().unwrap().assert_clean();

    rig.stop(&["g1"]).unwrap();
    rig.start(&["g1"]).unwrap();
    until("the gateway serves", || Client::open(&rig.uri("vm-1"), WAIT_TIMEOUT).is_ok());
    disks.read_back().unwrap().assert_clean();
}
