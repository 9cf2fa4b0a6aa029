//! A node that was revoked lies to a voter that has not heard of that.

use std::sync::Arc;
use std::time::Duration;

use paddock_consensus::{Exit, Message, Tuning};
use paddock_known_issue::expect_failure;
use paddock_learner::applied::Snapshot;
use paddock_learner::liveness::KnownBoots;
use paddock_learner::message::{
    Newcomers, RaftKind, RaftMessage, RecoveryReply, Request, SnapshotChunk, Statement, Testimony,
};
use paddock_membership::{Command, Entry, Event, Proposal, ProposalId, Session, Subject, VoterBoot};
use paddock_types::{Peer, Position};

use crate::cluster::{Cluster, creation};
use crate::{LEASE, millis, seconds};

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
    let lies: [fn(&mut Scene); 6] = [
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

/// The false entry comes before the revocation, so the voter's record of that is true.
#[test]
fn a_gateway_that_starts_gets_a_false_state_from_a_voter_that_was_misled_before_the_revocation() {
    let mut scene = Scene::before_revocation();
    scene.cluster.create_disk(scene.informed[0], "true");
    scene.revoke();
    scene.cluster.may_fork = true;
    let mut lie = scene.missed_entries();
    lie[0] = forged_entry(lie[0].position, lie[0].term);
    scene.lie(entries(lie));

    let gateway = scene.cluster.add_gateway();
    scene.cluster.cuts.clear();
    scene.cluster.cut_off(&[gateway]);
    scene.cluster.cuts.retain(|&(from, to)| ![from, to].contains(&scene.behind));
    scene.cluster.start([gateway]);
    scene.cluster.tell(gateway, |process, now| process.control.hold(now, Subject::Name("forged".into())));
    scene.cluster.run_for(seconds(2));

    let is_misled = scene.is_misled(gateway);
    expect_failure("a false state was passed on", || assert!(!is_misled, "a false state was passed on"));
}

/// An excerpt replaces all that the gateway had, so its knowing of the revocation does not help.
#[test]
fn a_gateway_that_runs_gets_a_false_state_from_a_voter_that_was_misled_before_the_revocation() {
    let mut scene = Scene::before_revocation();
    let gateway = scene.cluster.add_gateway();
    scene.cluster.cuts.extend([(gateway, scene.behind), (scene.behind, gateway)]);
    scene.cluster.start([gateway]);
    scene.cluster.run_for(seconds(1));
    scene.cluster.create_disk(scene.informed[0], "true");
    scene.revoke();
    scene.cluster.wait(LEASE, "it knows", |cluster| cluster.position(gateway) == cluster.newest.position());
    scene.cluster.may_fork = true;
    let mut lie = scene.missed_entries();
    let nth = lie.iter().position(|it| it.proposals.iter().any(|it| it.event.creates_a_disk())).unwrap();
    lie[nth] = forged_entry(lie[nth].position, lie[nth].term);
    scene.lie(entries(lie));

    scene.cluster.cuts.clear();
    scene.cluster.cut_off(&[gateway]);
    scene.cluster.cuts.retain(|&(from, to)| ![from, to].contains(&scene.behind));
    scene.cluster.tell(gateway, |process, now| process.control.hold(now, Subject::Name("forged".into())));
    scene.cluster.run_for(seconds(2));

    let is_misled = scene.is_misled(gateway);
    expect_failure("a false state was passed on", || assert!(!is_misled, "a false state was passed on"));
}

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
fn an_empty_entry_of_a_revoked_node_can_replace_one_whose_leader_died_as_it_was_committed() {
    let Scene { mut cluster, behind, .. } = lose_the_leader_after_an_empty_entry(Duration::ZERO);
    cluster.run_for(seconds(3));
    let is_kept = keeps_the_true_disk(cluster, behind);
    expect_failure("a committed entry is lost", || assert!(is_kept, "a committed entry is lost"));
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

/// Three voters, of which one is cut off, and one more node.
struct Scene {
    cluster: Cluster,
    behind: usize,
    informed: [usize; 2],
    liar: usize,
    /// The true boot of the liar's first host.
    boot: VoterBoot,
}

impl Scene {
    fn before_revocation() -> Self {
        let mut cluster = Cluster::of(4, 3);
        cluster.run_for(seconds(1));
        let voters = cluster.voters();
        let (behind, liar) = (voters[1], cluster.all().find(|host| !voters.contains(host)).unwrap());
        let boot = cluster.newest.member(cluster.id(liar)).unwrap().voter_boot.0;
        cluster.cut_off(&[behind]);
        Self { cluster, behind, informed: [voters[0], voters[2]], liar, boot }
    }

    /// Another host has replaced the liar.
    fn after_revocation() -> Self {
        let mut scene = Self::before_revocation();
        scene.revoke();
        scene
    }

    /// The same, and nothing more is being ordered.
    fn ready_for_forgery() -> Self {
        let mut scene = Self::after_revocation();
        scene.cluster.run_for(seconds(1));
        scene.cluster.may_fork = true;
        scene
    }

    fn revoke(&mut self) {
        let Self { cluster, liar, .. } = self;
        cluster.power_off([*liar]);
        cluster.hosts[*liar].serial = 2;
        cluster.start([*liar]);
        let subject = format!("node/n{liar}");
        cluster.wait(LEASE, "its first host is revoked", |cluster| cluster.newest.is_revoked(&subject, 1));
    }

    fn lie(&mut self, lie: Statement) {
        let from = Peer::Node(self.cluster.id(self.liar));
        let mut message = Message::from(lie);
        message.link_serial = Some(1);
        self.cluster.tell(self.behind, |process, now| process.control.receive(now, from, message));
    }

    fn accuse_the_others(&mut self) {
        let revoked = self.informed.map(|host| (self.cluster.id(host), u64::MAX)).into();
        let (asked, voters) = (self.cluster.now, vec!["nowhere".into()]);
        self.lie(Statement::Testimony(Testimony { asked, has_lease: true, revoked, voters }));
    }

    fn missed_entries(&self) -> Vec<Arc<Entry>> {
        self.cluster.newest.entries_after(self.cluster.position(self.behind))
    }

    /// The false entry has the id that the next true one would have.
    fn truth_and_a_lie(&self) -> Vec<Arc<Entry>> {
        let mut entries = self.missed_entries();
        let last = &entries[entries.len() - 1];
        entries.push(forged_entry(last.position.next(), last.term));
        entries
    }

    /// Empties the revocation and the true entries after it, which would revoke the liar too. Returns the revocation.
    fn hide_revocation(&self, entries: &mut [Arc<Entry>]) -> Arc<Entry> {
        let hidden = self.cluster.newest.last_revocation()..=self.cluster.newest.position();
        let revocation = entries.iter().find(|entry| entry.position == *hidden.start()).unwrap().clone();
        for entry in entries.iter_mut().filter(|entry| hidden.contains(&entry.position)) {
            Arc::make_mut(entry).proposals.clear();
        }
        revocation
    }

    /// A leader's message that calls them all committed.
    fn append_of(&self, entries: Vec<Arc<Entry>>) -> RaftMessage {
        let (previous, last) = (self.last_entry(), entries[entries.len() - 1].clone());
        RaftMessage {
            index: previous.position.0,
            log_term: previous.term,
            commit: last.position.0,
            entries,
            ..raft(RaftKind::Append, last.term + 1)
        }
    }

    fn append(&mut self, entries: Vec<Arc<Entry>>) {
        let message = self.append_of(entries);
        self.lie(Statement::Raft { message, boot: self.boot, newcomers: Newcomers::new() });
    }

    /// The snapshot that the entries would lead to.
    fn give_snapshot(&mut self, entries: &[Arc<Entry>]) {
        let mut state = self.cluster.process(self.behind).control.view().unwrap().state().clone();
        for entry in entries {
            state.apply(entry);
        }
        let (position, term) = (state.position(), entries[entries.len() - 1].term);
        let bytes = Snapshot { state, term, ..Snapshot::blank() }.to_wire().into();
        self.lie(Statement::Compacted { head: position });
        self.lie(Statement::SnapshotChunk(SnapshotChunk { position, offset: 0, bytes, is_last: true }));
    }

    fn is_misled(&self, host: usize) -> bool {
        let view = self.cluster.hosts[host].process.as_ref().and_then(|process| process.control.view());
        view.is_some_and(|view| view.disk_named("forged").is_some())
    }

    fn misled(&self) -> Vec<usize> {
        self.cluster.all().filter(|&host| self.is_misled(host)).collect()
    }

    fn last_boots(&self, hosts: impl IntoIterator<Item = usize>) -> Newcomers {
        hosts.into_iter().map(|host| (self.cluster.id(host), LAST_BOOT)).collect()
    }

    /// The last that the voter which is behind has installed.
    fn last_entry(&self) -> Arc<Entry> {
        let view = self.cluster.process(self.behind).control.view().unwrap();
        view.entries_after(Position(view.position().0 - 1))[0].clone()
    }

    fn forged_entries(&self) -> Statement {
        let last = self.last_entry();
        let head = last.position.next();
        Statement::Entries { entries: vec![forged_entry(head, last.term)], head }
    }
}

fn entries(entries: Vec<Arc<Entry>>) -> Statement {
    Statement::Entries { head: entries[entries.len() - 1].position, entries }
}

fn forged_entry(position: Position, term: u64) -> Arc<Entry> {
    Arc::new(Entry {
        position,
        term,
        proposals: vec![Proposal { id: ProposalId(7), event: creation("forged") }],
    })
}

fn raft(kind: RaftKind, term: u64) -> RaftMessage {
    RaftMessage {
        kind,
        term,
        log_term: 0,
        index: 0,
        commit: 0,
        commit_term: 0,
        reject: false,
        reject_hint: 0,
        is_leadership_transfer: false,
        entries: Vec::new(),
    }
}
