//! What a cluster costs its listeners while nothing happens.

use std::time::Duration;

use paddock_sim::story::{Cluster, Sim};

/// The bytes of heartbeats and their replies that all nodes send in half a minute.
fn control_traffic(cluster: &mut Cluster) -> usize {
    let total =
        |cluster: &Cluster| cluster.nodes().iter().map(|&it| cluster.control_bytes(it)).sum::<usize>();
    let before = total(cluster);
    cluster.run_for(Duration::from_secs(30));
    total(cluster) - before
}

#[test]
fn anti_entropy_adds_no_heartbeats_at_the_pace_of_a_thousand_nodes() {
    let mut cluster = Sim::new().nodes(10).zones(5).drives(&[6; 10]).paced_as(1000).start();
    cluster.run_for(2 * cluster.lease());
    let without_disks = control_traffic(&mut cluster);
    for nth in 0..100 {
        cluster.create_disk_of(&format!("vm-{nth}"), 64 << 20);
    }
    // Each drive has then made the first visit of a cycle, whose link nothing opens beforehand.
    cluster.run_for(Duration::from_secs(22));
    let compared = |cluster: &Cluster| cluster.counters(cluster.nodes()[0]).resync_received_bytes.repair;
    let compared_before = compared(&cluster);

    let with_disks = control_traffic(&mut cluster);

    assert!(compared(&cluster) > compared_before, "anti-entropy did not run");
    assert!(
        with_disks < without_disks * 21 / 20,
        "{with_disks} bytes with disks, and {without_disks} without"
    );
}
