//! A forced quorum that gives entries up, beside stores that were written under those (voter-recovery rule).

use paddock_gateway::IoError;
use paddock_membership::{Command, Intent, Standing};
use paddock_sim::story::{Backup, Block, Cluster, Ending, HostId, Sim, Traffic};

use crate::{minutes, monday};

/// Two of three nodes go on for a while, and then lose their logs. The operator forces a quorum with the third.
fn lose_the_entries_of(cluster: &mut Cluster, block: Block, events: impl FnOnce(&mut Cluster, HostId)) {
    let [stale, first, _] = cluster.replicas(block);
    go_back_to(cluster, stale, |cluster| events(cluster, first));
}

/// As [`force_back`], and the operator accepts the loss of the entries.
pub(crate) fn go_back_to(cluster: &mut Cluster, stale: HostId, events: impl FnOnce(&mut Cluster)) {
    force_back(cluster, stale, events);
    cluster.accept_lost_entries(&cluster.nodes());
}

/// The others go on without the `stale` voter, and then all lose their logs.
pub(crate) fn force_back(cluster: &mut Cluster, stale: HostId, events: impl FnOnce(&mut Cluster)) {
    cluster.stop(stale, Ending::PowerLoss);
    events(cluster);
    for host in cluster.everyone() {
        cluster.stop(host, Ending::PowerLoss);
    }
    for node in cluster.nodes_but(&[stale]) {
        cluster.lose_log(node);
    }
    for host in cluster.everyone() {
        cluster.launch(host);
    }
    cluster.run_for(minutes(1));
    cluster.force_quorum_back_to(stale);
}

fn create_disks(cluster: &mut Cluster, prefix: &str) {
    for number in 0..100 {
        cluster.create_disk(&format!("{prefix}-{number}"));
    }
}

#[test]
fn a_write_after_a_forced_quorum_outranks_one_of_a_generation_that_was_given_up() {
    let (mut cluster, guest, block) = monday(Sim::new());
    cluster.close(guest);
    lose_the_entries_of(&mut cluster, block, |cluster, _| {
        create_disks(cluster, "given-up");
        let guest = cluster.open(cluster.gateway(1), block);
        cluster.write(guest, block, "tuesday");
    });
    cluster.accept_loss();

    let guest = cluster.open(cluster.gateway(1), block);
    assert_eq!(cluster.read(guest, block), "tuesday");
    cluster.write(guest, block, "wednesday");
    create_disks(&mut cluster, "later");
    assert_eq!(cluster.read(guest, block), "wednesday");
}

/// If they went on, the next attachment would get a lower generation than the lost one, and its writes would lose.
#[test]
fn old_voters_wait_for_the_operator_if_they_lack_only_an_attachment_that_has_written() {
    let (mut cluster, guest, block) = monday(Sim::new());
    cluster.close(guest);
    cluster.run_for(cluster.lease() * 2);
    let logs = Vec::from_iter(cluster.nodes().into_iter().map(|node| (node, cluster.back_up(node))));
    let guest = cluster.open(cluster.gateway(1), block);
    cluster.write(guest, block, "tuesday");
    cluster.stop_all(&cluster.everyone(), Ending::PowerLoss);
    for (node, log) in logs {
        cluster.restore(node, log.with_store_of(cluster.back_up(node)));
        cluster.launch(node);
    }

    assert!(!cluster.comes_within(minutes(1), |cluster| cluster.leader().is_some()));
}

#[test]
fn a_disk_made_after_a_forced_quorum_does_not_take_the_place_of_one_that_was_given_up() {
    let (mut cluster, _, block) = monday(Sim::new());
    let mut given_up = None;
    lose_the_entries_of(&mut cluster, block, |cluster, _| given_up = Some(cluster.create_disk("given-up")));

    assert!(cluster.create_disk("later").disk > given_up.unwrap().disk);
}

#[test]
fn a_store_that_is_ahead_of_a_forced_log_loses_its_seats() {
    let (mut cluster, _, block) = monday(Sim::new());
    let ahead = cluster.replicas(block)[1];
    cluster.intercept_all(Traffic::Resyncs);
    lose_the_entries_of(&mut cluster, block, |cluster, node| {
        cluster.stop(node, Ending::Kill);
        cluster.start(node);
    });

    assert!(!cluster.state().is_holder(cluster.drive(ahead), cluster.slot_id(block)));
}

#[test]
fn a_store_that_deleted_a_disk_under_entries_that_were_given_up_loses_its_seats() {
    let (mut cluster, guest, block) = monday(Sim::new());
    cluster.close(guest);
    let (ahead, slot) = (cluster.replicas(block)[1], cluster.slot_id(block));
    cluster.create_disk("web-2");
    cluster.intercept_all(Traffic::Resyncs);
    lose_the_entries_of(&mut cluster, block, |cluster, node| {
        cluster.command(Command::purge(block.disk, true));
        cluster.wait_until(|cluster| cluster.objects_on(node) == 0);
        cluster.run_for(cluster.lease());
    });

    assert!(!cluster.state().is_holder(cluster.drive(ahead), slot));
}

#[test]
fn a_store_that_handed_a_slot_over_under_entries_that_were_given_up_loses_its_seats() {
    let (mut cluster, guest, block) = monday(Sim::new().nodes(6));
    cluster.close(guest);
    let replicas = cluster.replicas(block);
    let (drained, slot) = (replicas[0], cluster.slot_id(block));
    let stale = cluster
        .nodes_but(&replicas)
        .into_iter()
        .find(|&node| cluster.member(node).zone != cluster.member(drained).zone);
    let stale = stale.unwrap();
    go_back_to(&mut cluster, stale, |cluster| {
        // No later departure makes the store record a later epoch.
        cluster.wait_until(|cluster| !cluster.member(stale).state.is_present());
        cluster.command(Command::SetIntent { node: cluster.id(drained), intent: Intent::Drain });
        cluster.wait_until(|cluster| cluster.objects_on(drained) == 0);
        cluster.run_for(cluster.lease());
        cluster.intercept_all(Traffic::Resyncs);
    });

    assert!(!cluster.state().is_holder(cluster.drive(drained), slot));
}

/// Its store would otherwise take stamps of an era that it has not recorded.
#[test]
fn a_node_that_runs_throughout_a_forced_quorum_rejoins() {
    let (mut cluster, _, block) = monday(Sim::new());
    let [running, rebooted, dead] = cluster.replicas(block);
    cluster.stop_all(&[rebooted, dead], Ending::PowerLoss);
    cluster.launch(rebooted);
    cluster.run_for(minutes(1));
    let before = cluster.member(running).rejoin_epoch;

    cluster.force_quorum(running);
    cluster.wait_until(|cluster| cluster.member(running).rejoin_epoch > before);
}

/// In the entries that were given up, the absent node may have rejoined and shared a write with this one.
#[test]
fn after_a_forced_quorum_an_unproven_drive_waits_even_for_a_replica_that_left_long_before() {
    let (mut cluster, _, block) = monday(Sim::new().nodes(7));
    let [unproven, absent, _] = cluster.replicas(block);
    cluster.stop(absent, Ending::Goodbye);
    cluster.run_for(cluster.lease() * 2);
    let others = cluster.nodes_but(&[absent]);
    cluster.stop_all(&others, Ending::PowerLoss);
    let running = cluster.nodes_but(&[absent, unproven]);
    let lost = Vec::from_iter(running.iter().copied().filter(|node| cluster.voters().contains(node)));
    for &node in &lost[1..] {
        cluster.lose_log(node);
    }
    for &node in &running {
        cluster.launch(node);
    }
    cluster.run_for(minutes(1));
    cluster.force_quorum(lost[0]);
    cluster.wait_until(|cluster| running.iter().all(|&node| cluster.takes_requests(node)));

    cluster.start(unproven);
    assert_eq!(cluster.standing(unproven, block), Some(Standing::Unverified));
}

#[test]
fn a_write_outranks_those_that_were_given_up_although_they_followed_a_forced_quorum_themselves() {
    let (mut cluster, guest, block) = monday(Sim::new());
    cluster.close(guest);
    let [_, first, second] = cluster.replicas(block);
    lose_the_entries_of(&mut cluster, block, |cluster, _| {
        cluster.stop_all(&[first, second], Ending::PowerLoss);
        cluster.launch(first);
        cluster.launch(second);
        cluster.run_for(minutes(1));
        cluster.force_quorum(first);
        cluster.wait_until(|cluster| cluster.takes_requests(first) && cluster.takes_requests(second));
        create_disks(cluster, "given-up");
        let guest = cluster.open(cluster.gateway(1), block);
        cluster.write(guest, block, "tuesday");
    });
    cluster.accept_loss();

    let guest = cluster.open(cluster.gateway(1), block);
    cluster.write(guest, block, "wednesday");
    create_disks(&mut cluster, "later");
    assert_eq!(cluster.read(guest, block), "wednesday");
}

/// The forced log has reached that epoch's number by the time that the stores rejoin.
#[test]
fn a_store_that_only_recorded_an_epoch_that_was_given_up_loses_its_seats() {
    let (mut cluster, _, block) = monday(Sim::new());
    let [stale, first, second] = cluster.replicas(block);
    cluster.intercept_all(Traffic::Resyncs);
    go_back_to(&mut cluster, stale, |cluster| {
        cluster.wait_until(|cluster| !cluster.member(stale).state.is_present());
        cluster.run_for(cluster.lease());
    });

    let holds_seat = |node| cluster.state().is_holder(cluster.drive(node), cluster.slot_id(block));
    assert!(!holds_seat(first) && !holds_seat(second), "a store passes for current");
}

/// A replica is stopped cleanly, rejoins and shares a write, and gets the drive of that stop back. The operator forces
/// a log that lacks the rejoin. A read must wait for the write's other replica, which has lost its log, and then show
/// the write. Returns whether the old drive was noticed.
fn awaits_partner_after(put_back: fn(&mut Cluster, HostId, Backup)) -> bool {
    let (mut cluster, guest, block) = monday(Sim::new());
    let [stale, old, partner] = cluster.replicas(block);
    cluster.stop(old, Ending::Goodbye);
    let backup = cluster.back_up(old);
    cluster.stop(stale, Ending::Kill);
    cluster.start(old);
    cluster.write(guest, block, "tuesday");
    cluster.stop_all(&cluster.everyone(), Ending::Kill);
    cluster.lose_log(partner);
    put_back(&mut cluster, old, backup);

    let resyncs = cluster.intercept(Traffic::Resyncs, &[partner], &cluster.everyone());
    for host in cluster.everyone() {
        cluster.launch(host);
    }
    cluster.run_for(minutes(1));
    cluster.force_quorum_back_to(stale);
    cluster.accept_lost_entries(&cluster.nodes());
    let guest = cluster.take_over(cluster.gateway(2), block);
    let read = cluster.begin_read(guest, block);
    assert!(cluster.stalls(read));
    let is_noticed = !cluster.state().is_holder(cluster.drive(old), cluster.slot_id(block));

    cluster.release(resyncs);
    cluster.accept_loss();
    let guest = cluster.take_over(cluster.gateway(1), block);
    assert_eq!(cluster.read(guest, block), "tuesday");
    is_noticed
}

#[test]
fn a_note_exposes_an_old_drive_although_a_forced_quorum_has_given_up_the_note_s_rejoin() {
    assert!(awaits_partner_after(Cluster::exchange_drive));
}

/// The host has lost its note too, so the drive looks as if its clean stop had been the last.
#[test]
fn a_drive_from_an_earlier_clean_stop_is_not_believed_although_a_forced_quorum_has_given_up_the_next_rejoin()
{
    awaits_partner_after(Cluster::restore);
}

/// The epochs of the forced log have yet to reach that of the note which the process found at its start.
#[test]
fn a_note_of_a_rejoin_that_was_given_up_counts_against_its_node_only_once() {
    let (mut cluster, _, block) = monday(Sim::new());
    let [stale, node, partner] = cluster.replicas(block);
    cluster.stop(stale, Ending::Kill);
    let backup = cluster.back_up(node);
    for _ in 0..20 {
        cluster.stop(node, Ending::Kill);
        cluster.start(node);
    }
    cluster.stop_all(&cluster.everyone(), Ending::Kill);
    cluster.lose_log(partner);
    cluster.exchange_drive(node, backup);
    for host in cluster.everyone() {
        cluster.launch(host);
    }
    cluster.run_for(minutes(1));
    cluster.force_quorum_back_to(stale);
    cluster.accept_lost_entries(&cluster.nodes());
    cluster.accept_loss();
    cluster.settle();

    cluster.intercept_all(Traffic::Resyncs);
    let cut = cluster.intercept(Traffic::Heartbeats, &[node], &cluster.everyone());
    let earlier = cluster.member(node).rejoin_epoch;
    cluster.wait_until(|cluster| !cluster.member(node).state.is_present());
    cluster.lose(cut);
    cluster.wait_until(|cluster| cluster.member(node).rejoin_epoch > earlier);
    assert!(cluster.state().is_holder(cluster.drive(node), cluster.slot_id(block)));
}

/// Another host may have served under the node's name, in entries that were given up.
#[test]
fn after_a_forced_quorum_not_even_a_process_that_ran_throughout_proves_its_drive() {
    let (mut cluster, _, block) = monday(Sim::new());
    let [running, rebooted, dead] = cluster.replicas(block);
    cluster.stop_all(&[rebooted, dead], Ending::PowerLoss);
    cluster.launch(rebooted);
    cluster.run_for(minutes(1));
    let before = cluster.member(running).rejoin_epoch;

    cluster.force_quorum(running);
    cluster.wait_until(|cluster| cluster.member(running).rejoin_epoch > before);
    cluster.run_for(minutes(1));
    assert_eq!(cluster.standing(running, block), Some(Standing::Unverified));
}

/// These two drives and logs are just as they would be if one of them had been put back, and the third had a later write.
#[test]
fn after_a_forced_quorum_drives_that_were_stopped_cleanly_wait_for_the_third_or_for_the_operator() {
    let (mut cluster, guest, block) = monday(Sim::new());
    let [first, second, dead] = cluster.replicas(block);
    cluster.stop_all(&[first, second, dead], Ending::Goodbye);
    cluster.stop_all(&[first, second], Ending::PowerLoss);
    cluster.destroy(dead);
    cluster.launch(first);
    cluster.launch(second);
    cluster.run_for(minutes(1));
    cluster.force_quorum(first);
    cluster.wait_until(|cluster| cluster.takes_requests(first) && cluster.takes_requests(second));
    let read = cluster.begin_read(guest, block);
    assert!(cluster.stalls(read));

    cluster.wait_until(|cluster| !cluster.state().is_present(cluster.drive(dead)));
    let plan = cluster.state().plan_loss(&[cluster.id(dead)]).unwrap();
    cluster.command(plan.command());
    // The forced quorum may have given up an earlier acceptance.
    assert_eq!(cluster.finish(read), Err(IoError::Fenced));
    let guest = cluster.take_over(cluster.gateway(2), block);
    assert_eq!(cluster.read(guest, block), "monday");
}
