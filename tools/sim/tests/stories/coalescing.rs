//! Each drive merges a removed snapshot's layer by itself, and no answer shows how far it has come (coalescing rule).

use paddock_membership::{Command, Intent, MemberState};
use paddock_sim::story::{Block, Cluster, Ending, Guest, HostId, Sim, Traffic};
use paddock_types::{OBJECT_BLOCKS, OBJECT_BYTES, ObjectIndex};
use paddock_wire::{RequestBody, Target};

use crate::layers::{merge_on, remove_snapshot, take_snapshot, without_merges};
use crate::{MOMENT, is_verified, minutes, monday, orphan_tuesday, set_intent, seven_nodes};

/// Each is in an object of its own, and all are in one slot.
const BLOCKS: usize = 12;

fn blocks(first: Block) -> impl Iterator<Item = Block> {
    (0..BLOCKS as u64).map(move |step| first.plus(step * 16 * u64::from(OBJECT_BLOCKS)))
}

/// "first" says "monday", and the disk "tuesday". Unless it is to be coalesced with the top layer, so does "second".
fn with_a_snapshot_to_remove(sim: Sim, with_top: bool) -> (Cluster, Guest, Block) {
    let mut cluster = sim.start();
    let block = cluster.create_disk_of("web-1", BLOCKS as u64 * 16 * OBJECT_BYTES);
    let guest = cluster.open(cluster.gateway(1), block);
    for (word, name) in [("monday", Some("first")), ("tuesday", (!with_top).then_some("second"))] {
        for block in blocks(block) {
            cluster.write(guest, block, word);
        }
        if let Some(name) = name {
            take_snapshot(&mut cluster, block, name);
        }
    }
    cluster.settle();
    (cluster, guest, block)
}

/// The fault happens once its victim has merged some of the objects.
fn interrupt_a_coalesce(fault: impl Fn(&mut Cluster, Block, HostId, &mut dyn FnMut(&mut Cluster))) {
    for (with_top, merged) in [(false, 0), (false, 1), (false, 6), (false, 11), (true, 1), (true, 9)] {
        for victim in 0..3 {
            let (mut cluster, guest, block) = with_a_snapshot_to_remove(seven_nodes(), with_top);
            let victim = cluster.replicas(block)[victim];
            remove_snapshot(&mut cluster, block, "first");
            fault(&mut cluster, block, victim, &mut |cluster| {
                cluster.wait_until(|cluster| cluster.unmerged_on(victim) <= BLOCKS - merged);
                assert!(cluster.unmerged_on(victim) > 0);
            });

            for block in blocks(block) {
                assert_eq!(cluster.read(guest, block), "tuesday");
            }
            cluster.wait_until(|cluster| !cluster.is_coalescing(block));
            cluster.settle();
        }
    }
}

#[test]
fn a_blackout_between_the_steps_of_a_coalesce_loses_nothing() {
    interrupt_a_coalesce(|cluster, block, _, coalesce| {
        coalesce(cluster);
        let replicas = cluster.replicas(block);
        cluster.stop_all(&replicas, Ending::PowerLoss);
        for node in replicas {
            cluster.launch(node);
        }
    });
}

#[test]
fn a_drive_from_before_a_coalesce_or_an_empty_one_loses_nothing_that_was_merged() {
    for is_wiped in [false, true] {
        interrupt_a_coalesce(|cluster, _, victim, coalesce| {
            let backup = cluster.back_up(victim);
            coalesce(cluster);
            if is_wiped {
                cluster.wipe(victim)
            } else {
                cluster.restore(victim, backup)
            }
            cluster.launch(victim);
        });
    }
}

#[test]
fn a_replica_that_misses_a_coalesce_s_steps_or_moves_meanwhile_loses_nothing() {
    interrupt_a_coalesce(|cluster, _, victim, coalesce| {
        coalesce(cluster);
        set_intent(cluster, victim, Intent::Drain);
        cluster.run_for(cluster.lease());
    });

    for (with_top, has_victim_merged) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut cluster, guest, block) = with_a_snapshot_to_remove(without_merges(seven_nodes()), with_top);
        let replicas @ [victim, ..] = cluster.replicas(block);
        remove_snapshot(&mut cluster, block, "first");
        let (merged, unmerged): (Vec<_>, Vec<_>) =
            replicas.into_iter().partition(|&node| (node == victim) == has_victim_merged);
        merged.into_iter().for_each(|node| merge_on(&mut cluster, node));
        assert!(unmerged.into_iter().all(|node| cluster.unmerged_on(node) == BLOCKS));

        set_intent(&mut cluster, victim, Intent::Drain);
        cluster.wait_until(|cluster| !cluster.replicas(block).contains(&victim));
        for block in blocks(block) {
            assert_eq!(
                cluster.replicas(block).map(|node| cluster.copy_on(node, block)),
                [Some("tuesday"); 3]
            );
            assert_eq!(cluster.read(guest, block), "tuesday");
        }
    }
}

#[test]
fn a_clone_that_is_flattened_in_the_middle_of_its_base_s_coalesce_has_what_was_merged() {
    let (mut cluster, _, block) = with_a_snapshot_to_remove(without_merges(seven_nodes()), false);
    let (clone, [merged, unmerged, _]) =
        (cluster.clone_disk(block, "second", "web-2"), cluster.replicas(block));
    // The checks learn what a clone inherits one block at a time.
    blocks(block).skip(1).for_each(|block| _ = cluster.await_clone(block, "web-2"));
    remove_snapshot(&mut cluster, block, "first");
    merge_on(&mut cluster, merged);
    cluster.command(Command::Flatten { disk: clone.disk });
    cluster.wait_until(|cluster| cluster.state().base(cluster.disk(clone).top).is_none());

    assert_eq!(cluster.unmerged_on(unmerged), BLOCKS);
    let reader = cluster.open(cluster.gateway(2), clone);
    for block in blocks(clone) {
        assert_eq!(cluster.read(reader, block), "tuesday");
    }
}

/// Only `old` and `partner` acknowledge "tuesday". It is sealed, and the drive of `old` then loses it unnoticed. The
/// resync of `old` finds nothing new in the coalesce's destination, and comes to the source after the merge.
/// From format 4 on, the gateway's watermarks would give the drive away.
#[test]
fn a_read_does_not_count_on_a_resync_that_a_coalesce_has_overtaken() {
    let (mut cluster, guest, block) = monday(seven_nodes().in_format_3());
    let [old, partner, behind] = cluster.replicas(block);
    take_snapshot(&mut cluster, block, "first");
    cluster.settle();
    cluster.run_for(cluster.lease() * 2);
    let fetches = cluster.intercept_all(Traffic::ResyncData);
    let backup = cluster.back_up(old);
    let heartbeats = cluster.intercept(Traffic::Heartbeats, &[old], &[partner, behind]);
    cluster.intercept(Traffic::Writes, &[guest.gateway], &[behind]);
    cluster.write(guest, block, "tuesday");
    let source = cluster.disk(block).top;
    cluster.command(Command::Snapshot { disk: block.disk, name: "second".into() });
    cluster.wait_until(|cluster| cluster.disk(block).top != source && cluster.state().is_reconciled(source));
    cluster.stop(old, Ending::PowerLoss);
    // The voters that have heard how far it had come forget that.
    let others = cluster.nodes_but(&[old, partner, behind]);
    cluster.stop_all(&others, Ending::Kill);
    others.into_iter().for_each(|node| cluster.lose_what_was_heard(node));
    cluster.lose(heartbeats);
    cluster.restore(old, backup);
    let notices = cluster.intercept(Traffic::Notices, &[old], &[old]);
    for node in cluster.nodes_but(&[partner, behind]) {
        cluster.launch(node);
    }
    cluster.run_for(cluster.lease() * 3);
    assert!(cluster.state().is_holder(cluster.drive(old), cluster.slot_id(block)));

    let slow = cluster.intercept(Traffic::Io, &[partner], &[guest.gateway]);
    let read = cluster.begin_read(guest, block);
    cluster.run_for(MOMENT);

    assert!(!cluster.has_ended(read) && cluster.copy_on(behind, block) == Some("monday"));
    remove_snapshot(&mut cluster, block, "first");
    cluster.run_for(cluster.lease() * 5);
    assert_eq!(cluster.objects_on(partner), 1, "the alias was not merged");
    for held in [slow, notices, fetches] {
        cluster.release(held);
    }
    assert_eq!(cluster.finish(read), Ok("tuesday"));
}

#[test]
fn a_gateway_cannot_survey_a_sealed_layer() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let target = Target::OwnCopy(take_snapshot(&mut cluster, block, "first"));
    let [node, ..] = cluster.replicas(block);

    let request = RequestBody::ObjectDigests { target, slot: cluster.slot_id(block), from: ObjectIndex(0) };
    assert!(cluster.ask_as(guest.gateway, node, request.clone()).is_refusal());
    assert!(!cluster.ask_as(node, node, request).is_refusal());
}

#[test]
fn a_coalesce_frees_the_old_versions_without_a_request_or_a_new_generation() {
    for with_top in [false, true] {
        let (mut cluster, _, block) = with_a_snapshot_to_remove(seven_nodes(), with_top);
        let work = |cluster: &Cluster| {
            let requests = cluster
                .replicas(block)
                .map(|node| cluster.counters(node).reads + cluster.counters(node).writes);
            (requests, cluster.state().epoch(), cluster.disk(block).generation)
        };
        let (before, data) = (work(&cluster), cluster.intercept_all(Traffic::Data));

        remove_snapshot(&mut cluster, block, "first");
        cluster.wait_until(|cluster| {
            cluster.replicas(block).map(|node| cluster.objects_on(node)) == [BLOCKS; 3]
        });

        assert_eq!((work(&cluster), cluster.has_intercepted(data)), (before, false));
    }
}

#[test]
fn a_drive_with_guests_pauses_between_its_merges() {
    let sim = seven_nodes().tune(|it| (it.replica.merge_gap, it.replica.low_space_bytes) = (MOMENT, 0));
    let (mut cluster, guest, block) = with_a_snapshot_to_remove(sim, false);
    let [node, ..] = cluster.replicas(block);
    remove_snapshot(&mut cluster, block, "first");
    for _ in 0..8 {
        cluster.write(guest, block, "wednesday");
        cluster.run_for(MOMENT);
    }
    assert!((BLOCKS - 8..BLOCKS).contains(&cluster.unmerged_on(node)));
}

#[test]
fn replicas_that_have_merged_unequally_read_alike_and_copy_nothing() {
    for with_top in [false, true] {
        let (mut cluster, guest, block) = with_a_snapshot_to_remove(without_merges(seven_nodes()), with_top);
        let ([merged, second, third], data) =
            (cluster.replicas(block), cluster.intercept_all(Traffic::ResyncData));
        remove_snapshot(&mut cluster, block, "first");
        merge_on(&mut cluster, merged);
        cluster.run_for(minutes(2));

        assert_eq!((cluster.unmerged_on(second), cluster.has_intercepted(data)), (BLOCKS, false));
        for quorum in [[merged, second], [second, third]] {
            assert_eq!(cluster.read_from(&quorum, guest, block), "tuesday");
        }
    }
}

#[test]
fn a_wiped_drive_is_filled_from_replicas_that_have_an_object_only_under_an_alias() {
    let mut cluster = without_merges(seven_nodes()).start();
    let block = cluster.create_disk("web-1");
    let (guest, [wiped, ..]) = (cluster.open(cluster.gateway(1), block), cluster.replicas(block));
    take_snapshot(&mut cluster, block, "empty");
    cluster.write(guest, block, "monday");
    remove_snapshot(&mut cluster, block, "empty");
    cluster.settle();

    cluster.wipe(wiped);
    cluster.start(wiped);
    cluster.wait_until(|cluster| is_verified(cluster, wiped, block));
    assert_eq!(cluster.copy_on(wiped, block), Some("monday"));
}

#[test]
fn a_drive_that_has_missed_many_nights_still_has_the_last_good_copy_of_a_block() {
    let (mut cluster, guest, block) = with_a_snapshot_to_remove(seven_nodes().grace(minutes(1)), true);
    let [out, ..] = cluster.replicas(block);
    cluster.stop(out, Ending::Goodbye);
    cluster.wait_until(|cluster| cluster.member(out).state == MemberState::Out);
    remove_snapshot(&mut cluster, block, "first");
    for _ in 0..10 {
        take_snapshot(&mut cluster, block, "nightly");
        remove_snapshot(&mut cluster, block, "nightly");
        cluster.wait_until(|cluster| !cluster.is_coalescing(block));
    }
    cluster.wait_until(|cluster| !cluster.replicas(block).contains(&out));
    let others = cluster.replicas(block);
    crate::damage::corrupt(&mut cluster, &others, block, |_| {});
    cluster.scrub(others[0]);
    cluster.wait_until(|cluster| cluster.state().lost_blocks().next().is_some());

    cluster.start(out);
    cluster.wait_for_copy(others[0], block, "tuesday");
    assert_eq!(cluster.read(guest, block), "tuesday");
}

/// The drive cannot read the stamps of its orphan write, and so cannot merge them.
#[test]
fn a_fill_takes_an_orphan_write_out_of_an_alias_that_cannot_be_merged() {
    let (mut cluster, old, block) = monday(seven_nodes());
    let [first, _, lucky] = cluster.replicas(block);
    take_snapshot(&mut cluster, block, "first");
    orphan_tuesday(&mut cluster, old, block, &[lucky]);
    let resyncs = cluster.intercept(Traffic::Resyncs, &[lucky], &cluster.nodes());
    cluster.scrub(lucky);
    cluster.await_leaf(lucky, block);
    cluster.stop(lucky, Ending::Goodbye);
    cluster.fail_reads_of_stamp(lucky, block);
    cluster.lose(resyncs);
    let guest = cluster.take_over(cluster.gateway(2), block);
    cluster.wait_until(|cluster| cluster.is_clean(block));
    remove_snapshot(&mut cluster, block, "first");

    cluster.start(lucky);
    cluster.wait_until(|cluster| is_verified(cluster, lucky, block));
    cluster.restore_reads(lucky);
    assert_eq!(cluster.read_from(&[first, lucky], guest, block), "monday");
}

/// The store does not list an object before its first write is durable.
#[test]
fn a_read_waits_for_a_write_that_was_admitted_under_what_has_since_become_an_alias() {
    let (mut cluster, guest, block) = with_a_snapshot_to_remove(without_merges(seven_nodes()), false);
    let [slow, ..] = cluster.replicas(block);
    // The first write after a snapshot waits until the drive has recorded that.
    cluster.write(guest, blocks(block).last().unwrap(), "wednesday");
    cluster.run_for(MOMENT);
    let tuesday = cluster.version_at(slow, block);
    // A new link, or a reader that is not the writer, would be held until the write has ended. And the next heartbeat, which
    // gets the hung drive its stand-ins, must be a whole interval away.
    assert!(!cluster.ask_as(guest.gateway, slow, RequestBody::AwaitHeartbeat { round: 0 }).is_refusal());
    cluster.hang_drive(slow);
    cluster.write(guest, block, "wednesday");
    cluster.run_for(MOMENT / 10);
    remove_snapshot(&mut cluster, block, "second");
    cluster.run_for(MOMENT);

    let target = Target::Disk(cluster.forgery(block, "tuesday").fence);
    let range = paddock_types::BlockRange::new(0, 1);
    let read = RequestBody::Read { target, index: ObjectIndex(0), range, with_data: false, since: None };
    cluster.begin_ask(guest.gateway, slow, cluster.state().epoch(), read);
    cluster.run_for(MOMENT);
    cluster.resume(slow);
    let answer = cluster.answer();
    let paddock_wire::ReplyBody::Blocks(found) = answer else { panic!("the read got {answer:?}") };
    assert!(found.spans[0].version > tuesday);
}
