//! What replicas do between the start of an epoch and the moment at which they hear of it.

use paddock_known_issue::expect_failure;
use paddock_membership::Command;
use paddock_sim::story::Traffic;

use crate::{monday, seven_nodes};

#[test]
fn replicas_that_have_not_heard_of_the_newest_epoch_acknowledge_no_write() {
    expect_failure("acknowledged under a superseded epoch", || {
        let (mut cluster, guest, block) = monday(seven_nodes());
        let mut behind = cluster.replicas(block).to_vec();
        behind.retain(|&node| Some(node) != cluster.leader());
        behind.truncate(2);
        let (epoch, others) = (cluster.state().epoch(), cluster.nodes_but(&behind));
        // Their heartbeats go on, so nothing tells the voters beforehand that these two will miss the epoch.
        cluster.intercept(Traffic::Events, &cluster.everyone(), &[behind[0], behind[1], guest.gateway]);
        cluster.intercept(Traffic::Io, &[guest.gateway], &others);
        cluster.command(Command::SetWeight { node: cluster.id(others[0]), weight: 7 });
        cluster.wait_until(|cluster| cluster.state().epoch() > epoch);

        let write = cluster.begin_write(guest, block, "tuesday");
        assert!(cluster.stalls(write), "the write was acknowledged under a superseded epoch");
    });
}
