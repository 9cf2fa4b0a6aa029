//! Recovery and rebalancing (joint-quorum rule), and loss (no-silent-loss rule).

mod cluster;

use std::collections::BTreeSet;
use std::time::Duration;

use cluster::*;
use paddock_health::{Code, Preview, SlotCounts};
use paddock_membership::*;
use paddock_types::*;

/// Nine nodes, and open moves to a tenth that has not been filled.
fn mid_move() -> (Cluster, SlotId, Move) {
    let mut cluster = Cluster::new(9, 3).with_disks(4);
    cluster.fills = false;
    cluster.join("n10", "z1");
    cluster.run_for(seconds(5));
    let (slot, moving) = cluster.state.moves().next().unwrap();
    (cluster, slot, moving)
}

fn hand_over(slot: SlotId, moving: Move) -> Event {
    Event::Rebalance(Rebalance { hand_over: vec![(slot, moving.epoch)], ..Rebalance::default() })
}

fn open(slot: SlotId, outgoing_replica: NodeId, incoming_replica: NodeId) -> Event {
    Event::Rebalance(Rebalance {
        open: vec![PlannedMove {
            slot,
            outgoing_replica: outgoing_replica.drive(1),
            incoming_replica: incoming_replica.drive(1),
        }],
        ..Rebalance::default()
    })
}

#[test]
fn a_node_away_past_grace_is_replaced_and_nothing_else_moves() {
    let mut cluster = Cluster::new(9, 3).with_disks(32);
    let held = cluster.state.slot_count(id("n1").drive(1)) as usize;
    cluster.stop("n1");
    cluster.run_for(seconds(600));
    assert_eq!(cluster.codes(), [Code::NodesOut, Code::Rebalancing]);
    cluster.settle();
    assert_eq!((cluster.moves_opened(), cluster.state.slot_count(id("n1").drive(1))), (held, 0));
}

#[test]
fn status_says_that_a_move_may_wait_for_a_node_that_is_out_while_another_copy_is_damaged() {
    let mut cluster = Cluster::new(9, 3).with_disks(1);
    let (disk, index) = (cluster.disk("d1"), ObjectIndex(0));
    let block = BlockId { object: ObjectId { slot: disk.slot_of(index), layer: disk.top, index }, block: 0 };
    let [out, damaged, _] = cluster.state.slot(block.object.slot).unwrap().homes();
    let name = cluster.state.member(out.host()).unwrap().name.clone();
    let advice = |cluster: &Cluster| {
        cluster.health().exceptions.into_iter().find(|it| it.code == Code::NodesOut).unwrap().next
    };
    cluster.fills = false;
    cluster.stop(&name);
    cluster.run_for(seconds(600));
    assert_eq!(advice(&cluster), Code::NodesOut.next_step());

    cluster.order(Event::Damaged { drive: damaged, blocks: vec![block] }).unwrap();

    assert!(advice(&cluster).starts_with(&format!("start {name}: ")), "{}", advice(&cluster));

    let removal = Command::RemoveNode { node: out.host(), force: false, clock: 0 };
    assert!(matches!(cluster.command(removal), Err(Refusal::MayBeNeeded { .. })));
    cluster.command(Command::SetIntent { node: out.host(), intent: Intent::Remove }).unwrap();
    assert!(advice(&cluster).ends_with("--force"), "{}", advice(&cluster));
    cluster.command(Command::RemoveNode { node: out.host(), force: true, clock: 0 }).unwrap();
    assert_eq!(advice(&cluster), Code::NodesOut.next_step());
}

#[test]
fn a_join_storm_is_one_quick_rebalance_in_few_epochs() {
    let mut cluster = Cluster::new(9, 3).with_disks(800);
    for i in 10..=15 {
        cluster.join(&format!("n{i}"), &format!("z{}", i % 3 + 1));
        cluster.run_for(seconds(1));
    }
    let stormy = cluster.state.epoch();
    assert!(cluster.settle() <= seconds(5));
    let moved: u32 = (10..=15).map(|i| cluster.state.slot_count(id(&format!("n{i}")).drive(1))).sum();
    assert_eq!(cluster.moves_opened(), moved as usize);
    assert!(moved > 7000 && cluster.state.epoch().0 - stormy.0 <= 16);
}

#[test]
fn the_nodes_of_a_join_storm_get_their_first_moves_a_few_at_a_time() {
    let mut cluster = Cluster::new(9, 3).with_disks(32);
    cluster.fills = false;
    (10..22).for_each(|i| cluster.join(&format!("n{i}"), &format!("z{}", i % 3 + 1)));
    let mut receiving = BTreeSet::new();
    for _ in 0..100 {
        cluster.run_for(Duration::from_millis(50));
        receiving.insert(BTreeSet::from_iter(cluster.state.moves().map(|(_, it)| it.incoming())).len());
    }
    assert_eq!(Vec::from_iter(receiving), [0, 3, 6, 9, 12]);
}

#[test]
fn a_slot_is_handed_over_only_once_filled_and_keeps_the_incoming_replica_s_assignment() {
    let (mut cluster, slot, moving) = mid_move();
    assert_eq!(cluster.order(hand_over(slot, moving)), Err(Refusal::Stale));
    assert_eq!(cluster.order_all(cluster.move_reports()).epoch, None);
    let before = cluster.state.clone();
    cluster.order(hand_over(slot, moving)).unwrap();
    let after = cluster.state.slot(slot).unwrap();
    assert_eq!(
        (
            after.assignment(moving.incoming().unwrap()),
            after.assignment(before.slot(slot).unwrap().outgoing().unwrap())
        ),
        (Some(moving.epoch), None)
    );
    assert_eq!(cluster.state.slots_changed_since(&before), [slot]);
}

#[test]
fn an_incoming_replica_that_leaves_or_rejoins_loses_its_moves_and_their_fills() {
    for interrupt in [Cluster::stop, Cluster::start] {
        let (mut cluster, slot, moving) = mid_move();
        let notices = cluster.move_reports();
        cluster.order_all(notices.clone());
        interrupt(&mut cluster, "n10");
        assert_eq!(cluster.order(hand_over(slot, moving)), Err(Refusal::Stale));
        cluster.start("n10");
        cluster.run_for(seconds(2));
        cluster.order_all(notices);
        assert!(!cluster.state.slot(slot).unwrap().moving.unwrap().is_reported());
    }
}

#[test]
fn a_move_is_called_off_when_its_target_changes() {
    let (mut cluster, slot, moving) = mid_move();
    cluster.order_all(cluster.move_reports());
    cluster.command(Command::SetIntent { node: id("n10"), intent: Intent::Drain }).unwrap();
    cluster.order(hand_over(slot, moving)).unwrap();
    cluster.settle();
    assert_eq!(cluster.state.slot_count(id("n10").drive(1)), 0);
}

#[test]
fn no_move_opens_that_would_lose_a_zone_or_lack_two_sources() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    cluster.join("n4", "z1");
    cluster.command(Command::SetIntent { node: id("n1"), intent: Intent::Drain }).unwrap();
    cluster.join("n5", "z2");
    cluster.command(Command::SetIntent { node: id("n2"), intent: Intent::Drain }).unwrap();
    let slot = cluster.disk("d1").slots()[0];
    assert_eq!(cluster.order(open(slot, id("n2"), id("n4"))), Err(Refusal::Stale), "two copies in z1");
    cluster.wipe("n3");
    cluster.stop("n2");
    assert_eq!(
        cluster.order(open(slot, id("n1"), id("n4"))),
        Err(Refusal::Stale),
        "the absent replica goes first"
    );
    cluster.start("n3");
    assert_eq!(cluster.order(open(slot, id("n2"), id("n5"))), Err(Refusal::Stale), "one source");
    cluster.start("n2");
    cluster.order_all(cluster.move_reports());
    cluster.stop("n2");
    assert_eq!(cluster.order(open(slot, id("n2"), id("n5"))), Ok(()));
}

#[test]
fn slots_that_lack_a_copy_move_first() {
    let mut cluster = Cluster::new(6, 3).with_disks(200);
    cluster.fills = false;
    cluster.stop("n1");
    cluster.command(Command::SetIntent { node: id("n1"), intent: Intent::Remove }).unwrap();
    cluster.join("n7", "z1");
    cluster.run_for(seconds(5));
    assert!(
        cluster.state.moves().filter(|(_, moving)| moving.incoming() == Some(id("n7").drive(1))).count()
            > 100
    );
    let mut steps = cluster.state.moves().filter_map(|(slot, _)| cluster.state.planned_move(slot));
    assert!(steps.all(|step| step.outgoing_replica == id("n1").drive(1)));
}

#[test]
fn with_two_zones_left_slots_keep_their_replicas() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    cluster.stop("n1");
    cluster.run_for(seconds(700));
    assert_eq!(cluster.health().slots, SlotCounts { in_use: 8, degraded: 8, ..SlotCounts::default() });
    assert_eq!(cluster.codes(), [Code::NodesOut, Code::TooFewZones]);
}

#[test]
fn recovery_is_held_loudly_until_the_data_fits() {
    let mut cluster = Cluster::new(4, 4).with_disks(8);
    for name in ["n1", "n2", "n3", "n4"] {
        cluster.store(name).used_bytes = 750 * GIB;
    }
    cluster.stop("n1");
    cluster.run_for(seconds(700));
    assert!(cluster.moves_opened() == 0 && cluster.codes().contains(&Code::RecoveryHeld));
    cluster.join("n5", "z1");
    cluster.settle();
}

#[test]
fn a_full_node_is_given_nothing_and_a_paused_recovery_opens_nothing() {
    let mut cluster = Cluster::new(3, 3).with_disks(8);
    cluster.join("n4", "z1");
    cluster.store("n4").used_bytes = 901 * GIB;
    cluster.store("n4").utilization.capacity = 91;
    cluster.run_for(seconds(10));
    assert_eq!(cluster.codes(), [Code::RecoveryHeld, Code::NearFull, Code::Rebalancing]);
    cluster.command(Command::PauseRecovery(true)).unwrap();
    cluster.store("n4").used_bytes = 0;
    cluster.store("n4").utilization.capacity = 0;
    cluster.run_for(seconds(10));
    assert_eq!(cluster.moves_opened(), 0);
    cluster.command(Command::PauseRecovery(false)).unwrap();
    cluster.settle();
}

#[test]
fn a_preview_names_what_will_move() {
    let mut cluster = Cluster::new(9, 3).with_disks(16);
    for name in (1..=9).map(|i| format!("n{i}")) {
        cluster.store(&name).used_bytes = u64::from(cluster.state.slot_count(id(&name).drive(1))) * GIB;
    }
    let command = Command::SetWeight { node: id("n1"), weight: 3 };
    let preview = Preview::of(&cluster.state, &cluster.reports, &command).unwrap();
    cluster.command(command).unwrap();
    assert_eq!(cluster.health().bytes_to_move, preview.bytes);
    cluster.settle();
    let copies = cluster.moves_opened() as u64;
    assert!(copies > 0 && preview == Preview { copies, bytes: copies * GIB, fits: true, ..preview });
}

#[test]
fn lost_slots_stall_their_disks_until_the_operator_accepts_the_loss() {
    let mut cluster = Cluster::new(6, 3).with_disks(1);
    let accept = |cluster: &mut Cluster| cluster.command(cluster.state.plan_loss(&[]).unwrap().command());
    cluster.stop("n1");
    cluster.stop("n3");
    assert_eq!(cluster.health().stalled_disks, ["d1"]);
    assert_eq!(accept(&mut cluster), Err(Refusal::NothingLost), "they may still return");

    cluster.run_for(seconds(3600));
    let lost = cluster.state.lost_slots();
    assert_eq!((cluster.health().slots.stalled, cluster.codes()[0]), (lost.len(), Code::DataLost));
    accept(&mut cluster).unwrap();
    assert!(cluster.disk("d1").unclean && cluster.disk("d1").generation == cluster.state.latest_generation());
    assert!(cluster.state.unverified_slots(id("n2").drive(1)).eq(lost.iter().copied()));

    for name in ["n2", "n4", "n5", "n6"] {
        _ = cluster.verify(name);
    }
    cluster.settle();
}

#[test]
fn a_rebuild_shows_the_bytes_to_move_and_when_it_will_end() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    cluster.store("n2").used_bytes = 16 * GIB;
    cluster.store("n3").used_bytes = 16 * GIB;
    cluster.wipe("n1");
    cluster.start("n1");
    cluster.report("n1").rates.filled_bytes_per_second = GIB / 2;
    let health = cluster.health();
    assert_eq!(health.bytes_to_move, 16 * GIB);
    assert_eq!(health.time_to_move, Some(seconds(32)));
}

#[test]
fn a_node_that_nears_a_limit_other_than_its_capacity_is_named_and_given_nothing() {
    for (limit, fill) in [
        ("file system", Utilization { file_system: 91, ..Utilization::default() }),
        ("objects", Utilization { objects: 91, ..Utilization::default() }),
    ] {
        let mut cluster = Cluster::new(3, 3).with_disks(8);
        cluster.join("n4", "z1");
        cluster.store("n4").utilization = fill;
        cluster.run_for(seconds(10));
        assert_eq!(cluster.moves_opened(), 0);
        assert_eq!(cluster.health().exceptions[1].message, format!("over 80% full ({limit}): n4"));
    }
}
