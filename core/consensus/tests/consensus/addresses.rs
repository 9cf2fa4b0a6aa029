//! Hosts that run a node at another address than its recorded one (address rule).

use paddock_consensus::Tuning;
use paddock_membership::Event;

use crate::cluster::Cluster;
use crate::{LEASE, seconds};

/// Node 3 is nobody's contact.
fn with_node_3_stopped() -> Cluster {
    let mut cluster = Cluster::of(4, 4);
    cluster.run_for(seconds(1));
    cluster.stop([3]);
    cluster
}

fn is_back(cluster: &Cluster) -> bool {
    cluster.newest.is_host_present(cluster.id(3))
}

#[test]
fn a_node_at_another_address_rejoins_only_once_the_operator_has_recorded_that() {
    let mut cluster = with_node_3_stopped();
    cluster.move_elsewhere(3);
    cluster.start([3]);
    cluster.run_for(LEASE * 3);
    assert!(!is_back(&cluster));

    let (node, address) = (cluster.id(3), cluster.address(3).unwrap().to_owned());
    let rejoin_epoch = cluster.newest.member(node).unwrap().rejoin_epoch;
    cluster.order(0, Event::ChangeAddress { node, rejoin_epoch, address }, seconds(3)).unwrap();
    cluster.settle(seconds(5));
}

#[test]
fn a_copy_of_a_running_node_does_not_take_its_place() {
    let mut cluster = Cluster::of(4, 4);
    cluster.run_for(seconds(1));
    let (before, copy) = (cluster.newest.member(cluster.id(3)).cloned(), cluster.add_copy_elsewhere(3));
    cluster.start([copy]);
    cluster.run_for(LEASE * 3);

    assert!(cluster.runs(3));
    assert_eq!(cluster.newest.member(cluster.id(3)).cloned(), before);
}

#[test]
fn a_new_host_replaces_a_node_only_if_it_was_joined_to_this_cluster() {
    for is_joined_to_a_copy in [false, true] {
        let mut cluster = with_node_3_stopped();
        cluster.move_elsewhere(3);
        let host = &mut cluster.hosts[3];
        (host.serial, host.note, host.lacks_common_contacts) = (2, None, is_joined_to_a_copy);
        host.further_contacts = vec!["a-copy".to_owned()];
        cluster.start([3]);
        cluster.run_for(LEASE * 3);

        let is_revoked = cluster.newest.is_revoked("node/n3", 1);
        assert_eq!([is_back(&cluster), is_revoked], [!is_joined_to_a_copy; 2]);
    }
}

/// Destroys the nodes, and follows the runbook: new hosts at new addresses take their names, with one contact.
fn replace_at_new_addresses(cluster: &mut Cluster, lost: &[usize], contact: usize) {
    cluster.run_for(seconds(1));
    cluster.power_off(lost.iter().copied());
    let contact = cluster.address(contact).unwrap().to_owned();
    for &node in lost {
        cluster.move_elsewhere(node);
        let host = &mut cluster.hosts[node];
        (host.serial, host.lacks_common_contacts, host.further_contacts) = (2, true, vec![contact.clone()]);
        host.file.clear();
    }
    cluster.start(lost.iter().copied());
    cluster.run_for(seconds(3));
}

#[test]
fn two_new_hosts_and_a_survivor_form_a_quorum_whichever_of_them_the_command_reaches() {
    for seed in 0..12_u8 {
        let mut cluster = Cluster::new(seed.into(), 3, 3, Tuning::default());
        replace_at_new_addresses(&mut cluster, &[0, 1], 2);
        let seen = cluster.quorum_status(2).running.clone();
        for host in (0..3).cycle().skip(seed.into()).take((1 + seed / 4).into()) {
            cluster.tell(host, |process, now| process.control.force_quorum(now, seen.clone()));
        }
        cluster.settle(LEASE * 4);
    }
}

#[test]
fn new_hosts_at_new_addresses_replace_any_majority_of_the_voters() {
    for subset in [0b011, 0b101, 0b110, 0b111] {
        let mut cluster = Cluster::new(subset, 6, 3, Tuning { most_voters: 3, ..Tuning::default() });
        let voters = cluster.voters();
        let lost = Vec::from_iter((0..3).filter(|nth| subset >> nth & 1 == 1).map(|nth| voters[nth]));
        let survivor = cluster.all().find(|node| !voters.contains(node)).unwrap();
        replace_at_new_addresses(&mut cluster, &lost, survivor);
        cluster.force_quorum(survivor);
        cluster.settle(LEASE * 4);
    }
}

#[test]
fn a_wiped_node_rejoins_although_its_only_contact_has_moved() {
    let mut cluster = with_node_3_stopped();
    (cluster.hosts[3].lacks_common_contacts, cluster.hosts[3].further_contacts) =
        (true, vec!["n0".to_owned()]);
    cluster.start([3]);
    cluster.settle(seconds(5));
    cluster.stop([0]);
    cluster.move_elsewhere(0);
    let (node, address) = (cluster.id(0), cluster.address(0).unwrap().to_owned());
    let rejoin_epoch = cluster.newest.member(node).unwrap().rejoin_epoch;
    cluster.order(1, Event::ChangeAddress { node, rejoin_epoch, address }, seconds(3)).unwrap();
    cluster.start([0]);
    cluster.settle(seconds(5));

    cluster.power_off([3]);
    cluster.hosts[3].file.clear();
    cluster.start([3]);
    cluster.settle(LEASE * 4);
}

#[test]
fn a_gateway_keeps_no_voters_until_its_state_shows_this_very_process() {
    let mut cluster = Cluster::of(3, 3);
    let gateway = cluster.add_gateway();
    for _first_and_second_start in 0..2 {
        cluster.hosts[gateway].loses_proposals = true;
        cluster.start([gateway]);
        cluster.wait(seconds(1), "it has a state", |it| it.process(gateway).control.view().is_some());
        assert_eq!(cluster.process(gateway).control.learned(), None);

        cluster.hosts[gateway].loses_proposals = false;
        cluster.wait(seconds(5), "it has learned", |it| it.process(gateway).control.learned().is_some());
        assert_eq!(cluster.process(gateway).control.learned().unwrap().addresses.len(), 3);
        cluster.kill([gateway]);
    }
}
