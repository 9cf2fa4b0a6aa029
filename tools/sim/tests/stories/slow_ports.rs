//! Ports that pass everything, but slowly (culprit rule).

use paddock_health::{Code, reason_not_to_reserve, reason_not_to_stop};
use paddock_membership::Command;
use paddock_sim::story::{Cluster, Ending, HostId, Sim, Traffic};

use crate::{MOMENT, minutes, monday};

const MEGABIT: u64 = 125_000;

fn measuring(nodes: usize) -> Cluster {
    let probes = paddock_gateway::Tuning::default().probes_per_burst;
    Sim::new().nodes(nodes).zones(3).tune(|it| it.gateway.probes_per_burst = probes).start()
}

fn named(cluster: &mut Cluster) -> Vec<String> {
    let exceptions = cluster.health(cluster.nodes()[0]).exceptions.into_iter();
    exceptions.filter(|it| it.code == Code::LinksSlow).flat_map(|it| it.names).collect()
}

fn may_stop(cluster: &mut Cluster, node: HostId) -> bool {
    let reports = cluster.reports(node);
    reason_not_to_stop(cluster.state(), &reports, &[cluster.id(node)], cluster.lease(), minutes(2)).is_none()
}

#[test]
fn a_slow_port_is_named_alone_in_an_idle_cluster_and_only_its_zone_may_stop_until_it_is_mended() {
    for (count, megabits) in [(3, 10), (6, 100), (21, 10)] {
        let mut cluster = measuring(count);
        let slow = cluster.nodes()[2];
        cluster.limit_speed_of(slow, megabits * MEGABIT);

        cluster.run_for(minutes(1));
        assert_eq!(named(&mut cluster), [cluster.member(slow).name.clone()], "among {count}");
        for node in cluster.nodes() {
            assert_eq!(may_stop(&mut cluster, node), cluster.member(node).zone == cluster.member(slow).zone);
        }

        cluster.limit_speed_of(slow, 10_000 * MEGABIT);
        cluster.run_for(minutes(1));
        assert!(named(&mut cluster).is_empty());
    }
}

#[test]
fn no_port_is_named_if_all_are_equally_slow() {
    let mut cluster = measuring(6);
    for node in cluster.nodes() {
        cluster.limit_speed_of(node, 20 * MEGABIT);
    }
    for _ in 0..20 {
        cluster.run_for(cluster.lease());
        assert!(named(&mut cluster).is_empty());
    }
}

#[test]
fn with_a_zone_to_spare_a_wave_begins_beside_a_slow_port_and_no_request_waits_for_that() {
    let probes = paddock_gateway::Tuning::default().probes_per_burst;
    let sim = Sim::new().nodes(6).zones(6).grace(minutes(3)).tune(|it| it.gateway.probes_per_burst = probes);
    let (mut cluster, guest, block) = monday(sim);
    let [stopping, slow, _] = cluster.replicas(block);
    cluster.limit_speed_of(slow, 10 * MEGABIT);
    cluster.run_for(minutes(1));
    assert_eq!(named(&mut cluster), [cluster.member(slow).name.clone()]);

    let (nodes, reports) = (vec![cluster.id(stopping)], cluster.reports(stopping));
    assert_eq!(reason_not_to_reserve(cluster.state(), &reports, &nodes, cluster.lease(), minutes(2)), None);
    cluster.command(Command::BeginMaintenance { nodes, lasts: minutes(60), grace: None, renews: false });
    cluster.wait_until(|cluster| cluster.slot(block).stand_in().is_some());
    cluster.stop(stopping, Ending::Goodbye);

    cluster.intercept(Traffic::Io, &[guest.gateway], &[slow]);
    let asked = cluster.age();
    assert_eq!(cluster.read(guest, block), "monday");
    cluster.write(guest, block, "tuesday");
    assert_eq!(cluster.read(guest, block), "tuesday");
    assert!(cluster.age() < asked + MOMENT / 3);
}

#[test]
fn with_a_zone_to_spare_a_write_that_a_replica_has_missed_outlasts_the_wave_and_one_more_failure() {
    let sim = Sim::new().nodes(6).zones(6).tune(|it| it.replica.anti_entropy_rest = minutes(600));
    let (mut cluster, guest, block) = monday(sim.grace(minutes(3)));
    let [stopping, behind, failing] = cluster.replicas(block);
    let cut = cluster.intercept(Traffic::Io, &[guest.gateway], &[behind]);
    cluster.write_to(&[stopping, failing], guest, block, "tuesday");

    let (nodes, reports) = (vec![cluster.id(stopping)], cluster.reports(stopping));
    assert_eq!(reason_not_to_reserve(cluster.state(), &reports, &nodes, MOMENT, MOMENT), None);
    cluster.command(Command::BeginMaintenance { nodes, lasts: minutes(60), grace: None, renews: false });
    cluster.wait_until(|cluster| cluster.slot(block).stand_in().is_some());
    cluster.stop(stopping, Ending::Goodbye);
    cluster.stop(failing, Ending::PowerLoss);

    assert_eq!(cluster.copy_on(behind, block), Some("tuesday"));
    cluster.lose(cut);
    assert_eq!(cluster.read(guest, block), "tuesday");
}
