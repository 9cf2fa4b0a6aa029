//! Two slow hosts are a quorum of some slot, so each epoch waits for one of them (epoch-barrier rule).

use std::time::Duration;

use paddock_sim::story::{Cluster, HostId, Sim, Thread};

use crate::monday;

const LAG: Duration = Duration::from_millis(1500);

/// Resumes each host only until it has the entries that are committed now.
fn follow_the_log_once(cluster: &mut Cluster, slow: &[HostId]) {
    let (head, mut running) = (cluster.state().position(), slow.to_vec());
    let is_done = |cluster: &Cluster, host| cluster.control(host).unwrap().view().unwrap().position() >= head;
    running.iter().for_each(|&host| cluster.resume(host));
    while !running.is_empty() {
        cluster.wait_until(|cluster| running.iter().any(|&host| is_done(cluster, host)));
        let done = running.iter().position(|&host| is_done(cluster, host)).unwrap();
        cluster.pause(running.remove(done), &[Thread::Control]);
    }
}

/// How long an epoch takes while these hosts follow the log only once in each [`LAG`].
fn time_for_an_epoch(cluster: &mut Cluster, slow: &[HostId]) -> Duration {
    let (began, before) = (cluster.age(), cluster.state().epoch());
    slow.iter().for_each(|&host| cluster.pause(host, &[Thread::Control]));
    cluster.ask_for_epoch();
    while cluster.state().epoch() == before {
        cluster.run_for(LAG);
        follow_the_log_once(cluster, slow);
        cluster.run_for(Duration::from_millis(10));
    }
    slow.iter().for_each(|&host| cluster.resume(host));
    cluster.age() - began
}

#[test]
fn later_epochs_beside_two_slow_hosts_wait_less_than_half_as_long_as_the_first() {
    let (mut cluster, _, block) = monday(Sim::new().nodes(7));
    let slow = Vec::from_iter(
        cluster.replicas(block).into_iter().filter(|&it| cluster.leader() != Some(it)).take(2),
    );

    let [first, second] = [(); 2].map(|()| time_for_an_epoch(&mut cluster, &slow));

    assert!(2 * second < first && second < 2 * LAG, "{first:?}, and then {second:?}");
}
