//! Power cuts, failed writes and bad sectors, beneath real file systems (promises 1 and 7).

mod alone;
mod changes;
mod displaced;
mod drive;
pub(crate) mod fuse;
mod medium;
mod moved;

use std::fs;
use std::process::Command;

use paddock_admin_types::NodeState;
use paddock_dev::Options;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use self::drive::{Drive, Kind, forbid_io_uring, with_private_mounts};
use super::crowded;
use crate::rig::{Rig, keeps_writing, options, succeed, until};

#[test]
fn as_root_power_cuts_and_bad_sectors_lose_nothing_on_ext4_without_io_uring() {
    with_private_mounts(|| {
        forbid_io_uring();
        cut_power_under_load(Kind::Ext4);
    });
}

#[test]
fn as_root_power_cuts_and_bad_sectors_lose_nothing_on_xfs() {
    with_private_mounts(|| cut_power_under_load(Kind::Xfs));
}

#[test]
fn as_root_power_cuts_and_bad_sectors_lose_nothing_on_whole_devices() {
    with_private_mounts(|| cut_power_under_load(Kind::Raw));
}

fn cut_power_under_load(kind: Kind) {
    let rig = three_nodes();
    let mut drives = ["n1", "n2", "n3"].map(|node| Drive::install(&rig, node, kind));
    let mut rng = StdRng::seed_from_u64(1);
    let mut disks = rig.filled_disks(1);
    let blocks = write_blocks(&rig, 64, &mut rng);
    let load = disks.start(&crowded()).unwrap();
    for victims in [0..3, 0..1, 0..3, 1..3, 0..3, 2..3] {
        keeps_writing(&load);
        cut_power(&rig, &mut drives[victims.clone()], &mut rng);
        // Each drive gets bad sectors under blocks of its own, so that every block keeps two good copies.
        let block = blocks.chunks(16).nth(victims.start).unwrap().choose(&mut rng).unwrap();
        let mut medium = drives[victims.start].medium();
        let sectors = medium.find(&block[..32]);
        medium.bad.extend(sectors);
        drop(medium);
        rig.start(&drives[victims].iter().map(|drive| &drive.node).collect::<Vec<_>>()).unwrap();
        rig.settle();
    }
    keeps_writing(&load);
    load.stop().assert_clean();
    assert!(rig.client("blocks").read(0, 64 * 4096).unwrap() == blocks.concat());
    rig.read_back_from_every_pair(&mut disks);
    rig.assert_one_history();
}

#[test]
fn as_root_a_write_that_the_drive_failed_is_not_acknowledged_from_the_page_cache_after_a_restart() {
    with_private_mounts(|| {
        forbid_io_uring();
        let rig = three_plain_nodes();
        let drive = Drive::install(&rig, "n1", Kind::Ext4);
        rig.run("disk create vm 64M");
        let mut guest = rig.client("vm");
        rig.stop(&["n3"]).unwrap();
        guest.write(32 << 20, &[1; 4096]).unwrap();
        let data = b"the drive failed this write once".repeat(8192);
        drive.medium().poison = Some(data[..32].into());

        std::thread::scope(|scope| {
            let write = scope.spawn(|| guest.write(0, &data).unwrap());
            let log = rig.process("n1").log;
            until("n1 stops", || fs::read_to_string(&log).unwrap().contains("the store's device failed"));
            rig.kill(&["n1"]).unwrap();
            drive.medium().poison = None;
            rig.start(&["n1"]).unwrap();
            write.join().unwrap();
        });
        let stored_bytes = drive.medium().find(&data[..32]).len() * medium::SECTOR_BYTES;
        assert!(stored_bytes >= data.len(), "the write was acknowledged, and is not on the drive");
    });
}

#[test]
fn as_root_an_event_that_only_the_page_cache_has_is_written_again_after_a_restart() {
    with_private_mounts(|| {
        let (rig, drive, name) = node_with_an_event();
        rig.kill(&["n1"]).unwrap();
        let sectors = drive.medium().find(name);
        sectors.into_iter().for_each(|sector| drive.medium().forget(sector));

        rig.start(&["n1"]).unwrap();
        rig.settle();
        until("the event is on the drive", || !drive.medium().find(name).is_empty());
    });
}

#[test]
fn as_root_a_bad_sector_in_the_event_log_does_not_keep_a_node_from_starting() {
    with_private_mounts(|| {
        let (rig, mut drive, name) = node_with_an_event();
        cut_power(&rig, std::slice::from_mut(&mut drive), &mut StdRng::seed_from_u64(1));
        let sectors = drive.medium().find(name);
        drive.medium().bad = sectors;

        rig.start(&["n1"]).unwrap();
        rig.settle();
        assert!(drive.medium().failed_reads > 0);
        rig.assert_one_history();
    });
}

#[test]
fn as_root_a_page_of_the_event_log_that_no_voter_could_read_for_one_start_is_not_erased() {
    with_private_mounts(|| {
        let (rig, first, _) = node_with_an_event();
        let [second, third] = ["n2", "n3"].map(|node| Drive::install(&rig, node, Kind::Ext4));
        let (drives, nodes) = ([first, second, third], ["n1", "n2", "n3"]);
        let disk = "latest-disk.latest-disk";
        rig.run(&format!("disk create {disk} 4M"));
        rig.client(disk).write(0, &[1; 4096]).unwrap();
        for drive in &drives {
            until("the event is on the drive", || !drive.medium().find(b"latest-disk").is_empty());
        }
        rig.kill(&nodes).unwrap();
        for drive in &drives {
            let sectors = drive.medium().find(b"latest-disk");
            drive.medium().bad = sectors;
        }
        rig.start(&nodes).unwrap();
        for drive in &drives {
            until("the log is set aside", || drive.attempt("ls data/events.unreadable-*"));
        }
        rig.kill(&nodes).unwrap();

        for drive in &drives {
            drive.medium().bad.clear();
            drive.run("mv data/events.unreadable-* data/events");
        }
        rig.start(&nodes).unwrap();
        rig.settle();
        assert_eq!(rig.client(disk).read(0, 4096).unwrap(), [1; 4096]);
    });
}

#[test]
fn as_root_a_bad_sector_under_recent_data_costs_no_commit() {
    with_private_mounts(|| {
        let rig = three_plain_nodes();
        let mut drive = Drive::install(&rig, "n1", Kind::Xfs);
        let mut rng = StdRng::seed_from_u64(1);
        let blocks = write_blocks(&rig, 280, &mut rng);
        // Damage to the last commit looks like a torn write, so that one must be of another block.
        until("n1 has the blocks", || !drive.medium().find(&blocks[279][..32]).is_empty());
        rig.client("blocks").write(2 << 20, &b"the last commit ".repeat(256)).unwrap();
        until("n1 has the last commit", || !drive.medium().find(b"the last commit").is_empty());
        cut_power(&rig, std::slice::from_mut(&mut drive), &mut rng);
        let commits = || {
            let data = rig.manifest().unwrap().node("n1").unwrap().data.clone();
            rig.json::<Value>(&format!("inspect {}", data.display()))[0]["commits"].as_u64().unwrap()
        };
        let committed = commits();
        for block in blocks.iter().step_by(40) {
            drive.medium().bad.clear();
            drive.medium().cut_power(&mut rng);
            drive.power_on();
            let sectors = drive.medium().find(&block[..32]);
            drive.medium().bad = sectors;
            assert_eq!(commits(), committed, "a commit was lost");
        }

        rig.start(&["n1"]).unwrap();
        rig.settle();
        // A start reads no data of sealed commits.
        rig.run("scrub n1");
        assert!(drive.medium().failed_reads > 0);
        let epochs = rig.run("epochs --node n2");
        assert!(!epochs.contains("data missing"), "{epochs}");
    });
}

/// Hosts of four drives, each host in a zone of its own.
fn hosts(count: usize, on_loop_devices: bool) -> Rig {
    let (drives, capacity_bytes) = (4.try_into().unwrap(), 512 << 20);
    Rig::with(&Options { nodes: count, zones: count, drives, capacity_bytes, on_loop_devices, ..options() })
}

impl Rig {
    /// Runs a line of shell in the node's folder.
    #[track_caller]
    fn shell(&self, node: &str, line: &str) {
        succeed(Command::new("sh").args(["-ec", line]).current_dir(self.dir().join(node)));
    }

    fn log_of(&self, node: &str) -> String {
        fs::read_to_string(self.process(node).log).unwrap()
    }

    #[track_caller]
    fn drive(&self, name: &str) -> paddock_admin_types::Drive {
        self.admin().drives().unwrap().into_iter().find(|drive| drive.name == name).unwrap()
    }

    #[track_caller]
    fn until_up(&self, drive: &str) {
        until("the drive is up", || self.drive(drive).state == NodeState::Up);
    }

    /// Plays the story under a checked load, and then reads everything back without each of three hosts in turn.
    #[track_caller]
    fn under_load(&self, story: impl FnOnce(&paddock_load::Load<'_>)) {
        let mut disks = self.filled_disks(super::DISKS);
        self.settle();
        let load = disks.start(&crowded()).unwrap();
        keeps_writing(&load);
        story(&load);
        self.settle();
        keeps_writing(&load);
        load.stop().assert_clean();
        self.read_back_from_every_pair(&mut disks);
        self.settle();
        self.assert_one_history();
    }
}

fn three_nodes() -> Rig {
    Rig::with(&Options { nodes: 3, capacity_bytes: 512 << 20, ..options() })
}

/// For faults that are aimed at a guest's bytes from beneath a file system, where nothing shows a page's number.
fn three_plain_nodes() -> Rig {
    Rig::with_plain_drives(&Options { nodes: 3, capacity_bytes: 512 << 20, ..options() })
}

/// The log on `n1`'s drive has an event with the returned bytes, and pages of later events.
fn node_with_an_event() -> (Rig, Drive, &'static [u8]) {
    let rig = three_nodes();
    let drive = Drive::install(&rig, "n1", Kind::Ext4);
    // Twice, since one may lie across two sectors.
    rig.run("disk create event-to-lose.event-to-lose 4M");
    for number in 0..60 {
        rig.run(&format!("disk create later-{number:050} 4M"));
    }
    until("the event is on the drive", || !drive.medium().find(b"event-to-lose").is_empty());
    (rig, drive, b"event-to-lose")
}

/// Fills a new disk with random blocks, one write at a time, and waits until every replica has them.
fn write_blocks(rig: &Rig, count: u64, rng: &mut StdRng) -> Vec<[u8; 4096]> {
    rig.run("disk create blocks 4M");
    let mut guest = rig.client("blocks");
    // A scrub ends in a checkpoint, so the blocks' commits begin in an empty ring.
    guest.write(0, &vec![1; 4 << 20]).unwrap();
    rig.run("scrub");
    let write = |number| {
        let block: [u8; 4096] = rng.random();
        guest.write(number * 4096, &block).unwrap();
        block
    };
    let blocks = (0..count).map(write).collect();
    rig.settle();
    blocks
}

/// Cuts the power of these drives and their nodes at one moment, and brings the drives back.
fn cut_power(rig: &Rig, drives: &mut [Drive], rng: &mut StdRng) {
    let nodes: Vec<String> = drives.iter().map(|drive| drive.node.clone()).collect();
    let pids: Vec<_> = nodes.iter().map(|node| rig.process(node).pid.unwrap()).collect();
    // The drives hang first, so that no node lives to see an error.
    let media: Vec<_> = drives.iter().map(Drive::medium).collect();
    for pid in pids {
        kill_process(Pid::from_raw(pid).unwrap(), Signal::KILL).unwrap();
    }
    for mut medium in media {
        medium.cut_power(rng);
    }
    rig.power_off(&nodes).unwrap();
    drives.iter_mut().for_each(Drive::power_on);
}
