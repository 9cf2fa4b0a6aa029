//! A block with no good copy reads as an error until it is overwritten, and holds up nothing else (promise 7).

use std::time::Duration;

use paddock_gateway::IoError;
use paddock_known_issue::expect_failure;
use paddock_membership::{BlockId, Command, MemberState};
use paddock_sim::story::{Block, Cluster, Ending, Guest, HostId, Pending, Sim, Traffic};
use paddock_types::{BLOCK_BYTES, Content, GatewayId, OBJECT_BLOCKS, OBJECT_BYTES};
use paddock_wire::{Refusal, ReplyBody};

use crate::full_cluster::SMALL_BYTES;
use crate::{MOMENT, begin_move, minutes, monday, orphan_tuesday, seven_nodes};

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
    cluster.wait_until(|cluster| {
        cluster.disk(block).history.snapshots.is_empty() && !cluster.is_coalescing(block)
    });
    assert_eq!(try_read(&mut cluster, guest, block), Err(IoError::Damaged));
    cluster.wait_until(|cluster| lost_blocks(cluster) == [("web-1", 0)]);

    cluster.write(guest, block, "wednesday");
    assert_eq!(cluster.read(guest, block), "wednesday");
    cluster.wait_until(|cluster| lost_blocks(cluster).is_empty());
    cluster.settle();
}

/// Seed 581008652 once hung here, since the read waited for that replica.
#[test]
fn a_snapshot_s_block_with_no_good_copy_fails_although_a_replica_is_too_full_ever_to_catch_up() {
    for ending in [Ending::Goodbye, Ending::PowerLoss] {
        let (mut cluster, guest, block) = monday(Sim::new());
        let [first, second, full] = cluster.replicas(block);
        cluster.settle();
        cluster.stop(full, Ending::Goodbye);
        cluster.start(full);
        cluster.stop(full, ending);
        cluster.corrupt_block_unnoticed(full, block);
        (1..=100).for_each(|number| cluster.write(guest, block.plus(number), "tuesday"));
        take_snapshot(&mut cluster, block);
        cluster.wait_until(|cluster| has_no_background_jobs(cluster, block));
        let clone = cluster.clone_disk(block, "daily", "web-2");
        let reader = cluster.open(cluster.gateway(2), clone);
        for node in [first, second] {
            cluster.stop(node, Ending::Goodbye);
            cluster.corrupt_block_unnoticed(node, block);
            cluster.start(node);
        }
        cluster.launch_with_capacity(full, SMALL_BYTES);
        cluster.run_for(minutes(1));
        assert_eq!(cluster.member(full).state, MemberState::CatchingUp);

        let whole = cluster.await_clone(block.plus(100), "web-2");
        assert_eq!(cluster.read(reader, whole), "tuesday");
        for (guest, block) in [(guest, block), (reader, clone)] {
            assert_eq!(try_read(&mut cluster, guest, block), Err(IoError::Damaged), "{ending:?}");
        }
    }
}

#[test]
fn one_disk_s_many_lost_blocks_do_not_hide_another_disk_s() {
    let (mut cluster, _, own) = monday(Sim::new().nodes(3));
    let block = cluster.create_disk("web-2");
    let guest = cluster.open(cluster.gateway(2), block);
    cluster.write(guest, block, "monday");
    corrupt_everywhere(&mut cluster, block);
    assert_eq!(try_read(&mut cluster, guest, block), Err(IoError::Damaged));
    cluster.wait_until(|cluster| lost_blocks(cluster) == [("web-2", 0)]);

    // Blocks are listed in the order of their slots, so the other disk loses some in each.
    let objects = cluster.disk(own).size.div_ceil(OBJECT_BYTES);
    for index in (0..objects).map(|object| object * OBJECT_BYTES / BLOCK_BYTES as u64) {
        for forged in (1..=BlockId::MAX_LISTED as u64).map(|offset| own.plus(index + offset)) {
            for node in cluster.replicas(forged) {
                cluster.plant_mark(node, forged);
            }
        }
    }
    for node in cluster.nodes() {
        cluster.scrub(node);
    }

    cluster.wait_until(|cluster| lost_blocks(cluster).len() == BlockId::MAX_LISTED);
    assert!(lost_blocks(&cluster).contains(&("web-2", 0)), "it is hidden");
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
fn a_gateway_cannot_forge_damage_that_fails_a_wait_or_makes_the_replacement_of_a_drive_need_force() {
    let (mut cluster, hostile, own) = monday(Sim::new().nodes(3));
    let replicas @ [spared, ..] = cluster.replicas(own);
    let mut forgery = cluster.forgery(own, "");
    forgery.version.content = Content::Damaged;
    for node in replicas.into_iter().rev() {
        assert_eq!(cluster.forge(hostile.gateway, node, forgery), ReplyBody::Refused(Refusal::Invalid));
        cluster.scrub(node);
        cluster.run_for(cluster.lease());
        assert!(!cluster.state().backs_damaged_copies(cluster.drive(spared)), "it needs force");
    }

    let waited = cluster.state().settings().grace;
    assert!(cluster.health_after_waiting(spared, waited).is_settled(waited), "the wait fails");
    assert_eq!(cluster.read(hostile, own), "monday");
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
    cluster.run_for(minutes(1));
    assert!(!cluster.is_coalescing(block));
    cluster.start(sound);
    cluster.wait_until(|cluster| has_no_background_jobs(cluster, block));
    assert_eq!(cluster.read(guest, block), "tuesday");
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
fn a_scrub_needs_nothing_of_a_full_file_system() {
    let (mut cluster, _, block) = monday(Sim::new());
    let [node, ..] = cluster.replicas(block);
    cluster.fill_drive(node);
    cluster.run_for(minutes(1));
    cluster.scrub(node);
    cluster.run_for(minutes(1));
    let progress = cluster.scrub_progress(node);
    assert!(progress.requested && !progress.running);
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
    assert!(is_named_after_restarts(1, Cluster::begin_read));
}

#[test]
fn a_lost_block_is_named_although_every_replica_restarts_before_it_is_listed() {
    assert!(is_named_after_restarts(3, Cluster::begin_read));
}

#[test]
fn such_a_block_is_named_although_stalls_have_left_its_disk_many_floors() {
    assert!(is_named_beside_floors::<224>());
}

#[test]
fn such_a_block_is_named_however_many_floors_its_disk_has() {
    let is_named = is_named_beside_floors::<240>();
    expect_failure("is not named", || assert!(is_named, "the block is not named"));
}

fn is_named_beside_floors<const COUNT: u64>() -> bool {
    is_named_after_restarts(3, |cluster, guest, block| {
        cluster.command(Command::GrowDisk { disk: block.disk, size: 4 * OBJECT_BYTES });
        cluster.run_for(MOMENT);
        crate::old_drives::floors::use_up_floors(cluster, guest, block.plus(OBJECT_BLOCKS.into()), COUNT);
        cluster.begin_read(guest, block)
    })
}

/// Like a snapshot's reader, a migration's destination has not attached the disk, and so may log no floor.
#[test]
fn a_lost_block_that_fails_a_mere_reader_is_named_although_every_replica_restarts() {
    let is_named = is_named_after_restarts(3, |cluster, _, block| {
        let reader = crate::migrating::open_at_destination(cluster, block);
        cluster.begin_read(reader, block)
    });
    expect_failure("is not named", || assert!(is_named, "the block is not named"));
}

#[test]
fn a_lost_block_of_an_unclean_disk_is_named_although_every_replica_restarts() {
    let is_named = is_named_after_restarts(3, |cluster, _, block| {
        cluster.intercept_all(Traffic::ConsistencyChecks);
        let guest = cluster.take_over(cluster.gateway(2), block);
        cluster.begin_read(guest, block)
    });
    expect_failure("is not named", || assert!(is_named, "the block is not named"));
}

#[test]
fn a_lost_block_that_fails_a_partial_write_is_named_although_every_replica_restarts() {
    let is_named =
        is_named_after_restarts(3, |cluster, guest, block| cluster.begin_write(guest, block, "tuesday"));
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

/// That many replicas restart just after a request for half of a lost block has failed.
fn is_named_after_restarts(restarts: usize, begin: fn(&mut Cluster, Guest, Block) -> Pending) -> bool {
    let (mut cluster, guest, block) = monday(
        Sim::new().half_blocks().tune(|tunings| tunings.replica.resend_interval = Duration::from_secs(10)),
    );
    corrupt_everywhere(&mut cluster, block);
    let request = begin(&mut cluster, guest, block);
    assert_eq!(cluster.finish(request), Err(IoError::Damaged));
    let restarted = &cluster.replicas(block)[..restarts];
    cluster.stop_all(restarted, Ending::Goodbye);
    restarted.iter().for_each(|&node| cluster.launch(node));
    cluster.wait_until(|cluster| restarted.iter().all(|&node| cluster.takes_requests(node)));
    assert_eq!(cluster.state().damage_in_slots_of(cluster.drive(restarted[0])).count(), 0);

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
    cluster.run_for(minutes(1));
    assert!(!cluster.is_coalescing(block));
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

/// If the disk became clean meanwhile, two replicas would answer "monday", and later the third "tuesday".
#[test]
fn a_dead_writers_write_and_the_one_before_it_read_one_way_if_both_are_lost_and_come_back_in_turn() {
    for is_sealed in [false, true] {
        let (mut cluster, old, block) = monday(Sim::new());
        if is_sealed {
            take_snapshot(&mut cluster, block);
            cluster.wait_until(|cluster| has_no_background_jobs(cluster, block));
        }
        let replicas @ [orphaned, others @ ..] = cluster.replicas(block);
        cluster.intercept_all(Traffic::Resyncs);
        orphan_tuesday(&mut cluster, old, block, &[orphaned]);
        replicas.into_iter().for_each(|node| cluster.fail_reads_of(node, block));
        let new = cluster.take_over(cluster.gateway(2), block);
        cluster.run_for(cluster.lease() * 2);

        others.into_iter().for_each(|node| cluster.restore_reads(node));
        cluster.wait_until(|cluster| cluster.is_clean(block));
        assert_eq!(cluster.read_from(&others, new, block), "monday");
        cluster.restore_reads(orphaned);
        assert_eq!(cluster.read_from(&replicas[..2], new, block), "monday");
    }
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
    cluster.wait_until(|cluster| cluster.state().damage_on(cluster.drive(replicas[0])).is_empty());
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
    cluster.command(Command::clone_snapshot(block.disk, "daily", "web-2"));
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
fn a_coalesced_block_that_no_drive_could_read_is_lost_once_the_drive_is_replaced() {
    let (mut cluster, guest, block) = monday(Sim::new());
    take_snapshot(&mut cluster, block);
    cluster.write(guest, block, "tuesday");
    cluster.settle();
    let replicas @ [.., failing] = cluster.replicas(block);
    corrupt(&mut cluster, &replicas, block, |cluster| cluster.fail_reads_of(failing, block));
    remove_snapshot(&mut cluster, block);
    cluster.run_for(minutes(1));
    assert!(!cluster.is_coalescing(block));

    cluster.wipe(failing);
    cluster.start(failing);

    cluster.wait_until(|cluster| has_no_background_jobs(cluster, block));
    assert_eq!(try_read(&mut cluster, guest, block), Err(IoError::Damaged));
}

#[test]
fn a_coalesce_of_an_unreadable_block_keeps_no_host_from_a_new_snapshot() {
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

/// A block that says "monday", and the same block of a clone of its disk.
fn with_a_clone(sim: Sim) -> (Cluster, Block, Block) {
    let (mut cluster, _, block) = monday(sim);
    take_snapshot(&mut cluster, block);
    cluster.wait_until(|cluster| has_no_background_jobs(cluster, block));
    let clone = cluster.clone_disk(block, "daily", "web-2");
    (cluster, block, clone)
}

/// Flattens the clone while the block's only good copy is out of reach.
#[track_caller]
fn assert_flattening_waits(cluster: &mut Cluster, clone: Block, bring_back: impl FnOnce(&mut Cluster)) {
    cluster.command(Command::Flatten { disk: clone.disk });
    cluster.run_for(cluster.lease() * 10);
    bring_back(cluster);
    cluster.wait_until(|cluster| cluster.state().base(cluster.disk(clone).top).is_none());
    let guest = cluster.open(cluster.gateway(2), clone);
    assert_eq!(try_read(cluster, guest, clone), Ok("monday"));
}

#[test]
fn a_flattening_gives_up_no_block_while_a_replica_that_is_out_may_have_it() {
    let (mut cluster, block, clone) = with_a_clone(Sim::new().grace(minutes(1)));
    let [sound, first, second] = cluster.replicas(block);
    corrupt(&mut cluster, &[first, second], block, |cluster| cluster.stop(sound, Ending::Goodbye));
    cluster.wait_until(|cluster| cluster.member(sound).state == MemberState::Out);
    assert_flattening_waits(&mut cluster, clone, |cluster| cluster.start(sound));
}

#[test]
fn a_flattening_gives_up_no_block_while_a_drive_that_was_replaced_may_have_it() {
    let (mut cluster, block, clone) = with_a_clone(seven_nodes().grace(minutes(1)));
    let [sound, first, second] = cluster.replicas(block);
    corrupt(&mut cluster, &[first, second], block, |cluster| cluster.stop(sound, Ending::Goodbye));
    cluster.wait_until(|cluster| !cluster.replicas(block).contains(&sound));
    assert_flattening_waits(&mut cluster, clone, |cluster| cluster.start(sound));
}

#[test]
fn a_flattening_gives_up_no_block_while_an_incoming_replica_may_have_it() {
    let (mut cluster, block, clone) = with_a_clone(seven_nodes());
    let (incoming, replicas) = (begin_move(&mut cluster, block).incoming_replica, cluster.replicas(block));
    cluster.wait_for_copy(incoming, block, "monday");
    corrupt(&mut cluster, &replicas, block, |_| {});
    assert_eq!(cluster.copy_on(incoming, block), Some("monday"));
    let silence = cluster.intercept(Traffic::Io, &cluster.nodes(), &[incoming]);
    assert_flattening_waits(&mut cluster, clone, |cluster| cluster.lose(silence));
}

/// Makes every replica's drive fail to read the block, and waits until it is listed as lost.
pub(crate) fn lose_to_read_errors(cluster: &mut Cluster, block: Block) -> [HostId; 3] {
    let replicas = cluster.replicas(block);
    for node in replicas {
        // A start moves the data out of memory.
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

pub(crate) fn corrupt_everywhere(cluster: &mut Cluster, block: Block) {
    cluster.settle();
    corrupt(cluster, &cluster.replicas(block), block, |_| {});
}

/// No copy is repaired until all are corrupt, and `meanwhile` has happened.
pub(crate) fn corrupt(
    cluster: &mut Cluster,
    nodes: &[HostId],
    block: Block,
    meanwhile: impl FnOnce(&mut Cluster),
) {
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

pub(crate) fn take_snapshot(cluster: &mut Cluster, block: Block) {
    cluster.command(Command::Snapshot { disk: block.disk, name: "daily".into() });
    cluster.wait_until(|cluster| cluster.state().snapshot_named("web-1@daily").is_some());
}

fn remove_snapshot(cluster: &mut Cluster, block: Block) {
    cluster.command(Command::RemoveSnapshot { disk: block.disk, name: "daily".into() });
    cluster.wait_until(|cluster| cluster.state().snapshot_named("web-1@daily").is_none());
}

pub(crate) fn has_no_background_jobs(cluster: &Cluster, block: Block) -> bool {
    !cluster.state().disk(block.disk).unwrap().history.needs_background_job()
}

/// As status names them.
pub(crate) fn lost_blocks(cluster: &Cluster) -> Vec<(&str, u64)> {
    cluster.state().lost_blocks().map(|(disk, block)| (disk.name.as_str(), block.offset())).collect()
}

pub(crate) fn try_read(cluster: &mut Cluster, guest: Guest, block: Block) -> Result<&'static str, IoError> {
    let read = cluster.begin_read(guest, block);
    cluster.finish(read)
}

#[test]
fn a_repair_that_its_drive_cannot_read_back_is_no_good_copy() {
    let (mut cluster, _, block) = monday(Sim::new());
    let [faulty, sound, _] = cluster.replicas(block);
    cluster.fail_reads_of(faulty, block);
    cluster.spoil_writes(faulty);
    cluster.scrub(faulty);
    cluster.wait_until(|cluster| {
        let progress = cluster.scrub_progress(faulty);
        progress.requested && !progress.running && progress.blocks_left.is_some()
    });

    assert_eq!(cluster.scrub_progress(faulty).blocks_left, Some(1));
    cluster.wait_until(|cluster| cluster.state().backs_damaged_copies(cluster.drive(sound)));
    assert!(!cluster.comes_within(minutes(1), |it| !it.state().backs_damaged_copies(it.drive(sound))));
    cluster.restore_reads(faulty);
    cluster.wait_until(|cluster| cluster.state().damage_on(cluster.drive(faulty)).is_empty());
}
