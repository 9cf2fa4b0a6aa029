//! Joining, leaving, grace and the drives of other histories.

mod cluster;

use std::time::Duration;

use cluster::*;
use paddock_health::{Code, Health, Level};
use paddock_membership::*;
use paddock_types::*;

#[test]
fn events_that_come_together_make_one_epoch_and_notices_make_none() {
    let mut cluster = Cluster::new(9, 3).with_disks(1);
    assert_eq!(cluster.state.epoch(), Epoch(9));
    let applied = cluster.order_all(["n1", "n2", "n3"].map(|name| cluster.departure(name)).into());
    let record = applied.epoch.unwrap();
    assert_eq!((record.epoch, record.cause.as_str()), (Epoch(10), "n1, n2 and n3 fell silent"));
}

#[test]
fn a_node_back_within_grace_moves_nothing() {
    let mut cluster = Cluster::new(9, 3).with_disks(8);
    cluster.stop("n1");
    cluster.run_for(seconds(599));
    assert_eq!(cluster.member("n1").state, MemberState::Away);
    cluster.start("n1");
    cluster.run_for(seconds(3600));
    cluster.catch_up("n1");
    cluster.settle();
    assert_eq!(cluster.moves_opened(), 0);
}

#[test]
fn elections_lengthen_grace_a_little_and_never_restart_it() {
    let mut cluster = Cluster::new(9, 3);
    cluster.stop("n1");
    for _ in 0..6 {
        cluster.run_for(seconds(99));
        cluster.elect();
    }
    assert_eq!(cluster.member("n1").state, MemberState::Away);
    cluster.run_for(seconds(61));
    assert_eq!(cluster.member("n1").state, MemberState::Out);
}

#[test]
fn grace_does_not_run_while_the_leader_is_frozen() {
    let mut cluster = Cluster::new(9, 3);
    cluster.stop("n1");
    cluster.run_for(seconds(10));
    cluster.now += seconds(3600);
    cluster.run_for(seconds(10));
    assert_eq!(cluster.member("n1").state, MemberState::Away);
}

#[test]
fn each_absence_has_its_whole_grace_even_if_the_node_did_not_catch_up_in_between() {
    let mut cluster = Cluster::new(9, 3).with_disks(8);
    cluster.stop("n1");
    cluster.run_for(seconds(599));
    // The balancer never sees this rejoin.
    cluster.start("n1");
    cluster.now += seconds(5);
    cluster.stop("n1");
    cluster.run_for(Duration::from_millis(599_900));
    assert_eq!((cluster.member("n1").state, cluster.moves_opened()), (MemberState::Away, 0));
    cluster.run_for(Duration::from_millis(100));
    assert_eq!(cluster.member("n1").state, MemberState::Out);
}

#[test]
fn the_longest_reading_that_a_node_can_propose_does_not_crash_the_leader() {
    let mut cluster = Cluster::new(9, 3);
    let (nodes, lasts) = (vec![id("n1")], Duration::MAX);
    cluster.command(Command::BeginMaintenance { nodes, lasts, grace: None, renews: false }).unwrap();
    cluster.stop("n1");
    let since = cluster.member("n1").maintenance.unwrap().since;
    let reading = Elapsed { node: id("n1"), since, elapsed: Duration::MAX };
    cluster.order(Event::MaintenanceElapsed(vec![reading])).unwrap();
    cluster.start("n1");

    // The first proposal is lost, so that the stopwatch goes on running.
    cluster.balancer.poll(cluster.now, &cluster.state, &cluster.reports);
    cluster.now += seconds(1);
    cluster.run_for(seconds(2));
    assert_eq!(cluster.member("n1").maintenance, None);

    cluster.stop("n1");
    let reading = Elapsed { node: id("n1"), since: cluster.state.epoch(), elapsed: Duration::MAX };
    cluster.order(Event::GraceElapsed(vec![reading])).unwrap();
    cluster.run_for(seconds(2));
    assert_eq!(cluster.member("n1").state, MemberState::Out);
}

#[test]
fn a_node_that_keeps_leaving_is_replaced_only_if_it_never_catches_up() {
    let mut cluster = Cluster::new(9, 3).with_disks(8);
    let slots_of_n2 = cluster.state.slot_count(id("n2").drive(1));
    for _ in 0..149 {
        cluster.stop("n1");
        cluster.stop("n2");
        cluster.run_for(seconds(4));
        cluster.start("n1");
        cluster.start("n2");
        cluster.catch_up("n2");
        cluster.run_for(seconds(4));
    }
    assert_eq!(cluster.state.slot_count(id("n1").drive(1)), 0);
    assert!(cluster.member("n2").is_target() && cluster.state.slot_count(id("n2").drive(1)) >= slots_of_n2);
}

#[test]
fn a_node_that_keeps_crashing_is_replaced_although_it_is_never_reported_gone() {
    let mut cluster = Cluster::new(9, 3).with_disks(8);
    let slots = cluster.state.slot_count(id("n1").drive(1));
    for _ in 0..20 {
        cluster.start("n1");
        cluster.run_for(seconds(2));
    }
    assert_eq!(cluster.state.slot_count(id("n1").drive(1)), 0);
    assert!(cluster.codes().contains(&Code::NodesFlapping));

    cluster.catch_up("n1");
    cluster.settle();
    assert_eq!(cluster.state.slot_count(id("n1").drive(1)), slots);
}

#[test]
fn a_node_that_seldom_rejoins_and_never_catches_up_is_replaced_within_two_grace_periods() {
    let mut cluster = Cluster::new(9, 3).with_disks(8);
    let grace = cluster.state.settings().grace;
    for _ in 0..3 {
        cluster.stop("n1");
        cluster.run_for(grace * 2 / 3);
        cluster.start("n1");
    }
    cluster.run_for(seconds(40));

    assert_eq!(cluster.state.slot_count(id("n1").drive(1)), 0);
}

#[test]
fn the_nodes_of_one_host_share_a_zone_and_status_warns_if_they_are_told_not_to() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    let mut join = |name, zone| {
        let arrival = Arrival { address: "n1:7402".into(), ..cluster.arrival(name, zone) };
        cluster.arrive(arrival).unwrap();
        cluster.settle();
        (cluster.member(name).zone.clone(), cluster.health())
    };
    let (zone, health) = join("second-drive", "");
    assert_eq!((zone.as_str(), health.level), ("z1", Level::Ok));

    let (_, health) = join("third-drive", "z4");
    assert_eq!(health.exceptions[0].code, Code::HostSpansZones);
    assert!(!health.verdict.contains("three copies"), "{}", health.verdict);
}

#[test]
fn the_nodes_of_one_host_change_their_zone_together() {
    let mut cluster = Cluster::new(6, 3).with_disks(1);
    let arrival = Arrival { address: "n1:7402".into(), ..cluster.arrival("second", "") };
    cluster.arrive(arrival).unwrap();
    cluster.settle();

    cluster.command(Command::SetZone { node: id("n1"), zone: "z4".into() }).unwrap();

    let moved = cluster.state.members().filter(|(_, it)| it.zone == "z4").map(|(_, it)| it.name.clone());
    let mut moved = Vec::from_iter(moved);
    moved.sort();
    assert_eq!(moved, ["n1", "second"]);
}

#[test]
fn late_news_of_an_earlier_absence_changes_nothing() {
    let mut cluster = Cluster::new(9, 3);
    let gone = cluster.departure("n1");
    cluster.stop("n1");
    let expiry = Elapsed { node: id("n1"), since: cluster.state.epoch(), elapsed: seconds(600) };
    cluster.start("n1");
    cluster.catch_up("n1");
    assert_eq!(cluster.order(gone), Err(Refusal::Stale));
    cluster.stop("n1");
    assert_eq!(cluster.order(Event::GraceElapsed(vec![expiry])), Err(Refusal::Stale));
}

#[test]
fn a_repeated_arrival_or_a_predecessors_is_void() {
    let mut cluster = Cluster::new(3, 3);
    let (predecessor, own) = (cluster.arrival("n1", ""), cluster.arrival("n1", ""));
    cluster.arrive(own.clone()).unwrap();
    assert_eq!(cluster.arrive(own.clone()), Err(Refusal::Stale));
    assert_eq!(cluster.arrive(predecessor), Err(Refusal::Stale));
    assert_eq!(cluster.member("n1").session, own.session);
}

#[test]
fn an_idle_cluster_logs_nothing_and_its_balancer_sleeps() {
    let mut cluster = Cluster::new(9, 3).with_disks(4);
    cluster.run_for(seconds(10));
    let entries = cluster.log.len();
    cluster.run_for(seconds(3600));
    assert_eq!(cluster.log.len(), entries);
    cluster.now = cluster.balancer.deadline();
    cluster.run_for(seconds(0));
    assert!(cluster.balancer.deadline() - cluster.now >= seconds(5));
}

#[test]
fn a_removed_node_hands_over_everything_before_it_goes_and_stays_gone() {
    let mut cluster = Cluster::new(6, 3).with_disks(8);
    let remove = |name| Command::SetIntent { node: id(name), intent: Intent::Remove };
    cluster.command(remove("n1")).unwrap();
    assert_eq!(cluster.command(remove("n2")), Err(Refusal::TooFewZones { zones: 2 }));
    assert_eq!(cluster.order(Event::Retire { node: id("n1") }), Err(Refusal::Stale));
    cluster.settle();
    assert_eq!(
        (cluster.member("n1").state, cluster.state.slot_count(id("n1").drive(1))),
        (MemberState::Out, 0)
    );

    let again = cluster.arrival("n1", "z1");
    assert_eq!(cluster.arrive(again), Err(Refusal::Removed { name: "n1".into() }));
    cluster.wipe("n1");
    let wiped = cluster.arrival("n1", "z1");
    assert_eq!(cluster.arrive(wiped.clone()), Err(Refusal::Removed { name: "n1".into() }));
    cluster.arrive(Arrival { serial: wiped.serial + 1, ..wiped }).unwrap();
    assert!(cluster.member("n1").is_target());
}

/// n1 has retired, and neither it nor n2 has installed the entry at the position that is returned.
fn with_a_retired_node_behind_a_fence() -> (Cluster, Position) {
    let mut cluster = Cluster::new(6, 3).with_disks(8);
    cluster.command(Command::SetIntent { node: id("n1"), intent: Intent::Remove }).unwrap();
    cluster.settle();
    assert_eq!(cluster.member("n1").state, MemberState::Out);
    let fence = cluster.state.position();
    for name in ["n3", "n4", "n5", "n6"] {
        cluster.store(name).installed = fence;
    }
    (cluster, fence)
}

#[test]
fn a_fence_waits_for_a_node_that_has_retired_until_its_lease_must_have_ended() {
    let (mut cluster, fence) = with_a_retired_node_behind_a_fence();
    assert!(cluster.state.may_ignore_fence(fence, &cluster.reports));

    // The other voters may still hear it.
    cluster.reports.get_mut(&Peer::Node(id("n1"))).unwrap().age = 2 * cluster.state.settings().lease;
    assert!(cluster.state.may_ignore_fence(fence, &cluster.reports));

    let epoch = cluster.state.epoch();
    cluster.stop("n1");
    assert!(!cluster.state.may_ignore_fence(fence, &cluster.reports));
    assert_eq!((cluster.member("n1").state, cluster.state.epoch()), (MemberState::Out, epoch));
}

/// A voter that has just started has no such report.
#[test]
fn a_fence_waits_for_a_node_that_has_just_retired_although_there_is_no_report_of_it() {
    let (mut cluster, fence) = with_a_retired_node_behind_a_fence();
    cluster.reports.remove(&Peer::Node(id("n1")));

    let waits = cluster.state.may_ignore_fence(fence, &cluster.reports);
    assert!(waits, "the retired node is not waited for");
}

#[test]
fn a_node_that_is_removed_before_it_is_reported_gone_gets_no_grace() {
    let mut cluster = Cluster::new(6, 3).with_disks(8);
    cluster.command(Command::SetIntent { node: id("n1"), intent: Intent::Remove }).unwrap();

    cluster.stop("n1");

    assert_eq!(cluster.member("n1").state, MemberState::Out);
    cluster.settle();
    assert_eq!(cluster.state.slot_count(id("n1").drive(1)), 0);
}

#[test]
fn the_grace_cannot_be_shorter_than_the_lease() {
    let mut cluster = Cluster::new(3, 3);
    let min = cluster.state.settings().lease;
    for grace in [Duration::ZERO, min / 2] {
        assert_eq!(cluster.command(Command::SetGrace(grace)), Err(Refusal::GraceTooShort { min }));
    }
    cluster.command(Command::SetGrace(min)).unwrap();
}

#[test]
fn wait_needs_a_fresh_and_clean_report_from_every_process() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    let settled = |cluster: &Cluster| cluster.health().is_settled(seconds(2));
    assert!(settled(&cluster));
    cluster.order(Event::GatewayHello { name: "g1".into(), session: Session(1), serial: None }).unwrap();
    assert!(!settled(&cluster));
    for (age, hints_owed, expected) in [(3, 0, false), (1, 1, false), (1, 0, true)] {
        let report =
            Report { gateway: GatewayReport { hints_owed, ..GatewayReport::default() }, ..Report::default() };
        cluster.reports.insert(
            Peer::Gateway(GatewayId::of("g1")),
            ReceivedReport { age: seconds(age), transit: Duration::ZERO, report },
        );
        assert_eq!(settled(&cluster), expected);
    }
    cluster.store("n2").slots_behind = 3;
    assert_eq!((cluster.health().slots.degraded, settled(&cluster)), (3, false));
}

#[test]
fn wait_never_takes_a_report_from_before_it_began_however_slow_the_link_of_a_gateway_with_a_disk() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    let gateway = cluster.hello("g1", 1);
    cluster.open(gateway).unwrap();
    let lease = cluster.state.settings().lease;
    for (age, transit) in [(lease / 8, lease * 3), (lease, lease * 3 / 2)] {
        let heard = ReceivedReport { age, transit, report: Report::default() };
        cluster.reports.insert(Peer::Gateway(gateway.gateway), heard.clone());
        assert!(!cluster.health().is_settled(age + transit - lease / 8), "{heard:?}");
    }
}

/// The voter takes it to have been on its way for two leases, and it may have been for any time.
#[test]
fn no_wait_ends_on_a_heartbeat_that_cannot_be_dated() {
    for is_from_gateway in [true, false] {
        let mut cluster = Cluster::new(3, 3).with_disks(1);
        let gateway = cluster.hello("g1", 1);
        cluster.open(gateway).unwrap();
        let (gateway, lease) = (Peer::Gateway(gateway.gateway), cluster.state.settings().lease);
        let fresh =
            ReceivedReport { age: Duration::ZERO, transit: Duration::ZERO, report: Report::default() };
        cluster.reports.insert(gateway, fresh);
        let ends = |cluster: &Cluster| {
            Health::after_waiting(&cluster.state, &cluster.reports, lease * 3).is_settled(lease * 3)
        };
        assert!(ends(&cluster));

        let sender = if is_from_gateway { gateway } else { Peer::Node(NodeId::of("n2")) };
        cluster.reports.get_mut(&sender).unwrap().transit = lease * 2;
        assert!(!ends(&cluster), "{sender:?}");
        assert_eq!(cluster.health().slots.degraded, 0, "status takes a first heartbeat for a fault");
    }
}

#[test]
fn wait_needs_the_nodes_reports_from_after_a_hint_was_delivered() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    cluster.order(Event::GatewayHello { name: "g1".into(), session: Session(1), serial: None }).unwrap();
    let heard = cluster.reports.entry(Peer::Gateway(GatewayId::of("g1"))).or_default();
    heard.report.gateway.last_hint_age = Some(seconds(2));
    for (age, expected) in [(3, false), (1, true)] {
        cluster.reports.get_mut(&Peer::Node(id("n1"))).unwrap().age = seconds(age);
        assert_eq!(cluster.health().is_settled(seconds(60)), expected);
    }
}

#[test]
fn wait_needs_the_nodes_reports_from_after_hints_were_lost_and_status_names_the_gateway() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    let gateway = cluster.hello("g1", 1);
    cluster.open(gateway).unwrap();
    let (disk, generation) = (cluster.disk("d1").id, cluster.disk("d1").generation);
    cluster.order(Event::Detach { disk, generation, owes_hints: true }).unwrap();
    cluster.reports.entry(Peer::Gateway(GatewayId::of("g1"))).or_default();
    for node in ["n1", "n2", "n3"] {
        assert!(!cluster.health().is_settled(seconds(60)));
        assert!(cluster.health().exceptions[0].message.ends_with("reported by g1"));
        cluster.store(node).installed = cluster.state.position();
    }
    assert!(cluster.health().is_settled(seconds(60)));
}

#[test]
fn a_gateway_holds_up_wait_for_no_more_than_two_leases_by_silence_and_only_by_name_with_hints() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    cluster.order(Event::GatewayHello { name: "g1".into(), session: Session(1), serial: None }).unwrap();
    assert!(cluster.health().is_settled(2 * cluster.state.settings().lease));

    let heard = cluster.reports.entry(Peer::Gateway(GatewayId::of("g1"))).or_default();
    heard.report.gateway.hints_owed = 1;
    assert!(cluster.health().exceptions[0].message.ends_with("reported by g1"));

    cluster.reports.remove(&Peer::Gateway(GatewayId::of("g1")));
    let store = cluster.store("n1");
    (store.slots_behind, store.hinted_by) = (1, Some(GatewayId::of("g1")));
    assert!(cluster.health().exceptions[0].message.ends_with("reported by g1"));
}

#[test]
fn a_node_does_not_join_under_another_name_s_revocation() {
    let mut cluster = Cluster::new(3, 3);
    assert_eq!(id("host2056"), id("host104913"));
    cluster.command(Command::Revoke { subject: "node/host104913".into(), through: 10 }).unwrap();

    let arrival = Arrival { serial: 10, ..cluster.arrival("host2056", "z1") };
    let refusal = Refusal::NameCollides { name: "host2056".into(), other: "host104913".into() };
    assert_eq!(cluster.arrive(arrival.clone()), Err(refusal));

    cluster.arrive(Arrival { serial: 11, ..arrival }).unwrap();
}

#[test]
fn listed_damage_holds_a_wait_up_for_the_grace_period_and_a_lost_block_is_never_settled() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    let (disk, index, grace) = (cluster.disk("d1"), ObjectIndex(0), cluster.state.settings().grace);
    let block = BlockId { object: ObjectId { slot: disk.slot_of(index), layer: disk.top, index }, block: 0 };
    let health = |cluster: &Cluster, waited| Health::after_waiting(&cluster.state, &cluster.reports, waited);
    for node in ["n1", "n2"] {
        cluster.order(Event::Damaged { drive: id(node).drive(1), blocks: vec![block] }).unwrap();
        assert_eq!(health(&cluster, grace / 2).slots.degraded, 1);
        assert!(health(&cluster, grace).is_settled(grace), "a gateway may have forged it");
    }

    cluster.order(Event::Damaged { drive: id("n3").drive(1), blocks: vec![block] }).unwrap();

    assert!(!health(&cluster, grace).is_settled(grace));
    assert_eq!(cluster.health().level, Level::Degraded);
    assert_eq!(cluster.health().slots.degraded, 0, "a roll would wait for ever");
}

#[test]
fn a_gateway_with_no_disk_is_overruled_once_every_node_has_compared_its_copies_during_the_wait() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    cluster.order(Event::GatewayHello { name: "g1".into(), session: Session(1), serial: None }).unwrap();
    cluster.reports.entry(Peer::Gateway(GatewayId::of("g1"))).or_default().report.gateway.hints_owed = 1;
    let is_settled = |cluster: &Cluster, waited| {
        Health::after_waiting(&cluster.state, &cluster.reports, waited).is_settled(waited)
    };
    for node in ["n1", "n2", "n3"] {
        assert!(!is_settled(&cluster, seconds(60)));
        cluster.store(node).compared_within = Some(seconds(30));
    }
    assert!(is_settled(&cluster, seconds(60)));
    assert!(!is_settled(&cluster, seconds(30)), "the comparison may have begun before the wait");

    cluster.reports.remove(&Peer::Gateway(GatewayId::of("g1")));
    cluster.store("n1").slots_behind = 1;
    assert!(!is_settled(&cluster, seconds(60)), "a node's own word always counts");
}

#[test]
fn a_view_brings_a_peer_up_to_date_unless_it_is_far_behind() {
    let cluster = Cluster::new(100, 3);
    let mut view = View::new(State::genesis(Settings::default()));
    cluster.log.iter().for_each(|(entry, _)| _ = view.apply(entry.clone().into()));
    assert!(view.entries_after(Position(97)).iter().map(|entry| entry.position.0).eq(98..=100));
    assert!(view.entries_after(Position(1)).is_empty());
}

#[test]
fn a_wiped_drive_that_rejoins_in_one_entry_with_an_unproven_one_loses_the_slot_in_either_order() {
    for order in [[0, 1], [1, 0]] {
        let mut cluster = Cluster::new(3, 3).with_disks(1);
        cluster.log_boots();
        cluster.stop("n3");
        cluster.wipe("n2");
        let unchecked = cluster.arrival_with("n1", |it| it.proof = DriveProof::default());
        let arrivals = [unchecked, cluster.arrival("n2", "")];
        cluster.order_all(order.map(|at| Event::Arrive(Box::new(arrivals[at].clone()))).to_vec());
        let slot = cluster.disk("d1").slots()[0];
        assert!(cluster.state.is_lost(slot), "{order:?}");
    }
}

#[test]
fn a_removed_node_stays_gone_although_its_key_was_replaced_since_it_last_started() {
    let mut cluster = Cluster::new(4, 4);
    let (name, subject, serial) = ("n1".into(), "node/n1".into(), 7);
    cluster.command(Command::MakeJoinToken { token: Box::default(), clock: serial }).unwrap();
    let enrolment =
        Enrolment { role: EnrolledAs::Node, name, subject, serial, is_invited_by_name: true, replaces: None };
    cluster.command(Command::Enrol(enrolment)).unwrap();
    cluster.stop("n1");
    cluster.command(Command::SetIntent { node: id("n1"), intent: Intent::Remove }).unwrap();

    cluster.wipe("n1");

    let wiped = Arrival { serial, ..cluster.arrival("n1", "z1") };
    assert_eq!(cluster.arrive(wiped), Err(Refusal::Removed { name: "n1".into() }));
}

#[test]
fn a_removed_node_stays_gone_with_a_credential_that_the_log_never_saw_and_returns_with_a_new_token() {
    // The issuer of a credential takes its clock, or the log's next serial if that is higher.
    for (clock, issued) in [(2000, 1500), (0, 1001)] {
        let mut cluster = Cluster::new(4, 4);
        cluster.command(Command::MakeJoinToken { token: Box::default(), clock: 1000 }).unwrap();
        cluster.stop("n1");
        cluster.command(Command::RemoveNode { node: id("n1"), force: false, clock }).unwrap();

        cluster.wipe("n1");

        let wiped = Arrival { serial: issued, ..cluster.arrival("n1", "z1") };
        assert_eq!(cluster.arrive(wiped.clone()), Err(Refusal::Removed { name: "n1".into() }));
        cluster
            .command(Command::MakeJoinToken {
                token: Box::new(paddock_membership::JoinToken {
                    role: "node".into(),
                    name: Some("n1".into()),
                    ..Default::default()
                }),
                clock: 0,
            })
            .unwrap();
        cluster.arrive(Arrival { serial: cluster.state.highest_serial(), ..wiped }).unwrap();
    }
}

#[test]
fn a_removal_that_waits_for_another_node_ends_when_the_host_is_rebuilt_and_enrolled_again() {
    for (is_wiped, is_enrolled_again, intent) in
        [(true, true, Intent::Serve), (true, false, Intent::Remove), (false, true, Intent::Remove)]
    {
        let mut cluster = Cluster::new(3, 3).with_disks(2);
        cluster.stop("n1");
        cluster.command(Command::RemoveNode { node: id("n1"), force: true, clock: 1000 }).unwrap();
        assert!(cluster.state.slot_count(id("n1").drive(1)) > 0);
        if is_wiped {
            cluster.wipe("n1");
        }
        let mut arrival = cluster.arrival("n1", "z1");
        if is_enrolled_again {
            cluster
                .command(Command::MakeJoinToken {
                    token: Box::new(paddock_membership::JoinToken {
                        role: "node".into(),
                        name: Some("n1".into()),
                        ..Default::default()
                    }),
                    clock: 0,
                })
                .unwrap();
            arrival.serial = cluster.state.highest_serial();
        }

        cluster.arrive(arrival).unwrap();

        assert_eq!(cluster.member("n1").intent, intent);
    }
}

#[test]
fn a_forced_removal_gives_a_node_up_only_until_it_rejoins_or_the_removal_is_cancelled() {
    let mut cluster = Cluster::new(6, 3).with_disks(8);
    let node = id("n1");
    cluster.stop("n1");
    cluster.command(Command::RemoveNode { node, force: true, clock: 0 }).unwrap();
    assert!(cluster.member("n1").is_given_up);
    cluster.command(Command::SetIntent { node, intent: Intent::Serve }).unwrap();
    assert!(!cluster.member("n1").is_given_up);

    cluster.command(Command::RemoveNode { node, force: true, clock: 0 }).unwrap();
    let arrival = cluster.arrival("n1", "z1");
    cluster.arrive(arrival).unwrap();
    assert!(!cluster.member("n1").is_given_up);
}

#[test]
fn a_store_is_refused_if_it_has_served_in_an_era_that_this_history_has_neither_shared_nor_skipped() {
    let mut cluster = Cluster::new(3, 3);
    let term_of = |era: u64, skipped: u64| era * Era::TERMS + skipped;
    let position = cluster.state.position().next();
    cluster.state.apply(&Entry { position, term: term_of(2, 7), proposals: Vec::new() });

    for (era_term, is_refused) in [
        (0, false),
        (term_of(1, 5), false),
        (term_of(2, 7), false),
        (term_of(2, 5), true),
        (term_of(3, 7), true),
    ] {
        let mut arrival = cluster.arrival("n1", "");
        arrival.drives[0].proof.relies_on = HistoryMark { era_term, term: era_term, position };
        let expected = if is_refused { Err(Refusal::OtherHistory { name: "n1".into() }) } else { Ok(()) };
        assert_eq!(cluster.arrive(arrival), expected, "term {era_term}");
    }
}

/// The forced log ends in entries that two deposed leaders never committed.
#[test]
fn a_store_loses_its_seats_if_the_forced_log_has_another_entry_in_the_place_of_the_one_that_it_relies_on() {
    let append = |cluster: &mut Cluster, term, events: Vec<Event>| {
        let proposals = events.into_iter().map(|event| cluster.propose(event)).collect();
        cluster.state.apply(&Entry { position: cluster.state.position().next(), term, proposals });
    };
    for has_deleted in [false, true] {
        let [mut abandoned, mut forced] = [(); 2].map(|()| Cluster::new(3, 3).with_disks(1));
        append(&mut abandoned, 3, Vec::new());
        if has_deleted {
            let removal = Command::purge(abandoned.disk("d1").id, true);
            let removal = Event::command(removal, abandoned.state.position());
            append(&mut abandoned, 3, vec![removal]);
        }
        for term in [2, 4, Era::default().next_term()] {
            append(&mut forced, term, Vec::new());
        }

        let mut arrival = forced.arrival("n1", "");
        arrival.drives[0].proof.relies_on = abandoned.state.mark();
        forced.arrive(arrival).unwrap();
        let slot = forced.state.slots_of(id("n1").drive(1)).next().unwrap();
        assert_eq!(forced.state.is_holder(id("n1").drive(1), slot), !has_deleted);
    }
}

#[test]
fn a_store_loses_its_seats_if_the_forced_log_ends_in_other_events_at_the_position_that_it_relies_on() {
    for abandoned_term in [1, 2] {
        let [mut abandoned, mut forced] = [(); 2].map(|()| Cluster::new(3, 3).with_disks(1));
        for (cluster, term) in [(&mut abandoned, abandoned_term), (&mut forced, 1)] {
            let proposals = vec![cluster.propose(Event::Barrier)];
            cluster.state.apply(&Entry { position: cluster.state.position().next(), term, proposals });
        }
        let (position, term) = (forced.state.position().next(), Era::default().next_term());
        forced.state.apply(&Entry { position, term, proposals: Vec::new() });

        let mut arrival = forced.arrival("n1", "");
        arrival.drives[0].proof.relies_on = abandoned.state.mark();
        forced.arrive(arrival).unwrap();
        let slot = forced.state.slots_of(id("n1").drive(1)).next().unwrap();
        assert_eq!(forced.state.is_holder(id("n1").drive(1), slot), abandoned_term == 1);
    }
}
