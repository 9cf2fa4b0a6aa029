//! A page of stamps that a drive cannot read keeps its blocks until other replicas can replace them (promise 7).

use std::time::Duration;

use paddock_membership::{Command, Intent};
use paddock_sim::story::{Block, Cluster, Ending, Guest, HostId, Interception, Sim, Traffic};

use crate::last_copies::drain_and_restore_reads;
use crate::{is_verified, minutes, monday, orphan_tuesday, set_intent};

/// Two blocks are written, and every replica has their stamps on its drive and not in memory.
fn two_blocks_on_the_drives() -> (Cluster, Guest, Block, [HostId; 3]) {
    let (mut cluster, guest, block) = monday(Sim::new().nodes(4));
    cluster.write(guest, block.plus(1), "neighbour");
    cluster.settle();
    // An idle store makes a checkpoint of its new leaves within a second or two.
    cluster.run_for(Duration::from_secs(3));
    let replicas = cluster.replicas(block);
    for node in replicas {
        cluster.stop(node, Ending::Kill);
        cluster.start(node);
        cluster.settle();
    }
    (cluster, guest, block, replicas)
}

fn find_unreadable(cluster: &mut Cluster, nodes: &[HostId], block: Block) {
    for &node in nodes {
        cluster.fail_reads_of_stamp(node, block);
        cluster.scrub(node);
    }
    cluster.wait_until(|cluster| nodes.iter().all(|&node| cluster.has_unreadable_stamps(node, block)));
}

/// Only the first replica has a good copy of the first block, and it cannot read its stamp.
fn with_an_unreadable_last_good_copy() -> (Cluster, Guest, Block, HostId) {
    let (mut cluster, guest, block, [last, corrupt @ ..]) = two_blocks_on_the_drives();
    let repairs = cluster.intercept_all(Traffic::ResyncData);
    for node in corrupt {
        cluster.corrupt_block_unnoticed(node, block);
    }
    find_unreadable(&mut cluster, &[last], block);
    cluster.lose(repairs);
    cluster.run_for(minutes(1));
    (cluster, guest, block, last)
}

#[test]
fn stamps_that_one_drive_cannot_read_are_replaced_from_the_other_replicas() {
    let (mut cluster, _, block, [failing, ..]) = two_blocks_on_the_drives();
    find_unreadable(&mut cluster, &[failing], block);
    cluster.wait_until(|cluster| !cluster.has_unreadable_stamps(failing, block));
    cluster.wait_until(|cluster| is_verified(cluster, failing, block));

    // The drive has replaced the sector that was written again.
    cluster.restore_reads(failing);
    assert_eq!(cluster.copy_on(failing, block.plus(1)), Some("neighbour"));
    cluster.settle();
}

#[test]
fn the_last_good_copy_comes_back_although_its_stamp_could_not_be_read_for_a_minute() {
    let (mut cluster, guest, block, last) = with_an_unreadable_last_good_copy();
    cluster.restore_reads(last);
    cluster.wait_until(|cluster| is_verified(cluster, last, block));
    assert_eq!(cluster.read(guest, block), "monday");
}

#[test]
fn a_fill_that_waits_for_an_unreadable_stamp_ends_once_the_lost_block_is_overwritten() {
    let (mut cluster, guest, block, last) = with_an_unreadable_last_good_copy();
    assert!(!is_verified(&cluster, last, block));
    assert_eq!(cluster.read(guest, block.plus(1)), "neighbour");
    cluster.write(guest, block, "tuesday");
    cluster.wait_until(|cluster| is_verified(cluster, last, block));
}

#[test]
fn stamps_that_no_drive_could_read_for_a_minute_are_not_lost() {
    let (mut cluster, _, block, replicas) = two_blocks_on_the_drives();
    find_unreadable(&mut cluster, &replicas, block);
    cluster.run_for(minutes(1));

    cluster.restore_reads(replicas[0]);
    cluster.wait_until(|cluster| replicas.iter().all(|&node| !cluster.has_unreadable_stamps(node, block)));
    let guest = cluster.take_over(cluster.gateway(2), block);
    assert_eq!(cluster.read(guest, block), "monday");
}

#[test]
fn a_drive_that_is_put_back_while_another_cannot_read_its_stamps_brings_no_orphan_write_with_it() {
    assert_eq!(read_after_putting_back_an_orphan_write(|_, _, _| {}), "monday");
}

#[test]
fn a_drive_that_is_put_back_beside_a_failing_and_a_damaged_replica_brings_no_orphan_write_with_it() {
    let damage = |cluster: &mut Cluster, third, block: Block| {
        cluster.corrupt_block_unnoticed(third, block.plus(1));
        cluster.scrub(third);
        cluster.wait_until(|cluster| !cluster.state().damage_on(cluster.drive(third)).is_empty());
    };
    assert_eq!(read_after_putting_back_an_orphan_write(damage), "monday");
}

/// `meanwhile` is given the third replica, while the second cannot read its stamps.
fn read_after_putting_back_an_orphan_write(meanwhile: fn(&mut Cluster, HostId, Block)) -> &'static str {
    let (mut cluster, dead, block, [replica, failing, third]) = two_blocks_on_the_drives();
    cluster.write(dead, block, "monday");
    cluster.settle();
    orphan_tuesday(&mut cluster, dead, block, &[replica]);
    let first_drive = cluster.back_up(replica);
    cluster.wipe(replica);
    cluster.start(replica);
    cluster.settle();
    let guest = cluster.take_over(cluster.gateway(2), block);
    cluster.wait_until(|cluster| cluster.is_clean(block));
    assert_eq!(cluster.read(guest, block), "monday");
    cluster.stop(failing, Ending::Kill);
    cluster.start(failing);
    cluster.settle();

    cluster.restore(replica, first_drive);
    find_unreadable(&mut cluster, &[failing], block);
    meanwhile(&mut cluster, third, block);
    cluster.start(replica);
    cluster.restore_reads(failing);
    cluster.settle();

    cluster.read_from(&[replica, failing], guest, block)
}

#[test]
fn a_drive_that_is_put_back_while_a_stale_replica_cannot_read_its_stamps_keeps_the_last_good_copy() {
    let (mut cluster, guest, block, [sound, rotten, stale]) = two_blocks_on_the_drives();
    cluster.stop(stale, Ending::Goodbye);
    cluster.write(guest, block, "tuesday");
    cluster.stop(sound, Ending::Goodbye);
    cluster.stop(rotten, Ending::Goodbye);
    cluster.corrupt_block_unnoticed(rotten, block);
    let first_drive = cluster.back_up(sound);
    cluster.wipe(sound);
    [rotten, stale].into_iter().for_each(|node| cluster.launch(node));
    cluster.run_for(minutes(1));
    cluster.start(sound);
    cluster.wait_until(|cluster| is_verified(cluster, sound, block));
    cluster.wait_until(|cluster| !cluster.state().damage_on(cluster.drive(rotten)).is_empty());
    cluster.stop(sound, Ending::Goodbye);
    assert_eq!(cluster.copy_on(stale, block), Some("monday"));
    cluster.stop(stale, Ending::Kill);
    cluster.start(stale);

    cluster.restore(sound, first_drive);
    find_unreadable(&mut cluster, &[stale], block);
    cluster.start(sound);
    cluster.restore_reads(stale);
    cluster.settle();

    let read = cluster.begin_read(guest, block);
    assert_eq!(cluster.finish(read), Ok("tuesday"));
}

#[test]
fn a_move_deletes_no_last_good_copy_whose_stamp_cannot_be_read() {
    let (mut cluster, guest, block, last) = with_an_unreadable_last_good_copy();
    drain_and_restore_reads(&mut cluster, last, block);
    assert_eq!(cluster.read(guest, block), "monday");
}

#[test]
fn a_slot_moves_away_from_a_drive_that_cannot_read_a_last_good_copy_s_stamp_and_is_replaced() {
    let (mut cluster, _, block, last) = with_an_unreadable_last_good_copy();
    set_intent(&mut cluster, last, Intent::Drain);
    cluster.run_for(minutes(1));

    cluster.wipe(last);
    cluster.start(last);
    cluster.wait_until(|cluster| !cluster.replicas(block).contains(&last));
}

#[test]
fn a_last_good_copy_whose_stamp_cannot_be_read_outlasts_restarts_and_the_removal_of_a_snapshot() {
    let (mut cluster, guest, block, last) = with_an_unreadable_last_good_copy();
    cluster.command(Command::Snapshot { disk: block.disk, name: "daily".into() });
    cluster.wait_until(|cluster| cluster.state().snapshot_named("web-1@daily").is_some());
    cluster.write(guest, block.plus(1), "tuesday");
    cluster.command(Command::RemoveSnapshot { disk: block.disk, name: "daily".into() });
    for ending in [Ending::Kill, Ending::Goodbye, Ending::PowerLoss] {
        cluster.stop(last, ending);
        cluster.start(last);
        cluster.run_for(minutes(1));
    }

    cluster.restore_reads(last);
    cluster.wait_until(|cluster| !cluster.disk(block).history.needs_background_job());
    cluster.wait_until(|cluster| is_verified(cluster, last, block));
    assert_eq!(cluster.read(guest, block), "monday");
    assert_eq!(cluster.read(guest, block.plus(1)), "tuesday");
}

#[test]
fn two_replicas_whose_stamps_can_be_read_again_need_no_operator() {
    let restart = |cluster: &mut Cluster, failing: [HostId; 2]| {
        for node in failing {
            cluster.stop(node, Ending::Kill);
            cluster.start(node);
        }
    };
    for meanwhile in
        [|_: &mut Cluster, _| {}, |cluster: &mut Cluster, _| cluster.run_for(minutes(1)), restart]
    {
        let (mut cluster, guest, block, [_, failing @ ..]) = two_blocks_on_the_drives();
        find_unreadable(&mut cluster, &failing, block);
        meanwhile(&mut cluster, failing);
        failing.into_iter().for_each(|node| cluster.restore_reads(node));
        assert_eq!(cluster.read(guest, block), "monday");
    }
}

#[test]
fn two_replicas_whose_stamps_stay_unreadable_are_filled_from_the_third() {
    let (mut cluster, guest, block, [_, failing @ ..]) = two_blocks_on_the_drives();
    find_unreadable(&mut cluster, &failing, block);
    assert_eq!(cluster.read(guest, block), "monday");
    cluster.wait_until(|cluster| failing.iter().all(|&node| !cluster.has_unreadable_stamps(node, block)));
}

/// The first replica misses a write, and stays without it. The others have its stamp on their drives and not in memory.
fn tuesday_on_two_drives() -> (Cluster, Guest, Block, [HostId; 3], Interception) {
    let (mut cluster, guest, block, replicas @ [behind, holders @ ..]) = two_blocks_on_the_drives();
    let repairs = cluster.intercept(Traffic::Resyncs, &[behind], &holders);
    cluster.write_to(&holders, guest, block, "tuesday");
    for node in holders {
        cluster.stop(node, Ending::Kill);
        cluster.start(node);
        cluster.run_for(cluster.lease());
    }
    (cluster, guest, block, replicas, repairs)
}

#[test]
fn a_write_comes_back_with_the_stamps_of_both_replicas_that_have_it() {
    let (mut cluster, guest, block, [_, holders @ ..], repairs) = tuesday_on_two_drives();
    find_unreadable(&mut cluster, &holders, block);
    cluster.lose(repairs);
    cluster.run_for(minutes(1));

    cluster.restore_reads(holders[0]);
    assert_eq!(cluster.read(guest, block), "tuesday");
}

#[test]
fn two_replicas_whose_stamps_are_corrupt_do_not_pass_for_whole_after_a_catch_up() {
    let (mut cluster, _, block, [_, holders @ ..], repairs) = tuesday_on_two_drives();
    for node in holders {
        cluster.corrupt_stamps(node, block);
        cluster.scrub(node);
    }
    let holds_any_seat = |cluster: &Cluster| holders.iter().any(|&node| is_verified(cluster, node, block));
    cluster.wait_until(|cluster| !holds_any_seat(cluster));
    cluster.lose(repairs);
    assert!(!cluster.comes_within(minutes(1), holds_any_seat));
}

#[test]
fn a_replica_with_unreadable_stamps_keeps_its_seat_while_another_lacks_one_of_their_writes() {
    let (mut cluster, guest, block, [behind, failing, partner], repairs) = tuesday_on_two_drives();
    find_unreadable(&mut cluster, &[failing], block);
    cluster.intercept(Traffic::ResyncData, &[partner], &[behind]);
    cluster.release(repairs);
    cluster.run_for(Duration::from_millis(500));
    cluster.stop(partner, Ending::PowerLoss);
    cluster.run_for(Duration::from_secs(3));
    cluster.restore_reads(failing);
    assert!(!cluster.comes_within(minutes(1), |cluster| !is_verified(cluster, failing, block)));
    assert_eq!(cluster.read(guest, block), "tuesday");
}

/// The page may have a write that another drive lost with its power, so nothing can verify the others without it.
#[test]
fn after_a_blackout_stamps_that_cannot_be_read_and_differ_wait_for_their_drive_or_for_the_operator() {
    for is_replaced in [false, true] {
        let (mut cluster, guest, block, [failing, ..], repairs) = tuesday_on_two_drives();
        cluster.fail_reads_of_stamp(failing, block);
        cluster.stop_all(&cluster.nodes(), Ending::PowerLoss);
        cluster.lose(repairs);
        cluster.nodes().into_iter().for_each(|node| cluster.launch(node));
        let read = cluster.begin_read(guest, block);
        cluster.run_for(minutes(1));
        assert!(!cluster.has_ended(read));

        if is_replaced {
            cluster.wipe(failing);
            cluster.start(failing);
            cluster.accept_loss();
        } else {
            cluster.restore_reads(failing);
        }
        assert_eq!(cluster.finish(read), Ok("tuesday"));
        cluster.settle();
    }
}
