//! Known issues: losses of voters or grantors that stall a guest, although the promises say that it goes on.
//!
//! Each scene is first played without its trigger, so that the stall is known to come from that.

use std::time::Duration;

use paddock_known_issue::expect_failure;
use paddock_membership::Command;
use paddock_sim::story::{Block, Cluster, Ending, Guest, Sim, Thread, Traffic};

use crate::grantors::{monday_apart_from_the_voters, with_four_voters};
use crate::{MOMENT, monday};

/// Whether a write is answered once every lease that nobody renews has ended.
fn is_served(cluster: &mut Cluster, guest: Guest, block: Block) -> bool {
    cluster.run_for(cluster.lease() * 2);
    let write = cluster.begin_write(guest, block, "tuesday");
    !cluster.stalls(write)
}

#[track_caller]
fn expect_a_stall(is_served_with_trigger: impl Fn(bool) -> bool) {
    assert!(is_served_with_trigger(false), "the scene stalls without its trigger");
    let is_served = is_served_with_trigger(true);
    expect_failure("the guest waits", || assert!(is_served, "the guest waits"));
}

fn snapshot_of(block: Block) -> Command {
    Command::Snapshot { disk: block.disk, name: "daily".into() }
}

#[test]
fn a_guest_outlasts_voters_whose_heartbeats_have_named_an_entry_that_dies_with_them() {
    expect_a_stall(|has_entry| {
        let (mut cluster, guest, block) = monday_apart_from_the_voters(with_four_voters(12));
        let voters = cluster.voters();
        let others = Vec::from_iter(cluster.everyone().into_iter().filter(|it| !voters.contains(it)));
        cluster.intercept(Traffic::Events, &voters, &others);
        if has_entry {
            cluster.command(Command::SetTrash(Duration::from_secs(7)));
        }
        cluster.run_for(cluster.lease() / 2);
        cluster.stop_all(&voters, Ending::PowerLoss);
        is_served(&mut cluster, guest, block)
    });
}

#[test]
fn a_guest_outlasts_voters_that_die_with_a_snapshot_that_only_its_gateway_knows() {
    expect_a_stall(|has_snapshot| {
        let (mut cluster, guest, block) = monday_apart_from_the_voters(with_four_voters(12));
        let (voters, others) = (cluster.voters(), cluster.nodes_but(&cluster.voters()));
        // So the gateway comes to follow a voter.
        let detour = cluster.intercept(Traffic::Events, &others, &[guest.gateway]);
        cluster.intercept(Traffic::Everything, &voters, &others);
        if has_snapshot {
            cluster.command(snapshot_of(block));
            cluster.wait_until(|cluster| cluster.disk(block).history.snapshot_named("daily").is_some());
        }
        cluster.run_for(MOMENT);
        let known = cluster.control(guest.gateway).unwrap().view().unwrap();
        assert_eq!(known.disk(block.disk).unwrap().history.snapshot_named("daily").is_some(), has_snapshot);
        cluster.stop_all(&voters, Ending::PowerLoss);
        cluster.lose(detour);
        let is_served = is_served(&mut cluster, guest, block);
        assert!(cluster.replicas(block).iter().all(|&it| cluster.takes_requests(it)), "a lease has ended");
        is_served
    });
}

#[test]
fn a_guest_outlasts_voters_that_die_between_the_request_for_its_snapshot_and_the_seal() {
    expect_a_stall(|has_request| {
        let (mut cluster, guest, block) = monday_apart_from_the_voters(with_four_voters(12));
        cluster.pause(guest.gateway, Thread::ALL);
        if has_request {
            cluster.command(snapshot_of(block));
            cluster.wait_until(|cluster| cluster.disk(block).history.pending.is_some());
        }
        cluster.run_for(MOMENT / 3);
        cluster.stop_all(&cluster.voters(), Ending::PowerLoss);
        cluster.resume(guest.gateway);
        let is_served = is_served(&mut cluster, guest, block);
        assert!(cluster.replicas(block).iter().all(|&it| cluster.takes_requests(it)), "a lease has ended");
        is_served
    });
}

#[test]
fn a_guest_of_six_nodes_goes_on_while_the_voters_have_lost_each_other() {
    expect_a_stall(|is_cut| {
        let (mut cluster, guest, block) = monday(Sim::new().nodes(6));
        if is_cut {
            cluster.intercept(Traffic::Everything, &cluster.voters(), &cluster.voters());
        }
        is_served(&mut cluster, guest, block)
    });
}

/// Ten nodes in zones of two. The trigger joins two of those zones into the one that dies.
#[test]
fn a_guest_outlasts_a_zone_of_four_in_ten_and_one_more_host_once_stand_ins_cover_the_zone() {
    expect_a_stall(|is_large| {
        let (mut cluster, guest, block) = monday(Sim::new().nodes(10).zones(5));
        let zone_of = |cluster: &Cluster, node| cluster.member(node).zone.clone();
        let nodes_in = |cluster: &Cluster, zone: &str| {
            Vec::from_iter(cluster.nodes().into_iter().filter(|&it| zone_of(cluster, it) == zone))
        };
        let used = cluster.replicas(block).map(|it| zone_of(&cluster, it));
        if is_large {
            let mut zones = cluster.nodes().into_iter().map(|it| zone_of(&cluster, it));
            let unused = zones.find(|it| !used.contains(it)).unwrap();
            for node in nodes_in(&cluster, &unused) {
                cluster.command(Command::SetZone { node: cluster.id(node), zone: used[0].clone() });
            }
            cluster.wait_until(|cluster| nodes_in(cluster, &unused).is_empty());
        }
        cluster.settle();
        cluster.run_for(cluster.lease() * 2);

        let zone = nodes_in(&cluster, &used[0]);
        cluster.stop_all(&zone, Ending::PowerLoss);
        cluster.wait_until(|cluster| cluster.slot(block).stand_in().is_some());
        cluster.run_for(MOMENT / 3);
        let stand_in = cluster.host_with(cluster.slot(block).stand_in().unwrap());
        let spared = [&zone[..], &cluster.replicas(block), &[stand_in]].concat();
        cluster.stop(cluster.nodes_but(&spared)[0], Ending::PowerLoss);
        is_served(&mut cluster, guest, block)
    });
}
