//! Pools: which nodes store a disk, and what one pool's trouble means for another.

mod cluster;

use std::collections::BTreeSet;
use std::time::Duration;

use cluster::*;
use paddock_health::{Code, Level, PoolHealth, Space, reason_not_to_stop};
use paddock_membership::*;
use paddock_types::*;

/// Nodes n1 to n6 have the disks d1 to d4. Nodes s1, s2, ... of the pool `slow` have the disk `archive`.
fn two_pools(slow_nodes: usize) -> Cluster {
    let mut cluster = Cluster::new(6, 3).with_disks(4).with_pool("slow", slow_nodes, 3);
    cluster.create_in("slow", "archive", 200 * GIB).unwrap();
    cluster.log_boots();
    cluster
}

/// The first letters of the nodes that have any part in the disk's slots.
fn stored_on(cluster: &Cluster, disk: &str) -> String {
    cluster.state.check_invariants();
    let slots = cluster.disk(disk).slots().into_iter().map(|it| cluster.state.slot(it).unwrap());
    let names = slots.flat_map(|it| it.all_replicas()).map(|it| cluster.state.name_of(it.host()));
    BTreeSet::from_iter(names.map(|name| name.chars().next().unwrap())).into_iter().collect()
}

fn begin(cluster: &mut Cluster, names: &[&str]) -> Outcome {
    let nodes = names.iter().map(|name| id(name)).collect();
    cluster.command(Command::BeginMaintenance { nodes, lasts: seconds(600), grace: None, renews: false })
}

fn health_of_pools(cluster: &Cluster) -> [PoolHealth; 2] {
    cluster.health().pools.try_into().unwrap()
}

#[test]
fn a_new_pool_moves_nothing_and_takes_disks_once_it_has_three_zones() {
    let mut cluster = Cluster::new(6, 3).with_disks(4).with_pool("slow", 2, 3);
    let refusal = Refusal::TooFewZonesInPool { pool: "slow".into(), zones: 2 };
    assert_eq!(cluster.create_in("slow", "archive", GIB), Err(refusal));
    assert_eq!(cluster.codes(), [Code::TooFewZones]);
    assert_eq!(health_of_pools(&cluster).map(|it| it.level), [Level::Ok, Level::Warning]);

    cluster.join_pool("s3", "z3", "slow").unwrap();
    cluster.create_in("slow", "archive", GIB).unwrap();
    cluster.command(Command::GrowDisk { disk: cluster.disk("archive").id, size: 500 * GIB }).unwrap();
    cluster.run_for(seconds(60));
    assert_eq!((cluster.moves_opened(), cluster.codes()), (0, vec![]));
    assert_eq!([stored_on(&cluster, "d1"), stored_on(&cluster, "archive")], ["n", "s"]);
}

#[test]
fn a_mistyped_pool_takes_neither_a_node_nor_a_disk() {
    let mut cluster = two_pools(3);
    let refusal = Err(Refusal::NoSuchPool { name: "slwo".into(), pools: "default, slow".into() });
    assert_eq!(cluster.join_pool("s4", "z1", "slwo"), refusal);
    assert_eq!(cluster.create_in("slwo", "other", GIB), refusal);
    assert_eq!(cluster.command(Command::SetPool { node: id("s1"), pool: "slwo".into() }), refusal);
    let twin = Command::CreatePool { name: "Slow".into(), drives: 1 };
    assert_eq!(cluster.command(twin), Err(Refusal::PoolExists { name: "slow".into() }));
    assert_eq!((cluster.state.pools().count(), cluster.state.members().len()), (2, 9));
}

#[test]
fn a_node_that_rejoins_keeps_its_pool_whatever_its_configuration_says() {
    let mut cluster = two_pools(3);
    cluster.stop("s1");
    cluster.start("s1");
    cluster.join_pool("n1", "z1", "slow").unwrap();
    assert_eq!(["s1", "n1"].map(|it| cluster.state.pool_name(cluster.member(it).pool)), ["slow", "default"]);
}

#[test]
fn stand_ins_come_from_the_slot_s_own_pool_or_not_at_all() {
    for (slow_nodes, has_stand_ins) in [(3, false), (6, true)] {
        let mut cluster = two_pools(slow_nodes);
        cluster.stop("s1");
        cluster.stop("n1");
        cluster.run_for(seconds(10));
        assert_eq!(health_of_pools(&cluster).map(|it| it.slots.with_stand_in > 0), [true, has_stand_ins]);
        assert_eq!([stored_on(&cluster, "d1"), stored_on(&cluster, "archive")], ["n", "s"]);
    }
}

#[test]
fn a_disk_that_is_created_while_its_nodes_are_away_takes_a_detour_within_its_pool() {
    let mut cluster = two_pools(6);
    cluster.stop("s1");
    cluster.stop("s2");
    cluster.create_in("slow", "new", 500 * GIB).unwrap();
    assert!(cluster.state.last_detour() > Position(0));
    assert!(!cluster.disk("new").slots().into_iter().any(|slot| cluster.state.is_stalled(slot)));
    assert_eq!(stored_on(&cluster, "new"), "s");
}

#[test]
fn a_lost_zone_s_copies_are_not_made_anew_in_another_pool() {
    let mut cluster = two_pools(3);
    cluster.stop("s1");
    cluster.run_for(seconds(700));
    assert_eq!(cluster.member("s1").state, MemberState::Out);
    assert_eq!((cluster.moves_opened(), stored_on(&cluster, "archive")), (0, "s".into()));
    cluster.command(Command::create_disk("more", GIB)).unwrap();

    cluster.join_pool("s4", "z1", "slow").unwrap();
    cluster.settle();
    assert_eq!(cluster.state.host_slot_count(id("s4")) as usize, cluster.disk("archive").slots().len());
}

#[test]
fn a_clone_is_in_its_origin_s_pool_unless_it_names_another() {
    let mut cluster = two_pools(3);
    let disk = cluster.disk("archive").id;
    cluster.command(Command::clone_disk(disk, "same")).unwrap();
    let (name, labels, pool) = ("other".into(), Labels::default(), Some("default".into()));
    cluster.command(Command::Clone { disk, snapshot: None, name, size: None, labels, pool }).unwrap();
    assert_eq!([stored_on(&cluster, "same"), stored_on(&cluster, "other")], ["s", "n"]);

    cluster.stop("s1");
    cluster.stop("s2");
    assert_eq!(cluster.health().stalled_disks, ["archive", "other", "same"]);
}

#[test]
fn a_pool_that_is_down_holds_up_no_wave_and_no_wait_of_another() {
    let mut cluster = two_pools(3);
    cluster.stop("s2");
    cluster.stop("s3");
    assert_eq!(
        health_of_pools(&cluster).map(|it| (it.level, it.is_settled)),
        [(Level::Ok, true), (Level::Stalled, false)]
    );
    assert!(matches!(begin(&mut cluster, &["s1"]), Err(Refusal::Unsafe(UnsafeToStop::PeerAway { .. }))));
    begin(&mut cluster, &["n1"]).unwrap();
}

#[test]
fn waves_of_two_pools_may_overlap_unless_a_host_has_nodes_of_both() {
    let mut cluster = two_pools(3);
    begin(&mut cluster, &["n1"]).unwrap();
    begin(&mut cluster, &["s2"]).unwrap();
    cluster.command(Command::EndMaintenance { nodes: vec![id("s2")] }).unwrap();

    let arrival = cluster.arrival("s4", "z2");
    cluster.arrive(Arrival { address: "n3:7402".into(), pool: Some("slow".into()), ..arrival }).unwrap();
    assert!(matches!(begin(&mut cluster, &["s4"]), Err(Refusal::Unsafe(UnsafeToStop::Reserved { .. }))));
}

/// Gives the pool a node on the host of this one.
fn share_host(cluster: &mut Cluster, pool: &str, name: &str, beside: &str) {
    let zone = cluster.member(beside).zone.clone();
    let arrival = cluster.arrival(name, &zone);
    cluster
        .arrive(Arrival { address: format!("{beside}:7402"), pool: Some(pool.into()), ..arrival })
        .unwrap();
}

#[test]
fn waves_of_two_pools_do_not_stop_two_zones_of_a_third_that_shares_their_hosts() {
    let mut cluster = two_pools(3);
    cluster.command(Command::CreatePool { name: "fast".into(), drives: 3 }).unwrap();
    share_host(&mut cluster, "fast", "f4", "n1");
    share_host(&mut cluster, "slow", "s4", "n3");
    begin(&mut cluster, &["f4"]).unwrap();

    assert!(matches!(begin(&mut cluster, &["s4"]), Err(Refusal::Unsafe(UnsafeToStop::Reserved { .. }))));
    assert_eq!(begin(&mut cluster, &["n1"]), Ok(()), "that is on the host which is reserved already");
}

#[test]
fn a_wave_is_refused_if_its_host_s_other_node_has_one_of_only_two_copies() {
    let mut cluster = Cluster::new(3, 3).with_disks(1).with_pool("slow", 3, 3);
    share_host(&mut cluster, "slow", "s4", "n1");
    cluster.stop("n2");
    cluster.run_for(seconds(700));
    assert_eq!(cluster.member("n2").state, MemberState::Out);

    assert!(matches!(begin(&mut cluster, &["s4"]), Err(Refusal::Unsafe(UnsafeToStop::LosesQuorum { .. }))));
    assert_eq!(begin(&mut cluster, &["s1"]), Ok(()));
}

#[test]
fn the_plan_halves_the_zones_of_each_pool_that_has_none_to_spare() {
    let cluster = Cluster::new(4, 4).with_pool("slow", 6, 3);
    let waves = Vec::from_iter(cluster.state.waves().iter().map(|wave| cluster.state.names_of(wave)));
    assert_eq!(waves, ["n1 s1", "n2 s2", "n3 s3", "n4", "s4", "s5", "s6"]);
}

#[test]
fn writes_that_only_another_pool_has_missed_are_no_reason_not_to_stop() {
    let mut cluster = two_pools(3);
    let slow = cluster.member("s1").pool;
    cluster.store("s2").slots_behind = 3;
    let report = &mut cluster.report("n3").gateway;
    (report.hints_owed, report.missing, report.missing_in) =
        (2, Missing::Several, PoolSet::from_iter([slow]));
    let may_stop = |name| {
        reason_not_to_stop(&cluster.state, &cluster.reports, &[id(name)], Duration::ZERO, Duration::ZERO)
            .is_none()
    };
    assert_eq!(["n1", "s1"].map(may_stop), [true, false]);
    assert_eq!(health_of_pools(&cluster).map(|it| it.slots.degraded), [0, 5]);
}

#[test]
fn a_full_pool_holds_back_neither_the_space_nor_the_recovery_of_another() {
    let mut cluster = two_pools(6);
    for node in 1..=6 {
        cluster.store(&format!("s{node}")).used_bytes = 940 * GIB;
    }
    let writable = |(pool, _)| Space::of(&cluster.state, &cluster.reports, pool).writable_bytes / GIB;
    assert_eq!(Vec::from_iter(cluster.state.pools().map(writable)), [2000, 120]);

    for node in ["n1", "s1"] {
        cluster.command(Command::SetIntent { node: id(node), intent: Intent::Drain }).unwrap();
    }
    let slots_of_s1 = cluster.state.host_slot_count(id("s1"));
    cluster.run_for(seconds(60));
    assert_eq!(["n1", "s1"].map(|it| cluster.state.host_slot_count(id(it))), [0, slots_of_s1]);
    assert!(cluster.codes().contains(&Code::RecoveryHeld));
}

#[test]
fn the_moves_of_a_slow_pool_leave_room_for_those_of_another() {
    let mut cluster = two_pools(6);
    cluster.balancer =
        paddock_balancer::Balancer::new(paddock_balancer::Tuning { max_moves: 2, ..Default::default() });
    cluster.fills = false;
    for node in ["s1", "n1"] {
        cluster.command(Command::SetIntent { node: id(node), intent: Intent::Drain }).unwrap();
        cluster.run_for(seconds(10));
    }
    let from =
        cluster.state.planned_moves().map(|(.., step)| cluster.state.name_of(step.outgoing_replica.host()));
    assert_eq!(Vec::from_iter(from), ["n1", "n1", "s1", "s1"]);
}

#[test]
fn the_last_node_of_a_zone_is_needed_whatever_other_pools_have_there() {
    let mut cluster = two_pools(3);
    let refusal = Refusal::TooFewZonesInPool { pool: "slow".into(), zones: 2 };
    assert_eq!(cluster.command(Command::SetIntent { node: id("s1"), intent: Intent::Drain }), Err(refusal));
}

#[test]
fn a_node_changes_its_pool_only_once_it_is_drained() {
    let mut cluster = two_pools(3);
    let change = || Command::SetPool { node: id("n1"), pool: "slow".into() };
    assert_eq!(cluster.command(change()), Err(Refusal::NodeHasSlots { name: "n1".into() }));
    cluster.command(Command::SetIntent { node: id("n1"), intent: Intent::Drain }).unwrap();
    cluster.settle();
    cluster.command(change()).unwrap();
    cluster.command(Command::SetIntent { node: id("n1"), intent: Intent::Serve }).unwrap();
    cluster.settle();
    assert_eq!(stored_on(&cluster, "archive"), "ns");
}

#[test]
fn a_node_that_is_being_filled_or_stands_in_keeps_its_pool() {
    let change = |name| Command::SetPool { node: id(name), pool: "slow".into() };
    let mut cluster = two_pools(3);
    cluster.fills = false;
    cluster.join("n7", "z1");
    cluster.run_for(seconds(10));
    assert_eq!(cluster.command(change("n7")), Err(Refusal::NodeHasSlots { name: "n7".into() }));

    let mut cluster = two_pools(3);
    cluster.command(Command::PauseRecovery(true)).unwrap();
    cluster.join("n7", "z4");
    cluster.stop("n1");
    cluster.run_for(seconds(10));
    assert_eq!(cluster.command(change("n7")), Err(Refusal::NodeHasSlots { name: "n7".into() }));
}

#[test]
fn a_pool_is_removed_only_without_disks_and_nodes_and_leaves_nothing_to_the_next() {
    let mut cluster = two_pools(3);
    let is_refused = |cluster: &mut Cluster| {
        matches!(
            cluster.command(Command::RemovePool { name: "slow".into() }),
            Err(Refusal::CannotRemovePool { .. })
        )
    };
    for node in ["s1", "s2", "s3"] {
        cluster.stop(node);
        cluster.command(Command::RemoveNode { node: id(node), force: true, clock: 0 }).unwrap();
    }
    assert!(is_refused(&mut cluster));
    cluster.command(Command::purge(cluster.disk("archive").id, false)).unwrap();
    cluster.join_pool("s4", "z1", "slow").unwrap();
    assert!(is_refused(&mut cluster));
    cluster.command(Command::SetPool { node: id("s4"), pool: "default".into() }).unwrap();
    assert!(!is_refused(&mut cluster));

    cluster.command(Command::CreatePool { name: "next".into(), drives: 1 }).unwrap();
    cluster.state.check_invariants();
    assert_eq!(cluster.state.members_in(cluster.state.find_pool(Some("next")).unwrap()).count(), 0);
}

#[test]
fn a_quota_in_one_pool_limits_creation_growth_and_relabelling_only_there() {
    let mut cluster = two_pools(3);
    let quota = |bytes| Command::SetPoolQuota { project: "shop".into(), pool: "slow".into(), bytes };
    cluster.command(quota(Some(10 * GIB))).unwrap();
    let labels = || Labels::from_iter([Label::new("project", "shop")]);
    let create = |name: &str, size, pool: &str| {
        Command::CreateDisk(NewDisk { labels: labels(), pool: Some(pool.into()), ..NewDisk::new(name, size) })
    };
    cluster.command(create("large", 100 * GIB, "default")).unwrap();
    cluster.command(create("small", 10 * GIB, "slow")).unwrap();
    for command in [
        create("more", GIB, "slow"),
        Command::GrowDisk { disk: cluster.disk("small").id, size: 11 * GIB },
        Command::LabelDisk { disk: cluster.disk("archive").id, set: labels(), unset: Vec::new() },
    ] {
        assert!(matches!(cluster.command(command), Err(Refusal::OverQuotaInPool { .. })));
    }
    let snapshot = Command::Snapshot { disk: cluster.disk("small").id, name: "own".into() };
    let from =
        Provenance { seen: cluster.state.position(), era: None, caller: Some(admin_of("shop")), time: 0 };
    assert!(matches!(cluster.order(Event::Command(snapshot, from)), Err(Refusal::OverQuotaInPool { .. })));

    cluster.command(quota(None)).unwrap();
    cluster.command(create("more", GIB, "slow")).unwrap();
}

#[test]
fn the_default_pool_votes_unless_another_is_far_larger() {
    for (nodes, voting) in [(12, "default"), (13, "slow")] {
        let mut cluster = Cluster::new(3, 3).with_pool("slow", nodes, 3);
        cluster.stop("s1");
        assert_eq!(cluster.state.pool_name(cluster.state.voting_pool()), voting);
    }
}

#[test]
fn pools_outlast_the_state_s_encoding() {
    let cluster = two_pools(3);
    let decoded = encoding::decode::<State>(&encoding::encode(&cluster.state)).unwrap();
    assert_eq!(decoded, cluster.state);
}
