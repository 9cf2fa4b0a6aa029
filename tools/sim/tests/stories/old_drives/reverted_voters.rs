//! A voter that is reverted with its memory, beside one that has missed what it forgot.

use paddock_sim::story::{Ending, Sim, Traffic};

#[test]
fn a_reverted_voter_that_only_one_other_can_time_helps_to_undo_nothing() {
    let [mut cluster, earlier] = [(); 2].map(|()| {
        let mut cluster = Sim::new().nodes(3).start();
        cluster.run_for(cluster.lease());
        cluster
    });
    let reverted = cluster.leader().unwrap();
    let [current, behind] = cluster.nodes_but(&[reverted]).try_into().unwrap();
    let everyone = cluster.everyone();
    let cuts = [Traffic::Events, Traffic::Heartbeats].map(|traffic| {
        [cluster.intercept(traffic, &everyone, &[behind]), cluster.intercept(traffic, &[behind], &everyone)]
    });
    cluster.create_disk("committed");
    cluster.run_for(cluster.lease() / 2);
    cluster.stop(current, Ending::PowerLoss);
    cluster.revert(reverted, earlier);
    cuts.into_iter().flatten().for_each(|cut| cluster.lose(cut));

    cluster.run_for(cluster.lease() * 3);
    assert_eq!(cluster.leader(), None);

    cluster.start(current);
    cluster.settle();
    assert!(cluster.control(behind).unwrap().view().unwrap().disk_named("committed").is_some());
}
