//! A gateway does not overload a slow replica, which would make I/O wait for a hung one (promise 4).

use std::time::Duration;

use paddock_gateway::Tuning;
use paddock_membership::Command;
use paddock_sim::story::{Block, Cluster, Ending, Guest, HostId, Pending, Sim, Thread, Traffic};

use crate::{minutes, monday};

#[test]
fn reads_in_the_queue_of_a_slow_replica_are_not_sent_again() {
    const READS: u64 = 500;
    let sim = Sim::new().tiny_stores().drive_delay(Duration::from_millis(20));
    let (mut cluster, guest, block) = monday(sim.tune(|it| it.gateway.resend = Duration::from_millis(50)));
    let write = cluster.begin_long_write(guest, block, READS, "tuesday");
    assert_eq!(cluster.finish(write), Ok(""));
    cluster.settle();
    let [hung, slow, _] = cluster.replicas(block);
    cluster.pause(hung, &[Thread::Data]);

    let before = cluster.counters(slow).reads;
    let reads = Vec::from_iter((0..READS).map(|number| cluster.begin_read(guest, block.plus(number))));
    for read in reads {
        assert_eq!(cluster.finish(read), Ok("tuesday"));
    }
    cluster.run_for(cluster.lease() * 4);
    // A read may ask for the version first and the data later.
    let served = cluster.counters(slow).reads - before;
    assert!(served <= 2 * READS, "the replica has served {served} reads");
}

#[test]
fn reads_are_not_sent_again_to_a_replica_that_needs_longer_for_each_than_the_gap_between_repeats() {
    for drive_delay in [20, 100].map(Duration::from_millis) {
        read_from_replicas_that_need_long_for_each(1, drive_delay);
    }
}

#[test]
fn nor_are_the_pieces_of_such_reads() {
    for drive_delay in [20, 100].map(Duration::from_millis) {
        read_from_replicas_that_need_long_for_each(4, drive_delay);
    }
}

fn read_from_replicas_that_need_long_for_each(pieces: u16, drive_delay: Duration) {
    const READS: u64 = 20;
    const BLOCKS: u64 = 256;
    let sim = Sim::new().tiny_stores().drive_delay(drive_delay);
    let sim = sim.tune(|it| it.gateway.read_piece_blocks = 256 / pieces);
    let (mut cluster, guest, block) = monday(sim.tune(|it| it.gateway.resend = Duration::from_millis(50)));
    // In this order no two neighbours lie in a row on a drive, so each takes a read of its own.
    for number in (0..BLOCKS).rev() {
        cluster.write(guest, block.plus(number), "tuesday");
    }
    cluster.settle();

    let served = |cluster: &Cluster| cluster.replicas(block).map(|it| cluster.counters(it).reads);
    let before: u64 = served(&cluster).iter().sum();
    for _ in 0..READS {
        let read = cluster.begin_long_read(guest, block, BLOCKS);
        assert_eq!(cluster.finish(read), Ok("tuesday"));
    }
    cluster.run_for(minutes(1));
    // A read may ask each replica for the versions first, and for the data later.
    let served = served(&cluster).iter().sum::<u64>() - before;
    assert!(served <= 6 * READS * u64::from(pieces), "the replicas have served {served} reads");
}

#[test]
fn reads_are_not_sent_again_while_a_slow_replica_refuses_those_of_an_older_epoch() {
    const READS: u64 = 500;
    let sim = Sim::new().tiny_stores().drive_delay(Duration::from_millis(20));
    let (mut cluster, guest, block) = monday(sim.tune(|it| it.gateway.resend = Duration::from_millis(50)));
    let write = cluster.begin_long_write(guest, block, READS, "tuesday");
    assert_eq!(cluster.finish(write), Ok(""));
    cluster.settle();
    let [away, first, second] = cluster.replicas(block);
    cluster.pause(away, &[Thread::Data]);

    let served = |cluster: &Cluster| cluster.counters(first).reads + cluster.counters(second).reads;
    let before = served(&cluster);
    let reads = Vec::from_iter((0..READS).map(|number| cluster.begin_read(guest, block.plus(number))));
    cluster.run_for(Duration::from_millis(100));
    crate::make_epoch(&mut cluster);
    let unanswered = reads.iter().filter(|&&read| !cluster.has_ended(read)).count();
    assert!(unanswered > reads.len() / 2, "only {unanswered} reads span the two epochs");
    for read in reads {
        assert_eq!(cluster.finish(read), Ok("tuesday"));
    }
    cluster.run_for(cluster.lease() * 4);
    // A read asks both replicas in each of the two epochs, and may have to ask one of them again for the data.
    let served = served(&cluster) - before;
    assert!(served <= 5 * READS, "the replicas have served {served} reads");
}

#[test]
fn an_answer_counts_although_the_gateway_has_taken_its_request_for_lost() {
    let (mut cluster, guest, block) = monday(Sim::new());
    let answers = cluster.intercept(Traffic::Io, &cluster.nodes(), &[guest.gateway]);
    let read = cluster.begin_read(guest, block);
    cluster.run_for(Tuning::default().forget * 2);

    cluster.intercept(Traffic::Io, &[guest.gateway], &cluster.nodes());
    cluster.release(answers);
    assert!(!cluster.stalls(read));
    assert_eq!(cluster.finish(read), Ok("monday"));
}

#[test]
fn one_dropped_request_while_a_replica_is_away_does_not_open_the_window_of_a_disk() {
    // A probe can end the third replica's silence at any time.
    for quarters in 1..=16 {
        write_some_quarters_of_a_silence_after_a_dropped_request(quarters);
    }
}

fn write_some_quarters_of_a_silence_after_a_dropped_request(quarters: u32) {
    let sim = Sim::new().tune(|it| (it.gateway.fairness.window, it.gateway.fairness.shared_window) = (2, 1));
    let (mut cluster, guest, block) = monday(sim);
    let [away, sound, _] = cluster.replicas(block);
    cluster.write_to(&[away, sound], guest, block, "tuesday");
    cluster.stop(away, Ending::Goodbye);
    cluster.run_for(Tuning::default().silence * quarters / 4);

    let writes = (1..=100).map(|number| cluster.begin_write(guest, block.plus(number), "wednesday"));
    let writes = Vec::from_iter(writes);
    assert_eq!(cluster.finish(writes[10]), Ok(""));
    assert_eq!(cluster.copy_on(sound, block.plus(50)), Some(""));
    for write in writes {
        assert_eq!(cluster.finish(write), Ok(""));
    }
}

#[test]
fn a_lost_write_is_repeated_although_no_request_follows_it() {
    let (mut cluster, guest, block) = monday(Sim::new());
    let [hung, unlucky, _] = cluster.replicas(block);
    cluster.pause(hung, &[Thread::Data]);
    let lost = cluster.intercept(Traffic::Io, &[guest.gateway], &[unlucky]);
    let write = cluster.begin_write(guest, block, "tuesday");
    cluster.wait_until(|cluster| cluster.has_intercepted(lost));
    cluster.lose(lost);

    let Tuning { resend, retry, .. } = Tuning::default();
    assert!(cluster.comes_within(resend + retry * 2, |cluster| cluster.has_ended(write)));
}

#[test]
fn a_slow_start_holds_up_no_read_while_the_replicas_have_no_space_for_an_earlier_write() {
    let (mut cluster, guest, block) = monday(Sim::new());
    let [hung, ..] = cluster.replicas(block);
    cluster.create_disk("other");
    cluster.pause(hung, &[Thread::Data]);
    for node in cluster.nodes_but(&[hung]) {
        cluster.fill_drive(node);
    }
    cluster.begin_long_write(guest, block.plus(1), 64, "tuesday");
    cluster.run_for(Tuning::default().resend * 3 / 5);
    crate::make_epoch(&mut cluster);

    let read = cluster.begin_read(guest, block);
    assert!(!cluster.stalls(read));
    assert_eq!(cluster.finish(read), Ok("monday"));
}

#[test]
fn a_guest_on_a_slow_link_makes_progress_while_a_rebalance_makes_epochs() {
    write_beside_a_rebalance(2 << 40, |_| Duration::from_millis(600));
}

#[test]
fn a_guest_makes_progress_beside_a_rebalance_although_its_round_trips_take_longer_than_two_leases() {
    // Only every other batch of moves makes an epoch, so this must be over twice the ordinary gap.
    write_beside_a_rebalance(12 << 40, |lease| lease * 6);
}

fn write_beside_a_rebalance(bytes_to_move: u64, round_trip_by_lease: impl Fn(Duration) -> Duration) {
    let sim = Sim::new().nodes(4).tune(|it| it.consensus.balancer.max_moves = 1);
    let (mut cluster, guest, block) = monday(sim);
    cluster.create_disk_of("large", bytes_to_move);
    cluster.command(Command::SetWeight { node: cluster.id(cluster.nodes()[0]), weight: 1000 });
    cluster.wait_until(|cluster| cluster.state().moves().next().is_some());

    // Requests and answers are held back in turn, so no answer comes sooner than the round trip.
    let mut requests = cluster.intercept(Traffic::Io, &[guest.gateway], &cluster.nodes());
    let (write, first_epoch) = (cluster.begin_write(guest, block, "tuesday"), cluster.state().epoch());
    for _ in 0..20 {
        let answers = cluster.intercept(Traffic::Io, &cluster.nodes(), &[guest.gateway]);
        cluster.release(requests);
        requests = cluster.intercept(Traffic::Io, &[guest.gateway], &cluster.nodes());
        cluster.run_for(round_trip_by_lease(cluster.lease()));
        cluster.release(answers);
        cluster.run_for(Duration::from_millis(10));
        if cluster.has_ended(write) && cluster.state().epoch().0 > first_epoch.0 + 3 {
            break;
        }
    }
    assert!(cluster.state().epoch().0 > first_epoch.0 + 3, "the rebalance goes on too");
    assert!(cluster.has_ended(write), "the epochs have starved the write");
    let is_moving = |cluster: &Cluster| cluster.state().moves().next().is_some();
    assert!(cluster.comes_within(minutes(1), is_moving), "the rebalance ended too early to be in the way");
}

#[test]
fn a_write_that_waits_for_a_full_window_is_not_overtaken_for_ever() {
    let sim = Sim::new().tune(|it| it.gateway.window_bytes = 64 << 10);
    let (mut cluster, guest, block) = monday(sim.auditing_one_write_in(1000));
    cluster.limit_link_of(guest.gateway, 480 << 10);

    // Four writes fill the window, and each that ends is replaced at once.
    let begin = |cluster: &mut Cluster, at| cluster.begin_long_write(guest, block.plus(at * 4), 4, "tuesday");
    let mut writes = Vec::from_iter((0..4u64).map(|at| (at, begin(&mut cluster, at))));
    let (last, deadline) = (begin(&mut cluster, 4), cluster.age() + Duration::from_secs(2));
    while !cluster.has_ended(last) {
        assert!(cluster.age() < deadline, "the link has carried twenty later writes");
        cluster.run_for(Duration::from_millis(10));
        for (at, write) in &mut writes {
            if cluster.has_ended(*write) {
                *write = begin(&mut cluster, *at);
            }
        }
    }
}

#[test]
fn the_pings_of_a_long_round_trip_do_not_keep_a_window_shut() {
    let (mut cluster, guest, block) = monday(Sim::new().tune(|it| it.gateway.window_bytes = 2 << 10));
    let ends = [vec![guest.gateway], cluster.nodes()];
    let hold =
        |cluster: &mut Cluster, from: usize| cluster.intercept(Traffic::Io, &ends[from], &ends[1 - from]);
    let mut held = [0, 1].map(|from| hold(&mut cluster, from));
    let writes = [0, 4].map(|at| cluster.begin_long_write(guest, block.plus(at), 4, "tuesday"));

    // Whenever the replies arrive, further requests are on their way.
    for _ in 0..20 {
        cluster.run_for(Duration::from_millis(300));
        for from in [1, 0] {
            cluster.release(held[from]);
            held[from] = hold(&mut cluster, from);
        }
    }
    assert_eq!(writes.map(|write| cluster.has_ended(write)), [true; 2]);
}

/// How many writes end in half a minute, over a link that could carry 300, while epochs follow each other. Three copies
/// of each write take 0.1 s, and `depth` of them are under way.
fn writes_over_a_slow_link(depth: u64, has_epoch_at_once: bool) -> u64 {
    let sim = Sim::new().nodes(3).tune(|it| it.gateway.resend = Duration::from_millis(50));
    let (mut cluster, guest, block) = monday(sim.auditing_one_write_in(1000));
    cluster.limit_link_of(guest.gateway, 480 << 10);

    let begin = |cluster: &mut Cluster, at| cluster.begin_long_write(guest, block.plus(at * 4), 4, "tuesday");
    let mut writes = Vec::from_iter((0..depth).map(|at| (at, begin(&mut cluster, at))));
    if has_epoch_at_once {
        cluster.ask_for_epoch();
    }
    let mut ended = 0;
    for _ in 0..30 * 20 {
        cluster.run_for(Duration::from_millis(50));
        cluster.ask_for_epoch();
        for (at, write) in &mut writes {
            if cluster.has_ended(*write) {
                (*write, ended) = (begin(&mut cluster, *at), ended + 1);
            }
        }
    }
    ended
}

#[test]
fn repeats_leave_most_of_a_slow_link_to_the_guest_while_epochs_follow_each_other() {
    let ended = writes_over_a_slow_link(8, false);
    assert!(ended > 150, "only {ended} writes have ended");
}

/// With several writes under way, the answers to the earlier ones would show that the later ones are only queued.
#[test]
fn a_lone_write_is_not_repeated_while_it_is_still_on_a_slow_link() {
    let (mut cluster, guest, block) =
        monday(Sim::new().tune(|it| it.gateway.resend = Duration::from_millis(50)));
    cluster.limit_link_of(guest.gateway, 480 << 10);
    let began = cluster.age();
    // The link needs five seconds for these.
    for _ in 0..50 {
        let write = cluster.begin_long_write(guest, block, 4, "tuesday");
        cluster.finish(write).unwrap();
    }
    let took = cluster.age() - began;
    assert!(took < Duration::from_millis(5500), "the writes took {took:?}");
}

#[test]
fn writes_end_although_their_queue_on_a_slow_link_is_longer_than_any_gap_between_epochs() {
    for (depth, least) in [(100, 75), (200, 25)] {
        let ended = writes_over_a_slow_link(depth, false);
        assert!(ended > least, "only {ended} writes have ended at depth {depth}");
    }
}

#[test]
fn an_epoch_right_after_a_burst_does_not_fill_a_slow_link_twice() {
    let ended = writes_over_a_slow_link(100, true);
    assert!(ended > 75, "only {ended} writes have ended");
}

/// Begins some work on a clone, whose origin then loses a snapshot in each round trip of its `sender`. The work must end
/// before the removals do.
fn beside_quick_removals<Work: Copy>(
    begin: impl FnOnce(&mut Cluster, Guest, Block) -> Work,
    sender: impl FnOnce(&Cluster, Work) -> HostId,
    has_ended: impl FnOnce(&Cluster, Work) -> bool,
) -> (Cluster, Work) {
    let (mut cluster, _, block) = monday(Sim::new());
    let (disk, name) = (block.disk, |number: usize| format!("s{number}"));
    for number in 0..=50 {
        cluster.command(Command::Snapshot { disk, name: name(number) });
        cluster.run_for(cluster.lease() / 4);
    }
    let clone = cluster.clone_disk(block, "s0", "web-2");
    let guest = cluster.open(cluster.gateway(2), clone);
    assert_eq!(cluster.read(guest, clone), "monday");

    let mut requests = cluster.intercept(Traffic::Io, &cluster.everyone(), &cluster.nodes());
    let work = begin(&mut cluster, guest, clone);
    let senders = [sender(&cluster, work)];
    let replicas = cluster.nodes_but(&senders);
    for number in 1..=50 {
        cluster.run_for(Duration::from_millis(50));
        let answers = cluster.intercept(Traffic::Io, &replicas, &senders);
        cluster.release(requests);
        requests = cluster.intercept(Traffic::Io, &senders, &replicas);
        cluster.command(Command::RemoveSnapshot { disk, name: name(number) });
        cluster.run_for(Duration::from_millis(50));
        cluster.release(answers);
    }
    assert!(has_ended(&cluster, work), "the revisions have starved it");
    cluster.release(requests);
    (cluster, work)
}

fn answer_beside_quick_removals(
    begin: impl FnOnce(&mut Cluster, Guest, Block) -> Pending,
) -> (Cluster, Pending) {
    beside_quick_removals(begin, |cluster, _| cluster.gateway(2), Cluster::has_ended)
}

#[test]
fn a_clone_is_read_although_snapshots_of_its_origin_are_removed_faster_than_a_round_trip() {
    let (mut cluster, read) = answer_beside_quick_removals(Cluster::begin_read);
    assert_eq!(cluster.finish(read), Ok("monday"));
}

#[test]
fn quick_removals_starve_no_discard_of_a_clone() {
    let (mut cluster, discard) = answer_beside_quick_removals(Cluster::begin_long_zero);
    assert_eq!(cluster.finish(discard), Ok(""));
}

#[test]
fn quick_removals_starve_no_block_status_of_a_clone() {
    let (mut cluster, status) =
        answer_beside_quick_removals(|cluster, guest, clone| cluster.begin_long_status(guest, clone, None));
    assert_eq!(cluster.shows_hole(status), Ok(false));
}

#[test]
fn quick_removals_starve_no_flattening() {
    let flatten = |cluster: &mut Cluster, _, clone: Block| {
        cluster.command(Command::Flatten { disk: clone.disk });
        cluster.wait_until(|cluster| cluster.disk(clone).history.flattening);
        clone
    };
    let copier = |cluster: &Cluster, clone| {
        cluster.host_with(cluster.state().transfer_node(cluster.disk(clone)).unwrap().drive(1))
    };
    beside_quick_removals(flatten, copier, |cluster, clone| {
        cluster.state().base(cluster.disk(clone).top).is_none()
    });
}

#[test]
fn lost_requests_keep_no_window_shut_although_a_late_answer_looks_like_a_queue() {
    let (mut cluster, guest, block) = monday(Sim::new().tune(|it| it.gateway.window_bytes = 8 << 10));
    let [hung, unlucky, _] = cluster.replicas(block);
    let delayed = cluster.intercept(Traffic::Writes, &[guest.gateway], &[unlucky]);
    cluster.write(guest, block.plus(1), "tuesday");
    cluster.run_for(Tuning::default().forget * 3 / 4);
    cluster.release(delayed);
    cluster.wait_until(|cluster| cluster.copy_on(unlucky, block.plus(1)).is_some());
    cluster.run_for(Tuning::default().retry);

    let lost = cluster.intercept(Traffic::Writes, &[guest.gateway], &[unlucky]);
    for number in 2..5 {
        cluster.write(guest, block.plus(number), "tuesday");
    }
    cluster.lose(lost);
    cluster.pause(hung, &[Thread::Data]);

    let read = cluster.begin_read(guest, block);
    assert!(cluster.comes_within(Tuning::default().retry * 4, |cluster| cluster.has_ended(read)));
    assert_eq!(cluster.finish(read), Ok("monday"));
}
