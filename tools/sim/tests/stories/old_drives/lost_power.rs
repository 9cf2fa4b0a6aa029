//! Waits and wrong answers that a rejoin after a loss of power must not cause, and the waits that are accepted.

use paddock_membership::{Intent, MemberState};
use paddock_sim::story::{Block, Cluster, Ending, Guest, Pending, Thread, Traffic};

use super::{Scene, start_all_but, start_small};
use crate::{MOMENT, minutes, monday, orphan_tuesday, set_intent, seven_nodes};

#[track_caller]
fn is_served(cluster: &mut Cluster, guest: Guest, block: Block, word: &'static str) {
    let read = cluster.begin_read(guest, block);
    assert!(cluster.comes_within(minutes(1), |it| it.has_ended(read)), "{:?}", cluster.wait_reason(read));
    assert_eq!(cluster.finish(read), Ok(word));
}

/// Begins a read that waits for a minute, and returns it.
#[track_caller]
fn waiting_read(cluster: &mut Cluster, guest: Guest, block: Block) -> Pending {
    let read = cluster.begin_read(guest, block);
    assert!(!cluster.comes_within(minutes(1), |cluster| cluster.has_ended(read)), "the read has not waited");
    read
}

/// The node's drive died long before, so it shares no write that the other node's drive could have lost.
#[test]
fn no_loss_when_a_long_dead_node_returns_empty_before_one_that_lost_power() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [unpowered, _, replaced] = cluster.replicas(block);
    cluster.wipe(replaced);
    cluster.run_for(cluster.lease() * 4);
    cluster.write(guest, block, "tuesday");
    cluster.run_for(cluster.lease() * 4);
    cluster.stop(unpowered, Ending::PowerLoss);
    cluster.start(replaced);
    cluster.start(unpowered);
    assert!(cluster.state().lost_slots().is_empty());
    is_served(&mut cluster, guest, block, "tuesday");
}

/// The held data stands for a fill that takes hours.
#[test]
fn no_wait_when_a_node_loses_power_during_a_long_fill() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [unpowered, _, replaced] = cluster.replicas(block);
    cluster.wipe(replaced);
    cluster.intercept(Traffic::ResyncData, &cluster.everyone(), &[replaced]);
    cluster.start(replaced);
    cluster.run_for(cluster.lease() * 4);
    cluster.stop(unpowered, Ending::PowerLoss);
    cluster.start(unpowered);
    is_served(&mut cluster, guest, block, "monday");
}

#[test]
fn no_wait_when_a_node_leaves_beside_a_full_file_system() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [full, _, leaving] = cluster.replicas(block);
    cluster.fill_drive(full);
    cluster.run_for(cluster.lease() * 2);
    assert_eq!(cluster.read(guest, block), "monday");
    cluster.stop(leaving, Ending::Goodbye);
    cluster.run_for(cluster.lease());
    is_served(&mut cluster, guest, block, "monday");
}

/// An accepted wait. The gateway reaches all three replicas, and each replica reaches another.
#[test]
fn waits_after_a_blackout_while_two_replicas_cannot_reach_each_other() {
    let (mut cluster, _, block) = monday(seven_nodes());
    let [first, second, _] = cluster.replicas(block);
    cluster.stop_all(&cluster.everyone(), Ending::PowerLoss);
    let cut = cluster.intercept(Traffic::Resyncs, &[first, second], &[first, second]);
    cluster.everyone().into_iter().for_each(|host| cluster.launch(host));
    cluster.wait_until(|cluster| cluster.nodes().iter().all(|&node| cluster.takes_requests(node)));
    let guest = cluster.open(cluster.gateway(1), block);
    let read = waiting_read(&mut cluster, guest, block);
    cluster.lose(cut);
    assert_eq!(cluster.finish(read), Ok("monday"));
}

/// An accepted wait. The node cannot end its catch-up, so it stays unverified for as long as it is full.
#[test]
fn waits_for_a_node_that_leaves_long_after_a_full_one_lost_power() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    cluster.intercept_all(Traffic::Vouches);
    let [full, leaving, _] = cluster.replicas(block);
    cluster.stop(full, Ending::PowerLoss);
    for number in 1..=100 {
        cluster.write(guest, block.plus(number), "tuesday");
    }
    cluster.launch_with_capacity(full, 256 << 10);
    cluster.run_for(minutes(5));
    assert_eq!(cluster.member(full).state, MemberState::CatchingUp);
    cluster.stop(leaving, Ending::Goodbye);
    let read = waiting_read(&mut cluster, guest, block);
    cluster.start(leaving);
    assert_eq!(cluster.finish(read), Ok("monday"));
}

/// The record of the departure cannot be committed, and no barrier may wait behind it.
#[test]
fn no_wait_when_the_source_has_a_full_file_system() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [full, first, second] = cluster.replicas(block);
    cluster.fill_drive(full);
    for _ in 0..3 {
        cluster.stop(first, Ending::Goodbye);
        cluster.run_for(cluster.lease());
        cluster.start(first);
        cluster.wait_until(|cluster| cluster.member(first).state == MemberState::Up);
    }
    cluster.stop_all(&[first, second], Ending::Goodbye);
    cluster.start(first);
    is_served(&mut cluster, guest, block, "monday");
}

/// Only the report of its fill is missing. The drive stores the write, but must not count for it.
#[test]
fn right_although_a_write_first_reaches_only_an_old_drive_and_one_that_is_being_filled() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [old, third, replaced] = cluster.replicas(block);
    cluster.wipe(replaced);
    cluster.intercept(Traffic::Notices, &[replaced], &cluster.everyone());
    cluster.start(replaced);
    cluster.run_for(cluster.lease() * 4);
    let backup = cluster.back_up(old);
    cluster.pause(old, &[Thread::Liveness]);
    let slow = cluster.intercept(Traffic::Writes, &[guest.gateway], &[third]);
    let write = cluster.begin_write(guest, block, "tuesday");
    assert!(!cluster.comes_within(MOMENT, |cluster| cluster.has_ended(write)));
    cluster.release(slow);
    cluster.finish(write).unwrap();
    cluster.stop(old, Ending::PowerLoss);
    cluster.restore(old, backup);
    cluster.start(old);
    let guest = cluster.take_over(cluster.gateway(2), block);
    is_served(&mut cluster, guest, block, "tuesday");
}

/// The store has learnt that its file system is full before any node leaves.
#[test]
fn no_wait_when_the_source_has_long_had_a_full_file_system() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [full, first, second] = cluster.replicas(block);
    cluster.fill_drive(full);
    cluster.run_for(cluster.lease() * 2);
    for _ in 0..3 {
        cluster.stop(first, Ending::Goodbye);
        cluster.run_for(cluster.lease());
        cluster.start(first);
        cluster.wait_until(|cluster| cluster.member(first).state == MemberState::Up);
    }
    cluster.stop_all(&[first, second], Ending::Goodbye);
    cluster.start(first);
    is_served(&mut cluster, guest, block, "monday");
}

/// A zone is without power for a while, and meanwhile one drive elsewhere dies and is replaced. The wait is an accepted
/// one.
#[test]
fn waits_for_an_operator_when_a_drive_dies_beside_a_replica_without_power_that_is_not_yet_levelled_away() {
    for is_levelled in [false, true] {
        let (mut cluster, guest, block) = monday(seven_nodes());
        cluster.intercept_all(Traffic::Vouches);
        let [unpowered, replaced, _] = cluster.replicas(block);
        cluster.run_for(cluster.lease() * 4);
        let levelling = (!is_levelled).then(|| cluster.intercept_all(Traffic::Resyncs));
        cluster.stop(unpowered, Ending::PowerLoss);
        cluster.run_for(cluster.lease() * 4);
        cluster.wipe(replaced);
        cluster.start(unpowered);
        cluster.start(replaced);
        let Some(levelling) = levelling else { return is_served(&mut cluster, guest, block, "monday") };
        cluster.lose(levelling);
        let read = waiting_read(&mut cluster, guest, block);
        cluster.accept_loss();
        assert_eq!(cluster.finish(read), Ok("monday"));
    }
}

/// An accepted wait.
#[test]
fn waits_for_an_operator_after_a_blackout_that_empties_one_drive() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    cluster.intercept_all(Traffic::Vouches);
    let [first, replaced, _] = cluster.replicas(block);
    cluster.write_to(&[first, replaced], guest, block, "tuesday");
    cluster.stop_all(&cluster.nodes(), Ending::PowerLoss);
    cluster.wipe(replaced);
    cluster.nodes().into_iter().for_each(|host| cluster.launch(host));
    let read = waiting_read(&mut cluster, guest, block);
    cluster.accept_loss();
    assert_eq!(cluster.finish(read), Ok("tuesday"));
}

/// The operator gives up the dead node, which must not end the wait for the seat that is left.
#[test]
fn right_although_a_dead_replica_is_given_up_beside_an_old_drive() {
    let Scene { mut cluster, guest, block, old, partner, behind, backup } = Scene::with_a_lost_message();
    cluster.stop_all(&cluster.nodes(), Ending::PowerLoss);
    cluster.restore(old, backup);
    let resyncs = cluster.intercept(Traffic::Resyncs, &[old], &[partner]);
    start_all_but(&mut cluster, behind);
    let read = cluster.begin_read(guest, block);
    set_intent(&mut cluster, behind, Intent::Remove);
    cluster.accept_loss();
    cluster.wait_until(|cluster| cluster.state().lost_slots().is_empty());
    assert!(!cluster.state().is_verified(cluster.drive(old), cluster.slot_id(block)));
    cluster.release(resyncs);
    assert_eq!(cluster.finish(read), Ok("tuesday"));
}

/// Each zone in turn stops or pauses, and misses a write. Only a loss of power leaves a copy unverified, and none moves.
#[test]
fn no_wait_and_no_move_when_one_zone_after_another_goes_and_returns() {
    for ending in [Some(Ending::Goodbye), Some(Ending::Kill), Some(Ending::PowerLoss), None] {
        let (mut cluster, guest, block) = monday(seven_nodes().nodes(20).zones(4));
        let before = cluster.replicas(block);
        for replica in before {
            let zone = cluster.member(replica).zone.clone();
            let wave =
                Vec::from_iter(cluster.nodes().into_iter().filter(|&it| cluster.member(it).zone == zone));
            match ending {
                Some(ending) => cluster.stop_all(&wave, ending),
                None => wave.iter().for_each(|&host| cluster.pause(host, Thread::ALL)),
            }
            cluster.write(guest, block, "tuesday");
            cluster.wait_until(|cluster| wave.iter().all(|&it| !cluster.member(it).state.is_present()));
            assert_eq!(cluster.read(guest, block), "tuesday");
            for &host in &wave {
                if ending == Some(Ending::Goodbye) {
                    cluster.stop(host, Ending::PowerLoss);
                }
                if ending.is_some() { cluster.launch(host) } else { cluster.resume(host) }
            }
            cluster.wait_until(|cluster| {
                let is_proven = cluster
                    .state()
                    .members()
                    .all(|(node, _)| cluster.state().doubted_at(node.drive(1)).is_none());
                assert!(is_proven || ending == Some(Ending::PowerLoss), "{ending:?}");
                is_proven && wave.iter().all(|&it| cluster.member(it).state == MemberState::Up)
            });
            assert_eq!(cluster.replicas(block), before);
        }
    }
}

/// One drive is at fault.
#[test]
fn right_although_a_blackout_brings_back_a_drive_with_an_orphan_write() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [node, ..] = cluster.replicas(block);
    orphan_tuesday(&mut cluster, guest, block, &[node]);
    cluster.stop(guest.gateway, Ending::Kill);
    cluster.stop(node, Ending::PowerLoss);
    let with_orphan = cluster.back_up(node);
    cluster.wipe(node);
    cluster.start(node);
    let guest = cluster.take_over(cluster.gateway(2), block);
    cluster.settle();
    assert_eq!(cluster.read(guest, block), "monday");
    cluster.wait_until(|cluster| cluster.is_clean(block));

    cluster.stop_all(&cluster.nodes(), Ending::PowerLoss);
    cluster.restore(node, with_orphan);
    start_all_but(&mut cluster, node);
    cluster.start(node);
    if !cluster.state().lost_slots().is_empty() {
        cluster.accept_loss();
    }
    cluster.settle();
    let guest = cluster.take_over(cluster.gateway(2), block);
    assert_eq!(cluster.read(guest, block), "monday");
}

/// Two losses that are both noticed. The older data of the third drive must not be read.
#[test]
fn right_although_the_last_data_is_wiped_beside_a_drive_whose_fill_does_not_fit() {
    let (mut cluster, guest, first) = monday(seven_nodes());
    let [last, small, behind] = cluster.replicas(first);
    cluster.stop(behind, Ending::Goodbye);
    for number in 1..=100 {
        cluster.write(guest, first.plus(number), "tuesday");
    }
    cluster.wipe(small);
    cluster.intercept(Traffic::ResyncData, &[last], &[behind]);
    cluster.start(behind);
    start_small(&mut cluster, small);
    cluster.run_for(cluster.lease());
    cluster.wipe(last);
    cluster.start(last);
    let lacking =
        (1..=100).map(|number| first.plus(number)).find(|&it| cluster.copy_on(small, it) != Some("tuesday"));
    waiting_read(&mut cluster, guest, lacking.unwrap());
    assert_eq!(cluster.state().lost_slots(), [cluster.slot_id(first)]);
}

/// Two drives go back, and the one that is noticed still has the write. It must not be emptied.
#[test]
fn right_although_the_last_copy_comes_back_with_a_drive_from_an_earlier_start() {
    let Scene { mut cluster, block, old, partner, behind, backup, .. } = Scene::during_a_reboot();
    let resyncs = cluster.intercept_all(Traffic::Resyncs);
    cluster.stop_all(&[old, partner], Ending::PowerLoss);
    let with_the_write = cluster.back_up(partner);
    cluster.restore(old, backup);
    [old, partner, behind].into_iter().for_each(|host| cluster.start(host));
    cluster.run_for(cluster.lease());
    cluster.stop(partner, Ending::PowerLoss);
    cluster.restore(partner, with_the_write);
    cluster.start(partner);
    cluster.run_for(cluster.lease());
    assert_eq!(cluster.copy_on(partner, block), Some("tuesday"));

    cluster.lose(resyncs);
    if !cluster.state().lost_slots().is_empty() {
        cluster.accept_loss();
    }
    cluster.settle();
    let guest = cluster.take_over(cluster.gateway(2), block);
    assert_eq!(cluster.read(guest, block), "tuesday");
}

/// An accepted wait. The slot has one whole copy, and the hung replica may have a write that is on no other.
#[test]
fn waits_after_an_accepted_loss_for_a_hung_replica_that_has_yet_to_be_asked() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [_, rebuilding, hung] = cluster.replicas(block);
    for node in [rebuilding, hung] {
        cluster.wipe(node);
    }
    for node in [rebuilding, hung] {
        cluster.start(node);
    }
    cluster.pause(hung, &[Thread::Data]);
    cluster.accept_loss();
    cluster.disconnect(guest);
    let guest = cluster.take_over(cluster.gateway(2), block);
    let read = waiting_read(&mut cluster, guest, block);
    cluster.resume(hung);
    assert_eq!(cluster.finish(read), Ok("monday"));
}
