//! A forced quorum gives a clone its base back, after the origin has written into that layer. Such a write fails the
//! blocks that the clone takes from its base, and no others (bound rule).

use paddock_gateway::IoError;
use paddock_membership::Command;
use paddock_sim::story::{Block, Cluster};
use paddock_types::{OBJECT_BLOCKS, OBJECT_BYTES};

use crate::damage::try_read;
use crate::given_up_changes::{force_back_to, leave_a_voter_behind, six_nodes};
use crate::layers::{finish_transfers, remove_snapshot, take_snapshot};
use crate::{MOMENT, monday};

fn flatten(cluster: &mut Cluster, clone: Block) {
    cluster.command(Command::Flatten { disk: clone.disk });
    cluster.wait_until(|cluster| cluster.state().base(cluster.disk(clone).top).is_none());
}

/// Returns a clone whose flattening was given up. Its first block has the flattening's copy of "monday", the
/// second its own "wednesday", and the third nothing. The origin has since written "tuesday" over all three.
fn clone_with_a_spoilt_base() -> (Cluster, Block) {
    let (mut cluster, guest, block) = monday(six_nodes());
    let layer = take_snapshot(&mut cluster, block, "first");
    let clone = cluster.clone_disk(block, "first", "web-2");
    let writer = cluster.open(cluster.gateway(2), clone);
    cluster.write(writer, clone.plus(1), "wednesday");
    cluster.close(writer);
    remove_snapshot(&mut cluster, block, "first");
    finish_transfers(&mut cluster);
    let (stale, entries) = leave_a_voter_behind(&mut cluster, block);
    flatten(&mut cluster, clone);
    cluster.wait_until(|cluster| cluster.disk(block).top == layer);
    cluster.close(guest);
    cluster.wait_until(|cluster| cluster.disk(block).attachment.is_none());
    let guest = cluster.open(guest.gateway, block);
    for nth in 0..3 {
        cluster.write(guest, block.plus(nth), "tuesday");
    }
    cluster.run_for(MOMENT);
    force_back_to(&mut cluster, stale, &[entries]);
    cluster.accept_loss();
    cluster.settle();
    cluster.allow_errors(block.plus(2));
    (cluster, clone)
}

#[track_caller]
fn assert_only_the_third_block_fails(cluster: &mut Cluster, clone: Block) {
    let guest = cluster.open(cluster.gateway(2), clone);
    cluster.wait_until(|cluster| cluster.is_clean(clone));
    cluster.run_for(MOMENT);
    let long = cluster.begin_long_read(guest, clone, 4);
    assert_eq!(cluster.finish(long), Err(IoError::Damaged));
    let found = [0, 1, 2, 3].map(|nth| try_read(cluster, guest, clone.plus(nth)));
    assert_eq!(found, [Ok("monday"), Ok("wednesday"), Err(IoError::Damaged), Ok("")]);
    // A spoilt base may have millions of such blocks.
    assert_eq!(cluster.state().logged_floors(cluster.disk(clone).top).count(), 0);
}

#[test]
fn a_later_write_of_its_origin_fails_no_block_that_a_clone_has_itself() {
    let (mut cluster, clone) = clone_with_a_spoilt_base();
    assert_only_the_third_block_fails(&mut cluster, clone);
}

#[test]
fn a_flattening_puts_no_mark_for_such_a_write_over_the_clone_s_own_block() {
    let (mut cluster, clone) = clone_with_a_spoilt_base();
    flatten(&mut cluster, clone);
    assert_only_the_third_block_fails(&mut cluster, clone);
}

/// The base is a clone too, and the write that the late one has replaced was newer than what lies beneath.
#[test]
fn such_a_write_lets_no_lower_base_show_through() {
    let (mut cluster, guest, block) = monday(six_nodes());
    take_snapshot(&mut cluster, block, "first");
    let middle = cluster.clone_disk(block, "first", "web-2");
    let guest = cluster.open(guest.gateway, middle);
    cluster.write(guest, middle, "tuesday");
    let layer = take_snapshot(&mut cluster, middle, "second");
    let clone = cluster.clone_disk(middle, "second", "web-3");
    remove_snapshot(&mut cluster, middle, "second");
    finish_transfers(&mut cluster);
    let (stale, entries) = leave_a_voter_behind(&mut cluster, middle);
    cluster.command(Command::purge(clone.disk, true));
    cluster.wait_until(|cluster| cluster.disk(middle).top == layer);
    cluster.run_for(MOMENT);
    cluster.write(guest, middle, "wednesday");
    force_back_to(&mut cluster, stale, &[entries]);
    cluster.accept_loss();
    cluster.allow_errors(middle);

    let guest = cluster.open(cluster.gateway(2), clone);
    assert_eq!(try_read(&mut cluster, guest, clone), Err(IoError::Damaged));
    flatten(&mut cluster, clone);
    assert_eq!(try_read(&mut cluster, guest, clone), Err(IoError::Damaged));
}

/// The origin grows after its snapshot. The snapshot's removal is given up, once its layer has taken a write in the range
/// that the origin had gained. Returns the origin's first block, and that one.
fn write_beyond_the_end_of_a_snapshot() -> (Cluster, Block, Block) {
    let (mut cluster, guest, block) = monday(six_nodes());
    let layer = take_snapshot(&mut cluster, block, "first");
    cluster.close(guest);
    grow(&mut cluster, block);
    finish_transfers(&mut cluster);
    let (stale, entries) = leave_a_voter_behind(&mut cluster, block);
    remove_snapshot(&mut cluster, block, "first");
    cluster.wait_until(|cluster| cluster.disk(block).top == layer);
    cluster.run_for(MOMENT);
    let (guest, gained) = (cluster.open(guest.gateway, block), block.plus(16 * u64::from(OBJECT_BLOCKS)));
    cluster.write(guest, gained, "tuesday");
    force_back_to(&mut cluster, stale, &[entries]);
    cluster.accept_loss();
    cluster.settle();
    (cluster, block, gained)
}

fn grow(cluster: &mut Cluster, block: Block) {
    cluster.command(Command::GrowDisk { disk: block.disk, size: 17 * OBJECT_BYTES });
    cluster.wait_until(|cluster| cluster.disk(block).size > OBJECT_BYTES);
}

#[test]
fn the_range_that_a_clone_gains_reads_as_zeroes_although_its_origin_has_written_there_later() {
    for is_flattened in [false, true] {
        let (mut cluster, block, gained) = write_beyond_the_end_of_a_snapshot();
        let clone = cluster.clone_disk(block, "first", "web-2");
        remove_snapshot(&mut cluster, block, "first");
        grow(&mut cluster, clone);
        if is_flattened {
            flatten(&mut cluster, clone);
        }

        let guest = cluster.open(cluster.gateway(2), clone);
        assert_eq!([clone, clone.plus(gained.number)].map(|it| cluster.read(guest, it)), ["monday", ""]);
    }
}

#[test]
fn a_roll_back_leaves_zeroes_beyond_the_end_of_such_a_snapshot() {
    let (mut cluster, block, gained) = write_beyond_the_end_of_a_snapshot();
    cluster.command(Command::RollBack { disk: block.disk, snapshot: "first".into() });
    cluster.run_for(MOMENT);
    remove_snapshot(&mut cluster, block, "first");
    finish_transfers(&mut cluster);

    // The checks know of no roll-back, and would take the disk's own zeroes for stale.
    take_snapshot(&mut cluster, block, "later");
    let clone = cluster.clone_disk(block, "later", "web-2");
    let guest = cluster.open(cluster.gateway(2), clone);
    assert_eq!([clone, clone.plus(gained.number)].map(|it| cluster.read(guest, it)), ["monday", ""]);
}
