//! A gateway skips only what it knows to be unwritten (object-map rule).
//!
//! Each block lies in the 17th object of its disk, whose slot is that of the first. A request from the disk's start asks
//! that slot about the first object, and may skip the 17th.

use std::num::NonZeroU64;

use paddock_gateway::IoError;
use paddock_membership::{Command, Limits, MemberState, Standing};
use paddock_sim::story::{Block, Cluster, Ending, Guest, HostId, Sim, Traffic};
use paddock_types::{Generation, OBJECT_BLOCKS, OBJECT_BYTES};

use crate::layers::{finish_transfers, hold_transfers, remove_snapshot, take_snapshot};
use crate::migrating::open_at_destination;
use crate::{MOMENT, minutes, orphan_tuesday, seven_nodes};

const OBJECT: u64 = OBJECT_BLOCKS as u64;

fn empty_disk(sim: Sim) -> (Cluster, Guest, Block) {
    let mut cluster = sim.start();
    let block = cluster.create_disk_of("web-1", 1000 * OBJECT_BYTES).plus(16 * OBJECT);
    let guest = cluster.open(cluster.gateway(1), block);
    (cluster, guest, block)
}

/// Asks twice, since the first request finds the maps empty.
#[track_caller]
fn is_hole(cluster: &mut Cluster, guest: Guest, block: Block, since: Option<Generation>) -> bool {
    let [_, second] = [(); 2].map(|()| {
        let status = cluster.begin_long_status(guest, block, since);
        cluster.shows_hole(status).unwrap()
    });
    second
}

/// Fills the maps while these nodes answer later than the others, though not so late that they count as silent.
fn list_with_late(cluster: &mut Cluster, late: &[HostId], guest: Guest, block: Block) {
    let answers = cluster.intercept(Traffic::Io, late, &[guest.gateway]);
    let status = cluster.begin_long_status(guest, block, None);
    cluster.run_for(MOMENT / 3);
    cluster.release(answers);
    cluster.shows_hole(status).unwrap();
}

/// Afterwards the gateway no longer remembers what it has written.
fn reopen(cluster: &mut Cluster, guest: Guest, block: Block) -> Guest {
    cluster.close(guest);
    cluster.run_for(MOMENT);
    cluster.open(guest.gateway, block)
}

fn reads(cluster: &Cluster) -> u64 {
    cluster.nodes().into_iter().map(|node| cluster.counters(node).reads).sum()
}

fn sealed(cluster: &Cluster, block: Block, snapshot: &str) -> Option<Generation> {
    cluster.disk(block).history.snapshot_named(snapshot).map(|it| it.sealed)
}

/// Takes the snapshot "base", and opens a clone of it.
fn open_clone(cluster: &mut Cluster, of: Block, name: &str) -> (Guest, Block) {
    take_snapshot(cluster, of, "base");
    finish_transfers(cluster);
    let clone = cluster.clone_disk(of, "base", name);
    (cluster.open(cluster.gateway(1), clone), clone)
}

#[test]
fn a_discard_or_a_status_of_a_thousand_unwritten_objects_reads_few_of_them() {
    let (mut cluster, _, image) = empty_disk(Sim::new());
    let (guest, clone) = open_clone(&mut cluster, image.plus(983 * OBJECT), "web-2");

    let discard = cluster.begin_long_zero(guest, clone);
    cluster.finish(discard).unwrap();
    let after_discard = reads(&cluster);
    assert!(is_hole(&mut cluster, guest, clone, None));

    assert!(after_discard < 400, "the discard took {after_discard} reads");
    assert!(reads(&cluster) - after_discard <= 2 * 16 * 3);
}

#[test]
fn an_object_that_one_replica_has_missed_is_no_hole() {
    let (mut cluster, guest, block) = empty_disk(Sim::new());
    let [lacking, others @ ..] = cluster.replicas(block);
    cluster.intercept_all(Traffic::Resyncs);
    cluster.write_to(&others, guest, block, "monday");
    let guest = reopen(&mut cluster, guest, block);

    list_with_late(&mut cluster, &others, guest, block);

    assert_eq!(cluster.copy_on(lacking, block), Some(""));
    assert!(!is_hole(&mut cluster, guest, block, None));
}

#[test]
fn an_object_beyond_the_first_page_of_a_listing_is_no_hole() {
    let (mut cluster, guest, first) = empty_disk(Sim::new().tune(|it| it.replica.max_objects_per_page = 1));
    let (middle_guest, middle) = open_clone(&mut cluster, first, "web-2");
    let last = middle.plus(16 * OBJECT);
    for block in [middle, last] {
        cluster.write(middle_guest, block, "monday");
    }
    cluster.close(guest);

    let (guest, clone) = open_clone(&mut cluster, last, "web-3");

    assert_eq!(cluster.read(guest, clone), "monday");
}

/// From format 4 on, the gateway's watermarks would give the drive away.
#[test]
fn a_drive_that_has_gone_back_does_not_make_a_hole_of_what_it_has_lost() {
    let (mut cluster, _, image) = empty_disk(seven_nodes().in_format_3());
    let (writer, middle) = open_clone(&mut cluster, image, "web-2");
    let mut replicas = cluster.replicas(middle);
    replicas.sort_by_key(|&node| cluster.leader() == Some(node));
    let [forgetful, keeper, _] = replicas;
    cluster.write(writer, middle.plus(16 * OBJECT), "sunday");
    cluster.settle();
    let (resyncs, backup) = (cluster.intercept_all(Traffic::ResyncData), cluster.back_up(forgetful));
    // Neither the voters nor the writer's gateway may get to tell that the drive has gone back.
    let heartbeats = cluster.intercept(Traffic::Heartbeats, &[forgetful], &cluster.nodes());
    cluster.write_to(&[forgetful, keeper], writer, middle, "monday");
    hold_transfers(&mut cluster);
    take_snapshot(&mut cluster, middle, "base");
    cluster.stop_all(&[forgetful, writer.gateway], Ending::PowerLoss);
    cluster.lose(heartbeats);
    cluster.restore(forgetful, backup);
    cluster.launch(writer.gateway);
    cluster.start(forgetful);
    cluster.run_for(MOMENT);
    let clone = cluster.clone_disk(middle, "base", "web-3");
    let guest = cluster.open(writer.gateway, clone);
    assert_eq!(cluster.standing(forgetful, middle), Some(Standing::Unverified));

    let answers = cluster.intercept(Traffic::Io, &[keeper], &[guest.gateway]);
    let read = cluster.begin_read(guest, clone);
    cluster.run_for(MOMENT * 3);
    cluster.release(answers);
    cluster.release(resyncs);

    assert_eq!(cluster.finish(read), Ok("monday"));
}

#[test]
fn a_discard_covers_an_orphan_write_in_an_object_that_only_one_replica_has() {
    let (mut cluster, guest, block) = empty_disk(Sim::new().tune(|it| it.gateway.unlisted_bytes = 0));
    let [hider, other, _] = cluster.replicas(block);
    cluster.intercept_all(Traffic::Resyncs);
    cluster.intercept_all(Traffic::ConsistencyChecks);
    // The first write to a replica asks for space, and so reaches no minority.
    cluster.write(guest, block.plus(16 * OBJECT), "sunday");
    orphan_tuesday(&mut cluster, guest, block, &[hider]);
    let guest = cluster.take_over(cluster.gateway(2), block);
    list_with_late(&mut cluster, &[hider], guest, Block { number: 15 * OBJECT, ..block });

    let discard = cluster.begin_long_zero(guest, block);
    cluster.finish(discard).unwrap();

    assert_eq!(cluster.read_from(&[hider, other], guest, block), "");
}

#[test]
fn a_discard_does_not_skip_a_write_that_still_waits_for_its_turn() {
    let (mut cluster, guest, block) = empty_disk(Sim::new());
    assert!(is_hole(&mut cluster, guest, block, None));
    let limits = Limits { operations_per_second: NonZeroU64::new(50), ..Limits::default() };
    cluster.command(Command::LimitDisk { disk: block.disk, limits });
    cluster.run_for(MOMENT);
    for _ in 0..4 {
        cluster.begin_read(guest, block.plus(1));
    }

    cluster.begin_write(guest, block, "monday");
    let discard = cluster.begin_long_zero(guest, block);
    cluster.finish(discard).unwrap();

    assert_eq!(cluster.read(guest, block), "");
}

#[test]
fn a_gateway_that_has_lost_its_disk_reports_no_hole_where_the_next_has_written() {
    let (mut cluster, former, block) = empty_disk(Sim::new());
    assert!(is_hole(&mut cluster, former, block, None));
    let entries = cluster.intercept(Traffic::Events, &cluster.nodes(), &[former.gateway]);
    let next = cluster.take_over(cluster.gateway(2), block);
    cluster.write(next, block, "monday");

    let status = cluster.begin_long_status(former, block, None);
    cluster.run_for(MOMENT);
    cluster.release(entries);

    assert_eq!(cluster.shows_hole(status), Err(IoError::Fenced));
}

#[test]
fn a_gateway_that_gets_its_disk_back_finds_what_another_has_written() {
    let (mut cluster, first, block) = empty_disk(Sim::new());
    assert!(is_hole(&mut cluster, first, block, None));
    cluster.close(first);
    let second = cluster.open(cluster.gateway(2), block);
    cluster.write(second, block, "monday");
    cluster.close(second);

    let guest = cluster.open(first.gateway, block);

    assert!(!is_hole(&mut cluster, guest, block, None));
}

#[test]
fn a_migration_s_destination_reports_no_hole_where_the_source_has_written_since() {
    let (mut cluster, source, block) = empty_disk(Sim::new());
    let destination = open_at_destination(&mut cluster, block);
    assert!(is_hole(&mut cluster, destination, block, None));

    cluster.write(source, block, "monday");

    assert!(!is_hole(&mut cluster, destination, block, None));
}

#[test]
fn a_discard_counts_as_a_change_from_its_submission_on() {
    let (mut cluster, guest, block) = empty_disk(Sim::new());
    cluster.write(guest, block, "monday");
    take_snapshot(&mut cluster, block, "first");
    let (guest, since) = (reopen(&mut cluster, guest, block), sealed(&cluster, block, "first"));
    assert!(is_hole(&mut cluster, guest, block, since));

    cluster.begin_long_zero(guest, block);
    let meanwhile = cluster.begin_long_status(guest, block, since);

    assert_eq!(cluster.shows_hole(meanwhile), Ok(false));
    assert!(!is_hole(&mut cluster, guest, block, since));
}

#[test]
fn the_changes_since_a_snapshot_are_those_of_every_later_layer_and_cost_no_read_of_the_earlier_ones() {
    let (mut cluster, guest, block) = empty_disk(Sim::new());
    take_snapshot(&mut cluster, block, "first");
    cluster.write(guest, block, "monday");
    for name in ["second", "third"] {
        take_snapshot(&mut cluster, block, name);
    }
    let guest = reopen(&mut cluster, guest, block);
    let [first, second] = ["first", "second"].map(|name| sealed(&cluster, block, name));

    assert!(is_hole(&mut cluster, guest, block, second));
    let before = reads(&cluster);
    assert!(is_hole(&mut cluster, guest, block, second));
    assert_eq!(reads(&cluster) - before, 2 * 8 * 2);

    assert!(!is_hole(&mut cluster, guest, block, first));
    remove_snapshot(&mut cluster, block, "first");
    finish_transfers(&mut cluster);
    assert!(!is_hole(&mut cluster, guest, block, first));
}

#[test]
fn a_read_in_the_last_of_many_clones_takes_as_many_requests_as_in_the_first() {
    let (mut cluster, mut guest, mut block) = empty_disk(Sim::new());
    cluster.write(guest, block, "monday");
    for number in 0..8 {
        (guest, block) = open_clone(&mut cluster, block, &format!("clone-{number}"));
        // Every other clone has the object, but not the block.
        cluster.write(guest, block.plus(1 + number % 2 * OBJECT), "tuesday");
    }
    assert_eq!(cluster.read(guest, block), "monday");

    let before = reads(&cluster);
    assert_eq!(cluster.read(guest, block), "monday");

    assert_eq!(reads(&cluster) - before, 4);
}

#[test]
fn a_clone_that_mostly_reads_its_base_asks_both_at_once_until_that_stops() {
    let (mut cluster, writer, image) = empty_disk(Sim::new());
    cluster.write(writer, image, "monday");
    let (guest, block) = open_clone(&mut cluster, image, "web-2");
    let first_requests = |cluster: &mut Cluster, word| {
        let held = cluster.intercept(Traffic::Io, &[guest.gateway], &cluster.nodes());
        let read = cluster.begin_read(guest, block);
        cluster.wait_until(|cluster| cluster.has_intercepted(held));
        let requests = cluster.intercepted(held);
        cluster.release(held);
        assert_eq!(cluster.finish(read), Ok(word));
        requests
    };

    assert_eq!([(); 8].map(|()| first_requests(&mut cluster, "monday")), [2, 2, 2, 2, 2, 2, 4, 4]);
    cluster.write(guest, block, "tuesday");
    assert_eq!([(); 5].map(|()| first_requests(&mut cluster, "tuesday")), [4, 4, 4, 2, 2]);
}

#[test]
fn a_late_answer_about_a_clone_is_not_taken_for_one_about_its_base() {
    for (lacking, late) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
        let sim = Sim::new().nodes(3).tune(|it| it.gateway.base_reads_for_head_start = 0);
        let (mut cluster, writer, image) = empty_disk(sim);
        let [lacking, late] = [lacking, late].map(|index| cluster.nodes()[index]);
        cluster.intercept_all(Traffic::Resyncs);
        hold_transfers(&mut cluster);
        cluster.write_to(&cluster.nodes_but(&[lacking]), writer, image, "monday");
        take_snapshot(&mut cluster, image, "base");
        let block = cluster.clone_disk(image, "base", "web-2");
        let guest = cluster.open(writer.gateway, block);
        // By then the gateway no longer avoids the node that has missed the write.
        cluster.run_for(minutes(1));

        let base_data = cluster.intercept(Traffic::Data, &cluster.nodes(), &[guest.gateway]);
        let late_answers = cluster.intercept(Traffic::Io, &[late], &[guest.gateway]);
        let read = cluster.begin_read(guest, block);
        for answers in [late_answers, base_data] {
            cluster.run_for(MOMENT / 3);
            cluster.release(answers);
        }
        assert_eq!(cluster.finish(read), Ok("monday"));
    }
}

#[test]
fn a_clone_does_not_go_by_the_map_of_a_removed_snapshot_whose_layer_its_base_has_taken() {
    let (mut cluster, _, image) = empty_disk(Sim::new());
    let (middle_guest, middle) = open_clone(&mut cluster, image, "web-2");
    let (guest, earlier) = open_clone(&mut cluster, middle, "web-3");
    assert_eq!(cluster.read(guest, earlier), "");
    let layer = cluster.state().base(cluster.disk(earlier).top);
    cluster.command(Command::Flatten { disk: earlier.disk });
    cluster.wait_until(|cluster| cluster.state().base(cluster.disk(earlier).top).is_none());
    cluster.write(middle_guest, middle, "monday");
    remove_snapshot(&mut cluster, middle, "base");
    finish_transfers(&mut cluster);

    let (guest, later) = open_clone(&mut cluster, middle, "web-4");

    assert_eq!(cluster.state().base(cluster.disk(later).top), layer);
    assert_eq!(cluster.read(guest, later), "monday");
}

#[test]
fn a_clone_of_a_clone_is_read_while_one_replica_is_silent_and_another_is_catching_up() {
    let (mut cluster, _, image) = empty_disk(Sim::new());
    let (middle_guest, middle) = open_clone(&mut cluster, image, "web-2");
    let [returning, silent, _] = cluster.replicas(middle);
    cluster.write(middle_guest, middle, "monday");
    let (guest, clone) = open_clone(&mut cluster, middle, "web-3");
    cluster.stop(returning, Ending::PowerLoss);
    // The node takes long to fetch this, which lies in the slot that the read would list.
    let missed = cluster.begin_long_write(middle_guest, middle.plus(16 * OBJECT), OBJECT, "tuesday");
    cluster.finish(missed).unwrap();
    cluster.limit_resyncs_to(returning, 100 << 10);
    cluster.start(returning);
    cluster.intercept(Traffic::Io, &[guest.gateway], &[silent]);

    assert_eq!(cluster.read(guest, clone), "monday");

    assert_eq!(cluster.member(returning).state, MemberState::CatchingUp);
}
