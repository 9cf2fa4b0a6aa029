//! A node that falls silent gets stand-ins without anybody's command, and a false alarm costs little (stand-in rule).

use std::time::Duration;

use paddock_health::Code;
use paddock_membership::{Event, MemberState, Standing, Suspicion};
use paddock_sim::story::{Block, Cluster, Ending, Guest, HostId, Interception, Sim, Thread, Traffic};
use paddock_types::BLOCK_BYTES;

use crate::levelling::await_levelling;
use crate::{MOMENT, minutes, monday};

const PROMPTLY: Duration = Duration::from_millis(100);
const TIME_TO_COVER: Duration = Duration::from_secs(3);

/// The three replicas of a block that says "monday", among nodes that are each a zone.
struct Scene {
    cluster: Cluster,
    guest: Guest,
    block: Block,
    homes: [HostId; 3],
}

impl Scene {
    fn among(nodes: usize) -> Self {
        Self::of(Sim::new().nodes(nodes))
    }

    fn of(sim: Sim) -> Self {
        let (cluster, guest, block) = monday(sim.grace(minutes(30)));
        let mut homes = cluster.replicas(block);
        homes.sort_by_key(|&it| cluster.leader() == Some(it));
        Self { cluster, guest, block, homes }
    }

    /// The node goes on serving.
    fn hide_heartbeats(&mut self, node: HostId) -> Interception {
        self.cluster.intercept(Traffic::Heartbeats, &[node], &self.cluster.nodes_but(&[node]))
    }

    fn cut(&mut self, node: HostId) -> [Interception; 2] {
        let others = Vec::from_iter(self.cluster.everyone().into_iter().filter(|&it| it != node));
        [(&[node][..], &others[..]), (&others, &[node])]
            .map(|(from, to)| self.cluster.intercept(Traffic::Everything, from, to))
    }

    fn stand_in(&self) -> Option<HostId> {
        self.cluster.slot(self.block).stand_in().map(|drive| self.cluster.host_with(drive))
    }

    #[track_caller]
    fn await_cover(&mut self) -> HostId {
        assert!(self.cluster.comes_within(TIME_TO_COVER, |it| it.slot(self.block).stand_in().is_some()));
        self.cluster.run_for(MOMENT);
        self.stand_in().unwrap()
    }

    /// Writes and reads all the time, and returns the longest that either has taken.
    fn longest_stall_in(&mut self, span: Duration) -> Duration {
        let Self { cluster, guest, block, .. } = self;
        let (end, mut longest) = (cluster.age() + span, Duration::ZERO);
        while cluster.age() < end {
            let began = cluster.age();
            cluster.write(*guest, block.plus(9), "friday");
            assert_eq!(cluster.read(*guest, *block), "monday");
            longest = longest.max(cluster.age() - began);
            cluster.run_for(PROMPTLY / 2);
        }
        longest
    }

    fn suspicion(&self, node: HostId) -> Suspicion {
        self.cluster.member(node).suspicion
    }

    fn blocks_copied(&self) -> u64 {
        let bytes = |&node: &HostId| self.cluster.counters(node).resync_received_bytes.total();
        self.cluster.nodes().iter().map(bytes).sum::<u64>() / BLOCK_BYTES as u64
    }
}

#[test]
fn a_second_host_may_die_three_seconds_after_the_first() {
    for sim in [|| Sim::new().nodes(7), || Sim::new().nodes(6).zones(3)] {
        for ending in [Ending::Goodbye, Ending::Kill, Ending::PowerLoss] {
            let mut scene = Scene::of(sim());
            let [first, second, _] = scene.homes;
            scene.cluster.stop(first, ending);
            assert!(scene.longest_stall_in(TIME_TO_COVER) < PROMPTLY);
            scene.cluster.stop(second, Ending::PowerLoss);
            assert!(scene.longest_stall_in(scene.cluster.lease() * 2) < PROMPTLY, "{ending:?}");

            [first, second].into_iter().for_each(|node| scene.cluster.launch(node));
            assert!(scene.longest_stall_in(scene.cluster.lease()) < PROMPTLY, "{ending:?}");
            scene.cluster.settle();
            assert_eq!(scene.cluster.copy_on(first, scene.block.plus(9)), Some("friday"));
        }
    }
}

#[test]
fn a_drive_that_fails_in_a_running_host_gets_a_stand_in() {
    let mut scene = Scene::of(Sim::new().nodes(7).drives(&[2]));
    let [drive, second, _] = scene.cluster.slot(scene.block).homes();
    scene.cluster.unplug(drive);
    scene.cluster.wait_until(|cluster| !cluster.state().is_present(drive));
    scene.await_cover();
    scene.cluster.stop(scene.cluster.host_with(second), Ending::PowerLoss);
    assert!(scene.longest_stall_in(scene.cluster.lease()) < PROMPTLY);
}

#[test]
fn a_stand_in_that_dies_is_replaced_before_its_lease_has_ended() {
    let mut scene = Scene::among(7);
    scene.cluster.stop(scene.homes[0], Ending::Goodbye);
    let dead = scene.await_cover();
    scene.cluster.run_for(scene.cluster.lease());
    scene.cluster.stop(dead, Ending::PowerLoss);
    scene.cluster.run_for(TIME_TO_COVER);
    assert!(scene.stand_in().is_some_and(|it| it != dead));
}

#[test]
fn a_false_alarm_ends_no_lease_and_copies_only_what_was_missed() {
    let mut scene = Scene::among(7);
    let (suspect, rejoin) = (scene.homes[0], scene.cluster.member(scene.homes[0]).rejoin_epoch);
    let write = scene.cluster.begin_long_write(scene.guest, scene.block.plus(10), 100, "sunday");
    assert_eq!(scene.cluster.finish(write), Ok(""));
    scene.cluster.settle();
    let hidden = scene.hide_heartbeats(suspect);
    scene.await_cover();
    let health = scene.cluster.health(scene.homes[2]);
    assert!(health.exceptions.iter().any(|it| it.code == Code::NodesSilent), "{health:?}");
    scene.cluster.write(scene.guest, scene.block.plus(1), "tuesday");

    scene.cluster.release_in_order(hidden);
    assert!(scene.cluster.comes_within(TIME_TO_COVER, |it| it.slot(scene.block).stand_in().is_none()));
    scene.cluster.settle();
    assert_eq!((scene.cluster.member(suspect).rejoin_epoch, scene.blocks_copied()), (rejoin, 1));
}

#[test]
fn a_suspect_that_is_heard_before_the_handover_keeps_its_seat() {
    let mut scene = Scene::among(7);
    let Scene { block, homes: [suspect, ..], .. } = scene;
    let before = scene.cluster.slot(block);
    let reports = scene.cluster.intercept_all(Traffic::ResyncReports);
    let hidden = scene.hide_heartbeats(suspect);
    scene.cluster.wait_until(|cluster| cluster.has_intercepted(reports));
    scene.cluster.write(scene.guest, block, "tuesday");
    scene.cluster.wait_for_copy(suspect, block, "tuesday");

    scene.cluster.release_in_order(hidden);
    scene.cluster.wait_until(|cluster| cluster.member(suspect).suspicion == Suspicion::Clear);
    scene.cluster.release(reports);
    scene.cluster.run_for(scene.cluster.lease());
    assert_eq!(scene.cluster.slot(block), before);
}

#[test]
fn a_node_that_only_a_minority_of_the_voters_misses_is_no_suspect() {
    let mut scene = Scene::among(7);
    let (node, epoch) = (scene.homes[0], scene.cluster.state().epoch());
    let mut deaf = scene.cluster.voters();
    deaf.retain(|&it| it != node);
    deaf.sort_by_key(|&it| scene.cluster.leader() != Some(it));
    deaf.truncate(scene.cluster.voters().len() / 2);
    scene.cluster.intercept(Traffic::Heartbeats, &[node], &deaf);
    scene.cluster.run_for(TIME_TO_COVER);
    assert_eq!((scene.suspicion(node), scene.cluster.state().epoch()), (Suspicion::Clear, epoch));
}

#[test]
fn a_gateway_that_reaches_only_the_suspect_and_one_holder_goes_on() {
    let mut scene = Scene::among(7);
    let [suspect, holder, _] = scene.homes;
    let unreached = scene.cluster.nodes_but(&[suspect, holder]);
    scene.cluster.intercept(Traffic::Io, &[scene.guest.gateway], &unreached);
    scene.longest_stall_in(scene.cluster.lease() * 4);

    scene.hide_heartbeats(suspect);
    assert!(scene.longest_stall_in(TIME_TO_COVER) < PROMPTLY);
    assert_eq!(scene.suspicion(suspect), Suspicion::Silent);
}

/// No probe has shown the cut yet, so this is the price of stand-ins.
#[test]
fn a_gateway_whose_cut_begins_with_the_false_alarm_waits_only_until_the_suspect_is_heard() {
    let mut scene = Scene::among(7);
    let [suspect, holder, _] = scene.homes;
    let unreached = scene.cluster.nodes_but(&[suspect, holder]);
    scene.cluster.intercept(Traffic::Io, &[scene.guest.gateway], &unreached);
    let hidden = scene.hide_heartbeats(suspect);
    scene.await_cover();
    let write = scene.cluster.begin_write(scene.guest, scene.block, "tuesday");

    scene.cluster.release_in_order(hidden);
    assert!(scene.cluster.comes_within(Duration::from_secs(1), |cluster| cluster.has_ended(write)));
}

#[test]
fn a_suspect_without_a_spare_keeps_its_seat_and_serves_beside_a_dead_host() {
    let mut scene = Scene::among(3);
    let [suspect, other, third] = scene.homes;
    // A link's first read needs a heartbeat.
    scene.cluster.read_from(&[suspect, third], scene.guest, scene.block);
    scene.hide_heartbeats(suspect);
    scene.cluster.run_for(TIME_TO_COVER / 2);
    assert_eq!(scene.suspicion(suspect), Suspicion::Silent);
    scene.cluster.run_for(TIME_TO_COVER / 4);
    scene.cluster.intercept(Traffic::Io, &[scene.guest.gateway], &[other]);
    assert!(scene.longest_stall_in(TIME_TO_COVER / 4) < PROMPTLY);
}

#[test]
fn a_suspect_is_no_spare() {
    let mut scene = Scene::among(4);
    let spare = scene.cluster.nodes_but(&scene.homes)[0];
    flap(&mut scene, spare, 5);
    scene.cluster.stop(scene.homes[0], Ending::Goodbye);
    await_levelling(&mut scene.cluster, scene.block);
    assert_eq!(scene.suspicion(spare), Suspicion::Unsteady);
}

#[test]
fn a_silent_node_is_no_source_of_a_levelling() {
    let mut scene = Scene::among(7);
    let Scene { block, homes: [leaving, suspect, _], .. } = scene;
    scene.cluster.intercept_all(Traffic::ResyncReports);
    scene.hide_heartbeats(suspect);
    scene.cluster.wait_until(|cluster| cluster.slot(block).moving.is_some());
    scene.cluster.stop(leaving, Ending::Goodbye);
    scene.cluster.run_for(TIME_TO_COVER / 2);
    assert_eq!(scene.cluster.slot(block).moving, None);
}

#[test]
fn a_silent_node_is_not_filled() {
    let mut scene = Scene::among(7);
    scene.hide_heartbeats(scene.homes[0]);
    scene.await_cover();
    let epoch = scene.cluster.state().epoch();
    scene.cluster.run_for(TIME_TO_COVER / 2);
    assert_eq!((scene.cluster.state().epoch(), scene.cluster.slot(scene.block).moving), (epoch, None));
}

/// It is silent for two seconds in every four. Returns how many epochs that has caused.
fn flap(scene: &mut Scene, node: HostId, times: usize) -> u64 {
    let first = scene.cluster.state().epoch();
    for _ in 0..times {
        let hidden = scene.hide_heartbeats(node);
        scene.cluster.run_for(Duration::from_secs(2));
        scene.cluster.release_in_order(hidden);
        scene.cluster.run_for(Duration::from_secs(2));
    }
    scene.cluster.state().epoch().0 - first.0
}

#[test]
fn a_node_that_flaps_soon_causes_no_more_epochs_and_returns_once_it_is_steady() {
    let mut scene = Scene::among(7);
    let node = scene.homes[0];
    assert!(flap(&mut scene, node, 3) > 0);
    assert_eq!(flap(&mut scene, node, 10), 0);
    assert_eq!(scene.suspicion(scene.homes[0]), Suspicion::Unsteady);
    assert!(scene.cluster.comes_within(minutes(2), |it| it.slot(scene.block).stand_in().is_none()));
}

#[test]
fn an_unsteady_node_returns_at_once_to_a_slot_that_needs_it() {
    let mut scene = Scene::among(7);
    let [unsteady, second, third] = scene.homes;
    flap(&mut scene, unsteady, 8);
    scene.cluster.stop(second, Ending::PowerLoss);
    scene.cluster.run_for(TIME_TO_COVER);
    assert_eq!(scene.cluster.standing(unsteady, scene.block), Some(Standing::Verified));
    scene.cluster.stop(third, Ending::PowerLoss);
    assert!(scene.longest_stall_in(scene.cluster.lease()) < PROMPTLY);
}

#[test]
fn two_hosts_that_flap_in_turn_stall_no_guest() {
    for down in [Duration::from_secs(2), Duration::from_secs(7)] {
        let mut scene = Scene::among(9);
        for turn in 0..6 {
            let cuts = scene.cut(scene.homes[turn % 2]);
            let mut stall = scene.longest_stall_in(down);
            cuts.into_iter().for_each(|it| scene.cluster.release_in_order(it));
            stall = stall.max(scene.longest_stall_in(PROMPTLY * 3));
            assert!(stall < PROMPTLY, "{stall:?} in turn {turn} of {down:?}");
        }
    }
}

#[test]
fn a_cold_start_suspects_no_host_that_has_yet_to_start() {
    let mut scene = Scene::among(7);
    let late = scene.homes[0];
    scene.cluster.stop_all(&scene.cluster.nodes(), Ending::Kill);
    scene.cluster.nodes_but(&[late]).into_iter().for_each(|node| scene.cluster.launch(node));
    scene.cluster.wait_until(|cluster| {
        assert_eq!(cluster.member(late).suspicion, Suspicion::Clear);
        cluster.member(late).state == MemberState::Away
    });
}

#[test]
fn a_pause_of_every_host_raises_no_suspicion() {
    let mut scene = Scene::among(7);
    let epoch = scene.cluster.state().epoch();
    for tenths in 5..15 {
        scene.cluster.nodes().into_iter().for_each(|node| scene.cluster.pause(node, Thread::ALL));
        scene.cluster.run_for(PROMPTLY * tenths);
        scene.cluster.nodes().into_iter().for_each(|node| scene.cluster.resume(node));
        scene.cluster.run_for(TIME_TO_COVER);
    }
    assert_eq!(scene.cluster.state().epoch(), epoch);
}

/// A slot with a stand-in needs three hosts back, as a healthy one does. One with a vacant seat needs two.
#[test]
fn after_a_blackout_a_slot_waits_for_its_stand_in_as_for_any_holder() {
    for has_spares in [true, false] {
        let sim = Sim::new().nodes(9);
        let mut scene = Scene::of(if has_spares { sim } else { sim.without_spares() });
        let Scene { block, homes: [absent, ..], .. } = scene;
        scene.cluster.stop(absent, Ending::Goodbye);
        if has_spares {
            scene.await_cover();
        } else {
            await_levelling(&mut scene.cluster, block);
        }
        let off = scene.stand_in().unwrap_or(scene.cluster.nodes_but(&scene.homes)[0]);
        let cluster = &mut scene.cluster;
        cluster.run_for(cluster.lease() * 2);
        cluster.stop(scene.guest.gateway, Ending::PowerLoss);
        cluster.stop_all(&cluster.nodes_but(&[absent]), Ending::PowerLoss);
        cluster.nodes_but(&[absent, off]).into_iter().for_each(|node| cluster.launch(node));
        cluster.run_for(minutes(1));
        assert_eq!(cluster.state().is_stalled(cluster.slot_id(block)), has_spares);

        cluster.start(off);
        let guest = cluster.take_over(cluster.gateway(2), block);
        assert_eq!(cluster.read(guest, block), "monday");
    }
}

#[test]
fn a_cluster_that_was_shut_down_host_by_host_starts_without_any_one_of_them() {
    for nth in 0..4 {
        let mut scene = Scene::among(9);
        let Scene { guest, block, homes: [first, second, third], .. } = scene;
        scene.cluster.stop(first, Ending::Goodbye);
        let stand_in = scene.await_cover();
        let (cluster, off) = (&mut scene.cluster, [first, second, third, stand_in][nth]);
        cluster.write_to(&[stand_in, second], guest, block, "tuesday");
        cluster.stop_all(&cluster.nodes_but(&[first]), Ending::Goodbye);
        cluster.nodes_but(&[off]).into_iter().for_each(|node| cluster.launch(node));

        let read = cluster.begin_read(guest, block);
        assert!(cluster.comes_within(cluster.lease() * 3, |cluster| cluster.has_ended(read)), "{nth}");
        assert_eq!(cluster.finish(read), Ok("tuesday"));
    }
}

#[test]
fn a_node_that_announces_its_stop_is_covered_before_any_quorum_needs_both_others() {
    let mut scene = Scene::among(7);
    let [stopping, lossy, _] = scene.homes;
    let (node, rejoin_epoch) = (scene.cluster.id(stopping), scene.cluster.member(stopping).rejoin_epoch);
    scene.cluster.intercept(Traffic::Io, &[scene.guest.gateway], &[lossy]);
    assert!(scene.cluster.state().gains_by_waiting_to_stop(node));
    scene
        .cluster
        .propose_as_node(stopping, Event::Suspect { node, rejoin_epoch, suspicion: Suspicion::Stopping });
    assert!(scene.longest_stall_in(PROMPTLY * 10) < PROMPTLY);
    assert!(!scene.cluster.state().gains_by_waiting_to_stop(node));

    scene.cluster.stop(stopping, Ending::Goodbye);
    scene.cluster.launch(stopping);
    assert!(scene.longest_stall_in(TIME_TO_COVER) < PROMPTLY);
    assert_eq!((scene.suspicion(stopping), scene.stand_in()), (Suspicion::Clear, None));
}

#[test]
fn a_large_cluster_is_more_patient_with_a_late_node_while_many_others_have_been_late() {
    for (late_ones, is_suspected) in [(1, true), (3, false)] {
        let mut scene = Scene::of(Sim::new().nodes(12).paced_as(1000));
        let others = scene.cluster.nodes_but(&scene.cluster.voters());
        let hidden = Vec::from_iter(others[1..=late_ones].iter().map(|&node| scene.hide_heartbeats(node)));
        scene.cluster.run_for(3 * MOMENT);
        hidden.into_iter().for_each(|it| scene.cluster.release(it));

        scene.hide_heartbeats(others[0]);
        let is_silent = |cluster: &Cluster| cluster.member(others[0]).suspicion == Suspicion::Silent;
        assert_eq!(scene.cluster.comes_within(6 * MOMENT, is_silent), is_suspected);
        assert!(scene.cluster.comes_within(5 * MOMENT, is_silent));
    }
}
