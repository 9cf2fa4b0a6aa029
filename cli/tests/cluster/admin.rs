//! Commands get the cluster's true answer, whichever nodes are dead, frozen or behind.

use std::thread;
use std::time::Instant;

use paddock_admin_client::{AdminConfig, Client};
use paddock_admin_types::{Disk, Kind, NewDisk};

use crate::rig::{self, Rig};

#[test]
fn frozen_nodes_at_the_head_of_the_list_hold_up_no_command() {
    let rig = Rig::new();
    let zone = rig.zone("z1");
    rig.pause(&zone).unwrap();
    rig.until_status("the zone is Away", |status| status.nodes.away == 3);

    // Waiting for a frozen node to time out would take longer than a lease.
    let began = Instant::now();
    rig.run("disk create web 1G");
    assert!(began.elapsed() < rig::options().lease, "it took {:?}", began.elapsed());
}

#[test]
fn every_node_shows_a_change_as_soon_as_any_node_has_confirmed_it() {
    let rig = Rig::new();
    let clients = rig.nodes().iter().map(|node| rig.admin_at(node)).collect::<Vec<_>>();
    for (number, creator) in clients.iter().enumerate() {
        // One of them sleeps through the change, and is asked as it wakes.
        let sleeper = &rig.nodes()[(number + 1) % clients.len()];
        rig.pause(&[sleeper]).unwrap();
        let disk = creator.create_disk(&format!("disk-{number}"), 1 << 20).unwrap();
        rig.resume(&[sleeper]).unwrap();
        for reader in clients.iter().cycle().skip(number + 1).take(clients.len()) {
            assert_eq!(reader.disk(&disk.name).unwrap(), disk);
        }
    }
}

#[test]
fn a_command_sent_to_several_nodes_takes_effect_once_and_succeeds() {
    let rig = Rig::new();
    let client = rig.admin();
    let disks: Vec<NewDisk> =
        (0..1500).map(|number| NewDisk::new(format!("disk-{number}"), 1 << 20)).collect();

    // Without a quorum the client asks every node that runs, and they all hold its request.
    let frozen = [rig.zone("z2"), rig.zone("z3")].concat();
    rig.pause(&frozen).unwrap();
    thread::scope(|scope| {
        let creating = scope.spawn(|| client.create_disks(&disks));
        assert!(!rig.status().quorum);
        rig.resume(&frozen).unwrap();
        creating.join().unwrap().unwrap();
    });

    assert_eq!(rig.json::<Vec<Disk>>("disk list").len(), disks.len());
    assert_eq!(client.create_disk("disk-0", 1 << 20).unwrap_err().kind, Kind::Conflict);
}

#[test]
fn wait_does_not_pass_on_what_a_node_said_before_it_died() {
    let rig = Rig::new();
    rig.settle();
    rig.pause(&["n9"]).unwrap();
    assert_eq!(rig.attempt("wait --timeout 2s").status.code(), Some(7));
    rig.resume(&["n9"]).unwrap();
    rig.settle();

    let rejoin_epoch = || rig.admin().nodes().unwrap()[8].rejoin_epoch;
    let before = rejoin_epoch();
    rig.kill(&["n9"]).unwrap();
    rig.start(&["n9"]).unwrap();
    rig.settle();
    assert!(rejoin_epoch() > before);
}

#[test]
fn a_node_that_wakes_does_not_carry_out_a_command_whose_client_gave_up() {
    let rig = Rig::new();
    let n1 = rig.admin_at("n1");
    n1.create_disk("kept", 1 << 20).unwrap();
    rig.pause(&["n1"]).unwrap();
    assert_eq!(n1.remove_disk("kept", false).unwrap_err().kind, Kind::Unreachable);

    rig.resume(&["n1"]).unwrap();
    rig.settle();
    n1.disk("kept").unwrap();
}

#[test]
fn a_configuration_that_lists_one_node_outlives_that_node() {
    let rig = Rig::new();
    let mut config = AdminConfig::load(&rig.admin_config()).unwrap();
    config.nodes.truncate(1);
    config.save(&rig.admin_config()).unwrap();
    rig.run("disk create first 1G");

    rig.kill(&["n1"]).unwrap();
    rig.run("disk create second 1G");
}

#[test]
fn status_shows_the_load() {
    let rig = Rig::new();
    let mut disks = rig.filled_disks(1);
    let _load = disks.start(&rig::steady()).unwrap();
    rig.until_status("it is about 400", |status| (300..500).contains(&status.operations_per_second));
}

#[test]
fn a_gateway_s_credential_cannot_use_the_api() {
    let rig = Rig::with(&paddock_dev::Options { nodes: 3, ..rig::options() });
    let config = AdminConfig::load(&rig.admin_config()).unwrap();
    let path = rig.dir().join("impostor.toml");
    AdminConfig { credential: "g1/gateway.pem".into(), ..config }.save(&path).unwrap();
    assert!(Client::open(&path).and_then(|client| client.status()).is_err());
}

#[test]
fn a_command_that_no_entry_could_hold_is_refused_and_not_retried_for_ever() {
    let rig = Rig::with(&paddock_dev::Options { nodes: 3, ..rig::options() });
    let refusal = rig.admin().create_disk(&"x".repeat(1_800_000), 1 << 20).unwrap_err();
    assert_eq!((refusal.kind, refusal.code.as_str()), (Kind::Invalid, "too_large"));
}

#[test]
fn a_request_for_one_node_is_not_answered_by_another_that_has_its_address() {
    let rig = Rig::with(&paddock_dev::Options { nodes: 3, ..rig::options() });
    let misplaced = paddock_admin_types::Node { address: rig.member("n2").address, ..rig.member("n1") };
    let admin = rig.admin();

    assert!(admin.start_scrub(&misplaced).is_err());
    assert!(admin.boot_of(&misplaced).is_err());
    assert!(admin.epochs_of(&misplaced).is_err());
}
