//! A disk that has no guest still gets its background jobs, from a node that attaches it in the background.

use paddock_gateway::IoError;
use paddock_membership::{Access, Command};
use paddock_sim::story::{Cluster, Sim, Traffic};
use paddock_types::GatewayId;

use crate::{MOMENT, monday};

#[test]
fn a_node_attaches_in_the_background_a_disk_that_is_migrating_to_it_and_whose_guest_has_given_up() {
    let mut cluster = Sim::new().start();
    let disks = Vec::from_iter((0..8).map(|number| cluster.create_disk(&format!("web-{number}"))));
    let block =
        disks.into_iter().find(|&block| Some(cluster.replicas(block)[0]) != cluster.leader()).unwrap();
    let (disk, [background_node, ..]) = (block.disk, cluster.replicas(block));
    cluster.open(cluster.gateway(1), block);
    cluster.command(Command::TakeOver { disk });
    cluster.run_for(MOMENT);

    // The guest's attachment is asked for, and refused.
    let entries = cluster.intercept(Traffic::Events, &cluster.everyone(), &[background_node]);
    cluster.command(Command::SetAccess { disk, access: Access::Nobody });
    let guest = cluster.begin_open(background_node, block);
    cluster.run_for(MOMENT);
    cluster.close(guest);
    cluster.release(entries);
    cluster
        .command(Command::Migrate { disk, to: Some(GatewayId::of(&cluster.member(background_node).name)) });
    cluster.run_for(MOMENT);

    cluster.command(Command::Snapshot { disk, name: "daily".into() });
    cluster.wait_until(|cluster| !cluster.state().disk(disk).unwrap().history.snapshots.is_empty());
}

#[test]
fn a_guest_that_comes_to_a_gateway_which_is_cut_off_is_not_fenced_with_those_before_it() {
    let (mut cluster, old, block) = monday(Sim::new());
    let cut = cluster.intercept(Traffic::Everything, &cluster.everyone(), &[old.gateway]);
    let elsewhere = cluster.take_over(cluster.gateway(2), block);
    cluster.write(elsewhere, block, "tuesday");
    cluster.close(elsewhere);
    cluster.wait_until(|cluster| cluster.state().disk(block.disk).unwrap().attachment.is_none());
    cluster.readmit(old.gateway, block);

    let new = cluster.begin_open(old.gateway, block);
    cluster.run_for(cluster.lease());
    cluster.lose(cut);
    cluster.finish_open(new).unwrap();
    assert_eq!(cluster.read(new, block), "tuesday");
    let write = cluster.begin_write(old, block, "stale");
    assert_eq!(cluster.finish(write), Err(IoError::Fenced));
}

#[test]
fn a_preempted_guest_stays_fenced_although_the_disk_has_since_begun_to_migrate_to_its_gateway() {
    let (mut cluster, old, block) = monday(Sim::new());
    let (disk, everyone) = (block.disk, cluster.everyone());
    let is_live = |cluster: &Cluster| cluster.state().gateway(GatewayId::of("g1")).unwrap().live;
    let heartbeats = cluster.intercept(Traffic::Heartbeats, &[old.gateway], &everyone);
    cluster.wait_until(|cluster| !is_live(cluster));
    let proposals = cluster.intercept(Traffic::Events, &[old.gateway], &everyone);
    cluster.command(Command::Snapshot { disk, name: "daily".into() });
    cluster.wait_until(|cluster| {
        cluster.disk(block).attachment.is_none_or(|held| held.gateway != GatewayId::of("g1"))
    });
    cluster.lose(heartbeats);
    let write = cluster.begin_write(old, block, "stale");
    assert!(cluster.stalls(write));

    // The gateway hears of all this at once.
    let entries = cluster.intercept(Traffic::Events, &everyone, &[old.gateway]);
    let new = cluster.take_over(cluster.gateway(2), block);
    cluster.write(new, block, "tuesday");
    cluster.release(proposals);
    cluster.wait_until(is_live);
    cluster.readmit(old.gateway, block);
    cluster.command(Command::Migrate { disk, to: Some(GatewayId::of("g1")) });
    cluster.wait_until(|cluster| cluster.disk(block).ownership.migration().is_some());
    cluster.lose(entries);

    assert_eq!(cluster.finish(write), Err(IoError::Fenced));
    assert_eq!(cluster.read(new, block), "tuesday");
}

#[test]
fn a_background_attachment_leaves_the_disk_to_an_owner_that_is_reported_gone_but_takes_it_back() {
    let (mut cluster, guest, block) = monday(Sim::new());
    let (everyone, owner, [.., replica]) = (cluster.everyone(), GatewayId::of("g1"), cluster.replicas(block));
    let _heartbeats = cluster.intercept(Traffic::Heartbeats, &[guest.gateway], &everyone);
    cluster.wait_until(|cluster| !cluster.state().gateway(owner).unwrap().live);
    // No consistency check can end without this replica, so the snapshot stays pending.
    let cut = cluster.intercept(Traffic::Everything, &everyone, &[replica]);
    let proposals = cluster.intercept(Traffic::Events, &[guest.gateway], &everyone);
    cluster.command(Command::Snapshot { disk: block.disk, name: "daily".into() });
    cluster.wait_until(|cluster| cluster.disk(block).attachment.is_some_and(|held| held.gateway != owner));
    cluster.release(proposals);
    cluster.wait_until(|cluster| cluster.disk(block).attachment.is_some_and(|held| held.gateway == owner));

    let generation = cluster.disk(block).generation;
    cluster.run_for(cluster.lease());
    assert_eq!(cluster.disk(block).generation, generation, "the background attachment took the disk again");
    cluster.write(guest, block, "tuesday");

    // If the owner then really falls silent, no new report says so, and the background attachment must still come back.
    let _silence = cluster.intercept(Traffic::Everything, &[guest.gateway], &everyone);
    cluster.lose(cut);
    cluster.wait_until(|cluster| !cluster.disk(block).history.snapshots.is_empty());
}

#[test]
fn a_snapshot_is_taken_although_its_disk_s_gateway_stays_reported_gone() {
    let (mut cluster, guest, block) = monday(Sim::new());
    let owner = cluster.gateway_id(guest.gateway);
    cluster.intercept(Traffic::Heartbeats, &[guest.gateway], &cluster.everyone());
    cluster.wait_until(|cluster| !cluster.state().gateway(owner).unwrap().live);

    // A consistency check takes five leases here, and begins again with each generation.
    cluster.command(Command::Snapshot { disk: block.disk, name: "daily".into() });
    let checks = cluster.intercept_all(Traffic::ConsistencyChecks);
    let mut began = cluster.age();
    for _ in 0..50 {
        cluster.write(guest, block, "tuesday");
        if cluster.age() - began > cluster.lease() * 5 {
            cluster.release(checks);
            cluster.run_for(cluster.lease());
            break;
        }
        let generation = cluster.disk(block).generation;
        cluster.run_for(cluster.lease());
        if cluster.disk(block).generation != generation {
            began = cluster.age();
        }
    }
    let is_taken = cluster.state().snapshot_named("web-1@daily").is_some();
    assert!(is_taken, "the snapshot is still pending");
}
