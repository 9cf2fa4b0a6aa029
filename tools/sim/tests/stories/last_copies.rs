//! No resync destroys a block's last good copy, and none brings back a write that was ruled out (fill and damage rules).

use std::time::Duration;

use paddock_gateway::IoError;
use paddock_membership::{BlockId, Command, Intent, MemberState};
use paddock_sim::story::{Backup, Block, Cluster, Ending, Guest, HostId, Sim, Traffic, Tunings};
use paddock_types::{BLOCK_BYTES, LayerId, OBJECT_BYTES};

use crate::damage::{
    corrupt, corrupt_everywhere, has_no_background_jobs, lose_to_read_errors, lost_blocks, take_snapshot,
    try_read,
};
use crate::{MOMENT, begin_move, is_verified, minutes, monday, orphan_tuesday, set_intent, seven_nodes};

#[test]
fn a_replaced_drive_that_is_put_back_keeps_the_last_good_copy_and_repairs_the_others() {
    let (mut cluster, guest, block) = monday(Sim::new().nodes(3));
    let sound = leave_last_good_copy_on_a_stopped_node(&mut cluster, block);
    let old_drive = cluster.back_up(sound);
    cluster.wipe(sound);
    cluster.start(sound);
    cluster.settle();
    assert_eq!(try_read(&mut cluster, guest, block), Err(IoError::Damaged));

    cluster.stop(sound, Ending::Goodbye);
    cluster.restore(sound, old_drive);
    cluster.start(sound);
    cluster.settle();

    assert_eq!(try_read(&mut cluster, guest, block), Ok("monday"));
    for node in cluster.replicas(block) {
        cluster.wait_for_copy(node, block, "monday");
    }
}

#[test]
fn a_drive_that_is_put_back_keeps_the_last_good_copy_of_a_block_whose_damage_nobody_has_found() {
    type Comparison = fn(&mut Cluster, Block);
    let (nothing, check): (Comparison, Comparison) =
        (|_, _| {}, |cluster, block| _ = check_disk(cluster, block));
    // What happens before the drive is replaced, how it stops, and what happens afterwards.
    let table = [
        (nothing, Ending::PowerLoss, nothing),
        (reconcile, Ending::Goodbye, nothing),
        (check, Ending::Goodbye, nothing),
        (reconcile, Ending::PowerLoss, nothing),
        (nothing, Ending::PowerLoss, check),
    ];
    for (before, ending, afterwards) in table {
        let (mut cluster, _, block) = monday(Sim::new());
        let [sound, rotten @ ..] = cluster.replicas(block);
        before(&mut cluster, block);
        cluster.settle();
        cluster.stop(sound, ending);
        let old_drive = replace_drive(&mut cluster, sound);
        afterwards(&mut cluster, block);
        corrupt_unnoticed(&mut cluster, rotten, block);

        put_back(&mut cluster, sound, old_drive);

        let guest = cluster.take_over(cluster.gateway(1), block);
        assert_eq!(try_read(&mut cluster, guest, block), Ok("monday"));
    }
}

#[test]
fn a_running_guest_gets_such_a_last_good_copy_and_no_orphan_write_with_it() {
    let (mut cluster, guest, block, sound, old_drive) = replace_a_drive_with_an_orphan_write();
    let [_, rotten @ ..] = cluster.replicas(block);
    corrupt_unnoticed(&mut cluster, rotten, block.plus(1));

    put_back(&mut cluster, sound, old_drive);

    assert_eq!(try_read(&mut cluster, guest, block.plus(1)), Ok("neighbour"));
    assert_eq!(cluster.read_from(&[sound, rotten[0]], guest, block), "monday");
}

fn corrupt_unnoticed(cluster: &mut Cluster, nodes: [HostId; 2], block: Block) {
    for node in nodes {
        cluster.stop(node, Ending::Goodbye);
        cluster.corrupt_block_unnoticed(node, block);
        cluster.start(node);
    }
    cluster.settle();
    assert!(lost_blocks(cluster).is_empty());
}

/// Gives the node an empty drive, waits for its fill, and returns the drive that it had.
fn replace_drive(cluster: &mut Cluster, node: HostId) -> Backup {
    let old_drive = cluster.back_up(node);
    cluster.wipe(node);
    cluster.start(node);
    cluster.settle();
    old_drive
}

fn reconcile(cluster: &mut Cluster, block: Block) {
    take_snapshot(cluster, block);
    cluster.wait_until(|cluster| has_no_background_jobs(cluster, block));
}

#[test]
fn a_drive_that_is_put_back_brings_no_other_data_into_a_snapshot_that_was_reconciled_without_it() {
    // What happens before the drive is put back, and what the snapshot's replicas have in the end.
    type Scene = fn(&mut Cluster, Block, [HostId; 3]);
    let table: [(Scene, &str); 7] = [
        (|_, _, _| {}, "tuesday"),
        (
            |cluster, _, [replaced, ..]| {
                cluster.stop(replaced, Ending::Goodbye);
                replace_drive(cluster, replaced);
            },
            "tuesday",
        ),
        (
            |cluster, block, [replaced, rotten, _]| {
                corrupt(cluster, &[rotten], block, |cluster| {
                    cluster.stop(replaced, Ending::Goodbye);
                    cluster.scrub(rotten);
                    cluster
                        .wait_until(|cluster| !cluster.state().damage_on(cluster.drive(rotten)).is_empty());
                })
            },
            "tuesday",
        ),
        (
            |cluster, block, _| {
                let (guest, lost) = (check_disk(cluster, block), neighbours(block));
                lost.iter().for_each(|&block| cluster.write(guest, block, "neighbour"));
                lose_blocks(cluster, &lost);
            },
            "tuesday",
        ),
        (|cluster, block, replicas| damage_everywhere_and_stop(cluster, block, &replicas), "damaged"),
        (
            |cluster, block, [_, others @ ..]| {
                damage_everywhere_and_stop(cluster, block, &[]);
                others.into_iter().for_each(|node| _ = replace_drive(cluster, node));
            },
            "damaged",
        ),
        (
            |cluster, block, [replaced, others @ ..]| {
                damage_everywhere_and_stop(cluster, block, &[replaced]);
                stop_until_out(cluster, &others);
            },
            "damaged",
        ),
    ];
    for ((scene, expected), is_closed) in table.into_iter().flat_map(|row| [(row, false), (row, true)]) {
        let (mut cluster, block) = give_the_first_replica_other_data();
        let replicas @ [replaced, others @ ..] = cluster.replicas(block);
        if is_closed {
            cluster.stop(replaced, Ending::Goodbye);
        }
        let (mut cluster, block, layer, old_drive) = reconcile_without_a_drive((cluster, block));
        scene(&mut cluster, block, replicas);

        cluster.restore(replaced, old_drive);
        cluster.launch(replaced);
        cluster.run_for(minutes(1));
        let stopped = Vec::from_iter(others.into_iter().filter(|&node| !cluster.takes_requests(node)));
        stopped.into_iter().for_each(|node| cluster.start(node));
        cluster.settle();
        cluster.run_for(minutes(1));

        assert_eq!(cluster.replicas(block).map(|node| cluster.layer_at(node, layer, block).1), [expected; 3]);
    }
}

fn neighbours(block: Block) -> Vec<Block> {
    (1..=NEIGHBOURS).map(|offset| block.plus(offset)).collect()
}

#[test]
fn a_drive_that_is_put_back_keeps_a_snapshot_s_last_good_copy_although_its_first_questions_are_lost() {
    let (cluster, _, block) = monday(seven_nodes());
    let (mut cluster, block, layer, old_drive) = reconcile_without_a_drive((cluster, block));
    let replicas @ [replaced, ..] = cluster.replicas(block);
    damage_everywhere_and_stop(&mut cluster, block, &[replaced]);
    let questions = cluster.intercept(Traffic::Resyncs, &[replaced], &replicas);
    cluster.restore(replaced, old_drive);
    cluster.launch(replaced);
    cluster.wait_until(|cluster| cluster.intercepted(questions) >= 2);
    cluster.lose(questions);
    cluster.wait_until(|cluster| cluster.takes_requests(replaced));
    cluster.run_for(minutes(1));

    assert_eq!(replicas.map(|node| cluster.layer_at(node, layer, block).1), ["monday"; 3]);
}

#[test]
fn a_drive_that_is_put_back_while_the_others_are_absent_keeps_a_snapshot_s_last_good_copy() {
    let (cluster, _, block) = monday(seven_nodes().grace(minutes(1)));
    let (mut cluster, block, layer, old_drive) = reconcile_without_a_drive((cluster, block));
    let replicas @ [replaced, others @ ..] = cluster.replicas(block);
    damage_everywhere_and_stop(&mut cluster, block, &replicas);
    cluster.restore(replaced, old_drive);
    cluster.start(replaced);

    others.into_iter().for_each(|node| cluster.start(node));
    cluster.settle();
    assert_eq!(cluster.replicas(block).map(|node| cluster.layer_at(node, layer, block).1), ["monday"; 3]);
}

/// Replaces the first replica's drive, and then has a snapshot reconciled. Returns its layer, and the old drive.
fn reconcile_without_a_drive((mut cluster, block): (Cluster, Block)) -> (Cluster, Block, LayerId, Backup) {
    let [replaced, ..] = cluster.replicas(block);
    cluster.run_for(MOMENT);
    let old_drive = cluster.back_up(replaced);
    cluster.wipe(replaced);
    cluster.start(replaced);
    cluster.settle();
    let layer = cluster.disk(block).top;
    take_snapshot(&mut cluster, block);
    cluster.wait_until(|cluster| cluster.state().is_reconciled(layer));
    (cluster, block, layer, old_drive)
}

/// The nodes stop once every replica has listed the block.
fn damage_everywhere_and_stop(cluster: &mut Cluster, block: Block, nodes: &[HostId]) {
    let replicas = cluster.replicas(block);
    corrupt(cluster, &replicas, block, |cluster| replicas.into_iter().for_each(|node| cluster.scrub(node)));
    cluster.wait_until(|cluster| !lost_blocks(cluster).is_empty());
    nodes.iter().for_each(|&node| cluster.stop(node, Ending::Goodbye));
}

/// Under one stamp, a gateway gives the first replica "forged", and the other two "tuesday".
fn give_the_first_replica_other_data() -> (Cluster, Block) {
    let (mut cluster, hostile, block) = monday(seven_nodes().grace(minutes(1)));
    let [first, others @ ..] = cluster.replicas(block);
    let resyncs = cluster.intercept_all(Traffic::Resyncs);
    cluster.write_to(&others, hostile, block, "tuesday");
    let mut forgery = cluster.forgery(block, "forged");
    forgery.version = cluster.version_at(others[0], block);
    assert!(cluster.forge(hostile.gateway, first, forgery).is_done());
    cluster.lose(resyncs);
    (cluster, block)
}

#[test]
fn a_replaced_drive_that_brings_back_the_last_good_copy_brings_no_orphan_write_with_it() {
    let (mut cluster, guest, block, sound, old_drive) = replace_a_drive_with_an_orphan_write();
    lose_blocks(&mut cluster, &[block.plus(1)]);

    put_back(&mut cluster, sound, old_drive);

    assert_eq!(try_read(&mut cluster, guest, block.plus(1)), Ok("neighbour"));
    assert_eq!(cluster.read_from(&cluster.replicas(block)[..2], guest, block), "monday");
}

#[test]
fn an_orphan_write_on_a_replaced_drive_does_not_pass_for_the_last_good_copy() {
    let (mut cluster, guest, block, sound, old_drive) = replace_a_drive_with_an_orphan_write();
    lose_blocks(&mut cluster, &[block]);

    put_back(&mut cluster, sound, old_drive);

    assert_eq!(try_read(&mut cluster, guest, block), Err(IoError::Damaged));
}

#[test]
fn a_replaced_drive_brings_no_orphan_write_back_although_the_lists_of_damage_are_full() {
    let (mut cluster, guest, block, sound, old_drive) = replace_a_drive_with_an_orphan_write();
    let lost = Vec::from_iter((1..=NEIGHBOURS).map(|offset| block.plus(offset)));
    lose_blocks(&mut cluster, &lost);

    put_back(&mut cluster, sound, old_drive);

    for block in lost {
        assert_eq!(try_read(&mut cluster, guest, block), Ok("neighbour"));
    }
    let replicas = cluster.replicas(block);
    assert_eq!(cluster.read_from(&replicas[..2], guest, block), "monday");
}

#[test]
fn a_replaced_drive_keeps_the_last_good_copy_of_unfound_damage_beside_full_lists() {
    let (mut cluster, _, block, sound, old_drive) = replace_a_drive_with_an_orphan_write();
    lose_blocks(&mut cluster, &Vec::from_iter((1..NEIGHBOURS).map(|offset| block.plus(offset))));
    let [_, others @ ..] = cluster.replicas(block);
    others.into_iter().for_each(|node| cluster.corrupt_block_unnoticed(node, block.plus(NEIGHBOURS)));

    put_back(&mut cluster, sound, old_drive);

    assert_eq!(cluster.copy_on(sound, block.plus(NEIGHBOURS)), Some("neighbour"));
}

#[test]
fn a_replaced_drive_keeps_the_last_good_copy_although_it_loses_power_as_it_is_put_back() {
    let mut reads = Vec::new();
    for delay in 0..20 {
        let (mut cluster, guest, block, sound, old_drive) = replace_a_drive_with_an_orphan_write();
        lose_blocks(&mut cluster, &[block.plus(1)]);
        let before = cluster.member(sound).rejoin_epoch;
        cluster.restore(sound, old_drive);
        cluster.launch(sound);
        cluster.wait_until(|cluster| cluster.member(sound).rejoin_epoch > before);
        cluster.run_for(Duration::from_micros(100) * delay);
        cluster.stop(sound, Ending::PowerLoss);
        cluster.start(sound);
        cluster.settle();
        reads.push(try_read(&mut cluster, guest, block.plus(1)));
        assert_eq!(cluster.read_from(&cluster.replicas(block)[..2], guest, block), "monday");
    }
    assert!(reads.iter().all(Result::is_ok), "{reads:?}");
}

#[test]
fn a_replaced_drive_keeps_the_last_good_copy_although_it_fails_to_read_it_as_it_is_put_back() {
    for fail_reads in [Cluster::fail_reads_of, Cluster::fail_reads_of_stamp] {
        let (mut cluster, guest, block, failing) = put_back_a_failing_drive(fail_reads);

        cluster.restore_reads(failing);
        cluster.settle();

        assert_eq!(try_read(&mut cluster, guest, block.plus(1)), Ok("neighbour"));
        assert_eq!(cluster.read_from(&cluster.replicas(block)[..2], guest, block), "monday");
    }
}

#[test]
fn a_replaced_drive_that_cannot_read_one_last_good_copy_supplies_the_others() {
    let (mut cluster, guest, block, failing) = put_back_a_failing_drive(Cluster::fail_reads_of);
    assert_eq!(try_read(&mut cluster, guest, block.plus(2)), Ok("neighbour"));

    cluster.write(guest, block.plus(1), "wednesday");
    cluster.restore_reads(failing);
    cluster.settle();

    assert_eq!(try_read(&mut cluster, guest, block.plus(1)), Ok("wednesday"));
}

#[test]
fn a_snapshot_after_a_take_over_does_not_wait_for_a_drive_that_was_put_back_and_fails_to_read() {
    let (mut cluster, guest, block, failing) = put_back_a_failing_drive(Cluster::fail_reads_of);
    take_snapshot(&mut cluster, block);
    cluster.stop(guest.gateway, Ending::Kill);
    cluster.launch(guest.gateway);
    cluster.take_over(guest.gateway, block);

    cluster.command(Command::Snapshot { disk: block.disk, name: "weekly".into() });

    let is_taken = |cluster: &Cluster| cluster.state().snapshot_named("web-1@weekly").is_some();
    let has_waited = !cluster.comes_within(minutes(1), is_taken);
    cluster.restore_reads(failing);
    cluster.wait_until(is_taken);
    assert!(!has_waited, "the snapshot has waited");
}

#[test]
fn an_orphan_write_on_the_replacement_of_a_drive_that_fails_to_read_stays_hidden() {
    let (mut cluster, writer, block) = monday(seven_nodes());
    let [failing, other, _] = cluster.replicas(block);
    cluster.write(writer, block.plus(1), "neighbour");
    cluster.settle();
    let old_drive = cluster.back_up(failing);
    cluster.wipe(failing);
    cluster.start(failing);
    cluster.settle();
    let dead = check_disk(&mut cluster, block);
    corrupt_everywhere(&mut cluster, block.plus(1));
    assert_eq!(try_read(&mut cluster, dead, block.plus(1)), Err(IoError::Damaged));
    // The gateway must find the restarted nodes again.
    cluster.write(dead, block, "monday");
    cluster.run_for(minutes(1));
    cluster.run_for(minutes(1));
    orphan_tuesday(&mut cluster, dead, block, &[failing]);
    let replacement = cluster.back_up(failing);
    cluster.restore(failing, old_drive);
    cluster.fail_reads_of(failing, block.plus(1));
    cluster.launch(failing);
    cluster.run_for(minutes(1));
    let guest = cluster.take_over(cluster.gateway(1), block);
    cluster.command(Command::Snapshot { disk: block.disk, name: "daily".into() });
    cluster.run_for(minutes(1));
    assert_eq!(cluster.read(guest, block), "monday");

    cluster.restore_reads(failing);
    put_back(&mut cluster, failing, replacement);

    assert_eq!(cluster.read_from(&[failing, other], guest, block), "monday");
}

/// Has a second gateway take the disk over, and waits for its consistency check.
fn check_disk(cluster: &mut Cluster, block: Block) -> Guest {
    let guest = cluster.take_over(cluster.gateway(2), block);
    cluster.wait_until(|cluster| cluster.is_clean(block));
    guest
}

#[test]
fn a_last_good_copy_outlasts_its_drive_s_failed_reads_and_then_its_node_s_grace() {
    let (mut cluster, guest, block, old_drive) = replace_the_first_drive();
    lose_blocks(&mut cluster, &[block]);
    wait_for_a_failing_drive_that_is_out((cluster, guest, block, old_drive));
    wait_for_a_failing_drive_that_is_out(lose_a_block_that_a_replaced_drive_has());
}

fn wait_for_a_failing_drive_that_is_out(scene: (Cluster, Guest, Block, Backup)) {
    let (mut cluster, guest, block, old_drive) = scene;
    let [failing, ..] = cluster.replicas(block);
    cluster.restore(failing, old_drive);
    cluster.fail_reads_of(failing, block);
    cluster.launch(failing);
    cluster.run_for(minutes(1));

    cluster.stop(failing, Ending::Kill);
    cluster.wait_until(|cluster| cluster.member(failing).state == MemberState::Out);
    cluster.run_for(minutes(2));
    cluster.restore_reads(failing);
    cluster.start(failing);
    cluster.settle();

    cluster.wait_until(|cluster| lost_blocks(cluster).is_empty());
    assert_eq!(try_read(&mut cluster, guest, block), Ok("monday"));
}

#[test]
fn a_replaced_drive_that_fails_to_read_a_last_good_copy_keeps_it_although_the_other_replicas_go_out() {
    let (mut cluster, guest, block, old_drive) = lose_a_block_that_a_replaced_drive_has();
    let [failing, damaged @ ..] = cluster.replicas(block);
    cluster.restore(failing, old_drive);
    cluster.fail_reads_of(failing, block);
    cluster.launch(failing);
    cluster.run_for(minutes(1));

    stop_until_out(&mut cluster, &damaged);
    cluster.restore_reads(failing);
    cluster.start(failing);
    damaged.into_iter().for_each(|node| cluster.start(node));
    cluster.settle();

    assert_eq!(try_read(&mut cluster, guest, block), Ok("monday"));
}

#[test]
fn a_replaced_drive_that_is_put_back_while_the_other_replicas_are_out_keeps_the_last_good_copy() {
    let (mut cluster, guest, block, old_drive) = lose_a_block_that_a_replaced_drive_has();
    let [sound, damaged @ ..] = cluster.replicas(block);
    stop_until_out(&mut cluster, &damaged);

    cluster.restore(sound, old_drive);
    cluster.start(sound);
    damaged.into_iter().for_each(|node| cluster.start(node));
    cluster.settle();

    assert_eq!(try_read(&mut cluster, guest, block), Ok("monday"));
}

#[test]
fn a_replaced_drive_keeps_more_last_good_copies_than_the_lists_of_replicas_that_are_out_hold() {
    let (mut cluster, guest, block, sound, old_drive) =
        replace_a_drive_with_an_orphan_write_in(seven_nodes().grace(minutes(1)));
    let [_, damaged @ ..] = cluster.replicas(block);
    lose_blocks(&mut cluster, &neighbours(block));
    stop_until_out(&mut cluster, &damaged);

    cluster.restore(sound, old_drive);
    cluster.start(sound);
    damaged.into_iter().for_each(|node| cluster.start(node));
    cluster.settle();

    for lost in neighbours(block) {
        assert_eq!(try_read(&mut cluster, guest, lost), Ok("neighbour"));
    }
    assert_eq!(cluster.read_from(&cluster.replicas(block)[..2], guest, block), "monday");
}

#[test]
fn a_replaced_drive_that_fails_to_read_a_last_good_copy_serves_although_the_other_replicas_are_out() {
    let (mut cluster, _, block, old_drive) = lose_a_block_that_a_replaced_drive_has();
    let [failing, damaged @ ..] = cluster.replicas(block);
    stop_until_out(&mut cluster, &damaged);
    cluster.restore(failing, old_drive);
    cluster.fail_reads_of(failing, block);

    cluster.start(failing);

    cluster.wait_until(|cluster| cluster.member(failing).state == MemberState::Up);
    cluster.restore_reads(failing);
    assert_eq!(cluster.copy_on(failing, block), Some("monday"));
}

/// The first replica has stopped. The drive that it had before its present one is returned.
fn lose_a_block_that_a_replaced_drive_has() -> (Cluster, Guest, Block, Backup) {
    let (mut cluster, _, block, old_drive) = replace_the_first_drive();
    let guest = check_disk(&mut cluster, block);
    lose_blocks(&mut cluster, &[block]);
    (cluster, guest, block, old_drive)
}

fn replace_the_first_drive() -> (Cluster, Guest, Block, Backup) {
    let (mut cluster, guest, block) = monday(seven_nodes().grace(minutes(1)));
    cluster.settle();
    let [replaced, ..] = cluster.replicas(block);
    let old_drive = cluster.back_up(replaced);
    cluster.wipe(replaced);
    cluster.start(replaced);
    cluster.settle();
    (cluster, guest, block, old_drive)
}

fn stop_until_out(cluster: &mut Cluster, nodes: &[HostId]) {
    cluster.stop_all(nodes, Ending::Goodbye);
    cluster.wait_until(|cluster| nodes.iter().all(|&node| cluster.member(node).state == MemberState::Out));
    cluster.run_for(minutes(1));
}

#[test]
fn a_replaced_drive_brings_no_orphan_write_back_while_only_one_list_of_damage_is_full() {
    let (mut cluster, guest, block, sound, old_drive) = replace_a_drive_with_an_orphan_write();
    let [_, rotten, _] = cluster.replicas(block);
    let repairs = cluster.intercept(Traffic::ResyncData, &cluster.nodes(), &[rotten]);
    cluster.stop_all(&[sound, rotten], Ending::Goodbye);
    (1..=NEIGHBOURS).for_each(|offset| cluster.corrupt_block_unnoticed(rotten, block.plus(offset)));
    cluster.start(rotten);
    cluster.scrub(rotten);
    cluster
        .wait_until(|cluster| cluster.state().damage_on(cluster.drive(rotten)).len() == BlockId::MAX_LISTED);

    cluster.restore(sound, old_drive);
    cluster.start(sound);
    cluster.release(repairs);
    cluster.settle();

    assert_eq!(cluster.read_from(&cluster.replicas(block)[..2], guest, block), "monday");
}

#[test]
fn a_replaced_drive_keeps_more_last_good_copies_than_one_list_holds_beside_a_replica_that_missed_them() {
    assert_eq!(blocks_lost_beyond_one_list(|_, _| {}), 0);
    assert_eq!(
        blocks_lost_beyond_one_list(|cluster, block| _ = cluster.take_over(cluster.gateway(2), block)),
        0
    );
}

/// `meanwhile` runs just before the drive is put back.
fn blocks_lost_beyond_one_list(meanwhile: fn(&mut Cluster, Block)) -> usize {
    let (mut cluster, guest, first) = monday(seven_nodes());
    cluster.settle();
    let [sound, rotten, stale] = cluster.replicas(first);
    let blocks = Vec::from_iter((0..NEIGHBOURS).map(|offset| first.plus(offset)));
    cluster.stop(stale, Ending::Goodbye);
    blocks.iter().for_each(|&block| cluster.write(guest, block, "tuesday"));
    cluster.stop_all(&[sound, rotten], Ending::Goodbye);
    blocks.iter().for_each(|&block| cluster.corrupt_block_unnoticed(rotten, block));
    let old_drive = cluster.back_up(sound);
    cluster.wipe(sound);
    [rotten, stale, sound].into_iter().for_each(|node| cluster.launch(node));
    cluster.wait_until(|cluster| cluster.takes_requests(sound));
    cluster.wait_until(|cluster| is_verified(cluster, sound, first));
    cluster
        .wait_until(|cluster| cluster.state().damage_on(cluster.drive(rotten)).len() == BlockId::MAX_LISTED);
    cluster.stop(sound, Ending::Goodbye);
    meanwhile(&mut cluster, first);
    assert_eq!(cluster.copy_on(stale, first), Some("monday"));

    put_back(&mut cluster, sound, old_drive);

    blocks.iter().filter(|&&block| cluster.copy_on(sound, block) != Some("tuesday")).count()
}

/// It has the last good copies of the next two blocks, and fails to read the first of them.
fn put_back_a_failing_drive(fail_reads: fn(&mut Cluster, HostId, Block)) -> (Cluster, Guest, Block, HostId) {
    let (mut cluster, guest, block, failing, old_drive) = replace_a_drive_with_an_orphan_write();
    lose_blocks(&mut cluster, &[block.plus(1), block.plus(2)]);
    cluster.restore(failing, old_drive);
    fail_reads(&mut cluster, failing, block.plus(1));
    cluster.launch(failing);
    cluster.run_for(minutes(1));
    (cluster, guest, block, failing)
}

/// More than fit a node's list of damage.
const NEIGHBOURS: u64 = BlockId::MAX_LISTED as u64 + 1;

/// The first replica's old drive has an orphan write, which a guest has since read the block without. It also has the
/// blocks that follow.
fn replace_a_drive_with_an_orphan_write() -> (Cluster, Guest, Block, HostId, Backup) {
    replace_a_drive_with_an_orphan_write_in(Sim::new())
}

fn replace_a_drive_with_an_orphan_write_in(sim: Sim) -> (Cluster, Guest, Block, HostId, Backup) {
    let (mut cluster, dead, block) = monday(sim);
    for offset in 1..=NEIGHBOURS {
        cluster.write(dead, block.plus(offset), "neighbour");
    }
    let [replica, ..] = cluster.replicas(block);
    orphan_tuesday(&mut cluster, dead, block, &[replica]);
    cluster.await_leaf(replica, block);
    let old_drive = cluster.back_up(replica);
    cluster.wipe(replica);
    cluster.start(replica);
    cluster.settle();
    let guest = cluster.take_over(cluster.gateway(2), block);
    cluster.wait_until(|cluster| cluster.is_clean(block));
    assert_eq!(cluster.read(guest, block), "monday");
    (cluster, guest, block, replica, old_drive)
}

/// Damages the blocks on both other replicas, once the first has stopped.
fn lose_blocks(cluster: &mut Cluster, blocks: &[Block]) {
    let [stopped, damaged @ ..] = cluster.replicas(blocks[0]);
    corrupt(cluster, &damaged, blocks[0], |cluster| {
        for node in damaged {
            cluster.stop(node, Ending::Goodbye);
            blocks[1..].iter().for_each(|&block| cluster.corrupt_block_unnoticed(node, block));
            cluster.start(node);
        }
        cluster.stop(stopped, Ending::Goodbye);
    });
    damaged.into_iter().for_each(|node| cluster.scrub(node));
    cluster.wait_until(|cluster| lost_blocks(cluster).len() == blocks.len().min(BlockId::MAX_LISTED));
}

fn put_back(cluster: &mut Cluster, node: HostId, drive: Backup) {
    cluster.restore(node, drive);
    cluster.start(node);
    cluster.settle();
}

#[test]
fn the_last_good_copy_outlasts_its_node_s_grace() {
    let (mut cluster, guest, block) = monday(seven_nodes().grace(minutes(1)));
    let sound = leave_last_good_copy_on_a_stopped_node(&mut cluster, block);
    cluster.wait_until(|cluster| cluster.member(sound).state == MemberState::Out);
    cluster.run_for(minutes(2));

    cluster.start(sound);
    cluster.settle();

    assert_eq!(try_read(&mut cluster, guest, block), Ok("monday"));
}

#[test]
fn a_drive_that_returns_with_the_last_good_copy_of_unlisted_damage_stands_in_only_once_it_has_offered_that() {
    let (mut cluster, guest, block) = monday(Sim::new().nodes(4).zones(4).grace(minutes(1)));
    cluster.settle();
    let [sound, ..] = cluster.replicas(block);
    cluster.stop(sound, Ending::Goodbye);
    cluster.wait_until(|cluster| cluster.state().has_no_seat(cluster.drive(sound)));
    cluster.command(Command::PauseRecovery(true));
    let holders = cluster.replicas(block);
    for holder in holders {
        cluster.stop(holder, Ending::Kill);
        cluster.start(holder);
        cluster.stop(holder, Ending::Goodbye);
        cluster.corrupt_block_unnoticed(holder, block);
        cluster.start(holder);
    }
    cluster.stop(holders[0], Ending::Goodbye);

    cluster.start(sound);
    cluster.run_for(MOMENT * 10);

    cluster.start(holders[0]);
    cluster.command(Command::PauseRecovery(false));
    assert_eq!(cluster.copy_on(sound, block), Some("monday"));
    cluster.settle();
    cluster.wait_until(|cluster| cluster.drive_record(sound).owes_offers_since.is_none());
    assert_eq!(try_read(&mut cluster, guest, block), Ok("monday"));
}

#[test]
fn the_last_good_copy_outlasts_its_node_s_grace_beside_a_replica_that_missed_the_write() {
    let (mut cluster, guest, block) = monday(seven_nodes().grace(minutes(1)));
    cluster.settle();
    let [sound, rotten, stale] = cluster.replicas(block);
    cluster.stop(stale, Ending::Goodbye);
    cluster.write(guest, block, "tuesday");
    corrupt(&mut cluster, &[rotten], block, |cluster| cluster.stop(sound, Ending::Goodbye));
    cluster.start(stale);
    cluster.wait_until(|cluster| cluster.member(sound).state == MemberState::Out);
    cluster.run_for(minutes(2));

    cluster.start(sound);
    cluster.settle();

    assert_eq!(try_read(&mut cluster, guest, block), Ok("tuesday"));
}

#[test]
fn the_last_good_copy_on_a_node_that_is_out_outlasts_a_snapshot() {
    let (mut cluster, guest, block) = monday(seven_nodes().grace(minutes(1)));
    let sound = leave_last_good_copy_beside_a_stale_replica(&mut cluster, guest, block);
    cluster.wait_until(|cluster| cluster.member(sound).state == MemberState::Out);
    cluster.run_for(minutes(1));

    take_snapshot(&mut cluster, block);
    cluster.run_for(minutes(1));
    cluster.start(sound);
    cluster.settle();

    assert_eq!(try_read(&mut cluster, guest, block), Ok("tuesday"));
}

#[test]
fn an_old_copy_stays_while_its_drive_fails_to_read_a_write_that_one_holder_missed_and_another_has_lost() {
    let (mut cluster, guest, block) = monday(Sim::new().nodes(4));
    cluster.settle();
    let [outgoing, rotten, stale] = cluster.replicas(block);
    cluster.stop(stale, Ending::Goodbye);
    cluster.write(guest, block, "tuesday");
    corrupt(&mut cluster, &[rotten], block, |cluster| {
        cluster.stop(outgoing, Ending::Kill);
        cluster.start(outgoing);
        cluster.fail_reads_of(outgoing, block);
    });
    cluster.start(stale);

    drain_and_restore_reads(&mut cluster, outgoing, block);

    assert_eq!(try_read(&mut cluster, guest, block), Ok("tuesday"));
}

/// The slot moves away from a drive that fails to read the block's last good copy. Returns once the drive, which reads
/// again minutes later, has deleted its old copy.
pub(crate) fn drain_and_restore_reads(cluster: &mut Cluster, failing: HostId, block: Block) {
    set_intent(cluster, failing, Intent::Drain);
    cluster.wait_until(|cluster| !cluster.replicas(block).contains(&failing));
    let is_deleted = |cluster: &Cluster| cluster.objects_on(failing) == 0;
    assert!(!cluster.comes_within(minutes(2), is_deleted), "the last good copy was deleted");
    cluster.restore_reads(failing);
    cluster.wait_until(is_deleted);
}

#[test]
fn a_replaced_drive_that_is_put_back_keeps_the_last_good_copy_beside_a_replica_that_missed_the_write() {
    put_back_beside_a_stale_replica(false);
    put_back_beside_a_stale_replica(true);
}

fn put_back_beside_a_stale_replica(is_taken_over: bool) {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [_, rotten, stale] = cluster.replicas(block);
    let sound = leave_last_good_copy_beside_a_stale_replica(&mut cluster, guest, block);
    let old_drive = cluster.back_up(sound);
    cluster.wipe(sound);
    cluster.start(sound);
    cluster.wait_until(|cluster| is_verified(cluster, sound, block));
    cluster.wait_until(|cluster| !cluster.state().damage_on(cluster.drive(rotten)).is_empty());
    cluster.stop(sound, Ending::Goodbye);
    if is_taken_over {
        cluster.command(Command::TakeOver { disk: block.disk });
        cluster.wait_until(|cluster| cluster.disk(block).unclean);
    }
    assert_eq!(cluster.copy_on(stale, block), Some("monday"));

    put_back(&mut cluster, sound, old_drive);
    let guest = if is_taken_over { cluster.take_over(cluster.gateway(2), block) } else { guest };

    assert_eq!(try_read(&mut cluster, guest, block), Ok("tuesday"));
}

/// The first replica, which is returned, stops with "tuesday". The second's copy rots, and the third has missed it.
fn leave_last_good_copy_beside_a_stale_replica(cluster: &mut Cluster, guest: Guest, block: Block) -> HostId {
    cluster.settle();
    let [sound, rotten, stale] = cluster.replicas(block);
    cluster.stop(stale, Ending::Goodbye);
    cluster.write(guest, block, "tuesday");
    corrupt(cluster, &[rotten], block, |cluster| cluster.stop(sound, Ending::Goodbye));
    cluster.start(stale);
    sound
}

#[test]
fn a_block_whose_last_good_copy_is_on_a_removed_node_reads_as_an_error() {
    let (mut cluster, guest, block) = monday(seven_nodes().grace(minutes(1)));
    let sound = leave_last_good_copy_on_a_stopped_node(&mut cluster, block);
    cluster.run_for(minutes(2));

    cluster.command(Command::RemoveNode { node: cluster.id(sound), force: true, clock: 0 });

    cluster.wait_until(|cluster| !cluster.replicas(block).contains(&sound));
    assert_eq!(try_read(&mut cluster, guest, block), Err(IoError::Damaged));
}

/// The node is stopped and removed before anybody has read the two rotten copies.
#[test]
fn a_node_that_was_removed_without_force_can_bring_the_last_good_copy_back() {
    for (is_repeated_with_force, expected) in [(false, Ok("monday")), (true, Err(IoError::Damaged))] {
        let (mut cluster, guest, block) = monday(seven_nodes());
        let [sound, rotten @ ..] = cluster.replicas(block);
        corrupt(&mut cluster, &rotten, block, |cluster| cluster.stop(sound, Ending::Goodbye));
        cluster.command(Command::RemoveNode { node: cluster.id(sound), force: false, clock: 0 });
        cluster.wait_until(|cluster| {
            !cluster.replicas(block).contains(&sound) && !lost_blocks(cluster).is_empty()
        });
        if is_repeated_with_force {
            cluster.command(Command::RemoveNode { node: cluster.id(sound), force: true, clock: 0 });
            cluster.run_for(MOMENT);
        }

        cluster.launch(sound);
        cluster.run_for(minutes(1));

        assert_eq!(try_read(&mut cluster, guest, block), expected);
        assert_eq!(cluster.member(sound).state, MemberState::Out);
    }
}

#[test]
fn a_running_node_is_removed_only_once_it_has_given_up_its_last_good_copies() {
    let (mut cluster, guest, block) = monday(Sim::new().nodes(4));
    let [removed, ..] = lose_to_read_errors(&mut cluster, block);
    cluster.command(Command::RemoveNode { node: cluster.id(removed), force: false, clock: 0 });
    let has_left = |cluster: &Cluster| cluster.member(removed).state == MemberState::Out;
    assert!(!cluster.comes_within(minutes(2), has_left));

    cluster.restore_reads(removed);

    cluster.wait_until(has_left);
    assert_eq!(try_read(&mut cluster, guest, block), Ok("monday"));
}

#[test]
fn slots_whose_last_good_copies_are_on_a_node_that_is_out_hold_up_no_other() {
    let bounds: [fn(&mut Tunings); 2] =
        [|it| it.consensus.balancer.max_moves_into_node = 1, |it| it.consensus.balancer.max_moves = 1];
    for bound in bounds {
        assert!(
            moves_beside_two_with_damage(Sim::new().tune(bound)),
            "a slot without damage has stayed at two copies"
        );
    }
}

/// Whether a slot without damage gets its third copy while two others have their last good copies on a node that is out.
fn moves_beside_two_with_damage(sim: Sim) -> bool {
    let mut cluster = sim.nodes(3).grace(minutes(1)).start();
    let first = cluster.create_disk_of("web-1", 3 * OBJECT_BYTES);
    let guest = cluster.open(cluster.gateway(1), first);
    let mut blocks = [0, 1, 2].map(|object| first.plus(object * OBJECT_BYTES / BLOCK_BYTES as u64));
    blocks.into_iter().for_each(|block| cluster.write(guest, block, "monday"));
    cluster.settle();
    // Moves open in this order, and urgent ones have twice the bound.
    blocks.sort_by_key(|&block| cluster.slot_id(block));
    let [damaged @ .., sound] = blocks;
    let [out, ..] = cluster.replicas(damaged[0]);
    lose_blocks(&mut cluster, &damaged);
    cluster.wait_until(|cluster| cluster.member(out).state == MemberState::Out);

    let new = cluster.add_node();
    cluster.start(new);

    cluster.comes_within(minutes(2), |cluster| cluster.replicas(sound).contains(&new))
}

#[test]
fn a_move_does_not_wait_for_a_replica_that_the_operator_has_given_up() {
    let (mut cluster, guest, block) = monday(seven_nodes().grace(minutes(1)));
    cluster.intercept_all(Traffic::Vouches);
    cluster.settle();
    let [dead, damaged @ ..] = cluster.replicas(block);
    corrupt(&mut cluster, &damaged, block, |cluster| {
        cluster.stop_all(&cluster.replicas(block), Ending::PowerLoss);
    });
    damaged.into_iter().for_each(|node| cluster.launch(node));
    cluster.wait_until(|cluster| cluster.member(dead).state == MemberState::Out);

    cluster.accept_loss();

    cluster.wait_until(|cluster| !cluster.replicas(block).contains(&dead));
    assert_eq!(try_read(&mut cluster, guest, block), Err(IoError::Damaged));
}

#[test]
fn a_node_that_an_acceptance_has_removed_can_bring_back_the_last_good_copy_of_a_slot_that_was_not_covered() {
    let (mut cluster, guest, block) = monday(seven_nodes().without_spares());
    let replicas = cluster.replicas(block);
    let partner = (0..).find_map(|number| {
        let other = cluster.create_disk(&format!("other-{number}"));
        let others = cluster.replicas(other);
        others.into_iter().find(|node| others.contains(&replicas[0]) && !replicas.contains(node))
    });
    // No levelling ends, so the slot that the two nodes share cannot do without both.
    let levellings =
        cluster.intercept(Traffic::ResyncReports, &cluster.nodes_but(&replicas[1..]), &cluster.everyone());
    let named = [leave_last_good_copy_on_a_stopped_node(&mut cluster, block), partner.unwrap()];
    cluster.stop(named[1], Ending::Goodbye);
    cluster.wait_until(|cluster| !cluster.state().is_present(cluster.drive(named[1])));
    let before = cluster.state().clone();
    cluster.accept_loss_of(&named);
    assert!(!cluster.state().losses_accepted_since(&before).contains(&cluster.slot_id(block)));
    cluster.release(levellings);

    cluster.run_for(minutes(2));
    cluster.launch(named[0]);
    cluster.release_drive(named[0]);

    cluster.wait_until(|cluster| lost_blocks(cluster).is_empty());
    assert_eq!(try_read(&mut cluster, guest, block), Ok("monday"));
}

/// Returns that node, once both others list the block.
fn leave_last_good_copy_on_a_stopped_node(cluster: &mut Cluster, block: Block) -> HostId {
    cluster.settle();
    let [sound, first, second] = cluster.replicas(block);
    corrupt(cluster, &[first, second], block, |cluster| cluster.stop(sound, Ending::Goodbye));
    cluster.scrub(first);
    cluster.scrub(second);
    cluster.wait_until(|cluster| lost_blocks(cluster) == [("web-1", 0)]);
    sound
}

#[test]
fn a_move_deletes_no_copy_that_its_drive_may_yet_read_while_there_is_no_good_one() {
    let (mut cluster, guest, block) = monday(Sim::new().nodes(4));
    let [outgoing, ..] = lose_to_read_errors(&mut cluster, block);
    drain_and_restore_reads(&mut cluster, outgoing, block);
    assert_eq!(try_read(&mut cluster, guest, block), Ok("monday"));
}

#[test]
fn a_node_with_an_unreadable_block_that_has_a_good_copy_is_drained() {
    let (mut cluster, guest, block) = monday(Sim::new().nodes(4));
    let [outgoing, second, good] = lose_to_read_errors(&mut cluster, block);
    cluster.restore_reads(good);
    set_intent(&mut cluster, outgoing, Intent::Drain);

    cluster.wait_until(|cluster| !cluster.replicas(block).contains(&outgoing));
    cluster.wait_for_copy(second, block, "monday");
    assert_eq!(cluster.read(guest, block), "monday");
}

/// One replica reboots, and misses "tuesday" in the second block of an object. Then "wednesday" is written to the first
/// block, reaches only the first of the other replicas, and its gateway dies. The stories choose what rots meanwhile.
struct MissedWrites {
    cluster: Cluster,
    block: Block,
    behind: HostId,
    others: [HostId; 2],
}

impl MissedWrites {
    /// If `hides_a_write`, the other replicas had acknowledged "tuesday" in the first block too.
    fn new(is_swapped: bool, hides_a_write: bool) -> Self {
        let (mut cluster, guest, block) = monday(seven_nodes());
        cluster.settle();
        let [behind, mut others @ ..] = cluster.replicas(block);
        if is_swapped {
            others.reverse();
        }
        cluster.intercept_all(Traffic::ConsistencyChecks);
        cluster.stop(behind, Ending::Goodbye);
        if hides_a_write {
            cluster.write(guest, block, "tuesday");
        }
        // Corruption in the very last commit may pass for a torn write.
        for number in [1, 2] {
            cluster.write(guest, block.plus(number), "tuesday");
        }
        let orphans = cluster.intercept(Traffic::Io, &[guest.gateway], &others[1..]);
        for block in [block, block.plus(3)] {
            cluster.begin_write(guest, block, "wednesday");
            cluster.wait_for_copy(others[0], block, "wednesday");
        }
        cluster.stop(guest.gateway, Ending::Kill);
        cluster.lose(orphans);
        cluster.stop_all(&others, Ending::Goodbye);
        Self { cluster, block, behind, others }
    }

    /// Lets the replicas resync. Returns whether the one that was behind still has data in the first block, and what
    /// that then reads as.
    fn resync_and_read(&mut self) -> (bool, Result<&'static str, IoError>) {
        let Self { cluster, block, behind, others } = self;
        for node in [others[0], others[1], *behind] {
            cluster.start(node);
        }
        cluster.run_for(minutes(1));
        let has_data = cluster.version_at(*behind, *block).has_data();
        let guest = cluster.take_over(cluster.gateway(2), *block);
        (has_data, try_read(cluster, guest, *block))
    }
}

#[test]
fn damage_in_one_block_does_not_spread_the_corrupt_orphan_of_another() {
    for (is_swapped, rotten_copies) in [(false, 1), (true, 1), (false, 2), (true, 2)] {
        let mut it = MissedWrites::new(is_swapped, false);
        it.cluster.corrupt_block_unnoticed(it.others[0], it.block);
        for node in it.others.into_iter().rev().take(rotten_copies) {
            it.cluster.corrupt_block_unnoticed(node, it.block.plus(1));
        }
        assert_eq!(
            it.resync_and_read(),
            (true, Ok("monday")),
            "swapped: {is_swapped}, rotten copies: {rotten_copies}"
        );
    }
}

#[test]
fn a_fill_that_spans_a_handover_copies_the_damaged_stamp_of_a_write_that_it_has_lost() {
    let (mut cluster, guest, block) =
        monday(seven_nodes().tune(|it| it.consensus.balancer.batch_interval = minutes(1)));
    let moving = begin_move(&mut cluster, block);
    let (outgoing, incoming, [wiped, rotten]) =
        (moving.outgoing_replica, moving.incoming_replica, moving.remaining_replicas);
    cluster.release(moving.handover);
    cluster.wait_until(|cluster| cluster.slot(block).moving.is_some_and(|moving| moving.is_reported()));
    let from_rotten = cluster.intercept(Traffic::Resyncs, &[rotten], &cluster.everyone());
    let from_wiped = cluster.intercept(Traffic::Resyncs, &[wiped], &[outgoing, incoming]);
    cluster.write_to(&[wiped, rotten], guest, block, "tuesday");
    // Corruption in the very last commit may pass for a torn write.
    cluster.write_to(&[wiped, rotten], guest, block.plus(1), "tuesday");
    cluster.stop(rotten, Ending::Goodbye);
    cluster.corrupt_block_unnoticed(rotten, block);
    cluster.start(rotten);
    cluster.wipe(wiped);
    cluster.lose(from_wiped);
    cluster.start(wiped);
    cluster.wait_until(|cluster| cluster.replicas(block).contains(&incoming));
    assert!(!is_verified(&cluster, wiped, block), "the fill has ended before the handover");

    cluster.lose(from_rotten);
    cluster.wait_until(|cluster| is_verified(cluster, wiped, block));
    cluster.intercept(Traffic::Io, &[guest.gateway], &[rotten]);
    let read = cluster.begin_read(guest, block);

    assert!(cluster.stalls(read) || cluster.finish(read) == Err(IoError::Damaged), "the older data is read");
}

#[test]
fn a_catch_up_copies_damage_that_two_sources_show_in_one_block_under_different_stamps() {
    for is_swapped in [false, true] {
        let mut it = MissedWrites::new(is_swapped, true);
        for node in it.others {
            it.cluster.corrupt_block_unnoticed(node, it.block);
        }
        assert_eq!(it.resync_and_read(), (false, Err(IoError::Damaged)));
    }
}
