//! The voter-recovery rule: what heals by itself after restarts, and what must wait.

use std::ops::Range;

use paddock_consensus::{Tuning, VoterState, genesis};
use paddock_membership::Settings;

use crate::cluster::{Cluster, creation};
use crate::{LEASE, millis, seconds};

const SIZES: [(usize, usize); 5] = [(1, 1), (3, 3), (6, 3), (9, 3), (30, 5)];

fn assert_stalls(cluster: &mut Cluster, asked: usize) {
    cluster.run_for(seconds(3));
    let position = cluster.newest.position();
    cluster.run_for(seconds(20));
    let quorum_status = cluster.quorum_status(asked);
    assert_eq!((quorum_status.leader, cluster.newest.position()), (None, position));
    assert!(quorum_status.voters.iter().any(|&(_, state)| state == VoterState::Waiting));
}

/// Voter 0 has the disk named `committed`, voter 1 an old copy of its file, and voter 2 never heard of it.
fn assert_the_old_drive_waits_for_the_good_one(cluster: &mut Cluster) {
    cluster.cuts.clear();
    cluster.start([1]);
    assert_stalls(cluster, 2);

    cluster.start([0]);
    cluster.settle(seconds(3));
    assert!(cluster.newest.disk_named("committed").is_some());
}

#[test]
fn a_cold_start_needs_no_operator_however_the_cluster_went_down() {
    let ways: [fn(&mut Cluster); 4] = [
        |cluster| cluster.kill(cluster.all()),
        |cluster| cluster.power_off(cluster.all()),
        |cluster| _ = cluster.stop(cluster.all()),
        |cluster| cluster.all().for_each(|host| _ = cluster.stop([host])),
    ];
    for (nodes, zones) in SIZES {
        let mut cluster = Cluster::of(nodes, zones);
        for go_down in ways {
            go_down(&mut cluster);
            cluster.run_for(seconds(10));
            cluster.start(cluster.all());
            cluster.settle(seconds(3));
        }
    }
}

#[test]
fn a_zone_may_be_killed_paused_or_wiped() {
    for nodes in [3, 6, 9] {
        let mut cluster = Cluster::of(nodes, 3);
        for zone in (0..3).map(|zone| zone * nodes / 3..(zone + 1) * nodes / 3) {
            cluster.pause(zone.clone());
            cluster.run_for(LEASE * 2);
            cluster.settle(seconds(1));
            cluster.resume(zone.clone());
            cluster.settle(seconds(2));

            cluster.kill(zone.clone());
            zone.clone().for_each(|host| cluster.hosts[host].file.clear());
            cluster.start(zone);
            cluster.settle(seconds(2));
        }
    }
}

#[test]
fn a_cold_start_survives_a_wiped_founder_or_zone() {
    for (nodes, wiped) in [(3, 1), (6, 2), (9, 1), (9, 3)] {
        let mut cluster = Cluster::of(nodes, 3);
        cluster.create_disk(0, "kept");
        cluster.kill(cluster.all());
        (0..wiped).for_each(|host| cluster.hosts[host].file.clear());
        cluster.start(cluster.all());
        cluster.settle(seconds(3));
        assert!(cluster.newest.disk_named("kept").is_some());
    }
}

#[test]
fn a_corrupt_or_torn_file_counts_as_an_old_drive() {
    let mut cluster = Cluster::of(3, 3);
    for percent in (0..100).step_by(3) {
        cluster.create_disk(0, &format!("disk-{percent}"));
        cluster.kill(cluster.all());
        let file = &mut cluster.hosts[percent % 2].file;
        let at = file.len() * percent / 100;
        file[at] ^= 0x10;
        cluster.start(cluster.all());
        cluster.settle(seconds(3));
    }
    assert_eq!(cluster.newest.disks().count(), 34);
}

#[test]
fn corruption_never_takes_the_founder_back_to_being_the_only_voter() {
    for at in (0..Cluster::of(3, 3).hosts[0].file.len()).step_by(3) {
        let mut cluster = Cluster::of(3, 3);
        cluster.kill([0]);
        cluster.cut_off(&[0]);
        cluster.hosts[0].file[at] ^= 1;
        cluster.start([0]);
        cluster.run_for(seconds(1));
        assert_eq!(cluster.process(0).control.leader(), None);
    }
}

#[test]
fn a_voter_that_saw_two_zones_stop_attests_to_the_one_that_returns() {
    for (nodes, first) in [(3, 0), (3, 1), (6, 0), (9, 0), (9, 1)] {
        for between in [millis(0), LEASE * 2] {
            let mut cluster = Cluster::of(nodes, 3);
            let zone = |zone: usize| zone * nodes / 3..(zone + 1) * nodes / 3;
            cluster.kill(zone(0));
            cluster.run_for(between);
            cluster.kill(zone(1));
            cluster.run_for(LEASE * 3);
            cluster.start(zone(first));
            cluster.wait(seconds(3), "it is back", |cluster| {
                zone(first).all(|host| cluster.process(host).rejoined.is_some())
            });
        }
    }
}

#[test]
fn an_old_drive_never_helps_a_stale_voter_to_undo_what_was_committed() {
    let mut cluster = Cluster::of(3, 3);
    cluster.run_for(seconds(2));
    let old_file = cluster.hosts[1].file.clone();
    cluster.cut_off(&[2]);
    cluster.create_disk(0, "committed");
    cluster.kill([0, 1]);
    cluster.hosts[1].file = old_file;
    cluster.run_for(LEASE);
    assert_the_old_drive_waits_for_the_good_one(&mut cluster);
}

#[test]
fn a_paused_leader_cannot_commit_on_an_acknowledgement_that_a_wiped_voter_has_forgotten() {
    let connect_only = |cluster: &mut Cluster, links: &[(usize, usize)]| {
        let pairs = (0..5).flat_map(|a| (0..5).map(move |b| (a, b)));
        cluster.cuts = pairs.filter(|&(a, b)| !links.contains(&(a, b)) && !links.contains(&(b, a))).collect();
    };
    // The moment that matters is between the wiped voter's recovery and its campaign.
    for moment in (2..40).step_by(2).map(millis) {
        let mut cluster = Cluster::of(5, 5);
        let (leader, wiped) = (0, 4);
        assert_eq!(cluster.leader(), leader);
        connect_only(&mut cluster, &[(leader, wiped)]);
        cluster.tell(leader, |process, now| process.control.propose(now, creation("half-done")));
        cluster.run_for(millis(10));
        cluster.pause([leader]);
        cluster.power_off([wiped]);
        cluster.hosts[wiped].file.clear();
        cluster.run_for(seconds(1));

        connect_only(&mut cluster, &[(wiped, 1), (wiped, 2), (wiped, 3)]);
        cluster.start([wiped]);
        cluster.run_for(moment);
        connect_only(&mut cluster, &[(leader, 1), (wiped, 2), (wiped, 3), (2, 3)]);
        cluster.resume([leader]);
        cluster.run_for(seconds(3));
        cluster.cuts.clear();
        cluster.settle(seconds(3));
    }
}

#[test]
fn nobody_attests_to_a_drive_that_is_behind_its_watermark() {
    let mut cluster = Cluster::of(3, 3);
    let old_file = cluster.hosts[1].file.clone();
    cluster.create_disk(0, "later");
    cluster.run_for(seconds(1));
    cluster.kill([0, 1]);
    cluster.hosts[1].file = old_file;
    cluster.start([1]);
    assert_stalls(&mut cluster, 2);
}

#[test]
fn a_voter_that_was_deaf_for_a_moment_attests_to_no_drive_that_lacks_what_it_missed() {
    for deaf_for in [20, 300, 1000, 1500, 3000].map(millis) {
        let mut cluster = Cluster::of(3, 3);
        cluster.run_for(seconds(3));
        let old_file = cluster.hosts[1].file.clone();
        cluster.cut_off(&[2]);
        cluster.tell(0, |process, now| process.control.propose(now, creation("perhaps-committed")));
        cluster.run_for(deaf_for);
        cluster.cuts.clear();
        cluster.kill([0, 1]);
        cluster.hosts[1].file = old_file;
        cluster.start([1]);
        cluster.run_for(seconds(10));

        cluster.start([0]);
        cluster.settle(seconds(3));
    }
}

#[test]
fn a_voter_that_saw_another_stop_does_not_attest_if_it_may_have_missed_its_next_run() {
    let mut cluster = Cluster::of(3, 3);
    cluster.run_for(seconds(1));
    cluster.kill([1]);
    cluster.run_for(seconds(1));
    let old_file = cluster.hosts[1].file.clone();
    cluster.cut_off(&[2]);
    cluster.start([1]);
    cluster.order(0, creation("committed"), seconds(5)).unwrap();
    cluster.kill([0, 1]);
    cluster.hosts[1].file = old_file;
    assert_the_old_drive_waits_for_the_good_one(&mut cluster);
}

#[test]
fn a_voter_that_saw_one_zone_stop_lets_either_of_two_resume_even_after_a_long_reboot() {
    let ways: [fn(&mut Cluster, Range<usize>); 3] =
        [Cluster::kill, Cluster::power_off, |cluster, zone| _ = cluster.stop(zone)];
    for (nodes, first) in [(3, 0), (3, 1), (6, 0), (6, 1), (9, 0), (9, 1)] {
        for (go_down, between) in ways.into_iter().flat_map(|way| [(way, seconds(2)), (way, LEASE * 2)]) {
            let mut cluster = Cluster::of(nodes, 3);
            let zone = |zone: usize| zone * nodes / 3..(zone + 1) * nodes / 3;
            go_down(&mut cluster, zone(0));
            cluster.power_off(zone(0));
            cluster.run_for(between);
            cluster.create_disk(nodes - 1, "later");
            cluster.run_for(seconds(1));
            cluster.kill(zone(1));
            cluster.run_for(millis(100));
            cluster.power_off(zone(1));
            cluster.run_for(seconds(240));
            cluster.start(zone(first));
            cluster.order(nodes - 1, creation("resumed"), seconds(4)).unwrap();
        }
    }
}

#[test]
fn a_voter_that_is_restarted_beside_a_paused_one_needs_no_operator() {
    for (pause_first, between) in [(true, 0), (true, 500), (true, 8000), (false, 0), (false, 8000)] {
        let mut cluster = Cluster::of(3, 3);
        let mut steps: [fn(&mut Cluster); 2] = [|cluster| cluster.kill([1]), |cluster| cluster.pause([0])];
        steps.rotate_left(pause_first.into());
        steps[0](&mut cluster);
        cluster.run_for(millis(between));
        steps[1](&mut cluster);
        cluster.run_for(seconds(20));
        cluster.start([1]);
        cluster.order(2, creation("resumed"), seconds(4)).unwrap();
    }
}

#[test]
fn ordering_waits_for_a_silent_voter_only_if_no_other_can_be_spared_and_then_once() {
    let mute: fn(&mut Cluster, usize) = |cluster, host| cluster.pause([host]);
    let deaf: fn(&mut Cluster, usize) =
        |cluster, host| cluster.cuts.extend(cluster.all().map(|all| (all, host)));
    let dead: fn(&mut Cluster, usize) = |cluster, host| cluster.kill([host]);
    for (nodes, fault, within) in
        [(3, dead, 20), (3, mute, 1000), (3, deaf, 1300), (9, mute, 20), (9, deaf, 20)]
    {
        let mut cluster = Cluster::of(nodes, 3);
        cluster.run_for(seconds(1));
        let leader = cluster.leader();
        let other = cluster.voters().into_iter().find(|&voter| voter != leader).expect("there are several");
        fault(&mut cluster, other);
        cluster.order(leader, creation("first"), millis(within)).unwrap();
        cluster.order(leader, creation("second"), millis(20)).unwrap();
    }
}

#[test]
fn a_founder_with_its_first_file_waits_for_its_contacts_and_founds_nothing() {
    let mut cluster = Cluster::of(3, 3);
    cluster.create_disk(0, "kept");
    cluster.kill(cluster.all());
    cluster.hosts[0].file = genesis(Settings::default(), cluster.id(0));
    cluster.start([0]);
    assert_stalls(&mut cluster, 0);

    cluster.start([1, 2]);
    cluster.settle(seconds(3));
    assert!(cluster.newest.disk_named("kept").is_some());
}

#[test]
fn a_drive_from_the_time_of_four_voters_does_not_go_on_without_the_fifth() {
    let mut cluster = Cluster::of(3, 3);
    let joiners = [cluster.add_node(3), cluster.add_node(4)];
    cluster.start(joiners);
    cluster.wait(seconds(3), "there are five voters", |cluster| cluster.voters().len() == 5);
    // These files have the entry that adds the fifth voter, and none says yet that it is committed.
    let old_file = cluster.hosts[0].file.clone();
    cluster.power_off([1, 2]);
    cluster.create_disk(0, "committed");
    cluster.power_off([0]);
    cluster.hosts[0].file = old_file;
    cluster.cut_off(&joiners);
    cluster.start(0..3);
    cluster.run_for(seconds(5));

    cluster.cuts.clear();
    cluster.settle(seconds(5));
    assert!(cluster.newest.disk_named("committed").is_some());
}

#[test]
fn wiped_voters_in_a_forced_quorum_elect_the_voter_that_has_more() {
    for seed in 0..8 {
        let mut cluster = Cluster::new(seed, 3, 3, Tuning::default());
        let leader = cluster.leader();
        let (sound, other) = ((leader + 1) % 3, (leader + 2) % 3);
        cluster.cut_off(&[other]);
        cluster.cuts.insert((sound, leader));
        cluster.tell(leader, |process, now| process.control.propose(now, creation("perhaps-committed")));
        cluster.run_for(millis(50));
        cluster.power_off(cluster.all());
        [leader, other].into_iter().for_each(|host| cluster.hosts[host].file.clear());
        cluster.cuts.clear();
        cluster.start(cluster.all());
        assert_stalls(&mut cluster, sound);

        cluster.tell(sound, |process, now| process.control.force_quorum(now));
        cluster.settle(seconds(3));
        assert!(cluster.newest.disk_named("perhaps-committed").is_some(), "seed {seed}");
    }
}

#[test]
fn forcing_a_quorum_ends_the_wait_for_an_entry_that_only_a_lost_drive_had() {
    // At some of these moments the others have heard of the leader's last entry, and do not have it yet.
    for moment in (0..800).step_by(10).map(millis) {
        let mut cluster = Cluster::of(3, 3);
        let leader = cluster.leader();
        cluster.cut_off(&[leader]);
        cluster.tell(leader, |process, now| process.control.propose(now, creation("never-committed")));
        cluster.run_for(millis(50));
        cluster.power_off(cluster.all());
        cluster.hosts[(leader + 1) % 3].file.clear();
        cluster.cuts.clear();
        cluster.start(cluster.all());
        cluster.run_for(moment);
        cluster.power_off([leader]);
        cluster.hosts[leader].file.clear();
        cluster.start([leader]);
        cluster.run_for(seconds(5));

        cluster.tell(leader, |process, now| process.control.force_quorum(now));
        cluster.settle(seconds(8));
    }
}

#[test]
fn a_bare_majority_waits_for_the_operator_to_force_a_quorum() {
    let mut cluster = Cluster::of(3, 3);
    cluster.kill(0..3);
    cluster.run_for(seconds(1));
    cluster.start(0..2);
    assert_stalls(&mut cluster, 0);

    cluster.tell(0, |process, now| process.control.force_quorum(now));
    cluster.settle(seconds(2));
}

#[test]
fn a_lost_majority_is_replaced_by_empty_nodes_when_the_operator_forces_a_quorum() {
    let mut cluster = Cluster::of(9, 3);
    cluster.create_disk(0, "kept");
    cluster.run_for(seconds(1));
    cluster.power_off(0..6);
    (0..6).for_each(|host| cluster.hosts[host].file.clear());
    cluster.start(0..6);
    assert_stalls(&mut cluster, 8);

    cluster.tell(8, |process, now| process.control.force_quorum(now));
    cluster.settle(seconds(3));
    assert!(cluster.newest.disk_named("kept").is_some());
}
