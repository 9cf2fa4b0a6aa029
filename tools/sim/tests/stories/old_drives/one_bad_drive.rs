//! One bad drive, or one damaged copy, costs no block and needs no operator while the other drives can prove that
//! they are complete (promises 1 and 7).

use paddock_gateway::IoError;
use paddock_known_issue::expect_failure;
use paddock_sim::story::{Cluster, Ending, Traffic};

use super::Scene;
use crate::{MOMENT, minutes, monday, seven_nodes};

fn start_everyone(cluster: &mut Cluster) {
    for host in cluster.everyone() {
        cluster.launch(host);
    }
    cluster.wait_until(|cluster| cluster.nodes().into_iter().all(|node| cluster.takes_requests(node)));
}

#[test]
fn one_empty_drive_needs_no_operator_after_every_process_was_restarted_beside_an_absent_replica() {
    for endings in [&[Ending::Kill][..], &[Ending::Goodbye, Ending::PowerLoss]] {
        let Scene { mut cluster, block, partner, .. } = Scene::during_a_reboot();
        for &ending in endings {
            cluster.stop_all(&cluster.everyone(), ending);
        }
        cluster.wipe(partner);
        start_everyone(&mut cluster);

        let guest = cluster.open(cluster.gateway(1), block);
        assert_eq!(cluster.read(guest, block), "tuesday");
        cluster.settle();
    }
}

#[test]
fn replicas_agree_that_a_block_is_lost_while_its_generation_lasts_and_nobody_reads_it() {
    let Scene { mut cluster, guest, block, old, partner, behind, backup } = Scene::during_a_reboot();
    cluster.stop(old, Ending::PowerLoss);
    cluster.restore(old, backup);
    cluster.stop(partner, Ending::Goodbye);
    cluster.corrupt_block_unnoticed(partner, block);
    let generation = cluster.disk(block).generation;
    start_everyone(&mut cluster);

    cluster.wait_until(|cluster| {
        [old, partner, behind].iter().all(|&node| cluster.copy_on(node, block).is_none())
    });
    assert_eq!(cluster.disk(block).generation, generation);
    let read = cluster.begin_read(guest, block);
    assert_eq!(cluster.finish(read), Err(IoError::Damaged));
}

#[test]
fn a_block_beneath_a_corrupt_orphan_can_be_recovered_although_an_unverified_drive_was_full() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [full, partner, bystander] = cluster.replicas(block);
    cluster.stop(bystander, Ending::Goodbye);
    cluster.run_for(MOMENT);
    for number in 100..200 {
        cluster.write(guest, block.plus(number), "tuesday");
    }
    cluster.stop(full, Ending::PowerLoss);
    let verification = cluster.intercept(Traffic::Resyncs, &[full], &[partner, bystander]);
    cluster.launch_with_capacity(full, 256 << 10);
    cluster.wait_until(|cluster| cluster.takes_requests(full));
    cluster.start(bystander);
    cluster.write_to(&[partner, bystander], guest, block.plus(1), "tuesday");
    let orphans = cluster.intercept(Traffic::Io, &[guest.gateway], &[full, partner]);
    // Corruption in the very last commit may pass for a torn write.
    for block in [block, block.plus(3)] {
        cluster.begin_write(guest, block, "wednesday");
        cluster.wait_for_copy(bystander, block, "wednesday");
    }
    cluster.stop(guest.gateway, Ending::Kill);
    cluster.lose(orphans);
    cluster.stop(bystander, Ending::Goodbye);
    cluster.corrupt_block_unnoticed(bystander, block);
    cluster.start(bystander);
    cluster.release(verification);

    // Nothing tells the orphan from a write that `full` has lost. The read may wait for space, and then fails.
    let guest = cluster.take_over(cluster.gateway(2), block);
    let read = cluster.begin_read(guest, block);
    cluster.comes_within(minutes(1), |cluster| cluster.has_ended(read));
    cluster.set_capacity(full, 64 << 20);
    let found = cluster.finish(read);
    expect_failure("Err(Damaged)", || assert_eq!(found, Ok("monday")));
    crate::recovering::recover(&mut cluster, block);
    assert_eq!(cluster.read(guest, block), "monday");
}
