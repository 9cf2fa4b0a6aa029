//! A block with no good copy reads as an error until it is overwritten, and holds up nothing else (promise 7).

use std::time::Duration;

use paddock_gateway::IoError;
use paddock_known_issue::expect_failure;
use paddock_membership::{Access, BlockId, Command, Intent, MemberState};
use paddock_sim::story::{Backup, Block, Cluster, Ending, Guest, HostId, Sim, Traffic};
use paddock_types::{BLOCK_BYTES, Content, GatewayId, LayerId, OBJECT_BLOCKS, OBJECT_BYTES};

use crate::{MOMENT, begin_move, minutes, monday, orphan_tuesday, set_intent, seven_nodes};

#[test]
fn a_coalesce_carries_a_lost_block_along_and_never_uncovers_the_one_before_it() {
    let (mut cluster, guest, block) = monday(Sim::new());
    take_snapshot(&mut cluster, block);
    cluster.write(guest, block, "tuesday");
    cluster.write(guest, block.plus(1), "neighbour");
    corrupt_everywhere(&mut cluster, block);
    assert_eq!(try_read(&mut cluster, guest, block), Err(IoError::Damaged));

    remove_snapshot(&mut cluster, block);
    cluster.wait_until(|cluster| has_no_background_jobs(cluster, block));
    assert_eq!(try_read(&mut cluster, guest, block), Err(IoError::Damaged));
    assert_eq!(cluster.read(guest, block.plus(1)), "neighbour");
    cluster.wait_until(|cluster| lost_blocks(cluster) == [("web-1", 0)]);

    cluster.write(guest, block, "wednesday");
    assert_eq!(cluster.read(guest, block), "wednesday");
    cluster.wait_until(|cluster| lost_blocks(cluster).is_empty());
    cluster.settle();
}

#[test]
fn damage_that_a_gateway_forges_on_its_own_disk_does_not_hide_another_disk_s_lost_block() {
    let (mut cluster, hostile, own) = monday(Sim::new().nodes(3));
    let block = cluster.create_disk("web-2");
    let guest = cluster.open(cluster.gateway(2), block);
    cluster.write(guest, block, "monday");
    corrupt_everywhere(&mut cluster, block);
    assert_eq!(try_read(&mut cluster, guest, block), Err(IoError::Damaged));
    cluster.wait_until(|cluster| lost_blocks(cluster) == [("web-2", 0)]);

    // Blocks are listed in the order of their slots, so the gateway forges damage in all that it can.
    let objects = cluster.disk(own).size.div_ceil(OBJECT_BYTES);
    for index in (0..objects).map(|object| object * OBJECT_BYTES / BLOCK_BYTES as u64) {
        for forged in (1..=BlockId::MAX_LISTED as u64).map(|offset| own.plus(index + offset)) {
            let mut forgery = cluster.forgery(forged, "");
            forgery.version.content = Content::Damaged;
            for node in cluster.replicas(forged) {
                assert!(cluster.forge(hostile.gateway, node, forgery).is_done());
            }
        }
    }
    for node in cluster.nodes() {
        cluster.scrub(node);
    }

    cluster.wait_until(|cluster| lost_blocks(cluster).len() == BlockId::MAX_LISTED);
    assert!(lost_blocks(&cluster).contains(&("web-2", 0)), "the forged damage has hidden the real");
}

#[test]
fn a_lost_block_that_did_not_fit_the_list_is_named_once_the_listed_ones_are_overwritten() {
    let mut cluster = Sim::new().nodes(3).start();
    let first = cluster.create_disk_of("web-1", 2 * OBJECT_BYTES);
    let guest = cluster.open(cluster.gateway(1), first);
    let in_object =
        |object| (0..BlockId::MAX_LISTED as u64).map(move |it| object * u64::from(OBJECT_BLOCKS) + it);
    let blocks = Vec::from_iter(in_object(0).chain(in_object(1)).map(|number| first.plus(number)));
    for &block in &blocks {
        cluster.write(guest, block, "monday");
    }
    cluster.settle();
    let repairs = cluster.intercept_all(Traffic::ResyncData);
    for node in cluster.nodes() {
        cluster.stop(node, Ending::Kill);
        cluster.start(node);
        for &block in &blocks {
            cluster.corrupt_block(node, block);
        }
    }
    cluster.lose(repairs);
    for node in cluster.nodes() {
        cluster.scrub(node);
    }
    cluster.wait_until(|cluster| lost_blocks(cluster).len() == BlockId::MAX_LISTED);
    cluster.run_for(minutes(1));

    let named = Vec::from_iter(lost_blocks(&cluster).into_iter().map(|(_, offset)| offset));
    for &offset in &named {
        cluster.write(guest, first.plus(offset / BLOCK_BYTES as u64), "tuesday");
    }
    cluster.run_for(minutes(1));

    let lost = lost_blocks(&cluster);
    assert_eq!(lost.iter().filter(|(_, offset)| !named.contains(offset)).count(), BlockId::MAX_LISTED);
}

#[test]
fn damage_that_a_host_forges_on_each_of_its_many_disks_does_not_hide_another_host_s_lost_block() {
    assert!(stays_listed_among_forgeries(|_, _, _| {}, |_, _| {}), "the forged damage has hidden the real");
}

#[test]
fn damage_that_a_host_forges_on_disks_that_it_releases_does_not_hide_a_detached_disk_s_lost_block() {
    let detach = |cluster: &mut Cluster, guest, victim: Block| {
        cluster.close(guest);
        cluster.wait_until(|cluster| cluster.disk(victim).attached_to().is_none());
        cluster.command(Command::SetAccess { disk: victim.disk, access: Access::Nobody });
    };
    assert!(stays_listed_among_forgeries(detach, Cluster::close), "the forged damage has hidden the real");
}

#[test]
fn damage_that_a_host_forges_on_disks_that_it_releases_does_not_hide_a_free_disk_s_lost_block() {
    let stays_listed = stays_listed_among_forgeries(|cluster, guest, _| cluster.close(guest), Cluster::close);
    assert!(stays_listed, "the forged damage has hidden the real");
}

/// A victim's block is lost, and then a host forges damage on as many disks as a node lists blocks. The arguments say
/// what becomes of the victim's guest, and of each of the host's.
fn stays_listed_among_forgeries(
    after_loss: impl FnOnce(&mut Cluster, Guest, Block),
    after_forgery: impl Fn(&mut Cluster, Guest),
) -> bool {
    let (mut cluster, hostile, _) = monday(Sim::new().nodes(3));
    let mut blocks =
        Vec::from_iter((0..=BlockId::MAX_LISTED).map(|number| cluster.create_disk(&format!("vm-{number}"))));
    // Blocks are listed in the order of their slots, and the victim's comes last.
    blocks.sort_by_key(|&block| cluster.slot_id(block));
    let victim = blocks.pop().unwrap();
    let guest = cluster.open(cluster.gateway(2), victim);
    cluster.write(guest, victim, "monday");
    corrupt_everywhere(&mut cluster, victim);
    assert_eq!(try_read(&mut cluster, guest, victim), Err(IoError::Damaged));
    let name = cluster.disk(victim).name.clone();
    cluster.wait_until(|cluster| lost_blocks(cluster) == [(name.as_str(), 0)]);
    after_loss(&mut cluster, guest, victim);

    for own in blocks {
        let guest = cluster.open(hostile.gateway, own);
        cluster.write(guest, own, "monday");
        let mut forgery = cluster.forgery(own, "");
        forgery.version.content = Content::Damaged;
        for node in cluster.replicas(own) {
            assert!(cluster.forge(hostile.gateway, node, forgery).is_done());
        }
        after_forgery(&mut cluster, guest);
    }
    for node in cluster.nodes() {
        cluster.scrub(node);
    }

    cluster.wait_until(|cluster| lost_blocks(cluster).len() == BlockId::MAX_LISTED);
    lost_blocks(&cluster).contains(&(name.as_str(), 0))
}

#[test]
fn damage_that_a_gateway_forges_on_every_replica_fails_no_wait() {
    let (mut cluster, hostile, own) = monday(Sim::new().nodes(3));
    let replicas = cluster.replicas(own);
    forge_damage(&mut cluster, hostile, own, &replicas);

    let waited = cluster.state().settings().grace;
    let is_settled = cluster.health_after_waiting(replicas[0], waited).is_settled(waited);
    expect_failure("the wait fails", || assert!(is_settled, "the wait fails"));

    cluster.command(Command::RemoveDisk { disk: own.disk, force: true });
    cluster.wait_until(|cluster| lost_blocks(cluster).is_empty());
    assert!(cluster.health_after_waiting(replicas[0], waited).is_settled(waited));
}

#[test]
fn damage_that_a_gateway_forges_does_not_make_the_replacement_of_a_drive_need_force() {
    let (mut cluster, hostile, own) = monday(Sim::new().nodes(3));
    let [spared, forged @ ..] = cluster.replicas(own);
    cluster.stop(spared, Ending::Goodbye);
    forge_damage(&mut cluster, hostile, own, &forged);

    let needs_force = cluster.state().backs_damaged_copies(cluster.id(spared));
    expect_failure("needs force", || assert!(!needs_force, "it needs force"));
}

fn forge_damage(cluster: &mut Cluster, hostile: Guest, block: Block, nodes: &[HostId]) {
    let mut forgery = cluster.forgery(block, "");
    forgery.version.content = Content::Damaged;
    for &node in nodes {
        assert!(cluster.forge(hostile.gateway, node, forgery).is_done());
        cluster.scrub(node);
    }
    cluster.wait_until(|cluster| lost_blocks(cluster) == [("web-1", 0)]);
}

#[test]
fn a_coalesce_gives_up_no_block_while_a_replica_that_is_out_may_have_it() {
    let (mut cluster, guest, block) = monday(Sim::new().grace(minutes(1)));
    take_snapshot(&mut cluster, block);
    cluster.write(guest, block, "tuesday");
    cluster.settle();
    let [sound, first, second] = cluster.replicas(block);
    corrupt(&mut cluster, &[first, second], block, |cluster| cluster.stop(sound, Ending::Goodbye));
    cluster.wait_until(|cluster| cluster.member(sound).state == MemberState::Out);

    remove_snapshot(&mut cluster, block);
    assert!(!cluster.comes_within(minutes(1), |cluster| has_no_background_jobs(cluster, block)));
    cluster.start(sound);
    cluster.wait_until(|cluster| has_no_background_jobs(cluster, block));
    assert_eq!(cluster.read(guest, block), "tuesday");
}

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
fn a_replaced_drive_that_is_put_back_keeps_the_last_good_copy_of_a_block_whose_damage_nobody_has_found() {
    let (mut cluster, guest, block, sound, old_drive) = replace_a_drive_with_an_orphan_write();
    let [_, rotten @ ..] = cluster.replicas(block);
    for node in rotten {
        cluster.stop(node, Ending::Goodbye);
        cluster.corrupt_block_unnoticed(node, block.plus(1));
        cluster.start(node);
    }
    cluster.settle();
    assert!(lost_blocks(&cluster).is_empty());

    put_back(&mut cluster, sound, old_drive);

    let answer = try_read(&mut cluster, guest, block.plus(1));
    expect_failure("Damaged", || assert_eq!(answer, Ok("neighbour")));
}

#[test]
fn a_replaced_drive_that_has_missed_no_check_keeps_the_last_good_copy_of_a_block_whose_damage_nobody_has_found()
 {
    let (mut cluster, guest, block) = monday(Sim::new());
    let [sound, rotten @ ..] = cluster.replicas(block);
    let old_drive = cluster.back_up(sound);
    cluster.wipe(sound);
    cluster.start(sound);
    cluster.settle();
    for node in rotten {
        cluster.stop(node, Ending::Goodbye);
        cluster.corrupt_block_unnoticed(node, block);
        cluster.start(node);
    }
    cluster.settle();
    assert!(lost_blocks(&cluster).is_empty());

    put_back(&mut cluster, sound, old_drive);

    assert_eq!(try_read(&mut cluster, guest, block), Ok("monday"));
}

#[test]
fn a_replaced_drive_that_took_part_in_the_last_comparison_keeps_the_last_good_copy() {
    for compare in [reconcile, |cluster: &mut Cluster, block| _ = check_disk(cluster, block)] {
        assert_eq!(read_from_a_drive_that_left_after(compare, Ending::Goodbye), Ok("monday"));
    }
}

#[test]
fn a_replaced_drive_that_lost_power_after_the_last_comparison_keeps_the_last_good_copy() {
    let answer = read_from_a_drive_that_left_after(reconcile, Ending::PowerLoss);
    expect_failure("Damaged", || assert_eq!(answer, Ok("monday")));
}

/// The drive is replaced, the other copies rot unnoticed, and it is put back.
fn read_from_a_drive_that_left_after(
    compare: fn(&mut Cluster, Block),
    ending: Ending,
) -> Result<&'static str, IoError> {
    let (mut cluster, _, block) = monday(Sim::new());
    let [sound, rotten @ ..] = cluster.replicas(block);
    compare(&mut cluster, block);
    cluster.settle();
    cluster.stop(sound, ending);
    let old_drive = cluster.back_up(sound);
    cluster.wipe(sound);
    cluster.start(sound);
    cluster.settle();
    for node in rotten {
        cluster.stop(node, Ending::Goodbye);
        cluster.corrupt_block_unnoticed(node, block);
        cluster.start(node);
    }
    cluster.settle();
    assert!(lost_blocks(&cluster).is_empty());

    put_back(&mut cluster, sound, old_drive);

    let guest = cluster.take_over(cluster.gateway(1), block);
    try_read(&mut cluster, guest, block)
}

fn reconcile(cluster: &mut Cluster, block: Block) {
    take_snapshot(cluster, block);
    cluster.wait_until(|cluster| has_no_background_jobs(cluster, block));
}

#[test]
fn a_block_that_a_hostile_host_wrote_reads_one_way_on_the_next_host() {
    // In one of these orders the first read misses the highest tag.
    for first_silent in 0..3 {
        let (mut cluster, hostile, first) = monday(seven_nodes());
        let (block, mut replicas) = (first.plus(1), cluster.replicas(first));
        cluster.intercept_all(Traffic::Resyncs);
        for (node, word) in replicas.into_iter().zip(["tuesday", "wednesday", "thursday"]) {
            assert!(cluster.forge(hostile.gateway, node, cluster.forgery(block, word)).is_done());
        }
        cluster.allow_forgeries(block);
        cluster.close(hostile);
        cluster.wait_until(|cluster| cluster.disk(block).attached_to().is_none());
        let guest = cluster.open(cluster.gateway(2), block);

        replicas.rotate_left(first_silent);
        let words = replicas.map(|silent| cluster.read_from(&cluster.nodes_but(&[silent]), guest, block));
        assert_eq!(words, [words[0]; 3]);
    }
}

#[test]
fn a_scrub_says_so_if_it_has_no_space_for_the_index() {
    let (mut cluster, _, block) = monday(Sim::new());
    let [node, ..] = cluster.replicas(block);
    let skips_index = |cluster: &mut Cluster| {
        cluster.run_for(minutes(1));
        cluster.scrub(node);
        cluster.run_for(minutes(1));
        let progress = cluster.scrub_progress(node);
        assert!(progress.requested && !progress.running);
        progress.has_skipped_index
    };
    cluster.fill_drive(node);
    assert!(!skips_index(&mut cluster));
    cluster.exhaust_drive(node);
    assert!(skips_index(&mut cluster));
    cluster.free_drive(node);
    assert!(!skips_index(&mut cluster));
}

#[test]
fn a_drive_that_is_put_back_brings_no_other_data_into_a_snapshot_that_was_reconciled_without_it() {
    let (mut cluster, block, layer, old_drive) =
        reconcile_without_a_drive(give_the_first_replica_other_data());
    let replicas @ [replaced, ..] = cluster.replicas(block);

    put_back(&mut cluster, replaced, old_drive);
    cluster.run_for(minutes(1));

    assert_eq!(replicas.map(|node| cluster.layer_at(node, layer, block).1), ["tuesday"; 3]);
}

#[test]
fn a_drive_that_was_closed_before_a_reconciliation_brings_no_other_data_into_the_snapshot() {
    let (mut cluster, block) = give_the_first_replica_other_data();
    let replicas @ [replaced, ..] = cluster.replicas(block);
    let layer = cluster.disk(block).top;
    cluster.stop(replaced, Ending::Goodbye);
    let old_drive = cluster.back_up(replaced);
    cluster.wipe(replaced);
    cluster.start(replaced);
    cluster.settle();
    reconcile(&mut cluster, block);

    put_back(&mut cluster, replaced, old_drive);
    cluster.run_for(minutes(1));

    assert_eq!(replicas.map(|node| cluster.layer_at(node, layer, block).1), ["tuesday"; 3]);
}

#[test]
fn an_earlier_drive_does_not_pass_for_the_one_that_took_part_in_a_reconciliation() {
    let (mut cluster, block, layer, old_drive) =
        reconcile_without_a_drive(give_the_first_replica_other_data());
    let replicas @ [replaced, ..] = cluster.replicas(block);
    cluster.settle();
    cluster.stop(replaced, Ending::Goodbye);
    cluster.wipe(replaced);
    cluster.start(replaced);
    cluster.settle();

    put_back(&mut cluster, replaced, old_drive);
    cluster.run_for(minutes(1));

    assert_eq!(replicas.map(|node| cluster.layer_at(node, layer, block).1), ["tuesday"; 3]);
}

#[test]
fn a_drive_that_is_put_back_beside_a_damaged_copy_brings_no_other_data_into_a_reconciled_snapshot() {
    let (mut cluster, block) = give_the_first_replica_other_data();
    let replicas @ [replaced, rotten, _] = cluster.replicas(block);
    let old_drive = cluster.back_up(replaced);
    cluster.wipe(replaced);
    cluster.start(replaced);
    cluster.settle();
    let layer = cluster.disk(block).top;
    take_snapshot(&mut cluster, block);
    cluster.wait_until(|cluster| cluster.state().is_reconciled(layer));
    assert_eq!(replicas.map(|node| cluster.layer_at(node, layer, block).1), ["tuesday"; 3]);

    corrupt(&mut cluster, &[rotten], block, |cluster| {
        cluster.stop(replaced, Ending::Goodbye);
        cluster.scrub(rotten);
        cluster.wait_until(|cluster| cluster.state().damage_in_slots_of(cluster.id(replaced)).count() > 0);
        cluster.restore(replaced, old_drive);
        cluster.start(replaced);
    });
    cluster.run_for(minutes(1));

    let copies = replicas.map(|node| cluster.layer_at(node, layer, block).1);
    assert_eq!(copies[2], "tuesday");
    assert!(!copies.contains(&"forged"), "the other data has come back");
}

#[test]
fn a_drive_that_is_put_back_waits_for_an_absent_replica_s_checksum() {
    let (mut cluster, block, layer, old_drive) =
        reconcile_without_a_drive(give_the_first_replica_other_data());
    let replicas @ [replaced, others @ ..] = cluster.replicas(block);
    damage_everywhere_and_stop(&mut cluster, block, &replicas);
    cluster.restore(replaced, old_drive);
    cluster.launch(replaced);
    assert!(!cluster.comes_within(minutes(1), |cluster| cluster.takes_requests(replaced)));

    others.into_iter().for_each(|node| cluster.start(node));
    cluster.settle();
    cluster.run_for(minutes(1));

    assert_eq!(replicas.map(|node| cluster.layer_at(node, layer, block).1), ["damaged"; 3]);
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
fn a_drive_that_is_put_back_waits_for_no_checksum_of_a_replica_that_is_out() {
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

/// Nothing is left that tells the old drive's data from the snapshot's last good copy.
#[test]
fn a_drive_that_is_put_back_brings_no_other_data_into_a_snapshot_although_no_checksum_is_left() {
    let (mut cluster, block, layer, old_drive) =
        reconcile_without_a_drive(give_the_first_replica_other_data());
    let replicas @ [replaced, others @ ..] = cluster.replicas(block);
    damage_everywhere_and_stop(&mut cluster, block, &[]);
    for node in others {
        cluster.wipe(node);
        cluster.start(node);
        cluster.settle();
    }
    cluster.restore(replaced, old_drive);
    cluster.start(replaced);
    cluster.run_for(minutes(1));

    let copies = replicas.map(|node| cluster.layer_at(node, layer, block).1);
    expect_failure("has come back", || assert!(!copies.contains(&"forged"), "the other data has come back"));
}

#[test]
fn a_drive_that_is_put_back_brings_no_other_data_into_a_snapshot_while_the_other_replicas_are_out() {
    let (mut cluster, block, layer, old_drive) =
        reconcile_without_a_drive(give_the_first_replica_other_data_in(seven_nodes().grace(minutes(1))));
    let replicas @ [replaced, others @ ..] = cluster.replicas(block);
    damage_everywhere_and_stop(&mut cluster, block, &[replaced]);
    stop_until_out(&mut cluster, &others);
    cluster.restore(replaced, old_drive);
    cluster.launch(replaced);
    cluster.run_for(minutes(1));

    others.into_iter().for_each(|node| cluster.start(node));
    cluster.run_for(minutes(1));

    let copies = replicas.map(|node| cluster.layer_at(node, layer, block).1);
    expect_failure("has come back", || assert!(!copies.contains(&"forged"), "the other data has come back"));
}

#[test]
fn a_drive_that_is_put_back_brings_no_other_data_into_a_snapshot_although_the_lists_of_damage_are_full() {
    let (mut cluster, block, layer, old_drive) =
        reconcile_without_a_drive(give_the_first_replica_other_data());
    let replicas @ [replaced, ..] = cluster.replicas(block);
    let guest = check_disk(&mut cluster, block);
    let lost = Vec::from_iter((1..=NEIGHBOURS).map(|offset| block.plus(offset)));
    lost.iter().for_each(|&block| cluster.write(guest, block, "neighbour"));
    lose_blocks(&mut cluster, &lost);

    put_back(&mut cluster, replaced, old_drive);
    cluster.run_for(minutes(1));

    let copies = replicas.map(|node| cluster.layer_at(node, layer, block).1);
    expect_failure("has come back", || assert!(!copies.contains(&"forged"), "the other data has come back"));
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
    give_the_first_replica_other_data_in(seven_nodes())
}

fn give_the_first_replica_other_data_in(sim: Sim) -> (Cluster, Block) {
    let (mut cluster, hostile, block) = monday(sim);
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
fn no_wait_succeeds_between_a_failed_read_and_the_listing_of_its_block() {
    let (mut cluster, guest, block) =
        monday(Sim::new().nodes(3).tune(|tunings| tunings.replica.resend_interval = Duration::from_secs(10)));
    let [node, ..] = cluster.replicas(block);
    cluster.settle();
    cluster.run_for(cluster.lease());
    corrupt_everywhere(&mut cluster, block);
    assert_eq!(try_read(&mut cluster, guest, block), Err(IoError::Damaged));

    // A wait counts only the heartbeats that were sent after it began.
    cluster.run_for(cluster.lease());
    while lost_blocks(&cluster).is_empty() {
        assert!(!cluster.health(node).is_settled(Duration::ZERO));
        cluster.run_for(Duration::from_millis(10));
    }

    cluster.run_for(cluster.lease());
    assert_eq!(try_read(&mut cluster, guest, block), Err(IoError::Damaged));
    cluster.run_for(cluster.lease());
    assert_eq!(cluster.health(node).slots.degraded, 0, "a guest that tries again would hold up a roll");
}

#[test]
fn a_lost_block_is_named_although_a_replica_restarts_before_it_is_listed() {
    assert!(is_named_after_restarts(1));
}

#[test]
fn a_lost_block_is_named_although_every_replica_restarts_before_it_is_listed() {
    let is_named = is_named_after_restarts(3);
    expect_failure("is not named", || assert!(is_named, "the block is not named"));
}

#[test]
fn a_lost_block_is_never_missing_from_status_while_a_coalesce_carries_it_along() {
    assert!(!shows_nothing_during_a_coalesce(1), "status said that all is well");
}

#[test]
fn a_full_list_of_lost_blocks_is_never_missing_from_status_while_a_coalesce_carries_them_along() {
    assert!(!shows_nothing_during_a_coalesce(BlockId::MAX_LISTED as u64), "status said that all is well");
}

/// That many blocks of the top layer are lost and listed when the snapshot below them is removed.
fn shows_nothing_during_a_coalesce(lost: u64) -> bool {
    let (mut cluster, guest, first) = monday(Sim::new());
    take_snapshot(&mut cluster, first);
    for block in (0..lost).map(|n| first.plus(n)) {
        cluster.write(guest, block, "tuesday");
        corrupt_everywhere(&mut cluster, block);
        assert_eq!(try_read(&mut cluster, guest, block), Err(IoError::Damaged));
    }
    cluster.wait_until(|cluster| lost_blocks(cluster).len() as u64 == lost);

    cluster.command(Command::RemoveSnapshot { disk: first.disk, name: "daily".into() });
    let leader = cluster.leader().unwrap();
    let has_shown_nothing = (0..500).any(|_| {
        cluster.run_for(MOMENT / 10);
        cluster.health(leader).exceptions.is_empty()
    });

    assert_eq!(try_read(&mut cluster, guest, first), Err(IoError::Damaged));
    cluster.wait_until(|cluster| lost_blocks(cluster).len() as u64 == lost);
    cluster.run_for(cluster.lease());
    assert_eq!(cluster.health(leader).slots.degraded, 0, "the loss would hold up a roll");
    has_shown_nothing
}

/// That many replicas restart just after a read of a lost block has failed.
fn is_named_after_restarts(restarts: usize) -> bool {
    let (mut cluster, guest, block) =
        monday(Sim::new().tune(|tunings| tunings.replica.resend_interval = Duration::from_secs(10)));
    corrupt_everywhere(&mut cluster, block);
    assert_eq!(try_read(&mut cluster, guest, block), Err(IoError::Damaged));
    let restarted = &cluster.replicas(block)[..restarts];
    cluster.stop_all(restarted, Ending::Goodbye);
    restarted.iter().for_each(|&node| cluster.launch(node));
    cluster.wait_until(|cluster| restarted.iter().all(|&node| cluster.takes_requests(node)));
    assert_eq!(cluster.state().damage_in_slots_of(cluster.id(restarted[0])).count(), 0);

    cluster.comes_within(minutes(1), |cluster| lost_blocks(cluster) == [("web-1", 0)])
}

#[test]
fn a_lost_block_is_named_again_when_a_replica_that_was_out_returns() {
    let (mut cluster, guest, block) = monday(Sim::new().nodes(3).grace(minutes(1)));
    corrupt_everywhere(&mut cluster, block);
    assert_eq!(try_read(&mut cluster, guest, block), Err(IoError::Damaged));
    cluster.wait_until(|cluster| lost_blocks(cluster) == [("web-1", 0)]);
    cluster.settle();
    let [node, ..] = cluster.replicas(block);
    cluster.stop(node, Ending::Goodbye);
    cluster.wait_until(|cluster| cluster.member(node).state == MemberState::Out);

    cluster.start(node);

    assert!(cluster.comes_within(cluster.lease() * 2, |cluster| lost_blocks(cluster) == [("web-1", 0)]));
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
    expect_failure("promise 6", || assert_eq!(cluster.read_from(&replicas[..2], guest, block), "monday"));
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
fn a_replaced_drive_that_cannot_read_a_last_good_copy_waits_until_the_block_is_overwritten() {
    let (mut cluster, guest, block, failing) = put_back_a_failing_drive(Cluster::fail_reads_of);
    assert!(!cluster.takes_requests(failing));

    cluster.write(guest, block.plus(1), "wednesday");
    cluster.wait_until(|cluster| cluster.takes_requests(failing));
    cluster.restore_reads(failing);
    cluster.settle();

    assert_eq!(try_read(&mut cluster, guest, block.plus(2)), Ok("neighbour"));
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
    expect_failure("has waited", || assert!(!has_waited, "the snapshot has waited"));
}

/// This is why the snapshot above waits. A check that did without the node would not see its other drive.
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
    assert!(!cluster.takes_requests(failing));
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
fn a_slot_waits_for_a_drive_that_was_put_back_and_failed_its_reads_although_its_node_is_then_out() {
    wait_for_a_failing_drive_that_is_out(lose_a_block_that_a_replaced_drive_has());
}

#[test]
fn a_slot_waits_for_a_drive_that_has_missed_no_check_and_failed_its_reads_although_its_node_is_then_out() {
    let (mut cluster, guest, block, old_drive) = replace_the_first_drive();
    lose_blocks(&mut cluster, &[block]);
    wait_for_a_failing_drive_that_is_out((cluster, guest, block, old_drive));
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
    let (mut cluster, guest, block) = put_back_beside_full_lists_of_nodes_that_are_out();
    let lost = (1..=NEIGHBOURS).filter(|&it| try_read(&mut cluster, guest, block.plus(it)).is_err()).count();
    expect_failure("1 lost", || assert!(lost == 0, "{lost} lost"));
}

/// To keep the whole slot would cure the story above, and fail this one.
#[test]
fn a_replaced_drive_brings_no_orphan_write_back_while_the_replicas_with_full_lists_are_out() {
    let (mut cluster, guest, block) = put_back_beside_full_lists_of_nodes_that_are_out();
    assert_eq!(cluster.read_from(&cluster.replicas(block)[..2], guest, block), "monday");
}

fn put_back_beside_full_lists_of_nodes_that_are_out() -> (Cluster, Guest, Block) {
    let (mut cluster, guest, block, sound, old_drive) =
        replace_a_drive_with_an_orphan_write_in(seven_nodes().grace(minutes(1)));
    let [_, damaged @ ..] = cluster.replicas(block);
    lose_blocks(&mut cluster, &Vec::from_iter((1..=NEIGHBOURS).map(|offset| block.plus(offset))));
    stop_until_out(&mut cluster, &damaged);

    cluster.restore(sound, old_drive);
    cluster.start(sound);
    damaged.into_iter().for_each(|node| cluster.start(node));
    cluster.settle();
    (cluster, guest, block)
}

#[test]
fn a_replaced_drive_stops_waiting_for_a_block_once_the_nodes_that_listed_it_are_removed() {
    let (mut cluster, _, block, old_drive) = lose_a_block_that_a_replaced_drive_has();
    let [failing, damaged @ ..] = cluster.replicas(block);
    stop_until_out(&mut cluster, &damaged);
    cluster.restore(failing, old_drive);
    cluster.fail_reads_of(failing, block);
    cluster.launch(failing);
    assert!(!cluster.comes_within(minutes(1), |cluster| cluster.takes_requests(failing)));

    damaged.into_iter().for_each(|node| set_intent(&mut cluster, node, Intent::Remove));

    cluster.wait_until(|cluster| cluster.takes_requests(failing));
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
    cluster.wait_until(|cluster| cluster.state().damage_on(cluster.id(rotten)).len() == BlockId::MAX_LISTED);

    cluster.restore(sound, old_drive);
    cluster.start(sound);
    cluster.release(repairs);
    cluster.settle();

    assert_eq!(cluster.read_from(&cluster.replicas(block)[..2], guest, block), "monday");
}

/// To the drive's node this looks just like the story above.
#[test]
fn a_replaced_drive_keeps_more_last_good_copies_than_one_list_holds_beside_a_replica_that_missed_them() {
    let lost = blocks_lost_beyond_one_list(|cluster, block| _ = cluster.take_over(cluster.gateway(2), block));
    expect_failure("1 lost", || assert!(lost == 0, "{lost} lost"));
}

#[test]
fn a_replaced_drive_that_has_missed_no_check_keeps_more_last_good_copies_than_one_list_holds() {
    assert_eq!(blocks_lost_beyond_one_list(|_, _| {}), 0);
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
    cluster.wait_until(|cluster| cluster.state().trusts(cluster.id(sound), cluster.slot_id(first)));
    cluster.wait_until(|cluster| cluster.state().damage_on(cluster.id(rotten)).len() == BlockId::MAX_LISTED);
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
fn a_snapshot_does_not_end_the_wait_for_the_last_good_copy() {
    let (mut cluster, guest, block) = monday(seven_nodes().grace(minutes(1)));
    let sound = leave_last_good_copy_beside_a_stale_replica(&mut cluster, guest, block);
    cluster.wait_until(|cluster| cluster.member(sound).state == MemberState::Out);
    cluster.run_for(minutes(1));

    // Its reconciliation writes the damaged stamp to the incoming replica.
    take_snapshot(&mut cluster, block);
    cluster.run_for(minutes(1));
    assert!(cluster.replicas(block).contains(&sound), "the slot was handed over");
    cluster.start(sound);
    cluster.settle();

    assert_eq!(try_read(&mut cluster, guest, block), Ok("tuesday"));
}

#[test]
fn a_damaged_stamp_on_the_incoming_replica_does_not_end_the_wait_for_a_drive_that_fails_to_read() {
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
    set_intent(&mut cluster, outgoing, Intent::Drain);
    cluster.run_for(minutes(1));
    let incoming = cluster.state().slot(cluster.slot_id(block)).unwrap().moving.unwrap().incoming().unwrap();
    let incoming = cluster.nodes().into_iter().find(|&it| cluster.id(it) == incoming).unwrap();
    let mut damaged = cluster.forgery(block, "");
    damaged.version.content = Content::Damaged;
    damaged.version.stamp = cluster.state().stamped_damage_on(cluster.id(rotten)).next().unwrap().1;
    assert!(cluster.forge(guest.gateway, incoming, damaged).is_done());
    cluster.run_for(minutes(1));
    assert!(cluster.replicas(block).contains(&outgoing), "the slot was handed over");

    cluster.restore_reads(outgoing);

    cluster.wait_until(|cluster| !cluster.replicas(block).contains(&outgoing));
    assert_eq!(try_read(&mut cluster, guest, block), Ok("tuesday"));
}

#[test]
fn a_replaced_drive_that_is_put_back_keeps_the_last_good_copy_beside_a_replica_that_missed_the_write() {
    put_back_beside_a_stale_replica(true);
}

#[test]
fn a_replaced_drive_that_has_missed_no_check_keeps_the_last_good_copy_beside_a_replica_that_missed_the_write()
{
    put_back_beside_a_stale_replica(false);
}

/// The drive empties its slot only if it may have missed a check, as after a take-over.
fn put_back_beside_a_stale_replica(is_taken_over: bool) {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [_, rotten, stale] = cluster.replicas(block);
    let sound = leave_last_good_copy_beside_a_stale_replica(&mut cluster, guest, block);
    let old_drive = cluster.back_up(sound);
    cluster.wipe(sound);
    cluster.start(sound);
    cluster.wait_until(|cluster| cluster.state().trusts(cluster.id(sound), cluster.slot_id(block)));
    cluster.wait_until(|cluster| !cluster.state().damage_on(cluster.id(rotten)).is_empty());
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
fn a_move_that_waits_for_the_last_good_copy_ends_once_its_node_is_removed() {
    let (mut cluster, guest, block) = monday(seven_nodes().grace(minutes(1)));
    let sound = leave_last_good_copy_on_a_stopped_node(&mut cluster, block);
    cluster.run_for(minutes(2));

    cluster.command(Command::RemoveNode { node: cluster.id(sound), force: true, clock: 0 });

    cluster.wait_until(|cluster| !cluster.replicas(block).contains(&sound));
    assert_eq!(try_read(&mut cluster, guest, block), Err(IoError::Damaged));
}

/// The node is stopped and removed before anybody has read the two rotten copies. Returns it, some minutes later.
fn remove_last_good_copy_unawares(cluster: &mut Cluster, block: Block) -> HostId {
    cluster.settle();
    let [sound, rotten @ ..] = cluster.replicas(block);
    corrupt(cluster, &rotten, block, |cluster| cluster.stop(sound, Ending::Goodbye));
    cluster.command(Command::RemoveNode { node: cluster.id(sound), force: false, clock: 0 });
    cluster.run_for(minutes(2));
    sound
}

#[test]
fn a_node_that_was_removed_without_force_can_bring_the_last_good_copy_back() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let sound = remove_last_good_copy_unawares(&mut cluster, block);
    assert!(cluster.replicas(block).contains(&sound));

    cluster.start(sound);

    cluster.wait_until(|cluster| !cluster.replicas(block).contains(&sound));
    assert_eq!(try_read(&mut cluster, guest, block), Ok("monday"));
}

#[test]
fn a_removal_that_waits_for_the_last_good_copy_can_be_repeated_with_force() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let sound = remove_last_good_copy_unawares(&mut cluster, block);
    assert!(cluster.replicas(block).contains(&sound));

    cluster.command(Command::RemoveNode { node: cluster.id(sound), force: true, clock: 0 });

    cluster.wait_until(|cluster| !cluster.replicas(block).contains(&sound));
    assert_eq!(try_read(&mut cluster, guest, block), Err(IoError::Damaged));
}

#[test]
fn moves_that_wait_for_last_good_copies_hold_up_no_other_slot() {
    let sim = Sim::new().tune(|tunings| tunings.consensus.balancer.max_moves_into_node = 1);
    assert!(moves_beside_two_that_wait(sim), "a slot without damage has stayed at two copies");
}

#[test]
fn moves_that_wait_for_last_good_copies_do_not_use_up_the_cluster_s_bound() {
    let has_moved = moves_beside_two_that_wait(Sim::new().tune(|it| it.consensus.balancer.max_moves = 1));
    expect_failure("two copies", || assert!(has_moved, "a slot without damage has stayed at two copies"));
}

/// Whether a slot without damage gets its third copy while two others wait for a node that is out.
fn moves_beside_two_that_wait(sim: Sim) -> bool {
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

    cluster.wait_until(|cluster| cluster.incoming_replica(damaged[0]) == Some(new));
    let has_moved = cluster.comes_within(minutes(2), |cluster| cluster.replicas(sound).contains(&new));
    cluster.command(Command::RemoveNode { node: cluster.id(out), force: true, clock: 0 });
    cluster.wait_until(|cluster| cluster.replicas(sound).contains(&new));
    has_moved
}

#[test]
fn a_move_does_not_wait_for_a_replica_that_the_operator_has_given_up() {
    let (mut cluster, guest, block) = monday(seven_nodes().grace(minutes(1)));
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
    let (mut cluster, guest, block) = monday(seven_nodes());
    let replicas = cluster.replicas(block);
    let partner = (0..).find_map(|number| {
        let other = cluster.create_disk(&format!("other-{number}"));
        let others = cluster.replicas(other);
        others.into_iter().find(|node| others.contains(&replicas[0]) && !replicas.contains(node))
    });
    let named = [leave_last_good_copy_on_a_stopped_node(&mut cluster, block), partner.unwrap()];
    cluster.stop(named[1], Ending::Goodbye);
    cluster.wait_until(|cluster| !cluster.state().is_present(cluster.id(named[1])));
    cluster.accept_loss_of(&named);
    assert_eq!(cluster.state().loss_accepted_at(cluster.slot_id(block)), None);

    let has_moved = |cluster: &Cluster| !cluster.replicas(block).contains(&named[0]);
    assert!(!cluster.comes_within(minutes(2), has_moved), "the last good copy was dropped");
    cluster.start(named[0]);

    cluster.wait_until(has_moved);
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
fn a_coalesce_gives_up_no_block_while_an_incoming_replica_may_have_it() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    take_snapshot(&mut cluster, block);
    cluster.write(guest, block, "tuesday");
    cluster.command(Command::Snapshot { disk: block.disk, name: "later".into() });
    cluster.wait_until(|cluster| cluster.state().snapshot_named("web-1@later").is_some());
    cluster.settle();
    let moving = begin_move(&mut cluster, block);
    cluster.wait_for_copy(moving.incoming_replica, block, "tuesday");
    let replicas = cluster.replicas(block);
    corrupt(&mut cluster, &replicas, block, |_| {});
    assert_eq!(cluster.copy_on(moving.incoming_replica, block), Some("tuesday"));

    let silence = cluster.intercept(Traffic::Io, &cluster.nodes(), &[moving.incoming_replica]);
    remove_snapshot(&mut cluster, block);
    assert!(!cluster.comes_within(minutes(1), |cluster| !cluster.disk(block).history.is_coalescing()));
    cluster.lose(silence);
    cluster.wait_until(|cluster| has_no_background_jobs(cluster, block));
    assert_eq!(cluster.read(guest, block), "tuesday");
}

#[test]
fn a_flattening_carries_a_lost_block_along() {
    let (mut cluster, guest, block) = clone_of_a_lost_block();
    cluster.command(Command::Flatten { disk: block.disk });
    cluster
        .wait_until(|cluster| cluster.state().base(cluster.state().disk(block.disk).unwrap().top).is_none());
    assert_eq!(try_read(&mut cluster, guest, block), Err(IoError::Damaged));
    cluster.wait_until(|cluster| lost_blocks(cluster).contains(&("web-2", 0)));
}

#[test]
fn a_copy_that_is_corrupted_in_the_middle_of_a_flattening_does_not_hide_the_base() {
    let (mut cluster, _, block) = monday(Sim::new());
    take_snapshot(&mut cluster, block);
    let block = cluster.clone_disk(block, "daily", "web-2");
    let guest = cluster.open(cluster.gateway(2), block);
    let [corrupted, sound, _] = cluster.replicas(block);
    let resyncs = cluster.intercept_all(Traffic::Resyncs);
    let others = cluster.intercept(Traffic::Writes, &cluster.nodes(), &cluster.nodes_but(&[corrupted]));
    cluster.command(Command::Flatten { disk: block.disk });
    cluster.wait_for_copy(corrupted, block, "monday");
    let writes = cluster.intercept_all(Traffic::Writes);
    cluster.lose(others);
    corrupt(&mut cluster, &[corrupted], block, |cluster| cluster.lose(resyncs));
    cluster.wait_until(|cluster| cluster.member(corrupted).state == MemberState::Up);

    let third = cluster.intercept(Traffic::Io, &[guest.gateway], &cluster.nodes_but(&[corrupted, sound]));
    let read = cluster.begin_read(guest, block);
    assert!(cluster.stalls(read));
    cluster.release(third);
    cluster.run_for(MOMENT);
    cluster.release(writes);
    assert_eq!(cluster.finish(read), Ok("monday"));
}

#[test]
fn a_clone_that_has_overwritten_a_lost_block_no_longer_meets_it() {
    let (mut cluster, guest, block) = clone_of_a_lost_block();
    assert_eq!(try_read(&mut cluster, guest, block), Err(IoError::Damaged));
    cluster.write(guest, block, "tuesday");

    // The second block was never written, so the read goes on to the snapshot.
    let read = cluster.begin_long_read(guest, block, 2);
    assert_eq!(cluster.finish(read), Ok("tuesday"));
}

#[test]
fn a_consistency_check_ends_although_a_dead_writers_write_and_the_one_before_it_are_both_lost() {
    let (mut cluster, old, block) = monday(Sim::new());
    let replicas = cluster.replicas(block);
    let resyncs = cluster.intercept_all(Traffic::Resyncs);
    orphan_tuesday(&mut cluster, old, block, &replicas[..1]);
    corrupt(&mut cluster, &replicas, block, |cluster| cluster.lose(resyncs));

    let new = cluster.take_over(cluster.gateway(2), block);
    cluster.wait_until(|cluster| cluster.is_clean(block));
    assert_eq!(try_read(&mut cluster, new, block), Err(IoError::Damaged));
}

#[test]
fn a_dead_writers_damaged_write_is_undone_although_nobody_opens_the_disk() {
    let (mut cluster, old, block) = monday(Sim::new());
    let replicas = cluster.replicas(block);
    let resyncs = cluster.intercept_all(Traffic::Resyncs);
    orphan_tuesday(&mut cluster, old, block, &replicas[..1]);
    cluster.stop(old.gateway, Ending::PowerLoss);
    corrupt(&mut cluster, &replicas[..1], block, |cluster| cluster.lose(resyncs));
    cluster.scrub(replicas[0]);

    cluster.wait_for_copy(replicas[0], block, "monday");
    cluster.wait_until(|cluster| cluster.state().damage_on(cluster.id(replicas[0])).is_empty());
    cluster.wait_until(|cluster| cluster.disk(block).attachment.is_none());
    cluster.settle();
}

#[test]
fn replicas_with_different_damaged_copies_do_not_keep_each_other_repairing() {
    let (mut cluster, old, block) = monday(Sim::new());
    let replicas = cluster.replicas(block);
    let resyncs = cluster.intercept_all(Traffic::Resyncs);
    orphan_tuesday(&mut cluster, old, block, &replicas[..1]);
    corrupt(&mut cluster, &replicas, block, |cluster| cluster.lose(resyncs));
    for node in replicas {
        cluster.scrub(node);
    }

    cluster.run_for(cluster.lease());
    assert!(replicas.iter().all(|&node| cluster.counters(node).damaged_blocks < 10));
}

#[test]
fn a_read_that_waits_for_the_last_good_copy_notices_when_another_is_repaired() {
    let (mut cluster, guest, block) = monday(Sim::new());
    let [corrupted, behind, silent] = cluster.replicas(block);
    let repairs = cluster.intercept_all(Traffic::ResyncData);
    cluster.write_to(&[corrupted, silent], guest, block, "tuesday");
    cluster.intercept(Traffic::Io, &[silent], &[guest.gateway]);
    cluster.write_to(&[corrupted, behind], guest, block.plus(1), "neighbour");
    cluster.run_for(MOMENT);
    cluster.corrupt_block(corrupted, block);
    let read = cluster.begin_read(guest, block);
    assert!(cluster.stalls(read));

    cluster.release(repairs);
    assert_eq!(cluster.finish(read), Ok("tuesday"));
}

#[test]
fn a_migration_s_destination_looks_beneath_a_write_that_reached_one_replica_and_was_corrupted_there() {
    let (mut cluster, source, block) = monday(Sim::new());
    let [corrupted, sound, _] = cluster.replicas(block);
    cluster.command(Command::Migrate { disk: block.disk, to: Some(GatewayId::of("g2")) });
    cluster.run_for(MOMENT);
    let destination = cluster.open(cluster.gateway(2), block);
    let resyncs = cluster.intercept_all(Traffic::Resyncs);
    orphan_tuesday(&mut cluster, source, block, &[corrupted]);
    corrupt(&mut cluster, &[corrupted], block, |cluster| cluster.lose(resyncs));
    cluster.wait_until(|cluster| cluster.member(corrupted).state == MemberState::Up);

    let third =
        cluster.intercept(Traffic::Io, &[destination.gateway], &cluster.nodes_but(&[corrupted, sound]));
    let read = cluster.begin_read(destination, block);
    assert!(cluster.stalls(read));
    cluster.release(third);
    assert_eq!(cluster.finish(read), Ok("monday"));
}

/// Returns a guest of the clone, and its first block.
fn clone_of_a_lost_block() -> (Cluster, Guest, Block) {
    let (mut cluster, _, block) = monday(Sim::new());
    take_snapshot(&mut cluster, block);
    cluster.command(Command::Clone { disk: block.disk, snapshot: "daily".into(), name: "web-2".into() });
    cluster.wait_until(|cluster| cluster.state().disk_named("web-2").is_some());
    corrupt_everywhere(&mut cluster, block);
    let block = Block { disk: cluster.state().disk_named("web-2").unwrap().id, ..block };
    let guest = cluster.open(cluster.gateway(2), block);
    (cluster, guest, block)
}

#[test]
fn a_block_that_no_drive_could_read_for_a_while_comes_back_by_itself() {
    let (mut cluster, guest, block) = monday(Sim::new());
    let replicas = lose_to_read_errors(&mut cluster, block);

    for node in replicas {
        cluster.restore_reads(node);
    }

    cluster.wait_until(|cluster| lost_blocks(cluster).is_empty());
    assert_eq!(cluster.read(guest, block), "monday");
    cluster.settle();
}

#[test]
fn a_block_that_no_drive_could_read_during_a_coalesce_comes_back_too() {
    let (mut cluster, guest, block) = monday(Sim::new());
    take_snapshot(&mut cluster, block);
    cluster.write(guest, block, "tuesday");
    let replicas = lose_to_read_errors(&mut cluster, block);
    remove_snapshot(&mut cluster, block);
    cluster.run_for(minutes(1));

    for node in replicas {
        cluster.restore_reads(node);
    }

    let is_back = cluster.comes_within(minutes(1), |cluster| lost_blocks(cluster).is_empty());
    assert!(is_back, "the coalesce has given the block up");
    cluster.wait_until(|cluster| has_no_background_jobs(cluster, block));
    assert_eq!(cluster.read(guest, block), "tuesday");
}

#[test]
fn a_coalesce_that_waits_for_an_unreadable_block_ends_once_the_drive_is_replaced() {
    let (mut cluster, guest, block) = monday(Sim::new());
    take_snapshot(&mut cluster, block);
    cluster.write(guest, block, "tuesday");
    cluster.settle();
    let replicas @ [.., failing] = cluster.replicas(block);
    corrupt(&mut cluster, &replicas, block, |cluster| cluster.fail_reads_of(failing, block));
    remove_snapshot(&mut cluster, block);
    assert!(!cluster.comes_within(minutes(1), |cluster| has_no_background_jobs(cluster, block)));

    cluster.wipe(failing);
    cluster.start(failing);

    cluster.wait_until(|cluster| has_no_background_jobs(cluster, block));
    assert_eq!(try_read(&mut cluster, guest, block), Err(IoError::Damaged));
}

#[test]
fn a_coalesce_that_waits_for_an_unreadable_block_keeps_no_host_from_a_new_snapshot() {
    let (mut cluster, guest, block) = monday(Sim::new());
    take_snapshot(&mut cluster, block);
    cluster.write(guest, block, "tuesday");
    let replicas = lose_to_read_errors(&mut cluster, block);
    remove_snapshot(&mut cluster, block);
    cluster.run_for(minutes(1));

    cluster.write(guest, block, "wednesday");
    take_snapshot(&mut cluster, block);
    let clone = cluster.clone_disk(block, "daily", "web-2");
    let guest = cluster.open(cluster.gateway(2), clone);
    let read = cluster.begin_read(guest, clone);
    let has_stalled = cluster.stalls(read);

    cluster.restore_reads(replicas[0]);
    assert_eq!(cluster.finish(read), Ok("wednesday"));
    assert!(!has_stalled, "the new snapshot is not reconciled");
}

#[test]
fn a_block_that_no_drive_could_read_during_a_flattening_comes_back_too() {
    let (mut cluster, _, block) = monday(Sim::new());
    take_snapshot(&mut cluster, block);
    let clone = cluster.clone_disk(block, "daily", "web-2");
    let replicas = lose_to_read_errors(&mut cluster, block);
    cluster.command(Command::Flatten { disk: clone.disk });
    cluster.run_for(minutes(1));

    for node in replicas {
        cluster.restore_reads(node);
    }

    cluster.wait_until(|cluster| has_no_background_jobs(cluster, clone));
    let guest = cluster.open(cluster.gateway(2), clone);
    assert_eq!(try_read(&mut cluster, guest, clone), Ok("monday"));
}

#[test]
fn a_move_deletes_no_copy_that_its_drive_may_yet_read_while_there_is_no_good_one() {
    let (mut cluster, guest, block) = monday(Sim::new().nodes(4));
    let [outgoing, ..] = lose_to_read_errors(&mut cluster, block);
    set_intent(&mut cluster, outgoing, Intent::Drain);
    cluster.run_for(minutes(1));

    cluster.restore_reads(outgoing);

    cluster.wait_until(|cluster| !cluster.replicas(block).contains(&outgoing));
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

/// Makes every replica's drive fail to read the block, and waits until it is listed as lost.
fn lose_to_read_errors(cluster: &mut Cluster, block: Block) -> [HostId; 3] {
    let replicas = cluster.replicas(block);
    for node in replicas {
        // A start moves the data out of memory and the write-ahead log.
        cluster.stop(node, Ending::Kill);
        cluster.start(node);
        cluster.settle();
    }
    for node in replicas {
        cluster.fail_reads_of(node, block);
    }
    for node in replicas {
        cluster.scrub(node);
    }
    cluster.wait_until(|cluster| lost_blocks(cluster) == [("web-1", 0)]);
    replicas
}

fn corrupt_everywhere(cluster: &mut Cluster, block: Block) {
    cluster.settle();
    corrupt(cluster, &cluster.replicas(block), block, |_| {});
}

/// No copy is repaired until all are corrupt, and `meanwhile` has happened.
fn corrupt(cluster: &mut Cluster, nodes: &[HostId], block: Block, meanwhile: impl FnOnce(&mut Cluster)) {
    let repairs = cluster.intercept_all(Traffic::ResyncData);
    for &node in nodes {
        // Corruption in the very last commit may pass for a torn write, so the store is made to commit once more.
        cluster.stop(node, Ending::Kill);
        cluster.start(node);
        cluster.corrupt_block(node, block);
    }
    meanwhile(cluster);
    cluster.lose(repairs);
}

fn take_snapshot(cluster: &mut Cluster, block: Block) {
    cluster.command(Command::Snapshot { disk: block.disk, name: "daily".into() });
    cluster.wait_until(|cluster| cluster.state().snapshot_named("web-1@daily").is_some());
}

fn remove_snapshot(cluster: &mut Cluster, block: Block) {
    cluster.command(Command::RemoveSnapshot { disk: block.disk, name: "daily".into() });
    cluster.wait_until(|cluster| cluster.state().snapshot_named("web-1@daily").is_none());
}

fn has_no_background_jobs(cluster: &Cluster, block: Block) -> bool {
    !cluster.state().disk(block.disk).unwrap().history.needs_background_job()
}

/// As status names them.
fn lost_blocks(cluster: &Cluster) -> Vec<(&str, u64)> {
    cluster.state().lost_blocks().map(|(disk, block)| (disk.name.as_str(), block.offset())).collect()
}

fn try_read(cluster: &mut Cluster, guest: Guest, block: Block) -> Result<&'static str, IoError> {
    let read = cluster.begin_read(guest, block);
    cluster.finish(read)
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
fn a_rebuild_that_spans_a_handover_copies_the_damaged_stamp_of_a_write_that_it_has_lost() {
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
    cluster.wait_for_copy(wiped, block, "monday");
    cluster.wait_until(|cluster| cluster.replicas(block).contains(&incoming));

    cluster.lose(from_rotten);
    cluster.wait_until(|cluster| cluster.state().trusts(cluster.id(wiped), cluster.slot_id(block)));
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
