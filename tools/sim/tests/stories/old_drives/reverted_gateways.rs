//! Gateways that are reverted together with their memory, and so draw their stamps again.

use paddock_known_issue::expect_failure;
use paddock_sim::story::{Block, Cluster, Guest, Interception, Sim, Traffic};

use crate::succession::succeed;
use crate::{MOMENT, monday};

/// Reverts the guest's gateway to before `forgotten`. Also returns what keeps its heartbeats from the voters.
fn revert_the_gateway_after(
    forgotten: impl FnOnce(&mut Cluster, Guest, Block),
) -> (Cluster, Guest, Block, Interception) {
    let [(mut cluster, guest, block), (earlier, ..)] = [(); 2].map(|()| {
        let (mut cluster, guest, block) = monday(Sim::new());
        cluster.run_for(cluster.lease() * 2);
        (cluster, guest, block)
    });
    forgotten(&mut cluster, guest, block);
    let heartbeats = cluster.intercept(Traffic::Heartbeats, &[guest.gateway], &cluster.nodes());
    cluster.revert(guest.gateway, earlier);
    (cluster, guest, block, heartbeats)
}

fn revert_the_gateway() -> (Cluster, Guest, Block, Interception) {
    revert_the_gateway_after(|cluster, guest, block| {
        cluster.write(guest, block, "tuesday");
        cluster.write(guest, block, "wednesday");
        cluster.run_for(cluster.lease() * 4);
    })
}

/// Either the write is acknowledged, or the gateway stops, and the guest repeats the write at the next process. Returns whether
/// it has stopped.
fn keeps_a_write(cluster: &mut Cluster, mut guest: Guest, block: Block, heartbeats: Interception) -> bool {
    let write = cluster.begin_write(guest, block, "thursday");
    let has_stopped = cluster.comes_within(MOMENT, |cluster| cluster.control(guest.gateway).is_none());
    if has_stopped {
        assert!(!cluster.has_ended(write), "the write was answered");
        cluster.lose(heartbeats);
        cluster.launch(guest.gateway);
        guest = cluster.reconnect(guest, "web-1").unwrap();
        cluster.write(guest, block, "thursday");
    } else {
        cluster.finish(write).unwrap();
    }
    assert_eq!(cluster.read(guest, block), "thursday");
    has_stopped
}

#[test]
fn the_successor_of_a_reverted_gateway_stops_too() {
    let (mut cluster, guest, block, heartbeats) = revert_the_gateway();
    succeed(&mut cluster, block, [guest]);

    cluster.lose(heartbeats);

    assert!(cluster.comes_within(cluster.lease() / 2, |cluster| cluster.control(guest.gateway).is_none()));
    cluster.launch(guest.gateway);
    let guest = cluster.reconnect(guest, "web-1").unwrap();
    cluster.write(guest, block, "thursday");
    assert_eq!(cluster.read(guest, block), "thursday");
}

#[test]
fn a_reverted_gateway_stops_rather_than_acknowledge_a_write_that_a_forgotten_one_outranks() {
    let (mut cluster, guest, block, heartbeats) = revert_the_gateway();
    assert!(keeps_a_write(&mut cluster, guest, block, heartbeats));
}

/// No voter has heard anything that the gateway has forgotten, and the drives know of it only from their stores.
#[test]
fn a_reverted_gateway_loses_no_write_although_one_replica_has_missed_the_forgotten_ones() {
    for behind in 0..3 {
        let (mut cluster, guest, block, heartbeats) = revert_the_gateway_after(|cluster, guest, block| {
            let behind = cluster.replicas(block)[behind];
            let holders = Vec::from_iter(cluster.replicas(block).into_iter().filter(|&it| it != behind));
            cluster.intercept(Traffic::Resyncs, &[behind], &cluster.everyone());
            cluster.write_to(&holders, guest, block, "tuesday");
            cluster.write_to(&holders, guest, block, "wednesday");
            cluster.intercept(Traffic::Io, &[guest.gateway], &holders[..1]);
        });
        assert!(keeps_a_write(&mut cluster, guest, block, heartbeats));
    }
}

/// The tags decide which of the two is higher.
#[test]
fn a_reverted_gateway_loses_no_write_that_gets_the_very_stamp_of_a_forgotten_one() {
    let stops = (0..6).filter(|&nth| {
        let (mut cluster, guest, block, heartbeats) = revert_the_gateway_after(|cluster, guest, block| {
            cluster.write(guest, block.plus(nth), "tuesday")
        });
        keeps_a_write(&mut cluster, guest, block.plus(nth), heartbeats)
    });
    assert!((1..6).contains(&stops.count()), "the story has not met both orders of the tags");
}

#[test]
fn the_successor_of_a_reverted_gateway_loses_no_write_although_no_voter_can_tell() {
    let (mut cluster, guest, block, heartbeats) = revert_the_gateway();
    let [guest] = succeed(&mut cluster, block, [guest]);
    assert!(keeps_a_write(&mut cluster, guest, block, heartbeats));
}

/// The third replica gets two writes in the wrong order, and so calls the first outranked.
#[test]
fn a_late_copy_of_an_acknowledged_write_stops_no_gateway() {
    let (mut cluster, guest, block) = monday(Sim::new());
    let late = cluster.replicas(block)[2];
    let copy = cluster.intercept(Traffic::Writes, &[guest.gateway], &[late]);
    cluster.write(guest, block, "tuesday");
    let copy = cluster.hold_back(copy);
    cluster.write(guest, block, "wednesday");
    cluster.wait_for_copy(late, block, "wednesday");

    cluster.release(copy);

    assert!(!cluster.comes_within(MOMENT, |cluster| cluster.control(guest.gateway).is_none()));
    assert_eq!(cluster.read(guest, block), "wednesday");
}

/// The gateway and the two drives that answer see just what they would if the gateway had only been paused.
#[test]
fn a_forgotten_write_that_reached_one_drive_does_not_outrank_a_reverted_gateway_s_next() {
    let (mut cluster, guest, block, _) = revert_the_gateway_after(|cluster, guest, block| {
        let [first, second, third] = cluster.replicas(block);
        let writes = cluster.intercept(Traffic::Writes, &[guest.gateway], &[first, second]);
        cluster.begin_write(guest, block.plus(1), "tuesday");
        cluster.begin_write(guest, block, "wednesday");
        cluster.wait_for_copy(third, block, "wednesday");
        cluster.lose(writes);
    });
    let [first, second, third] = cluster.replicas(block);
    cluster.write_to(&[first, second], guest, block, "thursday");
    cluster.intercept(Traffic::Io, &[guest.gateway], &[first]);
    cluster.wait_for_copy(third, block, "wednesday");

    expect_failure("promise 2", || assert_eq!(cluster.read(guest, block), "thursday"));
}
