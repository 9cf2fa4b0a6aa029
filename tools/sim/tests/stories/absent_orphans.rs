//! While a replica is absent, the reads of an unclean disk copy nothing, and still never change their mind about an
//! orphan write on that replica (levelling and unclean-disk rules).

use std::time::Duration;

use paddock_health::Code;
use paddock_known_issue::expect_failure;
use paddock_membership::{Command, Intent, MemberState, Standing};
use paddock_sim::story::{
    Block, Cluster, Ending, Guest, HostId, Interception, Pending, Sim, Thread, Traffic,
};
use paddock_types::{OBJECT_BLOCKS, OBJECT_BYTES, ObjectIndex};
use paddock_wire::{Refusal, ReplyBody, RequestBody, Target};

use crate::full_cluster::{SMALL_BYTES, fill};
use crate::layers::{finish_transfers, remove_snapshot, take_snapshot};
use crate::levelling::{await_levelling, is_levelled};
use crate::{MOMENT, begin_move, minutes, monday, orphan_tuesday, set_intent, seven_nodes};

fn write_blocks(cluster: &mut Cluster, guest: Guest, first: Block, blocks: u64) {
    let write = cluster.begin_long_write(guest, first, blocks, "tuesday");
    assert_eq!(cluster.finish(write), Ok(""));
    cluster.settle();
}

fn snapshot(cluster: &mut Cluster, block: Block) {
    cluster.command(Command::Snapshot { disk: block.disk, name: "daily".into() });
    cluster.wait_until(|cluster| cluster.state().snapshot_named("web-1@daily").is_some());
    cluster.settle();
}

/// As [`monday`], on three stores of 64 blocks.
fn small_cluster() -> (Cluster, Guest, Block) {
    let (mut cluster, guest, block) = monday(Sim::new());
    for node in cluster.nodes() {
        cluster.set_capacity(node, SMALL_BYTES);
        cluster.settle();
    }
    (cluster, guest, block)
}

/// Leaves an orphan write on one replica alone, stops that, and opens the disk elsewhere.
fn take_over_without(absent: HostId, cluster: &mut Cluster, old: Guest, block: Block) -> Guest {
    orphan_tuesday(cluster, old, block, &[absent]);
    cluster.stop(absent, Ending::Goodbye);
    cluster.take_over(cluster.gateway(2), block)
}

/// Starts a node once it has been levelled away, and holds up the fill that will undo its orphan write.
fn start_unfilled(cluster: &mut Cluster, node: HostId, block: Block) -> Interception {
    await_levelling(cluster, block);
    let fill = cluster.intercept(Traffic::Resyncs, &[node], &cluster.nodes_but(&[node]));
    cluster.start(node);
    cluster.run_for(minutes(2));
    fill
}

/// The same with the fill. No consistency check may do the fill's work.
fn start_unchecked(cluster: &mut Cluster, node: HostId, block: Block) -> Interception {
    let checks = cluster.intercept_all(Traffic::ConsistencyChecks);
    let fill = start_unfilled(cluster, node, block);
    cluster.release(fill);
    cluster.wait_until(|cluster| cluster.standing(node, block) == Some(Standing::Verified));
    checks
}

#[track_caller]
fn reads_from_every_quorum(cluster: &mut Cluster, guest: Guest, block: Block, word: &str) {
    for silent in cluster.replicas(block) {
        assert_eq!(cluster.read_from(&cluster.nodes_but(&[silent]), guest, block), word);
    }
}

#[test]
fn a_node_that_reboots_while_a_gateway_crashes_does_not_fetch_what_guests_only_read() {
    const BLOCKS: u64 = 64;
    let (mut cluster, guest, block) = monday(Sim::new());
    write_blocks(&mut cluster, guest, block, BLOCKS);
    let [.., rebooting] = cluster.replicas(block);
    cluster.stop(rebooting, Ending::Goodbye);
    cluster.stop(guest.gateway, Ending::Kill);
    let guest = cluster.take_over(cluster.gateway(2), block);
    for number in 0..BLOCKS {
        assert_eq!(cluster.read(guest, block.plus(number)), "tuesday");
    }
    cluster.start(rebooting);
    cluster.settle();

    let fetched = cluster.counters(rebooting).resync_received_bytes.total();
    assert!(fetched < BLOCKS * 4096 / 4, "it missed no write, and fetched {fetched}");
}

#[test]
fn the_repairs_after_a_gateway_s_crash_do_not_keep_a_levelling_from_being_reported() {
    const BLOCKS: u64 = 64;
    let (mut cluster, guest, block) = monday(Sim::new());
    write_blocks(&mut cluster, guest, block, BLOCKS);
    let [.., rebooting] = cluster.replicas(block);
    let levellings = cluster.intercept_all(Traffic::Resyncs);
    cluster.stop(rebooting, Ending::Goodbye);
    // Otherwise the repairs would end before the levelling opens.
    cluster.wait_until(|cluster| cluster.slot(block).moving.is_some());
    cluster.stop(guest.gateway, Ending::Kill);
    let guest = cluster.take_over(cluster.gateway(2), block);
    let read = cluster.begin_long_read(guest, block, BLOCKS);
    cluster.run_for(Duration::from_millis(20));
    assert!(cluster.has_intercepted(levellings) && !is_levelled(&cluster, block));
    cluster.release(levellings);
    assert_eq!(cluster.finish(read), Ok("tuesday"));
    cluster.start(rebooting);
    cluster.settle();

    let fetched = cluster.counters(rebooting).resync_received_bytes.total();
    assert!(fetched < BLOCKS * 4096 / 4, "it missed no write, and fetched {fetched}");
}

#[test]
fn a_node_that_is_silent_while_a_gateway_crashes_does_not_fetch_what_guests_only_read() {
    const BLOCKS: u64 = 64;
    let (mut cluster, guest, block) = monday(Sim::new());
    write_blocks(&mut cluster, guest, block, BLOCKS);
    let [.., silent] = cluster.replicas(block);
    cluster.stop(guest.gateway, Ending::Kill);
    let requests = cluster.intercept(Traffic::Io, &cluster.everyone(), &[silent]);
    let guest = cluster.take_over(cluster.gateway(2), block);
    for number in 0..BLOCKS {
        assert_eq!(cluster.read(guest, block.plus(number)), "tuesday");
    }
    cluster.lose(requests);
    cluster.settle();

    let fetched = cluster.counters(silent).resync_received_bytes.total();
    expect_failure("it missed no write", || {
        assert!(fetched < BLOCKS * 4096 / 4, "it missed no write, and fetched {fetched}")
    });
}

#[test]
fn reads_need_no_space_while_a_node_is_away_and_a_gateway_has_crashed() {
    const BLOCKS: u64 = 20;
    let (mut cluster, guest, block) = small_cluster();
    write_blocks(&mut cluster, guest, block, BLOCKS);
    snapshot(&mut cluster, block);
    fill(&mut cluster, guest, block.plus(BLOCKS));
    cluster.settle();
    cluster.stop(cluster.replicas(block)[2], Ending::Goodbye);
    cluster.stop(guest.gateway, Ending::Kill);

    let guest = cluster.take_over(cluster.gateway(2), block);
    let waits = (0..BLOCKS).any(|number| {
        let read = cluster.begin_read(guest, block.plus(number));
        cluster.stalls(read)
    });
    assert!(!waits, "a read waits for space");
}

#[test]
fn a_clone_takes_no_space_for_what_is_read_while_a_node_is_away_and_a_gateway_has_crashed() {
    let (mut cluster, guest, block) = monday(Sim::new());
    snapshot(&mut cluster, block);
    let clone = cluster.clone_disk(block, "daily", "web-2");
    cluster.open(guest.gateway, clone);
    let [present, _, absent] = cluster.replicas(clone);
    let objects = cluster.objects_on(present);
    cluster.stop(absent, Ending::Kill);
    cluster.stop(guest.gateway, Ending::Kill);
    cluster.wait_until(|cluster| !cluster.state().is_present(cluster.drive(absent)));

    let guest = cluster.take_over(cluster.gateway(2), clone);
    assert_eq!(cluster.read(guest, clone), "monday");
    assert_eq!(cluster.objects_on(present), objects);
}

#[test]
fn a_read_waits_for_a_levelling_that_is_under_way_and_copies_nothing() {
    let (mut cluster, old, block) = monday(Sim::new());
    let [.., absent] = cluster.replicas(block);
    let reports = cluster.intercept_all(Traffic::ResyncReports);
    let new = take_over_without(absent, &mut cluster, old, block);
    let writes = cluster.intercept_all(Traffic::Writes);
    let read = cluster.begin_read(new, block);
    cluster.run_for(MOMENT);

    cluster.release(reports);
    cluster.wait_until(|cluster| cluster.has_ended(read) || cluster.has_intercepted(writes));
    assert!(!cluster.has_intercepted(writes), "the read has restamped");
}

#[test]
fn neither_a_read_nor_a_resync_takes_an_orphan_write_from_a_drive_that_was_levelled_away() {
    let (mut cluster, old, block) = monday(Sim::new());
    let [.., lucky] = cluster.replicas(block);
    let new = take_over_without(lucky, &mut cluster, old, block);
    assert_eq!(cluster.read(new, block), "monday");

    cluster.intercept_all(Traffic::ConsistencyChecks);
    let fill = start_unfilled(&mut cluster, lucky, block);
    assert_eq!(cluster.copy_on(lucky, block), Some("tuesday"));
    assert_eq!(cluster.read(new, block), "monday");
    cluster.release(fill);
    reads_from_every_quorum(&mut cluster, new, block, "monday");
}

#[test]
fn an_orphan_write_is_undone_although_no_guest_has_the_disk_when_its_drive_returns() {
    let (mut cluster, old, block) = monday(Sim::new());
    let [first, _, lucky] = cluster.replicas(block);
    let new = take_over_without(lucky, &mut cluster, old, block);
    assert_eq!(cluster.read(new, block), "monday");
    cluster.close(new);

    let fill = start_unfilled(&mut cluster, lucky, block);
    assert!(cluster.health(first).slots.degraded > 0, "monday has only two copies");
    let wave = Command::BeginMaintenance {
        nodes: vec![cluster.id(first)],
        lasts: minutes(5),
        grace: None,
        renews: false,
    };
    assert!(cluster.state().dry_run_command(&wave).is_err(), "another node may stop");
    cluster.release(fill);
    cluster.wait_for_copy(lucky, block, "monday");
}

#[test]
fn an_orphan_write_of_a_later_gateway_is_ruled_out_anew() {
    let (mut cluster, old, block) = monday(Sim::new());
    let [first, second, lucky] = cluster.replicas(block);
    let new = take_over_without(lucky, &mut cluster, old, block.plus(1));
    start_unchecked(&mut cluster, lucky, block);
    cluster.intercept_all(Traffic::Resyncs);
    orphan_tuesday(&mut cluster, new, block, &[lucky]);

    let newest = cluster.take_over(first, block);
    assert_eq!(cluster.read_from(&[first, second], newest, block), "monday");
    assert_eq!(cluster.read_from(&[first, lucky], newest, block), "monday");
}

/// Seals "sunday", which the second replica misses for as long as the returned interception lasts.
fn seal_sunday_without_second(cluster: &mut Cluster, guest: Guest, block: Block) -> Interception {
    let [first, behind, lucky] = cluster.replicas(block);
    let lagging = cluster.intercept(Traffic::Resyncs, &[behind], &[first, lucky]);
    cluster.intercept(Traffic::Writes, &cluster.nodes(), &[behind]);
    cluster.write_to(&[first, lucky], guest, block, "sunday");
    cluster.command(Command::Snapshot { disk: block.disk, name: "daily".into() });
    cluster.wait_until(|cluster| cluster.state().snapshot_named("web-1@daily").is_some());
    lagging
}

#[test]
fn an_orphan_write_that_is_ruled_out_does_not_hide_a_sealed_block_that_another_replica_has_missed() {
    for is_damaged in [false, true] {
        let (mut cluster, old, block) = monday(Sim::new());
        let [first, behind, lucky] = cluster.replicas(block);
        let lagging = seal_sunday_without_second(&mut cluster, old, block);
        let new = take_over_without(lucky, &mut cluster, old, block);
        assert!(!cluster.comes_within(minutes(1), |cluster| is_levelled(cluster, block)));
        assert_eq!(cluster.copy_on(behind, block), Some("monday"));
        cluster.release(lagging);
        start_unchecked(&mut cluster, lucky, block);
        if is_damaged {
            cluster.intercept_all(Traffic::ResyncData);
            cluster.corrupt_block(first, block);
            cluster.run_for(minutes(1));
        }

        assert_eq!(cluster.read_from(&[behind, lucky], new, block), "sunday");
        assert_eq!(cluster.read(new, block), "sunday");
    }
}

#[test]
fn a_read_beneath_an_orphan_write_that_is_ruled_out_does_not_wait_for_a_hung_replica() {
    let (mut cluster, old, block) = monday(Sim::new());
    let [hung, _, lucky] = cluster.replicas(block);
    snapshot(&mut cluster, block);
    let new = take_over_without(lucky, &mut cluster, old, block);
    await_levelling(&mut cluster, block);
    cluster.pause(hung, &[Thread::Data]);
    cluster.start(lucky);

    let read = cluster.begin_read(new, block);
    assert!(
        cluster.comes_within(minutes(1), |cluster| cluster.has_ended(read)),
        "two replicas are not enough"
    );
    assert_eq!(cluster.finish(read), Ok("monday"));
}

#[test]
fn an_orphan_write_that_is_ruled_out_does_not_pass_for_a_flattening_s_copy() {
    let (mut cluster, guest, block) = monday(Sim::new());
    snapshot(&mut cluster, block);
    let clone = cluster.clone_disk(block, "daily", "web-2");
    let old = cluster.open(guest.gateway, clone);
    let [_, behind, lucky] = cluster.replicas(clone);
    take_over_without(lucky, &mut cluster, old, clone);
    start_unfilled(&mut cluster, lucky, clone);

    cluster.intercept_all(Traffic::Resyncs);
    cluster.intercept(Traffic::Writes, &cluster.nodes(), &[behind]);
    cluster.command(Command::Flatten { disk: clone.disk });
    let is_flat = |cluster: &Cluster| cluster.state().base(cluster.disk(clone).top).is_none();
    assert!(!cluster.comes_within(minutes(1), is_flat), "monday has one copy");
}

/// When a coalesce comes that merges an orphan write over one copy of a block.
#[derive(Clone, Copy, Debug, PartialEq)]
enum CoalesceEnds {
    BeforeTheLevelling,
    BeforeItsReports,
    AfterIt,
    /// After an older snapshot has been removed too, and then the replica that it has reached is wiped.
    AfterAnotherRemoval,
}

/// The coalesce destroys the copy of "sunday" that the drive with the orphan write had.
#[test]
fn an_orphan_write_does_not_pass_for_the_copy_of_a_coalesce() {
    use CoalesceEnds::{AfterAnotherRemoval, AfterIt, BeforeItsReports, BeforeTheLevelling};
    for end in [BeforeTheLevelling, BeforeItsReports, AfterIt, AfterAnotherRemoval] {
        let mut cluster = seven_nodes().without_spares().start();
        let block = cluster.create_disk_of("web-1", 16 * OBJECT_BYTES);
        take_snapshot(&mut cluster, block, "weekly");
        let old = cluster.open(cluster.gateway(1), block);
        cluster.write(old, block, "monday");
        let [first, behind, lucky] = cluster.replicas(block);
        let other = block_apart_from(&cluster, block, [behind, lucky]);
        snapshot(&mut cluster, block);
        cluster.write(old, block, "sunday");
        cluster.write(old, other, "sunday");
        cluster.settle();

        let lagging = cluster.intercept(Traffic::Resyncs, &[behind], &[first, lucky]);
        take_snapshot(&mut cluster, block, "hourly");
        remove_snapshot(&mut cluster, block, "daily");
        orphan_tuesday(&mut cluster, old, block, &[lucky]);
        let reports = cluster.intercept_all(Traffic::ResyncReports);
        cluster.stop(lucky, Ending::Goodbye);
        let guest = cluster.take_over(cluster.gateway(2), block);

        let order = match end {
            BeforeTheLevelling => [None, Some(lagging), Some(reports)],
            BeforeItsReports => [Some(lagging), None, Some(reports)],
            AfterIt | AfterAnotherRemoval => [Some(lagging), Some(reports), None],
        };
        if end == AfterAnotherRemoval {
            cluster.command(Command::RemoveSnapshot { disk: block.disk, name: "weekly".into() });
        }
        for step in order {
            match step {
                Some(interception) => cluster.release(interception),
                None => remove_snapshot(&mut cluster, block, "hourly"),
            }
            cluster.run_for(cluster.lease());
        }
        start_unchecked(&mut cluster, lucky, block);
        if end == AfterAnotherRemoval {
            cluster.wipe(first);
            cluster.start(first);
        }
        assert_eq!(cluster.read_from(&[behind, lucky], guest, block), "sunday", "{end:?}");
        cluster.settle();
    }
}

/// A block of the same disk of which these nodes have no copy.
fn block_apart_from(cluster: &Cluster, block: Block, nodes: [HostId; 2]) -> Block {
    let mut objects = (1..).map(|object| block.plus(object * u64::from(OBJECT_BLOCKS)));
    objects.find(|&other| cluster.replicas(other).iter().all(|it| !nodes.contains(it))).unwrap()
}

/// Leaves "tuesday" on the replica `lucky`, which is then levelled away, and a corrupt "wednesday" on `first`. Returns
/// the next gateway's guest, which can hear all three.
fn leave_two_orphans(
    cluster: &mut Cluster,
    old: Guest,
    block: Block,
    lagging: Option<Interception>,
) -> Guest {
    let [first, second, lucky] = cluster.replicas(block);
    let new = take_over_without(lucky, cluster, old, block);
    lagging.into_iter().for_each(|it| cluster.release(it));
    await_levelling(cluster, block);
    cluster.intercept_all(Traffic::ConsistencyChecks);
    cluster.intercept(Traffic::ResyncData, &[first], &[second]);
    let orphans = cluster.intercept(Traffic::Writes, &[new.gateway], &[second]);
    // Corruption in the very last commit may pass for a torn write.
    for block in [block, block.plus(3)] {
        cluster.begin_write(new, block, "wednesday");
        cluster.wait_for_copy(first, block, "wednesday");
    }
    cluster.stop(new.gateway, Ending::Kill);
    cluster.lose(orphans);
    cluster.stop(first, Ending::Goodbye);
    cluster.corrupt_block_unnoticed(first, block);
    cluster.start(first);
    cluster.start(lucky);
    cluster.run_for(minutes(1));

    cluster.take_over(cluster.gateway(3), block)
}

#[test]
fn undoing_an_orphan_write_does_not_restore_one_that_is_ruled_out() {
    let (mut cluster, old, block) = monday(Sim::new().gateways(3));
    cluster.settle();

    let guest = leave_two_orphans(&mut cluster, old, block, None);
    assert_eq!(cluster.read(guest, block), "monday");
}

#[test]
fn undoing_an_orphan_write_restores_a_sealed_block_that_another_orphan_has_hidden_too() {
    let (mut cluster, old, block) = monday(Sim::new().gateways(3));
    let lagging = seal_sunday_without_second(&mut cluster, old, block);

    let guest = leave_two_orphans(&mut cluster, old, block, Some(lagging));
    assert_eq!(cluster.read(guest, block), "sunday");
}

#[test]
fn undoing_an_orphan_write_restores_a_sealed_block_that_a_coalesce_frees_during_the_read() {
    let mut cluster = seven_nodes().without_spares().gateways(3).start();
    let block = cluster.create_disk_of("web-1", 16 * OBJECT_BYTES);
    let old = cluster.open(cluster.gateway(1), block);
    cluster.write(old, block, "monday");
    let [first, behind, lucky] = cluster.replicas(block);
    let other = block_apart_from(&cluster, block, [behind, lucky]);
    snapshot(&mut cluster, block);
    let lagging = cluster.intercept(Traffic::Resyncs, &[behind], &[first, lucky]);
    cluster.write_to(&[first, lucky], old, block, "sunday");
    cluster.write(old, other, "sunday");
    let nodes = cluster.nodes();
    let guest = leave_two_orphans(&mut cluster, old, block, Some(lagging));
    assert_eq!(cluster.read(guest, block.plus(1)), "");

    // The first read ends by asking `behind` again, for its data. That answer is held up.
    let versions = cluster.intercept(Traffic::Io, &nodes, &[guest.gateway]);
    let read = cluster.begin_read(guest, block);
    cluster.run_for(MOMENT / 10);
    let request = cluster.intercept(Traffic::Io, &[guest.gateway], &[behind]);
    cluster.release(versions);
    cluster.run_for(MOMENT / 10);
    let answers = cluster.intercept(Traffic::Io, &[behind], &[guest.gateway]);
    cluster.release(request);
    cluster.run_for(MOMENT / 10);
    let late = cluster.intercept(Traffic::Io, &[guest.gateway], &[lucky]);
    remove_snapshot(&mut cluster, block, "daily");
    cluster.wait_until(|cluster| !cluster.is_coalescing(block));
    cluster.run_for(MOMENT / 10);
    cluster.release(answers);
    cluster.run_for(MOMENT);
    cluster.release(late);

    assert_eq!(cluster.finish(read), Ok("sunday"));
}

#[test]
fn an_orphan_write_stays_ruled_out_when_its_drive_returns_unproven_beside_a_wiped_one() {
    let (mut cluster, old, block) = monday(seven_nodes().without_spares());
    let [_, replaced, lucky] = cluster.replicas(block);
    orphan_tuesday(&mut cluster, old, block, &[lucky]);
    cluster.stop(lucky, Ending::PowerLoss);
    cluster.wait_until(|cluster| !cluster.state().is_present(cluster.drive(lucky)));
    let new = cluster.take_over(cluster.gateway(2), block);
    assert_eq!(cluster.read(new, block), "monday");

    cluster.wipe(replaced);
    cluster.start(lucky);
    cluster.start(replaced);
    assert_eq!(cluster.read(new, block), "monday");
}

#[test]
fn an_orphan_write_that_is_ruled_out_does_not_show_after_a_roll_back_or_in_a_later_snapshot() {
    let (mut cluster, old, block) = monday(Sim::new());
    let [.., lucky] = cluster.replicas(block);
    snapshot(&mut cluster, block);
    let new = take_over_without(lucky, &mut cluster, old, block);
    assert_eq!(cluster.read(new, block), "monday");
    cluster.close(new);
    cluster.wait_until(|cluster| cluster.disk(block).ownership.owner().is_none());
    cluster.command(Command::RollBack { disk: block.disk, snapshot: "daily".into() });
    cluster
        .wait_until(|cluster| cluster.disk(block).history.sealed.len() > 1 || !cluster.disk(block).unclean);
    remove_snapshot(&mut cluster, block, "daily");
    take_snapshot(&mut cluster, block, "weekly");

    cluster.start(lucky);
    let clone = cluster.clone_disk(block, "weekly", "web-2");
    for block in [block, clone] {
        let guest = cluster.open(new.gateway, block);
        reads_from_every_quorum(&mut cluster, guest, block, "monday");
    }
    finish_transfers(&mut cluster);
    assert_eq!(cluster.copy_on(lucky, block), Some("monday"));
}

#[test]
fn an_orphan_write_that_is_ruled_out_does_not_show_in_a_clone_that_is_flattened_and_migrates() {
    let (mut cluster, guest, block) = monday(seven_nodes().without_spares());
    snapshot(&mut cluster, block);
    let clone = cluster.clone_disk(block, "daily", "web-2");
    let old = cluster.open(guest.gateway, clone);
    let [.., lucky] = cluster.replicas(clone);
    let source = take_over_without(lucky, &mut cluster, old, clone);
    let checks = start_unchecked(&mut cluster, lucky, clone);
    reads_from_every_quorum(&mut cluster, source, clone, "monday");
    cluster.command(Command::Flatten { disk: clone.disk });
    cluster.wait_until(|cluster| cluster.state().base(cluster.disk(clone).top).is_none());
    reads_from_every_quorum(&mut cluster, source, clone, "monday");

    let host = cluster.nodes_but(&cluster.replicas(clone))[0];
    cluster.command(Command::Migrate { disk: clone.disk, to: Some(cluster.gateway_id(host)) });
    cluster.wait_until(|cluster| cluster.disk(clone).ownership.migration().is_some());
    let moved = cluster.open(host, clone);
    cluster.close(source);
    reads_from_every_quorum(&mut cluster, moved, clone, "monday");
    cluster.write(moved, clone.plus(1), "sunday");
    reads_from_every_quorum(&mut cluster, moved, clone, "monday");

    cluster.release(checks);
    cluster.wait_for_copy(lucky, clone, "monday");
}

/// Which drives go back in a blackout, after "tuesday" was acknowledged by the first replica and the absent one.
#[derive(Clone, Copy, Debug, PartialEq)]
enum OldDrives {
    /// Both go back to before the write.
    Both,
    /// The second goes back only to before the levelling that brought it the write.
    FirstAndLevelling,
    /// The same, and the first is wiped.
    WipedAndLevelling,
    /// The second is intact.
    First,
}

#[test]
fn a_write_that_only_the_absent_drive_still_has_is_not_ruled_out() {
    for old_drives in
        [OldDrives::Both, OldDrives::FirstAndLevelling, OldDrives::WipedAndLevelling, OldDrives::First]
    {
        let sim =
            seven_nodes().without_spares().tune(|it| it.consensus.balancer.watermark_interval = minutes(10));
        let (mut cluster, old, block) = monday(sim);
        let [first, second, absent] = cluster.replicas(block);
        cluster.run_for(cluster.lease() * 2);
        let [first_backup, mut second_backup] = [first, second].map(|node| cluster.back_up(node));
        let resyncs = cluster.intercept_all(Traffic::Resyncs);
        cluster.write_to(&[first, absent], old, block, "tuesday");
        cluster.stop(old.gateway, Ending::Kill);
        cluster.stop(absent, Ending::Goodbye);
        cluster.run_for(MOMENT);
        if old_drives != OldDrives::Both {
            second_backup = cluster.back_up(second);
        }
        cluster.release(resyncs);
        let new = cluster.take_over(cluster.gateway(2), block);
        await_levelling(&mut cluster, block);
        cluster.run_for(MOMENT);
        if old_drives == OldDrives::First {
            second_backup = cluster.back_up(second);
        }

        // The voters forget the watermarks that they have only heard.
        cluster.stop(new.gateway, Ending::PowerLoss);
        cluster.stop_all(&cluster.nodes_but(&[absent]), Ending::PowerLoss);
        for (node, backup) in [(first, first_backup), (second, second_backup)] {
            cluster.restore(node, cluster.back_up(node).with_store_of(backup));
        }
        if old_drives == OldDrives::WipedAndLevelling {
            cluster.wipe(first);
        }
        for host in cluster.nodes().into_iter().chain([new.gateway]) {
            cluster.lose_what_was_heard(host);
            cluster.launch(host);
        }
        cluster.wait_until(|cluster| cluster.nodes().into_iter().all(|node| cluster.takes_requests(node)));
        if cluster.state().is_lost(cluster.slot_id(block)) {
            cluster.accept_loss();
        }

        let newest = cluster.take_over(new.gateway, block);
        assert_eq!(cluster.read(newest, block), "tuesday", "{old_drives:?}");
        cluster.settle();
    }
}

#[test]
fn one_dead_drive_beside_an_unverified_and_a_vacant_seat_cuts_no_guest_off() {
    let sim =
        seven_nodes().without_spares().tune(|it| it.consensus.balancer.watermark_interval = minutes(10));
    let (mut cluster, old, block) = monday(sim);
    let [dead, unverified, absent] = cluster.replicas(block);
    let guest = take_over_without(absent, &mut cluster, old, block);
    assert_eq!(cluster.read(guest, block), "monday");
    await_levelling(&mut cluster, block);

    cluster.stop_all(&[dead, unverified], Ending::PowerLoss);
    cluster.wipe(dead);
    for node in [dead, unverified, absent] {
        cluster.launch(node);
    }
    assert_eq!(cluster.read(guest, block), "monday");
    cluster.settle();
    assert_eq!(cluster.copy_on(absent, block), Some("monday"), "the orphan write is left");
}

/// The second drive goes back too, but only to just after the write.
#[test]
fn an_accepted_loss_beside_a_vacant_seat_keeps_a_write_that_the_old_drive_still_has() {
    let sim =
        seven_nodes().without_spares().tune(|it| it.consensus.balancer.watermark_interval = minutes(10));
    let (mut cluster, old, block) = monday(sim);
    let [unverified, old_drive, absent] = cluster.replicas(block);
    let guest = take_over_without(absent, &mut cluster, old, block);
    await_levelling(&mut cluster, block);
    cluster.run_for(MOMENT);
    let before_the_write = cluster.back_up(unverified);
    cluster.write(guest, block, "wednesday");
    cluster.stop_all(&[unverified, old_drive, guest.gateway], Ending::PowerLoss);
    cluster.restore(unverified, before_the_write);
    let after_the_write = cluster.back_up(old_drive);
    let resyncs = cluster.intercept_all(Traffic::Resyncs);
    [unverified, old_drive].into_iter().for_each(|node| cluster.launch(node));
    cluster.run_for(cluster.lease() * 2);
    cluster.stop(old_drive, Ending::PowerLoss);
    cluster.lose(resyncs);
    cluster.restore(old_drive, cluster.back_up(old_drive).with_store_of(after_the_write));
    for host in [old_drive, absent, guest.gateway] {
        cluster.launch(host);
        cluster.run_for(cluster.lease());
    }
    assert_eq!(cluster.standing(unverified, block), Some(Standing::Unverified));
    assert!(cluster.state().has_lost_data(cluster.slot_id(block)));
    assert_eq!(cluster.copy_on(old_drive, block), Some("wednesday"));

    let fill = cluster.intercept(Traffic::Resyncs, &[old_drive], &[unverified, absent]);
    cluster.accept_loss();
    let guest = cluster.take_over(guest.gateway, block);
    let read = cluster.begin_read(guest, block);
    cluster.run_for(cluster.lease());
    cluster.lose(fill);

    assert_eq!(cluster.finish(read), Ok("wednesday"));
    cluster.settle();
}

/// The log keeps the levelling, but no drive counts as proven any more.
#[test]
fn a_forced_quorum_does_not_hide_drives_that_have_gone_back_to_before_a_levelling() {
    let sim =
        seven_nodes().without_spares().tune(|it| it.consensus.balancer.watermark_interval = minutes(10));
    let (mut cluster, old, block) = monday(sim);
    let [first, second, absent] = cluster.replicas(block);
    cluster.run_for(cluster.lease() * 2);
    let backups = [first, second].map(|node| (node, cluster.back_up(node)));
    cluster.write(old, block, "tuesday");
    cluster.wait_for_copy(absent, block, "tuesday");
    cluster.stop(old.gateway, Ending::Kill);
    cluster.stop(absent, Ending::Goodbye);
    let new = cluster.take_over(cluster.gateway(2), block);
    await_levelling(&mut cluster, block);
    cluster.run_for(MOMENT);

    let survivor = cluster.voters().into_iter().find(|it| !cluster.replicas(block).contains(it)).unwrap();
    cluster.stop(new.gateway, Ending::PowerLoss);
    cluster.stop_all(&cluster.nodes_but(&[absent]), Ending::PowerLoss);
    for (node, backup) in backups {
        cluster.restore(node, cluster.back_up(node).with_store_of(backup));
    }
    for node in cluster.nodes_but(&[survivor]) {
        cluster.lose_log(node);
    }
    for host in cluster.nodes().into_iter().chain([new.gateway]) {
        cluster.lose_what_was_heard(host);
        cluster.launch(host);
    }
    cluster.run_for(minutes(1));
    cluster.force_quorum_back_to(survivor);
    cluster.wait_until(|cluster| cluster.nodes().into_iter().all(|node| cluster.takes_requests(node)));
    if cluster.state().is_lost(cluster.slot_id(block)) {
        cluster.accept_loss();
    }

    let newest = cluster.take_over(new.gateway, block);
    assert_eq!(cluster.read(newest, block), "tuesday");
    cluster.settle();
}

/// One replica loses power, and the other two just as the levelling is committed.
#[test]
fn a_levelling_that_opens_during_a_blackout_does_not_make_the_slot_need_an_operator() {
    let (mut cluster, old, block) = monday(Sim::new().nodes(9));
    let replicas @ [first, second, third] = cluster.replicas(block);
    cluster.stop(old.gateway, Ending::Kill);
    let guest = cluster.take_over(cluster.gateway(2), block);
    cluster.stop(third, Ending::PowerLoss);
    cluster.wait_until(|cluster| cluster.slot(block).moving.is_some());
    cluster.stop_all(&[first, second], Ending::PowerLoss);
    cluster.run_for(cluster.lease() * 2);

    for node in replicas {
        cluster.start(node);
    }
    assert!(!cluster.state().is_lost(cluster.slot_id(block)), "the slot is lost");
    assert_eq!(cluster.read(guest, block), "monday");
}

#[test]
fn a_levelling_outlasts_a_blackout_that_follows_it_at_once() {
    let (mut cluster, old, block) = monday(seven_nodes().without_spares());
    let [first, second, lucky] = cluster.replicas(block);
    let new = take_over_without(lucky, &mut cluster, old, block);
    assert_eq!(cluster.read(new, block), "monday");

    cluster.stop_all(&cluster.nodes_but(&[lucky]), Ending::PowerLoss);
    for node in cluster.nodes() {
        cluster.launch(node);
    }
    for other in [first, second] {
        cluster.wait_until(|cluster| cluster.member(other).state == MemberState::Up);
        assert_eq!(cluster.read(new, block), "monday");
    }
    cluster.settle();
    assert_eq!(cluster.copy_on(lucky, block), Some("monday"));
}

#[test]
fn a_replica_that_cannot_record_a_vacancy_answers_no_consistency_check() {
    let (mut cluster, guest, block) = monday(seven_nodes().without_spares());
    let [full, _, absent] = cluster.replicas(block);
    let reports = cluster.intercept_all(Traffic::ResyncReports);
    cluster.stop(absent, Ending::Goodbye);
    cluster.run_for(cluster.lease());
    cluster.hang_drive(full);
    cluster.release(reports);
    await_levelling(&mut cluster, block);
    cluster.run_for(MOMENT);
    let token = paddock_wire::FencingToken { disk: block.disk, generation: cluster.disk(block).generation };
    let check = RequestBody::ObjectDigests {
        target: Target::Disk(token),
        slot: cluster.slot_id(block),
        from: ObjectIndex(0),
    };
    assert_eq!(cluster.ask_as(guest.gateway, full, check.clone()), ReplyBody::Refused(Refusal::NotReady));

    cluster.resume(full);
    cluster.run_for(cluster.lease());
    assert!(!matches!(cluster.ask_as(guest.gateway, full, check), ReplyBody::Refused(_)));
}

#[test]
fn a_fill_takes_no_orphan_write_from_a_drive_that_was_levelled_away() {
    let (mut cluster, old, block) = monday(seven_nodes().without_spares());
    let [wiped, drained, lucky] = cluster.replicas(block);
    let new = take_over_without(lucky, &mut cluster, old, block);
    assert_eq!(cluster.read(new, block), "monday");
    start_unchecked(&mut cluster, lucky, block);

    cluster.wipe(wiped);
    cluster.start(wiped);
    cluster.wait_until(|cluster| cluster.standing(wiped, block) == Some(Standing::Verified));
    set_intent(&mut cluster, drained, Intent::Drain);
    cluster.wait_until(|cluster| !cluster.replicas(block).contains(&drained));
    for replica in cluster.replicas(block) {
        assert_eq!(cluster.copy_on(replica, block), Some("monday"));
    }
}

/// Damages the block on these replicas, and drains the one that was levelled away and is back.
fn drain_returned_replica_beside_damage(damaged: usize) -> (Cluster, Block, HostId, Interception) {
    let (mut cluster, old, block) = monday(seven_nodes().without_spares());
    let replicas @ [first, second, absent] = cluster.replicas(block);
    take_over_without(absent, &mut cluster, old, block.plus(1));
    start_unchecked(&mut cluster, absent, block);
    let repairs = cluster.intercept(Traffic::ResyncData, &[absent], &[first, second]);
    for &node in &replicas[..damaged] {
        cluster.stop(node, Ending::Goodbye);
        cluster.corrupt_block_unnoticed(node, block);
        cluster.start(node);
        cluster.run_for(cluster.lease());
    }
    set_intent(&mut cluster, absent, Intent::Drain);
    (cluster, block, absent, repairs)
}

#[test]
fn a_move_does_not_delete_a_returned_replica_s_copy_while_that_is_the_only_good_one() {
    let (mut cluster, block, absent, repairs) = drain_returned_replica_beside_damage(2);
    cluster.run_for(minutes(1));
    cluster.release(repairs);
    cluster.wait_until(|cluster| !cluster.replicas(block).contains(&absent));

    for replica in cluster.replicas(block) {
        // Nothing need have read the damaged copies yet.
        cluster.scrub(replica);
        cluster.wait_for_copy(replica, block, "monday");
    }
}

#[test]
fn a_gateway_that_never_ends_its_check_does_not_hold_up_the_drain_of_a_node_with_a_lost_block() {
    let (mut cluster, block, absent, _) = drain_returned_replica_beside_damage(3);
    let patience = 2 * cluster.state().settings().grace;

    let has_moved = cluster.comes_within(patience, |cluster| !cluster.replicas(block).contains(&absent));
    assert!(has_moved, "the drain waits");
}

#[test]
fn a_drive_that_returns_during_a_coalesce_loses_no_block_to_its_orphan_write() {
    let (mut cluster, old, block) = monday(Sim::new());
    let [.., lucky] = cluster.replicas(block);
    snapshot(&mut cluster, block);
    cluster.write(old, block, "sunday");
    cluster.settle();
    take_snapshot(&mut cluster, block, "hourly");
    remove_snapshot(&mut cluster, block, "daily");
    let guest = take_over_without(lucky, &mut cluster, old, block);
    let fill = start_unfilled(&mut cluster, lucky, block);

    remove_snapshot(&mut cluster, block, "hourly");
    cluster.wait_until(|cluster| !cluster.is_coalescing(block));
    cluster.release(fill);
    cluster.wait_for_copy(lucky, block, "sunday");
    reads_from_every_quorum(&mut cluster, guest, block, "sunday");
}

#[test]
fn the_copy_of_a_drive_that_was_levelled_away_is_kept_when_the_loss_of_both_others_is_accepted() {
    let (mut cluster, old, block) = monday(seven_nodes().without_spares());
    let [first, second, last] = cluster.replicas(block);
    let new = take_over_without(last, &mut cluster, old, block.plus(1));
    let fill = start_unfilled(&mut cluster, last, block);
    cluster.close(new);
    for node in [first, second] {
        cluster.wipe(node);
    }
    for node in [first, second] {
        cluster.start(node);
    }

    cluster.accept_loss();
    cluster.release(fill);
    cluster.wait_for_copy(first, block, "monday");
}

/// A disk whose replica `lucky` is away with an orphan write, and whose levelling waits for `reports`.
struct BeforeVacancy {
    cluster: Cluster,
    guest: Guest,
    block: Block,
    reports: Interception,
    /// A voter that hears of no more entries, because of `events`.
    stale: HostId,
    events: Interception,
}

impl BeforeVacancy {
    fn new() -> Self {
        let (mut cluster, old, block) = monday(seven_nodes().without_spares());
        let replicas @ [.., lucky] = cluster.replicas(block);
        cluster.intercept_all(Traffic::ConsistencyChecks);
        let reports = cluster.intercept_all(Traffic::ResyncReports);
        let guest = take_over_without(lucky, &mut cluster, old, block);
        cluster.run_for(minutes(1));
        let is_follower = |node: &HostId| !replicas.contains(node) && Some(*node) != cluster.leader();
        let stale = cluster.voters().into_iter().find(is_follower).unwrap();
        let events = cluster.intercept(Traffic::Events, &cluster.everyone(), &[stale]);
        Self { cluster, guest, block, reports, stale, events }
    }

    fn vacate(&mut self) {
        self.cluster.release(self.reports);
        await_levelling(&mut self.cluster, self.block);
        self.cluster.run_for(MOMENT);
    }

    /// Forces a quorum whose log ends before the seat became vacant, and begins a read of the block.
    fn give_up_vacancy_and_read(self) -> (Cluster, Pending) {
        let Self { mut cluster, guest, block, stale, events, .. } = self;
        cluster.stop_all(&cluster.everyone(), Ending::PowerLoss);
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
        let newest = cluster.open(guest.gateway, block);
        let read = cluster.begin_read(newest, block);
        (cluster, read)
    }
}

#[test]
fn an_orphan_write_stays_ruled_out_although_a_forced_quorum_gives_up_the_levelling() {
    let mut story = BeforeVacancy::new();
    story.vacate();
    assert_eq!(story.cluster.read(story.guest, story.block), "monday");

    story.cluster.write(story.guest, story.block.plus(1), "sunday");

    let BeforeVacancy { guest, block, stale, .. } = story;
    let (mut cluster, read) = story.give_up_vacancy_and_read();
    assert!(cluster.stalls(read), "nothing is left that rules tuesday out");
    assert!(cluster.health(stale).exceptions.iter().any(|it| it.code == Code::DataLost));

    // The orphan write may show now, but not to a client from before, and no acknowledged write is gone.
    cluster.accept_loss();
    assert!(cluster.finish(read).is_err());
    let guest = cluster.take_over(guest.gateway, block);
    let first = cluster.read(guest, block);
    assert!(["monday", "tuesday"].contains(&first));
    cluster.settle();
    for silent in cluster.replicas(block) {
        let quorum = cluster.nodes_but(&[silent]);
        assert_eq!(cluster.read_from(&quorum, guest, block), first);
        assert_eq!(cluster.read_from(&quorum, guest, block.plus(1)), "sunday");
    }
}

#[test]
fn an_orphan_write_stays_ruled_out_although_a_forced_quorum_gives_up_the_handover_of_its_seat() {
    let (mut cluster, old, block) = monday(seven_nodes().without_spares());
    let replicas @ [lucky, ..] = cluster.replicas(block);
    cluster.intercept_all(Traffic::ConsistencyChecks);
    let resyncs = cluster.intercept(Traffic::Resyncs, &cluster.nodes_but(&[lucky]), &[lucky]);
    let moving = begin_move(&mut cluster, block);
    moving.await_fill(&mut cluster);
    orphan_tuesday(&mut cluster, old, block, &[lucky]);
    let guest = cluster.take_over(cluster.gateway(2), block);
    cluster.run_for(MOMENT);
    let is_bystander = |node: &HostId| {
        !replicas.contains(node) && ![cluster.leader(), Some(moving.incoming_replica)].contains(&Some(*node))
    };
    let stale = cluster.voters().into_iter().find(is_bystander).unwrap_or(lucky);
    let events = cluster.intercept(Traffic::Events, &cluster.everyone(), &[stale, lucky]);
    moving.hand_over(&mut cluster, block);
    assert_eq!(cluster.read(guest, block), "monday");
    assert_eq!(cluster.copy_on(lucky, block), Some("tuesday"));
    cluster.lose(resyncs);

    let story = BeforeVacancy { cluster, guest, block, reports: moving.handover, stale, events };
    let (mut cluster, read) = story.give_up_vacancy_and_read();
    assert!(cluster.stalls(read), "the read returns {:?}", cluster.finish(read));
    cluster.accept_loss();
    assert!(cluster.finish(read).is_err());
}

#[test]
fn a_forced_quorum_may_give_up_a_levelling_on_which_no_read_has_relied() {
    let mut story = BeforeVacancy::new();
    story.vacate();

    let (mut cluster, read) = story.give_up_vacancy_and_read();
    assert_eq!(cluster.finish(read), Ok("tuesday"));
}

#[test]
fn a_replica_that_has_not_heard_of_a_vacancy_answers_no_read_that_relies_on_it() {
    let mut story = BeforeVacancy::new();
    let BeforeVacancy { ref mut cluster, guest, block, .. } = story;
    let [first, second, _] = cluster.replicas(block);
    let unaware = if cluster.leader() == Some(first) { second } else { first };
    let events = cluster.intercept(Traffic::Events, &cluster.everyone(), &[unaware]);
    story.vacate();

    let cluster = &mut story.cluster;
    let read = cluster.begin_read(guest, block);
    cluster.run_for(MOMENT);
    assert!(!cluster.has_ended(read), "one of the two stores has not recorded the vacancy");
    cluster.release(events);
    assert_eq!(cluster.finish(read), Ok("monday"));
}
