//! Quorums that are forced on copies of nodes. One that gives a history up must stop it, and a rehearsal must not.

use paddock_consensus::RunningVoter;
use paddock_membership::{Command, Era, Event};

use crate::cluster::Cluster;
use crate::{LEASE, seconds};

#[test]
fn a_history_of_three_nodes_that_was_given_up_stops_once_it_meets_the_forced_one() {
    let cluster = let_the_sides_meet(force_node_0_beside_copies_of(Cluster::of(3, 3), &[2]));
    assert_eq!([0, 3, 1].map(|host| cluster.runs(host)), [true, true, false]);
}

#[test]
fn a_history_that_was_given_up_stops_although_the_forced_node_has_restarted() {
    let mut cluster = force_node_0_beside_copies_of(Cluster::of(3, 3), &[2]);
    cluster.kill([0]);
    cluster.start([0]);
    cluster.create_disk(0, "restarted");

    let cluster = let_the_sides_meet(cluster);
    assert_eq!([0, 3, 1].map(|host| cluster.runs(host)), [true, true, false]);
}

#[test]
fn a_history_that_was_given_up_stops_although_it_shares_only_one_node_with_the_forced_one() {
    let cluster = let_the_sides_meet(force_node_0_beside_copies_of(Cluster::of(3, 3), &[1, 2]));
    assert_eq!([0, 3, 4, 1, 2].map(|host| cluster.runs(host)), [true, true, true, false, false]);
}

#[test]
fn one_node_stops_a_history_that_was_given_up_although_nodes_were_revoked_before_and_since() {
    let revoke = |cluster: &mut Cluster, name: &str| {
        let command = Command::Revoke { subject: format!("node/{name}"), through: 1 };
        let seen = cluster.position(0);
        cluster.order(0, Event::command(command, seen), seconds(3)).unwrap();
    };
    let mut cluster = Cluster::of(3, 3);
    revoke(&mut cluster, "before");
    let mut cluster = force_node_0_beside_copies_of(cluster, &[1, 2]);
    revoke(&mut cluster, "since");

    let cluster = let_the_sides_meet(cluster);
    assert_eq!([0, 1, 2].map(|host| cluster.runs(host)), [true, false, false]);
}

#[test]
fn a_wiped_node_does_not_stray_into_a_copy_that_needed_no_force() {
    let mut cluster = Cluster::of(5, 5);
    cluster.run_for(seconds(1));
    cluster.power_off(cluster.all());
    cluster.hosts[4].file.clear();
    let copies = Vec::from_iter((0..4).map(|node| cluster.add_copy_elsewhere(node)));
    for &copy in &copies {
        give_as_contacts(&mut cluster, copy, &copies);
    }
    cluster.start(copies.clone());
    cluster.run_for(LEASE * 2);
    cluster.create_disk(copies[0], "rehearsal");

    cluster.start([4]);
    cluster.run_for(LEASE * 4);

    assert!(cluster.process(4).control.view().is_none());
}

#[test]
fn a_rehearsal_does_not_stop_the_original_although_its_command_has_reached_one_of_that_s_nodes() {
    let (mut cluster, copies) = cut_off_node_0_and_copies_of(Cluster::of(3, 3), &[1, 2]);
    cluster.run_for(seconds(3));
    let mut seen = cluster.quorum_status(copies[0]).running.clone();
    seen.push(RunningVoter { has_whole_log: false, ..cluster.quorum_status(0).running[0] });
    cluster.tell(copies[0], |process, now| process.control.force_quorum(now, seen));
    cluster.create_disk(copies[0], "rehearsal");

    check_that_the_original_is_whole(let_the_sides_meet(cluster));
}

#[test]
fn a_node_without_a_quorum_does_not_stray_into_a_forced_copy() {
    let (mut cluster, copies) = cut_off_node_0_and_copies_of(Cluster::of(3, 3), &[1, 2]);
    cluster.kill([0]);
    rehearse(&mut cluster, &copies);
    cluster.start([0]);
    cluster.run_for(LEASE * 4);

    assert_eq!(era_of(&cluster, 0), Era::default());
    check_that_the_original_is_whole(let_the_sides_meet(cluster));
}

#[test]
fn a_wiped_node_does_not_stray_into_a_forced_copy() {
    let (mut cluster, copies) = cut_off_node_0_and_copies_of(Cluster::of(3, 3), &[1, 2]);
    cluster.power_off([0]);
    cluster.hosts[0].file.clear();
    rehearse(&mut cluster, &copies);
    cluster.start([0]);
    cluster.run_for(LEASE * 4);

    assert!(cluster.process(0).control.view().is_none());
    check_that_the_original_is_whole(let_the_sides_meet(cluster));
}

#[test]
fn a_node_does_not_follow_one_that_has_joined_a_forced_copy() {
    let (mut cluster, copies) = cut_off_node_0_and_copies_of(Cluster::of(3, 3), &[1, 2]);
    cluster.kill([0]);
    rehearse(&mut cluster, &copies);
    let newcomer = cluster.add_node(3);
    cluster.hosts[newcomer].further_contacts = cluster.hosts[copies[0]].further_contacts.clone();
    cluster.hosts[newcomer].lacks_common_contacts = true;
    cluster.cut_off(&[1, 2]);
    cluster.start([newcomer]);
    cluster.create_disk(newcomer, "joined");
    cluster.start([0]);
    cluster.run_for(LEASE * 4);

    assert_eq!(era_of(&cluster, 0), Era::default());
}

#[test]
fn a_forced_copy_with_a_longer_log_stops_no_gateway_of_the_original_through_a_cut_off_node() {
    let (mut cluster, copies) = cut_off_node_0_and_copies_of(Cluster::of(3, 3), &[1, 2]);
    rehearse(&mut cluster, &copies);
    let gateway = cluster.add_gateway();
    cluster.cut_off(&[1, 2, gateway]);
    cluster.start([gateway]);
    (0..30).for_each(|disk| cluster.create_disk(copies[0], &format!("rehearsal-{disk}")));
    cluster.run_for(LEASE * 2);

    cluster.cuts.clear();
    cluster.run_for(LEASE * 3);

    assert!(cluster.runs(gateway) && cluster.process(gateway).lease > cluster.now);
    check_that_the_original_is_whole(cluster);
}

#[test]
fn a_rehearsal_with_one_copy_gets_no_quorum_from_a_true_node() {
    let (mut cluster, copies) = cut_off_node_0_and_copies_of(Cluster::of(3, 3), &[2]);
    cluster.run_for(seconds(3));
    cluster.force_quorum(copies[0]);
    cluster.run_for(LEASE * 2);
    assert_eq!(cluster.quorum_status(copies[0]).leader, None);

    cluster.cuts.clear();
    cluster.run_for(LEASE * 2);
    check_that_the_original_is_whole(cluster);
}

/// The copies are at other addresses, which only they have among their contacts.
fn cut_off_node_0_and_copies_of(mut cluster: Cluster, copied: &[usize]) -> (Cluster, Vec<usize>) {
    cluster.run_for(seconds(1));
    let copies = Vec::from_iter(copied.iter().map(|&node| cluster.add_copy_elsewhere(node)));
    for &copy in &copies {
        give_as_contacts(&mut cluster, copy, &copies);
    }
    cluster.may_fork = true;
    cluster.cut_off(&[1, 2]);
    cluster.start(copies.clone());
    (cluster, copies)
}

fn give_as_contacts(cluster: &mut Cluster, host: usize, nodes: &[usize]) {
    cluster.hosts[host].further_contacts =
        nodes.iter().map(|&node| cluster.address(node).unwrap().to_owned()).collect();
}

fn rehearse(cluster: &mut Cluster, copies: &[usize]) {
    cluster.run_for(seconds(3));
    cluster.force_quorum(copies[0]);
    cluster.create_disk(copies[0], "rehearsal");
}

/// A true restore: the operator tells node 0 where the copies are.
fn force_node_0_beside_copies_of(cluster: Cluster, copied: &[usize]) -> Cluster {
    let (mut cluster, copies) = cut_off_node_0_and_copies_of(cluster, copied);
    give_as_contacts(&mut cluster, 0, &copies);
    // With a whole log there, a survey would take the place of the operator.
    if copied.len() == 2 {
        cluster.power_off([0]);
        cluster.hosts[0].file.clear();
    } else {
        cluster.kill([0]);
    }
    cluster.start([0]);
    cluster.run_for(seconds(3));
    cluster.force_quorum(0);
    cluster.create_disk(0, "one");
    cluster
}

fn let_the_sides_meet(mut cluster: Cluster) -> Cluster {
    // With the shorter log, this side's leader would yield to the later terms.
    (0..30).for_each(|disk| cluster.create_disk(1, &format!("other-{disk}")));
    cluster.cuts.clear();
    cluster.run_for(LEASE * 2);
    assert!(!cluster.runs(1) || !cluster.forked_peers(1).is_empty(), "the two have not met");
    cluster
}

fn era_of(cluster: &Cluster, host: usize) -> Era {
    cluster.process(host).control.view().unwrap().era()
}

fn check_that_the_original_is_whole(mut cluster: Cluster) {
    for node in 0..3 {
        cluster.create_disk(node, &format!("later-{node}"));
        assert_eq!(era_of(&cluster, node), Era::default());
    }
}
