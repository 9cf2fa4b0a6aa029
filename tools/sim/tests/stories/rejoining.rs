//! A node that comes back catches up first, and is trusted only with what it still has (catch-up, rejoin and
//! no-silent-loss rules).

use paddock_gateway::IoError;
use paddock_membership::MemberState;
use paddock_sim::story::{Block, Cluster, Ending, HostId, Sim, Thread, Traffic};
use paddock_types::{OBJECT_BLOCKS, OBJECT_BYTES};
use paddock_wire::Refusal;

use crate::{MOMENT, begin_move, minutes, monday, orphan_tuesday, seven_nodes};

fn holds_seat(cluster: &Cluster, node: HostId, block: Block) -> bool {
    cluster.state().is_holder(cluster.drive(node), cluster.slot_id(block))
}

#[test]
fn a_rebooted_node_never_serves_what_it_slept_through() {
    let (mut cluster, guest, block) = monday(Sim::new().nodes(6).zones(3).grace(minutes(10)));
    let [sleeper, ..] = cluster.replicas(block);
    cluster.stop(sleeper, Ending::PowerLoss);
    cluster.write(guest, block, "tuesday");
    cluster.run_for(minutes(4));

    // Catch-up is held back so that the read arrives while the stale copy is still there.
    let catch_up = cluster.intercept_all(Traffic::Resyncs);
    cluster.start(sleeper);
    assert_eq!(cluster.read_at(sleeper, block, cluster.state().epoch()), Err(Refusal::NotReady));

    cluster.release(catch_up);
    cluster.settle();
    assert_eq!(cluster.read_at(sleeper, block, cluster.state().epoch()), Ok("tuesday"));
    assert!(cluster.nodes().iter().all(|&node| cluster.counters(node).resync_received_bytes.moves == 0));
}

#[test]
fn a_node_that_has_kept_its_seat_through_a_reboot_answers_no_read_before_it_has_caught_up() {
    let (mut cluster, guest, block) = monday(Sim::new());
    let [sleeper, ..] = cluster.replicas(block);
    let resyncs = cluster.intercept_all(Traffic::Resyncs);
    cluster.stop(sleeper, Ending::Goodbye);
    cluster.write(guest, block, "tuesday");

    cluster.start(sleeper);
    cluster.wait_until(|cluster| cluster.drive_record(sleeper).is_boot_logged());
    assert!(holds_seat(&cluster, sleeper, block));
    assert_eq!(cluster.read_at(sleeper, block, cluster.state().epoch()), Err(Refusal::NotReady));

    cluster.release(resyncs);
    cluster.settle();
    assert_eq!(cluster.read_at(sleeper, block, cluster.state().epoch()), Ok("tuesday"));
}

#[test]
fn a_rejoining_node_does_not_wait_for_a_replica_that_hangs_unreported() {
    let (mut cluster, guest, block) = monday(Sim::new());
    let [sleeper, hung, _] = cluster.replicas(block);
    cluster.stop(sleeper, Ending::Goodbye);
    cluster.write(guest, block, "tuesday");
    cluster.pause(hung, &[Thread::Data]);

    cluster.start(sleeper);
    let read = cluster.begin_read(guest, block);
    assert!(!cluster.stalls(read));
    assert_eq!(cluster.finish(read), Ok("tuesday"));
}

#[test]
fn a_node_that_stays_away_past_grace_is_replaced_and_another_can_then_be_lost() {
    let (mut cluster, guest, block) = monday(seven_nodes().grace(minutes(1)));
    let [lost, next, _] = cluster.replicas(block);
    cluster.stop(lost, Ending::PowerLoss);
    assert!(!cluster.comes_within(minutes(1), |cluster| cluster.incoming_replica(block).is_some()));
    cluster.wait_until(|cluster| !cluster.replicas(block).contains(&lost));

    cluster.stop(next, Ending::PowerLoss);
    assert_eq!(cluster.read(guest, block), "monday");
}

#[test]
fn a_drive_rollback_is_noticed_even_if_the_node_is_back_before_anyone_misses_it() {
    let (mut cluster, guest, block) = monday(Sim::new().nodes(9));
    let victim = cluster.replicas(block)[0];
    let backup = cluster.back_up(victim);
    cluster.write(guest, block, "tuesday");
    cluster.run_for(cluster.lease() / 2);

    cluster.intercept_all(Traffic::Resyncs);
    cluster.restore(victim, backup);
    cluster.start(victim);
    assert!(!holds_seat(&cluster, victim, block));
}

#[test]
fn a_wiped_node_regains_no_seat_for_having_restarted_again() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [wiped, other, behind] = cluster.replicas(block);
    let resyncs = cluster.intercept_all(Traffic::Resyncs);
    cluster.write_to(&[wiped, other], guest, block, "tuesday");
    cluster.wipe(wiped);
    cluster.start(wiped);
    cluster.stop(wiped, Ending::Kill);
    cluster.stop(other, Ending::Kill);
    cluster.lose(resyncs);
    cluster.start(wiped);

    // The only copy of "tuesday" is away, and the other two must not agree on "monday".
    let read = cluster.begin_read(guest, block);
    assert!(cluster.stalls(read));
    assert_eq!(cluster.copy_on(behind, block), Some("monday"));
    cluster.start(other);
    assert_eq!(cluster.finish(read), Ok("tuesday"));
}

#[test]
fn a_discard_waits_while_only_one_seat_is_held() {
    let (mut cluster, guest, block) = monday(seven_nodes().without_spares());
    let [_, away, wiped] = cluster.replicas(block);
    cluster.stop(away, Ending::Goodbye);
    cluster.wait_until(|cluster| !holds_seat(cluster, away, block));
    let fill = cluster.intercept_all(Traffic::ResyncReports);
    let slow = cluster.intercept(Traffic::Writes, &[guest.gateway], &[wiped]);
    let discard = cluster.begin_zero(guest, block);
    cluster.wait_until(|cluster| cluster.has_intercepted(slow));
    cluster.wipe(wiped);
    cluster.lose(slow);
    cluster.start(wiped);
    let write = cluster.begin_write(guest, block.plus(1), "tuesday");
    assert!(cluster.stalls(discard) && cluster.stalls(write));

    cluster.release(fill);
    assert_eq!([discard, write].map(|it| cluster.finish(it)), [Ok(""); 2]);
}

#[test]
fn a_node_that_went_out_is_still_checked_when_it_rejoins() {
    let (mut cluster, _, block) = monday(Sim::new().grace(minutes(1)));
    let [wiped, ..] = cluster.replicas(block);
    cluster.wipe(wiped);
    cluster.wait_until(|cluster| cluster.member(wiped).state == MemberState::Out);

    cluster.intercept_all(Traffic::Resyncs);
    cluster.start(wiped);
    assert!(!holds_seat(&cluster, wiped, block));
}

#[test]
fn an_incoming_replica_is_no_source_for_a_wiped_replica() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [outgoing_replica, wiped, _] = cluster.replicas(block);
    cluster.intercept(Traffic::Resyncs, &[outgoing_replica], &cluster.everyone());
    let resyncs = cluster.intercept_all(Traffic::Resyncs);
    cluster.write_to(&[outgoing_replica, wiped], guest, block, "tuesday");
    let moving = begin_move(&mut cluster, block);
    cluster.wipe(wiped);
    cluster.lose(resyncs);
    cluster.lose(moving.handover);
    cluster.intercept(Traffic::Notices, &[moving.incoming_replica], &[]);

    cluster.start(wiped);
    cluster.run_for(cluster.lease());
    cluster.audit();
    assert!(!holds_seat(&cluster, wiped, block));
}

#[test]
fn a_loss_of_stamps_makes_an_epoch_so_that_earlier_answers_do_not_count() {
    let mut cluster = Sim::new().tiny_stores().start();
    let block = cluster.create_disk_of("web-1", 64 * OBJECT_BYTES);
    let guest = cluster.open(cluster.gateway(1), block);
    let [corrupted, late, _] = cluster.replicas(block);
    // Until it has heard that they have space, a gateway sends its replicas no data.
    cluster.write(guest, block, "monday");
    cluster.settle();
    let resyncs = cluster.intercept_all(Traffic::Resyncs);
    let rest = cluster.intercept(Traffic::Io, &[guest.gateway], &cluster.nodes_but(&[corrupted]));
    let write = cluster.begin_write(guest, block, "tuesday");
    // Other writes push the stamp into a leaf, and that out of the cache.
    for object in 1..64 {
        cluster.begin_write(guest, block.plus(object * u64::from(OBJECT_BLOCKS)), "filler");
    }
    cluster.run_for(MOMENT);
    cluster.scrub(corrupted);
    cluster.run_for(MOMENT);

    cluster.intercept(Traffic::Writes, &[guest.gateway], &cluster.nodes_but(&[late]));
    cluster.corrupt_stamps(corrupted, block);
    cluster.scrub(corrupted);
    cluster.run_for(MOMENT);
    cluster.lose(resyncs);
    cluster.run_for(cluster.lease());
    cluster.audit();
    cluster.lose(rest);
    cluster.wait_for_copy(late, block, "tuesday");
    assert!(cluster.stalls(write));
}

#[test]
fn a_slot_that_lost_two_copies_stalls_until_the_operator_accepts_the_loss() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [first, second, _] = cluster.replicas(block);
    let resyncs = cluster.intercept_all(Traffic::Resyncs);
    cluster.write_to(&[first, second], guest, block, "tuesday");
    for node in [first, second] {
        cluster.wipe(node);
        cluster.start(node);
    }
    cluster.lose(resyncs);
    let read = cluster.begin_read(guest, block);
    cluster.run_for(minutes(1));
    assert!(!cluster.has_ended(read));
    assert_eq!(cluster.state().lost_slots(), [cluster.slot_id(block)]);
    assert_eq!(cluster.member(first).state, MemberState::Up);

    cluster.accept_loss();
    assert_eq!(cluster.finish(read), Err(IoError::Fenced));
    let guest = cluster.open(cluster.gateway(2), block);
    assert_eq!(cluster.read(guest, block), "monday");
    cluster.settle();
}

#[test]
fn a_drive_that_is_put_back_after_a_consistency_check_on_its_replacement_brings_no_dead_writers_write_with_it()
 {
    let (mut cluster, old, block) = monday(Sim::new());
    let [replica, ..] = cluster.replicas(block);
    orphan_tuesday(&mut cluster, old, block, &[replica]);
    let first_disk = cluster.back_up(replica);
    cluster.wipe(replica);
    cluster.start(replica);
    cluster.settle();
    let new = cluster.take_over(cluster.gateway(2), block);
    cluster.wait_until(|cluster| cluster.is_clean(block));
    assert_eq!(cluster.read(new, block), "monday");

    cluster.restore(replica, first_disk);
    cluster.start(replica);
    cluster.settle();
    assert_eq!(cluster.read(new, block), "monday");
}

#[test]
fn drives_that_are_put_back_keep_their_data_where_no_two_others_can_replace_it() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [first, second, behind] = cluster.replicas(block);
    let resyncs = cluster.intercept_all(Traffic::Resyncs);
    cluster.write_to(&[first, second], guest, block, "tuesday");
    let disks = [first, second].map(|node| (node, cluster.back_up(node)));
    for node in [first, second] {
        cluster.wipe(node);
        cluster.start(node);
    }
    cluster.run_for(cluster.lease() * 5);
    assert_eq!(cluster.copy_on(behind, block), Some("monday"));

    for (node, disk) in disks {
        cluster.restore(node, disk);
        cluster.start(node);
    }
    cluster.lose(resyncs);
    cluster.settle();
    assert_eq!(cluster.copy_on(behind, block), Some("tuesday"));
}

#[test]
fn a_new_node_whose_formatting_was_interrupted_keeps_its_seats_when_it_restarts_before_its_first_commit() {
    let mut cluster = Sim::new().nodes(3).start();
    let new = cluster.add_node();
    cluster.interrupt_formatting(new);
    cluster.launch(new);
    cluster.wait_until(|cluster| cluster.state().member(cluster.id(new)).is_some());
    cluster.stop(new, Ending::PowerLoss);
    cluster.create_disk_of("web-1", 1 << 30);
    assert!(cluster.state().slots_of(cluster.drive(new)).next().is_some());

    cluster.launch(new);
    cluster.wait_until(|cluster| cluster.member(new).state == MemberState::CatchingUp);
    assert!(!cluster.state().has_lost_data_on(cluster.drive(new)));
    cluster.settle();
}
