//! A night of snapshots brings more reconciliations than the nodes can run at once. Nobody waits for all of them.

use std::time::Duration;

use paddock_membership::{Command, Label, Labels, NewToken, Role};
use paddock_sim::story::{Block, Cluster, Sim, Traffic};

use crate::monday;

const DISKS: usize = 150;

/// Three nodes that reconcile a few disks in a second, and a disk that the first gateway has written and closed.
fn slow_nodes() -> (Cluster, Block) {
    let (mut cluster, guest, block) = monday(Sim::new().nodes(3).tune(|it| {
        (it.gateway.transfer_bytes_per_second, it.gateway.transfers_at_once) = (1 << 20, 2);
    }));
    cluster.close(guest);
    (cluster, block)
}

fn idle_disks(cluster: &mut Cluster, count: usize) -> Vec<Block> {
    (0..count).map(|number| cluster.create_disk_of(&format!("idle-{number}"), 1 << 30)).collect()
}

fn take_snapshots(cluster: &mut Cluster, disks: &[Block]) {
    let groups = disks.iter().map(|it| vec![it.disk]).collect();
    cluster.command(Command::SnapshotDisks { groups, name: "night".into(), retention: None });
    cluster.wait_until(|cluster| disks.iter().all(|&it| !cluster.disk(it).history.snapshots.is_empty()));
}

fn backlog(cluster: &Cluster, disks: &[Block]) -> usize {
    disks.iter().filter(|&&it| cluster.disk(it).history.reconciliation.is_some()).count()
}

/// Runs `wait`, which needs the snapshot of `block`, once that is last in the queue behind those of the `others`.
fn assert_goes_first(cluster: &mut Cluster, others: &[Block], block: Block, wait: impl FnOnce(&mut Cluster)) {
    take_snapshots(cluster, &[block]);
    let before = backlog(cluster, others);
    assert!(before > others.len() / 2, "only {before} snapshots are left");

    wait(cluster);

    let overtakers = before - backlog(cluster, others);
    assert!(overtakers < before / 4, "{overtakers} of {before} snapshots went first");
}

fn during_a_night(wait: impl FnOnce(&mut Cluster, Block)) {
    let (mut cluster, block) = slow_nodes();
    let others = idle_disks(&mut cluster, DISKS);
    take_snapshots(&mut cluster, &others);
    assert_goes_first(&mut cluster, &others, block, |cluster| wait(cluster, block));
    cluster.wait_until(|cluster| backlog(cluster, &others) == 0);
}

fn read_a_clone(cluster: &mut Cluster, block: Block) {
    let clone = cluster.clone_disk(block, "night", "clone");
    let guest = cluster.open(cluster.gateway(2), clone);
    assert_eq!(cluster.read(guest, clone), "monday");
}

#[test]
fn a_guest_on_a_new_clone_does_not_wait_for_the_snapshots_of_all_other_disks() {
    during_a_night(read_a_clone);
}

/// With the default tuning, how many of a night's snapshots end before the first read of a clone of an open disk, how many
/// were left, and how long the read takes.
fn first_read_of_a_clone(disks: usize) -> (usize, usize, Duration) {
    let (mut cluster, _, block) = monday(Sim::new().nodes(3));
    let others = idle_disks(&mut cluster, disks);
    let groups = others.iter().map(|it| vec![it.disk]).collect();
    let backlog = |cluster: &Cluster| {
        others.iter().filter(|&&it| cluster.disk(it).history.needs_background_job()).count()
    };
    cluster.command(Command::SnapshotDisks { groups, name: "night".into(), retention: None });
    cluster.wait_until(|cluster| backlog(cluster) > 0);
    cluster.command(Command::Snapshot { disk: block.disk, name: "image".into() });
    cluster.wait_until(|cluster| cluster.disk(block).history.snapshot_named("image").is_some());
    let clone = cluster.clone_disk(block, "image", "web-2");
    let guest = cluster.open(cluster.gateway(2), clone);
    let (before, began) = (backlog(&cluster), cluster.age());
    assert!(before > disks * 3 / 4, "only {before} snapshots are left");

    assert_eq!(cluster.read(guest, clone), "monday");

    (before - backlog(&cluster), before, cluster.age() - began)
}

/// The night goes on beside the read, and a small one is half over by the reader's next try.
#[test]
fn with_the_default_tuning_a_guest_on_a_new_clone_of_an_open_disk_does_not_wait_for_the_night() {
    let [small, large] = [200, 1000].map(first_read_of_a_clone);

    let (overtakers, before, _) = large;
    assert!(overtakers < before / 4, "{overtakers} of {before} snapshots went before the read");
    for (_, before, waited) in [small, large] {
        assert!(waited < Duration::from_millis(150), "the read took {waited:?} beside {before} snapshots");
    }
}

#[test]
fn a_reader_of_a_new_snapshot_does_not_wait_for_the_night() {
    during_a_night(|cluster, block| {
        let (snapshot, host) = (Some("night".into()), cluster.gateway_id(cluster.gateway(2)));
        let token = NewToken { snapshot, host, role: Role::Reader, label: "backup".into(), random: [7; 12] };
        cluster.command(Command::CreateToken { disk: block.disk, token: token.into() });
        cluster.wait_until(|cluster| backlog(cluster, &[block]) == 0);
    });
}

#[test]
fn a_guest_on_a_disk_that_was_rolled_back_does_not_wait_for_the_night() {
    during_a_night(|cluster, block| {
        cluster.command(Command::RollBack { disk: block.disk, snapshot: "night".into() });
        cluster.wait_until(|cluster| cluster.disk(block).history.rolled_back.is_some());
        let guest = cluster.open(cluster.gateway(2), block);
        assert_eq!(cluster.read(guest, block), "monday");
    });
}

#[test]
fn a_flattening_does_not_wait_for_the_night() {
    during_a_night(|cluster, block| {
        let clone = cluster.clone_disk(block, "night", "clone");
        cluster.command(Command::Flatten { disk: clone.disk });
        cluster.wait_until(|cluster| cluster.state().base(cluster.disk(clone).top).is_none());
    });
}

#[test]
fn a_guest_does_not_wait_for_another_project_s_many_readers() {
    let (mut cluster, block) = slow_nodes();
    let others = idle_disks(&mut cluster, DISKS);
    for other in &others {
        let set = Labels::from_iter([Label::new("project", "greedy")]);
        cluster.command(Command::LabelDisk { disk: other.disk, set, unset: Vec::new() });
        let writer = cluster.open(cluster.gateway(1), *other);
        cluster.close(writer);
    }
    take_snapshots(&mut cluster, &others);
    // Every reader of a disk that was rolled back waits, so each of these is awaited.
    for other in &others {
        cluster.command(Command::RollBack { disk: other.disk, snapshot: "night".into() });
    }
    cluster.wait_until(|cluster| cluster.disk(others[DISKS - 1]).history.rolled_back.is_some());

    assert_goes_first(&mut cluster, &others, block, |cluster| read_a_clone(cluster, block));
}

#[test]
fn a_small_disk_s_snapshot_does_not_wait_for_those_of_large_disks() {
    let (mut cluster, block) = slow_nodes();
    let large = Vec::from_iter((0..12).map(|it| cluster.create_disk_of(&format!("large-{it}"), 1 << 40)));
    take_snapshots(&mut cluster, &large);
    take_snapshots(&mut cluster, &[block]);

    cluster.wait_until(|cluster| backlog(cluster, &[block]) == 0);

    assert_eq!(backlog(&cluster, &large), large.len());
}

/// Each step under way takes memory, and each epoch begins it again.
#[test]
fn nodes_that_get_no_answers_begin_no_more_reconciliations_for_a_larger_night() {
    let requests = |disks| {
        let (mut cluster, _) = slow_nodes();
        let disks = idle_disks(&mut cluster, disks);
        let held = cluster.intercept_all(Traffic::ConsistencyChecks);
        take_snapshots(&mut cluster, &disks);
        cluster.run_for(cluster.lease());
        let requests = cluster.intercepted(held);
        cluster.release(held);
        cluster.wait_until(|cluster| backlog(cluster, &disks) == 0);
        requests
    };

    let [few, many] = [DISKS / 2, DISKS * 2].map(requests);

    assert!(few > 0 && many < few * 3 / 2, "{many} requests, against {few}");
}
