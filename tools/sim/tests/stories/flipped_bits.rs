//! A bit that flips in a node's memory, or on any hop between processes, never becomes a version (version rule).

use paddock_membership::Command;
use paddock_sim::story::{Block, Cluster, Ending, Guest, HostId, Interception, Sim, Traffic};

use crate::{MOMENT, monday, orphan_tuesday};

/// Waits for intercepted data, and delivers it with a flipped bit.
#[track_caller]
fn flip(cluster: &mut Cluster, interception: Interception) {
    cluster.wait_until(|cluster| cluster.has_intercepted(interception));
    cluster.flip_bits(interception);
}

#[track_caller]
fn assert_every_copy_is(cluster: &mut Cluster, block: Block, word: &'static str) {
    cluster.settle();
    assert_eq!(cluster.replicas(block).map(|node| cluster.copy_on(node, block)), [Some(word); 3]);
}

/// The hosts between which the data of a repair travels: first to the gateway, and then away from it.
fn hops(gateway: HostId, nodes: &[HostId]) -> [(Vec<HostId>, Vec<HostId>); 2] {
    [(nodes.into(), vec![gateway]), (vec![gateway], nodes.into())]
}

#[test]
fn a_write_that_changes_on_its_way_to_one_replica_is_sent_again() {
    let (mut cluster, guest, block) = monday(Sim::new());
    let [flipped, _, away] = cluster.replicas(block);
    cluster.stop(away, Ending::Goodbye);
    let data = cluster.intercept(Traffic::Data, &[guest.gateway], &[flipped]);
    let write = cluster.begin_write(guest, block, "tuesday");
    flip(&mut cluster, data);
    assert_eq!(cluster.finish(write), Ok(""));

    cluster.start(away);
    assert_every_copy_is(&mut cluster, block, "tuesday");
}

#[test]
fn a_write_that_changes_on_its_way_to_every_replica_is_sent_again() {
    let (mut cluster, guest, block) = monday(Sim::new());
    let data = cluster.intercept(Traffic::Data, &[guest.gateway], &cluster.nodes());
    let write = cluster.begin_write(guest, block, "tuesday");
    cluster.wait_until(|cluster| cluster.intercepted(data) == 3);
    cluster.flip_bits(data);
    assert_eq!(cluster.finish(write), Ok(""));
    assert_every_copy_is(&mut cluster, block, "tuesday");
}

/// Reads the block from these nodes alone, which takes a repair, and flips its data on one hop.
fn read_with_a_flip(
    cluster: &mut Cluster,
    guest: Guest,
    block: Block,
    nodes: &[HostId],
    hop: usize,
) -> &'static str {
    let others = cluster.intercept(Traffic::Io, &[guest.gateway], &cluster.nodes_but(nodes));
    let (from, to) = &hops(guest.gateway, nodes)[hop];
    let data = cluster.intercept(Traffic::Data, from, to);
    let read = cluster.begin_read(guest, block);
    flip(cluster, data);
    let word = cluster.finish(read).unwrap();
    cluster.lose(others);
    word
}

#[test]
fn a_read_repair_spreads_no_flipped_bit() {
    for hop in 0..2 {
        let (mut cluster, guest, block) = monday(Sim::new());
        let [first, second, behind] = cluster.replicas(block);
        let resyncs = cluster.intercept_all(Traffic::Resyncs);
        cluster.write_to(&[first, second], guest, block, "tuesday");
        assert_eq!(read_with_a_flip(&mut cluster, guest, block, &[first, behind], hop), "tuesday");

        cluster.lose(resyncs);
        assert_every_copy_is(&mut cluster, block, "tuesday");
    }
}

/// The gateway cannot tell whether the bit has flipped in the very data that it would return.
#[test]
fn a_read_whose_repair_is_refused_as_corrupt_fetches_its_data_again() {
    let (mut cluster, guest, block) = monday(Sim::new());
    let [first, second, behind] = cluster.replicas(block);
    cluster.intercept_all(Traffic::Resyncs);
    cluster.write_to(&[first, second], guest, block, "tuesday");
    cluster.intercept(Traffic::Io, &[guest.gateway], &[second]);
    let repair = cluster.intercept(Traffic::Data, &[guest.gateway], &[first, behind]);
    let read = cluster.begin_read(guest, block);
    cluster.wait_until(|cluster| cluster.intercepted(repair) == 2);

    let data = cluster.intercept(Traffic::Data, &cluster.nodes(), &[guest.gateway]);
    cluster.flip_bits(repair);
    assert!(cluster.stalls(read), "the read has returned the data that was refused");
    cluster.release(data);
    assert_eq!(cluster.finish(read), Ok("tuesday"));
}

#[test]
fn a_restamp_gives_no_new_stamp_to_a_flipped_bit() {
    for hop in 0..2 {
        let (mut cluster, guest, block) = monday(Sim::new());
        let [first, second, third] = cluster.replicas(block);
        orphan_tuesday(&mut cluster, guest, block, &[third]);
        let resyncs = cluster.intercept_all(Traffic::Resyncs);
        let checks = cluster.intercept_all(Traffic::ConsistencyChecks);
        let successor = cluster.take_over(cluster.gateway(2), block);
        assert_eq!(read_with_a_flip(&mut cluster, successor, block, &[first, second], hop), "monday");

        cluster.lose(checks);
        cluster.lose(resyncs);
        assert_every_copy_is(&mut cluster, block, "monday");
    }
}

#[test]
fn a_resync_stores_no_flipped_bit() {
    let (mut cluster, guest, block) = monday(Sim::new());
    let [.., behind] = cluster.replicas(block);
    cluster.stop(behind, Ending::Goodbye);
    cluster.write(guest, block, "tuesday");
    let data = cluster.intercept(Traffic::Data, &cluster.nodes(), &[behind]);
    cluster.start(behind);
    flip(&mut cluster, data);
    // Anti-entropy would soon replace a copy whose new tag happens to be the lower one.
    assert!(
        (0..100).all(|_| {
            cluster.run_for(MOMENT / 1000);
            cluster.copy_on(behind, block) != Some("garbage")
        }),
        "the flipped bit has been stored"
    );
    assert_every_copy_is(&mut cluster, block, "tuesday");
}

#[test]
fn a_flattening_stores_no_flipped_bit() {
    let (mut cluster, guest, block) = monday(Sim::new());
    cluster.close(guest);
    cluster.command(Command::Snapshot { disk: block.disk, name: "base".into() });
    cluster.wait_until(|cluster| !cluster.disk(block).history.sealed.is_empty());
    cluster.settle();
    let clone = cluster.clone_disk(block, "base", "web-2");
    let data = cluster.intercept_all(Traffic::Data);
    cluster.command(Command::Flatten { disk: clone.disk });
    flip(&mut cluster, data);
    cluster.wait_until(|cluster| cluster.state().base(cluster.disk(clone).top).is_none());
    assert_every_copy_is(&mut cluster, clone, "monday");
}

#[test]
fn a_read_returns_no_flipped_bit_and_a_partial_write_keeps_none() {
    for (is_write, is_one_away) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut cluster, guest, half) = monday(Sim::new().half_blocks());
        if is_one_away {
            cluster.stop(cluster.replicas(half)[2], Ending::Goodbye);
            cluster.run_for(cluster.lease());
        }
        let data = cluster.intercept(Traffic::Data, &cluster.nodes(), &[guest.gateway]);
        let (request, answer) = match is_write {
            true => (cluster.begin_write(guest, half.plus(1), "tuesday"), ""),
            false => (cluster.begin_read(guest, half), "monday"),
        };
        flip(&mut cluster, data);
        assert_eq!(cluster.finish(request), Ok(answer));
        assert_eq!(cluster.read(guest, half), "monday");
    }
}
