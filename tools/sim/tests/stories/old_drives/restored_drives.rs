//! Drives that are put back after they were replaced.

use paddock_gateway::IoError;
use paddock_membership::{Command, Intent, MemberState, Standing};
use paddock_sim::story::{Backup, Block, Cluster, Ending, Guest, HostId, Sim, Traffic};

use crate::{minutes, monday, orphan_tuesday, set_intent, seven_nodes};

#[test]
fn a_replaced_drive_brings_no_orphan_write_back_even_while_another_replica_is_out() {
    let (mut cluster, dead, block) = monday(Sim::new().grace(minutes(1)));
    let [replica, absent, _] = cluster.replicas(block);
    orphan_tuesday(&mut cluster, dead, block, &[replica]);
    let first_drive = cluster.back_up(replica);
    cluster.wipe(replica);
    cluster.start(replica);
    cluster.settle();
    let guest = cluster.take_over(cluster.gateway(2), block);
    cluster.wait_until(|cluster| cluster.is_clean(block));
    assert_eq!(cluster.read(guest, block), "monday");

    cluster.stop(absent, Ending::Goodbye);
    cluster.wait_until(|cluster| cluster.member(absent).state == MemberState::Out);
    let only_store = cluster.back_up(replica).with_store_of(first_drive);
    // One of three voters is stopped, so after a loss of power this one could not rejoin.
    cluster.exchange_drive(replica, only_store);
    cluster.start(replica);
    cluster.start(absent);
    cluster.settle();
    assert_eq!(cluster.read(guest, block), "monday");
}

#[test]
fn a_replaced_drive_brings_no_orphan_write_back_that_a_read_has_ruled_out_and_no_check_has_ended() {
    let (mut cluster, dead, block) = monday(seven_nodes());
    let [replica, other, _] = cluster.replicas(block);
    orphan_tuesday(&mut cluster, dead, block, &[replica]);
    let first_drive = replace_drive(&mut cluster, replica);
    cluster.settle();
    let checks = cluster.intercept_all(Traffic::ConsistencyChecks);
    let guest = cluster.take_over(cluster.gateway(2), block);
    assert_eq!(cluster.read(guest, block), "monday");
    assert!(!cluster.is_clean(block));

    put_back(&mut cluster, replica, first_drive);
    cluster.release(checks);
    cluster.settle();

    assert_eq!(cluster.read_from(&[replica, other], guest, block), "monday");
}

/// The first time it keeps its slot, and records an epoch that is later than the check.
#[test]
fn a_replaced_drive_brings_no_orphan_write_back_when_it_comes_back_a_second_time() {
    let (mut cluster, dead, block) = monday(seven_nodes());
    let [replica, emptied, _] = cluster.replicas(block);
    orphan_tuesday(&mut cluster, dead, block, &[replica]);
    let first_drive = replace_drive(&mut cluster, replica);
    cluster.settle();
    let guest = cluster.take_over(cluster.gateway(2), block);
    cluster.wait_until(|cluster| cluster.is_clean(block));
    assert_eq!(cluster.read(guest, block), "monday");
    cluster.stop(replica, Ending::Goodbye);
    cluster.wait_until(|cluster| !cluster.member(replica).state.is_present());
    let second_drive = cluster.back_up(replica);
    replace_drive(&mut cluster, emptied);
    cluster.restore(replica, first_drive);
    cluster.start(replica);
    cluster.stop(replica, Ending::Goodbye);
    let first_drive = cluster.back_up(replica);
    cluster.restore(replica, second_drive);
    cluster.start(replica);
    cluster.settle();

    put_back(&mut cluster, replica, first_drive);
    cluster.settle();

    assert_eq!(cluster.read_from(&[replica, emptied], guest, block), "monday");
}

/// Replaces the node's drive, which has an orphan write, and lets a check rule that write out. Returns the drive.
fn rule_out_an_orphan_write(
    cluster: &mut Cluster,
    dead: Guest,
    block: Block,
    node: HostId,
) -> (Guest, Backup) {
    orphan_tuesday(cluster, dead, block, &[node]);
    let drive = replace_drive(cluster, node);
    cluster.settle();
    let guest = cluster.take_over(cluster.gateway(2), block);
    cluster.wait_until(|cluster| cluster.is_clean(block));
    assert_eq!(cluster.read(guest, block), "monday");
    (guest, drive)
}

/// The node rejoins with this drive, and is killed before the drive has recorded that.
fn rejoin_unrecorded(cluster: &mut Cluster, node: HostId, drive: Backup) {
    let rejoin_epoch = cluster.member(node).rejoin_epoch;
    cluster.stop(node, Ending::Goodbye);
    cluster.exchange_drive(node, drive);
    cluster.launch(node);
    cluster.wait_until(|cluster| cluster.member(node).rejoin_epoch > rejoin_epoch);
    cluster.stop(node, Ending::Kill);
}

/// Starts `late` while the fill of `other` is under way.
fn start_during_a_fill(cluster: &mut Cluster, block: Block, late: HostId, other: HostId) {
    let resyncs = cluster.intercept_all(Traffic::Resyncs);
    let drive = replace_drive(cluster, other);
    put_back(cluster, other, drive);
    cluster.start(late);
    assert_eq!(cluster.copy_on(late, block), Some("tuesday"));
    cluster.lose(resyncs);
}

/// The image is from before the drive's first rejoin, so the drive covers its watermark.
#[test]
fn a_drive_that_follows_its_own_early_image_brings_no_orphan_write_with_it() {
    let (mut cluster, dead, block) = monday(seven_nodes());
    let [late, other, _] = cluster.replicas(block);
    cluster.wipe(late);
    let cut = cluster.intercept(Traffic::Everything, &[late], &cluster.everyone());
    cluster.launch(late);
    cluster.run_for(cluster.lease());
    cluster.stop(late, Ending::Kill);
    let image = cluster.back_up(late);
    cluster.lose(cut);
    cluster.start(late);
    cluster.settle();
    let (guest, drive) = rule_out_an_orphan_write(&mut cluster, dead, block, late);

    rejoin_unrecorded(&mut cluster, late, image);
    cluster.exchange_drive(late, drive);
    start_during_a_fill(&mut cluster, block, late, other);
    cluster.settle();

    assert_eq!(cluster.read_from(&[late, other], guest, block), "monday");
}

#[test]
fn a_drive_that_is_put_back_before_an_acceptance_that_loses_no_data_brings_no_orphan_write_with_it() {
    let (mut cluster, dead, block) = monday(seven_nodes().without_spares().zones(3).grace(minutes(1)));
    cluster.intercept_all(Traffic::Vouches);
    let zone_of = |node| {
        let nodes = cluster.nodes_but(&[node]).into_iter();
        Vec::from_iter(nodes.filter(|&it| cluster.member(it).zone == cluster.member(node).zone))
    };
    let mut replicas = cluster.replicas(block);
    replicas.sort_by_key(|&node| zone_of(node).len());
    let [late, other, _] = replicas;
    let neighbours = zone_of(late);
    let (guest, drive) = rule_out_an_orphan_write(&mut cluster, dead, block, late);
    // With the whole zone out, no other node can take the replica's place.
    cluster.stop_all(&neighbours, Ending::Goodbye);
    cluster.stop(other, Ending::PowerLoss);
    cluster.wait_until(|cluster| !cluster.member(other).state.is_present());
    rejoin_unrecorded(&mut cluster, late, drive);
    cluster.start(other);
    cluster.wait_until(|cluster| cluster.member(late).state == MemberState::Out);
    cluster.accept_loss();
    assert_eq!(cluster.read(guest, block), "monday");
    // A drive that is put back counts only if its last rejoin came after the acceptance.
    cluster.stop(other, Ending::Goodbye);
    cluster.start(other);
    cluster.wait_until(|cluster| cluster.drive_record(other).is_boot_logged());
    cluster.wait_until(|cluster| !cluster.state().has_incomplete_copies(cluster.drive(other)));

    start_during_a_fill(&mut cluster, block, late, other);
    neighbours.into_iter().for_each(|node| cluster.launch(node));
    cluster.settle();

    assert_eq!(cluster.read_from(&[late, other], guest, block), "monday");
}

#[test]
fn a_drive_that_is_put_back_before_its_replacement_was_filled_keeps_the_last_copy() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [replica, dead, behind] = cluster.replicas(block);
    let resyncs = cluster.intercept_all(Traffic::Resyncs);
    cluster.write_to(&[replica, dead], guest, block, "tuesday");
    cluster.stop(dead, Ending::PowerLoss);
    let first_drive = cluster.back_up(replica);
    cluster.wipe(replica);
    cluster.start(replica);
    cluster.wait_until(|cluster| cluster.member(dead).state == MemberState::Away);
    set_intent(&mut cluster, dead, Intent::Remove);

    cluster.restore(replica, first_drive);
    cluster.start(replica);
    cluster.lose(resyncs);
    cluster.accept_loss();
    cluster.wait_for_copy(behind, block, "tuesday");
}

/// After a forced quorum either other replica may have lost a write that only this drive has, so it is kept. Nothing
/// tells that write from an orphan.
#[test]
fn a_replaced_drive_that_is_merged_after_a_forced_quorum_shows_its_orphan_write_to_no_running_guest() {
    let (mut cluster, dead, block) = monday(Sim::new());
    let [replica, others @ ..] = cluster.replicas(block);
    orphan_tuesday(&mut cluster, dead, block, &[replica]);
    let first_drive = cluster.back_up(replica);
    cluster.wipe(replica);
    cluster.start(replica);
    cluster.settle();
    let guest = cluster.take_over(cluster.gateway(2), block);
    cluster.wait_until(|cluster| cluster.is_clean(block));
    assert_eq!(cluster.read(guest, block), "monday");

    cluster.stop_all(&cluster.replicas(block), Ending::PowerLoss);
    cluster.restore(replica, first_drive);
    others.into_iter().for_each(|node| cluster.launch(node));
    cluster.run_for(minutes(1));
    cluster.force_quorum(others[0]);
    cluster.wait_until(|cluster| others.iter().all(|&node| cluster.takes_requests(node)));
    cluster.start(replica);
    // The drive's next rejoin looks like that of any other.
    cluster.stop(replica, Ending::Goodbye);
    cluster.start(replica);
    cluster.accept_loss();
    cluster.settle();

    let read = cluster.begin_read(guest, block);
    assert_eq!(cluster.finish(read), Err(IoError::Fenced));
}

#[test]
fn one_old_drive_beside_one_loss_of_power_cuts_no_guest_off() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    cluster.settle();
    let [old, unverified, _] = cluster.replicas(block);
    let copy = cluster.back_up(old);
    cluster.stop(old, Ending::Goodbye);
    cluster.stop(unverified, Ending::PowerLoss);
    cluster.start(old);
    cluster.write(guest, block.plus(1), "tuesday");
    cluster.run_for(cluster.lease() * 2);
    cluster.stop(old, Ending::PowerLoss);
    cluster.restore(old, copy);
    [old, unverified].into_iter().for_each(|node| cluster.launch(node));
    cluster.run_for(minutes(1));
    if !cluster.state().lost_slots().is_empty() {
        cluster.accept_loss();
    }

    assert_eq!([block, block.plus(1)].map(|block| cluster.read(guest, block)), ["monday", "tuesday"]);
}

/// The nodes start once with empty data folders, as when their file systems were not mounted.
#[test]
fn two_drives_that_are_put_back_intact_need_no_operator() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [_, replaced @ ..] = cluster.replicas(block);
    cluster.stop_all(&replaced, Ending::Goodbye);
    let drives = replaced.map(|node| (node, cluster.back_up(node)));
    for node in replaced {
        cluster.wipe(node);
        cluster.start(node);
    }
    for (node, drive) in drives {
        cluster.stop(node, Ending::Goodbye);
        cluster.restore(node, drive);
        cluster.start(node);
    }
    let read = cluster.begin_read(guest, block);
    cluster.run_for(minutes(1));
    assert!(cluster.has_ended(read), "the intact drives do not count");
    assert_eq!(cluster.finish(read), Ok("monday"));
}

/// Stops the node cleanly, starts it on an empty drive, and returns the one that it had.
fn replace_drive(cluster: &mut Cluster, node: HostId) -> Backup {
    cluster.stop(node, Ending::Goodbye);
    let drive = cluster.back_up(node);
    cluster.wipe(node);
    cluster.start(node);
    drive
}

/// The host keeps the note of the other drive.
fn put_back(cluster: &mut Cluster, node: HostId, drive: Backup) {
    cluster.stop(node, Ending::Goodbye);
    cluster.exchange_drive(node, drive);
    cluster.start(node);
}

#[track_caller]
fn assert_stays_lost(cluster: &mut Cluster, block: Block) {
    cluster.run_for(minutes(1));
    assert_eq!(cluster.state().lost_slots(), [cluster.slot_id(block)]);
}

#[test]
fn one_of_two_drives_that_were_replaced_together_brings_back_the_write_that_only_they_had() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [_, replaced @ ..] = cluster.replicas(block);
    let resyncs = cluster.intercept_all(Traffic::Resyncs);
    cluster.write_to(&replaced, guest, block, "tuesday");
    cluster.stop_all(&replaced, Ending::Goodbye);
    cluster.wait_until(|cluster| replaced.iter().all(|&node| !cluster.member(node).state.is_present()));
    let drive = cluster.back_up(replaced[0]);
    for node in replaced {
        cluster.wipe(node);
        cluster.start(node);
    }
    cluster.lose(resyncs);
    assert_stays_lost(&mut cluster, block);

    put_back(&mut cluster, replaced[0], drive);
    assert_eq!(cluster.read(guest, block), "tuesday");
    cluster.settle();
}

/// A write that rested on the replacement would be lost with no error.
#[test]
fn a_drive_that_is_put_back_misses_no_write_of_its_replacement() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [third, first, second] = cluster.replicas(block);
    let resyncs = cluster.intercept_all(Traffic::Resyncs);
    let first_drive = replace_drive(&mut cluster, first);
    let slow = cluster.intercept(Traffic::Writes, &[guest.gateway], &[third]);
    let write = cluster.begin_write(guest, block, "tuesday");
    assert!(cluster.stalls(write));
    cluster.release(slow);
    cluster.finish(write).unwrap();
    replace_drive(&mut cluster, second);
    put_back(&mut cluster, first, first_drive);
    cluster.lose(resyncs);

    assert_eq!(cluster.read(guest, block), "tuesday");
    cluster.settle();
}

/// The image has an orphan write, which must not show either.
#[test]
fn a_drive_that_is_put_back_counts_although_another_replica_was_given_an_old_image_twice() {
    let (mut cluster, dead, block) = monday(seven_nodes());
    let [old, emptied, _] = cluster.replicas(block);
    orphan_tuesday(&mut cluster, dead, block, &[old]);
    let image = replace_drive(&mut cluster, old);
    cluster.settle();
    let guest = cluster.take_over(cluster.gateway(2), block);
    cluster.wait_until(|cluster| cluster.is_clean(block));
    assert_eq!(cluster.read(guest, block), "monday");
    let resyncs = cluster.intercept_all(Traffic::Resyncs);
    cluster.write_to(&[old, emptied], guest, block.plus(1), "wednesday");
    cluster.stop(old, Ending::Goodbye);
    cluster.wait_until(|cluster| !cluster.member(old).state.is_present());
    let drive = replace_drive(&mut cluster, emptied);
    cluster.lose(resyncs);
    for _ in 0..2 {
        cluster.restore(old, image.clone());
        cluster.start(old);
        assert_stays_lost(&mut cluster, block);
    }

    put_back(&mut cluster, emptied, drive);

    assert!(cluster.state().lost_slots().is_empty(), "the slot is still lost");
    cluster.settle();
    assert_eq!(cluster.read_from(&[old, emptied], guest, block), "monday");
    assert_eq!(cluster.read(guest, block.plus(1)), "wednesday");
}

#[test]
fn a_drive_that_is_put_back_must_prove_that_it_is_complete() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [_, replaced @ ..] = cluster.replicas(block);
    cluster.run_for(cluster.lease() * 2);
    let older = cluster.back_up(replaced[0]);
    let resyncs = cluster.intercept_all(Traffic::Resyncs);
    cluster.write_to(&replaced, guest, block, "tuesday");
    cluster.stop_all(&replaced, Ending::PowerLoss);
    cluster.wait_until(|cluster| replaced.iter().all(|&node| !cluster.member(node).state.is_present()));
    for node in replaced {
        cluster.wipe(node);
        cluster.start(node);
    }
    put_back(&mut cluster, replaced[0], older);
    cluster.lose(resyncs);
    assert_stays_lost(&mut cluster, block);
}

/// A write that only they had would be lost with no error.
#[test]
fn two_replacement_drives_acknowledge_no_write_before_the_first_ones_are_put_back() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [third, replaced @ ..] = cluster.replicas(block);
    cluster.stop_all(&replaced, Ending::Goodbye);
    let drives = replaced.map(|node| (node, cluster.back_up(node)));
    for node in replaced {
        cluster.wipe(node);
        cluster.start(node);
    }
    cluster.intercept(Traffic::Writes, &[guest.gateway], &[third]);
    let write = cluster.begin_write(guest, block, "tuesday");
    assert!(cluster.stalls(write));

    for (node, drive) in drives {
        cluster.restore(node, drive);
        cluster.start(node);
    }
    assert!(cluster.finish(write).is_ok());
    assert_eq!(cluster.read(guest, block), "tuesday");
}

/// Their notes went with the power, so they could as well be older copies, and verify each other.
#[test]
fn drives_that_are_put_back_after_a_loss_of_power_need_no_operator_and_lose_nothing() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [_, replaced @ ..] = cluster.replicas(block);
    let resyncs = cluster.intercept_all(Traffic::Resyncs);
    cluster.write_to(&replaced, guest, block, "tuesday");
    cluster.stop_all(&replaced, Ending::PowerLoss);
    let drives = replaced.map(|node| (node, cluster.back_up(node)));
    for node in replaced {
        cluster.wipe(node);
        cluster.start(node);
    }
    for (node, drive) in drives {
        put_back(&mut cluster, node, drive);
    }
    cluster.lose(resyncs);
    assert_eq!(cluster.read(guest, block), "tuesday");
}

#[test]
fn a_copy_from_an_earlier_clean_stop_does_not_pass_for_the_drive_that_was_replaced() {
    let (mut cluster, guest, block, node, latest) = put_back_an_older_copy();
    put_back(&mut cluster, node, latest);
    assert_eq!(cluster.read(guest, block), "tuesday");
}

/// A clean stop may be a reboot. After a kill the host surely has its note of the older copy, which names the same store.
#[test]
fn a_drive_that_is_put_back_counts_although_its_host_has_just_run_an_older_copy_of_it() {
    for ending in [Ending::Kill, Ending::PowerLoss] {
        let (mut cluster, guest, block, node, latest) = put_back_an_older_copy();
        cluster.stop(node, ending);
        put_back(&mut cluster, node, latest);
        assert_eq!(cluster.read(guest, block), "tuesday");
    }
}

/// Also returns the node that runs on that copy, and the drive that it had before.
fn put_back_an_older_copy() -> (Cluster, Guest, Block, HostId, Backup) {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [_, replaced @ ..] = cluster.replicas(block);
    cluster.stop(replaced[0], Ending::Goodbye);
    let older = cluster.back_up(replaced[0]);
    cluster.start(replaced[0]);
    cluster.settle();
    let resyncs = cluster.intercept_all(Traffic::Resyncs);
    cluster.write_to(&replaced, guest, block, "tuesday");
    cluster.stop_all(&replaced, Ending::Goodbye);
    cluster.wait_until(|cluster| replaced.iter().all(|&node| !cluster.member(node).state.is_present()));
    let latest = cluster.back_up(replaced[0]);
    for node in replaced {
        cluster.wipe(node);
        cluster.start(node);
    }
    put_back(&mut cluster, replaced[0], older);
    cluster.lose(resyncs);
    assert_stays_lost(&mut cluster, block);
    (cluster, guest, block, replaced[0], latest)
}

/// The first drive still has a layer that was coalesced away, and lacks the one that took its place.
#[test]
fn drives_that_are_put_back_keep_what_was_sealed_and_coalesced_while_the_first_was_out() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [third, first, second] = cluster.replicas(block);
    cluster.write_to(&[first, second], guest, block.plus(1), "neighbour");
    let fill = cluster.intercept(Traffic::Resyncs, &[first], &cluster.everyone());
    cluster.command(Command::Snapshot { disk: block.disk, name: "daily".into() });
    cluster.wait_until(|cluster| cluster.state().snapshot_named("web-1@daily").is_some());
    let first_drive = replace_drive(&mut cluster, first);
    cluster.stop(first, Ending::Goodbye);
    cluster.write(guest, block, "tuesday");
    cluster.command(Command::RemoveSnapshot { disk: block.disk, name: "daily".into() });
    cluster.wait_until(|cluster| cluster.disk(block).history.sealed.is_empty());
    cluster.start(first);
    let catch_up = cluster.intercept(Traffic::Resyncs, &[third], &cluster.everyone());
    cluster.write(guest, block.plus(2), "wednesday");

    let second_drive = replace_drive(&mut cluster, second);
    put_back(&mut cluster, first, first_drive);
    put_back(&mut cluster, second, second_drive);
    cluster.lose(fill);
    cluster.lose(catch_up);
    let words = [0, 1, 2].map(|number| cluster.read_from(&[first, third], guest, block.plus(number)));
    assert_eq!(words, ["tuesday", "neighbour", "wednesday"]);
    cluster.settle();
}

#[test]
fn a_drive_that_is_put_back_brings_back_no_orphan_write_that_a_levelling_has_ruled_out() {
    let (mut cluster, dead, block) = monday(seven_nodes());
    let [third, levelled, second] = cluster.replicas(block);
    orphan_tuesday(&mut cluster, dead, block, &[levelled]);
    cluster.stop(levelled, Ending::Goodbye);
    let guest = cluster.take_over(cluster.gateway(2), block);
    cluster.wait_until(|cluster| cluster.standing(levelled, block) == Some(Standing::Vacant));
    assert_eq!(cluster.read(guest, block), "monday");

    let resyncs = cluster.intercept_all(Traffic::Resyncs);
    let second_drive = replace_drive(&mut cluster, second);
    let first_drive = cluster.back_up(levelled);
    cluster.wipe(levelled);
    cluster.start(levelled);
    put_back(&mut cluster, levelled, first_drive);
    put_back(&mut cluster, second, second_drive);
    cluster.lose(resyncs);
    assert_eq!(cluster.read_from(&[levelled, third], guest, block), "monday");
    cluster.settle();
    assert_eq!(cluster.read_from(&[levelled, second], guest, block), "monday");
}

/// After an accepted loss, two replacements may be alone with a write.
#[test]
fn drives_that_are_put_back_after_an_accepted_loss_do_not_end_the_next_one() {
    let (mut cluster, _, block) = monday(seven_nodes());
    let [_, replaced @ ..] = cluster.replicas(block);
    let resyncs = cluster.intercept_all(Traffic::Resyncs);
    let drives = replaced.map(|node| (node, replace_drive(&mut cluster, node)));
    cluster.accept_loss();
    let guest = cluster.take_over(cluster.gateway(2), block);
    cluster.write_to(&replaced, guest, block, "tuesday");

    for (node, drive) in drives {
        cluster.stop(node, Ending::Goodbye);
        cluster.exchange_drive(node, drive);
        cluster.launch(node);
        cluster.release_drive(node);
    }
    cluster.lose(resyncs);
    assert_stays_lost(&mut cluster, block);
}

#[test]
fn a_drive_that_was_put_back_keeps_a_write_that_it_has_stored_when_a_second_one_is_put_back() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [first, second, third] = cluster.replicas(block);
    let drive = replace_drive(&mut cluster, first);
    cluster.settle();
    let everyone = cluster.everyone();
    let from_first = cluster.intercept(Traffic::Resyncs, &[first], &everyone);
    let from_third = cluster.intercept(Traffic::Resyncs, &[third], &everyone);
    put_back(&mut cluster, first, drive);
    // The drive that was put back has no seat until it is filled, so it cannot acknowledge the write.
    let slow = cluster.intercept(Traffic::Writes, &[guest.gateway], &[third]);
    let write = cluster.begin_write(guest, block, "tuesday");
    assert!(cluster.stalls(write));
    cluster.release(slow);
    cluster.finish(write).unwrap();
    let drive = replace_drive(&mut cluster, second);
    put_back(&mut cluster, second, drive);

    cluster.lose(from_third);
    cluster.wait_until(|cluster| cluster.state().is_holder(cluster.drive(second), cluster.slot_id(block)));
    cluster.run_for(cluster.lease());
    assert_eq!([second, third].map(|node| cluster.copy_on(node, block)), [Some("tuesday"); 2]);
    cluster.lose(from_first);
    cluster.settle();
    assert_eq!(cluster.copy_on(first, block), Some("tuesday"));
}
