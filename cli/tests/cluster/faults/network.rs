//! Network partitions, made with a packet filter. These tests need root and nftables.

use std::time::Duration;

use paddock_admin_types::{Kind, VoterState};
use paddock_dev::Partition;
use paddock_load::{Client, Uri, nbd};

use super::{DISKS, NEW, OLD, crowded};
use crate::rig::{self, MOVED_BYTES, Rig, WAIT_TIMEOUT, keeps_writing};

#[test]
fn a_zone_that_is_cut_off_is_missed_by_no_guest_and_moves_nothing() {
    let rig = Rig::new();
    let mut disks = rig.filled_disks(DISKS);
    let load = disks.start(&crowded()).unwrap();

    // One of the three has the leader.
    for zone in ["z1", "z2", "z3"] {
        keeps_writing(&load);
        let partition = rig.cut_off(&rig.zone(zone));
        rig.until_status("the zone is Away", |status| status.nodes.away == 3);
        keeps_writing(&load);
        drop(partition);
        rig.settle();
    }

    load.stop().assert_clean();
    assert_eq!(rig.total(&rig.nodes(), MOVED_BYTES), 0);
    rig.read_back_from_every_pair(&mut disks);
}

#[test]
fn a_zone_that_hears_but_is_not_heard_is_reported_gone_and_rejoins() {
    let rig = Rig::new();
    let mut disks = rig.filled_disks(DISKS);
    let load = disks.start(&crowded()).unwrap();
    keeps_writing(&load);

    let zone = rig.zone("z1");
    let partition = Partition::one_way(&rig.addresses(&zone), &rig.addresses(&rig.all_but(&zone))).unwrap();
    rig.until_status("the zone is Away", |status| status.nodes.away == 3);
    keeps_writing(&load);
    drop(partition);

    rig.settle();
    load.stop().assert_clean();
    rig.read_back_from_every_pair(&mut disks);
}

#[test]
fn a_zone_that_only_the_gateway_cannot_reach_serves_nothing_that_it_missed() {
    let rig = Rig::new();
    let mut disks = rig.filled_disks(DISKS);
    let load = disks.start(&crowded()).unwrap();
    let gateway = [rig.process("g1").address];

    // No node is ever Away, so none catches up before the next zone's turn makes it part of every quorum.
    for zone in ["z1", "z2", "z3", "z1"] {
        let _partition = Partition::between(&gateway, &rig.addresses(&rig.zone(zone))).unwrap();
        keeps_writing(&load);
        keeps_writing(&load);
    }

    load.stop().assert_clean();
    rig.read_back_from_every_pair(&mut disks);
}

#[test]
fn a_gateway_that_says_that_a_node_misses_its_writes_holds_up_wait_only_for_the_grace_period() {
    let rig = Rig::with(&paddock_dev::Options { nodes: 3, ..rig::options() });
    rig.run("disk create vm 4M");
    rig.run("recovery grace 50s");
    let mut guest = rig.client("vm");
    guest.write(0, &OLD).unwrap();
    let _partition =
        Partition::between(&[rig.process("g1").address], &rig.addresses(&rig.zone("z1"))).unwrap();
    guest.write(0, &NEW).unwrap();
    rig.until_status("the gateway's claim shows", |status| status.slots.degraded > 0);

    let began = std::time::Instant::now();
    let wait = rig.attempt("wait --timeout 120s");
    let names_it = String::from_utf8_lossy(&wait.stderr).contains("the gateway g1 does not reach every node");
    assert!(wait.status.code() == Some(1) && names_it, "{wait:?}");
    assert!(began.elapsed().as_secs() >= 50);
    assert!(rig.status().slots.degraded > 0);
}

#[test]
fn the_leader_s_zone_may_not_stop_while_the_other_two_cannot_reach_each_other() {
    let rig = Rig::with(&paddock_dev::Options { nodes: 6, ..rig::options() });
    rig.settle();
    let mut leader = None;
    rig::until("a node leads", || {
        leader = rig.admin().nodes().unwrap().into_iter().find(|it| it.voter == Some(VoterState::Leading));
        leader.is_some()
    });
    let mut zones = ["z1", "z2", "z3"];
    zones.sort_by_key(|&zone| leader.as_ref().is_some_and(|leader| leader.zone != zone));
    let [wave, one, other] = zones.map(|zone| rig.zone(zone));
    let _partition = Partition::between(&rig.addresses(&one), &rig.addresses(&other)).unwrap();

    let refusal = rig.attempt(&format!("maintenance begin {}", wave.join(" ")));
    assert_eq!(refusal.status.code(), Some(3), "{refusal:?}");
}

/// Without the wave, one node would reach only the leader and itself, and so hold no lease.
#[test]
fn no_wave_is_approved_while_two_voters_that_stay_cannot_reach_each_other() {
    refuses_a_wave_beside_a_broken_link("");
}

#[test]
fn no_wave_is_approved_because_its_reservation_has_run_out_during_the_checks() {
    refuses_a_wave_beside_a_broken_link("--for 3s");
}

/// The voters leave the wave, so each end of the link still reaches a majority.
#[test]
fn a_wave_goes_on_beside_one_broken_link_between_voters_that_stay() {
    let rig = Rig::with(&paddock_dev::Options { nodes: 6, ..rig::options() });
    let mut disks = rig.filled_disks(DISKS);
    let (_link, wave) = break_links_beside_a_wave(&rig, 1);
    rig.run(&format!("maintenance begin {}", wave.join(" ")));
    rig.stop(&wave).unwrap();

    let load = disks.start(&rig::steady()).unwrap();
    std::thread::sleep(2 * rig::options().lease);
    keeps_writing(&load);
    assert_eq!(rig.status().nodes.away, wave.len());
    load.stop().assert_clean();
}

fn refuses_a_wave_beside_a_broken_link(options: &str) {
    let rig = Rig::with(&paddock_dev::Options { nodes: 6, ..rig::options() });
    let (_links, wave) = break_links_beside_a_wave(&rig, 2);
    let answer = rig.attempt(format!("maintenance begin {} {options}", wave.join(" ")).trim_end());
    assert!(!answer.status.success(), "writes would wait");
}

/// Cuts one node off from so many of another zone. Returns the third zone too.
fn break_links_beside_a_wave(rig: &Rig, links: usize) -> (Partition, Vec<String>) {
    rig.settle();
    // The leader stays, and hears everyone.
    let nodes = rig.admin().nodes().unwrap();
    let leader = nodes.iter().find(|it| it.voter == Some(VoterState::Leading)).unwrap_or(&nodes[0]);
    let mut zones = ["z1", "z2", "z3"];
    zones.sort_by_key(|&zone| leader.zone != zone);
    let [mut one, other, wave] = zones.map(|zone| rig.zone(zone));
    one.retain(|node| *node != leader.name);
    (Partition::between(&rig.addresses(&one), &rig.addresses(&other[..links])).unwrap(), wave)
}

/// Without the wave, that node would reach at most three voters of eight.
#[test]
fn no_wave_is_approved_while_a_node_that_is_no_voter_cannot_reach_the_other_zone_that_stays() {
    let rig = Rig::with(&paddock_dev::Options { nodes: 12, ..rig::options() });
    rig.settle();
    let nodes = rig.admin().nodes().unwrap();
    let leader = nodes.iter().find(|it| it.voter == Some(VoterState::Leading)).unwrap_or(&nodes[0]);
    let node = nodes.iter().filter(|it| it.zone == leader.zone).min_by_key(|it| it.voter.is_some()).unwrap();
    let mut zones = ["z1", "z2", "z3"];
    zones.sort_by_key(|&zone| leader.zone != zone);
    let [_, other, wave] = zones.map(|zone| rig.zone(zone));
    let _cut = Partition::between(&[rig.process(&node.name).address], &rig.addresses(&other)).unwrap();

    let answer = rig.attempt(&format!("maintenance begin {}", wave.join(" ")));
    assert!(!answer.status.success(), "writes would wait");
}

#[test]
fn the_minority_side_of_a_partition_acknowledges_nothing() {
    let rig = Rig::new();
    let mut disks = rig.filled_disks(DISKS);
    let zone = rig.zone("z2");
    rig.run("disk create probe 4M");
    let mut probe = Client::open(&Uri::unix(rig.process(&zone[0]).socket, "probe"), WAIT_TIMEOUT).unwrap();
    probe.write(0, &OLD).unwrap();
    let load = disks.start(&crowded()).unwrap();

    let partition = rig.cut_off(&zone);
    probe.timeout = 3 * rig::options().lease;
    assert!(matches!(probe.write(0, &NEW), Err(nbd::Error::TimedOut(_))));
    assert_eq!(rig.status().nodes.away, 3);
    keeps_writing(&load);
    drop(partition);

    probe.timeout = WAIT_TIMEOUT;
    probe.wait().unwrap();
    assert_eq!(probe.read(0, 4096).unwrap(), NEW);
    load.stop().assert_clean();
    disks.read_back().unwrap().assert_clean();
}

#[test]
fn a_cluster_split_three_ways_agrees_on_one_history_afterwards() {
    let rig = Rig::new();
    let mut disks = rig.filled_disks(DISKS);
    let load = disks.start(&crowded()).unwrap();
    keeps_writing(&load);

    // The gateway still reaches everyone, but no side has a majority of the voters.
    let [z1, z2, z3] = ["z1", "z2", "z3"].map(|zone| rig.addresses(&rig.zone(zone)));
    let partitions = [(&z1, &z2), (&z2, &z3), (&z3, &z1)].map(|(a, b)| Partition::between(a, b).unwrap());
    rig::until("the leases have run out", || load.report().longest_stall > rig::options().lease);
    drop(partitions);

    rig.settle();
    keeps_writing(&load);
    load.stop().assert_clean();
    rig.assert_one_history();
    disks.read_back().unwrap().assert_clean();
}

#[test]
fn a_cut_off_node_gives_an_operator_no_stale_answer_and_keeps_no_command_for_later() {
    let rig = Rig::new();
    let mut disks = rig.filled_disks(DISKS);
    let load = disks.start(&crowded()).unwrap();
    // The operator can still reach n1, and asks it first.
    let n1 = rig.admin_at("n1");
    let partition = rig.cut_off(&["n1".to_owned()]);

    rig.run("disk create new 1G");
    assert!(rig.run("disk list").contains("new"));
    assert!(!n1.status().unwrap().quorum);
    assert_eq!(n1.remove_disk("vm-1", true).unwrap_err().kind, Kind::Unreachable);

    drop(partition);
    rig.settle();
    assert_eq!(n1.disks().unwrap().len(), DISKS + 1);
    keeps_writing(&load);
    load.stop().assert_clean();
}

#[test]
fn a_host_that_is_cut_off_with_two_replicas_is_served_nothing_once_its_disk_has_been_taken() {
    for take in ["disk take-over vm --yes", "gateway evict g1 --yes", "disk remove vm --force --yes"] {
        // The lease must outlast the command and the guest's next requests, if the command does not wait.
        let rig = Rig::with(&paddock_dev::Options { lease: Duration::from_secs(6), ..rig::options() });
        rig.run("disk create vm 4M");
        let (mut writer, mut reader) = (rig.client("vm"), rig.client("vm"));
        writer.write(0, &OLD).unwrap();
        rig.settle();
        let leader = rig.status().voters.into_iter().find(|it| it.state == VoterState::Leading).unwrap().node;
        let mut two = rig.replicas("vm", 0);
        two.retain(|node| *node != leader);
        two.truncate(2);
        let with_host = [&two[..], &["g1".to_owned()]].concat();

        let _partition = rig.cut_off(&with_host);
        rig.run(take);

        (writer.timeout, reader.timeout) = (Duration::from_secs(1), Duration::from_secs(1));
        assert!(reader.read(0, 4096).is_err(), "a read was answered after `{take}`");
        assert!(writer.write(0, &NEW).is_err(), "a write was acknowledged after `{take}`");
    }
}

#[test]
fn a_write_of_a_guest_that_ended_while_its_host_was_cut_off_does_not_appear_at_the_destination() {
    let rig = Rig::with(&paddock_dev::Options { gateways: 2, ..rig::options() });
    rig.run("disk create vm 4M");
    let mut source = rig.client("vm");
    source.write(0, &OLD).unwrap();
    rig.run("disk migrate vm --to g2");
    let mut destination = Client::open(&Uri::unix(rig.process("g2").socket, "vm"), WAIT_TIMEOUT).unwrap();

    let partition = rig.cut_off(&["g1".to_owned()]);
    source.timeout = Duration::from_millis(200);
    assert!(source.write(0, &NEW).is_err());
    drop(source);
    assert_eq!(destination.read(0, 4096).unwrap(), OLD);

    drop(partition);
    rig::until("the source has released the disk", || {
        rig.attempt("disk migrate vm --finish").status.success()
    });
    assert!(destination.read(0, 4096).unwrap() == OLD, "the block has changed between two reads");
}

#[test]
fn a_write_of_a_guest_that_ended_at_a_destination_that_was_cut_off_does_not_take_the_disk() {
    let rig = Rig::with(&paddock_dev::Options { gateways: 2, ..rig::options() });
    rig.run("disk create vm 4M");
    let mut source = rig.client("vm");
    rig.run("disk migrate vm --to g2");
    let open_at_destination = || Client::open(&Uri::unix(rig.process("g2").socket, "vm"), WAIT_TIMEOUT);
    let mut destination = open_at_destination().unwrap();

    let partition = rig.cut_off(&["g2".to_owned()]);
    destination.timeout = Duration::from_millis(200);
    assert!(destination.write(0, &NEW).is_err());
    drop(destination);
    source.write(0, &OLD).unwrap();

    drop(partition);
    let read = open_at_destination().unwrap().read(0, 4096).unwrap();
    assert!(read == OLD, "the ended guest's write has landed on the running guest's");
    source.write(0, &OLD).expect("the running guest has its disk");
}
