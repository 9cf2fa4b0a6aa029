//! What `accept-loss` covers, and what status says before it.

mod cluster;

use cluster::*;
use paddock_health::{Code, Exception};
use paddock_membership::*;
use paddock_types::*;

fn replace_drives(cluster: &mut Cluster, names: &[&str]) {
    for name in names {
        cluster.stop(name);
        cluster.wipe(name);
    }
    for name in names {
        cluster.start(name);
    }
}

/// Every node loses power, and all but these return.
fn black_out(cluster: &mut Cluster, dead: &[&str]) {
    cluster.log_boots();
    let names = Vec::from_iter(cluster.state.members().map(|(_, member)| member.name.clone()));
    let proof = DriveProof { complete_before: cluster.state.epoch(), last: None, ..DriveProof::default() };
    for name in names.iter().filter(|name| !dead.contains(&name.as_str())) {
        let arrival = cluster.arrival_with(name, |it| it.proof = proof);
        cluster.arrive(arrival).unwrap();
    }
    for name in dead {
        cluster.stop(name);
    }
}

fn exception(cluster: &Cluster, code: Code) -> Exception {
    cluster.health().exceptions.into_iter().find(|it| it.code == code).unwrap()
}

fn snapshot(cluster: &mut Cluster, disk: &str) -> DiskId {
    let disk = cluster.disk(disk).id;
    cluster.command(Command::Snapshot { disk, name: "clean".into() }).unwrap();
    disk
}

#[test]
fn one_command_gives_up_a_node_that_did_not_survive_a_blackout_and_cuts_nobody_off() {
    let mut cluster = Cluster::new(4, 4).with_disks(1);
    let gateway = cluster.hello("g1", 1);
    cluster.open(gateway).unwrap();
    black_out(&mut cluster, &["n2"]);
    let (before, unverified) = (cluster.disk("d1").clone(), exception(&cluster, Code::DrivesUnverified));
    assert_eq!(unverified.names, ["n2"]);
    assert!(unverified.message.starts_with("nothing is known to be lost"));

    let plan = cluster.state.plan_loss(&[id("n2")]).unwrap();
    assert!(
        plan.lost_slots.is_empty() && plan.disks.is_empty() && plan.given_up.iter().eq(&[id("n2").drive(1)])
    );
    cluster.command(plan.command()).unwrap();
    assert_eq!((cluster.member("n2").state, cluster.member("n2").intent), (MemberState::Out, Intent::Remove));
    assert_eq!((cluster.disk("d1"), cluster.state.lost_slots()), (&before, vec![]));
}

#[test]
fn a_plan_names_the_slots_in_which_the_third_seat_may_have_the_last_data_of_a_block() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    black_out(&mut cluster, &["n2"]);
    assert_eq!(cluster.state.plan_loss(&[id("n2")]).unwrap().damaged_slots, []);

    let (disk, index) = (cluster.disk("d1"), ObjectIndex(0));
    let object = ObjectId { slot: disk.slot_of(index), layer: disk.top, index };
    let blocks = vec![BlockId { object, block: 0 }];
    cluster.order(Event::Damaged { drive: id("n1").drive(1), blocks }).unwrap();
    let plan = cluster.state.plan_loss(&[id("n2")]).unwrap();
    assert!(plan.unverified_slots.contains(&object.slot));
    assert_eq!(plan.damaged_slots, [object.slot]);
}

#[test]
fn a_plan_names_the_slots_whose_damage_no_list_shows() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    let (disk, node, index) = (cluster.disk("d1").clone(), id("n1"), ObjectIndex(0));
    let object = ObjectId { slot: disk.slot_of(index), layer: disk.top, index };
    let blocks = (0..).map(|block| BlockId { object, block });
    cluster
        .order(Event::Damaged { drive: node.drive(1), blocks: blocks.take(BlockId::MAX_LISTED).collect() })
        .unwrap();
    black_out(&mut cluster, &["n2"]);
    let plan = cluster.state.plan_loss(&[id("n2")]).unwrap();
    assert!(plan.unverified_slots.len() > 1 && plan.damaged_slots == plan.unverified_slots, "{plan:?}");
}

#[test]
fn a_late_report_of_a_fill_does_not_vouch_for_a_seat_that_was_given_up() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    replace_drives(&mut cluster, &["n1"]);
    let late = cluster.move_reports().remove(0);
    replace_drives(&mut cluster, &["n2"]);
    cluster.command(cluster.state.plan_loss(&[]).unwrap().command()).unwrap();
    assert_eq!(cluster.order(late), Err(Refusal::Stale));
}

#[test]
fn an_awaited_node_that_is_out_is_not_reported_as_lost_data() {
    let mut cluster = Cluster::new(4, 4).with_disks(1);
    black_out(&mut cluster, &["n2"]);
    cluster.run_for(seconds(3600));
    assert!(!cluster.state.lost_slots().is_empty() && !cluster.codes().contains(&Code::DataLost));
    assert_eq!(exception(&cluster, Code::DrivesUnverified).names, ["n2"]);
}

#[test]
fn naming_a_node_gives_up_no_other_that_is_out() {
    let mut cluster = Cluster::new(6, 6).with_disks(4);
    black_out(&mut cluster, &["n2", "n5"]);
    cluster.run_for(seconds(3600));
    let of_other = Vec::from_iter(cluster.state.slots_of(id("n5").drive(1)));

    cluster.command(cluster.state.plan_loss(&[id("n2")]).unwrap().command()).unwrap();
    assert_eq!(cluster.state.lost_slots(), of_other);
}

#[test]
fn after_two_lost_drives_status_names_them_and_asks_to_start_no_node() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    replace_drives(&mut cluster, &["n1", "n3"]);
    assert_eq!(exception(&cluster, Code::DataLost).names, ["n1", "n3"]);
    for exception in cluster.health().exceptions {
        assert!(!exception.next.contains("start"), "{exception:?}");
    }
}

#[test]
fn an_acceptance_is_refused_if_it_would_change_a_disk_that_was_not_shown() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    let disk = snapshot(&mut cluster, "d1");
    replace_drives(&mut cluster, &["n1", "n3"]);
    let shown = cluster.state.plan_loss(&[]).unwrap();
    cluster.command(Command::clone_snapshot(disk, "clean", "clone")).unwrap();
    assert_eq!(cluster.command(shown.command()), Err(Refusal::LossChanged));
}

#[test]
fn an_acceptance_that_is_repeated_covers_no_later_loss_of_the_same_drives() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    replace_drives(&mut cluster, &["n1", "n3"]);
    let shown = cluster.state.plan_loss(&[]).unwrap();
    cluster.command(shown.command()).unwrap();
    replace_drives(&mut cluster, &["n1", "n3"]);
    assert_eq!(cluster.command(shown.command()), Err(Refusal::LossChanged));
}

#[test]
fn a_loss_in_an_image_changes_its_snapshots_and_their_clones_to_any_depth() {
    let mut cluster = Cluster::new(3, 3).with_disks(2);
    let disk = snapshot(&mut cluster, "d1");
    cluster.command(Command::clone_snapshot(disk, "clean", "child")).unwrap();
    let disk = snapshot(&mut cluster, "child");
    cluster.command(Command::clone_snapshot(disk, "clean", "grandchild")).unwrap();
    let mut arrivals = ["n1", "n3"].map(|name| cluster.arrival(name, ""));
    for arrival in &mut arrivals {
        arrival.drives[0].losses = Losses::Slots([cluster.disk("d1").slots()[0]].into());
        cluster.arrive(arrival.clone()).unwrap();
    }
    assert_eq!(cluster.health().stalled_disks, ["child", "d1", "grandchild"]);

    let plan = cluster.state.plan_loss(&[]).unwrap();
    assert_eq!((plan.disks.len(), plan.snapshots.len()), (3, 2));
    assert!(cluster.state.changes_since("child", "clean").is_some());
    cluster.command(plan.command()).unwrap();
    assert!(cluster.disk("grandchild").unclean && !cluster.disk("d2").unclean);
    assert_eq!(cluster.state.changes_since("child", "clean"), None, "stamps do not show what a loss changed");
}

fn accept_a_loss_of_two_drives(cluster: &mut Cluster) {
    replace_drives(cluster, &["n1", "n2"]);
    cluster.command(cluster.state.plan_loss(&[]).unwrap().command()).unwrap();
}

#[test]
fn a_snapshot_that_is_pending_when_a_loss_is_accepted_is_withdrawn() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    let gateway = cluster.hello("g1", 1);
    cluster.open(gateway).unwrap();
    snapshot(&mut cluster, "d1");
    assert!(cluster.disk("d1").history.pending.is_some());

    accept_a_loss_of_two_drives(&mut cluster);

    let history = &cluster.disk("d1").history;
    assert!(history.pending.is_none() && history.snapshots.is_empty(), "it would lack what was lost");
}

#[test]
fn a_diff_that_was_written_before_a_loss_was_accepted_gets_no_snapshot_after_it() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    let (gateway, copy) = (cluster.hello("g1", 1), CopyId(7));
    cluster.connect(gateway, Key::Copy(copy)).unwrap();
    let Disk { id: disk, size, .. } = *cluster.disk("d1");
    cluster.command(Command::BeginApply { disk, size, copy, base: None }).unwrap();

    accept_a_loss_of_two_drives(&mut cluster);

    let finished = cluster.command(Command::FinishCopy { disk, copy, snapshot: Some("tuesday".into()) });
    assert_eq!(finished, Err(Refusal::CopyLostDisk { name: "d1".into() }));
    assert!(cluster.disk("d1").unfinished.is_some());
}

#[test]
fn an_import_that_was_written_before_a_loss_was_accepted_is_not_finished_after_it() {
    let mut cluster = Cluster::new(3, 3);
    let (gateway, copy) = (cluster.hello("g1", 1), CopyId(7));
    cluster
        .command(Command::BeginImport { new: paddock_membership::NewDisk::new("d1", 1 << 20), copy })
        .unwrap();
    cluster.connect(gateway, Key::Copy(copy)).unwrap();

    let disk = cluster.disk("d1").id;

    accept_a_loss_of_two_drives(&mut cluster);

    assert_eq!(cluster.command(Command::FinishCopy { disk, copy, snapshot: None }), Err(Refusal::NoSuchDisk));
}

#[test]
fn a_snapshot_that_has_lost_data_neither_keeps_nor_gets_a_checksum() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    snapshot(&mut cluster, "d1");
    let disk = cluster.disk("d1");
    let note =
        Command::RecordChecksum { disk: disk.id, snapshot: disk.history.snapshots[0].id, checksum: [1; 16] };
    let checksum = |cluster: &Cluster| cluster.disk("d1").history.snapshots[0].checksum;
    cluster.command(note.clone()).unwrap();
    assert_eq!(checksum(&cluster), Some([1; 16]));

    accept_a_loss_of_two_drives(&mut cluster);

    assert_eq!(checksum(&cluster), None);
    cluster.command(note).unwrap();
    assert_eq!(checksum(&cluster), None, "an export that read it before the loss was believed");
}

#[test]
fn naming_a_node_that_has_all_its_data_gives_up_nothing() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    replace_drives(&mut cluster, &["n1", "n3"]);
    assert!(cluster.state.plan_loss(&[id("n2")]).unwrap().is_empty());
}

#[test]
fn an_acceptance_removes_no_named_node_that_was_running_when_it_was_shown() {
    let mut cluster = Cluster::new(4, 4).with_disks(1);
    replace_drives(&mut cluster, &["n1", "n3"]);
    cluster.join("n5", "z5");
    let shown = cluster.state.plan_loss(&[id("n1"), id("n5")]).unwrap();
    cluster.stop("n5");
    assert_eq!(cluster.command(shown.command()), Err(Refusal::LossChanged));
}

/// A store lists the slots whose stamps it has lost at every start, until it has recorded a rejoin.
#[test]
fn lost_stamps_that_are_reported_again_after_a_restart_of_every_node_are_not_lost_data() {
    for has_lost_power in [false, true] {
        let mut cluster = Cluster::new(3, 3).with_disks(1);
        let losses = Losses::Slots([cluster.disk("d1").slots()[0]].into());
        cluster.stop("n3");
        let first = cluster.arrival_with("n2", |it| it.losses = losses.clone());
        cluster.arrive(first).unwrap();
        cluster.log_boots();
        let recorded = cluster.state.epoch();
        for (name, losses) in [("n1", Losses::None), ("n2", losses), ("n3", Losses::None)] {
            let arrival = cluster.arrival(name, "");
            let complete_before = if name == "n3" { Epoch(1) } else { recorded };
            let proof = DriveProof {
                complete_before,
                last: arrival.drives[0].proof.last.filter(|_| !has_lost_power),
                ..DriveProof::default()
            };
            let drives = vec![DriveArrival { losses, proof, ..arrival.drives[0].clone() }];
            cluster.arrive(Arrival { drives, ..arrival }).unwrap();
        }

        // After a blackout, the second report could also mean that the store has lost a later write.
        let plan = cluster.state.plan_loss(&[]).unwrap();
        assert_eq!((plan.lost_slots.len(), plan.unverified_slots.len()), (0, has_lost_power.into()));
    }
}

#[test]
fn an_acceptance_gives_up_nothing_until_its_slots_have_enough_nodes_to_go_on() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    black_out(&mut cluster, &["n1", "n2"]);
    cluster.run_for(seconds(3600));
    let (disk, lost) = (cluster.disk("d1").clone(), cluster.state.lost_slots());
    let plan = cluster.state.plan_loss(&[]).unwrap();
    assert!(!lost.is_empty() && plan.kept_slots == lost && plan.disks.is_empty());
    assert_eq!(cluster.command(plan.command()), Err(Refusal::NoReplacements));
    assert_eq!(cluster.disk("d1"), &disk);

    cluster.join("n4", "z4");
    cluster.join("n5", "z5");
    cluster.command(cluster.state.plan_loss(&[]).unwrap().command()).unwrap();
    assert_eq!(cluster.state.lost_slots(), []);
}

#[test]
fn an_acceptance_that_names_too_few_nodes_does_not_deny_the_loss() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    black_out(&mut cluster, &["n1", "n2"]);
    cluster.run_for(seconds(3600));
    let plan = cluster.state.plan_loss(&[id("n1")]).unwrap();
    assert_eq!(cluster.command(plan.command()), Err(Refusal::LossNotCovered));
}

#[test]
fn status_names_the_command_that_frees_every_slot_with_two_whole_copies() {
    let mut cluster = Cluster::new(6, 6).with_disks(4);
    let gateway = cluster.hello("g1", 1);
    cluster.open(gateway).unwrap();
    black_out(&mut cluster, &["n2", "n5"]);
    assert!(exception(&cluster, Code::DrivesUnverified).next.contains("paddock accept-loss --whole-copies"));
    let (before, command) = (cluster.state.clone(), cluster.state.plan_whole_copies().command());

    cluster.command(command.clone()).unwrap();
    cluster.state.check_invariants();
    for (slot, homes) in before.slots() {
        let misses_both = homes.contains(&drive("n2")) && homes.contains(&drive("n5"));
        assert_eq!(cluster.state.is_stalled(slot), misses_both);
        assert!(!misses_both || cluster.state.slot(slot) == before.slot(slot));
    }
    assert!(cluster.state.disks().eq(before.disks()) && cluster.state.members().eq(before.members()));
    assert_eq!(cluster.command(command), Err(Refusal::NoWholeCopies));
}

#[test]
fn a_copy_is_not_vouched_for_if_it_is_damaged_or_its_drive_has_restarted_since() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    black_out(&mut cluster, &["n2"]);
    let late = cluster.state.plan_whole_copies().command();
    cluster.start("n1");
    assert_eq!(cluster.command(late), Err(Refusal::LossChanged));

    let (disk, index) = (cluster.disk("d1"), ObjectIndex(0));
    let object = ObjectId { slot: disk.slot_of(index), layer: disk.top, index };
    cluster.order(Event::Damaged { drive: drive("n1"), blocks: vec![BlockId { object, block: 0 }] }).unwrap();
    let freed = cluster.state.plan_whole_copies().unverified_slots;
    assert!(!freed.contains(&object.slot) && freed.len() + 1 == cluster.state.slots().count());
}

#[test]
fn whole_copies_are_accepted_without_an_operator_only_if_that_is_set_and_after_the_grace_period() {
    for (trusts, is_wiped) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut cluster = Cluster::new(4, 4).with_disks(1);
        cluster.command(Command::TrustWholeCopies(trusts)).unwrap();
        black_out(&mut cluster, &["n2"]);
        if is_wiped {
            cluster.wipe("n2");
            cluster.start("n2");
        }
        cluster.run_for(cluster.state.settings().grace - seconds(5));
        assert!(cluster.health().slots.stalled + cluster.health().slots.lost > 0);
        cluster.run_for(seconds(20));
        assert_eq!(cluster.health().slots.stalled + cluster.health().slots.lost == 0, trusts);
    }
}

#[test]
fn whole_copies_are_accepted_after_their_own_delay_which_another_blackout_begins_anew() {
    let mut cluster = Cluster::new(4, 4).with_disks(1);
    cluster.command(Command::TrustWholeCopiesAfter(seconds(30))).unwrap();
    black_out(&mut cluster, &["n2"]);
    cluster.run_for(seconds(25));
    cluster.start("n2");
    black_out(&mut cluster, &["n2"]);
    cluster.run_for(seconds(25));
    assert!(cluster.health().slots.stalled > 0);
    cluster.run_for(seconds(20));
    assert_eq!(cluster.health().slots.stalled, 0);

    cluster.command(Command::TrustWholeCopies(false)).unwrap();
    assert_eq!(cluster.state.settings().recovery, paddock_membership::Recovery::default());
}
