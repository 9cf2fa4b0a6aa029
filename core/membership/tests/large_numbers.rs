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
    expect_failure("layers have piled up", || assert!(layers <= bound, "{layers} layers have piled up"));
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

/// Each epoch that changes those slots sends them all again, and the gateway follows it only once it has them.
#[test]
fn a_host_s_excerpt_does_not_grow_with_the_size_of_disks_that_it_has_not_opened() {
    let excerpt_bytes = |size| {
        let mut cluster = Cluster::new(3, 3);
        let host = cluster.hello("g1", 1).gateway;
        for name in ["a", "b", "c", "d"] {
            cluster.command(Command::create_disk(name, size)).unwrap();
            let token =
                NewToken { snapshot: None, host, role: Role::Writer, label: name.into(), random: [7; 12] };
            cluster
                .command(Command::CreateToken { disk: cluster.disk(name).id, token: token.into() })
                .unwrap();
        }
        let mut cutter = Cutter::new(&cluster.state);
        cutter.cut(host, &[]).0.unwrap().parts().map(|(_, bytes)| bytes.len()).sum::<usize>()
    };

    let [small, large] = [GIB, 1024 * GIB].map(excerpt_bytes);

    expect_failure("bytes for the large disks", || {
        assert!(large < 2 * small, "{large} bytes for the large disks, against {small}");
    });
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
