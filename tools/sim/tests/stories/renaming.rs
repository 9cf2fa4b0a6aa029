//! A disk's name chooses its worker, so a disk that gets another name may pass between two workers of one process.

use paddock_membership::{Command, Removal};
use paddock_sim::story::{Block, Cluster, Ending, HostId, Sim, Traffic};

use crate::ownership::order;
use crate::{MOMENT, monday};

/// A guest has died with a write on one replica, and its disk has been taken over. Returns the node that will check it.
fn left_unclean() -> (Cluster, HostId, Block) {
    let (mut cluster, old, block) = monday(Sim::new().gateway_workers(2));
    let [node, _, third] = cluster.replicas(block);
    // The worker that will check the disk has drawn many stamps, and the other has drawn none.
    let (busy, idle) = (cluster.create_disk("busy"), cluster.create_disk("idle"));
    let neighbour = cluster.open(node, busy);
    for _ in 0..20 {
        cluster.write(neighbour, busy, "monday");
    }
    cluster.open(node, idle);

    let cut = cluster.intercept(Traffic::Writes, &[old.gateway], &cluster.nodes_but(&[third]));
    cluster.begin_write(old, block, "tuesday");
    cluster.wait_for_copy(third, block, "tuesday");
    cluster.intercept_all(Traffic::Resyncs);
    cluster.stop(old.gateway, Ending::Kill);
    cluster.lose(cut);
    order(&mut cluster, Command::TakeOver { disk: block.disk });
    (cluster, node, block)
}

#[test]
fn a_check_that_began_under_a_disk_s_former_name_undoes_no_write_of_its_next_guest() {
    for goes_through_trash in [false, true] {
        let (mut cluster, node, block) = left_unclean();
        let (disk, name) = (block.disk, "web-2".to_owned());
        let check = cluster.intercept_all(Traffic::ConsistencyChecks);
        order(&mut cluster, Command::Snapshot { disk, name: "daily".into() });
        cluster.wait_until(|cluster| cluster.has_intercepted(check));
        if goes_through_trash {
            order(&mut cluster, Command::RemoveDisk { disk, how: Removal::default() });
            order(&mut cluster, Command::RestoreDisk { disk, name });
        } else {
            order(&mut cluster, Command::RenameDisk { disk, name });
        }

        let guest = cluster.open(node, block);
        cluster.run_for(MOMENT);
        cluster.release(check);
        cluster.wait_until(|cluster| cluster.is_clean(block));
        for word in ["wednesday", "thursday"] {
            cluster.write(guest, block, word);
            assert_eq!(cluster.read(guest, block), word);
        }
    }
}

#[test]
fn a_snapshot_is_taken_although_its_disk_is_renamed_while_a_node_attaches_or_checks_it() {
    for traffic in [Traffic::Events, Traffic::ConsistencyChecks] {
        let (mut cluster, node, block) = left_unclean();
        let delay = cluster.intercept(traffic, &[node], &cluster.nodes_but(&[node]));
        order(&mut cluster, Command::Snapshot { disk: block.disk, name: "daily".into() });
        order(&mut cluster, Command::RenameDisk { disk: block.disk, name: "web-2".into() });
        cluster.release(delay);

        cluster.wait_until(|cluster| cluster.state().snapshot_named("web-2@daily").is_some());
        cluster.wait_until(|cluster| cluster.disk(block).attachment.is_none());
    }
}

#[test]
fn a_disk_that_goes_to_the_trash_during_a_check_is_detached() {
    let (mut cluster, _, block) = left_unclean();
    let check = cluster.intercept_all(Traffic::ConsistencyChecks);
    order(&mut cluster, Command::Snapshot { disk: block.disk, name: "daily".into() });
    cluster.wait_until(|cluster| cluster.has_intercepted(check));

    order(&mut cluster, Command::RemoveDisk { disk: block.disk, how: Removal::default() });

    cluster.wait_until(|cluster| cluster.disk(block).attachment.is_none());
}
