//! The small question that a node asks the grantors before it serves a new link (rejoin rule).

use std::time::Duration;

use paddock_sim::story::{Cluster, HostId, Sim, Thread};
use paddock_wire::RequestBody;

use crate::MOMENT;

/// Returns it with a node that grants no lease.
fn large_cluster() -> (Cluster, HostId) {
    let mut cluster = Sim::new().nodes(24).zones(8).gateways(12).paced_as(1000).start();
    cluster.wait_until(|cluster| cluster.grantors().len() == 20);
    cluster.run_for(cluster.lease());
    let node = cluster.nodes_but(&[cluster.grantors(), cluster.voters()].concat())[0];
    (cluster, node)
}

/// How long the node holds the first request on the link of that gateway.
fn first_wait(cluster: &mut Cluster, gateway: usize, node: HostId) -> Duration {
    let began = cluster.age();
    assert!(cluster.ask_as(cluster.gateway(gateway), node, RequestBody::Ping).is_done());
    cluster.age() - began
}

#[test]
fn a_new_link_costs_a_fraction_of_a_heartbeat() {
    let (mut cluster, node) = large_cluster();
    let mut cost_of = |gateway, request| {
        let before = cluster.control_bytes(node);
        assert!(!cluster.ask_as(cluster.gateway(gateway), node, request).is_refusal());
        cluster.control_bytes(node) - before
    };
    let heartbeat = cost_of(1, RequestBody::AwaitHeartbeat { round: 0 });
    let links: usize = (2..=9).map(|gateway| cost_of(gateway, RequestBody::Ping)).sum();

    assert!(
        links > 0 && links < 2 * heartbeat,
        "{links} bytes for eight links, and {heartbeat} for a heartbeat"
    );
}

#[test]
fn a_new_link_waits_only_briefly_and_only_once_when_nearly_half_of_the_grantors_have_just_stopped() {
    for stopped in [0..9, 11..20] {
        let (mut cluster, node) = large_cluster();
        let calm = first_wait(&mut cluster, 1, node);
        for grantor in cluster.grantors().drain(stopped) {
            cluster.pause(grantor, Thread::ALL);
        }

        let first = first_wait(&mut cluster, 2, node);
        let later = (3..=8).map(|gateway| first_wait(&mut cluster, gateway, node)).max().unwrap();

        assert!(first < MOMENT / 10, "{first:?}");
        assert!(later < 2 * calm, "{later:?}, and {calm:?} before");
    }
}
