//! A revoked node adds nothing to the log after its revocation, not even the empty entry that begins a term.

use std::sync::Arc;
use std::time::Duration;

use paddock_consensus::Tuning;
use paddock_membership::{Command, Entry, Event};

use super::scene::Scene;
use crate::cluster::{Cluster, creation};
use crate::{LEASE, millis, seconds};

#[test]
fn a_voter_is_not_elected_for_an_empty_entry_that_a_revoked_node_put_after_its_revocation() {
    let Scene { mut cluster, behind, .. } = lose_the_leader_after_an_empty_entry(seconds(1));
    let end = cluster.now + seconds(3);
    while cluster.now < end {
        cluster.run_for(millis(1));
        assert_ne!(cluster.process(behind).control.leader(), Some(cluster.id(behind)));
    }
    assert!(keeps_the_true_disk(cluster, behind));
}

#[test]
fn an_empty_entry_of_a_revoked_node_does_not_replace_one_whose_leader_died_as_it_was_committed() {
    let Scene { mut cluster, behind, .. } = lose_the_leader_after_an_empty_entry(Duration::ZERO);
    cluster.run_for(seconds(3));
    assert!(keeps_the_true_disk(cluster, behind), "a committed entry is lost");
}

/// The leader dies `delay` after it has committed the true entry at that position. The misled voter is then back, and
/// cannot fetch yet.
fn lose_the_leader_after_an_empty_entry(delay: Duration) -> Scene {
    let mut scene = Scene::before_revocation();
    let Scene { ref mut cluster, behind, informed, liar, .. } = scene;
    cluster.run_for(seconds(1));
    cluster.power_off([liar]);
    let leader = cluster.leader();
    let follower = informed.into_iter().find(|&host| host != leader).unwrap();
    let revoke = Command::Revoke { subject: format!("node/n{liar}"), through: 1 };
    cluster.order(leader, Event::command(revoke, cluster.newest.position()), seconds(1)).unwrap();
    let mut lie = scene.missed_entries();
    let revocation = lie[lie.len() - 1].clone();
    let (position, term) = (revocation.position.next(), revocation.term + 100);
    lie.push(Arc::new(Entry { position, term, proposals: Vec::new() }));
    scene.append(lie);

    let cluster = &mut scene.cluster;
    assert_eq!(cluster.position(behind), revocation.position, "the empty entry passed for committed");
    cluster.create_disk(leader, "true");
    cluster.run_for(delay);
    cluster.power_off([leader]);
    cluster.lose_frames_for(&[follower]);
    cluster.run_for(seconds(3));
    cluster.may_fork = true;
    cluster.cuts.clear();
    cluster.hosts[follower].loses_entries = true;
    scene
}

fn keeps_the_true_disk(mut cluster: Cluster, behind: usize) -> bool {
    for host in &mut cluster.hosts {
        host.loses_entries = false;
    }
    cluster.create_disk(behind, "later");
    cluster.process(behind).control.view().unwrap().disk_named("true").is_some()
}

/// The next leader commits it along with the empty entry that begins its term.
#[test]
fn a_revocation_that_was_not_committed_before_a_blackout_holds_up_no_leader() {
    for seed in 0..40 {
        let mut cluster = Cluster::new(seed, 3, 3, Tuning::default());
        cluster.run_for(seconds(1));
        let revoke = Command::Revoke { subject: "node/former".into(), through: 1 };
        let event = Event::command(revoke, cluster.newest.position());
        let leader = cluster.leader();
        cluster.tell(leader, |process, now| process.control.propose(now, event));
        cluster.run_for(Duration::from_micros(seed * 100));
        cluster.tell(leader, |process, now| process.control.propose(now, creation("next")));
        cluster.run_for(Duration::from_micros(seed * 50));
        cluster.power_off(cluster.all());
        cluster.run_for(seconds(1));

        cluster.start(cluster.all());
        cluster.settle(LEASE * 2);
        cluster.create_disk(0, "later");
    }
}

/// That voter may win the election with the longest log, and can never commit an entry of its new term.
#[test]
fn a_voter_whose_own_revocation_was_not_committed_before_a_restart_holds_up_no_other_leader() {
    let mut revocations = 0;
    for seed in 0..40 {
        let mut cluster = Cluster::new(seed, 3, 3, Tuning::default());
        cluster.run_for(seconds(1));
        let leader = cluster.leader();
        let revoke = Command::Revoke { subject: format!("node/n{leader}"), through: 1 };
        let event = Event::command(revoke, cluster.newest.position());
        cluster.cut_off(&[leader]);
        cluster.tell(leader, |process, now| process.control.propose(now, event));
        cluster.run_for(millis(20));
        cluster.kill(cluster.all());
        cluster.cuts.clear();

        cluster.start(cluster.all());
        cluster.order((leader + 1) % 3, creation("later"), LEASE * 2).unwrap();
        revocations += usize::from(cluster.newest.has_revoked_any_node());
    }
    assert!(revocations > 0, "it never won the election");
}
