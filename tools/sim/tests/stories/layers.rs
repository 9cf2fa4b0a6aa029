//! Nodes coalesce and flatten layers, and nothing that a gateway sends changes a snapshot or a clone of one.

use paddock_gateway::WaitReason;
use paddock_membership::{Command, Event, MemberState, Transfer, TransferSource};
use paddock_sim::story::{
    Block, Cluster, Ending, Forgery, Guest, HostId, Interception, Sim, Thread, Traffic,
};
use paddock_types::{
    BLOCK_BYTES, BlockRange, Content, GatewayId, Generation, LayerId, OBJECT_BYTES, ObjectIndex, Stamp,
    Version,
};
use paddock_wire::{FencingToken, Refusal, ReplyBody, RequestBody, Target, WriteKind};

use crate::{MOMENT, minutes, monday, seven_nodes};

const OBJECT: u64 = OBJECT_BYTES / BLOCK_BYTES as u64;

#[test]
fn a_gateway_cannot_write_into_the_layer_that_a_flattening_writes() {
    let Flattening { mut cluster, guest, block, clone, transfer, copying } = Flattening::begin();
    let destination = cluster.gateway(2);
    cluster.command(Command::Migrate { disk: block.disk, to: Some(GatewayId::of("g2")) });
    cluster.run_for(MOMENT);

    let own = cluster.forgery(block, "forged");
    for generation in [own.fence.generation, transfer.generation()] {
        for content in [Content::Data, Content::Zero, Content::Damaged] {
            let forgery = Forgery {
                fence: FencingToken { generation, ..own.fence },
                kind: WriteKind::Transfer(transfer.into),
                version: Version { content, ..own.version },
                ..own
            };
            for node in cluster.replicas(block) {
                cluster.forge(guest.gateway, node, forgery);
                cluster.forge(destination, node, forgery);
            }
        }
    }
    cluster.release(copying);
    finish_transfers(&mut cluster);

    let other = cluster.open(cluster.gateway(2), clone);
    assert_eq!(cluster.read(other, clone), "tuesday");
}

#[test]
fn a_gateway_cannot_end_a_flattening_before_its_blocks_are_copied() {
    let Flattening { mut cluster, guest, block, clone, transfer, copying } = Flattening::begin();

    cluster.propose_as(guest.gateway, Event::Transferred { disk: block.disk, transfer });
    cluster.run_for(MOMENT);
    cluster.lose(copying);
    finish_transfers(&mut cluster);

    let other = cluster.open(cluster.gateway(2), clone);
    assert_eq!(cluster.read(other, clone), "tuesday");
}

#[test]
fn a_flattening_ends_although_the_disk_s_gateway_hangs_and_the_node_that_began_it_dies() {
    let Flattening { mut cluster, guest, block, copying, .. } = Flattening::begin();
    let first = cluster.state().transfer_node(cluster.state().disk(block.disk).unwrap());
    let first = cluster.nodes().into_iter().find(|&node| Some(cluster.id(node)) == first).unwrap();
    let attachment = cluster.state().disk(block.disk).unwrap().attachment;

    cluster.pause(guest.gateway, &[Thread::Gateway]);
    cluster.stop(first, Ending::PowerLoss);
    cluster.lose(copying);
    finish_transfers(&mut cluster);

    assert_eq!(cluster.state().disk(block.disk).unwrap().attachment, attachment);
    cluster.resume(guest.gateway);
    assert_eq!(cluster.read(guest, block), "tuesday");
}

#[test]
fn a_stamp_that_ties_with_a_sealed_one_cannot_make_a_coalesce_change_a_snapshot() {
    let (mut cluster, guest, block) = monday(Sim::new());
    let first = take_snapshot(&mut cluster, block, "first");
    let replicas = cluster.replicas(block);
    let (version, _) = cluster.layer_at(replicas[0], first, block);

    let forgery = Forgery { version, ..cluster.forgery(block, "forged") };
    for node in replicas {
        assert_eq!(cluster.forge(guest.gateway, node, forgery), ReplyBody::Refused(Refusal::Invalid));
    }
    let second = take_snapshot(&mut cluster, block, "second");
    let before = replicas.map(|node| cluster.layer_at(node, second, block));
    remove_snapshot(&mut cluster, block, "first");
    finish_transfers(&mut cluster);

    assert_eq!(replicas.map(|node| cluster.layer_at(node, first, block)), before);
}

#[test]
fn a_stamp_below_its_base_s_cannot_make_a_flattening_change_a_clone_s_snapshot() {
    let (mut cluster, _, block) = monday(Sim::new());
    take_snapshot(&mut cluster, block, "image");
    let clone = cluster.clone_disk(block, "image", "web-2");
    let guest = cluster.open(cluster.gateway(2), clone);
    cluster.run_for(MOMENT);

    for content in [Content::Data, Content::Damaged] {
        let version =
            Version { content, ..Version::untagged(Stamp { generation: Generation(1), sequence: 1 }) };
        let forgery = Forgery { version, ..cluster.forgery(clone, "forged") };
        for node in cluster.replicas(clone) {
            assert_eq!(cluster.forge(guest.gateway, node, forgery), ReplyBody::Refused(Refusal::Invalid));
        }
    }
    let daily = take_snapshot(&mut cluster, clone, "daily");
    assert_eq!(cluster.read(guest, clone), "monday");
    cluster.command(Command::Flatten { disk: clone.disk });
    cluster.run_for(MOMENT);
    finish_transfers(&mut cluster);

    assert_eq!(cluster.replicas(clone).map(|node| cluster.layer_at(node, daily, clone).1), ["monday"; 3]);
}

#[test]
fn a_write_that_a_gateway_hides_on_one_replica_cannot_change_a_snapshot_later() {
    for hider in 0..3 {
        snapshot_of_forgeries_reads_the_same_for_ever(|cluster, guest, block| {
            let forgery = cluster.forgery(block, "forged");
            assert!(cluster.forge(guest.gateway, cluster.replicas(block)[hider], forgery).is_done());
        });
    }
}

#[test]
fn a_write_that_a_gateway_hides_in_an_object_of_its_own_cannot_change_a_snapshot_later() {
    let mut cluster = Sim::new().start();
    let block = cluster.create_disk("web-1");
    let (guest, replicas) = (cluster.open(cluster.gateway(1), block), cluster.replicas(block));
    cluster.intercept_all(Traffic::Resyncs);
    assert!(cluster.forge(guest.gateway, replicas[0], cluster.forgery(block, "forged")).is_done());

    let layer = take_snapshot(&mut cluster, block, "daily");
    finish_transfers(&mut cluster);

    assert_eq!(replicas.map(|node| cluster.layer_at(node, layer, block).1), ["forged"; 3]);
}

#[test]
fn a_write_that_a_host_hides_in_an_unreconciled_snapshot_reads_one_way_on_the_disk_s_next_host() {
    for hears_it_first in [true, false] {
        let (mut cluster, hostile, first) = monday(Sim::new());
        let (block, [hider, others @ ..]) = (first.plus(1), cluster.replicas(first));
        cluster.intercept_all(Traffic::Resyncs);
        assert!(cluster.forge(hostile.gateway, hider, cluster.forgery(block, "forged")).is_done());
        cluster.allow_forgeries(block);
        let transfers = hold_transfers(&mut cluster);
        take_snapshot(&mut cluster, block, "daily");
        cluster.close(hostile);
        cluster.wait_until(|cluster| cluster.disk(block).attached_to().is_none());
        let guest = cluster.open(cluster.gateway(2), block);
        cluster.run_for(cluster.lease());

        let word = if hears_it_first {
            cluster.read(guest, block)
        } else {
            cluster.read_from(&others, guest, block)
        };
        assert_eq!(word, if hears_it_first { "forged" } else { "" });
        assert_eq!(cluster.read_from(&others, guest, block), word);
        cluster.release(transfers);
        cluster.wait_until(|cluster| cluster.is_clean(block));
        assert_eq!(cluster.read_from(&[hider, others[0]], guest, block), word);
    }
}

#[test]
fn a_damaged_version_that_one_replica_alone_has_is_on_all_of_them_once_the_snapshot_is_reconciled() {
    let (mut cluster, _, block) = monday(Sim::new());
    // The audit of copies would rightly complain of a damaged block that a guest had written.
    let (block, replicas) = (block.plus(1), cluster.replicas(block));
    cluster.plant_mark(replicas[0], block);

    let layer = take_snapshot(&mut cluster, block, "daily");
    finish_transfers(&mut cluster);

    assert_eq!(replicas.map(|node| cluster.layer_at(node, layer, block).1), ["damaged"; 3]);
}

#[test]
fn different_data_under_one_stamp_cannot_change_a_snapshot_later() {
    let [one, two, zero] = [(Content::Data, "one"), (Content::Data, "two"), (Content::Zero, "")];
    for (kinds, first) in [[one, two, two], [one, one, two], [one, zero, zero]]
        .into_iter()
        .flat_map(|kinds| (0..3).map(move |first| (kinds, first)))
    {
        snapshot_of_forgeries_reads_the_same_for_ever(|cluster, guest, block| {
            for (node, (content, word)) in
                cluster.replicas(block).into_iter().zip(kinds.into_iter().cycle().skip(first))
            {
                let forgery = cluster.forgery(block, word);
                let forgery = Forgery { version: Version { content, ..forgery.version }, ..forgery };
                assert!(cluster.forge(guest.gateway, node, forgery).is_done());
            }
        });
    }
}

#[test]
fn not_even_the_highest_stamp_can_change_a_snapshot_later() {
    snapshot_of_forgeries_reads_the_same_for_ever(|cluster, guest, block| {
        for (node, word) in cluster.replicas(block).into_iter().zip(["one", "two", "three"]) {
            let mut forgery = cluster.forgery(block, word);
            forgery.version.stamp.sequence = u64::MAX;
            assert!(cluster.forge(guest.gateway, node, forgery).is_done());
        }
    });
}

#[test]
fn a_replica_that_has_not_heard_of_a_snapshot_answers_no_read_of_it() {
    let (mut cluster, guest, block) = monday(Sim::new());
    let deaf = cluster.nodes().into_iter().find(|&node| Some(node) != cluster.leader()).unwrap();
    let late = cluster.forgery(block, "forged");
    let entries = cluster.intercept(Traffic::Events, &cluster.everyone(), &[deaf]);
    let layer = take_snapshot(&mut cluster, block, "daily");

    let (index, range) = (ObjectIndex(0), BlockRange::new(0, 1));
    let read =
        RequestBody::Read { target: Target::Sealed(layer), index, range, with_data: true, since: None };
    assert!(matches!(cluster.ask_as(cluster.gateway(2), deaf, read), ReplyBody::Refused(_)));
    assert!(cluster.forge(guest.gateway, deaf, late).is_done());
    assert!(!cluster.state().is_reconciled(layer));

    let _resyncs = cluster.intercept_all(Traffic::Resyncs);
    cluster.release(entries);
    finish_transfers(&mut cluster);
    assert_eq!(cluster.replicas(block).map(|node| cluster.layer_at(node, layer, block).1), ["forged"; 3]);
}

#[test]
fn a_snapshot_is_usable_on_every_host_while_a_replica_is_away() {
    let (mut cluster, guest, block) = monday(Sim::new());
    let away = cluster.replicas(block)[0];
    cluster.stop(away, Ending::Goodbye);
    take_snapshot(&mut cluster, block, "first");
    cluster.write(guest, block, "tuesday");
    take_snapshot(&mut cluster, block, "second");
    let clone = cluster.clone_disk(block, "second", "web-2");
    let other = cluster.open(cluster.gateway(2), clone);
    assert_eq!(cluster.read(other, clone), "tuesday");
    remove_snapshot(&mut cluster, block, "first");
    cluster.wait_until(|cluster| !cluster.is_coalescing(block));

    let layer = cluster.state().snapshot_named("web-1@second").unwrap().1.layer;
    assert!(cluster.state().is_reconciled(layer));
    cluster.start(away);
    finish_transfers(&mut cluster);
    cluster.settle();
}

#[test]
fn a_snapshot_is_usable_on_its_own_host_before_it_is_reconciled() {
    let (mut cluster, guest, block) = monday(Sim::new());
    hold_transfers(&mut cluster);
    let layer = take_snapshot(&mut cluster, block, "daily");
    let clone = cluster.clone_disk(block, "daily", "web-2");

    let other = cluster.open(guest.gateway, clone);

    assert_eq!(cluster.read(other, clone), "monday");
    assert!(!cluster.state().is_reconciled(layer));
}

#[test]
fn a_block_that_a_gateway_hides_on_a_replica_that_then_reboots_does_not_change_another_host_s_clone() {
    for is_flattened in [false, true] {
        let mut cluster = Sim::new().start();
        let block = cluster.create_disk("web-1");
        let guest = cluster.open(cluster.gateway(1), block);
        cluster.write(guest, block.plus(OBJECT - 1), "monday");
        cluster.settle();
        let hider = cluster.replicas(block)[0];
        assert!(cluster.forge(guest.gateway, hider, cluster.forgery(block, "forged")).is_done());
        cluster.stop(hider, Ending::Goodbye);
        let transfers = hold_transfers(&mut cluster);
        take_snapshot(&mut cluster, block, "checked");
        let clone =
            Block { disk: cluster.clone_disk(block.plus(OBJECT - 1), "checked", "web-2").disk, ..block };
        cluster.allow_forgeries(clone);
        if is_flattened {
            cluster.command(Command::Flatten { disk: clone.disk });
            cluster.run_for(cluster.lease());
            assert_eq!(cluster.state().ready_transfers(cluster.disk(clone)).count(), 0);
        }

        let reader = cluster.open(cluster.gateway(2), clone);
        let first = cluster.begin_read(reader, clone);
        assert!(cluster.stalls(first), "the clone was read before the snapshot had one content");
        cluster.wait_until(|cluster| cluster.wait_reason(first) == Some(WaitReason::Reconciliation));
        cluster.start(hider);
        cluster.release(transfers);
        let first = cluster.finish(first).unwrap();
        finish_transfers(&mut cluster);
        cluster.wait_until(|cluster| cluster.member(hider).state == MemberState::Up);
        for silent in cluster.nodes() {
            assert_eq!(cluster.read_from(&cluster.nodes_but(&[silent]), reader, clone), first);
        }
    }
}

#[test]
fn a_write_that_waits_for_its_clone_s_base_to_be_reconciled_is_not_overtaken_by_a_later_one() {
    let (mut cluster, _, block) = monday(Sim::new());
    let transfers = hold_transfers(&mut cluster);
    take_snapshot(&mut cluster, block, "daily");
    let clone = cluster.clone_disk(block, "daily", "web-2");
    let guest = cluster.open(cluster.gateway(2), clone);

    // Like a write of part of a block, a discard reads first.
    let earlier = cluster.begin_zero(guest, clone);
    cluster.run_for(MOMENT);
    let later = cluster.begin_write(guest, clone, "tuesday");
    assert!(cluster.stalls(earlier));
    cluster.release(transfers);

    cluster.finish(earlier).unwrap();
    cluster.finish(later).unwrap();
    assert_eq!(cluster.read(guest, clone), "tuesday");
}

#[test]
fn a_disk_that_is_rolled_back_to_an_unreconciled_snapshot_reads_one_way_on_another_host() {
    for is_snapshot_removed in [false, true] {
        let mut cluster = Sim::new().start();
        let block = cluster.create_disk("web-1");
        let guest = cluster.open(cluster.gateway(1), block);
        let hider = cluster.replicas(block)[0];
        assert!(cluster.forge(guest.gateway, hider, cluster.forgery(block, "forged")).is_done());
        cluster.stop(hider, Ending::Goodbye);
        let transfers = hold_transfers(&mut cluster);
        take_snapshot(&mut cluster, block, "daily");
        cluster.close(guest);
        cluster.wait_until(|cluster| cluster.disk(block).ownership.owner().is_none());
        cluster.command(Command::RollBack { disk: block.disk, snapshot: "daily".into() });
        cluster.run_for(MOMENT);
        if is_snapshot_removed {
            remove_snapshot(&mut cluster, block, "daily");
        }
        let reader = cluster.open(cluster.gateway(2), block);

        let first = cluster.begin_read(reader, block);
        cluster.run_for(MOMENT);
        cluster.allow_forgeries(block);
        cluster.start(hider);
        cluster.release(transfers);
        finish_transfers(&mut cluster);
        assert_eq!(cluster.finish(first), Ok(cluster.read(reader, block)));
        cluster.wait_until(|cluster| cluster.disk(block).history.sealed.is_empty() == is_snapshot_removed);
    }
}

#[test]
fn a_rolled_back_disk_reads_one_way_on_another_host_that_does_not_hear_the_replica_with_a_forgery() {
    let mut cluster = Sim::new().start();
    let block = cluster.create_disk("web-1");
    let guest = cluster.open(cluster.gateway(1), block);
    let hider = cluster.replicas(block)[0];
    let held = [cluster.intercept_all(Traffic::Resyncs), hold_transfers(&mut cluster)];
    assert!(cluster.forge(guest.gateway, hider, cluster.forgery(block, "forged")).is_done());
    take_snapshot(&mut cluster, block, "daily");
    // The reader's host has the disk before the roll-back too, and so finds it clean afterwards.
    let earlier = cluster.take_over(cluster.gateway(2), block);
    cluster.close(earlier);
    cluster.wait_until(|cluster| cluster.disk(block).ownership.owner().is_none());
    cluster.command(Command::RollBack { disk: block.disk, snapshot: "daily".into() });
    cluster.wait_until(|cluster| cluster.disk(block).history.rolled_back.is_some());
    let reader = cluster.open(cluster.gateway(2), block);
    assert!(cluster.is_clean(block));

    let unheard = cluster.intercept(Traffic::Io, &[reader.gateway], &[hider]);
    cluster.allow_forgeries(block);
    let first = cluster.begin_read(reader, block);
    cluster.run_for(MOMENT);
    cluster.lose(unheard);
    held.into_iter().for_each(|it| cluster.release(it));
    finish_transfers(&mut cluster);
    assert_eq!((cluster.finish(first), cluster.read(reader, block)), (Ok("forged"), "forged"));
}

#[test]
fn a_disk_that_is_rolled_back_waits_neither_on_its_own_host_nor_for_later_snapshots() {
    let (mut cluster, guest, block) = monday(Sim::new());
    let transfers = hold_transfers(&mut cluster);
    take_snapshot(&mut cluster, block, "first");
    cluster.close(guest);
    cluster.wait_until(|cluster| cluster.disk(block).ownership.owner().is_none());
    cluster.command(Command::RollBack { disk: block.disk, snapshot: "first".into() });
    cluster.run_for(MOMENT);
    let guest = cluster.open(guest.gateway, block);
    assert_eq!(cluster.read(guest, block), "monday");

    cluster.release(transfers);
    finish_transfers(&mut cluster);
    hold_transfers(&mut cluster);
    cluster.write(guest, block, "tuesday");
    take_snapshot(&mut cluster, block, "second");
    cluster.close(guest);
    let moved = cluster.open(cluster.gateway(2), block);
    assert_eq!(cluster.read(moved, block), "tuesday");
}

#[test]
fn a_reconciliation_reads_nothing_after_an_honest_gateway() {
    let (mut cluster, guest, block) = monday(Sim::new());
    let write = cluster.begin_long_write(guest, block, 256, "tuesday");
    cluster.finish(write).unwrap();
    cluster.settle();
    let reads = |cluster: &Cluster| cluster.replicas(block).map(|node| cluster.counters(node).reads);
    let before = reads(&cluster);

    let layer = take_snapshot(&mut cluster, block, "daily");
    cluster.wait_until(|cluster| cluster.state().is_reconciled(layer));

    assert_eq!(reads(&cluster), before);
}

#[test]
fn a_coalesce_waits_until_its_source_is_reconciled() {
    let (mut cluster, guest, block) = monday(Sim::new());
    take_snapshot(&mut cluster, block, "first");
    finish_transfers(&mut cluster);
    let transfers = hold_transfers(&mut cluster);
    cluster.write(guest, block, "tuesday");
    let second = take_snapshot(&mut cluster, block, "second");
    remove_snapshot(&mut cluster, block, "first");

    let ready = Vec::from_iter(cluster.state().ready_transfers(cluster.disk(block)).map(|it| it.from));
    assert_eq!(ready, [TransferSource::Replicas(second)]);
    assert!(cluster.is_coalescing(block));
    cluster.release(transfers);
    cluster.wait_until(|cluster| !cluster.is_coalescing(block));
}

#[test]
fn a_read_writes_nothing_back_to_a_replica_that_lacks_a_sealed_block() {
    let (mut cluster, guest, block) = monday(Sim::new());
    let [lacking, sound, third] = cluster.replicas(block);
    let resyncs = cluster.intercept_all(Traffic::Resyncs);
    cluster.write_to(&[sound, third], guest, block, "tuesday");
    take_snapshot(&mut cluster, block, "daily");

    assert_eq!(cluster.read_from(&[lacking, sound], guest, block), "tuesday");
    cluster.release(resyncs);
    cluster.wait_for_copy(lacking, block, "tuesday");
}

#[test]
fn a_coalesce_and_a_flattening_keep_an_object_that_one_replica_has_never_heard_of() {
    // If all three objects fit one page, a single replica's list lacks one, whichever answers first.
    for objects_per_page in [1, 3] {
        keep_objects_that_are_listed_in_pages_of(objects_per_page);
    }
}

fn keep_objects_that_are_listed_in_pages_of(objects: usize) {
    let mut cluster = Sim::new().tune(|tunings| tunings.replica.max_objects_per_page = objects).start();
    let block = cluster.create_disk_of("web-1", 64 * OBJECT_BYTES);
    let guest = cluster.open(cluster.gateway(1), block);
    take_snapshot(&mut cluster, block, "first");
    // These objects share a slot, and each replica misses another of them.
    let blocks = [0, 16, 32].map(|object| block.plus(object * OBJECT));
    let resyncs = cluster.intercept_all(Traffic::Resyncs);
    for (block, lacking) in blocks.into_iter().zip(cluster.nodes()) {
        cluster.write_to(&cluster.nodes_but(&[lacking]), guest, block, "monday");
    }
    take_snapshot(&mut cluster, block, "second");

    remove_snapshot(&mut cluster, block, "first");
    let clone = cluster.clone_disk(blocks[2], "second", "web-2");
    cluster.command(Command::Flatten { disk: clone.disk });
    cluster.wait_until(|cluster| cluster.state().base(cluster.disk(clone).top).is_none());
    cluster.release(resyncs);

    assert_eq!(blocks.map(|block| cluster.read(guest, block)), ["monday"; 3]);
    for block in blocks {
        cluster.wait_for_copy(cluster.nodes()[0], Block { disk: clone.disk, ..block }, "monday");
    }
}

#[test]
fn a_flattening_misses_nothing_when_its_base_is_flattened_meanwhile() {
    let (mut cluster, _, image) = monday(Sim::new().nodes(9));
    take_snapshot(&mut cluster, image, "clean");
    // No disk shares a replica with its base, so that one flattening can be held up while the other goes on.
    let mut names = (2..).map(|number| format!("web-{number}"));
    let mut clone_apart = |cluster: &mut Cluster, of: Block| loop {
        let name = names.next().unwrap();
        cluster.command(Command::clone_snapshot(of.disk, "clean", &name));
        cluster.wait_until(|cluster| cluster.state().disk_named(&name).is_some());
        let clone = Block { disk: cluster.state().disk_named(&name).unwrap().id, ..of };
        if !cluster.replicas(clone).iter().any(|node| cluster.replicas(of).contains(node)) {
            break clone;
        }
    };
    let middle = clone_apart(&mut cluster, image);
    take_snapshot(&mut cluster, middle, "clean");
    let clone = clone_apart(&mut cluster, middle);
    finish_transfers(&mut cluster);

    let listing = cluster.intercept(Traffic::Io, &cluster.replicas(clone), &cluster.replicas(image));
    cluster.command(Command::Flatten { disk: clone.disk });
    cluster.wait_until(|cluster| cluster.has_intercepted(listing));
    cluster.command(Command::Flatten { disk: middle.disk });
    cluster
        .wait_until(|cluster| cluster.state().base(cluster.state().disk(middle.disk).unwrap().top).is_none());
    cluster.lose(listing);
    finish_transfers(&mut cluster);

    let top = cluster.state().disk(clone.disk).unwrap().top;
    assert_eq!(cluster.state().base(top), None);
    cluster.wait_for_copy(cluster.replicas(clone)[0], clone, "monday");
}

#[test]
fn flattening_and_coalescing_read_only_the_objects_that_exist() {
    let mut cluster = Sim::new().start();
    let size = 256 << 30;
    let first = cluster.create_disk_of("web-1", size);
    let last = first.plus(size / BLOCK_BYTES as u64 - 1);
    let guest = cluster.open(cluster.gateway(1), first);
    cluster.write(guest, first, "monday");
    take_snapshot(&mut cluster, first, "first");
    cluster.write(guest, last, "tuesday");
    take_snapshot(&mut cluster, first, "second");
    let clone = cluster.clone_disk(last, "second", "web-2");

    cluster.command(Command::Flatten { disk: clone.disk });
    remove_snapshot(&mut cluster, first, "first");
    finish_transfers(&mut cluster);

    let reads: u64 = cluster.nodes().into_iter().map(|node| cluster.counters(node).reads).sum();
    assert!(reads < 100, "{reads} reads for three blocks");
    let other = cluster.open(cluster.gateway(2), clone);
    assert_eq!([cluster.read(guest, last), cluster.read(other, clone)], ["tuesday"; 2]);
}

/// The gateway forges writes to an unwritten block, and then says that it has quiesced the disk. No resync ever
/// runs. A read that begins before the reconciliation must agree with later ones from any two replicas.
fn snapshot_of_forgeries_reads_the_same_for_ever(forge: impl FnOnce(&mut Cluster, Guest, Block)) {
    let mut cluster = Sim::new().start();
    let block = cluster.create_disk("web-1");
    let guest = cluster.open(cluster.gateway(1), block);
    cluster.write(guest, block.plus(OBJECT - 1), "monday");
    cluster.settle();
    cluster.intercept_all(Traffic::Resyncs);
    forge(&mut cluster, guest, block);
    let reconciliation = cluster.intercept(Traffic::Io, &cluster.nodes(), &cluster.nodes());
    take_snapshot(&mut cluster, block, "daily");
    let last = cluster.clone_disk(block.plus(OBJECT - 1), "daily", "web-2");
    let clone = Block { disk: last.disk, ..block };
    cluster.allow_forgeries(clone);
    let reader = cluster.open(cluster.gateway(2), clone);

    let first = cluster.begin_read(reader, clone);
    cluster.run_for(MOMENT);
    cluster.release(reconciliation);
    let first = cluster.finish(first).unwrap();
    finish_transfers(&mut cluster);

    for silent in cluster.replicas(block) {
        assert_eq!(cluster.read_from(&cluster.nodes_but(&[silent]), reader, clone), first);
    }
}

/// A flattening that has begun and can copy nothing until `copying` ends. It is to bring "tuesday" into the layer
/// of a snapshot, of which `clone` is a clone.
struct Flattening {
    cluster: Cluster,
    guest: Guest,
    block: Block,
    clone: Block,
    transfer: Transfer,
    copying: Interception,
}

impl Flattening {
    fn begin() -> Self {
        let (mut cluster, guest, image) = monday(Sim::new());
        cluster.write(guest, image, "tuesday");
        take_snapshot(&mut cluster, image, "image");
        let block = cluster.clone_disk(image, "image", "web-2");
        let guest = cluster.open(guest.gateway, block);
        take_snapshot(&mut cluster, block, "daily");
        let clone = cluster.clone_disk(block, "daily", "web-3");
        let copying = cluster.intercept(Traffic::Writes, &cluster.nodes(), &cluster.nodes());
        cluster.command(Command::Flatten { disk: block.disk });
        cluster.wait_until(|cluster| cluster.has_intercepted(copying));
        let transfer = cluster.state().disk(block.disk).unwrap().history.transfer.unwrap();
        Self { cluster, guest, block, clone, transfer, copying }
    }
}

/// A drive merges its aliases only when it [restarts](merge_on), or when a fill needs that.
pub(crate) fn without_merges(sim: Sim) -> Sim {
    sim.tune(|it| (it.replica.reclaim_delay, it.replica.low_space_bytes) = (minutes(600), 0))
}

pub(crate) fn merge_on(cluster: &mut Cluster, node: HostId) {
    cluster.stop(node, Ending::Kill);
    cluster.launch(node);
    cluster.wait_until(|cluster| cluster.takes_requests(node) && cluster.unmerged_on(node) == 0);
}

/// Keeps every transfer from getting anywhere, until the interception is released.
pub(crate) fn hold_transfers(cluster: &mut Cluster) -> Interception {
    cluster.intercept(Traffic::Io, &cluster.nodes(), &cluster.nodes())
}

/// Returns the snapshot's layer, once every node has heard of it.
pub(crate) fn take_snapshot(cluster: &mut Cluster, block: Block, name: &str) -> LayerId {
    let layer =
        |cluster: &Cluster| Some(cluster.state().disk(block.disk)?.history.snapshot_named(name)?.layer);
    cluster.command(Command::Snapshot { disk: block.disk, name: name.into() });
    cluster.wait_until(|cluster| layer(cluster).is_some());
    cluster.run_for(MOMENT);
    layer(cluster).unwrap()
}

pub(crate) fn remove_snapshot(cluster: &mut Cluster, block: Block, name: &str) {
    cluster.command(Command::RemoveSnapshot { disk: block.disk, name: name.into() });
    cluster.wait_until(|cluster| {
        cluster.state().disk(block.disk).unwrap().history.snapshot_named(name).is_none()
    });
}

pub(crate) fn finish_transfers(cluster: &mut Cluster) {
    cluster.wait_until(|cluster| cluster.state().disks().all(|disk| !disk.history.needs_background_job()));
    cluster.run_for(MOMENT);
}

#[test]
fn another_host_reads_a_new_snapshot_although_two_of_its_replicas_cannot_reach_each_other() {
    for other in [1, 2] {
        let (mut cluster, _, block) = monday(seven_nodes());
        let replicas = cluster.replicas(block);
        let ends = [replicas[0], replicas[other]];
        let link = cluster.intercept(Traffic::Io, &ends, &ends);
        let (guest, clone) = open_clone_elsewhere(&mut cluster, block);

        let read = cluster.begin_read(guest, clone);
        assert!(cluster.comes_within(minutes(1), |it| it.has_ended(read)), "the read waits for the link");
        assert_eq!(cluster.finish(read), Ok("monday"));
        assert!(cluster.has_intercepted(link));

        cluster.release(link);
        cluster.settle();
        assert_eq!(cluster.read(guest, clone), "monday");
    }
}

#[test]
fn a_snapshot_that_needs_a_repair_is_reconciled_although_two_of_its_replicas_cannot_reach_each_other() {
    let (mut cluster, block, _link) = forgery_behind_a_broken_link();
    cluster.intercept_all(Traffic::Resyncs);
    let layer = take_snapshot(&mut cluster, block, "daily");

    assert!(
        cluster.comes_within(minutes(1), |cluster| cluster.state().is_reconciled(layer)),
        "it waits for the link"
    );

    let mut versions = cluster.replicas(block).map(|node| cluster.layer_at(node, layer, block).0);
    versions.sort();
    assert_eq!(versions[1], versions[2], "the highest version is on no quorum");
}

#[test]
fn an_unclean_disk_gets_its_snapshot_although_two_of_its_replicas_cannot_reach_each_other() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [first, _, last] = cluster.replicas(block);
    let link = cluster.intercept(Traffic::Io, &[first, last], &[first, last]);
    cluster.stop(guest.gateway, Ending::Kill);
    cluster.command(Command::TakeOver { disk: block.disk });
    cluster.wait_until(|cluster| cluster.disk(block).ownership.owner().is_none());

    cluster.command(Command::Snapshot { disk: block.disk, name: "daily".into() });

    let is_taken = |cluster: &Cluster| cluster.state().snapshot_named("web-1@daily").is_some();
    let is_in_time = cluster.comes_within(minutes(1), is_taken);
    cluster.lose(link);
    cluster.wait_until(is_taken);
    assert!(is_in_time, "it waits for the link");
}

/// The replicas have different data under one stamp, and the first, which is to reconcile them, cannot reach the last.
fn forgery_behind_a_broken_link() -> (Cluster, Block, Interception) {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let replicas @ [first, _, last] = cluster.replicas(block);
    cluster.allow_forgeries(block);
    for (node, word) in replicas.into_iter().zip(["one", "two", "three"]) {
        let forgery = cluster.forgery(block, word);
        assert!(cluster.forge(guest.gateway, node, forgery).is_done());
    }
    let link = cluster.intercept(Traffic::Io, &[first, last], &[first, last]);
    (cluster, block, link)
}

fn open_clone_elsewhere(cluster: &mut Cluster, block: Block) -> (Guest, Block) {
    take_snapshot(cluster, block, "image");
    let clone = cluster.clone_disk(block, "image", "web-2");
    (cluster.open(cluster.gateway(2), clone), clone)
}
