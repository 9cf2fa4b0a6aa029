//! Drives that are put back after they were replaced.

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
