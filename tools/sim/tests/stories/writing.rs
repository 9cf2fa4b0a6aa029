//! The epoch check, and what it takes to acknowledge a write (fencing, quorum-write and write-barrier rules).

use paddock_gateway::{IoError, OpenError};
use paddock_sim::story::{Cluster, Ending, Sim, Thread, Traffic};
use paddock_wire::Refusal;

use crate::{MOMENT, begin_move, minutes, monday, seven_nodes};

#[test]
fn a_request_of_an_older_epoch_is_refused_with_the_events_that_it_lacks() {
    let (mut cluster, _, block) = monday(Sim::new());
    let ([outgoing_replica, asked, _], epoch) = (cluster.replicas(block), cluster.state().epoch());
    cluster.stop(outgoing_replica, Ending::Goodbye);
    cluster.run_for(MOMENT);

    assert!(matches!(cluster.read_at(asked, block, epoch), Err(Refusal::Stale(_))));
    assert_eq!(cluster.counters(asked).stale_epoch_refusals, 1);
    assert_eq!(cluster.read_at(asked, block, cluster.state().epoch()), Ok("monday"));
}

#[test]
fn a_write_that_reaches_one_replica_waits_for_a_second() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [first, second, _] = cluster.replicas(block);
    cluster.stop(first, Ending::PowerLoss);
    cluster.stop(second, Ending::PowerLoss);
    let write = cluster.begin_write(guest, block, "tuesday");
    cluster.run_for(minutes(1));
    assert!(!cluster.has_ended(write));

    cluster.start(second);
    assert_eq!(cluster.finish(write), Ok(""));
}

#[test]
fn a_second_writer_is_refused_and_a_fenced_one_never_writes_again() {
    let (mut cluster, old, block) = monday(Sim::new());
    assert!(matches!(cluster.try_open(cluster.gateway(2), block), Err(OpenError::InUse { .. })));

    cluster.pause(old.gateway, Thread::ALL);
    let new = cluster.take_over(cluster.gateway(2), block);
    cluster.write(new, block, "tuesday");
    let late = cluster.begin_write(old, block, "wednesday");
    cluster.resume(old.gateway);
    assert_eq!(cluster.finish(late), Err(IoError::Fenced));
    assert_eq!(cluster.read(new, block), "tuesday");
}

#[test]
fn a_replica_serves_a_new_generation_only_once_it_refuses_the_old_one() {
    let (mut cluster, old, block) = monday(seven_nodes());
    let [first, second, _] = cluster.replicas(block);
    cluster.intercept_all(Traffic::ConsistencyChecks);
    let entries = cluster.intercept(Traffic::Events, &cluster.everyone(), &[first, second, old.gateway]);
    cluster.intercept(Traffic::Io, &[old.gateway], &cluster.nodes_but(&[first, second]));
    let new = cluster.take_over(cluster.gateway(2), block);

    let read = cluster.begin_read(new, block);
    cluster.run_for(MOMENT);
    cluster.write(old, block, "tuesday");
    cluster.release(entries);
    assert_eq!(cluster.finish(read), Ok("tuesday"));
}

#[test]
fn answers_under_different_epochs_are_no_quorum() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [early, late, _] = cluster.replicas(block);
    cluster.intercept_all(Traffic::Resyncs);
    let rest = cluster.intercept(Traffic::Io, &[guest.gateway], &cluster.nodes_but(&[early]));
    let write = cluster.begin_write(guest, block, "tuesday");
    cluster.wait_for_copy(early, block, "tuesday");
    cluster.run_for(MOMENT);

    // The replica that has answered loses the write, and an epoch says so.
    cluster.intercept(Traffic::Io, &[guest.gateway], &cluster.nodes_but(&[late]));
    cluster.wipe(early);
    cluster.start(early);
    cluster.lose(rest);
    cluster.wait_for_copy(late, block, "tuesday");
    assert!(cluster.stalls(write));
}

#[test]
fn a_replica_answers_a_new_generation_only_after_the_old_ones_writes_are_durable() {
    let (mut cluster, old, block) = monday(Sim::new());
    let [slow, quick, _] = cluster.replicas(block);
    cluster.intercept_all(Traffic::ConsistencyChecks);
    cluster.intercept(Traffic::Io, &[old.gateway], &cluster.nodes_but(&[slow]));
    cluster.hang_drive(slow);
    cluster.begin_write(old, block, "tuesday");
    cluster.run_for(MOMENT / 100);
    let new = cluster.take_over(cluster.gateway(2), block);

    let read = cluster.begin_read(new, block);
    cluster.run_for(MOMENT);
    cluster.resume(slow);
    let first = cluster.finish(read).unwrap();
    cluster.run_for(MOMENT);
    assert_eq!(cluster.read_from(&[slow, quick], new, block), first);
}

/// A node whose drive hangs sends no heartbeat, and so answers no new gateway at all. This drive is only slow, and gets
/// the write just before its node hears of the take-over.
#[test]
fn a_read_of_a_new_generation_does_not_overtake_a_write_that_a_slow_drive_has_yet_to_store() {
    // A gateway that does not wait for the slow drive restamps the block, which would hide an overtaken write.
    for is_patient in [false, true] {
        let (mut cluster, old, block) = monday(seven_nodes().drive_delay(MOMENT / 30).tune(|it| {
            if is_patient {
                it.gateway.hedge_min = it.gateway.hedge_max
            }
        }));
        let [slow, quick, _] = cluster.replicas(block);
        cluster.intercept_all(Traffic::ConsistencyChecks);
        cluster.intercept(Traffic::Io, &[old.gateway], &cluster.nodes_but(&[slow]));
        let write = cluster.intercept(Traffic::Io, &[old.gateway], &[slow]);
        let entries = cluster.intercept(Traffic::Events, &cluster.everyone(), &[slow]);
        cluster.begin_write(old, block, "tuesday");
        cluster.wait_until(|cluster| cluster.has_intercepted(write));
        let new = cluster.take_over(cluster.gateway(2), block);
        let answer = cluster.intercept(Traffic::Io, &[slow], &[old.gateway]);
        cluster.release(write);
        cluster.run_for(MOMENT / 1000);
        assert!(!cluster.has_intercepted(answer), "the write is over already");
        cluster.release(entries);

        let first = cluster.read(new, block);
        cluster.run_for(MOMENT);
        assert_eq!(cluster.read_from(&[slow, quick], new, block), first);
    }
}

#[test]
fn a_write_during_a_move_waits_for_two_of_the_new_replicas_too() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let moving = begin_move(&mut cluster, block);
    moving.await_fill(&mut cluster);
    cluster.intercept_all(Traffic::Resyncs);

    let rest = cluster.intercept(
        Traffic::Io,
        &[guest.gateway],
        &[moving.remaining_replicas[1], moving.incoming_replica],
    );
    let write = cluster.begin_write(guest, block, "tuesday");
    assert!(cluster.stalls(write));
    cluster.release(rest);
    assert_eq!(cluster.finish(write), Ok(""));
    moving.hand_over(&mut cluster, block);
}

#[test]
fn a_write_is_acknowledged_only_once_it_is_durable() {
    let (mut cluster, guest, block) = monday(Sim::new());
    let replicas = cluster.replicas(block);
    for replica in replicas {
        cluster.hang_drive(replica);
    }
    let write = cluster.begin_write(guest, block, "tuesday");
    assert!(cluster.stalls(write));

    for replica in replicas {
        cluster.resume(replica);
    }
    assert_eq!(cluster.finish(write), Ok(""));
    for host in cluster.everyone() {
        cluster.stop(host, Ending::PowerLoss);
    }
    for host in cluster.everyone() {
        cluster.launch(host);
    }
    let guest = cluster.take_over(cluster.gateway(2), block);
    assert_eq!(cluster.read(guest, block), "tuesday");
}

#[test]
fn half_an_overwrite_of_an_object_outlasts_a_checkpoint_and_the_power_of_every_replica() {
    let mut cluster = Sim::new().tiny_stores().start();
    let block = cluster.create_disk_of("web-1", 8 << 20);
    let guest = cluster.open(cluster.gateway(1), block);
    let write = |cluster: &mut Cluster, first, blocks, word| {
        let write = cluster.begin_long_write(guest, block.plus(first), blocks, word);
        assert_eq!(cluster.finish(write), Ok(""));
    };
    write(&mut cluster, 0, 1024, "tuesday");
    write(&mut cluster, 0, 1024, "wednesday");
    write(&mut cluster, 0, 256, "thursday");
    for elsewhere in 1024..1040 {
        write(&mut cluster, elsewhere, 1, "a checkpoint's worth");
    }
    cluster.run_for(MOMENT);

    let replicas = cluster.replicas(block);
    cluster.stop_all(&replicas, Ending::PowerLoss);
    for replica in replicas {
        cluster.launch(replica);
    }
    assert_eq!([255, 256].map(|at| cluster.read(guest, block.plus(at))), ["thursday", "wednesday"]);
}

#[test]
fn partial_writes_that_wait_for_one_block_are_stored_together_but_pass_no_read() {
    let (mut cluster, guest, first) = monday(Sim::new().half_blocks());
    let (second, node) = (first.plus(1), cluster.replicas(first)[0]);
    cluster.run_for(MOMENT);
    let writes_before = cluster.counters(node).writes;

    let requests = [
        cluster.begin_write(guest, second, "tuesday"),
        cluster.begin_write(guest, first, "wednesday"),
        cluster.begin_write(guest, first, "thursday"),
        cluster.begin_read(guest, second),
        cluster.begin_write(guest, second, "friday"),
    ];

    assert_eq!(requests.map(|it| cluster.finish(it).unwrap()), ["", "", "", "tuesday", ""]);
    cluster.run_for(MOMENT);
    assert_eq!(cluster.counters(node).writes - writes_before, 3);
    assert_eq!([first, second].map(|half| cluster.read(guest, half)), ["thursday", "friday"]);
}

#[test]
fn a_write_to_parts_of_two_blocks_is_stored_at_once_and_keeps_the_rest_of_both() {
    let (mut cluster, guest, first) = monday(Sim::new().half_blocks());
    let node = cluster.replicas(first)[0];
    cluster.write(guest, first.plus(5), "tuesday");
    cluster.run_for(MOMENT);
    let writes_before = cluster.counters(node).writes;

    for (half, word) in [(3, "wednesday"), (1, "thursday")] {
        let write = cluster.begin_long_write(guest, first.plus(half), 2, word);
        cluster.finish(write).unwrap();
    }

    cluster.run_for(MOMENT);
    assert_eq!(cluster.counters(node).writes - writes_before, 2);
    assert_eq!(
        [0, 1, 2, 3, 4, 5].map(|half| cluster.read(guest, first.plus(half))),
        ["monday", "thursday", "thursday", "wednesday", "wednesday", "tuesday"]
    );
}

#[test]
fn partial_writes_that_are_stored_together_and_leave_part_of_their_block_all_take_effect() {
    let (mut cluster, guest, first) = monday(Sim::new().quarter_blocks());
    let node = cluster.replicas(first)[0];
    cluster.run_for(MOMENT);
    let writes_before = cluster.counters(node).writes;

    let writes =
        [(1, "tuesday"), (2, "wednesday")].map(|(at, word)| cluster.begin_write(guest, first.plus(at), word));

    assert_eq!(writes.map(|it| cluster.finish(it)), [Ok(""); 2]);
    cluster.run_for(MOMENT);
    assert_eq!(cluster.counters(node).writes - writes_before, 1);
    assert_eq!(
        [0, 1, 2, 3].map(|at| cluster.read(guest, first.plus(at))),
        ["monday", "tuesday", "wednesday", ""]
    );
}
