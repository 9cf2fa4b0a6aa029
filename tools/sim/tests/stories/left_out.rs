//! A snapshot is reconciled without a replica that is away, and still has one content (reconciliation rule).
//!
//! Most stories begin with a [`Scene`], in which that replica has a block that the gateway gave to no other.

use std::time::Duration;

use paddock_health::{Code, reason_not_to_stop};
use paddock_known_issue::expect_failure;
use paddock_membership::{BlockId, Command, Event, Intent, MemberState, Reports};
use paddock_sim::story::{Block, Cluster, Ending, Forgery, Guest, HostId, Sim, Traffic};
use paddock_types::{Content, LayerId, Version};
use paddock_wire::{FencingToken, WriteKind};

use crate::layers::{finish_transfers, hold_transfers, remove_snapshot, take_snapshot};
use crate::{MOMENT, minutes, monday, set_intent, seven_nodes};

const SMALL_BYTES: u64 = 256 << 10;

/// The snapshot "daily" was reconciled while `hider` was away, and another host has read "monday" from its clone.
struct Scene {
    cluster: Cluster,
    block: Block,
    layer: LayerId,
    hider: HostId,
    others: [HostId; 2],
    clone: Block,
    reader: Guest,
}

/// What the gateway hides.
#[derive(Clone, Copy, Debug)]
enum Trick {
    HigherStamp,
    SameStamp,
    DamagedStamp,
    /// The layer has no other version of the block, so "monday" comes from the layer below.
    OverOlderSnapshot,
    /// The same, and the layer below is a clone's base.
    OverBase,
}

const TRICKS: [Trick; 5] =
    [Trick::HigherStamp, Trick::SameStamp, Trick::DamagedStamp, Trick::OverOlderSnapshot, Trick::OverBase];

impl Scene {
    fn new(trick: Trick) -> Self {
        let (mut cluster, mut guest, mut block) = monday(seven_nodes());
        if let Trick::OverOlderSnapshot | Trick::OverBase = trick {
            take_snapshot(&mut cluster, block, "older");
            finish_transfers(&mut cluster);
        }
        if let Trick::OverBase = trick {
            block = cluster.clone_disk(block, "older", "web-3");
            guest = cluster.open(guest.gateway, block);
            cluster.run_for(MOMENT);
        }
        let [hider, others @ ..] = cluster.replicas(block);
        let resyncs = cluster.intercept_all(Traffic::Resyncs);
        let mut forgery = cluster.forgery(block, "forged");
        match trick {
            Trick::SameStamp => {
                cluster.write_to(&others, guest, block, "monday");
                forgery.version = cluster.version_at(others[0], block);
            }
            Trick::DamagedStamp => forgery.version.content = Content::Damaged,
            Trick::HigherStamp | Trick::OverOlderSnapshot | Trick::OverBase => {}
        }
        assert!(cluster.forge(guest.gateway, hider, forgery).is_done());
        cluster.stop(hider, Ending::Goodbye);
        cluster.lose(resyncs);
        let layer = take_snapshot(&mut cluster, block, "daily");
        let clone = cluster.clone_disk(block, "daily", "web-2");
        cluster.allow_forgeries(clone);
        let reader = cluster.open(cluster.gateway(2), clone);
        assert_eq!(cluster.read(reader, clone), "monday");
        Self { cluster, block, layer, hider, others, clone, reader }
    }

    #[track_caller]
    fn reads_monday_from_every_quorum(&mut self) {
        let Self { cluster, block, clone, reader, .. } = self;
        for silent in cluster.replicas(*block) {
            assert_eq!(cluster.read_from(&cluster.nodes_but(&[silent]), *reader, *clone), "monday");
        }
    }

    /// Lets the inspection end, and every replica resync from every other.
    #[track_caller]
    fn reads_monday_for_ever(&mut self) {
        finish_transfers(&mut self.cluster);
        self.reads_monday_from_every_quorum();
        for node in self.cluster.replicas(self.block) {
            restart(&mut self.cluster, node);
        }
        self.reads_monday_from_every_quorum();
    }
}

#[test]
fn what_a_replica_that_was_left_out_hides_shows_neither_before_its_inspection_nor_after() {
    for trick in TRICKS {
        let mut scene = Scene::new(trick);
        let inspection = hold_transfers(&mut scene.cluster);
        scene.cluster.start(scene.hider);
        scene.reads_monday_from_every_quorum();
        for node in scene.others {
            restart(&mut scene.cluster, node);
        }
        scene.reads_monday_from_every_quorum();

        scene.cluster.release(inspection);
        scene.reads_monday_for_ever();
    }
}

#[test]
fn an_inspection_that_has_outranked_a_block_on_one_replica_only_does_so_on_the_other_too() {
    let mut scene = Scene::new(Trick::HigherStamp);
    let ([reached, missed], nodes) = (scene.others, scene.cluster.nodes());
    let writes = scene.cluster.intercept(Traffic::Writes, &nodes, &[missed]);
    let inspection = hold_transfers(&mut scene.cluster);
    scene.cluster.start(scene.hider);
    scene.cluster.wait_until(|cluster| cluster.member(scene.hider).state == MemberState::Up);
    scene.cluster.intercept_all(Traffic::Resyncs);
    scene.cluster.release(inspection);
    scene.cluster.run_for(scene.cluster.lease());
    assert!(scene.cluster.layer_at(reached, scene.layer, scene.block).0.stamp.sequence > 1 << 40);

    // An epoch makes the inspection compare again.
    let bystander = scene.cluster.nodes_but(&scene.cluster.replicas(scene.block))[0];
    scene.cluster.stop(bystander, Ending::Goodbye);
    scene.cluster.run_for(MOMENT);
    scene.cluster.lose(writes);

    finish_transfers(&mut scene.cluster);
    scene.reads_monday_from_every_quorum();
}

#[test]
fn an_old_drive_does_not_bring_a_hidden_block_back_after_the_inspection() {
    for trick in TRICKS {
        let mut scene = Scene::new(trick);
        let backup = scene.cluster.back_up(scene.hider);
        scene.cluster.start(scene.hider);
        finish_transfers(&mut scene.cluster);

        scene.cluster.restore(scene.hider, backup);
        scene.cluster.start(scene.hider);

        scene.reads_monday_for_ever();
    }
}

#[test]
fn a_drive_that_was_set_aside_during_the_inspection_does_not_bring_a_hidden_block_back() {
    let mut scene = Scene::new(Trick::HigherStamp);
    let Scene { ref mut cluster, block, hider, others: [unverified, _], .. } = scene;
    let backup = cluster.back_up(hider);
    cluster.wipe(hider);
    cluster.start(hider);
    finish_transfers(cluster);

    cluster.stop(unverified, Ending::PowerLoss);
    cluster.restore(hider, backup);
    cluster.start(unverified);
    cluster.start(hider);
    if cluster.state().is_lost(cluster.slot_id(block)) {
        cluster.accept_loss();
    }

    cluster.wait_until(|cluster| cluster.state().trusts(cluster.id(hider), cluster.slot_id(block)));
    scene.reads_monday_for_ever();
}

#[test]
fn a_hidden_block_does_not_spread_to_a_rebuilt_or_an_incoming_replica() {
    for is_moved in [false, true] {
        let mut scene = Scene::new(Trick::HigherStamp);
        let (cluster, [first, _]) = (&mut scene.cluster, scene.others);
        let inspection = hold_transfers(cluster);
        cluster.start(scene.hider);
        if is_moved {
            set_intent(cluster, first, Intent::Drain);
            cluster.wait_until(|cluster| !cluster.replicas(scene.block).contains(&first));
        } else {
            cluster.wipe(first);
            cluster.start(first);
            cluster.wait_until(|cluster| cluster.member(first).state == MemberState::Up);
        }
        scene.reads_monday_from_every_quorum();

        scene.cluster.release(inspection);
        scene.reads_monday_for_ever();
    }
}

#[test]
fn a_coalesce_or_a_flattening_does_not_copy_a_hidden_block() {
    for is_flattened in [false, true] {
        let mut scene = Scene::new(Trick::OverOlderSnapshot);
        scene.cluster.start(scene.hider);
        if is_flattened {
            scene.cluster.command(Command::Flatten { disk: scene.clone.disk });
            scene.cluster.run_for(MOMENT);
        } else {
            remove_snapshot(&mut scene.cluster, scene.block, "older");
        }
        scene.reads_monday_for_ever();
    }
}

#[test]
fn a_replica_that_is_replaced_while_it_is_left_out_needs_no_inspection() {
    let mut scene = Scene::new(Trick::HigherStamp);
    set_intent(&mut scene.cluster, scene.hider, Intent::Remove);
    scene.reads_monday_for_ever();
}

#[test]
fn a_replica_that_returns_before_the_reconciliation_has_ended_is_not_left_out() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [first, second, hider] = cluster.replicas(block);
    assert!(cluster.forge(guest.gateway, hider, cluster.forgery(block, "forged")).is_done());
    cluster.stop(hider, Ending::Goodbye);
    let transfers = hold_transfers(&mut cluster);
    let layer = take_snapshot(&mut cluster, block, "daily");
    let transfer = cluster.disk(block).history.reconciliation.unwrap();
    let left_out = Vec::from_iter(cluster.state().outsiders(transfer, cluster.slot_id(block)));

    // The node's word arrives late, when another replica has resynced from the one that it did without.
    cluster.start(hider);
    restart(&mut cluster, first);
    cluster.stop(hider, Ending::Goodbye);
    cluster.propose_as_node(
        second,
        Event::Transferred { disk: block.disk, transfer, left_out, watermarks: Vec::new() },
    );
    assert!(!cluster.comes_within(cluster.lease(), |cluster| cluster.state().is_reconciled(layer)));

    cluster.release(transfers);
    cluster.wait_until(|cluster| cluster.state().is_reconciled(layer));
    assert_eq!([first, second].map(|node| cluster.layer_at(node, layer, block).1), ["forged"; 2]);
}

#[test]
fn a_write_that_the_left_out_replica_acknowledged_survives_the_loss_of_the_other_drive_that_did() {
    for is_reconciled_before in [false, true] {
        let (mut cluster, guest, block) = monday(seven_nodes());
        let [away, partner, behind] = cluster.replicas(block);
        let resyncs = cluster.intercept_all(Traffic::Resyncs);
        cluster.write_to(&[away, partner], guest, block, "tuesday");
        if is_reconciled_before {
            // The layer is reopened, so its next reconciliation has no need to compare this block's data.
            take_snapshot(&mut cluster, block, "older");
            remove_snapshot(&mut cluster, block, "older");
            finish_transfers(&mut cluster);
        }
        cluster.stop(away, Ending::Goodbye);
        let layer = take_snapshot(&mut cluster, block, "daily");
        cluster.wait_until(|cluster| cluster.state().is_reconciled(layer));
        assert_eq!(cluster.copy_on(behind, block), Some("tuesday"));

        cluster.wipe(partner);
        cluster.lose(resyncs);
        cluster.start(away);
        cluster.start(partner);

        assert_eq!(cluster.read(guest, block), "tuesday");
        cluster.settle();
    }
}

#[test]
fn a_replica_that_is_left_out_acknowledges_no_block_of_a_coalesce() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [.., partner, left_out] = cluster.replicas(block);
    cluster.stop(left_out, Ending::Goodbye);
    let first = take_snapshot(&mut cluster, block, "first");
    cluster.write(guest, block, "tuesday");
    let second = take_snapshot(&mut cluster, block, "second");
    cluster.wait_until(|cluster| cluster.state().is_reconciled(second));
    hold_transfers(&mut cluster);
    cluster.start(left_out);
    remove_snapshot(&mut cluster, block, "first");
    cluster.run_for(MOMENT);

    let generation = cluster.disk(block).history.transfer.unwrap().generation();
    let (version, _) = cluster.layer_at(partner, second, block);
    let own = cluster.forgery(block, "tuesday");
    let fence = FencingToken { generation, ..own.fence };
    let copy = Forgery { fence, kind: WriteKind::Transfer(first), version, ..own };

    assert!(cluster.forge(partner, partner, copy).is_done());
    assert!(cluster.forge(partner, left_out, copy).is_refusal());
}

#[test]
fn a_replica_that_is_left_out_has_the_last_copy_after_an_accepted_loss() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [away, others @ ..] = cluster.replicas(block);
    cluster.stop(away, Ending::Goodbye);
    let layer = take_snapshot(&mut cluster, block, "daily");
    cluster.wait_until(|cluster| cluster.state().is_reconciled(layer));
    hold_transfers(&mut cluster);
    cluster.close(guest);
    for node in others {
        cluster.wipe(node);
    }
    for node in cluster.replicas(block) {
        cluster.start(node);
    }

    cluster.accept_loss();

    for node in others {
        cluster.wait_for_copy(node, block, "monday");
    }
}

/// Both other drives go back in a blackout, either before the reconciliation ends or after.
#[test]
fn a_write_that_only_the_left_out_replica_still_has_is_not_outranked() {
    for goes_back_before_the_end in [false, true] {
        let sim = seven_nodes().tune(|it| it.consensus.balancer.watermark_interval = minutes(10));
        let (mut cluster, guest, block) = monday(sim);
        let [first, second, away] = cluster.replicas(block);
        cluster.run_for(cluster.lease() * 2);
        let backups = [first, second].map(|node| (node, cluster.back_up(node)));
        cluster.write(guest, block, "tuesday");
        cluster.wait_for_copy(away, block, "tuesday");
        cluster.stop(away, Ending::Goodbye);
        let transfers = hold_transfers(&mut cluster);
        let layer = take_snapshot(&mut cluster, block, "daily");
        let transfer = cluster.disk(block).history.reconciliation.unwrap();
        let left_out = Vec::from_iter(cluster.state().outsiders(transfer, cluster.slot_id(block)));
        if !goes_back_before_the_end {
            cluster.release(transfers);
            cluster.wait_until(|cluster| cluster.state().is_reconciled(layer));
        }

        // The voters forget the watermarks that they have only heard.
        cluster.stop_all(&cluster.nodes_but(&[away]), Ending::PowerLoss);
        for (node, backup) in backups {
            cluster.restore(node, cluster.back_up(node).with_store_of(backup));
        }
        for node in cluster.nodes_but(&[away]) {
            cluster.launch(node);
        }
        cluster.wait_until(|cluster| cluster.takes_requests(first) && cluster.takes_requests(second));
        if goes_back_before_the_end {
            let (disk, watermarks) = (block.disk, Vec::new());
            let bystander = cluster.nodes_but(&cluster.replicas(block))[0];
            cluster.propose_as_node(bystander, Event::Transferred { disk, transfer, left_out, watermarks });
            cluster.run_for(MOMENT);
            cluster.release(transfers);
        }
        cluster.start(away);
        if cluster.state().is_lost(cluster.slot_id(block)) {
            cluster.accept_loss();
        }

        finish_transfers(&mut cluster);
        for node in cluster.replicas(block) {
            cluster.wait_until(|cluster| cluster.member(node).state == MemberState::Up);
            assert_eq!(cluster.copy_on(node, block), Some("tuesday"));
        }
    }
}

#[test]
fn a_hidden_block_does_not_show_when_the_operator_gives_up_a_verifier() {
    for trick in TRICKS {
        let mut scene = Scene::new(trick);
        let (cluster, [unverified, dead]) = (&mut scene.cluster, scene.others);
        cluster.stop_all(&[unverified, dead], Ending::PowerLoss);
        cluster.start(unverified);
        cluster.start(scene.hider);
        cluster.wait_until(|cluster| cluster.member(dead).state == MemberState::Away);

        cluster.accept_loss_of(&[dead]);

        cluster.wait_until(|cluster| !cluster.replicas(scene.block).contains(&dead));
        scene.reads_monday_for_ever();
    }
}

#[test]
fn giving_up_a_verifier_after_a_forced_quorum_cuts_nobody_off_although_a_replica_is_left_out() {
    let mut scene = Scene::new(Trick::SameStamp);
    let Scene { ref mut cluster, block, hider, others: [_, dead], .. } = scene;
    let survivor = cluster.voters().into_iter().find(|it| !cluster.replicas(block).contains(it)).unwrap();
    cluster.run_for(MOMENT);
    cluster.stop_all(&cluster.nodes_but(&[hider]), Ending::PowerLoss);
    for node in cluster.nodes_but(&[survivor]) {
        cluster.lose_log(node);
    }
    let inspection = hold_transfers(cluster);
    for node in cluster.nodes_but(&[dead]) {
        cluster.launch(node);
    }
    cluster.run_for(minutes(1));
    cluster.force_quorum_back_to(survivor);
    cluster.wait_until(|cluster| cluster.nodes_but(&[dead]).into_iter().all(|it| cluster.takes_requests(it)));
    cluster.wait_until(|cluster| !cluster.member(dead).state.is_present());

    let plan = cluster.state().plan_loss(&[cluster.id(dead)]).unwrap();
    assert_eq!(plan.disks, []);
    cluster.accept_loss_of(&[dead]);

    cluster.release(inspection);
    cluster.wait_until(|cluster| !cluster.replicas(block).contains(&dead));
    scene.reader = scene.cluster.open(scene.reader.gateway, scene.clone);
    scene.reads_monday_for_ever();
}

#[test]
fn a_snapshot_has_one_content_after_an_accepted_loss_has_taken_a_replica_back() {
    let mut scene = Scene::new(Trick::SameStamp);
    let (cluster, [old, wiped]) = (&mut scene.cluster, scene.others);
    let backup = cluster.back_up(old);
    cluster.run_for(MOMENT);
    restart(cluster, old);
    cluster.restore(old, backup);
    cluster.wipe(wiped);
    for node in cluster.replicas(scene.block) {
        cluster.start(node);
    }

    cluster.accept_loss();

    finish_transfers(cluster);
    cluster.run_for(minutes(1));
    let copies = cluster.replicas(scene.block).map(|node| cluster.layer_at(node, scene.layer, scene.block).1);
    assert_eq!(copies, [copies[0]; 3]);
}

#[test]
fn a_replica_that_is_left_out_does_not_count_as_a_third_copy_until_its_inspection_has_ended() {
    let (mut cluster, _, block) = monday(seven_nodes());
    let [away, other, _] = cluster.replicas(block);
    cluster.stop(away, Ending::Goodbye);
    let layer = take_snapshot(&mut cluster, block, "daily");
    cluster.wait_until(|cluster| cluster.state().is_reconciled(layer));
    let inspection = hold_transfers(&mut cluster);
    cluster.start(away);
    cluster.run_for(cluster.lease() * 2);
    let may_stop = |cluster: &Cluster, node| {
        reason_not_to_stop(
            cluster.state(),
            &Reports::new(),
            &[cluster.id(node)],
            Duration::ZERO,
            Duration::ZERO,
        )
        .is_none_or(|reason| !reason.contains("compared"))
    };

    let health = cluster.health_after_waiting(other, minutes(60));
    assert!(!health.is_settled(Duration::MAX), "settled with two copies");
    assert_eq!(Vec::from_iter(health.exceptions.iter().map(|it| it.code)), [Code::CatchingUp]);
    assert!(!may_stop(&cluster, other) && may_stop(&cluster, away));

    cluster.release(inspection);
    finish_transfers(&mut cluster);
    cluster.run_for(cluster.lease() * 2);
    assert!(cluster.health(other).is_settled(Duration::MAX) && may_stop(&cluster, other));
}

/// The source's inspection can end only with the coalesce, which must therefore not wait for it.
#[test]
fn a_coalesce_into_a_reopened_layer_takes_the_only_good_copy_from_a_replica_that_is_left_out() {
    for has_good_copy in [true, false] {
        let (mut cluster, guest, block) = monday(seven_nodes());
        let ([away, ..], damaged) = (cluster.replicas(block), block.plus(200));
        take_snapshot(&mut cluster, block, "daily");
        cluster.write(guest, damaged, "tuesday");
        cluster.settle();
        let resyncs = cluster.intercept_all(Traffic::Resyncs);
        assert!(cluster.forge(guest.gateway, away, cluster.forgery(block, "forged")).is_done());
        for node in cluster.replicas(block) {
            let mut forgery = cluster.forgery(damaged, "wednesday");
            if node != away || !has_good_copy {
                forgery.version.content = Content::Damaged;
            }
            assert!(cluster.forge(guest.gateway, node, forgery).is_done());
        }
        cluster.stop(away, Ending::Goodbye);
        cluster.lose(resyncs);
        remove_snapshot(&mut cluster, block, "daily");
        cluster.wait_until(|cluster| !cluster.disk(block).history.left_out.is_empty());

        cluster.start(away);

        finish_transfers(&mut cluster);
        for node in cluster.replicas(block) {
            cluster
                .wait_until(|cluster| cluster.copy_on(node, damaged) == has_good_copy.then_some("wednesday"));
            assert_eq!(cluster.copy_on(node, block), Some("monday"));
        }
    }
}

#[test]
fn a_left_out_replica_s_other_data_does_not_replace_a_block_that_is_damaged_on_both_others() {
    stays_damaged(false);
}

#[test]
fn a_left_out_replica_s_other_data_does_not_replace_a_block_of_which_only_stamps_are_left() {
    stays_damaged(true);
}

/// Damages the block on both other replicas before the inspection, and perhaps replaces their drives in turn.
fn stays_damaged(are_replaced: bool) {
    let mut scene = Scene::new(Trick::SameStamp);
    let inspection = hold_transfers(&mut scene.cluster);
    scene.cluster.start(scene.hider);
    let resyncs = scene.cluster.intercept_all(Traffic::Resyncs);
    for node in scene.others {
        scene.cluster.corrupt_block(node, scene.block);
    }
    scene.cluster.release(resyncs);
    for node in scene.others.into_iter().filter(|_| are_replaced) {
        scene.cluster.run_for(scene.cluster.lease());
        scene.cluster.wipe(node);
        scene.cluster.start(node);
        scene.cluster.wait_until(|cluster| cluster.member(node).state == MemberState::Up);
    }
    scene.cluster.release(inspection);
    finish_transfers(&mut scene.cluster);

    scene.cluster.run_for(minutes(1));
    // No store repairs a block with other data, but a read would take that from any replica that still had it.
    for node in scene.others.into_iter().chain([scene.hider]) {
        assert_eq!(scene.cluster.copy_on(node, scene.block), None, "the snapshot has changed");
    }
}

#[test]
fn a_repair_does_not_take_a_left_out_replica_s_other_data() {
    let Scene { mut cluster, block, hider, others, .. } = Scene::new(Trick::SameStamp);
    hold_transfers(&mut cluster);
    cluster.start(hider);
    let resyncs = cluster.intercept_all(Traffic::Resyncs);
    for node in others {
        cluster.corrupt_block(node, block);
    }
    cluster.release(resyncs);

    for node in others {
        cluster.scrub(node);
    }
    cluster.run_for(minutes(1));

    assert_eq!(others.map(|node| cluster.copy_on(node, block)), [None; 2]);
}

/// The inspection would find no checksum, and wait for the operator. So the damaged replicas must have used it before.
#[test]
fn a_left_out_replica_s_good_copy_outlasts_the_replacement_of_both_damaged_drives() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [away, others @ ..] = cluster.replicas(block);
    cluster.stop(away, Ending::Goodbye);
    let layer = take_snapshot(&mut cluster, block, "daily");
    cluster.wait_until(|cluster| cluster.state().is_reconciled(layer));
    let inspection = hold_transfers(&mut cluster);
    for node in others {
        cluster.stop(node, Ending::Goodbye);
        cluster.corrupt_block_unnoticed(node, block);
    }
    for node in others {
        cluster.start(node);
    }
    // Both find their damage while there is no good copy to repair it from.
    for node in others {
        cluster.scrub(node);
    }
    cluster.run_for(cluster.lease() * 2);
    let repairs = cluster.intercept(Traffic::ResyncData, &[away], &others);
    cluster.start(away);
    cluster.wait_until(|cluster| cluster.member(away).state == MemberState::Up);
    cluster.lose(repairs);

    for node in others {
        cluster.wipe(node);
        cluster.start(node);
        cluster.wait_until(|cluster| cluster.member(node).state == MemberState::Up);
    }
    cluster.release(inspection);
    finish_transfers(&mut cluster);

    assert_eq!(cluster.read(guest, block), "monday");
}

/// Nothing can tell that copy from a hostile gateway's, so it neither shows nor is destroyed.
#[test]
fn a_left_out_replica_s_good_copy_that_nobody_can_confirm_is_kept_for_the_operator() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [away, others @ ..] = cluster.replicas(block);
    cluster.stop(away, Ending::Goodbye);
    let layer = take_snapshot(&mut cluster, block, "daily");
    cluster.wait_until(|cluster| cluster.state().is_reconciled(layer));
    for node in others {
        cluster.stop(node, Ending::Goodbye);
        cluster.corrupt_block_unnoticed(node, block);
    }
    cluster.fail_reads_of(away, block);
    for node in cluster.replicas(block) {
        cluster.start(node);
    }
    for node in others {
        cluster.run_for(cluster.lease());
        cluster.wipe(node);
        cluster.start(node);
        cluster.wait_until(|cluster| cluster.member(node).state == MemberState::Up);
    }
    cluster.restore_reads(away);
    cluster.scrub(away);
    cluster.run_for(minutes(2));
    assert_eq!(cluster.copy_on(away, block), Some("monday"), "the only good copy is gone");

    let health = cluster.health(cluster.leader().unwrap());
    assert!(health.exceptions.iter().any(|it| it.code == Code::BlocksLost && it.names == ["web-1"]));
    let read = cluster.begin_read(guest, block);
    assert!(cluster.stalls(read));
    let plan = cluster.state().plan_loss(&[]).unwrap();
    assert_eq!((&plan.disks, &plan.lost_slots), (&vec![block.disk], &Vec::new()));
    cluster.command(plan.command());

    assert!(cluster.finish(read).is_err());
    assert!(cluster.state().snapshot_named("web-1@daily").is_some_and(|(_, it)| it.has_lost_data));
    finish_transfers(&mut cluster);
    let guest = cluster.take_over(guest.gateway, block);
    assert_eq!(cluster.read(guest, block), "monday");
    cluster.settle();
}

#[test]
fn the_operator_can_accept_a_copy_that_nobody_can_confirm_however_many_other_blocks_are_lost() {
    let listed = BlockId::MAX_LISTED as u64;
    for count in [listed - 1, listed, 2 * listed] {
        accept_unconfirmed_copy_behind(count);
    }
}

/// This many blocks before that copy are damaged on every replica.
fn accept_unconfirmed_copy_behind(count: u64) {
    let (mut cluster, guest, first) = monday(seven_nodes());
    let (lost, block) = (Vec::from_iter((0..count).map(|index| first.plus(index))), first.plus(count));
    for &block in lost.iter().chain([&block]) {
        cluster.write(guest, block, "monday");
    }
    cluster.settle();
    let [away, others @ ..] = cluster.replicas(block);
    cluster.stop(away, Ending::Goodbye);
    let layer = take_snapshot(&mut cluster, block, "daily");
    cluster.wait_until(|cluster| cluster.state().is_reconciled(layer));
    for node in others {
        cluster.stop(node, Ending::Goodbye);
        cluster.corrupt_block_unnoticed(node, block);
    }
    cluster.fail_reads_of(away, block);
    for node in cluster.replicas(block) {
        lost.iter().for_each(|&lost| cluster.corrupt_block_unnoticed(node, lost));
    }
    for node in cluster.replicas(block) {
        cluster.start(node);
    }
    for node in others {
        cluster.run_for(cluster.lease());
        cluster.wipe(node);
        cluster.start(node);
        cluster.wait_until(|cluster| cluster.member(node).state == MemberState::Up);
    }
    cluster.restore_reads(away);
    cluster.scrub(away);
    cluster.run_for(minutes(2));
    assert_eq!(cluster.copy_on(away, block), Some("monday"), "the only good copy is gone");
    let read = cluster.begin_read(guest, block);
    assert!(cluster.stalls(read));

    let plan = cluster.state().plan_loss(&[]).unwrap();
    assert_eq!(plan.disks, [block.disk], "there is nothing to accept");
    cluster.command(plan.command());
    finish_transfers(&mut cluster);
    let guest = cluster.take_over(guest.gateway, block);
    assert_eq!(cluster.read(guest, block), "monday");
    assert!(cluster.state().plan_loss(&[]).unwrap().is_empty());
}

/// No reader can have seen other data, since the block had no good copy when it was reconciled.
#[test]
fn a_left_out_replica_s_good_copy_is_kept_if_the_only_other_one_was_damaged_before_the_reconciliation() {
    for is_inspected_first in [true, false] {
        let (mut cluster, guest, block) = monday(seven_nodes());
        let [away, rotten, behind] = cluster.replicas(block);
        let repairs = cluster.intercept_all(Traffic::ResyncData);
        cluster.write_to(&[away, rotten], guest, block, "tuesday");
        cluster.stop(away, Ending::Goodbye);
        cluster.stop(rotten, Ending::Goodbye);
        cluster.corrupt_block_unnoticed(rotten, block);
        cluster.start(rotten);
        cluster.lose(repairs);
        let layer = take_snapshot(&mut cluster, block, "daily");
        cluster.wait_until(|cluster| cluster.state().is_reconciled(layer));
        assert_eq!(cluster.copy_on(behind, block), None);

        let inspection = hold_transfers(&mut cluster);
        cluster.wipe(rotten);
        cluster.start(rotten);
        if is_inspected_first {
            let repairs = cluster.intercept(Traffic::ResyncData, &[away], &[behind]);
            cluster.start(away);
            cluster.release(inspection);
            cluster.run_for(cluster.lease());
            cluster.release(repairs);
        } else {
            cluster.start(away);
            cluster.wait_until(|cluster| cluster.member(rotten).state == MemberState::Up);
            cluster.wipe(behind);
            cluster.start(behind);
            cluster.wait_until(|cluster| cluster.member(behind).state == MemberState::Up);
            cluster.release(inspection);
        }

        finish_transfers(&mut cluster);
        assert_eq!(cluster.read(guest, block), "tuesday");
    }
}

#[test]
fn a_left_out_replica_s_data_is_kept_if_the_operator_accepts_a_loss_that_leaves_only_stamps_beside_it() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [away, last, small] = cluster.replicas(block);
    let blocks = Vec::from_iter((1..=100).map(|number| block.plus(number)));
    for &block in &blocks {
        cluster.write(guest, block, "tuesday");
    }
    cluster.settle();
    cluster.stop(away, Ending::Goodbye);
    let layer = take_snapshot(&mut cluster, block, "daily");
    cluster.wait_until(|cluster| cluster.state().is_reconciled(layer));
    let inspection = hold_transfers(&mut cluster);
    cluster.start(away);
    cluster.wipe(small);
    cluster.launch_with_capacity(small, SMALL_BYTES);
    cluster.wait_until(|cluster| cluster.takes_requests(small));
    cluster.run_for(MOMENT);
    _ = cluster.read_at(small, block, cluster.state().epoch());
    cluster.wait_until(|cluster| cluster.state().trusts(cluster.id(small), cluster.slot_id(block)));
    cluster.wipe(last);
    cluster.start(last);

    cluster.accept_loss();

    assert!(cluster.state().snapshot_named("web-1@daily").is_some_and(|(_, it)| it.has_lost_data));
    cluster.release(inspection);
    finish_transfers(&mut cluster);
    let guest = cluster.take_over(cluster.gateway(2), block);
    for block in blocks {
        assert_eq!(cluster.read(guest, block), "tuesday");
    }
}

/// The drive reads the block again before a repair has replaced it.
#[test]
fn other_data_that_a_drive_fails_to_read_during_the_inspection_does_not_show_later() {
    for are_others_damaged in [false, true] {
        let mut scene = Scene::new(Trick::SameStamp);
        let Scene { ref mut cluster, block, hider, others, .. } = scene;
        let inspection = hold_transfers(cluster);
        cluster.start(hider);
        restart(cluster, hider);
        let repairs = cluster.intercept_all(Traffic::ResyncData);
        for node in others.into_iter().filter(|_| are_others_damaged) {
            cluster.corrupt_block(node, block);
        }
        cluster.fail_reads_of(hider, block);
        cluster.release(inspection);
        cluster.run_for(cluster.lease() * 2);

        cluster.restore_reads(hider);
        cluster.scrub(hider);
        cluster.run_for(cluster.lease());
        cluster.lose(repairs);

        finish_transfers(cluster);
        cluster.run_for(minutes(1));
        for node in cluster.replicas(block) {
            assert_eq!(cluster.copy_on(node, block), (!are_others_damaged).then_some("monday"));
        }
    }
}

#[test]
fn other_data_that_a_drive_fails_to_read_during_the_reconciliation_does_not_show_later() {
    for (unreadable, is_under_reopened) in [(1, false), (3, false), (3, true)] {
        let (mut cluster, guest, block) = monday(seven_nodes());
        if is_under_reopened {
            take_snapshot(&mut cluster, block, "older");
            finish_transfers(&mut cluster);
        }
        let replicas = cluster.replicas(block);
        let resyncs = cluster.intercept_all(Traffic::Resyncs);
        cluster.write_to(&replicas[1..], guest, block, "tuesday");
        let version = cluster.version_at(replicas[1], block);
        let forgery = Forgery { version, ..cluster.forgery(block, "forged") };
        assert!(cluster.forge(guest.gateway, replicas[0], forgery).is_done());
        cluster.lose(resyncs);
        let reconciliation = hold_transfers(&mut cluster);
        if is_under_reopened {
            remove_snapshot(&mut cluster, block, "older");
            cluster.run_for(MOMENT);
        }
        let layer = take_snapshot(&mut cluster, block, "daily");
        for node in replicas {
            restart(&mut cluster, node);
        }
        let repairs = cluster.intercept_all(Traffic::ResyncData);
        for &node in &replicas[..unreadable] {
            cluster.fail_reads_of(node, block);
        }
        cluster.release(reconciliation);
        cluster.run_for(cluster.lease() * 2);

        for node in replicas {
            cluster.restore_reads(node);
            cluster.scrub(node);
        }
        cluster.run_for(cluster.lease());
        cluster.lose(repairs);

        finish_transfers(&mut cluster);
        cluster.run_for(minutes(1));
        let copies = replicas.map(|node| cluster.layer_at(node, layer, block).1);
        assert_eq!(copies, [copies[0]; 3]);
    }
}

/// Each replica's drive is sound, fails to read the block, or has corrupted it. The first has other data, or zeroes.
#[test]
fn no_mix_of_unreadable_and_corrupt_copies_lets_the_replicas_of_a_snapshot_differ() {
    for (faults, is_zero) in (0..27).flat_map(|faults| [(faults, false), (faults, true)]) {
        let (mut cluster, guest, block) = monday(seven_nodes());
        let replicas = cluster.replicas(block);
        let resyncs = cluster.intercept_all(Traffic::Resyncs);
        cluster.write_to(&replicas[1..], guest, block, "tuesday");
        let mut version = cluster.version_at(replicas[1], block);
        if is_zero {
            version.content = Content::Zero;
        }
        let forgery = Forgery { version, ..cluster.forgery(block, "forged") };
        assert!(cluster.forge(guest.gateway, replicas[0], forgery).is_done());
        let repairs = cluster.intercept_all(Traffic::ResyncData);
        cluster.lose(resyncs);
        let reconciliation = hold_transfers(&mut cluster);
        let layer = take_snapshot(&mut cluster, block, "daily");
        // Zeroes have no bytes that could be damaged.
        let faulty = replicas.into_iter().zip([faults % 3, faults / 3 % 3, faults / 9]).skip(is_zero.into());
        for (node, _) in faulty.clone() {
            restart(&mut cluster, node);
        }
        for (node, fault) in faulty {
            match fault {
                1 => cluster.fail_reads_of(node, block),
                2 => cluster.corrupt_block_unnoticed(node, block),
                _ => {}
            }
        }
        cluster.release(reconciliation);
        cluster.run_for(cluster.lease() * 2);

        for node in replicas {
            cluster.restore_reads(node);
            cluster.scrub(node);
        }
        cluster.run_for(cluster.lease());
        cluster.lose(repairs);
        finish_transfers(&mut cluster);
        cluster.run_for(minutes(1));
        let copies = replicas.map(|node| cluster.layer_at(node, layer, block));
        assert_eq!(copies, [copies[0]; 3], "faults {faults}, zeroes: {is_zero}");
    }
}

#[test]
fn other_data_that_is_on_its_way_to_a_replica_is_not_hidden_by_a_repair_of_its_source() {
    reconcile_while_other_data_is_on_its_way(|cluster, [source, _], block| {
        cluster.fail_reads_of(source, block)
    });
}

#[test]
fn other_data_that_is_on_its_way_to_a_replica_is_not_hidden_by_the_lack_of_a_good_copy() {
    reconcile_while_other_data_is_on_its_way(|cluster, [source, other], block| {
        cluster.corrupt_block_unnoticed(source, block);
        cluster.fail_reads_of(other, block);
    });
}

/// Two replicas have different data under one stamp. Both copies rot while one is on its way to the third replica,
/// and the other to the incoming one.
#[test]
fn a_reconciled_snapshot_has_one_content_although_two_copies_rot_during_a_move() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let replicas @ [source, other, behind] = cluster.replicas(block);
    let spares = cluster.nodes_but(&replicas);
    let resyncs = cluster.intercept(Traffic::Resyncs, &[behind], &[source, other]);
    for (node, word) in [(source, "forged"), (other, "tuesday")] {
        assert!(cluster.forge(guest.gateway, node, cluster.forgery(block, word)).is_done());
    }
    let reconciliation = hold_transfers(&mut cluster);
    let layer = take_snapshot(&mut cluster, block, "daily");
    for node in [source, other] {
        restart(&mut cluster, node);
    }
    cluster.stop(behind, Ending::Goodbye);
    let mut later = vec![
        cluster.intercept(Traffic::Resyncs, &[other], &[behind]),
        cluster.intercept(Traffic::Resyncs, &[source, behind], &spares),
    ];
    let fetches = [
        cluster.intercept(Traffic::ResyncData, &[source], &[behind]),
        cluster.intercept(Traffic::ResyncData, &[other], &spares),
    ];
    cluster.lose(resyncs);
    cluster.start(behind);
    set_intent(&mut cluster, other, Intent::Drain);
    cluster.wait_until(|cluster| cluster.incoming_replica(block).is_some());
    cluster.wait_until(|cluster| fetches.iter().all(|&it| cluster.has_intercepted(it)));
    later.push(cluster.intercept_all(Traffic::Resyncs));
    for node in [source, other] {
        cluster.corrupt_block_unnoticed(node, block);
        cluster.scrub(node);
    }

    cluster.release(reconciliation);
    cluster.comes_within(minutes(1), |cluster| cluster.state().is_reconciled(layer));
    fetches.into_iter().for_each(|it| cluster.release(it));
    cluster.run_for(MOMENT);
    later.into_iter().for_each(|it| cluster.release(it));
    cluster.wait_until(|cluster| !cluster.replicas(block).contains(&other));
    cluster.wait_until(|cluster| cluster.state().is_reconciled(layer));
    cluster.run_for(minutes(1));

    let copies = cluster.replicas(block).map(|node| cluster.layer_at(node, layer, block).1);
    assert_eq!(copies, [copies[0]; 3], "the copies differ");
}

/// Two replicas have different data under one stamp. Their drives `fail` while the third is fetching the first one's.
fn reconcile_while_other_data_is_on_its_way(fail: impl Fn(&mut Cluster, [HostId; 2], Block)) {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let replicas @ [source, other, behind] = cluster.replicas(block);
    let resyncs = cluster.intercept(Traffic::Resyncs, &[behind], &[source, other]);
    for (node, word) in [(source, "forged"), (other, "tuesday")] {
        assert!(cluster.forge(guest.gateway, node, cluster.forgery(block, word)).is_done());
    }
    let reconciliation = hold_transfers(&mut cluster);
    let layer = take_snapshot(&mut cluster, block, "daily");
    for node in [source, other] {
        restart(&mut cluster, node);
    }
    cluster.stop(behind, Ending::Goodbye);
    let second_source = cluster.intercept(Traffic::Resyncs, &[other], &[behind]);
    let fetched = cluster.intercept(Traffic::ResyncData, &[source], &[behind]);
    cluster.lose(resyncs);
    cluster.start(behind);
    cluster.wait_until(|cluster| cluster.has_intercepted(fetched));
    let later = cluster.intercept(Traffic::Resyncs, &[source], &[behind]);
    fail(&mut cluster, [source, other], block);
    cluster.scrub(source);
    cluster.run_for(cluster.lease());

    cluster.release(reconciliation);
    cluster.run_for(cluster.lease());
    cluster.restore_reads(other);
    cluster.scrub(other);
    cluster.wait_until(|cluster| cluster.state().is_reconciled(layer));
    cluster.release(fetched);
    cluster.run_for(MOMENT);
    cluster.release(later);
    cluster.release(second_source);
    cluster.run_for(minutes(2));
    let copies = replicas.map(|node| cluster.layer_at(node, layer, block).1);
    assert_eq!(copies, [copies[0]; 3]);
}

/// Forces a quorum whose log ends before a reconciliation that has left a replica out, and opens the clone again.
fn give_up_reconciliation(is_read_before: bool) -> Scene {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let replicas @ [hider, others @ ..] = cluster.replicas(block);
    cluster.write_to(&others, guest, block.plus(1), "sunday");
    assert!(cluster.forge(guest.gateway, hider, cluster.forgery(block, "forged")).is_done());
    cluster.stop(hider, Ending::Goodbye);
    let transfers = hold_transfers(&mut cluster);
    let layer = take_snapshot(&mut cluster, block, "daily");
    let clone = cluster.clone_disk(block, "daily", "web-2");
    cluster.allow_forgeries(clone);
    let reader = cluster.open(cluster.gateway(2), clone);
    cluster.run_for(cluster.lease());
    let is_follower = |node: &HostId| !replicas.contains(node) && Some(*node) != cluster.leader();
    let stale = cluster.voters().into_iter().find(is_follower).unwrap();
    let events = cluster.intercept(Traffic::Events, &cluster.everyone(), &[stale]);
    cluster.release(transfers);
    cluster.wait_until(|cluster| cluster.state().is_reconciled(layer));
    if is_read_before {
        assert_eq!(cluster.read(reader, clone), "monday");
    }

    let running = Vec::from_iter(cluster.everyone().into_iter().filter(|&host| host != hider));
    cluster.stop_all(&running, Ending::PowerLoss);
    cluster.lose(events);
    for node in cluster.nodes_but(&[stale]) {
        cluster.lose_log(node);
    }
    for host in cluster.everyone() {
        cluster.launch(host);
    }
    cluster.run_for(minutes(1));
    cluster.force_quorum_back_to(stale);
    cluster.wait_until(|cluster| cluster.nodes().into_iter().all(|node| cluster.takes_requests(node)));
    cluster.run_for(minutes(1));
    let reader = cluster.open(reader.gateway, clone);
    Scene { cluster, block, layer, hider, others, clone, reader }
}

#[test]
fn a_forced_quorum_may_give_up_a_reconciliation_on_which_no_read_has_relied() {
    let Scene { mut cluster, clone, reader, .. } = give_up_reconciliation(false);
    assert_eq!(cluster.read(reader, clone), "forged");
}

#[test]
fn a_hidden_block_stays_hidden_although_a_forced_quorum_gives_up_the_reconciliation() {
    let Scene { mut cluster, block, layer, clone, reader, .. } = give_up_reconciliation(true);
    let read = cluster.begin_read(reader, clone);
    assert!(cluster.stalls(read), "nothing is left that hides the block");
    assert!(cluster.health(cluster.leader().unwrap()).exceptions.iter().any(|it| it.code == Code::DataLost));

    // The snapshot may change now, but nobody goes on as if it had not, and it has one content again.
    cluster.accept_loss();
    assert!(cluster.finish(read).is_err());
    assert!(cluster.state().snapshot_named("web-1@daily").is_some_and(|(_, it)| it.has_lost_data));
    let clone = cluster.clone_disk(block, "daily", "web-3");
    cluster.allow_forgeries(clone);
    let reader = cluster.open(reader.gateway, clone);
    let first = cluster.read(reader, clone);
    assert!(["monday", "forged"].contains(&first));
    cluster
        .wait_until(|cluster| cluster.nodes().iter().all(|&it| cluster.member(it).state == MemberState::Up));
    finish_transfers(&mut cluster);
    for silent in cluster.replicas(block) {
        assert_eq!(cluster.read_from(&cluster.nodes_but(&[silent]), reader, clone), first);
        assert_eq!(cluster.layer_at(silent, layer, block.plus(1)).1, "sunday");
    }
}

#[test]
fn a_read_waits_for_the_only_good_copy_although_its_replica_is_left_out() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [away, others @ ..] = cluster.replicas(block);
    cluster.stop(away, Ending::Goodbye);
    let layer = take_snapshot(&mut cluster, block, "daily");
    cluster.wait_until(|cluster| cluster.state().is_reconciled(layer));
    let inspection = hold_transfers(&mut cluster);
    cluster.start(away);
    let resyncs = cluster.intercept_all(Traffic::Resyncs);
    for node in others {
        cluster.corrupt_block(node, block);
    }
    cluster.run_for(MOMENT);
    cluster.intercept(Traffic::ResyncData, &[away], &others);
    cluster.lose(resyncs);
    cluster.run_for(cluster.lease());

    let read = cluster.begin_read(guest, block);
    assert!(cluster.stalls(read));
    cluster.release(inspection);
    assert_eq!(cluster.finish(read), Ok("monday"));
}

#[test]
fn the_only_snapshot_s_space_is_freed_while_a_replica_is_left_out() {
    let (mut cluster, guest, block) = monday(Sim::new());
    let away = cluster.replicas(block)[0];
    cluster.stop(away, Ending::Goodbye);
    take_snapshot(&mut cluster, block, "daily");
    cluster.write(guest, block.plus(1), "tuesday");

    remove_snapshot(&mut cluster, block, "daily");
    finish_transfers(&mut cluster);

    assert!(cluster.disk(block).history.sealed.is_empty());
    cluster.start(away);
    cluster.settle();
}

#[test]
fn a_coalesce_s_destination_is_inspected_before_the_source_that_lies_under_it() {
    let (mut cluster, guest, block) = monday(Sim::new());
    take_snapshot(&mut cluster, block, "first");
    cluster.write(guest, block, "tuesday");
    cluster.settle();
    cluster.stop(cluster.replicas(block)[0], Ending::Goodbye);
    cluster.intercept(Traffic::Writes, &cluster.nodes(), &cluster.nodes());
    remove_snapshot(&mut cluster, block, "first");
    cluster.wait_until(|cluster| !cluster.disk(block).history.left_out.is_empty());

    let reopened = take_snapshot(&mut cluster, block, "second");
    cluster.wait_until(|cluster| cluster.state().is_reconciled(reopened));

    assert_eq!(cluster.disk(block).history.inspection.map(|it| it.into), Some(reopened));
}

#[test]
fn a_disk_that_is_rolled_back_does_not_change_when_the_snapshot_is_removed_and_the_replica_returns() {
    let mut cluster = Sim::new().start();
    let block = cluster.create_disk("web-1");
    let guest = cluster.open(cluster.gateway(1), block);
    let hider = cluster.replicas(block)[0];
    assert!(cluster.forge(guest.gateway, hider, cluster.forgery(block, "forged")).is_done());
    cluster.stop(hider, Ending::Goodbye);
    take_snapshot(&mut cluster, block, "daily");
    cluster.close(guest);
    cluster.wait_until(|cluster| cluster.disk(block).ownership.owner().is_none());
    cluster.command(Command::RollBack { disk: block.disk, snapshot: "daily".into() });
    cluster.run_for(MOMENT);
    let reader = cluster.open(cluster.gateway(2), block);
    let first = cluster.read(reader, block);

    remove_snapshot(&mut cluster, block, "daily");
    cluster.run_for(cluster.lease());
    cluster.start(hider);
    finish_transfers(&mut cluster);

    assert!(cluster.disk(block).history.sealed.is_empty());
    for silent in cluster.replicas(block) {
        assert_eq!(cluster.read_from(&cluster.nodes_but(&[silent]), reader, block), first);
    }
}

#[test]
fn another_host_reads_a_new_snapshot_although_a_replica_is_too_full_to_catch_up() {
    for is_wiped in [false, true] {
        let (mut cluster, guest, block) = monday(Sim::new());
        let [.., full] = cluster.replicas(block);
        cluster.stop(full, Ending::Goodbye);
        if is_wiped {
            cluster.wipe(full);
        }
        for number in 1..=100 {
            cluster.write(guest, block.plus(number), "tuesday");
        }
        cluster.launch_with_capacity(full, SMALL_BYTES);
        cluster.command(Command::Snapshot { disk: block.disk, name: "daily".into() });
        cluster.wait_until(|cluster| cluster.state().snapshot_named("web-1@daily").is_some());
        let clone = cluster.clone_disk(block, "daily", "web-2");
        cluster.run_for(minutes(5));
        assert_eq!(cluster.member(full).state, MemberState::CatchingUp);

        let reader = cluster.open(cluster.gateway(2), clone);
        let read = cluster.begin_read(reader, clone);
        assert!(!cluster.stalls(read), "the read waits for space");
    }
}

#[test]
fn a_snapshot_waits_for_space_or_for_the_third_replica_while_one_is_away_and_another_is_too_full_to_catch_up()
{
    reconcile_beside_a_full_replica(|cluster, away, _| cluster.start(away));
    reconcile_beside_a_full_replica(|cluster, _, full| cluster.set_capacity(full, 64 << 20));
}

/// No later answer could differ for this block, which all three replicas have.
#[test]
fn another_host_reads_a_block_that_a_full_replica_has_while_a_third_is_away() {
    let (mut cluster, block, _) = snapshot_beside_a_full_replica();
    let clone = cluster.clone_disk(block, "daily", "web-2");
    let reader = cluster.open(cluster.gateway(2), clone);
    let read = cluster.begin_read(reader, clone);
    let stalls = cluster.stalls(read);
    expect_failure("the read waits for space", || assert!(!stalls, "the read waits for space"));
}

/// The first of the block's replicas is away, and the last has no room for the hundred blocks after it.
fn snapshot_beside_a_full_replica() -> (Cluster, Block, LayerId) {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [away, _, full] = cluster.replicas(block);
    cluster.stop(full, Ending::Goodbye);
    for number in 1..=100 {
        cluster.write(guest, block.plus(number), "tuesday");
    }
    cluster.launch_with_capacity(full, SMALL_BYTES);
    cluster.wait_until(|cluster| cluster.takes_requests(full));
    cluster.stop(away, Ending::Goodbye);
    let layer = take_snapshot(&mut cluster, block, "daily");
    (cluster, block, layer)
}

fn reconcile_beside_a_full_replica(way_out: impl Fn(&mut Cluster, HostId, HostId)) {
    let (mut cluster, block, layer) = snapshot_beside_a_full_replica();
    let [away, _, full] = cluster.replicas(block);
    let is_reconciled = |cluster: &Cluster| cluster.state().is_reconciled(layer);
    let has_ended = cluster.comes_within(cluster.lease() * 10, is_reconciled);
    assert!(!has_ended, "a block of the snapshot counts on one drive only");

    way_out(&mut cluster, away, full);
    cluster.wait_until(is_reconciled);
}

#[test]
fn a_forged_block_reads_one_way_although_a_replica_is_too_full_to_catch_up() {
    for (ending, is_wiped) in [(Ending::Goodbye, false), (Ending::PowerLoss, false), (Ending::Goodbye, true)]
    {
        for hiding_place in 0..3 {
            let (mut cluster, guest, block) = monday(seven_nodes());
            let replicas @ [.., full] = cluster.replicas(block);
            cluster.stop(full, ending);
            if is_wiped {
                cluster.wipe(full);
            }
            for number in 1..=100 {
                cluster.write(guest, block.plus(number), "tuesday");
            }
            cluster.launch_with_capacity(full, SMALL_BYTES);
            cluster.run_for(minutes(1));
            let resyncs = cluster.intercept_all(Traffic::Resyncs);
            cluster.forge(guest.gateway, replicas[hiding_place], cluster.forgery(block, "forged"));
            let layer = take_snapshot(&mut cluster, block, "daily");
            cluster.wait_until(|cluster| cluster.state().is_reconciled(layer));
            let clone = cluster.clone_disk(block, "daily", "web-2");
            cluster.allow_forgeries(clone);
            let reader = cluster.open(cluster.gateway(2), clone);
            let first = cluster.read(reader, clone);
            cluster.lose(resyncs);

            for slow in replicas {
                let held = cluster.intercept(Traffic::Io, &[reader.gateway], &[slow]);
                let read = cluster.begin_read(reader, clone);
                cluster.run_for(cluster.lease());
                cluster.release(held);
                assert_eq!(cluster.finish(read), Ok(first));
            }
        }
    }
}

/// A gateway gives each replica one of several stamps and words before each snapshot, while nodes reboot, lose their
/// drives and are drained, and snapshots are removed. A clone must never change.
#[test]
fn clones_never_change_whatever_is_forged_and_whoever_is_away() {
    for seed in 0..24 {
        forge_and_reboot(seed);
    }
}

fn forge_and_reboot(seed: u64) {
    let mut random = seed;
    let mut below = |bound: usize| {
        random = random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        usize::try_from(random >> 33).unwrap() % bound
    };
    let mut cluster = seven_nodes().start();
    let block = cluster.create_disk("web-1");
    let guest = cluster.open(cluster.gateway(1), block);
    // A clone is known by a block that a guest has written.
    cluster.write(guest, block.plus(1), "monday");
    let (mut clones, mut spare, mut away, mut has_drained) = (Vec::new(), Vec::new(), None, false);
    for round in 0..6 {
        cluster.run_for(MOMENT);
        for node in cluster.replicas(block).into_iter().filter(|&node| Some(node) != away) {
            let mut forgery = cluster.forgery(block, ["one", "two", "three"][below(3)]);
            forgery.version.stamp.sequence += below(3) as u64;
            let content = [Content::Data, Content::Data, Content::Zero][below(3)];
            if below(2) == 0 {
                cluster.forge(
                    guest.gateway,
                    node,
                    Forgery { version: Version { content, ..forgery.version }, ..forgery },
                );
            }
        }
        let leaver = cluster.replicas(block)[below(3)];
        if let Some(node) = away.take() {
            if below(4) == 0 {
                cluster.wipe(node);
            }
            cluster.start(node);
            cluster.wait_until(|cluster| cluster.member(node).state == MemberState::Up);
        }
        if below(6) == 0 && !has_drained {
            has_drained = true;
            cluster.command(Command::SetIntent {
                node: cluster.id(cluster.replicas(block)[below(3)]),
                intent: Intent::Drain,
            });
        }
        if below(4) > 0 {
            cluster.stop(leaver, Ending::Goodbye);
            away = Some(leaver);
        }
        let name = format!("day-{round}");
        take_snapshot(&mut cluster, block, &name);
        if below(3) == 0 {
            spare.push(name);
        } else {
            let clone = Block {
                disk: cluster.clone_disk(block.plus(1), &name, &format!("clone-{round}")).disk,
                ..block
            };
            cluster.allow_forgeries(clone);
            let reader = cluster.open(cluster.gateway(2), clone);
            let read = cluster.begin_read(reader, clone);
            clones.push((reader, clone, read, None));
        }
        if below(2) == 0
            && let Some(name) = spare.pop()
        {
            remove_snapshot(&mut cluster, block, &name);
        }
        cluster.run_for(MOMENT * u32::try_from(below(8)).unwrap());
        for (_, _, read, first) in &mut clones {
            if first.is_none() && cluster.has_ended(*read) {
                *first = Some(cluster.finish(*read).unwrap());
            }
        }
    }
    if let Some(node) = away {
        cluster.start(node);
    }
    finish_transfers(&mut cluster);
    for (reader, clone, read, first) in clones {
        let first = first.unwrap_or_else(|| cluster.finish(read).unwrap());
        for silent in cluster.replicas(block) {
            assert_eq!(cluster.read_from(&cluster.nodes_but(&[silent]), reader, clone), first, "seed {seed}");
        }
    }
}

/// Reboots the node, which then resyncs from both other replicas.
fn restart(cluster: &mut Cluster, node: HostId) {
    cluster.stop(node, Ending::Goodbye);
    cluster.start(node);
    cluster.wait_until(|cluster| cluster.member(node).state == MemberState::Up);
}

/// The small drive got its stamps before the quorum was forced, and so passes for one that has data.
#[test]
fn a_left_out_replica_s_data_is_kept_if_only_stamps_from_before_a_forced_quorum_are_left_beside_it() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [away, last, small] = cluster.replicas(block);
    let blocks = Vec::from_iter((1..=100).map(|number| block.plus(number)));
    for &block in &blocks {
        cluster.write(guest, block, "tuesday");
    }
    cluster.settle();
    cluster.stop(away, Ending::Goodbye);
    let layer = take_snapshot(&mut cluster, block, "daily");
    cluster.wait_until(|cluster| cluster.state().is_reconciled(layer));
    let inspection = hold_transfers(&mut cluster);
    cluster.start(away);
    cluster.wipe(small);
    cluster.launch_with_capacity(small, SMALL_BYTES);
    cluster.wait_until(|cluster| cluster.takes_requests(small));
    cluster.run_for(MOMENT);
    _ = cluster.read_at(small, block, cluster.state().epoch());
    cluster.wait_until(|cluster| cluster.state().trusts(cluster.id(small), cluster.slot_id(block)));
    let survivor = cluster.voters().into_iter().find(|it| !cluster.replicas(block).contains(it)).unwrap();
    cluster.run_for(MOMENT);
    cluster.stop_all(&cluster.nodes_but(&[]), Ending::PowerLoss);
    for node in cluster.nodes_but(&[survivor]) {
        cluster.lose_log(node);
    }
    cluster.wipe(last);
    for node in cluster.nodes_but(&[]) {
        cluster.launch(node);
    }
    cluster.run_for(minutes(1));
    cluster.force_quorum_back_to(survivor);
    cluster.run_for(minutes(1));

    cluster.accept_loss();
    cluster.release(inspection);
    cluster.run_for(minutes(2));
    let plan = cluster.state().plan_loss(&[]).unwrap();
    assert_eq!((&plan.disks, &plan.lost_slots), (&vec![block.disk], &Vec::new()));
    cluster.command(plan.command());

    finish_transfers(&mut cluster);
    let guest = cluster.take_over(cluster.gateway(2), block);
    for block in blocks {
        assert_eq!(cluster.read(guest, block), "tuesday");
    }
}
