//! Known issues that take many layers, disks, slots or drives.

mod cluster;

use cluster::*;
use paddock_health::Preview;
use paddock_known_issue::expect_failure;
use paddock_membership::*;
use paddock_types::DriveId;

/// Nothing reconciles a layer here, as when the disk is large, or one of its slots is stalled.
#[test]
fn the_layers_of_a_disk_s_removed_snapshots_are_bounded() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    let disk = cluster.disk("d1").id;
    let bound = 2 * Disk::MAX_SNAPSHOTS;
    for _ in 0..=bound {
        if cluster.command(Command::Snapshot { disk, name: "brief".into() }).is_ok() {
            cluster.command(Command::RemoveSnapshot { disk, name: "brief".into() }).unwrap();
        }
    }

    let layers = cluster.disk("d1").history.sealed.len();
    assert!(layers <= bound, "{layers} layers have piled up");
    let again = || Command::Snapshot { disk, name: "brief".into() };
    assert!(matches!(cluster.command(again()), Err(Refusal::TooManyLayers { .. })));
    for _ in 0..2 {
        let transfer = cluster.disk("d1").history.reconciliation.unwrap();
        cluster.order(Event::Transferred { disk, transfer }).unwrap();
    }
    cluster.command(again()).unwrap();
}

#[test]
fn the_audit_log_names_every_disk_of_a_large_batch_of_snapshots() {
    let mut cluster = Cluster::new(3, 3);
    let names = Vec::from_iter((0..250).map(|number| format!("volume-{number:033}")));
    names.iter().for_each(|name| cluster.command(Command::create_disk(name, 1 << 20)).unwrap());
    let groups = names.iter().map(|name| vec![cluster.disk(name).id]).collect();
    let batch = Command::SnapshotDisks { groups, name: "monday".into(), retention: None };

    let records = cluster.order_all(vec![Event::command(batch, cluster.state.position())]).audited;

    let is_named = |name: &String| records.iter().any(|it| it.command.contains(name));
    assert!(names.iter().all(|name| cluster.disk(name).history.snapshot_named("monday").is_some()));
    assert!(is_named(&names[0]));
    expect_failure("is in no record", || assert!(names.iter().all(is_named), "a disk is in no record"));
}

#[test]
fn the_refusal_of_a_drive_too_many_names_the_limit() {
    let mut cluster = Cluster::new(3, 3);
    (1..=DriveId::MAX_NUMBER).for_each(|number| _ = cluster.store(&format!("large/{number}")));
    cluster.join("large", "z1");

    let refusal = Preview::of_drive(&cluster.state, &Default::default(), id("large"), GIB).unwrap_err();

    let names_limit = refusal.to_string().contains(&DriveId::MAX_NUMBER.to_string());
    expect_failure("there is no such drive", || assert!(names_limit, "{refusal}"));
}
