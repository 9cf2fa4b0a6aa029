//! A voter that is reverted with its memory, beside one that has missed what it forgot.

use std::time::Duration;

use paddock_known_issue::expect_failure;
use paddock_sim::story::{Ending, Sim, Traffic};

#[test]
fn a_reverted_voter_that_only_one_other_can_time_helps_to_undo_nothing() {
    for heartbeats_follow_after in [0, 200, 2000] {
        revert_beside_a_voter_that_is_behind(Duration::from_millis(heartbeats_follow_after));
    }
}

#[test]
fn a_reverted_voter_can_begin_a_second_history_if_the_other_s_heartbeats_return_under_a_second_after_its_log()
{
    expect_failure("has another state at position", || {
        revert_beside_a_voter_that_is_behind(Duration::from_millis(700));
    });
}

fn revert_beside_a_voter_that_is_behind(heartbeats_follow_after: Duration) {
    let [mut cluster, earlier] = [(); 2].map(|()| {
        let mut cluster = Sim::new().nodes(3).start();
        cluster.run_for(cluster.lease());
        cluster
    });
    let reverted = cluster.leader().unwrap();
    let [current, behind] = cluster.nodes_but(&[reverted]).try_into().unwrap();
    let everyone = cluster.everyone();
    let [events, heartbeats] = [Traffic::Events, Traffic::Heartbeats].map(|traffic| {
        [cluster.intercept(traffic, &everyone, &[behind]), cluster.intercept(traffic, &[behind], &everyone)]
    });
    cluster.create_disk("committed");
    cluster.run_for(cluster.lease() / 2);
    cluster.stop(current, Ending::PowerLoss);
    cluster.revert(reverted, earlier);
    events.into_iter().for_each(|cut| cluster.lose(cut));
    cluster.run_for(heartbeats_follow_after);
    heartbeats.into_iter().for_each(|cut| cluster.lose(cut));

    cluster.run_for(cluster.lease() * 3);
    assert_eq!(cluster.leader(), None);

    cluster.start(current);
    cluster.settle();
    assert!(cluster.control(behind).unwrap().view().unwrap().disk_named("committed").is_some());
}
