//! The cluster says "three copies" only when every acknowledged write has them, whatever becomes of the gateway that
//! knows better (quorum-write rule).

use std::time::Duration;

use paddock_health::{Health, reason_not_to_stop};
use paddock_known_issue::expect_failure;
use paddock_membership::Command;
use paddock_sim::story::{Block, Cluster, Ending, Guest, HostId, Interception, Sim, Traffic};

use crate::{begin_move, minutes, monday, seven_nodes};

/// A cluster in which a replica of `block` is cut off from the guest's gateway, and cannot resync.
struct CutOff {
    cluster: Cluster,
    guest: Guest,
    block: Block,
    reached: [HostId; 2],
    missing: HostId,
    resyncs: Interception,
}

impl CutOff {
    fn new(sim: Sim) -> Self {
        // In a large cluster, anti-entropy takes many minutes to reach a slot.
        let (mut cluster, guest, block) = monday(sim.tune(|it| it.replica.anti_entropy_rest = minutes(600)));
        let [reached @ .., missing] = cluster.replicas(block);
        let resyncs = cluster.intercept_all(Traffic::Resyncs);
        cluster.intercept(Traffic::Io, &[guest.gateway], &[missing]);
        Self { cluster, guest, block, reached, missing, resyncs }
    }

    fn write(&mut self) {
        self.cluster.write_to(&self.reached, self.guest, self.block, "tuesday");
    }

    fn is_settled(&mut self) -> bool {
        self.cluster.health(self.reached[0]).is_settled(Duration::MAX)
    }

    fn settles_only_with_the_third_copy(mut self) {
        self.cluster.run_for(self.cluster.lease() * 2);
        assert!(!self.is_settled(), "settled with two copies");

        self.cluster.release(self.resyncs);
        self.cluster.run_for(self.cluster.lease() * 2);
        assert_eq!(self.cluster.copy_on(self.missing, self.block), Some("tuesday"));
        assert!(self.is_settled());
    }
}

#[test]
fn a_cluster_is_not_settled_while_a_write_of_a_gateway_that_has_died_has_two_copies() {
    let mut story = CutOff::new(Sim::new());
    story.write();
    story.cluster.close(story.guest);
    story.cluster.wait_until(|cluster| cluster.disk(story.block).attachment.is_none());
    story.cluster.stop(story.guest.gateway, Ending::Kill);

    story.settles_only_with_the_third_copy();
}

#[test]
fn the_replicas_compare_the_disks_that_a_gateway_had_attached_when_it_died() {
    let mut story = CutOff::new(Sim::new());
    story.write();
    story.cluster.stop(story.guest.gateway, Ending::Kill);

    story.settles_only_with_the_third_copy();
}

#[test]
fn the_replicas_compare_the_disks_of_a_gateway_that_restarts_before_it_is_reported_gone() {
    let mut story = CutOff::new(Sim::new());
    story.write();
    story.cluster.stop(story.guest.gateway, Ending::PowerLoss);
    story.cluster.launch(story.guest.gateway);

    story.settles_only_with_the_third_copy();
}

#[test]
fn the_replicas_compare_a_disk_that_was_taken_from_its_gateway() {
    let mut story = CutOff::new(Sim::new());
    story.cluster.intercept_all(Traffic::ConsistencyChecks);
    story.write();
    story.cluster.take_over(story.cluster.gateway(2), story.block);
    story.cluster.stop(story.guest.gateway, Ending::Kill);

    story.settles_only_with_the_third_copy();
}

#[test]
fn the_replicas_compare_a_disk_whose_flattening_has_ended() {
    let (mut cluster, guest, image) =
        monday(Sim::new().tune(|it| it.replica.anti_entropy_rest = minutes(600)));
    cluster.write(guest, image, "tuesday");
    crate::layers::take_snapshot(&mut cluster, image, "daily");
    let block = cluster.clone_disk(image, "daily", "web-2");
    cluster.settle();
    let nodes = cluster.nodes();
    let copies = cluster.intercept(Traffic::Writes, &nodes, &nodes);
    cluster.command(Command::Flatten { disk: block.disk });
    cluster.wait_until(|cluster| cluster.has_intercepted(copies));
    let copier = cluster.state().transfer_node(cluster.disk(block));
    let missing = nodes.iter().copied().find(|&node| Some(cluster.id(node)) != copier).unwrap();
    cluster.intercept(Traffic::Io, &nodes, &[missing]);
    cluster.lose(copies);

    cluster.wait_until(|cluster| !cluster.disk(block).history.flattening);
    cluster.run_for(cluster.lease());
    assert_eq!(cluster.copy_on(missing, block), Some("tuesday"));
}

#[test]
fn a_cluster_is_not_settled_after_a_write_of_a_gateway_that_had_been_reported_gone() {
    let mut story = CutOff::new(seven_nodes());
    let (gateway, everyone) = (story.guest.gateway, story.cluster.everyone());
    let id = story.cluster.gateway_id(gateway);
    let heartbeats = story.cluster.intercept(Traffic::Heartbeats, &[gateway], &everyone);
    let events = story.cluster.intercept(Traffic::Events, &[gateway], &everyone);
    story.cluster.wait_until(|cluster| !cluster.state().gateway(id).unwrap().live);
    story.cluster.release(story.resyncs);
    story.cluster.run_for(story.cluster.lease() * 2);
    assert!(story.is_settled());

    story.write();
    story.cluster.stop(gateway, Ending::Kill);
    story.cluster.run_for(story.cluster.lease() * 2);
    assert!(!story.is_settled(), "settled with two copies");

    story.cluster.lose(heartbeats);
    story.cluster.lose(events);
    story.resyncs = story.cluster.intercept_all(Traffic::Resyncs);
    story.cluster.launch(gateway);
    story.settles_only_with_the_third_copy();
}

#[test]
fn a_wait_that_begins_right_after_a_write_does_not_end_before_its_gateway_has_accounted_for_it() {
    let mut story = CutOff::new(Sim::new().tune(|it| it.gateway.silence = minutes(1)));
    story.write();
    let lease = story.cluster.lease();
    story.cluster.run_for(lease / 2);

    // A story's reports have no age, so the wait is shortened by the time that they may have taken.
    assert!(!story.cluster.health(story.reached[0]).is_settled(lease / 8), "settled with two copies");
}

#[test]
fn status_does_not_say_three_copies_between_a_write_and_its_gateway_s_next_heartbeat() {
    ask_at_any_time_after_a_write(|story, ago| {
        let reports = story.cluster.reports(story.reached[0]);
        let degraded = Health::covering(story.cluster.state(), &reports, ago).slots.degraded;
        assert!(degraded > 0, "status says three copies after {ago:?}");
    });
}

#[test]
fn no_wave_is_approved_between_a_write_that_a_replica_has_missed_and_its_gateway_s_next_heartbeat() {
    ask_at_any_time_after_a_write(|story, ago| {
        let (reports, wave) = (story.cluster.reports(story.reached[0]), [story.cluster.id(story.reached[1])]);
        let reason = reason_not_to_stop(story.cluster.state(), &reports, &wave, ago, ago);
        assert!(reason.is_some(), "the write is left with one copy after {ago:?}");
    });
}

#[test]
fn no_wave_is_approved_while_a_gateway_whose_guest_only_reads_cannot_reach_another_zone() {
    let (mut cluster, guest, block) = monday(Sim::new());
    let [stopping, staying, unreached] = cluster.replicas(block);
    let cut = cluster.intercept(Traffic::Io, &[guest.gateway], &[unreached]);
    let lease = cluster.lease();
    let is_approved = |cluster: &mut Cluster| {
        for _ in 0..32 {
            assert_eq!(cluster.read(guest, block), "monday");
            cluster.run_for(lease / 8);
        }
        let reports = cluster.reports(staying);
        reason_not_to_stop(cluster.state(), &reports, &[cluster.id(stopping)], lease, lease).is_none()
    };
    let is_approved_beside_the_cut = is_approved(&mut cluster);

    cluster.lose(cut);
    assert!(is_approved(&mut cluster), "refused although the cut has healed");
    assert!(!is_approved_beside_the_cut, "reads would wait");
}

/// The request comes right after the write, and `check` is told how long ago that was. The gateway may die at once.
fn ask_at_any_time_after_a_write(check: impl Fn(&mut CutOff, Duration)) {
    for dies in [false, true] {
        let mut story = CutOff::new(Sim::new());
        story.write();
        if dies {
            story.cluster.stop(story.guest.gateway, Ending::Kill);
        }
        let step = story.cluster.lease() / 32;
        for steps in 0..64 {
            check(&mut story, step * steps);
            story.cluster.run_for(step);
        }
    }
}

#[test]
fn a_heartbeat_that_arrives_after_its_gateway_has_died_does_not_pass_for_a_fresh_one() {
    let mut story = CutOff::new(Sim::new());
    let gateway = story.guest.gateway;
    let nodes = [story.reached[0], story.reached[1], story.missing];
    let heartbeats = story.cluster.intercept(Traffic::Heartbeats, &[gateway], &nodes);
    story.cluster.wait_until(|cluster| cluster.has_intercepted(heartbeats));
    story.write();
    story.cluster.stop(gateway, Ending::Kill);

    let waited = story.cluster.lease() / 4;
    story.cluster.run_for(waited / 2);
    story.cluster.release(heartbeats);
    story.cluster.run_for(waited / 2);

    let age = story.cluster.age_of_report(story.reached[0], gateway);
    assert!(age > waited, "a wait that began after the write takes a report from before it for a later one");
}

#[test]
fn an_old_heartbeat_does_not_pass_for_a_fresh_one_at_a_node_that_has_just_started() {
    let (mut cluster, guest, _) = monday(Sim::new());
    let node = cluster.nodes_but(&[cluster.leader().unwrap()])[0];
    cluster.stop(guest.gateway, Ending::Kill);
    let waited = cluster.lease() / 2;
    cluster.run_for(waited);
    cluster.stop(node, Ending::Kill);
    cluster.start(node);

    assert!(cluster.age_of_report(node, guest.gateway) > waited);
}

#[test]
fn a_replica_that_has_yet_to_hear_of_a_new_disk_does_not_drop_its_hints() {
    let mut cluster = Sim::new().tune(|it| it.replica.anti_entropy_rest = minutes(600)).start();
    let missing = cluster.nodes_but(&[cluster.leader().unwrap()])[0];
    let events = cluster.intercept(Traffic::Events, &cluster.everyone(), &[missing]);
    let block = cluster.create_disk("web-1");
    let guest = cluster.open(cluster.gateway(1), block);
    let epoch = cluster.state().epoch();
    cluster.write(guest, block, "monday");
    cluster.run_for(cluster.lease() * 3 / 4);

    cluster.release(events);
    cluster.run_for(cluster.lease() * 2);

    assert_eq!(cluster.state().epoch(), epoch, "a rejoin would have fetched the write");
    assert_eq!(cluster.copy_on(missing, block), Some("monday"));
}

#[test]
fn an_incoming_replica_does_not_repair_from_the_outgoing_one_alone() {
    let (mut cluster, guest, block) = monday(seven_nodes().tune(|it| {
        it.replica.anti_entropy_rest = minutes(600);
        it.consensus.balancer.batch_interval = minutes(1);
    }));
    let moving = begin_move(&mut cluster, block);
    let (incoming, remaining) = (moving.incoming_replica, moving.remaining_replicas);
    cluster.release(moving.handover);
    cluster.wait_until(|cluster| cluster.slot(block).moving.is_some_and(|moving| moving.is_reported()));
    let resyncs = cluster.intercept(Traffic::Resyncs, &[incoming, moving.outgoing_replica], &remaining);
    cluster.write_to(&remaining, guest, block, "tuesday");
    cluster.run_for(cluster.lease() * 4);

    cluster.lose(resyncs);
    cluster.wait_until(|cluster| cluster.replicas(block).contains(&incoming));
    cluster.run_for(cluster.lease() * 4);

    assert_eq!(cluster.copy_on(incoming, block), Some("tuesday"));
}

#[test]
fn a_node_that_is_slow_to_finish_its_rejoin_makes_up_for_the_lost_hints_of_a_new_disk() {
    let mut cluster = Sim::new().tune(|it| it.replica.anti_entropy_rest = minutes(600)).start();
    let missing = cluster.nodes_but(&[cluster.leader().unwrap()])[0];
    cluster.stop(missing, Ending::Kill);
    let before = cluster.member(missing).rejoin_epoch;
    cluster.launch(missing);
    cluster.wait_until(|cluster| cluster.member(missing).rejoin_epoch > before);
    cluster.hang_drive(missing);
    assert!(!cluster.takes_requests(missing));

    let (block, gateway) = (cluster.create_disk("web-1"), cluster.gateway(1));
    let guest = cluster.open(gateway, block);
    cluster.write_to(&cluster.nodes_but(&[missing]), guest, block, "monday");
    cluster.stop(gateway, Ending::Kill);
    cluster.launch(gateway);
    cluster.run_for(cluster.lease() / 4);
    cluster.resume(missing);
    cluster.run_for(cluster.lease() * 2);

    assert_eq!(cluster.copy_on(missing, block), Some("monday"));
}

/// Only the memory of the two replicas that have "tuesday" shows that the third lacks it.
fn write_of_a_gone_gateway() -> CutOff {
    let mut story = CutOff::new(seven_nodes());
    let (gateway, everyone) = (story.guest.gateway, story.cluster.everyone());
    let id = story.cluster.gateway_id(gateway);
    story.cluster.intercept(Traffic::Heartbeats, &[gateway], &everyone);
    story.cluster.intercept(Traffic::Events, &[gateway], &everyone);
    story.cluster.wait_until(|cluster| !cluster.state().gateway(id).unwrap().live);
    story.cluster.release(story.resyncs);
    story.cluster.run_for(story.cluster.lease() * 2);
    story.write();
    story.cluster.stop(gateway, Ending::Kill);
    story
}

#[test]
fn a_cluster_settles_although_a_gateway_that_wrote_after_it_was_reported_gone_never_returns() {
    let mut story = write_of_a_gone_gateway();

    story.cluster.run_for(minutes(5));

    let is_settled = story.is_settled();
    expect_failure("still degraded", || assert!(is_settled, "it is still degraded"));
}

#[test]
fn a_cluster_is_not_settled_after_a_gone_gateway_s_write_although_both_replicas_that_have_it_restart() {
    let mut story = write_of_a_gone_gateway();

    for node in story.reached {
        story.cluster.stop(node, Ending::Kill);
        story.cluster.start(node);
        story.cluster.run_for(story.cluster.lease() * 2);
    }

    assert_eq!(story.cluster.copy_on(story.missing, story.block), Some("tuesday"));
}

#[test]
fn a_cluster_is_not_settled_while_the_replica_that_lacks_such_a_write_has_not_heard_of_those_restarts() {
    let mut story = write_of_a_gone_gateway();
    let everyone = story.cluster.everyone();
    story.cluster.intercept(Traffic::Events, &everyone, &[story.missing]);

    for node in story.reached {
        story.cluster.stop(node, Ending::Kill);
        story.cluster.start(node);
    }

    story.cluster.run_for(story.cluster.lease() / 2);
    assert!(story.cluster.copy_on(story.missing, story.block) == Some("tuesday") || !story.is_settled());
}
