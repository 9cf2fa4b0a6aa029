//! An accepted loss covers what the operator saw, gives up no more than it must, and changes no client's data
//! without an error (no-silent-loss rule).

use paddock_gateway::IoError;
use paddock_health::Code;
use paddock_known_issue::expect_failure;
use paddock_membership::{Command, Event, Intent, MemberState, Standing};
use paddock_sim::story::{Block, Cluster, Ending, Guest, HostId, Sim, Traffic};

use crate::layers::{finish_transfers, hold_transfers, remove_snapshot, take_snapshot};
use crate::{MOMENT, minutes, monday, orphan_tuesday, set_intent, seven_nodes};

fn replace_drives(cluster: &mut Cluster, nodes: &[HostId]) {
    for &node in nodes {
        cluster.wipe(node);
    }
    for &node in nodes {
        cluster.start(node);
    }
}

/// The read must neither return data nor fail, and the slot must be reported as lost.
fn awaits_the_operator(cluster: &mut Cluster, block: Block) {
    let guest = cluster.take_over(cluster.gateway(2), block);
    let read = cluster.begin_read(guest, block);
    cluster.run_for(minutes(1));
    assert!(!cluster.has_ended(read), "nobody has accepted this loss");
    assert_eq!(cluster.state().lost_slots(), [cluster.slot_id(block)]);
}

/// No design that acknowledges at two copies survives this. The guest must not go on as if it had.
#[test]
fn a_write_is_lost_with_both_drives_that_acknowledged_it() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [behind, wiped @ ..] = cluster.replicas(block);
    cluster.stop(behind, Ending::Goodbye);
    cluster.write(guest, block, "tuesday");
    replace_drives(&mut cluster, &wiped);
    cluster.start(behind);
    cluster.accept_loss();

    let read = cluster.begin_read(guest, block);
    assert_eq!(cluster.finish(read), Err(IoError::Fenced));
    let guest = cluster.take_over(cluster.gateway(2), block);
    let word = cluster.read(guest, block);
    expect_failure("it reads monday", || assert_eq!(word, "tuesday", "it reads {word}"));
}

/// The drives hold just what they would if the write had been acknowledged.
#[test]
fn an_orphan_write_that_a_read_went_without_does_not_show_after_an_accepted_loss() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [levelled, wiped @ ..] = cluster.replicas(block);
    orphan_tuesday(&mut cluster, guest, block, &[levelled]);
    cluster.stop(levelled, Ending::Goodbye);
    let guest = cluster.take_over(cluster.gateway(2), block);
    assert_eq!(cluster.read(guest, block), "monday");
    replace_drives(&mut cluster, &wiped);
    cluster.start(levelled);
    cluster.accept_loss();
    assert!(cluster.disk(block).suspect_since.is_some());

    let guest = cluster.take_over(cluster.gateway(2), block);
    let word = cluster.read(guest, block);
    expect_failure("it reads tuesday", || assert_eq!(word, "monday", "it reads {word}"));
}

/// If the empty drives went on alone, it would return, find them verified, and be made equal to them.
#[test]
fn a_drive_that_was_levelled_away_keeps_the_only_copy_whether_it_returns_before_the_acceptance_or_after() {
    for is_back_first in [false, true] {
        let (mut cluster, _, block) = monday(seven_nodes());
        let [levelled, wiped @ ..] = cluster.replicas(block);
        cluster.stop(levelled, Ending::Goodbye);
        cluster.wait_until(|cluster| cluster.standing(levelled, block) == Some(Standing::Vacant));
        replace_drives(&mut cluster, &wiped);
        if is_back_first {
            cluster.start(levelled);
        }
        cluster.run_for(minutes(1));
        cluster.accept_loss();
        let guest = cluster.take_over(cluster.gateway(2), block);
        let read = cluster.begin_read(guest, block);
        if !is_back_first {
            assert!(!cluster.comes_within(minutes(1), |cluster| cluster.has_ended(read)));
            cluster.start(levelled);
        }

        assert_eq!(cluster.finish(read), Ok("monday"));
        cluster.settle();
        assert_eq!(cluster.replicas(block).map(|node| cluster.copy_on(node, block)), [Some("monday"); 3]);
    }
}

#[test]
fn a_last_copy_that_goes_out_after_an_accepted_loss_needs_a_new_acceptance() {
    let (mut cluster, _, block) = monday(seven_nodes().grace(minutes(1)));
    let [last, wiped @ ..] = cluster.replicas(block);
    let resyncs = cluster.intercept_all(Traffic::Resyncs);
    replace_drives(&mut cluster, &wiped);
    cluster.accept_loss();
    cluster.stop(last, Ending::Kill);
    cluster.lose(resyncs);
    cluster.wait_until(|cluster| cluster.member(last).state == MemberState::Out);
    awaits_the_operator(&mut cluster, block);
    assert!(cluster.health(wiped[0]).exceptions.iter().any(|it| it.code == Code::DataLost));

    cluster.start(last);
    cluster.settle();
    assert!(cluster.replicas(block).iter().all(|&node| cluster.copy_on(node, block) == Some("monday")));
}

#[test]
fn a_write_that_is_lost_after_an_accepted_loss_needs_a_new_acceptance() {
    let (mut cluster, _, block) = monday(seven_nodes());
    let [_, wiped @ ..] = cluster.replicas(block);
    let resyncs = cluster.intercept_all(Traffic::Resyncs);
    replace_drives(&mut cluster, &wiped);
    cluster.accept_loss();
    let guest = cluster.open(cluster.gateway(2), block);
    cluster.write_to(&wiped, guest, block, "tuesday");
    replace_drives(&mut cluster, &wiped);
    cluster.lose(resyncs);

    let read = cluster.begin_read(guest, block);
    cluster.run_for(minutes(1));
    assert!(!cluster.has_ended(read), "nobody has accepted this loss");
    assert_eq!(cluster.state().lost_slots(), [cluster.slot_id(block)]);
}

/// The drive of `late` has not recorded its node's last rejoin. It returns while the report that `wiped` is verified is
/// held up.
#[test]
fn a_write_that_follows_an_accepted_loss_is_not_deleted_when_a_drive_that_was_given_up_returns() {
    for loses_intact in [false, true] {
        let (mut cluster, _, block) = monday(seven_nodes().zones(3).grace(minutes(1)));
        let [late, wiped, intact] = cluster.replicas(block);
        let (rejoin_epoch, levelling) =
            (cluster.member(late).rejoin_epoch, cluster.intercept_all(Traffic::Resyncs));
        cluster.stop(late, Ending::Goodbye);
        cluster.launch(late);
        cluster.wait_until(|cluster| cluster.member(late).rejoin_epoch > rejoin_epoch);
        // With the whole zone out, no other node can take the replica's place.
        let mut zone = cluster.nodes();
        zone.retain(|&node| cluster.member(node).zone == cluster.member(late).zone);
        cluster.stop_all(&zone, Ending::PowerLoss);
        cluster.wait_until(|cluster| zone.iter().all(|&node| cluster.member(node).state == MemberState::Out));
        replace_drives(&mut cluster, &[wiped]);
        cluster.lose(levelling);
        cluster.run_for(cluster.lease());
        let report = cluster.intercept(Traffic::ResyncReports, &[wiped], &cluster.everyone());
        cluster.accept_loss();
        cluster.wait_until(|cluster| cluster.has_intercepted(report));

        let resyncs = cluster.intercept_all(Traffic::Resyncs);
        cluster.launch(late);
        cluster.release_drive(late);
        let guest = cluster.open(cluster.gateway(2), block);
        cluster.write(guest, block, "tuesday");
        if loses_intact {
            cluster.stop(intact, Ending::PowerLoss);
            cluster.wait_until(|cluster| cluster.member(intact).state == MemberState::Out);
        }
        cluster.release(report);
        cluster.lose(resyncs);
        cluster.run_for(minutes(1));
        for node in [late, wiped, intact] {
            assert_eq!(cluster.copy_on(node, block), Some("tuesday"));
        }
    }
}

/// The seat that is given up becomes vacant, so either of the others may be the only source of a fill.
#[test]
fn the_two_holders_that_an_operator_vouches_for_count_only_once_they_are_equal() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [intact, dead, behind] = cluster.replicas(block);
    let resyncs = cluster.intercept_all(Traffic::Resyncs);
    cluster.write_to(&[intact, dead], guest, block, "tuesday");
    cluster.stop_all(&[intact, dead], Ending::PowerLoss);
    cluster.start(intact);
    cluster.wait_until(|cluster| !cluster.member(dead).state.is_present());
    cluster.accept_loss_of(&[dead]);
    cluster.audit();
    assert_eq!(cluster.standing(behind, block), Some(Standing::Unverified));

    cluster.lose(resyncs);
    cluster.wait_until(|cluster| cluster.standing(behind, block) == Some(Standing::Verified));
    assert_eq!(cluster.copy_on(behind, block), Some("tuesday"));
    assert_eq!(cluster.read(guest, block), "tuesday");
}

#[test]
fn an_acceptance_that_arrives_after_a_further_loss_gives_up_nothing() {
    let (mut cluster, _, block) = monday(seven_nodes().grace(minutes(1)));
    let [last, wiped @ ..] = cluster.replicas(block);
    replace_drives(&mut cluster, &wiped);
    let shown = cluster.state().plan_loss(&[]).unwrap();
    cluster.stop(last, Ending::Kill);
    cluster.wait_until(|cluster| cluster.member(last).state == MemberState::Out);

    cluster.command(shown.command());
    awaits_the_operator(&mut cluster, block);
}

/// No read of a snapshot is made stable by a new stamp, so a returning write would change what it shows.
#[test]
fn a_copy_that_was_given_up_does_not_change_the_slot_when_its_node_returns() {
    let (mut cluster, guest, block) = monday(seven_nodes().zones(3).grace(minutes(1)));
    let [dead, wiped, behind] = cluster.replicas(block);
    let repairs = cluster.intercept_all(Traffic::Resyncs);
    cluster.write_to(&[dead, wiped], guest, block, "tuesday");
    // With the whole zone out, no other node can take the replica's place.
    let mut zone = cluster.nodes();
    zone.retain(|&node| cluster.member(node).zone == cluster.member(dead).zone);
    replace_drives(&mut cluster, &[wiped]);
    cluster.run_for(cluster.lease() * 2);
    cluster.stop_all(&zone, Ending::Kill);
    cluster.lose(repairs);
    cluster.wait_until(|cluster| zone.iter().all(|&node| cluster.member(node).state == MemberState::Out));
    cluster.accept_loss();

    for node in zone {
        cluster.launch(node);
    }
    cluster.release_drive(dead);
    cluster.settle();
    assert_eq!([dead, wiped, behind].map(|node| cluster.copy_on(node, block)), [Some("monday"); 3]);
}

#[test]
fn an_accepted_loss_in_an_image_cuts_off_the_guests_of_its_clones() {
    let (mut cluster, _, image) = monday(seven_nodes());
    cluster.command(Command::Snapshot { disk: image.disk, name: "clean".into() });
    cluster.wait_until(|cluster| cluster.state().snapshot_named("web-1@clean").is_some());
    let [_, wiped @ ..] = cluster.replicas(image);
    let mut clones = (2..).map(|number| {
        let clone = cluster.clone_disk(image, "clean", &format!("web-{number}"));
        (clone, cluster.replicas(clone))
    });
    let (clone, _) = clones.find(|(_, replicas)| !wiped.iter().any(|node| replicas.contains(node))).unwrap();
    let guest = cluster.open(cluster.gateway(2), clone);
    cluster.settle();
    replace_drives(&mut cluster, &wiped);
    let read = cluster.begin_read(guest, clone);
    assert!(cluster.stalls(read));
    let name = cluster.disk(clone).name.clone();
    assert!(cluster.health(wiped[0]).stalled_disks.contains(&name));

    cluster.accept_loss();
    assert_eq!(cluster.finish(read), Err(IoError::Fenced));
}

/// Both drives that acknowledged "tuesday" go back, but only that of `unnoticed` goes back far enough to lose it.
#[test]
fn an_operator_who_vouches_for_two_drives_keeps_what_the_third_has_left() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [unnoticed, noticed, behind] = cluster.replicas(block);
    cluster.run_for(cluster.lease() * 2);
    let repairs = cluster.intercept_all(Traffic::Resyncs);
    let without_tuesday = cluster.back_up(unnoticed);
    cluster.write_to(&[unnoticed, noticed], guest, block, "tuesday");
    cluster.stop(unnoticed, Ending::PowerLoss);
    let with_tuesday = cluster.back_up(noticed);
    cluster.write(guest, block.plus(1), "wednesday");
    cluster.stop(noticed, Ending::Goodbye);
    cluster.stop_all(&cluster.everyone(), Ending::PowerLoss);
    cluster.lose(repairs);
    cluster.restore(unnoticed, without_tuesday);
    cluster.restore(noticed, with_tuesday);
    for host in cluster.everyone() {
        cluster.launch(host);
    }
    cluster.wait_until(|cluster| cluster.nodes().into_iter().all(|node| cluster.takes_requests(node)));
    let exceptions = cluster.health(behind).exceptions;
    let unverified = exceptions.iter().find(|it| it.code == Code::DrivesUnverified).unwrap();
    assert_eq!(unverified.names, [cluster.member(noticed).name.clone()]);
    assert!(exceptions.iter().all(|it| it.code != Code::DataLost));

    let guest = cluster.open(cluster.gateway(1), block);
    let read = cluster.begin_read(guest, block);
    assert!(cluster.stalls(read));
    assert_eq!(cluster.copy_on(noticed, block), Some("tuesday"));
    cluster.accept_loss_of(&[noticed]);
    assert_eq!(cluster.finish(read), Ok("tuesday"));
    cluster.settle();
    assert_eq!(cluster.read_from(&[unnoticed, behind], guest, block), "tuesday");
}

/// The image is from before the drive's last rejoin, or from between that and its fill.
#[test]
fn an_operator_who_vouches_for_two_drives_revives_no_orphan_write_of_the_third() {
    for is_of_last_rejoin in [false, true] {
        let (mut cluster, guest, block) = monday(seven_nodes());
        let [old, ..] = cluster.replicas(block);
        orphan_tuesday(&mut cluster, guest, block, &[old]);
        cluster.stop(old, Ending::Goodbye);
        let mut with_orphan = cluster.back_up(old);
        cluster.wait_until(|cluster| cluster.standing(old, block) == Some(Standing::Vacant));
        let guest = cluster.take_over(cluster.gateway(2), block);
        assert_eq!(cluster.read(guest, block), "monday");
        cluster.run_for(cluster.lease());
        let fill = cluster.intercept_all(Traffic::Resyncs);
        cluster.launch(old);
        cluster.run_for(cluster.lease());
        if is_of_last_rejoin {
            with_orphan = cluster.back_up(old);
        }
        cluster.lose(fill);
        cluster.wait_until(|cluster| cluster.standing(old, block) == Some(Standing::Verified));

        cluster.stop_all(&cluster.nodes(), Ending::PowerLoss);
        cluster.restore(old, with_orphan);
        for node in cluster.nodes() {
            cluster.launch(node);
        }
        cluster.wait_until(|cluster| cluster.nodes().into_iter().all(|node| cluster.takes_requests(node)));
        assert_eq!(cluster.copy_on(old, block), Some("tuesday"));
        cluster.accept_loss_of(&[old]);
        assert_eq!(cluster.read(guest, block), "monday");
        cluster.wait_for_copy(old, block, "monday");
    }
}

#[test]
fn a_dead_drive_is_replaced_beside_one_whose_fill_does_not_fit() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    for number in 1..=100 {
        cluster.write(guest, block.plus(number), "tuesday");
    }
    cluster.settle();
    let ([small, dead, intact], slot) = (cluster.replicas(block), cluster.slot_id(block));
    cluster.wipe(small);
    cluster.set_capacity(small, 256 << 10);
    cluster.run_for(cluster.lease());
    cluster.stop(intact, Ending::PowerLoss);
    cluster.start(intact);
    cluster.wait_until(|cluster| cluster.state().is_verified(cluster.drive(intact), slot));
    cluster.destroy(dead);
    cluster.wait_until(|cluster| !cluster.member(dead).state.is_present());
    set_intent(&mut cluster, dead, Intent::Remove);

    cluster.wait_until(|cluster| !cluster.replicas(block).contains(&dead));
    assert_eq!(cluster.read(guest, block.plus(100)), "tuesday");
}

#[test]
fn a_flattening_does_not_let_go_of_the_last_copy_of_a_block_that_it_had_copied_before_a_loss() {
    end_a_flattening_after_a_loss(true);
}

#[test]
fn a_flattening_does_not_let_go_of_the_last_copy_of_a_block_while_its_loss_has_yet_to_be_accepted() {
    end_a_flattening_after_a_loss(false);
}

fn end_a_flattening_after_a_loss(is_accepted: bool) {
    let (mut cluster, guest, block) = monday(seven_nodes());
    take_snapshot(&mut cluster, block, "first");
    cluster.write(guest, block, "tuesday");
    take_snapshot(&mut cluster, block, "second");
    finish_transfers(&mut cluster);
    cluster.close(guest);
    cluster.settle();
    remove_snapshot(&mut cluster, block, "first");
    let [survivor, ..] = cluster.replicas(block);
    let block = (2..)
        .find_map(|number| {
            let clone = cluster.clone_disk(block, "second", &format!("web-{number}"));
            cluster.replicas(clone).contains(&survivor).then_some(clone)
        })
        .unwrap();
    // The story speaks for the flattening, which has copied the block to the other two replicas only.
    let others = Vec::from_iter(cluster.replicas(block).into_iter().filter(|&node| node != survivor));
    let transfers = hold_transfers(&mut cluster);
    cluster.command(Command::Flatten { disk: block.disk });
    cluster.wait_until(|cluster| cluster.disk(block).history.transfer.is_some());
    let transfer = cluster.disk(block).history.transfer.unwrap();

    replace_drives(&mut cluster, &others);
    if is_accepted {
        cluster.accept_loss();
    }
    cluster.propose_as_node(survivor, Event::Transferred { disk: block.disk, transfer });
    cluster.run_for(MOMENT);
    if !is_accepted {
        cluster.accept_loss();
    }
    cluster.lose(transfers);

    finish_transfers(&mut cluster);
    assert_eq!(cluster.copy_on(survivor, block), Some("tuesday"));
}

/// Five nodes in three zones. The first of the block's replicas is alone in its zone, so no slot has a target without it.
fn monday_with_a_lone_replica() -> (Cluster, Guest, Block, [HostId; 3]) {
    let (cluster, guest, block) = monday(Sim::new().nodes(5).zones(3).grace(minutes(1)));
    let mut replicas = cluster.replicas(block);
    replicas.sort_by_key(|&node| {
        cluster.nodes().into_iter().filter(|&it| cluster.member(it).zone == cluster.member(node).zone).count()
    });
    (cluster, guest, block, replicas)
}

/// The operator tries to give these stopped nodes up once they are out, although no node can replace them.
fn give_up_in_vain(cluster: &mut Cluster, block: Block, nodes: [HostId; 2]) {
    cluster.wait_until(|cluster| nodes.iter().all(|&node| cluster.member(node).state == MemberState::Out));
    cluster.command(cluster.state().plan_loss(&[]).unwrap().command());
    cluster.run_for(cluster.lease());
    assert!(cluster.state().is_stalled(cluster.slot_id(block)));
    assert_eq!(cluster.state().data_given_up_at(cluster.slot_id(block)), None);
}

#[test]
fn an_orphan_write_stays_ruled_out_in_a_slot_that_an_acceptance_cannot_restart() {
    let (mut cluster, old, block, [levelled, second, _]) = monday_with_a_lone_replica();
    orphan_tuesday(&mut cluster, old, block, &[levelled]);
    cluster.stop(levelled, Ending::Goodbye);
    let guest = cluster.take_over(cluster.gateway(2), block);
    assert_eq!(cluster.read(guest, block), "monday");
    cluster.wait_until(|cluster| cluster.standing(levelled, block) == Some(Standing::Vacant));
    cluster.close(guest);
    cluster.stop(second, Ending::Goodbye);
    give_up_in_vain(&mut cluster, block, [levelled, second]);

    cluster.start(levelled);
    cluster.start(second);
    let guest = cluster.open(guest.gateway, block);
    assert_eq!(cluster.read(guest, block), "monday");
}

#[test]
fn a_levelled_replica_does_not_change_a_snapshot_in_a_slot_that_an_acceptance_cannot_restart() {
    let (mut cluster, hostile, block, [first, second, hider]) = monday_with_a_lone_replica();
    let resyncs = cluster.intercept_all(Traffic::Resyncs);
    assert!(cluster.forge(hostile.gateway, hider, cluster.forgery(block, "forged")).is_done());
    cluster.stop(hider, Ending::Goodbye);
    cluster.lose(resyncs);
    let layer = take_snapshot(&mut cluster, block, "daily");
    cluster.wait_until(|cluster| cluster.state().is_reconciled(layer));
    let fill = cluster.intercept_all(Traffic::Resyncs);
    cluster.start(hider);
    cluster.stop_all(&[first, second], Ending::Goodbye);
    give_up_in_vain(&mut cluster, block, [first, second]);

    cluster.lose(fill);
    cluster.start(first);
    cluster.start(second);
    finish_transfers(&mut cluster);
    assert_eq!([first, second].map(|node| cluster.layer_at(node, layer, block).1), ["monday"; 2]);
}

#[test]
fn a_drive_that_has_lost_a_write_still_waits_for_the_other_copy_in_a_slot_that_an_acceptance_cannot_restart()
{
    let (mut cluster, guest, block, [old, behind, partner]) = monday_with_a_lone_replica();
    cluster.run_for(cluster.lease() * 2);
    let resyncs = cluster.intercept_all(Traffic::Resyncs);
    let without_tuesday = cluster.back_up(old);
    cluster.write_to(&[old, partner], guest, block, "tuesday");
    cluster.stop_all(&cluster.everyone(), Ending::PowerLoss);
    cluster.restore(old, without_tuesday);
    cluster.everyone().into_iter().for_each(|host| cluster.launch(host));
    let is_unverified =
        |cluster: &Cluster| !cluster.state().is_verified(cluster.drive(old), cluster.slot_id(block));
    cluster.wait_until(|it| is_unverified(it) && it.nodes().into_iter().all(|node| it.takes_requests(node)));
    cluster.run_for(cluster.lease());
    cluster.stop_all(&[old, behind], Ending::Goodbye);
    give_up_in_vain(&mut cluster, block, [old, behind]);

    let silence = cluster.intercept(Traffic::Io, &cluster.everyone(), &[partner]);
    let verification = cluster.intercept(Traffic::Resyncs, &cluster.everyone(), &[partner]);
    cluster.lose(resyncs);
    cluster.start(old);
    cluster.start(behind);
    let guest = cluster.take_over(cluster.gateway(2), block);
    let read = cluster.begin_read(guest, block);
    cluster.run_for(cluster.lease() * 2);
    cluster.lose(silence);
    cluster.lose(verification);
    assert_eq!(cluster.finish(read), Ok("tuesday"));
}

/// Returns what the writer's host reads, once the loss of a flattened clone's write has been accepted.
fn read_a_flattened_clone_s_lost_write(sim: Sim) -> Result<&'static str, IoError> {
    let (mut cluster, _, origin) = monday(sim);
    take_snapshot(&mut cluster, origin, "clean");
    let block = cluster.clone_disk(origin, "clean", "copy");
    let guest = cluster.open(cluster.gateway(1), block);
    let [behind, wiped @ ..] = cluster.replicas(block);
    cluster.stop(behind, Ending::Goodbye);
    cluster.write(guest, block, "tuesday");
    cluster.close(guest);
    cluster.command(Command::Flatten { disk: block.disk });
    cluster.wait_until(|cluster| cluster.state().base(cluster.disk(block).top).is_none());
    replace_drives(&mut cluster, &wiped);
    cluster.start(behind);
    cluster.accept_loss();

    cluster.allow_errors(block);
    let guest = cluster.take_over(cluster.gateway(1), block);
    let read = cluster.begin_read(guest, block);
    let found = cluster.finish(read);
    cluster.write(guest, block, "wednesday");
    assert_eq!(cluster.read(guest, block), "wednesday");
    found
}

/// In format 3 the gateway keeps the write's floor, since it cannot tell that a loss was accepted after the flattening.
#[test]
fn a_flattened_clone_s_lost_write_gives_an_error_on_its_host_until_it_is_overwritten() {
    assert_eq!(read_a_flattened_clone_s_lost_write(seven_nodes().in_format_3()), Err(IoError::Damaged));
}

#[test]
fn an_accepted_loss_ends_the_floors_of_a_flattened_clone_as_of_any_disk() {
    assert_eq!(read_a_flattened_clone_s_lost_write(seven_nodes()), Ok(""));
}
