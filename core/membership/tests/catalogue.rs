//! Labels, names, clones of disks, removal and the trash, in the state alone.

mod cluster;

use cluster::{Cluster, GIB, seconds, vm_on};
use fastrand::Rng;
use paddock_known_issue::expect_failure;
use paddock_membership::*;
use paddock_types::{DiskId, Position};

fn trash(cluster: &mut Cluster, name: &str) -> DiskId {
    let disk = cluster.disk(name).id;
    cluster.command(Command::RemoveDisk { disk, how: Removal::default() }).unwrap();
    disk
}

fn in_trash(cluster: &Cluster) -> Vec<&str> {
    cluster.state.trash().map(Disk::plain_name).collect()
}

#[test]
fn each_disk_has_its_whole_time_in_the_trash_although_the_leader_changes() {
    let mut cluster = Cluster::new(3, 3).with_disks(2);
    cluster.command(Command::SetTrash(seconds(600))).unwrap();
    trash(&mut cluster, "d1");
    cluster.run_for(seconds(309));
    trash(&mut cluster, "d2");
    for (span, expected) in [(290, &["d1", "d2"][..]), (30, &["d2"]), (279, &["d2"]), (40, &[])] {
        cluster.run_for(seconds(span));
        assert_eq!(in_trash(&cluster), expected);
        if expected.len() == 1 {
            cluster.elect();
        }
    }
    assert_eq!(cluster.state.slots().count(), 0);
}

#[test]
fn a_late_purge_spares_a_disk_that_was_restored_even_if_it_is_in_the_trash_again() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    let disk = trash(&mut cluster, "d1");
    let seen = cluster.state.position();
    let late = [Event::EmptyTrash(vec![(seen, disk)]), Event::command(Command::PurgeDisk { disk }, seen)];
    cluster.command(Command::RestoreDisk { disk, name: "d1".into() }).unwrap();
    assert!(late.iter().all(|event| cluster.order(event.clone()).is_err()));
    trash(&mut cluster, "d1");
    assert!(late.iter().all(|event| cluster.order(event.clone()).is_err()));
    assert_eq!(in_trash(&cluster), ["d1"]);
}

#[test]
fn a_request_from_before_a_rename_does_not_hit_the_disk_that_has_got_its_name() {
    let mut cluster = Cluster::new(3, 3).with_disks(2);
    let (seen, disk) = (cluster.state.position(), cluster.disk("d2").id);
    trash(&mut cluster, "d1");
    cluster.command(Command::RenameDisk { disk, name: "d1".into() }).unwrap();
    assert_eq!(cluster.order(Event::command(Command::purge(disk, true), seen)), Err(Refusal::Overtaken));
}

#[test]
fn clones_in_the_trash_do_not_keep_their_origin_from_a_snapshot() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    let disk = cluster.disk("d1").id;
    let snapshot = || Command::Snapshot { disk, name: "backup".into() };
    let clones = [(); 256].map(|()| {
        cluster.command(snapshot()).unwrap();
        cluster.command(Command::clone_disk(disk, "copy")).unwrap();
        cluster.command(Command::RemoveSnapshot { disk, name: "backup".into() }).unwrap();
        trash(&mut cluster, "copy")
    });

    let refusal = cluster.command(snapshot()).err().map(|it| it.to_string()).unwrap_or_default();

    expect_failure("paddock trash list", || assert!(refusal.is_empty(), "{refusal}"));
    cluster.command(Command::PurgeDisk { disk: clones[0] }).unwrap();
    cluster.command(snapshot()).unwrap();
}

#[test]
fn the_clones_of_an_idle_disk_share_one_layer_until_somebody_may_have_written_it() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    let (disk, gateway) = (cluster.disk("d1").id, cluster.hello("g1", 1));
    for number in 0..300 {
        cluster.command(Command::clone_disk(disk, &format!("c{number}"))).unwrap();
    }
    assert_eq!(cluster.disk("d1").history.sealed.len(), 1);

    cluster.open(gateway).unwrap();
    cluster.command(Command::clone_disk(disk, "in-use")).unwrap();
    cluster.order(Event::Quiesced { disk, generation: cluster.disk("d1").generation }).unwrap();
    cluster
        .order(Event::Detach { disk, generation: cluster.disk("d1").generation, owes_hints: false })
        .unwrap();
    cluster.command(Command::clone_disk(disk, "after")).unwrap();
    assert_eq!(cluster.disk("d1").history.sealed.len(), 3);
}

#[test]
fn a_burst_pushes_no_command_of_the_last_minute_out_of_memory() {
    let mut cluster = Cluster::new(3, 3);
    let seen = cluster.state.position();
    let at =
        |time, seen, command| Event::Command(command, Provenance { seen, era: None, caller: None, time });
    cluster.order_all(vec![at(1000, seen, Command::create_disk("d0", GIB)); 10_000]);
    assert_eq!(cluster.order(at(1059, seen, Command::create_disk("d1", GIB))), Ok(()));
    assert_eq!(cluster.order(at(1060, seen, Command::create_disk("d2", GIB))), Ok(()));
    assert_eq!(cluster.order(at(1060, seen, Command::create_disk("d3", GIB))), Err(Refusal::Forgotten));
}

#[test]
fn whatever_the_operator_and_a_gateway_do_the_state_stays_sound_and_can_be_emptied() {
    for seed in 0..200 {
        let (mut rng, mut cluster) = (Rng::with_seed(seed), Cluster::new(3, 3));
        let gateway = cluster.hello("g1", 1);
        for _ in 0..300 {
            let count = rng.usize(1..4);
            let events = Vec::from_iter((0..count).map(|_| any_event(&mut rng, &cluster.state, gateway)));
            let before = cluster.state.clone();
            if cluster.order_all(events).outcomes.iter().all(|(_, outcome)| outcome.is_err()) {
                assert!(before.disks().eq(cluster.state.disks()), "a refusal changed a disk in seed {seed}");
            }
            cluster.state.check_invariants();
        }
        assert_eq!(
            paddock_types::encoding::decode::<State>(&paddock_types::encoding::encode_numbered(
                &cluster.state
            )),
            Some(cluster.state.clone())
        );
        for record in cluster.state.clone().disks() {
            for snapshot in &record.history.snapshots {
                _ = cluster.command(Command::RemoveSnapshot { disk: record.id, name: snapshot.name.clone() });
            }
            for &disk in record.history.pending_clones.iter().chain([&record.id]) {
                _ = cluster.command(Command::purge(disk, true));
                _ = cluster.command(Command::PurgeDisk { disk });
            }
        }
        assert_eq!((cluster.state.disks().count(), cluster.state.slots().count()), (0, 0), "seed {seed}");
    }
}

fn any_event(rng: &mut Rng, state: &State, gateway: GatewayProcess) -> Event {
    let disks = Vec::from_iter(state.disks());
    let command = |command| Event::command(command, Position(u64::MAX));
    let Some((&record, other)) = rng.choice(&disks).zip(rng.choice(&disks)).filter(|_| rng.u8(..20) > 0)
    else {
        return command(Command::CreateDisks([(); 2].map(|()| NewDisk::new(&any_name(rng), 512)).into()));
    };
    let Disk { id: disk, generation, .. } = *record;
    match (rng.u8(..16), state.ready_transfers(record).next()) {
        (0, _) => {
            KeyReport::of_one(record, gateway, vm_on(gateway), [Step::Connect, Step::End][rng.usize(..2)])
                .into()
        }
        (1, _) => Event::Attach { disk, to: gateway, replaces: generation },
        (2, _) => Event::Detach { disk, generation, owes_hints: false },
        (3, _) => Event::Quiesced { disk, generation },
        (4, _) => Event::MarkedClean { disk, generation },
        (5, _) => Event::GroupsOverdue(state.pausing_groups().collect()),
        (6..10, Some(transfer)) => Event::Transferred { disk, transfer },
        _ => command(any_command(rng, record, other.id)),
    }
}

fn any_command(rng: &mut Rng, record: &Disk, other: DiskId) -> Command {
    let (disk, name) = (record.id, any_name(rng));
    let snapshot = rng.choice(&record.history.snapshots).map_or_else(|| any_name(rng), |it| it.name.clone());
    match rng.u8(..14) {
        0 => Command::RenameDisk { disk, name },
        1 => Command::LabelDisk {
            disk,
            set: Labels::from_iter([Label::new("project", &name)]),
            unset: Vec::new(),
        },
        2 => Command::GrowDisk { disk, size: record.size + 512 },
        3 => Command::Snapshot { disk, name },
        4 => Command::RemoveSnapshot { disk, name: snapshot },
        5 => Command::RollBack { disk, snapshot },
        6 => Command::clone_snapshot(disk, &snapshot, &name),
        7 => Command::clone_disk(disk, &name),
        8 => Command::Flatten { disk },
        9 => Command::RestoreDisk { disk, name },
        10 => Command::PurgeDisk { disk },
        11 => {
            let retention = Some(Retention { keep: 2, prefix: None });
            Command::SnapshotDisks { groups: vec![vec![disk, other]], name, retention }
        }
        _ => {
            let snapshots = rng.choice([SnapshotsFate::Removed, SnapshotsFate::Kept]);
            Command::RemoveDisk { disk, how: Removal { force: rng.bool(), purge: rng.bool(), snapshots } }
        }
    }
}

fn any_name(rng: &mut Rng) -> String {
    format!("n{}", rng.u8(..8))
}

#[test]
fn neither_a_retention_nor_a_runner_removes_a_snapshot_whose_reader_waits_for_its_gateway() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    let (by, disk) = (cluster.hello("g1", 1), cluster.disk("d1").id);
    cluster.command(Command::Snapshot { disk, name: "auto.1".into() }).unwrap();
    let ExportStatus { snapshot, version, .. } =
        cluster.state.export_status("d1@auto.1", by.gateway).unwrap();
    let OwnerEvent::Report(report) =
        KeyReport::of_one(cluster.disk("d1"), by, cluster::vm_on(by), Step::Connect)
    else {
        unreachable!()
    };
    cluster.order(OwnerEvent::Report(KeyReport { snapshot, replaces: version, ..report }).into()).unwrap();
    cluster.report_gone(by);

    let retention = Some(Retention { keep: 1, prefix: None });
    cluster
        .command(Command::SnapshotDisks { groups: vec![vec![disk]], name: "auto.2".into(), retention })
        .unwrap();
    let expiry = Command::ExpireSnapshot { disk, name: "auto.1".into() };

    assert!(matches!(cluster.command(expiry), Err(Refusal::InUse { .. })));
    assert_eq!(cluster.command(Command::RemoveSnapshot { disk, name: "auto.1".into() }), Ok(()));
}

#[test]
fn a_named_reader_keeps_its_snapshot_only_until_its_gateway_starts_again() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    let (by, disk) = (cluster.hello("g1", 1), cluster.disk("d1").id);
    cluster.command(Command::Snapshot { disk, name: "auto.1".into() }).unwrap();
    let ExportStatus { snapshot, version, .. } =
        cluster.state.export_status("d1@auto.1", by.gateway).unwrap();
    let OwnerEvent::Report(report) =
        KeyReport::of_one(cluster.disk("d1"), by, cluster::name(1), Step::Connect)
    else {
        unreachable!()
    };
    cluster.order(OwnerEvent::Report(KeyReport { snapshot, replaces: version, ..report }).into()).unwrap();
    let expiry = || Command::ExpireSnapshot { disk, name: "auto.1".into() };

    cluster.report_gone(by);
    assert!(matches!(cluster.command(expiry()), Err(Refusal::InUse { .. })));
    cluster.hello("g1", 2);
    assert_eq!(cluster.command(expiry()), Ok(()));
}
