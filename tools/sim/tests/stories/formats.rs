//! The format's rise among faults.

use paddock_membership::Format;
use paddock_sim::story::{Sim, Thread};

use crate::monday;

#[test]
fn the_format_does_not_rise_past_an_old_gateway_that_is_silent_while_it_has_a_guest() {
    let (mut cluster, guest, block) = monday(Sim::new().in_format_3());
    for host in cluster.everyone().into_iter().filter(|&host| host != guest.gateway) {
        cluster.upgrade(host);
        cluster.settle();
    }

    cluster.pause(guest.gateway, Thread::ALL);
    cluster.run_for(cluster.lease() * 4);
    assert_eq!(cluster.state().format(), Format::THIRD);
    cluster.resume(guest.gateway);
    assert_eq!(cluster.read(guest, block), "monday");

    cluster.upgrade(guest.gateway);
    cluster.wait_until(|cluster| cluster.state().format() == Format::NEWEST);
}

#[test]
fn a_cluster_of_format_4_rises_once_its_last_host_is_upgraded() {
    let (mut cluster, guest, block) = monday(Sim::new().in_format_4());
    for host in cluster.nodes() {
        assert_eq!(cluster.state().format(), Format::FOURTH);
        cluster.upgrade(host);
        cluster.settle();
        assert_eq!(cluster.read(guest, block), "monday");
    }
    for host in cluster.everyone() {
        cluster.upgrade(host);
        cluster.settle();
    }

    cluster.wait_until(|cluster| cluster.state().format() == Format::FIFTH);
}
