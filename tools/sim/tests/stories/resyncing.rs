//! Resyncs pass the same epoch check as guests' requests do (fencing rule), and repair what a scrub finds.

use std::time::Duration;

use paddock_membership::{Command, MemberState};
use paddock_sim::story::{Block, Cluster, Ending, HostId, Sim, Traffic};
use paddock_types::{BLOCK_BYTES, OBJECT_BLOCKS, OBJECT_BYTES};
use paddock_wire::RequestBody;

use crate::{MOMENT, begin_move, minutes, monday, orphan_tuesday, seven_nodes};

#[test]
fn a_late_page_of_a_resync_cannot_bring_back_what_a_former_replica_had() {
    let patient = seven_nodes().tune(|tuning| tuning.replica.resend_interval = minutes(5));
    let (mut cluster, old, block) = monday(patient);
    let moving = begin_move(&mut cluster, block);
    moving.await_fill(&mut cluster);
    let page = cluster.intercept(Traffic::ResyncData, &[moving.outgoing_replica], &moving.remaining_replicas);
    cluster.intercept(Traffic::ResyncData, &[moving.outgoing_replica], &[moving.incoming_replica]);
    // The take-over starts a repair, which must not be the resync that asks for the page: it would give up on it.
    let repair = cluster.intercept(Traffic::Resyncs, &moving.remaining_replicas, &[moving.outgoing_replica]);
    orphan_tuesday(&mut cluster, old, block, &[moving.outgoing_replica]);
    cluster.command(Command::TakeOver { disk: block.disk });
    cluster.run_for(minutes(1));
    cluster.release(repair);
    cluster.wait_until(|cluster| cluster.has_intercepted(page));
    moving.hand_over(&mut cluster, block);

    let new = cluster.open(cluster.gateway(2), block);
    cluster.wait_until(|cluster| cluster.is_clean(block));
    assert_eq!(cluster.read(new, block), "monday");
    cluster.release(page);
    cluster.run_for(MOMENT);
    assert_eq!(cluster.read_from(&moving.remaining_replicas, new, block), "monday");
}

/// It may have missed the revocation of its source, which could then give it any blocks.
#[test]
fn a_replica_takes_no_blocks_from_another_while_it_has_no_lease() {
    let (mut cluster, guest, block) = monday(Sim::new());
    let [first, second, behind] = cluster.replicas(block);
    let resyncs = cluster.intercept(Traffic::Resyncs, &[behind], &[first, second]);
    cluster.write_to(&[first, second], guest, block, "tuesday");
    // Nothing is ordered, so no new epoch voids the answers.
    let events = cluster.intercept_all(Traffic::Events);
    let heartbeats = cluster.intercept(Traffic::Heartbeats, &cluster.everyone(), &[behind]);
    cluster.run_for(cluster.lease() * 2);

    cluster.lose(resyncs);
    cluster.run_for(minutes(1));
    assert_eq!(cluster.copy_on(behind, block), Some("monday"));

    cluster.lose(heartbeats);
    cluster.lose(events);
    cluster.wait_for_copy(behind, block, "tuesday");
}

#[test]
fn a_resync_stores_no_stamp_of_a_generation_that_the_replica_does_not_know() {
    let eager = seven_nodes().tune(|tuning| {
        (tuning.replica.anti_entropy_step, tuning.replica.anti_entropy_rest) = (MOMENT / 4, MOMENT / 4)
    });
    let (mut cluster, old, block) = monday(eager);
    let [ahead, first, second] = cluster.replicas(block);
    cluster.intercept(Traffic::Events, &cluster.everyone(), &[first, second, old.gateway]);
    cluster.intercept(Traffic::Io, &[old.gateway], &[ahead]);
    let new = cluster.take_over(cluster.gateway(2), block);
    cluster.begin_write(new, block, "wednesday");
    cluster.wait_for_copy(ahead, block, "wednesday");
    cluster.run_for(MOMENT * 2);

    // To these two the old gateway is still the writer, so its reads must follow its writes.
    assert_eq!(cluster.read(old, block), "monday");
    cluster.write(old, block, "tuesday");
    assert_eq!(cluster.read(old, block), "tuesday");
}

#[test]
fn a_damaged_block_is_never_returned_and_is_repaired() {
    let (mut cluster, guest, block) = monday(Sim::new());
    let [corrupted, sound, _] = cluster.replicas(block);
    // Corruption in the very last commit may pass for a torn write.
    cluster.write(guest, block.plus(1), "neighbour");
    cluster.settle();
    let resyncs = cluster.intercept_all(Traffic::ResyncData);
    cluster.corrupt_block(corrupted, block);
    assert_eq!(cluster.copy_on(corrupted, block), None);
    assert_eq!(cluster.read_from(&[sound, corrupted], guest, block), "monday");

    cluster.release(resyncs);
    cluster.scrub(corrupted);
    cluster.wait_for_copy(corrupted, block, "monday");
}

#[test]
fn a_scrub_leaves_no_corruption_in_the_write_ahead_log_of_an_idle_node() {
    let (mut cluster, guest, block) = monday(Sim::new());
    let [corrupted, ..] = cluster.replicas(block);
    cluster.write(guest, block.plus(1), "tuesday");
    cluster.run_for(MOMENT);
    cluster.corrupt_block_unnoticed(corrupted, block);
    assert_eq!(cluster.copy_on(corrupted, block), None);

    cluster.scrub(corrupted);
    cluster.run_for(MOMENT);
    assert_eq!(cluster.copy_on(corrupted, block), Some("monday"));
}

#[test]
fn a_scrub_finds_corruption_in_a_table_that_is_in_memory() {
    let (mut cluster, guest, block) = monday(Sim::new());
    let [corrupted, ..] = cluster.replicas(block);
    cluster.write(guest, block.plus(2), "tuesday");
    cluster.settle();
    cluster.scrub(corrupted);
    cluster.run_for(MOMENT);
    cluster.corrupt_stamps(corrupted, block);
    assert_eq!(cluster.copy_on(corrupted, block), None);

    cluster.scrub(corrupted);
    cluster.run_for(cluster.lease());
    assert_eq!(cluster.copy_on(corrupted, block), Some("monday"));
}

#[test]
fn a_scrub_that_finds_corrupt_stamps_reports_damage() {
    let (mut cluster, guest, block) = monday(Sim::new());
    let [corrupted, ..] = cluster.replicas(block);
    cluster.write(guest, block.plus(2), "tuesday");
    cluster.settle();
    cluster.scrub(corrupted);
    cluster.run_for(MOMENT);
    cluster.corrupt_stamps(corrupted, block);

    cluster.scrub(corrupted);
    cluster.run_for(cluster.lease());

    let progress = cluster.scrub_progress(corrupted);
    assert!(!progress.running && progress.damaged_blocks > 0, "{progress:?}");
}

#[test]
fn the_result_of_an_operator_s_scrub_outlasts_the_passes_in_the_background() {
    let (mut cluster, node, _) = slow_to_scrub();
    cluster.scrub(node);
    cluster.wait_until(|cluster| cluster.scrub_progress(node).running);
    cluster.wait_until(|cluster| !cluster.scrub_progress(node).running);
    let result = cluster.scrub_progress(node);

    cluster.run_for(Duration::from_secs(10));

    let later = cluster.scrub_progress(node);
    assert_eq!((later.scrubbed_bytes, later.damaged_blocks), (result.scrubbed_bytes, 1));
}

#[test]
fn a_scrub_that_is_begun_anew_still_counts_the_damage_that_it_had_found() {
    let (mut cluster, node, last) = slow_to_scrub();
    cluster.scrub(node);
    cluster.wait_until(|cluster| cluster.scrub_progress(node).damaged_blocks == 1);
    assert!(cluster.scrub_progress(node).running);

    cluster.scrub(node);
    cluster.run_for(Duration::from_secs(1));
    cluster.wait_until(|cluster| !cluster.scrub_progress(node).running);

    assert_eq!(cluster.copy_on(node, last), Some("monday"));
    assert_eq!(cluster.scrub_progress(node).damaged_blocks, 1);

    cluster.scrub(node);
    cluster.wait_until(|cluster| cluster.scrub_progress(node).running);
    let next = cluster.scrub_progress(node);
    assert_eq!((next.earlier_damaged_blocks, next.damaged_blocks), (1, 0));
}

#[test]
fn a_scrub_that_is_asked_for_again_and_again_still_reaches_the_last_block() {
    let (mut cluster, node, last) = slow_to_scrub();
    for _ in 0..20 {
        cluster.scrub(node);
        cluster.run_for(Duration::from_secs(1));
    }
    assert_eq!(cluster.copy_on(node, last), Some("monday"));
}

#[test]
fn a_node_that_reboots_before_each_scrub_has_ended_still_comes_to_the_last_block() {
    let (mut cluster, node, last) = slow_to_scrub();
    for _ in 0..30 {
        cluster.stop(node, Ending::Goodbye);
        cluster.start(node);
        cluster.run_for(Duration::from_secs(5));
    }
    assert_eq!(cluster.copy_on(node, last), Some("monday"));
}

/// A node that takes over 10 s to scrub, and the last block in its order, which is corrupt.
fn slow_to_scrub() -> (Cluster, HostId, Block) {
    let mut cluster = Sim::new()
        .auditing_one_write_in(0)
        .tune(|tunings| tunings.replica.scrub_rest = Duration::from_secs(2))
        .start();
    cluster.command(Command::CapRecovery(Some(16 << 10)));
    let first = cluster.create_disk_of("web-1", 64 * OBJECT_BYTES);
    let guest = cluster.open(cluster.gateway(1), first);
    let blocks = Vec::from_iter((0..64).map(|object| first.plus(object * u64::from(OBJECT_BLOCKS))));
    for &block in &blocks {
        cluster.write(guest, block, "monday");
    }
    let last = blocks.into_iter().max_by_key(|&block| cluster.slot_id(block)).unwrap();
    let [node, ..] = cluster.replicas(last);
    cluster.settle();
    cluster.stop(node, Ending::Goodbye);
    cluster.start(node);
    cluster.settle();
    cluster.corrupt_block_unnoticed(node, last);
    (cluster, node, last)
}

#[test]
fn an_anti_entropy_pass_reaches_the_last_slot_although_its_peers_are_late_again_and_again() {
    let tick = Duration::from_millis(5);
    let mut cluster = Sim::new()
        .tune(|tunings| {
            let replica = &mut tunings.replica;
            (replica.max_tasks, replica.late_after, replica.retry_delay) = (1, tick, tick / 5);
            (replica.anti_entropy_step, replica.anti_entropy_rest) = (tick, tick);
        })
        .start();
    let disks = Vec::from_iter((0..60).map(|number| cluster.create_disk(&format!("disk-{number}"))));
    let block = disks.into_iter().max_by_key(|&block| cluster.slot_id(block)).unwrap();
    let ([reached, other, _], guest) = (cluster.replicas(block), cluster.open(cluster.gateway(1), block));
    cluster.write(guest, block, "monday");
    cluster.run_for(tick);
    let mut resyncs = cluster.intercept_all(Traffic::Resyncs);
    orphan_tuesday(&mut cluster, guest, block, &[reached]);

    for _ in 0..100 {
        cluster.run_for(tick * 4);
        cluster.release(resyncs);
        cluster.run_for(tick);
        resyncs = cluster.intercept_all(Traffic::Resyncs);
    }
    assert_eq!(cluster.copy_on(other, block), Some("tuesday"));
}

#[test]
fn an_anti_entropy_pass_that_never_rests_does_not_hold_up_a_rebuild() {
    let (mut cluster, _, block) = monday(Sim::new().tune(|tunings| {
        tunings.replica.max_tasks = 1;
        tunings.replica.anti_entropy_step = Duration::from_millis(2);
        tunings.replica.anti_entropy_rest = tunings.replica.anti_entropy_step;
    }));
    cluster.create_disk_of("wide", 1 << 30);
    let [wiped, ..] = cluster.replicas(block);
    cluster.wipe(wiped);
    cluster.start(wiped);
    let node = cluster.id(wiped);
    assert!(cluster.state().unheld_slots(node.drive(1)).next().is_some());

    let is_rebuilt = |cluster: &Cluster| cluster.state().unheld_slots(node.drive(1)).next().is_none();
    assert!(cluster.comes_within(cluster.lease() * 5, is_rebuilt));
}

#[test]
fn anti_entropy_does_not_pile_up_comparisons_while_its_peers_hang() {
    let step = Duration::from_secs(10);
    let sim =
        Sim::new().tune(|it| (it.replica.anti_entropy_step, it.replica.anti_entropy_rest) = (step, step));
    let mut cluster = sim.nodes(3).start();
    cluster.create_disk_of("wide", 32 << 40);
    let node = cluster.nodes()[0];
    let received_in = |cluster: &mut Cluster, time| {
        let before = cluster.counters(node).resync_received_bytes.total();
        cluster.run_for(time);
        cluster.counters(node).resync_received_bytes.total() - before
    };
    let two_visits = received_in(&mut cluster, step * 2);

    let hang = cluster.intercept(Traffic::Resyncs, &cluster.nodes_but(&[node]), &[node]);
    cluster.run_for(step * 8);
    cluster.release(hang);
    let backlog = received_in(&mut cluster, step / 2);
    // Of the eight visits that fell due, one may have begun. The next one can follow it within that time.
    assert!(backlog < 2 * two_visits, "{backlog} bytes, where two visits take {two_visits}");
}

/// Stops a replica of the disk while 16 MiB are written. Returns it, and how long a link of this rate, which it has
/// from now on, takes for them.
fn miss_writes_behind_a_slow_link(cluster: &mut Cluster, bytes_per_second: u64) -> (HostId, Duration) {
    const OBJECTS: u64 = 16;
    const BLOCKS: u64 = 256;
    let first = cluster.create_disk_of("web-1", OBJECTS * OBJECT_BYTES);
    let guest = cluster.open(cluster.gateway(1), first);
    let [slow, ..] = cluster.replicas(first);
    cluster.stop(slow, Ending::Goodbye);
    for object in 0..OBJECTS {
        let write =
            cluster.begin_long_write(guest, first.plus(object * u64::from(OBJECT_BLOCKS)), BLOCKS, "monday");
        cluster.finish(write).unwrap();
    }
    cluster.limit_resyncs_to(slow, bytes_per_second);
    (slow, Duration::from_secs(OBJECTS * BLOCKS * BLOCK_BYTES as u64 / bytes_per_second))
}

#[test]
fn a_catch_up_over_a_slow_link_stores_nearly_all_that_the_link_carries() {
    for bytes_per_second in [64 << 10, 512 << 10, 4 << 20] {
        let mut cluster = Sim::new().nodes(3).auditing_one_write_in(1000).start();
        let (slow, at_full_rate) = miss_writes_behind_a_slow_link(&mut cluster, bytes_per_second);
        cluster.start(slow);

        let has_caught_up = |cluster: &Cluster| cluster.member(slow).state == MemberState::Up;
        assert!(
            cluster.comes_within(at_full_rate * 5 / 4, has_caught_up),
            "at {bytes_per_second} bytes a second"
        );
    }
}

/// A source answers a summary from memory, while its drive still reads the page that was asked for just before.
#[test]
fn a_page_on_a_slow_link_is_not_asked_for_again_because_a_summary_has_overtaken_it() {
    const BYTES_PER_SECOND: u64 = 128 << 10;
    let sim = Sim::new().nodes(3).drive_delay(Duration::from_millis(20)).tune(|it| {
        (it.replica.anti_entropy_step, it.replica.anti_entropy_rest) = (Duration::from_millis(500), MOMENT);
        (it.replica.max_steps_per_task, it.replica.late_after) = (1, Duration::from_millis(100));
        it.replica.resend_interval = Duration::from_secs(1);
    });
    let mut cluster = sim.auditing_one_write_in(1000).start();
    cluster.create_disk_of("idle", 16 * OBJECT_BYTES);
    let block = cluster.create_disk_of("web-1", OBJECT_BYTES);
    let guest = cluster.open(cluster.gateway(1), block);
    let [slow, ..] = cluster.replicas(block);
    cluster.stop(slow, Ending::Goodbye);
    let write = cluster.begin_long_write(guest, block, OBJECT_BLOCKS.into(), "monday");
    cluster.finish(write).unwrap();
    cluster.limit_resyncs_to(slow, BYTES_PER_SECOND);
    cluster.start(slow);

    let at_full_rate = Duration::from_secs(OBJECT_BYTES / BYTES_PER_SECOND);
    let has_caught_up = |cluster: &Cluster| cluster.member(slow).state == MemberState::Up;
    assert!(cluster.comes_within(at_full_rate * 5 / 4, has_caught_up));
}

/// As [`miss_writes_behind_a_slow_link`], and the replica then starts while slots move one at a time.
fn catch_up_beside_a_rebalance(bytes_per_second: u64) -> (Cluster, HostId, Duration) {
    let sim = Sim::new().nodes(7).tune(|it| it.consensus.balancer.max_moves = 1);
    let mut cluster = sim.auditing_one_write_in(1000).start();
    let (slow, at_full_rate) = miss_writes_behind_a_slow_link(&mut cluster, bytes_per_second);
    let heavy = cluster.nodes_but(&[slow])[0];
    for number in 0..4 {
        cluster.create_disk_of(&format!("large-{number}"), 1 << 40);
    }
    cluster.command(Command::SetWeight { node: cluster.id(heavy), weight: 1000 });
    cluster.wait_until(|cluster| cluster.state().moves().next().is_some());
    cluster.start(slow);
    (cluster, slow, at_full_rate)
}

/// At the lower rate a single page takes longer than the gap between two epochs.
#[test]
fn a_catch_up_over_a_slow_link_ends_while_a_rebalance_makes_epochs() {
    for bytes_per_second in [256 << 10, 2 << 20] {
        let (mut cluster, slow, at_full_rate) = catch_up_beside_a_rebalance(bytes_per_second);
        let has_caught_up = |cluster: &Cluster| cluster.member(slow).state == MemberState::Up;
        assert!(
            cluster.comes_within(at_full_rate * 3, has_caught_up),
            "at {bytes_per_second} bytes a second"
        );
        let is_moving = |cluster: &Cluster| cluster.state().moves().next().is_some();
        assert!(
            cluster.comes_within(minutes(1), is_moving),
            "the rebalance ended too early to be in the way"
        );
    }
}

#[test]
fn a_resync_gets_on_beside_a_rebalance_although_one_page_takes_longer_than_two_leases() {
    let (mut cluster, slow, _) = catch_up_beside_a_rebalance(8 << 10);
    // The link carries 18 pages in this time.
    cluster.run_for(minutes(5));

    let first = Block { disk: cluster.state().disk_named("web-1").unwrap().id, number: 0 };
    let pages =
        (0..16).flat_map(|object| (0..8).map(move |page| object * u64::from(OBJECT_BLOCKS) + page * 32));
    let stored = pages.filter(|&number| cluster.copy_on(slow, first.plus(number)) == Some("monday")).count();
    assert!(stored >= 6, "only {stored} pages are stored");
}

#[test]
fn a_catch_up_whose_every_page_is_overtaken_ends_although_small_queries_are_answered_promptly() {
    let sim = Sim::new().nodes(3).tune(|it| {
        (it.replica.anti_entropy_step, it.replica.anti_entropy_rest) = (MOMENT, MOMENT);
        (it.replica.max_steps_per_task, it.replica.late_after) = (2, Duration::from_millis(200));
        it.consensus.epoch_gap = Duration::from_millis(200);
    });
    let mut cluster = sim.auditing_one_write_in(1000).start();
    let block = cluster.create_disk_of("web-1", OBJECT_BYTES);
    let guest = cluster.open(cluster.gateway(1), block);
    let [slow, ..] = cluster.replicas(block);
    cluster.stop(slow, Ending::Goodbye);
    let write = cluster.begin_long_write(guest, block, OBJECT_BLOCKS.into(), "monday");
    cluster.finish(write).unwrap();
    // A page takes a little longer than the gap between epochs, and the object takes eight seconds.
    cluster.limit_resyncs_to(slow, 512 << 10);
    cluster.start(slow);

    let has_caught_up = (0..3 * 8 * 20).any(|_| {
        cluster.ask_for_epoch();
        cluster
            .comes_within(Duration::from_millis(50), |cluster| cluster.member(slow).state == MemberState::Up)
    });
    assert!(has_caught_up, "the catch-up has taken three times as long as its link needs");
}

/// On a slow link the small answers would queue behind the pages. Here only the sources' reads of data are slow.
#[test]
fn a_catch_up_whose_sources_are_slow_only_with_data_ends_while_epochs_follow_each_other() {
    const TICK: Duration = Duration::from_millis(50);
    let sim = Sim::new().tune(|it| {
        (it.replica.anti_entropy_step, it.replica.anti_entropy_rest) = (TICK, TICK);
        (it.replica.late_after, it.consensus.epoch_gap) = (4 * TICK, 4 * TICK);
    });
    let (mut cluster, guest, block) = monday(sim);
    let idle = cluster.create_disk("idle");
    let [slow, ..] = cluster.replicas(block);
    cluster.stop(slow, Ending::Goodbye);
    cluster.write(guest, block, "tuesday");
    let mut pages = cluster.intercept_all(Traffic::ResyncData);
    cluster.start(slow);

    let mut held_for = Duration::ZERO;
    let has_caught_up = (0..200).any(|_| {
        // The repair of an equal slot takes only small queries.
        cluster.ask_as(guest.gateway, slow, RequestBody::Hint { slots: vec![cluster.slot_id(idle)] });
        cluster.ask_for_epoch();
        cluster.run_for(TICK);
        held_for = if cluster.has_intercepted(pages) { held_for + TICK } else { Duration::ZERO };
        if held_for == 8 * TICK {
            cluster.release(pages);
            (pages, held_for) = (cluster.intercept_all(Traffic::ResyncData), Duration::ZERO);
        }
        cluster.member(slow).state == MemberState::Up
    });
    assert!(has_caught_up, "epochs have overtaken every page for ten seconds");
}

#[test]
fn pages_that_were_lost_for_long_do_not_slow_down_the_moves_after_them() {
    let sim = Sim::new().nodes(4).tune(|it| it.consensus.balancer.max_moves = 1);
    let mut cluster = sim.auditing_one_write_in(1000).start();
    let busy = cluster.create_disk_of("busy", 1 << 40);
    let (late, _) = miss_writes_behind_a_slow_link(&mut cluster, 1 << 30);
    let intercept_pages =
        |cluster: &mut Cluster| cluster.intercept(Traffic::ResyncData, &cluster.nodes_but(&[late]), &[late]);
    let mut pages = intercept_pages(&mut cluster);
    cluster.start(late);
    let disk = cluster.disk(busy).id;
    // Three pages in a row are lost for a minute, across an epoch. The next repeat of each is answered at once.
    for objects in 1..=3 {
        cluster.wait_until(|cluster| cluster.has_intercepted(pages));
        cluster.command(Command::GrowDisk { disk, size: (1 << 40) + objects * OBJECT_BYTES });
        cluster.ask_for_epoch();
        cluster.run_for(minutes(1));
        cluster.lose(pages);
        let repeated = intercept_pages(&mut cluster);
        cluster.wait_until(|cluster| cluster.has_intercepted(repeated));
        cluster.release(repeated);
        pages = intercept_pages(&mut cluster);
    }
    cluster.release(pages);
    cluster.wait_until(|cluster| cluster.member(late).state == MemberState::Up);

    let epoch = cluster.state().epoch();
    cluster.command(Command::SetWeight { node: cluster.id(late), weight: 1000 });
    let has_moved = |cluster: &Cluster| cluster.state().epoch().0 > epoch.0 + 4;
    assert!(cluster.comes_within(Duration::from_secs(20), has_moved), "the moves wait for long gaps");
}

/// No answer is late, but none comes in the epoch in which it was asked for.
#[test]
fn a_catch_up_ends_although_epochs_come_faster_than_its_prompt_answers() {
    let sim = Sim::new().nodes(3).tune(|it| {
        (it.replica.late_after, it.consensus.epoch_gap) = (Duration::from_secs(2), Duration::from_millis(10));
    });
    let (mut cluster, guest, block) = monday(sim);
    let [slow, ..] = cluster.replicas(block);
    cluster.stop(slow, Ending::Kill);
    cluster.intercept(Traffic::Io, &[guest.gateway], &[slow]);
    cluster.write(guest, block, "tuesday");
    cluster.limit_resyncs_to(slow, 5 << 10);
    cluster.launch(slow);

    let has_caught_up = (0..600).any(|_| {
        cluster.ask_for_epoch();
        cluster.run_for(Duration::from_millis(50));
        cluster.copy_on(slow, block) == Some("tuesday")
    });
    assert!(has_caught_up, "one block is not fetched in half a minute");
}
