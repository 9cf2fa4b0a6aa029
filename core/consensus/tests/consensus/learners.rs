//! The in-order-log rule: every process gets every entry, soon, and at a bounded cost.

use paddock_consensus::Tuning;
use paddock_membership::{Command, Event};

use crate::cluster::{Cluster, creation};
use crate::{LEASE, millis, seconds};

#[test]
fn a_join_storm_makes_ten_epochs_a_second_at_most_and_no_joiner_waits_long() {
    let mut cluster = Cluster::of(20, 5);
    let (epoch, mut started) = (cluster.newest.epoch(), Vec::new());
    for step in 0..75 {
        if step < 60 {
            let host = cluster.add_node(step % 5);
            cluster.start([host]);
            started.push((host, cluster.now));
        }
        cluster.run_for(millis(16));
        let mut overdue = started.iter().filter(|&&(_, at)| cluster.now - at >= millis(150));
        assert!(overdue.all(|&(host, _)| cluster.newest.is_host_present(cluster.id(host))));
    }
    cluster.settle(seconds(1));
    assert!(cluster.newest.epoch().0 - epoch.0 <= 11);
    assert!(
        cluster
            .all()
            .all(|host| cluster.process(host).control.epochs() == cluster.process(0).control.epochs())
    );
}

#[test]
fn many_proposals_share_few_entries_and_one_alone_takes_milliseconds() {
    let mut cluster = Cluster::of(9, 3);
    let position = cluster.newest.position();
    cluster.tell(8, |process, now| {
        (0..5000).for_each(|disk| _ = process.control.propose(now, creation(&format!("d{disk}"))))
    });
    cluster.wait(millis(100), "all are ordered", |cluster| cluster.process(8).outcomes.len() == 5000);
    assert!(cluster.process(8).outcomes.values().all(Result::is_ok));
    assert!(cluster.newest.position().0 - position.0 < 20);
    cluster.all().for_each(|host| cluster.order(host, Event::Barrier, millis(8)).unwrap());
}

#[test]
fn an_event_that_is_proposed_all_through_an_outage_is_ordered_once() {
    let mut cluster = Cluster::of(3, 3);
    let propose = |cluster: &mut Cluster| {
        cluster.tell(0, |process, now| process.control.propose_once(now, Event::Barrier));
        cluster.run_for(seconds(1));
    };
    let earlier = cluster.process(0).outcomes.len();
    cluster.pause([1, 2]);
    (0..20).for_each(|_| propose(&mut cluster));
    cluster.resume([1, 2]);
    cluster.run_for(seconds(5));
    assert_eq!(cluster.process(0).outcomes.len(), earlier + 1);

    propose(&mut cluster);
    assert_eq!(cluster.process(0).outcomes.len(), earlier + 2);
}

#[test]
fn a_node_that_is_behind_does_not_wait_for_paused_voters() {
    let mut caught_up = 0;
    for pair in 0..3 {
        let mut cluster = Cluster::of(30, 5);
        // Until then the founder, which was everybody's first source, still pushes to them.
        cluster.run_for(seconds(6));
        let leader = cluster.leader();
        cluster.pause(cluster.voters().into_iter().filter(|&voter| voter != leader).skip(pair * 2).take(2));
        cluster.order(leader, Event::Barrier, millis(10)).unwrap();
        cluster.pause([leader]);
        cluster.run_for(millis(2));

        let position = cluster.newest.position();
        let is_behind = |cluster: &Cluster, host| cluster.runs(host) && cluster.position(host) < position;
        for host in cluster.all().filter(|&host| is_behind(&cluster, host)).collect::<Vec<_>>() {
            cluster.tell(host, |process, now| process.control.behind(now, position, None));
            caught_up += 1;
        }
        cluster
            .wait(millis(10), "all have it", |cluster| !cluster.all().any(|host| is_behind(cluster, host)));
    }
    assert!(caught_up >= 10);
}

#[test]
fn a_slow_network_is_not_made_slower_by_sending_large_entries_many_times() {
    let mut cluster = Cluster::of(60, 20);
    cluster.run_for(seconds(6));
    cluster.latency = 20_000..40_000;
    cluster.hosts.iter_mut().for_each(|host| host.sent_bytes = 0);
    let before = cluster.hosts[59].file.len();
    cluster.tell(59, |process, now| {
        (0..20_000).for_each(|disk| _ = process.control.propose(now, creation(&format!("d{disk}"))));
    });
    cluster.wait(seconds(10), "all are ordered", |cluster| cluster.process(59).outcomes.len() == 20_000);
    cluster.settle(seconds(2));

    let needed = 60 * (cluster.hosts[59].file.len() - before);
    let sent: usize = cluster.hosts.iter().map(|host| host.sent_bytes).sum();
    assert!(sent < needed * 3 / 2, "{sent} bytes were sent where {needed} were needed");
}

#[test]
fn entries_are_installed_while_a_snapshot_is_being_encoded() {
    let mut cluster = Cluster::new(1, 3, 3, Tuning { log_entries: 4, ..Tuning::default() });
    cluster.run_for(seconds(10));
    cluster.encoding_time = millis(400);
    let learner = cluster.add_node(0);
    cluster.start([learner]);
    for host in (0..3).cycle().take(20) {
        cluster.order(host, Event::Barrier, millis(10)).unwrap();
    }
    assert!(cluster.process(learner).control.view().is_none());
    cluster.settle(millis(600));
}

#[test]
fn a_download_ends_although_later_learners_keep_needing_newer_snapshots() {
    let mut cluster = Cluster::new(1, 1, 1, Tuning { log_entries: 1, batch_bytes: 200, ..Tuning::default() });
    (0..1000).for_each(|_| {
        cluster
            .order(0, Event::command(Command::SetGrace(LEASE), cluster.newest.position()), seconds(1))
            .unwrap()
    });
    cluster.latency = 20_000..21_000;
    let first = cluster.add_node(0);
    cluster.start([first]);
    for _ in 0..20 {
        cluster.run_for(millis(200));
        (0..40).for_each(|_| cluster.order(0, Event::Barrier, seconds(1)).unwrap());
        let later = cluster.add_node(0);
        cluster.start([later]);
    }
    assert!(cluster.process(first).control.view().is_some(), "the download began anew each time");
}

#[test]
fn a_gateway_cannot_answer_for_a_node_by_guessing_its_next_id() {
    let mut cluster = Cluster::of(3, 3);
    let gateway = cluster.add_gateway();
    cluster.start([gateway]);
    cluster.settle(seconds(1));
    let victim = (cluster.leader() + 1) % 3;
    cluster.cuts.extend(cluster.all().map(|other| (victim, other)));
    let id = cluster.tell(victim, |process, now| process.control.propose(now, creation("wanted")));
    cluster.tell(gateway, |process, now| process.control.propose_as(now, id, Event::Barrier));
    cluster.run_for(seconds(1));
    assert!(
        cluster.process(gateway).outcomes.contains_key(&id) && cluster.process(victim).outcomes.is_empty()
    );

    cluster.cuts.clear();
    cluster.wait(seconds(1), "it is ordered", |cluster| cluster.newest.disk_named("wanted").is_some());
}

#[test]
fn files_stay_bounded_and_a_node_away_longer_than_the_log_still_rejoins() {
    let tuning =
        Tuning { log_entries: 8, log_bytes: 1000, batch_bytes: 200, history_epochs: 20, ..Tuning::default() };
    let mut cluster = Cluster::new(1, 3, 3, tuning);
    cluster.kill([2]);
    for weight in 2..500 {
        cluster.order(0, Event::Barrier, seconds(2)).unwrap();
        if weight % 10 == 0 {
            cluster
                .order(
                    0,
                    Event::command(
                        Command::SetWeight { node: cluster.id(0), weight },
                        cluster.newest.position(),
                    ),
                    seconds(1),
                )
                .unwrap();
        }
        assert!(cluster.hosts[0].file.len() < 5000);
    }
    cluster.start([2]);
    cluster.settle(seconds(2));
    cluster.kill([2]);
    cluster.start([2]);
    cluster.settle(seconds(2));
    let epochs = cluster.process(2).control.epochs();
    assert!(epochs.len() == 20 && epochs.windows(2).all(|pair| pair[0].epoch.next() == pair[1].epoch));
    assert_eq!(epochs, cluster.process(0).control.epochs());
}

#[test]
fn a_proposer_that_loads_a_snapshot_takes_its_outcomes_from_that() {
    let mut cluster = Cluster::new(1, 9, 3, Tuning { log_entries: 4, ..Tuning::default() });
    let proposer = cluster.all().find(|host| !cluster.voters().contains(host)).unwrap();
    cluster.control_cuts.extend(cluster.all().map(|other| (other, proposer)));
    cluster.tell(proposer, |process, now| process.control.propose(now, creation("wanted")));
    cluster.wait(seconds(1), "it is ordered", |cluster| cluster.newest.disk_named("wanted").is_some());
    cluster.control_cuts.extend(cluster.all().map(|other| (proposer, other)));
    (0..20).for_each(|_| cluster.order(cluster.leader(), Event::Barrier, seconds(1)).unwrap());

    cluster.control_cuts.clear();
    let newest = cluster.newest.position();
    cluster.wait(seconds(3), "it has the snapshot", |cluster| cluster.position(proposer) >= newest);
    assert_eq!(Vec::from_iter(cluster.process(proposer).outcomes.values()), [&Ok(())]);
}

#[test]
fn a_node_that_is_out_is_found_although_every_node_that_it_knew_is_gone() {
    let mut cluster = Cluster::of(4, 4);
    let grace = Command::SetGrace(LEASE);
    cluster.order(0, Event::command(grace, cluster.newest.position()), seconds(1)).unwrap();
    cluster.kill([3]);
    let successors = Vec::from_iter((0..7).map(|zone| cluster.add_node(4 + zone)));
    cluster.start(successors);
    for known in 0..3 {
        cluster.run_for(seconds(10));
        cluster.kill([known]);
    }
    cluster.run_for(seconds(10));

    cluster.start([3]);
    cluster.wait(seconds(10), "it has rejoined", |cluster| cluster.newest.is_host_present(cluster.id(3)));
}

#[test]
fn six_hundred_nodes_agree_and_only_the_listeners_traffic_grows() {
    let idle_traffic = |cluster: &mut Cluster| {
        cluster.hosts.iter_mut().for_each(|host| host.sent_bytes = 0);
        cluster.run_for(seconds(5));
        let most = |listens| {
            let hosts = cluster.all().filter(|&host| cluster.newest.is_listener(cluster.id(host)) == listens);
            hosts.map(|host| cluster.hosts[host].sent_bytes).max().unwrap()
        };
        (most(false), most(true))
    };
    let (mut small, mut large) = (Cluster::of(60, 20), Cluster::of(600, 20));
    let (small_traffic, large_traffic) = (idle_traffic(&mut small), idle_traffic(&mut large));
    assert!(
        large_traffic.0 < small_traffic.0 * 3 / 2 && large_traffic.1 < small_traffic.1 * 10,
        "{small_traffic:?} grew to {large_traffic:?}"
    );
    large.power_off(large.all());
    large.start(large.all());
    large.settle(seconds(3));
}

#[test]
fn a_proposal_that_was_withdrawn_during_a_partition_is_not_sent_again_when_it_heals() {
    let mut cluster = Cluster::of(3, 3);
    let proposer = (cluster.leader() + 1) % 3;
    cluster.cut_off(&[proposer]);
    let [withdrawn, _] = ["withdrawn", "wanted"]
        .map(|name| cluster.tell(proposer, |process, now| process.control.propose(now, creation(name))));
    cluster.run_for(seconds(8));

    cluster.tell(proposer, |process, _| process.control.withdraw(withdrawn));
    // A voter keeps what it cannot forward for two seconds.
    cluster.run_for(seconds(3));
    cluster.cuts.clear();
    cluster
        .wait(seconds(10), "the other is ordered", |cluster| cluster.newest.disk_named("wanted").is_some());
    cluster.run_for(seconds(2));

    assert!(cluster.newest.disk_named("withdrawn").is_none());
}
