//! After a blackout every node verifies every slot at once. That work must not grow for being slow.

use std::time::Duration;

use paddock_membership::{Command, Drive, Event, Intent, Proposal};
use paddock_sim::story::{Cluster, Ending, HostId, Interception, Sim, Traffic};

use crate::{monday, set_intent};

const SECOND: Duration = Duration::from_secs(1);

/// A cluster with about a thousand slots whose nodes have lost power and rejoined. Their resyncs are held.
fn after_a_blackout(nodes: usize) -> (Cluster, Interception) {
    let mut cluster = Sim::new().nodes(nodes).start();
    cluster.create_disk_of("web-1", 8 << 40);
    cluster.settle();
    cluster.stop_all(&cluster.nodes(), Ending::PowerLoss);
    let resyncs = cluster.intercept_all(Traffic::Resyncs);
    cluster.nodes().into_iter().for_each(|node| cluster.launch(node));
    cluster.wait_until(|cluster| cluster.nodes().iter().all(|&node| cluster.takes_requests(node)));
    (cluster, resyncs)
}

fn unverified(cluster: &Cluster) -> usize {
    cluster.state().members().map(|(node, _)| cluster.state().unverified_slots(node.drive(1)).count()).sum()
}

fn learner(cluster: &Cluster) -> HostId {
    cluster.nodes_but(&cluster.voters())[0]
}

/// How much the count grows in ten seconds.
fn growth(cluster: &mut Cluster, count: impl Fn(&Cluster) -> u64) -> u64 {
    let before = count(cluster);
    cluster.run_for(10 * SECOND);
    count(cluster) - before
}

#[test]
fn reports_of_verified_slots_do_not_pile_up_while_the_log_stands_still() {
    // Here the first measurement ends before a second report is due.
    for rate in [100, 200] {
        verify_slowly_while_the_log_stands_still(rate, SECOND);
    }
    for (later_rate, patience) in [(400, 120 * SECOND), (1 << 20, 20 * SECOND)] {
        let mut cluster = verify_slowly_while_the_log_stands_still(400, 5 * SECOND);
        cluster.nodes().into_iter().for_each(|node| cluster.limit_resyncs_to(node, later_rate));
        assert!(cluster.comes_within(patience, |cluster| unverified(cluster) == 0));
    }
}

fn verify_slowly_while_the_log_stands_still(rate: u64, warm_up: Duration) -> Cluster {
    let (mut cluster, resyncs) = after_a_blackout(9);
    let node = learner(&cluster);
    cluster.run_for(SECOND);
    let ordering = cluster.intercept(Traffic::Events, &cluster.voters(), &cluster.voters());
    cluster.nodes().into_iter().for_each(|node| cluster.limit_resyncs_to(node, rate));
    cluster.lose(resyncs);
    cluster.run_for(warm_up);

    let received = cluster.counters(node).resync_received_bytes.total();
    let [first, _, last] =
        [(); 3].map(|()| growth(&mut cluster, |cluster| cluster.control_bytes(node) as u64));

    assert!(cluster.counters(node).resync_received_bytes.total() > 2 * received, "the catch-up went on");
    assert!(last < first * 5 / 4, "the node sent {first} bytes at first, and then {last}");
    cluster.lose(ordering);
    cluster
}

/// The guest's writes keep raising the watermark of the incoming replica.
#[test]
fn reports_of_fills_do_not_pile_up_while_the_log_stands_still() {
    let (mut cluster, guest, block) = monday(Sim::new().nodes(20));
    let ([drained, ..], resyncs) = (cluster.replicas(block), cluster.intercept_all(Traffic::Resyncs));
    set_intent(&mut cluster, drained, Intent::Drain);
    cluster.wait_until(|cluster| cluster.incoming_replica(block).is_some());
    let node = cluster.incoming_replica(block).unwrap();
    assert!(!cluster.voters().contains(&node), "a voter sends no proposals while it knows of no leader");
    cluster.run_for(5 * SECOND);
    let ordering = cluster.intercept(Traffic::Events, &cluster.voters(), &cluster.voters());
    cluster.release(resyncs);

    let [_, second, .., last] = [(); 6].map(|()| {
        let before = cluster.control_bytes(node);
        for _ in 0..20 {
            cluster.write(guest, block, "tuesday");
            cluster.run_for(SECOND);
        }
        cluster.control_bytes(node) - before
    });

    assert!(last < second * 5 / 4, "the node sent {second} bytes at first, and then {last}");
    cluster.lose(ordering);
    cluster.wait_until(|cluster| !cluster.replicas(block).contains(&drained));
}

#[test]
fn a_node_that_lags_behind_the_log_has_its_report_ordered_only_once() {
    let (mut cluster, resyncs) = after_a_blackout(9);
    let node = learner(&cluster);
    cluster.run_for(SECOND);
    let notices = cluster.intercept(Traffic::Notices, &[node], &[]);
    cluster.lose(resyncs);
    let id = cluster.id(node);
    cluster.wait_until(|cluster| {
        cluster.state().members().all(|(of, _)| of == id || cluster.state().doubted_at(of.drive(1)).is_none())
    });
    cluster.run_for(10 * SECOND);
    let (entries, before) =
        (cluster.intercept(Traffic::Events, &cluster.nodes(), &[node]), unverified(&cluster));
    cluster.release(notices);
    cluster.wait_until(|cluster| unverified(cluster) < before);
    cluster.run_for(SECOND);
    let since = cluster.state().position();
    cluster.run_for(5 * SECOND);

    let leader = cluster.control(cluster.leader().unwrap()).unwrap();
    let later = leader.view().unwrap().entries_after(since);
    let is_report = |proposal: &&Proposal| matches!(proposal.event, Event::Verified { .. });
    assert!(!later.is_empty());
    assert_eq!(later.iter().flat_map(|entry| &entry.proposals).filter(is_report).count(), 0);
    cluster.lose(entries);
    cluster.wait_until(|cluster| unverified(cluster) == 0);
}

#[test]
fn verification_leaves_long_gaps_between_epochs_in_a_large_cluster() {
    let (mut cluster, resyncs) = after_a_blackout(30);
    let node = learner(&cluster);
    cluster.intercept_all(Traffic::Notices);
    cluster.lose(resyncs);
    cluster.run_for(5 * SECOND);
    let (id, as_of, &Drive { rejoin_epoch, watermark, .. }) =
        (cluster.id(node), cluster.state().epoch(), cluster.drive_record(node));
    let slots = Vec::from_iter(cluster.state().slots_of(id.drive(1)));

    // One node's reports come in three seconds as those of many would.
    for done in 1..=60 {
        let except = slots[done..].to_vec();
        cluster.propose_as_node(
            node,
            Event::Verified { drive: id.drive(1), rejoin_epoch, as_of, except, watermark },
        );
        cluster.run_for(SECOND / 20);
    }

    let epochs = cluster.state().epoch().0 - as_of.0;
    assert!((10..=21).contains(&epochs), "{epochs} epochs");
}

#[test]
fn verification_takes_no_more_than_an_epoch_for_each_node() {
    let (mut cluster, resyncs) = after_a_blackout(30);
    let before = cluster.state().epoch();
    cluster.lose(resyncs);
    cluster.wait_until(|cluster| unverified(cluster) == 0);

    let epochs = cluster.state().epoch().0 - before.0;
    assert!(epochs <= 21, "{epochs} epochs");
}

#[test]
fn slots_that_wait_for_a_verification_are_not_tried_more_often_for_being_many() {
    let (mut cluster, resyncs) = after_a_blackout(3);
    let [node, _, partner] = cluster.nodes()[..] else { unreachable!() };
    cluster.stop(partner, Ending::Goodbye);
    cluster.lose(resyncs);
    cluster.run_for(20 * SECOND);

    let steps = growth(&mut cluster, |cluster| cluster.counters(node).resync_task_steps);

    assert!(unverified(&cluster) > 1000 && steps < 10_000, "{steps} steps");
    cluster.start(partner);
    cluster.wait_until(|cluster| unverified(cluster) == 0);
}

#[test]
fn in_a_large_cluster_s_cold_start_the_boots_are_logged_before_the_catch_ups_begin() {
    let (mut cluster, guest, block) = monday(Sim::new().nodes(10).zones(5).drives(&[7; 10]));
    for nth in 0..20 {
        cluster.create_disk_of(&format!("idle-{nth}"), 64 << 20);
    }
    let (nodes, killed_in) = (cluster.nodes(), cluster.state().epoch());
    cluster.stop_all(&nodes, Ending::Kill);
    for &node in &nodes {
        cluster.launch(node);
    }

    let mut steps_before_any_boot = 0;
    cluster.wait_until(|cluster| {
        let is_logged = cluster.state().drives().any(|(_, drive)| drive.watermark.boot > killed_in);
        if !is_logged {
            let running = nodes.iter().filter(|&&it| cluster.is_open(cluster.drive(it)));
            steps_before_any_boot = running.map(|&it| cluster.counters(it).resync_task_steps).sum();
        }
        is_logged
    });

    assert_eq!(steps_before_any_boot, 0);
    let read = cluster.begin_read(guest, block);
    assert_eq!(cluster.finish(read), Ok("monday"));
    cluster.settle();
}

#[test]
fn with_whole_copies_trusted_a_guest_goes_on_without_a_host_that_the_blackout_killed() {
    let (mut cluster, guest, block) = monday(Sim::new().nodes(20));
    cluster.intercept_all(Traffic::Vouches);
    let replicas = cluster.replicas(block);
    let dead = replicas.into_iter().find(|it| !cluster.voters().contains(it)).unwrap();
    let behind = replicas.into_iter().find(|&it| it != dead).unwrap();
    cluster.command(Command::TrustWholeCopies(true));
    cluster.command(Command::SetGrace(30 * SECOND));
    cluster.run_for(SECOND);
    let missed = cluster.intercept(Traffic::Writes, &[cluster.gateway(1)], &[behind]);
    cluster.write(guest, block, "tuesday");
    cluster.stop_all(&cluster.nodes(), Ending::PowerLoss);
    cluster.lose(missed);
    cluster.nodes_but(&[dead]).into_iter().for_each(|node| cluster.launch(node));

    let read = cluster.begin_read(guest, block);
    assert!(!cluster.comes_within(30 * SECOND, |cluster| cluster.has_ended(read)));
    assert_eq!(cluster.finish(read), Ok("tuesday"));
    cluster.write(guest, block, "wednesday");
    cluster.start(dead);
    cluster.settle();
    assert_eq!(cluster.replicas(block).map(|node| cluster.copy_on(node, block)), [Some("wednesday"); 3]);
}

#[test]
fn whole_copies_are_trusted_although_one_of_their_hosts_failed_just_before_the_blackout() {
    let is_read = |fails_early: bool| {
        let (mut cluster, guest, block) = monday(Sim::new().nodes(8));
        cluster.close(guest);
        cluster.command(Command::TrustWholeCopies(true));
        cluster.command(Command::SetGrace(30 * SECOND));
        cluster.run_for(cluster.lease() * 2);
        let [early, dead, _] = cluster.replicas(block);
        if fails_early {
            cluster.stop(early, Ending::PowerLoss);
            cluster.wait_until(|cluster| cluster.slot(block).stand_in().is_some());
            cluster.run_for(SECOND);
        }
        cluster.stop_all(&cluster.nodes(), Ending::PowerLoss);
        cluster.nodes_but(&[dead]).into_iter().for_each(|node| cluster.launch(node));
        let guest = cluster.open(guest.gateway, block);
        let read = cluster.begin_read(guest, block);
        cluster.comes_within(120 * SECOND, |cluster| cluster.has_ended(read))
    };

    assert!(is_read(false));
    let is_read = is_read(true);
    paddock_known_issue::expect_failure("the read waits", || assert!(is_read, "the read waits"));
}
