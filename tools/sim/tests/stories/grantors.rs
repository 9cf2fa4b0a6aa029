//! Running guests outlast the voters, and whatever relies on the end of a lease waits for the grantors (lease rule).

use paddock_gateway::IoError;
use paddock_membership::{Command, Event, Intent, Standing};
use paddock_sim::story::{Block, Cluster, Ending, Guest, HostId, Interception, Sim, Traffic};
use paddock_types::Position;

use crate::{MOMENT, minutes, set_intent};

/// So many nodes, of which four vote. The guest's block is on three of the others, and says "monday".
fn monday_among(nodes: usize) -> (Cluster, Guest, Block) {
    monday_apart_from_the_voters(with_four_voters(nodes))
}

/// The same while an upgrade is not complete. Epochs then wait for no pledges, so grantors that lack one go on granting.
fn monday_in_format_4_among(nodes: usize) -> (Cluster, Guest, Block) {
    monday_apart_from_the_voters(with_four_voters(nodes).in_format_4())
}

pub(crate) fn with_four_voters(nodes: usize) -> Sim {
    Sim::new().nodes(nodes).without_spares().tune(|it| it.consensus.most_voters = 4)
}

pub(crate) fn monday_apart_from_the_voters(sim: Sim) -> (Cluster, Guest, Block) {
    let mut cluster = sim.start();
    let block = disk_apart_from(&mut cluster, &[]);
    let guest = cluster.open(cluster.gateway(1), block);
    cluster.write(guest, block, "monday");
    cluster.settle();
    cluster.run_for(cluster.lease() * 2);
    (cluster, guest, block)
}

/// Creates disks until one has no replica on a voter or on these nodes.
fn disk_apart_from(cluster: &mut Cluster, nodes: &[HostId]) -> Block {
    loop {
        let block = cluster.create_disk(&format!("web-{}", cluster.state().disks().count()));
        if cluster.replicas(block).iter().all(|it| !nodes.contains(it) && !cluster.voters().contains(it)) {
            return block;
        }
    }
}

fn assert_served_at_once(cluster: &mut Cluster, guest: Guest, block: Block) {
    let asked = cluster.age();
    cluster.write(guest, block, "tuesday");
    assert_eq!(cluster.read(guest, block), "tuesday");
    assert!(cluster.age() < asked + MOMENT / 3, "the guest has waited for {:?}", cluster.age() - asked);
}

pub(crate) fn keep_serving(cluster: &mut Cluster, guest: Guest, block: Block, leases: u32) {
    for _ in 0..leases * 2 {
        assert_served_at_once(cluster, guest, block);
        cluster.run_for(cluster.lease() / 2);
    }
}

/// Nothing passes between the voters and any other host.
fn cut_off_the_voters(cluster: &mut Cluster) -> [Interception; 2] {
    let voters = cluster.voters();
    let others = Vec::from_iter(cluster.everyone().into_iter().filter(|it| !voters.contains(it)));
    [(&voters, &others), (&others, &voters)]
        .map(|(from, to)| cluster.intercept(Traffic::Everything, from, to))
}

fn has_installed(cluster: &Cluster, node: HostId, position: Position) -> bool {
    cluster.control(node).unwrap().view().unwrap().position() >= position
}

/// Returns as soon as all these nodes have a barrier that follows that position.
pub(crate) fn await_barrier(cluster: &mut Cluster, before: Position, nodes: &[HostId]) {
    cluster.wait_until(|cluster| {
        nodes.iter().all(|&node| {
            let entries = cluster.control(node).unwrap().view().unwrap().entries_after(before);
            entries.iter().flat_map(|it| &it.proposals).any(|it| it.event == Event::Barrier)
        })
    });
}

#[test]
fn a_guest_goes_on_when_all_eight_voters_and_one_more_grantor_die() {
    let (mut cluster, guest, block) = monday_apart_from_the_voters(Sim::new().nodes(22));
    let mut dead = cluster.voters();
    let spared = [&dead[..], &cluster.replicas(block)].concat();
    dead.extend(cluster.grantors().into_iter().find(|it| !spared.contains(it)));
    assert_eq!((dead.len(), cluster.state().listeners().count()), (9, 20));
    cluster.stop_all(&dead, Ending::PowerLoss);
    keep_serving(&mut cluster, guest, block, 4);

    dead.iter().for_each(|&node| cluster.launch(node));
    keep_serving(&mut cluster, guest, block, 2);
    cluster.settle();
}

#[test]
fn a_guest_goes_on_for_ten_minutes_without_the_voters_although_a_replica_dies_too() {
    let (mut cluster, guest, block) = monday_among(12);
    let began = cluster.age();
    cluster.stop_all(&cluster.voters(), Ending::PowerLoss);
    keep_serving(&mut cluster, guest, block, 4);
    cluster.stop(cluster.replicas(block)[0], Ending::PowerLoss);
    while cluster.age() < began + minutes(10) {
        keep_serving(&mut cluster, guest, block, 1);
    }
}

/// Has the gateway hang up on the connection, for overwriting another's data.
fn overwrite_in_vain(cluster: &mut Cluster, guest: Guest, block: Block) {
    cluster.abandon(guest);
    cluster.begin_write(guest, block, "late");
    cluster.run_for(cluster.lease() / 50);
}

#[test]
fn a_client_that_is_hung_up_on_for_overwriting_gets_in_again_without_the_voters() {
    let (mut cluster, first, block) = monday_among(12);
    let name = cluster.disk(block).name.clone();
    let second = cluster.reconnect(first, &name).unwrap();
    cluster.stop_all(&cluster.voters(), Ending::PowerLoss);
    cluster.write(first, block.plus(1), "tuesday");
    cluster.write(second, block, "tuesday");
    overwrite_in_vain(&mut cluster, first, block);
    overwrite_in_vain(&mut cluster, second, block.plus(1));

    let [first, second] = [first, second].map(|it| cluster.reconnect(it, &name).unwrap());

    assert_eq!(cluster.read(first, block), "tuesday");
    keep_serving(&mut cluster, second, block, 2);
}

#[test]
fn a_client_that_is_hung_up_on_and_returns_after_its_absence_was_proposed_gets_in_with_the_voters() {
    let (mut cluster, first, block) = monday_among(12);
    let name = cluster.disk(block).name.clone();
    let (second, voters) = (cluster.reconnect(first, &name).unwrap(), cluster.voters());
    cluster.stop_all(&voters, Ending::PowerLoss);
    cluster.write(first, block.plus(1), "tuesday");
    cluster.write(second, block, "tuesday");
    overwrite_in_vain(&mut cluster, first, block);
    overwrite_in_vain(&mut cluster, second, block.plus(1));
    cluster.run_for(cluster.lease());

    let guest = cluster.begin_reconnect(first, &name);

    cluster.run_for(cluster.lease());
    voters.iter().for_each(|&node| cluster.launch(node));
    cluster.finish_open(guest).unwrap();
    assert_eq!(cluster.read(guest, block), "tuesday");
}

#[test]
fn a_guest_goes_on_while_the_voters_have_lost_each_other() {
    let (mut cluster, guest, block) = monday_among(12);
    cluster.intercept(Traffic::Everything, &cluster.voters(), &cluster.voters());
    keep_serving(&mut cluster, guest, block, 6);
}

#[test]
fn an_epoch_that_no_grantor_has_when_the_voters_die_reaches_every_node() {
    let (mut cluster, guest, block) = monday_among(13);
    let (voters, epoch) = (cluster.voters(), cluster.state().epoch());
    let informed = cluster.nodes_but(&cluster.grantors())[0];
    cluster.ask_for_epoch();
    let (before, nodes) = (cluster.state().position(), cluster.nodes());
    await_barrier(&mut cluster, before, &nodes);
    let mut uninformed = cluster.everyone();
    uninformed.retain(|&it| it != informed && !voters.contains(&it));
    cluster.intercept(Traffic::Events, &voters, &uninformed);
    cluster.wait_until(|cluster| cluster.control(informed).unwrap().view().unwrap().epoch() > epoch);
    cluster.stop_all(&voters, Ending::PowerLoss);
    cluster.run_for(cluster.lease() / 2);

    let position = cluster.control(informed).unwrap().view().unwrap().position();
    assert!(uninformed.iter().all(|&host| has_installed(&cluster, host, position)));
    keep_serving(&mut cluster, guest, block, 3);
}

/// The voters hear none of the others, and would have reported them all gone.
#[test]
fn voters_that_are_cut_off_from_most_grantors_begin_no_epoch_and_confirm_no_take_over() {
    begin_nothing_without_most_grantors(monday_in_format_4_among(12));
    begin_nothing_without_most_grantors(monday_among(12));
}

fn begin_nothing_without_most_grantors((mut cluster, guest, block): (Cluster, Guest, Block)) {
    let (epoch, leader) = (cluster.state().epoch(), cluster.leader().unwrap());
    let cut = cut_off_the_voters(&mut cluster);
    cluster.command(Command::SetWeight { node: cluster.id(leader), weight: 7 });
    cluster.command(Command::TakeOver { disk: block.disk });
    cluster.run_for(cluster.lease() * 4);
    let reports = cluster.reports(leader);
    assert_eq!(cluster.state().epoch(), epoch);
    assert!(cluster.state().may_ignore_fence(cluster.state().position(), &reports));
    assert_eq!(cluster.state().grantors_withholding_leases(&reports).unwrap().len(), 8);

    cut.into_iter().for_each(|it| cluster.lose(it));
    cluster.wait_until(|cluster| cluster.state().epoch() > epoch);
    cluster.run_for(cluster.lease() / 4);
    let write = cluster.begin_write(guest, block, "tuesday");
    assert_eq!(cluster.finish(write), Err(IoError::Fenced));
}

/// The cut ends for I/O before it ends for the log, so that the next guest reaches drives which lack its epoch.
#[test]
fn a_quorum_that_serves_the_last_epoch_with_most_grantors_loses_no_write_to_a_guest_of_the_next() {
    let (mut cluster, guest, block) = monday_in_format_4_among(12);
    let (voters, epoch, leader) = (cluster.voters(), cluster.state().epoch(), cluster.leader().unwrap());
    let (other_gateway, [a, b, c]) = (cluster.gateway(2), cluster.replicas(block));
    let ahead = [&voters[..], &[other_gateway, c]].concat();
    let behind = Vec::from_iter(cluster.everyone().into_iter().filter(|it| !ahead.contains(it)));
    let (before, nodes) = (cluster.state().position(), cluster.nodes());
    cluster.ask_for_epoch();
    await_barrier(&mut cluster, before, &[leader]);
    let confirmations = cluster.intercept(Traffic::Heartbeats, &behind, &voters);
    await_barrier(&mut cluster, before, &nodes);
    let log = cluster.intercept(Traffic::Events, &ahead, &behind);
    cluster.release_in_order(confirmations);
    cluster.wait_until(|cluster| cluster.state().epoch() > epoch);
    let cut = [(&ahead, &behind), (&behind, &ahead)]
        .map(|(from, to)| cluster.intercept(Traffic::Everything, from, to));
    cluster.command(Command::TakeOver { disk: block.disk });
    cluster.wait_until(|cluster| cluster.disk(block).ownership.owner().is_none());
    let fence = cluster.state().position();
    cluster.ask_for_epoch();

    for text in ["tuesday", "wednesday", "thursday", "friday"] {
        cluster.run_for(cluster.lease() * 3);
        cluster.write(guest, block, text);
        assert_eq!(cluster.read(guest, block), text);
    }
    cut.into_iter().for_each(|it| cluster.lose(it));
    let successor = cluster.open(other_gateway, block);
    let read = cluster.begin_read(successor, block);
    assert!(cluster.stalls(read), "both sides serve the block");
    assert!([a, b].iter().all(|&it| cluster.control(it).unwrap().view().unwrap().epoch() == epoch));
    assert_eq!(cluster.state().epoch(), epoch.next());
    let reports = cluster.reports(leader);
    assert!(cluster.state().may_ignore_fence(fence, &reports), "the take-over is confirmed");

    cluster.lose(log);
    cluster.wait_until(|cluster| cluster.state().epoch() > epoch.next());
    assert_eq!(cluster.read(successor, block), "friday");
    let write = cluster.begin_write(guest, block, "too late");
    assert_eq!(cluster.finish(write), Err(IoError::Fenced));
}

/// Two replicas are reported gone, and then reach the grantors that have yet to hear of that. Those and the guest's
/// gateway reach no voter. Returns what keeps the log from those grantors.
fn renew_the_leases_of_two_that_have_left(cluster: &mut Cluster, guest: Guest, block: Block) -> Interception {
    let ([a, b, _], voters) = (cluster.replicas(block), cluster.voters());
    let (behind, grantors) = ([a, b, guest.gateway], cluster.nodes_but(&[&voters[..], &[a, b]].concat()));
    cluster.intercept(Traffic::Io, &[guest.gateway], &cluster.nodes_but(&[a, b]));
    cluster.intercept(Traffic::Heartbeats, &[a, b], &voters);
    cluster.intercept(Traffic::Heartbeats, &voters, &[a, b]);
    let silence = cluster.intercept(Traffic::Heartbeats, &[a, b], &grantors);
    let before = cluster.state().position();
    await_barrier(cluster, before, &[cluster.leader().unwrap()]);
    let confirmations = cluster.intercept(Traffic::Heartbeats, &grantors, &voters);
    await_barrier(cluster, before, &cluster.nodes());
    cluster.intercept(Traffic::Events, &cluster.everyone(), &behind);
    let log = cluster.intercept(Traffic::Events, &cluster.everyone(), &grantors);
    cluster.release_in_order(confirmations);
    cluster.wait_until(|cluster| [a, b].iter().all(|&node| !cluster.member(node).may_have_lease()));
    cluster.lose(silence);
    log
}

#[test]
fn a_take_over_waits_for_leases_that_were_granted_to_nodes_which_had_left() {
    let (mut cluster, guest, block) = monday_in_format_4_among(14);
    let log = renew_the_leases_of_two_that_have_left(&mut cluster, guest, block);
    cluster.command(Command::TakeOver { disk: block.disk });
    cluster.run_for(cluster.lease() * 2);
    assert_served_at_once(&mut cluster, guest, block);

    let (fence, leader) = (cluster.state().position(), cluster.leader().unwrap());
    cluster.lose(log);
    loop {
        let reports = cluster.reports(leader);
        if !cluster.state().may_ignore_fence(fence, &reports) {
            break;
        }
        cluster.run_for(MOMENT / 10);
    }
    let write = cluster.begin_write(guest, block, "wednesday");
    assert!(cluster.stalls(write), "the replaced guest still writes");
}

#[test]
fn an_epoch_waits_for_leases_that_were_granted_to_nodes_which_had_left() {
    let (mut cluster, guest, block) = monday_in_format_4_among(14);
    let log = renew_the_leases_of_two_that_have_left(&mut cluster, guest, block);
    let epoch = cluster.state().epoch();
    cluster.ask_for_epoch();
    cluster.run_for(cluster.lease() * 2);
    assert_eq!((cluster.state().epoch(), cluster.grantors().len()), (epoch, 14));
    assert_served_at_once(&mut cluster, guest, block);

    cluster.lose(log);
    cluster.wait_until(|cluster| cluster.state().epoch() > epoch);
    let write = cluster.begin_write(guest, block, "wednesday");
    assert!(cluster.stalls(write), "the write was acknowledged two epochs late");
}

/// Their files may lack a barrier that they have settled.
#[test]
fn grantors_that_restart_grant_nothing_until_they_have_caught_up_through_a_leader() {
    let (mut cluster, guest, block) = monday_among(12);
    let restarting = cluster.nodes_but(&[&cluster.voters()[..], &cluster.replicas(block)].concat());
    let cut = cut_off_the_voters(&mut cluster);
    cluster.stop_all(&restarting[..2], Ending::Kill);
    restarting[..2].iter().for_each(|&node| cluster.launch(node));
    cluster.run_for(cluster.lease() * 2);
    let write = cluster.begin_write(guest, block, "tuesday");
    assert!(cluster.stalls(write));

    cut.into_iter().for_each(|it| cluster.lose(it));
    assert_eq!(cluster.finish(write), Ok(""));
}

#[test]
fn the_log_gets_the_watermarks_that_only_grantors_have_heard_although_their_drives_stay_away() {
    let (mut cluster, guest, block) = monday_among(12);
    let (voters, [a, b, _]) = (cluster.voters(), cluster.replicas(block));
    let (backup, logged) = (cluster.back_up(a), cluster.drive_record(a).watermark);
    cluster.stop_all(&voters, Ending::PowerLoss);
    cluster.write_to(&[a, b], guest, block, "tuesday");
    cluster.run_for(cluster.lease() * 8);
    cluster.stop(guest.gateway, Ending::PowerLoss);
    cluster.restore(a, backup);
    voters.iter().for_each(|&node| cluster.launch(node));
    cluster.wait_until(|cluster| !cluster.member(a).may_have_lease());
    assert!(cluster.comes_within(cluster.lease(), |cluster| cluster.drive_record(a).watermark > logged));

    cluster.launch(guest.gateway);
    cluster.launch(a);
    cluster.wait_for_copy(a, block, "tuesday");
}

#[test]
fn two_drives_that_go_back_while_the_voters_are_down_lose_their_seats() {
    let (mut cluster, guest, block) = monday_among(12);
    let (voters, [a, b, _]) = (cluster.voters(), cluster.replicas(block));
    let backups = [a, b].map(|node| (node, cluster.back_up(node)));
    cluster.stop_all(&voters, Ending::PowerLoss);
    cluster.write_to(&[a, b], guest, block, "tuesday");
    cluster.run_for(cluster.lease() * 8);
    cluster.stop(guest.gateway, Ending::PowerLoss);
    for (node, backup) in backups {
        cluster.restore(node, backup);
        cluster.launch(node);
    }
    voters.iter().for_each(|&node| cluster.launch(node));
    cluster
        .wait_until(|cluster| [a, b].iter().all(|&it| cluster.standing(it, block) == Some(Standing::Lost)));
}

/// Nobody reports the two gone, and the gateway's other writes go on.
#[test]
fn a_gateway_keeps_the_floors_of_unheard_writes_for_as_long_as_the_voters_are_down() {
    let (mut cluster, guest, block) = monday_among(14);
    let (voters, [a, b, _]) = (cluster.voters(), cluster.replicas(block));
    let other = disk_apart_from(&mut cluster, &[a, b]);
    let neighbour = cluster.open(guest.gateway, other);
    cluster.run_for(cluster.lease() * 2);
    cluster.stop_all(&voters, Ending::PowerLoss);
    let backups = [a, b].map(|node| (node, cluster.back_up(node)));
    let heartbeats = cluster.intercept(Traffic::Heartbeats, &[a, b], &cluster.everyone());
    cluster.intercept(Traffic::Writes, &[guest.gateway], &[cluster.replicas(block)[2]]);
    cluster.write(guest, block, "tuesday");
    backups.into_iter().for_each(|(node, backup)| cluster.restore(node, backup));
    cluster.lose(heartbeats);
    keep_serving(&mut cluster, neighbour, other, 10);

    [&voters[..], &[a, b]].concat().into_iter().for_each(|node| cluster.launch(node));
    cluster.wait_until(|cluster| cluster.takes_requests(a) && cluster.takes_requests(b));
    cluster.allow_errors(block);
    let read = cluster.begin_read(guest, block);
    assert!(cluster.finish(read).is_err());
}

/// The grantors that the command does not reach could otherwise serve the same disks for ever.
#[test]
fn a_forced_quorum_serves_nothing_until_most_grantors_follow_it() {
    let (mut cluster, guest, block) = monday_among(12);
    let (voters, era) = (cluster.voters(), cluster.state().era());
    let cut = cut_off_the_voters(&mut cluster);
    cluster.stop_all(&voters, Ending::PowerLoss);
    voters[2..].iter().for_each(|&node| cluster.lose_log(node));
    voters[..3].iter().for_each(|&node| cluster.launch(node));
    cluster.run_for(cluster.lease() * 2);
    cluster.force_quorum(voters[0]);
    cluster.wait_until(|cluster| cluster.state().era() > era);
    let epoch = cluster.state().epoch();
    cluster.run_for(cluster.lease());
    cluster.command(Command::SetWeight { node: cluster.id(voters[0]), weight: 7 });
    cluster.run_for(cluster.lease() * 4);
    assert!(voters[..3].iter().all(|&node| !cluster.takes_requests(node)));
    assert_eq!(cluster.state().epoch(), epoch);
    assert_served_at_once(&mut cluster, guest, block);

    cut.into_iter().for_each(|it| cluster.lose(it));
    cluster.launch(voters[3]);
    cluster.settle();
    assert_eq!(cluster.read(guest, block), "tuesday");
}

#[test]
fn the_grantors_follow_the_running_nodes_down_to_the_voters_and_back() {
    let (mut cluster, guest, block) = monday_among(12);
    let stopping = cluster.nodes_but(&cluster.replicas(block));
    for (&node, expected) in stopping.iter().zip([10, 10, 8, 8, 6, 6, 4]) {
        cluster.stop(node, Ending::Goodbye);
        keep_serving(&mut cluster, guest, block, 1);
        assert_eq!(cluster.grantors().len(), expected);
        assert!(!cluster.grantors().contains(&node));
    }
    assert!(!cluster.state().names_grantors());
    stopping[..7].iter().for_each(|&node| cluster.launch(node));
    cluster.wait_until(|cluster| cluster.grantors().len() == 12);
}

#[test]
fn the_grantors_change_again_only_once_most_of_them_have_the_last_change() {
    let (mut cluster, _, block) = monday_among(12);
    let others = cluster.nodes_but(&[&cluster.voters()[..], &cluster.replicas(block)].concat());
    set_intent(&mut cluster, others[0], Intent::Drain);
    let log = cluster.intercept(Traffic::Events, &cluster.everyone(), &cluster.nodes_but(&cluster.voters()));
    cluster.run_for(cluster.lease() * 2);
    assert_eq!(cluster.grantors().len(), 11);
    cluster.lose(log);
    cluster.wait_until(|cluster| cluster.grantors().len() == 10);
}

#[test]
fn no_zone_of_three_has_half_of_the_grantors_even_while_another_is_down() {
    let mut cluster = Sim::new().nodes(24).zones(3).start();
    let zone_of = |cluster: &Cluster, node| cluster.member(node).zone.clone();
    let down = zone_of(&cluster, cluster.nodes()[0]);
    let dead = Vec::from_iter(cluster.nodes().into_iter().filter(|&it| zone_of(&cluster, it) == down));
    assert_eq!(cluster.grantors().len(), 20);
    cluster.stop_all(&dead, Ending::PowerLoss);
    let has_a_large_zone = |cluster: &Cluster| {
        let zones = Vec::from_iter(cluster.grantors().into_iter().map(|it| zone_of(cluster, it)));
        zones.iter().any(|zone| 2 * zones.iter().filter(|&it| it == zone).count() >= zones.len())
    };
    assert!(!cluster.comes_within(cluster.lease() * 3, has_a_large_zone));
    assert_eq!(cluster.grantors().len(), 16);
}
