//! Neither a gateway that keeps no rule nor an operator's large job keeps other events out of the log.

use std::ops::Range;

use paddock_consensus::{Message, Tuning};
use paddock_membership::{
    Access, Command, Disk, Event, Format, GatewayReport, Proposal, ProposalId, Rates, Report, Session,
    StoreReport, Traffic,
};
use paddock_types::{GatewayId, NodeId, Peer};

use crate::cluster::{Cluster, creation};
use crate::{LEASE, millis, seconds};

/// Hands a node a frame of barriers, as from a gateway that does not run in the simulated world.
fn forge(cluster: &mut Cluster, from: &str, to: usize, ids: Range<u128>) {
    let barriers = ids.map(|id| Proposal { id: ProposalId(id), event: Event::Barrier });
    propose_as(cluster, from, to, barriers.collect());
}

fn proposals_message(proposals: Vec<Proposal>) -> Message {
    // The version, a request, and the kind of request. The last byte says that no log position follows.
    Message::decode(&postcard::to_stdvec(&([1_u8, 0, 2], proposals, 0_u8)).unwrap()).unwrap()
}

fn propose_as(cluster: &mut Cluster, from: &str, to: usize, proposals: Vec<Proposal>) {
    let message = proposals_message(proposals);
    let from = Peer::Gateway(GatewayId::of(from));
    cluster.tell(to, |process, now| process.control.receive(now, from, message));
}

/// Keeps every queue of every voter as full as it can be for a while.
fn flood(cluster: &mut Cluster, next_id: &mut u128) {
    for to in (0..3).cycle().take(60) {
        *next_id += 1000;
        forge(cluster, "thief", to, *next_id - 1000..*next_id);
    }
}

fn with_a_gateway() -> (Cluster, usize) {
    let mut cluster = Cluster::of(3, 3);
    let gateway = cluster.add_gateway();
    cluster.start([gateway]);
    cluster.settle(seconds(3));
    (cluster, gateway)
}

#[test]
fn a_gateway_s_flood_delays_neither_its_revocation_nor_another_gateway() {
    let (mut cluster, honest) = with_a_gateway();
    let follower = (cluster.leader() + 1) % 3;
    let mut next_id = 0;
    flood(&mut cluster, &mut next_id);

    let revoke = Event::command(
        Command::Revoke { subject: "gateway/thief".into(), through: 1 },
        cluster.newest.position(),
    );
    cluster.tell(follower, |process, now| process.control.propose(now, revoke));
    cluster.tell(honest, |process, now| process.control.propose(now, Event::Barrier));
    // Less than a proposer waits before it sends again, so nothing of theirs may be dropped.
    for _ in 0..40 {
        flood(&mut cluster, &mut next_id);
        cluster.run_for(millis(1));
    }

    assert_eq!([follower, honest].map(|host| cluster.process(host).outcomes.len()), [1, 1]);
}

#[test]
fn a_gateway_has_events_ordered_no_faster_than_its_rate_however_many_voters_it_asks() {
    let mut cluster = Cluster::of(3, 3);
    let (before, mut next_id) = (cluster.events_ordered(), 0);

    for _ in 0..100 {
        flood(&mut cluster, &mut next_id);
        cluster.run_for(millis(10));
    }

    let burst = Tuning::default().gateway_events.burst as usize;
    let ordered = cluster.events_ordered() - before;
    assert!((burst..burst + 1100).contains(&ordered), "{ordered} events in a second");
}

#[test]
fn a_gateway_cannot_say_hello_as_often_as_it_may_open_a_disk() {
    let mut cluster = Cluster::of(3, 3);
    let before = cluster.events_ordered();
    let hello = |number| Event::GatewayHello { name: "thief".into(), session: Session(number), serial: None };
    let hellos = (0..1000).map(|number| Proposal { id: ProposalId(number.into()), event: hello(number) });

    propose_as(&mut cluster, "thief", 0, hellos.collect());
    cluster.run_for(millis(100));

    assert!((1..100).contains(&(cluster.events_ordered() - before)));
}

#[test]
fn a_gateway_cannot_suppress_a_node_s_proposal_by_guessing_its_id() {
    let mut cluster = Cluster::of(3, 3);
    let leader = cluster.leader();
    let ProposalId(last) = cluster.tell(leader, |process, now| process.control.propose(now, Event::Barrier));

    forge(&mut cluster, "thief", leader, last + 1..last + 100);

    let revoke = Command::Revoke { subject: "gateway/thief".into(), through: 1 };
    cluster.order(leader, Event::command(revoke, cluster.newest.position()), millis(50)).unwrap();
}

#[test]
fn a_gateway_s_credential_under_a_node_s_name_cannot_speak_for_that_node_s_own_gateway() {
    let mut cluster = Cluster::of(3, 3);
    let gateway = GatewayId::of("n1");
    let before = cluster.newest.gateway(gateway).unwrap().clone();
    let gone = Event::GatewayGone { gateway, since: before.since };
    let hello = Event::GatewayHello { name: "n1".into(), session: Session(1), serial: None };

    for (id, event) in [(1, gone), (2, hello)] {
        propose_as(&mut cluster, "n1", 0, vec![Proposal { id: ProposalId(id), event }]);
        cluster.order(0, Event::Barrier, seconds(1)).unwrap();
        assert_eq!(cluster.newest.gateway(gateway), Some(&before));
    }
}

#[test]
fn the_voters_believe_a_gateway_about_no_store_no_resync_and_no_other_host_s_disk() {
    let (mut cluster, liar) = with_a_gateway();
    cluster.create_disk(0, "own");
    cluster.create_disk(0, "private");
    let [own, private] = ["own", "private"].map(|name| cluster.newest.disk_named(name).unwrap().id);
    let detach = Command::SetAccess { disk: private, access: Access::Nobody };
    cluster.order(0, Event::command(detach, cluster.newest.position()), seconds(1)).unwrap();
    let traffic = Traffic { waiting: [(own, 5), (private, 9)].into_iter().collect(), ..Traffic::default() };
    let lies = Report {
        credential_expires_soon: false,
        services_down: Default::default(),
        stores: [(
            paddock_types::NodeId(0).drive(1),
            StoreReport { used_bytes: u64::MAX, slots_behind: 32, ..StoreReport::default() },
        )]
        .into_iter()
        .collect(),
        gateway: GatewayReport { traffic: Some(traffic), ..GatewayReport::default() },
        rates: Rates { resynced_bytes_per_second: u64::MAX, ..Rates::default() },
        format: Format(u16::MAX),
        ..Report::default()
    };

    cluster.tell(liar, |process, now| process.liveness.set_report(now, lies));
    cluster.run_for(LEASE);

    let (quorum_status, peer) = (cluster.quorum_status(0), cluster.process(liar).peer);
    let report = &quorum_status.heard.iter().find(|heard| heard.peer == peer).unwrap().report;
    assert_eq!(
        (report.stores.values().next(), report.rates, report.format),
        (None, Rates::default(), Format::NEWEST)
    );
    assert_eq!(Vec::from_iter(report.gateway.traffic.as_ref().unwrap().waiting.iter()), [(own, 5)]);
}

#[test]
fn probes_on_a_disk_that_is_not_open_to_a_gateway_are_not_ordered_and_do_not_block_its_other_events() {
    let (mut cluster, gateway) = with_a_gateway();
    cluster.create_disk(0, "private");
    let &Disk { id: disk, generation, .. } = cluster.newest.disk_named("private").unwrap();
    cluster
        .order(
            0,
            Event::command(Command::SetAccess { disk, access: Access::Nobody }, cluster.newest.position()),
            seconds(1),
        )
        .unwrap();

    cluster.tell(gateway, |process, now| {
        (0..2000).for_each(|_| _ = process.control.propose(now, Event::ProbeOwner { disk, generation }));
    });

    cluster.order(gateway, Event::Barrier, seconds(1)).unwrap();
    assert_eq!(cluster.newest.disk(disk).unwrap().probes, 0);
}

#[test]
fn an_honest_gateway_has_five_thousand_events_ordered_at_once() {
    let (mut cluster, gateway) = with_a_gateway();

    cluster.tell(gateway, |process, now| {
        (0..5000).for_each(|_| _ = process.control.propose(now, Event::Barrier))
    });

    cluster.wait(millis(140), "all are ordered", |cluster| cluster.process(gateway).outcomes.len() == 5000);
}

#[test]
fn a_batch_of_the_largest_disks_takes_many_entries_and_other_events_pass_it() {
    let mut cluster = Cluster::new(1, 3, 3, Tuning { entry_work: 10_000, ..Tuning::default() });
    let leader = cluster.leader();
    let seen = cluster.newest.position();
    cluster.tell(leader, |process, now| {
        for number in 0..5 {
            let command = Command::create_disk(&format!("d{number}"), Disk::MAX_BYTES);
            process.control.propose(now, Event::command(command, seen));
        }
    });

    cluster.order(leader, Event::Barrier, seconds(1)).unwrap();

    assert_eq!(cluster.newest.disks().count(), 2, "one in each entry");
    cluster.wait(seconds(1), "all exist", |cluster| cluster.newest.disks().count() == 5);
}

#[test]
fn removing_snapshots_or_growing_disks_one_by_one_makes_no_epoch_and_waits_for_no_gap() {
    let mut cluster = Cluster::of(3, 3);
    cluster.create_disk(0, "web-1");
    let disk = cluster.newest.disk_named("web-1").unwrap().id;
    let names = || (0..10).map(|number| format!("s{number}"));
    for name in names() {
        cluster
            .order(0, Event::command(Command::Snapshot { disk, name }, cluster.newest.position()), seconds(1))
            .unwrap();
    }
    let removals = Vec::from_iter(names().map(|name| Command::RemoveSnapshot { disk, name }));
    let growths = Vec::from_iter((1..=10).map(|step| Command::GrowDisk { disk, size: step << 40 }));

    for commands in [removals, growths] {
        let (began, first) = (cluster.now, cluster.newest.epoch());
        for command in commands {
            cluster.order(0, Event::command(command, cluster.newest.position()), seconds(1)).unwrap();
        }
        assert_eq!(cluster.newest.epoch().0 - first.0, 0);
        assert!(cluster.now - began < 9 * cluster.tuning.epoch_gap);
    }
}

#[test]
fn a_voter_that_is_behind_passes_on_nothing_from_a_node_that_has_been_revoked() {
    for has_lost_its_leader in [false, true] {
        let mut cluster = Cluster::of(5, 5);
        let leader = cluster.leader();
        let behind = (leader + 1) % 5;
        cluster.control_cuts.insert((leader, behind));
        if has_lost_its_leader {
            cluster.cut_off(&[behind]);
            cluster.run_for(seconds(3));
        }
        let revoke = Command::Revoke { subject: "node/thief".into(), through: 1 };
        cluster.order(leader, Event::command(revoke, cluster.newest.position()), seconds(1)).unwrap();

        let message = proposals_message(vec![Proposal { id: ProposalId(1), event: creation("loot") }]);
        let thief = Peer::Node(NodeId::of("thief"));
        cluster.tell(behind, |process, now| process.control.receive(now, thief, message));
        cluster.cuts.clear();
        cluster.control_cuts.clear();
        cluster.run_for(seconds(5));

        assert!(cluster.newest.disk_named("loot").is_none());
    }
}

#[test]
fn a_node_that_dies_while_credentials_are_being_revoked_is_reported_gone() {
    let mut cluster = Cluster::of(12, 3);
    let leader = cluster.leader();
    let victim = cluster.all().find(|host| !cluster.voters().contains(host)).unwrap();
    cluster.pause([victim]);

    let (end, mut through) = (cluster.now + LEASE * 2, 0);
    while cluster.now < end {
        through += 1;
        let revoke = Command::Revoke { subject: "admin/thief".into(), through };
        cluster.order(leader, Event::command(revoke, cluster.newest.position()), seconds(2)).unwrap();
    }

    cluster.wait(LEASE, "it is gone", |cluster| !cluster.newest.is_host_present(cluster.id(victim)));
}
