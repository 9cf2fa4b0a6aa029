//! The gateway's waits. A gateway that has seen a later watermark than a node rejoins with knows of a rollback that
//! the cluster may have missed. It must then hear the replica with the last copy, until another has resynced from
//! it.

use paddock_gateway::IoError;
use paddock_membership::{Code, Command, Intent, MemberState};
use paddock_sim::story::{Ending, Thread, Traffic};

use super::{Scene, catches_up_only_when_it_has_space, is_trusted, start_all_but, start_small};
use crate::{MOMENT, minutes, monday, set_intent, seven_nodes};

#[test]
fn a_gateway_that_has_seen_a_later_watermark_reads_from_both_other_replicas() {
    let mut scene = Scene::with_a_lost_message();
    scene.black_out(&scene.cluster.nodes());
    let read = scene.cluster.begin_read(scene.guest, scene.block);
    assert!(scene.cluster.stalls(read));
    let status = scene.reports(Code::RollbackSeen).unwrap();
    let Scene { mut cluster, guest, block, old, partner, behind, .. } = scene;
    assert!(status.contains("g1") && status.contains(&cluster.member(old).name), "{status}");
    // Gateways are not trusted, so the cluster does not act on this one's report.
    assert!(is_trusted(&cluster, old, block) && !cluster.state().is_stalled(cluster.slot_id(block)));

    cluster.start(partner);
    assert_eq!(cluster.finish(read), Ok("tuesday"));

    // Once the replicas have resynced, any two of them are enough again.
    cluster.settle();
    cluster.stop(behind, Ending::PowerLoss);
    assert_eq!(cluster.read(guest, block), "tuesday");
}

#[test]
fn a_gateway_remembers_a_drive_rollback_while_its_guest_has_the_disk_closed() {
    let mut scene = Scene::with_a_lost_message();
    scene.black_out(&scene.cluster.nodes());
    let Scene { mut cluster, guest, block, .. } = scene;
    cluster.run_for(cluster.lease());
    cluster.close(guest);
    cluster.wait_until(|cluster| cluster.disk(block).attachment.is_none());
    cluster.run_for(MOMENT);

    let guest = cluster.open(guest.gateway, block);
    let read = cluster.begin_read(guest, block);
    assert!(cluster.stalls(read));
}

#[test]
fn a_gateway_that_needs_a_destroyed_replica_waits_for_an_operator_before_the_slot_has_moved() {
    let mut scene = Scene::with_a_lost_message();
    scene.black_out(&scene.cluster.nodes());
    let Scene { mut cluster, guest, block, partner, .. } = scene;
    let read = cluster.begin_read(guest, block);
    assert!(cluster.stalls(read));
    assert!(!cluster.needs_restart(guest.gateway), "the replica may still return");

    cluster.destroy(partner);
    assert!(cluster.stalls(read));
    assert!(cluster.replicas(block).contains(&partner) && cluster.needs_restart(guest.gateway));
}

#[test]
fn a_gateway_forgets_a_drive_rollback_when_the_disk_is_removed() {
    let mut scene = Scene::with_a_lost_message();
    scene.black_out(&scene.cluster.nodes());
    let read = scene.cluster.begin_read(scene.guest, scene.block);
    assert!(scene.cluster.stalls(read));
    scene.cluster.run_for(minutes(1));
    assert!(scene.reports(Code::RollbackSeen).is_some());

    let epoch = scene.cluster.state().epoch();
    scene.cluster.command(Command::RemoveDisk { disk: scene.block.disk, force: true });
    scene.cluster.run_for(scene.cluster.lease() * 2);
    assert_eq!(scene.cluster.state().epoch(), epoch);
    assert_eq!(scene.reports(Code::RollbackSeen), None);
}

#[test]
fn a_gateway_that_slept_through_a_rollback_and_its_rebuild_reads_from_any_two_replicas() {
    let (mut cluster, guest, block) = monday(seven_nodes().tune(|tuning| tuning.consensus.log_entries = 4));
    let [old, silent, third] = cluster.replicas(block);
    cluster.run_for(cluster.lease() * 2);
    let backup = cluster.back_up(old);
    cluster.write(guest, block, "tuesday");
    cluster.run_for(cluster.lease() * 2);

    let asleep = cluster.intercept(Traffic::Everything, &cluster.everyone(), &[guest.gateway]);
    cluster.restore(old, backup);
    cluster.start(old);
    cluster.wait_until(|cluster| {
        cluster.member(old).state == MemberState::Up && is_trusted(cluster, old, block)
    });
    // The gateway must get the state as it is now, and not one epoch after another.
    for number in 0..20 {
        cluster.create_disk(&format!("disk-{number}"));
    }
    cluster.pause(silent, &[Thread::Data]);
    // A restart makes a replica forget which others it has resynced from.
    for node in [old, third] {
        cluster.stop(node, Ending::Goodbye);
        cluster.start(node);
        cluster.wait_until(|cluster| cluster.member(node).state == MemberState::Up);
    }
    cluster.lose(asleep);
    cluster.run_for(cluster.lease());
    assert_eq!(cluster.read(guest, block), "tuesday");
}

#[test]
fn a_gateway_is_not_satisfied_by_an_incoming_replica_that_was_backfilled_from_the_old_drive() {
    let mut scene = Scene::with_a_lost_message();
    scene.black_out(&scene.cluster.nodes());
    let Scene { mut cluster, guest, block, partner, .. } = scene;
    set_intent(&mut cluster, partner, Intent::Remove);
    cluster.wait_until(|cluster| !cluster.replicas(block).contains(&partner));
    let read = cluster.begin_read(guest, block);
    assert!(!cluster.comes_within(minutes(1), |cluster| cluster.has_ended(read)));
}

#[test]
fn a_gateway_is_not_satisfied_by_a_replica_that_left_with_the_last_copy_and_was_backfilled_again() {
    let mut scene = Scene::with_a_lost_message();
    scene.black_out(&scene.cluster.nodes());
    let Scene { mut cluster, guest, block, partner, .. } = scene;
    set_intent(&mut cluster, partner, Intent::Drain);
    cluster.wait_until(|cluster| !cluster.replicas(block).contains(&partner));
    let read = cluster.begin_read(guest, block);
    cluster.start(partner);
    set_intent(&mut cluster, partner, Intent::Serve);
    cluster.wait_until(|cluster| cluster.replicas(block).contains(&partner));
    assert!(!cluster.comes_within(minutes(1), |cluster| cluster.has_ended(read)));
}

#[test]
fn a_second_rollback_does_not_hide_the_one_whose_last_copy_is_gone() {
    let mut scene = Scene::with_a_lost_message();
    scene.black_out(&scene.cluster.nodes());
    let Scene { cluster, guest, block, old, partner, behind, .. } = &mut scene;
    let (guest, block, old, partner, behind) = (*guest, *block, *old, *partner, *behind);
    set_intent(cluster, partner, Intent::Drain);
    cluster.wait_until(|cluster| !cluster.replicas(block).contains(&partner));
    cluster.start(partner);
    set_intent(cluster, partner, Intent::Serve);
    cluster.wait_until(|cluster| cluster.replicas(block).contains(&partner));
    cluster.run_for(minutes(1));

    let backup = cluster.back_up(behind);
    cluster.write_to(&[behind, old], guest, block.plus(1), "later");
    cluster.stop_all(&cluster.nodes(), Ending::PowerLoss);
    cluster.restore(behind, backup);
    for host in cluster.nodes() {
        cluster.launch(host);
    }
    cluster.wait_until(|cluster| cluster.nodes().into_iter().all(|node| cluster.takes_requests(node)));
    assert!(is_trusted(cluster, behind, block), "only the gateway may know of the second rollback");

    // Resyncs make up for the second rollback. The read still waits, and only because of the first.
    let read = cluster.begin_read(guest, block);
    assert!(!cluster.comes_within(minutes(1), |cluster| cluster.has_ended(read)));
    let status = scene.reports(Code::RollbackSeen).unwrap();
    assert!(status.contains(&scene.cluster.member(old).name), "{status}");
    assert!(scene.cluster.needs_restart(guest.gateway));
}

/// The replica with the last copy leaves the slot, is backfilled again, and leaves again after the others have resynced
/// from it.
fn refill_and_drain_again(is_gateway_cut_off: bool) {
    let mut scene = Scene::with_a_lost_message();
    scene.black_out(&scene.cluster.nodes());
    let Scene { mut cluster, guest, block, partner, .. } = scene;
    set_intent(&mut cluster, partner, Intent::Drain);
    cluster.wait_until(|cluster| !cluster.replicas(block).contains(&partner));
    let read = cluster.begin_read(guest, block);
    assert!(cluster.stalls(read));
    let cut_off = if is_gateway_cut_off { vec![guest.gateway] } else { Vec::new() };
    let cut = cluster.intercept(Traffic::Everything, &cluster.everyone(), &cut_off);

    cluster.start(partner);
    set_intent(&mut cluster, partner, Intent::Serve);
    cluster.wait_until(|cluster| cluster.replicas(block).contains(&partner));
    cluster.run_for(minutes(1));
    set_intent(&mut cluster, partner, Intent::Drain);
    cluster.wait_until(|cluster| !cluster.replicas(block).contains(&partner));
    cluster.lose(cut);
    assert!(!cluster.comes_within(minutes(1), |cluster| cluster.has_ended(read)));
}

#[test]
fn a_gateway_is_not_satisfied_by_a_resync_from_a_rebackfilled_replica_that_has_left_again() {
    refill_and_drain_again(false);
}

#[test]
fn a_gateway_need_not_see_a_replica_being_backfilled_again_to_discount_a_resync_from_it() {
    refill_and_drain_again(true);
}

#[test]
fn a_gateway_reads_from_an_incoming_replica_that_took_over_the_last_copy_until_another_replica_has_it() {
    let mut scene = Scene::with_a_lost_message();
    scene.black_out(&scene.cluster.nodes());
    let Scene { mut cluster, guest, block, old, partner, behind, .. } = scene;
    cluster.wait_until(|cluster| {
        [old, behind].iter().all(|&node| cluster.member(node).state == MemberState::Up)
    });
    let repairs = cluster.intercept(Traffic::ResyncData, &cluster.nodes(), &[old, behind]);
    cluster.intercept(Traffic::Resyncs, &[behind], &cluster.nodes_but(&[old, partner]));
    cluster.start(partner);
    set_intent(&mut cluster, partner, Intent::Drain);
    cluster.wait_until(|cluster| !cluster.replicas(block).contains(&partner));
    let incoming_replica =
        cluster.replicas(block).into_iter().find(|node| ![old, behind].contains(node)).unwrap();
    assert_eq!(cluster.copy_on(incoming_replica, block), Some("tuesday"));
    cluster.run_for(cluster.lease());

    cluster.intercept(Traffic::Io, &[guest.gateway], &[incoming_replica]);
    let read = cluster.begin_read(guest, block);
    assert!(cluster.stalls(read));
    cluster.release(repairs);
    cluster.wait_for_copy(old, block, "tuesday");
    cluster.wait_for_copy(behind, block, "tuesday");
    assert_eq!(cluster.finish(read), Ok("tuesday"));
}

#[test]
fn accepting_a_loss_also_ends_the_wait_of_a_gateway_that_saw_the_rollback() {
    let mut scene = Scene::during_a_reboot();
    scene.black_out(&scene.cluster.nodes());
    let Scene { mut cluster, guest, block, partner, .. } = scene;
    let read = cluster.begin_read(guest, block);
    set_intent(&mut cluster, partner, Intent::Remove);
    cluster.command(Command::AcceptLoss { slots: cluster.state().lost_slots() });
    assert_eq!(cluster.finish(read), Err(IoError::Fenced));
    let guest = cluster.open(cluster.gateway(2), block);
    assert_eq!(cluster.read(guest, block), "monday");
    cluster.wait_until(|cluster| !cluster.replicas(block).contains(&partner));
    assert!(cluster.health(scene.behind).exceptions.iter().all(|it| it.code != Code::RollbackSeen));
}

/// Nobody is left who knew of the write, or that a replica missed it. Waiting here would mean waiting after every
/// blackout.
#[test]
#[should_panic(expected = "which is a stated limit")]
fn what_remains_is_a_rollback_that_neither_the_cluster_nor_a_gateway_can_know_of() {
    let mut scene = Scene::with_a_lost_message();
    scene.black_out_everything();
    scene.cluster.read(scene.guest, scene.block);
}

#[test]
fn answers_from_before_the_old_drive_resynced_do_not_end_a_read_afterwards() {
    let mut scene = Scene::with_a_lost_message();
    scene.black_out(&scene.cluster.nodes());
    let Scene { mut cluster, guest, block, partner, .. } = scene;
    cluster.intercept(Traffic::Io, &[guest.gateway], &[partner]);
    let resyncs = cluster.intercept(Traffic::Resyncs, &[partner], &cluster.everyone());
    cluster.intercept_all(Traffic::Notices);
    cluster.start(partner);
    let read = cluster.begin_read(guest, block);
    assert!(cluster.stalls(read));

    cluster.release(resyncs);
    assert_eq!(cluster.finish(read), Ok("tuesday"));
}

#[test]
fn a_gateway_that_has_seen_a_drive_rollback_hears_a_replica_with_no_space_to_be_rebuilt() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [old, partner, behind] = cluster.replicas(block);
    for number in 1..=100 {
        cluster.write(guest, block.plus(number), "sunday");
    }
    cluster.settle();
    cluster.wipe(partner);
    start_small(&mut cluster, partner);
    cluster.run_for(cluster.lease() * 2);
    let backup = cluster.back_up(old);
    cluster.write_to(&[old, partner], guest, block, "tuesday");
    let mut scene = Scene { cluster, guest, block, old, partner, behind, backup };
    scene.black_out(&scene.cluster.nodes());
    let Scene { mut cluster, .. } = scene;
    let read = cluster.begin_read(guest, block);
    assert!(cluster.stalls(read));

    start_small(&mut cluster, partner);
    assert_eq!(cluster.finish(read), Ok("tuesday"));
    catches_up_only_when_it_has_space(&mut cluster, partner, block);
}

#[test]
fn a_gateway_that_slept_through_more_rejoins_than_the_state_lists_still_reads_from_both_other_replicas() {
    let (mut cluster, guest, block) = monday(seven_nodes().tune(|tuning| tuning.consensus.log_entries = 4));
    let [old, partner, _] = cluster.replicas(block);
    cluster.run_for(cluster.lease() * 2);
    let backup = cluster.back_up(old);
    cluster.write_to(&[old, partner], guest, block, "tuesday");
    let asleep = cluster.intercept(Traffic::Everything, &cluster.nodes(), &[guest.gateway]);
    cluster.stop_all(&cluster.nodes(), Ending::PowerLoss);
    cluster.restore(old, backup);
    start_all_but(&mut cluster, partner);
    for _ in 0..5 {
        cluster.stop(old, Ending::Goodbye);
        cluster.start(old);
    }
    // The gateway must get the state as it is now, and not one epoch after another.
    for number in 0..300 {
        cluster.create_disk(&format!("disk-{number}"));
    }
    cluster.lose(asleep);

    let read = cluster.begin_read(guest, block);
    assert!(cluster.stalls(read));
    cluster.start(partner);
    assert_eq!(cluster.finish(read), Ok("tuesday"));
}
