//! A gateway holds only its own disks, and is as safe as if it held all (excerpt rule).

use std::num::NonZeroU64;
use std::time::Duration;

use paddock_gateway::OpenError;
use paddock_membership::{Command, Limits, State};
use paddock_sim::story::{Cluster, Ending, HostId, Thread, Traffic};

use crate::layers::{finish_transfers, take_snapshot};
use crate::migrating::open_at_destination;
use crate::{MOMENT, minutes, monday, seven_nodes};

fn excerpt(cluster: &Cluster, gateway: HostId) -> &State {
    cluster.control(gateway).unwrap().view().unwrap()
}

fn disks_at(cluster: &Cluster, gateway: HostId) -> Vec<&str> {
    excerpt(cluster, gateway).disks().map(|disk| disk.name.as_str()).collect()
}

#[test]
fn a_gateway_holds_its_own_disks_and_their_ancestors_and_drops_them_when_it_is_done() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    take_snapshot(&mut cluster, block, "first");
    let child = cluster.clone_disk(block, "first", "child");
    take_snapshot(&mut cluster, child, "second");
    let grandchild = cluster.clone_disk(child, "second", "grandchild");
    cluster.create_disk("idle");
    finish_transfers(&mut cluster);

    let reader = cluster.open(cluster.gateway(2), grandchild);
    assert_eq!(cluster.read(reader, grandchild), "monday");
    assert_eq!(disks_at(&cluster, guest.gateway), ["web-1"]);
    assert_eq!(disks_at(&cluster, reader.gateway), ["child", "grandchild", "web-1"]);

    cluster.command(Command::Flatten { disk: grandchild.disk });
    cluster.wait_until(|cluster| disks_at(cluster, reader.gateway) == ["grandchild"]);
    assert_eq!(cluster.read(reader, grandchild), "monday");
    cluster.close(reader);
    cluster.wait_until(|cluster| disks_at(cluster, reader.gateway).is_empty());
}

#[test]
fn a_clone_still_reads_its_origin_after_that_has_been_renamed_and_another_has_its_name() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    take_snapshot(&mut cluster, block, "first");
    let clone = cluster.clone_disk(block, "first", "clone");
    cluster.close(guest);
    let reader = cluster.open(cluster.gateway(2), clone);

    cluster.command(Command::RenameDisk { disk: block.disk, name: "retired".into() });
    cluster.wait_until(|cluster| cluster.disk(block).name == "retired");
    cluster.create_disk("web-1");
    cluster.run_for(MOMENT);
    assert_eq!(cluster.read(reader, clone), "monday");
    assert_eq!(disks_at(&cluster, reader.gateway), ["clone", "retired"]);
}

#[test]
fn a_disk_that_a_gateway_has_dropped_shows_another_host_s_writes_when_it_comes_back() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    cluster.close(guest);
    cluster.wait_until(|cluster| disks_at(cluster, guest.gateway).is_empty());
    let other = cluster.open(cluster.gateway(2), block);
    cluster.write(other, block, "tuesday");
    take_snapshot(&mut cluster, block, "first");
    cluster.close(other);

    let again = cluster.open(guest.gateway, block);
    assert_eq!(cluster.read(again, block), "tuesday");
    cluster.write(again, block, "wednesday");
    assert_eq!(cluster.read(again, block), "wednesday");
}

#[test]
fn a_gateway_that_restarts_refuses_a_client_that_has_lost_its_disk_and_reports_its_end() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    cluster.stop(guest.gateway, Ending::Kill);
    cluster.take_over(cluster.gateway(2), block);
    cluster.launch(guest.gateway);
    cluster.run_for(MOMENT);
    assert_eq!(excerpt(&cluster, guest.gateway).owners().revocations("web-1").len(), 1);
    assert!(matches!(cluster.reconnect(guest, "web-1"), Err(OpenError::HostBarred { .. })));

    cluster.run_for(cluster.lease());
    assert_eq!(cluster.state().owners().revocations("web-1").len(), 1);
    cluster.end_process(guest);
    cluster.wait_until(|cluster| cluster.state().owners().revocations("web-1").is_empty());
}

#[test]
fn a_gateway_that_no_node_answers_does_not_call_a_disk_missing() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    cluster.close(guest);
    let gateway = cluster.gateway(2);
    let excerpts = cluster.intercept(Traffic::Events, &cluster.nodes(), &[gateway]);
    let opening = cluster.begin_open(gateway, block);
    cluster.run_for(cluster.lease() * 4);

    cluster.lose(excerpts);
    let guest = cluster.finish_open(opening).unwrap();
    assert_eq!(cluster.read(guest, block), "monday");
}

#[test]
fn a_gateway_that_restarts_without_a_quorum_knows_its_disks_and_serves_them_once_there_is_one() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let other = cluster.create_disk("db");
    cluster.run_for(MOMENT);
    let paused = cluster.nodes().split_off(2);
    paused.iter().for_each(|&node| cluster.pause(node, Thread::ALL));
    cluster.stop(guest.gateway, Ending::Kill);
    cluster.launch(guest.gateway);
    cluster.run_for(cluster.lease());
    let openings = [cluster.begin_reconnect(guest, "web-1"), cluster.begin_open(guest.gateway, other)];
    cluster.wait_until(|cluster| disks_at(cluster, guest.gateway) == ["db", "web-1"]);

    paused.iter().for_each(|&node| cluster.resume(node));
    let [guest, second] = openings.map(|opening| cluster.finish_open(opening).unwrap());
    assert_eq!((cluster.read(guest, block), cluster.read(second, other)), ("monday", ""));
}

#[test]
fn a_disk_that_a_gateway_has_dropped_gets_no_new_burst_when_it_comes_back() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let limits =
        Limits { operations_per_second: NonZeroU64::new(1), bytes_per_second: None, burst: minutes(1) };
    cluster.command(Command::LimitDisk { disk: block.disk, limits });
    cluster.run_for(MOMENT);
    (0..60).for_each(|_| _ = cluster.read(guest, block));
    let spent_at = cluster.age();
    cluster.close(guest);
    cluster.wait_until(|cluster| disks_at(cluster, guest.gateway).is_empty());

    let again = cluster.open(guest.gateway, block);
    (0..32).for_each(|_| _ = cluster.read(again, block));
    assert!(cluster.age() - spent_at > minutes(1) / 2);
}

/// A gateway that has quiesced a disk sends no requests, so no refusal tells it that it is behind.
#[test]
fn no_one_voter_that_hangs_holds_up_a_snapshot_or_a_switch_over() {
    for nth in 0..seven_nodes().start().voters().len() {
        let (mut cluster, guest, block) = monday(seven_nodes());
        let gateways = [guest.gateway, cluster.gateway(2)];
        cluster.intercept(Traffic::Events, &[cluster.voters()[nth]], &gateways);
        let began = cluster.age();
        take_snapshot(&mut cluster, block, "first");
        cluster.write(guest, block, "tuesday");
        let moved = open_at_destination(&mut cluster, block);
        cluster.write(moved, block, "wednesday");
        assert!(cluster.age() - began < cluster.lease());
    }
}

/// The worker decides on a view that still covers the name, while the next one, which does not, is being installed.
#[test]
fn a_disk_that_is_opened_just_as_its_gateway_drops_it_is_detached_when_its_client_gives_up() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let (gateway, nodes) = (guest.gateway, cluster.nodes());
    cluster.close(guest);
    cluster.run_for(Duration::from_millis(200));
    let dropping = cluster.intercept(Traffic::Events, &nodes, &[gateway]);
    cluster.run_for(Duration::from_millis(2100));
    assert_eq!(disks_at(&cluster, gateway), ["web-1"]);

    cluster.pause(gateway, &[Thread::Control]);
    cluster.release_in_order(dropping);
    cluster.run_for(Duration::from_millis(10));
    let opening = cluster.begin_open(gateway, block);
    cluster.run_for(Duration::from_millis(10));
    let covering = cluster.intercept(Traffic::Events, &nodes, &[gateway]);
    cluster.resume(gateway);
    cluster.wait_until(|cluster| cluster.disk(block).attachment.is_some());
    assert!(disks_at(&cluster, gateway).is_empty());
    cluster.disconnect(opening);
    cluster.run_for(Duration::from_millis(10));

    cluster.release(covering);
    assert!(cluster.comes_within(cluster.lease(), |cluster| cluster.disk(block).attachment.is_none()));
    take_snapshot(&mut cluster, block, "first");
}
