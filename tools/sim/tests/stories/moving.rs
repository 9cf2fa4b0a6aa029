//! A slot changes hands only when the newcomer has all that it must (R11).

use std::time::Duration;

use paddock_membership::{Command, Intent};
use paddock_sim::story::{Cluster, Ending, Sim, Traffic};

use crate::{MOMENT, begin_move, minutes, monday, set_intent, seven_nodes, strand_tuesday};

#[test]
fn a_newcomer_needs_two_sources() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [leaver, stayer, behind] = cluster.holders(block);
    let merges = cluster.hold(Traffic::Merges, &[leaver, stayer], &cluster.everyone());
    cluster.write_to(&[leaver, stayer], guest, block, "tuesday");
    let moving = begin_move(&mut cluster, block);
    cluster.release(moving.handover);
    cluster.run_for(cluster.lease());
    cluster.audit();
    assert_eq!(cluster.holders(block), [leaver, stayer, behind]);

    cluster.release(merges);
    cluster.settle();
    assert_eq!(cluster.copy_on(moving.newcomer, block), Some("tuesday"));
}

#[test]
fn a_late_notice_of_a_move_that_was_called_off_does_not_count_for_the_next() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let first = begin_move(&mut cluster, block);
    first.fill(&mut cluster);
    set_intent(&mut cluster, first.leaver, Intent::Serve);
    cluster.wait_until(|cluster| cluster.newcomer(block).is_none());
    cluster.hold_all(Traffic::Merges);
    cluster.write_to(&[first.leaver, first.stayers[0]], guest, block, "tuesday");

    set_intent(&mut cluster, first.leaver, Intent::Drain);
    cluster.wait_until(|cluster| cluster.newcomer(block) == Some(first.newcomer));
    cluster.release(first.handover);
    cluster.run_for(cluster.lease());
    cluster.audit();
    assert!(cluster.holders(block).contains(&first.leaver));
}

#[test]
fn a_move_whose_target_changes_leaves_the_old_holders_in_place() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let holders = cluster.holders(block);
    cluster.hold_all(Traffic::Merges);
    cluster.write_to(&holders[..2], guest, block, "tuesday");
    let moving = begin_move(&mut cluster, block);

    set_intent(&mut cluster, moving.newcomer, Intent::Drain);
    cluster.wait_until(|cluster| cluster.newcomer(block) != Some(moving.newcomer));
    cluster.audit();
    assert_eq!(cluster.holders(block), holders);
}

#[test]
fn a_newcomer_that_restarts_takes_no_slot_without_the_data() {
    let (mut cluster, guest, block) =
        monday(seven_nodes().tune(|tuning| tuning.group.steward.pace = minutes(1)));
    let [leaver, stayer, behind] = cluster.holders(block);
    cluster.hold(Traffic::Merges, &[behind], &[leaver, stayer]);
    cluster.write_to(&[leaver, stayer], guest, block, "tuesday");
    let moving = begin_move(&mut cluster, block);
    cluster.release(moving.handover);
    cluster.wait_until(|cluster| cluster.slot(block).moving.is_some_and(|moving| moving.filled));

    cluster.hold_all(Traffic::Merges);
    cluster.stop(moving.newcomer, Ending::Kill);
    cluster.start(moving.newcomer);
    cluster.run_for(minutes(2));
    cluster.audit();
}

#[test]
fn a_node_that_gets_a_slot_back_begins_it_empty() {
    let (mut cluster, old, block) =
        monday(seven_nodes().tune(|tuning| tuning.replica.reclaim_delay = minutes(1)));
    let away = begin_move(&mut cluster, block);
    away.fill(&mut cluster);
    let merges = cluster.hold_all(Traffic::Merges);
    strand_tuesday(&mut cluster, old, block, &[away.leaver]);
    away.hand_over(&mut cluster, block);
    let new = cluster.take_over(cluster.gateway(2), block);
    cluster.wait_until(|cluster| cluster.is_swept(block));
    assert_eq!(cluster.read(new, block), "monday");
    assert_eq!(cluster.copy_on(away.leaver, block), Some("tuesday"));

    cluster.lose(merges);
    set_intent(&mut cluster, away.leaver, Intent::Serve);
    cluster.wait_until(|cluster| cluster.holders(block).contains(&away.leaver));
    cluster.run_for(MOMENT);
    assert_eq!(cluster.read_from(&[away.leaver, away.stayers[0]], new, block), "monday");
}

#[test]
fn a_steward_that_plans_faster_than_epochs_are_made_builds_no_backlog_of_old_plans() {
    let mut cluster = Sim::new()
        .nodes(4)
        .tune(|tunings| {
            let group = &mut tunings.group;
            (group.batch_bytes, group.epoch_gap) = (64, Duration::from_millis(100));
            (group.steward.tick, group.steward.moves_into_node) = (Duration::from_millis(20), 4);
            group.steward.pace = group.steward.tick;
        })
        .start();
    let block = cluster.create_disk_of("web-1", 256 << 30);
    let [leaver, ..] = cluster.holders(block);
    set_intent(&mut cluster, leaver, Intent::Drain);

    let is_drained = |cluster: &Cluster| cluster.state().slots_of(cluster.id(leaver)).next().is_none();
    assert!(cluster.comes_within(Duration::from_secs(20), is_drained));
}

#[test]
fn a_newcomer_whose_notices_are_slow_to_be_ordered_does_not_name_each_move_again_and_again() {
    let mut cluster = Sim::new()
        .nodes(4)
        .tune(|tunings| {
            (tunings.replica.passes, tunings.replica.notice_delay) = (1, Duration::ZERO);
            tunings.group.epoch_gap = Duration::from_millis(400);
        })
        .start();
    let block = cluster.create_disk_of("web-1", 2 << 40);
    cluster.run_for(MOMENT);
    let [leaver, ..] = cluster.holders(block);
    let (moves, before) = (cluster.state().slots_of(cluster.id(leaver)).count(), cluster.log_bytes(leaver));

    set_intent(&mut cluster, leaver, Intent::Drain);
    cluster.settle();
    let bytes_per_move = (cluster.log_bytes(leaver) - before) / moves;
    assert!(bytes_per_move < 100, "the log grew by {bytes_per_move} bytes a move");
}

#[test]
fn moves_go_on_at_once_when_a_cap_that_was_far_too_low_is_raised() {
    let (mut cluster, _, block) = monday(seven_nodes());
    let [leaver, ..] = cluster.holders(block);
    cluster.command(Command::CapRecovery(Some(1)));
    set_intent(&mut cluster, leaver, Intent::Drain);
    let has_moved = |cluster: &Cluster| !cluster.holders(block).contains(&leaver);
    assert!(!cluster.comes_within(minutes(1), has_moved));

    cluster.command(Command::CapRecovery(Some(1 << 30)));

    assert!(cluster.comes_within(Duration::from_secs(10), has_moved));
}
