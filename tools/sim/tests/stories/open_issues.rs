//! Waits and costs that break a promise, although they give no wrong answer. Each story is expected to fail.

use std::num::NonZeroU64;

use paddock_known_issue::expect_failure;
use paddock_membership::{Command, Limits};
use paddock_sim::story::{Ending, Sim, Traffic};
use paddock_types::OBJECT_BYTES;

use crate::levelling::await_levelling;
use crate::{MOMENT, minutes, monday, seven_nodes};

/// No node's share of the slots grows, so its work should not.
#[test]
fn the_steps_that_a_node_applies_in_a_wave_do_not_grow_with_the_cluster() {
    let [small, large] = [6, 24].map(|nodes| {
        let mut cluster = Sim::new().nodes(nodes).zones(3).start();
        for nth in 0..nodes {
            cluster.create_disk_of(&format!("web-{nth}"), 16 * OBJECT_BYTES);
        }
        cluster.settle();
        let (mut wave, zone) = (cluster.nodes(), cluster.member(cluster.nodes()[0]).zone.clone());
        wave.retain(|&node| cluster.member(node).zone == zone);
        let bystander = cluster.nodes_but(&wave)[0];
        cluster.stop_all(&wave, Ending::Goodbye);
        cluster.run_for(cluster.lease() * 3);

        let view = cluster.control(bystander).unwrap().view().unwrap();
        view.slots().filter(|&(slot, _)| view.levelled_in(slot).is_some()).count()
    });
    assert!(small > 0);
    expect_failure("its work grows", || assert!(large < 2 * small, "its work grows from {small} to {large}"));
}

#[test]
fn a_block_that_both_running_replicas_have_is_read_although_one_of_them_has_only_just_returned() {
    let (mut cluster, guest, block) = monday(seven_nodes().without_spares());
    let [source, failing, returning] = cluster.replicas(block);
    cluster.stop(returning, Ending::Goodbye);
    await_levelling(&mut cluster, block);
    for nth in 1..=100 {
        cluster.write(guest, block.plus(nth), "tuesday");
    }
    cluster.limit_resyncs_to(returning, 64 << 10);
    cluster.start(returning);
    cluster.intercept(Traffic::Io, &[guest.gateway], &[failing]);
    assert!(cluster.takes_requests(source) && cluster.takes_requests(returning));

    let read = cluster.begin_read(guest, block);
    let is_prompt = cluster.comes_within(MOMENT, |cluster| cluster.has_ended(read));

    assert_eq!(cluster.finish(read), Ok("monday"));
    expect_failure("the read waits", || assert!(is_prompt, "the read waits"));
}

#[test]
fn two_whole_copies_are_read_after_a_blackout_from_which_the_third_does_not_return() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [dead, ..] = cluster.replicas(block);
    cluster.intercept_all(Traffic::Vouches);
    cluster.stop_all(&cluster.nodes(), Ending::PowerLoss);
    let others = cluster.nodes_but(&[dead]);
    for &node in &others {
        cluster.launch(node);
    }
    cluster.wait_until(|cluster| others.iter().all(|&node| cluster.takes_requests(node)));

    let read = cluster.begin_read(guest, block);

    let stalls = cluster.stalls(read);
    expect_failure("the read waits", || assert!(!stalls, "the read waits"));
}

#[test]
fn a_disk_gets_no_new_burst_at_another_gateway() {
    let (mut cluster, guest, block) = monday(Sim::new());
    let limits =
        Limits { operations_per_second: NonZeroU64::new(1), bytes_per_second: None, burst: minutes(1) };
    cluster.command(Command::LimitDisk { disk: block.disk, limits });
    cluster.run_for(MOMENT);
    for _ in 0..60 {
        cluster.read(guest, block);
    }
    let spent_at = cluster.age();
    cluster.close(guest);
    cluster.wait_until(|cluster| cluster.disk(block).ownership.is_free());

    let moved = cluster.open(cluster.gateway(2), block);
    for _ in 0..32 {
        cluster.read(moved, block);
    }

    let took = cluster.age() - spent_at;
    expect_failure("it has a new burst", || assert!(took > minutes(1) / 2, "it has a new burst"));
}

#[test]
fn one_more_failure_stalls_no_guest_in_an_approved_wave_with_no_zone_to_spare() {
    let (mut cluster, guest, block) = monday(Sim::new().nodes(3));
    let [rebooting, failing, _] = cluster.replicas(block);
    let nodes = vec![cluster.id(rebooting)];
    cluster.command(Command::BeginMaintenance { nodes, lasts: minutes(60), grace: None, renews: false });
    cluster.wait_until(|cluster| cluster.member(rebooting).maintenance.is_some());
    cluster.stop(rebooting, Ending::Goodbye);
    cluster.write(guest, block, "tuesday");

    cluster.intercept(Traffic::Io, &[guest.gateway], &[failing]);
    let write = cluster.begin_write(guest, block, "friday");

    let stalls = cluster.stalls(write);
    expect_failure("the write waits", || assert!(!stalls, "the write waits"));
}
