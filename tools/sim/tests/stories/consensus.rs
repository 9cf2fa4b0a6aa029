//! One sequence of entries, leases, and restarted voters (in-order-log, lease and voter-recovery rules).

use paddock_consensus::VoterState;
use paddock_membership::{Command, Intent, MemberState};
use paddock_sim::story::{Cluster, Ending, HostId, Sim, Thread, Traffic};
use paddock_wire::Refusal;

use crate::{MOMENT, minutes, monday, set_intent, seven_nodes};

#[test]
fn a_node_that_slept_past_the_end_of_the_log_agrees_with_the_others() {
    let (mut cluster, guest, block) =
        monday(Sim::new().nodes(4).tune(|tuning| tuning.consensus.log_entries = 4));
    let [sleeper, other, _] = cluster.replicas(block);
    cluster.stop(sleeper, Ending::Goodbye);
    for number in 0..20 {
        cluster.create_disk(&format!("disk-{number}"));
    }
    cluster.write(guest, block, "tuesday");

    cluster.start(sleeper);
    cluster.settle();
    cluster.run_for(MOMENT);
    let epochs = |node| cluster.control(node).unwrap().epochs();
    assert_eq!(epochs(sleeper).last(), epochs(other).last());
    assert_eq!(cluster.control(sleeper).unwrap().view().unwrap().disks().count(), 21);
    assert_eq!(cluster.copy_on(sleeper, block), Some("tuesday"));
}

#[test]
fn a_new_node_whose_contacts_have_all_gone_is_found_by_a_leader_that_lists_it() {
    let mut cluster = Sim::new().start();
    let (first, late) = (cluster.nodes(), cluster.add_node());
    let partition = cluster.intercept(Traffic::Everything, &[late], &first);
    let calls = cluster.intercept(Traffic::Everything, &first, &[late]);
    // A node's contacts are the nodes that exist when it starts.
    cluster.launch(late);
    let successors = [(); 3].map(|()| cluster.add_node());
    let early_calls = cluster.intercept(Traffic::Everything, &successors, &[late]);
    for node in successors {
        cluster.start(node);
    }
    for &node in &first {
        set_intent(&mut cluster, node, Intent::Remove);
        cluster.wait_until(|cluster| cluster.control(node).is_none());
    }
    for interception in [partition, calls, early_calls] {
        cluster.lose(interception);
    }

    cluster.wait_until(|cluster| cluster.takes_requests(late));
}

#[test]
fn a_cut_off_node_stops_answering_before_it_is_reported_gone() {
    let (mut cluster, _, block) = monday(Sim::new());
    let ([lonely, ..], epoch) = (cluster.replicas(block), cluster.state().epoch());
    // A node that is cut off serves only the links that it has already.
    assert_eq!(cluster.read_at(lonely, block, epoch), Ok("monday"));
    cluster.intercept(Traffic::Everything, &[lonely], &cluster.everyone());
    cluster.intercept(Traffic::Everything, &cluster.everyone(), &[lonely]);
    assert_eq!(cluster.read_at(lonely, block, epoch), Ok("monday"));

    cluster.wait_until(|cluster| cluster.member(lonely).state == MemberState::Away);
    assert_eq!(cluster.read_at(lonely, block, epoch), Err(Refusal::NotServing));
}

/// Each voter misses the node for just over a lease, and the first hears it again before the second's grant ends.
#[test]
fn voters_that_miss_a_node_in_turn_do_not_report_it_gone_while_its_lease_runs() {
    miss_a_node_in_turn(|_, _| {});
}

/// A voter reports silence with its own next heartbeat. Just over half an interval after the node's is the earliest
/// that it can, which brings the two reports close enough to be added up.
#[test]
fn voters_that_miss_a_node_in_turn_do_not_report_it_gone_although_they_report_as_early_as_they_can() {
    miss_a_node_in_turn(|cluster, node| {
        let interval = cluster.lease() / 8;
        for voter in cluster.nodes() {
            cluster.pause(voter, &[Thread::Liveness]);
        }
        cluster.run_for(interval);
        cluster.resume(node);
        cluster.run_for(interval * 5 / 8);
        for voter in cluster.nodes_but(&[node]) {
            cluster.resume(voter);
        }
        cluster.run_for(cluster.lease());
    });
}

/// A voter withdraws its report as soon as it hears the node again. Here its replies reach the node, but the
/// withdrawal does not reach the leader, which is the second to miss the node.
#[test]
fn a_voter_renews_no_lease_while_the_leader_may_still_count_its_report() {
    for (head_start, extra) in (1..=4).flat_map(|intervals| (0..12).map(move |extra| (intervals, extra))) {
        let (mut cluster, ..) = monday(Sim::new());
        cluster.run_for(cluster.lease() * 2);
        let (leader, interval) = (cluster.leader().unwrap(), cluster.lease() / 8);
        let [node, voter] = cluster.nodes_but(&[leader])[..] else { unreachable!() };
        let to_voter = cluster.intercept(Traffic::Heartbeats, &[node], &[voter]);
        cluster.run_for(interval * head_start);
        let to_leader = cluster.intercept(Traffic::Heartbeats, &[node], &[leader]);
        cluster.run_for(interval * (8 - head_start) + interval * extra / 4);
        let withdrawal = cluster.intercept(Traffic::Heartbeats, &[voter], &[leader]);
        cluster.release(to_voter);
        // The simulator checks that a node which is reported gone has been without a lease.
        cluster.run_for(interval * 4);
        for interception in [to_leader, withdrawal] {
            cluster.release(interception);
        }
        cluster.settle();
    }
}

/// `prepare` is given the node, and may shift the voters' heartbeats against each other.
fn miss_a_node_in_turn(prepare: fn(&mut Cluster, HostId)) {
    for (head_start, extra) in (1..=4).flat_map(|intervals| (0..12).map(move |extra| (intervals, extra))) {
        let (mut cluster, ..) = monday(Sim::new());
        cluster.run_for(cluster.lease() * 2);
        let (node, interval) = (cluster.leader().unwrap(), cluster.lease() / 8);
        let [first, second] = cluster.nodes_but(&[node])[..] else { unreachable!() };
        prepare(&mut cluster, node);
        let to_first = cluster.intercept(Traffic::Heartbeats, &[node], &[first]);
        cluster.run_for(interval * head_start);
        let to_second = cluster.intercept(Traffic::Heartbeats, &[node], &[second]);
        cluster.run_for(interval * (8 - head_start) + interval * extra / 4);
        // The leader goes on counting the first voter's report, because it does not hear that withdrawn.
        cluster.release(to_first);
        cluster.run_for(interval / 16);
        let from_first = cluster.intercept(Traffic::Heartbeats, &[first], &[node]);
        cluster.run_for(interval * 4);
        for interception in [to_second, from_first] {
            cluster.release(interception);
        }
        cluster.settle();
    }
}

#[test]
fn a_node_whose_lease_ran_out_serves_again_without_waiting_for_a_paused_voter() {
    let (mut cluster, guest, block) = monday(Sim::new());
    let leader = cluster.leader().unwrap();
    let [node, _] = cluster.nodes_but(&[leader])[..] else { unreachable!() };
    // The voters report the node silent, but no entry can be ordered that says so.
    cluster.intercept_all(Traffic::Events);
    let heartbeats = cluster.intercept(Traffic::Heartbeats, &[node], &cluster.everyone());
    cluster.run_for(cluster.lease() * 3 / 2);
    assert_eq!(cluster.read_at(node, block, cluster.state().epoch()), Err(Refusal::NotServing));

    cluster.lose(heartbeats);
    cluster.pause(leader, Thread::ALL);
    let write = cluster.begin_write(guest, block, "tuesday");
    assert!(!cluster.stalls(write));
}

#[test]
fn a_node_whose_drive_hangs_is_reported_gone() {
    let (mut cluster, guest, block) = monday(Sim::new());
    let [sick, ..] = cluster.replicas(block);
    cluster.hang_drive(sick);
    cluster.write(guest, block, "tuesday");
    cluster.wait_until(|cluster| cluster.member(sick).state == MemberState::Away);

    cluster.resume(sick);
    cluster.settle();
}

#[test]
fn an_election_disturbs_no_lease_and_no_guest() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let (leader, began) = (cluster.leader().unwrap(), cluster.age());
    cluster.pause(leader, Thread::ALL);
    while cluster.age() < began + cluster.lease() * 3 {
        let asked = cluster.age();
        cluster.write(guest, block, "tuesday");
        assert!(cluster.age() < asked + MOMENT / 3);
        cluster.run_for(MOMENT);
    }
    assert!(cluster.nodes_but(&[leader]).iter().all(|&node| cluster.member(node).absence.is_none()));
    assert_eq!(cluster.member(leader).state, MemberState::Away);
}

#[test]
fn a_voter_with_an_old_drive_cannot_help_to_undo_what_it_helped_to_commit() {
    let (mut cluster, guest, block) = monday(Sim::new());
    let leader = cluster.leader().unwrap();
    let [forgetful, ignorant] = cluster.nodes_but(&[leader])[..] else { unreachable!() };
    let backup = cluster.back_up(forgetful);
    cluster.write(guest, block, "tuesday");
    cluster.run_for(cluster.lease() * 2);

    let deaf = cluster.intercept(Traffic::Everything, &cluster.everyone(), &[ignorant]);
    cluster.create_disk("ledger");
    cluster.pause(leader, Thread::ALL);
    cluster.stop(cluster.gateway(1), Ending::Kill);
    cluster.stop(cluster.gateway(2), Ending::Kill);
    cluster.restore(forgetful, backup);
    cluster.lose(deaf);
    cluster.launch(forgetful);
    cluster.run_for(minutes(1));
    assert_eq!(cluster.quorum_status(ignorant).leader, None);

    cluster.resume(leader);
    cluster.settle();
    assert!(cluster.control(forgetful).unwrap().view().unwrap().disk_named("ledger").is_some());
}

#[test]
fn voters_that_all_lost_power_wait_for_each_other_or_for_the_operator() {
    let (mut cluster, _, block) = monday(Sim::new());
    let [first, second, missing] = cluster.replicas(block);
    for host in cluster.everyone() {
        cluster.stop(host, Ending::PowerLoss);
    }
    for host in [first, second, cluster.gateway(1)] {
        cluster.launch(host);
    }
    cluster.run_for(minutes(1));
    let quorum_status = cluster.quorum_status(first);
    assert_eq!(quorum_status.leader, None);
    assert!(quorum_status.voters.contains(&(cluster.id(second), VoterState::Waiting)));

    cluster.force_quorum(first);
    cluster.command(Command::PauseRecovery(false));
    // Events are ordered again. A read also needs the third drive, which may have a write that another has lost.
    cluster.start(missing);
    let guest = cluster.open(cluster.gateway(1), block);
    assert_eq!(cluster.read(guest, block), "monday");
}

#[test]
fn a_new_node_becomes_a_voter_although_it_learns_of_its_own_join_from_a_snapshot() {
    let mut cluster = Sim::new().tune(|it| it.consensus.log_entries = 4).start();
    let (others, node) = (cluster.nodes(), cluster.add_node());
    cluster.launch(node);
    cluster.wait_until(|cluster| cluster.control(node).is_some_and(|control| control.view().is_some()));
    let entries = cluster.intercept(Traffic::Events, &others, &[node]);
    cluster.wait_until(|cluster| cluster.state().member(cluster.id(node)).is_some());
    for weight in 101..120 {
        cluster.command(Command::SetWeight { node: cluster.id(others[0]), weight });
        cluster.wait_until(|cluster| cluster.member(others[0]).weight == weight);
    }
    cluster.lose(entries);

    let votes = cluster.comes_within(cluster.lease() * 4, |cluster| cluster.voters().contains(&node));
    assert!(votes, "the node never counts as recovered");
}
