//! Quorums that are forced on copies of nodes. One that gives a history up must stop it, and a rehearsal must not.

use paddock_consensus::{GENESIS_NOTE, LivenessMessage, genesis};
use paddock_known_issue::expect_failure;
use paddock_membership::{Format, Settings};
use paddock_types::Peer;

use crate::cluster::Cluster;
use crate::process::{Effect, Lane};
use crate::{LEASE, seconds};

/// The other side needs two witnesses, and so must also hear the forced side's follower.
#[test]
fn a_history_of_three_nodes_that_was_given_up_stops_once_it_meets_the_forced_one() {
    let cluster = let_the_sides_meet(force_node_0_beside_copies_of(&[2]));
    assert_eq!([0, 3, 1].map(|host| cluster.runs(host)), [true, true, false]);
}

#[test]
fn a_history_that_was_given_up_stops_although_the_forced_node_has_restarted() {
    let cluster = let_the_sides_meet(restart_node_0(force_node_0_beside_copies_of(&[2])));
    assert_eq!([0, 3, 1].map(|host| cluster.runs(host)), [true, true, false]);
}

#[test]
fn a_history_that_was_given_up_stops_although_it_shares_only_one_node_with_the_forced_one() {
    let cluster = let_the_sides_meet(force_node_0_beside_copies_of(&[1, 2]));
    let goes_on = cluster.runs(1) && cluster.runs(2);
    expect_failure("both go on", || assert!(!goes_on, "both go on"));
}

/// The very run of the test above, by an operator who meant a rehearsal.
#[test]
fn a_rehearsal_does_not_stop_the_original_although_its_command_has_reached_one_of_that_s_nodes() {
    let_the_sides_meet(force_node_0_beside_copies_of(&[1, 2])).create_disk(1, "later");
}

#[test]
fn a_node_that_has_strayed_into_a_forced_copy_does_not_stop_the_original() {
    let (mut cluster, copies) = cut_off_node_0_and_copies_of(&[1, 2]);
    cluster.kill([0]);
    cluster.run_for(seconds(3));
    cluster.force_quorum(copies[0]);
    cluster.create_disk(copies[0], "rehearsal");
    cluster.start([0]);
    cluster.create_disk(0, "strayed");

    let mut cluster = let_the_sides_meet(cluster);
    cluster.create_disk(1, "later");
}

#[test]
fn a_node_that_has_strayed_into_a_forced_copy_with_a_longer_log_stops_no_gateway_of_the_original() {
    let mut cluster = force_node_0_beside_copies_of(&[1, 2]);
    let gateway = cluster.add_gateway();
    cluster.cut_off(&[1, 2, gateway]);
    cluster.start([gateway]);
    (0..30).for_each(|disk| cluster.create_disk(0, &format!("rehearsal-{disk}")));
    cluster.run_for(LEASE * 2);
    assert!(cluster.process(gateway).lease > cluster.now);

    cluster.cuts.retain(|&(from, to)| from != 0 && to != 0);
    cluster.run_for(LEASE * 3);

    assert!(cluster.runs(1) && cluster.runs(2));
    let serves = cluster.runs(gateway) && cluster.process(gateway).lease > cluster.now;
    expect_failure("it has no lease", || assert!(serves, "it has no lease"));
}

/// The very run of this file's first test, by an operator who meant a rehearsal.
#[test]
fn a_rehearsal_with_one_copy_does_not_stop_the_original_although_a_true_node_gives_it_its_quorum() {
    let goes_on = let_the_sides_meet(force_node_0_beside_copies_of(&[2])).runs(1);
    expect_failure("it has stopped", || assert!(goes_on, "it has stopped"));
}

fn cut_off_node_0_and_copies_of(copied: &[usize]) -> (Cluster, Vec<usize>) {
    let mut cluster = Cluster::of(3, 3);
    cluster.run_for(seconds(1));
    let copies = Vec::from_iter(copied.iter().map(|&node| cluster.add_copy(node)));
    cluster.may_fork = true;
    cluster.cut_off(&[1, 2]);
    cluster.start(copies.clone());
    (cluster, copies)
}

fn force_node_0_beside_copies_of(copied: &[usize]) -> Cluster {
    let (mut cluster, _) = cut_off_node_0_and_copies_of(copied);
    // With a whole log there, a survey would take the place of the operator.
    if copied.len() == 2 {
        cluster.power_off([0]);
        cluster.hosts[0].file.clear();
        cluster.start([0]);
    }
    cluster.run_for(seconds(3));
    cluster.force_quorum(0);
    cluster.create_disk(0, "one");
    cluster
}

fn restart_node_0(mut cluster: Cluster) -> Cluster {
    cluster.kill([0]);
    cluster.start([0]);
    cluster.create_disk(0, "restarted");
    cluster
}

/// Only a node that was not copied is dialed by both sides.
fn let_the_sides_meet(mut cluster: Cluster) -> Cluster {
    // With the shorter log, this side's leader would yield to the later terms.
    (0..30).for_each(|disk| cluster.create_disk(1, &format!("other-{disk}")));
    let ids = Vec::from_iter(cluster.all().map(|host| cluster.id(host)));
    let is_unique = |host: usize| ids.iter().filter(|&&id| id == ids[host]).count() == 1;
    cluster.cuts.retain(|&(from, to)| !is_unique(from) && !is_unique(to));
    cluster.run_for(LEASE * 2);
    assert!(!cluster.runs(1) || !cluster.forked_peers(1).is_empty(), "the two have not met");
    cluster
}

#[test]
fn a_copied_node_that_is_no_voter_does_not_pass_for_its_original_before_format_3() {
    assert!(is_a_copy_s_heartbeat_refused(|frame| LivenessMessage::decode(frame).unwrap()));
}

/// That release sends the shortest part of today's heartbeat that can be decoded.
#[test]
fn a_copied_node_that_is_no_voter_does_not_pass_for_its_original_although_it_runs_release_0_2_0() {
    let is_refused = is_a_copy_s_heartbeat_refused(|frame| {
        (0..frame.len()).find_map(|end| LivenessMessage::decode(&frame[..end]).ok()).unwrap()
    });
    expect_failure("it passes", || assert!(is_refused, "it passes"));
}

fn is_a_copy_s_heartbeat_refused(decode: fn(&[u8]) -> LivenessMessage) -> bool {
    let mut cluster = four_nodes_before_format_3();
    let voters = cluster.voters();
    let learner = cluster.all().find(|host| !voters.contains(host)).unwrap();
    let original = cluster.hosts[voters[0]].process.take().unwrap();
    cluster.power_off(cluster.all());
    cluster.start([voters[1], voters[2], learner]);
    cluster.run_for(seconds(3));
    cluster.force_quorum(voters[1]);
    cluster.create_disk(learner, "rehearsal");

    let mut copy = cluster.hosts[learner].process.take().unwrap();
    let heartbeat = copy.drain(cluster.now + seconds(1)).into_iter().find_map(|effect| match effect {
        Effect::Send(_, Lane::Liveness, frame) => Some(decode(&frame)),
        _ => None,
    });
    assert_eq!(copy.control.view().unwrap().format(), Format::FIRST);
    original.liveness.is_from_stranger(Peer::Node(cluster.id(learner)), &heartbeat.unwrap())
}

pub(crate) fn four_nodes_before_format_3() -> Cluster {
    let mut cluster = Cluster::of(4, 3);
    cluster.power_off(cluster.all());
    cluster.run_for(seconds(1));
    for host in &mut cluster.hosts {
        host.file.clear();
    }
    let file = genesis(Settings { format: Format::FIRST, ..Settings::default() }, cluster.id(0));
    (cluster.hosts[0].file, cluster.hosts[0].note, cluster.may_fork) = (file, Some(GENESIS_NOTE), true);
    cluster.start(cluster.all());
    cluster.run_for(LEASE);
    cluster.newest = cluster.process(0).control.view().unwrap().clone();
    cluster
}
