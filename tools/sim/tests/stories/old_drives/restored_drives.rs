//! Drives that are put back after they were replaced, and hosts that are reverted together with their memory.

use paddock_membership::{Intent, MemberState};
use paddock_sim::story::{Block, Cluster, Ending, Guest, HostId, Sim, Thread, Traffic};

use super::is_trusted;
use crate::{MOMENT, minutes, monday, orphan_tuesday, set_intent, seven_nodes};

#[test]
fn a_superseded_drive_is_emptied_even_while_another_replica_is_out() {
    let (mut cluster, dead, block) = monday(Sim::new().grace(minutes(1)));
    let [replica, absent, _] = cluster.replicas(block);
    orphan_tuesday(&mut cluster, dead, block, &[replica]);
    let first_drive = cluster.back_up(replica);
    cluster.wipe(replica);
    cluster.start(replica);
    cluster.settle();
    let guest = cluster.take_over(cluster.gateway(2), block);
    cluster.wait_until(|cluster| cluster.is_clean(block));
    assert_eq!(cluster.read(guest, block), "monday");

    cluster.stop(absent, Ending::Goodbye);
    cluster.wait_until(|cluster| cluster.member(absent).state == MemberState::Out);
    let only_store = cluster.back_up(replica).with_store_of(first_drive);
    cluster.restore(replica, only_store);
    // One of three voters is stopped and a second has lost power, so only the operator can let the node rejoin.
    cluster.launch(replica);
    cluster.run_for(minutes(1));
    cluster.force_quorum(replica);
    cluster.wait_until(|cluster| cluster.takes_requests(replica));
    cluster.start(absent);
    cluster.settle();
    assert_eq!(cluster.read(guest, block), "monday");
}

#[test]
fn a_drive_that_is_put_back_before_its_replacement_was_rebuilt_keeps_the_last_copy() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [replica, dead, behind] = cluster.replicas(block);
    let resyncs = cluster.intercept_all(Traffic::Resyncs);
    cluster.write_to(&[replica, dead], guest, block, "tuesday");
    cluster.stop(dead, Ending::PowerLoss);
    let first_drive = cluster.back_up(replica);
    cluster.wipe(replica);
    cluster.start(replica);
    cluster.wait_until(|cluster| cluster.member(dead).state == MemberState::Away);
    set_intent(&mut cluster, dead, Intent::Remove);

    cluster.restore(replica, first_drive);
    cluster.start(replica);
    cluster.lose(resyncs);
    cluster.accept_loss();
    cluster.wait_for_copy(behind, block, "tuesday");
}

/// Reverts a replica, with its memory, to before a write that `behind` missed. `partner` then hangs.
fn revert_a_replica(meanwhile: impl FnOnce(&mut Cluster, HostId)) -> (Cluster, Guest, Block, [HostId; 2]) {
    let [(mut cluster, guest, block), (earlier, ..)] = [(); 2].map(|()| {
        let (mut cluster, guest, block) = monday(seven_nodes());
        cluster.run_for(cluster.lease() * 2);
        (cluster, guest, block)
    });
    let [reverted, partner, behind] = cluster.replicas(block);
    cluster.intercept(Traffic::Resyncs, &[behind], &cluster.everyone());
    cluster.write_to(&[reverted, partner], guest, block, "tuesday");
    meanwhile(&mut cluster, reverted);
    cluster.pause(partner, &[Thread::Data]);
    cluster.revert(reverted, earlier);
    (cluster, guest, block, [reverted, partner])
}

#[test]
fn a_node_that_is_reverted_with_its_memory_stops_and_is_not_trusted_when_it_starts_again() {
    let (mut cluster, guest, block, [reverted, _]) =
        revert_a_replica(|cluster, _| cluster.run_for(cluster.lease() / 2));
    // These carry its store past the watermark that it had before the revert.
    cluster.pause(reverted, &[Thread::Liveness]);
    for _ in 0..3 {
        cluster.write(guest, block.plus(1), "later");
    }
    cluster.resume(reverted);
    assert!(cluster.comes_within(cluster.lease() / 8, |cluster| cluster.control(reverted).is_none()));
    cluster.start(reverted);
    assert!(!is_trusted(&cluster, reverted, block));
}

#[test]
fn a_gateway_takes_no_answer_from_a_reverted_node_that_has_not_found_out_yet() {
    let (mut cluster, guest, block, [reverted, partner]) = revert_a_replica(|_, _| {});
    cluster.pause(reverted, &[Thread::Liveness]);
    let read = cluster.begin_read(guest, block);
    assert!(!cluster.comes_within(MOMENT, |cluster| cluster.has_ended(read)));
    cluster.resume(partner);
    assert_eq!(cluster.finish(read), Ok("tuesday"));
}

#[test]
fn a_voter_that_is_reverted_to_before_a_restart_stops_rather_than_vote_with_what_it_has_forgotten() {
    let (mut cluster, _, _, [reverted, _]) = revert_a_replica(|cluster, node| {
        cluster.run_for(cluster.lease() / 2);
        cluster.stop(node, Ending::Kill);
        cluster.start(node);
    });
    assert!(cluster.voters().contains(&reverted));
    assert!(cluster.comes_within(cluster.lease() / 8, |cluster| cluster.control(reverted).is_none()));
}
