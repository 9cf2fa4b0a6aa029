//! Hosts that are reverted together with their memory, so that a running process forgets what it has done.

use paddock_gateway::IoError;
use paddock_known_issue::expect_failure;
use paddock_membership::Command;
use paddock_sim::story::{Block, Cluster, Ending, Guest, HostId, Interception, Sim, Thread, Traffic};
use paddock_wire::RequestBody;

use super::holds_seat;
use super::proofs::awaits;
use crate::layers::{finish_transfers, hold_transfers, remove_snapshot, take_snapshot};
use crate::rotten_writes::rot_after_a_take_over;
use crate::{MOMENT, monday, seven_nodes};

/// Reverts a replica, with its memory, to before a write that `behind` missed. `partner` then hangs.
fn revert_a_replica(meanwhile: impl FnOnce(&mut Cluster, HostId)) -> (Cluster, Guest, Block, [HostId; 2]) {
    let (cluster, guest, block, nodes, _) = revert_a_replica_after(|_, guest, _| guest, meanwhile);
    (cluster, guest, block, nodes)
}

/// The same, where `prepare` comes before the snapshot, and returns the guest that will write. Also returns
/// what keeps `behind` from resyncing.
fn revert_a_replica_after(
    prepare: fn(&mut Cluster, Guest, Block) -> Guest,
    meanwhile: impl FnOnce(&mut Cluster, HostId),
) -> (Cluster, Guest, Block, [HostId; 2], Interception) {
    let [(mut cluster, guest, block), (earlier, ..)] = [(); 2].map(|()| {
        let (mut cluster, guest, block) = monday(seven_nodes());
        let guest = prepare(&mut cluster, guest, block);
        cluster.run_for(cluster.lease() * 2);
        (cluster, guest, block)
    });
    let [reverted, partner, behind] = cluster.replicas(block);
    let lagging = cluster.intercept(Traffic::Resyncs, &[behind], &cluster.everyone());
    cluster.write_to(&[reverted, partner], guest, block, "tuesday");
    meanwhile(&mut cluster, reverted);
    cluster.pause(partner, &[Thread::Data]);
    cluster.revert(reverted, earlier);
    (cluster, guest, block, [reverted, partner], lagging)
}

#[test]
fn a_node_that_is_reverted_with_its_memory_stops_and_is_not_trusted_when_it_starts_again() {
    let (mut cluster, guest, block, [reverted, _]) =
        revert_a_replica(|cluster, _| cluster.run_for(cluster.lease() / 2));
    // These carry its store past the watermark that it had before the revert.
    cluster.pause(reverted, &[Thread::Liveness]);
    for _ in 0..3 {
        cluster.write(guest, block.plus(1), "later");
    }
    cluster.resume(reverted);
    assert!(cluster.comes_within(cluster.lease() / 8, |cluster| cluster.control(reverted).is_none()));
    // Nothing but the drive can tell of the revert now.
    cluster.stop(reverted, Ending::PowerLoss);
    cluster.start(reverted);
    assert!(!holds_seat(&cluster, reverted, block));
}

#[test]
fn a_reverted_node_finds_out_although_it_sends_and_stores_more_than_it_has_forgotten_before_it_is_answered() {
    let meanwhile: [fn(&mut Cluster, HostId); 2] = [
        |cluster, _| cluster.run_for(cluster.lease() / 8),
        |cluster, _| cluster.run_for(cluster.lease() / 4),
    ];
    for one_or_two_heartbeats in meanwhile {
        let (mut cluster, guest, block, [reverted, _]) = revert_a_replica(one_or_two_heartbeats);
        let heartbeats = cluster.intercept(Traffic::Heartbeats, &[reverted], &cluster.everyone());
        for _ in 0..3 {
            cluster.write(guest, block.plus(1), "later");
        }
        cluster.run_for(cluster.lease() / 2);
        assert!(cluster.control(reverted).is_some());
        cluster.lose(heartbeats);
        assert!(cluster.comes_within(cluster.lease() / 8, |cluster| cluster.control(reverted).is_none()));
    }
}

#[test]
fn a_gateway_takes_no_answer_from_a_reverted_node_that_has_not_found_out_yet() {
    let (mut cluster, guest, block, [reverted, partner]) = revert_a_replica(|_, _| {});
    cluster.pause(reverted, &[Thread::Liveness]);
    let read = cluster.begin_read(guest, block);
    assert!(!cluster.comes_within(MOMENT, |cluster| cluster.has_ended(read)));
    cluster.resume(partner);
    assert_eq!(cluster.finish(read), Ok("tuesday"));
}

/// The log shows that the process has had a successor. Without the log, the answers to its heartbeats must tell it.
#[test]
fn a_voter_that_is_reverted_to_before_a_restart_stops_rather_than_vote_with_what_it_has_forgotten() {
    for hears_the_log in [true, false] {
        let (mut cluster, _, _, [reverted, _]) = revert_a_replica(|cluster, node| {
            cluster.run_for(cluster.lease() / 2);
            cluster.stop(node, Ending::Kill);
            cluster.start(node);
        });
        if !hears_the_log {
            cluster.intercept(Traffic::Events, &cluster.everyone(), &[reverted]);
        }
        assert!(cluster.voters().contains(&reverted));
        assert!(cluster.comes_within(cluster.lease() / 8, |cluster| cluster.control(reverted).is_none()));
    }
}

/// The host has sent heartbeats since the write, but its first one after the revert is lost.
#[test]
fn right_although_a_host_is_reverted_with_its_memory() {
    let (mut cluster, _, block, [reverted, partner]) =
        revert_a_replica(|cluster, _| cluster.run_for(cluster.lease() / 8));
    cluster.intercept(Traffic::Heartbeats, &[reverted], &cluster.everyone());
    awaits(&mut cluster, block, |cluster| cluster.resume(partner));
}

/// The writer reads its own write, so no entry comes between the two. Nor does it see the watermark fall, since
/// another gateway's writes have made up for the revert. Only its link, which is younger than the snapshot, is new.
#[test]
fn right_although_a_reverted_host_that_has_made_up_for_its_commits_is_asked_by_the_writer() {
    let [(mut cluster, [other, writer], [elsewhere, block]), (earlier, ..)] = [(); 2].map(|()| {
        let (mut cluster, other, elsewhere) = monday(Sim::new());
        let block = cluster.create_disk("web-2");
        let writer = cluster.open(cluster.gateway(2), block);
        cluster.run_for(cluster.lease() * 2);
        (cluster, [other, writer], [elsewhere, block])
    });
    let [reverted, partner, behind] = cluster.replicas(block);
    cluster.intercept(Traffic::Resyncs, &[behind], &cluster.everyone());
    cluster.write_to(&[reverted, partner], writer, block, "tuesday");
    cluster.run_for(cluster.lease() / 8);
    cluster.pause(partner, &[Thread::Data]);
    cluster.revert(reverted, earlier);
    make_up_for_the_revert(&mut cluster, other, elsewhere, reverted);

    let read = cluster.begin_read(writer, block);
    cluster.run_for(MOMENT);
    cluster.resume(partner);
    assert_eq!(cluster.finish(read), Ok("tuesday"));
}

#[test]
fn the_first_request_of_a_link_waits_for_a_round_trip_to_the_voters_and_not_for_the_next_heartbeat() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    cluster.close(guest);
    let guest = cluster.take_over(cluster.gateway(2), block);
    let read = cluster.begin_read(guest, block);
    assert!(cluster.comes_within(cluster.lease() / 200, |cluster| cluster.has_ended(read)));
}

/// Above, the entry that gave the gateway its disk hastens a heartbeat too. Here only the link is new.
#[test]
fn a_new_link_hastens_a_heartbeat_although_the_log_has_not_changed() {
    let (mut cluster, _, block) = monday(seven_nodes());
    cluster.run_for(cluster.lease() * 2);
    let asked = cluster.age();
    assert!(cluster.ask_as(cluster.gateway(2), cluster.replicas(block)[0], RequestBody::Ping).is_done());
    assert!(cluster.age() - asked < cluster.lease() / 200);
}

/// The voters have logged the watermark that the node has forgotten, and it sends no heartbeat.
#[test]
fn a_reverted_node_stops_when_the_log_shows_what_it_has_forgotten() {
    let (mut cluster, _, _, [reverted, _]) = revert_a_replica(|cluster, node| {
        let logged = cluster.drive_record(node).watermark;
        cluster.wait_until(|cluster| cluster.drive_record(node).watermark > logged);
    });
    cluster.pause(reverted, &[Thread::Liveness]);
    cluster.create_disk("web-2");
    assert!(cluster.comes_within(cluster.lease() / 2, |cluster| cluster.control(reverted).is_none()));
}

/// What the clock guard does: the threads that vote and send heartbeats halt at their first turn. The data thread may
/// go on for any time before the process ends, and the next process finds no notes.
fn halt_for_the_clock(cluster: &mut Cluster, reverted: HostId) {
    cluster.pause(reverted, &[Thread::Control, Thread::Liveness]);
}

fn restart_for_the_clock(cluster: &mut Cluster, reverted: HostId) {
    cluster.stop(reverted, Ending::PowerLoss);
    cluster.start(reverted);
}

/// Whoever is left sees exactly a run with no write, one silent node, and a gateway that has died.
#[test]
fn right_although_a_host_is_reverted_before_it_has_sent_a_heartbeat_since_the_write() {
    for restarts_before_the_read in [true, false] {
        let (mut cluster, guest, block, [reverted, partner]) = revert_a_replica(|_, _| {});
        halt_for_the_clock(&mut cluster, reverted);
        cluster.stop(guest.gateway, Ending::Kill);
        if restarts_before_the_read {
            restart_for_the_clock(&mut cluster, reverted);
        }
        awaits(&mut cluster, block, |cluster| cluster.resume(partner));
    }
}

#[test]
fn a_revert_that_is_hidden_from_the_hardware_clock_and_that_no_voter_can_see_gives_older_data() {
    let (mut cluster, guest, block, [_, partner]) = revert_a_replica(|_, _| {});
    cluster.stop(guest.gateway, Ending::Kill);
    expect_failure("promise 2", || awaits(&mut cluster, block, |cluster| cluster.resume(partner)));
}

/// Only the gateway has seen the revert. It is gone by the time that the node restarts with notes that seem whole.
#[test]
fn a_restart_does_not_pass_a_drive_for_complete_that_a_gateway_has_seen_reverted() {
    let [(mut cluster, [other, writer], [elsewhere, block]), (earlier, ..)] = [(); 2].map(|()| {
        let (mut cluster, other, elsewhere) = monday(Sim::new());
        let block = cluster.create_disk("web-2");
        let writer = cluster.open(cluster.gateway(2), block);
        cluster.write(writer, block, "monday");
        cluster.run_for(cluster.lease() * 2);
        (cluster, [other, writer], [elsewhere, block])
    });
    let [reverted, partner, behind] = cluster.replicas(block);
    cluster.intercept(Traffic::Resyncs, &[behind], &[partner]);
    cluster.intercept(Traffic::Io, &[writer.gateway], &[behind]);
    cluster.write(writer, block, "tuesday");
    cluster.pause(partner, &[Thread::Data]);
    cluster.revert(reverted, earlier);
    cluster.begin_read(writer, block);
    cluster.run_for(MOMENT);
    for nth in 1..=3 {
        cluster.write(other, elsewhere.plus(nth), "later");
    }
    cluster.run_for(cluster.lease() / 4);
    assert!(cluster.control(reverted).is_some(), "the node has found out by itself");
    cluster.stop(writer.gateway, Ending::Kill);

    cluster.stop(reverted, Ending::Kill);
    cluster.start(reverted);
    cluster.run_for(cluster.lease() / 4);
    let reader = cluster.take_over(other.gateway, block);
    let read = cluster.begin_read(reader, block);
    cluster.run_for(cluster.lease() / 4);
    cluster.resume(partner);
    assert_eq!(cluster.finish(read), Ok("tuesday"));
    assert!(cluster.state().seen_reverted.is_empty());
}

/// So a heartbeat from after a take-over does not show that a drive has all which it had acknowledged before.
#[test]
fn a_rotten_write_is_no_orphan_beside_a_reverted_drive_that_was_heard_after_the_take_over() {
    let (mut cluster, guest, block, [reverted, partner], lagging) =
        revert_a_replica_after(|_, guest, _| guest, |_, _| {});
    cluster.intercept_all(Traffic::ConsistencyChecks);
    let resyncs = cluster.intercept_all(Traffic::Resyncs);
    cluster.lose(lagging);
    cluster.resume(partner);
    let guest = rot_after_a_take_over(&mut cluster, guest, block, [partner, reverted], resyncs);

    let read = cluster.begin_read(guest, block);
    assert_eq!(cluster.finish(read), Err(IoError::Damaged));
}

/// The later writes carry its store past the watermark that the gateway has seen.
#[test]
fn a_hidden_revert_gives_no_older_data_to_the_gateway_that_wrote_the_newer() {
    let (mut cluster, guest, block, [reverted, partner]) = revert_a_replica(|_, _| {});
    let replies = cluster.intercept(Traffic::Io, &[reverted], &[guest.gateway]);
    for nth in 1..=3 {
        cluster.begin_write(guest, block.plus(nth), "later");
        cluster.wait_for_copy(reverted, block.plus(nth), "later");
    }
    cluster.lose(replies);

    let read = cluster.begin_read(guest, block);
    assert!(cluster.stalls(read));
    cluster.resume(partner);
    assert_eq!(cluster.finish(read), Ok("tuesday"));
}

/// Its note went back with it, and proves the drive. Only the voters can tell.
#[test]
fn a_reverted_node_that_is_killed_before_it_finds_out_is_not_trusted() {
    end_a_reverted_node_before_it_finds_out(Ending::Kill);
}

/// No trail is left to compare, so the highest watermark that the voters have heard is the only evidence.
#[test]
fn a_reverted_node_that_loses_power_before_it_finds_out_is_not_trusted() {
    end_a_reverted_node_before_it_finds_out(Ending::PowerLoss);
}

fn end_a_reverted_node_before_it_finds_out(ending: Ending) {
    let (mut cluster, _, block, [reverted, partner]) =
        revert_a_replica(|cluster, _| cluster.run_for(cluster.lease() / 8));
    // The voters' latest heartbeats then show the older watermark.
    let answers = cluster.intercept(Traffic::Heartbeats, &cluster.everyone(), &[reverted]);
    let entries = cluster.intercept(Traffic::Events, &cluster.everyone(), &[reverted]);
    cluster.run_for(cluster.lease() / 4);
    assert!(cluster.control(reverted).is_some());
    cluster.stop(reverted, ending);
    cluster.lose(answers);
    cluster.lose(entries);
    cluster.start(reverted);
    assert!(!holds_seat(&cluster, reverted, block));
    awaits(&mut cluster, block, |cluster| cluster.resume(partner));
}

/// The second gateway's link has carried nothing since the snapshot, so the revert has not broken it.
#[test]
fn right_although_a_reverted_host_is_asked_over_a_link_that_was_idle() {
    let use_both_gateways = |cluster: &mut Cluster, guest: Guest, block| {
        cluster.close(guest);
        let other = cluster.open(cluster.gateway(2), block);
        cluster.write(other, block, "monday");
        cluster.close(other);
        cluster.open(guest.gateway, block)
    };
    let (mut cluster, _, block, [reverted, partner], _) =
        revert_a_replica_after(use_both_gateways, |cluster, _| cluster.run_for(cluster.lease() / 8));
    cluster.intercept(Traffic::Heartbeats, &[reverted], &cluster.everyone());
    awaits(&mut cluster, block, |cluster| cluster.resume(partner));
}

/// No answer reaches the node from before the snapshot until after the revert.
#[test]
fn a_reverted_node_finds_out_although_none_of_the_heartbeats_that_it_has_forgotten_was_answered() {
    let [(mut cluster, guest, block, answers), (earlier, ..)] = [(); 2].map(|()| {
        let (mut cluster, guest, block) = monday(seven_nodes());
        cluster.run_for(cluster.lease() * 2);
        let node = cluster.replicas(block)[0];
        let answers = cluster.intercept(Traffic::Heartbeats, &cluster.everyone(), &[node]);
        cluster.run_for(cluster.lease() / 8);
        (cluster, guest, block, answers)
    });
    let [reverted, partner, _] = cluster.replicas(block);
    cluster.write_to(&[reverted, partner], guest, block, "tuesday");
    cluster.run_for(cluster.lease() / 8);
    cluster.revert(reverted, earlier);

    let heartbeats = cluster.intercept(Traffic::Heartbeats, &[reverted], &cluster.everyone());
    for _ in 0..3 {
        cluster.write(guest, block.plus(1), "later");
    }
    cluster.run_for(cluster.lease() / 4);
    cluster.lose(heartbeats);
    cluster.lose(answers);
    let has_stopped = cluster.comes_within(cluster.lease(), |cluster| cluster.control(reverted).is_none());
    assert!(has_stopped, "the node has missed its revert");
}

/// The reverted node stores more than it has forgotten, while all its heartbeats are being lost.
fn make_up_for_the_revert(
    cluster: &mut Cluster,
    guest: Guest,
    block: Block,
    reverted: HostId,
) -> Interception {
    let heartbeats = cluster.intercept(Traffic::Heartbeats, &[reverted], &cluster.everyone());
    for _ in 0..3 {
        cluster.write(guest, block.plus(1), "later");
    }
    cluster.run_for(cluster.lease() / 4);
    assert!(cluster.control(reverted).is_some());
    heartbeats
}

/// `end` ends the node before any of its heartbeats has arrived.
fn is_trusted_after_making_up_for_a_revert(end: impl FnOnce(&mut Cluster, HostId)) -> bool {
    let (mut cluster, guest, block, [reverted, _]) =
        revert_a_replica(|cluster, _| cluster.run_for(cluster.lease() / 8));
    let heartbeats = make_up_for_the_revert(&mut cluster, guest, block, reverted);
    end(&mut cluster, reverted);
    cluster.lose(heartbeats);
    cluster.start(reverted);
    holds_seat(&cluster, reverted, block)
}

#[test]
fn a_reverted_node_that_ends_before_it_finds_out_is_not_trusted_although_it_has_made_up_for_its_commits() {
    assert!(!is_trusted_after_making_up_for_a_revert(|cluster, node| cluster.stop(node, Ending::Kill)));
}

/// The closed drive outlasts the host's memory, so the trail must too.
#[test]
fn a_reverted_node_that_has_made_up_for_its_commits_is_not_trusted_after_a_clean_stop_and_a_reboot() {
    let holds_seat = is_trusted_after_making_up_for_a_revert(|cluster, node| {
        cluster.stop(node, Ending::Goodbye);
        cluster.stop(node, Ending::PowerLoss);
    });
    assert!(!holds_seat, "the reverted drive is trusted");
}

/// The saved trail is still there at the start after next.
#[test]
fn a_revert_counts_against_a_drive_only_once() {
    let (mut cluster, guest, block, [reverted, partner]) =
        revert_a_replica(|cluster, _| cluster.run_for(cluster.lease() / 8));
    let heartbeats = make_up_for_the_revert(&mut cluster, guest, block, reverted);
    cluster.stop(reverted, Ending::Goodbye);
    cluster.lose(heartbeats);
    cluster.resume(partner);
    cluster.start(reverted);
    assert!(!holds_seat(&cluster, reverted, block));
    cluster.run_for(cluster.lease());
    let lost_at = cluster.drive_record(reverted).lost_at;

    cluster.stop(reverted, Ending::PowerLoss);
    cluster.start(reverted);
    assert_eq!(cluster.drive_record(reverted).lost_at, lost_at);
}

#[derive(Clone, Copy)]
enum Restart {
    Kill,
    PowerLoss,
    /// The voters know no more than new ones would.
    WithOnlyTheLog,
}

/// The reverted node makes up for its commits while it hears of nothing, and all other nodes then restart. `meanwhile`
/// comes between the write and the revert.
fn restart_the_voters_after_a_revert(
    meanwhile: fn(&mut Cluster, HostId),
    restart: Restart,
) -> (Cluster, Block, HostId, [Interception; 2]) {
    let (mut cluster, guest, block, [reverted, partner]) = revert_a_replica(meanwhile);
    let entries = cluster.intercept(Traffic::Events, &cluster.everyone(), &[reverted]);
    let heartbeats = make_up_for_the_revert(&mut cluster, guest, block, reverted);
    cluster.resume(partner);
    let others = cluster.nodes_but(&[reverted]);
    match restart {
        Restart::Kill => cluster.stop_all(&others, Ending::Kill),
        Restart::PowerLoss => cluster.stop_all(&others, Ending::PowerLoss),
        Restart::WithOnlyTheLog => {
            cluster.stop_all(&others, Ending::Kill);
            others.iter().for_each(|&node| cluster.lose_what_was_heard(node));
        }
    }
    others.into_iter().for_each(|node| cluster.launch(node));
    assert!(cluster.control(reverted).is_some());
    (cluster, block, reverted, [heartbeats, entries])
}

fn send_a_heartbeat(cluster: &mut Cluster, _: HostId) {
    cluster.run_for(cluster.lease() / 8);
}

fn log_a_watermark(cluster: &mut Cluster, node: HostId) {
    cluster.run_for(cluster.lease() / 8);
    let logged = cluster.drive_record(node).watermark;
    cluster.wait_until(|cluster| cluster.drive_record(node).watermark > logged);
}

#[test]
fn a_reverted_node_that_has_made_up_for_a_logged_watermark_stops_although_the_voters_restart() {
    assert_stops_after_the_voters_restart(log_a_watermark, Restart::WithOnlyTheLog);
}

#[test]
fn a_reverted_node_stops_although_the_voters_restart_before_they_have_logged_what_they_heard() {
    for restart in [Restart::Kill, Restart::PowerLoss] {
        assert_stops_after_the_voters_restart(send_a_heartbeat, restart);
    }
}

/// The first that the restarted voters get from the node is the revert check for a new link.
#[test]
fn a_revert_check_stops_a_reverted_node_although_the_voters_have_only_their_notes_or_their_log() {
    let meanwhile: [fn(&mut Cluster, HostId); 2] = [send_a_heartbeat, log_a_watermark];
    for (meanwhile, restart) in meanwhile.into_iter().zip([Restart::Kill, Restart::WithOnlyTheLog]) {
        let (mut cluster, _, reverted, [heartbeats, _]) =
            restart_the_voters_after_a_revert(meanwhile, restart);
        cluster.run_for(MOMENT);
        let lost = cluster.intercepted(heartbeats);
        cluster.wait_until(|cluster| cluster.intercepted(heartbeats) > lost);
        cluster.lose(heartbeats);
        cluster.begin_ask(cluster.gateway(2), reverted, cluster.state().epoch(), RequestBody::Ping);

        assert!(cluster.comes_within(MOMENT / 10, |cluster| cluster.control(reverted).is_none()));
    }
}

fn assert_stops_after_the_voters_restart(meanwhile: fn(&mut Cluster, HostId), restart: Restart) {
    let (mut cluster, _, reverted, [heartbeats, _]) = restart_the_voters_after_a_revert(meanwhile, restart);
    cluster.lose(heartbeats);
    // Without their notes, the voters first wait a lease for what the node remembers.
    let leases = 1 + u32::from(matches!(restart, Restart::PowerLoss));
    let has_stopped =
        cluster.comes_within(cluster.lease() * leases, |cluster| cluster.control(reverted).is_none());
    assert!(has_stopped, "the node has missed its revert");
}

fn is_trusted_after_the_voters_restart(meanwhile: fn(&mut Cluster, HostId), restart: Restart) -> bool {
    let (mut cluster, block, reverted, lost) = restart_the_voters_after_a_revert(meanwhile, restart);
    cluster.stop(reverted, Ending::Kill);
    lost.into_iter().for_each(|traffic| cluster.lose(traffic));
    cluster.start(reverted);
    holds_seat(&cluster, reverted, block)
}

#[test]
fn a_reverted_node_that_has_made_up_for_a_logged_watermark_and_ends_is_not_trusted_although_the_voters_restart()
 {
    assert!(!is_trusted_after_the_voters_restart(log_a_watermark, Restart::WithOnlyTheLog));
}

#[test]
fn a_reverted_node_is_not_trusted_although_the_voters_restart_before_they_have_logged_what_they_heard() {
    for restart in [Restart::Kill, Restart::PowerLoss] {
        let holds_seat = is_trusted_after_the_voters_restart(send_a_heartbeat, restart);
        assert!(!holds_seat, "the reverted drive is trusted");
    }
}

/// The voters hear the node's next process, which cannot rejoin, and restart once more.
#[test]
fn a_voter_s_note_of_a_reverted_process_outlasts_its_successors_that_never_rejoin() {
    let (mut cluster, block, reverted, [heartbeats, entries]) =
        restart_the_voters_after_a_revert(send_a_heartbeat, Restart::Kill);
    cluster.stop(reverted, Ending::Kill);
    cluster.lose(heartbeats);
    let proposals = cluster.intercept_all(Traffic::Events);
    cluster.launch(reverted);
    cluster.run_for(MOMENT);
    cluster.stop_all(&cluster.nodes(), Ending::Kill);
    cluster.lose(proposals);
    cluster.lose(entries);
    cluster.nodes_but(&[reverted]).into_iter().for_each(|node| cluster.launch(node));
    cluster.start(reverted);
    assert!(!holds_seat(&cluster, reverted, block), "the reverted drive is trusted");
}

/// The leader knows the heartbeat only from its note. It logs that when it reports the node gone.
#[test]
fn what_a_voter_has_noted_before_a_restart_reaches_the_log() {
    let (mut cluster, block, reverted, lost) =
        restart_the_voters_after_a_revert(send_a_heartbeat, Restart::Kill);
    cluster.stop(reverted, Ending::Kill);
    lost.into_iter().for_each(|traffic| cluster.lose(traffic));
    cluster.wait_until(|cluster| !cluster.member(reverted).state.is_present());
    cluster.run_for(MOMENT);
    for node in cluster.nodes_but(&[reverted]) {
        cluster.stop(node, Ending::Kill);
        cluster.lose_what_was_heard(node);
        cluster.launch(node);
    }
    cluster.start(reverted);
    assert!(!holds_seat(&cluster, reverted, block), "the reverted drive is trusted");
}

/// No memory and no drive is left with a trace of the heartbeat, so it might as well have been lost.
#[test]
fn a_read_waits_for_the_last_copy_although_the_voters_lose_power_just_as_they_hear_a_node_that_is_then_reverted()
 {
    let (mut cluster, _, block, [reverted, partner], lagging) = revert_a_replica_after(
        |_, guest, _| guest,
        |cluster, node| {
            let heartbeats = cluster.intercept(Traffic::Heartbeats, &[node], &cluster.nodes_but(&[node]));
            cluster.wait_until(|cluster| cluster.has_intercepted(heartbeats));
            cluster.release(heartbeats);
            cluster.run_for(MOMENT / 10);
            cluster.stop_all(&cluster.nodes_but(&[node]), Ending::PowerLoss);
        },
    );
    halt_for_the_clock(&mut cluster, reverted);
    cluster.nodes_but(&[reverted, partner]).into_iter().for_each(|node| cluster.launch(node));
    restart_for_the_clock(&mut cluster, reverted);
    let guest = cluster.take_over(cluster.gateway(2), block);
    let read = cluster.begin_read(guest, block);
    cluster.run_for(cluster.lease());
    assert!(!cluster.has_ended(read), "the read has done without the only copy of the write");
    cluster.start(partner);
    cluster.lose(lagging);
    assert_eq!(cluster.finish(read), Ok("tuesday"));
}

/// Promise 4: the round trip needs a majority of the voters, and no leader.
#[test]
fn the_first_read_after_a_snapshot_does_not_wait_for_a_dead_leader_or_replica_to_be_reported_gone() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    cluster.command(Command::Snapshot { disk: block.disk, name: "daily".into() });
    cluster.wait_until(|cluster| cluster.state().snapshot_named("web-1@daily").is_some());
    cluster.write(guest, block, "tuesday");
    let (leader, replicas) = (cluster.leader().unwrap(), cluster.replicas(block));
    let other = if replicas.contains(&leader) { cluster.nodes_but(&replicas)[0] } else { replicas[0] };
    cluster.stop_all(&[leader, other], Ending::PowerLoss);

    let read = cluster.begin_read(guest, block);
    assert!(cluster.comes_within(MOMENT, |cluster| cluster.has_ended(read)));
}

/// A reconciliation may have written to the node.
#[test]
fn another_host_s_first_read_after_a_reconciliation_waits_for_a_round_trip_to_the_voters() {
    for is_coalesced in [false, true] {
        let (mut cluster, writer, block) = monday(seven_nodes());
        // Over new links, the reconciliation itself would wait for the heartbeat.
        take_snapshot(&mut cluster, block, "earlier");
        finish_transfers(&mut cluster);
        let transfers = hold_transfers(&mut cluster);
        let layer = take_snapshot(&mut cluster, block, "daily");
        if is_coalesced {
            remove_snapshot(&mut cluster, block, "daily");
        }
        cluster.close(writer);
        let guest = cluster.open(cluster.gateway(2), block);
        assert_eq!(cluster.read(guest, block), "monday");
        awaits_the_voters(&mut cluster, (guest, block), |cluster| {
            cluster.release(transfers);
            cluster.wait_until(|cluster| cluster.state().is_reconciled(layer));
        });
    }
}

#[test]
fn the_first_read_after_a_flattening_waits_for_a_round_trip_to_the_voters() {
    let (mut cluster, writer, image) = monday(seven_nodes());
    take_snapshot(&mut cluster, image, "daily");
    let clone = cluster.clone_disk(image, "daily", "web-2");
    let guest = cluster.open(writer.gateway, clone);
    assert_eq!(cluster.read(guest, clone), "monday");
    awaits_the_voters(&mut cluster, (guest, clone), |cluster| {
        cluster.command(Command::Flatten { disk: clone.disk });
        cluster.wait_until(|cluster| cluster.state().base(cluster.disk(clone).top).is_none());
    });
}

/// After the change, a read needs a replica whose heartbeats are held up.
fn awaits_the_voters(
    cluster: &mut Cluster,
    (guest, block): (Guest, Block),
    change: impl FnOnce(&mut Cluster),
) {
    let [node, _, other] = cluster.replicas(block);
    cluster.run_for(cluster.lease() / 2);
    let heartbeats = cluster.intercept(Traffic::Heartbeats, &[node], &cluster.everyone());
    let epoch = cluster.state().epoch();
    change(cluster);
    cluster.run_for(MOMENT);
    assert_eq!(cluster.state().epoch(), epoch, "the change has waited for the node to be reported gone");
    cluster.intercept(Traffic::Io, &[guest.gateway], &cluster.nodes_but(&[node, other]));
    let read = cluster.begin_read(guest, block);
    assert!(cluster.stalls(read));
    cluster.release(heartbeats);
    assert_eq!(cluster.finish(read), Ok("monday"));
}

#[test]
fn a_guest_s_reads_wait_for_no_heartbeat_after_snapshots_of_its_disk_or_its_image_are_taken_and_removed() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    take_snapshot(&mut cluster, block, "first");
    take_snapshot(&mut cluster, block, "image");
    let clone = cluster.clone_disk(block, "image", "web-2");
    let other = cluster.open(cluster.gateway(2), clone);
    let read_both = |cluster: &mut Cluster| {
        for (guest, block) in [(guest, block), (other, clone)] {
            let read = cluster.begin_read(guest, block);
            assert!(cluster.comes_within(MOMENT / 10, |cluster| cluster.has_ended(read)));
            assert_eq!(cluster.finish(read), Ok("monday"));
        }
    };
    assert_eq!(cluster.read(other, clone), "monday");
    cluster.run_for(cluster.lease() / 2);
    cluster.intercept_all(Traffic::Heartbeats);

    take_snapshot(&mut cluster, block, "last");
    read_both(&mut cluster);
    remove_snapshot(&mut cluster, block, "first");
    cluster.run_for(MOMENT);
    read_both(&mut cluster);
}

#[test]
fn a_revert_that_no_heartbeat_has_preceded_shows_against_the_clocks_of_the_voters() {
    let (mut cluster, guest, block, [reverted, partner]) = revert_a_replica(|cluster, node| {
        cluster.pause(node, &[Thread::Control, Thread::Liveness, Thread::Data]);
        cluster.run_for(cluster.lease() / 4);
    });
    cluster.stop(guest.gateway, Ending::Kill);
    awaits(&mut cluster, block, |cluster| cluster.resume(partner));
    assert!(cluster.control(reverted).is_none());
}

/// The answers to a check from before the write are held up, and come once the node's clock has passed that check's time again.
#[test]
fn a_reverted_node_serves_no_new_link_on_the_answers_to_a_check_that_it_has_forgotten() {
    let [(mut cluster, guest, block), (earlier, ..)] = [(); 2].map(|()| {
        let (mut cluster, guest, block) = monday(seven_nodes());
        cluster.run_for(cluster.lease() * 2);
        let node = cluster.replicas(block)[0];
        cluster.ask_as(guest.gateway, node, RequestBody::AwaitHeartbeat { round: 0 });
        cluster.run_for(MOMENT / 10);
        (cluster, guest, block)
    });
    let ([reverted, partner, _], asker) = (cluster.replicas(block), cluster.gateway(2));
    let ping = |cluster: &mut Cluster| {
        cluster.begin_ask(asker, reverted, cluster.state().epoch(), RequestBody::Ping);
        cluster.run_for(MOMENT / 10);
    };
    cluster.run_for(MOMENT / 20);
    let answers = cluster.intercept(Traffic::Heartbeats, &cluster.nodes_but(&[reverted]), &[reverted]);
    ping(&mut cluster);
    let answers = cluster.hold_back(answers);
    cluster.write_to(&[reverted, partner], guest, block, "tuesday");
    cluster.run_for(cluster.lease() / 8);
    cluster.answer();

    cluster.revert(reverted, earlier);
    let questions = cluster.intercept(Traffic::Heartbeats, &[reverted], &cluster.everyone());
    ping(&mut cluster);
    cluster.release(answers);

    assert!(!cluster.comes_within(MOMENT / 2, Cluster::has_answer), "the node has served the link");
    cluster.release(questions);
    assert!(cluster.comes_within(MOMENT, |cluster| cluster.control(reverted).is_none()));
}
