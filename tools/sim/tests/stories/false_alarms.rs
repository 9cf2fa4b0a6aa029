//! Nodes in several zones are cut off from the grantors, while gateways still reach them (lease rule).

use std::time::Duration;

use paddock_known_issue::expect_failure;
use paddock_membership::Event;
use paddock_sim::story::{Block, Cluster, Guest, HostId, Interception, Sim, Traffic};

const CUTS: [Duration; 2] = [Duration::from_secs(9), Duration::from_secs(60)];

/// Four nodes that neither vote nor grant, and a guest whose block is on two of them or three, and says "monday".
fn monday_on_plain_nodes(sim: Sim) -> (Cluster, Guest, Block, Vec<HostId>) {
    let sim = sim.nodes(14);
    let mut cluster = sim.tune(|it| (it.consensus.most_voters, it.consensus.most_grantors) = (4, 6)).start();
    cluster.wait_until(|cluster| cluster.grantors().len() == 6);
    let mut plain = cluster.nodes_but(&[cluster.voters(), cluster.grantors()].concat());
    let block = loop {
        let block = cluster.create_disk(&format!("web-{}", cluster.state().disks().count()));
        if cluster.replicas(block).iter().filter(|it| plain.contains(it)).count() >= 2 {
            break block;
        }
    };
    plain.sort_by_key(|it| !cluster.replicas(block).contains(it));
    plain.truncate(4);
    cluster.create_disk_of("large", 1 << 30);
    let guest = cluster.open(cluster.gateway(1), block);
    cluster.write(guest, block, "monday");
    cluster.settle();
    cluster.run_for(cluster.lease() * 2);
    (cluster, guest, block, plain)
}

/// Nothing passes between the two sides, by any route.
fn isolate(cluster: &mut Cluster, one: &[HostId], other: &[HostId]) -> [Interception; 2] {
    [(one, other), (other, one)].map(|(from, to)| cluster.intercept(Traffic::Everything, from, to))
}

#[test]
fn a_guest_goes_on_as_soon_as_a_cut_from_all_other_nodes_has_healed() {
    for (paced_as, span) in [0, 1000].into_iter().flat_map(|paced_as| CUTS.map(|span| (paced_as, span))) {
        let (mut cluster, guest, block, victims) = monday_on_plain_nodes(Sim::new().paced_as(paced_as));
        let others = cluster.nodes_but(&victims);
        let cut = isolate(&mut cluster, &victims, &others);
        cluster.run_for(cluster.lease());
        let read = cluster.begin_read(guest, block);
        cluster.run_for(span - cluster.lease());
        assert!(!cluster.has_ended(read));

        cut.into_iter().for_each(|it| cluster.lose(it));
        let healed = cluster.age();
        assert_eq!(cluster.finish(read), Ok("monday"));
        cluster.write(guest, block, "tuesday");
        let waited = cluster.age() - healed;
        assert!(waited < Duration::from_millis(200), "{waited:?} after {span:?}, paced as {paced_as}");
    }
}

#[test]
fn a_stalled_slot_s_replicas_join_the_epoch_that_was_announced_for_an_earlier_arrival() {
    let sim = Sim::new().tune(|it| it.consensus.many_moves = 1);
    let (mut cluster, _, block, victims) = monday_on_plain_nodes(sim);
    let (others, leader) = (cluster.nodes_but(&victims), cluster.leader().unwrap());
    let [late, early] = [&victims[..2], &victims[2..]].map(|it| isolate(&mut cluster, it, &others));
    cluster.run_for(CUTS[0]);
    assert!(cluster.state().is_stalled(cluster.slot_id(block)));

    let (before, epoch) = (cluster.state().position(), cluster.state().epoch());
    let confirmations = cluster.intercept(Traffic::Heartbeats, &others, &[leader]);
    early.into_iter().for_each(|it| cluster.lose(it));
    cluster.wait_until(|cluster| {
        let entries = cluster.control(leader).unwrap().view().unwrap().entries_after(before);
        entries.iter().flat_map(|it| &it.proposals).any(|it| matches!(it.event, Event::Rehearsal(_)))
    });
    late.into_iter().for_each(|it| cluster.lose(it));
    cluster.run_for(Duration::from_millis(60));
    cluster.release_in_order(confirmations);

    cluster.wait_until(|cluster| cluster.state().epoch() > epoch);
    assert!(victims[..2].iter().all(|&it| cluster.member(it).state.is_present()));
}

#[test]
fn an_arrival_that_ends_a_stall_goes_ahead_of_the_stand_ins_that_wait_for_an_epoch() {
    let (mut cluster, _, _, victims) = monday_on_plain_nodes(Sim::new());
    let (others, leader) = (cluster.nodes_but(&victims), cluster.leader().unwrap());
    let reports = cluster.intercept_all(Traffic::ResyncReports);
    let cut = isolate(&mut cluster, &victims, &others);
    cluster.run_for(CUTS[0]);
    assert!(cluster.has_intercepted(reports));

    let (before, epoch) = (cluster.state().position(), cluster.state().epoch());
    let confirmations = cluster.intercept(Traffic::Heartbeats, &others, &[leader]);
    cluster.release(reports);
    cut.into_iter().for_each(|it| cluster.lose(it));
    cluster.run_for(Duration::from_millis(60));
    cluster.release_in_order(confirmations);
    cluster.wait_until(|cluster| cluster.state().epoch() > epoch);

    let entries = cluster.control(leader).unwrap().view().unwrap().entries_after(before);
    let first = entries.iter().flat_map(|it| &it.proposals).map(|it| &it.event);
    let mut first = first.filter(|it| it.is_recovery() || matches!(it, Event::Arrive(_)));
    assert!(matches!(first.next(), Some(Event::Arrive(_))));
    cluster.settle();
}

fn listeners(cluster: &Cluster) -> Vec<HostId> {
    [cluster.voters(), cluster.grantors()].concat()
}

/// Writes and reads five times a second, for this long.
fn assert_no_stall(cluster: &mut Cluster, guest: Guest, block: Block, span: Duration) {
    let until = cluster.age() + span;
    while cluster.age() < until {
        let write = cluster.begin_write(guest, block, "tuesday");
        assert!(
            cluster.comes_within(Duration::from_millis(100), |it| it.has_ended(write)),
            "the guest stalls"
        );
        assert_eq!(cluster.finish(write), Ok(""));
        let read = cluster.begin_read(guest, block);
        assert!(
            cluster.comes_within(Duration::from_millis(100), |it| it.has_ended(read)),
            "the guest stalls"
        );
        assert_eq!(cluster.finish(read), Ok("tuesday"));
        cluster.run_for(Duration::from_millis(200));
    }
}

#[test]
fn a_guest_does_not_wait_for_a_cut_while_other_nodes_reach_both_sides() {
    let (mut cluster, guest, block, victims) = monday_on_plain_nodes(Sim::new());
    cluster.cut(&victims, &listeners(&cluster));
    expect_failure("the guest stalls", || assert_no_stall(&mut cluster, guest, block, CUTS[0]));
    cluster.mend_cuts();
    cluster.settle();
}
