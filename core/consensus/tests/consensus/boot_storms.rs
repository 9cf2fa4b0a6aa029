//! When all guests of a large cluster start at once, the log gets slow. That must not make anybody ask more of the voters.

use std::collections::BTreeSet;
use std::time::Duration;

use paddock_consensus::{LivenessUpdate, Tuning};
use paddock_known_issue::expect_failure;
use paddock_learner::message::Request;
use paddock_membership::{Event, GatewayProcess, Proposal, ProposalId, Session, Settings, Subject};
use paddock_types::{DiskId, GatewayId, Generation, Peer};

use crate::cluster::{Cluster, creation};
use crate::{millis, seconds};

/// Three nodes and a gateway, which keep the pace of a cluster of two thousand.
fn large_cluster() -> (Cluster, usize) {
    let settings = Settings { paced_as: 2000, ..Settings::default() };
    let mut cluster = Cluster::founded_with(settings, 1, 3, 3, Tuning::default());
    let gateway = cluster.add_gateway();
    cluster.start([gateway]);
    cluster.settle(seconds(5));
    cluster.run_for(seconds(3));
    (cluster, gateway)
}

/// There is no such disk, which is found only when the event is applied.
fn open(gateway: GatewayId, disk: u32) -> Event {
    let to = GatewayProcess { gateway, session: Session(1) };
    Event::Attach { disk: DiskId(disk.into()), to, replaces: Generation(0) }
}

fn open_many(cluster: &mut Cluster, gateway: usize, count: u32) {
    let id = GatewayId::of(&cluster.hosts[gateway].name);
    cluster.tell(gateway, |process, now| {
        (0..count).for_each(|it| _ = process.control.propose(now, open(id, it)))
    });
}

#[test]
fn a_stalled_log_is_sent_no_more_for_ten_times_the_opens_and_then_orders_them_all() {
    for count in [100, 1000] {
        let (mut cluster, gateway) = large_cluster();
        cluster.pause(0..3);
        let requests = cluster.requests_of(gateway, |cluster| {
            open_many(cluster, gateway, count);
            cluster.run_for(seconds(10));
        });
        let proposals = |(_, it): &(_, Request)| if let Request::Propose(all) = it { all.len() } else { 0 };
        let sent: usize = requests.iter().map(proposals).sum();
        assert!(sent < 100, "{sent} proposals for {count} opens");

        cluster.resume(0..3);
        cluster
            .wait(seconds(10), "all are ordered", |it| it.process(gateway).outcomes.len() == count as usize);
    }
}

#[test]
fn one_host_opens_a_thousand_disks_within_a_second_and_its_other_events_go_ahead() {
    let (mut cluster, gateway) = large_cluster();
    open_many(&mut cluster, gateway, 1000);
    cluster.order(gateway, Event::Barrier, millis(20)).unwrap();
    assert!(cluster.process(gateway).outcomes.len() < 100);
    cluster.wait(seconds(1), "all are ordered", |it| it.process(gateway).outcomes.len() == 1001);
}

#[test]
fn the_leader_orders_opens_no_faster_than_the_nodes_can_be_told_and_other_events_at_once() {
    let (mut cluster, gateway) = large_cluster();
    let (leader, before) = (cluster.leader(), cluster.events_ordered());
    for host in 0..500 {
        let id = GatewayId::of(&format!("host-{host}"));
        let opens =
            (host * 10..host * 10 + 10).map(|it| Proposal { id: ProposalId(it.into()), event: open(id, it) });
        let message = Request::Propose(opens.collect()).into();
        cluster.tell(leader, |process, now| process.control.receive(now, Peer::Gateway(id), message));
        cluster.run_for(Duration::from_micros(100));
    }
    cluster.run_for(millis(900));
    cluster.order(gateway, Event::Barrier, millis(20)).unwrap();
    let ordered = cluster.events_ordered() - before;
    assert!((2000..3000).contains(&ordered), "{ordered} events in a second");
    cluster.wait(seconds(2), "all are ordered", |it| it.events_ordered() > before + 5000);
}

#[test]
fn a_gateway_whose_source_is_slow_has_no_other_voter_cut_its_excerpt() {
    let (mut cluster, gateway) = large_cluster();
    let subject = Subject::Name("vm".to_owned());
    cluster.latency = 200_000..201_000;
    let requests = cluster.requests_of(gateway, |cluster| {
        cluster.tell(gateway, |process, now| process.control.hold(now, subject.clone()));
        let covers = |it: &Cluster| it.process(gateway).control.view().unwrap().covers(&subject);
        cluster.wait(millis(500), "it is covered", covers);
    });
    assert_eq!(BTreeSet::from_iter(requests.iter().map(|(to, _)| to)).len(), 1);
}

#[test]
fn a_gateway_that_awaits_an_epoch_from_slow_voters_has_at_most_two_cut_its_excerpt() {
    let (mut cluster, gateway) = large_cluster();
    let position = cluster.newest.position().next();
    cluster.latency = 200_000..201_000;
    let requests = cluster.requests_of(gateway, |cluster| {
        cluster.tell(gateway, |process, now| process.control.behind(now, position, None));
        cluster.run_for(millis(390));
    });
    let asked = BTreeSet::from_iter(requests.iter().map(|(to, _)| to)).len();
    expect_failure("it asks all", || assert!(asked <= 2, "it asks all {asked} voters before one can answer"));
}

#[test]
fn a_process_that_lags_waits_for_its_source_unless_a_guest_waits() {
    let (mut cluster, gateway) = large_cluster();
    let (voter, position) = (cluster.id(0), cluster.newest.position().next());
    let is_fetch = |(_, it): &&(_, Request)| matches!(it, Request::Excerpt(it) if !it.subscribe);
    let requests = cluster.requests_of(gateway, |cluster| {
        let update = LivenessUpdate::VoterAhead { voter, position };
        cluster.tell(gateway, |process, now| process.control.liveness_update(now, update));
        cluster.run_for(millis(1100));
    });
    assert_eq!(requests.iter().filter(is_fetch).count(), 1);

    let requests = cluster.requests_of(gateway, |cluster| {
        cluster.tell(gateway, |process, now| process.control.behind(now, position, None));
    });
    assert_eq!(requests.iter().filter(is_fetch).count(), 1);
}

#[test]
fn a_node_that_lags_by_less_than_a_snapshot_s_size_is_sent_entries() {
    let mut cluster =
        Cluster::new(1, 9, 3, Tuning { log_bytes: 4096, batch_bytes: 4096, ..Tuning::default() });
    let leader = cluster.leader();
    cluster.tell(leader, |process, now| {
        (0..2000).for_each(|disk| _ = process.control.propose(now, creation(&format!("d{disk}"))));
    });
    cluster.wait(seconds(9), "all are made", |cluster| cluster.newest.disks().count() == 2000);
    cluster.run_for(seconds(10));

    let node = cluster.all().find(|host| !cluster.voters().contains(host)).unwrap();
    cluster.control_cuts.extend(cluster.all().map(|other| (other, node)));
    let count = cluster.newest.estimated_bytes() / 3 / size_of::<Proposal>();
    open_many(&mut cluster, leader, count.try_into().unwrap());
    cluster.run_for(millis(500));
    assert_eq!(cluster.process(leader).outcomes.len(), 2000 + count);
    let requests = cluster.requests_of(node, |cluster| {
        cluster.control_cuts.clear();
        cluster.settle(seconds(3));
    });
    assert!(!requests.iter().any(|(_, it)| matches!(it, Request::SnapshotChunk { .. })));
}
