//! A node that was revoked lies to a voter that has not heard of that.

mod elections;
mod false_states;
mod scene;

use std::sync::Arc;

use paddock_consensus::Exit;
use paddock_known_issue::expect_failure;
use paddock_learner::liveness::KnownBoots;
use paddock_learner::message::{
    Newcomers, RaftKind, RaftMessage, RecoveryReply, Request, Statement, Testimony,
};
use paddock_membership::{Command, Entry, Event, Session, VoterBoot};
use paddock_types::Peer;

use self::scene::{Scene, entries, forged_entry, raft};
use crate::cluster::Cluster;
use crate::{LEASE, seconds};

const LAST_BOOT: VoterBoot = VoterBoot { serial: u64::MAX, number: 0 };

#[test]
fn a_revoked_node_does_not_shut_voters_out_by_way_of_one_that_never_heard_of_the_revocation() {
    let mut scene = Scene::after_revocation();
    let newcomers = scene.last_boots(scene.cluster.all());
    scene.lie(Statement::Raft { message: raft(RaftKind::HeartbeatReply, 1), boot: LAST_BOOT, newcomers });
    scene.cluster.cuts.clear();
    scene.cluster.run_for(LEASE * 2);
    scene.cluster.create_disk(scene.informed[0], "later");
}

#[test]
fn false_boots_stop_no_voter_and_no_lease_and_end_once_their_receiver_has_heard_of_the_revocation() {
    for restarts in [false, true] {
        let mut scene = Scene::after_revocation();
        let newcomers = scene.last_boots(scene.informed);
        scene.lie(Statement::Raft {
            message: raft(RaftKind::HeartbeatReply, 1),
            boot: scene.boot,
            newcomers,
        });
        let Scene { mut cluster, behind, informed, .. } = scene;
        cluster.run_for(seconds(1));
        if restarts {
            cluster.kill([behind]);
            cluster.start([behind]);
        }

        cluster.cuts.clear();
        for _ in 0..100 {
            cluster.run_for(LEASE / 50);
            let works =
                |host: usize| cluster.hosts[host].note.is_some() && cluster.process(host).lease > cluster.now;
            assert!(informed.into_iter().all(works), "a voter was stopped");
        }

        cluster.settle(seconds(5));
        cluster.power_off([informed[0]]);
        cluster.create_disk(behind, "with-its-vote");
    }
}

#[test]
fn a_voter_is_not_elected_for_entries_that_a_revoked_node_gave_it() {
    let mut scene = Scene::after_revocation();
    let (last, term) = (scene.last_entry(), scene.last_entry().term + 100);
    let message = RaftMessage {
        index: last.position.0,
        log_term: last.term,
        entries: vec![forged_entry(last.position.next(), term)],
        ..raft(RaftKind::Append, term)
    };
    scene.lie(Statement::Raft { message, boot: scene.boot, newcomers: Newcomers::new() });
    let Scene { mut cluster, behind, informed, .. } = scene;
    cluster.run_for(seconds(1));

    // It asks for a vote while nobody leads, and before it can fetch anything.
    let leader = cluster.leader();
    let follower = informed.into_iter().find(|&host| host != leader).unwrap();
    cluster.power_off([leader]);
    cluster.run_for(seconds(3));
    cluster.cuts.clear();
    cluster.hosts[follower].loses_entries = true;
    cluster.run_for(seconds(3));
    cluster.hosts[follower].loses_entries = false;

    cluster.create_disk(behind, "later");
    assert!(cluster.newest.disk_named("forged").is_none());
}

#[test]
fn a_revoked_node_does_not_use_up_the_terms_by_way_of_a_voter_that_is_behind() {
    let mut scene = Scene::after_revocation();
    let highest_taken = scene.cluster.process(scene.behind).control.view().unwrap().highest_credible_term();
    for term in [highest_taken, u64::MAX] {
        let message = raft(RaftKind::Heartbeat, term);
        scene.lie(Statement::Raft { message, boot: scene.boot, newcomers: Newcomers::new() });
    }

    scene.cluster.cuts.clear();
    scene.cluster.run_for(LEASE);
    scene.cluster.settle(seconds(5));
    scene.cluster.create_disk(scene.behind, "later");
}

#[test]
fn a_voter_that_is_behind_installs_an_entry_that_a_revoked_node_calls_committed() {
    let mut scene = Scene::after_revocation();
    let entries = scene.forged_entries();
    expect_failure("two entries were installed at one position", move || scene.lie(entries));
}

#[test]
fn one_of_three_voters_whose_lease_has_ended_does_not_believe_another_that_is_revoked() {
    let mut scene = Scene::before_revocation();
    let Scene { ref mut cluster, informed, .. } = scene;
    cluster.run_for(seconds(1));
    let leader = cluster.leader();
    let liar = informed.into_iter().find(|&host| host != leader).unwrap();
    let revoke = Command::Revoke { subject: format!("node/n{liar}"), through: 1 };
    cluster.order(leader, Event::command(revoke, cluster.newest.position()), seconds(1)).unwrap();
    cluster.run_for(LEASE * 2);
    (cluster.may_fork, scene.liar) = (true, liar);

    scene.lie(scene.forged_entries());
    scene.accuse_the_others();
    scene.cluster.run_for(seconds(1));

    let is_misled = scene.is_misled(scene.behind);
    expect_failure("it was believed", || assert!(!is_misled, "it was believed"));
}

#[test]
fn a_voter_whose_lease_has_ended_believes_no_revoked_node_that_it_hears_alone() {
    type Lie = fn(&mut Scene, Vec<Arc<Entry>>);
    let lies: [Lie; 4] = [
        |scene, forged| scene.lie(entries(forged)),
        |scene, forged| scene.append(forged),
        |scene, forged| scene.give_snapshot(&forged),
        |scene, forged| scene.cluster.tell(scene.behind, |process, now| process.control.offer(now, &forged)),
    ];
    for (number, lie) in lies.into_iter().enumerate() {
        let mut scene = Scene::ready_for_forgery();
        scene.cluster.run_for(LEASE);
        let last = scene.last_entry();
        lie(&mut scene, vec![forged_entry(last.position.next(), last.term)]);
        scene.accuse_the_others();
        scene.cluster.run_for(seconds(1));
        assert!(!scene.is_misled(scene.behind), "lie {number}");

        scene.cluster.may_fork = false;
        scene.cluster.cuts.clear();
        scene.cluster.settle(LEASE);
        assert_eq!(scene.misled(), [], "lie {number}");
    }
}

/// The voter that is cut off with the gateway knows no more, and has no lease either.
#[test]
fn a_gateway_whose_lease_has_ended_takes_no_excerpt_that_no_second_node_confirms() {
    let mut cluster = Cluster::of(4, 3);
    let gateway = cluster.add_gateway();
    cluster.start([gateway]);
    cluster.settle(seconds(3));
    let (behind, sender) =
        (cluster.voters()[1], cluster.all().find(|it| !cluster.voters().contains(it)).unwrap());
    cluster.cut_off(&[gateway]);
    cluster.cut_off(&[behind]);
    cluster.create_disk(sender, "unconfirmed");
    cluster.run_for(LEASE * 2);

    let before = cluster.position(gateway);
    cluster.cuts.retain(|&(from, to)| from.max(to) != gateway || ![behind, sender].contains(&from.min(to)));
    cluster.run_for(LEASE);
    assert_eq!(cluster.position(gateway), before);

    cluster.cuts.clear();
    cluster.settle(LEASE);
}

/// Why no rule can prevent that: in this run the sender is honest, and the voter must believe it.
#[test]
fn a_voter_that_is_behind_cannot_tell_a_revoked_node_from_the_only_one_that_it_can_reach() {
    let (revoked, mut honest) = (Scene::after_revocation(), Scene::before_revocation());
    honest.cluster.create_disk(honest.informed[0], "true");
    let [one, other] = [&revoked, &honest].map(|scene| &scene.cluster.hosts[scene.behind]);
    assert!((&one.file, &one.note) == (&other.file, &other.note), "the voter can tell");

    let Scene { mut cluster, behind, liar, .. } = honest;
    cluster.cuts.retain(|&(from, to)| ![from, to].contains(&liar));
    let from = Peer::Node(cluster.id(liar));
    let (entries, head) = (cluster.newest.entries_after(cluster.position(behind)), cluster.newest.position());
    cluster.tell(behind, |process, now| {
        process.control.receive(now, from, Statement::Entries { entries, head }.into())
    });
    assert!(cluster.process(behind).control.view().unwrap().disk_named("true").is_some());
}

/// The lie is of the revocation's own term, so its ids are those of true entries.
#[test]
fn a_node_that_knows_of_a_revocation_gets_no_false_entries_by_way_of_one_that_did_not() {
    let Scene { mut cluster, behind, liar, .. } = Scene::after_revocation();
    cluster.run_for(seconds(1));
    cluster.may_fork = true;
    let (last, mut entries) =
        (cluster.newest.position(), cluster.newest.entries_after(cluster.position(behind)));
    entries.push(forged_entry(last.next(), entries[entries.len() - 1].term));
    let (from, lie) = (Peer::Node(cluster.id(liar)), Statement::Entries { entries, head: last.next() });
    cluster.tell(behind, |process, now| process.control.receive(now, from, lie.into()));

    cluster.cuts.clear();
    cluster.run_for(LEASE);
    let is_misled = |host| cluster.process(host).control.view().unwrap().disk_named("forged").is_some();
    let misled = Vec::from_iter(cluster.all().filter(|&host| host != behind && is_misled(host)));
    assert_eq!(misled, [], "false entries were passed on");
}

#[test]
fn a_revoked_node_is_not_heard_beyond_its_revocation_in_any_kind_of_message() {
    let lies: [fn(&mut Scene); 7] = [
        |scene| scene.lie(entries(scene.truth_and_a_lie())),
        |scene| scene.append(scene.truth_and_a_lie()),
        // All these frames were read before the link was closed.
        |scene| {
            for entry in scene.truth_and_a_lie() {
                scene.lie(entries(vec![entry]));
            }
        },
        // The voter keeps its own copy of the revocation in place of an empty entry with that id.
        |scene| {
            let mut lie = scene.truth_and_a_lie();
            let message = RaftMessage { commit: 0, ..scene.append_of(lie.clone()) };
            scene.lie(Statement::Raft { message, boot: scene.boot, newcomers: Newcomers::new() });
            scene.hide_revocation(&mut lie);
            scene.lie(entries(lie));
        },
        |scene| {
            for entry in scene.truth_and_a_lie() {
                scene.cluster.tell(scene.behind, |process, now| process.control.offer(now, &[entry]));
            }
        },
        |scene| scene.give_snapshot(&scene.truth_and_a_lie()),
        // It poses as the leader of the revocation's own term.
        |scene| {
            let mut message = scene.append_of(scene.truth_and_a_lie());
            message.term -= 1;
            scene.lie(Statement::Raft { message, boot: scene.boot, newcomers: Newcomers::new() });
        },
    ];
    for (number, lie) in lies.into_iter().enumerate() {
        let mut scene = Scene::ready_for_forgery();
        lie(&mut scene);
        assert!(!scene.is_misled(scene.behind), "lie {number}");

        scene.cluster.may_fork = false;
        scene.cluster.cuts.clear();
        scene.cluster.settle(LEASE * 2);
        scene.cluster.create_disk(scene.behind, "later");
        assert_eq!(scene.misled(), [], "lie {number}");
    }
}

#[test]
fn a_voter_whose_false_entries_hide_or_put_off_a_revocation_is_stopped_and_misleads_nobody() {
    for (is_put_off, is_snapshot) in [(false, false), (true, false), (false, true)] {
        let mut scene = Scene::ready_for_forgery();
        let mut lie = scene.truth_and_a_lie();
        let revocation = scene.hide_revocation(&mut lie);
        if is_put_off {
            let position = lie[lie.len() - 1].position.next();
            lie.push(Arc::new(Entry { position, ..Entry::clone(&revocation) }));
        }
        if is_snapshot {
            scene.give_snapshot(&lie);
        } else {
            scene.lie(entries(lie));
        }
        assert!(scene.is_misled(scene.behind));

        scene.cluster.cuts.clear();
        scene.cluster.run_for(LEASE);
        assert_eq!(scene.cluster.hosts[scene.behind].exit, Some(Exit::Forked));
        assert_eq!(scene.misled(), []);
        scene.cluster.create_disk(scene.informed[0], "later");
    }
}

/// The voter has heard nothing from the other node since the lie, and so has not noticed the fork itself.
#[test]
fn entries_that_a_misled_voter_pushes_are_not_installed() {
    let mut scene = Scene::ready_for_forgery();
    let mut lie = scene.truth_and_a_lie();
    scene.hide_revocation(&mut lie);
    scene.lie(entries(lie));
    let (behind, informed) = (scene.behind, scene.informed[0]);
    let (peer, after) = (scene.cluster.process(informed).peer, scene.cluster.position(informed));
    scene.cluster.cuts.remove(&(behind, informed));

    let request = Request::Pull { after };
    scene.cluster.tell(behind, |process, now| process.control.receive(now, peer, request.into()));
    scene.cluster.run_for(seconds(1));

    assert_eq!(scene.misled(), [behind]);
}

#[test]
fn a_voter_that_is_forced_keeps_no_false_boots_from_fewer_than_a_majority() {
    force_voter_3_and_find_no_boots(answer_a_survey_with_a_lie(&[4]));
}

#[test]
fn a_voter_keeps_no_false_boots_from_a_reply_whose_sender_it_has_since_found_to_be_revoked() {
    let mut cluster = answer_a_survey_with_a_lie(&[2, 4]);
    let (entries, head) = (cluster.newest.entries_after(cluster.position(3)), cluster.newest.position());
    let (from, news) = (Peer::Node(cluster.id(1)), Statement::Entries { entries, head });
    cluster.tell(3, |process, now| process.control.receive(now, from, news.into()));
    let testimony = Testimony {
        asked: cluster.now,
        has_lease: true,
        revoked: vec![(cluster.id(4), 1)],
        voters: Vec::new(),
    };
    let (from, confirmation) = (Peer::Node(cluster.id(0)), Statement::Testimony(testimony));
    cluster.tell(3, |process, now| process.control.receive(now, from, confirmation.into()));
    force_voter_3_and_find_no_boots(cluster);
}

/// Voter 3 of five starts alone, having missed the revocation of voter 4. That one's reply names a false boot.
fn answer_a_survey_with_a_lie(senders: &[usize]) -> Cluster {
    let mut cluster = Cluster::of(5, 5);
    cluster.run_for(seconds(1));
    cluster.power_off([3, 4]);
    cluster.cut_off(&[3]);
    cluster.hosts[4].serial = 2;
    cluster.start([4]);
    cluster.wait(LEASE, "its first host is revoked", |cluster| cluster.newest.is_revoked("node/n4", 1));
    let session = Session(7);
    cluster.start_as(3, session);
    cluster.run_for(seconds(1));

    let view = cluster.process(3).control.view().unwrap().clone();
    assert!(!view.is_revoked("node/n4", 1));
    let boots = Vec::from_iter(cluster.all().map(|host| view.member(cluster.id(host)).unwrap().voter_boot.0));
    let number = (((boots[3].number >> u64::BITS) + 1) << u64::BITS) | u128::from(session.0);
    for &sender in senders {
        let newcomers = Newcomers::from_iter((sender == 4).then(|| (cluster.id(0), LAST_BOOT)));
        let reply = Statement::RecoveryReply(Box::new(RecoveryReply {
            session,
            boot: VoterBoot { number, ..boots[3] },
            known: KnownBoots { own: boots[sender], newcomers },
            committed: view.position(),
            watermark: None,
            has_leader: false,
            pending_voters: None,
        }));
        let from = Peer::Node(cluster.id(sender));
        cluster.tell(3, |process, now| process.control.receive(now, from, reply.into()));
    }
    cluster
}

fn force_voter_3_and_find_no_boots(mut cluster: Cluster) {
    cluster.force_quorum(3);
    cluster.wait(seconds(1), "it votes", |cluster| cluster.hosts[3].note.is_some());
    assert_eq!(cluster.hosts[3].note.as_ref().unwrap().newcomers, Newcomers::new());
}
