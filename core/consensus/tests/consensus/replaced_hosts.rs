//! Two hosts of one name: a replacement and its predecessor, or a host and its copy.

use std::mem;
use std::time::Duration;

use paddock_consensus::{Exit, LivenessMessage, Tuning};
use paddock_known_issue::expect_failure;
use paddock_membership::Session;
use paddock_types::{GatewayId, Peer};

use crate::cluster::{Cluster, creation};
use crate::process::{Address, Effect, Lane};
use crate::{LEASE, RECALL, millis, seconds};

#[test]
fn a_process_stops_once_a_copy_of_its_host_has_rejoined() {
    let mut cluster = Cluster::of(3, 3);
    cluster.run_for(seconds(1));
    let (original, file) = (cluster.hosts[2].process.take(), cluster.hosts[2].file.clone());
    cluster.power_off([2]);
    cluster.start([2]);
    cluster.settle(seconds(3));
    cluster.create_disk(0, "committed");

    // The original wakes beside voter 1, while voter 0 could go on with the copy.
    cluster.run_for(seconds(1));
    cluster.power_off([2]);
    cluster.cut_off(&[0]);
    (cluster.hosts[2].process, cluster.hosts[2].file) = (original, file);
    let position = cluster.newest.position();
    cluster.tell(1, |process, now| process.control.propose(now, creation("in-a-second-history")));
    cluster.wait(LEASE, "it stops", |cluster| cluster.hosts[2].exit == Some(Exit::Replaced));
    cluster.run_for(LEASE);
    assert_eq!(cluster.newest.position(), position);
}

#[test]
fn a_running_voter_does_not_vote_beside_a_copy_of_its_drive_that_has_yet_to_rejoin() {
    // The copy recovers through a leader, or else by a survey.
    for has_leader in [true, false] {
        for moment in (0..60).map(|step| millis(step * 2)) {
            let mut cluster = Cluster::of(3, 3);
            cluster.run_for(seconds(1));
            let (original, file) = (cluster.hosts[2].process.take(), cluster.hosts[2].file.clone());
            cluster.power_off([2]);
            if !has_leader {
                cluster.power_off([0, 1]);
                cluster.start([0, 1]);
            }
            cluster.start([2]);
            cluster.run_for(moment);
            cluster.cut_off(&[1]);
            cluster.lose_frames_for(&[1]);
            cluster.tell(0, |process, now| process.control.propose(now, creation("perhaps-committed")));
            cluster.run_for(seconds(3));

            cluster.power_off([0, 2]);
            cluster.run_for(seconds(1));
            cluster.cuts.clear();
            (cluster.hosts[2].process, cluster.hosts[2].file) = (original, file);
            cluster.tell(2, |process, now| process.control.propose(now, creation("in-a-second-history")));
            cluster.run_for(LEASE);
        }
    }
}

/// Voters 0 and 1 run throughout, but cannot reach each other.
#[test]
fn a_running_voter_does_not_vote_beside_a_copy_of_which_the_others_have_heard_only_the_survey() {
    let mut cluster = Cluster::of(3, 3);
    cluster.run_for(seconds(1));
    cluster.cuts = [(0, 1), (1, 0)].into();
    let (original, file) = (cluster.hosts[2].process.take(), cluster.hosts[2].file.clone());
    cluster.power_off([2]);
    cluster.run_for(seconds(3));
    cluster.start([2]);
    cluster.wait(seconds(1), "the copy votes", |cluster| cluster.hosts[2].note.is_some());
    cluster.cut_off(&[1]);
    cluster.lose_frames_for(&[1]);
    cluster.create_disk(0, "committed");
    cluster.power_off([0, 2]);
    cluster.run_for(seconds(1));

    cluster.cuts.clear();
    (cluster.hosts[2].process, cluster.hosts[2].file) = (original, file);
    cluster.tell(2, |process, now| process.control.propose(now, creation("in-a-second-history")));
    cluster.run_for(LEASE);
    assert_eq!(cluster.quorum_status(1).leader, None);
}

/// Voter 1 answers the copy's survey and is wiped. It then recovers without a word from the leader, or of the copy's boot.
#[test]
fn a_voter_does_not_forget_a_copy_s_boot_by_being_wiped() {
    let mut staged = 0;
    for seed in 0..20 {
        let mut cluster = Cluster::new(seed, 3, 3, Tuning::default());
        cluster.run_for(seconds(1));
        let original = (cluster.hosts[2].file.clone(), cluster.hosts[2].note.clone());
        cluster.power_off(cluster.all());
        cluster.hosts[2].loses_proposals = true;
        cluster.start(cluster.all());
        let has_recovered = |cluster: &Cluster, host: usize| cluster.hosts[host].note.is_some();
        cluster
            .wait(seconds(3), "two vote", |cluster| has_recovered(cluster, 0) && has_recovered(cluster, 2));
        cluster.power_off([1]);
        cluster.run_for(seconds(3));
        if cluster.leader() != 0 {
            continue;
        }
        staged += 1;
        cluster.hosts[1].file.clear();
        cluster.cuts.insert((0, 1));
        cluster.hosts[2].loses_survey_replies = true;
        cluster.start([1]);
        cluster.wait(LEASE * 2, "the wiped voter votes", |cluster| has_recovered(cluster, 1));
        cluster.cut_off(&[1]);
        cluster.create_disk(0, "committed");
        cluster.power_off([0, 2]);
        cluster.run_for(seconds(1));

        (cluster.hosts[2].file, cluster.hosts[2].note) = original;
        (cluster.hosts[2].loses_proposals, cluster.hosts[2].loses_survey_replies) = (false, false);
        cluster.cuts.clear();
        cluster.start([2]);
        cluster.run_for(LEASE * 2);
        assert_eq!(cluster.quorum_status(1).leader, None, "seed {seed}");
    }
    assert!(staged > 0, "voter 0 never led");
}

/// Voter 1 answers the copy's survey, is killed, and gets an empty drive. Its note then lets it vote with no leader.
#[test]
fn a_voter_that_keeps_its_note_does_not_forget_a_copy_s_boot_by_being_wiped() {
    let mut cluster = Cluster::of(3, 3);
    cluster.run_for(seconds(1));
    cluster.kill(cluster.all());
    let original = (cluster.hosts[2].file.clone(), cluster.hosts[2].note.take());
    cluster.start(cluster.all());
    cluster.wait(seconds(3), "the copy votes", |cluster| cluster.hosts[2].note.is_some());
    cluster.kill([1]);
    cluster.create_disk(0, "committed");
    cluster.power_off([0, 2]);
    cluster.run_for(seconds(1));

    cluster.hosts[1].file.clear();
    (cluster.hosts[2].file, cluster.hosts[2].note) = original;
    cluster.start([1, 2]);
    cluster.run_for(LEASE * 2);
    assert_eq!(cluster.quorum_status(1).leader, None);
}

/// The same, but each process that starts with the note is killed and wiped in turn, ever later.
#[test]
fn a_note_keeps_a_copy_s_boot_through_any_number_of_wipes() {
    let mut cluster = Cluster::of(3, 3);
    cluster.run_for(seconds(1));
    cluster.kill(cluster.all());
    let original = (cluster.hosts[2].file.clone(), cluster.hosts[2].note.take());
    let old_drive = cluster.hosts[1].file.clone();
    cluster.start(cluster.all());
    cluster.wait(seconds(3), "the copy votes", |cluster| cluster.hosts[2].note.is_some());
    cluster.kill([1]);
    cluster.create_disk(0, "committed");
    cluster.power_off([0, 2]);
    cluster.run_for(seconds(1));

    (cluster.hosts[2].file, cluster.hosts[2].note) = original;
    cluster.start([2]);
    for power in 0..14 {
        for file in [Vec::new(), old_drive.clone()] {
            cluster.hosts[1].file = file;
            cluster.start([1]);
            cluster.run_for(millis(1 << power));
            assert_eq!(cluster.quorum_status(1).leader, None);
            cluster.kill([1]);
        }
    }
}

/// Voter 1 knows of the copy's boot, from its survey or from the log, but the original cannot reach voter 1.
#[test]
fn a_voter_grants_no_lease_beside_a_copy_of_its_drive() {
    for has_leader in [false, true] {
        let mut cluster = Cluster::of(3, 3);
        let gateway = cluster.add_gateway();
        cluster.start([gateway]);
        cluster.settle(seconds(3));
        let (original, file) = (cluster.hosts[2].process.take(), cluster.hosts[2].file.clone());
        let restarted = if has_leader { 2..3 } else { 0..3 };
        cluster.power_off(restarted.clone());
        cluster.start(restarted);
        cluster.wait(seconds(3), "all vote", |cluster| (0..3).all(|host| cluster.hosts[host].note.is_some()));
        cluster.cut_off(&[1, gateway]);
        let id = GatewayId::of(&cluster.hosts[gateway].name);
        cluster.wait(LEASE * 4, "it is reported gone", |cluster| !cluster.newest.gateway(id).unwrap().live);

        cluster.power_off([0, 2]);
        cluster.run_for(seconds(1));
        cluster.cuts = [(1, 2), (2, 1)].into();
        (cluster.hosts[2].process, cluster.hosts[2].file) = (original, file);
        let lease = cluster.process(gateway).lease;
        cluster.run_for(LEASE);
        assert_eq!(cluster.process(gateway).lease, lease, "with a leader: {has_leader}");
    }
}

/// The original hears nobody, and only its heartbeats get out. The copy and voter 1 grant the gateway its lease.
#[test]
fn a_voter_reports_nobody_gone_beside_a_copy_of_its_drive() {
    let mut cluster = Cluster::of(3, 3);
    let gateway = cluster.add_gateway();
    cluster.start([gateway]);
    cluster.settle(seconds(3));
    let mut original = cluster.hosts[2].process.take().unwrap();
    cluster.power_off([2]);
    cluster.start([2]);
    cluster.settle(seconds(3));
    assert_eq!(cluster.leader(), 0);
    cluster.cuts = [(0, gateway), (gateway, 0)].into();

    let (id, end) = (GatewayId::of(&cluster.hosts[gateway].name), cluster.now + LEASE * 3);
    let member = cluster.newest.gateway(id).unwrap().clone();
    while cluster.now < end {
        for effect in original.drain(cluster.now) {
            if let Effect::Send(Address::Peer(to), Lane::Liveness, frame) = effect
                && to == Peer::Node(cluster.id(0))
            {
                let heartbeat = LivenessMessage::decode(&frame).unwrap();
                cluster.tell(0, |process, now| process.liveness.receive(now, original.peer, heartbeat));
            }
        }
        cluster.run_for(millis(10));
        assert!(cluster.process(gateway).lease > cluster.now);
        assert_eq!(cluster.newest.gateway(id), Some(&member), "it is reported gone while its lease runs");
    }
}

/// The same happens on one host, if it runs the node without notes and then with its former ones.
#[test]
fn a_voter_does_not_vote_by_its_note_once_a_copy_of_its_drive_has_voted() {
    let mut cluster = Cluster::of(3, 3);
    cluster.run_for(seconds(1));
    cluster.kill([2]);
    let original = (cluster.hosts[2].file.clone(), cluster.hosts[2].note.take());
    cluster.start([2]);
    cluster.settle(seconds(3));
    cluster.cut_off(&[1]);
    cluster.create_disk(0, "committed");
    cluster.power_off([0, 2]);
    cluster.run_for(seconds(1));

    (cluster.hosts[2].file, cluster.hosts[2].note) = original;
    cluster.cuts.clear();
    cluster.start([2]);
    cluster.run_for(LEASE * 2);
    assert_eq!(cluster.quorum_status(1).leader, None);

    cluster.start([0]);
    cluster.settle(seconds(5));
    assert!(cluster.newest.disk_named("committed").is_some());
}

/// Both start from one drive and without a note, so only their random sessions tell them apart.
#[test]
fn two_copies_of_one_drive_do_not_share_a_boot_however_alike_their_sessions_are() {
    for bit in 0..u64::BITS {
        let mut cluster = Cluster::of(3, 3);
        cluster.run_for(seconds(1));
        cluster.power_off([2]);
        let drive = cluster.hosts[2].file.clone();
        cluster.start_as(2, Session(0));
        cluster.settle(seconds(3));
        cluster.kill([2]);
        let first_copy = (mem::replace(&mut cluster.hosts[2].file, drive), cluster.hosts[2].note.take());
        cluster.start_as(2, Session(1 << bit));
        cluster.settle(seconds(3));
        cluster.cut_off(&[1]);
        cluster.create_disk(0, "committed");
        cluster.power_off([0, 2]);
        cluster.run_for(seconds(1));

        (cluster.hosts[2].file, cluster.hosts[2].note) = first_copy;
        cluster.cuts.clear();
        cluster.start([2]);
        cluster.run_for(seconds(3));
        assert_eq!(cluster.quorum_status(1).leader, None, "bit {bit}");
    }
}

/// Voter 3 never hears of the newcomer, and voter 2 only answers its survey. The command calls this safe.
#[test]
fn a_voter_that_has_heard_of_a_forced_replacement_helps_no_candidate_that_counts_on_the_first_host() {
    for seed in 0..10 {
        let mut cluster = Cluster::new(seed, 5, 5, Tuning::default());
        cluster.run_for(seconds(1));
        cluster.kill([2, 3, 4]);
        let first_host = (mem::take(&mut cluster.hosts[4].file), cluster.hosts[4].note.take(), 1);
        cluster.power_off([0, 1]);
        cluster.hosts[4].serial = 2;
        cluster.start([0, 1, 2, 4]);
        cluster.run_for(seconds(3));
        let seen = cluster.quorum_status(0).running.clone();
        cluster.cut_off(&[2]);
        cluster.tell(0, |process, now| process.control.force_quorum(now, seen));
        cluster.create_disk(0, "committed");
        cluster.power_off([0, 1, 4]);
        cluster.run_for(seconds(1));

        let host = &mut cluster.hosts[4];
        (host.file, host.note, host.serial) = first_host;
        cluster.cuts.clear();
        cluster.start([3, 4]);
        cluster.run_for(LEASE * 2);
        assert_eq!(cluster.quorum_status(3).leader, None, "seed {seed}");
    }
}

/// Voter 2 answers the newcomer's survey, and is cut off before the quorum is forced.
#[test]
fn a_paused_leader_cannot_commit_on_an_acknowledgement_of_a_host_that_has_been_replaced() {
    let mut cluster = Cluster::of(5, 5);
    cluster.run_for(seconds(1));
    assert_eq!(cluster.leader(), 0);
    cluster.cut_off(&[0, 4]);
    cluster.tell(0, |process, now| process.control.propose(now, creation("half-done")));
    cluster.run_for(millis(10));
    cluster.pause([0]);
    cluster.power_off([1, 3, 4]);
    cluster.hosts[4].file.clear();
    cluster.hosts[4].serial = 2;
    cluster.cuts.clear();
    cluster.cut_off(&[0]);
    cluster.start([1, 3, 4]);
    cluster.run_for(seconds(3));
    let seen = cluster.quorum_status(1).running.clone();
    cluster.cut_off(&[2]);
    cluster.tell(1, |process, now| process.control.force_quorum(now, seen));
    cluster.create_disk(1, "committed");

    cluster.cuts.clear();
    cluster.cut_off(&[0, 2]);
    cluster.resume([0]);
    cluster.run_for(seconds(3));
    cluster.cuts.clear();
    cluster.settle(seconds(5));
}

#[test]
fn a_host_does_not_vote_beside_a_replacement_that_was_forced() {
    force_a_replacement_and_start_the_first_host(|_, _| ());
}

#[test]
fn a_host_does_not_vote_beside_a_forced_replacement_although_a_voter_restarts_before_the_revocation() {
    force_a_replacement_and_start_the_first_host(|cluster, _| {
        cluster.kill([1]);
        cluster.start([1]);
    });
}

#[test]
fn a_host_does_not_vote_beside_a_forced_replacement_although_a_voter_restarts_with_its_note_and_an_old_drive()
{
    force_a_replacement_and_start_the_first_host(|cluster, old_file| {
        cluster.kill([1]);
        cluster.hosts[1].file = old_file;
        cluster.start([1]);
    });
}

/// Voter 1 answers the newcomer's survey, and returns from a loss of power with an older drive. The first host answers
/// its survey in turn.
#[test]
fn a_voter_with_an_old_drive_does_not_recover_on_the_word_of_a_host_that_has_been_replaced() {
    for seed in 0..10 {
        let mut cluster = Cluster::new(seed, 3, 3, Tuning::default());
        cluster.run_for(seconds(1));
        cluster.kill([2]);
        let mut swap_hosts = new_host_for(2);
        swap_hosts(&mut cluster);
        cluster.power_off([0, 1]);
        let old_file = cluster.hosts[1].file.clone();
        cluster.start(cluster.all());
        cluster.run_for(seconds(3));
        let seen = cluster.quorum_status(0).running.clone();
        cluster.power_off([1]);
        cluster.cut_off(&[0]);
        for voter in [0, 2] {
            cluster.tell(voter, |process, now| process.control.force_quorum(now, seen.clone()));
        }
        cluster.run_for(millis(100));
        cluster.kill([2]);
        cluster.run_for(seconds(1));

        swap_hosts(&mut cluster);
        cluster.hosts[1].file = old_file;
        cluster.cuts.clear();
        cluster.start([2, 1]);
        let began = cluster.now;
        while cluster.hosts[1].note.is_none() && cluster.now - began < millis(20) {
            cluster.run_for(millis(1));
        }
        cluster.cut_off(&[1]);
        cluster.lose_frames_for(&[0, 1]);
        cluster.kill([2]);
        cluster.run_for(millis(10));

        swap_hosts(&mut cluster);
        cluster.start([2]);
        cluster.create_disk(0, "committed");
        cluster.power_off([0, 2]);
        cluster.run_for(seconds(1));
        swap_hosts(&mut cluster);
        cluster.cuts.clear();
        cluster.start([2]);
        cluster.run_for(LEASE * 2);
        assert_eq!(cluster.quorum_status(1).leader, None, "seed {seed}");
    }
}

/// Voter 1 and the newcomer commit an entry that voter 0 misses. Voter 1 then returns with an older drive, and the first
/// host answers its survey. Only voter 0's reply shows that this answer must not count.
#[test]
fn a_replaced_host_does_not_vouch_for_a_voter_that_has_lost_what_it_committed_with_the_new_host() {
    for seed in 0..10 {
        let mut cluster = Cluster::new(seed, 3, 3, Tuning::default());
        cluster.run_for(seconds(1));
        cluster.kill([2]);
        let mut swap_hosts = new_host_for(2);
        swap_hosts(&mut cluster);
        cluster.power_off([0, 1]);
        let old_file = cluster.hosts[1].file.clone();
        cluster.start(cluster.all());
        cluster.run_for(seconds(3));
        let seen = cluster.quorum_status(0).running.clone();
        cluster.cut_off(&[0]);
        for voter in cluster.all() {
            cluster.tell(voter, |process, now| process.control.force_quorum(now, seen.clone()));
        }
        cluster.create_disk(1, "committed");
        cluster.power_off([1, 2]);
        cluster.run_for(seconds(1));

        swap_hosts(&mut cluster);
        cluster.hosts[1].file = old_file;
        cluster.cuts = [(0, 2), (2, 0)].into();
        cluster.start([2, 1]);
        cluster.run_for(LEASE * 2);
        assert_eq!(cluster.quorum_status(1).leader, None, "seed {seed}");
    }
}

/// Voter 2 answers the newcomer's survey, and recovers with an older drive before anything is committed. Voter 3 is
/// never reached.
#[test]
fn a_voter_that_forgot_a_forced_replacement_with_its_drive_does_not_help_to_elect_the_first_host() {
    let mut cluster = Cluster::of(5, 5);
    cluster.run_for(seconds(1));
    cluster.kill([3, 4]);
    let mut swap_hosts = new_host_for(4);
    swap_hosts(&mut cluster);
    cluster.power_off([0, 1, 2]);
    let old_file = cluster.hosts[2].file.clone();
    cluster.start([0, 1, 2, 4]);
    cluster.run_for(seconds(3));
    let seen = cluster.quorum_status(0).running.clone();
    cluster.power_off([2]);
    cluster.cut_off(&[4]);
    for voter in [0, 1, 4] {
        cluster.tell(voter, |process, now| process.control.force_quorum(now, seen.clone()));
    }
    cluster.run_for(seconds(1));

    cluster.hosts[2].file = old_file;
    cluster.cuts.extend([(0, 3), (3, 0), (1, 3), (3, 1)]);
    cluster.start([2, 3]);
    cluster.wait(RECALL + seconds(1), "it has recovered", |cluster| cluster.hosts[2].note.is_some());
    cluster.kill([2, 3]);
    cluster.cuts.clear();
    cluster.create_disk(0, "committed");
    cluster.power_off([0, 1, 4]);
    cluster.run_for(seconds(1));

    swap_hosts(&mut cluster);
    cluster.start([2, 3, 4]);
    cluster.run_for(LEASE * 2);
    assert_eq!(cluster.quorum_status(3).leader, None);
}

/// The same, but voter 2 is wiped, and the operator forces it too.
#[test]
fn a_voter_that_was_wiped_and_forced_after_a_forced_replacement_does_not_help_to_elect_the_first_host() {
    let mut cluster = Cluster::of(5, 5);
    cluster.run_for(seconds(1));
    cluster.kill([3, 4]);
    let mut swap_hosts = new_host_for(4);
    swap_hosts(&mut cluster);
    cluster.power_off([0, 1, 2]);
    cluster.start([0, 1, 2, 4]);
    cluster.run_for(seconds(3));
    let seen = cluster.quorum_status(0).running.clone();
    cluster.power_off([2]);
    cluster.cut_off(&[4]);
    for voter in [0, 1, 4] {
        cluster.tell(voter, |process, now| process.control.force_quorum(now, seen.clone()));
    }
    cluster.run_for(seconds(1));

    cluster.hosts[2].file.clear();
    cluster.start([2]);
    cluster.run_for(seconds(3));
    cluster.force_quorum(2);
    cluster.cut_off(&[2]);
    cluster.run_for(seconds(1));
    cluster.kill([2]);
    cluster.cuts.clear();
    cluster.create_disk(0, "committed");
    cluster.power_off([0, 1, 4]);
    cluster.run_for(seconds(1));

    swap_hosts(&mut cluster);
    cluster.start([2, 3, 4]);
    cluster.run_for(LEASE * 2);
    assert_eq!(cluster.quorum_status(3).leader, None);
}

#[test]
fn an_old_drive_and_a_host_that_was_given_up_can_begin_a_second_history_among_six_voters() {
    let mut cluster = return_four_voters_of_six(true, |cluster| cluster.kill([3, 4, 5]));
    expect_failure("two entries were installed at one position", move || cluster.run_for(LEASE * 2));
}

/// Why no rule can prevent that.
#[test]
fn an_old_drive_and_a_replaced_host_cannot_tell_that_from_the_loss_of_a_zone_that_six_voters_must_survive() {
    let endings: [fn(&mut Cluster); 2] = [|it| it.kill([3, 4, 5]), |it| it.power_off([3, 4, 5])];
    for end in endings {
        let [forced, mut unforced] = [true, false].map(|is_forced| return_four_voters_of_six(is_forced, end));
        for voter in 2..6 {
            let [one, other] = [&forced, &unforced].map(|cluster| &cluster.hosts[voter]);
            assert!((&one.file, &one.note) == (&other.file, &other.note), "voter {voter} can tell");
        }
        unforced.run_for(RECALL);
        unforced.create_disk(2, "resumed");
    }
}

/// `end` takes voters 3, 4 and 5 down, and the others lose power. Then all but voters 0 and 1 return as they were then.
fn return_four_voters_of_six(is_forced_meanwhile: bool, end: fn(&mut Cluster)) -> Cluster {
    let mut cluster = Cluster::of(6, 3);
    cluster.run_for(seconds(1));
    end(&mut cluster);
    cluster.power_off([0, 1, 2]);
    if is_forced_meanwhile {
        let (old_file, mut swap_hosts) = (cluster.hosts[2].file.clone(), new_host_for(5));
        swap_hosts(&mut cluster);
        cluster.start([0, 1, 2, 5]);
        cluster.run_for(seconds(3));
        cluster.force_quorum(0);
        cluster.create_disk(0, "committed");
        cluster.power_off([0, 1, 2, 5]);
        swap_hosts(&mut cluster);
        cluster.hosts[2].file = old_file;
    }
    cluster.run_for(seconds(1));
    cluster.start(2..6);
    cluster
}

/// Both hear all that is sent to their name, and outbid each other's boots for as long as nobody leads.
#[test]
fn a_host_and_its_running_copy_do_not_keep_slow_voters_from_electing_a_leader() {
    for delay in [100, 250] {
        for seed in 0..5 {
            let mut cluster = Cluster::new(seed, 3, 3, Tuning::default());
            cluster.run_for(seconds(1));
            cluster.power_off(cluster.all());
            let copy = cluster.add_copy(2);
            cluster.hosts.iter_mut().for_each(|host| host.write_delay = millis(delay));
            cluster.start(0..3);
            cluster.run_for(millis(seed * 50));
            cluster.start([copy]);
            cluster.order(0, creation("resumed"), seconds(20)).unwrap();
        }
    }
}

/// Each call of the result exchanges the stopped node's host for its other one, which begins empty.
fn new_host_for(node: usize) -> impl FnMut(&mut Cluster) {
    let (mut file, mut note, mut serial) = (Vec::new(), None, 2);
    move |cluster| {
        let host = &mut cluster.hosts[node];
        mem::swap(&mut host.file, &mut file);
        mem::swap(&mut host.note, &mut note);
        mem::swap(&mut host.serial, &mut serial);
    }
}

#[test]
fn a_forced_replacement_that_restarts_before_anything_is_ordered_still_revokes_the_first_host() {
    let mut cluster = Cluster::of(3, 3);
    cluster.run_for(seconds(1));
    cluster.power_off(cluster.all());
    cluster.hosts[2].file.clear();
    cluster.hosts[2].serial = 2;
    cluster.start(cluster.all());
    cluster.run_for(seconds(3));

    // Only the newcomer hears the command. The others restart too, and so forget its proposals.
    let seen = cluster.quorum_status(2).running.clone();
    cluster.cut_off(&[2]);
    cluster.tell(2, |process, now| process.control.force_quorum(now, seen));
    cluster.run_for(millis(100));
    cluster.kill(cluster.all());
    cluster.cuts.clear();
    cluster.start(cluster.all());
    cluster.settle(seconds(5));
    assert!(cluster.newest.is_revoked("node/n2", 1));
}

#[test]
fn a_new_host_with_a_copy_of_the_first_host_s_drive_revokes_it_before_it_votes() {
    let mut cluster = Cluster::of(3, 3);
    cluster.run_for(seconds(1));
    cluster.power_off([2]);
    cluster.hosts[2].serial = 2;
    cluster.start([2]);
    cluster.wait(seconds(3), "it votes", |cluster| cluster.process(2).control.leader().is_some());
    assert!(cluster.newest.is_revoked("node/n2", 1));
}

/// Voter 1 is cut off just after the quorum is forced, and so misses the revocation. `meanwhile` is given its file
/// from before it heard of the newcomer.
fn force_a_replacement_and_start_the_first_host(meanwhile: fn(&mut Cluster, Vec<u8>)) {
    let mut cluster = Cluster::of(3, 3);
    cluster.run_for(seconds(1));
    cluster.kill([2]);
    let first_host = (mem::take(&mut cluster.hosts[2].file), cluster.hosts[2].note.take(), 1);
    cluster.power_off([0, 1]);
    let old_file = cluster.hosts[1].file.clone();
    cluster.hosts[2].serial = 2;
    cluster.start(cluster.all());
    cluster.run_for(seconds(3));

    cluster.force_quorum(0);
    cluster.run_for(millis(1));
    cluster.cut_off(&[1]);
    cluster.create_disk(0, "committed");
    cluster.power_off([0, 2]);
    cluster.run_for(seconds(1));

    meanwhile(&mut cluster, old_file);
    let host = &mut cluster.hosts[2];
    (host.file, host.note, host.serial) = first_host;
    cluster.cuts.clear();
    cluster.start([2]);
    cluster.run_for(LEASE * 2);
    assert_eq!(cluster.quorum_status(1).leader, None);
}

/// The clock guard ends the reverted process before it has sent anything, and removes its note.
#[test]
fn a_voter_that_is_reverted_with_its_memory_begins_no_second_history() {
    let mut cluster = return_two_voters_of_three(true);
    cluster.power_off([1]);
    cluster.start([1]);
    cluster.run_for(LEASE * 2);
    assert_eq!(cluster.quorum_status(1).leader, None);

    cluster.start([0]);
    cluster.create_disk(2, "resumed");
    assert!(cluster.newest.disk_named("committed").is_some());
}

#[test]
fn one_of_three_voters_whose_revert_is_hidden_from_its_hardware_clock_can_begin_a_second_history() {
    let mut cluster = return_two_voters_of_three(true);
    expect_failure("two entries were installed at one position", move || cluster.run_for(LEASE * 2));
}

/// Why only the hardware clock can prevent that.
#[test]
fn a_voter_that_is_reverted_with_its_memory_cannot_tell_that_from_a_crash_that_it_must_survive() {
    let [reverted, mut killed] = [true, false].map(return_two_voters_of_three);
    for voter in 1..3 {
        let [one, other] = [&reverted, &killed].map(|cluster| &cluster.hosts[voter]);
        assert!((&one.file, &one.note) == (&other.file, &other.note), "voter {voter} can tell");
    }
    killed.create_disk(2, "resumed");
}

/// Voter 2 is cut off, and voter 1 has a snapshot taken. Voter 0 loses power, and voter 1 starts as it was then.
fn return_two_voters_of_three(is_committed_meanwhile: bool) -> Cluster {
    let mut cluster = Cluster::of(3, 3);
    cluster.run_for(seconds(1));
    cluster.cut_off(&[2]);
    let snapshot = (cluster.hosts[1].file.clone(), cluster.hosts[1].note.clone());
    if is_committed_meanwhile {
        cluster.create_disk(0, "committed");
    }
    cluster.power_off([0, 1]);
    cluster.run_for(seconds(1));

    (cluster.hosts[1].file, cluster.hosts[1].note) = snapshot;
    cluster.cuts.clear();
    cluster.start([1]);
    cluster
}

/// Any two majorities of an even number of voters have two voters in common, and one of them remembers.
#[test]
fn six_voters_survive_one_that_is_reverted_with_its_memory() {
    let mut cluster = Cluster::of(6, 3);
    cluster.run_for(seconds(1));
    cluster.cut_off(&[4, 5]);
    let snapshot = (cluster.hosts[3].file.clone(), cluster.hosts[3].note.clone());
    cluster.create_disk(0, "committed");
    cluster.power_off([0, 1, 3]);
    cluster.run_for(seconds(1));

    (cluster.hosts[3].file, cluster.hosts[3].note) = snapshot;
    cluster.cuts.clear();
    cluster.cut_off(&[2]);
    cluster.start([3]);
    cluster.run_for(LEASE * 2);
    cluster.cuts.clear();
    cluster.create_disk(4, "resumed");
    assert!(cluster.newest.disk_named("committed").is_some());
}

/// The operator takes voters 2 and 3 for dead, although they are only cut off.
#[test]
fn voters_that_a_forced_replacement_never_reached_can_elect_the_first_host() {
    let mut cluster = return_three_voters_of_five(true);
    expect_failure("two entries were installed at one position", move || cluster.run_for(LEASE * 2));
}

/// Voters 0 and 1 are forced beside a copy of voter 4, and the other three go on. The sides meet after `apart`.
fn let_two_histories_meet(apart: Duration) -> Cluster {
    let mut cluster = Cluster::of(5, 5);
    cluster.run_for(seconds(1));
    let copy = cluster.add_copy(4);
    cluster.may_fork = true;
    cluster.cut_off(&[0, 1, copy]);
    cluster.start([copy]);
    cluster.run_for(seconds(3));
    cluster.force_quorum(0);
    cluster.create_disk(0, "one");
    // With the shorter log, this side's leader would yield to the later terms, and the side would stop.
    (0..30).for_each(|disk| cluster.create_disk(2, &format!("other-{disk}")));
    cluster.run_for(apart);

    cluster.cuts.retain(|&(from, to)| from >= 4 || to >= 4);
    cluster.run_for(LEASE * 2);
    cluster
}

#[test]
fn a_history_that_was_given_up_stops_and_is_named_once_it_meets_its_nodes_in_the_forced_one() {
    for apart in [Duration::ZERO, LEASE * 2] {
        let cluster = let_two_histories_meet(apart);
        assert_eq!([0, 1, 2, 3].map(|host| cluster.runs(host)), [true, true, false, false]);
        let named = cluster.forked_peers(0);
        assert!([2, 3].iter().any(|&it| named.contains(&Peer::Node(cluster.id(it)))), "{named:?}");
    }
}

#[test]
fn one_of_two_forced_histories_stops_once_they_meet() {
    let runs = let_two_forced_histories_meet(1 << 36);
    assert_eq!(runs, [true, false]);
}

#[test]
fn one_of_two_forced_histories_stops_although_their_terms_are_close() {
    let runs = let_two_forced_histories_meet(1000);
    assert_eq!(runs, [true, false]);
}

/// Returns whether each side still runs, the one with the later term first. The hosts' sessions lie `spacing` apart.
fn let_two_forced_histories_meet(spacing: u64) -> [bool; 2] {
    let mut cluster = Cluster::of(5, 5);
    cluster.run_for(seconds(1));
    cluster.power_off(cluster.all());
    let copy = cluster.add_copy(4);
    cluster.may_fork = true;
    cluster.cut_off(&[0, 1, copy]);
    for host in cluster.all() {
        cluster.start_as(host, Session((host as u64 + 1) * spacing));
    }
    cluster.run_for(seconds(3));
    for host in [0, 2] {
        cluster.force_quorum(host);
        cluster.create_disk(host, "either");
    }
    // With the shorter log, the side with the earlier term would yield to the later.
    let earlier =
        [0, 2].into_iter().min_by_key(|&host| cluster.process(host).control.view().unwrap().mark().term);
    (0..30).for_each(|disk| cluster.create_disk(earlier.unwrap(), &format!("more-{disk}")));

    cluster.cuts.retain(|&(from, to)| from >= 4 || to >= 4);
    cluster.run_for(LEASE * 2);
    [2 - earlier.unwrap(), earlier.unwrap()].map(|host| cluster.runs(host))
}

/// The copy is current, and looks like a reboot. So the command counts two whole logs of three.
#[test]
fn a_voter_that_a_forced_copy_never_reached_can_elect_the_original() {
    let mut cluster = return_two_killed_voters_of_three(true);
    expect_failure("two entries were installed at one position", move || cluster.run_for(LEASE * 2));
}

#[test]
fn an_original_cannot_tell_that_its_copy_was_forced_from_a_crash_that_it_must_survive() {
    let [forced, mut unforced] = [true, false].map(return_two_killed_voters_of_three);
    for voter in 1..3 {
        let [one, other] = [&forced, &unforced].map(|cluster| &cluster.hosts[voter]);
        assert!((&one.file, &one.note) == (&other.file, &other.note), "voter {voter} can tell");
    }
    unforced.create_disk(2, "resumed");
}

/// Voters 1 and 2 are killed. Then voter 0 loses power, and those two return.
fn return_two_killed_voters_of_three(is_copy_forced_meanwhile: bool) -> Cluster {
    let mut cluster = Cluster::of(3, 3);
    cluster.run_for(seconds(1));
    cluster.kill([1, 2]);
    let original = (cluster.hosts[2].file.clone(), cluster.hosts[2].note.take());
    if is_copy_forced_meanwhile {
        cluster.start([2]);
        cluster.run_for(seconds(3));
        cluster.force_quorum(0);
        cluster.create_disk(0, "committed");
    }
    cluster.power_off([0, 2]);
    cluster.run_for(seconds(1));

    (cluster.hosts[2].file, cluster.hosts[2].note) = original;
    cluster.start([1, 2]);
    cluster
}

#[test]
fn voters_that_a_forced_quorum_never_reached_cannot_tell_it_from_a_failure_that_they_must_survive() {
    let [forced, mut unforced] = [true, false].map(return_three_voters_of_five);
    for voter in 2..5 {
        let [one, other] = [&forced, &unforced].map(|cluster| &cluster.hosts[voter]);
        assert!((&one.file, &one.note) == (&other.file, &other.note), "voter {voter} can tell");
    }
    unforced.create_disk(2, "resumed");
}

/// Voters 2 and 3 are cut off and voter 4 is killed. Then the other two lose power, and those three return.
fn return_three_voters_of_five(is_forced_meanwhile: bool) -> Cluster {
    let mut cluster = Cluster::of(5, 5);
    cluster.run_for(seconds(1));
    cluster.kill([4]);
    let first_host = (mem::take(&mut cluster.hosts[4].file), cluster.hosts[4].note.take(), 1);
    cluster.cut_off(&[2, 3]);
    if is_forced_meanwhile {
        cluster.hosts[4].serial = 2;
        cluster.start([4]);
        cluster.run_for(seconds(3));
        cluster.force_quorum(0);
        cluster.create_disk(0, "committed");
    }
    cluster.power_off([0, 1, 4]);
    cluster.run_for(seconds(1));

    let host = &mut cluster.hosts[4];
    (host.file, host.note, host.serial) = first_host;
    cluster.cuts.clear();
    cluster.start([4]);
    cluster
}
