//! Clones of disks in use, removed origins, reused names, and snapshots of several disks at one moment.

use std::time::Duration;

use paddock_gateway::OpenError;
use paddock_membership::{Catalogue, Command, Removal};
use paddock_sim::story::{Block, Cluster, Ending, Guest, Sim, Traffic};

use crate::full_cluster::{SMALL_BYTES, fill};
use crate::ownership::order;
use crate::{MOMENT, minutes, monday};

fn await_jobs(cluster: &mut Cluster) {
    cluster.run_for(MOMENT);
    cluster.wait_until(|cluster| cluster.state().disks().all(|disk| !disk.history.needs_background_job()));
}

/// Two disks that say "monday", each open on a gateway of its own.
fn two_disks() -> (Cluster, [(Guest, Block); 2]) {
    let (mut cluster, first, data) = monday(Sim::new());
    let log = cluster.create_disk("log");
    let second = cluster.open(cluster.gateway(2), log);
    cluster.write(second, log, "monday");
    (cluster, [(first, data), (second, log)])
}

fn snapshot_together(cluster: &mut Cluster, blocks: [Block; 2]) {
    let groups = vec![blocks.map(|block| block.disk).into()];
    order(cluster, Command::SnapshotDisks { groups, name: "both".into(), retention: None });
}

fn has_snapshot(cluster: &Cluster, block: Block) -> bool {
    !cluster.disk(block).history.snapshots.is_empty()
}

#[test]
fn a_clone_of_a_disk_in_use_opens_only_once_it_has_the_writes_that_were_under_way() {
    let (mut cluster, guest, block) = monday(Sim::new());
    let writes = cluster.intercept_all(Traffic::Writes);
    let write = cluster.begin_write(guest, block, "tuesday");
    order(&mut cluster, Command::clone_disk(block.disk, "web-2"));
    let early = cluster.open_as(1, cluster.gateway(2), "web-2");
    assert!(matches!(early, Err(OpenError::Unfinished { .. })), "{early:?}");

    cluster.release(writes);
    cluster.finish(write).unwrap();

    let cloned = cluster.await_clone(block, "web-2");
    cluster.write(guest, block, "wednesday");
    await_jobs(&mut cluster);
    let reader = cluster.open(cluster.gateway(2), cloned);
    assert_eq!(cluster.read(reader, cloned), "tuesday");
}

#[test]
fn purged_ancestors_keep_what_their_last_clone_reads_until_that_is_flattened() {
    let (mut cluster, guest, block) = monday(Sim::new());
    cluster.command(Command::clone_disk(block.disk, "child"));
    let child = cluster.await_clone(block, "child");
    cluster.command(Command::clone_disk(child.disk, "grandchild"));
    let grandchild = cluster.await_clone(child, "grandchild");
    cluster.write(guest, block, "tuesday");

    for ancestor in [block, child] {
        order(&mut cluster, Command::purge(ancestor.disk, true));
    }
    await_jobs(&mut cluster);
    let reader = cluster.open(cluster.gateway(2), grandchild);
    assert_eq!(cluster.read(reader, grandchild), "monday");

    cluster.command(Command::Flatten { disk: grandchild.disk });
    let objects =
        |cluster: &Cluster| cluster.nodes().into_iter().map(|it| cluster.objects_on(it)).sum::<usize>();
    cluster.wait_until(|cluster| cluster.state().disks().count() == 1 && objects(cluster) == 3);
    assert_eq!(cluster.read(reader, grandchild), "monday");
}

#[test]
fn a_guest_whose_hold_has_expired_does_not_reconnect_to_the_next_disk_of_its_name() {
    let rename = |disk| Command::RenameDisk { disk, name: "former".into() };
    let trash = |disk| Command::RemoveDisk { disk, how: Removal::default() };
    for free_name in [rename, trash] {
        let (mut cluster, guest, block) = crate::ownership::monday_over_tcp();
        let other = cluster.create_disk("other");
        cluster.break_connection(guest);
        order(&mut cluster, free_name(block.disk));
        assert_eq!(cluster.disk(block).name, "web-1", "it lost its name while it was held");
        cluster.run_for(minutes(3));

        order(&mut cluster, free_name(block.disk));
        order(&mut cluster, Command::RenameDisk { disk: other.disk, name: "web-1".into() });

        assert!(matches!(cluster.reconnect(guest, "web-1"), Err(OpenError::Revoked { .. })));
    }
}

#[test]
fn an_open_that_a_rename_overtakes_does_not_keep_the_disk_under_its_new_name() {
    for has_excerpt in [false, true] {
        let mut cluster = Sim::new().start();
        let (block, gateway) = (cluster.create_disk("web-1"), cluster.gateway(1));
        cluster.run_for(MOMENT);
        let guest = cluster.begin_open(gateway, block);
        // A gateway reports a client only once its excerpt has the disk.
        let excerpt = cluster.intercept(Traffic::Events, &cluster.nodes(), &[gateway]);
        if has_excerpt {
            cluster.run_for(MOMENT);
        }
        let report = cluster.intercept(Traffic::Events, &[gateway], &cluster.nodes());
        cluster.release(excerpt);
        cluster.run_for(MOMENT);
        order(&mut cluster, Command::RenameDisk { disk: block.disk, name: "web-2".into() });

        cluster.release(report);

        assert!(!cluster.comes_within(cluster.lease(), |cluster| !cluster.disk(block).ownership.is_free()));
        assert!(matches!(cluster.finish_open(guest), Err(OpenError::NotFound { .. })));
        let guest = cluster.open(gateway, block);
        cluster.write(guest, block, "monday");
    }
}

#[test]
fn a_disk_of_a_group_takes_no_write_between_its_own_pause_and_that_of_the_last() {
    let (mut cluster, [(first, data), (second, log)]) = two_disks();
    let news = cluster.intercept(Traffic::Events, &cluster.nodes(), &[second.gateway]);
    snapshot_together(&mut cluster, [data, log]);

    // If this ended, the guest could write that to the log, whose snapshot is yet to be taken.
    let write = cluster.begin_write(first, data, "tuesday");
    cluster.run_for(MOMENT / 3);
    assert!(!cluster.has_ended(write) && !has_snapshot(&cluster, data));
    cluster.release(news);

    cluster.finish(write).unwrap();
    assert!(has_snapshot(&cluster, data) && has_snapshot(&cluster, log));
}

#[test]
fn a_disk_that_cannot_be_quiesced_pauses_the_others_of_its_group_only_briefly() {
    let (mut cluster, [(first, data), (second, log)]) = two_disks();
    cluster.intercept(Traffic::Writes, &[second.gateway], &cluster.nodes());
    cluster.begin_write(second, log, "tuesday");
    snapshot_together(&mut cluster, [data, log]);

    let write = cluster.begin_write(first, data, "tuesday");

    assert!(cluster.comes_within(Catalogue::GROUP_PATIENCE, |cluster| cluster.has_ended(write)));
    assert_eq!(cluster.finish(write), Ok(""));
    assert!(
        [data, log]
            .iter()
            .all(|&it| !has_snapshot(&cluster, it) && cluster.disk(it).history.pending.is_none())
    );
}

#[test]
fn no_disk_of_a_group_is_paused_or_sealed_while_another_awaits_its_consistency_check() {
    let (mut cluster, [(first, data), (second, log)]) = two_disks();
    let checks = cluster.intercept_all(Traffic::ConsistencyChecks);
    cluster.stop(second.gateway, Ending::Kill);
    order(&mut cluster, Command::TakeOver { disk: log.disk });
    let generation = cluster.disk(data).generation;
    snapshot_together(&mut cluster, [data, log]);

    cluster.write(first, data, "tuesday");
    cluster.run_for(Catalogue::GROUP_PATIENCE * 3);
    assert_eq!(cluster.disk(data).generation, generation);

    cluster.release(checks);
    cluster.wait_until(|cluster| has_snapshot(cluster, data) && has_snapshot(cluster, log));
}

#[test]
fn a_full_cluster_keeps_its_trash_until_an_operator_purges_that() {
    let (mut cluster, guest, block) = monday(Sim::new().nodes(3));
    for node in cluster.nodes() {
        cluster.set_capacity(node, SMALL_BYTES);
        cluster.settle();
    }
    let old = cluster.create_disk("old");
    let writer = cluster.open(cluster.gateway(2), old);
    (0..32).for_each(|number| cluster.write(writer, old.plus(number), "sunday"));
    cluster.close(writer);
    cluster.wait_until(|cluster| cluster.disk(old).ownership.is_free());
    order(&mut cluster, Command::RemoveDisk { disk: old.disk, how: Removal::default() });
    cluster.run_for(minutes(1));
    assert_eq!(cluster.state().trash().count(), 1, "the trash was purged with room to spare");

    let refused = fill(&mut cluster, guest, block);
    cluster.run_for(minutes(1));
    assert_eq!(cluster.state().trash().count(), 1, "the trash was purged before its time");
    assert_eq!(cluster.read(guest, refused), "");

    order(&mut cluster, Command::PurgeDisk { disk: old.disk });
    cluster.run_for(Duration::from_secs(10));
    cluster.write(guest, refused, "tuesday");
    let earlier = (1..).map(|number| block.plus(number)).take_while(|&it| it != refused);
    for written in earlier.chain([refused]) {
        assert_eq!(cluster.read(guest, written), "tuesday");
    }
}

#[test]
fn a_removed_snapshot_frees_its_layer_although_the_disk_was_rolled_back_to_it() {
    let (mut cluster, guest, block) = monday(Sim::new());
    cluster.close(guest);
    let disk = block.disk;
    for command in [
        Command::Snapshot { disk, name: "a".into() },
        Command::Snapshot { disk, name: "b".into() },
        Command::RollBack { disk, snapshot: "a".into() },
        Command::RemoveSnapshot { disk, name: "a".into() },
    ] {
        cluster.wait_until(|cluster| cluster.disk(block).ownership.is_free());
        order(&mut cluster, command);
        let writer = cluster.open(cluster.gateway(1), block);
        cluster.write(writer, block, "later");
        cluster.close(writer);
    }
    await_jobs(&mut cluster);

    let layers = cluster.disk(block).history.sealed.len();
    paddock_known_issue::expect_failure("it is kept", || assert_eq!(layers, 1, "it is kept"));
}
