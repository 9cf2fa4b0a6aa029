//! What replicas do between the start of an epoch and the moment at which they hear of it.

use paddock_known_issue::expect_failure;
use paddock_membership::{Command, Intent};
use paddock_sim::story::{Block, Cluster, Ending, Guest, HostId, Sim, Thread, Traffic};
use paddock_types::{Epoch, NodeId};

use crate::{monday, seven_nodes};

/// Keeps the log from two of the block's replicas and their gateway, and that gateway from all other nodes. Their
/// heartbeats go on, so only a barrier can tell the voters that these two will miss an epoch.
fn cut_off_a_quorum(cluster: &mut Cluster, guest: Guest, block: Block) {
    let behind = two_replicas(cluster, block);
    cluster.intercept(Traffic::Events, &cluster.everyone(), &[behind[0], behind[1], guest.gateway]);
    cluster.intercept(Traffic::Io, &[guest.gateway], &cluster.nodes_but(&behind));
}

/// Neither is the leader.
fn two_replicas(cluster: &Cluster, block: Block) -> [HostId; 2] {
    let mut replicas = cluster.replicas(block).to_vec();
    replicas.retain(|&node| Some(node) != cluster.leader());
    [replicas[0], replicas[1]]
}

fn assert_no_write_once_the_epoch_ends(cluster: &mut Cluster, guest: Guest, block: Block, epoch: Epoch) {
    cluster.wait_until(|cluster| cluster.state().epoch() > epoch);
    let write = cluster.begin_write(guest, block, "tuesday");
    assert!(cluster.stalls(write), "the write was acknowledged under a superseded epoch");
}

/// The leader paces the first of these commands, and not the second.
#[test]
fn replicas_that_have_not_heard_of_the_newest_epoch_acknowledge_no_write() {
    let commands: [fn(NodeId) -> Command; 2] = [
        |node| Command::SetWeight { node, weight: 7 },
        |node| Command::SetIntent { node, intent: Intent::Drain },
    ];
    for command in commands {
        let (mut cluster, guest, block) = monday(seven_nodes());
        let epoch = cluster.state().epoch();
        cut_off_a_quorum(&mut cluster, guest, block);
        cluster.command(command(cluster.id(cluster.nodes_but(&cluster.replicas(block))[0])));
        assert_no_write_once_the_epoch_ends(&mut cluster, guest, block, epoch);
    }
}

/// Asks for an epoch, and returns as soon as the nodes have installed its barrier.
fn reach_a_barrier(cluster: &mut Cluster, nodes: &[HostId]) {
    cluster.run_for(cluster.lease() * 2);
    let before = cluster.state().position();
    cluster.ask_for_epoch();
    let has_barrier =
        |cluster: &Cluster, node| cluster.control(node).unwrap().view().unwrap().position() > before;
    cluster.wait_until(|cluster| nodes.iter().all(|&node| has_barrier(cluster, node)));
}

#[test]
fn replicas_that_are_cut_off_between_a_barrier_and_its_epoch_acknowledge_no_write() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let (epoch, behind) = (cluster.state().epoch(), two_replicas(&cluster, block));
    reach_a_barrier(&mut cluster, &behind);
    cut_off_a_quorum(&mut cluster, guest, block);
    expect_failure("acknowledged under a superseded epoch", || {
        assert_no_write_once_the_epoch_ends(&mut cluster, guest, block, epoch);
    });
}

#[test]
fn replicas_that_are_cut_off_while_a_second_barrier_waits_for_others_acknowledge_no_write() {
    let (mut cluster, guest, block) = monday(Sim::new().nodes(18));
    cluster.create_disk_of("large", 1 << 40);
    cluster.settle();
    let mut others = cluster.nodes_but(&[cluster.voters(), cluster.replicas(block).to_vec()].concat());
    others.sort_by_key(|&node| cluster.member(node).zone.clone());
    let [first, second] = [0, 1].map(|nth| [others[nth], others[others.len() - 1 - nth]]);
    let epoch = cluster.state().epoch();
    cluster.intercept(Traffic::Events, &cluster.everyone(), &first);
    cluster.ask_for_epoch();
    cluster.run_for(cluster.lease() / 2);
    cluster.intercept(Traffic::Events, &cluster.everyone(), &second);
    cluster.run_for(cluster.lease() * 5 / 4);
    assert_eq!(cluster.state().epoch(), epoch);

    cut_off_a_quorum(&mut cluster, guest, block);
    assert_no_write_once_the_epoch_ends(&mut cluster, guest, block, epoch);
}

/// Nodes that stopped serving as they confirm a barrier would fail this.
#[test]
fn a_leader_that_hangs_between_a_barrier_and_its_epoch_stalls_no_guest() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let (epoch, replicas) = (cluster.state().epoch(), two_replicas(&cluster, block));
    reach_a_barrier(&mut cluster, &replicas);
    cluster.pause(cluster.leader().unwrap(), &[Thread::Control, Thread::Liveness, Thread::Data]);
    cluster.run_for(cluster.lease() / 500);
    let write = cluster.begin_write(guest, block, "tuesday");
    assert!(cluster.comes_within(cluster.lease() / 100, |cluster| cluster.has_ended(write)));
    assert_eq!(cluster.state().epoch(), epoch);
}

#[test]
fn a_zone_that_has_just_died_holds_up_no_epoch() {
    let (mut cluster, ..) = monday(Sim::new().nodes(9));
    cluster.create_disk_of("large", 1 << 30);
    cluster.settle();
    let zone_of = |node| cluster.member(node).zone.clone();
    let zone = cluster.nodes().into_iter().map(zone_of).find(|it| *it != zone_of(cluster.leader().unwrap()));
    let dead = Vec::from_iter(cluster.nodes().into_iter().filter(|&node| Some(zone_of(node)) == zone));
    cluster.stop_all(&dead, Ending::PowerLoss);

    let epoch = cluster.state().epoch();
    cluster.ask_for_epoch();
    assert!(cluster.comes_within(cluster.lease() / 16, |cluster| cluster.state().epoch() > epoch));
}

#[test]
fn a_node_that_is_heard_again_while_its_departure_waits_at_a_barrier_is_not_reported_gone() {
    let (mut cluster, guest, block) = monday(Sim::new().nodes(9));
    cluster.run_for(cluster.lease() * 2);
    let silent = bystander(&cluster, block, cluster.replicas(block)[0]);
    let heartbeats = cluster.intercept(Traffic::Heartbeats, &[silent], &cluster.everyone());
    cluster.run_for(cluster.lease() * 3 / 4);
    cut_off_a_quorum(&mut cluster, guest, block);
    cluster.run_for(cluster.lease() * 3 / 4);
    cluster.lose(heartbeats);
    assert!(!cluster.comes_within(cluster.lease() * 2, |cluster| !cluster.member(silent).state.is_present()));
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

#[test]
fn a_write_that_needs_a_rejoin_does_not_wait_for_a_silent_zone_to_be_reported_gone() {
    let zone = |cluster: &Cluster, _, dying| {
        let nodes = cluster.nodes_but(&[cluster.leader().unwrap()]).into_iter();
        nodes.filter(|&node| cluster.member(node).zone == cluster.member(dying).zone).collect()
    };
    let leases = leases_until_a_write_that_needs_a_rejoin(zone);
    assert!(leases < 0.5, "the write waited for {leases} leases");
}

/// For all that the leader knows, those two are serving another gateway.
#[test]
fn a_write_that_needs_a_rejoin_waits_only_for_the_leases_of_a_silent_quorum() {
    let quorum = |cluster: &Cluster, block, dying| vec![dying, bystander(cluster, block, dying)];
    let leases = leases_until_a_write_that_needs_a_rejoin(quorum);
    assert!(leases < 1.25, "the write waited for {leases} leases");
}

/// One replica returns just as the `victims` die, among which is another.
fn leases_until_a_write_that_needs_a_rejoin(victims: fn(&Cluster, Block, HostId) -> Vec<HostId>) -> f64 {
    let (mut cluster, guest, block) = monday(Sim::new().nodes(9));
    // Any two nodes of different zones share a slot of this disk.
    cluster.create_disk_of("large", 1 << 30);
    cluster.settle();
    let mut replicas = cluster.replicas(block).to_vec();
    replicas.retain(|&node| Some(node) != cluster.leader());
    let (rebooting, dying) = (replicas[0], replicas[1]);
    cluster.stop(rebooting, Ending::Goodbye);
    cluster.run_for(cluster.lease() * 2);
    cluster.stop_all(&victims(&cluster, block, dying), Ending::PowerLoss);

    let began = cluster.age();
    cluster.launch(rebooting);
    cluster.write(guest, block, "tuesday");
    (cluster.age() - began).div_duration_f64(cluster.lease())
}
