//! Links that pass heartbeats and no data (culprit rule).

use paddock_health::{Code, reason_not_to_stop};
use paddock_known_issue::expect_failure;
use paddock_membership::{Command, MemberState, Reach};
use paddock_sim::story::{Block, Cluster, Ending, HostId, Interception, Sim, Thread, Traffic};

use crate::layers::take_snapshot;
use crate::levelling::await_levelling;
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
    let [early, late] = [grace / 2, grace].map(|it| cluster.health_after_waiting(sound, it));
    assert!(!early.is_settled(grace / 2) && early.cut_off_gateways.is_empty());
    assert_eq!((late.slots.degraded, late.cut_off_gateways), (0, vec!["g1".into()]));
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

#[test]
fn no_wait_is_so_long_that_a_wave_may_rely_on_a_gateway_s_broken_link() {
    for writes in [false, true] {
        let (mut cluster, guest, block) = monday(Sim::new().grace(minutes(1)));
        let [unreached, sound, _] = cluster.replicas(block);
        cut(&mut cluster, &[guest.gateway], &[unreached]);
        if writes {
            cluster.write(guest, block, "tuesday");
        }
        cluster.run_for(minutes(2));

        let reports = cluster.reports(sound);
        let is_refused = [sound, unreached].map(|node| {
            reason_not_to_stop(cluster.state(), &reports, &[cluster.id(node)], cluster.lease(), minutes(2))
                .is_some()
        });
        assert_eq!(is_refused, [true, false], "writes: {writes}");
    }
}

#[test]
fn no_wait_succeeds_beside_a_gateway_that_is_cut_off_from_a_replica() {
    let (mut cluster, guest, block) = monday(Sim::new().grace(minutes(1)));
    let [unreached, sound, _] = cluster.replicas(block);
    cut(&mut cluster, &[guest.gateway], &[unreached]);
    cluster.run_for(minutes(2));

    let is_settled = cluster.health_after_waiting(sound, minutes(2)).is_settled(minutes(2));
    assert!(!is_settled, "the wait succeeds");
}

#[test]
fn an_idle_guest_s_broken_link_is_named_whichever_of_many_nodes_it_leads_to() {
    let (mut cluster, guest, block) = monday(Sim::new().nodes(30).zones(3));
    let replicas = cluster.replicas(block);
    for node in replicas {
        let cuts = cut(&mut cluster, &[guest.gateway], &[node]);
        cluster.run_for(cluster.lease() * 4);
        assert_eq!(blamed(&mut cluster, node), ["g1", &cluster.member(node).name]);
        for it in cuts {
            cluster.lose(it);
        }
    }
}

#[test]
fn a_broken_link_between_any_two_of_many_nodes_is_named() {
    let mut cluster = Sim::new().nodes(30).zones(3).start();
    let nodes = cluster.nodes();
    for pair in nodes.chunks(2) {
        cut(&mut cluster, &pair[..1], &pair[1..]);
    }
    cluster.run_for(minutes(1));

    let named = blamed(&mut cluster, nodes[0]).len();
    assert_eq!(named, nodes.len(), "a link is missed");
}

#[test]
fn a_fill_behind_a_silent_link_makes_way_for_another_drive_s() {
    let (mut cluster, guest, block) = monday(seven_nodes().without_spares());
    let [returning, wiped, source] = cluster.replicas(block);
    cluster.stop(returning, Ending::Goodbye);
    await_levelling(&mut cluster, block);
    cut(&mut cluster, &[returning], &[source]);
    cluster.start(returning);
    cluster.wait_until(|cluster| cluster.incoming_replica(block) == Some(returning));

    cluster.wipe(wiped);
    cluster.start(wiped);

    let read = cluster.begin_read(guest, block);
    assert!(cluster.comes_within(minutes(1), |cluster| cluster.has_ended(read)));
    assert_eq!(cluster.finish(read), Ok("monday"));
    cluster.wait_until(|cluster| is_verified(cluster, returning, block));
}

#[test]
fn a_node_that_only_gateways_reach_still_counts_as_a_replica_after_a_snapshot() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [isolated, second, _] = cluster.replicas(block);
    let others = cluster.nodes_but(&[isolated]);
    cut(&mut cluster, &[isolated], &others);
    take_snapshot(&mut cluster, block, "night");
    cluster.run_for(minutes(1));

    cluster.stop(second, Ending::Goodbye);
    let write = cluster.begin_write(guest, block, "tuesday");

    let stalls = cluster.stalls(write);
    expect_failure("the write waits", || assert!(!stalls, "the write waits"));
}

/// A replica of the block has lost its network until it counts as flapping, and cannot catch up.
fn flapping_network() -> (Cluster, HostId, Block) {
    let (mut cluster, _, block) = monday(seven_nodes().grace(minutes(4)));
    let node = cluster.replicas(block).into_iter().find(|&it| Some(it) != cluster.leader()).unwrap();
    let others = cluster.nodes_but(&[node]);
    cluster.intercept(Traffic::Resyncs, &[node], &others);
    while !cluster.drive_record(node).is_flapping() {
        let silence = cluster.intercept(Traffic::Heartbeats, &[node], &others);
        cluster.wait_until(|cluster| cluster.member(node).state == MemberState::Away);
        cluster.lose(silence);
        cluster.wait_until(|cluster| cluster.member(node).state == MemberState::CatchingUp);
    }
    (cluster, node, block)
}

#[test]
fn a_node_whose_network_keeps_failing_during_its_catch_up_keeps_its_slots_for_the_grace_period() {
    let (mut cluster, node, block) = flapping_network();

    let is_moving = |cluster: &Cluster| cluster.incoming_replica(block).is_some_and(|it| it != node);
    assert!(!cluster.comes_within(minutes(1), is_moving), "its slot moves within the grace period");
    assert!(cluster.comes_within(minutes(3), is_moving), "a node that never catches up is not replaced");
}

#[test]
fn such_a_node_keeps_its_slots_for_the_grace_period_under_a_new_leader_too() {
    let (mut cluster, node, block) = flapping_network();
    let leader = cluster.leader().unwrap();
    cluster.pause(leader, &[Thread::Control]);
    cluster.run_for(cluster.lease() / 2);
    cluster.resume(leader);
    cluster.wait_until(|cluster| cluster.leader().is_some_and(|it| it != leader));

    let is_moving = |cluster: &Cluster| cluster.incoming_replica(block).is_some_and(|it| it != node);
    assert!(!cluster.comes_within(minutes(1), is_moving), "its slot moves within the grace period");
    assert!(cluster.comes_within(minutes(4), is_moving), "a node that never catches up is not replaced");
}

#[test]
fn such_a_node_keeps_its_slots_for_as_long_as_no_absence_outlasts_the_grace_period() {
    let (mut cluster, node, block) = flapping_network();
    let moves = cluster.comes_within(minutes(5), |cluster| !cluster.replicas(block).contains(&node));
    expect_failure("its slot moves", || assert!(!moves, "its slot moves"));
}

#[test]
fn a_broken_link_among_many_nodes_is_named_as_soon_as_one_among_few() {
    let mut cluster = Sim::new().nodes(30).zones(3).start();
    let nodes = cluster.nodes();
    for pair in nodes.chunks(2) {
        cut(&mut cluster, &pair[..1], &pair[1..]);
    }
    cluster.run_for(cluster.lease() * 3);

    let named = blamed(&mut cluster, nodes[0]).len();
    assert!(named > 0);
    expect_failure("a link is missed", || assert_eq!(named, nodes.len(), "a link is missed"));
}
