//! Every subset of a cluster's hosts is copied to new addresses, as the guide describes a rehearsal (address rule).

use paddock_membership::Event;

use crate::cluster::{Cluster, creation};
use crate::{LEASE, seconds};

#[test]
fn no_copy_of_a_gateway_and_any_of_three_nodes_changes_the_original() {
    (1..1 << 3).for_each(|subset| rehearse(3, subset));
}

#[test]
fn no_copy_of_a_gateway_and_any_of_five_nodes_changes_the_original() {
    (1..1 << 5).for_each(|subset| rehearse(5, subset));
}

/// `subset` has a bit for each node that is copied.
fn rehearse(nodes: usize, subset: u64) {
    let mut cluster = Cluster::new(subset, nodes, nodes, Default::default());
    let gateway = cluster.add_gateway();
    cluster.start([gateway]);
    cluster.settle(seconds(3));
    cluster.run_for(seconds(1));
    let originals = cluster.all();

    let copied = (0..nodes).filter(|node| subset >> node & 1 == 1);
    let copies = Vec::from_iter(copied.map(|node| cluster.add_copy_elsewhere(node)));
    let copied_gateway = cluster.add_copy(gateway);
    let contacts = Vec::from_iter(copies.iter().map(|&copy| cluster.address(copy).unwrap().to_owned()));
    for host in originals.end..cluster.hosts.len() {
        cluster.hosts[host].lacks_common_contacts = true;
        cluster.hosts[host].further_contacts.clone_from(&contacts);
    }
    // In half of the runs the original's log is the longer one, so that its nodes can see the fork.
    for disk in 0..30 * (subset % 2) {
        cluster.create_disk(0, &format!("later-{disk}"));
    }
    let before = cluster.process(0).control.view().unwrap().clone();
    let check = |cluster: &Cluster, when: &str| {
        let context = format!("{when}, with the nodes {subset:b}");
        assert!(originals.clone().all(|host| cluster.runs(host)), "a process has stopped {context}");
        let entries = cluster.entries_after(0, before.position());
        let mut events = entries.iter().flat_map(|entry| &entry.proposals).map(|it| &it.event);
        let change = events.find(|event| !matches!(event, Event::ForkSeen(_)));
        assert_eq!(change, None, "the original has changed {context}");
    };

    cluster.may_fork = true;
    cluster.start(originals.end..cluster.hosts.len());
    cluster.run_for(LEASE * 2);
    check(&cluster, "at the copy's start");
    if 2 * copies.len() <= nodes {
        return;
    }

    cluster.force_quorum(copies[0]);
    cluster.create_disk(copies[0], "rehearsal");
    for start in 0..4 {
        let has_lease = |it: &Cluster| it.runs(copied_gateway) && it.process(copied_gateway).lease > it.now;
        cluster.wait(LEASE * 2, &format!("the gateway of the nodes {subset:b} has a lease"), has_lease);
        cluster.tell(copies[0], |it, now| it.control.propose(now, creation(&format!("disk-{start}"))));
        cluster.run_for(LEASE);
        check(&cluster, "beside the running copy");
        cluster.kill([copied_gateway]);
        cluster.start([copied_gateway]);
    }

    // The gateway remembers the copy's voters, among which may be nodes that were not copied.
    cluster.power_off(copies.iter().copied().chain([copied_gateway]));
    cluster.start([copied_gateway]);
    cluster.run_for(LEASE * 2);
    check(&cluster, "after the copy's end");
}
