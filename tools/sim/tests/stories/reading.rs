//! Reads never go back, and never change their mind about the orphan write of a gateway that has died (quorum-read
//! and unclean-disk rules).

use paddock_gateway::IoError;
use paddock_membership::{Command, Event};
use paddock_sim::story::{Ending, Sim, Thread, Traffic};

use crate::{MOMENT, begin_move, monday, orphan_tuesday, seven_nodes};

#[test]
fn a_read_does_not_wait_for_a_replica_that_has_stopped_dead() {
    let (mut cluster, guest, block) = monday(Sim::new());
    for replica in cluster.replicas(block) {
        cluster.pause(replica, Thread::ALL);
        let asked = cluster.age();
        assert_eq!(cluster.read(guest, block), "monday");
        assert!(cluster.age() < asked + MOMENT / 6);
        cluster.resume(replica);
        cluster.run_for(MOMENT);
    }
}

#[test]
fn small_reads_that_come_together_wake_only_two_replicas() {
    let (mut cluster, guest, block) = monday(Sim::new());
    cluster.settle();
    for read in [(); 6].map(|()| cluster.begin_read(guest, block)) {
        assert_eq!(cluster.finish(read), Ok("monday"));
    }
    let mut reads = cluster.replicas(block).map(|replica| cluster.counters(replica).reads);
    reads.sort_unstable();
    assert_eq!(reads, [0, 6, 6]);
}

#[test]
fn a_dead_writers_write_that_was_read_once_stays() {
    let (mut cluster, old, block) = monday(Sim::new());
    let [lucky, first, second] = cluster.replicas(block);
    cluster.intercept_all(Traffic::ConsistencyChecks);
    cluster.intercept_all(Traffic::Resyncs);
    orphan_tuesday(&mut cluster, old, block, &[lucky]);

    let new = cluster.take_over(cluster.gateway(2), block);
    assert_eq!(cluster.read(new, block), "tuesday");
    assert_eq!(cluster.read_from(&[first, second], new, block), "tuesday");
}

#[test]
fn a_dead_writers_write_that_was_missed_once_never_appears() {
    let (mut cluster, old, block) = monday(Sim::new());
    let [lucky, first, second] = cluster.replicas(block);
    cluster.intercept_all(Traffic::ConsistencyChecks);
    cluster.intercept_all(Traffic::Resyncs);
    orphan_tuesday(&mut cluster, old, block, &[lucky]);

    let new = cluster.take_over(cluster.gateway(2), block);
    assert_eq!(cluster.read_from(&[first, second], new, block), "monday");
    assert_eq!(cluster.read_from(&[lucky, first], new, block), "monday");
}

#[test]
fn no_gateway_can_make_a_dead_writers_write_appear_by_calling_a_free_disk_clean() {
    let (mut cluster, old, block) = monday(Sim::new());
    let [lucky, first, second] = cluster.replicas(block);
    cluster.intercept_all(Traffic::ConsistencyChecks);
    cluster.intercept_all(Traffic::Resyncs);
    orphan_tuesday(&mut cluster, old, block, &[lucky]);
    cluster.command(Command::TakeOver { disk: block.disk });
    cluster.wait_until(|cluster| !cluster.is_clean(block));

    let generation = cluster.state().disk(block.disk).unwrap().generation;
    cluster.propose_as(cluster.gateway(2), Event::MarkedClean { disk: block.disk, generation });
    cluster.run_for(MOMENT);

    let new = cluster.open(cluster.gateway(2), block);
    assert_eq!(cluster.read_from(&[first, second], new, block), "monday");
    assert_eq!(cluster.read_from(&[lucky, first], new, block), "monday");
}

/// Any other host would check the disk in any case.
#[test]
fn a_fenced_host_cannot_make_its_write_appear_by_calling_the_disk_clean_before_it_gets_that_back() {
    let (mut cluster, old, block) = monday(Sim::new());
    let [lucky, first, second] = cluster.replicas(block);
    cluster.intercept_all(Traffic::ConsistencyChecks);
    cluster.intercept_all(Traffic::Resyncs);
    let copies = cluster.intercept(Traffic::Io, &[old.gateway], &[first, second]);
    cluster.begin_write(old, block, "tuesday");
    cluster.wait_for_copy(lucky, block, "tuesday");
    cluster.command(Command::TakeOver { disk: block.disk });
    cluster.wait_until(|cluster| !cluster.is_clean(block));

    let generation = cluster.disk(block).generation;
    cluster.propose_as(old.gateway, Event::MarkedClean { disk: block.disk, generation });
    cluster.run_for(MOMENT);
    cluster.stop(old.gateway, Ending::PowerLoss);
    cluster.lose(copies);

    cluster.launch(old.gateway);
    cluster.readmit(old.gateway, block);
    let new = cluster.open(old.gateway, block);
    assert_eq!(cluster.read_from(&[first, second], new, block), "monday");
    assert_eq!(cluster.read_from(&[lucky, first], new, block), "monday");
}

#[test]
fn a_dead_writers_write_cannot_hide_on_an_incoming_replica() {
    let (mut cluster, old, block) = monday(seven_nodes());
    let moving = begin_move(&mut cluster, block);
    moving.await_fill(&mut cluster);
    cluster.intercept_all(Traffic::ConsistencyChecks);
    orphan_tuesday(&mut cluster, old, block, &[moving.incoming_replica]);

    let new = cluster.take_over(cluster.gateway(2), block);
    assert_eq!(cluster.read_from(&cluster.replicas(block), new, block), "monday");
    moving.hand_over(&mut cluster, block);
    assert_eq!(
        cluster.read_from(&[moving.incoming_replica, moving.remaining_replicas[0]], new, block),
        "monday"
    );
}

#[test]
fn what_two_old_replicas_agree_on_is_written_back_to_the_new_ones() {
    let (mut cluster, old, block) = monday(seven_nodes());
    let moving = begin_move(&mut cluster, block);
    moving.await_fill(&mut cluster);
    cluster.intercept_all(Traffic::ConsistencyChecks);
    cluster.intercept_all(Traffic::Resyncs);
    orphan_tuesday(&mut cluster, old, block, &[moving.outgoing_replica, moving.remaining_replicas[0]]);

    let new = cluster.take_over(cluster.gateway(2), block);
    assert_eq!(cluster.read(new, block), "tuesday");
    moving.hand_over(&mut cluster, block);
    assert_eq!(
        cluster.read_from(&[moving.incoming_replica, moving.remaining_replicas[1]], new, block),
        "tuesday"
    );
}

#[test]
fn two_replicas_that_missed_a_handover_cannot_answer_a_fenced_gateway() {
    let (mut cluster, old, block) = monday(seven_nodes());
    let moving = begin_move(&mut cluster, block);
    moving.await_fill(&mut cluster);
    cluster.run_for(MOMENT);
    let (behind, ahead) = (
        [moving.outgoing_replica, moving.remaining_replicas[0]],
        [moving.incoming_replica, moving.remaining_replicas[1]],
    );
    cluster.intercept(Traffic::Events, &cluster.everyone(), &behind);
    cluster.intercept(Traffic::Events, &cluster.nodes_but(&ahead), &[old.gateway]);
    let excerpts = cluster.intercept(Traffic::Events, &ahead, &[old.gateway]);
    let refusals = cluster.intercept(Traffic::Io, &[old.gateway], &ahead);
    moving.hand_over(&mut cluster, block);
    let new = cluster.take_over(cluster.gateway(2), block);
    cluster.write_to(&ahead, new, block, "tuesday");

    let read = cluster.begin_read(old, block);
    assert!(cluster.stalls(read));
    cluster.lose(excerpts);
    cluster.release(refusals);
    assert_eq!(cluster.finish(read), Err(IoError::Fenced));
}

#[test]
fn a_consistency_check_ends_only_when_no_replica_can_still_take_a_dead_writers_write() {
    let (mut cluster, old, block) = monday(seven_nodes());
    let [behind, first, second] = cluster.replicas(block);
    cluster.intercept_all(Traffic::Resyncs);
    let late = cluster.intercept(Traffic::Writes, &[old.gateway], &[behind]);
    cluster.intercept(Traffic::Everything, &[old.gateway], &cluster.nodes_but(&[behind]));
    cluster.begin_write(old, block, "tuesday");
    let entries = cluster.intercept(Traffic::Events, &cluster.everyone(), &[behind]);

    let new = cluster.take_over(cluster.gateway(2), block);
    cluster.run_for(MOMENT);
    cluster.release(late);
    cluster.wait_for_copy(behind, block, "tuesday");
    cluster.release(entries);
    let seen = cluster.read_from(&[first, second], new, block);
    cluster.wait_until(|cluster| cluster.is_clean(block));
    assert_eq!(cluster.read_from(&[behind, first], new, block), seen);
}

#[test]
fn a_dead_writers_write_that_is_corrupted_takes_no_good_copy_with_it() {
    let (mut cluster, old, block) = monday(Sim::new());
    let [lucky, first, second] = cluster.replicas(block);
    let resyncs = cluster.intercept_all(Traffic::Resyncs);
    orphan_tuesday(&mut cluster, old, block, &[lucky]);
    cluster.corrupt_block(lucky, block);
    cluster.lose(resyncs);
    cluster.run_for(crate::minutes(1));
    assert_eq!([first, second].map(|node| cluster.copy_on(node, block)), [Some("monday"); 2]);

    let new = cluster.take_over(cluster.gateway(2), block);
    cluster.settle();
    assert_eq!(cluster.read(new, block), "monday");
}

#[test]
fn a_read_waits_for_the_write_that_is_in_progress_on_its_block() {
    let (mut cluster, old, block) = monday(Sim::new());
    let [first, second, _] = cluster.replicas(block);
    cluster.intercept_all(Traffic::ConsistencyChecks);
    cluster.stop(old.gateway, Ending::Kill);
    let new = cluster.take_over(cluster.gateway(2), block);

    // A read that hears two replicas rewrites what it found, which must not undo the write.
    cluster.intercept(Traffic::Io, &[new.gateway], &cluster.nodes_but(&[first, second]));
    let writes = cluster.intercept_all(Traffic::Writes);
    let write = cluster.begin_write(new, block, "tuesday");
    let read = cluster.begin_read(new, block);
    cluster.run_for(MOMENT / 3);
    cluster.release(writes);
    assert_eq!([write, read].map(|operation| cluster.finish(operation)), [Ok(""), Ok("tuesday")]);
    assert_eq!(cluster.read(new, block), "tuesday");
}

#[test]
fn a_read_does_not_wait_for_a_replica_that_named_a_newer_stamp_and_fell_silent() {
    for lucky in 0..3 {
        let (mut cluster, old, block) = monday(Sim::new());
        let lucky = cluster.replicas(block)[lucky];
        cluster.intercept_all(Traffic::ConsistencyChecks);
        cluster.intercept_all(Traffic::Resyncs);
        orphan_tuesday(&mut cluster, old, block, &[lucky]);
        let new = cluster.take_over(cluster.gateway(2), block);

        let answers = cluster.intercept(Traffic::Io, &[lucky], &[new.gateway]);
        let others = cluster.intercept(Traffic::Io, &cluster.nodes_but(&[lucky]), &[new.gateway]);
        let read = cluster.begin_read(new, block);
        cluster.wait_until(|cluster| cluster.has_intercepted(answers));
        cluster.pause(lucky, &[Thread::Data]);
        cluster.release(answers);
        cluster.run_for(MOMENT / 100);
        cluster.release(others);
        assert!(!cluster.stalls(read));
    }
}
