//! Without force, a store is barred or erased only once it is empty (emptying rule).
//!
//! The simulator itself checks each store that is given up, so these stories need only lead up to that.

use paddock_gateway::IoError;
use paddock_membership::{Command, Conversion, MemberState};
use paddock_sim::story::{Block, Cluster, Ending, Guest, HostId, Sim, Traffic};
use paddock_types::DriveId;

use crate::damage::{corrupt, lost_blocks, try_read};
use crate::{MOMENT, minutes, monday};

/// Each in the formats with and without the logged word.
fn clusters() -> [(Cluster, Guest, Block); 2] {
    let sim = || Sim::new().nodes(5).drives(&[2]);
    [sim(), sim().in_format_4()].map(monday)
}

fn holder(cluster: &Cluster, block: Block) -> DriveId {
    cluster.slot(block).homes()[0]
}

/// The drive begins to drain, and goes away. Its slot moves on with two rotten copies.
fn leave_last_good_copy(
    cluster: &mut Cluster,
    block: Block,
    drain: Command,
    leave: impl FnOnce(&mut Cluster),
) {
    let [sound, rotten @ ..] = cluster.slot(block).homes();
    cluster.command(Command::PauseRecovery(true));
    cluster.run_for(MOMENT);
    cluster.command(drain);
    cluster.run_for(MOMENT);
    corrupt(cluster, &rotten.map(|it| cluster.host_with(it)), block, leave);
    cluster.command(Command::PauseRecovery(false));
    cluster.wait_until(|it| it.state().has_no_seat(sound));
}

/// The node starts, and can offer nothing for a minute.
fn return_slowly(cluster: &mut Cluster, node: HostId) {
    let offers = cluster.intercept(Traffic::Resyncs, &[node], &cluster.nodes());
    cluster.launch(node);
    cluster.run_for(minutes(1));
    cluster.lose(offers);
}

#[test]
fn a_drive_is_erased_only_once_it_has_offered_its_last_good_copy() {
    for (mut cluster, guest, block) in clusters() {
        let drive = holder(&cluster, block);
        let (node, old) = (cluster.host_with(drive), cluster.state().expect_drive(drive).watermark.store);
        let encryption = Command::EncryptDrive { drive, how: Conversion::AfterDraining };
        leave_last_good_copy(&mut cluster, block, encryption, |it| it.stop(node, Ending::Kill));

        return_slowly(&mut cluster, node);

        cluster.wait_until(|it| it.state().expect_drive(drive).conversion.is_none());
        assert_ne!(cluster.state().expect_drive(drive).watermark.store, old);
        assert_eq!(cluster.read(guest, block), "monday");
    }
}

#[test]
fn a_removed_node_that_returns_without_its_drive_waits_for_that() {
    for (mut cluster, guest, block) in clusters() {
        let drive = holder(&cluster, block);
        let node = cluster.host_with(drive);
        let removal = Command::RemoveNode { node: drive.host(), force: false, clock: 0 };
        leave_last_good_copy(&mut cluster, block, removal, |it| it.unplug(drive));
        cluster.stop(node, Ending::Kill);

        cluster.launch(node);
        cluster.run_for(minutes(1));
        cluster.mend(drive);
        cluster.launch(node);

        cluster.wait_until(|it| it.member(node).is_given_up);
        assert_eq!(cluster.read(guest, block), "monday");
    }
}

#[test]
fn a_drive_that_fails_during_its_removal_retires_only_once_its_last_good_copy_is_back() {
    for (mut cluster, guest, block) in clusters() {
        let drive = holder(&cluster, block);
        leave_last_good_copy(&mut cluster, block, Command::RemoveDrive { drive, force: false }, |it| {
            it.fail(drive)
        });
        cluster.run_for(minutes(1));
        assert_eq!(try_read(&mut cluster, guest, block), Err(IoError::Damaged));

        cluster.mend(drive);

        cluster.wait_until(|it| it.state().expect_drive(drive).is_removed());
        assert_eq!(cluster.read(guest, block), "monday");
    }
}

/// Nothing is damaged when the removal ends.
#[test]
fn a_drive_that_was_removed_while_it_was_absent_can_still_repair_a_block() {
    let [(mut cluster, guest, block), _] = clusters();
    let drive = holder(&cluster, block);
    cluster.fail(drive);
    cluster.command(Command::RemoveDrive { drive, force: false });
    cluster.wait_until(|it| it.state().expect_drive(drive).is_removed());
    let holders = cluster.replicas(block);
    corrupt(&mut cluster, &holders, block, |_| {});
    holders.into_iter().for_each(|node| cluster.scrub(node));
    cluster.wait_until(|it| !lost_blocks(it).is_empty());

    cluster.mend(drive);

    cluster.wait_until(|it| it.state().expect_drive(drive).is_removed() && !it.state().may_return(drive));
    assert_eq!(cluster.read(guest, block), "monday");
}

#[test]
fn a_conversion_ends_beside_a_block_that_is_lost_elsewhere() {
    for (mut cluster, _, block) in clusters() {
        let holders = cluster.replicas(block);
        corrupt(&mut cluster, &holders, block, |_| {});
        holders.into_iter().for_each(|node| cluster.scrub(node));
        cluster.wait_until(|it| !lost_blocks(it).is_empty());
        let node = cluster.nodes_but(&holders)[0];
        let old = cluster.drive_record(node).watermark.store;

        cluster.command(Command::EncryptDrive { drive: cluster.drive(node), how: Conversion::AfterDraining });

        cluster.wait_until(|it| it.drive_record(node).watermark.store != old);
        cluster.wait_until(|it| it.drive_record(node).state == MemberState::Up);
    }
}
