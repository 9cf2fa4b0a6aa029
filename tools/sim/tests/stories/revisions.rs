//! One disk's change revises that disk, and makes no epoch (fencing rule).

use paddock_membership::Command;
use paddock_sim::story::{Block, Cluster, Guest, HostId, Interception, Traffic};
use paddock_types::{BLOCK_BYTES, BlockRange, ObjectIndex};
use paddock_wire::{RequestBody, Target};

use crate::layers::{finish_transfers, remove_snapshot, take_snapshot};
use crate::{MOMENT, monday, seven_nodes};

/// "first" says "monday", and "second" says "tuesday".
fn two_snapshots() -> (Cluster, Guest, Block) {
    let (mut cluster, guest, block) = monday(seven_nodes());
    take_snapshot(&mut cluster, block, "first");
    cluster.write(guest, block, "tuesday");
    take_snapshot(&mut cluster, block, "second");
    finish_transfers(&mut cluster);
    (cluster, guest, block)
}

fn hold_entries_for(cluster: &mut Cluster, hosts: &[HostId]) -> Interception {
    cluster.intercept(Traffic::Events, &cluster.nodes(), hosts)
}

fn flatten(cluster: &mut Cluster, clone: Block) {
    cluster.command(Command::Flatten { disk: clone.disk });
    cluster.wait_until(|cluster| cluster.state().base(cluster.disk(clone).top).is_none());
}

#[test]
fn no_change_of_a_disk_makes_an_epoch_or_restarts_another_disk_s_read() {
    let (mut cluster, guest, block) = two_snapshots();
    let other = cluster.create_disk("db");
    let bystander = cluster.open(cluster.gateway(2), other);
    cluster.write(bystander, other, "sunday");
    let (epoch, size) = (cluster.state().epoch(), cluster.disk(block).size);
    let answers = cluster.intercept(Traffic::Io, &cluster.nodes(), &[bystander.gateway]);
    let read = cluster.begin_read(bystander, other);
    cluster.run_for(MOMENT);
    cluster.intercept(Traffic::Io, &[bystander.gateway], &cluster.nodes());

    let clone = cluster.clone_disk(block, "second", "web-2");
    flatten(&mut cluster, clone);
    remove_snapshot(&mut cluster, block, "first");
    remove_snapshot(&mut cluster, block, "second");
    cluster.command(Command::GrowDisk { disk: block.disk, size: size + (1 << 40) });
    cluster.run_for(MOMENT);

    cluster.release(answers);
    assert_eq!((cluster.finish(read), cluster.state().epoch()), (Ok("sunday"), epoch));
    assert_eq!(cluster.read(guest, block), "tuesday");
    assert_eq!(cluster.read(guest, block.plus(size / BLOCK_BYTES as u64)), "");
}

#[test]
fn a_gateway_that_has_missed_a_removal_does_not_read_the_next_snapshot_under_the_old_id() {
    let (mut cluster, guest, block) = two_snapshots();
    let (before, [node, ..]) = (cluster.state().clone(), cluster.replicas(block));
    let target = Target::Sealed(cluster.disk(block).history.snapshots[0].layer);
    let read = RequestBody::Read {
        target,
        index: ObjectIndex(0),
        range: BlockRange::new(0, 1),
        with_data: true,
        since: None,
    };
    assert!(!cluster.ask_under(&before, guest.gateway, node, read.clone()).is_refusal());

    remove_snapshot(&mut cluster, block, "first");
    cluster.run_for(MOMENT);

    assert!(cluster.ask_under(&before, guest.gateway, node, read).is_refusal());
}

#[test]
fn replicas_that_have_missed_a_removal_do_not_show_the_removed_snapshot_through_a_clone_of_the_next() {
    let (mut cluster, _, block) = two_snapshots();
    let clone = cluster.clone_disk(block, "second", "web-2");
    let reader = cluster.open(cluster.gateway(2), clone);
    assert_eq!(cluster.read(reader, clone), "tuesday");
    read_from_replicas_that_miss(&mut cluster, block, (reader, clone), |it| {
        remove_snapshot(it, block, "first")
    });
}

/// Two replicas of `block` hear of the change only after they have been asked.
fn read_from_replicas_that_miss(
    cluster: &mut Cluster,
    block: Block,
    (reader, read): (Guest, Block),
    change: impl FnOnce(&mut Cluster),
) {
    let mut replicas = cluster.replicas(block);
    replicas.sort_by_key(|&node| Some(node) == cluster.leader());
    let entries = hold_entries_for(cluster, &replicas[..2]);
    change(cluster);
    cluster.run_for(MOMENT);
    cluster.intercept(Traffic::Io, &[reader.gateway], &replicas[2..]);

    let read = cluster.begin_read(reader, read);
    cluster.run_for(MOMENT);
    cluster.release(entries);
    assert_eq!(cluster.finish(read), Ok("tuesday"));
}

#[test]
fn a_guest_does_not_wait_for_replicas_that_have_missed_a_coalesce_of_its_top_layer() {
    let (mut cluster, guest, block) = two_snapshots();
    let mut replicas = cluster.replicas(block);
    replicas.sort_by_key(|&node| Some(node) == cluster.leader());
    let entries = hold_entries_for(&mut cluster, &replicas[..2]);
    remove_snapshot(&mut cluster, block, "second");
    cluster.run_for(MOMENT);

    let (write, read) = (cluster.begin_write(guest, block, "wednesday"), cluster.begin_read(guest, block));
    assert!(!cluster.stalls(write) && !cluster.stalls(read));
    cluster.release(entries);
    cluster.wait_until(|cluster| !cluster.is_coalescing(block));
    assert_eq!(replicas.map(|node| cluster.copy_on(node, block)), [Some("wednesday"); 3]);
}

/// The read has found nothing in the clone. It would then find no base, or one whose id means another layer by now.
#[test]
fn a_read_starts_again_when_its_clone_or_a_base_of_that_is_flattened() {
    for (is_own, round_trips) in [(true, 0), (false, 0), (false, 1), (false, 2)] {
        let (mut cluster, writer, image) = two_snapshots();
        let middle = cluster.clone_disk(image, "second", "web-2");
        take_snapshot(&mut cluster, middle, "clean");
        finish_transfers(&mut cluster);
        let block = if is_own { middle } else { cluster.clone_disk(middle, "clean", "web-3") };
        cluster.write(writer, image, "wednesday");
        take_snapshot(&mut cluster, image, "third");
        let guest = cluster.open(cluster.gateway(2), block);
        let hold_answers =
            |cluster: &mut Cluster| cluster.intercept(Traffic::Io, &cluster.nodes(), &[guest.gateway]);
        let mut answers = hold_answers(&mut cluster);
        let read = cluster.begin_read(guest, block);
        for _ in 0..round_trips {
            cluster.run_for(MOMENT);
            cluster.release(answers);
            answers = hold_answers(&mut cluster);
        }
        cluster.run_for(MOMENT);
        assert!(!cluster.has_ended(read));

        flatten(&mut cluster, middle);
        remove_snapshot(&mut cluster, image, "second");
        cluster.run_for(MOMENT / 10);
        cluster.release(answers);
        assert_eq!(cluster.finish(read), Ok("tuesday"));
    }
}

/// A purged disk's top layer lies on nothing, although its sealed ones still have a base.
#[test]
fn a_read_starts_again_when_a_base_beyond_a_purged_clone_is_revised() {
    let (mut cluster, writer, image) = two_snapshots();
    let child = cluster.clone_disk(image, "second", "child");
    take_snapshot(&mut cluster, child, "clean");
    let purged = cluster.clone_disk(child, "clean", "grandchild");
    take_snapshot(&mut cluster, purged, "clean");
    let block = cluster.clone_disk(purged, "clean", "web-2");
    remove_snapshot(&mut cluster, purged, "clean");
    cluster.command(Command::purge(purged.disk, true));
    cluster.write(writer, image, "wednesday");
    take_snapshot(&mut cluster, image, "third");
    finish_transfers(&mut cluster);
    assert!(cluster.disk(purged).is_purged());
    let guest = cluster.open(cluster.gateway(2), block);
    assert_eq!(cluster.read(guest, block), "tuesday");

    // The read gets as far as asking for the image.
    let answers = cluster.intercept(Traffic::Io, &cluster.nodes(), &[guest.gateway]);
    let read = cluster.begin_read(guest, block);
    cluster.run_for(MOMENT / 10);
    let requests = cluster.intercept(Traffic::Io, &[guest.gateway], &cluster.nodes());
    cluster.release(answers);
    cluster.run_for(MOMENT / 10);

    flatten(&mut cluster, child);
    remove_snapshot(&mut cluster, image, "second");
    cluster.run_for(MOMENT / 10);
    cluster.release(requests);
    assert_eq!(cluster.finish(read), Ok("tuesday"));
}

#[test]
fn a_replica_lists_nothing_of_a_snapshot_that_is_removed_while_its_drive_works_on_the_request() {
    let (mut cluster, guest, block) = two_snapshots();
    let ([slow, ..], slot) = (cluster.replicas(block), cluster.slot_id(block));
    let target = Target::Sealed(cluster.disk(block).history.snapshots[0].layer);
    let read = RequestBody::Read {
        target,
        index: ObjectIndex(0),
        range: BlockRange::new(0, 1),
        with_data: false,
        since: None,
    };
    assert!(!cluster.ask_as(slow, slow, read).is_refusal());
    cluster.write(guest, block, "wednesday");
    cluster.run_for(MOMENT);
    cluster.hang_drive(slow);
    cluster.write(guest, block, "thursday");
    cluster.run_for(MOMENT / 10);
    cluster.begin_ask(
        slow,
        slow,
        cluster.state().epoch(),
        RequestBody::List { target, slot, from: ObjectIndex(0), since: None },
    );
    cluster.run_for(MOMENT);

    remove_snapshot(&mut cluster, block, "first");
    cluster.run_for(MOMENT);
    cluster.resume(slow);
    assert!(cluster.answer().is_refusal());
}
