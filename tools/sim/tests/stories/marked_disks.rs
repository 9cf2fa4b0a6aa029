//! A disk that may have lost data admits no new client until an operator acknowledges that (no-silent-loss rule).

use paddock_gateway::OpenError;
use paddock_membership::{Command, CopyId, Event, Key, Role};
use paddock_sim::story::{Block, Cluster, Guest, Sim};

use crate::{MOMENT, monday, seven_nodes};

fn is_refused(opened: Result<Guest, OpenError>) -> bool {
    matches!(opened, Err(OpenError::MayHaveLostData { .. }))
}

fn acknowledge(cluster: &mut Cluster, block: Block) {
    cluster.command(Command::AcknowledgeLoss { disk: Some(block.disk) });
    cluster.wait_until(|cluster| cluster.disk(block).suspect_since.is_none());
}

#[test]
fn after_an_accepted_loss_only_a_copy_gets_the_disk_until_that_is_acknowledged() {
    let (mut cluster, guest, block) = monday(seven_nodes());
    cluster.leave_losses_unacknowledged();
    cluster.close(guest);
    let [_, wiped @ ..] = cluster.replicas(block);
    wiped.iter().for_each(|&node| cluster.wipe(node));
    wiped.iter().for_each(|&node| cluster.start(node));
    cluster.accept_loss();
    cluster.settle();
    let gateway = guest.gateway;

    assert!(is_refused(cluster.try_open(gateway, block)));
    assert!(is_refused(cluster.open_as(1, gateway, "web-1")));
    let copy = cluster.open_showing(Key::Copy(CopyId(1)), gateway, "web-1").unwrap();
    cluster.close(copy);
    cluster.run_for(MOMENT);
    let token = cluster.issue(gateway, block, Role::Writer);
    assert!(is_refused(cluster.open_with(token, gateway, "web-1")));

    acknowledge(&mut cluster, block);
    cluster.open_with(token, gateway, "web-1").unwrap();
}

#[test]
fn a_guest_whose_disk_is_marked_while_it_runs_may_reconnect_but_not_start_again() {
    let (mut cluster, guest, block) = monday(Sim::new());
    cluster.leave_losses_unacknowledged();
    let generation = cluster.disk(block).generation;
    cluster.propose_as(guest.gateway, Event::BlockFails { disk: block.disk, generation, block: 9 });
    cluster.wait_until(|cluster| cluster.disk(block).suspect_since.is_some());

    cluster.break_connection(guest);
    cluster.run_for(MOMENT);
    let guest = cluster.reconnect(guest, "web-1").unwrap();
    assert_eq!(cluster.read(guest, block), "monday");
    cluster.close(guest);
    cluster.run_for(MOMENT);

    assert!(is_refused(cluster.try_open(guest.gateway, block)));
}
