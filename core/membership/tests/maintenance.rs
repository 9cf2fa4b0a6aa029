//! Waves and maintenance reservations.

mod cluster;

use std::time::Duration;

use cluster::*;
use paddock_health::{Code, Level, reason_not_to_reserve, reason_not_to_stop};
use paddock_membership::*;
use paddock_types::{GatewayId, Peer};

fn begin(names: &[&str]) -> Command {
    let nodes = names.iter().map(|name| id(name)).collect();
    Command::BeginMaintenance { nodes, lasts: seconds(1800), grace: Some(seconds(3600)), renews: false }
}

fn refusal(cluster: &mut Cluster, names: &[&str]) -> UnsafeToStop {
    let Err(Refusal::Unsafe(cause)) = cluster.command(begin(names)) else { panic!("{names:?} may stop") };
    cause
}

#[test]
fn the_plan_takes_every_node_through_a_reboot_and_stalls_nothing() {
    let mut cluster = Cluster::new(30, 5).with_disks(64);
    let mut rebooted = 0;
    for nodes in cluster.state.waves() {
        let names: Vec<_> = nodes.iter().map(|&node| cluster.state.name_of(node)).collect();
        cluster
            .command(Command::BeginMaintenance {
                nodes: nodes.clone(),
                lasts: seconds(900),
                grace: None,
                renews: false,
            })
            .unwrap();
        names.iter().for_each(|name| cluster.stop(name));
        cluster.run_for(seconds(240));
        assert_eq!(cluster.health().level, Level::Degraded);
        for name in &names {
            cluster.start(name);
            cluster.order_all(cluster.move_reports());
            cluster.catch_up(name);
            rebooted += 1;
        }
        cluster.command(Command::EndMaintenance { nodes }).unwrap();
    }
    assert_eq!((rebooted, cluster.moves_opened()), (30, 0));
}

#[test]
fn two_operators_cannot_both_get_a_yes() {
    let mut cluster = Cluster::new(9, 3).with_disks(4);
    let applied = cluster.order_all(vec![
        Event::command(begin(&["n1"]), cluster.state.position()),
        Event::command(begin(&["n4"]), cluster.state.position()),
    ]);
    let reserved = UnsafeToStop::Reserved { node: "n4".into(), peer: "n1".into() };
    assert_eq!((&applied.outcomes[0].1, &applied.outcomes[1].1), (&Ok(()), &Err(reserved.into())));
}

#[test]
fn a_wave_is_refused_until_the_other_copies_are_whole() {
    let mut cluster = Cluster::new(9, 3).with_disks(4);
    assert!(matches!(refusal(&mut cluster, &["n1", "n4"]), UnsafeToStop::SpansZones { .. }));
    cluster.stop("n4");
    assert!(matches!(refusal(&mut cluster, &["n1"]), UnsafeToStop::PeerAway { .. }));
    cluster.wipe("n4");
    cluster.start("n4");
    assert!(matches!(refusal(&mut cluster, &["n1"]), UnsafeToStop::PeerCatchingUp { .. }));
    cluster.catch_up("n4");
    assert!(matches!(refusal(&mut cluster, &["n1"]), UnsafeToStop::LosesQuorum { peer, .. } if peer == "n4"));
    cluster.order_all(cluster.move_reports());
    cluster.command(begin(&["n1", "n2", "n3"])).unwrap();
}

#[test]
fn a_maintenance_reservation_does_not_expire_before_the_grace_that_it_gave() {
    let mut cluster = Cluster::new(9, 3).with_disks(4);
    cluster.command(begin(&["n1", "n2"])).unwrap();
    cluster.stop("n1");
    cluster.run_for(seconds(1799));
    assert_eq!(cluster.codes(), [Code::NodesAway, Code::StandIns, Code::Maintenance]);
    cluster.run_for(seconds(2));
    assert_eq!((cluster.member("n1").state, cluster.member("n2").maintenance), (MemberState::Away, None));
    cluster.run_for(seconds(1798));
    assert_eq!(cluster.member("n1").state, MemberState::Away);
    cluster.run_for(seconds(2));
    assert_eq!((cluster.member("n1").state, cluster.member("n1").maintenance), (MemberState::Out, None));
}

#[test]
fn a_wave_is_advised_against_while_another_replica_is_full_or_misses_writes() {
    let reason = |change: fn(&mut Cluster)| {
        let mut cluster = Cluster::new(9, 3).with_disks(4);
        change(&mut cluster);
        reason_not_to_stop(&cluster.state, &cluster.reports, &[id("n1")], seconds(0), seconds(0))
            .unwrap_or_default()
    };
    assert_eq!(reason(|_| {}), "");
    assert_eq!(reason(|it| it.store("n2").slots_behind = 1), "", "n2 is in the wave's zone");
    assert_eq!(reason(|it| it.store("n4").slots_behind = 1), "n4, in another zone, has missed writes");
    assert_eq!(reason(|it| it.store("n4").utilization.objects = 97), "n4, in another zone, is full");
    let owe_a_hint = |cluster: &mut Cluster| {
        let gateway = cluster.hello("g1", 1).gateway;
        cluster.reports.entry(Peer::Gateway(gateway)).or_default().report.gateway.hints_owed = 1;
    };
    assert_eq!(reason(owe_a_hint), "the writes of the gateway g1 do not reach every node");
}

#[test]
fn a_slow_node_holds_up_a_reservation_only_if_some_slot_could_have_no_stand_in() {
    let reasons = |zones, change: fn(&mut Cluster)| {
        let mut cluster = Cluster::new(zones, zones).with_disks(4);
        for witness in ["n1", "n3"] {
            cluster.report(witness).gateway.probed = Probed::default().with_slow([id("n2")]);
        }
        cluster.store("n2").slots_behind = 1;
        let gateway = &mut cluster.report("n3").gateway;
        (gateway.hints_owed, gateway.missing) = (1, Missing::Only(id("n2")));
        change(&mut cluster);
        [reason_not_to_reserve, reason_not_to_stop].map(|reason| {
            reason(&cluster.state, &cluster.reports, &[id("n1")], seconds(0), seconds(0)).unwrap_or_default()
        })
    };
    let slow = "the link of n2, in another zone, is slow or loses packets, and every write would wait for it";
    assert_eq!(reasons(4, |_| {}), ["", slow]);
    assert_eq!(reasons(3, |_| {}), [slow, slow]);
    assert_eq!(reasons(4, |it| it.store("n4").utilization.objects = 94), [slow, slow]);
    let miss_several = |cluster: &mut Cluster| {
        cluster.report("n1").gateway.probed = Probed::default();
        cluster.report("n3").gateway.missing = Missing::default();
        cluster.store("n4").slots_behind = 1;
    };
    let [lenient, strict] = reasons(4, miss_several);
    assert!(lenient.is_empty() && strict.ends_with("has missed writes"), "{lenient}; {strict}");
    assert_eq!(reasons(3, miss_several)[0], "n2, in another zone, has missed writes");
    let break_a_link = |it: &mut Cluster| it.report("n3").gateway.probed = Probed::new([id("n4")], true);
    assert_eq!(reasons(5, break_a_link)[0], "no data passes between n3 and n4, in another zone");
    assert_eq!(reasons(5, |it| it.store("n2").utilization.objects = 97)[0], "n2, in another zone, is full");
}

/// No other drive would take its place, so a write that it shares with one replica would be left on that alone.
#[test]
fn a_replica_that_has_missed_writes_holds_up_a_wave_that_stands_in_beside_it() {
    let mut cluster = Cluster::new(6, 6).with_disks(4);
    cluster.command(begin(&["n6"])).unwrap();
    cluster.run_for(seconds(10));
    cluster.command(Command::EndMaintenance { nodes: vec![id("n6")] }).unwrap();
    let slot = cluster.state.slots_of(drive("n6")).next().unwrap();
    let stand_in = cluster.state.stand_in_of(slot).unwrap().host();
    let behind = cluster.state.replicas_of(slot).unwrap().into_iter().find(|&it| it != drive("n6")).unwrap();
    let [stopping, behind] = [stand_in, behind.host()].map(|node| cluster.state.name_of(node));
    let reason = |cluster: &mut Cluster| {
        cluster.store(&behind).slots_behind = 1;
        reason_not_to_reserve(&cluster.state, &cluster.reports, &[stand_in], seconds(0), seconds(0))
    };

    let relieving = cluster.state.clone();
    cluster.command(begin(&[&stopping])).unwrap();
    assert_eq!(cluster.state.levelling_in(slot, &Spares::of(&cluster.state, &[])), None);
    cluster.state = relieving;
    assert_eq!(reason(&mut cluster), Some(format!("{behind}, in another zone, has missed writes")));

    cluster.run_for(seconds(10));
    assert_eq!((cluster.state.stand_in_count(), reason(&mut cluster)), (0, None));
}

#[test]
fn a_wave_is_advised_against_while_the_writes_of_a_node_s_own_gateway_miss_a_replica() {
    let mut cluster = Cluster::new(9, 3).with_disks(4);
    cluster.reports.entry(Peer::Node(id("n4"))).or_default().report.gateway.hints_owed = 1;

    let reason = reason_not_to_stop(&cluster.state, &cluster.reports, &[id("n1")], seconds(0), seconds(0));

    assert_eq!(reason.unwrap_or_default(), "the writes of the gateway n4 do not reach every node");
}

#[test]
fn a_wave_is_advised_against_until_every_host_with_a_disk_has_accounted_for_the_writes_before_the_request() {
    // The node is in the wave's own zone.
    for (host, peer) in [("g1", Peer::Gateway(GatewayId::of("g1"))), ("n2", Peer::Node(id("n2")))] {
        let mut cluster = Cluster::new(9, 3).with_disks(4);
        cluster.hello("g1", 1);
        let gateway = GatewayId::of(host);
        let session = cluster.state.gateway(gateway).unwrap().session;
        cluster.open(GatewayProcess { gateway, session }).unwrap();
        for (times, is_refused) in
            [([1, 1, 1], false), ([2, 1, 1], true), ([1, 2, 1], true), ([1, 1, 2], true)]
        {
            let heard = cluster.reports.entry(peer).or_default();
            [heard.age, heard.transit, heard.report.gateway.lag] = times.map(seconds);
            let reason =
                reason_not_to_stop(&cluster.state, &cluster.reports, &[id("n1")], seconds(3), seconds(60));
            assert_eq!(reason.is_some_and(|it| it.contains(host)), is_refused, "{host}: {times:?}");
        }
    }
}

#[test]
fn a_gateway_that_never_accounts_for_its_writes_holds_a_wave_up_only_while_it_has_a_disk() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    let process = cluster.hello("g1", 1);
    let report = &mut cluster.reports.entry(Peer::Gateway(process.gateway)).or_default().report.gateway;
    (report.lag, report.hints_owed) = (Duration::MAX, 1);
    for node in ["n1", "n2", "n3"] {
        cluster.store(node).compared_within = Some(seconds(1));
    }
    let grace = cluster.state.settings().grace;
    let refusals = |cluster: &Cluster| {
        [seconds(0), grace / 2, grace * 100].map(|waited| {
            reason_not_to_stop(&cluster.state, &cluster.reports, &[id("n1")], seconds(1), waited).is_some()
        })
    };
    assert_eq!(refusals(&cluster), [true, false, false]);
    cluster.open(process).unwrap();
    assert_eq!(refusals(&cluster), [true; 3]);
}

#[test]
fn the_last_report_of_a_node_that_has_stopped_is_held_against_no_gateway() {
    let mut cluster = Cluster::new(9, 3).with_disks(4);
    let gateway = cluster.hello("g1", 1).gateway;
    cluster.stop("n1");
    let last_report = cluster.store("n1");
    (last_report.slots_behind, last_report.hinted_by) = (1, Some(gateway));

    assert_eq!(
        reason_not_to_stop(&cluster.state, &cluster.reports, &[id("n1")], seconds(0), seconds(0)),
        None
    );
}

#[test]
fn a_reserved_node_is_given_no_slot() {
    let mut cluster = Cluster::new(3, 3).with_disks(4);
    cluster.fills = false;
    cluster.join("n4", "z4");
    cluster.run_for(seconds(5));
    cluster.command(begin(&["n4"])).unwrap();
    cluster.fills = true;
    cluster.run_for(seconds(60));
    assert!(cluster.moves_opened() > 0 && cluster.state.slot_count(id("n4").drive(1)) == 0);
}

#[test]
fn a_wave_is_refused_while_a_change_of_zone_leaves_two_copies_in_it() {
    let mut cluster = Cluster::new(12, 4).with_disks(16);
    cluster.command(Command::SetZone { node: id("n4"), zone: "z1".into() }).unwrap();
    assert!(matches!(refusal(&mut cluster, &["n1", "n2", "n3", "n4"]), UnsafeToStop::LosesQuorum { .. }));

    cluster.state =
        paddock_types::encoding::decode(&paddock_types::encoding::encode_numbered(&cluster.state)).unwrap();
    assert!(matches!(refusal(&mut cluster, &["n1", "n2", "n3", "n4"]), UnsafeToStop::LosesQuorum { .. }));

    cluster.run_for(seconds(30));
    cluster.command(begin(&["n1", "n2", "n3", "n4"])).unwrap();
}

#[test]
fn a_renewal_does_not_shorten_the_grace_of_a_node_that_is_away() {
    let mut cluster = Cluster::new(9, 3).with_disks(4);
    cluster.command(begin(&["n1", "n2"])).unwrap();
    cluster.stop("n1");
    cluster.run_for(seconds(900));

    let nodes = vec![id("n1"), id("n2")];
    cluster
        .command(Command::BeginMaintenance { nodes, lasts: seconds(60), grace: None, renews: true })
        .unwrap();
    cluster.run_for(seconds(2699));

    assert_eq!(cluster.member("n1").state, MemberState::Away);
}
