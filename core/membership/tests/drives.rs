//! What the state and the balancer do for nodes with several drives.

mod cluster;

use std::collections::BTreeSet;

use cluster::*;
use paddock_membership::*;
use paddock_types::ObjectId;

fn with_drives(nodes: usize, gibibytes: &[u64]) -> Cluster {
    let mut cluster = Cluster::new(0, 0);
    for node in 1..=nodes {
        for (number, size) in (1..).zip(gibibytes) {
            cluster.store(&format!("n{node}/{number}")).capacity_bytes = size * GIB;
        }
        cluster.join(&format!("n{node}"), "");
    }
    cluster.log_boots();
    cluster
}

fn departure(cluster: &Cluster, name: &str, trouble: Trouble) -> Event {
    let (drive, rejoin_epoch) = (drive(name), cluster.drive(name).rejoin_epoch);
    Event::DriveLeaves(Box::new(DriveDeparture {
        drive,
        rejoin_epoch,
        trouble,
        problem: String::new(),
        watermark: None,
    }))
}

#[test]
fn new_slots_follow_the_drives_sizes_and_no_drives_pair_off() {
    let cluster = with_drives(3, &[1000, 1000, 1000, 3000]).with_disks(75);
    let counts = ["n1/1", "n1/2", "n1/3", "n1/4"].map(|it| cluster.state.slot_count(drive(it)));
    assert!(
        counts.into_iter().zip([100, 100, 100, 300]).all(|(count, fair)| count.abs_diff(fair) <= 2),
        "{counts:?}"
    );
    let partners = cluster
        .state
        .slots()
        .filter(|(_, homes)| homes.contains(&drive("n1/1")))
        .flat_map(|(_, homes)| homes);
    assert!(BTreeSet::from_iter(partners).len() >= 7);
}

#[test]
fn drives_are_evened_out_by_their_bytes_and_then_left_alone_even_if_one_slot_is_huge() {
    for (large_slots, large_bytes, fullest) in [(100, 5 * GIB, 450 * GIB), (1, 300 * GIB, 700 * GIB)] {
        let mut cluster = with_drives(3, &[1000; 4]).with_disks(50);
        let large = BTreeSet::from_iter(cluster.state.slots_of(drive("n1/1")).take(large_slots));
        let mut moves = Vec::new();
        for _ in 0..240 {
            for id in Vec::from_iter(cluster.state.drives().map(|(id, _)| id)) {
                let bytes = cluster
                    .state
                    .slots_of(id)
                    .map(|slot| if large.contains(&slot) { large_bytes } else { 4 * GIB })
                    .sum();
                cluster.store(&cluster.state.drive_label(id)).used_bytes = bytes;
            }
            cluster.run_for(seconds(30));
            moves.push(cluster.moves_opened());
        }
        assert!(moves[120] > 0 && moves[120] == moves[239], "{moves:?}");
        assert!(cluster.report("n1").stores.values().all(|store| store.used_bytes <= fullest));
    }
}

#[test]
fn a_late_or_milder_report_of_a_drives_trouble_changes_nothing() {
    let mut cluster = with_drives(3, &[1000; 2]).with_disks(1);
    let [errors, missing] = [Trouble::Errors, Trouble::Missing].map(|it| departure(&cluster, "n1/2", it));
    cluster.order(errors.clone()).unwrap();
    assert_eq!(cluster.order(missing), Err(Refusal::Stale));
    let exception = cluster.health().exceptions.into_iter().find(|it| it.names == ["n1/2"]).unwrap();
    assert_eq!(exception.message, "failed: n1/2 (/dev/n1/2, serial S1, I/O errors)");

    cluster.start("n1");
    assert_eq!(cluster.order(errors), Err(Refusal::Stale));
    assert!(cluster.state.is_present(drive("n1/2")));
}

#[test]
fn a_fence_waits_for_every_drive_that_is_present_and_not_for_one_that_has_hung() {
    let mut cluster = with_drives(3, &[1000; 2]);
    let fence = cluster.state.position();
    for name in ["n1/1", "n2/1", "n3/1", "n3/2"] {
        cluster.store(name).installed = fence;
    }
    assert!(cluster.state.may_ignore_fence(fence, &cluster.reports));
    cluster.order(departure(&cluster, "n1/2", Trouble::Hung)).unwrap();
    assert!(!cluster.state.may_ignore_fence(fence, &cluster.reports));
}

fn remove(cluster: &mut Cluster, name: &str) -> Outcome {
    cluster.command(Command::RemoveDrive { drive: drive(name), force: false })
}

/// The drive lists a block of one of its slots.
fn list_damage(cluster: &mut Cluster, name: &str) {
    let slot = cluster.state.slots_of(drive(name)).next().unwrap();
    let blocks = vec![BlockId { object: ObjectId { slot, ..ObjectId::default() }, block: 0 }];
    cluster.order(Event::Damaged { drive: drive(name), blocks }).unwrap();
}

fn repair(cluster: &mut Cluster, name: &str) {
    cluster.order(Event::Damaged { drive: drive(name), blocks: Vec::new() }).unwrap();
}

#[test]
fn a_node_whose_heartbeats_say_nothing_of_its_store_does_not_pass_for_empty() {
    let mut cluster = with_drives(4, &[1000]).with_disks(1);
    cluster.command(Command::RemoveNode { node: id("n1"), force: false, clock: 0 }).unwrap();
    let stores = std::mem::take(&mut cluster.report("n1").stores);
    cluster.run_for(seconds(60));
    assert!(cluster.state.may_retire(id("n1")), "it has left, or still has seats");

    cluster.report("n1").stores = stores;
    cluster.run_for(seconds(5));
    assert_eq!(cluster.member("n1").state, MemberState::Out);
}

#[test]
fn an_absent_drive_retires_only_while_no_drive_knows_of_damage() {
    let mut cluster = with_drives(3, &[1000; 2]).with_disks(1);
    remove(&mut cluster, "n1/1").unwrap();
    cluster.order(departure(&cluster, "n1/1", Trouble::Errors)).unwrap();
    cluster.store("n1/2").has_unlisted_damage = true;
    cluster.run_for(seconds(60));
    assert!(cluster.state.slot_count(drive("n1/1")) == 0 && !cluster.drive("n1/1").is_removed());

    list_damage(&mut cluster, "n1/2");
    cluster.store("n1/2").has_unlisted_damage = false;
    cluster.run_for(seconds(5));
    assert!(!cluster.drive("n1/1").is_removed());

    repair(&mut cluster, "n1/2");
    cluster.run_for(seconds(5));
    assert!(cluster.drive("n1/1").is_removed());
}

#[test]
fn a_node_does_not_retire_without_an_absent_drive_that_may_have_a_last_good_copy() {
    let mut cluster = with_drives(4, &[1000; 2]).with_disks(1);
    cluster.command(Command::RemoveNode { node: id("n1"), force: false, clock: 0 }).unwrap();
    cluster.order(departure(&cluster, "n1/1", Trouble::Errors)).unwrap();
    list_damage(&mut cluster, "n2/1");
    cluster.run_for(seconds(60));
    assert!(cluster.state.is_out(drive("n1/1")) && cluster.state.may_retire(id("n1")));

    repair(&mut cluster, "n2/1");
    cluster.run_for(seconds(5));
    assert_eq!(cluster.member("n1").state, MemberState::Out);
}

#[test]
fn nothing_retires_on_a_word_that_its_store_gave_before_it_could_take_copies_again() {
    let node = id("n1");
    let restarts: fn(&mut Cluster) = |cluster| cluster.start("n1");
    let is_kept_for_a_while: fn(&mut Cluster) = |cluster| {
        cluster.command(Command::SetIntent { node: id("n1"), intent: Intent::Drain }).unwrap();
        cluster.command(Command::RemoveNode { node: id("n1"), force: false, clock: 0 }).unwrap();
    };
    for meanwhile in [restarts, is_kept_for_a_while] {
        let mut cluster = with_drives(4, &[1000]);
        cluster.command(Command::RemoveNode { node, force: false, clock: 0 }).unwrap();
        assert_eq!(cluster.order(Event::Retire { node }), Err(Refusal::Stale));
        let word = cluster.words_of_empty_stores().remove(0);
        cluster.order(word.clone()).unwrap();

        meanwhile(&mut cluster);

        assert_eq!(cluster.order(word), Err(Refusal::Stale));
        assert_eq!(cluster.order(Event::Retire { node }), Err(Refusal::Stale));
        cluster.order_all(cluster.words_of_empty_stores());
        assert_eq!(cluster.order(Event::Retire { node }), Ok(()));
    }
}

#[test]
fn a_removal_that_is_applied_after_a_second_copy_has_gone_needs_force() {
    let of_drive = |force| Command::RemoveDrive { drive: drive("n1/1"), force };
    let of_node = |force| Command::RemoveNode { node: id("n1"), force, clock: 0 };
    for [plain, forced] in [[false, true].map(of_drive), [false, true].map(of_node)] {
        let mut cluster = with_drives(3, &[1000; 2]).with_disks(1);
        cluster.stop("n1");
        assert!(cluster.state.dry_run_command(&plain).is_ok());

        cluster.stop("n2");

        assert!(matches!(cluster.command(plain), Err(Refusal::MayBeNeeded { .. })));
        assert_eq!(cluster.command(forced), Ok(()));
    }
}

#[test]
fn force_ends_the_removal_of_a_dead_drive_beside_a_damaged_block() {
    let mut cluster = with_drives(3, &[1000; 2]).with_disks(1);
    list_damage(&mut cluster, "n2/1");
    cluster.order(departure(&cluster, "n1/1", Trouble::Errors)).unwrap();

    cluster.command(Command::RemoveDrive { drive: drive("n1/1"), force: true }).unwrap();

    cluster.run_for(seconds(60));
    assert!(cluster.drive("n1/1").is_removed() && !cluster.state.may_return(drive("n1/1")));
}

#[test]
fn a_new_host_takes_no_name_whose_former_host_may_have_a_last_good_copy() {
    let mut cluster = with_drives(4, &[1000]).with_disks(1);
    cluster.stop("n1");
    cluster.command(Command::RemoveNode { node: id("n1"), force: false, clock: 0 }).unwrap();
    cluster.settle();
    list_damage(&mut cluster, "n2/1");
    cluster.wipe("n1");
    let newcomer = Arrival { serial: u64::MAX, ..cluster.arrival("n1", "") };

    assert!(matches!(cluster.arrive(newcomer.clone()), Err(Refusal::MayBeNeeded { .. })));

    cluster.command(Command::RemoveNode { node: id("n1"), force: true, clock: 0 }).unwrap();
    assert_eq!(cluster.arrive(newcomer), Ok(()));
}
