//! Known issues: background work that takes more steps than it should, or that a guest must queue behind.

use paddock_known_issue::expect_failure;
use paddock_membership::{Command, Disk};
use paddock_sim::story::{Cluster, Ending, Sim, Traffic};

use crate::{MOMENT, monday};

/// How many replies with data a node needs for 32 missed blocks of one object, which are `stride` blocks apart.
fn replies_of_a_catch_up(stride: u64) -> usize {
    let (mut cluster, guest, first) = monday(Sim::new().without_spares());
    let blocks = Vec::from_iter((1..=32).map(|number| first.plus(number * stride)));
    let returning = cluster.replicas(first)[0];
    cluster.stop(returning, Ending::Goodbye);
    blocks.iter().for_each(|&block| cluster.write(guest, block, "tuesday"));
    cluster.run_for(cluster.lease());

    cluster.launch(returning);
    let (mut replies, began) = (0, cluster.age());
    while blocks.iter().any(|&block| cluster.copy_on(returning, block) != Some("tuesday")) {
        assert!(cluster.age() < began + cluster.lease() * 10, "the node does not catch up");
        let data = cluster.intercept(Traffic::ResyncData, &cluster.nodes(), &[returning]);
        cluster.run_for(MOMENT / 10);
        replies += cluster.intercepted(data);
        cluster.release_in_order(data);
    }
    replies
}

/// The pacer counts replies of any size alike, and allows only one at a time beside busy guests.
#[test]
fn a_catch_up_fetches_an_object_s_scattered_blocks_in_as_few_replies_as_adjacent_ones() {
    let [adjacent, scattered] = [1, 2].map(replies_of_a_catch_up);

    assert!(adjacent > 0);
    expect_failure("replies for the scattered blocks", || {
        assert!(
            scattered <= 2 * adjacent,
            "{scattered} replies for the scattered blocks, against {adjacent}"
        );
    });
}

#[test]
fn a_guest_on_a_new_clone_does_not_wait_for_the_snapshots_of_all_other_disks() {
    const DISKS: usize = 200;
    let (mut cluster, _, block) = monday(Sim::new().nodes(3));
    let others =
        Vec::from_iter((0..DISKS).map(|it| cluster.create_disk_of(&format!("idle-{it}"), 1 << 30).disk));
    let groups = others.iter().map(|&disk| vec![disk]).collect();
    let awaits_reconciliation = |disk: &Disk| disk.history.needs_background_job();
    let backlog = |cluster: &Cluster| {
        others.iter().filter(|&&it| cluster.state().disk(it).is_some_and(awaits_reconciliation)).count()
    };
    cluster.command(Command::SnapshotDisks { groups, name: "night".into(), retention: None });
    cluster.wait_until(|cluster| backlog(cluster) > 0);
    cluster.command(Command::Snapshot { disk: block.disk, name: "image".into() });
    cluster.wait_until(|cluster| cluster.disk(block).history.snapshot_named("image").is_some());
    let clone = cluster.clone_disk(block, "image", "web-2");
    let guest = cluster.open(cluster.gateway(2), clone);
    let before = backlog(&cluster);
    assert!(before > DISKS * 3 / 4, "only {before} snapshots are left");

    assert_eq!(cluster.read(guest, clone), "monday");

    let overtakers = before - backlog(&cluster);
    expect_failure("snapshots went before the read", || {
        assert!(overtakers < before / 4, "{overtakers} of {before} snapshots went before the read");
    });
}
