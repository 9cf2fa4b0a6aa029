//! Which jobs a node's gateway is told of.

mod cluster;

use std::sync::Arc;

use cluster::*;
use paddock_membership::*;

fn follow(jobs: &mut NodeJobs, cluster: &Cluster) -> Vec<NodeJob> {
    jobs.follow(&Arc::new(View::new(cluster.state.clone())))
}

fn night(disks: usize) -> Cluster {
    let mut cluster = Cluster::new(3, 3).with_disks(disks);
    let groups = cluster.state.disks().map(|disk| vec![disk.id]).collect();
    cluster.command(Command::SnapshotDisks { groups, name: "night".into(), retention: None }).unwrap();
    cluster
}

#[test]
fn an_epoch_does_not_tell_a_node_of_its_waiting_transfers_again() {
    let (mut cluster, mut jobs) = (night(100), NodeJobs::new(id("n1")));
    let is_transfer = |job: &&NodeJob| matches!(job, NodeJob::Transfer(_));
    assert_eq!(follow(&mut jobs, &cluster).iter().filter(is_transfer).count(), 100);

    cluster.stop("n2");

    assert_eq!(follow(&mut jobs, &cluster), []);
}

#[test]
fn a_node_learns_of_a_guest_that_waits_for_its_base_s_base_even_if_it_starts_later() {
    let (mut cluster, mut running) = (night(3), NodeJobs::new(id("n1")));
    let image = cluster.disk("d2").clone();
    cluster.command(Command::clone_snapshot(image.id, "night", "template")).unwrap();
    cluster.command(Command::RenameDisk { disk: cluster.disk("d1").id, name: "other".into() }).unwrap();
    cluster.command(Command::clone_disk(cluster.disk("template").id, "d1")).unwrap();
    let hastening = NodeJob::Hasten(image.history.snapshots[0].layer);
    assert!(!follow(&mut running, &cluster).contains(&hastening));

    let host = cluster.hello("g1", 1);
    cluster.open(host).unwrap();

    assert!(follow(&mut running, &cluster).contains(&hastening));
    assert!(follow(&mut NodeJobs::new(id("n1")), &cluster).contains(&hastening));
}
