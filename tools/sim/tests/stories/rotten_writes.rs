//! A write that rots on its only remaining seat may have been acknowledged by a drive that has lost it. Its block then
//! fails, and keeps the older data for the operator (damage rule).

use paddock_gateway::IoError;
use paddock_known_issue::expect_failure;
use paddock_sim::story::{Block, Cluster, Ending, Guest, HostId, Interception, Traffic};
use paddock_types::Version;

use crate::damage::{lost_blocks, try_read};
use crate::recovering::recover;
use crate::{MOMENT, is_verified, monday, seven_nodes};

#[derive(Debug, PartialEq, Eq)]
enum Found {
    Read(&'static str),
    Failed,
    /// The read failed, and this is what `paddock disk recover` then brought back.
    Recovered(&'static str),
}

/// The checks forbid a recovery that goes back beyond an acknowledged write.
fn read_or_recover(cluster: &mut Cluster, guest: Guest, block: Block, may_recover: bool) -> Found {
    try_read(cluster, guest, block).map(Found::Read).unwrap_or_else(|error| {
        assert_eq!(error, IoError::Damaged);
        if !may_recover {
            return Found::Failed;
        }
        cluster.wait_until(|cluster| !lost_blocks(cluster).is_empty());
        recover(cluster, block);
        Found::Recovered(cluster.read(guest, block))
    })
}

/// Two wiped drives are verified after an accepted loss. "wednesday" is acknowledged before the loss, or meanwhile.
/// A later write reaches only the third replica, and rots there.
fn read_after_verifications_beside_a_corrupt_orphan(is_written_before_loss: bool) -> Found {
    let (mut cluster, guest, block) = monday(seven_nodes());
    if is_written_before_loss {
        cluster.write(guest, block, "wednesday");
    }
    cluster.settle();
    let [third, wiped @ ..] = cluster.replicas(block);
    for node in wiped {
        cluster.wipe(node);
    }
    let resyncs = cluster.intercept(Traffic::Resyncs, &wiped, &cluster.nodes());
    for node in wiped {
        cluster.start(node);
    }
    cluster.intercept_all(Traffic::ConsistencyChecks);
    cluster.accept_loss();
    cluster.wait_until(|cluster| cluster.state().disk(block.disk).unwrap().attachment.is_none());
    let guest = cluster.open(cluster.gateway(2), block);
    if !is_written_before_loss {
        cluster.write(guest, block, "wednesday");
    }
    cluster.run_for(MOMENT);
    cluster.intercept(Traffic::Writes, &[guest.gateway], &wiped);
    // Corruption in the very last commit may pass for a torn write.
    for block in [block, block.plus(3)] {
        cluster.begin_write(guest, block, "tuesday");
        cluster.wait_for_copy(third, block, "tuesday");
    }
    cluster.stop(guest.gateway, Ending::Kill);
    cluster.stop(third, Ending::Goodbye);
    cluster.corrupt_block_unnoticed(third, block);
    cluster.start(third);
    cluster.release(resyncs);
    cluster.wait_until(|cluster| wiped.iter().all(|&node| is_verified(cluster, node, block)));

    let guest = cluster.take_over(cluster.gateway(1), block);
    read_or_recover(&mut cluster, guest, block, !is_written_before_loss)
}

#[test]
fn a_write_that_unverified_drives_acknowledged_stays_beneath_a_corrupt_orphan() {
    assert_eq!(read_after_verifications_beside_a_corrupt_orphan(false), Found::Recovered("wednesday"));
}

#[test]
fn a_write_beneath_a_corrupt_orphan_is_read_without_a_recovery_although_other_drives_were_unverified() {
    let found = read_after_verifications_beside_a_corrupt_orphan(false);
    expect_failure("the read fails", || assert_eq!(found, Found::Read("wednesday"), "the read fails"));
}

#[test]
fn a_corrupt_orphan_that_replaced_the_last_copy_of_a_write_reads_as_an_error() {
    assert_eq!(read_after_verifications_beside_a_corrupt_orphan(true), Found::Failed);
}

/// A wiped drive is filled, and meanwhile stores "wednesday". Then "tuesday" rots on a holder. The first may have stored
/// that too, and have lost it again, but it had no seat for which it could acknowledge the write.
fn read_after_a_fill_beside_a_corrupt_write(is_new_generation: bool, is_stored_too: bool) -> Found {
    let (mut cluster, mut guest, block) = monday(seven_nodes());
    cluster.settle();
    let [rotten, wiped, third] = cluster.replicas(block);
    cluster.wipe(wiped);
    let fill = cluster.intercept(Traffic::Resyncs, &[wiped], &cluster.nodes());
    cluster.start(wiped);
    cluster.intercept_all(Traffic::ConsistencyChecks);
    cluster.run_for(cluster.lease());
    if is_new_generation {
        guest = cluster.take_over(cluster.gateway(2), block);
    }
    cluster.write(guest, block, "wednesday");
    cluster.wait_for_copy(wiped, block, "wednesday");
    cluster.run_for(MOMENT);
    let backup = is_stored_too.then(|| cluster.back_up(wiped));
    cluster.intercept(Traffic::Writes, &[guest.gateway], &[third]);
    if is_stored_too {
        let write = cluster.begin_write(guest, block, "tuesday");
        cluster.wait_for_copy(wiped, block, "tuesday");
        assert!(cluster.stalls(write));
    } else {
        cluster.intercept(Traffic::Writes, &[guest.gateway], &[wiped]);
        cluster.begin_write(guest, block, "tuesday");
        cluster.wait_for_copy(rotten, block, "tuesday");
    }
    // Corruption in the very last commit may pass for a torn write.
    cluster.begin_write(guest, block.plus(3), "tuesday");
    cluster.wait_for_copy(rotten, block.plus(3), "tuesday");
    cluster.stop(guest.gateway, Ending::Kill);
    cluster.stop(rotten, Ending::Goodbye);
    cluster.corrupt_block_unnoticed(rotten, block);
    cluster.start(rotten);
    if let Some(backup) = backup {
        cluster.stop(wiped, Ending::PowerLoss);
        cluster.restore(wiped, backup);
        cluster.start(wiped);
    }
    cluster.release(fill);
    cluster.wait_until(|cluster| is_verified(cluster, wiped, block));

    let guest = cluster.take_over(cluster.gateway(if is_new_generation { 1 } else { 2 }), block);
    read_or_recover(&mut cluster, guest, block, false)
}

#[test]
fn a_fill_beside_a_vacant_seat_passes_over_a_corrupt_orphan() {
    for (is_new_generation, is_stored_too) in [(false, false), (true, false), (false, true), (true, true)] {
        assert_eq!(
            read_after_a_fill_beside_a_corrupt_write(is_new_generation, is_stored_too),
            Found::Read("wednesday")
        );
    }
}

/// "tuesday" rots on one replica while a second gets a new drive, and the third has missed it. It was acknowledged only
/// if the old drive had it. During the fill the guest writes the next block. Returns the replicas' versions too.
fn read_after_a_fill_beside_a_corrupt_earlier_write(is_acknowledged: bool) -> ([Version; 3], Found) {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let replicas @ [rotten, wiped, third] = cluster.replicas(block);
    let resyncs = cluster.intercept_all(Traffic::Resyncs);
    cluster.intercept_all(Traffic::ConsistencyChecks);
    cluster.intercept(Traffic::Writes, &[guest.gateway], &[third]);
    let missed = cluster.intercept(Traffic::Writes, &[guest.gateway], &[wiped]);
    let write = cluster.begin_write(guest, block, "tuesday");
    cluster.wait_for_copy(rotten, block, "tuesday");
    if is_acknowledged {
        cluster.release(missed);
        cluster.finish(write).unwrap();
    }
    cluster.wipe(wiped);
    cluster.start(wiped);
    cluster.run_for(cluster.lease());
    // Corruption in the very last commit may pass for a torn write, so this one is needed in any case.
    cluster.begin_write(guest, block.plus(1), "wednesday");
    cluster.wait_for_copy(rotten, block.plus(1), "wednesday");
    cluster.run_for(MOMENT);
    cluster.stop(guest.gateway, Ending::Kill);
    cluster.stop(rotten, Ending::Goodbye);
    cluster.corrupt_block_unnoticed(rotten, block);
    cluster.start(rotten);
    cluster.release(resyncs);
    cluster.wait_until(|cluster| is_verified(cluster, wiped, block));

    let guest = cluster.take_over(cluster.gateway(2), block);
    _ = try_read(&mut cluster, guest, block);
    (
        replicas.map(|node| cluster.version_at(node, block)),
        read_or_recover(&mut cluster, guest, block, !is_acknowledged),
    )
}

#[test]
fn a_fill_beside_a_lost_seat_keeps_the_older_data_beneath_a_corrupt_write() {
    let [orphan, acknowledged] = [false, true].map(read_after_a_fill_beside_a_corrupt_earlier_write);
    assert_eq!(orphan.0, acknowledged.0, "something tells the two runs apart");
    assert_eq!([orphan.1, acknowledged.1], [Found::Recovered("monday"), Found::Failed]);
}

#[test]
fn a_write_beneath_a_corrupt_orphan_is_read_without_a_recovery_although_another_drive_was_wiped() {
    let (_, found) = read_after_a_fill_beside_a_corrupt_earlier_write(false);
    expect_failure("the read fails", || assert_eq!(found, Found::Read("monday"), "the read fails"));
}

/// Only a revert with the node's memory could have taken "tuesday" from the drive that the voters have heard.
#[test]
fn a_write_beneath_a_corrupt_orphan_is_read_beside_a_drive_that_was_heard_after_the_take_over() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [rotten, unverified, third] = cluster.replicas(block);
    cluster.intercept_all(Traffic::ConsistencyChecks);
    let resyncs = cluster.intercept_all(Traffic::Resyncs);
    cluster.run_for(MOMENT);
    cluster.intercept(Traffic::Writes, &[guest.gateway], &[unverified, third]);
    for block in [block, block.plus(3)] {
        cluster.begin_write(guest, block, "tuesday");
        cluster.wait_for_copy(rotten, block, "tuesday");
    }
    let guest = rot_after_a_take_over(&mut cluster, guest, block, [rotten, unverified], resyncs);

    let found = read_or_recover(&mut cluster, guest, block, true);
    expect_failure(r#"Recovered("monday")"#, || assert_eq!(found, Found::Read("monday")));
}

/// The guest's gateway dies. The voters hear every drive after the take-over, and then one copy rots and another drive
/// loses power. Returns the new guest.
pub(crate) fn rot_after_a_take_over(
    cluster: &mut Cluster,
    guest: Guest,
    block: Block,
    [rotten, unverified]: [HostId; 2],
    resyncs: Interception,
) -> Guest {
    cluster.stop(guest.gateway, Ending::Kill);
    let guest = cluster.take_over(cluster.gateway(2), block);
    cluster.run_for(cluster.lease() * 2);
    cluster.stop(rotten, Ending::Goodbye);
    cluster.corrupt_block_unnoticed(rotten, block);
    cluster.stop(unverified, Ending::PowerLoss);
    cluster.start(rotten);
    cluster.start(unverified);
    cluster.release(resyncs);
    cluster.wait_until(|cluster| is_verified(cluster, unverified, block));
    guest
}
