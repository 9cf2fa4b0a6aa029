//! A disk or a snapshot goes only when a command or an expiry names it.

use paddock_membership::{Command, Removal, Retention, SnapshotsFate};
use paddock_sim::story::{Block, Cluster, Sim};

use crate::monday;
use crate::ownership::order;

fn with_snapshots(names: &[&str]) -> (Cluster, Block) {
    let (mut cluster, _, block) = monday(Sim::new());
    for name in names {
        order(&mut cluster, Command::Snapshot { disk: block.disk, name: (*name).into() });
        cluster.wait_until(|cluster| cluster.disk(block).history.snapshot_named(name).is_some());
    }
    (cluster, block)
}

fn snapshots(cluster: &Cluster, block: Block) -> Vec<&str> {
    cluster.disk(block).history.snapshots.iter().map(|it| it.name.as_str()).collect()
}

#[test]
fn a_retention_in_the_log_removes_only_the_oldest_snapshots() {
    let (mut cluster, block) = with_snapshots(&["night-1", "night-2", "night-3"]);
    let (groups, retention) = (vec![vec![block.disk]], Some(Retention { keep: 2, prefix: None }));
    order(&mut cluster, Command::SnapshotDisks { groups, name: "night-3".into(), retention });
    assert_eq!(snapshots(&cluster, block), ["night-2", "night-3"]);
}

#[test]
fn a_removed_disk_stays_in_the_trash_with_its_snapshots() {
    let (mut cluster, block) = with_snapshots(&["golden"]);
    let how = Removal { force: true, purge: false, snapshots: Some(SnapshotsFate::Removed) };
    order(&mut cluster, Command::RemoveDisk { disk: block.disk, how });
    assert!(cluster.disk(block).is_in_trash());
    assert_eq!(snapshots(&cluster, block), ["golden"]);
}

#[test]
fn kept_snapshots_outlive_the_purge_of_their_disk() {
    let (mut cluster, block) = with_snapshots(&["golden"]);
    let how = Removal { force: true, purge: true, snapshots: Some(SnapshotsFate::Kept) };
    order(&mut cluster, Command::RemoveDisk { disk: block.disk, how });
    assert!(cluster.disk(block).is_purged());
    assert_eq!(snapshots(&cluster, block), ["golden"]);
}
