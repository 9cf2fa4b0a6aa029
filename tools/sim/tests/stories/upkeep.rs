//! A disk that no guest has still gets its upkeep, from a caretaker.

use paddock_membership::{Access, Command};
use paddock_sim::story::{Sim, Traffic};
use paddock_types::GatewayId;

use crate::MOMENT;

#[test]
fn a_caretaker_adopts_a_disk_that_is_migrating_to_it_and_whose_guest_has_given_up() {
    let mut cluster = Sim::new().start();
    let disks = Vec::from_iter((0..8).map(|number| cluster.create_disk(&format!("web-{number}"))));
    let block = disks.into_iter().find(|&block| Some(cluster.holders(block)[0]) != cluster.leader()).unwrap();
    let (disk, [caretaker, ..]) = (block.disk, cluster.holders(block));
    cluster.open(cluster.gateway(1), block);
    cluster.command(Command::TakeOver { disk });
    cluster.run_for(MOMENT);

    // The guest's attachment is asked for, and refused.
    let news = cluster.hold(Traffic::Events, &cluster.everyone(), &[caretaker]);
    cluster.command(Command::SetAccess { disk, access: Access::Nobody });
    let guest = cluster.begin_open(caretaker, block);
    cluster.run_for(MOMENT);
    cluster.close(guest);
    cluster.release(news);
    cluster.command(Command::Migrate { disk, to: Some(GatewayId::of(&cluster.member(caretaker).name)) });
    cluster.run_for(MOMENT);

    cluster.command(Command::Snapshot { disk, name: "daily".into() });
    cluster.wait_until(|cluster| !cluster.state().disk(disk).unwrap().history.snapshots.is_empty());
}
