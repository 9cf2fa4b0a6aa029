//! A drive that has lost its seat returns by being made equal to two others. Its old copy is only a cache (fill rule).

use paddock_gateway::IoError;
use paddock_membership::{Command, Intent, MemberState, Standing};
use paddock_sim::story::{Block, Cluster, Ending, Guest, HostId, Interception, Sim, Traffic};
use paddock_types::{BLOCK_BYTES, OBJECT_BLOCKS, OBJECT_BYTES};
use paddock_wire::Refusal;

use crate::damage::corrupt;
use crate::full_cluster::SMALL_BYTES;
use crate::levelling::await_levelling;
use crate::{MOMENT, begin_move, is_verified, minutes, monday, orphan_tuesday, set_intent, seven_nodes};

/// The first replica stops with an orphan write of "tuesday" to `block`. Another gateway checks the disk without it, and
/// its guest is returned.
fn leave_with_an_orphan(cluster: &mut Cluster, dead: Guest, block: Block) -> (HostId, Guest) {
    let [home, ..] = cluster.replicas(block);
    let resyncs = cluster.intercept_all(Traffic::Resyncs);
    orphan_tuesday(cluster, dead, block, &[home]);
    cluster.stop(home, Ending::Goodbye);
    cluster.lose(resyncs);
    let guest = cluster.take_over(cluster.gateway(2), block);
    cluster.wait_until(|cluster| cluster.is_clean(block));
    assert_eq!(
        (cluster.standing(home, block), cluster.copy_on(home, block)),
        (Some(Standing::Vacant), Some("tuesday"))
    );
    (home, guest)
}

#[test]
fn a_fill_lowers_an_orphan_write_wherever_it_lies() {
    // Over an older write, beside one, and in an object that no seat has.
    for (number, expected) in [(0, "monday"), (1, ""), (OBJECT_BLOCKS.into(), "")] {
        let mut cluster = seven_nodes().start();
        let first = cluster.create_disk_of("web-1", 2 * OBJECT_BYTES);
        let (dead, block) = (cluster.open(cluster.gateway(1), first), first.plus(number));
        cluster.write(dead, first, "monday");
        cluster.settle();
        let (home, guest) = leave_with_an_orphan(&mut cluster, dead, block);

        let reports = cluster.intercept(Traffic::Notices, &[home], &cluster.everyone());
        cluster.start(home);
        cluster.wait_for_copy(home, block, expected);
        cluster.release(reports);
        cluster.settle();

        assert_eq!(cluster.read_from(&cluster.replicas(block)[..2], guest, block), expected);
    }
}

#[test]
fn an_old_copy_serves_no_request_for_an_object_that_it_has_not_compared() {
    let (mut cluster, dead, block) = monday(seven_nodes());
    let (home, guest) = leave_with_an_orphan(&mut cluster, dead, block);
    let resyncs = cluster.intercept(Traffic::Resyncs, &[home], &cluster.nodes());
    cluster.start(home);
    cluster.run_for(MOMENT);

    assert_eq!(cluster.read_at(home, block, cluster.state().epoch()), Err(Refusal::NotReady));
    cluster.write(guest, block.plus(1), "wednesday");
    cluster.run_for(MOMENT);
    assert_eq!(cluster.copy_on(home, block.plus(1)), Some(""));

    cluster.release(resyncs);
    cluster.settle();
    assert_eq!(
        [block, block.plus(1)].map(|it| cluster.copy_on(home, it)),
        [Some("monday"), Some("wednesday")]
    );
}

/// A catch-up alone would keep the orphan write, since that has the higher version.
#[test]
fn an_old_copy_answers_no_read_with_an_orphan_write_although_it_has_missed_nothing() {
    let (mut cluster, dead, block) = monday(seven_nodes());
    let (home, _) = leave_with_an_orphan(&mut cluster, dead, block);
    cluster.intercept(Traffic::ResyncData, &cluster.nodes(), &[home]);
    cluster.start(home);
    cluster.run_for(MOMENT);
    assert_eq!(cluster.read_at(home, block, cluster.state().epoch()), Err(Refusal::NotReady));
}

#[test]
fn an_old_copy_stores_a_write_at_once_if_it_lacks_the_object() {
    let (mut cluster, guest, first) = monday(Sim::new());
    let [home, ..] = cluster.replicas(first);
    let mut disks = (0..).map(|number| cluster.create_disk(&format!("other-{number}")));
    let block = disks.next().unwrap();
    let other = cluster.open(guest.gateway, block);
    cluster.stop(home, Ending::Goodbye);
    cluster.wait_until(|cluster| cluster.standing(home, block) == Some(Standing::Vacant));
    cluster.intercept(Traffic::Resyncs, &[home], &cluster.nodes());
    cluster.start(home);
    cluster.run_for(cluster.lease());

    cluster.write(other, block, "tuesday");

    cluster.wait_for_copy(home, block, "tuesday");
}

#[test]
fn a_fill_lowers_nothing_in_an_object_that_has_taken_a_write() {
    let (mut cluster, dead, block) = monday(seven_nodes());
    let (home, guest) = leave_with_an_orphan(&mut cluster, dead, block);
    let [_, sources @ ..] = cluster.replicas(block);
    let pages = sources.map(|source| cluster.intercept(Traffic::ResyncData, &[source], &[home]));
    cluster.start(home);
    cluster.wait_until(|cluster| pages.iter().any(|&page| cluster.has_intercepted(page)));
    let [late, prompt] = if cluster.has_intercepted(pages[0]) { pages } else { [pages[1], pages[0]] };
    cluster.release(prompt);
    // The write has the object compared with the other source, while the page with "monday" is on its way.
    cluster.write(guest, block, "wednesday");
    cluster.wait_for_copy(home, block, "wednesday");

    cluster.release(late);

    assert!(!cluster.comes_within(MOMENT, |cluster| cluster.copy_on(home, block) != Some("wednesday")));
}

#[test]
fn a_fill_does_not_count_a_seat_that_has_lost_power_meanwhile() {
    let (mut cluster, _, block) = monday(seven_nodes());
    let resyncs = cluster.intercept_all(Traffic::Resyncs);
    let moving = begin_move(&mut cluster, block);
    let (incoming, [unproven, partner]) = (moving.incoming_replica, moving.remaining_replicas);
    let report = cluster.intercept(Traffic::ResyncReports, &[incoming], &cluster.everyone());
    let partner_s_answers = cluster.intercept(Traffic::Resyncs, &[partner], &cluster.nodes());
    cluster.release(moving.handover);
    cluster.stop(unproven, Ending::PowerLoss);
    cluster.start(unproven);
    cluster.release(resyncs);

    assert!(!cluster.comes_within(minutes(1), |cluster| cluster.has_intercepted(report)));
    assert_eq!(cluster.incoming_replica(block), Some(incoming));
    cluster.release(partner_s_answers);
    cluster.wait_until(|cluster| cluster.has_intercepted(report));
}

#[test]
fn a_fill_keeps_no_orphan_write_that_its_source_has_lost_since() {
    let (mut cluster, dead, first) =
        monday(seven_nodes().without_spares().tune(|it| it.replica.max_steps_per_task = 1));
    // The fill takes this block first, and is then held up by the others that its drive has missed.
    let block = first.plus(900);
    cluster.write(dead, block, "monday");
    cluster.settle();
    let [home, source, other] = cluster.replicas(block);
    cluster.stop(home, Ending::Goodbye);
    await_levelling(&mut cluster, block);
    let missed = cluster.begin_long_write(dead, first, 200, "sunday");
    assert_eq!(cluster.finish(missed), Ok(""));
    let to_other = cluster.intercept(Traffic::Resyncs, &[home], &[other]);
    let from_source = cluster.intercept(Traffic::Resyncs, &[source], &[home]);
    cluster.start(home);
    cluster.run_for(minutes(1));

    let (before, repairs) =
        (cluster.back_up(source), cluster.intercept(Traffic::Resyncs, &[other], &[source]));
    orphan_tuesday(&mut cluster, dead, block, &[source]);
    let heartbeats = cluster.intercept(Traffic::Heartbeats, &[source], &cluster.everyone());
    cluster.release(from_source);
    cluster.wait_for_copy(home, block, "tuesday");
    let pages = cluster.intercept(Traffic::ResyncData, &[source, other], &[home]);
    cluster.release(to_other);
    cluster.run_for(MOMENT);
    cluster.restore(source, before);
    cluster.lose(heartbeats);
    cluster.lose(repairs);
    cluster.start(source);
    let standings = [home, source].map(|it| cluster.standing(it, block).unwrap());
    assert_eq!(standings, [Standing::Vacant, Standing::Unverified]);

    let guest = cluster.take_over(cluster.gateway(2), block);
    cluster.wait_until(|cluster| cluster.is_clean(block));
    cluster.run_for(MOMENT);
    assert_eq!(cluster.read_from(&[source, other], guest, block), "monday");
    cluster.release(pages);
    cluster.settle();
    assert_eq!(cluster.read_from(&[home, other], guest, block), "monday");
}

#[test]
fn a_full_drive_makes_room_with_the_discards_that_it_has_missed_wherever_they_lie() {
    for (discarded, written) in [(0, 112), (112, 0)] {
        let mut cluster = Sim::new().nodes(3).start();
        let first = cluster.create_disk("web-1");
        let (guest, replicas @ [home, ..]) =
            (cluster.open(cluster.gateway(1), first), cluster.replicas(first));
        for node in replicas {
            cluster.set_capacity(node, SMALL_BYTES);
            cluster.settle();
        }
        let nearly_a_store = |from: u64| (0..56).map(move |nth| first.plus(from + 2 * nth));
        nearly_a_store(discarded).for_each(|block| cluster.write(guest, block, "monday"));
        cluster.settle();
        cluster.stop(home, Ending::Goodbye);
        await_levelling(&mut cluster, first);
        for block in nearly_a_store(discarded) {
            let zeroing = cluster.begin_zero(guest, block);
            assert_eq!(cluster.finish(zeroing), Ok(""));
        }
        nearly_a_store(written).for_each(|block| cluster.write(guest, block, "tuesday"));

        cluster.launch_with_capacity(home, SMALL_BYTES);

        cluster.wait_until(|cluster| is_verified(cluster, home, first));
        assert!(nearly_a_store(written).all(|block| cluster.copy_on(home, block) == Some("tuesday")));
    }
}

#[test]
fn a_wiped_drive_is_filled_beside_one_whose_fill_does_not_fit() {
    let (mut cluster, guest, block) = monday(seven_nodes().without_spares());
    let [small, wiped, _] = cluster.replicas(block);
    cluster.set_capacity(small, SMALL_BYTES);
    cluster.settle();
    cluster.stop(small, Ending::Goodbye);
    await_levelling(&mut cluster, block);
    (1..=100).for_each(|number| cluster.write(guest, block.plus(number), "tuesday"));
    cluster.launch_with_capacity(small, SMALL_BYTES);
    cluster.run_for(minutes(1));
    assert_eq!(cluster.incoming_replica(block), Some(small));

    cluster.wipe(wiped);
    cluster.start(wiped);

    assert_eq!(cluster.read(guest, block.plus(100)), "tuesday");
    assert_eq!(cluster.incoming_replica(block), Some(small));
}

#[test]
fn a_slot_whose_third_drive_fills_up_while_it_runs_gets_a_copy_on_another_after_the_grace_period() {
    let (mut cluster, guest, block) = monday(seven_nodes().grace(minutes(1)));
    let [small, ..] = cluster.replicas(block);
    cluster.set_capacity(small, SMALL_BYTES);
    cluster.settle();
    for number in 1..=100 {
        cluster.write(guest, block.plus(number), "tuesday");
    }
    cluster.run_for(minutes(1) / 2);
    assert!(cluster.replicas(block).contains(&small));

    cluster.run_for(minutes(2));

    for node in cluster.replicas(block) {
        assert_eq!(cluster.copy_on(node, block.plus(100)), Some("tuesday"));
    }
    assert_eq!(cluster.member(small).state, MemberState::Up);
}

#[test]
fn a_full_drive_stays_up_if_only_other_zones_have_room() {
    let (mut cluster, guest, block) = monday(Sim::new().nodes(6).zones(3).grace(minutes(1)));
    let [small, ..] = cluster.replicas(block);
    for node in cluster.nodes() {
        if cluster.member(node).zone == cluster.member(small).zone {
            cluster.set_capacity(node, SMALL_BYTES);
            cluster.settle();
        }
    }
    for number in 1..=100 {
        cluster.write(guest, block.plus(number), "tuesday");
    }
    let epoch = cluster.state().epoch();

    cluster.run_for(minutes(2));

    assert!(cluster.health(small).slots.degraded > 0);
    assert_eq!(cluster.state().epoch(), epoch);
}

#[test]
fn a_slot_whose_third_drive_is_too_full_to_catch_up_gets_a_copy_on_another() {
    let (mut cluster, guest, block) = monday(seven_nodes().grace(minutes(1)));
    let [small, ..] = cluster.replicas(block);
    cluster.set_capacity(small, SMALL_BYTES);
    cluster.settle();
    cluster.stop(small, Ending::Goodbye);
    await_levelling(&mut cluster, block);
    for number in 1..=100 {
        cluster.write(guest, block.plus(number), "tuesday");
    }
    cluster.launch_with_capacity(small, SMALL_BYTES);
    cluster.run_for(minutes(3));

    let copies = cluster.slot(block).holders().count();
    assert_eq!(copies, 3, "a copy is missing");
    assert_eq!(cluster.member(small).state, MemberState::Up);

    cluster.set_capacity(small, 64 << 20);
    cluster.settle();
    assert_eq!(cluster.read(guest, block.plus(100)), "tuesday");
}

#[test]
fn a_node_whose_fill_awaits_a_levelling_is_up_once_the_disk_is_removed() {
    let (mut cluster, _, block) = monday(seven_nodes());
    let [wiped, ..] = cluster.replicas(block);
    cluster.intercept_all(Traffic::Resyncs);
    cluster.wipe(wiped);
    cluster.start(wiped);
    cluster.command(Command::Snapshot { disk: block.disk, name: "daily".into() });
    cluster.wait_until(|cluster| cluster.slot(block).moving.is_some_and(|it| it.incoming().is_none()));
    cluster.command(Command::RemoveSnapshot { disk: block.disk, name: "daily".into() });
    cluster.run_for(MOMENT);

    cluster.command(Command::purge(block.disk, true));

    cluster.wait_until(|cluster| cluster.state().disk(block.disk).is_none());
    cluster.wait_until(|cluster| cluster.member(wiped).state == MemberState::Up);
}

#[test]
fn an_old_copy_whose_comparison_does_not_fit_holds_up_no_read() {
    let (mut cluster, dead, block) = monday(seven_nodes().without_spares());
    for number in 1..=100 {
        cluster.write(dead, block.plus(number), "monday");
        let zeroing = cluster.begin_zero(dead, block.plus(number));
        assert_eq!(cluster.finish(zeroing), Ok(""));
    }
    let (home, guest) = leave_with_an_orphan(&mut cluster, dead, block);
    let [_, holders @ ..] = cluster.replicas(block);
    for number in 1..=100 {
        cluster.write(guest, block.plus(number), "wednesday");
    }
    // Damage makes a read hear every drive.
    corrupt(&mut cluster, &holders, block.plus(99), |_| {});
    cluster.launch_with_capacity(home, SMALL_BYTES);
    cluster.wait_until(|cluster| cluster.incoming_replica(block) == Some(home));

    let read = cluster.begin_read(guest, block.plus(99));

    assert_eq!(cluster.finish(read), Err(IoError::Damaged));
    assert_eq!(cluster.read(guest, block), "monday");
}

#[test]
fn a_fill_fetches_only_what_its_drive_lacks_and_counts_that_by_its_cause() {
    const BLOCKS: u64 = 256;
    let bytes = |blocks| blocks * BLOCK_BYTES as u64;
    for is_wiped in [false, true] {
        let (mut cluster, guest, block) = monday(Sim::new().auditing_one_write_in(0));
        let write = cluster.begin_long_write(guest, block, BLOCKS, "monday");
        cluster.finish(write).unwrap();
        cluster.settle();
        let [home, ..] = cluster.replicas(block);
        cluster.stop(home, Ending::Goodbye);
        cluster.wait_until(|cluster| cluster.standing(home, block) == Some(Standing::Vacant));
        cluster.write(guest, block.plus(100), "tuesday");
        if is_wiped {
            cluster.wipe(home);
        }

        cluster.start(home);
        cluster.settle();

        let received = cluster.counters(home).resync_received_bytes;
        let (counted, lacking) = if is_wiped { (received.repair, BLOCKS) } else { (received.catch_up, 1) };
        assert!(
            counted > bytes(lacking) && received.total() < bytes(lacking + 1) * 102 / 100,
            "{received:?}"
        );
        assert_eq!(received.moves, 0);
    }
}

#[test]
fn an_old_copy_stays_until_three_other_drives_are_running_and_verified() {
    let (mut cluster, _, block) = monday(seven_nodes());
    let moving = begin_move(&mut cluster, block);
    moving.await_fill(&mut cluster);
    let (old, [unproven, absent]) = (moving.outgoing_replica, moving.remaining_replicas);
    let offers = cluster.intercept(Traffic::Resyncs, &[old], &cluster.nodes());
    moving.hand_over(&mut cluster, block);
    let is_deleted = |cluster: &Cluster| cluster.objects_on(old) == 0;

    cluster.stop(absent, Ending::Goodbye);
    cluster.release(offers);
    assert!(!cluster.comes_within(minutes(1), is_deleted), "a holder is absent");
    let reports = cluster.intercept(Traffic::Notices, &[unproven], &cluster.everyone());
    cluster.stop(unproven, Ending::PowerLoss);
    [unproven, absent].into_iter().for_each(|node| cluster.start(node));
    assert!(!cluster.comes_within(minutes(1), is_deleted), "a holder is unverified");

    cluster.release(reports);
    cluster.wait_until(is_deleted);
}

/// Has a drive resync "wednesday", which lies in a layer that the removal of the snapshot "daily" coalesces away.
type Resyncing = fn(&mut Cluster, Guest, Block) -> HostId;

#[test]
fn a_resync_misses_no_block_whenever_a_snapshot_is_removed() {
    let scenes: [(&str, Resyncing); 4] = [
        ("a move", move_a_seat),
        ("a return", return_with_an_orphan),
        ("a levelling", level),
        ("a verification", verify),
    ];
    for (name, scene) in scenes {
        for is_coalesce_logged in [false, true] {
            let has_had_every_step = (0..20).any(|steps| {
                let (is_complete, copies) = remove_a_snapshot_after(scene, steps, is_coalesce_logged);
                assert!(
                    is_complete || copies == [Some("monday"), Some("wednesday")],
                    "{name}, after {steps} steps: {copies:?}"
                );
                is_complete
            });
            assert!(has_had_every_step, "{name} does not end");
        }
    }
}

/// Returns whether the resync had ended before, and what its drive has of the first two blocks when it ends.
fn remove_a_snapshot_after(
    scene: Resyncing,
    steps: usize,
    is_logged: bool,
) -> (bool, [Option<&'static str>; 2]) {
    let step_by_step = seven_nodes().tune(|it| {
        (it.replica.late_after, it.replica.max_steps_per_task) = (minutes(1), 1);
        // Otherwise a repair would make up for the resync before its report.
        it.replica.report_delay = Default::default();
    });
    let (mut cluster, guest, block) = monday(step_by_step);
    take_snapshot(&mut cluster, block, "daily");
    let drive = scene(&mut cluster, guest, block);
    let hold_queries =
        |cluster: &mut Cluster| cluster.intercept(Traffic::Resyncs, &[drive], &cluster.nodes());
    let report = cluster.intercept(Traffic::ResyncReports, &[drive], &cluster.everyone());
    let mut queries = hold_queries(&mut cluster);
    let step = |cluster: &mut Cluster, queries: Interception| {
        cluster.wait_until(|cluster| cluster.has_intercepted(queries) || cluster.has_intercepted(report));
        cluster.release(queries);
        hold_queries(cluster)
    };
    for _ in 0..steps {
        queries = step(&mut cluster, queries);
    }
    cluster.run_for(MOMENT);
    let is_complete = cluster.has_intercepted(report);

    // The drive misses the coalesce's copy too, unless the quorum needs it.
    let source = cluster.replicas(block).into_iter().rfind(|&node| node != drive).unwrap();
    if cluster.slot(block).replica_set().is_write_quorum(|node| node != cluster.drive(drive)) {
        cluster.intercept(Traffic::Writes, &cluster.nodes(), &[drive]);
    }
    let objects = cluster.objects_on(source);
    cluster.command(Command::RemoveSnapshot { disk: block.disk, name: "daily".into() });
    if is_logged {
        cluster.comes_within(minutes(1), |cluster| cluster.disk(block).history.sealed.len() == 1);
    } else if cluster.comes_within(minutes(1), |cluster| cluster.objects_on(source) < objects) {
        cluster.intercept_all(Traffic::Events);
    }
    cluster.release(queries);
    cluster.wait_until(|cluster| cluster.has_intercepted(report));
    (is_complete, [block, block.plus(1)].map(|block| cluster.copy_on(drive, block)))
}

fn take_snapshot(cluster: &mut Cluster, block: Block, name: &str) {
    cluster.command(Command::Snapshot { disk: block.disk, name: name.into() });
    cluster.wait_until(|cluster| cluster.disk(block).history.snapshot_named(name).is_some());
    cluster.wait_until(|cluster| !cluster.disk(block).history.needs_background_job());
}

/// Writes "wednesday" to the second block without the drive, and seals it.
fn write_without(cluster: &mut Cluster, drive: HostId, guest: Guest, block: Block) -> Interception {
    let resyncs = cluster.intercept(Traffic::Resyncs, &[drive], &cluster.nodes());
    cluster.write_to(&cluster.nodes_but(&[drive]), guest, block.plus(1), "wednesday");
    take_snapshot(cluster, block, "later");
    resyncs
}

fn move_a_seat(cluster: &mut Cluster, guest: Guest, block: Block) -> HostId {
    cluster.write(guest, block.plus(1), "wednesday");
    take_snapshot(cluster, block, "later");
    set_intent(cluster, cluster.replicas(block)[0], Intent::Drain);
    cluster.wait_until(|cluster| cluster.incoming_replica(block).is_some());
    cluster.incoming_replica(block).unwrap()
}

fn return_with_an_orphan(cluster: &mut Cluster, dead: Guest, block: Block) -> HostId {
    let (home, guest) = leave_with_an_orphan(cluster, dead, block);
    cluster.write(guest, block.plus(1), "wednesday");
    take_snapshot(cluster, block, "later");
    cluster.start(home);
    home
}

fn level(cluster: &mut Cluster, guest: Guest, block: Block) -> HostId {
    let [leaving, behind, _] = cluster.replicas(block);
    let resyncs = write_without(cluster, behind, guest, block);
    cluster.stop(leaving, Ending::Goodbye);
    cluster.wait_until(|cluster| cluster.slot(block).moving.is_some());
    cluster.release(resyncs);
    behind
}

fn verify(cluster: &mut Cluster, guest: Guest, block: Block) -> HostId {
    let [unproven, ..] = cluster.replicas(block);
    let resyncs = write_without(cluster, unproven, guest, block);
    cluster.stop(unproven, Ending::PowerLoss);
    cluster.lose(resyncs);
    cluster.start(unproven);
    assert_eq!(cluster.standing(unproven, block), Some(Standing::Unverified));
    unproven
}

/// The old copy refuses every write as full, but no quorum needs it.
#[test]
fn a_discard_waits_for_a_silent_holder_although_an_old_copy_is_full() {
    let (mut cluster, dead, block) = monday(seven_nodes().without_spares());
    for number in 1..=100 {
        cluster.write(dead, block.plus(number), "monday");
        let zeroing = cluster.begin_zero(dead, block.plus(number));
        assert_eq!(cluster.finish(zeroing), Ok(""));
    }
    let (home, guest) = leave_with_an_orphan(&mut cluster, dead, block);
    let [_, holders @ ..] = cluster.replicas(block);
    for number in 1..=100 {
        cluster.write(guest, block.plus(number), "wednesday");
    }
    for node in holders {
        cluster.set_capacity(node, SMALL_BYTES);
        cluster.wait_until(|cluster| cluster.member(node).state == MemberState::Up);
    }
    cluster.launch_with_capacity(home, SMALL_BYTES);
    cluster.wait_until(|cluster| cluster.incoming_replica(block) == Some(home));
    cluster.write(guest, block, "wednesday");

    let discard = cluster.begin_zero(guest, block);
    let answers = cluster.intercept(Traffic::Io, &[holders[0]], &[guest.gateway]);
    cluster.wait_until(|cluster| cluster.has_intercepted(answers));
    let silence = cluster.intercept(Traffic::Io, &[guest.gateway], &[holders[0]]);
    cluster.release(answers);
    cluster.run_for(minutes(1));
    cluster.release(silence);

    assert_eq!(cluster.finish(discard), Ok(""));
}

/// The gateway would not count such an answer. But nobody who asks the drive may get older data.
#[test]
fn a_drive_that_returns_answers_no_read_of_an_object_before_it_has_fetched_that() {
    for is_wiped in [true, false] {
        let (mut cluster, guest, _) = monday(seven_nodes());
        let block = cluster.create_disk("web-2");
        let writer = cluster.open(guest.gateway, block);
        let [home, ..] = cluster.replicas(block);
        cluster.stop(home, Ending::Goodbye);
        cluster.write(writer, block, "tuesday");
        cluster.wait_until(|cluster| cluster.standing(home, block) == Some(Standing::Vacant));
        if is_wiped {
            cluster.wipe(home);
        }

        let resyncs = cluster.intercept_all(Traffic::Resyncs);
        cluster.start(home);
        cluster.run_for(cluster.lease());
        assert_eq!(cluster.read_at(home, block, cluster.state().epoch()), Err(Refusal::NotReady));

        cluster.intercept_all(Traffic::ResyncReports);
        cluster.release(resyncs);
        cluster.run_for(cluster.lease());
        assert_eq!(cluster.standing(home, block), Some(Standing::Vacant));
        assert_eq!(cluster.read_at(home, block, cluster.state().epoch()), Ok("tuesday"));
    }
}
