//! An accepted loss erases no last copy, and stays in sight until the operator acknowledges it (no-silent-loss rule).

use paddock_health::Code;
use paddock_membership::{Command, MemberState, Standing};
use paddock_sim::story::{Block, Cluster, Ending, HostId};

use crate::layers::take_snapshot;
use crate::{MOMENT, minutes, monday, seven_nodes};

fn named(cluster: &mut Cluster, code: Code) -> Vec<String> {
    let exceptions = cluster.health(cluster.leader().unwrap()).exceptions;
    exceptions.into_iter().filter(|it| it.code == code).flat_map(|it| it.names).collect()
}

fn replace_drives(cluster: &mut Cluster, nodes: &[HostId]) {
    nodes.iter().for_each(|&node| cluster.wipe(node));
    nodes.iter().for_each(|&node| cluster.start(node));
}

/// The node must stay out with the word, and go on without it once it is released.
fn check_that_it_is_kept_until_released(cluster: &mut Cluster, node: HostId, block: Block, word: &str) {
    cluster.run_for(minutes(3));
    assert_eq!(cluster.copy_on(node, block), Some(word), "the last copy is erased");
    assert_eq!(named(cluster, Code::DrivesSetAside), [cluster.state().drive_label(cluster.drive(node))]);
    assert_eq!(named(cluster, Code::DrivesFailed), [""; 0]);

    cluster.release_drive(node);
    cluster.settle();
    assert_eq!(named(cluster, Code::DrivesSetAside), [""; 0]);
    assert_ne!(cluster.copy_on(node, block), Some(word));
}

#[test]
fn a_drive_that_was_given_up_keeps_its_last_copy_until_it_is_released() {
    let (mut cluster, guest, block) = monday(seven_nodes().grace(minutes(1)));
    let [behind, wiped, last] = cluster.replicas(block);
    cluster.stop(behind, Ending::Goodbye);
    cluster.write(guest, block, "tuesday");
    cluster.stop(last, Ending::Goodbye);
    replace_drives(&mut cluster, &[wiped]);
    cluster.start(behind);
    cluster.wait_until(|cluster| cluster.member(last).state == MemberState::Out);
    cluster.accept_loss();

    cluster.launch(last);
    cluster.run_for(minutes(1));
    cluster.stop(last, Ending::PowerLoss);
    cluster.launch(last);

    check_that_it_is_kept_until_released(&mut cluster, last, block, "tuesday");
}

#[test]
fn a_replaced_drive_that_is_put_back_after_the_acceptance_keeps_its_last_copy() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    let [behind, wiped, last] = cluster.replicas(block);
    cluster.stop(behind, Ending::Goodbye);
    cluster.write(guest, block, "tuesday");
    cluster.stop(last, Ending::Goodbye);
    let former = cluster.back_up(last);
    replace_drives(&mut cluster, &[wiped, last]);
    cluster.start(behind);
    cluster.accept_loss();
    cluster.settle();

    cluster.stop(last, Ending::Goodbye);
    cluster.exchange_drive(last, former);
    cluster.launch(last);

    check_that_it_is_kept_until_released(&mut cluster, last, block, "tuesday");
}

#[test]
fn a_drive_whose_seat_was_vacant_when_it_was_given_up_keeps_the_only_full_copy() {
    let (mut cluster, _, block) = monday(seven_nodes().grace(minutes(1)));
    let [levelled, wiped @ ..] = cluster.replicas(block);
    cluster.stop(levelled, Ending::Goodbye);
    cluster.wait_until(|cluster| cluster.standing(levelled, block) == Some(Standing::Vacant));
    replace_drives(&mut cluster, &wiped);
    cluster.wait_until(|cluster| cluster.member(levelled).state == MemberState::Out);
    cluster.accept_loss();

    cluster.launch(levelled);

    check_that_it_is_kept_until_released(&mut cluster, levelled, block, "monday");
}

#[test]
fn a_disk_that_may_have_lost_data_is_named_with_what_is_made_from_it_until_that_is_acknowledged() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    cluster.close(guest);
    take_snapshot(&mut cluster, block, "night");
    let [_, wiped @ ..] = cluster.replicas(block);
    replace_drives(&mut cluster, &wiped);
    cluster.accept_loss();
    cluster.settle();
    cluster.create_disk("unrelated");
    assert_eq!(named(&mut cluster, Code::DisksNeedChecking), ["web-1"]);

    let after = |cluster: &mut Cluster, command| {
        cluster.command(command);
        cluster.run_for(MOMENT);
        named(cluster, Code::DisksNeedChecking)
    };
    let disk = block.disk;
    assert_eq!(after(&mut cluster, Command::clone_disk(disk, "copy")), ["copy", "web-1"]);
    assert_eq!(after(&mut cluster, Command::AcknowledgeLoss { disk: Some(disk) }), ["copy"]);
    assert_eq!(after(&mut cluster, Command::clone_snapshot(disk, "night", "old")), ["old", "copy"]);
    assert_eq!(after(&mut cluster, Command::AcknowledgeLoss { disk: None }), [""; 0]);
    assert_eq!(after(&mut cluster, Command::RollBack { disk, snapshot: "night".into() }), ["web-1"]);
}
