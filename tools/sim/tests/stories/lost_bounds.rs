//! Release 0.2.0 kept no bounds when it coalesced layers. After a forced quorum, the state guesses at those on the safe
//! side (bound rule).

use paddock_gateway::IoError;
use paddock_membership::{Command, Event, Format};
use paddock_sim::story::{Block, Cluster};

use crate::damage::try_read;
use crate::given_up_changes::{
    force_back_to, give_up_a_merge_after, give_up_a_merge_by, leave_a_voter_behind, read_on_another_host,
    six_nodes, watch_losses,
};
use crate::layers::{finish_transfers, merge_on, remove_snapshot, take_snapshot};
use crate::recovering::{recover, recover_by};
use crate::{MOMENT, monday};

fn upgrade(cluster: &mut Cluster) {
    finish_transfers(cluster);
    cluster.propose_as_node(cluster.nodes()[0], Event::RaiseFormat(Format::FOURTH));
    cluster.wait_until(|cluster| cluster.state().format() == Format::FOURTH);
}

/// Returns a disk and its clone, whose base says "monday". The origin has then written "tuesday" into the block at this
/// distance. Release 0.3.0 has coalesced the origin's layers so many more times.
fn clone_without_a_bound(distance: u64, later_coalesces: usize) -> (Cluster, Block, Block) {
    let (mut cluster, block, clone) = clone_in_format_3(distance, later_coalesces);
    upgrade(&mut cluster);
    (cluster, block, clone)
}

/// The same, before the upgrade.
fn clone_in_format_3(distance: u64, later_coalesces: usize) -> (Cluster, Block, Block) {
    let (mut cluster, guest, block) = monday(six_nodes().in_format_3());
    take_snapshot(&mut cluster, block, "first");
    cluster.write(guest, block.plus(distance), "tuesday");
    take_snapshot(&mut cluster, block, "second");
    let clone = cluster.clone_disk(block, "first", "web-2");
    for name in ["first", "second"] {
        remove_snapshot(&mut cluster, block, name);
    }
    finish_transfers(&mut cluster);
    watch_losses(&mut cluster);
    for _ in 0..later_coalesces {
        take_snapshot(&mut cluster, block, "hourly");
        remove_snapshot(&mut cluster, block, "hourly");
        finish_transfers(&mut cluster);
    }
    (cluster, block, clone)
}

/// This program raises the format at a forced quorum. So the story accepts its loss first, which leaves the same records.
#[test]
fn a_clone_that_may_show_later_data_since_an_earlier_release_accepted_a_loss_is_marked_at_the_upgrade() {
    for was_forced in [true, false] {
        let (mut cluster, block, clone) = clone_in_format_3(0, 0);
        let [_, wiped @ ..] = cluster.replicas(block);
        wiped.iter().for_each(|&node| cluster.wipe(node));
        wiped.iter().for_each(|&node| cluster.start(node));
        cluster.accept_loss();
        cluster.settle();
        upgrade(&mut cluster);
        if was_forced {
            let (stale, entries) = leave_a_voter_behind(&mut cluster, block);
            force_back_to(&mut cluster, stale, &[entries]);
        }
        cluster.command(Command::AcknowledgeLoss { disk: None });
        cluster.run_for(MOMENT);

        cluster.propose_as_node(cluster.nodes()[0], Event::RaiseFormat(Format::FIFTH));
        cluster.wait_until(|cluster| cluster.state().format() == Format::FIFTH);

        let marks = [block, clone].map(|it| cluster.disk(it).suspect_since.is_some());
        assert_eq!(marks, [false, was_forced]);
    }
}

#[test]
fn a_clone_whose_purge_was_given_up_shows_no_later_data_although_an_earlier_release_lost_its_bound() {
    for later_coalesces in [0, 2] {
        let (mut cluster, block, clone) = clone_without_a_bound(0, later_coalesces);
        give_up_a_merge_by(&mut cluster, block, Command::purge(clone.disk, true));
        assert_eq!(read_on_another_host(&mut cluster, clone), Err(IoError::Damaged));
    }
}

#[test]
fn a_clone_whose_flattening_was_given_up_shows_no_later_data_although_an_earlier_release_lost_its_bound() {
    let (mut cluster, block, clone) = clone_without_a_bound(1, 0);
    give_up_a_merge_by(&mut cluster, block.plus(1), Command::Flatten { disk: clone.disk });
    assert_eq!(read_on_another_host(&mut cluster, clone.plus(1)), Err(IoError::Damaged));
}

#[test]
fn a_recovery_gives_such_a_clone_its_sound_blocks_back() {
    let (mut cluster, block, clone) = clone_without_a_bound(2, 0);
    give_up_a_merge_by(&mut cluster, block, Command::purge(clone.disk, true));
    let guest = cluster.open(cluster.gateway(2), clone);
    assert_eq!(try_read(&mut cluster, guest, clone), Err(IoError::Damaged));

    // A recovery that has left them must not have spoiled them.
    recover(&mut cluster, clone);
    recover_by(&mut cluster, clone, Command::RecoverDoubtful { disk: clone.disk });
    assert_eq!(cluster.read(guest, clone), "monday");
}

#[test]
fn a_recovery_gives_such_a_clone_no_later_data_unless_the_operator_asks_for_that() {
    let (mut cluster, block, clone) = clone_without_a_bound(0, 0);
    give_up_a_merge_by(&mut cluster, block, Command::purge(clone.disk, true));

    let outcome = recover(&mut cluster, clone);

    assert_eq!(read_on_another_host(&mut cluster, clone), Err(IoError::Damaged));
    assert_eq!((outcome.restored, outcome.left), (0, 1));
}

#[test]
fn a_base_whose_seal_is_known_keeps_its_sound_blocks() {
    let (mut cluster, guest, block) = monday(six_nodes());
    watch_losses(&mut cluster);
    take_snapshot(&mut cluster, block, "first");
    cluster.write(guest, block.plus(2), "tuesday");
    take_snapshot(&mut cluster, block, "second");
    let clone = cluster.clone_disk(block, "first", "web-2");
    give_up_a_merge_after(&mut cluster, block.plus(2), Command::purge(clone.disk, true));
    assert_eq!(read_on_another_host(&mut cluster, clone), Ok("monday"));
}

/// The snapshot "kept" lies on "base" by a roll-back, whose layer has been coalesced. The lost entries merge the other
/// branch into "base".
#[test]
fn a_snapshot_shows_no_data_of_another_branch_although_an_earlier_release_lost_the_bound_of_its_roll_back() {
    let (mut cluster, guest, block) = monday(six_nodes().in_format_3());
    let roll_back = |cluster: &mut Cluster, name: &str| {
        finish_transfers(cluster);
        cluster.command(Command::RollBack { disk: block.disk, snapshot: name.into() });
        cluster.run_for(MOMENT);
    };
    take_snapshot(&mut cluster, block, "base");
    cluster.write(guest, block, "tuesday");
    cluster.close(guest);
    take_snapshot(&mut cluster, block, "left");
    roll_back(&mut cluster, "base");
    take_snapshot(&mut cluster, block, "right");
    take_snapshot(&mut cluster, block, "kept");
    remove_snapshot(&mut cluster, block, "right");
    upgrade(&mut cluster);

    let (stale, entries) = leave_a_voter_behind(&mut cluster, block);
    roll_back(&mut cluster, "left");
    for name in ["kept", "base"] {
        remove_snapshot(&mut cluster, block, name);
    }
    for node in cluster.replicas(block) {
        merge_on(&mut cluster, node);
    }
    force_back_to(&mut cluster, stale, &[entries]);
    cluster.accept_loss();
    cluster.allow_errors(block);

    let clone = cluster.clone_disk(block, "kept", "web-2");
    let guest = cluster.open(cluster.gateway(2), clone);
    assert_eq!(try_read(&mut cluster, guest, clone), Err(IoError::Damaged));
}
