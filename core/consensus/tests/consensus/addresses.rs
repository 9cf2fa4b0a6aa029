//! Hosts that run a node at another address than its recorded one (address rule).

use paddock_membership::Event;

use crate::cluster::Cluster;
use crate::{LEASE, seconds};

/// Node 3 is nobody's contact.
fn with_node_3_stopped() -> Cluster {
    let mut cluster = Cluster::of(4, 4);
    cluster.run_for(seconds(1));
    cluster.stop([3]);
    cluster
}

fn is_back(cluster: &Cluster) -> bool {
    cluster.newest.is_host_present(cluster.id(3))
}

#[test]
fn a_node_at_another_address_rejoins_only_once_the_operator_has_recorded_that() {
    let mut cluster = with_node_3_stopped();
    cluster.move_elsewhere(3);
    cluster.start([3]);
    cluster.run_for(LEASE * 3);
    assert!(!is_back(&cluster));

    let (node, address) = (cluster.id(3), cluster.address(3).unwrap().to_owned());
    let rejoin_epoch = cluster.newest.member(node).unwrap().rejoin_epoch;
    cluster.order(0, Event::ChangeAddress { node, rejoin_epoch, address }, seconds(3)).unwrap();
    cluster.settle(seconds(5));
}

#[test]
fn a_copy_of_a_running_node_does_not_take_its_place() {
    let mut cluster = Cluster::of(4, 4);
    cluster.run_for(seconds(1));
    let (before, copy) = (cluster.newest.member(cluster.id(3)).cloned(), cluster.add_copy_elsewhere(3));
    cluster.start([copy]);
    cluster.run_for(LEASE * 3);

    assert!(cluster.runs(3));
    assert_eq!(cluster.newest.member(cluster.id(3)).cloned(), before);
}

#[test]
fn a_new_host_replaces_a_node_only_if_it_was_joined_to_this_cluster() {
    for is_joined_to_a_copy in [false, true] {
        let mut cluster = with_node_3_stopped();
        cluster.move_elsewhere(3);
        let host = &mut cluster.hosts[3];
        (host.serial, host.note, host.lacks_common_contacts) = (2, None, is_joined_to_a_copy);
        host.further_contacts = vec!["a-copy".to_owned()];
        cluster.start([3]);
        cluster.run_for(LEASE * 3);

        let is_revoked = cluster.newest.is_revoked("node/n3", 1);
        assert_eq!([is_back(&cluster), is_revoked], [!is_joined_to_a_copy; 2]);
    }
}
