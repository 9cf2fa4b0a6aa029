//! An import or a diff that cannot finish is undone, and one that has written everything never is.

mod cluster;

use cluster::*;
use paddock_membership::*;

const COPY: CopyId = CopyId(7);

fn import(copy: CopyId) -> Command {
    Command::BeginImport { new: paddock_membership::NewDisk::new("d1", GIB), copy }
}

#[test]
fn an_import_replaces_only_one_that_is_not_connected() {
    let mut cluster = Cluster::new(3, 3);
    let gateway = cluster.hello("g1", 1);
    cluster.command(import(CopyId(1))).unwrap();
    cluster.command(import(COPY)).unwrap();

    cluster.connect(gateway, Key::Copy(COPY)).unwrap();
    assert_eq!(cluster.command(import(CopyId(2))), Err(Refusal::DiskExists { name: "d1".into() }));

    cluster.report_gone(gateway);
    cluster.command(import(CopyId(2))).unwrap();
    assert_eq!(cluster.disk("d1").unfinished, Some(Unfinished::Import(CopyId(2))));
}

#[test]
fn an_import_does_not_replace_that_of_another_project() {
    let mut cluster = Cluster::new(3, 3);
    let import_for = |project, copy| {
        let labels = Labels::from_iter([Label::new("project", project)]);
        Command::BeginImport { new: NewDisk { labels, ..NewDisk::new("d1", GIB) }, copy: CopyId(copy) }
    };
    cluster.command(import_for("shop", 1)).unwrap();

    assert_eq!(cluster.command(import_for("bank", 2)), Err(Refusal::DiskExists { name: "d1".into() }));
    cluster.command(import_for("shop", 3)).unwrap();
}

#[test]
fn a_clone_that_waits_for_its_origin_never_gets_half_of_a_diff() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    let (gateway, disk) = (cluster.hello("g1", 1), cluster.disk("d1").id);
    cluster.connect(gateway, Key::Copy(COPY)).unwrap();
    cluster.attach(gateway).unwrap();
    cluster.command(Command::clone_disk(disk, "d2")).unwrap();

    let begun = cluster.command(Command::BeginApply { disk, size: 512, copy: COPY, base: None });

    assert_eq!(begun, Err(Refusal::ClonePending { name: "d1".into(), clone: "d2".into() }));
}

#[test]
fn a_copy_that_waits_for_its_snapshot_is_not_undone() {
    let mut cluster = Cluster::new(3, 3);
    let gateway = cluster.hello("g1", 1);
    cluster.command(import(COPY)).unwrap();
    cluster.connect(gateway, Key::Copy(COPY)).unwrap();
    cluster.attach(gateway).unwrap();
    let disk = cluster.disk("d1").id;
    cluster.command(Command::FinishCopy { disk, copy: COPY, snapshot: Some("monday".into()) }).unwrap();

    cluster.order(cluster.step(gateway, Key::Copy(COPY), Step::End)).unwrap();
    cluster.command(Command::AbandonCopy { disk, copy: COPY }).unwrap_err();
    cluster.command(import(CopyId(2))).unwrap_err();

    assert_eq!(cluster.disk("d1").history.pending.as_deref(), Some("monday"));
}

#[test]
fn a_diff_is_never_undone_by_a_roll_back_to_another_snapshot() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    let (gateway, disk) = (cluster.hello("g1", 1), cluster.disk("d1").id);
    for name in ["sunday", "monday"] {
        cluster.command(Command::Snapshot { disk, name: name.into() }).unwrap();
    }
    let base = Some(cluster.disk("d1").history.snapshots[1].id);
    cluster.connect(gateway, Key::Copy(COPY)).unwrap();
    cluster.command(Command::BeginApply { disk, size: 512, copy: COPY, base }).unwrap();
    cluster.command(Command::RemoveSnapshot { disk, name: "monday".into() }).unwrap();

    cluster.order(cluster.step(gateway, Key::Copy(COPY), Step::End)).unwrap();

    assert_eq!(cluster.disk("d1").unfinished, Some(Unfinished::Apply { copy: COPY, base }));
}

#[test]
fn an_import_stays_unfinished_at_its_snapshots_and_is_undone_with_them() {
    let mut cluster = Cluster::new(3, 3);
    let gateway = cluster.hello("g1", 1);
    cluster.command(import(COPY)).unwrap();
    cluster.connect(gateway, Key::Copy(COPY)).unwrap();
    let disk = cluster.disk("d1").id;
    let step = |name: &str| Command::SnapshotImport { disk, copy: COPY, snapshot: name.into() };
    cluster.command(step("monday")).unwrap();
    assert_eq!(cluster.disk("d1").history.snapshots.len(), 1);
    assert_eq!(cluster.disk("d1").unfinished, Some(Unfinished::Import(COPY)));
    cluster.attach(gateway).unwrap();
    cluster.command(step("tuesday")).unwrap();
    assert_eq!(cluster.disk("d1").history.pending.as_deref(), Some("tuesday"));

    cluster.order(cluster.step(gateway, Key::Copy(COPY), Step::End)).unwrap();

    assert!(cluster.state.disk_named("d1").is_none());
}

#[test]
fn a_diff_that_takes_no_snapshot_needs_no_room_for_one() {
    let mut cluster = Cluster::new(3, 3).with_disks(1);
    let (gateway, disk) = (cluster.hello("g1", 1), cluster.disk("d1").id);
    for number in 0..Disk::MAX_SNAPSHOTS {
        cluster.command(Command::Snapshot { disk, name: format!("s{number}") }).unwrap();
    }
    let (size, base) = (cluster.disk("d1").size, cluster.disk("d1").history.snapshots.last().map(|it| it.id));
    cluster.connect(gateway, Key::Copy(COPY)).unwrap();

    let growing = cluster.command(Command::BeginApply { disk, size: size + 512, copy: COPY, base });
    assert!(matches!(growing, Err(Refusal::TooManySnapshots { .. })));
    cluster.command(Command::BeginApply { disk, size, copy: COPY, base }).unwrap();
    cluster.command(Command::FinishCopy { disk, copy: COPY, snapshot: Some("more".into()) }).unwrap_err();
    cluster.command(Command::FinishCopy { disk, copy: COPY, snapshot: None }).unwrap();
}
