//! A coalesce deletes its source step by step, and loses nothing by that (pruning rule).

use paddock_membership::{Command, Intent};
use paddock_sim::story::{Block, Cluster, Ending, Guest, HostId, Traffic};
use paddock_types::{BlockRange, OBJECT_BLOCKS, ObjectIndex};
use paddock_wire::{FencingToken, RequestBody};

use crate::layers::{finish_transfers, hold_transfers, remove_snapshot, take_snapshot};
use crate::{MOMENT, minutes, monday, set_intent, seven_nodes};

/// Each is one step of the coalesce.
const BLOCKS: u64 = 12;

fn blocks(first: Block) -> impl Iterator<Item = Block> {
    (0..BLOCKS).map(move |step| first.plus(step * u64::from(OBJECT_BLOCKS) / BLOCKS))
}

/// "first" says "monday", and the disk "tuesday". Unless the layer is to be reopened, so does "second".
fn with_a_snapshot_to_remove(is_reopened: bool) -> (Cluster, Guest, Block) {
    let (mut cluster, guest, block) = monday(seven_nodes());
    for (word, name) in [("monday", Some("first")), ("tuesday", (!is_reopened).then_some("second"))] {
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

/// Lets the coalesce's requests through, a few times over, and then holds them up while the fault happens.
fn interrupt_a_coalesce(fault: impl Fn(&mut Cluster, Block, HostId, &mut dyn FnMut(&mut Cluster))) {
    for (is_reopened, flights) in [(false, 4), (false, 5), (false, 6), (false, 8), (true, 9), (true, 12)] {
        for victim in 0..3 {
            let (mut cluster, guest, block) = with_a_snapshot_to_remove(is_reopened);
            let (victim, mut held) = (cluster.replicas(block)[victim], hold_transfers(&mut cluster));
            remove_snapshot(&mut cluster, block, "first");
            fault(&mut cluster, block, victim, &mut |cluster| {
                for _ in 0..2 * flights {
                    cluster.wait_until(|cluster| cluster.has_intercepted(held));
                    cluster.release(held);
                    held = hold_transfers(cluster);
                }
                assert!(cluster.disk(block).history.is_coalescing());
            });
            cluster.lose(held);

            for block in blocks(block) {
                assert_eq!(cluster.read(guest, block), "tuesday");
            }
            finish_transfers(&mut cluster);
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
fn a_drive_from_before_a_coalesce_or_an_empty_one_loses_nothing_that_was_pruned() {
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
        let writes = cluster.intercept(Traffic::Writes, &cluster.nodes(), &[victim]);
        coalesce(cluster);
        set_intent(cluster, victim, Intent::Drain);
        cluster.run_for(cluster.lease());
        cluster.lose(writes);
    });
}

#[test]
fn a_clone_that_is_flattened_in_the_middle_of_its_base_s_coalesce_has_what_was_pruned() {
    let (mut cluster, _, block) = with_a_snapshot_to_remove(false);
    let clone = cluster.clone_disk(block, "second", "web-2");
    let ends = cluster.intercept_all(Traffic::Notices);
    remove_snapshot(&mut cluster, block, "first");
    cluster.command(Command::Flatten { disk: clone.disk });
    cluster.run_for(MOMENT);
    cluster.release(ends);

    finish_transfers(&mut cluster);
    let reader = cluster.open(cluster.gateway(2), clone);
    assert_eq!(cluster.read(reader, clone), "tuesday");
}

/// Only `old` and `partner` acknowledge "tuesday". It is sealed, and the drive of `old` then loses it unnoticed. The
/// resync of `old` finds nothing new in the coalesce's destination, and comes to the source after the pruning.
#[test]
fn a_read_does_not_count_on_a_resync_that_a_coalesce_has_overtaken() {
    let (mut cluster, guest, block) = monday(seven_nodes());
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

    let coalesce = hold_transfers(&mut cluster);
    remove_snapshot(&mut cluster, block, "first");
    cluster.run_for(MOMENT);
    let slow = cluster.intercept(Traffic::Io, &[partner], &[guest.gateway]);
    let read = cluster.begin_read(guest, block);
    cluster.run_for(MOMENT);

    let end = cluster.intercept(Traffic::Events, &[partner, behind], &cluster.nodes());
    let copies = cluster.intercept(Traffic::Writes, &cluster.nodes(), &[old]);
    assert!(!cluster.has_ended(read) && cluster.copy_on(behind, block) == Some("monday"));
    cluster.release(coalesce);
    cluster.run_for(cluster.lease() * 5);
    assert!(cluster.disk(block).history.is_coalescing());
    assert_eq!(cluster.objects_on(partner), 1, "the source was not pruned");
    for held in [slow, end, copies, notices, fetches] {
        cluster.release(held);
    }
    assert_eq!(cluster.finish(read), Ok("tuesday"));
}

#[test]
fn a_step_that_an_epoch_interrupts_between_its_copy_and_its_pruning_prunes_nothing() {
    let (mut cluster, guest, block) = monday(seven_nodes().tune(|it| it.replica.reclaim_delay = minutes(1)));
    take_snapshot(&mut cluster, block, "first");
    cluster.write(guest, block, "tuesday");
    take_snapshot(&mut cluster, block, "second");
    cluster.settle();
    let replicas = cluster.replicas(block);
    let copies = cluster.intercept(Traffic::Writes, &cluster.nodes(), &cluster.nodes());
    remove_snapshot(&mut cluster, block, "first");
    cluster.wait_until(|cluster| cluster.intercepted(copies) >= replicas.len());
    cluster.release(copies);
    let acknowledgements = hold_transfers(&mut cluster);
    cluster.wait_until(|cluster| cluster.intercepted(acknowledgements) >= replicas.len());
    cluster.release(acknowledgements);
    let prunings = hold_transfers(&mut cluster);
    cluster.wait_until(|cluster| cluster.intercepted(prunings) >= replicas.len());

    let (epoch, bystander) = (cluster.state().epoch(), cluster.nodes_but(&replicas)[0]);
    cluster.stop(bystander, Ending::Goodbye);
    cluster.wait_until(|cluster| cluster.state().epoch() > epoch);
    cluster.lose(prunings);
    cluster.wait_until(|cluster| !cluster.disk(block).history.is_coalescing());
    assert_eq!(replicas.map(|node| cluster.objects_on(node)), [2; 3], "the source was pruned");
    assert_eq!(cluster.read(guest, block), "tuesday");
}

#[test]
fn a_gateway_can_neither_prune_nor_survey_a_sealed_layer() {
    let (mut cluster, guest, block) = with_a_snapshot_to_remove(false);
    hold_transfers(&mut cluster);
    remove_snapshot(&mut cluster, block, "first");
    cluster.run_for(MOMENT);
    let ([node, ..], transfer) = (cluster.replicas(block), cluster.disk(block).history.transfer.unwrap());
    let token = FencingToken { disk: block.disk, generation: transfer.generation() };
    let (index, range, slot) = (ObjectIndex(0), BlockRange::new(0, 1), cluster.slot_id(block));

    for request in [
        RequestBody::Prune { token, index, range, into: transfer.into },
        RequestBody::ObjectDigests {
            target: paddock_wire::Target::OwnCopy(transfer.into),
            slot,
            from: index,
        },
    ] {
        assert!(cluster.ask_as(guest.gateway, node, request.clone()).is_refusal());
        assert!(!cluster.ask_as(node, node, request).is_refusal());
    }
}
