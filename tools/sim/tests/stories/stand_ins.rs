//! During a planned wave another drive takes the new writes, so that one more failure stalls nobody (stand-in rule).

use std::ops::RangeInclusive;
use std::time::Duration;

use paddock_gateway::IoError;
use paddock_health::Code;
use paddock_known_issue::expect_failure;
use paddock_membership::{Command, MemberState, Pass, Standing};
use paddock_sim::story::{Block, Cluster, Ending, Guest, HostId, Interception, Sim, Traffic};
use paddock_types::{BLOCK_BYTES, OBJECT_BLOCKS};

use crate::full_cluster::SMALL_BYTES;
use crate::levelling::await_levelling;
use crate::{MOMENT, minutes, monday, orphan_tuesday};

/// No guest may wait for longer. It is a fiftieth of the lease.
const PROMPTLY: Duration = Duration::from_millis(100);

/// A cluster in which each node is a zone, and the replica `home` of a block that says "monday" is to reboot.
struct Wave {
    cluster: Cluster,
    guest: Guest,
    block: Block,
    home: HostId,
    others: [HostId; 2],
}

impl Wave {
    fn among(nodes: usize) -> Self {
        Self::of(Sim::new().nodes(nodes).zones(nodes))
    }

    fn of(sim: Sim) -> Self {
        let (cluster, guest, block) = monday(sim.grace(minutes(3)));
        let [home, others @ ..] = cluster.replicas(block);
        Self { cluster, guest, block, home, others }
    }

    fn reserve(&mut self) {
        let nodes = vec![self.cluster.id(self.home)];
        self.cluster.command(Command::BeginMaintenance {
            nodes,
            lasts: minutes(60),
            grace: None,
            renews: false,
        });
    }

    /// Returns the stand-in.
    fn begin(&mut self) -> HostId {
        self.reserve();
        self.await_stand_in()
    }

    fn await_stand_in(&mut self) -> HostId {
        self.cluster.wait_until(|cluster| cluster.slot(self.block).stand_in().is_some());
        self.cluster.run_for(MOMENT);
        let is_it = |&node: &HostId| self.cluster.slot(self.block).stands_in(self.cluster.drive(node));
        self.cluster.nodes().into_iter().find(is_it).unwrap()
    }

    fn end(&mut self) {
        self.cluster.command(Command::EndMaintenance { nodes: vec![self.cluster.id(self.home)] });
    }

    fn await_return(&mut self) {
        self.cluster
            .wait_until(|cluster| cluster.standing(self.home, self.block) == Some(Standing::Verified));
    }

    /// Starts the home drive, and keeps it from fetching anything in this pass.
    fn return_up_to(&mut self, pass: Pass) -> Interception {
        let Self { cluster, block, home, .. } = self;
        let report = cluster.intercept(Traffic::ResyncReports, &[*home], &cluster.everyone());
        cluster.launch(*home);
        cluster.wait_until(|cluster| pass == Pass::First || cluster.has_intercepted(report));
        let fill = cluster.intercept(Traffic::Resyncs, &[*home], &cluster.nodes());
        cluster.release(report);
        cluster.wait_until(|cluster| cluster.slot(*block).pass() == Some(pass));
        fill
    }

    #[track_caller]
    fn assert_served(&mut self, reads: &[(u64, &str)], case: &str) {
        let Self { cluster, guest, block, .. } = self;
        let write = (cluster.begin_write(*guest, block.plus(9), "friday"), "");
        let reads = Vec::from_iter(
            reads.iter().map(|&(nth, word)| (cluster.begin_read(*guest, block.plus(nth)), word)),
        );
        let all = || reads.iter().copied().chain([write]);
        let have_ended = cluster.comes_within(PROMPTLY, |cluster| all().all(|(it, _)| cluster.has_ended(it)));
        assert!(have_ended, "{case}: {:?}", Vec::from_iter(all().map(|(it, _)| cluster.wait_reason(it))));
        for (operation, word) in all() {
            assert_eq!(cluster.finish(operation), Ok(word), "{case}");
        }
    }

    fn assert_nothing_moved(&self) {
        let moved = |&node: &HostId| self.cluster.counters(node).resync_received_bytes.moves;
        assert_eq!(self.cluster.nodes().iter().map(moved).sum::<u64>(), 0);
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Moment {
    Reserved,
    Down,
    Returning(Pass),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Failure {
    Stop(Ending),
    Wipe,
    /// It answers nothing, and is never reported gone.
    Limp,
}

#[test]
fn one_more_failure_stalls_no_guest_at_any_moment_of_a_wave() {
    let moments =
        [Moment::Reserved, Moment::Down, Moment::Returning(Pass::First), Moment::Returning(Pass::Second)];
    let failures =
        [Failure::Stop(Ending::Kill), Failure::Stop(Ending::PowerLoss), Failure::Wipe, Failure::Limp];
    for (moment, failure) in moments.into_iter().flat_map(|moment| failures.map(|it| (moment, it))) {
        for (nodes, hits_stand_in) in [(4, false), (5, false), (5, true)] {
            fail_during_wave(nodes, moment, failure, hits_stand_in);
        }
    }
}

fn fail_during_wave(nodes: usize, moment: Moment, failure: Failure, hits_stand_in: bool) {
    let case = format!("{nodes} nodes, {moment:?}, {failure:?}, of the stand-in: {hits_stand_in}");
    let mut wave = Wave::among(nodes);
    let Wave { guest, block, home, others: [second, third], .. } = wave;
    let stand_in = wave.begin();
    if moment != Moment::Reserved {
        wave.cluster.stop(home, Ending::Goodbye);
    }
    let fill = if let Moment::Returning(pass) = moment { Some(wave.return_up_to(pass)) } else { None };
    // Each of the other two misses one write, and cannot fetch it.
    let lagging = wave.cluster.intercept(Traffic::ResyncData, &wave.cluster.nodes(), &[second, third]);
    wave.cluster.write_to(&[home, stand_in, second], guest, block.plus(1), "tuesday");
    wave.cluster.write_to(&[home, stand_in, third], guest, block.plus(2), "wednesday");
    wave.cluster.run_for(MOMENT);

    let victim = if hits_stand_in { stand_in } else { second };
    match failure {
        Failure::Stop(ending) => wave.cluster.stop(victim, ending),
        Failure::Wipe => wave.cluster.wipe(victim),
        Failure::Limp => {}
    }
    let deaf = wave.cluster.intercept(Traffic::Io, &[guest.gateway], &[victim]);
    let reads = [(0, "monday"), (1, "tuesday"), (2, "wednesday")];
    for _ in 0..20 {
        wave.assert_served(&reads, &case);
        wave.cluster.run_for(wave.cluster.lease() / 10);
    }
    if moment == Moment::Reserved {
        wave.cluster.stop(home, Ending::Goodbye);
    }
    wave.cluster.release(lagging);
    match fill {
        Some(fill) => wave.cluster.release(fill),
        None => wave.cluster.launch(home),
    }
    let began = wave.cluster.age();
    while wave.cluster.standing(home, block) != Some(Standing::Verified) {
        // The levelling of a failed stand-in may displace a fill that has just ended.
        assert!(hits_stand_in || wave.cluster.member(home).state != MemberState::Up, "{case}");
        wave.assert_served(&reads, &case);
        wave.cluster.run_for(PROMPTLY / 5);
        assert!(wave.cluster.age() - began < minutes(1), "{case}: the home drive never catches up");
    }

    wave.cluster.lose(deaf);
    if failure != Failure::Limp {
        wave.cluster.start(victim);
    }
    wave.cluster.settle();
    wave.assert_nothing_moved();
}

#[test]
fn a_holder_that_limps_before_the_stand_in_has_its_seat_stalls_no_guest() {
    let mut wave = Wave::among(5);
    let (limping, everyone) = ([wave.others[0]], wave.cluster.everyone());
    wave.cluster.intercept(Traffic::Io, &everyone, &limping);
    wave.cluster.intercept(Traffic::Resyncs, &everyone, &limping);
    wave.reserve();
    wave.cluster.wait_until(|cluster| cluster.slot(wave.block).moving.is_some());
    wave.assert_served(&[(0, "monday")], "during the levelling");
}

#[test]
fn a_stand_in_has_a_third_copy_of_new_writes_copies_nothing_old_and_gives_the_space_back() {
    let mut wave = Wave::among(5);
    let Wave { guest, block, home, others: [second, third], .. } = wave;
    let stand_in = wave.begin();
    wave.cluster.stop(home, Ending::Goodbye);
    wave.cluster.write(guest, block.plus(1), "tuesday");
    for node in [stand_in, second, third] {
        wave.cluster.wait_for_copy(node, block.plus(1), "tuesday");
    }
    // Neither a read, nor a hint, nor anti-entropy brings it the old block.
    assert_eq!(wave.cluster.read_from(&[stand_in, third], guest, block), "monday");
    wave.cluster.write_to(&[second, third], guest, block.plus(2), "wednesday");
    wave.cluster.run_for(minutes(2));
    assert_ne!(wave.cluster.copy_on(stand_in, block), Some("monday"));

    wave.cluster.start(home);
    wave.cluster.settle();
    assert_eq!(wave.cluster.objects_on(stand_in), 0);
    assert_eq!(wave.cluster.counters(stand_in).resync_received_bytes.total(), 0);
    let blocks = wave.cluster.counters(home).resync_received_bytes.catch_up / BLOCK_BYTES as u64;
    assert_eq!(blocks, 2);
    wave.assert_nothing_moved();
}

#[test]
fn nothing_is_acknowledged_while_two_of_the_epoch_s_three_replicas_are_unreachable() {
    for left in 0..3 {
        let mut wave = Wave::among(7);
        let mut gone = vec![wave.begin(), wave.others[0], wave.others[1]];
        gone.remove(left);
        wave.cluster.stop_all(&gone, Ending::Kill);
        let write = wave.cluster.begin_write(wave.guest, wave.block, "tuesday");
        assert!(!wave.cluster.comes_within(minutes(1), |cluster| cluster.has_ended(write)));

        wave.cluster.start(gone[0]);
        assert_eq!(wave.cluster.finish(write), Ok(""));
    }
}

#[test]
fn a_node_that_does_not_stop_after_all_keeps_its_copy_and_takes_its_seat_back() {
    let mut wave = Wave::among(5);
    wave.begin();
    wave.cluster.write(wave.guest, wave.block.plus(1), "tuesday");
    wave.cluster.run_for(minutes(2));
    assert_eq!(wave.cluster.copy_on(wave.home, wave.block), Some("monday"));
    let health = wave.cluster.health(wave.home);
    assert_eq!((health.slots.degraded, health.slots.with_stand_in, health.slots.moving), (1, 1, 0));
    assert!(health.exceptions.iter().any(|it| it.code == Code::StandIns));

    wave.end();
    wave.cluster.settle();
    assert_eq!(wave.cluster.copy_on(wave.home, wave.block.plus(1)), Some("tuesday"));
}

#[test]
fn a_write_that_the_home_drive_misses_after_its_first_pass_reaches_it_before_the_handover() {
    let mut wave = Wave::among(5);
    let Wave { guest, block, home, others: [second, third], .. } = wave;
    let stand_in = wave.begin();
    wave.cluster.stop(home, Ending::Goodbye);
    wave.cluster.stop(second, Ending::Goodbye);
    let report = wave.cluster.intercept(Traffic::ResyncReports, &[home], &wave.cluster.everyone());
    wave.cluster.start(home);
    wave.cluster.wait_until(|cluster| cluster.has_intercepted(report));
    wave.cluster.intercept(Traffic::Io, &[guest.gateway], &[home]);
    wave.cluster.write_to(&[stand_in, third], guest, block, "tuesday");

    wave.cluster.release(report);
    wave.await_return();
    assert_eq!(wave.cluster.copy_on(home, block), Some("tuesday"));
}

/// A stand-in leaves with an orphan write, and returns after the wave. Returns it, the disk's new guest, and the offer of
/// its old copy, which is held up.
fn return_with_an_orphan_write(wave: &mut Wave) -> (HostId, Guest, Interception) {
    let Wave { guest, block, home, .. } = *wave;
    let stand_in = wave.begin();
    let offer = wave.cluster.intercept(Traffic::Resyncs, &[stand_in], &wave.cluster.nodes());
    orphan_tuesday(&mut wave.cluster, guest, block, &[stand_in]);
    wave.cluster.stop(stand_in, Ending::Goodbye);
    wave.await_return();
    wave.end();
    let new = wave.cluster.take_over(wave.cluster.gateway(2), block);
    wave.cluster.wait_until(|cluster| cluster.is_clean(block) && cluster.member(home).maintenance.is_none());
    assert_eq!(wave.cluster.read(new, block), "monday");
    wave.cluster.start(stand_in);
    wave.cluster.wait_until(|cluster| cluster.member(stand_in).state == MemberState::Up);
    assert_eq!(wave.cluster.copy_on(stand_in, block), Some("tuesday"));
    (stand_in, new, offer)
}

#[test]
fn the_orphan_write_of_an_earlier_stand_in_does_not_come_back_when_it_stands_in_again() {
    let mut wave = Wave::of(Sim::new().nodes(4).zones(4).in_format_4());
    let Wave { block, others: [second, _], .. } = wave;
    let (stand_in, new, offer) = return_with_an_orphan_write(&mut wave);

    assert_eq!(wave.begin(), stand_in);
    wave.cluster.lose(offer);
    assert_eq!(wave.cluster.read_from(&[stand_in, second], new, block), "monday");
}

#[test]
fn from_format_5_an_earlier_stand_in_with_an_orphan_write_stands_in_again_only_once_it_has_offered_that() {
    let mut wave = Wave::among(4);
    let Wave { block, others: [second, _], .. } = wave;
    let (stand_in, new, offer) = return_with_an_orphan_write(&mut wave);

    wave.reserve();
    let is_appointed = |cluster: &Cluster| cluster.slot(block).stand_in().is_some();
    assert!(!wave.cluster.comes_within(wave.cluster.lease(), is_appointed));
    assert_eq!(wave.cluster.read(new, block), "monday");

    wave.cluster.lose(offer);
    assert_eq!(wave.await_stand_in(), stand_in);
    assert_eq!(wave.cluster.read_from(&[stand_in, second], new, block), "monday");
}

#[test]
fn a_stand_in_that_has_gone_back_hides_no_write() {
    for is_wiped in [false, true] {
        let mut wave = Wave::among(7);
        let Wave { guest, block, others: [second, _], .. } = wave;
        let stand_in = wave.begin();
        wave.cluster.write(guest, block.plus(1), "sunday");
        wave.cluster.run_for(minutes(1));
        let before = wave.cluster.back_up(stand_in);
        let unheard = wave.cluster.intercept(Traffic::Heartbeats, &[stand_in], &wave.cluster.everyone());
        let lagging = wave.cluster.intercept_all(Traffic::ResyncData);
        wave.cluster.write_to(&[stand_in, second], guest, block, "tuesday");
        if is_wiped {
            wave.cluster.wipe(stand_in);
        } else {
            wave.cluster.restore(stand_in, wave.cluster.back_up(stand_in).with_store_of(before));
        }
        wave.cluster.lose(unheard);
        let silent = wave.cluster.intercept(Traffic::Io, &[guest.gateway], &[second]);
        wave.cluster.stop(second, Ending::Goodbye);
        wave.cluster.start(stand_in);

        let read = wave.cluster.begin_read(guest, block);
        assert!(wave.cluster.stalls(read));
        wave.cluster.release(silent);
        wave.cluster.release(lagging);
        wave.cluster.start(second);
        assert_eq!(wave.cluster.finish(read), Ok("tuesday"));
    }
}

#[test]
fn a_drive_that_is_wiped_before_its_handover_does_not_stand_in() {
    let mut wave = Wave::among(4);
    let reports = wave.cluster.intercept_all(Traffic::ResyncReports);
    wave.reserve();
    wave.cluster.run_for(wave.cluster.lease());
    let spare = wave.cluster.nodes_but(&wave.cluster.replicas(wave.block))[0];
    wave.cluster.intercept_all(Traffic::ResyncData);
    wave.cluster.write_to(&[wave.home, spare, wave.others[0]], wave.guest, wave.block, "tuesday");
    wave.cluster.wipe(spare);
    wave.cluster.start(spare);

    wave.cluster.release(reports);
    assert!(!wave.cluster.comes_within(minutes(1), |cluster| cluster.slot(wave.block).stand_in().is_some()));
}

#[test]
fn in_format_3_a_stand_in_that_fails_is_levelled_away_and_not_replaced() {
    let mut wave = Wave::of(Sim::new().nodes(7).in_format_3());
    let stand_in = wave.begin();
    wave.cluster.stop(wave.home, Ending::Goodbye);
    wave.cluster.stop(stand_in, Ending::PowerLoss);
    wave.cluster.start(stand_in);
    await_levelling(&mut wave.cluster, wave.block);
    assert!(!wave.cluster.comes_within(minutes(1), |cluster| cluster.slot(wave.block).stand_in().is_some()));
}

#[test]
fn a_blackout_during_a_wave_needs_no_operator() {
    let mut wave = Wave::among(6);
    let stand_in = wave.begin();
    wave.cluster.stop(wave.home, Ending::Goodbye);
    wave.cluster.write_to(&[stand_in, wave.others[0]], wave.guest, wave.block, "tuesday");
    wave.cluster.stop_all(&wave.cluster.nodes_but(&[wave.home]), Ending::PowerLoss);
    for node in wave.cluster.nodes() {
        wave.cluster.launch(node);
    }
    wave.cluster.settle();
    assert_eq!(wave.cluster.copy_on(wave.home, wave.block), Some("tuesday"));
}

#[test]
fn on_four_hosts_the_third_copy_returns_whichever_replica_is_lost_for_good() {
    for loses_home in [true, false] {
        let mut wave = Wave::among(4);
        let Wave { guest, block, home, others: [second, _], .. } = wave;
        let stand_in = wave.begin();
        wave.cluster.write(guest, block.plus(1), "tuesday");
        wave.cluster.destroy(if loses_home { home } else { second });
        wave.cluster.run_for(minutes(4));
        wave.assert_served(&[(0, "monday"), (1, "tuesday")], "after the grace period");

        wave.end();
        wave.cluster.wait_until(|cluster| cluster.replicas(block).contains(&stand_in));
        assert_eq!(wave.cluster.copy_on(stand_in, block), Some("monday"));
        wave.cluster.audit();
    }
}

#[test]
fn an_accepted_loss_of_both_other_drives_keeps_the_home_drive_s_writes_and_the_stand_in_s() {
    let mut wave = Wave::among(9);
    let Wave { guest, block, home, others, .. } = wave;
    wave.begin();
    wave.cluster.stop(home, Ending::Goodbye);
    wave.cluster.write(guest, block.plus(1), "tuesday");
    wave.cluster.run_for(MOMENT);
    others.into_iter().for_each(|node| wave.cluster.wipe(node));
    others.into_iter().for_each(|node| wave.cluster.start(node));
    wave.cluster.accept_loss();

    wave.cluster.start(home);
    wave.end();
    wave.cluster.settle();
    let new = wave.cluster.take_over(wave.cluster.gateway(2), block);
    assert_eq!([0, 1].map(|nth| wave.cluster.read(new, block.plus(nth))), ["monday", "tuesday"]);
}

#[test]
fn a_host_that_an_accepted_loss_leaves_with_two_copies_gives_one_up() {
    let Wave { mut cluster, guest, block, home, others } =
        Wave::of(Sim::new().nodes(3).zones(3).drives(&[2]));
    let drive = cluster.slot(block).homes().into_iter().find(|&it| cluster.host_with(it) == home).unwrap();
    cluster.unplug(drive);
    cluster.wait_until(|cluster| cluster.slot(block).stand_in().is_some());
    cluster.write(guest, block.plus(1), "tuesday");
    cluster.run_for(MOMENT);
    let resyncs = cluster.intercept(Traffic::Resyncs, &cluster.nodes(), &cluster.nodes());
    for node in others {
        cluster.wipe(node);
        cluster.start(node);
        cluster.run_for(Duration::from_secs(10));
    }
    cluster.accept_loss();
    cluster.lose(resyncs);
    let copies_at_home = |cluster: &Cluster| cluster.replicas(block).iter().filter(|&&it| it == home).count();
    assert_eq!(copies_at_home(&cluster), 2);

    cluster.mend(drive);
    cluster.wait_until(|cluster| copies_at_home(cluster) == 1);
    cluster.settle();
    let new = cluster.take_over(cluster.gateway(2), block);
    assert_eq!([0, 1].map(|nth| cluster.read(new, block.plus(nth))), ["monday", "tuesday"]);
}

#[test]
fn a_write_is_lost_with_its_stand_in_and_one_holder_although_the_home_drive_is_back() {
    let mut wave = Wave::among(9);
    let Wave { guest, block, home, others: [holder, behind], .. } = wave;
    let wiped = [wave.begin(), holder];
    wave.cluster.stop(home, Ending::Goodbye);
    let fill = wave.return_up_to(Pass::First);
    let cluster = &mut wave.cluster;
    let lagging = cluster.intercept(Traffic::Resyncs, &[behind], &cluster.nodes());
    cluster.write_to(&wiped, guest, block, "tuesday");
    wiped.into_iter().for_each(|node| cluster.wipe(node));
    wiped.into_iter().for_each(|node| cluster.start(node));
    cluster.lose(fill);
    cluster.lose(lagging);
    cluster.accept_loss();

    let guest = cluster.take_over(cluster.gateway(2), block);
    let word = cluster.read(guest, block);
    expect_failure("it reads monday", || assert_eq!(word, "tuesday", "it reads {word}"));
}

#[test]
fn one_dead_drive_beside_a_stand_in_that_has_lost_power_cuts_no_guest_off() {
    let mut wave = Wave::among(9);
    let Wave { guest, block, others: [dead, _], .. } = wave;
    let stand_in = wave.begin();
    let cluster = &mut wave.cluster;
    cluster.write(guest, block, "tuesday");
    cluster.stop_all(&[dead, stand_in], Ending::PowerLoss);
    cluster.wipe(dead);
    [dead, stand_in].into_iter().for_each(|node| cluster.start(node));

    assert_eq!(cluster.read(guest, block), "tuesday");
}

#[test]
fn a_stand_in_stops_short_of_filling_its_drive_and_no_write_fails() {
    let mut wave = Wave::among(4);
    let spare = wave.cluster.nodes_but(&wave.cluster.replicas(wave.block))[0];
    wave.cluster.set_capacity(spare, 4 * SMALL_BYTES);
    wave.cluster.settle();
    wave.begin();
    for nth in 0..4 * SMALL_BYTES / BLOCK_BYTES as u64 {
        wave.cluster.write(wave.guest, wave.block.plus(nth), "tuesday");
    }
    let assert_full = |cluster: &mut Cluster, percent: RangeInclusive<u64>| {
        cluster.run_for(cluster.lease());
        let reports = cluster.reports(spare);
        let store = paddock_membership::store_of(&reports, cluster.drive(spare)).unwrap();
        assert!(percent.contains(&(store.used_bytes * 100 / store.capacity_bytes)), "{store:?}");
    };
    assert_full(&mut wave.cluster, 86..=90);

    let Wave { mut cluster, guest, block, others: [unreached, _], .. } = wave;
    let cut = cluster.intercept(Traffic::Writes, &[guest.gateway], &[unreached]);
    let needed =
        Vec::from_iter((300..364).map(|nth| cluster.begin_write(guest, block.plus(nth), "wednesday")));
    assert_full(&mut cluster, 91..=95);
    cluster.release(cut);
    for write in needed {
        cluster.finish(write).unwrap();
    }
}

#[test]
fn a_stand_in_keeps_its_last_space_for_the_writes_that_need_it() {
    let mut wave = Wave::among(4);
    let Wave { guest, block, home, others: [victim, _], .. } = wave;
    let spare = wave.cluster.nodes_but(&wave.cluster.replicas(block))[0];
    wave.cluster.set_capacity(spare, 4 * SMALL_BYTES);
    wave.cluster.settle();
    wave.begin();
    wave.cluster.stop(home, Ending::Goodbye);
    let blocks = 4 * SMALL_BYTES / BLOCK_BYTES as u64;
    for nth in 1..=blocks {
        wave.cluster.write(guest, block.plus(9 + nth), "tuesday");
    }
    wave.cluster.stop(victim, Ending::PowerLoss);
    wave.assert_served(
        &[(0, "monday"), (9 + blocks, "tuesday")],
        "after more writes than the stand-in has room for",
    );
}

#[test]
fn a_stand_in_whose_drive_has_filled_up_is_replaced() {
    let mut wave = Wave::among(5);
    let first = wave.begin();
    wave.cluster.stop(wave.home, Ending::Goodbye);
    wave.cluster.run_for(2 * wave.cluster.lease());
    wave.cluster.fill_drive(first);
    let (block, drive) = (wave.block, wave.cluster.drive(first));
    let is_replaced = |cluster: &Cluster| cluster.slot(block).stand_in().is_some_and(|it| it != drive);
    assert!(wave.cluster.comes_within(Duration::from_secs(15), is_replaced));
    wave.cluster.stop(wave.others[0], Ending::PowerLoss);
    wave.assert_served(&[(0, "monday")], "with the second stand-in");
}

#[test]
fn a_write_that_finds_two_holders_full_waits_for_the_first_pass_of_a_home_drive_with_space() {
    let mut wave = Wave::among(4);
    let Wave { guest, block, home, others: [second, _], .. } = wave;
    let stand_in = wave.begin();
    wave.cluster.stop(home, Ending::Goodbye);
    wave.cluster.write(guest, block, "tuesday");
    let fill = wave.return_up_to(Pass::First);
    let cluster = &mut wave.cluster;
    cluster.fill_drive(stand_in);
    cluster.fill_drive(second);

    let write = cluster.begin_long_write(guest, block, OBJECT_BLOCKS.into(), "wednesday");
    cluster.run_for(cluster.lease() / 2);
    assert!(!cluster.has_ended(write));
    cluster.release(fill);
    assert_eq!(cluster.finish(write), Ok(""));
}

#[test]
fn a_returned_drive_answers_for_a_limping_one_at_once_in_a_slot_that_it_has_filled() {
    let mut wave = Wave::among(4);
    let Wave { guest, block, home, others: [limping, _], .. } = wave;
    wave.begin();
    wave.cluster.stop(home, Ending::Goodbye);
    wave.return_up_to(Pass::Second);
    let cluster = &mut wave.cluster;
    cluster.run_for(MOMENT);
    cluster.read(guest, block);

    // Its backlog is answered late, all at once.
    let pause = cluster.intercept(Traffic::Io, &[guest.gateway], &[limping]);
    for nth in 1..200 {
        cluster.write(guest, block.plus(nth), "tuesday");
    }
    cluster.run_for(PROMPTLY);
    cluster.release(pause);
    cluster.run_for(cluster.lease() / 2);

    cluster.intercept(Traffic::Io, &[guest.gateway], &[limping]);
    let read = cluster.begin_read(guest, block);
    assert!(cluster.comes_within(Duration::from_millis(8), |cluster| cluster.has_ended(read)));
    assert_eq!(cluster.finish(read), Ok("monday"));
}

/// The fills of the two home drives fail in turn, so one of the two can never be asked.
#[test]
fn a_write_ends_beside_a_lost_seat_and_a_full_stand_in() {
    let mut wave = Wave::among(4);
    let Wave { guest, block, home, others: [wiped, _], .. } = wave;
    let spare = wave.cluster.nodes_but(&wave.cluster.replicas(block))[0];
    wave.cluster.set_capacity(spare, SMALL_BYTES);
    wave.cluster.settle();
    wave.begin();
    let cluster = &mut wave.cluster;
    for nth in 1..=100 {
        cluster.write(guest, block.plus(nth), "tuesday");
    }
    cluster.wipe(wiped);
    cluster.launch_with_capacity(wiped, SMALL_BYTES);
    cluster.wait_until(|cluster| cluster.standing(wiped, block) == Some(Standing::Lost));
    cluster.set_capacity(home, SMALL_BYTES);
    cluster.run_for(cluster.lease() * 4);

    let write = cluster.begin_long_write(guest, block.plus(200), 16, "wednesday");
    assert!(cluster.comes_within(minutes(2), |cluster| cluster.has_ended(write)));
    assert_eq!(cluster.finish(write), Err(IoError::NoSpace));
}

/// Either may have acknowledged the write that only the third has, so it must get a second copy.
#[test]
fn an_unclean_disk_is_read_beside_a_full_stand_in_and_a_full_holder_that_have_lost_power() {
    let mut wave = Wave::among(4);
    let Wave { guest, block, home, others: [holder, third], .. } = wave;
    let stand_in = wave.begin();
    let cluster = &mut wave.cluster;
    cluster.stop(home, Ending::Goodbye);
    let missed = cluster.intercept(Traffic::Io, &[guest.gateway], &[holder, stand_in]);
    cluster.begin_long_write(guest, block, 200, "tuesday");
    cluster.wait_for_copy(third, block, "tuesday");
    cluster.stop_all(&[guest.gateway, holder, stand_in], Ending::PowerLoss);
    cluster.lose(missed);
    for node in [holder, stand_in, home] {
        cluster.launch_with_capacity(node, SMALL_BYTES);
    }
    cluster.wait_until(|cluster| cluster.nodes().into_iter().all(|node| cluster.takes_requests(node)));

    let guest = cluster.take_over(cluster.gateway(2), block);
    let read = cluster.begin_long_read(guest, block, 200);
    let has_ended = cluster.comes_within(minutes(1), |cluster| cluster.has_ended(read));
    expect_failure("the read waits for space", || assert!(has_ended, "the read waits for space"));
}
