//! What a gateway has seen or missed of one drive's rollback decides neither its answers nor its waits.

use paddock_membership::MemberState;
use paddock_sim::story::{Ending, Thread, Traffic};

use super::{Scene, holds_seat, start_all_but};
use crate::{monday, seven_nodes};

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
        cluster.member(old).state == MemberState::Up && holds_seat(cluster, old, block)
    });
    // The gateway must get the state as it is now, and not one epoch after another.
    for number in 0..20 {
        cluster.create_disk(&format!("disk-{number}"));
    }
    cluster.pause(silent, &[Thread::Data]);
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
fn a_gateway_that_slept_through_a_rollback_and_many_rejoins_still_waits_for_the_last_copy() {
    let (mut cluster, guest, block) = monday(seven_nodes().tune(|tuning| tuning.consensus.log_entries = 4));
    let [old, partner, _] = cluster.replicas(block);
    cluster.run_for(cluster.lease() * 2);
    let backup = cluster.back_up(old);
    cluster.write_to(&[old, partner], guest, block, "tuesday");
    let asleep = cluster.intercept(Traffic::Everything, &cluster.nodes(), &[guest.gateway]);
    cluster.stop_all(&cluster.nodes(), Ending::PowerLoss);
    cluster.restore(old, backup);
    start_all_but(&mut cluster, partner);
    // Each of these proves the drive, which must not end the wait that began before.
    for _ in 0..5 {
        cluster.stop(old, Ending::Goodbye);
        cluster.start(old);
    }
    for number in 0..300 {
        cluster.create_disk(&format!("disk-{number}"));
    }
    cluster.lose(asleep);

    let read = cluster.begin_read(guest, block);
    assert!(cluster.stalls(read));
    cluster.start(partner);
    assert_eq!(cluster.finish(read), Ok("tuesday"));
}
