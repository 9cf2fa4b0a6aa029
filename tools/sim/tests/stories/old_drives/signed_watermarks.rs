//! A gateway that gives up a disk or a layer logs the watermarks that the drives have signed. Two drives that then go back
//! are noticed, although no voter has heard from them (rejoin rule).

use std::time::Duration;

use paddock_gateway::IoError;
use paddock_health::Code;
use paddock_membership::{Access, Command, Event, Role};
use paddock_sim::story::{Backup, Block, Cluster, Ending, Guest, HostId, Interception, Thread, Traffic};
use paddock_types::{Signature, SignedWatermark, Watermark};

use super::floors::{end_the_wait, go_back, stop, two_losers};
use super::holds_seat;
use crate::damage::try_read;
use crate::{MOMENT, minutes, monday, seven_nodes};

/// Two replicas have just acknowledged "tuesday". Returns their drives from before that.
fn write_to_two() -> (Cluster, Guest, Block, [(HostId, Backup); 2]) {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let losers = two_losers(&mut cluster, block);
    cluster.write_to(&losers.each_ref().map(|it| it.0), guest, block, "tuesday");
    (cluster, guest, block, losers)
}

fn cut_power(cluster: &mut Cluster, losers: &[(HostId, Backup); 2]) {
    cluster.stop_all(&losers.each_ref().map(|it| it.0), Ending::PowerLoss);
}

fn take_over(cluster: &mut Cluster, _: Guest, block: Block) {
    cluster.command(Command::TakeOver { disk: block.disk });
    cluster.wait_until(|cluster| cluster.disk(block).attachment.is_none());
}

/// The slot waits for an operator, and no other host reads the older data meanwhile.
#[track_caller]
fn assert_is_noticed(cluster: &mut Cluster, block: Block) {
    assert!(cluster.state().is_lost(cluster.slot_id(block)), "the loss has gone unnoticed");
    let guest = cluster.take_over(cluster.gateway(2), block);
    let read = cluster.begin_read(guest, block);
    assert!(cluster.stalls(read));
}

#[test]
fn a_lost_write_is_noticed_although_its_gateway_is_fenced_while_both_drives_are_down() {
    for is_closed in [false, true] {
        let (mut cluster, guest, block, losers) = write_to_two();
        cut_power(&mut cluster, &losers);
        if is_closed {
            cluster.close(guest);
        }
        take_over(&mut cluster, guest, block);
        go_back(&mut cluster, losers);
        assert_is_noticed(&mut cluster, block);
    }
}

/// A token's removal fences its gateway in the same way.
#[test]
fn lost_writes_are_noticed_although_their_gateway_is_fenced_while_it_awaits_both_drives() {
    let (mut cluster, block) = end_the_wait(0, take_over);
    assert_is_noticed(&mut cluster, block);
}

#[test]
fn lost_writes_are_noticed_although_their_gateway_is_stopped_with_no_room_for_floors() {
    let (mut cluster, block) = end_the_wait(200, stop);
    assert_is_noticed(&mut cluster, block);
}

#[test]
fn a_lost_write_is_noticed_although_its_gateway_is_stopped_while_another_write_stalls() {
    let (mut cluster, guest, block, losers) = write_to_two();
    cut_power(&mut cluster, &losers);
    cluster.begin_write(guest, block.plus(1), "later");
    cluster.run_for(MOMENT);
    cluster.prepare_to_stop(guest.gateway);
    cluster.run_for(Duration::from_secs(1));
    cluster.stop(guest.gateway, Ending::Goodbye);
    go_back(&mut cluster, losers);
    assert_is_noticed(&mut cluster, block);
}

/// So it has made no early deposit.
#[test]
fn a_lost_write_is_noticed_although_its_stalled_gateway_is_stopped_before_it_hears_of_the_drives_silence() {
    let (mut cluster, guest, block, losers) = write_to_two();
    let news = cluster.intercept(Traffic::Events, &cluster.nodes_but(&[guest.gateway]), &[guest.gateway]);
    cut_power(&mut cluster, &losers);
    cluster.begin_write(guest, block.plus(1), "later");
    cluster.run_for(MOMENT);
    cluster.prepare_to_stop(guest.gateway);
    cluster.run_for(Duration::from_secs(1));
    cluster.stop(guest.gateway, Ending::Goodbye);
    cluster.lose(news);
    go_back(&mut cluster, losers);
    assert_is_noticed(&mut cluster, block);
}

#[test]
fn a_lost_write_is_noticed_although_its_gateway_dies_while_both_drives_are_down() {
    for is_restarted in [false, true] {
        let (mut cluster, guest, block, losers) = write_to_two();
        cut_power(&mut cluster, &losers);
        cluster.wait_until(|cluster| cluster.state().is_stalled(cluster.slot_id(block)));
        cluster.run_for(MOMENT);
        cluster.stop(guest.gateway, Ending::PowerLoss);
        if is_restarted {
            cluster.launch(guest.gateway);
        }
        cluster.run_for(if is_restarted { MOMENT } else { cluster.lease() * 3 });
        go_back(&mut cluster, losers);
        assert_is_noticed(&mut cluster, block);
    }
}

#[test]
fn a_lost_write_is_noticed_although_its_gateway_dies_before_both_drives_are_reported_gone() {
    let (mut cluster, guest, block, losers) = write_to_two();
    cut_power(&mut cluster, &losers);
    cluster.run_for(cluster.lease() / 2);
    assert!(losers.iter().all(|it| cluster.state().is_present(cluster.drive(it.0))));

    cluster.stop(guest.gateway, Ending::PowerLoss);

    cluster.run_for(cluster.lease() * 2);
    go_back(&mut cluster, losers);
    assert_is_noticed(&mut cluster, block);
}

#[test]
fn a_false_alarm_about_two_drives_costs_one_deposit_however_many_disks_are_busy() {
    for disks in [3, 30] {
        let mut cluster = seven_nodes().gateway_workers(1).start();
        let blocks = Vec::from_iter((0..disks).map(|nth| cluster.create_disk(&format!("vm-{nth}"))));
        let guests = Vec::from_iter(blocks.iter().map(|&block| cluster.open(cluster.gateway(1), block)));
        for (&guest, &block) in guests.iter().zip(&blocks) {
            cluster.write(guest, block, "monday");
        }
        let [_, silent @ ..] = cluster.replicas(blocks[0]);
        let deposited = |cluster: &Cluster| -> Vec<usize> {
            cluster.state().deposits.values().flat_map(|it| it.values().map(Vec::len)).collect()
        };

        silent.iter().for_each(|&node| cluster.pause(node, Thread::ALL));
        cluster.run_for(cluster.lease() / 2);
        assert_eq!(deposited(&cluster), [2]);

        silent.iter().for_each(|&node| cluster.resume(node));
        cluster.wait_until(|cluster| deposited(cluster).is_empty());
    }
}

#[test]
fn a_gateway_that_has_found_its_lost_write_leaves_no_deposit_behind() {
    let (mut cluster, guest, block, losers) = write_to_two();
    cut_power(&mut cluster, &losers);
    cluster.wait_until(|cluster| !cluster.state().deposits.is_empty());
    go_back(&mut cluster, losers);
    cluster.wait_until(|cluster| cluster.state().deposits.is_empty());
    cluster.stop(guest.gateway, Ending::Kill);

    let guest = cluster.take_over(cluster.gateway(2), block);
    assert_eq!(try_read(&mut cluster, guest, block), Err(IoError::Damaged));
}

/// The gateway hears only afterwards that the slot has stalled. Its check may still have to wait for its turn.
#[test]
fn a_gateway_deposits_the_watermarks_for_as_long_as_its_check_takes() {
    let (mut cluster, guest, _, losers) = write_to_two();
    let nodes = losers.each_ref().map(|it| it.0);
    cluster.pause(guest.gateway, &[Thread::Data]);
    go_back(&mut cluster, losers);
    cluster.wait_until(|cluster| nodes.iter().all(|&it| cluster.takes_requests(it)));
    let reads = cluster.intercept(Traffic::Io, &[guest.gateway], &cluster.nodes());
    cluster.resume(guest.gateway);

    assert!(cluster.comes_within(cluster.lease(), |cluster| !cluster.state().deposits.is_empty()));
    cluster.release(reads);
    cluster.wait_until(|cluster| cluster.state().deposits.is_empty());
}

/// The blackout takes the voters' notes of the heartbeats that the gateway has asked for.
fn black_out_just_after(parting: fn(&mut Cluster, Guest, Block)) {
    let (mut cluster, guest, block, losers) = write_to_two();
    parting(&mut cluster, guest, block);
    cluster.stop_all(&cluster.everyone(), Ending::PowerLoss);
    for (node, backup) in losers {
        cluster.restore(node, backup);
    }
    for host in cluster.everyone() {
        cluster.launch(host);
    }
    cluster.run_for(minutes(1));
    assert_is_noticed(&mut cluster, block);
}

#[test]
fn two_drives_do_not_lose_a_write_unnoticed_in_a_blackout_just_after_a_close() {
    black_out_just_after(|cluster, guest, block| {
        cluster.close(guest);
        cluster.wait_until(|cluster| cluster.disk(block).attachment.is_none());
    });
}

#[test]
fn two_drives_do_not_lose_a_write_unnoticed_in_a_blackout_just_after_a_snapshot() {
    black_out_just_after(|cluster, _, block| {
        cluster.command(Command::Snapshot { disk: block.disk, name: "daily".into() });
        cluster.wait_until(|cluster| cluster.disk(block).history.snapshots.len() == 1);
    });
}

#[test]
fn sound_drives_keep_their_seats_although_a_gateway_has_logged_their_last_watermarks() {
    let (mut cluster, guest, block, losers) = write_to_two();
    cut_power(&mut cluster, &losers);
    take_over(&mut cluster, guest, block);
    for (node, _) in losers {
        cluster.start(node);
        assert!(holds_seat(&cluster, node, block));
    }
    let guest = cluster.take_over(cluster.gateway(2), block);
    assert_eq!(cluster.read(guest, block), "tuesday");
}

#[test]
fn a_gateway_cannot_take_a_drive_s_seats_with_a_watermark_that_it_has_made_up() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [node, ..] = cluster.replicas(block);
    cluster.run_for(cluster.lease() * 2);
    let watermark = Watermark { commits: u64::MAX, ..cluster.drive_record(node).watermark };
    let forged = SignedWatermark { drive: cluster.drive(node), watermark, signature: Signature([0; 8]) };
    cluster.propose_as(guest.gateway, Event::WatermarksSeen(vec![forged]));
    cluster.run_for(MOMENT);

    cluster.stop(node, Ending::PowerLoss);
    cluster.start(node);
    assert!(holds_seat(&cluster, node, block));
}

/// The gateway is cut off, and loses the disk. The first so many drives of "tuesday" go back, and any other stops.
fn go_back_unseen(count: usize) -> (Cluster, Block, HostId, Interception) {
    let (mut cluster, guest, block, losers) = write_to_two();
    let cut = cluster.intercept(Traffic::Everything, &[guest.gateway], &cluster.nodes());
    cut_power(&mut cluster, &losers);
    take_over(&mut cluster, guest, block);
    let partner = losers[1].0;
    for (node, backup) in losers.into_iter().take(count) {
        cluster.restore(node, backup);
        cluster.start(node);
    }
    cluster.run_for(cluster.lease() * 2);
    (cluster, block, partner, cut)
}

/// Whether status names the disk once its former gateway is back.
fn is_reported_after(cluster: &mut Cluster, cut: Interception) -> bool {
    let is_reported = |cluster: &mut Cluster| {
        let exceptions = cluster.health(cluster.leader().unwrap()).exceptions;
        exceptions.iter().any(|it| it.code == Code::DisksNeedChecking && it.message.contains("web-1"))
    };
    assert!(!is_reported(cluster));
    cluster.lose(cut);
    cluster.run_for(cluster.lease() * 2);
    is_reported(cluster)
}

#[test]
fn status_names_the_disk_if_its_gateway_is_heard_only_after_both_drives_have_rejoined() {
    let (mut cluster, _, _, cut) = go_back_unseen(2);
    assert!(is_reported_after(&mut cluster, cut), "the loss has gone unnoticed");
}

#[test]
fn status_names_the_disk_if_its_gateway_is_heard_only_after_the_other_drive_was_given_up() {
    let (mut cluster, _, partner, cut) = go_back_unseen(1);
    cluster.accept_loss_of(&[partner]);
    assert!(is_reported_after(&mut cluster, cut), "the loss has gone unnoticed");
}

#[test]
fn status_names_the_disk_if_its_gateway_is_heard_only_after_the_slot_has_left_one_of_the_drives() {
    for is_removed in [false, true] {
        let (mut cluster, block, partner, cut) = go_back_unseen(2);
        let node = cluster.id(partner);
        cluster.command(if is_removed {
            Command::RemoveNode { node, force: false, clock: 0 }
        } else {
            Command::SetIntent { node, intent: paddock_membership::Intent::Drain }
        });
        cluster.wait_until(|cluster| cluster.state().host_slot_count(node) == 0);
        assert_eq!(cluster.disk(block).suspect_since, None);
        assert!(is_reported_after(&mut cluster, cut), "the loss has gone unnoticed");
    }
}

#[test]
fn status_names_the_disk_if_its_gateway_is_heard_only_after_one_of_the_drives_has_lost_power_many_times() {
    let (mut cluster, _, partner, cut) = go_back_unseen(2);
    for _ in 0..5 {
        cluster.stop(partner, Ending::PowerLoss);
        cluster.start(partner);
        cluster.run_for(cluster.lease());
    }
    assert!(is_reported_after(&mut cluster, cut), "the loss has gone unnoticed");
}

#[test]
fn status_names_a_private_disk_although_its_gateway_has_lost_it_with_a_token_and_is_not_barred() {
    let (mut cluster, first, block) = monday(seven_nodes());
    cluster.close(first);
    cluster.wait_until(|cluster| cluster.disk(block).attachment.is_none());
    cluster.command(Command::SetAccess { disk: block.disk, access: Access::Private });
    let token = cluster.issue(first.gateway, block, Role::Writer);
    let guest = cluster.open_with(token, first.gateway, "web-1").unwrap();
    let losers = two_losers(&mut cluster, block);
    cluster.write_to(&losers.each_ref().map(|it| it.0), guest, block, "tuesday");
    let cut = cluster.intercept(Traffic::Everything, &[guest.gateway], &cluster.nodes());
    cut_power(&mut cluster, &losers);
    cluster.command(Command::RemoveToken(token));
    cluster.wait_until(|cluster| cluster.disk(block).attachment.is_none());
    let node = cluster.id(losers[1].0);
    for (node, backup) in losers {
        cluster.restore(node, backup);
        cluster.start(node);
    }
    cluster.run_for(cluster.lease() * 2);
    cluster.command(Command::RemoveNode { node, force: false, clock: 0 });
    cluster.wait_until(|cluster| cluster.state().host_slot_count(node) == 0);

    assert!(is_reported_after(&mut cluster, cut), "the loss has gone unnoticed");
}

#[test]
fn a_drive_that_has_proved_to_be_old_is_no_whole_copy_but_costs_nothing_once_the_other_is_back() {
    let (mut cluster, block, partner, cut) = go_back_unseen(1);
    assert!(!cluster.state().plan_whole_copies().is_empty());
    assert!(!is_reported_after(&mut cluster, cut));
    assert!(cluster.state().plan_whole_copies().is_empty());
    assert_eq!(
        cluster.state().plan_loss(&[cluster.id(partner)]).unwrap().lost_slots,
        [cluster.slot_id(block)]
    );

    cluster.start(partner);
    cluster.leave_losses_unacknowledged();
    let guest = cluster.take_over(cluster.gateway(2), block);
    assert_eq!(cluster.read(guest, block), "tuesday");
    assert_eq!(cluster.disk(block).suspect_since, None);
}
