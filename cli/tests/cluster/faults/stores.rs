//! Nodes' drives are replaced, rolled back, corrupted and filled.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use paddock_admin_types::{Drive, Intent, NodeChange, NodeState};
use paddock_daemon::Config;
use paddock_dev::Options;
use paddock_load::nbd::{self, Errno};
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};

use super::{DISKS, NEW, OLD, crowded};
use crate::rig::{self, Background, MOVED_BYTES, PADDOCK, Rig, WAIT_TIMEOUT, keeps_writing, succeed, until};

const REPAIR_BYTES: &str = r#"paddock_resync_received_bytes_total{reason="repair"}"#;

#[test]
fn a_wiped_founder_is_rebuilt_and_founds_no_second_cluster() {
    let rig = Rig::new();
    let mut disks = rig.filled_disks(DISKS);
    let load = disks.start(&crowded()).unwrap();
    keeps_writing(&load);

    rig.wipe(&["n1"]).unwrap();
    rig.start(&["n1"]).unwrap();
    rig.settle();
    assert!(rig.metric("n1", REPAIR_BYTES) > 0);
    assert_eq!(rig.total(&rig.nodes(), MOVED_BYTES), 0);
    rig.assert_one_history();

    keeps_writing(&load);
    load.stop().assert_clean();
    rig.read_back_from_every_pair(&mut disks);
}

#[test]
fn an_overwrite_in_order_outlasts_the_death_of_all_its_replicas_wherever_it_has_come_to() {
    const MIB: usize = 1 << 20;
    let rig = Rig::new();
    rig.run("disk create stream 8M");
    let (mut client, mut expected) = (rig.client("stream"), vec![0; 8 * MIB]);
    let (replicas, mut random) = (rig.replicas("stream", 0), SmallRng::seed_from_u64(1));
    for mebibytes in [8, 8 + 1, 8 + 3, 8 + 4] {
        for at in (0..mebibytes).map(|nth| nth % 8 * MIB) {
            random.fill_bytes(&mut expected[at..at + MIB]);
            client.write(at as u64, &expected[at..at + MIB]).unwrap();
        }
        rig.kill(&replicas).unwrap();
        rig.start(&replicas).unwrap();
        assert!(client.read(0, 8 << 20).unwrap() == expected, "after {mebibytes} MiB");
        rig.settle();
    }
}

#[test]
fn a_wiped_node_is_not_trusted_with_what_it_forgot() {
    a_replica_forgets_a_write(|rig, node| rig.wipe(&[node]).unwrap());
}

#[test]
fn a_node_given_an_old_copy_of_its_folder_is_not_trusted_with_what_it_forgot() {
    a_replica_forgets_a_write(Rig::restore);
}

/// Two replicas have a write. One forgets it and the other is frozen, so that the two that
/// answer agree on the old value. The read must wait.
fn a_replica_forgets_a_write(forget: fn(&Rig, &str)) {
    let rig = Rig::new();
    let mut disks = rig.filled_disks(DISKS);
    rig.run("disk create probe 4M");
    let mut probe = rig.client("probe");
    probe.write(0, &OLD).unwrap();
    let [forgetful, frozen, absent] = rig.replicas("probe", 0).try_into().unwrap();
    let load = disks.start(&crowded()).unwrap();
    rig.back_up(&forgetful);

    rig.kill(&[&absent]).unwrap();
    probe.write(0, &NEW).unwrap();
    keeps_writing(&load);
    rig.pause(&[&frozen]).unwrap();
    forget(&rig, &forgetful);
    rig.start(&[&forgetful, &absent]).unwrap();

    probe.timeout = 4 * rig::options().lease;
    let answer = probe.read(0, 4096).map(|data| data[0]);
    assert!(matches!(answer, Err(nbd::Error::TimedOut(_))), "{answer:?}");
    rig.resume(&[&frozen]).unwrap();
    probe.timeout = WAIT_TIMEOUT;
    assert_eq!(probe.wait().unwrap(), NEW);

    rig.settle();
    keeps_writing(&load);
    load.stop().assert_clean();
    rig.assert_one_history();
    rig.read_back_from_every_pair(&mut disks);
}

#[test]
fn an_old_copy_of_a_folder_is_noticed_even_when_everything_restarts_with_it() {
    let rig = Rig::new();
    let mut disks = rig.filled_disks(DISKS);
    let load = disks.start(&crowded()).unwrap();
    rig.back_up("n1");

    // These writes are on two copies only, and n1's is about to be rolled back.
    rig.kill(&rig.zone("z3")).unwrap();
    keeps_writing(&load);
    rig.kill(&rig.nodes()).unwrap();
    rig.restore("n1");
    rig.start(&rig.nodes()).unwrap();

    keeps_writing(&load);
    load.stop().assert_clean();
    rig.settle();
    // The data alone cannot show it: a node that is wrongly trusted still catches up, if both others are prompt.
    let epochs = rig.run("epochs --node n3");
    assert!(epochs.contains("n1 rejoined with data missing"), "{epochs}");
    rig.assert_one_history();
    rig.read_back_from_every_pair(&mut disks);
}

#[test]
fn scrub_finds_flipped_bytes_and_repairs_them() {
    let rig = Rig::new();
    let mut disks = rig.filled_disks(DISKS);
    let data = rig.write_noise("probe");
    let load = disks.start(&crowded()).unwrap();
    let replicas = rig.replicas("probe", 0);
    let blocks: Vec<&[u8]> = data.chunks(4096).collect();

    // Block 7 is left with one good copy.
    rig.damage(&replicas[0], &[blocks[0], blocks[7]]);
    rig.damage(&replicas[1], &[blocks[7], blocks[100]]);
    let scrub: serde_json::Value = rig.json("scrub");
    assert!(scrub["damaged_blocks"].as_u64() > Some(0), "{scrub}");

    // Nothing has read the probe, so only the scrub can have brought these back.
    for replica in &replicas {
        let is_whole = || [0, 7, 100].iter().all(|&block| !rig.places_of(replica, blocks[block]).is_empty());
        until("the store has the right bytes again", is_whole);
    }
    load.stop().assert_clean();
    rig.kill(&replicas[2..]).unwrap();
    assert!(rig.client("probe").read(0, 1 << 20).unwrap() == data);
    disks.read_back().unwrap().assert_clean();
}

#[test]
fn scrub_gives_no_all_clear_for_a_node_that_restarts_before_it_has_ended() {
    let (has_succeeded, said) = scrub_across_a_restart(|_| {});
    // It may have had to ask for the scrub again, and then has a true result.
    assert!(!has_succeeded || said.contains("checked 64 MiB"), "{said}");
}

#[test]
fn scrub_does_not_report_the_result_of_another_that_followed_a_restart() {
    let (has_succeeded, said) = scrub_across_a_restart(|rig| _ = rig.run("scrub n1"));
    assert!(!has_succeeded, "{said}");
}

#[test]
fn scrub_gives_no_all_clear_for_a_drive_that_is_opened_again_before_it_has_ended() {
    let (has_succeeded, said) = scrub_across(|rig| {
        let old = rig.json::<Vec<Drive>>("drive list n1").remove(0);
        let folder = Path::new(&old.path).parent().unwrap().display();
        rig.run(&format!("drive add n1 {folder} --capacity {}", old.size_bytes + (64 << 20)));
        until("the drive has grown", || {
            rig.json::<Vec<Drive>>("drive list n1")[0].size_bytes > old.size_bytes
        });
        rig.settle();
    });
    assert!(!has_succeeded, "{said}");
}

fn scrub_across_a_restart(after_restart: impl FnOnce(&Rig)) -> (bool, String) {
    scrub_across(|rig| {
        rig.kill(&["n1"]).unwrap();
        rig.start(&["n1"]).unwrap();
        rig.settle();
        after_restart(rig);
    })
}

/// Whether a scrub of n1 succeeds that is paused meanwhile, and what it says.
fn scrub_across(meanwhile: impl FnOnce(&Rig)) -> (bool, String) {
    let rig = Rig::with(&Options { nodes: 3, ..rig::options() });
    rig.run("disk create probe 64M");
    let mut probe = rig.client("probe");
    for number in 0..64 {
        probe.write(number << 20, &[1; 1 << 20]).unwrap();
    }
    rig.settle();
    let (admin, node, said) = (rig.admin(), rig.member("n1"), rig.dir().join("said"));
    let is_running = || admin.scrub(&node).unwrap().running;
    let mut caught = None;
    // The scrub would otherwise end within milliseconds.
    rig.run("recovery cap 32M");
    until("the command is paused before the scrub has ended", || {
        let mut command = Background::spawn(rig.command("scrub n1").stdout(File::create(&said).unwrap()));
        until("the scrub has begun", || is_running() || !command.is_running());
        caught = command.pause().then_some(command).filter(|_| is_running());
        caught.is_some()
    });

    meanwhile(&rig);
    let command = caught.unwrap();
    command.resume();

    (command.finish().success(), fs::read_to_string(said).unwrap())
}

#[test]
fn scrub_repairs_event_logs_so_that_a_blackout_finds_them_whole() {
    let rig = Rig::new();
    let data = rig.write_noise("probe");
    for node in rig.nodes() {
        let log = File::options().write(true).open(rig.folder(&node).join("events")).unwrap();
        log.write_all_at(&[0; 64], 0).unwrap();
    }
    let _: serde_json::Value = rig.json("scrub");

    rig.kill(&rig.nodes()).unwrap();
    rig.start(&rig.nodes()).unwrap();
    assert!(rig.client("probe").read(0, 1 << 20).unwrap() == data);
}

#[test]
fn damaged_bytes_are_never_returned_as_data() {
    let rig = Rig::new();
    let data = rig.write_noise("probe");
    let blocks: Vec<&[u8]> = data.chunks(4096).collect();
    // Each of the first three blocks keeps one good copy, each on another replica. The fourth keeps none.
    for (spared, replica) in rig.replicas("probe", 0).iter().enumerate() {
        let victims: Vec<_> = (0..4).filter(|&block| block != spared).map(|block| blocks[block]).collect();
        rig.damage(replica, &victims);
    }

    let mut probe = rig.client("probe");
    assert!(probe.read(0, 3 * 4096).unwrap() == data[..3 * 4096]);
    let answer = probe.read(3 * 4096, 4096).map(|_| "data");
    assert!(matches!(answer, Err(nbd::Error::Failed(Errno::IO))), "{answer:?}");
    let recovery = rig.attempt("disk recover probe --yes");
    assert!(
        !recovery.status.success() && String::from_utf8_lossy(&recovery.stderr).contains("still lost: 1"),
        "{recovery:?}"
    );
    probe.write(3 * 4096, &NEW).unwrap();
    assert_eq!(probe.read(3 * 4096, 4096).unwrap(), NEW);
}

/// An unanswered write rots on its only replica, and another replica's drive is lost. Nothing then shows that the write
/// was never acknowledged.
#[test]
fn disk_recover_brings_back_the_data_beneath_a_rotten_write_while_the_guest_runs() {
    let rig = Rig::new();
    let data = rig.write_noise("probe");
    rig.settle();
    let mut guest = rig.client("probe");
    guest.read(0, 4096).unwrap();
    let [rotten, sound, wiped] = rig.replicas("probe", 0).try_into().unwrap();
    rig.kill(&[&sound, &wiped]).unwrap();
    until("both are away", || [&sound, &wiped].iter().all(|node| rig.member(node).state == NodeState::Away));
    let orphan = Vec::from_iter(data[..4096].iter().map(|byte| !byte));
    guest.timeout = rig::options().lease;
    assert!(matches!(guest.write(0, &orphan), Err(nbd::Error::TimedOut(_))));
    until("one replica has the write", || !rig.places_of(&rotten, &orphan).is_empty());
    rig.kill(&["g1"]).unwrap();
    rig.stop(&[&rotten]).unwrap();
    rig.flip(&rotten, &[&orphan]);
    rig.wipe(&[&wiped]).unwrap();
    rig.start(&[&rotten, &sound, &wiped, "g1"]).unwrap();
    rig.await_service().unwrap();

    let mut guest = rig.client("probe");
    let answer = guest.read(0, 4096).map(|_| "data");
    assert!(matches!(answer, Err(nbd::Error::Failed(Errno::IO))), "{answer:?}");
    assert!(!rig.attempt("disk recover probe").status.success(), "it did not ask");
    let outcome: serde_json::Value = rig.json("disk recover probe --yes");

    assert_eq!(outcome, serde_json::json!({ "restored_blocks": 1, "zeroed_blocks": 0, "lost_blocks": 0 }));
    assert!(guest.read(0, 1 << 20).unwrap() == data);
    rig.settle();
    assert!(rig.run("disk recover probe --yes").contains("changed no block"));
}

#[test]
fn a_block_with_no_good_copy_is_named_by_status_and_outlasts_a_coalesce_until_it_is_overwritten() {
    let rig = Rig::new();
    let before = rig.write_noise("probe");
    rig.run("disk snapshot probe daily");
    let lost = Vec::from_iter(before[..4096].iter().map(|byte| !byte));
    rig.client("probe").write(8192, &lost).unwrap();
    rig.settle();
    for replica in rig.replicas("probe", 0).iter() {
        rig.damage(replica, &[&lost]);
    }
    let complaint = String::from_utf8(rig.attempt("scrub").stderr).unwrap();
    assert!(complaint.contains("not repaired: 3"), "{complaint}");

    let is_named = || rig.run("status").contains("no good copy is left of 1 block: probe at byte 8192");
    until("status names the block", is_named);
    rig.run("disk remove probe@daily --yes");
    until("the snapshot is coalesced away", || {
        !rig.json::<paddock_admin_types::Disk>("disk info probe").coalescing
    });
    until("status names the block again", is_named);
    let mut probe = rig.client("probe");
    let answer = probe.read(8192, 4096).map(|_| "data");
    assert!(matches!(answer, Err(nbd::Error::Failed(Errno::IO))), "{answer:?}");

    probe.write(8192, &NEW).unwrap();
    until("status is rid of it", || !rig.run("status").contains("BLOCKS_LOST"));
}

#[test]
fn wait_fails_while_a_block_has_no_good_copy_and_nodes_can_still_be_rebooted() {
    let rig = Rig::with(&Options { nodes: 3, ..rig::options() });
    let data = rig.write_noise("probe");
    rig.settle();
    for node in rig.nodes() {
        rig.damage(&node, &[&data[..4096]]);
    }
    rig.attempt("scrub");
    until("status names the block", || rig.run("status").contains("BLOCKS_LOST"));

    let wait = rig.attempt(&format!("wait --timeout {}s", WAIT_TIMEOUT.as_secs()));
    assert_eq!(wait.status.code(), Some(1), "{wait:?}");
    assert!(String::from_utf8_lossy(&wait.stderr).contains("probe at byte 0"), "{wait:?}");
    assert!(!rig.status().settled);

    let dev = format!("{PADDOCK} dev");
    let restart = format!("{dev} stop --dir {0} {{}} && {dev} start --dir {0} {{}}", rig.dir().display());
    succeed(rig.command("maintenance roll --no-reboot --exec").arg(restart));

    rig.client("probe").write(0, &NEW).unwrap();
    until("status is rid of it", || !rig.run("status").contains("BLOCKS_LOST"));
    rig.settle();
}

#[test]
fn a_change_to_a_node_that_is_waited_for_fails_if_a_block_has_no_good_copy() {
    let rig = Rig::with(&Options { nodes: 3, ..rig::options() });
    let data = rig.write_noise("probe");
    rig.settle();
    for node in rig.nodes() {
        rig.damage(&node, &[&data[..4096]]);
    }
    rig.attempt("scrub");
    until("status names the block", || rig.run("status").contains("BLOCKS_LOST"));

    let change = rig.attempt("node weight n1 200 --wait");
    assert_eq!(change.status.code(), Some(1), "{change:?}");
    assert!(String::from_utf8_lossy(&change.stderr).contains("probe at byte 0"), "{change:?}");

    rig.client("probe").write(0, &NEW).unwrap();
    until("status is rid of it", || !rig.run("status").contains("BLOCKS_LOST"));
    rig.run("recovery watch");
}

#[test]
fn a_drain_that_is_waited_for_fails_if_it_has_moved_a_block_with_no_good_copy() {
    let rig = Rig::with(&Options { nodes: 6, ..rig::options() });
    let data = rig.write_noise("probe");
    rig.settle();
    let replicas = rig.replicas("probe", 0);
    for node in &replicas {
        rig.damage(node, &[&data[..4096]]);
    }
    rig.attempt("scrub");
    until("status names the block", || rig.run("status").contains("BLOCKS_LOST"));

    let drain = rig.attempt(&format!("node drain {} --wait", replicas[0]));

    assert!(String::from_utf8_lossy(&drain.stderr).contains("probe at byte 0"), "{drain:?}");
    assert_eq!(drain.status.code(), Some(1));
}

#[test]
fn a_stopped_node_that_may_have_the_last_good_copy_is_given_up_only_by_force() {
    let rig = Rig::with(&Options { nodes: 3, ..rig::options() });
    let data = rig.write_noise("probe");
    rig.settle();
    rig.stop(&rig.nodes()).unwrap();
    rig.flip("n1", &[&data[..4096]]);
    rig.flip("n2", &[&data[..4096]]);
    rig.start(&rig.nodes()).unwrap();
    rig.settle();
    rig.stop(&["n3"]).unwrap();
    rig.attempt("scrub n1 n2 --timeout 1s");
    until("status names the block", || rig.run("status").contains("BLOCKS_LOST"));

    let file = rig.process("n3").command.last().unwrap().clone();
    let replace = format!("node replace-drive --file {file} --data {}/new --yes", rig.dir().display());
    for command in [replace.as_str(), "node remove n3 --yes"] {
        let refusal = rig.attempt(command);
        assert_eq!(refusal.status.code(), Some(3), "{refusal:?}");
        assert!(String::from_utf8_lossy(&refusal.stderr).contains("last good copy"), "{refusal:?}");
    }
    let admin = paddock_admin_client::Client::open(&rig.admin_config()).unwrap();
    let refusal = admin.change_node("n3", &NodeChange::Intent(Intent::Remove), false).unwrap_err();
    assert_eq!(refusal.code, "unsafe_to_remove");

    rig.start(&["n3"]).unwrap();
    rig.settle();
    assert!(rig.client("probe").read(0, 4096).unwrap() == data[..4096]);
}

#[test]
fn a_full_cluster_refuses_writes_loses_nothing_and_recovers_when_a_disk_is_removed() {
    const CAPACITY: u64 = 128 << 20;

    let rig = Rig::with(&Options { nodes: 3, capacity_bytes: CAPACITY, ..rig::options() });
    let mut disks = rig.filled_disks(1);
    let load = disks.start(&crowded()).unwrap();
    rig.run("disk create glutton 1G");
    let mut glutton = rig.client("glutton");
    let mebibyte = |number: u64| vec![number.to_le_bytes()[0] | 1; 1 << 20];

    let refusal = |number| Some((number, glutton.write(number << 20, &mebibyte(number)).err()?));
    let (fitted, error) = (0..=CAPACITY >> 20).find_map(refusal).expect("more than the capacity was stored");
    assert!(matches!(error, nbd::Error::Failed(Errno::NO_SPACE)), "{error}");
    assert!(
        fitted > 0
            && (0..fitted).all(|number| glutton.read(number << 20, 1 << 20).unwrap() == mebibyte(number))
    );
    // The other guest may have been refused too, but never deceived.
    let report = load.stop();
    assert!(report.violations.is_empty(), "{report}");
    assert!(report.first_errors.iter().all(|failure| failure.cause.contains("No space left")), "{report}");
    disks.read_back().unwrap().assert_clean();

    rig.run("disk remove glutton --force --yes --purge");
    rig.run("disk create heir 4M");
    let mut successor = rig.client("heir");
    until("there is space again", || successor.write(0, &NEW).is_ok());
    rig.read_back_from_every_pair(&mut disks);
}

#[test]
fn writes_that_a_full_cluster_refused_do_not_use_up_the_space_that_reads_need() {
    let rig = Rig::with(&Options { nodes: 3, capacity_bytes: 32 << 20, ..rig::options() });
    // With one large replica, every refused write still lands on that one.
    let path = rig.dir().join("n1/node.toml");
    let mut config = Config::load(&path).unwrap();
    config.node.as_mut().unwrap().capacity_bytes = Some(1 << 30);
    rig.stop(&["n1"]).unwrap();
    config.save(&path).unwrap();
    rig.wipe(&["n1"]).unwrap();
    rig.start(&["n1"]).unwrap();
    rig.settle();
    rig.run("disk create glutton 64M");
    let mut glutton = rig.client("glutton");

    let refused = (0..64).filter(|number| glutton.write(number << 20, &[1; 1 << 20]).is_err()).count();
    assert!(refused > 16, "only {refused} writes were refused");
    for number in 0..64 {
        let first = glutton.read(number << 20, 1 << 20).unwrap();
        assert!(glutton.read(number << 20, 1 << 20).unwrap() == first);
    }
}

impl Rig {
    fn folder(&self, node: &str) -> PathBuf {
        self.manifest().unwrap().node(node).unwrap().data.clone()
    }

    fn store(&self, node: &str) -> File {
        File::options().read(true).write(true).open(self.folder(node).join("store")).unwrap()
    }

    fn back_up(&self, node: &str) {
        self.stop(&[node]).unwrap();
        succeed(
            Command::new("cp")
                .args(["--archive", "--sparse=always"])
                .args([self.folder(node), backup(self.dir())]),
        );
        self.start(&[node]).unwrap();
        self.settle();
    }

    fn restore(&self, node: &str) {
        self.kill(&[node]).unwrap();
        fs::remove_dir_all(self.folder(node)).unwrap();
        fs::rename(backup(self.dir()), self.folder(node)).unwrap();
    }

    /// Creates a disk with 1 MiB that occurs nowhere else, and waits until all three replicas have it.
    fn write_noise(&self, disk: &str) -> Vec<u8> {
        let mut data = vec![0; 1 << 20];
        SmallRng::seed_from_u64(1).fill_bytes(&mut data);
        self.run(&format!("disk create {disk} 4M"));
        self.client(disk).write(0, &data).unwrap();
        for replica in self.replicas(disk, 0) {
            until("the replica has the data", || {
                !self.places_of(&replica, &data[data.len() - 4096..]).is_empty()
            });
        }
        data
    }

    /// Flips a byte wherever the node keeps one of these blocks. It is stopped meanwhile, so no cache hides it.
    pub(crate) fn damage(&self, node: &str, blocks: &[&[u8]]) {
        until("the ring has no copy to repair from", || self.has_only_records_in_ring(node));
        self.stop(&[node]).unwrap();
        self.flip(node, blocks);
        self.start(&[node]).unwrap();
        self.settle();
    }

    /// The same on a node that is stopped.
    fn flip(&self, node: &str, blocks: &[&[u8]]) {
        let store = self.store(node);
        for block in blocks {
            let places = self.places_of(node, block);
            assert!(!places.is_empty(), "{node} does not have the block");
            for place in places.iter() {
                let mut byte = [0];
                store.read_exact_at(&mut byte, place + 1000).unwrap();
                store.write_all_at(&[!byte[0]], place + 1000).unwrap();
            }
        }
    }
}

fn backup(dir: &Path) -> PathBuf {
    dir.join("backup")
}

#[test]
fn a_drive_that_the_configuration_has_lost_is_added_again_with_its_store() {
    let rig = Rig::with(&Options { nodes: 3, drives: 2.try_into().unwrap(), ..rig::options() });
    let second = || rig.json::<Vec<Drive>>("drive list n3").remove(1);
    let (old, file) = (second(), rig.process("n3").command.last().unwrap().clone());
    rig.stop(&["n3"]).unwrap();
    Config::set_drive(file.as_ref(), 2.try_into().unwrap(), None, &[]).unwrap();
    rig.start(&["n3"]).unwrap();
    until("the drive is missed", || second().problem.is_some_and(|it| it.contains("does not list it")));

    rig.run(&format!("drive add n3 {} --wait", old.path));

    assert_eq!((second().state, second().store_id), (NodeState::Up, old.store_id));
}
