//! A gateway learns that a drive which was full has room again.

use paddock_gateway::IoError;
use paddock_sim::story::{Ending, Sim};

use crate::full_cluster::SMALL_BYTES;
use crate::monday;

#[test]
fn a_write_waits_for_a_replica_that_was_once_full_although_the_other_fills_only_during_its_reboot() {
    let (mut cluster, guest, block) =
        monday(Sim::new().tune(|it| it.replica.low_space_bytes = 16 * SMALL_BYTES));
    let [small, rebooting, _] = cluster.replicas(block);
    for (node, bytes) in [(small, SMALL_BYTES), (rebooting, 3 * SMALL_BYTES)] {
        cluster.set_capacity(node, bytes);
        cluster.settle();
    }
    let too_long = cluster.begin_long_write(guest, block.plus(1), 250, "tuesday");
    assert_eq!(cluster.finish(too_long), Err(IoError::NoSpace));
    cluster.write(guest, block, "wednesday");

    cluster.stop(rebooting, Ending::Goodbye);
    let write = cluster.begin_long_write(guest, block.plus(1), 100, "thursday");
    cluster.run_for(cluster.lease());
    cluster.launch_with_capacity(rebooting, 3 * SMALL_BYTES);
    assert_eq!(cluster.finish(write), Ok(""));
    assert_eq!(cluster.read(guest, block.plus(1)), "thursday");
}
