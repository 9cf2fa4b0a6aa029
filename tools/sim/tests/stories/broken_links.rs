//! Links that pass heartbeats and no data (culprit rule).

use paddock_health::Code;
use paddock_membership::{Command, Reach};
use paddock_sim::story::{Cluster, Ending, HostId, Interception, Sim, Traffic};

use crate::layers::take_snapshot;
use crate::{begin_move, is_verified, minutes, monday, seven_nodes};

/// Drops all requests and replies between the two sides.
fn cut(cluster: &mut Cluster, one: &[HostId], other: &[HostId]) -> Vec<Interception> {
    let flows =
        [Traffic::Io, Traffic::Resyncs].into_iter().flat_map(|it| [(it, one, other), (it, other, one)]);
    flows.map(|(traffic, from, to)| cluster.intercept(traffic, from, to)).collect()
}

fn cut_off(cluster: &mut Cluster, host: HostId) -> Vec<Interception> {
    let others = Vec::from_iter(cluster.everyone().into_iter().filter(|&it| it != host));
    cut(cluster, &[host], &others)
}

fn blamed(cluster: &mut Cluster, through: HostId) -> Vec<String> {
    let exceptions = cluster.health(through).exceptions.into_iter();
    exceptions.filter(|it| it.code == Code::LinksBroken).flat_map(|it| it.names).collect()
}

#[test]
fn a_node_that_passes_no_data_is_named_alone_even_among_more_than_a_sample_and_keeps_its_seats() {
    for sim in [Sim::new(), seven_nodes().nodes(20).zones(4)] {
        let (mut cluster, _, block) = monday(sim);
        let replicas @ [culprit, sound, _] = cluster.replicas(block);
        cluster.command(Command::SetGrace(cluster.lease() * 4));
        let cuts = cut_off(&mut cluster, culprit);

        cluster.run_for(cluster.lease() * 3);
        assert_eq!(blamed(&mut cluster, sound), [cluster.member(culprit).name.clone()]);
        cluster.run_for(cluster.lease() * 8);
        assert!(cluster.replicas(block) == replicas && is_verified(&cluster, culprit, block));

        cuts.into_iter().for_each(|it| cluster.lose(it));
        cluster.run_for(cluster.lease() * 3);
        assert_eq!((blamed(&mut cluster, sound), cluster.member(culprit).reach), (vec![], Reach::Whole));
    }
}

#[test]
fn another_host_reads_a_snapshot_whichever_replica_passes_no_data() {
    for nth in 0..3 {
        let (mut cluster, guest, block) = monday(seven_nodes());
        let replicas = cluster.replicas(block);
        let cuts = cut_off(&mut cluster, replicas[nth]);
        cluster.write(guest, block, "tuesday");

        take_snapshot(&mut cluster, block, "night");
        assert!(
            cluster.comes_within(minutes(1), |cluster| cluster.disk(block).history.reconciliation.is_none())
        );
        let clone = cluster.clone_disk(block, "night", "web-2");
        let reader = cluster.open(cluster.gateway(2), clone);
        assert_eq!(cluster.read(reader, clone), "tuesday");

        cuts.into_iter().for_each(|it| cluster.lose(it));
        cluster.wait_until(|cluster| is_verified(cluster, replicas[nth], block));
        assert_eq!(cluster.replicas(block), replicas);
    }
}

#[test]
fn a_move_into_a_node_that_passes_no_data_holds_up_no_snapshot() {
    let (mut cluster, _, block) = monday(seven_nodes());
    let moving = begin_move(&mut cluster, block);
    cut_off(&mut cluster, moving.incoming_replica);

    take_snapshot(&mut cluster, block, "night");

    assert!(cluster.comes_within(minutes(1), |cluster| cluster.disk(block).history.reconciliation.is_none()));
}

#[test]
fn a_gateway_s_word_changes_no_state_and_holds_up_a_wait_only_for_the_grace_period() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let ([accused, sound, _], epoch) = (cluster.replicas(block), cluster.state().epoch());
    cut(&mut cluster, &[guest.gateway], &[accused]);

    cluster.run_for(minutes(1));

    assert_eq!(blamed(&mut cluster, sound), ["g1", &cluster.member(accused).name]);
    assert_eq!(cluster.state().epoch(), epoch);
    let grace = cluster.state().settings().grace;
    let is_settled = [grace / 2, grace].map(|it| cluster.health_after_waiting(sound, it).is_settled(it));
    assert_eq!(is_settled, [false, true]);
}

#[test]
fn no_link_is_blamed_for_a_reboot() {
    for ending in [Ending::Goodbye, Ending::Kill, Ending::PowerLoss] {
        let (mut cluster, ..) = monday(seven_nodes());
        let leader = cluster.leader().unwrap();
        let node = cluster.nodes_but(&[leader])[0];
        cluster.stop(node, ending);
        for eighth in 0..64 {
            if eighth == 32 {
                cluster.launch(node);
            }
            cluster.run_for(cluster.lease() / 8);
            assert!(blamed(&mut cluster, leader).is_empty(), "{ending:?}");
        }
    }
}
