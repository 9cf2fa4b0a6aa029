//! Who stands in for a wave, and who does not.

mod cluster;

use std::collections::BTreeSet;

use cluster::*;
use paddock_health::Cover;
use paddock_membership::*;
use paddock_types::ObjectId;

/// Reserves the nodes, and lets the balancer do its work.
fn begin(cluster: &mut Cluster, names: &[&str]) -> Cover {
    let nodes = names.iter().map(|name| id(name)).collect();
    cluster
        .command(Command::BeginMaintenance { nodes, lasts: seconds(900), grace: None, renews: false })
        .unwrap();
    cluster.run_for(seconds(2));
    cluster.state.check_invariants();
    for (slot, _) in cluster.state.slots() {
        let occupants = cluster.state.slot(slot).unwrap().occupants();
        assert_eq!(BTreeSet::from(occupants.map(|it| &cluster.state.host_of(it).zone)).len(), 3);
    }
    Cover::of(&cluster.state, &cluster.reports)
}

fn stand_ins_on(cluster: &Cluster, name: &str) -> usize {
    cluster.state.host_stand_in_count(id(name))
}

#[test]
fn a_zone_s_stand_ins_are_spread_over_all_other_nodes() {
    let mut cluster = Cluster::new(10, 5).with_disks(400);
    let cover = begin(&mut cluster, &["n1", "n2"]);
    let seats = cluster.state.host_slot_count(id("n1")) + cluster.state.host_slot_count(id("n2"));
    assert_eq!((cover.covered, cover.uncovered), (seats as usize, 0));
    let shares =
        Vec::from_iter((3..=10).map(|n| stand_ins_on(&cluster, &format!("n{n}")) * 800 / cover.covered));
    assert!(shares.iter().all(|percent| (75..125).contains(percent)), "{shares:?}");
}

#[test]
fn with_three_zones_a_node_s_own_zone_stands_in_until_all_of_it_is_reserved() {
    let mut cluster = Cluster::new(9, 3).with_disks(20);
    assert_eq!(begin(&mut cluster, &["n1"]).reason(), None);
    assert!(stand_ins_on(&cluster, "n2") > 0);

    let cover = begin(&mut cluster, &["n2"]);
    assert_eq!((cover.covered, cover.uncovered), (stand_ins_on(&cluster, "n3"), 0));
    let cover = begin(&mut cluster, &["n3"]);
    assert_eq!((cover.covered, cover.pending), (0, 0));
    assert_eq!(cover.reason().unwrap(), "there is no zone to spare");
}

#[test]
fn a_cluster_with_no_zone_to_spare_makes_no_epoch_for_a_reservation() {
    let mut cluster = Cluster::new(6, 3).with_disks(20);
    let epoch = cluster.state.epoch();
    assert_eq!(begin(&mut cluster, &["n1", "n2"]).uncovered, cluster.state.slots().count());
    assert_eq!(cluster.state.epoch(), epoch);
}

#[test]
fn a_node_that_is_nearly_full_or_being_drained_does_not_stand_in() {
    let mut cluster = Cluster::new(6, 6).with_disks(20);
    cluster.store("n5").utilization.capacity = 94;
    cluster.command(Command::PauseRecovery(true)).unwrap();
    cluster.command(Command::SetIntent { node: id("n6"), intent: Intent::Drain }).unwrap();
    let cover = begin(&mut cluster, &["n1"]);
    assert_eq!((cover.uncovered, stand_ins_on(&cluster, "n5"), stand_ins_on(&cluster, "n6")), (0, 0, 0));
}

#[test]
fn a_crash_appoints_stand_ins_and_a_later_reservation_finds_them() {
    let mut cluster = Cluster::new(5, 5).with_disks(20);
    cluster.stop("n1");
    cluster.run_for(seconds(30));
    assert_eq!(cluster.state.stand_in_count(), cluster.state.host_slot_count(id("n1")) as usize);
    assert_eq!(begin(&mut cluster, &["n1"]).covered, cluster.state.host_slot_count(id("n1")) as usize);
}

#[test]
fn a_slot_that_comes_into_use_during_the_wave_gets_a_stand_in_too() {
    let mut cluster = Cluster::new(5, 5);
    begin(&mut cluster, &["n1"]);
    cluster.stop("n1");
    let mut cluster = cluster.with_disks(4);
    cluster.run_for(seconds(2));
    assert!(cluster.state.stand_in_count() > 0);
    assert_eq!(cluster.state.stand_in_count(), cluster.state.host_slot_count(id("n1")) as usize);
}

#[test]
fn a_reservation_that_expires_returns_the_seats_and_the_next_wave_need_not_wait_for_that() {
    let mut cluster = Cluster::new(5, 5).with_disks(20);
    begin(&mut cluster, &["n1"]);
    cluster.fills = false;
    cluster.run_for(seconds(900));
    assert!(cluster.member("n1").maintenance.is_none() && cluster.state.stand_in_count() > 0);

    cluster.fills = true;
    assert_eq!(begin(&mut cluster, &["n2"]).reason(), None);
    assert_eq!(cluster.state.stand_in_count(), cluster.state.host_slot_count(id("n2")) as usize);
    assert_eq!(cluster.moves_opened(), 0);
}

#[test]
fn a_large_wave_that_never_stopped_is_released_over_several_entries() {
    let mut cluster = Cluster::new(16, 4);
    for disk in 0..120 {
        cluster.command(Command::create_disk(&format!("d{disk}"), 4096 * GIB)).unwrap();
    }
    let wave = ["n1", "n2", "n3", "n4"];
    begin(&mut cluster, &wave);
    cluster.run_for(seconds(10));
    let covered = cluster.state.stand_in_count();
    cluster.command(Command::EndMaintenance { nodes: wave.map(id).into() }).unwrap();
    assert!((1..covered * 2 / 3).contains(&cluster.state.moves().count()), "of {covered}");
    cluster.run_for(seconds(10));
    assert!(wave.iter().all(|name| cluster.member(name).maintenance.is_none()));
    assert_eq!(cluster.state.stand_in_count(), 0);
}

#[test]
fn a_report_of_moves_is_spent_once_it_is_applied_and_not_for_a_process_that_lacks_the_moves() {
    let mut cluster = Cluster::new(10, 5).with_disks(4);
    let nodes = vec![id("n1")];
    let begin =
        Command::BeginMaintenance { nodes: nodes.clone(), lasts: seconds(900), grace: None, renews: false };
    let (lagging, mut rounds) = (cluster.state.clone(), 0);
    for command in [begin, Command::EndMaintenance { nodes }] {
        cluster.command(command).unwrap();
        _ = cluster.order(Event::OpenLevellings { except: Vec::new(), crowded: Vec::new() });
        while cluster.state.moves().next().is_some() {
            for report in cluster.move_reports() {
                assert!(!cluster.state.is_spent(&report) && !lagging.is_spent(&report));
                cluster.order(report.clone()).unwrap();
                assert!(cluster.state.is_spent(&report) && cluster.order(report).is_err());
            }
            rounds += 1;
        }
    }
    assert_eq!(rounds, 3, "a levelling, and two passes");
}

#[test]
fn the_planned_waves_of_six_nodes_in_three_zones_all_get_stand_ins() {
    let waves = Cluster::new(6, 3).state.waves();
    assert_eq!(waves.len(), 6);
    for wave in waves {
        let mut cluster = Cluster::new(6, 3).with_disks(20);
        let name = cluster.state.names_of(&wave);
        let cover = begin(&mut cluster, &[&name]);
        assert!(cover.covered > 0 && cover.uncovered == 0, "{cover:?}");
    }
}

/// A stand-in discards its old copy, which may be the last good one of a block that the list leaves out.
#[test]
fn no_slot_of_a_drive_with_a_full_list_of_damage_gets_a_stand_in() {
    let mut cluster = Cluster::new(6, 6).with_disks(20);
    let slot = cluster.state.slots_of(drive("n2")).next().unwrap();
    let object = ObjectId { slot, ..ObjectId::default() };
    let blocks = (0..).take(BlockId::MAX_LISTED).map(|block| BlockId { object, block }).collect();
    cluster.order(Event::Damaged { drive: drive("n2"), blocks }).unwrap();

    cluster.stop("n1");
    cluster.run_for(seconds(10));

    assert!(cluster.state.stand_in_count() > 0);
    assert!(cluster.state.slots_of(drive("n2")).all(|slot| cluster.state.stand_in_of(slot).is_none()));
}

#[test]
fn a_drive_that_drains_keeps_its_stand_ins_while_its_node_reboots() {
    let mut cluster = Cluster::new(8, 8).with_disks(20);
    cluster.command(Command::PauseRecovery(true)).unwrap();
    cluster.command(Command::EncryptDrive { drive: drive("n1"), how: Conversion::AfterDraining }).unwrap();
    let covered = begin(&mut cluster, &["n1"]).covered;

    cluster.stop("n1");
    cluster.run_for(seconds(10));

    assert!(covered > 0 && cluster.state.stand_in_count() >= covered);
}

#[test]
fn no_change_of_zone_puts_a_stand_in_beside_another_copy() {
    let mut cluster = Cluster::new(6, 6).with_disks(1);
    begin(&mut cluster, &["n1"]);
    let slot = cluster.state.slots_of(drive("n1")).next().unwrap();
    let other = cluster.state.replicas_of(slot).unwrap().into_iter().find(|&it| it != drive("n1")).unwrap();
    let pair = [cluster.state.stand_in_of(slot).unwrap(), other];

    for [moved, stays] in [pair, [pair[1], pair[0]]] {
        let change = Command::SetZone { node: moved.host(), zone: cluster.state.host_of(stays).zone.clone() };
        assert!(matches!(cluster.command(change), Err(Refusal::StandInSharesZone { .. })));
    }
    assert_eq!(cluster.command(Command::SetZone { node: pair[0].host(), zone: "new".into() }), Ok(()));
}
