//! A block of a clone's base has no good copy on any replica.

use paddock_gateway::IoError;
use paddock_membership::{Command, Intent};
use paddock_sim::story::{Block, Cluster, Ending, HostId, Traffic};

use crate::damage::{corrupt, has_no_background_jobs, take_snapshot, try_read};
use crate::{minutes, monday, set_intent, seven_nodes};

/// Returns a clone that is being flattened, and the stopped node that has the last good copy of its block, but no seat.
fn with_only_an_old_copy() -> (Cluster, Block, HostId) {
    let (mut cluster, _, block) = monday(seven_nodes().grace(minutes(1)));
    take_snapshot(&mut cluster, block);
    cluster.wait_until(|cluster| has_no_background_jobs(cluster, block));
    let clone = cluster.clone_disk(block, "daily", "web-2");
    let [sound, first, second] = cluster.replicas(block);
    corrupt(&mut cluster, &[first, second], block, |cluster| cluster.stop(sound, Ending::Goodbye));
    cluster.wait_until(|cluster| !cluster.replicas(block).contains(&sound));
    set_intent(&mut cluster, sound, Intent::Drain);
    cluster.command(Command::Flatten { disk: clone.disk });
    cluster.run_for(cluster.lease() * 10);
    (cluster, clone, sound)
}

fn read_once_flattened(cluster: &mut Cluster, clone: Block) -> Result<&'static str, IoError> {
    cluster.wait_until(|cluster| cluster.state().base(cluster.disk(clone).top).is_none());
    let guest = cluster.open(cluster.gateway(2), clone);
    try_read(cluster, guest, clone)
}

#[test]
fn a_flattening_waits_for_an_old_copy_however_late_that_is_offered() {
    let (mut cluster, clone, sound) = with_only_an_old_copy();

    let offers = cluster.intercept_all(Traffic::Resyncs);
    cluster.start(sound);
    cluster.run_for(cluster.lease() * 10);
    cluster.lose(offers);

    assert_eq!(read_once_flattened(&mut cluster, clone), Ok("monday"));
}

#[test]
fn a_flattening_ends_without_an_old_copy_that_the_operator_has_given_up() {
    let (mut cluster, clone, sound) = with_only_an_old_copy();
    assert!(!has_no_background_jobs(&cluster, clone));

    cluster.command(Command::RemoveNode { node: cluster.id(sound), force: true, clock: 0 });

    assert_eq!(read_once_flattened(&mut cluster, clone), Err(IoError::Damaged));
}
