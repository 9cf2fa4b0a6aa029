//! What replicas do between the start of an epoch and the moment at which they hear of it.

use paddock_known_issue::expect_failure;
use paddock_membership::Command;
use paddock_sim::story::{Block, Cluster, Ending, HostId, Sim, Traffic};

use crate::{monday, seven_nodes};

#[test]
fn replicas_that_have_not_heard_of_the_newest_epoch_still_acknowledge_a_write() {
    expect_failure("acknowledged under a superseded epoch", || {
        let (mut cluster, guest, block) = monday(seven_nodes());
        let mut behind = cluster.replicas(block).to_vec();
        behind.retain(|&node| Some(node) != cluster.leader());
        behind.truncate(2);
        let (epoch, others) = (cluster.state().epoch(), cluster.nodes_but(&behind));
        // Their heartbeats go on, so nothing tells the voters beforehand that these two will miss the epoch.
        cluster.intercept(Traffic::Events, &cluster.everyone(), &[behind[0], behind[1], guest.gateway]);
        cluster.intercept(Traffic::Io, &[guest.gateway], &others);
        cluster.command(Command::SetWeight { node: cluster.id(others[0]), weight: 7 });
        cluster.wait_until(|cluster| cluster.state().epoch() > epoch);

        let write = cluster.begin_write(guest, block, "tuesday");
        assert!(cluster.stalls(write), "the write was acknowledged under a superseded epoch");
    });
}

#[test]
fn an_epoch_is_retired_only_once_a_node_that_is_cut_off_in_it_has_lost_its_lease() {
    let (mut cluster, ..) = monday(seven_nodes());
    cluster.run_for(cluster.lease());
    let leader = cluster.leader().unwrap();
    let (epoch, cut_off) = (cluster.state().epoch(), cluster.nodes_but(&[leader])[0]);
    let retired = |cluster: &mut Cluster| {
        let reports = cluster.reports(leader);
        cluster.state().retired_epoch(&reports)
    };
    for traffic in [Traffic::Events, Traffic::Heartbeats] {
        cluster.intercept(traffic, &cluster.everyone(), &[cut_off]);
        cluster.intercept(traffic, &[cut_off], &cluster.everyone());
    }
    cluster.command(Command::SetWeight { node: cluster.id(leader), weight: 7 });
    cluster.run_for(cluster.lease() / 2);
    assert!(cluster.state().epoch() > epoch);
    assert_eq!(retired(&mut cluster).next(), epoch);

    cluster.wait_until(|cluster| !cluster.member(cut_off).state.is_present());
    assert!(retired(&mut cluster) >= epoch);
}

/// A node that is no replica of the block, and is neither the leader nor in the zone of `other`.
fn bystander(cluster: &Cluster, block: Block, other: HostId) -> HostId {
    let mut nodes = cluster.nodes_but(&cluster.replicas(block)).into_iter();
    let is_apart = |node| cluster.member(node).zone != cluster.member(other).zone;
    nodes.find(|&node| Some(node) != cluster.leader() && is_apart(node)).unwrap()
}

/// A leader that held each epoch back until the silent nodes had lost their leases would fail this.
#[test]
fn a_write_that_needs_a_rejoin_does_not_wait_for_silent_nodes_to_be_reported_gone() {
    let (mut cluster, guest, block) = monday(Sim::new().nodes(9));
    // Any two nodes of different zones share a slot of this disk.
    cluster.create_disk_of("large", 1 << 30);
    cluster.settle();
    let mut replicas = cluster.replicas(block).to_vec();
    replicas.retain(|&node| Some(node) != cluster.leader());
    let (rebooting, dying) = (replicas[0], replicas[1]);
    cluster.stop(rebooting, Ending::Goodbye);
    cluster.run_for(cluster.lease() * 2);
    cluster.stop_all(&[dying, bystander(&cluster, block, dying)], Ending::PowerLoss);

    let began = cluster.age();
    cluster.launch(rebooting);
    cluster.write(guest, block, "tuesday");
    let waited = cluster.age() - began;
    assert!(waited < cluster.lease() / 2, "the write waited for {waited:?}");
}
