//! A snapshot is reconciled without a replica that is away and levelled, and still has one content (reconciliation rule).
//!
//! Most stories begin with a [`Scene`], in which that replica has a block that the gateway gave to no other.

use paddock_gateway::IoError;
use paddock_health::Code;
use paddock_known_issue::expect_failure;
use paddock_membership::{BlockId, Command, Event, Intent, MemberState, Slot, Standing};
use paddock_sim::story::{Block, Cluster, Ending, Forgery, Guest, HostId, Interception, Sim, Traffic};
use paddock_types::{Content, LayerId, Version};

use crate::damage::corrupt;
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
        Self::of(seven_nodes().without_spares(), trick)
    }

    fn of(sim: Sim, trick: Trick) -> Self {
        let (mut cluster, mut guest, mut block) = monday(sim);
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
            Trick::DamagedStamp | Trick::HigherStamp | Trick::OverOlderSnapshot | Trick::OverBase => {}
        }
        assert!(cluster.forge(guest.gateway, hider, forgery).is_done());
        cluster.stop(hider, Ending::Goodbye);
        if let Trick::DamagedStamp = trick {
            cluster.corrupt_block_unnoticed(hider, block);
        }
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
        // While its fill is held, the hider answers for the clone's own slot neither.
        let held = cluster.slot(*block).incoming();
        let has_quorum_without = |&node: &HostId| {
            let answers = |it| it != cluster.drive(node) && Some(it) != held;
            [*block, *clone].into_iter().all(|it| cluster.slot(it).replica_set().is_read_quorum(answers))
        };
        for silent in Vec::from_iter(cluster.replicas(*block).into_iter().filter(has_quorum_without)) {
            assert_eq!(cluster.read_from(&cluster.nodes_but(&[silent]), *reader, *clone), "monday");
        }
    }

    fn read_in_a_new_guest(&mut self) -> &'static str {
        let guest = self.cluster.take_over(self.cluster.gateway(1), self.clone);
        self.cluster.read(guest, self.clone)
    }

    /// Lets the fills end, and every replica resync from every other.
    #[track_caller]
    fn reads_monday_for_ever(&mut self) {
        finish_transfers(&mut self.cluster);
        let is_whole = |slot: Slot| {
            slot.moving.is_none() && slot.seats.iter().all(|it| it.standing == Standing::Verified)
        };
        self.cluster.wait_until(|cluster| is_whole(cluster.slot(self.block)));
        self.reads_monday_from_every_quorum();
        for node in self.cluster.replicas(self.block) {
            restart(&mut self.cluster, node);
        }
        self.reads_monday_from_every_quorum();
    }
}

#[test]
fn what_a_levelled_drive_hides_shows_neither_before_its_fill_nor_after() {
    for (trick, has_stand_in) in TRICKS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut scene = if has_stand_in { Scene::of(seven_nodes(), trick) } else { Scene::new(trick) };
        let fill = hold_fill(&mut scene.cluster, scene.hider);
        scene.cluster.start(scene.hider);
        scene.reads_monday_from_every_quorum();
        for node in scene.others {
            restart(&mut scene.cluster, node);
        }
        scene.reads_monday_from_every_quorum();

        scene.cluster.release(fill);
        scene.reads_monday_for_ever();
    }
}

#[test]
fn an_old_drive_does_not_bring_a_hidden_block_back_after_the_fill() {
    for trick in TRICKS {
        let mut scene = Scene::new(trick);
        let backup = scene.cluster.back_up(scene.hider);
        scene.cluster.start(scene.hider);
        await_seat(&mut scene.cluster, scene.hider, scene.block);

        scene.cluster.restore(scene.hider, backup);
        scene.cluster.start(scene.hider);

        scene.reads_monday_for_ever();
    }
}

#[test]
fn a_drive_that_was_set_aside_during_the_fill_does_not_bring_a_hidden_block_back() {
    let mut scene = Scene::new(Trick::HigherStamp);
    let Scene { ref mut cluster, block, hider, others: [unverified, _], .. } = scene;
    let backup = cluster.back_up(hider);
    cluster.wipe(hider);
    cluster.start(hider);
    await_seat(cluster, hider, block);

    cluster.stop(unverified, Ending::PowerLoss);
    cluster.restore(hider, backup);
    cluster.start(unverified);
    cluster.start(hider);
    if cluster.state().is_lost(cluster.slot_id(block)) {
        cluster.accept_loss();
    }

    scene.reads_monday_for_ever();
}

#[test]
fn a_hidden_block_does_not_spread_to_a_wiped_or_an_incoming_drive() {
    for (is_moved, is_filled_first) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut scene = Scene::new(Trick::HigherStamp);
        let (cluster, [first, _]) = (&mut scene.cluster, scene.others);
        let fill = (!is_filled_first).then(|| hold_fill(cluster, scene.hider));
        cluster.start(scene.hider);
        if is_filled_first {
            await_seat(cluster, scene.hider, scene.block);
        }
        if is_moved {
            set_intent(cluster, first, Intent::Drain);
        } else {
            cluster.wipe(first);
            cluster.start(first);
        }
        if let Some(fill) = fill {
            cluster.run_for(minutes(1));
            cluster.release(fill);
        }
        cluster.wait_until(|cluster| cluster.replicas(scene.block).contains(&first) != is_moved);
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
fn a_levelled_drive_that_is_removed_takes_its_hidden_block_with_it() {
    let mut scene = Scene::new(Trick::HigherStamp);
    set_intent(&mut scene.cluster, scene.hider, Intent::Remove);
    scene.reads_monday_for_ever();
}

/// The first reconciler finds a block on one replica alone, which is then levelled away. Another finds the rest equal.
#[test]
fn a_reconciler_does_not_repeat_its_write_once_the_replica_that_had_the_block_is_levelled_away() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let transfers = hold_transfers(&mut cluster);
    let resyncs = cluster.intercept_all(Traffic::Resyncs);
    let forgery = cluster.forgery(block, "forged");
    let replicas = cluster.replicas(block);
    let first = *replicas.iter().min_by_key(|&&node| cluster.member(node).rejoin_epoch).unwrap();
    let [hider, second] = replicas.into_iter().filter(|&node| node != first).collect::<Vec<_>>()[..] else {
        panic!()
    };
    assert!(cluster.forge(guest.gateway, hider, forgery).is_done());
    let layer = take_snapshot(&mut cluster, block, "daily");
    assert_eq!(cluster.state().transfer_node(cluster.disk(block)), Some(cluster.id(first)));
    let writes = cluster.intercept(Traffic::Writes, &[first], &replicas);
    cluster.release(transfers);
    cluster.wait_until(|cluster| cluster.has_intercepted(writes));

    cluster.stop(hider, Ending::Goodbye);
    cluster.lose(resyncs);
    cluster.wait_until(|cluster| cluster.standing(hider, block) == Some(Standing::Vacant));
    // From now on the first one's writes reach itself alone.
    cluster.intercept(Traffic::Writes, &[first], &[second]);
    cluster.intercept_all(Traffic::Resyncs);
    cluster.lose(writes);
    cluster.run_for(cluster.lease());
    cluster.wait_until(|cluster| cluster.state().is_reconciled(layer));

    assert_eq!([first, second].map(|node| cluster.layer_at(node, layer, block).1), ["monday"; 2]);
}

#[test]
fn a_write_that_the_levelled_drive_acknowledged_survives_the_loss_of_the_other_drive_that_did() {
    for is_reconciled_before in [false, true] {
        let (mut cluster, guest, block) = monday(seven_nodes());
        let [away, partner, behind] = cluster.replicas(block);
        let resyncs = cluster.intercept_all(Traffic::Resyncs);
        cluster.write_to(&[away, partner], guest, block, "tuesday");
        if is_reconciled_before {
            take_snapshot(&mut cluster, block, "older");
            remove_snapshot(&mut cluster, block, "older");
            finish_transfers(&mut cluster);
        }
        cluster.stop(away, Ending::Goodbye);
        cluster.lose(resyncs);
        let layer = take_snapshot(&mut cluster, block, "daily");
        cluster.wait_until(|cluster| cluster.state().is_reconciled(layer));
        assert_eq!(cluster.copy_on(behind, block), Some("tuesday"));

        cluster.wipe(partner);
        cluster.start(away);
        cluster.start(partner);

        assert_eq!(cluster.read(guest, block), "tuesday");
        cluster.settle();
    }
}

#[test]
fn a_levelled_drive_has_the_last_copy_after_an_accepted_loss() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [away, others @ ..] = cluster.replicas(block);
    cluster.stop(away, Ending::Goodbye);
    let layer = take_snapshot(&mut cluster, block, "daily");
    cluster.wait_until(|cluster| cluster.state().is_reconciled(layer));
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

#[test]
fn a_disk_is_read_after_an_accepted_loss_although_it_has_a_removed_snapshot_that_is_not_reconciled() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let transfers = hold_transfers(&mut cluster);
    take_snapshot(&mut cluster, block, "daily");
    remove_snapshot(&mut cluster, block, "daily");
    cluster.close(guest);
    let [_, others @ ..] = cluster.replicas(block);
    for node in others {
        cluster.wipe(node);
    }
    for node in others {
        cluster.start(node);
    }

    cluster.accept_loss();
    cluster.lose(transfers);

    let reader = cluster.open(cluster.gateway(2), block);
    assert_eq!(cluster.read(reader, block), "monday");
}

/// Both other drives go back in a blackout, either before the reconciliation ends or after.
#[test]
fn a_write_that_only_the_levelled_drive_still_has_is_not_outranked() {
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
        cluster.wait_until(|cluster| cluster.standing(away, block) == Some(Standing::Vacant));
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
            let bystander = cluster.nodes_but(&cluster.replicas(block))[0];
            cluster.propose_as_node(bystander, Event::Transferred { disk: block.disk, transfer });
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
fn a_snapshot_has_one_content_after_the_operator_has_given_up_one_of_two_holders() {
    for trick in TRICKS {
        let mut scene = Scene::new(trick);
        let (cluster, [unverified, dead]) = (&mut scene.cluster, scene.others);
        cluster.stop_all(&[unverified, dead], Ending::PowerLoss);
        cluster.start(unverified);
        cluster.start(scene.hider);
        cluster.wait_until(|cluster| cluster.member(dead).state == MemberState::Away);

        cluster.accept_loss_of(&[dead]);

        has_one_content_and_says_that_it_may_have_changed(cluster, scene.block, scene.layer);
        if let Trick::HigherStamp = trick {
            expect_failure("promise 6", || assert_eq!(scene.read_in_a_new_guest(), "monday"));
        }
    }
}

#[test]
fn a_snapshot_has_one_content_after_a_holder_is_given_up_beside_a_forced_quorum() {
    for trick in [Trick::SameStamp, Trick::HigherStamp] {
        let mut scene = Scene::new(trick);
        let Scene { ref mut cluster, block, layer, hider, others: [_, dead], .. } = scene;
        let survivor = cluster.voters().into_iter().find(|it| !cluster.replicas(block).contains(it)).unwrap();
        cluster.run_for(MOMENT);
        cluster.stop_all(&cluster.nodes_but(&[hider]), Ending::PowerLoss);
        for node in cluster.nodes_but(&[survivor]) {
            cluster.lose_log(node);
        }
        for node in cluster.nodes_but(&[dead]) {
            cluster.launch(node);
        }
        cluster.run_for(minutes(1));
        cluster.force_quorum_back_to(survivor);
        cluster.wait_until(|cluster| {
            cluster.nodes_but(&[dead]).into_iter().all(|it| cluster.takes_requests(it))
        });
        cluster.wait_until(|cluster| !cluster.member(dead).state.is_present());

        cluster.accept_loss_of(&[dead]);

        has_one_content_and_says_that_it_may_have_changed(cluster, block, layer);
        if let Trick::HigherStamp = trick {
            expect_failure("promise 6", || assert_eq!(scene.read_in_a_new_guest(), "monday"));
        }
    }
}

/// An accepted loss merges the levelled drive's copy, with whatever that hides.
#[track_caller]
fn has_one_content_and_says_that_it_may_have_changed(cluster: &mut Cluster, block: Block, layer: LayerId) {
    assert!(cluster.disk(block).history.snapshot_named("daily").unwrap().has_lost_data);
    assert!(!cluster.state().is_reconciled(layer));
    finish_transfers(cluster);
    cluster
        .wait_until(|cluster| cluster.slot(block).seats.iter().all(|it| it.standing == Standing::Verified));
    let mut versions = cluster.replicas(block).map(|node| cluster.layer_at(node, layer, block).0);
    versions.sort();
    assert_eq!(versions[1], versions[2], "the highest version is on no quorum");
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
fn a_coalesce_with_the_top_layer_keeps_the_only_good_copy_on_a_levelled_drive() {
    for has_good_copy in [true, false] {
        let (mut cluster, guest, block) = monday(seven_nodes());
        let (replicas @ [away, ..], damaged) = (cluster.replicas(block), block.plus(200));
        take_snapshot(&mut cluster, block, "daily");
        cluster.write(guest, damaged, "wednesday");
        cluster.settle();
        let resyncs = cluster.intercept_all(Traffic::Resyncs);
        assert!(cluster.forge(guest.gateway, away, cluster.forgery(block, "forged")).is_done());
        cluster.stop(away, Ending::Goodbye);
        cluster.lose(resyncs);
        cluster.wait_until(|cluster| cluster.standing(away, block) == Some(Standing::Vacant));
        corrupt(&mut cluster, &replicas[1..], damaged, |_| {});
        if !has_good_copy {
            cluster.corrupt_block_unnoticed(away, damaged);
        }
        remove_snapshot(&mut cluster, block, "daily");
        // A merge reads no data, so something else must find the damage.
        for &node in &replicas[1..] {
            cluster.scrub(node);
        }
        cluster.run_for(minutes(1));
        assert!(!cluster.is_coalescing(block));

        cluster.start(away);

        finish_transfers(&mut cluster);
        for node in replicas {
            cluster
                .wait_until(|cluster| cluster.copy_on(node, damaged) == has_good_copy.then_some("wednesday"));
            cluster.wait_for_copy(node, block, "monday");
        }
    }
}

/// The block is damaged on both other replicas, whose drives may then be replaced in turn.
#[test]
fn a_levelled_drive_s_other_data_does_not_replace_a_block_that_is_damaged_on_both_others() {
    for are_replaced in [false, true] {
        let Scene { mut cluster, block, hider, others, .. } = Scene::new(Trick::SameStamp);
        corrupt(&mut cluster, &others, block, |_| {});
        for node in others {
            cluster.scrub(node);
        }
        cluster.start(hider);
        await_seat(&mut cluster, hider, block);
        for node in others.into_iter().filter(|_| are_replaced) {
            cluster.run_for(cluster.lease());
            cluster.wipe(node);
            cluster.start(node);
            await_seat(&mut cluster, node, block);
        }

        cluster.run_for(minutes(1));
        for node in cluster.replicas(block) {
            assert_eq!(cluster.copy_on(node, block), None, "the snapshot has changed");
        }
    }
}

#[test]
fn a_repair_does_not_take_the_other_data_of_a_drive_that_has_yet_to_be_filled() {
    let Scene { mut cluster, block, hider, others, .. } = Scene::new(Trick::SameStamp);
    hold_fill(&mut cluster, hider);
    cluster.start(hider);

    corrupt(&mut cluster, &others, block, |_| {});
    others.into_iter().for_each(|node| cluster.scrub(node));
    cluster.run_for(minutes(1));

    assert_eq!(others.map(|node| cluster.copy_on(node, block)), [None; 2]);
}

#[test]
fn a_read_waits_for_the_only_good_copy_although_its_drive_has_returned_and_has_yet_to_be_filled() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [away, others @ ..] = cluster.replicas(block);
    cluster.stop(away, Ending::Goodbye);
    let layer = take_snapshot(&mut cluster, block, "daily");
    cluster.wait_until(|cluster| cluster.state().is_reconciled(layer));
    let fill = hold_fill(&mut cluster, away);
    cluster.start(away);
    let repairs = cluster.intercept(Traffic::ResyncData, &[away], &others);
    corrupt(&mut cluster, &others, block, |_| {});
    cluster.run_for(cluster.lease());

    let read = cluster.begin_read(guest, block);
    assert!(cluster.stalls(read));
    cluster.release(fill);
    cluster.release(repairs);

    assert_eq!(cluster.finish(read), Ok("monday"));
}

/// The drive fails to read its copy until both damaged drives have been replaced. Their marks have kept the tag, so no
/// operator need vouch for that copy, however many other blocks are lost.
#[test]
fn a_levelled_drive_s_good_copy_outlasts_the_replacement_of_both_damaged_drives() {
    let listed = BlockId::MAX_LISTED as u64;
    for (count, is_unreadable) in
        [(0, false), (0, true), (listed - 1, true), (listed, true), (2 * listed, true)]
    {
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
        if is_unreadable {
            cluster.fail_reads_of(away, block);
        }
        for node in cluster.replicas(block) {
            lost.iter().for_each(|&lost| cluster.corrupt_block_unnoticed(node, lost));
        }
        for node in cluster.replicas(block) {
            cluster.start(node);
        }
        await_seat(&mut cluster, away, block);
        for node in others {
            cluster.run_for(cluster.lease());
            cluster.wipe(node);
            cluster.start(node);
            await_seat(&mut cluster, node, block);
        }
        cluster.restore_reads(away);
        cluster.scrub(away);
        cluster.run_for(minutes(2));

        assert_eq!(cluster.copy_on(away, block), Some("monday"), "the only good copy is gone");
        assert_eq!(cluster.read(guest, block), "monday");
        assert!(cluster.state().plan_loss(&[]).unwrap().is_empty());
    }
}

#[test]
fn a_levelled_drive_s_good_copy_is_kept_if_the_only_other_one_was_damaged_before_the_reconciliation() {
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
    // No levelling can copy the damaged version, so the reconciliation waits for the absent drive.
    assert!(!cluster.comes_within(cluster.lease() * 2, |cluster| cluster.state().is_reconciled(layer)));

    cluster.start(away);
    for node in [rotten, behind] {
        cluster.wait_for_copy(node, block, "tuesday");
        cluster.wipe(node);
        cluster.start(node);
        await_seat(&mut cluster, node, block);
    }

    finish_transfers(&mut cluster);
    assert_eq!(cluster.read(guest, block), "tuesday");
}

/// The rotten drive is replaced before the absent one returns, and the third as soon as that fill has ended.
#[test]
fn an_absent_drive_s_good_copy_is_kept_if_the_only_other_one_rots_and_is_then_wiped() {
    for is_third_wiped in [false, true] {
        let (mut cluster, guest, block) = monday(seven_nodes());
        let [away, rotten, behind] = cluster.replicas(block);
        let repairs = cluster.intercept_all(Traffic::ResyncData);
        cluster.write_to(&[away, rotten], guest, block, "tuesday");
        cluster.stop_all(&[away, rotten], Ending::Goodbye);
        cluster.corrupt_block_unnoticed(rotten, block);
        cluster.start(rotten);
        cluster.lose(repairs);
        take_snapshot(&mut cluster, block, "daily");
        cluster.run_for(cluster.lease() * 2);

        cluster.wipe(rotten);
        cluster.start(rotten);
        if is_third_wiped {
            cluster.start(away);
            await_seat(&mut cluster, rotten, block);
            cluster.wipe(behind);
            cluster.start(behind);
        } else {
            let repairs = cluster.intercept(Traffic::ResyncData, &[away], &[behind]);
            cluster.start(away);
            cluster.run_for(cluster.lease());
            cluster.release(repairs);
        }

        finish_transfers(&mut cluster);
        assert_eq!(cluster.read(guest, block), "tuesday");
    }
}

#[test]
fn a_levelled_drive_s_data_is_kept_if_the_operator_accepts_a_loss_beside_a_drive_that_is_too_small() {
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
    cluster.wipe(small);
    cluster.launch_with_capacity(small, SMALL_BYTES);
    cluster.wait_until(|cluster| cluster.takes_requests(small));
    cluster.run_for(MOMENT);
    cluster.wipe(last);
    cluster.start(last);
    cluster.start(away);

    cluster.accept_loss();

    assert!(cluster.state().snapshot_named("web-1@daily").is_some_and(|(_, it)| it.has_lost_data));
    finish_transfers(&mut cluster);
    let guest = cluster.take_over(cluster.gateway(2), block);
    for block in blocks {
        assert_eq!(cluster.read(guest, block), "tuesday");
    }
}

/// The drive reads the block again before a repair has replaced it.
#[test]
fn other_data_that_a_levelled_drive_fails_to_read_during_its_fill_does_not_show_later() {
    for are_others_damaged in [false, true] {
        let Scene { mut cluster, block, hider, others, .. } = Scene::new(Trick::SameStamp);
        if are_others_damaged {
            corrupt(&mut cluster, &others, block, |_| {});
        }
        cluster.fail_reads_of(hider, block);
        cluster.start(hider);
        cluster.run_for(cluster.lease() * 2);

        cluster.restore_reads(hider);
        cluster.scrub(hider);
        await_seat(&mut cluster, hider, block);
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
            crash(&mut cluster, node);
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
    let resyncs = cluster.intercept_all(Traffic::Resyncs);
    for (node, word) in [(source, "forged"), (other, "tuesday")] {
        assert!(cluster.forge(guest.gateway, node, cluster.forgery(block, word)).is_done());
    }
    let reconciliation = hold_transfers(&mut cluster);
    let layer = take_snapshot(&mut cluster, block, "daily");
    for node in [source, other] {
        crash(&mut cluster, node);
    }
    cluster.stop(behind, Ending::Kill);
    let fetches =
        [&[behind][..], &spares].map(|to| cluster.intercept(Traffic::ResyncData, &[source, other], to));
    cluster.lose(resyncs);
    cluster.start(behind);
    set_intent(&mut cluster, other, Intent::Drain);
    cluster.wait_until(|cluster| cluster.incoming_replica(block).is_some());
    cluster.wait_until(|cluster| fetches.iter().all(|&it| cluster.has_intercepted(it)));
    let later = cluster.intercept_all(Traffic::Resyncs);
    for node in [source, other] {
        cluster.corrupt_block_unnoticed(node, block);
        cluster.scrub(node);
    }

    cluster.release(reconciliation);
    cluster.comes_within(minutes(1), |cluster| cluster.state().is_reconciled(layer));
    fetches.into_iter().for_each(|it| cluster.release(it));
    cluster.run_for(MOMENT);
    cluster.release(later);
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

/// Forces a quorum whose log ends before a reconciliation, and perhaps before the levelling that it has relied on. Opens
/// the clone again.
fn give_up_reconciliation(gives_up_levelling: bool) -> Scene {
    let (mut cluster, guest, block) = monday(seven_nodes().without_spares());
    let replicas @ [hider, others @ ..] = cluster.replicas(block);
    cluster.write_to(&others, guest, block.plus(1), "sunday");
    assert!(cluster.forge(guest.gateway, hider, cluster.forgery(block, "forged")).is_done());
    let levelling = gives_up_levelling.then(|| cluster.intercept_all(Traffic::Resyncs));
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
    levelling.into_iter().for_each(|it| cluster.release(it));
    cluster.release(transfers);
    cluster.wait_until(|cluster| cluster.state().is_reconciled(layer));
    assert_eq!(cluster.read(reader, clone), "monday");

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
    cluster.accept_lost_entries(&cluster.nodes());
    cluster.run_for(minutes(1));
    let reader = cluster.open(reader.gateway, clone);
    Scene { cluster, block, layer, hider, others, clone, reader }
}

#[test]
fn a_forced_quorum_that_gives_up_a_reconciliation_and_not_its_levelling_changes_nothing() {
    let Scene { mut cluster, clone, reader, .. } = give_up_reconciliation(false);
    assert_eq!(cluster.read(reader, clone), "monday");
}

#[test]
fn a_hidden_block_stays_hidden_although_a_forced_quorum_gives_up_the_levelling() {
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

/// The second case has no good copy, and a drive that is too full ever to regain its seat. The read must then fail.
#[test]
fn a_read_of_a_damaged_block_waits_for_a_levelled_drive_only_while_that_is_away() {
    for is_damaged_and_full in [false, true] {
        let (mut cluster, guest, block) = monday(seven_nodes());
        let [away, others @ ..] = cluster.replicas(block);
        cluster.stop(away, Ending::Goodbye);
        for number in 1..=100 {
            cluster.write(guest, block.plus(number), "tuesday");
        }
        let layer = take_snapshot(&mut cluster, block, "daily");
        cluster.wait_until(|cluster| cluster.state().is_reconciled(layer));
        corrupt(&mut cluster, &others, block, |_| {});
        let read = cluster.begin_read(guest, block);
        assert!(cluster.stalls(read));

        if is_damaged_and_full {
            cluster.corrupt_block_unnoticed(away, block);
            cluster.launch_with_capacity(away, SMALL_BYTES);
            assert_eq!(cluster.finish(read), Err(IoError::Damaged));
        } else {
            cluster.start(away);
            assert_eq!(cluster.finish(read), Ok("monday"));
        }
    }
}

#[test]
fn the_only_snapshot_s_space_is_freed_while_a_replica_is_away() {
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

/// The drive's first fill leaves an old copy, which it may not show before it has compared that with a source.
#[test]
fn a_snapshot_is_reconciled_although_a_drive_with_an_old_copy_reaches_no_other_drive() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [first, _, full] = cluster.replicas(block);
    cluster.stop(full, Ending::Goodbye);
    cluster.wipe(full);
    for number in 1..=100 {
        cluster.write(guest, block.plus(number), "tuesday");
    }
    cluster.launch_with_capacity(full, SMALL_BYTES);
    cluster.run_for(cluster.lease());
    cluster.stop(full, Ending::Goodbye);
    cluster.launch_with_capacity(full, SMALL_BYTES);
    cluster.run_for(minutes(1));
    cluster.intercept_all(Traffic::Resyncs);
    cluster.forge(guest.gateway, first, cluster.forgery(block, "forged"));

    let layer = take_snapshot(&mut cluster, block, "daily");
    let is_reconciled = cluster.comes_within(minutes(1), |cluster| cluster.state().is_reconciled(layer));
    expect_failure("it waits", || assert!(is_reconciled, "it waits"));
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
/// Empties the node's caches, too quickly for it to lose its seats.
fn crash(cluster: &mut Cluster, node: HostId) {
    cluster.stop(node, Ending::Kill);
    cluster.start(node);
}

fn restart(cluster: &mut Cluster, node: HostId) {
    cluster.stop(node, Ending::Goodbye);
    cluster.start(node);
    cluster.wait_until(|cluster| cluster.member(node).state == MemberState::Up);
}

#[test]
fn a_levelled_drive_s_data_is_kept_if_a_forced_quorum_leaves_only_a_small_and_a_wiped_drive_beside_it() {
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
    cluster.start(away);
    cluster.wipe(small);
    cluster.launch_with_capacity(small, SMALL_BYTES);
    cluster.wait_until(|cluster| cluster.takes_requests(small));
    cluster.run_for(MOMENT);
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

    finish_transfers(&mut cluster);
    let guest = cluster.take_over(cluster.gateway(2), block);
    for block in blocks {
        assert_eq!(cluster.read(guest, block), "tuesday");
    }
}

/// Keeps the node from resyncing, so that it does not regain its seats.
fn hold_fill(cluster: &mut Cluster, node: HostId) -> Interception {
    cluster.intercept(Traffic::Resyncs, &[node], &cluster.nodes())
}

#[track_caller]
fn await_seat(cluster: &mut Cluster, node: HostId, block: Block) {
    cluster.wait_until(|cluster| {
        cluster.takes_requests(node) && cluster.standing(node, block) == Some(Standing::Verified)
    });
}
