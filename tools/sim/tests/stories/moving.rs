//! A slot changes hands only when the incoming replica has all that it must (joint-quorum rule).

use std::time::Duration;

use paddock_membership::{Command, Intent, MemberState};
use paddock_sim::story::{Cluster, Ending, Sim, Traffic};

use crate::levelling::await_levelling;
use crate::{MOMENT, begin_move, minutes, monday, orphan_tuesday, set_intent, seven_nodes};

#[test]
fn an_incoming_replica_needs_two_sources() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [outgoing_replica, remaining_replica, behind] = cluster.replicas(block);
    let resyncs =
        cluster.intercept(Traffic::Resyncs, &[outgoing_replica, remaining_replica], &cluster.everyone());
    cluster.write_to(&[outgoing_replica, remaining_replica], guest, block, "tuesday");
    let moving = begin_move(&mut cluster, block);
    cluster.release(moving.handover);
    cluster.run_for(cluster.lease());
    cluster.audit();
    assert_eq!(cluster.replicas(block), [outgoing_replica, remaining_replica, behind]);

    cluster.release(resyncs);
    cluster.settle();
    assert_eq!(cluster.copy_on(moving.incoming_replica, block), Some("tuesday"));
}

#[test]
fn a_late_notice_of_a_move_that_was_called_off_does_not_count_for_the_next() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let first = begin_move(&mut cluster, block);
    first.await_fill(&mut cluster);
    set_intent(&mut cluster, first.outgoing_replica, Intent::Serve);
    cluster.wait_until(|cluster| cluster.incoming_replica(block).is_none());
    cluster.intercept_all(Traffic::Resyncs);
    cluster.write_to(&[first.outgoing_replica, first.remaining_replicas[0]], guest, block, "tuesday");

    set_intent(&mut cluster, first.outgoing_replica, Intent::Drain);
    cluster.wait_until(|cluster| cluster.incoming_replica(block) == Some(first.incoming_replica));
    let second = cluster.slot(block).moving;
    cluster.release(first.handover);
    cluster.run_for(cluster.lease());
    cluster.audit();
    assert_eq!(cluster.slot(block).moving, second, "the notice has ended a pass");
    assert!(cluster.replicas(block).contains(&first.outgoing_replica));
}

#[test]
fn a_move_whose_target_changes_leaves_the_old_replicas_in_place() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let replicas = cluster.replicas(block);
    cluster.intercept_all(Traffic::Resyncs);
    cluster.write_to(&replicas[..2], guest, block, "tuesday");
    let moving = begin_move(&mut cluster, block);

    set_intent(&mut cluster, moving.incoming_replica, Intent::Drain);
    cluster.wait_until(|cluster| cluster.incoming_replica(block) != Some(moving.incoming_replica));
    cluster.audit();
    assert_eq!(cluster.replicas(block), replicas);
}

#[test]
fn an_incoming_replica_that_restarts_takes_no_slot_without_the_data() {
    let (mut cluster, guest, block) =
        monday(seven_nodes().tune(|tuning| tuning.consensus.balancer.batch_interval = minutes(1)));
    let [outgoing_replica, remaining_replica, behind] = cluster.replicas(block);
    cluster.intercept(Traffic::Resyncs, &[behind], &[outgoing_replica, remaining_replica]);
    cluster.write_to(&[outgoing_replica, remaining_replica], guest, block, "tuesday");
    let moving = begin_move(&mut cluster, block);
    cluster.release(moving.handover);
    cluster.wait_until(|cluster| cluster.slot(block).moving.is_some_and(|moving| moving.is_reported()));

    cluster.intercept_all(Traffic::Resyncs);
    cluster.stop(moving.incoming_replica, Ending::Kill);
    cluster.start(moving.incoming_replica);
    cluster.run_for(minutes(2));
    cluster.audit();
}

#[test]
fn a_node_that_gets_a_slot_back_begins_it_empty() {
    let (mut cluster, old, block) =
        monday(seven_nodes().tune(|tuning| tuning.replica.reclaim_delay = minutes(1)));
    let away = begin_move(&mut cluster, block);
    away.await_fill(&mut cluster);
    let resyncs = cluster.intercept_all(Traffic::Resyncs);
    orphan_tuesday(&mut cluster, old, block, &[away.outgoing_replica]);
    away.hand_over(&mut cluster, block);
    let new = cluster.take_over(cluster.gateway(2), block);
    cluster.wait_until(|cluster| cluster.is_clean(block));
    assert_eq!(cluster.read(new, block), "monday");
    assert_eq!(cluster.copy_on(away.outgoing_replica, block), Some("tuesday"));

    cluster.lose(resyncs);
    set_intent(&mut cluster, away.outgoing_replica, Intent::Serve);
    cluster.wait_until(|cluster| cluster.replicas(block).contains(&away.outgoing_replica));
    cluster.run_for(MOMENT);
    assert_eq!(cluster.read_from(&[away.outgoing_replica, away.remaining_replicas[0]], new, block), "monday");
}

#[test]
fn a_balancer_that_plans_faster_than_epochs_are_made_builds_no_backlog_of_old_plans() {
    let mut cluster = Sim::new()
        .nodes(4)
        .tune(|tunings| {
            let consensus = &mut tunings.consensus;
            (consensus.batch_bytes, consensus.epoch_gap) = (64, Duration::from_millis(100));
            (consensus.balancer.tick, consensus.balancer.max_moves_into_node) =
                (Duration::from_millis(20), 4);
            consensus.balancer.batch_interval = consensus.balancer.tick;
        })
        .start();
    let block = cluster.create_disk_of("web-1", 256 << 30);
    let [outgoing_replica, ..] = cluster.replicas(block);
    set_intent(&mut cluster, outgoing_replica, Intent::Drain);

    let is_drained =
        |cluster: &Cluster| cluster.state().slots_of(cluster.drive(outgoing_replica)).next().is_none();
    assert!(cluster.comes_within(Duration::from_secs(20), is_drained));
}

#[test]
fn an_incoming_replica_whose_notices_are_slow_to_be_ordered_does_not_name_each_move_again_and_again() {
    let mut cluster = Sim::new()
        .nodes(4)
        .tune(|tunings| {
            (tunings.replica.max_tasks, tunings.replica.report_delay) = (1, Duration::ZERO);
            tunings.consensus.epoch_gap = Duration::from_millis(400);
        })
        .start();
    let block = cluster.create_disk_of("web-1", 2 << 40);
    cluster.run_for(MOMENT);
    let [outgoing_replica, ..] = cluster.replicas(block);
    let (moves, before) = (
        cluster.state().slots_of(cluster.drive(outgoing_replica)).count(),
        cluster.log_bytes(outgoing_replica),
    );

    set_intent(&mut cluster, outgoing_replica, Intent::Drain);
    cluster.settle();
    let bytes_per_move = (cluster.log_bytes(outgoing_replica) - before) / moves;
    assert!(bytes_per_move < 100, "the log grew by {bytes_per_move} bytes a move");
}

#[test]
fn moves_go_on_at_once_when_a_cap_that_was_far_too_low_is_raised() {
    let (mut cluster, _, block) = monday(seven_nodes());
    let [outgoing_replica, ..] = cluster.replicas(block);
    cluster.command(Command::CapRecovery(Some(1)));
    set_intent(&mut cluster, outgoing_replica, Intent::Drain);
    let has_moved = |cluster: &Cluster| !cluster.replicas(block).contains(&outgoing_replica);
    assert!(!cluster.comes_within(minutes(1), has_moved));

    cluster.command(Command::CapRecovery(Some(1 << 30)));

    assert!(cluster.comes_within(Duration::from_secs(10), has_moved));
}

#[test]
fn the_end_of_a_removed_node_s_lease_is_logged() {
    let (mut cluster, _, block) = monday(seven_nodes());
    let [removed, ..] = cluster.replicas(block);
    set_intent(&mut cluster, removed, Intent::Remove);
    cluster.wait_until(|cluster| cluster.member(removed).state == MemberState::Out);
    assert!(cluster.member(removed).may_have_lease());

    cluster.intercept(Traffic::Everything, &[removed], &cluster.everyone());
    cluster.wait_until(|cluster| !cluster.member(removed).may_have_lease());
}

/// Beside the vacant seat, the joint quorum of such a move would need the incoming drive.
#[test]
fn the_last_running_holder_of_a_stalled_slot_is_not_moved() {
    let (mut cluster, guest, block) = monday(seven_nodes().without_spares());
    let replicas @ [leaving, rebooting, levelled] = cluster.replicas(block);
    cluster.stop(levelled, Ending::Goodbye);
    await_levelling(&mut cluster, block);
    cluster.stop(rebooting, Ending::Goodbye);
    cluster.intercept(Traffic::Io, &[guest.gateway], &cluster.nodes_but(&replicas));
    cluster.intercept(Traffic::Resyncs, &cluster.nodes_but(&replicas), &replicas);
    set_intent(&mut cluster, leaving, Intent::Drain);
    cluster.run_for(cluster.lease() * 4);

    cluster.start(rebooting);
    let read = cluster.begin_read(guest, block);
    assert!(!cluster.stalls(read));
    assert_eq!(cluster.finish(read), Ok("monday"));
}

#[test]
fn a_move_beside_a_vacant_seat_is_called_off_when_its_outgoing_replica_returns() {
    let (mut cluster, guest, block) = monday(seven_nodes().without_spares());
    let replicas @ [leaving, _, levelled] = cluster.replicas(block);
    cluster.stop(levelled, Ending::Goodbye);
    await_levelling(&mut cluster, block);
    cluster.stop(leaving, Ending::Goodbye);
    cluster.intercept(Traffic::Io, &[guest.gateway], &cluster.nodes_but(&replicas));
    cluster.intercept(Traffic::Resyncs, &cluster.nodes_but(&replicas), &replicas);
    set_intent(&mut cluster, leaving, Intent::Drain);
    cluster.wait_until(|cluster| cluster.incoming_replica(block).is_some());

    cluster.start(leaving);
    let read = cluster.begin_read(guest, block);
    assert!(!cluster.stalls(read));
    assert_eq!(cluster.finish(read), Ok("monday"));
}

#[test]
fn a_node_that_is_being_removed_admits_no_new_guest_and_lets_an_earlier_one_reconnect() {
    let mut cluster = seven_nodes().start();
    let [block, other] = ["web-1", "web-2"].map(|name| cluster.create_disk(name));
    let [leaving, ..] = cluster.replicas(block);
    let earlier = cluster.open(leaving, other);
    cluster.intercept_all(Traffic::Resyncs);
    set_intent(&mut cluster, leaving, Intent::Remove);
    cluster.run_for(crate::MOMENT);

    let refusal = cluster.try_open(leaving, block).unwrap_err();

    assert!(matches!(refusal, paddock_gateway::OpenError::NodeIsLeaving { .. }), "{refusal}");
    cluster.reconnect(earlier, "web-2").unwrap();
    let guest = cluster.open(cluster.gateway(1), block);
    cluster.write(guest, block, "monday");
}
