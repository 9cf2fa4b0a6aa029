//! A block of a clone's base has no good copy on any replica.

use paddock_gateway::IoError;
use paddock_health::Code;
use paddock_membership::{Command, Intent};
use paddock_sim::story::{Block, Cluster, Ending, HostId, Traffic};

use crate::damage::{
    corrupt, corrupt_everywhere, has_no_background_jobs, lost_blocks, take_snapshot, try_read,
};
use crate::ownership::order;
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

#[test]
fn status_names_the_clones_that_keep_a_lost_block_and_its_advice_ends_the_loss() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    take_snapshot(&mut cluster, block);
    let first = cluster.clone_disk(block, "daily", "web-2");
    order(&mut cluster, Command::clone_disk(first.disk, "web-3"));
    let second = cluster.await_clone(first, "web-3");
    corrupt_everywhere(&mut cluster, block);
    for node in cluster.replicas(block) {
        cluster.scrub(node);
    }
    cluster.wait_until(|cluster| !lost_blocks(cluster).is_empty());
    let assert_place = |cluster: &mut Cluster, place: &str| {
        let health = cluster.health(cluster.nodes()[0]);
        let lost = health.exceptions.iter().find(|it| it.code == Code::BlocksLost).unwrap();
        assert_eq!(lost.message, format!("no good copy is left of 1 block: {place}"));
        assert!(lost.next.ends_with("then flatten or purge web-2 and web-3"), "{}", lost.next);
    };

    assert_place(&mut cluster, "web-1@daily at byte 0 (the base of web-2 and web-3)");
    order(&mut cluster, Command::RemoveSnapshot { disk: block.disk, name: "daily".into() });
    assert_place(&mut cluster, "the base of web-2 and web-3 at byte 0 (from web-1)");
    cluster.close(guest);
    order(&mut cluster, Command::purge(block.disk, true));
    assert_place(&mut cluster, "the base of web-2 and web-3 at byte 0");

    for clone in [first, second] {
        let guest = cluster.open(cluster.gateway(1), clone);
        cluster.write(guest, clone, "restored");
        order(&mut cluster, Command::Flatten { disk: clone.disk });
    }
    cluster.wait_until(|cluster| [first, second].iter().all(|&it| has_no_background_jobs(cluster, it)));
    cluster.run_for(minutes(1));
    assert_eq!(lost_blocks(&cluster), []);
}

#[test]
fn a_clone_s_block_that_has_failed_is_read_once_its_base_has_a_good_copy_again() {
    let (mut cluster, _, block) = monday(seven_nodes());
    take_snapshot(&mut cluster, block);
    let clone = cluster.clone_disk(block, "daily", "web-2");
    let guest = cluster.open(cluster.gateway(2), clone);
    assert_eq!(cluster.read(guest, clone), "monday");
    cluster.allow_errors(block);
    for node in cluster.replicas(block) {
        cluster.fail_reads_of(node, block);
    }
    assert_eq!(try_read(&mut cluster, guest, clone), Err(IoError::Damaged));

    for node in cluster.replicas(block) {
        cluster.restore_reads(node);
    }
    assert_eq!(try_read(&mut cluster, guest, clone), Ok("monday"));
}
