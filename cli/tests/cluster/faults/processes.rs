//! Processes limp, freeze and die, alone and all together.

use std::time::Duration;

use paddock_dev::Limp;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::{DISKS, crowded};
use crate::rig::{self, MOVED_BYTES, Rig, keeps_writing};

#[test]
fn no_guest_waits_for_a_zone_that_limps() {
    // Each pause is just too short for the zone to be reported gone.
    let period = rig::options().lease * 5 / 6;
    let rig = Rig::new();
    let mut disks = rig.filled_disks(DISKS);
    let load = disks.start(&crowded()).unwrap();
    keeps_writing(&load);

    let limp = Limp::start(rig.zone("z1").iter().map(|node| rig.process(node).pid.unwrap()), period).unwrap();
    for _ in 0..8 {
        keeps_writing(&load);
    }
    drop(limp);

    rig.settle();
    let report = load.stop();
    report.assert_clean();
    assert!(report.longest_stall < period / 2, "{report}");
    assert_eq!(rig.total(&rig.nodes(), MOVED_BYTES), 0);
    rig.read_back_from_every_pair(&mut disks);
}

#[test]
fn a_guest_only_waits_while_every_node_is_killed_and_restarts() {
    let rig = Rig::new();
    let mut disks = rig.filled_disks(DISKS);
    let load = disks.start(&crowded()).unwrap();

    for _ in 0..3 {
        keeps_writing(&load);
        rig.kill(&rig.nodes()).unwrap();
        rig.start(&rig.nodes()).unwrap();
    }

    keeps_writing(&load);
    load.stop().assert_clean();
    rig.read_back_from_every_pair(&mut disks);
}

#[test]
fn when_two_nodes_of_three_are_killed_or_stopped_either_one_brings_the_guests_back() {
    let rig = Rig::on_drive(&paddock_dev::Options { nodes: 3, ..rig::options() });
    let mut disks = rig.filled_disks(DISKS);
    let load = disks.start(&crowded()).unwrap();
    let ways: [fn(&Rig, [&str; 2]); 4] = [
        |rig, both| rig.kill(&both).unwrap(),
        |rig, both| rig.stop(&both).unwrap(),
        |rig, both| {
            for node in both {
                rig.kill(&[node]).unwrap();
            }
        },
        |rig, both| {
            for node in both {
                rig.stop(&[node]).unwrap();
            }
        },
    ];

    for (turn, go_down) in ways.into_iter().flat_map(|way| [way; 2]).enumerate() {
        let both = [["n1", "n2"], ["n2", "n3"], ["n3", "n1"]][turn % 3];
        keeps_writing(&load);
        go_down(&rig, both);
        rig::until("writes are stuck", || load.report().stalled_disks == DISKS as u64);
        rig.start(&[both[turn % 2]]).unwrap();
        keeps_writing(&load);
        rig.start(&[both[1 - turn % 2]]).unwrap();
        rig.settle();
    }

    load.stop().assert_clean();
    disks.read_back().unwrap().assert_clean();
}

#[test]
fn a_guest_that_reconnects_sees_no_error_when_the_whole_cluster_restarts() {
    let rig = Rig::new();
    let mut disks = rig.filled_disks(DISKS);
    disks.options.reconnect = true;
    let load = disks.start(&crowded()).unwrap();
    let everything = rig.manifest().unwrap().names();

    keeps_writing(&load);
    rig.down().unwrap();
    rig.start(&everything).unwrap();
    keeps_writing(&load);
    rig.kill(&everything).unwrap();
    rig.start(&everything).unwrap();

    keeps_writing(&load);
    load.stop().assert_clean();
    rig.read_back_from_every_pair(&mut disks);
}

/// Promise 6, where it is hardest to keep: writes that reached one replica only, and a dead writer.
#[test]
fn reads_agree_about_writes_that_a_killed_gateway_left_on_a_minority() {
    let rig = Rig::new();
    let mut disks = rig.filled_disks(DISKS);
    let load = disks.start(&crowded()).unwrap();
    keeps_writing(&load);

    let majority = [rig.zone("z2"), rig.zone("z3")].concat();
    let partition = paddock_dev::Partition::between(&[rig.process("g1").address], &rig.addresses(&majority));
    let partition = partition.unwrap();
    rig::until("writes are stuck", || load.report().stalled_disks == DISKS as u64);
    rig.kill(&["g1"]).unwrap();
    let report = load.stop();
    assert!(report.errors > 0 && report.violations.is_empty(), "{report}");

    // The first read-back is made without the zone that has those writes. The later ones must agree with it.
    rig.kill(&rig.zone("z1")).unwrap();
    drop(partition);
    rig.start(&["g1"]).unwrap();
    disks.options.reconnect = true;
    disks.read_back().unwrap().assert_clean();
    rig.start(&rig.zone("z1")).unwrap();
    rig.read_back_from_every_pair(&mut disks);
}

/// Unlike a planned wave, this often takes two replicas of a block at once, or the voters' majority.
#[test]
fn faults_at_random_cost_time_but_never_a_right_answer() {
    let mut rng = SmallRng::seed_from_u64(1);
    let rig = Rig::new();
    let mut disks = rig.filled_disks(DISKS);
    disks.options.reconnect = true;
    let load = disks.start(&crowded()).unwrap();
    let everything = rig.manifest().unwrap().names();

    for _ in 0..12 {
        let count = rng.random_range(1..=4);
        let victims: Vec<String> = everything.choose_multiple(&mut rng, count).cloned().collect();
        let mut partition = None;
        match rng.random_range(0..4) {
            0 => rig.kill(&victims).unwrap(),
            1 => rig.stop(&victims).unwrap(),
            2 => rig.pause(&victims).unwrap(),
            _ => partition = Some(rig.cut_off(&victims)),
        }
        // The length of the fault, on either side of the lease. The next one finds its victims catching up.
        std::thread::sleep(Duration::from_millis(rng.random_range(0..4000)));
        drop(partition);
        rig.revive(&victims);
    }

    keeps_writing(&load);
    load.stop().assert_clean();
    rig.settle();
    rig.assert_one_history();
    assert_eq!(rig.total(&rig.nodes(), MOVED_BYTES), 0);
    rig.read_back_from_every_pair(&mut disks);
}

impl Rig {
    fn revive(&self, names: &[String]) {
        let (running, gone): (Vec<_>, Vec<_>) =
            names.iter().partition(|name| self.process(name).pid.is_some());
        self.resume(&running).unwrap();
        self.start(&gone).unwrap();
    }
}
