//! Damage hides data, and never destroys it. An operator can bring back what lies beneath a lost block (damage rule).

use paddock_gateway::IoError;
use paddock_known_issue::expect_failure;
use paddock_membership::{Command, Event, Recovered};
use paddock_sim::story::{Block, Cluster, Ending, Guest, Sim, Traffic};

use crate::damage::{corrupt, corrupt_everywhere, lost_blocks, try_read};
use crate::layers::{finish_transfers, remove_snapshot, take_snapshot};
use crate::{MOMENT, begin_move, minutes, monday, orphan_tuesday, seven_nodes};

const ONE_RESTORED: Recovered = Recovered { restored: 1, zeroed: 0, left: 0 };

/// Runs `paddock disk recover` to its end.
#[track_caller]
pub(crate) fn recover(cluster: &mut Cluster, block: Block) -> Recovered {
    recover_by(cluster, block, Command::Recover { disk: block.disk })
}

#[track_caller]
pub(crate) fn recover_by(cluster: &mut Cluster, block: Block, command: Command) -> Recovered {
    let earlier = cluster.disk(block).history.recovery;
    let outcome =
        |cluster: &Cluster| cluster.disk(block).history.recovery.filter(|&it| Some(it) != earlier)?.outcome;
    cluster.command(command);
    cluster.wait_until(|cluster| outcome(cluster).is_some());
    outcome(cluster).unwrap()
}

/// An unanswered write rots on its only replica, while another loses power. That looks just like an acknowledged write
/// of which both drives have lost their copy, so the block must fail. Returns a new guest.
fn lose_to_a_rotten_orphan(cluster: &mut Cluster, guest: Guest, block: Block) -> Guest {
    let [rotten, unverified, _] = cluster.replicas(block);
    let resyncs = cluster.intercept_all(Traffic::Resyncs);
    orphan_tuesday(cluster, guest, block, &[rotten]);
    cluster.stop(guest.gateway, Ending::PowerLoss);
    cluster.stop(rotten, Ending::Kill);
    cluster.start(rotten);
    cluster.stop(rotten, Ending::Goodbye);
    cluster.corrupt_block_unnoticed(rotten, block);
    cluster.stop(unverified, Ending::PowerLoss);
    cluster.start(rotten);
    cluster.start(unverified);
    cluster.lose(resyncs);
    let guest = cluster.take_over(cluster.gateway(2), block);
    assert_eq!(try_read(cluster, guest, block), Err(IoError::Damaged));
    cluster.wait_until(|cluster| cluster.is_clean(block) && !lost_blocks(cluster).is_empty());
    guest
}

#[test]
fn the_last_acknowledged_data_comes_back_while_the_guest_runs_or_while_nobody_has_the_disk() {
    for is_open in [true, false] {
        let (mut cluster, guest, block) = monday(Sim::new());
        cluster.write(guest, block.plus(1), "neighbour");
        let mut guest = lose_to_a_rotten_orphan(&mut cluster, guest, block);
        if !is_open {
            cluster.close(guest);
            cluster.run_for(MOMENT);
        }

        assert_eq!(recover(&mut cluster, block), ONE_RESTORED);

        if !is_open {
            cluster.wait_until(|cluster| cluster.disk(block).attachment.is_none());
            guest = cluster.open(guest.gateway, block);
        }
        assert_eq!([block, block.plus(1)].map(|it| cluster.read(guest, it)), ["monday", "neighbour"]);
        cluster.wait_until(|cluster| lost_blocks(cluster).is_empty());
        assert_eq!(recover(&mut cluster, block), Recovered::default());
    }
}

#[test]
fn the_data_beneath_a_mark_outlasts_a_snapshot_s_removal_and_the_replacement_of_every_drive() {
    let (mut cluster, guest, block) = monday(Sim::new());
    take_snapshot(&mut cluster, block, "daily");
    cluster.write(guest, block, "wednesday");
    cluster.settle();
    let guest = lose_to_a_rotten_orphan(&mut cluster, guest, block);
    remove_snapshot(&mut cluster, block, "daily");
    finish_transfers(&mut cluster);
    for node in cluster.replicas(block) {
        cluster.wipe(node);
        cluster.start(node);
        cluster.settle();
    }
    assert_eq!(try_read(&mut cluster, guest, block), Err(IoError::Damaged));

    assert_eq!(recover(&mut cluster, block), ONE_RESTORED);
    assert_eq!(cluster.read(guest, block), "wednesday");
}

#[test]
fn the_data_beneath_a_mark_outlasts_the_merge_of_its_layer() {
    let (mut cluster, guest, block) = monday(Sim::new());
    take_snapshot(&mut cluster, block, "daily");
    cluster.write(guest, block, "wednesday");
    cluster.settle();
    let guest = lose_to_a_rotten_orphan(&mut cluster, guest, block);
    remove_snapshot(&mut cluster, block, "daily");
    cluster.wait_until(|cluster| !cluster.is_coalescing(block));

    assert_eq!(recover(&mut cluster, block), ONE_RESTORED);
    assert_eq!(cluster.read(guest, block), "wednesday");
}

#[test]
fn the_data_beneath_a_mark_outlasts_a_flattening_and_no_read_finds_it_meanwhile() {
    let (mut cluster, guest, block) = monday(Sim::new());
    let guest = lose_to_a_rotten_orphan(&mut cluster, guest, block);
    take_snapshot(&mut cluster, block, "daily");
    finish_transfers(&mut cluster);
    let block = cluster.clone_disk(block, "daily", "web-2");
    let guest = cluster.open(guest.gateway, block);
    let is_flat = |cluster: &Cluster| cluster.state().base(cluster.disk(block).top).is_none();
    let mut writes = cluster.intercept_all(Traffic::Writes);
    cluster.command(Command::Flatten { disk: block.disk });
    while !is_flat(&cluster) {
        cluster.wait_until(|cluster| cluster.has_intercepted(writes) || is_flat(cluster));
        assert_eq!(try_read(&mut cluster, guest, block), Err(IoError::Damaged));
        cluster.release(writes);
        writes = cluster.intercept_all(Traffic::Writes);
    }
    cluster.release(writes);

    assert_eq!(recover(&mut cluster, block), ONE_RESTORED);
    assert_eq!(cluster.read(guest, block), "monday");
}

#[test]
fn a_block_that_had_no_data_of_its_own_goes_back_to_its_snapshot_its_base_or_zeroes() {
    let zeroed = Recovered { zeroed: 1, ..Recovered::default() };
    for (is_clone, number, outcome, word) in
        [(false, 0, ONE_RESTORED, "monday"), (true, 0, ONE_RESTORED, "monday"), (true, 1, zeroed, "")]
    {
        let (mut cluster, mut guest, mut block) = monday(Sim::new());
        take_snapshot(&mut cluster, block, "daily");
        finish_transfers(&mut cluster);
        if is_clone {
            block = cluster.clone_disk(block, "daily", "web-2").plus(number);
            guest = cluster.open(guest.gateway, block);
        }
        let guest = lose_to_a_rotten_orphan(&mut cluster, guest, block);

        assert_eq!(recover(&mut cluster, block), outcome);
        assert_eq!(cluster.read(guest, block), word);
    }
}

#[test]
fn a_block_that_has_rotted_on_every_replica_is_left_alone() {
    let (mut cluster, guest, block) = monday(Sim::new());
    corrupt_everywhere(&mut cluster, block);
    assert_eq!(try_read(&mut cluster, guest, block), Err(IoError::Damaged));

    assert_eq!(recover(&mut cluster, block), Recovered { left: 1, ..Recovered::default() });
    assert_eq!(try_read(&mut cluster, guest, block), Err(IoError::Damaged));
}

#[test]
fn a_recovery_waits_for_an_absent_good_copy_and_then_changes_nothing() {
    let (mut cluster, guest, block) = monday(Sim::new());
    take_snapshot(&mut cluster, block, "daily");
    cluster.write(guest, block, "tuesday");
    cluster.settle();
    let [away, others @ ..] = cluster.replicas(block);
    corrupt(&mut cluster, &others, block, |cluster| cluster.stop(away, Ending::Goodbye));
    others.into_iter().for_each(|node| cluster.scrub(node));
    cluster.wait_until(|cluster| !lost_blocks(cluster).is_empty());
    cluster.command(Command::Recover { disk: block.disk });
    cluster.run_for(cluster.lease() * 2);
    assert!(cluster.disk(block).history.pending_recovery().is_some());

    cluster.start(away);

    cluster.wait_until(|cluster| cluster.disk(block).history.pending_recovery().is_none());
    assert_eq!(cluster.read(guest, block), "tuesday");
}

/// The block's absent replica has the only good copy, and a read waits for that until its grace is over.
#[test]
fn a_recovery_gives_up_no_copy_on_a_node_that_runs_out_of_grace_after_the_command() {
    let (mut cluster, guest, block) = monday(seven_nodes().without_spares().grace(minutes(1)));
    take_snapshot(&mut cluster, block, "daily");
    let [away, rotten, behind] = cluster.replicas(block);
    cluster.stop(behind, Ending::Goodbye);
    cluster.write(guest, block, "tuesday");
    corrupt(&mut cluster, &[rotten], block, |cluster| cluster.stop(away, Ending::Goodbye));
    cluster.start(behind);
    cluster.command(Command::Recover { disk: block.disk });
    cluster.wait_until(|cluster| cluster.disk(block).history.pending_recovery().is_some());

    cluster.run_for(minutes(2));

    assert_eq!(cluster.disk(block).history.pending_recovery(), None);
    assert_eq!(try_read(&mut cluster, guest, block), Err(IoError::Damaged));
    cluster.start(away);
    cluster.settle();
    assert_eq!(cluster.read(guest, block), "tuesday");
}

#[test]
fn a_recovery_that_waits_gives_up_no_block_that_is_lost_after_the_command() {
    let (mut cluster, guest, block) = monday(Sim::new());
    let search = cluster.intercept(Traffic::Io, &[guest.gateway], &cluster.nodes());
    cluster.command(Command::Recover { disk: block.disk });
    cluster.wait_until(|cluster| cluster.has_intercepted(search));
    let [wiped, rotten @ ..] = cluster.replicas(block);
    corrupt(&mut cluster, &rotten, block, |cluster| cluster.wipe(wiped));
    cluster.start(wiped);
    cluster.wait_until(|cluster| !lost_blocks(cluster).is_empty());

    cluster.lose(search);

    cluster.run_for(minutes(1));
    assert_eq!(cluster.disk(block).history.pending_recovery(), None);
    assert_eq!(try_read(&mut cluster, guest, block), Err(IoError::Damaged));
}

#[test]
fn a_recovery_that_waits_gives_up_no_block_that_rots_everywhere_while_its_slot_moves() {
    for is_handed_over in [true, false] {
        let (mut cluster, guest, block) = monday(Sim::new().nodes(4));
        cluster.write(guest, block.plus(1), "later");
        cluster.settle();
        let search = cluster.intercept(Traffic::Io, &[guest.gateway], &cluster.nodes());
        cluster.command(Command::Recover { disk: block.disk });
        cluster.wait_until(|cluster| cluster.has_intercepted(search));
        for node in cluster.replicas(block) {
            cluster.corrupt_block_unnoticed(node, block);
        }
        let moving = begin_move(&mut cluster, block);
        moving.await_fill(&mut cluster);
        if is_handed_over {
            cluster.release(moving.handover);
            cluster.wait_until(|cluster| cluster.replicas(block).contains(&moving.incoming_replica));
        }

        cluster.lose(search);

        cluster.run_for(minutes(1));
        assert_eq!(try_read(&mut cluster, guest, block), Err(IoError::Damaged), "{is_handed_over}");
    }
}

#[test]
fn a_recovery_does_not_overwrite_what_the_guest_writes_meanwhile() {
    let (mut cluster, guest, block) = monday(Sim::new());
    let guest = lose_to_a_rotten_orphan(&mut cluster, guest, block);
    let older_data = cluster.intercept(Traffic::Data, &cluster.nodes(), &[guest.gateway]);
    cluster.command(Command::Recover { disk: block.disk });
    cluster.wait_until(|cluster| cluster.has_intercepted(older_data));
    let write = cluster.begin_write(guest, block, "wednesday");
    cluster.run_for(MOMENT);
    cluster.release(older_data);

    cluster.finish(write).unwrap();
    cluster.wait_until(|cluster| cluster.disk(block).history.pending_recovery().is_none());
    assert_eq!(cluster.read(guest, block), "wednesday");
}

/// Each reconnection of a client can begin a generation, which ends the recovery's running steps.
#[test]
fn a_recovery_goes_on_while_its_disk_is_attached_again_and_again() {
    let mut cluster = Sim::new().start();
    let block = cluster.create_disk_of("web-1", 20 << 30);
    let guest = cluster.open(cluster.gateway(1), block);
    let began = cluster.age();
    recover(&mut cluster, block);
    let (usual, earlier) = (cluster.age() - began, cluster.disk(block).history.recovery);

    cluster.command(Command::Recover { disk: block.disk });
    cluster.wait_until(|cluster| cluster.disk(block).history.recovery != earlier);
    for _ in 0..12 {
        cluster.run_for(usual / 4);
        let (to, replaces) = (cluster.disk(block).attachment.unwrap(), cluster.disk(block).generation);
        cluster.propose_as(guest.gateway, Event::Attach { disk: block.disk, to, replaces });
        cluster.wait_until(|cluster| cluster.disk(block).generation > replaces);
    }
    assert_eq!(cluster.disk(block).history.pending_recovery(), None, "it usually takes {usual:?}");
}

#[test]
fn a_recovery_takes_a_snapshot_s_data_for_a_block_that_has_rotted_everywhere() {
    let (mut cluster, guest, block) = monday(Sim::new());
    take_snapshot(&mut cluster, block, "daily");
    cluster.write(guest, block, "tuesday");
    corrupt_everywhere(&mut cluster, block);
    assert_eq!(try_read(&mut cluster, guest, block), Err(IoError::Damaged));

    let outcome = recover(&mut cluster, block);
    expect_failure("left: 1", || assert_eq!(outcome, ONE_RESTORED));
}
