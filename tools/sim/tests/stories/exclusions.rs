//! While a replica is absent, the reads of an unclean disk copy nothing, and still never change their mind about an
//! orphan write on that replica (unclean-disk rule).

use paddock_health::{Code, reason_not_to_stop};
use paddock_known_issue::expect_failure;
use paddock_membership::{Command, Event, History, Intent, MemberState};
use paddock_sim::story::{
    Block, Cluster, Ending, Guest, HostId, Interception, Pending, Sim, Thread, Traffic,
};
use paddock_types::{BlockRange, OBJECT_BLOCKS, OBJECT_BYTES, ObjectIndex};
use paddock_wire::{FencingToken, Refusal, ReplyBody, RequestBody};

use crate::full_cluster::{SMALL_BYTES, fill};
use crate::layers::{finish_transfers, remove_snapshot, take_snapshot};
use crate::{MOMENT, minutes, monday, orphan_tuesday, set_intent, seven_nodes};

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

fn is_excluded(cluster: &Cluster, block: Block) -> bool {
    cluster.disk(block).history.exclusion.is_some()
}

/// Starts an excluded replica, and holds up the check that would end its exclusion.
fn start_unchecked(cluster: &mut Cluster, excluded: HostId, block: Block) -> Interception {
    cluster.wait_until(|cluster| is_excluded(cluster, block));
    let checks = cluster.intercept_all(Traffic::ConsistencyChecks);
    cluster.start(excluded);
    cluster.run_for(minutes(2));
    checks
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
    cluster.wait_until(|cluster| !cluster.state().is_present(cluster.id(absent)));

    let guest = cluster.take_over(cluster.gateway(2), clone);
    assert_eq!(cluster.read(guest, clone), "monday");
    assert_eq!(cluster.objects_on(present), objects);
}

#[test]
fn a_read_that_an_exclusion_overtakes_copies_nothing() {
    let (mut cluster, old, block) = monday(Sim::new());
    let [first, _, absent] = cluster.replicas(block);
    let checks = cluster.intercept_all(Traffic::ConsistencyChecks);
    let new = take_over_without(absent, &mut cluster, old, block);
    cluster.wait_until(|cluster| cluster.has_intercepted(checks));
    let proposals = cluster.intercept(Traffic::Events, &[new.gateway], &cluster.everyone());
    cluster.release(checks);
    cluster.run_for(MOMENT);
    let slow_read = cluster.intercept(Traffic::Io, &[new.gateway], &[first]);
    let read = cluster.begin_read(new, block);
    cluster.wait_until(|cluster| cluster.has_intercepted(slow_read));
    let writes = cluster.intercept_all(Traffic::Writes);

    cluster.release(proposals);
    cluster.wait_until(|cluster| is_excluded(cluster, block));
    cluster.run_for(MOMENT);
    cluster.release(slow_read);
    cluster.wait_until(|cluster| cluster.has_ended(read) || cluster.has_intercepted(writes));
    assert!(!cluster.has_intercepted(writes), "the read has restamped");
}

#[test]
fn neither_a_read_nor_a_resync_takes_an_orphan_write_from_an_excluded_replica() {
    let (mut cluster, old, block) = monday(Sim::new());
    let [first, second, lucky] = cluster.replicas(block);
    let new = take_over_without(lucky, &mut cluster, old, block);
    assert_eq!(cluster.read(new, block), "monday");

    start_unchecked(&mut cluster, lucky, block);
    assert_eq!(cluster.copy_on(lucky, block), Some("tuesday"));
    assert_eq!(cluster.read(new, block), "monday");
    assert_eq!(cluster.read_from(&[first, second], new, block), "monday");
    assert_eq!(cluster.read_from(&[first, lucky], new, block), "monday");
}

#[test]
fn an_excluded_orphan_write_is_outranked_although_no_guest_has_the_disk_when_its_replica_returns() {
    let (mut cluster, old, block) = monday(Sim::new());
    let [first, _, lucky] = cluster.replicas(block);
    let new = take_over_without(lucky, &mut cluster, old, block);
    assert_eq!(cluster.read(new, block), "monday");
    cluster.close(new);

    let checks = start_unchecked(&mut cluster, lucky, block);
    assert!(cluster.health(first).slots.degraded > 0, "monday has only two copies");
    cluster.release(checks);
    cluster.wait_until(|cluster| cluster.is_clean(block));
    cluster.wait_for_copy(lucky, block, "monday");
}

#[test]
fn a_write_that_an_excluded_replica_acknowledged_is_on_both_others() {
    let (mut cluster, old, block) = monday(Sim::new());
    let [first, behind, absent] = cluster.replicas(block);
    cluster.intercept_all(Traffic::Resyncs);
    cluster.write_to(&[first, absent], old, block, "tuesday");
    cluster.stop(old.gateway, Ending::Kill);
    cluster.stop(absent, Ending::Goodbye);

    cluster.take_over(cluster.gateway(2), block);
    cluster.wait_until(|cluster| is_excluded(cluster, block));
    assert_eq!(cluster.copy_on(behind, block), Some("tuesday"));
}

#[test]
fn a_write_under_way_does_not_hide_from_the_check_that_a_replica_is_behind() {
    let (mut cluster, old, block) = monday(Sim::new());
    let [first, behind, absent] = cluster.replicas(block);
    cluster.intercept_all(Traffic::Resyncs);
    cluster.write_to(&[first, absent], old, block, "tuesday");
    cluster.stop(old.gateway, Ending::Kill);
    cluster.stop(absent, Ending::Goodbye);
    let checks = cluster.intercept_all(Traffic::ConsistencyChecks);
    let new = cluster.take_over(cluster.gateway(2), block);
    cluster.intercept(Traffic::Writes, &[new.gateway], &[behind]);
    cluster.begin_write(new, block, "wednesday");
    cluster.wait_for_copy(first, block, "wednesday");

    cluster.release(checks);
    let is_excluded = cluster.comes_within(minutes(1), |cluster| is_excluded(cluster, block));
    assert!(!is_excluded, "a read of the other two replicas would return monday");
}

#[test]
fn a_replica_that_has_been_back_since_the_check_is_not_excluded() {
    let (mut cluster, old, block) = monday(seven_nodes());
    let [.., lucky] = cluster.replicas(block);
    let checks = cluster.intercept_all(Traffic::ConsistencyChecks);
    let new = take_over_without(lucky, &mut cluster, old, block);
    cluster.wait_until(|cluster| cluster.has_intercepted(checks));
    let proposals = cluster.intercept(Traffic::Events, &[new.gateway], &cluster.everyone());
    cluster.release(checks);
    cluster.run_for(MOMENT);
    cluster.intercept_all(Traffic::ConsistencyChecks);
    cluster.start(lucky);
    cluster.stop(lucky, Ending::Goodbye);

    cluster.release(proposals);
    assert!(!cluster.comes_within(minutes(1), |cluster| is_excluded(cluster, block)));
}

#[test]
fn an_exclusion_does_not_cover_the_orphan_writes_of_a_later_gateway() {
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

#[test]
fn an_excluded_orphan_write_does_not_hide_a_sealed_block_that_another_replica_has_missed() {
    let (mut cluster, old, block) = monday(Sim::new());
    let [first, behind, lucky] = cluster.replicas(block);
    let lagging = cluster.intercept(Traffic::Resyncs, &[behind], &[first, lucky]);
    cluster.intercept(Traffic::Writes, &cluster.nodes(), &[behind]);
    cluster.write_to(&[first, lucky], old, block, "sunday");
    cluster.command(Command::Snapshot { disk: block.disk, name: "daily".into() });
    cluster.wait_until(|cluster| cluster.state().snapshot_named("web-1@daily").is_some());
    let new = take_over_without(lucky, &mut cluster, old, block);
    start_unchecked(&mut cluster, lucky, block);
    assert_eq!(cluster.copy_on(behind, block), Some("monday"));

    let late = cluster.intercept(Traffic::Io, &[new.gateway], &[first]);
    let read = cluster.begin_read(new, block);
    assert!(cluster.stalls(read));
    cluster.release(late);
    cluster.release(lagging);
    assert_eq!(cluster.finish(read), Ok("sunday"));
}

#[test]
fn a_read_beneath_an_excluded_orphan_write_does_not_wait_for_a_hung_replica() {
    let (mut cluster, old, block) = monday(Sim::new());
    let [hung, _, lucky] = cluster.replicas(block);
    snapshot(&mut cluster, block);
    let new = take_over_without(lucky, &mut cluster, old, block);
    cluster.wait_until(|cluster| is_excluded(cluster, block));
    cluster.pause(hung, &[Thread::Data]);
    cluster.start(lucky);

    let read = cluster.begin_read(new, block);
    let has_ended = cluster.comes_within(minutes(1), |cluster| cluster.has_ended(read));
    cluster.resume(hung);
    assert_eq!(cluster.finish(read), Ok("monday"));
    expect_failure("two replicas are not enough", || assert!(has_ended, "two replicas are not enough"));
}

#[test]
fn an_excluded_orphan_write_does_not_pass_for_a_flattening_s_copy() {
    let (mut cluster, guest, block) = monday(Sim::new());
    snapshot(&mut cluster, block);
    let clone = cluster.clone_disk(block, "daily", "web-2");
    let old = cluster.open(guest.gateway, clone);
    let [_, behind, lucky] = cluster.replicas(clone);
    take_over_without(lucky, &mut cluster, old, clone);
    start_unchecked(&mut cluster, lucky, clone);

    cluster.intercept_all(Traffic::Resyncs);
    cluster.intercept(Traffic::Writes, &cluster.nodes(), &[behind]);
    cluster.command(Command::Flatten { disk: clone.disk });
    let is_flat = |cluster: &Cluster| cluster.state().base(cluster.disk(clone).top).is_none();
    assert!(!cluster.comes_within(minutes(1), is_flat), "monday has one copy");
}

/// A coalesce into the top layer has copied "sunday" to `first`, and has taken the orphan write on `lucky` for its
/// second copy. The third replica has "sunday" only in the source. The coalesce ends once `rest` is released.
struct HalfCoalesced {
    cluster: Cluster,
    guest: Guest,
    block: Block,
    checks: Interception,
    rest: Interception,
    lagging: [Interception; 2],
}

impl HalfCoalesced {
    fn new() -> Self {
        Self::after(|_, _| {})
    }

    /// `prepare` runs while the disk is still empty.
    fn after(prepare: impl FnOnce(&mut Cluster, Block)) -> Self {
        let mut cluster = seven_nodes().start();
        let block = cluster.create_disk_of("web-1", 16 * OBJECT_BYTES);
        prepare(&mut cluster, block);
        let old = cluster.open(cluster.gateway(1), block);
        cluster.write(old, block, "monday");
        let [first, behind, lucky] = cluster.replicas(block);
        let is_apart =
            |&other: &Block| cluster.replicas(other).iter().all(|it| ![behind, lucky].contains(it));
        let mut objects = (1..).map(|object| block.plus(object * u64::from(OBJECT_BLOCKS)));
        let other = objects.find(is_apart).unwrap();
        snapshot(&mut cluster, block);
        cluster.write(old, block, "sunday");
        cluster.write(old, other, "sunday");
        cluster.settle();

        let nodes = cluster.nodes();
        let lagging = [
            cluster.intercept(Traffic::Writes, &nodes, &[behind]),
            cluster.intercept(Traffic::Resyncs, &[behind], &[first, lucky]),
        ];
        let copies = cluster.intercept(Traffic::Writes, &nodes, &[first, lucky]);
        let rest = cluster.intercept(Traffic::Writes, &nodes, &cluster.nodes_but(&[first, behind, lucky]));
        cluster.command(Command::RemoveSnapshot { disk: block.disk, name: "daily".into() });
        cluster.wait_until(|cluster| cluster.has_intercepted(copies));
        cluster.run_for(MOMENT);
        orphan_tuesday(&mut cluster, old, block, &[lucky]);
        cluster.release(copies);
        cluster.run_for(MOMENT);
        cluster.stop(lucky, Ending::Goodbye);
        let checks = cluster.intercept_all(Traffic::ConsistencyChecks);
        let guest = cluster.take_over(cluster.gateway(2), block);
        cluster.wait_until(|cluster| cluster.has_intercepted(checks));
        Self { cluster, guest, block, checks, rest, lagging }
    }

    /// Reads while the only replica that the coalesce has reached is late.
    fn read(mut self) -> &'static str {
        let cluster = &mut self.cluster;
        let [first, _, lucky] = cluster.replicas(self.block);
        start_unchecked(cluster, lucky, self.block);
        let late = cluster.intercept(Traffic::Io, &[self.guest.gateway], &[first]);
        let read = cluster.begin_read(self.guest, self.block);
        cluster.run_for(cluster.lease());
        for interception in self.lagging.into_iter().chain([late]) {
            cluster.release(interception);
        }
        cluster.finish(read).unwrap()
    }
}

#[test]
fn an_orphan_write_does_not_pass_for_the_copy_of_a_coalesce_that_ends_after_its_exclusion() {
    let mut story = HalfCoalesced::new();
    let HalfCoalesced { ref mut cluster, block, checks, rest, .. } = story;
    cluster.release(checks);
    cluster.wait_until(|cluster| is_excluded(cluster, block));
    cluster.release(rest);
    cluster.run_for(cluster.lease());

    assert_eq!(story.read(), "sunday");
}

#[test]
fn an_orphan_write_does_not_pass_for_the_copy_of_a_coalesce_that_ends_between_the_check_and_its_exclusion() {
    let mut story = HalfCoalesced::new();
    let HalfCoalesced { ref mut cluster, guest, block, checks, rest, .. } = story;
    let proposals = cluster.intercept(Traffic::Events, &[guest.gateway], &cluster.everyone());
    cluster.release(checks);
    cluster.run_for(MOMENT);
    cluster.release(rest);
    cluster.wait_until(|cluster| !cluster.disk(block).history.is_coalescing());
    cluster.release(proposals);

    assert_eq!(story.read(), "sunday");
}

#[test]
fn a_coalesce_that_begins_anew_does_not_rely_on_the_source_of_an_excluded_replica_that_has_pruned_it() {
    let mut story = HalfCoalesced::new();
    let HalfCoalesced { ref mut cluster, block, checks, rest, .. } = story;
    let [_, behind, _] = cluster.replicas(block);
    assert_ne!(cluster.state().transfer_node(cluster.disk(block)), Some(cluster.id(behind)));
    cluster.intercept(Traffic::Io, &cluster.nodes(), &[behind]);
    cluster.release(checks);
    cluster.wait_until(|cluster| is_excluded(cluster, block));
    cluster.release(rest);

    assert_eq!(story.read(), "sunday");
}

#[test]
fn the_removal_of_an_older_snapshot_does_not_turn_a_coalesce_away_from_the_top_layer() {
    for is_removed_first in [false, true] {
        let HalfCoalesced { ref mut cluster, guest, block, checks, rest, lagging } =
            HalfCoalesced::after(|cluster, block| {
                cluster.command(Command::Snapshot { disk: block.disk, name: "weekly".into() });
                cluster.wait_until(|cluster| cluster.state().snapshot_named("web-1@weekly").is_some());
            });
        let [first, behind, lucky] = cluster.replicas(block);
        let removal = Command::RemoveSnapshot { disk: block.disk, name: "weekly".into() };
        let listings = cluster.intercept(Traffic::Io, &cluster.nodes(), &[behind]);
        if is_removed_first {
            cluster.command(removal.clone());
        }
        cluster.release(checks);
        cluster.wait_until(|cluster| is_excluded(cluster, block));
        if !is_removed_first {
            cluster.command(removal);
        }
        cluster.release(rest);
        start_unchecked(cluster, lucky, block);

        cluster.wipe(first);
        cluster.start(first);
        for interception in lagging.into_iter().chain([listings]) {
            cluster.release(interception);
        }
        assert_eq!(cluster.read(guest, block), "sunday", "is_removed_first: {is_removed_first}");
    }
}

#[test]
fn a_damaged_sealed_block_is_not_undone_because_an_excluded_orphan_write_hides_its_second_copy() {
    let (mut cluster, old, block) = monday(Sim::new());
    let [first, behind, lucky] = cluster.replicas(block);
    cluster.intercept(Traffic::Resyncs, &[behind], &[first, lucky]);
    cluster.intercept(Traffic::Writes, &cluster.nodes(), &[behind]);
    cluster.write_to(&[first, lucky], old, block, "sunday");
    cluster.command(Command::Snapshot { disk: block.disk, name: "daily".into() });
    cluster.wait_until(|cluster| cluster.state().snapshot_named("web-1@daily").is_some());
    let new = take_over_without(lucky, &mut cluster, old, block);
    start_unchecked(&mut cluster, lucky, block);
    cluster.intercept_all(Traffic::ResyncData);
    cluster.stop(first, Ending::Goodbye);
    cluster.corrupt_block_unnoticed(first, block);
    cluster.start(first);
    cluster.run_for(minutes(1));

    let before = cluster.version_at(behind, block);
    assert_eq!(cluster.read(new, block), "sunday");
    assert_eq!(cluster.version_at(behind, block), before, "the read has undone a sealed block");
}

/// Leaves "tuesday" on the replica `lucky`, which is then excluded, and a corrupt "wednesday" on `first`. Returns the
/// next gateway's guest, which can hear all three.
fn leave_two_orphans(cluster: &mut Cluster, old: Guest, block: Block) -> Guest {
    let [first, second, lucky] = cluster.replicas(block);
    let new = take_over_without(lucky, cluster, old, block);
    cluster.wait_until(|cluster| is_excluded(cluster, block));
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

    let guest = leave_two_orphans(&mut cluster, old, block);
    assert_eq!(cluster.read(guest, block), "monday");
}

#[test]
fn undoing_an_orphan_write_restores_a_sealed_block_that_an_excluded_one_hides_too() {
    let (mut cluster, old, block) = monday(Sim::new().gateways(3));
    let [first, behind, lucky] = cluster.replicas(block);
    cluster.intercept(Traffic::Resyncs, &[behind], &[first, lucky]);
    cluster.intercept(Traffic::Writes, &cluster.nodes(), &[behind]);
    cluster.write_to(&[first, lucky], old, block, "sunday");
    cluster.command(Command::Snapshot { disk: block.disk, name: "daily".into() });
    cluster.wait_until(|cluster| cluster.state().snapshot_named("web-1@daily").is_some());

    let guest = leave_two_orphans(&mut cluster, old, block);
    assert_eq!(cluster.read(guest, block), "sunday");
}

#[test]
fn undoing_an_orphan_write_restores_a_sealed_block_that_a_coalesce_prunes_between_the_two_reads() {
    let mut cluster = seven_nodes().gateways(3).start();
    let block = cluster.create_disk_of("web-1", 16 * OBJECT_BYTES);
    let old = cluster.open(cluster.gateway(1), block);
    cluster.write(old, block, "monday");
    let [first, behind, lucky] = cluster.replicas(block);
    let is_apart = |&other: &Block| cluster.replicas(other).iter().all(|it| ![behind, lucky].contains(it));
    let other = (1..).map(|object| block.plus(object * u64::from(OBJECT_BLOCKS))).find(is_apart).unwrap();
    snapshot(&mut cluster, block);
    cluster.intercept(Traffic::Resyncs, &[behind], &[first, lucky]);
    cluster.write_to(&[first, lucky], old, block, "sunday");
    cluster.write(old, other, "sunday");
    let nodes = cluster.nodes();
    let copies = cluster.intercept(Traffic::Writes, &nodes, &[first, behind, lucky]);
    // The other object keeps the coalesce from ending.
    cluster.intercept(Traffic::Writes, &nodes, &cluster.nodes_but(&[first, behind, lucky]));
    cluster.command(Command::RemoveSnapshot { disk: block.disk, name: "daily".into() });
    cluster.wait_until(|cluster| cluster.has_intercepted(copies));
    let guest = leave_two_orphans(&mut cluster, old, block);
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
    cluster.release(copies);
    cluster.wait_for_copy(behind, block, "sunday");
    cluster.run_for(MOMENT / 10);
    cluster.release(answers);
    cluster.run_for(MOMENT);
    cluster.release(late);

    assert_eq!(cluster.finish(read), Ok("sunday"));
}

#[test]
fn an_exclusion_outlasts_the_operator_s_giving_up_a_verifier() {
    let (mut cluster, old, block) = monday(seven_nodes());
    let [_, replaced, lucky] = cluster.replicas(block);
    orphan_tuesday(&mut cluster, old, block, &[lucky]);
    cluster.stop(lucky, Ending::PowerLoss);
    cluster.wait_until(|cluster| !cluster.state().is_present(cluster.id(lucky)));
    let new = cluster.take_over(cluster.gateway(2), block);
    assert_eq!(cluster.read(new, block), "monday");

    cluster.wipe(replaced);
    cluster.start(lucky);
    cluster.start(replaced);
    cluster.accept_loss();
    assert_eq!(cluster.read(new, block), "monday");
}

#[track_caller]
fn reads_monday_from_every_quorum(cluster: &mut Cluster, guest: Guest, block: Block) {
    for silent in cluster.replicas(block) {
        assert_eq!(cluster.read_from(&cluster.nodes_but(&[silent]), guest, block), "monday");
    }
}

#[test]
fn an_excluded_orphan_write_does_not_show_after_a_roll_back_or_in_a_later_snapshot() {
    let (mut cluster, old, block) = monday(Sim::new());
    let [.., lucky] = cluster.replicas(block);
    snapshot(&mut cluster, block);
    let new = take_over_without(lucky, &mut cluster, old, block);
    assert_eq!(cluster.read(new, block), "monday");
    cluster.close(new);
    cluster.wait_until(|cluster| cluster.disk(block).ownership.owner().is_none());
    cluster.command(Command::RollBack { disk: block.disk, snapshot: "daily".into() });
    cluster.wait_until(|cluster| !is_excluded(cluster, block));
    remove_snapshot(&mut cluster, block, "daily");
    take_snapshot(&mut cluster, block, "weekly");

    cluster.start(lucky);
    let clone = cluster.clone_disk(block, "weekly", "web-2");
    for block in [block, clone] {
        let guest = cluster.open(new.gateway, block);
        reads_monday_from_every_quorum(&mut cluster, guest, block);
    }
    finish_transfers(&mut cluster);
    assert_eq!(cluster.copy_on(lucky, block), Some("monday"));
}

#[test]
fn an_excluded_orphan_write_does_not_show_in_a_clone_that_is_flattened_and_migrates() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    snapshot(&mut cluster, block);
    let clone = cluster.clone_disk(block, "daily", "web-2");
    let old = cluster.open(guest.gateway, clone);
    let [.., lucky] = cluster.replicas(clone);
    let source = take_over_without(lucky, &mut cluster, old, clone);
    let checks = start_unchecked(&mut cluster, lucky, clone);
    reads_monday_from_every_quorum(&mut cluster, source, clone);
    cluster.command(Command::Flatten { disk: clone.disk });
    cluster.wait_until(|cluster| cluster.state().base(cluster.disk(clone).top).is_none());
    reads_monday_from_every_quorum(&mut cluster, source, clone);

    let host = cluster.nodes_but(&cluster.replicas(clone))[0];
    cluster.command(Command::Migrate { disk: clone.disk, to: Some(cluster.gateway_id(host)) });
    cluster.wait_until(|cluster| cluster.disk(clone).ownership.migration().is_some());
    let moved = cluster.open(host, clone);
    cluster.close(source);
    reads_monday_from_every_quorum(&mut cluster, moved, clone);
    cluster.write(moved, clone.plus(1), "sunday");
    reads_monday_from_every_quorum(&mut cluster, moved, clone);

    cluster.release(checks);
    cluster.wait_for_copy(lucky, clone, "monday");
}

/// Which drives go back in a blackout, after "tuesday" was acknowledged by the first replica and the excluded one.
#[derive(Clone, Copy, Debug, PartialEq)]
enum OldDrives {
    /// Both go back to before the write.
    Both,
    /// The second goes back only to before the check that brought it the write.
    FirstAndCheck,
    /// The same, and the first is wiped.
    WipedAndCheck,
    /// The second is intact.
    First,
}

#[test]
fn a_write_that_only_the_excluded_replica_still_has_is_not_ruled_out() {
    for old_drives in [OldDrives::Both, OldDrives::FirstAndCheck, OldDrives::WipedAndCheck, OldDrives::First]
    {
        let sim = seven_nodes().tune(|it| it.consensus.balancer.watermark_interval = minutes(10));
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
        let new = cluster.take_over(cluster.gateway(2), block);
        cluster.wait_until(|cluster| is_excluded(cluster, block));
        cluster.run_for(MOMENT);
        if old_drives == OldDrives::First {
            second_backup = cluster.back_up(second);
        }

        // The voters forget the watermarks that they have only heard.
        cluster.stop(new.gateway, Ending::PowerLoss);
        cluster.stop_all(&cluster.nodes_but(&[absent]), Ending::PowerLoss);
        cluster.lose(resyncs);
        for (node, backup) in [(first, first_backup), (second, second_backup)] {
            cluster.restore(node, cluster.back_up(node).with_store_of(backup));
        }
        if old_drives == OldDrives::WipedAndCheck {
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

/// Only one drive fails here. But the unverified one looks just as in [`OldDrives::WipedAndCheck`], where the
/// excluded replica's copy must count, and this guest has read that it does not.
#[test]
fn one_dead_drive_beside_an_unverified_and_an_excluded_replica_cuts_no_guest_off() {
    let sim = seven_nodes().tune(|it| it.consensus.balancer.watermark_interval = minutes(10));
    let (mut cluster, old, block) = monday(sim);
    let [dead, unverified, excluded] = cluster.replicas(block);
    let guest = take_over_without(excluded, &mut cluster, old, block);
    assert_eq!(cluster.read(guest, block), "monday");
    cluster.wait_until(|cluster| is_excluded(cluster, block));

    cluster.stop_all(&[dead, unverified], Ending::PowerLoss);
    cluster.wipe(dead);
    for node in [dead, unverified, excluded] {
        cluster.launch(node);
    }
    cluster.wait_until(|cluster| {
        cluster.nodes().into_iter().all(|node| cluster.takes_requests(node))
            && cluster.state().is_lost(cluster.slot_id(block))
    });
    let read = cluster.begin_read(guest, block);
    cluster.accept_loss();

    let answer = cluster.finish(read);
    assert_ne!(answer, Ok("tuesday"), "the orphan write shows");
    expect_failure("the guest was cut off", || assert_eq!(answer, Ok("monday"), "the guest was cut off"));
}

/// The second drive goes back too, but only to just after the write.
#[test]
fn an_accepted_loss_beside_an_excluded_replica_keeps_a_write_that_the_untrusted_drive_still_has() {
    let sim = seven_nodes().tune(|it| it.consensus.balancer.watermark_interval = minutes(10));
    let (mut cluster, old, block) = monday(sim);
    let [unverified, untrusted, excluded] = cluster.replicas(block);
    let guest = take_over_without(excluded, &mut cluster, old, block);
    cluster.wait_until(|cluster| is_excluded(cluster, block));
    cluster.run_for(MOMENT);
    let before_the_write = cluster.back_up(unverified);
    cluster.write(guest, block, "wednesday");
    cluster.stop_all(&[unverified, untrusted, guest.gateway], Ending::PowerLoss);
    cluster.restore(unverified, before_the_write);
    let after_the_write = cluster.back_up(untrusted);
    let resyncs = cluster.intercept_all(Traffic::Resyncs);
    [unverified, untrusted].into_iter().for_each(|node| cluster.launch(node));
    cluster.run_for(cluster.lease() * 2);
    cluster.stop(untrusted, Ending::PowerLoss);
    cluster.lose(resyncs);
    cluster.restore(untrusted, cluster.back_up(untrusted).with_store_of(after_the_write));
    for host in [untrusted, excluded, guest.gateway] {
        cluster.launch(host);
        cluster.run_for(cluster.lease());
    }
    assert!(cluster.state().trusts(cluster.id(unverified), cluster.slot_id(block)));
    assert!(cluster.state().has_lost_data(cluster.slot_id(block)));
    assert_eq!(cluster.copy_on(untrusted, block), Some("wednesday"));

    let rebuild = cluster.intercept(Traffic::Resyncs, &[untrusted], &[unverified, excluded]);
    cluster.accept_loss();
    let guest = cluster.take_over(guest.gateway, block);
    let read = cluster.begin_read(guest, block);
    cluster.run_for(cluster.lease());
    cluster.lose(rebuild);

    assert_eq!(cluster.finish(read), Ok("wednesday"));
    cluster.settle();
}

/// The log keeps the exclusion, but no drive counts as proven any more.
#[test]
fn a_forced_quorum_does_not_hide_drives_that_have_gone_back_to_before_an_exclusion() {
    let sim = seven_nodes().tune(|it| it.consensus.balancer.watermark_interval = minutes(10));
    let (mut cluster, old, block) = monday(sim);
    let [first, second, absent] = cluster.replicas(block);
    cluster.run_for(cluster.lease() * 2);
    let backups = [first, second].map(|node| (node, cluster.back_up(node)));
    cluster.write(old, block, "tuesday");
    cluster.wait_for_copy(absent, block, "tuesday");
    cluster.stop(old.gateway, Ending::Kill);
    cluster.stop(absent, Ending::Goodbye);
    let new = cluster.take_over(cluster.gateway(2), block);
    cluster.wait_until(|cluster| is_excluded(cluster, block));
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

/// The three replicas lose power together, and one of them is reported gone before the others.
#[test]
fn a_gateway_that_logs_an_exclusion_without_checking_does_not_make_the_slot_need_an_operator() {
    for is_logged_late in [true, false] {
        let (mut cluster, old, block) = monday(Sim::new().nodes(9));
        let replicas @ [first, second, excluded] = cluster.replicas(block);
        cluster.intercept_all(Traffic::ConsistencyChecks);
        cluster.stop(old.gateway, Ending::Kill);
        let hostile = cluster.take_over(cluster.gateway(2), block).gateway;
        cluster.stop(excluded, Ending::PowerLoss);
        cluster.run_for(cluster.lease() / 2);
        cluster.stop_all(&[first, second], Ending::PowerLoss);
        cluster.wait_until(|cluster| !cluster.member(excluded).state.is_present());
        let (since, generation) = (cluster.state().epoch(), cluster.disk(block).generation);
        if is_logged_late {
            cluster.wait_until(|cluster| replicas.iter().all(|&it| !cluster.member(it).state.is_present()));
        }
        let nodes = [cluster.id(excluded)].into();
        cluster.propose_as(hostile, Event::Excluded { disk: block.disk, generation, since, nodes });
        cluster.run_for(cluster.lease() * 2);

        for node in replicas {
            cluster.start(node);
        }
        assert!(!cluster.state().is_lost(cluster.slot_id(block)), "the slot is lost");
    }
}

#[test]
fn an_exclusion_outlasts_a_blackout_that_follows_it_at_once() {
    let (mut cluster, old, block) = monday(seven_nodes());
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

/// The voters refuse such an exclusion too, so only the replica's answer shows whether it does its own part.
#[test]
fn a_replica_that_cannot_record_a_departure_answers_no_consistency_check() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [full, _, absent] = cluster.replicas(block);
    cluster.exhaust_drive(full);
    cluster.stop(absent, Ending::Goodbye);
    cluster.run_for(MOMENT);
    let token = FencingToken { disk: block.disk, generation: cluster.disk(block).generation };
    let check = RequestBody::ObjectDigests { token, slot: cluster.slot_id(block), from: ObjectIndex(0) };
    assert_eq!(cluster.ask_as(guest.gateway, full, check.clone()), ReplyBody::Refused(Refusal::NotReady));

    cluster.free_drive(full);
    cluster.run_for(cluster.lease());
    assert!(!matches!(cluster.ask_as(guest.gateway, full, check), ReplyBody::Refused(_)));
}

/// Its drive would pass for an old one after a loss of power.
#[test]
fn a_replica_that_cannot_record_a_departure_takes_part_in_no_exclusion() {
    let (mut cluster, old, block) = monday(seven_nodes());
    let [full, _, absent] = cluster.replicas(block);
    cluster.stop(old.gateway, Ending::Kill);
    cluster.exhaust_drive(full);
    cluster.stop(absent, Ending::Goodbye);
    cluster.take_over(cluster.gateway(2), block);
    assert!(!cluster.comes_within(cluster.lease() / 2, |cluster| is_excluded(cluster, block)));

    cluster.free_drive(full);
    cluster.wait_until(|cluster| is_excluded(cluster, block));
}

#[test]
fn a_replica_that_is_rebuilt_or_backfilled_takes_no_orphan_write_from_an_excluded_one() {
    let (mut cluster, old, block) = monday(seven_nodes());
    let [wiped, drained, lucky] = cluster.replicas(block);
    let new = take_over_without(lucky, &mut cluster, old, block);
    assert_eq!(cluster.read(new, block), "monday");
    start_unchecked(&mut cluster, lucky, block);

    cluster.wipe(wiped);
    cluster.start(wiped);
    cluster.wait_until(|cluster| cluster.state().trusts(cluster.id(wiped), cluster.slot_id(block)));
    set_intent(&mut cluster, drained, Intent::Drain);
    cluster.wait_until(|cluster| !cluster.replicas(block).contains(&drained));
    for replica in cluster.replicas(block).into_iter().filter(|&replica| replica != lucky) {
        assert_eq!(cluster.copy_on(replica, block), Some("monday"));
    }
}

/// Damages the block on these replicas, and drains the excluded one, which is back. No gateway ends the exclusion.
fn drain_excluded_replica_beside_damage(damaged: usize) -> (Cluster, Block, HostId, Interception) {
    let (mut cluster, old, block) = monday(seven_nodes());
    let replicas @ [first, second, excluded] = cluster.replicas(block);
    take_over_without(excluded, &mut cluster, old, block.plus(1));
    start_unchecked(&mut cluster, excluded, block);
    let repairs = cluster.intercept(Traffic::ResyncData, &[excluded], &[first, second]);
    for &node in &replicas[..damaged] {
        cluster.stop(node, Ending::Goodbye);
        cluster.corrupt_block_unnoticed(node, block);
        cluster.start(node);
        cluster.run_for(cluster.lease());
    }
    set_intent(&mut cluster, excluded, Intent::Drain);
    (cluster, block, excluded, repairs)
}

#[test]
fn a_move_does_not_delete_an_excluded_replica_s_copy_while_that_is_the_only_good_one() {
    let (mut cluster, block, excluded, repairs) = drain_excluded_replica_beside_damage(2);
    cluster.run_for(minutes(1));
    cluster.release(repairs);
    cluster.wait_until(|cluster| !cluster.replicas(block).contains(&excluded));

    for replica in cluster.replicas(block) {
        cluster.wait_for_copy(replica, block, "monday");
    }
}

#[test]
fn a_gateway_that_never_ends_an_exclusion_does_not_hold_up_the_drain_of_a_node_with_a_lost_block() {
    let (mut cluster, block, excluded, _) = drain_excluded_replica_beside_damage(3);
    let patience = 2 * cluster.state().settings().grace;

    let has_moved = cluster.comes_within(patience, |cluster| !cluster.replicas(block).contains(&excluded));
    expect_failure("the drain waits", || assert!(has_moved, "the drain waits"));
}

#[test]
fn an_excluded_replica_does_not_prune_a_coalesce_s_source_on_account_of_its_orphan_write() {
    let (mut cluster, old, block) = monday(Sim::new());
    let [first, second, lucky] = cluster.replicas(block);
    snapshot(&mut cluster, block);
    cluster.write(old, block, "sunday");
    cluster.settle();
    let (nodes, source) = (cluster.nodes(), cluster.disk(block).top);
    let copies = cluster.intercept(Traffic::Writes, &nodes, &nodes);
    cluster.command(Command::RemoveSnapshot { disk: block.disk, name: "daily".into() });
    cluster.wait_until(|cluster| cluster.has_intercepted(copies));
    take_over_without(lucky, &mut cluster, old, block);
    start_unchecked(&mut cluster, lucky, block);

    let History { transfer: Some(coalesce), .. } = *cluster.disk(block).history else {
        panic!("it has ended")
    };
    let token = FencingToken { disk: block.disk, generation: coalesce.generation() };
    let (index, range) = (ObjectIndex(0), BlockRange::new(0, 1));
    let prune = RequestBody::Prune { token, index, range, into: coalesce.into };
    assert!(cluster.ask_as(first, lucky, prune).is_done());
    assert_eq!(cluster.layer_at(lucky, source, block), cluster.layer_at(second, source, block));
}

#[test]
fn an_excluded_replica_s_copy_is_kept_when_the_loss_of_both_others_is_accepted() {
    let (mut cluster, old, block) = monday(seven_nodes());
    let [first, second, last] = cluster.replicas(block);
    let new = take_over_without(last, &mut cluster, old, block.plus(1));
    let checks = start_unchecked(&mut cluster, last, block);
    cluster.close(new);
    for node in [first, second] {
        cluster.wipe(node);
    }
    for node in [first, second] {
        cluster.start(node);
    }

    cluster.accept_loss();
    cluster.release(checks);
    cluster.wait_for_copy(first, block, "monday");
}

/// A disk whose replica `lucky` is away with an orphan write, and whose exclusion of that replica waits for `checks`.
struct BeforeExclusion {
    cluster: Cluster,
    guest: Guest,
    block: Block,
    checks: Interception,
    /// A voter that hears of no more entries, because of `events`.
    stale: HostId,
    events: Interception,
}

impl BeforeExclusion {
    fn new() -> Self {
        let (mut cluster, old, block) = monday(seven_nodes());
        let replicas @ [.., lucky] = cluster.replicas(block);
        let checks = cluster.intercept_all(Traffic::ConsistencyChecks);
        let guest = take_over_without(lucky, &mut cluster, old, block);
        cluster.run_for(minutes(1));
        let is_follower = |node: &HostId| !replicas.contains(node) && Some(*node) != cluster.leader();
        let stale = cluster.voters().into_iter().find(is_follower).unwrap();
        let events = cluster.intercept(Traffic::Events, &cluster.everyone(), &[stale]);
        Self { cluster, guest, block, checks, stale, events }
    }

    fn exclude(&mut self) {
        self.cluster.release(self.checks);
        self.cluster.wait_until(|cluster| is_excluded(cluster, self.block));
        self.cluster.run_for(MOMENT);
    }

    /// Forces a quorum whose log ends before the exclusion, and begins a read of the block.
    fn give_up_exclusion_and_read(self) -> (Cluster, Pending) {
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
        cluster.wait_until(|cluster| cluster.nodes().into_iter().all(|node| cluster.takes_requests(node)));
        cluster.run_for(minutes(1));
        let newest = cluster.open(guest.gateway, block);
        let read = cluster.begin_read(newest, block);
        (cluster, read)
    }
}

#[test]
fn an_orphan_write_stays_ruled_out_although_a_forced_quorum_gives_up_the_exclusion() {
    let mut story = BeforeExclusion::new();
    story.exclude();
    assert_eq!(story.cluster.read(story.guest, story.block), "monday");

    story.cluster.write(story.guest, story.block.plus(1), "sunday");

    let BeforeExclusion { guest, block, stale, .. } = story;
    let (mut cluster, read) = story.give_up_exclusion_and_read();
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
fn a_forced_quorum_may_give_up_an_exclusion_on_which_no_read_has_relied() {
    let mut story = BeforeExclusion::new();
    story.exclude();

    let (mut cluster, read) = story.give_up_exclusion_and_read();
    assert_eq!(cluster.finish(read), Ok("tuesday"));
}

#[test]
fn a_replica_that_has_not_heard_of_an_exclusion_answers_no_read_that_relies_on_it() {
    let mut story = BeforeExclusion::new();
    let BeforeExclusion { ref mut cluster, guest, block, .. } = story;
    let [first, second, _] = cluster.replicas(block);
    let unaware = if cluster.leader() == Some(first) { second } else { first };
    let events = cluster.intercept(Traffic::Events, &cluster.everyone(), &[unaware]);
    story.exclude();

    let cluster = &mut story.cluster;
    let read = cluster.begin_read(guest, block);
    cluster.run_for(MOMENT);
    assert!(!cluster.has_ended(read), "one of the two stores has not recorded the exclusion");
    cluster.release(events);
    assert_eq!(cluster.finish(read), Ok("monday"));
}

#[test]
fn no_wave_is_approved_until_the_exclusion_of_a_closed_disk_has_ended() {
    let (mut cluster, old, block) = monday(Sim::new());
    let [stopping, staying, excluded] = cluster.replicas(block);
    let guest = take_over_without(excluded, &mut cluster, old, block);
    cluster.wait_until(|cluster| is_excluded(cluster, block));
    cluster.close(guest);
    cluster.wait_until(|cluster| cluster.disk(block).attachment.is_none());
    start_unchecked(&mut cluster, excluded, block);
    assert!(is_excluded(&cluster, block));

    let (reports, lease) = (cluster.reports(staying), cluster.lease());
    let reason = reason_not_to_stop(cluster.state(), &reports, &[cluster.id(stopping)], lease, lease);
    assert!(reason.is_some_and(|it| it.contains("do not reach")));
}
