//! An old epoch is served for at most a lease, and what that costs when the voters die (epoch-barrier rule).

use std::time::Duration;

use paddock_known_issue::expect_failure;
use paddock_sim::story::{Block, Cluster, Ending, Guest, HostId, Interception, Sim, Thread, Traffic};
use paddock_types::Epoch;

use crate::grantors::{await_barrier, keep_serving, monday_apart_from_the_voters, with_four_voters};

fn monday() -> (Cluster, Guest, Block) {
    monday_apart_from_the_voters(with_four_voters(12))
}

fn has_left(cluster: &Cluster, host: HostId, epoch: Epoch) -> bool {
    cluster.control(host).unwrap().view().unwrap().epoch() > epoch
}

fn all_but_the_voters(cluster: &Cluster) -> Vec<HostId> {
    Vec::from_iter(cluster.everyone().into_iter().filter(|it| !cluster.voters().contains(it)))
}

/// Begins an epoch that only the voters get.
fn begin_an_epoch_among_the_voters(cluster: &mut Cluster) -> Interception {
    let (voters, others, leader) = (cluster.voters(), all_but_the_voters(cluster), cluster.leader().unwrap());
    let (before, epoch) = (cluster.state().position(), cluster.state().epoch());
    cluster.ask_for_epoch();
    await_barrier(cluster, before, &[leader]);
    let confirmations = cluster.intercept(Traffic::Heartbeats, &others, &voters);
    await_barrier(cluster, before, &cluster.nodes());
    cluster.run_for(cluster.lease() / 50);
    let log = cluster.intercept(Traffic::Events, &voters, &others);
    cluster.release_in_order(confirmations);
    cluster.wait_until(|cluster| cluster.state().epoch() > epoch);
    log
}

fn assert_no_write_a_lease_into_the_cut(sim: Sim) {
    let (mut cluster, guest, block) = monday_apart_from_the_voters(sim);
    let (voters, others, epoch) = (cluster.voters(), all_but_the_voters(&cluster), cluster.state().epoch());
    begin_an_epoch_among_the_voters(&mut cluster);
    cluster.intercept(Traffic::Everything, &voters, &others);
    cluster.intercept(Traffic::Everything, &others, &voters);

    cluster.run_for(cluster.lease());
    let write = cluster.begin_write(guest, block, "tuesday");
    assert!(!others.iter().any(|&it| has_left(&cluster, it, epoch)));
    assert!(cluster.stalls(write), "the write was acknowledged under an epoch that had ended a lease before");
}

#[test]
fn replicas_that_are_cut_off_with_most_grantors_serve_the_last_epoch_for_at_most_a_lease() {
    assert_no_write_a_lease_into_the_cut(with_four_voters(12));
}

#[test]
fn the_last_epoch_is_served_for_at_most_a_lease_while_an_upgrade_is_not_complete() {
    expect_failure("had ended a lease before", || {
        assert_no_write_a_lease_into_the_cut(with_four_voters(12).in_format_4());
    });
}

/// Has `harm` strike so long after an epoch was asked for. Returns whether the guest is still served two leases later.
/// If it is not, it must be once the voters are back.
fn outlasts(delay: Duration, harm: impl Fn(&mut Cluster)) -> bool {
    let (mut cluster, guest, block) = monday();
    let voters = cluster.voters();
    cluster.ask_for_epoch();
    cluster.run_for(delay);
    harm(&mut cluster);
    cluster.run_for(cluster.lease() * 2);
    let write = cluster.begin_write(guest, block, "tuesday");
    let is_served = !cluster.stalls(write);
    if !is_served {
        voters.iter().for_each(|&node| cluster.launch(node));
        assert_eq!(cluster.finish(write), Ok(""));
    }
    is_served
}

/// How long it takes from the command to the epoch's arrival at every node.
fn time_of_an_epoch() -> Duration {
    let (mut cluster, ..) = monday();
    let (began, epoch) = (cluster.age(), cluster.state().epoch());
    cluster.ask_for_epoch();
    cluster.wait_until(|cluster| cluster.nodes().iter().all(|&it| has_left(cluster, it, epoch)));
    cluster.age() - began
}

#[test]
fn a_guest_outlasts_the_voters_unless_they_die_in_the_last_step_of_an_epoch() {
    let whole = time_of_an_epoch();
    let kill_all = |cluster: &mut Cluster| cluster.stop_all(&cluster.voters(), Ending::PowerLoss);
    let stalls = Vec::from_iter((0..=20).filter(|&step| !outlasts(whole * step / 20, kill_all)));
    println!("of 20 steps in {whole:?}, these stall: {stalls:?}");
    assert!(stalls.len() <= 2 && stalls.iter().all(|step| (15..20).contains(step)), "{stalls:?}");
}

#[test]
fn a_guest_outlasts_voters_that_die_with_an_epoch_that_no_other_node_has() {
    let (mut cluster, guest, block) = monday();
    begin_an_epoch_among_the_voters(&mut cluster);
    cluster.stop_all(&cluster.voters(), Ending::PowerLoss);
    cluster.run_for(cluster.lease() * 2);
    let write = cluster.begin_write(guest, block, "tuesday");
    expect_failure("the guest waits for the voters", || {
        assert!(!cluster.stalls(write), "the guest waits for the voters");
    });
}

#[test]
fn a_forced_quorum_ends_the_pledges_that_destroyed_voters_have_left() {
    let (mut cluster, guest, block) = monday();
    let (voters, replicas) = (cluster.voters(), cluster.replicas(block));
    let known = cluster.control(replicas[0]).unwrap().view().unwrap().position();
    let log = begin_an_epoch_among_the_voters(&mut cluster);
    cluster.stop_all(&voters, Ending::PowerLoss);
    cluster.lose(log);
    cluster.run_for(cluster.lease() * 2);
    let read = cluster.begin_read(guest, block);
    assert!(cluster.stalls(read));
    cluster.stop(guest.gateway, Ending::Kill);

    cluster.allow_undoing_after(known);
    voters.iter().for_each(|&node| cluster.lose_log(node));
    voters.iter().for_each(|&node| cluster.launch(node));
    cluster.run_for(cluster.lease() * 2);
    cluster.force_quorum(voters[0]);
    cluster.wait_until(|cluster| voters.iter().all(|&it| cluster.takes_requests(it)));
    let next = cluster.create_disk("next");
    let guest = cluster.open(cluster.gateway(2), next);
    keep_serving(&mut cluster, guest, next, 2);
}

/// The first two are a quorum of some slot, so the epoch that gives them stand-ins waits for their leases.
#[test]
fn a_guest_outlasts_voters_that_die_one_after_another() {
    for gap_in_percent in [5, 15, 30, 60, 110] {
        let (mut cluster, guest, block) = monday();
        cluster.create_disk_of("large", 1 << 30);
        cluster.settle();
        let mut voters = cluster.voters();
        voters.sort_by_key(|&it| Some(it) == cluster.leader());
        for voter in voters {
            cluster.stop(voter, Ending::PowerLoss);
            cluster.run_for(cluster.lease() * gap_in_percent / 100);
        }
        keep_serving(&mut cluster, guest, block, 3);
    }
}

#[test]
fn a_leader_that_has_lost_the_other_voters_since_its_barrier_asks_for_no_pledges() {
    let (mut cluster, guest, block) = monday();
    let (leader, before, nodes) = (cluster.leader().unwrap(), cluster.state().position(), cluster.nodes());
    cluster.ask_for_epoch();
    await_barrier(&mut cluster, before, &[leader]);
    let confirmations = cluster.intercept(Traffic::Heartbeats, &all_but_the_voters(&cluster), &[leader]);
    await_barrier(&mut cluster, before, &nodes);
    let others = Vec::from_iter(cluster.voters().into_iter().filter(|&it| it != leader));
    cluster.stop_all(&others, Ending::PowerLoss);
    cluster.release_in_order(confirmations);
    keep_serving(&mut cluster, guest, block, 3);
}

#[test]
fn a_leader_that_hangs_at_any_step_of_an_epoch_stalls_no_guest() {
    let whole = time_of_an_epoch();
    for step in 30..=40 {
        let (mut cluster, guest, block) = monday();
        cluster.ask_for_epoch();
        cluster.run_for(whole * step / 40);
        cluster.pause(cluster.leader().unwrap(), Thread::ALL);
        keep_serving(&mut cluster, guest, block, 2);
    }
}

/// The pledges are given, and never reach the leader.
#[test]
fn a_leader_that_gets_too_few_pledges_lets_the_leases_go_on() {
    let whole = time_of_an_epoch();
    for step in 30..=40 {
        let (mut cluster, guest, block) = monday();
        let (leader, others) = (cluster.leader().unwrap(), all_but_the_voters(&cluster));
        cluster.ask_for_epoch();
        cluster.run_for(whole * step / 40);
        cluster.intercept(Traffic::Heartbeats, &others, &[leader]);
        keep_serving(&mut cluster, guest, block, 2);
    }
}
