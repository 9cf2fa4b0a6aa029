//! A slot does without a seat only once the other two are equal, and the seat's drive gets it back without a move
//! (levelling rule).

use paddock_membership::{MemberState, Standing};
use paddock_sim::story::{Block, Cluster, Ending, Guest, HostId, Interception, Sim, Traffic};

use crate::full_cluster::{SMALL_BYTES, fill};
use crate::{MOMENT, minutes, monday, seven_nodes};

pub(crate) fn is_levelled(cluster: &Cluster, block: Block) -> bool {
    cluster.slot(block).seats.iter().any(|seat| seat.standing == Standing::Vacant)
}

pub(crate) fn await_levelling(cluster: &mut Cluster, block: Block) {
    cluster.wait_until(|cluster| is_levelled(cluster, block));
}

fn is_levelling(cluster: &Cluster, block: Block) -> bool {
    cluster.slot(block).moving.is_some_and(|moving| moving.incoming().is_none())
}

/// "tuesday" is acknowledged by the first and the third replica, and the third then leaves. The second lacks it for as
/// long as the returned interception lasts.
fn leave_with_second_copy(cluster: &mut Cluster, guest: Guest, block: Block) -> Interception {
    let [first, behind, absent] = cluster.replicas(block);
    let lagging = cluster.intercept(Traffic::ResyncData, &[first, absent], &[behind]);
    cluster.write_to(&[first, absent], guest, block, "tuesday");
    cluster.stop(absent, Ending::Goodbye);
    cluster.wait_until(|cluster| is_levelling(cluster, block));
    lagging
}

fn epochs_within(cluster: &mut Cluster, span: std::time::Duration) -> u64 {
    let before = cluster.state().epoch();
    cluster.run_for(span);
    cluster.state().epoch().0 - before.0
}

#[test]
fn a_seat_becomes_vacant_only_once_both_others_have_its_writes() {
    let (mut cluster, guest, block) = monday(Sim::new());
    let [first, behind, _] = cluster.replicas(block);
    let lagging = leave_with_second_copy(&mut cluster, guest, block);
    assert!(!cluster.comes_within(minutes(1), |cluster| is_levelled(cluster, block)));

    cluster.release(lagging);
    await_levelling(&mut cluster, block);
    assert_eq!(cluster.copy_on(behind, block), Some("tuesday"));
    let slots = cluster.health(first).slots;
    assert_eq!((slots.degraded, slots.moving), (1, 0));
}

#[test]
fn a_write_under_way_does_not_hide_from_a_levelling_that_a_replica_is_behind() {
    let (mut cluster, old, block) = monday(Sim::new());
    let [first, behind, _] = cluster.replicas(block);
    let lagging = leave_with_second_copy(&mut cluster, old, block);
    cluster.stop(old.gateway, Ending::Kill);
    let new = cluster.take_over(cluster.gateway(2), block);
    cluster.intercept(Traffic::Writes, &[new.gateway], &[behind]);
    cluster.begin_write(new, block, "wednesday");
    cluster.wait_for_copy(first, block, "wednesday");

    cluster.release(lagging);
    await_levelling(&mut cluster, block);
    assert_ne!(cluster.copy_on(behind, block), Some("monday"));
}

#[test]
fn the_reports_of_a_levelling_do_not_count_once_the_absent_drive_has_been_back() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [_, _, flapping] = cluster.replicas(block);
    let reports = cluster.intercept_all(Traffic::ResyncReports);
    cluster.stop(flapping, Ending::Goodbye);
    cluster.run_for(cluster.lease());
    assert!(cluster.has_intercepted(reports));
    cluster.start(flapping);
    leave_with_second_copy(&mut cluster, guest, block);

    cluster.release(reports);
    assert!(!cluster.comes_within(minutes(1), |cluster| is_levelled(cluster, block)));
}

#[test]
fn a_report_does_not_count_once_its_drive_has_gone_back() {
    let (mut cluster, guest, block) = monday(seven_nodes().without_spares());
    let [first, behind, absent] = cluster.replicas(block);
    let before = cluster.back_up(behind);
    let slow = cluster.intercept(Traffic::ResyncReports, &[first], &cluster.everyone());
    let lagging = leave_with_second_copy(&mut cluster, guest, block);
    cluster.release(lagging);
    cluster.run_for(cluster.lease());
    cluster.restore(behind, cluster.back_up(behind).with_store_of(before));
    cluster.intercept(Traffic::Resyncs, &[behind], &[first, absent]);
    cluster.start(behind);

    cluster.release(slow);
    assert!(!cluster.comes_within(minutes(1), |cluster| is_levelled(cluster, block)));
}

#[test]
fn guests_go_on_if_a_holder_leaves_during_a_levelling_and_the_absent_one_returns() {
    let (mut cluster, guest, block) = monday(seven_nodes().without_spares());
    let [_, behind, absent] = cluster.replicas(block);
    leave_with_second_copy(&mut cluster, guest, block);
    cluster.stop(behind, Ending::Goodbye);
    cluster.start(absent);

    let write = cluster.begin_write(guest, block.plus(1), "wednesday");
    assert!(!cluster.stalls(write));
    assert_eq!(cluster.read(guest, block), "tuesday");
}

/// How far a levelling and the return from it have come.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
enum Stage {
    Opened,
    HalfReported,
    Vacant,
    FillOpened,
    Filled,
}

#[test]
fn three_nodes_flap_through_every_step_of_a_levelling_without_a_move() {
    let stages = [Stage::Opened, Stage::HalfReported, Stage::Vacant, Stage::FillOpened, Stage::Filled];
    for (stage, flapping) in stages.into_iter().flat_map(|stage| [0, 1, 2].map(|seat| (stage, seat))) {
        for ending in [Ending::Goodbye, Ending::Kill, Ending::PowerLoss] {
            let (mut cluster, guest, block) = monday(seven_nodes().without_spares());
            let replicas = cluster.replicas(block);
            let held = reach(stage, &mut cluster, guest, block);
            cluster.stop(replicas[flapping], ending);
            let write = cluster.begin_write(guest, block.plus(1), "wednesday");
            cluster.run_for(cluster.lease() * 2);
            held.into_iter().for_each(|it| cluster.release(it));
            cluster.start(replicas[flapping]);
            if stage <= Stage::Vacant && flapping != 2 {
                cluster.start(replicas[2]);
            }

            let case = format!("{stage:?}, seat {flapping}, {ending:?}");
            assert_eq!(cluster.finish(write), Ok(""), "{case}");
            assert_eq!(cluster.read(guest, block), "tuesday", "{case}");
            cluster.settle();
            assert_nothing_moves(&mut cluster, &case);
        }
    }
}

/// Returns what keeps the slot at that stage.
fn reach(stage: Stage, cluster: &mut Cluster, guest: Guest, block: Block) -> Vec<Interception> {
    let [first, behind, absent] = cluster.replicas(block);
    let slow = cluster.intercept(Traffic::ResyncReports, &[first], &cluster.everyone());
    let lagging = leave_with_second_copy(cluster, guest, block);
    if stage == Stage::Opened {
        return vec![slow, lagging];
    }
    cluster.release(slow);
    cluster.run_for(cluster.lease());
    if stage == Stage::HalfReported {
        return vec![lagging];
    }
    cluster.release(lagging);
    await_levelling(cluster, block);
    let held = match stage {
        Stage::FillOpened => cluster.intercept(Traffic::Resyncs, &[absent], &[first, behind]),
        Stage::Filled => cluster.intercept(Traffic::ResyncReports, &[absent], &cluster.everyone()),
        _ => return Vec::new(),
    };
    cluster.start(absent);
    cluster.run_for(cluster.lease());
    vec![held]
}

#[track_caller]
fn assert_nothing_moves(cluster: &mut Cluster, case: &str) {
    assert_eq!(epochs_within(cluster, minutes(1)), 0, "epochs do not end: {case}");
    let moved = |&node: &HostId| cluster.counters(node).resync_received_bytes.moves;
    assert_eq!(cluster.nodes().iter().map(moved).sum::<u64>(), 0, "{case}");
}

#[test]
fn nodes_that_are_falsely_reported_gone_get_their_seats_back_without_a_move() {
    let mut cluster = Sim::new().nodes(12).zones(4).start();
    let block = cluster.create_disk_of("web-1", 128 << 30);
    let guest = cluster.open(cluster.gateway(1), block);
    cluster.write(guest, block, "monday");
    let [first, second, _] = cluster.replicas(block);
    let unheard = cluster.intercept(Traffic::Heartbeats, &[first, second], &cluster.everyone());
    cluster.wait_until(|cluster| {
        [first, second].iter().all(|&it| cluster.member(it).state == MemberState::Away)
    });
    cluster.run_for(cluster.lease() * 2);
    assert!(cluster.state().unheld_slots(cluster.drive(first)).next().is_some());

    cluster.lose(unheard);
    cluster.write(guest, block, "tuesday");
    cluster.settle();
    assert_nothing_moves(&mut cluster, "false reports");
}

#[test]
fn a_slot_that_comes_into_use_while_a_node_is_away_is_levelled_too() {
    let (mut cluster, _, block) = monday(Sim::new());
    cluster.stop(cluster.replicas(block)[2], Ending::Goodbye);
    await_levelling(&mut cluster, block);

    let new = cluster.create_disk("web-2");
    await_levelling(&mut cluster, new);
}

#[test]
fn a_levelling_that_cannot_copy_a_write_is_tried_ever_more_seldom() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [first, behind, absent] = cluster.replicas(block);
    let lagging = leave_with_second_copy(&mut cluster, guest, block);
    cluster.stop(first, Ending::Goodbye);
    cluster.corrupt_block_unnoticed(first, block);
    cluster.start(first);
    cluster.lose(lagging);

    let (early, late) = (epochs_within(&mut cluster, minutes(4)), epochs_within(&mut cluster, minutes(4)));
    assert!(!is_levelled(&cluster, block), "the absent drive has the only good copy");
    assert!(early > 4 && late <= 2, "{early} epochs, and then {late}");
    cluster.start(absent);
    cluster.wait_for_copy(behind, block, "tuesday");
}

#[test]
fn a_lost_seat_is_levelled_before_it_is_filled_so_that_a_loss_of_power_needs_no_operator() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [first, second, wiped] = cluster.replicas(block);
    let fill = cluster.intercept(Traffic::Resyncs, &[wiped], &[first, second]);
    cluster.wipe(wiped);
    cluster.start(wiped);
    await_levelling(&mut cluster, block);
    cluster.stop(first, Ending::PowerLoss);
    cluster.start(first);

    assert_eq!(cluster.read(guest, block), "monday");
    cluster.release(fill);
    cluster.settle();
    assert_nothing_moves(&mut cluster, "a wiped drive");
}

/// While a seat is lost no check ends, and every read of an unclean disk needs space for a new stamp.
#[test]
fn a_lost_seat_whose_fill_does_not_fit_is_levelled_although_the_first_try_has_failed() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [first, second, wiped] = cluster.replicas(block);
    let write = cluster.begin_long_write(guest, block, 100, "tuesday");
    cluster.finish(write).unwrap();
    cluster.settle();
    let cut = cluster.intercept(Traffic::Resyncs, &[first], &[second]);
    cluster.wipe(wiped);
    cluster.set_capacity(wiped, SMALL_BYTES);
    cluster.wait_until(|cluster| is_levelling(cluster, block));
    cluster.wait_until(|cluster| !is_levelling(cluster, block));
    let late = [(); 2].map(|()| epochs_within(&mut cluster, minutes(4)))[1];
    assert!(late <= 2, "{late} epochs");
    assert_eq!(cluster.standing(wiped, block), Some(Standing::Lost));

    cluster.lose(cut);
    let guest = cluster.take_over(cluster.gateway(2), block);
    assert!(cluster.comes_within(minutes(8), |cluster| cluster.is_clean(block)));
    assert_eq!(cluster.read(guest, block), "tuesday");
}

#[test]
fn a_full_drive_gets_its_seat_back_while_another_holder_is_away_and_recovery_is_paused() {
    let (mut cluster, guest, block) = monday(seven_nodes().without_spares());
    let replicas @ [_, second, rebooting] = cluster.replicas(block);
    for node in replicas {
        cluster.set_capacity(node, SMALL_BYTES);
        cluster.settle();
    }
    fill(&mut cluster, guest, block.plus(1));
    cluster.settle();
    cluster.command(paddock_membership::Command::PauseRecovery(true));
    cluster.stop(rebooting, Ending::Goodbye);
    await_levelling(&mut cluster, block);
    cluster.write(guest, block, "tuesday");
    cluster.stop(second, Ending::Goodbye);
    let read = cluster.begin_read(guest, block);

    cluster.start(rebooting);
    assert!(cluster.comes_within(MOMENT, |cluster| cluster.has_ended(read)), "the guest waits");
    assert_eq!(cluster.finish(read), Ok("tuesday"));
    let received = cluster.counters(rebooting).resync_received_bytes;
    assert!(received.moves == 0 && (4096..3 * 4096).contains(&received.catch_up), "{received:?}");
}
