//! Where a node's links come from.

use std::net::{IpAddr, SocketAddr};
use std::sync::atomic::Ordering;

use bytes::Bytes;

use crate::harness::{Client, Cluster, Echo, PROCESS, wait_until};

const TRANSLATED: [u8; 4] = [127, 77, 0, 9];

/// Returns once the node has the link, and has served a later one.
fn assert_ignored(cluster: &Cluster, node: &Echo, dialer: &mut Client) {
    dialer.links.send(node.id.drive(1), |_| Bytes::from("hello"));
    wait_until("the link is made", || {
        dialer.turn().is_empty() && node.seen.links.load(Ordering::SeqCst) == 1
    });
    assert!(cluster.gateway("g1").reaches(node.id));
    assert_eq!(node.seen.frames.load(Ordering::SeqCst), 1);
}

#[test]
fn a_node_that_dials_from_its_own_address_is_heard_although_it_cannot_be_dialed() {
    let cluster = Cluster::new();
    let (node, closed) = (cluster.node("n1"), SocketAddr::from(([127, 77, 0, 2], 1)));
    cluster.record("n2", closed);
    assert!(cluster.dialer("n2", closed.ip(), closed, PROCESS).reaches(node.id));
}

#[test]
fn a_node_whose_address_is_translated_is_called_back_only_once() {
    let cluster = Cluster::new();
    let (node, other) = (cluster.node("n1"), cluster.node("n2"));
    let mut threads =
        [(); 2].map(|()| cluster.dialer("n2", IpAddr::from(TRANSLATED), other.address, PROCESS));
    assert!(threads[0].reaches(node.id));
    drop(other);
    assert!(threads[1].reaches(node.id));
}

#[test]
fn a_copy_that_has_the_original_s_address_in_a_network_of_its_own_is_ignored() {
    let cluster = Cluster::new();
    let (node, original) = (cluster.node("n1"), cluster.node("n2"));
    let mut copy = cluster.dialer("n2", IpAddr::from(TRANSLATED), original.address, PROCESS + 1);
    assert_ignored(&cluster, &node, &mut copy);
}

#[test]
fn a_node_on_another_port_is_ignored_until_that_is_recorded() {
    let cluster = Cluster::new();
    let (node, [old, new]) =
        (cluster.node("n1"), [1, 2].map(|port| SocketAddr::from(([127, 77, 0, 2], port))));
    cluster.record("n2", old);
    let mut moved = cluster.dialer("n2", new.ip(), new, PROCESS);
    assert_ignored(&cluster, &node, &mut moved);

    cluster.record("n2", new);
    node.endpoint.directory_changed();
    assert_eq!(moved.replies(1), None);
    assert!(moved.reaches(node.id));
}
