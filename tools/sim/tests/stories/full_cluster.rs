//! A full cluster refuses writes that need space, and does everything else.

use paddock_gateway::IoError;
use paddock_known_issue::expect_failure;
use paddock_membership::{Command, MemberState, Standing};
use paddock_sim::story::{Block, Cluster, Ending, Guest, HostId, Sim, Traffic};
use paddock_types::{OBJECT_BLOCKS, OBJECT_BYTES};

use crate::layers::take_snapshot;
use crate::{MOMENT, minutes, monday, orphan_tuesday, seven_nodes};

/// A small store holds 64 blocks, two of them as its reserve.
pub(crate) const SMALL_BYTES: u64 = 256 << 10;

/// As [`monday`], but only the first of the replicas has much space.
fn two_small_replicas(sim: Sim) -> (Cluster, Guest, Block, [HostId; 3]) {
    let (mut cluster, guest, block) = monday(sim);
    let replicas = cluster.replicas(block);
    for &node in &replicas[1..] {
        cluster.set_capacity(node, SMALL_BYTES);
        cluster.settle();
    }
    (cluster, guest, block, replicas)
}

/// Replicas that give no warning, as when something else fills their file systems at a stroke.
fn without_warning() -> Sim {
    Sim::new().tune(|tunings| {
        tunings.replica.low_space_bytes = 0;
        // A read that finds a replica late leaves it out, and with it the write that these stories are about.
        tunings.gateway.hedge_min = tunings.gateway.hedge_max;
    })
}

/// Writes "tuesday" to the blocks after this one, and returns the first that is refused.
pub(crate) fn fill(cluster: &mut Cluster, guest: Guest, block: Block) -> Block {
    let is_refused = |&block: &Block| {
        let write = cluster.begin_write(guest, block, "tuesday");
        cluster.finish(write) == Err(IoError::NoSpace)
    };
    (1..).map(|number| block.plus(number)).find(is_refused).unwrap()
}

fn reboot(cluster: &mut Cluster, node: HostId) {
    cluster.set_capacity(node, SMALL_BYTES);
}

#[test]
fn a_full_cluster_zeroes_part_of_an_empty_block_although_that_needs_a_new_stamp() {
    let (mut cluster, guest, block, [large, ..]) = two_small_replicas(Sim::new().half_blocks());
    let refused = fill(&mut cluster, guest, block);
    cluster.intercept(Traffic::Io, &[cluster.gateway(2)], &[large]);
    let guest = cluster.take_over(cluster.gateway(2), block);

    let zero = cluster.begin_zero(guest, refused);
    assert_eq!(cluster.finish(zero), Ok(""));
    assert_eq!(cluster.read(guest, refused), "");
}

#[test]
fn writes_that_race_for_the_last_space_are_stored_or_reach_no_replica() {
    let (mut cluster, guest, block, [large, first, _]) = two_small_replicas(Sim::new());
    let blocks = Vec::from_iter((1..100).map(|number| block.plus(number)));
    let writes = Vec::from_iter(blocks.iter().map(|&block| cluster.begin_write(guest, block, "tuesday")));
    let word = |write| cluster.finish(write).map_or("", |_| "tuesday");
    let words = Vec::from_iter(writes.into_iter().map(word));
    assert!(words.contains(&"") && words.contains(&"tuesday") && cluster.is_clean(block));

    reboot(&mut cluster, first);
    for (block, word) in blocks.into_iter().zip(words) {
        assert_eq!((cluster.copy_on(large, block), cluster.read(guest, block)), (Some(word), word));
    }
}

#[test]
fn a_full_cluster_overwrites_and_zeroes_and_then_has_space_again() {
    let (mut cluster, guest, block, _) = two_small_replicas(Sim::new());
    let refused = fill(&mut cluster, guest, block);
    cluster.write(guest, block, "wednesday");

    let zeroing = cluster.begin_zero(guest, block);
    assert_eq!(cluster.finish(zeroing), Ok(""));
    cluster.write(guest, refused, "thursday");
}

#[test]
fn a_rejoining_node_refuses_no_write_for_the_space_of_a_disk_that_was_removed_meanwhile() {
    let mut cluster = Sim::new().nodes(3).start();
    let (removed, block) = (cluster.create_disk("web-1"), cluster.create_disk("web-2"));
    for node in cluster.nodes() {
        cluster.set_capacity(node, SMALL_BYTES);
        cluster.settle();
    }
    let guest = cluster.open(cluster.gateway(1), removed);
    fill(&mut cluster, guest, removed);
    let guest = cluster.open(cluster.gateway(2), block);
    let [rejoining, silent, _] = cluster.replicas(block);
    cluster.stop(rejoining, Ending::Goodbye);
    cluster.command(Command::purge(removed.disk, true));
    cluster.run_for(cluster.lease());

    cluster.intercept(Traffic::Io, &[guest.gateway], &[silent]);
    let write = cluster.begin_write(guest, block, "tuesday");
    assert!(cluster.stalls(write));
    // The write reaches the node while its store records the rejoin, and so is the first thing that it serves.
    cluster.launch_with_capacity(rejoining, SMALL_BYTES);
    cluster.wait_until(|cluster| cluster.member(rejoining).state.is_present());
    cluster.hang_drive(rejoining);
    cluster.run_for(MOMENT);
    cluster.resume(rejoining);
    assert_eq!(cluster.finish(write), Ok(""));
}

/// One replica is small, has missed more than it can hold, and has just rejoined. Returns the last block too.
fn one_rejoins_full(sim: Sim) -> (Cluster, Guest, Block, [HostId; 3]) {
    let (mut cluster, guest, block) = monday(sim);
    let replicas = cluster.replicas(block);
    cluster.set_capacity(replicas[0], SMALL_BYTES);
    for number in 1..=100 {
        cluster.write(guest, block.plus(number), "tuesday");
    }
    reboot(&mut cluster, replicas[0]);
    (cluster, guest, block.plus(100), replicas)
}

#[test]
fn a_replica_with_no_space_to_catch_up_still_makes_a_quorum_for_reads() {
    let (mut cluster, guest, block, [small, other, _]) = one_rejoins_full(Sim::new());
    cluster.stop(other, Ending::PowerLoss);

    assert_eq!(cluster.read(guest, block), "tuesday");
    assert_eq!(cluster.copy_on(small, block), Some(""));
}

#[test]
fn a_replica_that_could_not_catch_up_counts_only_when_the_third_is_silent() {
    let patient = Sim::new().tune(|tunings| tunings.gateway.silence = minutes(1));
    let (mut cluster, guest, block, [_, slow, _]) = one_rejoins_full(patient);
    let delay = cluster.intercept(Traffic::Io, &[guest.gateway], &[slow]);

    // All three replicas have this block, so the read waits only because the full replica has not caught up.
    let read = cluster.begin_read(guest, Block { number: 0, ..block });
    assert!(cluster.stalls(read));
    cluster.release(delay);
    assert_eq!(cluster.finish(read), Ok("monday"));
}

#[test]
fn a_dead_writers_write_is_resolved_from_the_reserve_after_others_have_taken_its_space() {
    let (mut cluster, old, block, [large, first, second]) = two_small_replicas(Sim::new());
    let orphaned = block.plus(500);
    cluster.intercept_all(Traffic::Resyncs);
    cluster.intercept_all(Traffic::ConsistencyChecks);
    cluster.intercept(Traffic::Writes, &[old.gateway], &[first, second]);
    cluster.begin_write(old, orphaned, "lost");
    cluster.wait_for_copy(large, orphaned, "lost");
    cluster.stop(old.gateway, Ending::PowerLoss);
    cluster.run_for(minutes(1));
    let new = cluster.take_over(cluster.gateway(2), block);
    fill(&mut cluster, new, block);

    assert_eq!(cluster.read(new, orphaned), "lost");
    assert_eq!(cluster.read_from(&[first, second], new, orphaned), "lost");
}

#[test]
fn a_node_of_a_full_cluster_catches_up_on_the_stamps_that_reads_stored_in_the_reserve() {
    let mut cluster = Sim::new().nodes(3).start();
    let block = cluster.create_disk_of("web-1", 64 << 30);
    for node in cluster.nodes() {
        cluster.set_capacity(node, 2 << 20);
        cluster.settle();
    }
    let old = cluster.open(cluster.gateway(1), block);
    fill(&mut cluster, old, block);
    let [absent, present @ ..] = cluster.replicas(block);
    cluster.intercept(Traffic::ResyncReports, &present, &cluster.everyone());
    cluster.stop(absent, Ending::Goodbye);
    cluster.stop(old.gateway, Ending::PowerLoss);
    cluster.intercept_all(Traffic::ConsistencyChecks);
    let new = cluster.take_over(cluster.gateway(2), block);

    // Each read stores a zero, in case the absent node has a write of the dead gateway, until there is no space for
    // that.
    let mut reads = (1..16_000).map(|object| block.plus(object * 1024));
    let waiting = reads.find_map(|block| {
        let read = cluster.begin_read(new, block);
        (!cluster.comes_within(cluster.lease(), |cluster| cluster.has_ended(read))).then_some(read)
    });

    cluster.set_capacity(absent, 2 << 20);
    assert!(cluster.comes_within(minutes(1), |cluster| cluster.member(absent).state == MemberState::Up));
    assert_eq!(cluster.finish(waiting.expect("the reads used their half of the reserve")), Ok(""));
}

#[test]
fn a_write_that_fails_for_lack_of_space_is_resolved_by_the_next_read() {
    let unwarned = Sim::new().tune(|tunings| tunings.replica.low_space_bytes = 0);
    let (mut cluster, guest, block, [large, first, second]) = two_small_replicas(unwarned);
    cluster.intercept_all(Traffic::Resyncs);
    cluster.intercept_all(Traffic::ConsistencyChecks);
    let refused = fill(&mut cluster, guest, block);
    cluster.wait_for_copy(large, refused, "tuesday");

    assert_eq!(cluster.read_from(&[first, second], guest, refused), "");
    assert_eq!(cluster.read_from(&[large, first], guest, refused), "");
}

#[test]
fn a_gateway_undoes_its_own_failed_write_although_a_full_replica_has_rebooted() {
    let (mut cluster, guest, block, [large, first, _]) = two_small_replicas(without_warning());
    cluster.intercept_all(Traffic::ConsistencyChecks);
    let refused = fill(&mut cluster, guest, block);
    cluster.wait_for_copy(large, refused, "tuesday");
    reboot(&mut cluster, first);

    assert_eq!(cluster.read(guest, refused), "");
}

#[test]
fn a_dead_writers_write_over_a_snapshot_is_undone_with_the_last_block_of_the_reserve() {
    let (mut cluster, old, block, [large, first, second]) = two_small_replicas(Sim::new());
    cluster.command(Command::Snapshot { disk: block.disk, name: "daily".into() });
    cluster.wait_until(|cluster| cluster.state().snapshot_named("web-1@daily").is_some());
    cluster.intercept_all(Traffic::Resyncs);
    cluster.intercept_all(Traffic::ConsistencyChecks);
    cluster.intercept(Traffic::Writes, &[old.gateway], &[first, second]);
    let others = Vec::from_iter((500..508).map(|number| block.plus(number)));
    for orphaned in others.iter().copied().chain([block]) {
        cluster.begin_write(old, orphaned, "lost");
        cluster.wait_for_copy(large, orphaned, "lost");
    }
    cluster.stop(old.gateway, Ending::PowerLoss);
    cluster.run_for(minutes(1));
    let new = cluster.take_over(cluster.gateway(2), block);
    fill(&mut cluster, new, block);
    // Reads keep the others until the reserve is gone.
    assert!(others.into_iter().any(|other| cluster.read(new, other).is_empty()));
    let read = cluster.begin_read(new, block);
    assert!(cluster.stalls(read));

    cluster.begin_zero(new, block.plus(1));
    assert_eq!(cluster.finish(read), Ok("monday"));
}

/// The first gateway has left a write on one replica, the others have no reserve, and the second has the disk.
fn orphan_a_write_without_reserve() -> (Cluster, Guest, Block, [HostId; 3]) {
    let (mut cluster, old, block, replicas) = two_small_replicas(without_warning());
    cluster.intercept(Traffic::ConsistencyChecks, &[old.gateway], &replicas);
    let refused = fill(&mut cluster, old, block);
    let new = cluster.take_over(cluster.gateway(2), block);
    (cluster, new, refused, replicas)
}

#[test]
fn a_dead_writers_write_that_does_not_fit_even_into_the_reserve_is_undone() {
    let (mut cluster, guest, block, _) = orphan_a_write_without_reserve();
    assert_eq!(cluster.read(guest, block), "");
}

#[test]
fn a_read_that_can_neither_keep_nor_undo_a_write_waits_and_lets_a_discard_pass() {
    let (mut cluster, guest, block, [_, full, _]) = orphan_a_write_without_reserve();
    // For all that anyone knows, this replica had acknowledged the write and has come back with an older drive.
    reboot(&mut cluster, full);
    cluster.run_for(MOMENT);

    let read = cluster.begin_read(guest, block);
    assert!(cluster.stalls(read));
    let zeroing = cluster.begin_zero(guest, block);
    assert_eq!((cluster.finish(zeroing), cluster.finish(read)), (Ok(""), Ok("")));
}

#[test]
fn a_read_that_waits_for_space_asks_ever_more_seldom() {
    let (mut cluster, old, block, [large, small, silent]) = two_small_replicas(Sim::new());
    fill(&mut cluster, old, block);
    crate::damage::take_snapshot(&mut cluster, block);
    let silence = cluster.intercept(Traffic::Io, &[cluster.gateway(2)], &[silent]);
    let guest = cluster.take_over(cluster.gateway(2), block);
    let read = cluster.begin_long_read(guest, block, 8);
    let reads = |cluster: &Cluster| cluster.counters(large).reads.max(cluster.counters(small).reads);
    let before = reads(&cluster);
    cluster.run_for(minutes(1));

    let tries = reads(&cluster) - before;
    assert!(!cluster.has_ended(read) && tries <= 30, "{tries} tries");
    cluster.lose(silence);
    assert!(cluster.comes_within(cluster.lease() * 2, |cluster| cluster.has_ended(read)));
    assert_eq!(cluster.finish(read), Ok("monday"));
}

fn zero(cluster: &mut Cluster, guest: Guest, block: Block) {
    let zeroing = cluster.begin_zero(guest, block);
    assert_eq!(cluster.finish(zeroing), Ok(""));
}

#[test]
fn discarding_what_was_never_written_stores_nothing() {
    let mut cluster = Sim::new().start();
    let block = cluster.create_disk_of("thin", 1 << 30);
    let guest = cluster.open(cluster.gateway(1), block);
    cluster.wait_until(|cluster| cluster.is_clean(block));
    for object in 0..20 {
        zero(&mut cluster, guest, block.plus(object * 1024));
    }

    cluster.settle();
    assert!(cluster.nodes().into_iter().all(|node| cluster.objects_on(node) == 0));
}

#[test]
fn discarding_what_was_never_written_stores_nothing_while_a_replica_is_away_after_another_has_rebooted() {
    let mut cluster = Sim::new().nodes(3).start();
    let block = cluster.create_disk_of("web-1", 1 << 30);
    let guest = cluster.open(cluster.gateway(1), block);
    let [rebooted, away, _] = cluster.replicas(block);
    cluster.stop(rebooted, Ending::Goodbye);
    cluster.start(rebooted);
    cluster.settle();
    cluster.stop(away, Ending::Goodbye);

    let objects = cluster.objects_on(rebooted);
    for object in 1..20 {
        zero(&mut cluster, guest, block.plus(object * 1024));
    }
    assert_eq!(cluster.objects_on(rebooted), objects);
}

#[test]
fn a_discard_hides_what_a_snapshot_and_a_clone_s_base_hold() {
    let (mut cluster, guest, block) = monday(Sim::new());
    cluster.command(Command::Snapshot { disk: block.disk, name: "daily".into() });
    cluster.wait_until(|cluster| cluster.state().snapshot_named("web-1@daily").is_some());
    let cloned = cluster.clone_disk(block, "daily", "web-2");
    let second = cluster.open(cluster.gateway(2), cloned);

    for (guest, block) in [(guest, block), (second, cloned)] {
        zero(&mut cluster, guest, block);
        assert_eq!(cluster.read(guest, block), "");
    }
}

#[test]
fn a_discard_undoes_a_dead_writers_write_on_a_replica_that_it_cannot_hear() {
    let (mut cluster, old, block) = monday(Sim::new());
    let (block, [hidden, first, _]) = (block.plus(1), cluster.replicas(block));
    cluster.intercept_all(Traffic::Resyncs);
    cluster.intercept_all(Traffic::ConsistencyChecks);
    orphan_tuesday(&mut cluster, old, block, &[hidden]);
    let new = cluster.take_over(cluster.gateway(2), block);

    let cut = cluster.intercept(Traffic::Io, &[new.gateway], &[hidden]);
    zero(&mut cluster, new, block);
    cluster.lose(cut);
    assert_eq!(cluster.read_from(&[hidden, first], new, block), "");
}

#[test]
fn nodes_whose_file_systems_are_full_start_serve_reads_discard_over_a_snapshot_and_delete() {
    let (mut cluster, guest, block) = monday(Sim::new());
    cluster.write(guest, block.plus(1), "tuesday");
    cluster.command(Command::Snapshot { disk: block.disk, name: "daily".into() });
    cluster.wait_until(|cluster| cluster.state().snapshot_named("web-1@daily").is_some());
    cluster.settle();
    let nodes = cluster.nodes();
    for &node in &nodes {
        cluster.fill_drive(node);
    }
    cluster.stop_all(&nodes, Ending::Kill);
    for &node in &nodes {
        cluster.launch(node);
    }

    assert_eq!(cluster.read(guest, block), "monday");
    assert!(fill(&mut cluster, guest, block).number < 10, "the files were nearly full");
    zero(&mut cluster, guest, block.plus(1));
    cluster.close(guest);
    cluster.wait_until(|cluster| cluster.state().disk(block.disk).unwrap().attachment.is_none());
    cluster.command(Command::RemoveSnapshot { disk: block.disk, name: "daily".into() });
    cluster.wait_until(|cluster| cluster.state().snapshot_named("web-1@daily").is_none());
    cluster.command(Command::purge(block.disk, false));
    cluster.wait_until(|cluster| nodes.iter().all(|&node| cluster.objects_on(node) == 0));
}

#[test]
fn overwrites_need_nothing_of_full_file_systems() {
    for full in [2, 3] {
        let (mut cluster, guest, block) = monday(Sim::new().tune(|it| it.gateway.window_bytes = 8 << 10));
        let blocks = [1, 2, 3, 4].map(|number| block.plus(number));
        blocks.into_iter().for_each(|block| cluster.write(guest, block, "tuesday"));
        cluster.settle();
        cluster.replicas(block).into_iter().take(full).for_each(|node| cluster.fill_drive(node));

        // Together these are more than the files have to spare.
        for word in ["tuesday", "wednesday"].repeat(300) {
            let writes = blocks.map(|block| cluster.begin_write(guest, block, word));
            assert_eq!(cluster.read(guest, block), "monday");
            assert_eq!(writes.map(|write| cluster.finish(write)), [Ok(""); 4]);
        }
        assert_eq!(blocks.map(|block| cluster.read(guest, block)), ["wednesday"; 4]);
    }
}

/// The first write after a snapshot waits until the stores have recorded that.
#[test]
fn a_discard_over_a_snapshot_needs_nothing_of_full_file_systems() {
    discard_over_a_snapshot_on_full_file_systems(|_, _, _| {});
}

#[test]
fn a_discard_after_a_write_to_another_object_needs_nothing_of_full_file_systems() {
    discard_over_a_snapshot_on_full_file_systems(|cluster, guest, block| {
        cluster.command(Command::GrowDisk { disk: block.disk, size: 2 * OBJECT_BYTES });
        cluster.run_for(MOMENT);
        cluster.write(guest, block.plus(OBJECT_BLOCKS.into()), "wednesday");
    });
}

fn discard_over_a_snapshot_on_full_file_systems(after_the_snapshot: fn(&mut Cluster, Guest, Block)) {
    let (mut cluster, guest, block) = monday(Sim::new());
    cluster.write(guest, block.plus(1), "tuesday");
    cluster.command(Command::Snapshot { disk: block.disk, name: "daily".into() });
    cluster.wait_until(|cluster| cluster.state().snapshot_named("web-1@daily").is_some());
    after_the_snapshot(&mut cluster, guest, block);
    cluster.settle();
    let replicas = cluster.replicas(block);
    for node in replicas {
        cluster.fill_drive(node);
    }
    cluster.comes_within(cluster.lease(), |_| false);

    let discard = cluster.begin_zero(guest, block);
    assert_eq!(cluster.read(guest, block.plus(1)), "tuesday");
    assert_eq!((cluster.finish(discard), cluster.read(guest, block)), (Ok(""), ""));
}

#[test]
fn a_read_resolves_unwritten_blocks_on_full_file_systems_without_the_third_replica() {
    let (mut cluster, old, block) = monday(Sim::new());
    cluster.settle();
    let replicas = cluster.replicas(block);
    cluster.intercept(Traffic::Io, &[cluster.gateway(2)], &replicas[..1]);
    let guest = cluster.take_over(cluster.gateway(2), block);
    cluster.stop(old.gateway, Ending::Kill);
    for node in replicas {
        cluster.fill_drive(node);
    }
    cluster.comes_within(cluster.lease(), |_| false);

    let read = cluster.begin_read(guest, block.plus(500));
    assert_eq!(cluster.finish(read), Ok(""));
}

#[test]
fn after_an_accepted_loss_the_last_copy_is_read_although_no_other_replica_has_space_for_it() {
    let (mut cluster, guest, block) = monday(Sim::new().nodes(7));
    for number in 1..=100 {
        cluster.write(guest, block.plus(number), "tuesday");
    }
    cluster.settle();
    let [last, wiped @ ..] = cluster.replicas(block);
    for node in wiped {
        cluster.wipe(node);
    }
    for node in wiped {
        cluster.set_capacity(node, SMALL_BYTES);
    }
    cluster.accept_loss();
    cluster.wait_until(|cluster| cluster.state().disk(block.disk).unwrap().attachment.is_none());

    let guest = cluster.open(cluster.gateway(2), block);
    assert_eq!(cluster.read(guest, block.plus(100)), "tuesday");
    let cut = cluster.intercept(Traffic::Io, &[guest.gateway], &[last]);
    let read = cluster.begin_read(guest, block.plus(99));
    assert!(cluster.stalls(read), "the replicas without the data must not answer with zeroes");
    cluster.release(cut);
    assert_eq!(cluster.finish(read), Ok("tuesday"));

    for node in wiped {
        cluster.set_capacity(node, 1 << 30);
    }
    cluster.settle();
    assert_eq!(cluster.copy_on(wiped[0], block.plus(99)), Some("tuesday"));
}

/// After an accepted loss only the first replica has the block, which does not fit the two small ones.
fn leave_the_data_on_one_replica(sim: Sim) -> (Cluster, Block, [HostId; 3]) {
    let (mut cluster, guest, block) = monday(sim);
    for number in 1..=100 {
        cluster.write(guest, block.plus(number), "tuesday");
    }
    cluster.settle();
    let replicas @ [_, small @ ..] = cluster.replicas(block);
    for node in small {
        cluster.wipe(node);
    }
    for node in small {
        cluster.set_capacity(node, SMALL_BYTES);
    }
    cluster.accept_loss();
    cluster.run_for(minutes(1));
    let lacks_it = |&block: &Block| small.iter().all(|&node| cluster.copy_on(node, block) == Some(""));
    let only = (1..=100).map(|number| block.plus(number)).rfind(lacks_it).unwrap();
    (cluster, only, replicas)
}

#[test]
fn a_block_that_fitted_only_a_drive_that_is_then_wiped_is_not_read_before_the_operator_accepts_its_loss() {
    type Scene = fn(&mut Cluster, Block, [HostId; 3]);
    let overwrite: Scene = |cluster, block, [last, small @ ..]| {
        let resyncs = cluster.intercept(Traffic::ResyncData, &[last], &small);
        small.into_iter().for_each(|node| cluster.set_capacity(node, 1 << 30));
        let guest = cluster.open(cluster.gateway(2), block);
        cluster.intercept(Traffic::Writes, &[guest.gateway], &small);
        cluster.begin_write(guest, block, "wednesday");
        cluster.wait_for_copy(last, block, "wednesday");
        cluster.stop(guest.gateway, Ending::Kill);
        cluster.wipe(last);
        cluster.lose(resyncs);
    };
    let lose_power: Scene = |cluster, _, [last, small @ ..]| {
        cluster.wipe(last);
        cluster.stop_all(&small, Ending::PowerLoss);
        small.into_iter().for_each(|node| cluster.launch(node));
    };
    for scene in
        [|cluster: &mut Cluster, _, [last, ..]: [HostId; 3]| cluster.wipe(last), overwrite, lose_power]
    {
        let (mut cluster, block, replicas @ [last, small @ ..]) =
            leave_the_data_on_one_replica(seven_nodes());
        scene(&mut cluster, block, replicas);
        cluster.start(last);
        let guest = cluster.take_over(cluster.gateway(1), block);
        let read = cluster.begin_read(guest, block);
        assert!(!cluster.comes_within(minutes(1), |cluster| cluster.has_ended(read)));
        assert_eq!(cluster.state().plan_loss(&[]).unwrap().lost_slots, [cluster.slot_id(block)]);

        small.into_iter().for_each(|node| cluster.set_capacity(node, 1 << 30));
        cluster.accept_loss();
        let guest = cluster.take_over(cluster.gateway(1), block);
        cluster.write(guest, block, "thursday");
        assert_eq!(cluster.read(guest, block), "thursday");
    }
}

#[test]
fn a_block_whose_only_copy_is_wiped_reads_as_an_error_after_the_loss_is_accepted() {
    let (mut cluster, block, [last, ..]) = leave_the_data_on_one_replica(seven_nodes());
    cluster.wipe(last);
    cluster.start(last);
    cluster.accept_loss();

    let guest = cluster.take_over(cluster.gateway(1), block);
    let read = cluster.begin_read(guest, block);
    let found = cluster.finish(read);
    expect_failure(r#"it reads Ok("")"#, || assert_eq!(found, Err(IoError::Damaged), "it reads {found:?}"));
}

/// Two small replicas resync after an accepted loss, and meanwhile acknowledge the write, if any. A later write
/// reaches only the third, whose drive is replaced while the others still wait for space.
fn read_after_resyncs_that_do_not_fit(acknowledged: Option<&'static str>) -> Result<&'static str, IoError> {
    let (mut cluster, guest, first) = monday(seven_nodes());
    for number in 1..=100 {
        cluster.write(guest, first.plus(number), "monday");
    }
    cluster.settle();
    let ([large, small @ ..], block) = (cluster.replicas(first), first.plus(101));
    for node in small {
        cluster.wipe(node);
    }
    for node in small {
        cluster.set_capacity(node, SMALL_BYTES);
    }
    let resyncs = cluster.intercept(Traffic::Resyncs, &small, &cluster.nodes());
    cluster.intercept_all(Traffic::ConsistencyChecks);
    cluster.accept_loss();
    cluster.wait_until(|cluster| cluster.state().disk(block.disk).unwrap().attachment.is_none());
    let guest = cluster.open(cluster.gateway(2), block);
    if let Some(word) = acknowledged {
        cluster.write(guest, block, word);
    }
    cluster.run_for(MOMENT);
    cluster.intercept(Traffic::Writes, &[guest.gateway], &small);
    cluster.begin_write(guest, block, "tuesday");
    cluster.wait_for_copy(large, block, "tuesday");
    cluster.stop(guest.gateway, Ending::Kill);
    cluster.release(resyncs);
    cluster.run_for(minutes(1));
    assert!(
        (1..=100).any(|number| small.map(|node| cluster.copy_on(node, first.plus(number))) == [Some(""); 2])
    );

    cluster.wipe(large);
    cluster.start(large);
    cluster.accept_loss();
    let guest = cluster.take_over(cluster.gateway(1), block);
    let read = cluster.begin_read(guest, block);
    cluster.finish(read)
}

#[test]
fn a_write_outlasts_resyncs_that_do_not_fit_and_the_loss_of_one_drive() {
    let read = read_after_resyncs_that_do_not_fit(Some("wednesday"));
    assert!(matches!(read, Ok("wednesday" | "tuesday")), "{read:?}");
}

#[test]
fn an_unwritten_block_stays_readable_after_resyncs_that_do_not_fit_and_the_loss_of_one_drive() {
    let read = read_after_resyncs_that_do_not_fit(None);
    assert!(matches!(read, Ok("" | "tuesday")), "{read:?}");
}

/// The operator gives up a holder that is `Out` with the last data of a block. The rest of its zone is `Out` too, unless
/// the holder `is_replaced`. Returns what the block reads as before it is back, and once it has been
/// released and has rejoined, and the holder's copy just before its release.
fn read_after_a_given_up_holder_returns(
    is_replaced: bool,
    is_drive_old: bool,
) -> ([&'static str; 2], Option<&'static str>) {
    let (mut cluster, only, [last, small @ ..]) =
        leave_the_data_on_one_replica(seven_nodes().zones(3).grace(minutes(1)));
    let first = Block { number: 0, ..only };
    let (backup, guest) = (cluster.back_up(last), cluster.open(cluster.gateway(2), first));
    let discard = cluster.begin_zero(guest, first);
    cluster.finish(discard).unwrap();
    cluster.run_for(cluster.lease() * 2);
    cluster.stop_all(&[last, small[0]], Ending::PowerLoss);
    if is_drive_old {
        cluster.restore(last, backup);
    }
    cluster.launch_with_capacity(small[0], SMALL_BYTES);
    cluster.wait_until(|cluster| cluster.takes_requests(small[0]));
    let mut zone = cluster.nodes_but(&[last]);
    zone.retain(|&node| !is_replaced && cluster.member(node).zone == cluster.member(last).zone);
    cluster.stop_all(&zone, Ending::Goodbye);
    zone.push(last);
    cluster.wait_until(|cluster| zone.iter().all(|&node| cluster.member(node).state == MemberState::Out));
    let lacks_data = |&block: &Block| small.iter().all(|&node| cluster.copy_on(node, block) == Some(""));
    let block = (1..=99).map(|number| first.plus(number)).rfind(lacks_data).unwrap();
    cluster.accept_loss();
    let guest = cluster.take_over(cluster.gateway(1), block);
    let before = cluster.read(guest, block);

    cluster.run_for(minutes(1));
    cluster.launch(last);
    for node in small {
        cluster.set_capacity(node, 1 << 30);
    }
    cluster.run_for(minutes(3));
    assert_eq!(cluster.read(guest, block), before);
    let copy = cluster.copy_on(last, block);
    cluster.release_drive(last);
    cluster.run_for(minutes(1));
    ([before, cluster.read(guest, block)], copy)
}

#[test]
fn a_holder_that_was_given_up_changes_no_block_when_it_returns() {
    for (is_replaced, is_drive_old) in [(false, false), (false, true), (true, false)] {
        assert_eq!(read_after_a_given_up_holder_returns(is_replaced, is_drive_old).0, [""; 2]);
    }
}

#[test]
fn a_holder_that_was_given_up_brings_the_last_data_of_a_block_back() {
    for is_drive_old in [false, true] {
        let ([_, found], _) = read_after_a_given_up_holder_returns(false, is_drive_old);
        expect_failure(r#"it reads """#, || assert_eq!(found, "tuesday", "it reads {found:?}"));
    }
}

#[test]
fn a_holder_that_was_given_up_keeps_the_last_data_of_a_block_when_it_returns() {
    for is_replaced in [true, false] {
        let (_, copy) = read_after_a_given_up_holder_returns(is_replaced, false);
        assert_eq!(copy, Some("tuesday"), "the copy is erased");
    }
}

#[test]
fn after_an_accepted_loss_a_read_waits_for_the_old_drive_that_has_the_only_data() {
    let (mut cluster, guest, block) = monday(Sim::new().nodes(7));
    for number in 1..=100 {
        cluster.write(guest, block.plus(number), "tuesday");
    }
    cluster.settle();
    let [last, wiped @ ..] = cluster.replicas(block);
    let backup = cluster.back_up(last);
    cluster.write(guest, block, "wednesday");
    cluster.run_for(cluster.lease() * 2);
    cluster.restore(last, backup);
    for node in wiped {
        cluster.wipe(node);
    }
    for node in wiped {
        cluster.set_capacity(node, SMALL_BYTES);
    }
    cluster.start(last);
    let slow = cluster.intercept(Traffic::Io, &[cluster.gateway(2)], &[last]);
    cluster.accept_loss();
    cluster.run_for(minutes(1));

    let guest = cluster.open(cluster.gateway(2), block);
    let read = cluster.begin_read(guest, block.plus(100));
    assert!(cluster.stalls(read), "the block still has a good copy");
    cluster.release(slow);
    assert_eq!(cluster.finish(read), Ok("tuesday"));
}

#[test]
fn with_one_replica_full_and_one_absent_a_write_is_refused_if_that_was_full_too_and_waits_if_not() {
    for (capacities, is_refused) in
        [([SMALL_BYTES, 2 * SMALL_BYTES], true), ([SMALL_BYTES, 1 << 40], true), ([1 << 40; 2], false)]
    {
        let (mut cluster, guest, block) = monday(Sim::new());
        let [full, absent, third] = cluster.replicas(block);
        cluster.set_capacity(full, SMALL_BYTES);
        for (node, capacity) in [absent, third].into_iter().zip(capacities) {
            cluster.set_capacity(node, capacity);
        }
        cluster.settle();
        for number in 1..=70 {
            let write = cluster.begin_write(guest, block.plus(number), "tuesday");
            assert!(cluster.finish(write).is_ok() || is_refused);
        }
        cluster.stop(absent, Ending::PowerLoss);

        let write = cluster.begin_write(guest, block.plus(71), "wednesday");
        if is_refused {
            assert_eq!(cluster.finish(write), Err(IoError::NoSpace));
            assert_eq!(cluster.read(guest, block.plus(71)), "");
        } else {
            assert!(cluster.stalls(write));
        }
    }
}

#[test]
fn a_write_gets_no_error_while_one_replica_is_full_and_another_that_has_space_reboots() {
    let (mut cluster, guest, block) = monday(Sim::new());
    let [full, rebooting, third] = cluster.replicas(block);
    for (node, bytes) in [(full, SMALL_BYTES), (rebooting, 2 * SMALL_BYTES), (third, 2 * SMALL_BYTES)] {
        cluster.set_capacity(node, bytes);
        cluster.settle();
    }
    for number in 1..=70 {
        cluster.write(guest, block.plus(number), "tuesday");
    }
    cluster.stop(rebooting, Ending::Goodbye);
    let write = cluster.begin_write(guest, block.plus(71), "wednesday");
    cluster.run_for(cluster.lease());
    cluster.launch_with_capacity(rebooting, 2 * SMALL_BYTES);

    assert_eq!(cluster.finish(write), Ok(""));
}

#[test]
fn a_write_waits_for_a_rebooting_replica_that_was_once_full_and_has_had_room_since() {
    reboot_a_replica_that_was_once_full(Sim::new());
}

fn reboot_a_replica_that_was_once_full(sim: Sim) {
    let (mut cluster, guest, block) = monday(sim);
    let [full, rebooting, third] = cluster.replicas(block);
    for (node, bytes) in [(full, SMALL_BYTES), (rebooting, 2 * SMALL_BYTES)] {
        cluster.set_capacity(node, bytes);
        cluster.settle();
    }
    let too_long = cluster.begin_long_write(guest, block.plus(200), 200, "tuesday");
    assert_eq!(cluster.finish(too_long), Err(IoError::NoSpace));
    for number in 1..=70 {
        cluster.write(guest, block.plus(number), "tuesday");
    }
    assert_eq!([full, third].map(|node| cluster.copy_on(node, block.plus(70))), [Some(""), Some("tuesday")]);

    cluster.stop(rebooting, Ending::Goodbye);
    let write = cluster.begin_write(guest, block.plus(71), "wednesday");
    assert!(cluster.stalls(write));
    cluster.launch_with_capacity(rebooting, 2 * SMALL_BYTES);
    assert_eq!(cluster.finish(write), Ok(""));
}

#[test]
fn a_write_does_not_wait_for_a_full_replica_that_has_only_taken_overwrites_since() {
    let (mut cluster, guest, block) = monday(Sim::new());
    let [full, absent, _] = cluster.replicas(block);
    for (node, bytes) in [(full, SMALL_BYTES), (absent, 2 * SMALL_BYTES)] {
        cluster.set_capacity(node, bytes);
        cluster.settle();
    }
    let refused = (1..200).find(|&number| {
        let write = cluster.begin_write(guest, block.plus(number), "tuesday");
        cluster.finish(write).is_err()
    });
    // The smallest replica has missed these blocks, so it alone would need space for them.
    for number in 80..100 {
        cluster.write(guest, block.plus(number), "wednesday");
    }
    cluster.stop(absent, Ending::Kill);

    let write = cluster.begin_write(guest, block.plus(refused.unwrap()), "wednesday");

    assert!(!cluster.stalls(write));
    assert_eq!(cluster.finish(write), Err(IoError::NoSpace));
}

#[test]
fn a_write_waits_for_the_home_drive_of_a_vacant_seat_if_another_holder_is_full() {
    for capacity in [1 << 40, 4 * SMALL_BYTES] {
        let (mut cluster, guest, block) = monday(Sim::new());
        let [full, rebooting, _] = cluster.replicas(block);
        cluster.set_capacity(full, SMALL_BYTES);
        cluster.settle();
        cluster.stop(rebooting, Ending::Goodbye);
        cluster.wait_until(|cluster| cluster.standing(rebooting, block) == Some(Standing::Vacant));
        let writes =
            Vec::from_iter((1..=100).map(|it| cluster.begin_write(guest, block.plus(it), "tuesday")));
        cluster.run_for(cluster.lease());
        cluster.launch_with_capacity(rebooting, capacity);

        assert!(writes.into_iter().all(|write| cluster.finish(write).is_ok()));
    }
}

#[test]
fn an_unclean_disk_is_read_in_a_full_cluster_although_one_fill_does_not_fit() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [wiped, others @ ..] = cluster.replicas(block);
    for number in 1..=100 {
        cluster.write(guest, block.plus(number), "tuesday");
    }
    cluster.command(Command::Snapshot { disk: block.disk, name: "first".into() });
    cluster.wait_until(|cluster| cluster.state().snapshot_named("web-1@first").is_some());
    cluster.settle();
    for node in others {
        cluster.set_capacity(node, SMALL_BYTES);
        cluster.settle();
    }
    cluster.wipe(wiped);
    cluster.set_capacity(wiped, SMALL_BYTES);
    cluster.stop(guest.gateway, Ending::Kill);

    let guest = cluster.take_over(cluster.gateway(2), block);
    assert_eq!(cluster.read(guest, block.plus(100)), "tuesday");
}

/// Most slots are empty, so the wiped drive seems to have room for more of them.
#[test]
fn an_unclean_disk_is_read_in_a_full_cluster_although_the_first_levelling_of_a_lost_seat_has_failed() {
    let (mut cluster, guest, block) = monday(Sim::new().auditing_one_write_in(1000));
    cluster.create_disk_of("large", 400 << 30);
    let [wiped, others @ ..] = cluster.replicas(block);
    let write = cluster.begin_long_write(guest, block, 200, "tuesday");
    assert_eq!(cluster.finish(write), Ok(""));
    for node in others {
        cluster.settle();
        cluster.set_capacity(node, SMALL_BYTES);
    }
    cluster.settle();
    take_snapshot(&mut cluster, block, "first");
    cluster.settle();
    let levelling = cluster.intercept(Traffic::Resyncs, &others, &others);
    cluster.wipe(wiped);
    cluster.set_capacity(wiped, SMALL_BYTES);
    cluster.run_for(cluster.lease() * 4);
    assert_eq!(cluster.incoming_replica(block), Some(wiped));
    cluster.lose(levelling);
    cluster.stop(guest.gateway, Ending::Kill);

    let guest = cluster.take_over(cluster.gateway(2), block);
    let read = cluster.begin_long_read(guest, block, 200);
    assert!(cluster.comes_within(minutes(1), |cluster| cluster.has_ended(read)));
    assert_eq!(cluster.finish(read), Ok("tuesday"));
}

/// The returning drive has room for the write, but will never have a seat.
#[test]
fn a_write_beside_a_full_replica_ends_although_a_drive_whose_fill_does_not_fit_has_reserved_its_space() {
    let mut cluster = Sim::new().nodes(3).start();
    let block = cluster.create_disk_of("web-1", 9 * OBJECT_BYTES);
    let guest = cluster.open(cluster.gateway(1), block);
    let [full, returning, _] = cluster.replicas(block);
    cluster.set_capacity(full, 2 * SMALL_BYTES);
    cluster.settle();
    cluster.stop(returning, Ending::Goodbye);
    cluster.wait_until(|cluster| cluster.standing(returning, block) == Some(Standing::Vacant));
    for number in 1..=110 {
        cluster.write(guest, block.plus(number), "tuesday");
    }
    let in_the_same_slot = block.plus(8 * u64::from(OBJECT_BLOCKS));
    assert_eq!(cluster.slot_id(in_the_same_slot), cluster.slot_id(block));
    let write = cluster.begin_long_write(guest, in_the_same_slot, 20, "wednesday");
    assert!(cluster.stalls(write));

    cluster.limit_resyncs_to(returning, SMALL_BYTES / 8);
    cluster.launch_with_capacity(returning, SMALL_BYTES);
    assert!(cluster.comes_within(minutes(1), |cluster| cluster.has_ended(write)), "the write waits");
    assert_eq!(cluster.finish(write), Err(IoError::NoSpace));
}

/// The write needs no reservation, since two drives had ample space.
#[test]
fn a_write_that_was_sent_ends_although_a_drive_whose_fill_does_not_fit_has_stored_it() {
    write_beside_a_fill_that_does_not_fit(Sim::new());
}

fn write_beside_a_fill_that_does_not_fit(sim: Sim) {
    let mut cluster = sim.nodes(3).start();
    let block = cluster.create_disk_of("web-1", 9 * OBJECT_BYTES);
    let guest = cluster.open(cluster.gateway(1), block);
    let [full, replaced, _] = cluster.replicas(block);
    cluster.set_capacity(full, 2 * SMALL_BYTES);
    cluster.settle();
    for number in 1..=110 {
        cluster.write(guest, block.plus(number), "tuesday");
    }
    cluster.wipe(replaced);
    let write = cluster.begin_long_write(guest, block.plus(8 * u64::from(OBJECT_BLOCKS)), 20, "wednesday");
    assert!(cluster.stalls(write));

    cluster.limit_resyncs_to(replaced, SMALL_BYTES / 8);
    cluster.launch_with_capacity(replaced, SMALL_BYTES);
    assert!(cluster.comes_within(minutes(1), |cluster| cluster.has_ended(write)), "the write waits");
    assert_eq!(cluster.finish(write), Err(IoError::NoSpace));
}
