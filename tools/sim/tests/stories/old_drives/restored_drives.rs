//! Drives that are put back after they were replaced.

use paddock_known_issue::expect_failure;
use paddock_membership::{Intent, MemberState};
use paddock_sim::story::{Ending, Sim, Traffic};

use crate::{minutes, monday, orphan_tuesday, set_intent, seven_nodes};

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
    // One of three voters is stopped, so after a loss of power this one could not rejoin.
    cluster.exchange_drive(replica, only_store);
    cluster.start(replica);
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

/// The nodes start once with empty data folders, as when their file systems were not mounted.
#[test]
fn two_drives_that_are_put_back_intact_need_no_operator() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [_, replaced @ ..] = cluster.replicas(block);
    cluster.stop_all(&replaced, Ending::Goodbye);
    let drives = replaced.map(|node| (node, cluster.back_up(node)));
    for node in replaced {
        cluster.wipe(node);
        cluster.start(node);
    }
    for (node, drive) in drives {
        cluster.stop(node, Ending::Goodbye);
        cluster.restore(node, drive);
        cluster.start(node);
    }
    let read = cluster.begin_read(guest, block);
    cluster.run_for(minutes(1));
    expect_failure("the intact drives are not trusted", || {
        assert!(cluster.has_ended(read), "the intact drives are not trusted");
    });
}

/// This is why a drive that is put back cannot simply be trusted again.
#[test]
fn a_write_that_only_two_replacement_drives_had_is_not_lost_silently_when_the_first_ones_are_put_back() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [_, replaced @ ..] = cluster.replicas(block);
    cluster.stop_all(&replaced, Ending::Goodbye);
    let drives = replaced.map(|node| (node, cluster.back_up(node)));
    for node in replaced {
        cluster.wipe(node);
        cluster.start(node);
    }
    let repairs = cluster.intercept_all(Traffic::Resyncs);
    cluster.write_to(&replaced, guest, block, "tuesday");
    for (node, drive) in drives {
        cluster.restore(node, drive);
        cluster.start(node);
    }
    cluster.lose(repairs);
    let read = cluster.begin_read(guest, block);
    cluster.run_for(minutes(1));
    assert!(!cluster.has_ended(read));
}
